//! Lets a shard with many timers fire them in batches.
//!
//! A step of the node costs as much as dozens of ticks, and a write of the log as much again. So after it has fired timers, a
//! shard rests until the node's clock reaches a multiple of its *slack*, at which its other shards wake too. The slack is a power
//! of two, and at most a fiftieth of the delay of any timer that it could make late. A lone timer is never late by this.

use lanternfall_model::{MS, Micros};

const SHARE_OF_DELAY: u64 = 50;
/// The longest slack is two to this power, in milliseconds.
const CLASSES: usize = 5;

#[derive(Default)]
pub struct Slack {
    /// By the power of two, when the last timer is due that allows no more than that.
    last_due_ms: [Option<u64>; CLASSES],
    /// On the node's clock.
    fired: Micros,
}

impl Slack {
    #[inline]
    pub fn note_timer(&mut self, due_ms: u64, delay_ms: u64) {
        if let Some(last_due_ms) = self.last_due_ms.get_mut((delay_ms / SHARE_OF_DELAY).max(1).ilog2() as usize) {
            *last_due_ms = Some(due_ms).max(*last_due_ms);
        }
    }

    pub fn note_firing(&mut self, now: Micros) {
        self.fired = now;
    }

    /// No timer is due before `next_ms`.
    #[inline]
    pub fn rests_until(&self, next_ms: u64) -> Micros {
        match self.last_due_ms.iter().position(|last_due_ms| Some(next_ms) <= *last_due_ms).unwrap_or(CLASSES) {
            0 => 0,
            class => (self.fired + 1).next_multiple_of(MS << class),
        }
    }
}
