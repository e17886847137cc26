//! Work that grows with a shard is done in slices. Rows are slow here, so that thousands take as long as millions do.

use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Reply, ScriptQuery};
use lanternfall_model::{MS, Micros, Name, OPERATOR, SECOND, format_name, script_object_id};
use lanternfall_sim::cluster::{Crash, create_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::Gauges;
use lanternfall_world::PeerMessage;
use serde_json::json;

fn slow_world() -> Cluster {
    let capacities = Capacities { due_per_step: 20, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, row_time: 200, ..Setup::new(5, 1) });
    cluster.deploy("filler", include_str!("slices.luau")).unwrap();
    cluster
}

/// Gives node 1 a shard with 5,000 of something, and returns an object there.
fn fill(cluster: &mut Cluster, with: &str) -> Name {
    let region = cluster.object_on(1, "full", &[]);
    for number in 0..50 {
        let id = format_name!("{region}:{number}");
        cluster.create(&id, Some("filler"), json!({}), &[]).unwrap();
        cluster.event(&id, with, json!(number)).unwrap();
    }
    cluster.run_for(SECOND);
    region
}

fn gauges(cluster: &Cluster, id: &str) -> Gauges {
    cluster.host(cluster.owner_of(id).expect("the shard has no owner")).status().unwrap().gauges
}

#[test]
fn a_large_shard_fails_over_once_and_then_serves() {
    for with in ["timers", "ticks", "sleepers", "locks"] {
        let mut cluster = slow_world();
        let (full, neighbour) = (fill(&mut cluster, with), cluster.object_on(2, "neighbour", &[]));
        let held = |it: Gauges| (it.timers, it.suspended_handlers, it.locks);
        let before = held(gauges(&cluster, &full));
        assert!(before.0.max(before.1).max(before.2) == 5_000, "{with}: {before:?}");

        cluster.crash(1, Crash::Kill);
        let (takeovers, end) = (cluster.total(|it| it.takeovers), cluster.now() + 5 * SECOND);
        while cluster.now() < end {
            let began = cluster.now();
            cluster.set_n(&neighbour, 1);
            assert!(cluster.now() - began < 200 * MS, "{with}: the heir's own shard waited for the takeover");
            cluster.run_for(50 * MS);
        }
        assert_eq!(cluster.total(|it| it.takeovers), takeovers + 1, "{with}");
        cluster.set_n(&full, 1);
        assert_eq!(held(gauges(&cluster, &full)), before, "{with}");
        cluster.audit_owners();
        cluster.run_for(SECOND);
    }
}

#[test]
fn a_takeover_that_is_cut_short_leaves_nothing_behind() {
    let mut cluster = slow_world();
    let full = fill(&mut cluster, "ticks");
    cluster.crash(1, Crash::Kill);
    cluster.run_for(800 * MS);
    assert_eq!(cluster.owner_of(&full), None, "the heir is still setting the shard up");
    cluster.start(1);
    cluster.pause(2, SECOND);
    cluster.run_for(15 * SECOND);
    cluster.set_n(&full, 1);
    assert_eq!(gauges(&cluster, &full).timers, 5_000);
    cluster.audit_owners();
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
    cluster.run_for(SECOND);
}

/// Makes 2,000 objects in a region of node 1, which is an object too.
fn crowd(cluster: &mut Cluster, script: Option<&str>) -> (Name, Vec<Name>) {
    let region = cluster.object_on(1, "crowd", &[]);
    let ids = Vec::from_iter((0..2_000).map(|number| format_name!("{region}:{number:04}")));
    for some in ids.chunks(100) {
        let made = Vec::from_iter(some.iter().map(|id| cluster.begin(id, create_op(script, json!({}), &[]))));
        made.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
    }
    (region, ids)
}

fn time_to_write(cluster: &mut Cluster, id: &str) -> Micros {
    let began = cluster.now();
    cluster.set_n(id, 1);
    cluster.now() - began
}

#[test]
fn a_listing_holds_up_no_one_and_is_exact_when_it_ends() {
    let mut cluster = slow_world();
    let (region, ids) = crowd(&mut cluster, None);
    let listing = cluster.begin(&region, Op::List { after: region.clone(), limit: 100 });
    assert!((0..2).all(|_| time_to_write(&mut cluster, &region) < 50 * MS), "a write waited for the listing");
    let newcomer = format_name!("{region}:0000a");
    cluster.create(&newcomer, None, json!({}), &[]).unwrap();
    let deletes = Vec::from_iter(ids[..20].iter().map(|id| cluster.begin(id, Op::Delete)));
    deletes.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
    assert_eq!(cluster.outcome(listing), None);
    assert_eq!(cluster.wait(listing), Ok(Reply::Ids([&[newcomer], &ids[20..119]].concat())));
}

