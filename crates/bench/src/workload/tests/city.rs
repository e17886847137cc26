//! `workloads/city` has the shape that docs/benchmarks.md gives it.

use super::*;
use crate::creators;
use serde_json::json;

fn city(objects: u64, variant: Option<&str>, creators: Creators) -> (Workload, Place) {
    let (variant, creators) = (variant.map(str::to_owned), Arc::new(creators));
    let place = Place { objects, rate: 40_000.0, seed: 1, variant, lane: 0, lanes: 1, creators, map: map_of(4) };
    (load_at("city", place.clone()).0, place)
}

fn position_of(workload: &Workload, stream: &str) -> usize {
    workload.outline.streams.iter().position(|it| it.name == stream).unwrap()
}

#[test]
fn a_tenth_of_a_server_has_a_tenth_of_its_scripts_creators_timers_and_followers() {
    let scripts = scripts(&folder_of("city"), 20_000, None).unwrap();
    let generated = Vec::from_iter(scripts.iter().filter(|(name, _)| name.starts_with("lot")).map(|(_, it)| it));
    assert!((2_000..2_100).contains(&generated.len()), "{}", generated.len());
    assert!(generated.iter().all(|source| (1_024..=4_096).contains(&source.len())));
    let mean_bytes = generated.iter().map(|source| source.len()).sum::<usize>() / generated.len();
    assert!((2_400..2_800).contains(&mean_bytes), "{mean_bytes}");
    // Scripts differ in more than their comments and numbers.
    let code = |source: &&String| source.split_once('\n').unwrap().1.replace(char::is_numeric, "");
    assert_eq!(Set::from_iter(generated.iter().map(code)).len(), generated.len());

    let count = Outline::read(&folder_of("city")).unwrap().creators(&scripts);
    let (workload, place) = city(20_000, None, Creators::new(count, &scripts));
    let deploys = Vec::from_iter(creators::Authors::find(&workload, &place, 1).unwrap().deploys(&place, &scripts));
    let authors = deploys.iter().filter_map(|call| Some(call.extra.as_ref()?.acting_for.as_ref()?.name.clone()));
    assert_eq!(authors.clone().count(), generated.len());
    assert!((500..525).contains(&Set::from_iter(authors).len()));

    let objects = Vec::from_iter((1..=20_000).map(|number| workload.object(number).unwrap().1));
    let running = |calls: &[&str]| {
        let source = |object: &Create| &scripts[object.script.as_deref().unwrap()];
        objects.iter().filter(|object| calls.iter().any(|call| source(object).contains(call))).count()
    };
    assert_eq!(Set::from_iter(objects.iter().map(|object| &object.script)).len(), scripts.len());
    assert_eq!((running(&["world.every"]), running(&["world.watch", "world.listen"])), (990, 990));
    let followed = Set::from_iter(objects.iter().map(|object| object.state.field(b"source")));
    assert!(followed.len() > 900, "{}", followed.len());
}

#[test]
fn avatars_have_2_to_4_kb_and_hundreds_of_kinds() {
    let (workload, _) = city(800_000, None, Creators::default());
    for (id, avatar) in (1..=6_000).step_by(7).map(|number| workload.object(number).unwrap()) {
        let (bytes, kinds) = (avatar.state.bytes().len(), avatar.items.iter().count());
        assert!((2_000..=4_096).contains(&bytes) && (150..500).contains(&kinds), "{id}: {bytes} bytes, {kinds} kinds");
    }
    assert!(workload.object(6_000).unwrap().0.starts_with("resident-"));
    assert!(workload.object(6_001).unwrap().0.starts_with("district1:"));
}

#[test]
fn one_event_in_twenty_waits_twice_and_one_in_twenty_reads_cold_objects() {
    let streams = Outline::read(&folder_of("city")).unwrap().streams;
    let percent = |is_counted: &dyn Fn(&str) -> bool| {
        let share = |stream: &Stream| if let Pace::Share(share) = stream.pace { share } else { 0.0 };
        (streams.iter().filter(|stream| is_counted(&stream.name)).map(share).sum::<f64>() * 1e4).round() / 100.0
    };
    assert_eq!(percent(&|_| true), 100.0);
    assert_eq!(percent(&|name| ["two-calls", "call-and-read", "two-deep"].contains(&name)), 5.0);
    assert_eq!((percent(&|name| name == "cold-read"), percent(&|name| name == "purchase")), (5.0, 1.0));
}

#[test]
fn four_regions_draw_a_hundred_times_the_mean_and_others_do_a_minute_later() {
    let (workload, _) = city(800_000, None, Creators::default());
    let busiest = |t_ms: f64| {
        let (draws, mut by_region) = (40_000, Map::<Name, u32>::default());
        for _ in 0..draws {
            let (to, _) = workload.request(position_of(&workload, "inspect"), 0, t_ms).unwrap();
            *by_region.entry(region_of(&to).into()).or_default() += 1;
        }
        let times_mean = |load: u32| f64::from(load) * 3_970.0 / f64::from(draws);
        by_region.retain(|_, load| times_mean(*load) > 20.0);
        assert!((85.0..115.0).contains(&(times_mean(by_region.values().sum()) / 4.0)), "{by_region:?}");
        Set::from_iter(by_region.into_keys())
    };
    let (first, later) = (busiest(5_000.0), busiest(65_000.0));
    assert_eq!((first.len(), later.len()), (4, 4));
    assert!(first.is_disjoint(&later));
}

/// Figures of different releases compare only while this holds. To change the city, leave this variant as it is.
#[test]
fn the_frozen_variant_has_not_changed() {
    // With one owner of all shards, no draw depends on how shards are placed.
    let mut map = ShardMap::clone(&map_of(4));
    map.shards.iter_mut().for_each(|shard| shard.members[0] = 1);
    let (_, place) = city(10_000, Some("frozen"), Creators::default());
    let (workload, _) = load_at("city", Place { map: Arc::new(map), ..place });
    let mut digest = xxhash_rust::xxh3::Xxh3::new();
    let mut add = |value: serde_json::Value| digest.update(value.to_string().as_bytes());
    add(json!(scripts(&folder_of("city"), 10_000, Some("frozen")).unwrap()));
    for (id, create) in (1..=10_000).map(|number| workload.object(number).unwrap()) {
        add(json!([id, create.script, create.state.to_json(), create.items.0.to_json()]));
    }
    for (position, stream) in workload.outline.streams.iter().enumerate() {
        add(json!(stream.pace));
        for (to, op) in (0..100).map(|second| workload.request(position, 0, f64::from(second) * 1e3).unwrap()) {
            match op {
                Op::Event { name, args, avatar, .. } => add(json!([to, name, args.to_json(), avatar])),
                Op::Write(write) => add(json!([to, write.set.to_json(), write.add.to_json()])),
                other => panic!("{other:?}"),
            }
        }
    }
    assert_eq!(digest.digest(), 3_305_236_053_986_823_186);
}
