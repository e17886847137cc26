//! Who owns each shard, as far as one client or node knows.
//!
//! The first guess is the preferred owner. A sender that hears nothing asks every member, and only a serving owner
//! answers with its reign, so no directory is on the path.

use crate::{MS, Micros, NodeId, Reign, ShardId, ShardMap, Slot};
use std::sync::Arc;

const PROBE_INTERVAL: Micros = 60 * MS;

#[derive(Clone, Debug, Default)]
pub struct Route {
    pub node: NodeId,
    /// 0 while `node` is only a guess.
    pub reign: Reign,
    pub members: Vec<NodeId>,
    pub last_slot: Slot,
    next_probe: Micros,
}

pub struct Routes {
    map: Arc<ShardMap>,
    by_shard: Vec<Route>,
}

impl Routes {
    pub fn new(map: Arc<ShardMap>) -> Routes {
        let mut routes = Routes { map: Arc::default(), by_shard: Vec::new() };
        routes.set_map(map);
        routes
    }

    pub fn map(&self) -> &Arc<ShardMap> {
        &self.map
    }

    /// Takes `map` if it is newer, and says whether it was.
    pub fn set_map(&mut self, map: Arc<ShardMap>) -> bool {
        if map.version <= self.map.version {
            return false;
        }
        for shard in &map.shards {
            if self.by_shard.len() <= shard.id as usize {
                self.by_shard.resize_with(shard.id as usize + 1, Route::default);
            }
            let route = &mut self.by_shard[shard.id as usize];
            route.members.clone_from(&shard.members);
            route.last_slot = map.last_slot(shard.first_slot);
            if route.reign == 0 {
                route.node = shard.members[0];
            }
        }
        self.map = map;
        true
    }

    pub fn shard_of(&self, id: &str) -> ShardId {
        self.map.shard_of(id).id
    }

    /// Whether the shard is in the map. Another node's map may be newer.
    pub fn knows(&self, shard: ShardId) -> bool {
        self.by_shard.get(shard as usize).is_some_and(|route| !route.members.is_empty())
    }

    /// The route to a shard of the map.
    pub fn route(&self, shard: ShardId) -> &Route {
        &self.by_shard[shard as usize]
    }

    /// Empty for a shard that is not in the map.
    pub fn members(&self, shard: ShardId) -> &[NodeId] {
        self.by_shard.get(shard as usize).map_or(&[], |route| &route.members)
    }

    /// Notes that `node` owns `shard` in `reign`, and says whether that is news.
    pub fn learn(&mut self, shard: ShardId, node: NodeId, reign: Reign) -> bool {
        let Some(route) = self.by_shard.get_mut(shard as usize).filter(|route| reign > route.reign) else {
            return false;
        };
        (route.node, route.reign) = (node, reign);
        true
    }

    /// The members to ask who owns `shard`, or none if they were asked a moment ago.
    pub fn probe(&mut self, shard: ShardId, now: Micros) -> &[NodeId] {
        match self.by_shard.get_mut(shard as usize) {
            Some(route) if now >= route.next_probe => {
                route.next_probe = now + PROBE_INTERVAL;
                &route.members
            }
            _ => &[],
        }
    }
}
