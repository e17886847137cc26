//! What a restore refuses: only what would harm an owner, since a backup may have been edited.
//!
//! The limits on new input do not apply. A ledger may hold more than they allow, and all that it holds must come back.

use super::{
    Backup, Body, Key, Letter, Object, Small, StorePart, Timer, Transfer, Watch, split_avatar_mark, without_marks,
};
use crate::archive::Ask;
use crate::deliveries::{Delivery, Kind, Stage};
use crate::messages::{check_stored_id, split_topic};
use crate::protocol::{Outcome, Reply};
use crate::space::Sensor;
use crate::stores::check_key;
use crate::{Code, Error, Value, check_id, check_name, handler_of, limits};

/// Versions and times stay below this, which leaves them room to go on rising.
pub const NUMBER_END: u64 = limits::COUNT_END / 2;

pub fn require(holds: bool, fault: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Code::Invalid.because(fault)) }
}

impl Backup {
    pub fn check(&self) -> Result<(), Error> {
        match self {
            &Backup::BeginRestore { clock_ms, revision, .. } => check_counters(clock_ms, revision),
            Backup::Small(request) => request.check(),
            Backup::Batch(requests) => {
                requests.iter().try_for_each(|(id, request)| check_stored_id(id).and(request.check()))
            }
            Backup::RestoreStore(part) => part.check(),
            Backup::RestoreDelivery(delivery) => check_delivery(delivery),
            Backup::RestoreLetters(letters) => letters.iter().try_for_each(Letter::check),
            Backup::RestoreAnswer { letter, outcome } => check_receipt(outcome).and(letter.check()),
            Backup::RestoreHandler { caller, .. } => caller.as_deref().map_or(Ok(()), Letter::check),
            Backup::RestoreHistory(transfers) => transfers.iter().try_for_each(Transfer::check),
            Backup::Archive(Ask::Attend(it)) => require(it.part.is_valid(), "there is no such part"),
            _ => Ok(()),
        }
    }
}

impl Small {
    fn check(&self) -> Result<(), Error> {
        match self {
            Small::Object { object, .. } => object.check(),
            Small::Key(key) => key.check(),
            Small::Timer(timer) => timer.check(),
            Small::Start { watches, .. } => watches.iter().try_for_each(Watch::check),
        }
    }
}

pub(super) fn check_counters(clock_ms: u64, revision: u64) -> Result<(), Error> {
    require(clock_ms < NUMBER_END && revision < NUMBER_END, "a shard's clock or count of versions is too large")
}

pub(super) fn check_receipt(outcome: &Outcome) -> Result<(), Error> {
    match outcome {
        Ok(Reply::Result { result, .. } | Reply::Drawn { result, .. }) => result.check_saved("a call's result"),
        Ok(Reply::Version(_) | Reply::FailedAfterEffect(_) | Reply::Unmade(_)) | Err(_) => Ok(()),
        Ok(_) => Err(Code::Invalid.because("a write or a call cannot have this outcome")),
    }
}

pub(super) fn check_delivery(delivery: &Delivery) -> Result<(), Error> {
    if let Some(entry) = delivery.before_remains().filter(|entry| entry.stage == Stage::Failed) {
        return check_name("creator", &delivery.creator).and(check_delivery(&entry));
    }
    let Delivery { number, stage, kind, source, creator, handler, args, gives_up_ms, .. } = delivery;
    require((1..NUMBER_END).contains(number), "a delivery's number is out of range")?;
    require(*gives_up_ms < NUMBER_END, "a delivery is retried for too long")?;
    require(*kind != Kind::RefusedSend || *stage == Stage::Failed, "a refused send cannot wait")?;
    require(!kind.had_caller() || *stage == Stage::Failed, "an event or a call cannot wait")?;
    // A timer that is named like a watch's handler is listed as a watch, of whatever its arguments say.
    if matches!(kind, Kind::Send | Kind::RefusedSend) {
        check_id(source)?;
    }
    let handler = if *kind == Kind::RefusedSend { without_marks(handler) } else { handler };
    check_name("creator", creator).and(check_name("handler", handler)).and(args.check_saved("a delivery's args"))
}

fn check_sensor(Sensor { name, sphere, inside, .. }: &Sensor) -> Result<(), Error> {
    require(inside.is_sorted_by(|a, b| a < b), "a sensor's avatars must be in order, and differ")?;
    check_name("handler", name).and(sphere.check()).and(inside.iter().try_for_each(|id| check_id(id)))
}

impl Object {
    pub(super) fn check(&self) -> Result<(), Error> {
        check_name("creator", &self.creator)?;
        self.script.iter().try_for_each(|script| check_name("script", crate::source::plain_name(script)))?;
        require(matches!(self.state.value(), Value::Map(_) | Value::Nil), "state must be a table of named fields")?;
        self.state.check_saved("state").and(self.items.check_saved("items"))?;
        self.stay.iter().try_for_each(|stay| crate::presence::check_bare("region", &stay.region))?;
        self.sensors.iter().try_for_each(check_sensor)?;
        require(self.version < NUMBER_END, "the version is too large")
    }
}

impl Key {
    pub(super) fn check(&self) -> Result<(), Error> {
        require(self.life_ms <= limits::COUNT_END, "a key lives too long")
    }
}

impl StorePart {
    pub(super) fn check(&self) -> Result<(), Error> {
        check_name("store", &self.store)?;
        self.entries.iter().try_for_each(|(key, value)| check_key(key).and(value.check_saved("a store's value")))
    }
}

impl Letter {
    pub(super) fn check(&self) -> Result<(), Error> {
        check_name("creator", &self.from_creator).and(check_id(&self.from)).and(check_stored_id(&self.to))?;
        require(self.depth <= limits::CALL_DEPTH + 1, "a call is nested too deeply")?;
        if let Body::Call { offer: Some(offer), .. } = &self.body {
            offer.give.check_saved("offer.give").and(offer.want.check_saved("offer.want"))?;
        }
        match &self.body {
            Body::Send { name, args } | Body::Call { name, args, .. } => {
                check_name("handler", without_marks(name)).and(args.check_saved("args"))
            }
            // Its receiver checks it.
            Body::Write(_) => Ok(()),
        }
    }
}

impl Transfer {
    pub(super) fn check(&self) -> Result<(), Error> {
        let Transfer { id, record } = self;
        check_id(id).and(if record.with == crate::items::SUPPLY { Ok(()) } else { check_id(&record.with) })?;
        record.gave.check_saved("gave").and(record.got.check_saved("got"))?;
        require(record.version < NUMBER_END, "the version is too large")
    }
}

impl Timer {
    pub(super) fn check(&self) -> Result<(), Error> {
        let is_period = |ms| (limits::TIMER_PERIOD_MS_MIN..NUMBER_END).contains(&ms);
        require(self.every_ms.is_none_or(is_period) && self.in_ms < NUMBER_END, "a timer's time is out of range")?;
        // The one with no name says how its object was spawned, and runs no handler.
        let name = if self.name.is_empty() { Ok(()) } else { check_name("handler", handler_of(&self.name)) };
        name.and(self.args.check_saved("a timer's args"))
    }
}

impl Watch {
    pub(super) fn check(&self) -> Result<(), Error> {
        let target = match split_topic(&self.target) {
            Some((id, emit)) => check_id(id).and(check_name("event", emit)),
            None => check_id(&self.target),
        };
        target.and(check_name("handler", split_avatar_mark(&self.handler).0))
    }
}
