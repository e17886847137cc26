//! Alarms that are many, and are set in no order: a shard's timers.
//!
//! An ordered set of thousands misses the cache several times for each change. Here a change is only appended to the *slot* for
//! its time. A slot is sorted once, when its time comes, and its alarms then ring from the front of a queue.

use crate::alarms::Alarms;
use std::collections::BTreeMap;

const SLOT_MS: u64 = 32;
/// A slot with more changes would take too long to sort in one step.
const SLOT_CHANGES_MAX: usize = 4_096;

/// It behaves as a set of times and keys.
pub struct Wheel<K> {
    /// The alarms of all slots up to `turned`, and of crowded ones.
    near: Alarms<K>,
    turned: u64,
    slots: BTreeMap<u64, Slot<K>>,
    /// The first slot's `earliest`, since every step asks for it.
    next_in_slots: Option<u64>,
}

struct Slot<K> {
    /// No alarm of the slot is earlier.
    earliest: u64,
    /// Oldest first, each with whether it sets its alarm. None once the slot is crowded.
    changes: Option<Vec<((u64, K), bool)>>,
    cancels: usize,
}

/// Leaves only the alarms that are set, in order.
fn settle<K: Ord>(changes: &mut Vec<((u64, K), bool)>) {
    changes.reverse();
    changes.sort_by(|(one, _), (other, _)| one.cmp(other));
    changes.dedup_by(|(older, _), (newer, _)| older == newer);
    changes.retain(|(_, is_set)| *is_set);
}

impl<K> Default for Wheel<K> {
    fn default() -> Wheel<K> {
        Wheel { near: Alarms::default(), turned: 0, slots: BTreeMap::new(), next_in_slots: None }
    }
}

impl<K: Ord> Wheel<K> {
    /// No alarm is due before this. It may be too early by less than a slot, until `pop_due` is called for that time.
    #[inline]
    pub fn next(&self) -> Option<u64> {
        self.near.next().into_iter().chain(self.next_in_slots).min()
    }

    #[inline]
    pub fn set(&mut self, due: u64, key: K) {
        self.change((due, key), true);
    }

    pub fn cancel(&mut self, due: u64, key: K) {
        self.change((due, key), false);
    }

    fn change(&mut self, alarm @ (due, _): (u64, K), is_set: bool) {
        let number = due / SLOT_MS;
        let new = || Slot { earliest: due, changes: Some(Vec::with_capacity(1)), cancels: 0 };
        let slot = (number > self.turned).then(|| self.slots.entry(number).or_insert_with(new));
        let Some(Slot { earliest, changes: kept @ Some(_), cancels }) = slot else {
            return if is_set { self.near.set(due, alarm.1) } else { _ = self.near.cancel(due, alarm.1) };
        };
        let changes = kept.as_mut().expect("the pattern has found them");
        changes.push((alarm, is_set));
        (*earliest, *cancels) = (due.min(*earliest), *cancels + usize::from(!is_set));
        self.next_in_slots = Some(self.next_in_slots.map_or(due, |next| next.min(due)));
        if 3 * *cancels >= changes.len() {
            *cancels = 0;
            settle(changes);
            changes.shrink_to(2 * changes.len());
        }
        if changes.len() >= SLOT_CHANGES_MAX {
            let changes = kept.take();
            self.bring_near(changes);
        } else if changes.is_empty() {
            self.slots.remove(&number);
            self.find_next_in_slots();
        }
    }

    fn find_next_in_slots(&mut self) {
        self.next_in_slots = self.slots.first_key_value().map(|(_, slot)| slot.earliest);
    }

    fn bring_near(&mut self, changes: Option<Vec<((u64, K), bool)>>) {
        let mut changes = changes.unwrap_or_default();
        settle(&mut changes);
        changes.into_iter().for_each(|((due, key), _)| self.near.set(due, key));
    }

    /// Alarms of the same time ring in the order of their keys.
    #[inline]
    pub fn pop_due(&mut self, now: u64) -> Option<(u64, K)> {
        self.first_due(now)?;
        self.near.pop_due(now)
    }

    /// What `pop_due` would give.
    #[inline]
    pub fn first_due(&mut self, now: u64) -> Option<&(u64, K)> {
        while self.next_in_slots.is_some_and(|next| next <= self.near.next().map_or(now, |near| near.min(now))) {
            let (number, slot) = self.slots.pop_first().expect("the time is a slot's");
            self.turned = number;
            self.find_next_in_slots();
            self.bring_near(slot.changes);
        }
        self.near.first().filter(|(due, _)| *due <= now)
    }

    /// Those that are set, in no order. It sorts every slot, so it is only for checks.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &K)> {
        let changes = self.slots.values().filter_map(|slot| slot.changes.as_ref()).flatten();
        let mut changes = Vec::from_iter(changes.map(|((due, key), is_set)| ((*due, key), *is_set)));
        settle(&mut changes);
        self.near.iter().map(|(due, key)| (*due, key)).chain(changes.into_iter().map(|(alarm, _)| alarm))
    }

    /// In no order, and with some that have been cancelled. So that many can be freed a slice at a time.
    pub fn into_all(self) -> impl Iterator<Item = (u64, K)> {
        let changes = self.slots.into_values().filter_map(|slot| slot.changes).flatten();
        self.near.into_all().chain(changes.map(|(alarm, _)| alarm))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_wheel_behaves_as_an_ordered_set() {
        // The last has crowded slots.
        for (changes_per_ms, keys, span_ms) in [(1, 2, 5_000), (8, 3, 200), (600, 5_000, 100)] {
            let (mut random, mut wheel, mut model) = (fastrand::Rng::with_seed(1), Wheel::default(), BTreeSet::new());
            for now in (0..200_000_u64).map(|round| round / changes_per_ms) {
                let alarm @ (due, key) = ((now + random.u64(..span_ms)).saturating_sub(10), random.u32(..keys));
                match random.u8(..6) {
                    0..3 => _ = (wheel.set(due, key), model.insert(alarm)),
                    3 => _ = (wheel.cancel(due, key), model.remove(&alarm)),
                    _ => {
                        let first = model.extract_if(..(now + 1, 0), |_| true).next();
                        assert_eq!(wheel.pop_due(now), first);
                        assert!(first.is_some() || wheel.next().is_none_or(|next| next > now));
                    }
                }
                assert!(model.first().is_none_or(|(first, _)| wheel.next().is_some_and(|next| next <= *first)));
            }
            assert_eq!(BTreeSet::from_iter(wheel.iter().map(|(due, key)| (due, *key))), model);
        }
    }

    #[test]
    fn alarms_that_are_set_and_cancelled_leave_nothing() {
        let mut wheel = Wheel::default();
        wheel.set(1_000_000, 0);
        for key in 1..100_000 {
            wheel.set(1_000_000 + key % 500, key);
            wheel.cancel(1_000_000 + key % 500, key);
        }
        wheel.cancel(1_000_000, 0);
        assert_eq!((wheel.next(), wheel.into_all().count()), (None, 0));
    }
}
