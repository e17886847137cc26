//! Machines that are frozen with their clocks, as a hypervisor freezes a guest.

use super::Faults;
use crate::chance::spread;
use crate::cluster::Cluster;
use crate::workload::Plan;
use fastrand::Rng;
use lanternfall_model::{MS, Micros, Name, SECOND};

/// A pause that its machine's clock does not show.
#[derive(Clone, Debug)]
pub struct Freeze {
    pub from: Micros,
    pub until: Micros,
    /// The actors that the machine owned.
    pub actors: Vec<Name>,
    /// Whether the machine has two members of a shard, whose clocks then cannot check each other.
    pub has_follower: bool,
}

impl Faults {
    /// A third of storms have a few. Each ends as a request is sent, and half are too short for a failover.
    pub(super) fn plan_freezes(&mut self, plan: &Plan, start: Micros, mut rng: Rng) {
        for _ in 0..if rng.u8(..3) == 0 { rng.u8(1..=4) } else { 0 } {
            let span = if rng.bool() { rng.u64(20 * MS..300 * MS) } else { spread(&mut rng, 300 * MS, 3 * SECOND) };
            let at = plan.sendings[rng.usize(..plan.sendings.len())].at.saturating_sub(span);
            self.at(start + at, move |faults, cluster| faults.freeze(cluster, span));
        }
    }

    fn freeze(&mut self, cluster: &mut Cluster, span: Micros) {
        let node = self.target(cluster);
        let (machine, from) = (cluster.host(node).machine, cluster.now());
        let is_there = |id: &&Name| cluster.owner_of(id).is_some_and(|node| cluster.host(node).machine == machine);
        let actors = self.actors.iter().filter(is_there).cloned().collect();
        let has_follower = !super::grid::can_be_spared(cluster, machine);
        cluster.freezes.push(Freeze { from, until: from + span, actors, has_follower });
        cluster.tell(format!("machine {machine}'s clock stands still for {} ms", span / MS));
        cluster.pause_machine(machine, span + 1);
        cluster.set_drift(machine, -999_999);
        self.at(from + span, move |faults, cluster| faults.drift(cluster, node));
    }
}
