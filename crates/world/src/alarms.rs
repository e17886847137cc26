//! Things that are due at given times, on whichever clock their room keeps them by.

use std::collections::BTreeSet;

/// The earliest time is kept beside the tree, since every step asks for it and few find anything due.
pub struct Alarms<K> {
    next: Option<u64>,
    all: BTreeSet<(u64, K)>,
}

impl<K> Default for Alarms<K> {
    fn default() -> Alarms<K> {
        Alarms { next: None, all: BTreeSet::new() }
    }
}

impl<K: Ord> Alarms<K> {
    #[inline]
    pub fn next(&self) -> Option<u64> {
        self.next
    }

    pub fn set(&mut self, due: u64, key: K) {
        self.next = Some(self.next.map_or(due, |next| next.min(due)));
        self.all.insert((due, key));
    }

    /// Says whether it was set.
    pub fn cancel(&mut self, due: u64, key: K) -> bool {
        let was_set = self.all.remove(&(due, key));
        if self.next == Some(due) {
            self.next = self.all.first().map(|(due, _)| *due);
        }
        was_set
    }

    pub fn first(&self) -> Option<&(u64, K)> {
        self.all.first()
    }

    /// So that many can be freed a slice at a time.
    pub fn into_set(self) -> BTreeSet<(u64, K)> {
        self.all
    }

    /// Alarms of the same time ring in the order of their keys.
    pub fn pop_due(&mut self, now: u64) -> Option<(u64, K)> {
        if self.next? > now {
            return None;
        }
        let first = self.all.pop_first();
        self.next = self.all.first().map(|(due, _)| *due);
        first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn alarms_ring_in_order_and_never_early() {
        let mut alarms = Alarms::default();
        for (due, key) in [(30, 'c'), (10, 'b'), (10, 'a')] {
            alarms.set(due, key);
        }
        assert_eq!([9, 29, 29, 29].map(|now| alarms.pop_due(now)), [None, Some((10, 'a')), Some((10, 'b')), None]);
        assert_eq!((alarms.next(), alarms.pop_due(30), alarms.next()), (Some(30), Some((30, 'c')), None));
    }
}
