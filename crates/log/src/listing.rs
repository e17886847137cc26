//! Where the cluster's map puts each shard. It decides no vote, and only tells a group whom else to hear.

use lanternfall_model::{NodeId, ShardId, ShardMap};
use std::sync::Arc;

#[derive(Default)]
pub struct Listing {
    map: Arc<ShardMap>,
    newest_shard: Option<ShardId>,
    pub is_current: bool,
    pub has_been_current: bool,
}

impl Listing {
    /// Says whether anything is new.
    pub fn update(&mut self, map: &Arc<ShardMap>, is_current: bool) -> bool {
        let is_new = !Arc::ptr_eq(&self.map, map) || self.is_current != is_current;
        if is_new {
            let newest_shard = map.shards.iter().map(|shard| shard.id).max();
            *self = Listing {
                map: map.clone(),
                newest_shard,
                is_current,
                has_been_current: self.has_been_current || is_current,
            };
        }
        is_new
    }

    pub fn newest_shard(&self) -> Option<ShardId> {
        self.newest_shard
    }

    pub fn has(&self, shard: ShardId) -> bool {
        !self.members(shard).is_empty()
    }

    pub fn members(&self, shard: ShardId) -> &[NodeId] {
        self.map.shards.iter().find(|listed| listed.id == shard).map_or(&[], |listed| &listed.members)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.map.nodes.iter().map(|node| node.id)
    }

    /// All but those whose copies the director has given to others.
    pub fn nodes_in_use(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|node| !self.map.plan.down.contains(node))
    }
}
