//! Disks that come back old, empty or corrupt. One is damaged only when no other is waiting for repair.

use super::{Faults, Kind};
use crate::cluster::{Cluster, SimDisk, Space};
use lanternfall_model::{Micros, NodeId};

impl Faults {
    pub(super) fn damage_disk(&mut self, cluster: &mut Cluster, node: NodeId, kind: Kind, back_at: Micros) {
        let is_unrepaired = |(_, damaged): &(Micros, NodeId)| *damaged != node && !is_repaired(cluster, *damaged);
        if self.spares_disks || self.damage.last().is_some_and(is_unrepaired) {
            return;
        }
        self.crash(cluster, node, back_at);
        self.damage.push((cluster.now(), node));
        cluster.host_mut(node).forget_map();
        let disk = &mut cluster.host_mut(node).disk;
        let what = match kind {
            Kind::OldDisk => {
                *disk = self.disk_copies.get(&node).cloned().unwrap_or_default();
                disk.space = Space::Plenty;
                disk.lose_power(&mut self.rng);
                "is an old copy".into()
            }
            Kind::EmptyDisk => {
                *disk = SimDisk::default();
                "is empty".into()
            }
            _ => format!("has {}", disk.corrupt(&mut self.rng)),
        };
        cluster.tell(format!("node {node}'s disk {what}"));
    }
}

/// Whether the node again has a full copy, and a vote, in every group that anyone counts it in.
fn is_repaired(cluster: &Cluster, node: NodeId) -> bool {
    let statuses: Vec<_> = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()).collect();
    let Some(own) = statuses.iter().find(|status| status.node == node && status.ready) else { return false };
    let mapped = cluster.map().shards.iter().filter(|shard| shard.members.contains(&node)).map(|shard| shard.id);
    let groups = statuses.iter().flat_map(|status| &status.groups).filter(|group| group.voters.contains(&node));
    mapped.chain(groups.map(|group| group.shard)).all(|shard| {
        own.groups.iter().any(|group| group.shard == shard && group.caught_up && group.learners.is_empty())
    })
}
