//! Machines that are frozen with their clocks, as a hypervisor freezes a guest.

use super::Faults;
use crate::chance::spread;
use crate::cluster::Cluster;
use crate::workload::Plan;
use fastrand::Rng;
use lanternfall_model::{MS, Micros, Name, NodeId, SECOND};

/// A pause that its machine's clock does not show.
#[derive(Clone, Debug)]
pub struct Freeze {
    pub from: Micros,
    pub until: Micros,
    /// When one of its nodes next got a frame. Another fault may have kept them paused.
    pub woke_at: Option<Micros>,
    pub nodes: Vec<NodeId>,
    pub reigns: Vec<FrozenReign>,
    /// The actors and ghosts whose shards those nodes led. A shard's clock runs from the start of its takeover.
    pub led: Vec<Name>,
}

/// A shard that one of those nodes owned.
#[derive(Clone, Debug)]
pub struct FrozenReign {
    pub owner: NodeId,
    pub followers: Vec<NodeId>,
    /// Its actors and ghosts.
    pub objects: Vec<Name>,
}

impl Freeze {
    pub fn stopped_owner_of(&self, object: &str) -> bool {
        self.led.iter().any(|id| id == object)
    }
}

impl Faults {
    /// A third of storms have a few. Each ends as a request is sent, and half are too short for a failover.
    pub(super) fn plan_freezes(&mut self, plan: &Plan, start: Micros, mut rng: Rng) {
        for _ in 0..if rng.u8(..3) == 0 { rng.u8(1..=4) } else { 0 } {
            let span = if rng.bool() { rng.u64(20 * MS..300 * MS) } else { spread(&mut rng, 300 * MS, 3 * SECOND) };
            let at = plan.sendings[rng.usize(..plan.sendings.len())].at.saturating_sub(span);
            let objects = [&self.actors[..], &plan.ghosts].concat();
            self.at(start + at, move |faults, cluster| faults.freeze(cluster, span, &objects));
        }
    }

    fn freeze(&mut self, cluster: &mut Cluster, span: Micros, objects: &[Name]) {
        let node = self.target(cluster);
        let (machine, from) = (cluster.host(node).machine, cluster.now());
        let nodes = cluster.machine(machine).nodes.clone();
        let (mut reigns, mut led) = (Vec::new(), Vec::new());
        for status in nodes.iter().filter_map(|node| cluster.host(*node).status()) {
            for group in &status.groups {
                let objects = objects.iter().filter(|id| cluster.map().shard_of(id).id == group.shard).cloned();
                let serves = status.owned.iter().any(|it| it.shard == group.shard);
                if serves || group.leader == Some(status.node) {
                    led.extend(objects.clone());
                }
                if serves {
                    let followers = group.voters.iter().copied().filter(|voter| *voter != status.node).collect();
                    reigns.push(FrozenReign { owner: status.node, followers, objects: objects.collect() });
                }
            }
        }
        cluster.freezes.push(Freeze { from, until: from + span, woke_at: None, nodes, reigns, led });
        cluster.tell(format!("machine {machine}'s clock stands still for {} ms", span / MS));
        cluster.pause_machine(machine, span + 1);
        cluster.set_drift(machine, -999_999);
        self.at(from + span, move |faults, cluster| faults.drift(cluster, node));
    }
}
