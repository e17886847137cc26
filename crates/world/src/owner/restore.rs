//! An owner's part in a restore. `lanternfall_model::backup` gives the order of the requests.
//!
//! A dormant object has an `_init` that never comes due. That keeps its events waiting, through a failover too. Its
//! handlers have their locks and keys back at once, but their waits count only from when it starts.

use super::Owner;
use super::queue::{Job, Work};
use super::requests::no_such_object;
use super::waits::START_AGAIN;
use crate::context::Context;
use crate::ledger::{Awaited, Effect, INIT_TIMER, KeyClaim, Origin, Progress, SavedHandler, Start, Timer};
use crate::ledger::{FORMAT, TurnRecord, Watch};
use crate::{Letter, Sender};
use bytes::Bytes;
use lanternfall_model::backup::{self, Backup};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Items, Name, Packed, Set, check_id, check_name, limits, wire};
use lanternfall_script::{Invocation, Script};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const DORMANT_UNTIL_MS: u64 = limits::COUNT_END;

/// A suspended handler with nothing in it that names a shard, a session or a place in a log.
#[derive(Serialize, Deserialize)]
pub struct HandlerFrame {
    event: Invocation,
    depth: u8,
    is_init: bool,
    key: Option<Box<KeyClaim>>,
    notes: Bytes,
    /// Its waits are due this long after its object starts.
    progress: Progress,
}

impl HandlerFrame {
    pub fn encode(SavedHandler { start, notes, progress }: &SavedHandler, clock_ms: u64) -> Vec<u8> {
        let mut progress = progress.clone();
        for wait in &mut progress.waits {
            // A write or a call times out, as it would in an outage.
            wait.due_ms = if wait.letter.take().is_some() { 0 } else { wait.due_ms.saturating_sub(clock_ms) };
        }
        let Start { event, depth, is_init, origin, .. } = Start::clone(start);
        let (key, notes) = (origin.and_then(|origin| origin.key), notes.concat().into());
        wire::encode(&(FORMAT, HandlerFrame { event, depth, is_init, key, notes, progress }))
    }

    fn decode(bytes: &[u8]) -> Result<HandlerFrame, Error> {
        require(bytes.first() == Some(&FORMAT), "a handler was saved by another version")?;
        let frame: HandlerFrame = wire::decode(&bytes[1..])?;
        require(frame.key.as_ref().is_none_or(|key| key.life_ms <= limits::COUNT_END), "a key lives too long")?;
        let mut tickets = Set::from_iter([START_AGAIN]);
        for wait in &frame.progress.waits {
            require(tickets.insert(wait.ticket) && wait.letter.is_none(), "a handler's waits are damaged")?;
            if let Awaited::Trade { with, give, take, .. } = &wait.on {
                check_id(with).and(give.check("give")).and(take.check("take"))?;
            }
        }
        Ok(frame)
    }
}

/// A backup is an operator's input like any other, and may have been edited.
pub fn check_request(request: &Backup) -> Result<(), Error> {
    match request {
        Backup::RestoreObject { object, .. } => {
            check_name("creator", &object.creator)?;
            object.script.iter().try_for_each(|script| check_name("script", script))?;
            object.state.check_map("state")?;
            object.items.check("items")?;
            require(object.version < limits::COUNT_END / 2, "the version is too large")
        }
        Backup::RestoreKey(key) => require(key.life_ms <= limits::COUNT_END, "a key lives too long"),
        Backup::RestoreSends(sends) => sends.iter().try_for_each(|send| {
            check_name("creator", &send.from_creator).and(check_name("handler", &send.name))?;
            check_id(&send.to).and(send.args.check("a send's args"))
        }),
        Backup::RestoreTimer(timer) => {
            let is_period = |ms| (limits::TIMER_PERIOD_MS_MIN..=limits::COUNT_END).contains(&ms);
            let is_sound = timer.every_ms.is_none_or(is_period) && timer.in_ms <= limits::COUNT_END;
            require(is_sound, "a timer's time is out of range")?;
            check_name("handler", &timer.name).and(timer.args.check("a timer's args"))
        }
        Backup::Start { watches, .. } => {
            require(watches.len() <= limits::WATCHES_PER_OBJECT, "there are too many watches")?;
            watches.iter().try_for_each(|watch| check_id(&watch.target).and(check_name("handler", &watch.handler)))
        }
        _ => Ok(()),
    }
}

