//! Whether there is room for a handler to wait, and what it is charged while it does.
//!
//! Handlers pile up behind a failed server in a second. So the pools that they share are counted by what is waited
//! for, and only those who wait for the same are refused. That is `overloaded`, which callers try again.

use super::Owner;
use super::budget::code_bytes;
use super::handlers::{Frame, Handler};
use crate::context::Context;
use crate::ledger::{Awaited, Wait};
use crate::pool::{Charge, Pool};
use lanternfall_model::{Code, Error, Map, Name, OPERATOR, wire};
use lanternfall_script::budget::{CREATOR_HELD_BYTES, NODE_HELD_BYTES};
use lanternfall_script::{Call, Query, Ticket};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use xxhash_rust::xxh3::xxh3_64;

/// What the smallest handler takes, here and in the ledger.
const HANDLER_BYTES: usize = 4 << 10;
const LOCK_BYTES: usize = 256;
/// The engine charges nothing for a heap this small.
const SMALL_HEAP_BYTES: usize = 8 << 10;

/// Groups, beside those of the shards that are waited for: sleeps and locks, other handlers of the same object, and nothing.
const RESTING: u64 = 0;
const IN_LINE: u64 = 1;
const BRIEF: u64 = 2;

/// What one shard's handlers hold. The groups are their creators' queues.
#[derive(Default)]
pub struct Waiting {
    bytes: Pool,
    /// Their arguments, notes, locks and code.
    kept: Pool,
    code: Map<(usize, u128), Weak<Charge>>,
}

/// The heaps of a node's handlers that wait for shards, which the engine bounds for each creator and in all.
#[derive(Default)]
pub struct Heaps {
    all: Pool,
    by_creator: Map<Name, Pool>,
}

#[derive(Default)]
pub struct Charges {
    /// What it was last let wait for.
    group: u64,
    /// Among its creator's suspended handlers, while it is one.
    pub place: Option<Charge>,
    bytes: Option<Charge>,
    kept: Option<Charge>,
    code: Option<Rc<Charge>>,
    heap: Option<Box<[Charge; 2]>>,
}

impl Waiting {
    pub fn bytes(&self) -> usize {
        self.bytes.total()
    }

    pub fn bytes_of(&self, queue: usize) -> usize {
        self.bytes.held_by(queue as u64)
    }

    pub fn forget_old_code(&mut self) {
        self.code.retain(|_, charge| charge.strong_count() > 0);
    }
}

fn kept_bytes(handler: &Handler) -> usize {
    let notes = match &handler.frame {
        Frame::Saved(saved) => saved.notes.iter().map(|notes| notes.len()).sum(),
        _ => handler.notes.len(),
    };
    // The ledger has a copy of the notes.
    wire::size(&handler.start.event)
        + 2 * notes
        + LOCK_BYTES * handler.progress.locks.len()
        + 2 * size_of::<Wait>() * handler.progress.waits.len()
}

impl Owner {
    /// Stands for the shards that a handler waits for, once it has made these calls.
    fn group_of(&self, handler: &Handler, calls: &[(Ticket, Call)], cx: &Context) -> u64 {
        let called = calls.iter().filter_map(|(_, call)| match call {
            Call::Write { id, .. } | Call::Call { id, .. } | Call::Trade { with: id, .. } => Some(id),
            _ => None,
        });
        let awaited = handler.progress.waits.iter().flat_map(|wait| match &wait.on {
            Awaited::Read { query: Query::States(ids), .. } => &ids[..],
            Awaited::Read { query: Query::State(id) | Query::Count(id, _) | Query::Items(id), .. }
            | Awaited::Trade { with: id, .. } => std::slice::from_ref(id),
            _ => {
                wait.letter.and_then(|it| self.store.outbox.get(&it)).map_or(&[][..], |it| std::slice::from_ref(&it.to))
            }
        });
        let shards = BTreeSet::from_iter(called.chain(awaited).map(|id| cx.link.routes.shard_of(id)));
        shards.into_iter().fold(BRIEF, |group, shard| group ^ xxh3_64(&shard.to_le_bytes()))
    }