#[test]
fn deleting_a_script_whose_starts_all_fail_holds_up_no_one() {
    let mut cluster = slow_world();
    cluster.deploy("broken", "return { _init = function() error('no') end }").unwrap();
    let (region, _) = crowd(&mut cluster, Some("broken"));
    cluster.run_for(8 * SECOND);
    // Each `_init` is still owed after the deletion, until a script comes that has none.
    for (change, timers) in [(Op::Delete, 2_000), (Op::Deploy { source: "return {}".into() }, 0)] {
        cluster.begin(&script_object_id(OPERATOR, "broken"), change);
        let end = cluster.now() + 2 * SECOND;
        while cluster.now() < end {
            assert!(time_to_write(&mut cluster, &region) < 100 * MS, "a write waited for the script's objects");
            cluster.run_for(10 * MS);
        }
        assert_eq!(gauges(&cluster, &region).timers, timers, "some starts were dropped, or not tried again");
    }
}

#[test]
fn thousands_of_objects_that_waited_for_one_script_are_put_in_order_once() {
    let mut cluster = world_of(Setup { row_time: 10, ..Setup::new(5, 1) });
    cluster.deploy("fresh", "return {}").unwrap();
    let home = cluster.owner_of(&script_object_id(OPERATOR, "fresh")).unwrap();
    let region = cluster.id_on(home % 5 + 1, "r");
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_) | PeerMessage::WantCopy(_)));
    let create = |number| cluster.begin(&format_name!("{region}:{number}"), create_op(Some("fresh"), json!({}), &[]));
    let creations = Vec::from_iter((0..1_000).map(create));
    cluster.run_for(100 * MS);
    assert!(creations.iter().all(|creation| cluster.outcome(*creation).is_none()));
    let takeovers = cluster.total(|it| it.takeovers);
    cluster.let_go();
    let versions = Vec::from_iter(creations.into_iter().map(|creation| match cluster.wait(creation) {
        Ok(Reply::Version(version)) => version,
        other => panic!("{other:?}"),
    }));
    assert!(versions.is_sorted());
    assert_eq!(cluster.total(|it| it.takeovers), takeovers);
}

#[test]
fn a_first_listing_of_scripts_holds_up_no_one() {
    let mut cluster = slow_world();
    let (region, _) = crowd(&mut cluster, None);
    let listing = cluster.begin(&region, Op::Scripts(Box::new(ScriptQuery { creator: None, after: Name::default() })));
    assert!((0..2).all(|_| time_to_write(&mut cluster, &region) < 50 * MS), "a write waited for the listing");
    assert_eq!(cluster.outcome(listing), None, "the shard was scanned in one turn");
    assert!(matches!(cluster.wait(listing), Ok(Reply::Scripts { .. })));
}

#[test]
fn a_large_shard_is_split_in_slices() {
    let mut cluster = slow_world();
    let (region, ids) = crowd(&mut cluster, None);
    let shards = cluster.map().shards.len();
    cluster.join_five();
    let unserved = (0..1_000).filter(|_| {
        cluster.run_for(10 * MS);
        cluster.owner_of(&region).is_none()
    });
    assert!(unserved.count() > 60, "the shard was cut in one turn, whose rows cost no time");
    assert_eq!(cluster.map().shards.len(), 2 * shards);
    let rows = cluster.host(1).largest_step.1;
    assert!((30..200).contains(&rows), "one step walked {rows} rows");
    cluster.set_n(&region, 1);
    assert!(ids.iter().step_by(100).all(|id| cluster.get(id).is_ok()));
    cluster.audit_owners();
    cluster.run_for(SECOND);
}

#[test]
fn a_split_that_is_cut_short_loses_and_doubles_nothing() {
    for (victims, after) in [(1..=1, 0), (1..=1, 300 * MS), (1..=5, 0), (1..=5, 300 * MS)] {
        let mut cluster = slow_world();
        let (full, (region, ids)) = (fill(&mut cluster, "timers"), crowd(&mut cluster, None));
        let held = |cluster: &Cluster| {
            let all = Vec::from_iter(cluster.nodes().into_iter().map(|node| cluster.host(node).status().unwrap()));
            let objects: u64 = all.iter().flat_map(|it| &it.owned).map(|shard| shard.objects).sum();
            (objects, all.iter().map(|it| it.gauges.timers).sum::<u64>())
        };
        let before = held(&cluster);
        cluster.join_five();
        assert!(cluster.poll_until(10 * SECOND, |cluster| cluster.owner_of(&region).is_none()));
        cluster.run_for(after);
        victims.clone().for_each(|node| cluster.crash(node, Crash::PowerLoss));
        cluster.run_for(SECOND);
        victims.for_each(|node| cluster.start(node));
        cluster.run_for(30 * SECOND);
        assert_eq!((cluster.map().shards.len(), held(&cluster)), (10, before));
        assert!(ids.iter().step_by(100).chain([&full]).all(|id| cluster.get(id).is_ok()));
        cluster.audit_owners();
        cluster.run_for(SECOND);
    }
}
