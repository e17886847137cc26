//! Where nodes stand, and so which of them keep a shard.
//!
//! Nodes form a ring. A shard lives on its home node and the next three that are on other machines, and in other zones
//! if there are enough. In three zones it takes a fifth, so that no zone has more than two. The ring repeats its machines in the
//! same order, so all of a machine's nodes keep their copies on the same few machines, and the log needs few links.

use super::rows;
use lanternfall_model::{Code, Error, Map, NodeId, NodeInfo, QUORUM, ShardInfo, ShardMap, VOTERS, VOTERS_MAX};
use std::sync::Arc;

/// How far round the ring a shard looks for a backup on another machine or in another zone.
const REACH: usize = 64;

/// Without its scheme, which changes when TLS is turned on.
pub fn http_address(node: &NodeInfo) -> &str {
    node.http.split_once("://").map_or(&node.http, |(_, address)| address)
}

/// The node that has joined at this place, if any has.
pub fn known_at(map: &ShardMap, place: &NodeInfo) -> Result<Option<NodeId>, Error> {
    match map.nodes.iter().find(|known| http_address(known) == http_address(place)) {
        Some(NodeInfo { id, http, address, .. }) if *address != place.address => {
            Err(Code::Conflict.because(format!("{http} is node {id}, whose binary address must stay {address}")))
        }
        known => Ok(known.map(|known| known.id)),
    }
}

/// Adds a node, and returns its id. It is known by its HTTP address, and gets the same id again.
pub fn join(map: &mut ShardMap, mut node: NodeInfo) -> Result<NodeId, Error> {
    if let Some(known) = known_at(map, &node)? {
        if map.plan.draining.contains(&known) {
            return Err(Code::Conflict.because(format!("node {known} at {} is being drained", node.address)));
        }
        return Ok(known);
    }
    let sibling = map.nodes.iter().find(|known| known.address == node.address);
    if let Some(NodeInfo { address, machine, zone, .. }) = sibling
        && (machine, zone) != (&node.machine, &node.zone)
    {
        return Err(Code::Conflict.because(format!("the nodes at {address} have machine={machine} zone={zone}")));
    }
    super::labels::check_joiners_labels(&map.nodes, &node)?;
    let (at, row) = (place_in_ring(map, &node, sibling), sibling.map(|sibling| sibling.cell));
    map.plan.last_node += 1;
    (node.id, node.cell) = (map.plan.last_node, row.unwrap_or_default());
    map.plan.ring.insert(at, node.id);
    map.nodes.push(node);
    if row.is_none() {
        rows::place_last(&mut map.nodes);
    }
    Ok(map.plan.last_node)
}

/// Away from its own machine, then from its zone, and then among the same machines as its sibling.
fn place_in_ring(map: &ShardMap, node: &NodeInfo, sibling: Option<&NodeInfo>) -> usize {
    const SIDE: usize = VOTERS - 1;
    let ring: Vec<_> = map.plan.ring.iter().map(|id| map.node(*id).expect("the ring lists the map's nodes")).collect();
    // The neighbours of whatever stands from `start` to `end`.
    let around = |start: usize, end: usize| -> [&NodeInfo; 2 * SIDE] {
        let place = |step| if step < SIDE { start + ring.len() * SIDE + step - SIDE } else { end + step - SIDE };
        std::array::from_fn(|step| ring[place(step) % ring.len()])
    };
    let usual = sibling.and_then(|sibling| ring.iter().position(|other| other.id == sibling.id));
    let usual = usual.map(|at| around(at, at + 1));
    let misfit = |at: &usize| {
        let near = around(*at, *at);
        (
            near.iter().filter(|other| other.machine == node.machine).count(),
            near.iter().filter(|other| other.zone == node.zone).count(),
            usual.iter().flatten().zip(near).filter(|(usual, other)| usual.address != other.address).count(),
        )
    };
    (1..=ring.len()).rev().min_by_key(misfit).unwrap_or(0)
}

