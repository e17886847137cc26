//! What must hold of every change of the map, for a simulator to check.

use super::splits::{homed_at, shards_max};
use crate::invariants::{Findings, invariant};
use lanternfall_model::{Set, ShardMap};

/// `new` is the next version after `old`.
pub fn check_change(old: &ShardMap, new: &ShardMap, findings: &mut Findings) {
    let version = new.version;
    let is_ordered = new.shards[0].first_slot == 0 && new.shards.is_sorted_by(|a, b| a.first_slot < b.first_slot);
    invariant!(findings, "each slot has one shard", is_ordered, "map {version}");
    let ids = Set::from_iter(new.shards.iter().map(|shard| shard.id as usize));
    let are_numbered = ids.len() == new.shards.len() && ids == Set::from_iter(0..new.plan.homes.len());
    invariant!(findings, "each shard has its own id and a home", are_numbered, "map {version}");
    for shard in &old.shards {
        let (id, kept) = (shard.id, new.shard_at(shard.first_slot));
        let stays = (kept.id, kept.first_slot) == (id, shard.first_slot);
        invariant!(findings, "a shard keeps its first slot", stays, "shard {id} of map {version}");
    }
    for shard in &new.shards {
        let (id, before) = (shard.id, old.shard_at(shard.first_slot));
        let newcomers = shard.members.iter().filter(|node| !before.members.contains(node)).count();
        invariant!(findings, "a shard gets one voter at a time", newcomers <= 1, "shard {id} of map {version}");
        let are_known = shard.members.iter().chain([&new.plan.homes[id as usize]]).all(|it| new.node(*it).is_some());
        let are_distinct = Set::from_iter(&shard.members).len() == shard.members.len();
        invariant!(findings, "members are distinct nodes", are_known && are_distinct, "shard {id} of map {version}");
        if id != before.id {
            let is_alone = new.shard_at(shard.first_slot - 1).id == before.id;
            let is_only_split = shard.members == before.members && new.shard_at(before.first_slot) == before;
            invariant!(findings, "a shard that splits does nothing else", is_alone && is_only_split, "shard {id}");
            let is_bounded = homed_at(new, new.plan.homes[id as usize]) <= shards_max(new);
            invariant!(findings, "no split takes a node past its bound", is_bounded, "shard {id} of map {version}");
        }
    }
}