    /// For a handler that is to wait behind others of its object.
    pub(super) fn may_suspend(&self, handler: &Handler) -> Result<(), Error> {
        self.check_room_to_wait(handler, IN_LINE, 0)
    }

    /// For one whose turn has made these calls, and which now waits with this much heap.
    pub(super) fn admit_wait(
        &self,
        handler: &mut Handler,
        calls: &[(Ticket, Call)],
        heap: usize,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let rests = handler.progress.waits.iter().any(|wait| matches!(wait.on, Awaited::Sleep | Awaited::Lock(_)));
        let group = if rests { RESTING } else { self.group_of(handler, calls, cx) };
        super::durable::check_waits(handler)?;
        self.check_room_to_wait(handler, group, heap)?;
        (handler.charges.group, handler.charges.heap) = (group, None);
        if group == RESTING || heap <= SMALL_HEAP_BYTES {
            return Ok(());
        }
        let Heaps { all, by_creator } = &mut cx.heaps;
        let own = by_creator.entry(self.store.kinds[handler.start.kind as usize].creator.clone()).or_default();
        let has_room = own.has_room(group, heap, CREATOR_HELD_BYTES) && all.has_room(group, heap, NODE_HELD_BYTES);
        if !has_room && !handler.progress.had_effect {
            return Err(Code::Overloaded.because("the handlers that wait for the same shards hold too much memory"));
        }
        handler.charges.heap = Some(Box::new([own.charge(group, heap), all.charge(group, heap)]));
        Ok(())
    }

    /// One that has had an effect must finish, so it may use the reserve, and has twice the places.
    fn check_room_to_wait(&self, handler: &Handler, group: u64, heap: usize) -> Result<(), Error> {
        let (queue, creator) = (self.queue_of_handler(handler), &self.store.kinds[handler.start.kind as usize].creator);
        let (kept, charges, had_effect) = (kept_bytes(handler), &handler.charges, handler.progress.had_effect);
        let growth = (HANDLER_BYTES + heap + kept).saturating_sub(charges.bytes.as_ref().map_or(0, Charge::amount));
        // A sleep or a lock is the script's own choice.
        let code = if group == RESTING { Code::Limit } else { Code::Overloaded };
        if !self.has_memory_for(creator, growth.max(usize::from(!had_effect)), had_effect || group != RESTING) {
            return Err(self.out_of_memory(code));
        }
        let most = self.capacities.suspended_handlers;
        if !self.queues.all[queue].suspended.has_room(group, 1, if had_effect { 4 * most } else { 2 * most }) {
            return Err(code.because(format!("a creator may have {most} suspended handlers in a shard")));
        }
        let most = self.capacities.resting_bytes;
        if !had_effect
            && group == RESTING
            && creator != OPERATOR
            && self.waiting.kept.held_by(queue as u64) + kept > most
        {
            let most = most >> 20;
            return Err(code.because(format!("a creator's sleeping handlers may keep {most} MiB in a shard")));
        }
        Ok(())
    }

    /// The handler is about to wait, or is a new owner's.
    pub(super) fn charge_for_waiting(&mut self, handler: &mut Handler, queue: usize) {
        let (kept, Waiting { bytes, kept: kept_pool, code }) = (kept_bytes(handler), &mut self.waiting);
        let heap = if let Frame::Suspended(frame) = &handler.frame { frame.heap_bytes() } else { 0 };
        let group = if handler.obstacle().is_some() { IN_LINE } else { handler.charges.group };
        let charges = &mut handler.charges;
        charges.place = Some(self.queues.all[queue].suspended.charge(group, 1));
        charges.bytes = Some(bytes.charge(queue as u64, HANDLER_BYTES + heap + kept));
        charges.kept = (group == RESTING).then(|| kept_pool.charge(queue as u64, kept));
        if group == RESTING && charges.code.is_none() {
            // It keeps its version of the script, however many are deployed after it.
            let shared = code.entry((queue, handler.script.hash)).or_default();
            let charge = shared.upgrade();
            let charge = charge.unwrap_or_else(|| Rc::new(kept_pool.charge(queue as u64, code_bytes(&handler.script))));
            (*shared, charges.code) = (Rc::downgrade(&charge), Some(charge));
        }
    }
}
