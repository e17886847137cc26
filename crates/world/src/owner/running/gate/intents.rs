//! A draft that knocks for a reach leaves an *intent* at its own object, where a holder would take the gate.
//!
//! An intent keeps only knocks waiting: those that come after it, until its handler has given up its reach. So of two handlers
//! that call each other, at least one is still a draft until the other has ended, and neither's letter is refused.
//!
//! Intents make no deadlock that lasts. No turn, write or letter waits for one, so they have no part in the order of ranks.
//! A knock waits for a draft's intent only while that draft waits for other owners. Once the draft waits for anyone at its own
//! object, it *yields*: the first knock that comes takes its intent away, and it must knock anew. So a deadlock through an intent
//! also goes through that draft's knock. Tracers follow knocks, and the draft has done nothing, so it can always drop its intent.

use super::index::Index;
use super::ranks::Rank;
use super::{Key, key};
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::Footprint;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::Map;
use std::collections::{BTreeMap, BTreeSet};

/// A draft that has knocked so often takes the gate, which no later knock can take from it.
pub const KNOCKS_MAX: u32 = 4;

/// Intents are numbered among the ranks, so one number tells a knock who was there before it.
#[derive(Default)]
pub struct Intents {
    /// Each one's handler, and what that would keep.
    all: BTreeMap<Rank, (u64, Footprint)>,
    index: Index,
    numbers: Map<u64, Rank>,
    /// The drafts that yield.
    yielding: BTreeSet<u64>,
}

impl Intents {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn handlers(&self) -> impl Iterator<Item = u64> {
        self.all.values().map(|(handler, _)| *handler)
    }

    /// The handler of the first intent before `end` that would keep out a write of these fields, or any call.
    pub fn first_against(&self, fields: Option<&Footprint>, end: Rank) -> Option<u64> {
        let first = match fields {
            Some(fields) => self.index.first_clash(fields)?,
            None => *self.all.keys().next()?,
        };
        (first < end).then(|| self.all[&first].0)
    }

    fn add(&mut self, number: Rank, handler: u64, kept: Footprint) {
        self.index.add(number, &kept);
        self.all.insert(number, (handler, kept));
        self.numbers.insert(handler, number);
    }

    pub fn remove(&mut self, handler: u64) {
        let Some(number) = self.numbers.remove(&handler) else { return };
        let (_, kept) = self.all.remove(&number).expect("it has this number");
        self.index.remove(number, &kept);
        self.yielding.remove(&handler);
    }
}

impl Handler {
    /// Whether it is a draft with an intent.
    pub(super) fn has_intent(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.seat.has_intent)
    }
}

impl Owner {
    /// For a draft that is about to knock. `kept` is its reach and its premises.
    pub(super) fn leave_intent(&mut self, handler: &mut Handler, kept: Footprint) {
        self.drop_intent(handler);
        let gate = self.gates_mut().open(key(&handler.start));
        gate.intents.add(gate.ranks.next_rank, handler.id, kept);
        gate.ranks.next_rank += 1;
        // The intent keeps the gate in memory.
        self.let_go(handler);
        handler.draft().seat.has_intent = true;
    }

    pub(super) fn drop_intent(&mut self, handler: &mut Handler) {
        if handler.draft.as_mut().is_some_and(|draft| std::mem::take(&mut draft.seat.has_intent)) {
            if handler.open_knock().is_none() {
                handler.draft().seat.forgive_knock();
            }
            let key = key(&handler.start);
            self.gate_mut(&key).intents.remove(handler.id);
            self.test_knocks_behind(&key, handler.id, None);
            self.gates_mut().stir(key);
        }
    }

    /// A draft's turn has stood with a reach, so its intent lasts as long as that.
    pub(super) fn confirm_intent(&mut self, handler: &mut Handler) {
        if handler.draft.as_mut().is_some_and(|draft| std::mem::take(&mut draft.seat.has_intent)) {
            self.gate_mut(&key(&handler.start)).intents.yielding.remove(&handler.id);
        }
    }

    /// A draft waits for someone at its own object.
    pub(super) fn yield_intent(&mut self, handler: &mut Handler, cx: &mut Context) {
        if !handler.has_intent() {
            return;
        }
        let gate = self.gate_mut(&key(&handler.start));
        if gate.knocks.first_keeper().is_none() {
            gate.intents.yielding.insert(handler.id);
        } else {
            cx.link.witness.note_path(FastPath::YieldedIntent);
            self.drop_intent(handler);
        }
    }

    /// A knock has come.
    pub(super) fn take_yielded_intents(&mut self, key: &Key, cx: &mut Context) {
        for id in std::mem::take(&mut self.gate_mut(key).intents.yielding) {
            cx.link.witness.note_path(FastPath::YieldedIntent);
            self.with_handler(id, Owner::drop_intent);
        }
    }
}
