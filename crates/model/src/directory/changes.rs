//! The difference between two versions of the map. The map of 2,000 nodes has 300 KB, and a move changes 20 bytes of it.

use crate::{Format, NodeId, NodeInfo, Plan, Set, ShardInfo, ShardMap};
use serde::{Deserialize, Serialize};
use std::{hash::Hash, sync::Arc};

/// Brings a map up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MapNews {
    Whole(Arc<ShardMap>),
    /// Each starts where the last ended.
    Changes(Vec<Arc<MapChange>>),
}

/// It is stored, in the map's object.
#[derive(Debug, Serialize, Deserialize)]
pub struct MapChange {
    pub from_version: u64,
    pub version: u64,
    nodes: Edits<NodeInfo>,
    shards: Edits<ShardInfo>,
    ring: Edits<NodeId>,
    homes: Edits<NodeId>,
    draining: Edits<NodeId>,
    down: Edits<NodeId>,
    last_node: NodeId,
    shards_per_node: u32,
    /// It comes last, since releases up to 7cc21189 stored none.
    format: Format,
}

/// Each with how many entries of the old list stay before it. The rest of the list stays too.
#[derive(Debug, Serialize, Deserialize)]
struct Edits<T>(Vec<(usize, Edit<T>)>);

#[derive(Debug, Serialize, Deserialize)]
enum Edit<T> {
    Insert(T),
    Replace(T),
    Remove,
}

impl MapNews {
    pub fn version(&self) -> u64 {
        match self {
            MapNews::Whole(map) => map.version,
            MapNews::Changes(changes) => changes.last().map_or(0, |change| change.version),
        }
    }

    /// The newer map, unless the news is old or `held` is too old for it.
    pub fn applied_to(&self, held: &ShardMap) -> Option<Arc<ShardMap>> {
        match self {
            _ if self.version() <= held.version => None,
            MapNews::Whole(map) => Some(map.clone()),
            MapNews::Changes(changes) => {
                let first = changes.iter().position(|change| change.from_version == held.version)?;
                changes[first..].iter().try_fold(held.clone(), |map, change| change.apply(map)).map(Arc::new)
            }
        }
    }
}

impl MapChange {
    pub fn between(old: &ShardMap, new: &ShardMap) -> MapChange {
        let of_nodes = |list: fn(&Plan) -> &[NodeId]| Edits::between(list(&old.plan), list(&new.plan), |_, node| *node);
        MapChange {
            from_version: old.version,
            version: new.version,
            nodes: Edits::between(&old.nodes, &new.nodes, |_, node| node.id),
            shards: Edits::between(&old.shards, &new.shards, |_, shard| shard.id),
            ring: of_nodes(|plan| &plan.ring),
            homes: Edits::between(&old.plan.homes, &new.plan.homes, |shard, _| shard),
            draining: of_nodes(|plan| &plan.draining),
            down: of_nodes(|plan| &plan.down),
            last_node: new.plan.last_node,
            shards_per_node: new.plan.shards_per_node,
            format: new.format,
        }
    }

    /// `None` if it was made from another map.
    pub fn apply(&self, old: ShardMap) -> Option<ShardMap> {
        let plan = Plan {
            ring: self.ring.apply(old.plan.ring)?,
            homes: self.homes.apply(old.plan.homes)?,
            draining: self.draining.apply(old.plan.draining)?,
            down: self.down.apply(old.plan.down)?,
            last_node: self.last_node,
            shards_per_node: self.shards_per_node,
        };
        let (nodes, shards) = (self.nodes.apply(old.nodes)?, self.shards.apply(old.shards)?);
        let format = self.format.max(old.format);
        (old.version == self.from_version).then_some(ShardMap { version: self.version, nodes, shards, plan, format })
    }

    /// How many nodes and shards it names.
    pub fn entries(&self) -> usize {
        self.nodes.0.len() + self.shards.0.len()
    }
}

impl<T: Clone + PartialEq> Edits<T> {
    /// `key` is given an entry and its position, and says which entries stand for the same thing.
    fn between<K: Eq + Hash>(old: &[T], new: &[T], key: impl Fn(usize, &T) -> K) -> Edits<T> {
        let staying: Set<K> = new.iter().enumerate().map(|(at, entry)| key(at, entry)).collect();
        let (mut olds, mut edits, mut kept) = (old.iter().enumerate().peekable(), Vec::new(), 0);
        for (at, entry) in new.iter().enumerate() {
            while olds.next_if(|(at, old)| !staying.contains(&key(*at, old))).is_some() {
                edits.push((std::mem::take(&mut kept), Edit::Remove));
            }
            match olds.next_if(|(old_at, old)| key(*old_at, old) == key(at, entry)) {
                Some((_, old)) if old == entry => kept += 1,
                Some(_) => edits.push((std::mem::take(&mut kept), Edit::Replace(entry.clone()))),
                None => edits.push((std::mem::take(&mut kept), Edit::Insert(entry.clone()))),
            }
        }
        edits.extend(olds.map(|_| (std::mem::take(&mut kept), Edit::Remove)));
        Edits(edits)
    }

    fn apply(&self, old: Vec<T>) -> Option<Vec<T>> {
        let (mut new, mut olds) = (Vec::with_capacity(old.len() + self.0.len()), old.into_iter());
        for (kept, edit) in &self.0 {
            (*kept <= olds.len()).then(|| new.extend(olds.by_ref().take(*kept)))?;
            if let Edit::Replace(_) | Edit::Remove = edit {
                olds.next()?;
            }
            if let Edit::Insert(entry) | Edit::Replace(entry) = edit {
                new.push(entry.clone());
            }
        }
        new.extend(olds);
        Some(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn edits_turn_any_list_into_any_other() {
        // Every list of up to four entries, with three keys and two values for each.
        let list = |code: u32| Vec::from_iter((0..4).map(|at| code / 7_u32.pow(at) % 7).take_while(|entry| *entry < 6));
        for (old, new) in (0..2_401).step_by(5).flat_map(|old| (0..2_401).step_by(11).map(move |new| (old, new))) {
            let (old, new) = (list(old), list(new));
            assert_eq!(Edits::between(&old, &new, |_, entry| entry / 2).apply(old), Some(new));
        }
    }

    #[test]
    fn a_move_is_a_few_bytes_and_fits_only_the_map_that_it_was_made_from() {
        let text = String::new;
        let node = |id| NodeInfo { id, address: text(), http: text(), machine: text(), zone: text(), cell: 0 };
        let mut maps = vec![ShardMap::founding((1..=2_000).map(node).collect(), 4)];
        for shard in [7_000, 3] {
            let mut map = maps.last().unwrap().clone();
            (map.version, map.shards[shard].members[2], map.plan.homes[shard]) = (map.version + 1, 1_500, 1_500);
            maps.push(map);
        }
        let changes = Vec::from_iter(maps.windows(2).map(|pair| Arc::new(MapChange::between(&pair[0], &pair[1]))));
        assert!(wire::encode(&changes[0]).len() < 40);
        let (both, last) = (MapNews::Changes(changes.clone()), MapNews::Changes(changes[1..].to_vec()));
        let newest = Some(Arc::new(maps[2].clone()));
        assert_eq!([0, 1, 2].map(|at| both.applied_to(&maps[at])), [newest.clone(), newest, None]);
        assert_eq!(last.applied_to(&maps[0]), None);
    }
}
