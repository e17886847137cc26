//! Sending a shard no more than it can answer.
//!
//! A request that is refused here costs the cluster nothing, and its caller no wait. A busy shard names its rate. But large
//! requests can pile up before they reach it, in the client's own links, so their bytes are judged by its answers.

use super::queue::{Pending, Queue};
use lanternfall_model::{Allowance, MS, Micros, SECOND};

/// An owner repeats its notice many times in this while it is busy.
const NOTICE_LIFE: Micros = 500 * MS;
const BURST: Micros = 100 * MS;
const LARGE_BYTES: usize = 1 << 10;
/// Any shard is trusted to answer this much in a second.
const ANSWERED_BYTES_MIN: u64 = 256 << 10;

#[derive(Default)]
pub struct Restraint {
    /// With the time at which it lapses.
    limit: Option<(Allowance, Micros)>,
    /// The weight of the requests that were answered in the present second, and in the best of late. That fades slowly, so
    /// that a failover does not pass for a loss of capacity.
    answered_bytes: u64,
    best_bytes: u64,
    second: u64,
}

impl Restraint {
    pub fn set_rate(&mut self, per_second: f64, now: Micros) {
        let earlier = self.limit.filter(|(_, lapses_at)| now < *lapses_at);
        let mut allowance = earlier.map_or(Allowance::new(per_second, BURST, now), |(allowance, _)| allowance);
        allowance.set_rate(per_second, BURST, now);
        self.limit = Some((allowance, now + NOTICE_LIFE));
    }

    #[inline]
    pub fn note_answered(&mut self, weight: usize, now: Micros) {
        self.set_time(now);
        self.answered_bytes += weight as u64;
    }

    #[inline]
    fn set_time(&mut self, now: Micros) {
        let passed = (now / SECOND).saturating_sub(self.second);
        if passed > 0 {
            self.best_bytes = self.best_bytes.saturating_sub(self.best_bytes / 8 * passed.min(8));
            (self.best_bytes, self.second) =
                (self.best_bytes.max(std::mem::take(&mut self.answered_bytes)), now / SECOND);
        }
    }

    /// Whether a request is large, and would spend over half of its time behind those that have yet to reach the owner.
    #[inline]
    pub fn is_backed_up(&mut self, weight: usize, timeout: Micros, waiting: &Queue, now: Micros) -> bool {
        let is_standing = |(first, _): &(&Pending, usize)| first.first_sent.is_some_and(|at| now >= at + BURST);
        weight >= LARGE_BYTES
            && waiting.under_way().filter(is_standing).is_some_and(|(_, bytes)| {
                self.set_time(now);
                let per_second = self.answered_bytes.max(self.best_bytes).max(ANSWERED_BYTES_MIN);
                bytes as u64 * SECOND > per_second * timeout / 2
            })
    }

    #[inline]
    pub fn admits(&mut self, load: u32, now: Micros) -> bool {
        self.limit.as_mut().is_none_or(|(allowance, lapses_at)| now >= *lapses_at || allowance.take(load, now))
    }
}
