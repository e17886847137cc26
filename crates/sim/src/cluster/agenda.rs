//! Events in order of time, and then of their making.

use lanternfall_model::Micros;
use slab::Slab;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

const KEY_BITS: u32 = 26;

pub struct Agenda<T> {
    /// From the high bits down: an event's time, its number and its key. One integer compares without a branch.
    order: BinaryHeap<Reverse<u128>>,
    events: Slab<T>,
    made: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda { order: BinaryHeap::new(), events: Slab::new(), made: 0 }
    }

    #[inline]
    pub fn push(&mut self, time: Micros, event: T) {
        self.made += 1;
        let key = self.events.insert(event) as u64;
        assert!(key >> KEY_BITS == 0 && self.made.leading_zeros() >= KEY_BITS, "the agenda has too many events");
        self.order.push(Reverse(u128::from(time) << 64 | u128::from(self.made << KEY_BITS | key)));
    }

    /// The earliest event with its time and number, unless it comes after `end`.
    #[inline]
    pub fn pop_until(&mut self, end: Micros) -> Option<(Micros, u64, T)> {
        let Reverse(next) = *self.order.peek()?;
        let (time, number, key) = ((next >> 64) as Micros, next as u64 >> KEY_BITS, next as usize % (1 << KEY_BITS));
        if time > end {
            return None;
        }
        self.order.pop();
        Some((time, number, self.events.remove(key)))
    }
}
