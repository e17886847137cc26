//! Where nodes stand, and so which four keep a shard.
//!
//! Nodes form a ring. A shard lives on its home node and the next three that are on other machines, and in other zones
//! if there are enough. So a node shares groups with about six others, however large the cluster is.

use lanternfall_model::{Code, Error, NodeId, NodeInfo, ShardMap, VOTERS};

/// How far round the ring a shard looks for a backup on another machine or in another zone.
const REACH: usize = 64;

/// Adds a node, and returns its id. The same address gets the same id again.
pub fn join(map: &mut ShardMap, mut node: NodeInfo) -> Result<NodeId, Error> {
    if let Some(known) = map.nodes.iter().find(|known| known.address == node.address) {
        if map.plan.draining.contains(&known.id) {
            return Err(Code::Conflict.because(format!("node {} at {} is being drained", known.id, node.address)));
        }
        return Ok(known.id);
    }
    map.plan.last_node += 1;
    (node.id, node.cell) = (map.plan.last_node, choose_cell(map));
    let ring = &map.plan.ring;
    let likeness = |at: usize| -> usize {
        let near = (0..2 * (VOTERS - 1))
            .filter_map(|step| map.node(ring[(at + ring.len() * VOTERS + step - (VOTERS - 1)) % ring.len()]));
        near.map(|other| 8 * usize::from(other.machine == node.machine) + usize::from(other.zone == node.zone)).sum()
    };
    let at = (1..=ring.len()).rev().min_by_key(|at| likeness(*at)).unwrap_or(0);
    map.plan.ring.insert(at, node.id);
    map.nodes.push(node);
    Ok(map.plan.last_node)
}

/// The smallest cell. Once that is too large for the cluster, half of it becomes a new cell.
fn choose_cell(map: &mut ShardMap) -> u32 {
    let mut sizes = std::collections::BTreeMap::<u32, usize>::new();
    map.nodes.iter().for_each(|node| *sizes.entry(node.cell).or_default() += 1);
    let (&smallest, &size) = sizes.iter().min_by_key(|(_, size)| **size).expect("a cluster has nodes");
    if size < (map.nodes.len().isqrt() * 3 / 2).max(32) {
        return smallest;
    }
    let new = sizes.last_key_value().map_or(0, |(cell, _)| cell + 1);
    map.nodes.iter_mut().filter(|node| node.cell == smallest).skip(size / 2).for_each(|node| node.cell = new);
    new
}

/// Has a node's copies moved elsewhere. It leaves the map when it keeps none.
pub fn drain(map: &mut ShardMap, node: NodeId) -> Result<(), Error> {
    if map.node(node).is_none() {
        return Err(Code::NotFound.because(format!("there is no node {node}")));
    }
    if !map.plan.draining.contains(&node) {
        if active(map).iter().filter(|other| other.id != node).count() < VOTERS {
            return Err(Code::Conflict.because(format!("that would leave fewer than {VOTERS} nodes; add one first")));
        }
        map.plan.draining.push(node);
    }
    Ok(())
}

/// The nodes that can keep shards, in ring order.
pub fn active(map: &ShardMap) -> Vec<&NodeInfo> {
    let is_active = |node: &&NodeId| !map.plan.draining.contains(node) && !map.plan.down.contains(node);
    map.plan.ring.iter().filter(is_active).filter_map(|node| map.node(*node)).collect()
}

/// The voters of a shard whose home is at this place in the ring, home first.
pub fn voters(ring: &[&NodeInfo], home: usize) -> Vec<NodeId> {
    let mut chosen = vec![ring[home]];
    let clashes: [fn(&NodeInfo, &NodeInfo) -> bool; 3] =
        [|a, b| a.machine == b.machine || a.zone == b.zone, |a, b| a.machine == b.machine, |a, b| a.id == b.id];
    for clash in clashes {
        for candidate in ring[home + 1..].iter().chain(&ring[..home]).take(REACH) {
            if chosen.len() == VOTERS {
                break;
            }
            if !chosen.iter().any(|member| clash(member, candidate)) {
                chosen.push(candidate);
            }
        }
    }
    chosen.into_iter().map(|node| node.id).collect()
}
