//! The nodes that shards wait for, and the operator's word that one's disk is gone. Neither needs the directory.

use crate::caller::Caller;
use crate::cluster::NodeLoad;
use crate::failure::Answer;
use crate::gather::Question;
use axum::Json;
use axum::extract::Path;
use lanternfall_model::{Map, NodeId, QUORUM, Role, ShardId, ShardMap};
use lanternfall_world::{Status, Wait, disks_to_bar};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// What one node sees of the shards that it keeps.
#[derive(Serialize, Deserialize)]
pub struct ShardsSeen {
    owned: Vec<ShardId>,
    waits: Vec<(ShardId, Wait)>,
    barred: BTreeSet<NodeId>,
}

impl ShardsSeen {
    pub fn of(Status { owned, groups, .. }: &Status) -> ShardsSeen {
        ShardsSeen {
            owned: owned.iter().map(|owned| owned.shard).collect(),
            waits: groups.iter().filter_map(|group| Some((group.shard, group.waits_for?))).collect(),
            barred: groups.iter().flat_map(|group| &group.barred).copied().collect(),
        }
    }
}

/// A node without which some shards are not served.
#[derive(Default, Serialize, Deserialize)]
pub struct Awaited {
    pub node: NodeId,
    /// It runs, but its vote does not arrive or does not count.
    pub up: bool,
    pub shards: BTreeSet<ShardId>,
    /// Those of them in which another member's disk is known to have gone back.
    pub at_stake: BTreeSet<ShardId>,
}

/// A shard waits for a node if its restarted members say so, or if it has no quorum and that node is not known to be lost.
pub fn awaited(map: &ShardMap, loads: &Map<NodeId, NodeLoad>) -> Vec<Awaited> {
    let mut all = BTreeMap::<NodeId, Awaited>::new();
    let mut note = |node: NodeId, shard: ShardId, is_at_stake: bool| {
        let awaited =
            all.entry(node).or_insert_with(|| Awaited { node, up: loads.contains_key(&node), ..Awaited::default() });
        awaited.shards.insert(shard);
        awaited.at_stake.extend(is_at_stake.then_some(shard));
    };
    // Members name one absent node, and of five voters they may be waiting for two.
    let mut stakes = BTreeMap::<ShardId, bool>::new();
    for (shard, wait) in loads.values().flat_map(|load| &load.shards.waits) {
        *stakes.entry(*shard).or_default() |= wait.has_changes_at_stake;
        note(wait.node, *shard, wait.has_changes_at_stake);
    }
    let barred = BTreeSet::from_iter(loads.values().flat_map(|load| &load.shards.barred));
    let served = BTreeSet::from_iter(loads.values().flat_map(|load| &load.shards.owned));
    for shard in &map.shards {
        let down = Vec::from_iter(shard.members.iter().filter(|member| !loads.contains_key(member)));
        let stake = stakes.get(&shard.id);
        if (stake.is_some() || shard.members.len() - down.len() < QUORUM) && !served.contains(&shard.id) {
            down.into_iter()
                .filter(|node| !barred.contains(node))
                .for_each(|node| note(*node, shard.id, stake == Some(&true)));
        }
    }
    all.into_values().collect()
}

/// Safe to repeat.
pub async fn declare(caller: Caller, Path(node): Path<NodeId>) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "declare a node lost")?;
    let gateway = &caller.gateway;
    let absences = gateway.gather(&Question::AbsenceOf(node)).await?.absences;
    let disks = disks_to_bar(&*gateway.map().await?, node, &absences)?;
    gateway.ask_core(move |core| core.declare_lost(disks)).await?;
    Ok(Json(json!({})))
}
