//! When a client should leave one of its machines for another.
//!
//! It compares the round trips on its links, which include the time that a packet waits for the machine's switch.
//! A client that is slow itself sees all alike, and stays.

use crate::StationId;
use lanternfall_model::{MS, Map, Micros, SECOND};

const LOOK_INTERVAL: Micros = 500 * MS;
/// A way is slow if it takes twice as long as the median and this much more, at this many looks in a row.
const MARGIN: Micros = 4 * MS;
const SLOW_LOOKS: u32 = 3;
/// How long a slow machine is avoided. It is also the longest rest between moves.
const MEMORY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SlowWays {
    next_look: Micros,
    slow_looks: Vec<(StationId, u32)>,
    left_at: Map<StationId, Micros>,
    rests_until: Micros,
}

impl SlowWays {
    pub fn is_time_to_look(&self, now: Micros) -> bool {
        now >= self.next_look
    }

    pub fn is_shunned(&self, machine: StationId) -> bool {
        self.left_at.contains_key(&machine)
    }

    pub fn shun(&mut self, now: Micros, machine: StationId) {
        self.left_at.insert(machine, now);
    }

    /// Takes the round trip since the last look of each way that was used. Returns one that should be left.
    pub fn look(&mut self, now: Micros, mut round_trips: Vec<(Micros, StationId)>) -> Option<StationId> {
        self.next_look = now + LOOK_INTERVAL;
        self.left_at.retain(|_, at| now < *at + MEMORY);
        round_trips.sort_unstable();
        let usual = round_trips.get(round_trips.len().saturating_sub(1) / 2).map_or(0, |(median, _)| *median);
        let slow = round_trips.iter().filter(|(own, _)| own.saturating_sub(MARGIN) / 2 > usual);
        let looks_at = |way| self.slow_looks.iter().find(|(it, _)| *it == way).map_or(0, |(_, looks)| *looks);
        self.slow_looks = slow.map(|(_, way)| (*way, looks_at(*way) + 1)).collect();
        let (way, _) = *self.slow_looks.iter().rfind(|(_, looks)| *looks >= SLOW_LOOKS && now >= self.rests_until)?;
        self.slow_looks.clear();
        self.shun(now, way);
        // There may be no quicker machine to find.
        self.rests_until = now + (SECOND << self.left_at.len().min(6)).min(MEMORY);
        Some(way)
    }
}
