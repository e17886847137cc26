//! Machines that are frozen with their clocks, as a hypervisor freezes a guest.

use super::Faults;
use crate::chance::spread;
use crate::cluster::Cluster;
use crate::workload::Plan;
use fastrand::Rng;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, SECOND};

/// A pause that its machine's clock does not show.
#[derive(Clone, Debug)]
pub struct Freeze {
    pub from: Micros,
    pub until: Micros,
    /// When one of its nodes next got a frame. Another fault may have kept them paused.
    pub woke_at: Option<Micros>,
    pub nodes: Vec<NodeId>,
    /// The actors that those owned, each with its owner's followers.
    pub actors: Map<Name, Vec<NodeId>>,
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
        let nodes = cluster.machine(machine).nodes.clone();
        let with_followers = |id: &Name| {
            let owner = cluster.owner_of(id).filter(|owner| nodes.contains(owner))?;
            let members = cluster.map().shard_of(id).members.iter().copied();
            Some((id.clone(), members.filter(|member| *member != owner).collect()))
        };
        let actors = self.actors.iter().filter_map(with_followers).collect();
        cluster.freezes.push(Freeze { from, until: from + span, woke_at: None, nodes, actors });
        cluster.tell(format!("machine {machine}'s clock stands still for {} ms", span / MS));
        cluster.pause_machine(machine, span + 1);
        cluster.set_drift(machine, -999_999);
        self.at(from + span, move |faults, cluster| faults.drift(cluster, node));
    }
}
