//! What each shard costs, what no split can cure, and why shards have moved, for operators.

use crate::caller::Caller;
use crate::cluster::NodeLoad;
use crate::failure::Answer;
use crate::gather::Question;
use axum::Json;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, Role, ShardId, ShardMap, Slot};
use lanternfall_world::{Move, OwnedShard, Profile, Status, Step, shards_max};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

const MOVES_SHOWN: usize = 20;
/// A region is too hot if it takes this much of a core, or this much of the work of a node that cannot keep up.
const HOT_PERCENT: u64 = 75;
const HOT_PERCENT_OF_CORE_MIN: u64 = 10;
const LATE: Micros = 45 * MS;

/// One node's part.
#[derive(Default, Serialize, Deserialize)]
pub struct Placed {
    shards: Vec<ShardLoad>,
    hot_regions: Vec<RegionLoad>,
    large_regions: Vec<RegionLoad>,
    moves: Vec<Move>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: ShardId,
    /// Of a core. A new owner does not know it yet.
    pub cpu_percent: Option<f64>,
    pub bytes: u64,
    pub objects: u64,
    /// Heaviest first. Only a large shard lists its largest.
    pub hottest: Vec<RegionShare>,
    pub largest: Vec<RegionShare>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RegionShare {
    pub region: Name,
    /// Of its shard's CPU or bytes.
    pub percent: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct RegionLoad {
    pub region: Name,
    pub shard: ShardId,
    pub node: NodeId,
    /// Percent of a core, or bytes.
    pub amount: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ListedShard {
    pub shard: ShardId,
    pub first_slot: Slot,
    pub last_slot: Slot,
    pub home: NodeId,
    pub members: Vec<NodeId>,
    /// Both are missing if no node that answered owns the shard.
    pub owner: Option<NodeId>,
    pub load: Option<ShardLoad>,
    pub last_move: Option<Move>,
}

#[derive(Serialize, Deserialize)]
pub struct ShardList {
    pub shards: Vec<ListedShard>,
}

/// The part of the overview that is about placement.
#[derive(Default, Serialize, Deserialize)]
pub struct Placement {
    /// Heaviest first.
    pub hot_regions: Vec<RegionLoad>,
    pub large_regions: Vec<RegionLoad>,
    /// Those whose shards split no further, since they are home to `shards_max`.
    pub nodes_at_bound: Vec<NodeId>,
    pub shards_max: usize,
    /// Newest first.
    pub moves: Vec<Move>,
    /// The same for takeovers alone, which other moves would soon push out.
    #[serde(default)]
    pub failovers: Vec<Move>,
}

fn heaviest(status: &Status, of: impl Fn(&OwnedShard) -> (&Profile, u64)) -> impl Iterator<Item = RegionLoad> {
    status.owned.iter().filter_map(move |owned| {
        let (Profile { regions, .. }, whole) = of(owned);
        let (region, percent) = regions.first()?.clone();
        Some(RegionLoad { region, shard: owned.shard, node: status.node, amount: whole * u64::from(percent) / 100 })
    })
}

/// The regions that need more than their node's one core can give.
pub fn hot_regions(status: &Status) -> Vec<RegionLoad> {
    let percent = |owned: &OwnedShard| status.resources.percent_of_core(owned.cost.cpu.unwrap_or(0));
    let is_behind = status.strain.is_full || status.strain.delay >= LATE;
    let whole = if is_behind { status.owned.iter().map(percent).sum::<u64>().min(100) } else { 100 };
    let least = (whole * HOT_PERCENT / 100).max(HOT_PERCENT_OF_CORE_MIN);
    heaviest(status, |owned| (&owned.cost.by_cpu, percent(owned))).filter(|it| it.amount >= least).collect()
}

impl Placed {
    pub fn of(status: &Status) -> Placed {
        let shares = |profile: &Profile| {
            Vec::from_iter(profile.regions.iter().cloned().map(|(region, percent)| RegionShare { region, percent }))
        };
        let load = |OwnedShard { shard, objects, cost, .. }: &OwnedShard| ShardLoad {
            shard: *shard,
            cpu_percent: cost.cpu.map(|cpu| status.resources.percent_of_core(100 * cpu) as f64 / 100.0),
            bytes: cost.bytes,
            objects: *objects,
            hottest: shares(&cost.by_cpu),
            largest: shares(&cost.by_bytes),
        };
        let largest = heaviest(status, |owned| (&owned.cost.by_bytes, owned.cost.bytes));
        Placed {
            shards: status.owned.iter().map(load).collect(),
            hot_regions: hot_regions(status),
            large_regions: largest.filter(|it| it.amount > status.resources.split_bytes_max).collect(),
            moves: status.moves.latest.iter().cloned().collect(),
        }
    }
}

/// Oldest first.
fn moves<'a>(loads: impl Iterator<Item = &'a NodeLoad>) -> Vec<&'a Move> {
    let mut moves = Vec::from_iter(loads.flat_map(|load| &load.placed.moves));
    moves.sort_by_key(|it| it.unix_ms);
    moves
}

pub fn survey(map: &ShardMap, loads: &Map<NodeId, NodeLoad>) -> Placement {
    let merged = |of: fn(&Placed) -> &[RegionLoad]| {
        let mut regions = Vec::from_iter(loads.values().flat_map(|load| of(&load.placed)).cloned());
        regions.sort_by_key(|it| (Reverse(it.amount), it.shard));
        regions
    };
    let mut homes = map.plan.homes.clone();
    homes.sort_unstable();
    let at_bound = homes.chunk_by(|one, other| one == other).filter(|same| same.len() >= shards_max(map));
    let newest = || moves(loads.values()).into_iter().rev();
    Placement {
        hot_regions: merged(|placed| &placed.hot_regions),
        large_regions: merged(|placed| &placed.large_regions),
        nodes_at_bound: at_bound.map(|same| same[0]).collect(),
        shards_max: shards_max(map),
        moves: newest().take(MOVES_SHOWN).cloned().collect(),
        failovers: newest().filter(|it| it.step == Step::Takeover).take(MOVES_SHOWN).cloned().collect(),
    }
}

pub async fn list(caller: Caller) -> Answer<Json<ShardList>> {
    caller.require(Role::Operator, "see the shards")?;
    let loads = caller.gateway.gather(&Question::Load).await?.loads;
    let map = caller.gateway.map().await?;
    let owned = loads.iter().flat_map(|node| node.placed.shards.iter().map(|load| (load.shard, (node.id, load))));
    let owned = Map::from_iter(owned);
    let last_moves = Map::from_iter(moves(loads.iter()).into_iter().map(|it| (it.shard, it)));
    let shards = map.shards.iter().map(|info| ListedShard {
        shard: info.id,
        first_slot: info.first_slot,
        last_slot: map.last_slot(info.first_slot),
        home: map.plan.homes[info.id as usize],
        members: info.members.clone(),
        owner: owned.get(&info.id).map(|(node, _)| *node),
        load: owned.get(&info.id).map(|(_, load)| (*load).clone()),
        last_move: last_moves.get(&info.id).map(|it| (*it).clone()),
    });
    Ok(Json(ShardList { shards: shards.collect() }))
}
