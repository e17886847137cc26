//! "Saved means synced to disk on the owner and two other servers."
//!
//! The moment that a client's write is acknowledged, this looks for its field's name among the bytes that each disk
//! would keep through a power loss. It needs no crash to follow, and knows nothing of the disk format.

use super::Verdict;
use crate::cluster::{Cluster, Request};
use crate::workload::{Tag, field_of};
use lanternfall_model::{Micros, NodeId};

pub fn check(cluster: &Cluster, write: &Request, tag: Tag, damage: &[(Micros, NodeId)]) -> Verdict {
    let field = field_of(tag);
    // A keyed resend may be answered from a record saved long before, so any damage excuses a disk.
    let damaged = |node: &NodeId| damage.iter().any(|(_, damaged)| damaged == node);
    let holds = |node: &NodeId| damaged(node) || cluster.host(*node).disk.durably_holds(field.as_bytes());
    let holders: Vec<NodeId> = cluster.nodes().into_iter().filter(holds).collect();
    require!(holders.len() >= 3, "the write of step {tag} was acknowledged while only nodes {holders:?} had synced it");
    if let Some(owner) = undisputed_owner(cluster, &write.object) {
        require!(
            holders.contains(&owner),
            "the write of step {tag} was acknowledged before its owner {owner} synced it"
        );
    }
    Ok(())
}

/// The owner, if every node is up and none has heard of a later term.
fn undisputed_owner(cluster: &Cluster, object: &str) -> Option<NodeId> {
    let (owner, shard) = (cluster.owner_of(object)?, cluster.map().shard_of(object).id);
    let term = |node| {
        let groups = cluster.host(node).status()?.groups;
        Some(groups.iter().find(|group| group.shard == shard).map_or(0, |group| group.term))
    };
    let terms: Vec<u64> = cluster.nodes().into_iter().map(term).collect::<Option<_>>()?;
    (terms.into_iter().max() == term(owner)).then_some(owner)
}
