//! A busy client's further ways in: with its two usual ones, a machine in every column and every row of the grid, or
//! in every column and every plane if it has planes. In a single row, that is every machine.
//!
//! Both paths to any machine are then a hop shorter. The client's traffic is also spread over many switches, where two
//! would each carry all of it. That costs packets, which only a busy client fills.

use crate::StationId;
use crate::topology::{Machine, Topology};
use lanternfall_model::{Micros, SECOND, Set};

const LOOK_INTERVAL: Micros = SECOND;
/// It keeps them until its rate falls to this share of the one at which it takes them.
const KEPT_PERCENT: u64 = 60;
/// A client that could fill this many links is too much for two switches to pass on, however large the grid is.
const PAID_LINKS_MAX: usize = 7;
/// A frame counts once more for each request that its size suggests.
const REQUEST_BYTES: usize = 100;

pub struct Shortcuts {
    pub machines: Vec<StationId>,
    frames_per_s: u64,
    pub is_busy: bool,
    frames: u64,
    looked_at: Micros,
}

impl Shortcuts {
    pub fn new(frames_per_s: u64) -> Shortcuts {
        Shortcuts { machines: Vec::new(), frames_per_s, is_busy: false, frames: 0, looked_at: 0 }
    }

    pub fn note_frame(&mut self, frame: &[u8]) {
        self.frames += 1 + (frame.len() / REQUEST_BYTES) as u64;
    }

    /// Says whether the client has become busy enough for shortcuts, or has ceased to be.
    pub fn look(&mut self, now: Micros, topology: &Topology) -> bool {
        if now < self.looked_at + LOOK_INTERVAL {
            return false;
        }
        let rate = std::mem::take(&mut self.frames) * SECOND / (now - std::mem::replace(&mut self.looked_at, now));
        let least = self.frames_per_s * if self.is_busy { KEPT_PERCENT } else { 100 };
        let is_busy = 100 * rate >= least * topology.side().min(PAID_LINKS_MAX) as u64;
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
        let lines = |machine: &Machine| [0, outermost(topology)].map(|dimension| (dimension, machine.place[dimension]));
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

/// The dimension that the first path changes last.
fn outermost(topology: &Topology) -> usize {
    topology.dimensions().max(2) - 1
}

/// The way for each path to a machine: one of the `open` in its row or plane, and one in its column. Any that is open
/// will stand in for those, and last the `usual`.
pub fn ways_to(topology: &Topology, to: &Machine, usual: [StationId; 2], open: &[&Machine]) -> [StationId; 2] {
    let is_in_line = |way: &Machine, dimension: usize| way.place[dimension] == to.place[dimension];
    let first = open.iter().min_by_key(|way| (!is_in_line(way, outermost(topology)), is_in_line(way, 0)));
    let first = first.map_or(usual[0], |way| way.id);
    let others = open.iter().filter(|way| way.id != first);
    let second = others.min_by_key(|way| (way.id != to.id, !topology.are_apart(first, way.id), !is_in_line(way, 0)));
    let other_usual = if usual[1] == first { usual[0] } else { usual[1] };
    [first, second.map_or(other_usual, |way| way.id)]
}