fn require(holds: bool, fault: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Code::Invalid.because(fault)) }
}

impl Owner {
    pub(super) fn perform_restore(&mut self, job: Job, cx: &mut Context) {
        let (Op::Backup(request), id) = (&job.op, &job.object) else { unreachable!("the caller matched it") };
        let outcome = match &**request {
            Backup::RestoreObject { object, is_dormant } => self.restore_object(id, object, *is_dormant, cx),
            Backup::RestoreKey(key) => self.restore_key(key.clone(), cx),
            Backup::RestoreHandler { frame, code } => match self.ahead.scripts.get(&code.hash).cloned() {
                Some(script) => self.restore_suspended(id, frame, script, cx),
                None => return self.begin_compile(job, cx),
            },
            Backup::RestoreSends(sends) => Ok(self.restore_sends(id, sends, cx)),
            Backup::RestoreTimer(timer) => self.restore_timer(id, timer.clone(), cx),
            Backup::Start { awaits_init, watches } => match self.dormant_kind(id) {
                // A watcher must have its code, and a handler may become one.
                Ok(kind)
                    if (!watches.is_empty() || self.backups.dormant.contains_key(id))
                        && self.scripts.kinds[kind as usize].script.is_none() =>
                {
                    return self.need_script(&id.clone(), kind, Work::Request(job), cx);
                }
                kind => kind.map(|kind| self.wake_restored(id, kind, *awaits_init, watches, cx)),
            },
            _ => unreachable!("the caller does these"),
        };
        self.answer_logged(job.origin, outcome, cx);
    }

    fn restore_object(&mut self, id: &Name, object: &backup::Object, is_dormant: bool, cx: &mut Context) -> Outcome {
        if self.ahead.objects.get(id).is_some() {
            return Err(Code::Exists.because(format!("{id} already exists")));
        }
        if object.version > self.ahead.revision {
            self.record(Effect::SkipTo { revision: object.version }, cx);
        }
        let kind = self.kind(&object.creator, &object.script, cx);
        let (state, items) = (Packed::EMPTY_MAP.patched(&object.state), Items::NONE.plus(&object.items));
        self.record(Effect::Create { id: id.clone(), kind, state, items }, cx);
        if is_dormant {
            let (due_ms, args) = (DORMANT_UNTIL_MS, Packed::NIL);
            self.set_timer(id, Timer { name: INIT_TIMER, due_ms, every_ms: None, args, alarm_lead_ms: 0 }, cx);
            self.queues.park(id);
        }
        Ok(Reply::Version(self.ahead.revision))
    }

    pub(super) fn is_dormant(&self, id: &Name) -> bool {
        self.timer(id, &INIT_TIMER).is_some_and(|timer| timer.due_ms == DORMANT_UNTIL_MS)
    }

    fn dormant_kind(&self, id: &Name) -> Result<u32, Error> {
        let object = self.ahead.objects.get(id).ok_or_else(|| no_such_object(id))?;
        require(self.is_dormant(id), "the object is not being restored").map(|()| object.kind)
    }

    fn restore_timer(&mut self, id: &Name, timer: backup::Timer, cx: &Context) -> Outcome {
        self.dormant_kind(id)?;
        let count = self.ahead.plans.get(id).map_or(0, |plans| plans.timers.len());
        require(count <= limits::TIMERS_PER_OBJECT, "there are too many timers")?;
        let backup::Timer { name, in_ms, every_ms, args } = timer;
        self.set_timer(id, Timer { name, due_ms: self.clock_ms + in_ms, every_ms, args, alarm_lead_ms: 0 }, cx);
        Ok(Reply::Version(0))
    }

