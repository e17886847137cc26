//! Events in order of time, and then of their making.

use lanternfall_model::Micros;
use slab::Slab;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Agenda<T> {
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    events: Slab<T>,
    made: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Agenda<T> {
        Agenda { order: BinaryHeap::new(), events: Slab::new(), made: 0 }
    }

    pub fn push(&mut self, time: Micros, event: T) {
        self.made += 1;
        self.order.push(Reverse((time, self.made, self.events.insert(event))));
    }

    /// The earliest event with its time and number, unless it comes after `end`.
    pub fn pop_until(&mut self, end: Micros) -> Option<(Micros, u64, T)> {
        self.order.peek().filter(|next| next.0.0 <= end)?;
        self.order.pop().map(|Reverse((time, number, key))| (time, number, self.events.remove(key)))
    }
}
