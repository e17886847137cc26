//! The state of this node and of the cluster, for operators.

use crate::caller::Caller;
use crate::failure::Answer;
use crate::gather::{NODES_ASKED_DIRECTLY, Question};
use crate::{Build, Gateway, Shared, lost, machines, metrics, shards};
use axum::Json;
use axum::extract::{Path, State};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{
    Code, Error, MAP_OBJECT, Map, NodeId, QUORUM, Role, Set, ShardId, ShardInfo, ShardMap, VOTERS,
};
use lanternfall_world::{BareNames, Holdings, Status};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long a large cluster's overview is served again, however many consoles are open.
const OVERVIEW_LIFE: Duration = Duration::from_secs(2);
/// A shard waits if it has no owner at two looks this far apart. A failover or a handover takes less.
const VACANCY_MAX: Duration = Duration::from_secs(1);
/// A node that has started is ready without its own shards once none of them has come back for this long.
const RETURN_PATIENCE: Duration = Duration::from_secs(10);

/// Counts are totals since the node started.
#[derive(Serialize, Deserialize)]
pub struct NodeLoad {
    pub id: NodeId,
    build: Build,
    ready: bool,
    why_unready: Option<String>,
    /// Its disk takes no writes, so it counts for no quorum.
    #[serde(default)]
    disk_stuck: bool,
    /// How many shards it owns.
    pub owned: usize,
    /// How long work has lately waited for a core.
    pub delay_ms: f64,
    /// How it is clearly slower than its partners, if it is.
    pub sickness: Option<String>,
    objects: u64,
    /// A restore has not finished with one of its shards.
    restoring: bool,
    /// Of the archive's newest moment that can be restored.
    #[serde(default)]
    archive_age_s: Option<f64>,
    operators_share_percent: u64,
    #[serde(default)]
    data_percent: u64,
    /// The overview merges them.
    bare_names: BareNames,
    requests: u64,
    overloaded: u64,
    handlers_run: u64,
    takeovers: u64,
    last_takeover_unix_ms: Option<u64>,
    replica_hits: u64,
    replica_misses: u64,
    cpu_s: f64,
    memory_bytes: Option<u64>,
    /// Its hypervisor says when its guest is loaded from a snapshot.
    #[serde(default)]
    has_generation_counter: bool,
    /// Of recent HTTP requests, if there were any.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    /// These two are left out of the overview.
    pub shards: lost::ShardsSeen,
    #[serde(default)]
    pub placed: shards::Placed,
}

impl NodeLoad {
    pub fn of(gateway: &Gateway, status: &Status, holdings: Holdings) -> NodeLoad {
        let counters = &status.counters;
        NodeLoad {
            id: status.node,
            build: gateway.config.build.clone(),
            ready: status.ready,
            why_unready: status.why_unready.clone(),
            disk_stuck: !status.is_disk_working,
            owned: status.owned.len(),
            delay_ms: status.strain.delay as f64 / 1e3,
            sickness: status.sickness.map(|sickness| sickness.to_string()),
            objects: status.owned.iter().map(|shard| shard.objects).sum(),
            restoring: status.gauges.restoring_shards > 0,
            archive_age_s: metrics::archive_age_s(&status.gauges),
            operators_share_percent: status.gauges.operators_share_percent,
            data_percent: status.gauges.data_percent,
            bare_names: BareNames::merge(status.owned.iter().map(|shard| &shard.bare_names)),
            requests: counters.requests,
            overloaded: counters.overloaded,
            handlers_run: counters.handlers_run,
            takeovers: counters.takeovers,
            last_takeover_unix_ms: status.last_takeover_unix_ms,
            replica_hits: counters.replica_hits,
            replica_misses: counters.replica_misses,
            cpu_s: metrics::cpu_seconds(),
            memory_bytes: metrics::resident_bytes(),
            has_generation_counter: status.has_generation_counter,
            p50_ms: gateway.latency.recent_ms(0.5),
            p99_ms: gateway.latency.recent_ms(0.99),
            shards: lost::ShardsSeen::of(status, holdings),
            placed: shards::Placed::of(status),
        }
    }
}

#[derive(Default)]
pub struct Overview(tokio::sync::Mutex<Option<(Instant, Value)>>);

pub async fn overview(caller: Caller) -> Answer<Json<Value>> {
    caller.require(Role::Operator, "see the cluster")?;
    let gateway = &caller.gateway;
    if gateway.map().await?.nodes.len() <= NODES_ASKED_DIRECTLY {
        return Ok(Json(survey(gateway).await?));
    }
    let mut kept = gateway.overview.0.lock().await;
    if let Some((_, overview)) = kept.as_ref().filter(|(at, _)| at.elapsed() < OVERVIEW_LIFE) {
        return Ok(Json(overview.clone()));
    }
    let overview = survey(gateway).await?;
    *kept = Some((Instant::now(), overview.clone()));
    Ok(Json(overview))
}

