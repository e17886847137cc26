//! A busy client's further ways in: with its two usual ones, a machine in every row and every column of the grid.
//!
//! Any machine is then linked to two of the client's ways, so both paths are a hop shorter. The client's traffic is also
//! spread over many switches, where two would each carry all of it. That costs packets, which only a busy client fills.

use crate::StationId;
use crate::topology::{Machine, Topology};
use lanternfall_model::{Micros, SECOND, Set};

const LOOK_INTERVAL: Micros = SECOND;
/// It keeps them until its rate falls to this share of the one at which it takes them.
const KEPT_PERCENT: u64 = 60;

pub struct Shortcuts {
    pub machines: Vec<StationId>,
    frames_per_s: u64,
    is_busy: bool,
    frames: u64,
    looked_at: Micros,
}

impl Shortcuts {
    pub fn new(frames_per_s: u64) -> Shortcuts {
        Shortcuts { machines: Vec::new(), frames_per_s, is_busy: false, frames: 0, looked_at: 0 }
    }

    pub fn note_frame(&mut self) {
        self.frames += 1;
    }

    /// Says whether the client has become busy enough for shortcuts, or has ceased to be.
    pub fn look(&mut self, now: Micros, topology: &Topology) -> bool {
        if now < self.looked_at + LOOK_INTERVAL {
            return false;
        }
        let rate = std::mem::take(&mut self.frames) * SECOND / (now - std::mem::replace(&mut self.looked_at, now));
        let least = self.frames_per_s * if self.is_busy { KEPT_PERCENT } else { 100 };
        let is_busy = topology.side().is_some_and(|side| 100 * rate >= least * side as u64);
        std::mem::replace(&mut self.is_busy, is_busy) != is_busy
    }

    /// Keeps those that are still fit and of use, and adds others until no row or column lacks a way.
    pub fn choose(
        &mut self,
        topology: &Topology,
        ways: [StationId; 2],
        is_fit: impl Fn(StationId) -> bool,
        random: &mut fastrand::Rng,
    ) {
        let before = std::mem::take(&mut self.machines);
        let lines = |machine: &Machine| [0, 1].map(|dimension| (dimension, machine.place[dimension]));
        let mut covered: Set<_> = ways.iter().filter_map(|way| topology.machine(*way)).flat_map(lines).collect();
        while self.is_busy {
            let gain = |machine: &Machine| lines(machine).iter().filter(|line| !covered.contains(line)).count();
            let useful = topology.machines.iter().filter(|machine| gain(machine) > 0 && is_fit(machine.id));
            let Some(best) = useful.max_by_key(|it| (before.contains(&it.id), gain(it), random.u32(..))) else { break };
            covered.extend(lines(best));
            self.machines.push(best.id);
        }
    }
}

/// The way for each path to a machine: one of the `open` in its row, and one in its column. Any that is open will
/// stand in for those, and last the `usual`.
pub fn ways_to(to: &Machine, usual: [StationId; 2], open: &[&Machine]) -> [StationId; 2] {
    let in_line = |dimension: usize, taken: Option<StationId>| {
        open.iter().find(|way| way.place[dimension] == to.place[dimension] && Some(way.id) != taken).map(|way| way.id)
    };
    let any = |taken: Option<StationId>| {
        open.iter().map(|way| way.id).chain(usual).find(|way| Some(*way) != taken).unwrap_or(usual[1])
    };
    let in_row = in_line(1, None);
    let in_column = in_line(0, in_row);
    let first = in_row.unwrap_or_else(|| any(in_column));
    [first, in_column.unwrap_or_else(|| any(Some(first)))]
}
