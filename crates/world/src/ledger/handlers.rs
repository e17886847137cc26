//! The record of a suspended handler. The owner's live handler has the same `Start` and `Progress`, and logs them as they are.
//!
//! `layouts` has their bytes, in this release and in the earlier ones.

use super::{Claim, Origin};
use crate::Patience;
use bytes::Bytes;
use lanternfall_model::backup::Callers;
use lanternfall_model::deliveries::Delivery;
use lanternfall_model::serial::Serial;
use lanternfall_model::{Legs, Name};
use lanternfall_script::{Answer, Invocation, Query, Ticket};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;
use std::sync::Arc;

/// A suspended handler that must finish. Its coroutine is rebuilt from the notes.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedHandler {
    pub start: Arc<Start>,
    pub notes: Vec<Bytes>,
    pub progress: Progress,
}

/// What a handler began with.
#[derive(Clone, Serialize, Deserialize)]
pub struct Start {
    pub event: Invocation,
    pub life: u32,
    pub kind: u32,
    pub script: u128,
    pub origin: Option<Origin>,
    pub depth: u8,
    pub is_init: bool,
}

/// What the world knows of a suspended handler without replaying it.
#[derive(Clone, Default)]
pub struct Progress {
    pub waits: Vec<Wait>,
    pub locks: Vec<Name>,
    pub offer_used: bool,
    /// It can no longer be undone, so it must finish.
    pub had_effect: bool,
    pub trace: Trace,
    pub claim: Option<Arc<Claim>>,
    pub callers: Option<Arc<Callers>>,
    /// Its timer has been set again or cancelled since it fired, so it is not tried again.
    pub is_replaced: bool,
    /// It or a call back has destroyed its object, which goes when this handler leaves the gate.
    pub is_closing: bool,
    pub offerer: Offerer,
    /// The script that its object was given while it was suspended, and that has served the object since.
    pub successor: Option<Name>,
    /// Names the handler in every world that is restored with it.
    pub serial: Option<Serial>,
    pub terms: Terms,
    /// The sleeps that it had before it started again, until its new first turn has stood. That turn runs straight through them.
    pub slept_ms: Vec<u64>,
    /// The latest spawns of the turns that have read their own.
    pub viewed_spawns: Vec<ViewedSpawn>,
    /// Only the log's copy has these, and only if there are any.
    pub ties: Option<Box<Ties>>,
}

/// What a handler has from the request that began it. No replay could tell these.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// The stay of its object's avatar, or of its event's. The handler can have its first effect only during this stay.
    pub stay: Option<NonZeroU64>,
    /// The request did not name `stay`, so the handler rests on it only until it sleeps.
    pub is_stay_unnamed: bool,
    /// When its caller gives up, on the shard's clock. A handler that has slept has none.
    pub due_ms: Option<u64>,
    /// Whether its client is known to be the object's creator or an operator.
    pub client_controls_object: bool,
    /// A release without budgets began it, or it was called by a handler that is exempt.
    pub is_exempt: bool,
    /// Whether this shard keeps this handler's call when memory is short. A refusal could end the caller half-way.
    pub patience: Patience,
}

/// What other tables of the owner keep about a handler. A new owner puts each back in its table.
#[derive(Clone, Default)]
pub struct Ties {
    /// Its caller is a start, which asks again after an error that has done nothing. So its key must not keep one.
    pub frees_key_on_failure: bool,
    /// The delivery that it is a try of, without the arguments, which its event has, and without the last error.
    pub delivery: Option<Box<Delivery>>,
    pub refused: Vec<RefusedCall>,
}

/// A write or call that `to` had no room for. Its `place` in line is its first letter's number, until a later letter lands.
#[derive(Clone)]
pub struct RefusedCall {
    pub ticket: Ticket,
    pub to: Name,
    pub place: Option<u64>,
}

/// An object that a turn could read before it existed.
#[derive(Clone, Serialize, Deserialize)]
pub struct ViewedSpawn {
    pub id: Name,
    /// The version of that view.
    pub shown: u64,
    /// The version that the object was then made with.
    pub version: u64,
}

impl Ties {
    pub fn if_any(self) -> Option<Box<Ties>> {
        let Ties { frees_key_on_failure, delivery, refused } = &self;
        (*frees_key_on_failure || delivery.is_some() || !refused.is_empty()).then(|| Box::new(self))
    }
}

