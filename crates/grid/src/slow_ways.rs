//! When a client should leave one of its two machines for another.
//!
//! It compares the round trips on its two links, which include the time that a packet waits for the machine's switch.
//! A client that is slow itself sees both alike, and stays.

use crate::StationId;
use lanternfall_model::{MS, Map, Micros, SECOND};

const LOOK_INTERVAL: Micros = 500 * MS;
/// A way is slow if it takes twice as long as the other and this much more, at this many looks in a row.
const MARGIN: Micros = 4 * MS;
const SLOW_LOOKS: u32 = 3;
/// How long a slow machine is avoided. It is also the longest rest between moves.
const MEMORY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SlowWays {
    next_look: Micros,
    slow_looks: [u32; 2],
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

    /// Takes each way's round trip since the last look, if it was used. Returns the path whose machine should be left.
    pub fn look(&mut self, now: Micros, ways: [StationId; 2], round_trips: [Option<Micros>; 2]) -> Option<usize> {
        self.next_look = now + LOOK_INTERVAL;
        self.left_at.retain(|_, at| now < *at + MEMORY);
        for path in [0, 1] {
            let pair = round_trips[path].zip(round_trips[1 - path]);
            let is_slow = pair.is_some_and(|(own, other)| own.saturating_sub(MARGIN) / 2 > other);
            self.slow_looks[path] = if is_slow { self.slow_looks[path] + 1 } else { 0 };
        }
        let path = self.slow_looks.iter().position(|looks| *looks >= SLOW_LOOKS).filter(|_| now >= self.rests_until)?;
        self.slow_looks = [0; 2];
        self.left_at.insert(ways[path], now);
        // There may be no quicker machine to find.
        self.rests_until = now + (SECOND << self.left_at.len().min(6)).min(MEMORY);
        Some(path)
    }
}
