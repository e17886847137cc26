//! Telling that this node is sick, though not dead.
//!
//! A commit waits for its owner's disk, and for a round trip from the owner to its followers. Every node times both, whether
//! or not it owns a shard, and tells its peers the worst that it has lately seen. A node is *sick* if its usual time is long, and
//! at least twice the worst of its middle peer. So a single stall makes no one sick, and neither does a slowness that most share.
//!
//! A sick node hands its shards over, and stands last in elections. It is *steady*, and gets them back, only after a calm that
//! doubles with each relapse.

use crate::timing::{CALM, CALM_MAX, DISK_SLOW, DISK_STALLED, SICK_DELAY, TICK};
use crate::{Ailment, Sickness};
use lanternfall_model::Micros;

/// How many ticks' times are kept, which is about a second's.
const TICKS_KEPT: usize = 15;

pub struct Vitals {
    disk: [Micros; TICKS_KEPT],
    network: [Micros; TICKS_KEPT],
    /// The longest write that has ended since the last tick.
    longest_write: Micros,
    pub worst: Micros,
    pub sickness: Option<Sickness>,
    steady_from: Micros,
    /// The same after late messages alone.
    punctual_from: Micros,
    calm: Micros,
    /// Since it was last steady.
    has_cost_shards: bool,
}

/// The lower of the middle two, if there are two.
pub fn median(times: &mut [Micros]) -> Option<Micros> {
    Some(*times.select_nth_unstable(times.len().checked_sub(1)? / 2).1)
}

impl Vitals {
    pub fn new(now: Micros) -> Vitals {
        let (disk, network) = Default::default();
        Vitals {
            disk,
            network,
            longest_write: 0,
            worst: 0,
            sickness: None,
            steady_from: now,
            punctual_from: now,
            calm: CALM,
            has_cost_shards: false,
        }
    }

    pub fn is_steady(&self, now: Micros) -> bool {
        now >= self.steady_from
    }

    pub fn has_been_late(&self, now: Micros) -> bool {
        now < self.punctual_from
    }

    pub fn note_write(&mut self, now: Micros, took: Micros) {
        self.longest_write = self.longest_write.max(took);
        // The ticks that it has spanned saw only a part of it.
        self.disk.iter_mut().take((took / TICK) as usize).for_each(|time| *time = took);
        if took >= DISK_SLOW {
            self.unsettle(now, took >= DISK_STALLED);
        }
    }

    /// `stall` is the age of the write that is under way. The other two times are those of the middle peer.
    pub fn tick(&mut self, now: Micros, stall: Micros, round_trip: Option<Micros>, others: Option<Micros>) {
        let write = stall.max(std::mem::take(&mut self.longest_write));
        for (times, newest) in [(&mut self.disk, write), (&mut self.network, round_trip.unwrap_or(0))] {
            times.rotate_right(1);
            times[0] = newest;
        }
        self.worst = self.disk.into_iter().chain(self.network).fold(0, Micros::max);
        let [disk, network] = [self.disk, self.network].map(|mut times| median(&mut times).unwrap_or(0));
        let (ailment, delay) =
            if disk > network { (Ailment::SlowDisk, disk) } else { (Ailment::LateMessages, network) };
        // It takes less to stay sick, so that a node near the limit does not come and go.
        let leeway = if self.sickness.is_some() { 2 } else { 1 };
        let is_clearly_worse = |others: &Micros| delay * leeway >= SICK_DELAY.max(others.saturating_mul(2));
        self.sickness = others.filter(is_clearly_worse).map(|others| Sickness { ailment, delay, others });
        if self.sickness.is_some() {
            self.unsettle(now, true);
            if ailment == Ailment::LateMessages {
                self.punctual_from = self.steady_from;
            }
        }
    }

    fn unsettle(&mut self, now: Micros, costs_shards: bool) {
        if now > self.steady_from + CALM_MAX {
            self.calm = CALM;
        }
        self.has_cost_shards &= !self.is_steady(now);
        if costs_shards && !self.has_cost_shards {
            (self.calm, self.has_cost_shards) = ((self.calm * 2).min(CALM_MAX), true);
        }
        self.steady_from = now + self.calm;
    }
}