impl Progress {
    /// Where the wait for this call is. Between pieces of work, waits are nearly always in the order of their tickets.
    #[inline]
    pub fn position_of(&self, ticket: Ticket) -> Option<usize> {
        if self.waits.last()?.ticket == ticket {
            return Some(self.waits.len() - 1);
        }
        let sorted = self.waits.binary_search_by_key(&ticket, |wait| wait.ticket).ok();
        sorted.or_else(|| self.waits.iter().rposition(|wait| wait.ticket == ticket))
    }

    /// Every time that it has on its shard's clock. A backup counts them from its cut.
    pub fn times_ms(&mut self) -> impl Iterator<Item = &mut u64> {
        let of_delivery = self.ties.as_mut().and_then(|ties| Some(&mut ties.delivery.as_mut()?.gives_up_ms));
        let of_offerer = if let Offerer::Since(ms) = &mut self.offerer { Some(ms) } else { None };
        let of_waits = self.waits.iter_mut().map(|wait| &mut wait.due_ms);
        of_waits.chain(&mut self.terms.due_ms).chain(of_delivery).chain(of_offerer)
    }
}

/// Which avatar of its name has made an event's offer.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Offerer {
    #[default]
    Unasked,
    /// The one that was there at this time on the handler's shard's clock.
    Since(u64),
    /// The one with this `Object::made_by`.
    MadeBy(u64),
}

/// What a handler's effects have left behind, apart from the letters that it still waits for.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trace {
    /// It has had no effect but writes and calls that were refused.
    #[default]
    Nothing,
    /// Some of those got no answer instead.
    InDoubt,
    Stands,
}

impl Trace {
    pub fn of_letter(receipt: Option<Receipt>) -> Trace {
        receipt.map_or(Trace::InDoubt, |it| if it.has_done_nothing() { Trace::Nothing } else { Trace::Stands })
    }
}

/// Stands for the letter of a start's call whose handler had an effect and failed. No letter has this number.
pub const SPENT: u64 = 0;

/// What a letter's receipt has said.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Receipt {
    /// With its object's version.
    Done(u64),
    NotDone,
    /// The same, and a caller that is a reader starts again.
    Unmade,
    FailedAfterEffect,
}

impl Receipt {
    pub fn has_done_nothing(self) -> bool {
        matches!(self, Receipt::NotDone | Receipt::Unmade)
    }

    pub fn version(self) -> Option<u64> {
        if let Receipt::Done(version) = self { Some(version) } else { None }
    }
}

/// Its bytes are those of the first release. `layouts` stores the later fields that a new owner cannot work out.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wait {
    pub ticket: Ticket,
    pub due_ms: u64,
    pub on: Awaited,
    /// The letter that this call sent. It leaves the outbox in the same record as the turn that gets its answer.
    pub letter: Option<u64>,
    #[serde(skip)]
    pub receipt: Option<Receipt>,
    /// What the script allowed, which a later run of its turn must allow too to keep the deadline.
    #[serde(skip)]
    pub timeout_ms: u64,
    /// Its `due_ms` has yet to be acted on.
    #[serde(skip)]
    pub is_timed: bool,
    /// It lets other handlers in, as a sleep does.
    #[serde(skip)]
    pub is_rest: bool,
    /// The trade that it was for, if that has failed for want of the object's own items.
    #[serde(skip)]
    pub lacking: Option<Box<Awaited>>,
}

impl Wait {
    #[inline]
    pub fn new(ticket: Ticket, due_ms: u64, on: Awaited) -> Wait {
        let is_rest = matches!(on, Awaited::Sleep | Awaited::Lock(_));
        Wait { ticket, due_ms, on, letter: None, receipt: None, timeout_ms: 0, is_timed: false, is_rest, lacking: None }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Awaited {
    Read {
        query: Query,
        max_age_ms: Option<u32>,
        #[serde(skip)]
        attempt: crate::owner::ReadAttempt,
    },
    Receipt,
    /// `number` is the live trade's. A new owner starts the trade again under another.
    Trade {
        legs: Legs,
        number: u64,
        #[serde(skip)]
        basis: crate::owner::Basis,
    },
    Lock(Name),
    Sleep,
    /// The answer has come, and the handler has not had it yet.
    Turn(Answer),
    /// A sleep with `hold = true`, which lets no other handler in.
    HoldingSleep,
}

impl Awaited {
    pub fn is_sleep(&self) -> bool {
        matches!(self, Awaited::Sleep | Awaited::HoldingSleep)
    }
}
