//! The shipped workloads' traffic, drawn without a cluster.

use super::*;
use lanternfall_model::{Map, NodeId, NodeInfo, Set, region_of};
use std::path::PathBuf;

mod city;

fn load(name: &str, objects: u64, rate: f64) -> (Workload, Arc<ShardMap>) {
    load_at(
        name,
        Place { objects, rate, seed: 1, variant: None, lane: 0, lanes: 1, creators: Arc::default(), map: map_of(5) },
    )
}

fn map_of(nodes: NodeId) -> Arc<ShardMap> {
    let node = |id| NodeInfo {
        id,
        address: String::new(),
        http: String::new(),
        machine: String::new(),
        zone: String::new(),
        cell: 0,
    };
    Arc::new(ShardMap::founding((1..=nodes).map(node).collect(), 3))
}

fn folder_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name)
}

fn load_at(name: &str, place: Place) -> (Workload, Arc<ShardMap>) {
    let map = place.map.clone();
    let workload = Workload::load(&folder_of(name), place).unwrap();
    workload.setup().unwrap();
    (workload, map)
}

/// An event's object and avatar.
fn draw(workload: &Workload, t_ms: f64) -> (Name, Name) {
    match workload.request(0, 0, t_ms).unwrap() {
        (to, Op::Event { avatar: Some(avatar), .. }) => (to, avatar),
        other => panic!("not an avatar's event: {other:?}"),
    }
}

#[test]
fn every_request_goes_to_an_object_that_the_workload_made() {
    for name in [
        "world",
        "market",
        "hot-stall",
        "smith",
        "limited-stall",
        "concert",
        "cold",
        "key-check",
        "plain-loop",
        "hostile",
    ] {
        let (workload, _) = load(name, 2_000, 1_000.0);
        let ids: Set<Name> = (1..=2_000).map(|number| workload.object(number).unwrap().0).collect();
        assert_eq!(ids.len(), 2_000, "{name}");
        let streams = workload.outline.streams.iter().enumerate();
        for (stream, _) in streams.filter(|(_, stream)| stream.pace != Pace::Follow) {
            for t_ms in 0..500 {
                let (to, op) = workload.request(stream, 0, f64::from(t_ms) * 100.0).unwrap();
                assert!(ids.contains(&to), "{name}: {to}");
                if let Op::Event { avatar: Some(avatar), .. } = op {
                    assert!(ids.contains(&avatar), "{name}: {avatar}");
                }
            }
        }
    }
}

#[test]
fn avatars_are_never_on_their_objects_node() {
    for name in ["world", "market", "hot-stall", "smith", "limited-stall", "cold", "key-check", "hostile", "city"] {
        let (workload, map) = load(name, 5_000, 1_000.0);
        for _ in 0..2_000 {
            let (to, avatar) = draw(&workload, 0.0);
            assert_ne!(map.shard_of(&to).members[0], map.shard_of(&avatar).members[0], "{name}");
        }
    }
}

#[test]
fn the_world_has_the_standard_shares_and_crowds() {
    let (workload, _) = load("world", 143_000, 200_000.0);
    let shares: Vec<_> = workload.outline.streams.iter().map(|stream| stream.pace).collect();
    assert_eq!(shares, [0.45, 0.15, 0.05, 0.20, 0.10, 0.03, 0.01, 0.01].map(Pace::Share));

    let (draws, mut by_region, mut to_busiest_object) = (200_000, Map::<Name, u32>::default(), 0);
    for drawn in 0..draws {
        let (to, _) = draw(&workload, f64::from(drawn));
        *by_region.entry(region_of(&to).into()).or_default() += 1;
        to_busiest_object += u32::from(to.ends_with(":sensor-1"));
    }
    let mut loads: Vec<_> = by_region.into_values().collect();
    loads.sort_unstable();
    let busiest_over_mean = f64::from(loads.iter().rev().take(10).sum::<u32>()) / 10.0 / (f64::from(draws) / 1_001.0);
    assert!((9.0..11.0).contains(&busiest_over_mean), "{busiest_over_mean}");
    assert!((0.78..0.82).contains(&(f64::from(to_busiest_object) / f64::from(draws))));
}

