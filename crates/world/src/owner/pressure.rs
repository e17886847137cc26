//! When a line is too long to join. A length means nothing without a cost, so this goes by how long its oldest has waited.

use lanternfall_model::{MS, Micros, SECOND};

/// A long line is full once its oldest has waited this long, and any line is after a second.
pub const PATIENCE: Micros = 100 * MS;
/// From then until it has calmed down, it holds only as much as it has lately served in this time.
const SHORT_WAIT: Micros = 40 * MS;

#[derive(Default)]
pub struct Pressure {
    /// Served since `counted_from`, and in the spell before.
    served: usize,
    served_before: usize,
    counted_from: Micros,
    strained_until: Micros,
}

impl Pressure {
    #[inline]
    pub fn count_served(&mut self, now: Micros) {
        if now >= self.counted_from + SHORT_WAIT {
            let lately = self.served as u64 * SHORT_WAIT / (now - self.counted_from);
            (self.served, self.served_before, self.counted_from) = (0, lately as usize, now);
        }
        self.served += 1;
    }

    #[inline]
    pub fn has_room(&mut self, oldest: Micros, length: usize, is_long: bool, now: Micros) -> bool {
        if !is_long {
            return now - oldest < SECOND;
        }
        let is_full =
            now - oldest >= PATIENCE || (now < self.strained_until && length >= self.served.max(self.served_before));
        if is_full {
            self.strained_until = now + PATIENCE;
        }
        !is_full
    }
}
