//! Shards split and change places by what they cost, on real cores.

use crate::returning::lines_with;
use crate::strangers::made_by;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Create, Op, Outcome};
use lanternfall_model::{
    Code, MAP_OBJECT, MS, Micros, Name, NodeId, Packed, Principal, Role, SECOND, Set, format_name, slot_of,
};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, event_op};
use lanternfall_world::Resources;
use serde_json::json;

const MILL: &str = "return {
    turn = function(self) self.state.turns += 1 end,
    wind = function() world.every(20, '_tick') end,
    _tick = function(self) self.state.turns += 1 end,
}";
/// Fifty turns a second are about half of a core this small.
const SMALL_CORE: u64 = 900;
const MEMORY: u64 = 1_000_000;

fn cluster_with(nodes: u32, resources: Resources) -> Cluster {
    let mut cluster = Cluster::ready(Setup::new(nodes, 4));
    cluster.deploy("mill", MILL).unwrap();
    cluster.run_for(2 * SECOND);
    cluster.set_resources(resources);
    cluster
}

fn small_cores(nodes: u32) -> Cluster {
    cluster_with(nodes, Resources { core: SMALL_CORE, ..Resources::default() })
}

fn regions_in(cluster: &Cluster, shard: u32, count: usize) -> Vec<Name> {
    let names = (0..).map(|number| format_name!("r{number}"));
    names.filter(|name| cluster.map().shard_of(name).id == shard).take(count).collect()
}

fn mills_in(cluster: &mut Cluster, regions: &[Name]) -> Vec<Name> {
    let ids = Vec::from_iter(regions.iter().map(|region| format_name!("{region}:mill")));
    ids.iter().for_each(|id| drop(cluster.create(id, Some("mill"), json!({ "turns": 0 }), &[]).unwrap()));
    ids
}

/// Turns each mill fifty times a second, and checks that every turn has applied once.
fn turn(cluster: &mut Cluster, mills: &[Name], span: Micros) {
    let turns = |cluster: &mut Cluster, id: &Name| cluster.get(id).unwrap().state.to_json()["turns"].as_u64().unwrap();
    let (before, mut sent) = (Vec::from_iter(mills.iter().map(|id| turns(cluster, id))), Vec::new());
    for _ in 0..span / (20 * MS) {
        sent.extend(mills.iter().map(|id| cluster.begin(id, event_op("turn", json!(null), None, None))));
        cluster.run_for(20 * MS);
    }
    sent.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
    for (id, before) in mills.iter().zip(before) {
        assert_eq!(turns(cluster, id), before + span / (20 * MS));
    }
}

fn owners(cluster: &Cluster, ids: &[Name]) -> usize {
    Set::from_iter(ids.iter().map(|id| cluster.owner_of(id).unwrap())).len()
}

#[test]
fn hot_regions_that_share_a_shard_each_get_a_node_and_no_copy_moves() {
    let mut cluster = small_cores(6);
    let regions = regions_in(&cluster, 0, 3);
    let mills = mills_in(&mut cluster, &regions);
    turn(&mut cluster, &mills, 30 * SECOND);
    assert_eq!((owners(&cluster, &mills), cluster.map().shards.len()), (3, 26), "{:#?}", cluster.story);
    assert!(mills.iter().all(|id| cluster.map().shard_of(id).members.iter().all(|node| *node <= 4)));
    let version = cluster.map().version;
    turn(&mut cluster, &mills, 90 * SECOND);
    assert_eq!(cluster.map().version, version, "{:#?}", cluster.story);
}

