//! When a client should leave one of its machines for another.
//!
//! It compares the round trips on its links, which include the time that a packet waits for the machine's switch.
//! A client that is slow itself sees all alike, and stays.
//!
//! A machine that is cut off from the others answers quickly too. So a client is *stranded* while several machines
//! acknowledge nothing, and then leaves the way that less comes through. It cannot tell that from their being down.

use crate::StationId;
use lanternfall_model::{MS, Map, Micros, SECOND};

const LOOK_INTERVAL: Micros = 500 * MS;
/// A way is slow if it takes twice as long as the median and this much more, at this many looks in a row.
const MARGIN: Micros = 4 * MS;
const SLOW_LOOKS: u32 = 3;
/// A client that looks this late sends so little that each look has one round trip, which chance decides. It needs twice as many.
const QUIET_DELAY: Micros = LOOK_INTERVAL / 4;
/// One silent machine is only down: a shard that still serves has three members.
const STRANDED_MACHINES: usize = 2;
const STRANDED_TIME: Micros = SECOND;
/// A stranded client may draw other machines that are cut off, so it makes this many moves with no rest between them.
const QUICK_MOVES: u32 = 8;
/// How long a slow machine is avoided. It is also the longest rest between moves.
const MEMORY: Micros = 60 * SECOND;

#[derive(Default)]
pub struct SlowWays {
    next_look: Micros,
    slow_looks: Vec<(StationId, u32)>,
    left_at: Map<StationId, Micros>,
    rests_until: Micros,
    stranded_since: Option<Micros>,
    /// The most machines that have been silent in this spell, and the moves that are left since that last rose.
    most_silent: usize,
    quick_moves: u32,
}

pub enum Reach {
    Enough,
    /// Every machine should now be asked on both paths.
    InDoubt,
    /// They were asked at this time.
    Poor(Micros),
}

impl SlowWays {
    pub fn is_time_to_look(&self, now: Micros) -> bool {
        now >= self.next_look
    }

    pub fn has_rested(&self, now: Micros) -> bool {
        now >= self.rests_until
    }

    pub fn shunned_at(&self, machine: StationId) -> Option<Micros> {
        self.left_at.get(&machine).copied()
    }

    pub fn shun(&mut self, now: Micros, machine: StationId) {
        self.left_at.insert(machine, now);
    }

    /// Takes the round trip since the last look of each way that was used. Returns one that should be left.
    pub fn look(&mut self, now: Micros, mut round_trips: Vec<(Micros, StationId)>) -> Option<StationId> {
        let needed = if now >= self.next_look + QUIET_DELAY { 2 * SLOW_LOOKS } else { SLOW_LOOKS };
        self.next_look = now + LOOK_INTERVAL;
        self.left_at.retain(|_, at| now < *at + MEMORY);
        round_trips.sort_unstable();
        let usual = round_trips.get(round_trips.len().saturating_sub(1) / 2).map_or(0, |(median, _)| *median);
        let slow = round_trips.iter().filter(|(own, _)| own.saturating_sub(MARGIN) / 2 > usual);
        let looks_at = |way| self.slow_looks.iter().find(|(it, _)| *it == way).map_or(0, |(_, looks)| *looks);
        self.slow_looks = slow.map(|(_, way)| (*way, looks_at(*way) + 1)).collect();
        let (way, _) = *self.slow_looks.iter().rfind(|(_, looks)| *looks >= needed && now >= self.rests_until)?;
        Some(way)
    }

    /// Takes how many machines have let an acknowledgement become late.
    pub fn judge_reach(&mut self, now: Micros, silent_machines: usize) -> Reach {
        if silent_machines < STRANDED_MACHINES || silent_machines > self.most_silent {
            (self.most_silent, self.quick_moves) = (silent_machines, QUICK_MOVES);
        }
        if silent_machines < STRANDED_MACHINES || (self.quick_moves == 0 && now < self.rests_until) {
            self.stranded_since = None;
            return Reach::Enough;
        }
        match self.stranded_since {
            Some(since) if now >= since + STRANDED_TIME => Reach::Poor(since),
            Some(_) => Reach::Enough,
            None => {
                self.stranded_since = Some(now);
                Reach::InDoubt
            }
        }
    }

    pub fn leave(&mut self, now: Micros, way: StationId) {
        self.slow_looks.clear();
        (self.stranded_since, self.quick_moves) = (None, self.quick_moves.saturating_sub(1));
        self.shun(now, way);
        // There may be no better machine to find.
        self.rests_until = now + (SECOND << self.left_at.len().min(6)).min(MEMORY);
    }
}
