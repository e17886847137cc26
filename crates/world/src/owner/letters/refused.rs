//! The order of the writes and calls that their target had no room for, and that their handlers will make again.
//!
//! An object's letters to one target take effect in order. So the refused ones form a line, and go again one at a time.
//! Meanwhile the object sends that target nothing new. A letter that was already on its way may still land, and those
//! before it in the line are then given up.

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
    waiters: Set<Waiter>,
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
        self.waiters.contains(&waiter)
    }

    /// With the number of its first letter.
    pub fn first(&self, way: &Way) -> Option<(u64, Waiter)> {
        self.lines.get(way)?.first_key_value().map(|(number, waiter)| (*number, *waiter))
    }

    /// Gives a call its place, unless it has one or has been passed.
    pub fn join(&mut self, way: Way, number: u64, waiter: Waiter) {
        let overtakers = self.overtakers.iter().filter_map(|by_way| by_way.get(&way).copied());
        if number > overtakers.fold(self.last_forgotten, u64::max) && self.waiters.insert(waiter) {
            self.lines.entry(way).or_default().insert(number, waiter);
        }
    }

    /// Takes out the calls up to this number.
    pub fn leave(&mut self, way: &Way, last: u64) {
        let Some(line) = self.lines.get_mut(way) else { return };
        line.extract_if(..=last, |_, _| true).for_each(|(_, waiter)| _ = self.waiters.remove(&waiter));
        if line.is_empty() {
            self.lines.remove(way);
        }
    }

    /// This letter may have taken effect, so no earlier one of its way may be made again.
    pub fn note_landing(&mut self, way: Way, number: u64) {
        self.leave(&way, number);
        if self.overtakers[0].len() >= OVERTAKERS {
            self.overtakers.swap(0, 1);
            self.last_forgotten = self.overtakers[0].drain().fold(self.last_forgotten, |last, (_, it)| last.max(it));
        }
        let last = self.overtakers[0].entry(way).or_default();
        *last = number.max(*last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_was_passed_gets_no_place_however_many_letters_have_landed_since() {
        let (mut refused, way) = (Refused::default(), |to: u64| ("shop".into(), Name::new(to.to_string())));
        for landings in [1, 3 * OVERTAKERS as u64] {
            (0..landings).for_each(|to| refused.note_landing(way(to), 10 + to));
            refused.join(way(0), 9, (1, 0));
            assert!(refused.is_empty());
        }
        refused.join(way(0), 100_000, (1, 0));
        assert!(refused.has((1, 0)));
    }
}
