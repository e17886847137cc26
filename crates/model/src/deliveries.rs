//! An object's list of failures: sends, timers and watches, of which no caller hears, and any handler that ended half-way.

use crate::serial::{Serial, encode_with_serial};
use crate::{Error, Name, Packed};
use serde::{Deserialize, Serialize};

/// What a delivery costs beside its texts and arguments.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// To this object. The source is the sender.
    Send,
    /// From this object, and never taken, so no handler ran. The source is the receiver.
    ///
    /// Only this kind outlives its object, so a ledger also stores *remains* under it. See `Delivery::into_remains`.
    RefusedSend,
    /// The source is the timer's name, with its id after a `/`.
    Timer,
    /// The source is the watched object.
    Watch,
    /// A client's event that failed after an effect. The source is its avatar, or empty.
    Event,
    /// A script's call that failed after an effect. The source is the caller.
    Call,
}

/// The kinds whose handlers run at the listing object.
const KINDS_THAT_RUN: [Kind; 5] = [Kind::Send, Kind::Timer, Kind::Watch, Kind::Event, Kind::Call];

impl Kind {
    /// Whether a caller waited for the handler. That caller has had the error, so the entry is only a record.
    pub fn had_caller(self) -> bool {
        matches!(self, Kind::Event | Kind::Call)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It failed with no effect, for a cause that may pass, and will be tried again.
    Retrying,
    /// It runs once those before it from the same source have.
    Queued,
    /// It runs again only if someone asks.
    Failed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Delivery {
    /// Names it among its object's. Later ones have higher numbers.
    pub number: u64,
    pub stage: Stage,
    pub kind: Kind,
    pub source: Name,
    /// Of the script that sent, set, watched or called. For an event it is the object's.
    pub creator: Name,
    pub handler: Name,
    pub args: Packed,
    /// How often it has failed, and the last failure.
    pub tries: u32,
    pub error: Option<Error>,
    pub unix_ms: u64,
    /// Its earlier turns stand, so running it again would repeat them.
    pub had_effect: bool,
    /// While it is retried: when that ends. A ledger has this on its shard's clock, and all else counts it from now.
    pub gives_up_ms: u64,
    /// For its next try, while it waits. No list shows it.
    #[serde(skip)]
    pub serial: Option<Serial>,
}

encode_with_serial!(Delivery, creator);

impl Delivery {
    /// The entry for its sender's list, as yet with no number. `handler` has the letter's marks.
    ///
    /// There is none for an emit, which is of no use later, and a flood of which would fill the lists.
    pub fn refused_send(
        to: &Name,
        creator: &Name,
        handler: &Name,
        args: &Packed,
        error: &Error,
        unix_ms: u64,
    ) -> Option<Delivery> {
        let is_plain = crate::messages::Purpose::split(crate::backup::split_avatar_mark(handler).0).is_none();
        is_plain.then(|| Delivery {
            number: 0,
            stage: Stage::Failed,
            kind: Kind::RefusedSend,
            source: to.clone(),
            creator: creator.clone(),
            handler: handler.clone(),
            args: args.clone(),
            tries: 1,
            error: Some(error.clone()),
            unix_ms,
            had_effect: false,
            gives_up_ms: 0,
            serial: None,
        })
    }

    pub fn bytes(&self) -> usize {
        let message = self.error.as_ref().map_or(0, |error| error.message.len());
        OVERHEAD_BYTES + self.source.len() + self.handler.len() + self.args.bytes().len() + message
    }

    /// Whether it only records a handler that ended half-way, and holds nothing that is still owed to anyone.
    pub fn is_record(&self) -> bool {
        self.kind.had_caller()
            || self.is_remains()
            || (self.had_effect && self.kind != Kind::Send && self.args.is_nil())
    }

    /// Turns the entry of a handler that ended half-way into its *remains*, which outlive the object and belong to `keeper`.
    ///
    /// Remains are stored as a refused send that had an effect, which no real one has. Their source holds the entry's kind,
    /// creator and source.
    pub fn into_remains(self, keeper: Name) -> Delivery {
        let kind = KINDS_THAT_RUN.iter().position(|kind| *kind == self.kind).expect("a refused send has no effect");
        let source = crate::format_name!("{kind} {} {}", self.creator, self.source);
        let (kind, stage) = (Kind::RefusedSend, Stage::Failed);
        Delivery {
            number: 0,
            stage,
            kind,
            source,
            creator: keeper,
            had_effect: true,
            gives_up_ms: 0,
            serial: None,
            ..self
        }
    }

    pub fn is_remains(&self) -> bool {
        self.kind == Kind::RefusedSend && self.had_effect
    }

    /// The entry that these remains were made from.
    pub fn before_remains(&self) -> Option<Delivery> {
        let (kind, rest) = self.source.split_once(' ').filter(|_| self.is_remains())?;
        let (kind, (creator, source)) = (*KINDS_THAT_RUN.get(kind.parse::<usize>().ok()?)?, rest.split_once(' ')?);
        Some(Delivery { kind, creator: creator.into(), source: source.into(), ..self.clone() })
    }

    pub fn note_failure(&mut self, error: &Error, unix_ms: u64) {
        (self.tries, self.error, self.unix_ms) = (self.tries.saturating_add(1), Some(error.clone()), unix_ms);
    }

    /// As it is shown outside a ledger whose clock reads `clock_ms`.
    pub fn as_of(&self, clock_ms: u64) -> Delivery {
        Delivery { gives_up_ms: self.gives_up_ms.saturating_sub(clock_ms), ..self.clone() }
    }
}

/// A request about an object's list. A number picks one entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FailedOp {
    /// Answered with `Reply::Failed`. The others are answered with `Reply::Count`, or `Reply::CountOfAll`.
    List,
    /// With no number, all that had no effect.
    Retry(Option<u64>),
    /// With no number, all that have failed. One that is still retried can be picked too, which lets later sends go on.
    Clear(Option<u64>),
    /// As with no number, but none after this one. Repeating these until the count is 0 does a list of any length once.
    RetryThrough(u64),
    ClearThrough(u64),
    /// As `List`, with only the failures before this one.
    ListBefore(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Failures {
    /// The latest, oldest first.
    pub failed: Vec<Delivery>,
    /// How many failed before those, and are kept too.
    pub earlier: u64,
    /// The first of those that will be tried again.
    pub retrying: Vec<Delivery>,
    /// How many are retried or queued in all.
    pub waiting: u64,
    /// The first ids in the same shard whose objects are gone, and under which the asker still has refused sends or half-done handlers.
    pub destroyed: Vec<Name>,
}
