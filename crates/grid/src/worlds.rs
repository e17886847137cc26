//! Whose map a switch follows. It may outlive a world, and a node from an earlier one may attach to it.
//!
//! Versions compare only within a world, so each has its own map. The one in use stays while any of its nodes is attached.

use lanternfall_model::directory::MapNews;
use lanternfall_model::{Error, Map, NodeId, ShardMap, wire};
use std::sync::Arc;

/// Of a node that has named none.
const NO_WORLD: u32 = 0;
/// It is set in the world that a node names until it knows that its map is not from another. No world's id has it.
pub const DOUBTED: u32 = 1 << 31;

#[derive(Default)]
pub struct Worlds {
    of_nodes: Map<NodeId, u32>,
    /// The one in use first.
    maps: Vec<(u32, Arc<ShardMap>)>,
    /// Of the map that was last chosen, which the switch keeps when its nodes have left.
    pub is_doubted: bool,
}

impl Worlds {
    pub fn name(&mut self, node: NodeId, world: u32) {
        self.of_nodes.insert(node, world);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.of_nodes.remove(&node);
    }

    /// `news` is an encoded `MapNews` that leads to `version`.
    pub fn take_news(&mut self, from: NodeId, version: u64, news: &[u8]) -> Result<(), Error> {
        let world = *self.of_nodes.entry(from).or_insert(NO_WORLD);
        let at = self.maps.iter().position(|(other, _)| *other == world);
        let held = at.map_or_else(Arc::default, |at| self.maps[at].1.clone());
        if version > held.version
            && let Some(map) = wire::decode::<MapNews>(news)?.applied_to(&held)
        {
            match at {
                Some(at) => self.maps[at].1 = map,
                None => self.maps.push((world, map)),
            }
        }
        Ok(())
    }

    /// The world of the map in use, unless that is doubted or its node has none yet.
    pub fn current(&self) -> Option<u32> {
        self.maps.first().map(|(world, _)| *world).filter(|world| *world != NO_WORLD && world & DOUBTED == 0)
    }

    /// The map to follow, unless no attached node has given one.
    pub fn choose(&mut self) -> Option<&Arc<ShardMap>> {
        self.maps.retain(|(world, _)| self.of_nodes.values().any(|other| other == world));
        self.maps.sort_by_key(|(world, _)| (*world == NO_WORLD, world & DOUBTED));
        self.is_doubted = self.maps.first().map_or(self.is_doubted, |(world, _)| world & DOUBTED != 0);
        self.maps.first().map(|(_, map)| map)
    }
}