#[test]
fn timers_are_load() {
    let mut cluster = small_cores(4);
    let regions = [0, 4, 8, 12].map(|shard| regions_in(&cluster, shard, 1).remove(0));
    let mills = mills_in(&mut cluster, &regions);
    assert_eq!(owners(&cluster, &mills), 1);
    mills.iter().for_each(|id| drop(cluster.event(id, "wind", json!(null)).unwrap()));
    cluster.run_for(4 * SECOND);
    assert_eq!((owners(&cluster, &mills), cluster.map().shards.len()), (4, 16), "{:#?}", cluster.story);
    let status = cluster.host(cluster.owner_of(&mills[0]).unwrap()).status().unwrap();
    let cost = &status.owned.iter().find(|it| it.shard == 0).unwrap().cost;
    assert_eq!(cost.by_cpu.regions[0].0, regions[0]);
}

#[test]
fn an_even_load_that_begins_at_once_moves_nothing() {
    let mut cluster = cluster_with(4, Resources { core: 2 * SMALL_CORE, ..Resources::default() });
    let regions = Vec::from_iter((0..16).map(|shard| regions_in(&cluster, shard, 1).remove(0)));
    let mills = mills_in(&mut cluster, &regions);
    for pause in [0, 5_130, 5_260, 5_390] {
        cluster.run_for(pause * MS);
        turn(&mut cluster, &mills, 12 * SECOND);
    }
    assert_eq!((cluster.map().version, lines_with(&cluster, "takeover")), (1, vec![]), "{:#?}", cluster.story);
}

fn grow(cluster: &mut Cluster, client: usize, id: Name) -> Outcome {
    grow_for(cluster, client, id, None)
}

fn grow_for(cluster: &mut Cluster, client: usize, id: Name, creator: Option<&str>) -> Outcome {
    let state = Packed::from_json(&json!({ "text": "x".repeat(2_000) }));
    let creation = Op::Create(Box::new(Create { state, creator: creator.map(Name::from), ..Create::default() }));
    let request = cluster.submit(client, Call::new(id, creation).timeout_ms(10_000));
    cluster.run_for(50 * MS);
    cluster.wait(request)
}

fn held(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.host(node).status().map_or(0, |status| status.gauges.shard_bytes)
}

#[test]
fn data_in_one_shard_grows_to_a_third_of_all_memory_and_a_node_can_then_fail() {
    let mut cluster = cluster_with(4, Resources::of(MEMORY, MEMORY / 20));
    let regions = regions_in(&cluster, 0, 400);
    let mut ids = (0..).map(|number| format_name!("{}:o{number}", regions[number % regions.len()]));
    let mut made = Vec::new();
    let error = loop {
        let id = ids.next().unwrap();
        match grow_for(&mut cluster, 0, id.clone(), Some(["ann", "bo", "cy"][made.len() % 3])) {
            Ok(_) => made.push(id),
            Err(error) => break error,
        }
    };
    assert!(error.code == Code::Limit && error.message.contains("node is nearly out of memory"), "{error}");
    let all: u64 = (1..=4).map(|node| held(&cluster, node)).sum();
    assert!((30..36).contains(&(100 * all / (4 * MEMORY))), "{all} bytes");
    // Creators cannot crowd out players, who have a bound of their own.
    let avatars = ids.by_ref().take(400).take_while(|id| grow(&mut cluster, 0, id.clone()).is_ok()).count();
    assert!((50..400).contains(&avatars), "{avatars}");
    cluster.run_for(10 * SECOND);
    for victim in 1..=4 {
        cluster.crash(victim, Crash::PowerLoss);
        made.iter().step_by(7).for_each(|id| drop(cluster.get(id).unwrap()));
        let all = Vec::from_iter((1..=4).map(|node| held(&cluster, node)));
        assert!(all.iter().all(|bytes| *bytes < MEMORY * 62 / 100), "{all:?} without {victim}");
        cluster.start(victim);
        // Its shards return one at a time, and a failure before the last has would be a second one.
        let is_home = |cluster: &Cluster| {
            let owned = cluster.host(victim).status().map_or(0, |status| status.owned.len());
            owned == cluster.map().shards.iter().filter(|shard| shard.members[0] == victim).count()
        };
        assert!(cluster.poll_until(30 * SECOND, is_home));
    }
}

