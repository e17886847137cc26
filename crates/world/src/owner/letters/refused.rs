//! The order of the writes and calls that their target had no room for, and that their handlers will make again.
//!
//! An object's letters to one target take effect in order. So the refused ones form a line, and go again one at a time.
//! Meanwhile the object sends that target nothing new. A letter that was already on its way may still land, and those
//! before it in the line are then given up.
//!
//! Each call's place, and the loss of it, is logged with its handler. So a new owner has the same lines.

use crate::context::Context;
use crate::ledger::RefusedCall;
use crate::owner::Owner;
use lanternfall_model::{Map, Name, Set};
use lanternfall_script::Ticket;
use std::collections::BTreeMap;

/// How many ways' overtakers are remembered singly, at least.
const OVERTAKERS: usize = 4_096;

/// From one object to another.
pub type Way = (Name, Name);
/// A handler, and one of its calls.
pub type Waiter = (u64, Ticket);

#[derive(Default)]
pub struct Refused {
    /// By the number of each call's first letter. No line is empty.
    lines: Map<Way, BTreeMap<u64, Waiter>>,
    /// Each call's target and place. One that has been passed has no place, and gets none if its receipt comes again.
    waiters: BTreeMap<Waiter, (Name, Option<u64>)>,
    /// Letters of the outbox that pass no one: they have done nothing, or were first in their line.
    pub harmless: Set<u64>,
    /// The last letter of each way that may have landed before an earlier one had its receipt. The second map is the older.
    overtakers: [Map<Way, u64>; 2],
    /// Stands for all that those have forgotten.
    last_forgotten: u64,
}

impl Refused {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn ways(&self) -> Vec<Way> {
        self.lines.keys().cloned().collect()
    }

    pub fn has(&self, waiter: Waiter) -> bool {
        self.waiters.get(&waiter).is_some_and(|(_, place)| place.is_some())
    }

    /// What the log must have of a handler's calls.
    pub fn calls_of(&self, handler: u64) -> impl Iterator<Item = RefusedCall> {
        let calls = self.waiters.range((handler, 0)..=(handler, Ticket::MAX));
        calls.map(|(&(_, ticket), (to, place))| RefusedCall { ticket, to: to.clone(), place: *place })
    }

    /// Forgets the calls that have been passed, unless they are still open.
    pub fn forget_passed(&mut self, is_open: impl Fn(Waiter) -> bool) {
        self.waiters.retain(|waiter, (_, place)| place.is_some() || is_open(*waiter));
    }

    /// With the number of its first letter.
    pub fn first(&self, way: &Way) -> Option<(u64, Waiter)> {
        self.lines.get(way)?.first_key_value().map(|(number, waiter)| (*number, *waiter))
    }

    /// Gives a call that is new here its place, unless it has been passed. Says whether it was new.
    pub fn join(&mut self, way: Way, number: u64, waiter: Waiter) -> bool {
        let overtakers = self.overtakers.iter().filter_map(|by_way| by_way.get(&way).copied());
        let place = (number > overtakers.fold(self.last_forgotten, u64::max)).then_some(number);
        let is_new = !self.waiters.contains_key(&waiter);
        if is_new {
            self.insert(way, place, waiter);
        }
        is_new
    }

    pub fn insert(&mut self, way: Way, place: Option<u64>, waiter: Waiter) {
        self.waiters.insert(waiter, (way.1.clone(), place));
        if let Some(place) = place {
            self.lines.entry(way).or_default().insert(place, waiter);
        }
    }

    /// Takes the calls up to this number out of their line.
    fn take(&mut self, way: &Way, last: u64) -> Vec<Waiter> {
        let Some(line) = self.lines.get_mut(way) else { return Vec::new() };
        let taken = line.extract_if(..=last, |_, _| true).map(|(_, waiter)| waiter).collect();
        if line.is_empty() {
            self.lines.remove(way);
        }
        taken
    }

    /// The calls up to this number have ended.
    pub fn leave(&mut self, way: &Way, last: u64) {
        for waiter in self.take(way, last) {
            self.waiters.remove(&waiter);
        }
    }

    /// This letter may have taken effect, so no earlier one of its way may be made again. Returns those that it has passed.
    pub fn note_landing(&mut self, way: Way, number: u64) -> Vec<Waiter> {
        let passed = self.take(&way, number);
        self.waiters.extend(passed.iter().map(|waiter| (*waiter, (way.1.clone(), None))));
        if self.overtakers[0].len() >= OVERTAKERS {
            self.overtakers.swap(0, 1);
            self.last_forgotten = self.overtakers[0].drain().fold(self.last_forgotten, |last, (_, it)| last.max(it));
        }
        let last = self.overtakers[0].entry(way).or_default();
        *last = number.max(*last);
        passed
    }
}

impl Owner {
    /// One of a handler's calls has got its place, or has lost it.
    #[cold]
    pub(in crate::owner) fn log_places(&mut self, handler: u64, cx: &Context) {
        let places = Vec::from_iter(self.letters.refused.calls_of(handler));
        if self.books.saved_handler(handler).is_some() {
            self.amend_progress(handler, |progress| progress.ties.get_or_insert_default().refused = places, cx);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_was_passed_gets_no_place_however_many_letters_have_landed_since() {
        let (mut refused, way) = (Refused::default(), |to: u64| ("shop".into(), Name::new(to.to_string())));
        for landings in [1, 3 * OVERTAKERS as u64] {
            (0..landings).for_each(|to| _ = refused.note_landing(way(to), 10 + to));
            refused.join(way(0), 9, (1, 0));
            assert!(refused.is_empty());
        }
        refused.join(way(0), 100_000, (1, 0));
        refused.join(way(0), 100_001, (1, 1));
        assert!(!refused.has((1, 0)) && refused.has((1, 1)));
    }
}
