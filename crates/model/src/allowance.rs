//! Keeping requests to a rate.

use crate::{Micros, SECOND};

/// A token bucket.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    per_second: f64,
    most: f64,
    left: f64,
    counted_at: Micros,
}

impl Allowance {
    /// What may pass any limit. Only a sender or a shard that has been nearly idle has any of it left, so a burst on a
    /// quiet cluster is served whole, and lasting load gains nothing.
    pub const RESERVE: Allowance = Allowance { per_second: 100.0, most: 8_192.0, left: 8_192.0, counted_at: 0 };

    /// It saves up what `burst` brings, and starts with half of that.
    pub fn new(per_second: f64, burst: Micros, now: Micros) -> Allowance {
        let most = (per_second * burst as f64 / SECOND as f64).max(2.0);
        Allowance { per_second, most, left: most / 2.0, counted_at: now }
    }

    pub fn set_rate(&mut self, per_second: f64, burst: Micros, now: Micros) {
        self.refill(now);
        let renewed = Allowance::new(per_second, burst, now);
        *self = Allowance { left: self.left.min(renewed.most), ..renewed };
    }

    #[inline]
    fn refill(&mut self, now: Micros) {
        if now > self.counted_at {
            let seconds = (now - std::mem::replace(&mut self.counted_at, now)) as f64 * (1.0 / SECOND as f64);
            self.left = (self.left + self.per_second * seconds).min(self.most);
        }
    }

    #[inline]
    pub fn has_room(&mut self, now: Micros) -> bool {
        self.refill(now);
        self.left >= 1.0
    }

    /// A large amount needs no more room than a small one. It leaves a debt.
    #[inline]
    pub fn take(&mut self, amount: u32, now: Micros) -> bool {
        let has_room = self.has_room(now);
        self.left -= f64::from(if has_room { amount } else { 0 });
        has_room
    }
}