/// Gives nodes the addresses that they have in `known`. Founders' come from the hosts file, which may have changed since
/// the directory copied them. Addresses say which nodes share a machine, so the rows come with them.
/// Says whether anything changed.
pub fn relocate(map: &mut Arc<ShardMap>, known: &ShardMap) -> bool {
    let pairs = || map.nodes.iter().filter_map(|node| Some((node, known.node(node.id)?)));
    let has_moved = pairs().any(|(node, known)| node.address != known.address);
    let differs = has_moved || pairs().any(|(node, known)| node.http != known.http);
    if differs {
        for node in &mut Arc::make_mut(map).nodes {
            let Some(known) = known.node(node.id) else { continue };
            (node.address, node.http) = (known.address.clone(), known.http.clone());
            node.cell = if has_moved { known.cell } else { node.cell };
        }
    }
    differs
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

/// After an error the map is of no use.
pub fn drain_all(map: &mut ShardMap, nodes: &[NodeId]) -> Result<(), Error> {
    nodes.iter().try_for_each(|node| drain(map, *node))
}

/// The nodes that can keep shards, in ring order.
pub fn active(map: &ShardMap) -> Vec<&NodeInfo> {
    let is_active = |node: &&NodeId| !map.plan.draining.contains(node) && !map.plan.down.contains(node);
    map.plan.ring.iter().filter(is_active).filter_map(|node| map.node(*node)).collect()
}

/// Whether a shard that `matters` is to have a copy on `node`, and has none there yet.
///
/// Every node asks this of every new map. Finding a home's voters is slow, so it does that only for shards that matter.
pub fn lacks_copy(map: &ShardMap, node: NodeId, matters: impl Fn(&ShardInfo) -> bool) -> bool {
    let ring = active(map);
    let own = ring.iter().position(|it| it.id == node);
    let before = own.into_iter().flat_map(|own| (0..=own).rev().chain((own + 1..ring.len()).rev()).take(REACH + 1));
    let mut unchecked = Map::from_iter(before.map(|place| (ring[place].id, place)));
    map.shards.iter().any(|shard| {
        let home = map.plan.homes.get(shard.id as usize).filter(|home| unchecked.contains_key(home));
        let home = home.filter(|_| !shard.members.contains(&node) && matters(shard));
        home.and_then(|home| unchecked.remove(home)).is_some_and(|place| voters(&ring, place).contains(&node))
    })
}

/// Whether a shard has two copies on one machine, and is to have one on `node`, whose machine has none.
pub fn is_doubled_without(map: &ShardMap, node: NodeId) -> bool {
    let machine = |node: &NodeId| map.node(*node).map(|node| &node.machine);
    lacks_copy(map, node, |shard| {
        let machines = Vec::from_iter(shard.members.iter().map(machine));
        (1..machines.len()).any(|at| machines[..at].contains(&machines[at])) && !machines.contains(&machine(&node))
    })
}

/// Whether a shard would stop with one zone, and is to have a copy on `node`, whose zone has none.
pub fn is_zone_awaited(map: &ShardMap, node: NodeId) -> bool {
    let zone = |node: &NodeId| map.node(*node).map(|node| &node.zone);
    lacks_copy(map, node, |shard| {
        shard.members.iter().all(|it| zone(it) != zone(&node)) && map.vital_zones(shard).next().is_some()
    })
}

/// The nodes that could take a place beside these voters, of which some are `lost`. Those on other machines come first, in the
/// order in which they follow the first voter in the ring.
pub fn stand_ins(map: &ShardMap, voters: &[NodeId], lost: &[NodeId]) -> Vec<NodeId> {
    let machine = |node: &NodeId| map.node(*node).map(|node| &node.machine);
    let shares_machine = |node: &NodeId, among: &[NodeId]| among.iter().any(|other| machine(other) == machine(node));
    let mut ring = map.plan.ring.clone();
    let first = ring.iter().position(|node| voters.first() == Some(node)).unwrap_or(0);
    ring.rotate_left(first);
    ring.retain(|node| !voters.contains(node));
    let is_leaving = |node: &NodeId| map.plan.draining.contains(node) || map.plan.down.contains(node);
    // A lost disk's machine is often lost with it.
    ring.sort_by_cached_key(|node| (is_leaving(node), shares_machine(node, lost), shares_machine(node, voters)));
    ring
}

/// The voters of a shard whose home is at this place in the ring, home first.
pub fn voters(ring: &[&NodeInfo], home: usize) -> Vec<NodeId> {
    let fill = |mut chosen: Vec<usize>, count: usize, per_zone: usize, per_machine: usize| {
        for at in (home + 1..ring.len()).chain(0..home).take(REACH) {
            if chosen.len() == count {
                break;
            }
            let in_zone = chosen.iter().filter(|it| ring[**it].zone == ring[at].zone).count();
            let on_machine = chosen.iter().filter(|it| ring[**it].machine == ring[at].machine).count();
            if in_zone < per_zone && on_machine < per_machine && !chosen.contains(&at) {
                chosen.push(at);
            }
        }
        chosen
    };
    let apart = fill(vec![home], VOTERS, 1, 1);
    let count = if apart.len() == 3 { VOTERS_MAX } else { VOTERS };
    let mut chosen = fill(apart, count, VOTERS_MAX - QUORUM, 1);
    if chosen.len() < VOTERS {
        chosen = fill(fill(chosen, VOTERS, VOTERS, 1), VOTERS, VOTERS, VOTERS);
    }
    chosen.into_iter().map(|at| ring[at].id).collect()
}
