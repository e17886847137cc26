//! When each object here last changed each remote object, in fixed memory.
//!
//! A script must see its own changes, but not its neighbours'. If it had to, a count of items that they keep trading
//! would never find a replica that is new enough. Pairs that share a slot only make each other wait longer.

use foldhash::fast::FixedState;
use lanternfall_model::{Micros, Name};

const SLOTS: usize = 8192;

#[derive(Default)]
pub struct Raises(Vec<Micros>);

fn slot(reader: &Name, target: &Name) -> usize {
    let hash = reader.quick_hash(&FixedState::with_seed(1)) ^ target.quick_hash(&FixedState::with_seed(2));
    hash as usize % SLOTS
}

impl Raises {
    pub fn note(&mut self, reader: &Name, target: &Name, now: Micros) {
        self.0.resize(SLOTS, 0);
        self.0[slot(reader, target)] = now;
    }

    /// No earlier than the end of `reader`'s last change of `target`.
    pub fn latest(&self, reader: &Name, target: &Name) -> Micros {
        self.0.get(slot(reader, target)).copied().unwrap_or(0)
    }
}
