//! Something that many hold a part of, counted by group.

use lanternfall_model::Map;
use std::{cell::RefCell, rc::Rc};

#[derive(Default)]
struct Counts {
    total: usize,
    by_group: Map<u64, usize>,
}

#[derive(Default)]
pub struct Pool(Rc<RefCell<Counts>>);

/// A part of a pool, which is given back when this is dropped.
pub struct Charge {
    counts: Rc<RefCell<Counts>>,
    group: u64,
    amount: usize,
}

impl Pool {
    pub fn total(&self) -> usize {
        self.0.borrow().total
    }

    pub fn held_by(&self, group: u64) -> usize {
        self.0.borrow().by_group.get(&group).copied().unwrap_or(0)
    }

    /// A group may hold no more than is free. So one takes half of `size` at most, and always leaves room for others.
    pub fn has_room(&self, group: u64, amount: usize, size: usize) -> bool {
        self.held_by(group) + amount + self.total() <= size
    }

    pub fn charge(&self, group: u64, amount: usize) -> Charge {
        let mut counts = self.0.borrow_mut();
        counts.total += amount;
        *counts.by_group.entry(group).or_default() += amount;
        Charge { counts: self.0.clone(), group, amount }
    }
}

impl Charge {
    pub fn amount(&self) -> usize {
        self.amount
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut counts = self.counts.borrow_mut();
        counts.total -= self.amount;
        match counts.by_group.get_mut(&self.group) {
            Some(held) if *held > self.amount => *held -= self.amount,
            _ => _ = counts.by_group.remove(&self.group),
        }
    }
}