#[test]
fn a_takeover_does_not_stop_the_heirs_own_shards_from_growing() {
    let mut cluster = cluster_with(4, Resources { memory_bytes: MEMORY, ..Resources::default() });
    let creator = cluster.add_client(Principal::new(Role::Creator, "ann".into()), false);
    let regions = Vec::from_iter((0..16).map(|shard| regions_in(&cluster, shard, 1).remove(0)));
    for (number, region) in regions.iter().cycle().take(16 * 30).enumerate() {
        grow(&mut cluster, creator, format_name!("{region}:o{number}")).unwrap();
    }
    cluster.crash(1, Crash::PowerLoss);
    cluster.run_for(2 * SECOND);
    assert!((2..=4).any(|node| held(&cluster, node) > MEMORY * 35 / 100));
    regions.iter().for_each(|region| drop(grow(&mut cluster, creator, format_name!("{region}:last")).unwrap()));
}

fn isolate(cluster: &mut Cluster, id: &str) -> Outcome {
    let slot = slot_of(id);
    loop {
        let answer = cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Isolate(slot))))?;
        cluster.run_for(300 * MS);
        if (cluster.map().shard_at(slot).first_slot, cluster.map().last_slot(slot)) == (slot, slot) {
            return Ok(answer);
        }
    }
}

#[test]
fn an_operator_gives_a_region_its_own_shard_and_nothing_else_moves() {
    let mut cluster = cluster_with(5, Resources::default());
    let regions = regions_in(&cluster, 3, 5);
    let mills = mills_in(&mut cluster, &regions);
    (0..2).for_each(|_| drop(isolate(&mut cluster, &mills[0]).unwrap()));
    turn(&mut cluster, &mills, 30 * SECOND);
    assert_eq!((cluster.map().shards.len(), lines_with(&cluster, "placement:").len()), (22, 2));
}

#[test]
fn splits_by_hand_end_with_a_clear_error_before_a_reign_could_repeat() {
    let mut cluster = cluster_with(4, Resources::default());
    let mut regions = regions_in(&cluster, 0, 40);
    // In this order each split is of the last one's half.
    regions.sort_by_key(|region| slot_of(region));
    let mills = mills_in(&mut cluster, &regions);
    let error = mills.iter().find_map(|id| isolate(&mut cluster, id).err()).unwrap();
    assert!(error.code == Code::Limit && error.message.contains("as often as a shard can be"), "{error}");
    turn(&mut cluster, &mills, SECOND);
}

#[test]
fn handlers_still_wait_when_a_full_nodes_shards_have_found_new_homes() {
    let mut cluster = cluster_with(5, Resources::of(MEMORY, MEMORY / 20));
    cluster
        .deploy("relay", "return { ask = function(self, event) return world.call(event.args, 'turn') end }")
        .unwrap();
    let regions = Vec::from_iter((0..20).flat_map(|shard| regions_in(&cluster, shard, 10)));
    let mills = mills_in(&mut cluster, &regions[..1]);
    let relays = Vec::from_iter(regions.iter().step_by(10).map(|region| format_name!("{region}:relay")));
    for id in &relays {
        cluster.call(id, Op::Create(Box::new(made_by("ann", "relay", json!({}))))).unwrap();
    }
    let mut ids = (0..).map(|number| format_name!("{}:o{number}", regions[number * 11 % regions.len()]));
    let mut refusals = 0;
    while refusals < 50 {
        refusals += usize::from(grow(&mut cluster, 0, ids.next().unwrap()).is_err());
    }
    cluster.crash(5, Crash::PowerLoss);
    for _ in 0..6 {
        cluster.run_for(15 * SECOND);
        relays.iter().for_each(|id| drop(cluster.event(id, "ask", json!(mills[0])).unwrap()));
    }
    assert!(!cluster.map().plan.homes.contains(&5) && (1..=4).any(|node| held(&cluster, node) > MEMORY / 2));
}
