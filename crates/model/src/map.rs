//! The shard map: which nodes there are, and which of them keep each stretch of the hash line.

use crate::{Format, Map, NodeId, ShardId, Slot, slot_of};
use serde::{Deserialize, Serialize};

/// A shard's usual number of voters, and its least.
pub const VOTERS: usize = 4;
/// Four voters cannot be spread over three zones so that any two zones hold a quorum. Five can, as 2, 2 and 1.
pub const VOTERS_MAX: usize = 5;
/// How many of a shard's voters must sync an entry, or elect an owner. It is a majority of either number.
pub const QUORUM: usize = 3;
const _: () = assert!(QUORUM == VOTERS / 2 + 1 && QUORUM == VOTERS_MAX / 2 + 1);
/// The object that holds the map, and takes `Op::Admin`.
pub const MAP_OBJECT: &str = "$map";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// `host:port` of the binary protocol. The nodes that share one are a machine of the grid, and it is their switch's.
    pub address: String,
    /// Base URL of the HTTP API.
    pub http: String,
    pub machine: String,
    pub zone: String,
    /// Its machine's row of the grid.
    pub cell: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardInfo {
    pub id: ShardId,
    /// The shard holds the slots from this one up to the next shard's first.
    pub first_slot: Slot,
    /// The voters, with the preferred owner first. Who owns the shard now is not in the map.
    pub members: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    pub version: u64,
    /// In order of id.
    pub nodes: Vec<NodeInfo>,
    /// In order of first slot. The first starts at 0.
    pub shards: Vec<ShardInfo>,
    pub plan: Plan,
    /// The one in use. Builds must agree on the founding map, so that has none until a node puts in its world's.
    pub format: Format,
}

/// What the directory is working towards. With an empty ring it changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Every node. A shard is kept by its home and the nodes that follow it.
    pub ring: Vec<NodeId>,
    /// By shard id, the node that should own it.
    pub homes: Vec<NodeId>,
    pub draining: Vec<NodeId>,
    /// Nodes whose copies are rebuilt elsewhere until they are heard from again.
    pub down: Vec<NodeId>,
    /// No id is given out twice.
    pub last_node: NodeId,
    pub shards_per_node: u32,
}

impl ShardMap {
    /// The first and the last slot of each of `shards`.
    pub fn slot_ranges(&self) -> impl Iterator<Item = (Slot, Slot)> {
        let last_slots = self.shards.iter().skip(1).map(|next| next.first_slot - 1).chain([Slot::MAX]);
        self.shards.iter().map(|shard| shard.first_slot).zip(last_slots)
    }

    /// The map of a new cluster. Every founder computes the same one from the same list.
    ///
    /// A node's shards are backed by the next nodes in the list, so the list should put neighbours on different
    /// machines and zones. A node's shards name those backups in turn, and a machine's nodes begin with different ones,
    /// so the load of either spreads when it fails.
    pub fn founding(nodes: Vec<NodeInfo>, shards_per_node: usize) -> ShardMap {
        assert!(nodes.len() >= VOTERS, "a cluster needs at least {VOTERS} nodes");
        let count = nodes.len() * shards_per_node;
        let mut sizes = Map::<&str, usize>::default();
        let rank_on_machine =
            nodes.iter().map(|node| *sizes.entry(&node.address).and_modify(|it| *it += 1).or_default());
        let first_turns = Vec::from_iter(rank_on_machine);
        let shards: Vec<_> = (0..count)
            .map(|index| {
                let owner = index % nodes.len();
                let turn = first_turns[owner] + index / nodes.len();
                let backups = (0..VOTERS - 1).map(|rank| owner + 1 + (rank + turn) % (VOTERS - 1));
                ShardInfo {
                    id: index as ShardId,
                    first_slot: (((index as u64) << 32) / count as u64) as Slot,
                    members: [owner].into_iter().chain(backups).map(|at| nodes[at % nodes.len()].id).collect(),
                }
            })
            .collect();
        let plan = Plan {
            ring: nodes.iter().map(|node| node.id).collect(),
            homes: shards.iter().map(|shard| shard.members[0]).collect(),
            last_node: nodes.iter().map(|node| node.id).max().unwrap_or(0),
            shards_per_node: shards_per_node as u32,
            ..Plan::default()
        };
        ShardMap { version: 1, nodes, shards, plan, format: Format::NONE }
    }

    pub(crate) fn position(&self, slot: Slot) -> usize {
        self.shards.partition_point(|shard| shard.first_slot <= slot) - 1
    }

    pub fn shard_at(&self, slot: Slot) -> &ShardInfo {
        &self.shards[self.position(slot)]
    }

    pub fn shard_of(&self, id: &str) -> &ShardInfo {
        self.shard_at(slot_of(id))
    }

    /// The last slot of the shard that holds `slot`.
    pub fn last_slot(&self, slot: Slot) -> Slot {
        self.shards.get(self.position(slot) + 1).map_or(Slot::MAX, |next| next.first_slot - 1)
    }

    /// The zones without which the shard would have no quorum, once for each member there.
    pub fn vital_zones<'a>(&'a self, shard: &'a ShardInfo) -> impl Iterator<Item = &'a str> {
        let zones = || shard.members.iter().filter_map(|member| Some(self.node(*member)?.zone.as_str()));
        zones().filter(move |zone| zones().filter(|other| other != zone).count() < QUORUM)
    }

    pub fn node(&self, id: NodeId) -> Option<&NodeInfo> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|at| &self.nodes[at])
    }
}