async fn gather_loads(gateway: &Gateway) -> Result<Map<NodeId, NodeLoad>, Error> {
    Ok(gateway.gather(&Question::Load).await?.loads.into_iter().map(|load| (load.id, load)).collect())
}

fn can_save(node: &NodeId, loads: &Map<NodeId, NodeLoad>) -> bool {
    loads.get(node).is_some_and(|load| !load.disk_stuck)
}

/// An owner takes a moment to notice that its followers are down, so the map's members are counted too.
fn is_short(shard: &ShardInfo, loads: &Map<NodeId, NodeLoad>) -> bool {
    shard.members.iter().filter(|node| can_save(node, loads)).count() < QUORUM
}

/// The shards that have members enough, and yet no owner.
fn vacant(map: &ShardMap, loads: &Map<NodeId, NodeLoad>) -> Set<ShardId> {
    let owned = Set::from_iter(loads.values().flat_map(|load| &load.shards.owned));
    map.shards.iter().filter(|it| !owned.contains(&it.id) && !is_short(it, loads)).map(|it| it.id).collect()
}

async fn survey(gateway: &Gateway) -> Result<Value, Error> {
    let (map, mut loads) = (gateway.map().await?, gather_loads(gateway).await?);
    let mut stuck = vacant(&map, &loads);
    if !stuck.is_empty() {
        tokio::time::sleep(VACANCY_MAX).await;
        loads = gather_loads(gateway).await?;
        stuck = &stuck & &vacant(&map, &loads);
    }
    let (mut waiting, mut waits_at) = (Vec::new(), Map::<NodeId, usize>::default());
    let unserved = lost::unserved(&map, &loads);
    let by_map = map.shards.iter().filter(|shard| is_short(shard, &loads) || stuck.contains(&shard.id));
    let by_map = by_map.map(|shard| (shard.id, shard.members.iter().copied().collect()));
    let by_voters = unserved.iter().filter(|shard| shard.lacks_quorum()).map(|shard| (shard.shard, shard.nodes()));
    for (shard, nodes) in BTreeMap::from_iter(by_map.chain(by_voters)) {
        let down = Vec::from_iter(nodes.iter().filter(|node| !can_save(node, &loads)));
        if !down.is_empty() || stuck.contains(&shard) {
            nodes.iter().for_each(|node| *waits_at.entry(*node).or_default() += 1);
            waiting.push(json!({ "shard": shard, "down": down }));
        }
    }
    let nodes = map.nodes.iter().map(|info| {
        let mut node = json!(info);
        node["up"] = loads.contains_key(&info.id).into();
        node["waiting"] = waits_at.get(&info.id).copied().unwrap_or(0).into();
        node["draining"] = map.plan.draining.contains(&info.id).into();
        node["replaced"] = map.plan.down.contains(&info.id).into();
        if let (Value::Object(fields), Value::Object(load)) = (&mut node, json!(loads.get(&info.id))) {
            fields
                .extend(load.into_iter().filter(|(field, _)| !["shards", "placed", "bare_names"].contains(&&**field)));
        }
        node
    });
    let (nodes, machines, shards) = (Vec::from_iter(nodes), machines::survey(&map, &loads), map.shards.len());
    let placed = with_voters(&map, loads.values().flat_map(|load| load.shards.voters.clone()).collect());
    let ended = Vec::from_iter(unserved.iter().filter(|shard| shard.has_ended()).map(|shard| shard.shard));
    let bare_names = BareNames::merge(loads.values().map(|load| &load.bare_names));
    Ok(
        json!({ "nodes": nodes, "machines": machines, "shards": shards, "waiting": waiting, "awaited": lost::awaited(&map, &unserved, &loads), "ended": ended, "placement": shards::survey(&map, &loads), "doubled": doubled_shards(&placed), "vital_zones": vital_zones(&placed), "bare_names": bare_names, "map_version": map.version }),
    )
}

/// The map names a move's goal. What a shard can outlive depends on the voters that it has now.
fn with_voters(map: &ShardMap, mut voters: Map<ShardId, Vec<NodeId>>) -> ShardMap {
    let mut placed = map.clone();
    for shard in &mut placed.shards {
        if let Some(voters) = voters.remove(&shard.id) {
            shard.members = voters;
        }
    }
    placed
}

/// Those with two copies on one machine, in a cluster that has machines enough to keep them apart.
fn doubled_shards(map: &ShardMap) -> Vec<Value> {
    let is_spread = Set::from_iter(map.nodes.iter().map(|node| &node.machine)).len() >= VOTERS;
    let doubled = |shard: &ShardInfo| {
        let machines = Vec::from_iter(shard.members.iter().filter_map(|node| Some(&map.node(*node)?.machine)));
        let at = (1..machines.len()).find(|at| machines[..*at].contains(&machines[*at]))?;
        Some(json!({ "shard": shard.id, "machine": machines[at] }))
    };
    map.shards.iter().filter(|_| is_spread).filter_map(doubled).collect()
}

