//! Telling load from failure.
//!
//! A dead owner is on time until it stops. A busy one falls behind first, and replacing it would only add a load and a
//! backlog to the work. So a node whose input has lately been late waits longer before it takes silence for failure, and
//! asks its peers to wait as long for it. Leases and promises are not touched, so this can cost only time.

use crate::timing::{PATIENCE_MAX, QUORUM_MISSED, TICK, USUAL_LATENESS};
use lanternfall_model::Micros;

/// Under rising load the next silence can be many times the last delay.
const PER_LATENESS: u64 = 10;
/// This part of it fades at each tick, which halves it in a second.
const FADING: u64 = 20;

#[derive(Default)]
pub struct Patience {
    for_load: Micros,
    /// How long this node has lately failed to run, and when it went on.
    absence: (Micros, Micros),
}

impl Patience {
    #[inline]
    pub fn note_lateness(&mut self, lateness: Micros) {
        self.for_load = self.for_load.max((lateness.saturating_sub(USUAL_LATENESS) * PER_LATENESS).min(PATIENCE_MAX));
    }

    #[inline]
    pub fn note_gap(&mut self, gap: Micros, now: Micros) {
        if gap >= 2 * TICK {
            self.absence = (self.recent_absence(now - gap) + gap, now);
        }
    }

    pub fn tick(&mut self) {
        self.for_load -= self.for_load.div_ceil(FADING);
    }

    /// What this node asks of its peers.
    pub fn for_load(&self) -> Micros {
        self.for_load
    }

    /// What it grants them unasked. The time for which it could not listen is no silence of theirs.
    pub fn own(&self, now: Micros) -> Micros {
        self.for_load.max(self.recent_absence(now))
    }

    fn recent_absence(&self, now: Micros) -> Micros {
        let (span, ended_at) = self.absence;
        if now < ended_at + QUORUM_MISSED { span } else { 0 }
    }
}
