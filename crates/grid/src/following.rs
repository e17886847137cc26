//! Beats that follow each other, with no clock in common.
//!
//! A packet that just misses a beat waits a whole period. So machines that share logs number their rounds, even on one
//! side and odd on the other, and a beat waits a little for its partners' last round. A commit then takes one period.

use crate::topology::Topology;
use crate::{Beat, StationId};
use lanternfall_model::Micros;

/// Machines share logs with this many on each side of the ring.
const REACH: usize = 3;
/// A partner that was waited for in vain is not waited for again for this many rounds.
const ROUNDS_IGNORED: u64 = 40;

struct Partner {
    machine: StationId,
    round: u64,
    ignored_until: u64,
}

#[derive(Default)]
pub struct Following {
    partners: Vec<Partner>,
    parity: u64,
    pub round: u64,
}

impl Following {
    pub fn set_topology(&mut self, me: StationId, topology: &Topology) {
        let machines = &topology.machines;
        let here = machines.iter().position(|machine| machine.id == me).unwrap_or(0);
        let is_near = |at: usize| at.abs_diff(here).min(machines.len() - at.abs_diff(here)) <= REACH;
        let partners = machines.iter().enumerate().filter(|(at, _)| at % 2 != here % 2 && is_near(*at));
        self.partners = partners.map(|(_, it)| Partner { machine: it.id, round: 0, ignored_until: 0 }).collect();
        self.parity = here as u64 % 2;
    }

    pub fn partners(&self) -> impl Iterator<Item = StationId> {
        self.partners.iter().map(|partner| partner.machine)
    }

    pub fn note_round(&mut self, machine: StationId, round: u64) {
        self.partners.iter_mut().filter(|it| it.machine == machine).for_each(|partner| partner.round = round);
    }

    /// Until when the beat after this one waits, if a partner has yet to end its round.
    pub fn waits_until(&self, beat: Beat) -> Option<Micros> {
        let is_awaited = |partner: &Partner| partner.round <= self.round && self.round >= partner.ignored_until;
        self.partners.iter().any(is_awaited).then(|| beat.next() + beat.period * 3 / 5)
    }

    pub fn begin_round(&mut self) {
        for partner in self.partners.iter_mut().filter(|it| it.round <= self.round && self.round >= it.ignored_until) {
            partner.ignored_until = self.round + ROUNDS_IGNORED;
        }
        let next = self.partners.iter().map(|partner| partner.round).fold(self.round, u64::max) + 1;
        self.round = next + (next + self.parity) % 2;
    }
}
