//! Which lease an owner names in each round to a peer.
//!
//! The shorter the lease, the sooner followers load the shard and replace a silent owner. But a short lease needs frequent rounds, and a
//! delay that it does not allow for costs a load or a takeover. So a lease is short only while rounds are frequent anyway, and grows with
//! the longest that an echo has lately taken. The first round after a lull names the longest again.

use crate::timing::{LEASE, Lease};
use lanternfall_model::{MS, Micros};
use std::collections::VecDeque;

/// Rounds that come closer together than this keep the shortest lease by themselves.
const BUSY_GAP: Micros = 25 * MS;
/// A burst is not worth a short lease, and shows too little of the delays. So rounds must have come for this long, with no long lull.
const BUSY_SPELL: Micros = 500 * MS;
const LULL: Micros = 4 * BUSY_GAP;
/// This part of the worst delay fades at each tick, which halves it in 20 s.
const FADING: u64 = 400;

#[derive(Default)]
pub struct Pace {
    /// That of the last round.
    lease: Lease,
    /// The first and the latest round since the last lull that had more to say than a heartbeat.
    busy: Option<(Micros, Micros)>,
    /// When a round last asked for an echo.
    asked_at: Micros,
    /// The rounds whose echoes are awaited, each with the time at which it was due to leave.
    awaited: VecDeque<(u64, Micros)>,
    worst_delay: Micros,
}

impl Pace {
    /// When a short lease needs a heartbeat, if the peer's newest echo is of `stamp`. The ticks keep the longest.
    pub fn heartbeat_at(&self, stamp: Micros) -> Option<Micros> {
        (self.lease != Lease::LONGEST).then(|| stamp.max(self.asked_at) + self.lease.heartbeat())
    }

    /// Times a round that asks for an echo. If this node has stalled, that counts too.
    pub fn note_asked(&mut self, now: Micros, round: u64, stamp: Micros) {
        let due_at = self.heartbeat_at(stamp).map_or(now, |at| at.min(now));
        self.awaited.pop_front_if(|(_, due_at)| now > *due_at + 2 * LEASE);
        self.awaited.push_back((round, due_at));
        self.asked_at = now;
    }

    pub fn name_lease(&mut self, now: Micros, is_busy: bool) -> Lease {
        let is_frequent = self.busy.is_some_and(|(first, latest)| now < latest + BUSY_GAP && now >= first + BUSY_SPELL);
        self.lease = if is_frequent { Lease::for_delay(self.worst_delay) } else { Lease::LONGEST };
        if is_busy {
            let first = self.busy.filter(|(_, latest)| now < latest + LULL).map_or(now, |(first, _)| first);
            self.busy = Some((first, now));
        }
        self.lease
    }

    pub fn note_echo(&mut self, now: Micros, heard: u64) {
        while let Some((_, due_at)) = self.awaited.pop_front_if(|(round, _)| *round <= heard) {
            // A long pause must not be remembered for minutes.
            self.worst_delay = self.worst_delay.max((now - due_at).min(LEASE / 2));
        }
    }

    pub fn tick(&mut self) {
        self.worst_delay -= self.worst_delay / FADING;
    }
}
