//! How far the history has been read, for each range of slots.

use super::{Slots, overlap};
use crate::Slot;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A place in a shard's history. Both halves of a split count on from their parent's revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub revision: u64,
    pub unix_ms: u64,
}

/// Each mark holds from its slot up to the next. Slots before the first have not been read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Cursor(BTreeMap<Slot, Mark>);

impl Cursor {
    fn at(&self, slot: Slot) -> Mark {
        self.0.range(..=slot).next_back().map_or_else(Mark::default, |(_, mark)| *mark)
    }

    /// Divides these slots into ranges with one mark each, in order.
    pub fn within(&self, (first, last): Slots) -> Vec<(Slots, Mark)> {
        let mut ranges = vec![((first, last), self.at(first))];
        for (&slot, &mark) in self.0.range(first..=last).filter(|(slot, _)| **slot > first) {
            let ((_, end), before) = ranges.last_mut().expect("it began with one");
            if mark != *before {
                *end = slot - 1;
                ranges.push(((slot, last), mark));
            }
        }
        ranges
    }

    /// The revision up to which all of these slots have been read.
    pub fn least_within(&self, slots: Slots) -> u64 {
        self.within(slots).iter().map(|(_, mark)| mark.revision).min().unwrap_or(0)
    }

    /// Moves the marks of these slots forward, and none back.
    pub fn advance(&mut self, (first, last): Slots, to: Mark) {
        for slot in [Some(first), last.checked_add(1)].into_iter().flatten() {
            self.0.insert(slot, self.at(slot));
        }
        self.0.range_mut(first..=last).for_each(|(_, mark)| *mark = to.max(*mark));
    }

    /// Takes the other's marks for these slots, where they are further on.
    pub fn merge(&mut self, other: &Cursor, slots: Slots) {
        for (range, mark) in other.within((0, Slot::MAX)) {
            overlap(range, slots).into_iter().for_each(|range| self.advance(range, mark));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_agrees_with_a_mark_for_each_slot() {
        const FIRST: Slot = Slot::MAX - 15;
        let mut rng = fastrand::Rng::with_seed(1);
        let any_slots = |rng: &mut fastrand::Rng| {
            let first = rng.u32(FIRST..);
            (first, rng.u32(first..))
        };
        let (mut cursor, mut model) = (Cursor::default(), [0; 16]);
        for round in 0..2_000 {
            let ((first, last), revision) = (any_slots(&mut rng), round + rng.u64(..50));
            let mut other = Cursor::default();
            other.advance((0, Slot::MAX), Mark { revision, unix_ms: 0 });
            cursor.merge(&other, (first, last));
            (first..=last)
                .for_each(|slot| model[(slot - FIRST) as usize] = revision.max(model[(slot - FIRST) as usize]));

            let (first, last) = any_slots(&mut rng);
            let ranges = cursor.within((first, last));
            let found = ranges.iter().flat_map(|((first, last), mark)| (*first..=*last).map(|_| mark.revision));
            assert_eq!(Vec::from_iter(found), model[(first - FIRST) as usize..=(last - FIRST) as usize]);
        }
        assert_eq!(cursor.least_within((0, Slot::MAX)), 0);
    }
}
