//! The nodes that shards wait for, and the operator's word that one's disk is gone. Neither needs the directory.

use crate::Gateway;
use crate::caller::Caller;
use crate::cluster::NodeLoad;
use crate::failure::Answer;
use crate::gather::Question;
use axum::Json;
use axum::extract::Path;
use futures_util::future::try_join_all;
use lanternfall_model::{Code, Error, Map, NodeId, Role, ShardId, ShardMap};
use lanternfall_world::{Declaration, Holdings, Inquest, Node, Status, Unserved, Wait};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const SAVE_POLL: Duration = Duration::from_millis(20);
/// Half of the questions that a gateway may have open.
const ASKED_AT_ONCE: usize = 32;

/// What one node sees of the shards that it keeps.
#[derive(Serialize, Deserialize)]
pub struct ShardsSeen {
    pub owned: Vec<ShardId>,
    waits: Vec<(ShardId, Wait)>,
    barred: BTreeSet<NodeId>,
    holdings: Holdings,
    /// Those of each shard that it leads.
    #[serde(default)]
    pub voters: Vec<(ShardId, Vec<NodeId>)>,
}

impl ShardsSeen {
    pub fn of(Status { node, owned, groups, .. }: &Status, holdings: Holdings) -> ShardsSeen {
        let led = groups.iter().filter(|group| group.leader == Some(*node));
        ShardsSeen {
            owned: owned.iter().map(|owned| owned.shard).collect(),
            waits: groups.iter().filter_map(|group| Some((group.shard, group.waits_for?))).collect(),
            barred: groups.iter().flat_map(|group| &group.barred).copied().collect(),
            holdings,
            voters: led.map(|group| (group.shard, group.voters.clone())).collect(),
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
    /// Those of them that could never be rebuilt if all their absent nodes were declared lost.
    #[serde(default)]
    pub beyond_rescue: BTreeSet<ShardId>,
    /// Members of them that have started on another machine or folder, which this node must hear of.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub moved: BTreeSet<NodeId>,
    /// What else stands in the way of declaring all absent nodes lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<Obstacle>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    TooFewNodes,
    /// Other silent nodes may have the bar of a word that did not finish.
    EarlierWord,
}

pub fn unserved(map: &ShardMap, loads: &Map<NodeId, NodeLoad>) -> Vec<Unserved> {
    let holdings = Vec::from_iter(loads.values().map(|load| &load.shards.holdings));
    let served = BTreeSet::from_iter(loads.values().flat_map(|load| &load.shards.owned));
    let mut shards = lanternfall_world::unserved(map, &|node| loads.contains_key(&node), &holdings);
    shards.retain(|shard| !served.contains(&shard.shard));
    shards
}

/// A shard waits for a node if its restarted members say so, or if it has no quorum and that node is not known to be lost.
pub fn awaited(map: &ShardMap, unserved: &[Unserved], loads: &Map<NodeId, NodeLoad>) -> Vec<Awaited> {
    let obstacle = (!Inquest::can_be_held_by(map, loads.len())).then_some(Obstacle::TooFewNodes);
    let mut all = BTreeMap::<NodeId, Awaited>::new();
    let mut note = |node: NodeId, shard: ShardId, is_at_stake: bool| {
        let awaited = all.entry(node).or_insert_with(|| Awaited {
            node,
            up: loads.contains_key(&node),
            obstacle,
            ..Awaited::default()
        });
        awaited.shards.insert(shard);
        awaited.at_stake.extend(is_at_stake.then_some(shard));
    };
    // Members name one absent node, and of five voters they may be waiting for two.
    let mut stakes = BTreeMap::<ShardId, bool>::new();
    for (shard, wait) in loads.values().flat_map(|load| &load.shards.waits) {
        *stakes.entry(*shard).or_default() |= wait.has_changes_at_stake;
        note(wait.node, *shard, wait.has_changes_at_stake);
    }
    for shard in unserved.iter().filter(|shard| stakes.contains_key(&shard.shard) || shard.lacks_quorum()) {
        let is_at_stake = stakes.get(&shard.shard) == Some(&true);
        shard.absent().into_iter().for_each(|node| note(node, shard.shard, is_at_stake));
    }
    for (_, wait) in loads.values().flat_map(|load| &load.shards.waits) {
        all.entry(wait.node).and_modify(|awaited| awaited.moved.extend(wait.moved));
    }
    let holdings = Vec::from_iter(loads.values().map(|load| &load.shards.holdings));
    let mut all = Vec::from_iter(all.into_values());
    note_refusals(map, unserved, &holdings, &mut all);
    all
}

/// Leaves unmarked only absent nodes that can be declared lost together.
fn note_refusals(map: &ShardMap, unserved: &[Unserved], holdings: &[&Holdings], all: &mut [Awaited]) {
    let for_all = Declaration::of(map, &Vec::from_iter(unserved.iter().flat_map(Unserved::absent)), holdings);
    for shard in unserved.iter().filter(|shard| for_all.would_end(shard)) {
        for awaited in all.iter_mut().filter(|awaited| awaited.shards.contains(&shard.shard)) {
            awaited.beyond_rescue.insert(shard.shard);
        }
    }
    let named = all.iter().filter(|awaited| !awaited.up && awaited.beyond_rescue.is_empty());
    let word = Declaration::of(map, &Vec::from_iter(named.map(|awaited| awaited.node)), holdings);
    if unserved.iter().any(|shard| word.may_end(shard, &[])) {
        all.iter_mut().for_each(|awaited| awaited.obstacle = awaited.obstacle.or(Some(Obstacle::EarlierWord)));
    }
}

/// One node's id, or several with commas between them.
pub fn nodes_in(path: &str) -> Result<Vec<NodeId>, Error> {
    let nodes: Result<BTreeSet<NodeId>, _> = path.split(',').map(str::parse).collect();
    nodes.map(Vec::from_iter).map_err(|_| Code::Invalid.because("name the nodes by their ids, as in 4 or 4,5"))
}

/// Safe to repeat.
pub async fn declare(caller: Caller, Path(nodes): Path<String>) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "declare a node lost")?;
    let (gateway, nodes) = (&caller.gateway, nodes_in(&nodes)?);
    let claim = getrandom::u64().expect("the system has randomness");
    let barred = bar(gateway, claim, nodes, caller.timeout()).await;
    if barred.is_err() {
        // The claim would otherwise hold up other words until it lapses.
        drop(gateway.gather(&Question::Claim { claim, nodes: Vec::new() }).await);
    }
    let (numbers, needed) = barred?;
    save(gateway, numbers, needed, caller.timeout()).await?;
    Ok(Json(json!({})))
}