/// How many shards would stop with each zone that some depend on, in a cluster that has zones enough to avoid that.
fn vital_zones(map: &ShardMap) -> BTreeMap<&str, usize> {
    let is_spread = Set::from_iter(map.nodes.iter().map(|node| &node.zone)).len() >= QUORUM;
    let mut counts = BTreeMap::new();
    for shard in map.shards.iter().filter(|_| is_spread) {
        Set::from_iter(map.vital_zones(shard)).into_iter().for_each(|zone| *counts.entry(zone).or_default() += 1);
    }
    counts
}

/// Where else to ask. Any client of the binary protocol learns as much from the map.
pub async fn nodes(caller: Caller) -> Answer<Json<Value>> {
    let map = caller.gateway.map().await?;
    let nodes = Vec::from_iter(
        map.nodes.iter().map(|node| json!({ "id": node.id, "http": node.http, "address": node.address })),
    );
    Ok(Json(json!({ "node": caller.gateway.config.node, "world": caller.gateway.world().await, "nodes": nodes })))
}

/// Safe to repeat.
pub async fn drain(caller: Caller, Path(node): Path<NodeId>) -> Answer<Json<Value>> {
    caller.read(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(node)))).await?;
    Ok(Json(json!({})))
}

pub async fn health(State(gateway): Shared) -> Answer<Json<Value>> {
    gateway.status().await?;
    Ok(Json(json!({})))
}

/// For load balancers. Unlike `readiness`, it does not fail for what other machines lack.
pub async fn service(State(gateway): Shared) -> Answer<Json<Value>> {
    if let Some(cause) = gateway.status().await?.why_not_serving {
        Err(Code::Refused.because(format!("this node is not serving: {cause}")))?;
    }
    Ok(Json(json!({})))
}

/// The fewest of this node's shards that have been away since it caught up, and when they became so few.
#[derive(Default)]
pub struct Returns(Option<(usize, Instant)>);

impl Returns {
    fn is_worth_waiting(&mut self, away: usize, now: Instant) -> bool {
        self.0.take_if(|(fewest, _)| away < *fewest);
        now < self.0.get_or_insert((away, now)).1 + RETURN_PATIENCE && away > 0
    }
}

pub async fn readiness(State(gateway): Shared) -> Answer<Json<Value>> {
    let Status { node, why_unready, map, owned, gauges, .. } = gateway.status().await?;
    if let Some(cause) = why_unready {
        Err(Code::Refused.because(format!("this node is not ready: {cause}")))?;
    }
    // A rolling restart that went on before then would heap several machines' shards on one.
    let is_away = |shard: &ShardInfo| shard.members[0] == node && owned.iter().all(|own| own.shard != shard.id);
    let away = map.shards.iter().filter(|shard| is_away(shard)).count();
    if gateway.returns.lock().expect("no holder panics").is_worth_waiting(away, Instant::now()) {
        Err(Code::Refused.because("this node is taking its shards back"))?;
    }
    // The node is ready even so, since a restore needs to reach it.
    Ok(Json(if gauges.restoring_shards > 0 { json!({ "restoring": true }) } else { json!({}) }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::NodeInfo;

    #[test]
    fn a_node_waits_for_its_shards_as_long_as_they_keep_coming() {
        let (mut returns, start) = (Returns::default(), Instant::now());
        let mut waits = |away, second| returns.is_worth_waiting(away, start + Duration::from_secs(second));
        assert!(waits(32, 0) && waits(20, 8) && waits(2, 16) && waits(2, 25));
        assert!(!waits(2, 26), "shards that cannot come must not stop a rolling restart");
        assert!(!waits(0, 30) && !waits(1, 41), "a later handover is no part of the start");
    }

    #[test]
    fn a_shard_is_listed_as_doubled_if_there_are_machines_enough() {
        let on = |machines: u32| {
            let node = |id| {
                let (machine, zone) = (format!("m{}", id % machines), String::new());
                NodeInfo { id, address: machine.clone(), http: format!("h{id}"), machine, zone, cell: 0 }
            };
            ShardMap::founding((1..=8).map(node).collect(), 1)
        };
        let map = on(4);
        assert!(doubled_shards(&map).is_empty() && doubled_shards(&on(2)).is_empty());
        let map = with_voters(&map, Map::from_iter([(2, vec![1, 2, 3, 6])]));
        assert_eq!(doubled_shards(&map), [json!({ "shard": 2, "machine": "m2" })]);
    }
}
