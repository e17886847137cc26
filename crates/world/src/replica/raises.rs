//! When each object here last changed each remote object, in fixed memory.
//!
//! A script must see its own changes, but not its neighbours'. If it had to, a count of items that they keep trading
//! would never find a replica that is new enough. Pairs that share a slot only make each other wait longer.

use lanternfall_model::{Micros, Name, Seeded};

const SLOTS: usize = 8192;

#[derive(Default)]
pub struct Raises {
    times: Vec<Micros>,
    hasher: Seeded,
}

impl Raises {
    fn slot(&self, reader: &Name, target: &Name) -> usize {
        (reader.quick_hash(&self.hasher) ^ target.quick_hash(&self.hasher).rotate_left(32)) as usize % SLOTS
    }

    pub fn note(&mut self, reader: &Name, target: &Name, now: Micros) {
        self.times.resize(SLOTS, 0);
        let slot = self.slot(reader, target);
        self.times[slot] = now;
    }

    /// No earlier than the end of `reader`'s last change of `target`.
    pub fn latest(&self, reader: &Name, target: &Name) -> Micros {
        self.times.get(self.slot(reader, target)).copied().unwrap_or(0)
    }
}