async fn save(gateway: &Gateway, numbers: Vec<u64>, needed: usize, timeout: Duration) -> Result<(), Error> {
    let save = Question::SaveBars(numbers);
    let saving = async {
        while !gateway.gather(&save).await.is_ok_and(|gathered| gathered.savers >= needed) {
            tokio::time::sleep(SAVE_POLL).await;
        }
    };
    let unsaved = |_| Code::Timeout.because("too few nodes have saved the word, so it may not hold; ask again");
    tokio::time::timeout(timeout, saving).await.map_err(unsaved)
}

/// Gives the bars, and how many nodes must save them.
async fn bar(gateway: &Gateway, claim: u64, nodes: Vec<NodeId>, timeout: Duration) -> Result<(Vec<u64>, usize), Error> {
    let mut absences = Vec::new();
    for nodes in nodes.chunks(ASKED_AT_ONCE) {
        let ask = |node| async move { gateway.gather(&Question::AbsenceOf(node)).await.map(|it| (node, it.absences)) };
        absences.extend(try_join_all(nodes.iter().copied().map(ask)).await?);
    }
    let testimonies = gateway.gather(&Question::Claim { claim, nodes }).await?.testimonies;
    let inquest = Inquest { claim, absences, testimonies };
    let check = move |core: &mut Node| (core.check_word(&inquest), Inquest::nodes_needed(core.map()), inquest);
    let (notices, needed, inquest) = gateway.ask_core(check).await?;
    save(gateway, notices?, needed, timeout).await?;
    let declared = gateway.ask_core(move |core| core.declare_lost(&inquest));
    // The core may yet get to it.
    Ok((declared.await.map_err(|error| Code::Timeout.because(error.message))??, needed))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::{NodeInfo, ShardInfo};

    /// The shard has nodes 1 to 4, of which 3 and 4 are down. A word for node 2 has timed out.
    #[test]
    fn a_word_is_not_advised_while_a_silent_node_may_have_a_bar_that_would_refuse_it() {
        let node = |id| {
            let [address, http, machine, zone] = Default::default();
            NodeInfo { id, address, http, machine, zone, cell: 0 }
        };
        let shards = vec![ShardInfo { id: 0, first_slot: 0, members: vec![1, 2, 3, 4] }];
        let map = ShardMap { nodes: (1..=7).map(node).collect(), shards, ..ShardMap::default() };
        let is_advised = |up: &[NodeId]| {
            let of = |node: &NodeId| Holdings {
                node: *node,
                copies: vec![(0, *node)],
                noticed: vec![2],
                ..Holdings::default()
            };
            let holdings = Vec::from_iter(up.iter().map(of));
            let holdings = Vec::from_iter(&holdings);
            let shards = lanternfall_world::unserved(&map, &|node| up.contains(&node), &holdings);
            let mut all = [3, 4].map(|node| Awaited { node, shards: [0].into(), ..Awaited::default() });
            note_refusals(&map, &shards, &holdings, &mut all);
            all.iter().all(|awaited| awaited.obstacle.is_none() && awaited.beyond_rescue.is_empty())
        };
        assert!(is_advised(&[1, 2, 5, 6, 7]) && !is_advised(&[1, 2, 5, 6]));
    }
}