#[test]
fn a_near_lane_sends_its_events_to_its_own_nodes() {
    let nodes_reached = |variant| {
        let place = Place {
            objects: 50_000,
            rate: 1_000.0,
            seed: 1,
            variant,
            lane: 0,
            lanes: 2,
            creators: Arc::default(),
            map: map_of(8),
        };
        let (workload, map) = load_at("world", place);
        (0..5_000).map(|_| map.shard_of(&draw(&workload, 0.0).0).members[0]).collect::<Set<_>>().len()
    };
    assert_eq!((nodes_reached(None), nodes_reached(Some("near".into()))), (8, 4));
}

#[test]
fn avatars_move_on_every_twenty_seconds() {
    let (workload, _) = load("world", 100_000, 10_000.0);
    let places = |t_ms| -> Map<Name, Name> {
        (0..20_000).map(|_| draw(&workload, t_ms)).map(|(to, avatar)| (avatar, region_of(&to).into())).collect()
    };
    let first = places(0.0);
    let moved_share = |later: Map<Name, Name>| {
        let moves: Vec<_> = later.iter().filter_map(|(avatar, region)| Some(first.get(avatar)? != region)).collect();
        moves.iter().filter(|moved| **moved).count() as f64 / moves.len() as f64
    };
    assert!((0.4..0.6).contains(&moved_share(places(10_000.0))));
    assert!(moved_share(places(20_000.0)) > 0.95);
}

#[test]
fn with_few_scripts_the_objects_are_dealt_to_every_creator_unless_they_need_the_operator() {
    let creators = Arc::new(Creators::new(Some(100), &scripts(&folder_of("world"), 20_000, None).unwrap()));
    let place =
        Place { objects: 20_000, rate: 1e3, seed: 1, variant: None, lane: 0, lanes: 1, creators, map: map_of(5) };
    let (workload, _) = load_at("world", place);
    let mut counts = Map::<Name, u32>::default();
    for (id, create) in (1..=20_000).map(|number| workload.object(number).unwrap()) {
        assert_eq!(create.creator.is_none(), id.starts_with("walker-") || id.contains(":bell-"), "{id}");
        create.creator.into_iter().for_each(|creator| *counts.entry(creator).or_default() += 1);
    }
    assert_eq!(counts.len(), 100);
    assert!(counts.values().all(|count| (125..=140).contains(count)), "{counts:?}");
}

#[test]
fn a_read_that_misses_an_old_enough_move_is_wrong() {
    let (workload, _) = load("world", 1_000, 0.0);
    let (read, walk) = (0, 3);
    for slot in 0..500 {
        workload.request(walk, slot, 0.0).unwrap();
        assert_eq!(workload.check(walk, slot, &Ok(Reply::Version(slot as u64 + 1))).unwrap(), None);
    }
    let is_right = |badge_offset: f64, step: f64, age_ms: f64| {
        let badge = draw(&workload, 0.0).1.strip_prefix("walker-").unwrap().parse::<f64>().unwrap() + badge_offset;
        let result = Packed::from_json(&serde_json::json!([badge, step, age_ms]));
        workload.check(read, 0, &Ok(Reply::Result { result, version: 1 })).unwrap().is_none()
    };
    assert!(!is_right(0.0, 0.0, 0.0), "it claims to be fresh, yet shows no move");
    assert!(!is_right(0.0, 501.0, 0.0), "it shows a move that was never made");
    assert!(!is_right(1.0, 0.0, 250.0), "it is of another avatar");
    assert!(!is_right(0.0, 0.0, 251.0), "it is past the bound");
    assert!((0..500).any(|turn| is_right(0.0, f64::from(20 + turn % 10), 0.0)));
}