    fn restore_key(&mut self, key: backup::Key, cx: &Context) -> Outcome {
        let backup::Key { hash, holder, slot, fingerprint, life_ms, outcome } = key;
        if !self.ahead.has_slot(slot) {
            return Err(Code::Conflict.because("a shard split during the restore"));
        }
        require(self.ahead.keys.get(&hash).is_none(), "a key is there twice")?;
        self.save_key(KeyClaim { hash, holder, slot, fingerprint, life_ms }, &outcome, cx);
        Ok(Reply::Version(0))
    }

    pub(super) fn restore_suspended(
        &mut self,
        id: &Name,
        frame: &[u8],
        code: Arc<Script>,
        cx: &mut Context,
    ) -> Outcome {
        let HandlerFrame { event, depth, is_init, key, notes, progress } = HandlerFrame::decode(frame)?;
        let (kind, life) = (self.dormant_kind(id)?, self.life_of(id).expect("it is dormant"));
        let has_script = self.ahead.kinds[kind as usize].script.is_some();
        require(has_script && event.object == *id, "this object cannot take the handler")?;
        // Its caller's session is gone, so only a resend with its key can hear the outcome.
        let origin = key.map(|key| Origin { session: 0, seq: 0, key: Some(key), place: 0 });
        let start = Arc::new(Start { event, life, kind, script: code.hash, origin, depth, is_init });
        self.keep_script(&code, cx);
        let handler = self.handlers.next_id();
        let saved = SavedHandler { start: start.clone(), notes: vec![notes.clone()], progress: progress.clone() };
        self.record(Effect::Suspend(Box::new(TurnRecord { handler, start: Some(start), notes, progress })), cx);
        self.adopt_handler(handler, &Arc::new(saved));
        self.restore_waits_unless_dormant(handler, cx);
        Ok(Reply::Version(0))
    }

    pub(super) fn restore_waits_unless_dormant(&mut self, handler: u64, cx: &mut Context) {
        let object = &self.handlers.by_id[&handler].start.event.object;
        if self.is_dormant(object) {
            self.backups.dormant.entry(object.clone()).or_default().push(handler);
        } else {
            self.restore_waits(handler, cx);
        }
    }

    fn restore_sends(&mut self, id: &Name, sends: &[backup::Send], cx: &Context) -> Reply {
        for backup::Send { from_creator: creator, to, name, args, .. } in sends.iter().cloned() {
            let (session, sender) = (self.letter_session(&creator), Sender { object: id.clone(), creator, depth: 0 });
            let op = Op::Event { name, args, avatar: None, offer: None };
            self.post(Letter { session, sender, to, op, key: None, waiter: None }, cx);
        }
        Reply::Version(0)
    }

    fn wake_restored(
        &mut self,
        id: &Name,
        kind: u32,
        awaits_init: bool,
        watches: &[backup::Watch],
        cx: &mut Context,
    ) -> Reply {
        self.cancel_timer(id, &INIT_TIMER, cx);
        let mut is_in_init = false;
        for handler in self.backups.dormant.remove(id).unwrap_or_default() {
            let dormant = self.handlers.by_id.get_mut(&handler).expect("nothing ends a dormant handler");
            is_in_init |= dormant.start.is_init;
            dormant.progress.waits.iter_mut().for_each(|wait| wait.due_ms = wait.due_ms.saturating_add(self.clock_ms));
            let turn = TurnRecord { handler, start: None, notes: Bytes::new(), progress: dormant.progress.clone() };
            self.record(Effect::Suspend(Box::new(turn)), cx);
            self.restore_waits(handler, cx);
        }
        if awaits_init {
            self.plan_init(id, cx);
        } else if !is_in_init {
            self.unpark(id, &self.ahead.kinds[kind as usize].creator.clone(), cx.link.now);
        }
        for backup::Watch { target, handler, max_age_ms, gap_ms } in watches.iter().cloned() {
            self.watch(id, Watch { target, handler, max_age_ms, gap_ms }, cx);
        }
        Reply::Version(0)
    }
}
