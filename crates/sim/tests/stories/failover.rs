//! Handlers that are suspended when their owner dies.

use crate::world::{World, world, world_of};
use lanternfall_log::Disk;
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Code, MS, SECOND};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::{Cluster, Crash};
use lanternfall_world::PeerMessage;
use serde_json::json;

#[test]
fn history_14_a_new_event_neither_takes_a_suspended_handlers_lock_nor_hides_its_conflict() {
    let mut cluster = world();
    let (till, counter) = (cluster.object_on(1, "till", &[]), cluster.object_on(1, "counter", &[]));
    let holder = cluster.begin_event(&till, "hold_lock", json!({ "name": "old", "ms": 2000 }));
    let slow = cluster.begin_event(&counter, "add_slowly", json!(null));
    cluster.run_for(50 * MS);
    cluster.crash(1, Crash::PowerLoss);

    let newcomer = cluster.begin_event(&till, "hold_lock", json!({ "name": "new", "ms": 1 }));
    assert_eq!(cluster.event(&counter, "add", json!(null)), Ok(json!(1)));
    assert_eq!(cluster.wait(slow).unwrap_err().code, Code::Conflict);
    cluster.wait(holder).unwrap();
    cluster.wait(newcomer).unwrap();
    assert_eq!(cluster.field(&till, "trail"), "old in, old out, new in, new out, ");
}

#[test]
fn a_handler_suspended_in_each_kind_of_call_finishes_once_after_its_owner_crashes() {
    let kinds = ["read", "count", "items", "read_all", "write", "call", "trade", "all", "lock", "sleep"];
    let cases = kinds.into_iter().flat_map(|kind| [(kind, false), (kind, true)]);
    for ((kind, request_arrives), has_effect) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let mut cluster = world();
        let (waiter, other) = (cluster.object_on(1, "waiter", &[("coins", 5)]), cluster.object_on(5, "other", &[]));
        cluster.begin_event(&waiter, "hold_lock", json!({ "name": "holder", "ms": 1500 }));
        cluster.hold(if request_arrives {
            |message| {
                matches!(
                    message,
                    PeerMessage::Fetched { .. }
                        | PeerMessage::Feed(_)
                        | PeerMessage::Receipts { .. }
                        | PeerMessage::Vote { .. }
                )
            }
        } else {
            |message| {
                matches!(
                    message,
                    PeerMessage::Fetch(_)
                        | PeerMessage::Subscribe(_)
                        | PeerMessage::Letters(_)
                        | PeerMessage::Prepare(_)
                )
            }
        });
        let event =
            cluster.begin_event(&waiter, "wait_in", json!({ "kind": kind, "other": other, "has_effect": has_effect }));
        cluster.run_for(50 * MS);
        let is_saved = has_effect || matches!(kind, "write" | "call" | "all" | "lock" | "sleep");
        let state = cluster.state_for_another(&waiter);
        assert_eq!((&state["before"], &state["after"]), (&json!(is_saved.then_some(1)), &json!(null)), "{kind}");

        cluster.crash(1, Crash::PowerLoss);
        cluster.let_go();
        assert_eq!(cluster.wait_for_result(event), Ok(json!("finished")), "{kind}");
        assert_eq!((cluster.field(&waiter, "before"), cluster.field(&waiter, "after")), (json!(1), json!(1)), "{kind}");
        let (adds, coins) = match kind {
            "write" | "call" => (1, 0),
            "all" => (2, 0),
            "trade" => (0, 1),
            _ => (0, 0),
        };
        assert_eq!((cluster.field(&other, "n"), cluster.count(&other, "coins")), (json!(adds), coins), "{kind}");
        assert_eq!(cluster.count(&waiter, "coins"), 5 - coins, "{kind}");
    }
}

#[test]
fn a_cut_that_heals_during_the_election_does_not_start_the_wait_again() {
    heal_during_the_election(world());
    (0..40).for_each(|seed| heal_during_the_election(world_of(Setup { seed, ..Setup::new(5, 1) })));
}

fn heal_during_the_election(mut cluster: Cluster) {
    cluster.network.delay = 20 * MS;
    let counter = cluster.object_on(1, "counter", &[]);
    cluster.network.cut(&[1], &[2, 3, 4, 5]);
    // The heir moves to a new term, and the others hear their old owner again before its canvass reaches them.
    cluster.hold(|message| format!("{message:?}").contains("round: Election"));
    cluster.await_held();
    cluster.stop_intercepting();
    cluster.network.heal();
    let healed_at = cluster.now();
    cluster.event(&counter, "add", json!(null)).unwrap();
    assert!(cluster.now() < healed_at + 400 * MS, "{} ms", (cluster.now() - healed_at) / MS);
}

#[test]
fn a_view_does_not_grow_old_while_its_handler_is_replayed() {
    let mut cluster = world_of(Setup { step_gap: 10 * MS, ..Setup::new(5, 1) });
    let (reader, target) = (cluster.object_on(1, "reader", &[]), cluster.object_on(5, "target", &[]));
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
    let read = cluster.begin_event(&reader, "toil_and_read", json!(target));
    assert!(cluster.run_until(10 * SECOND, |cluster| !cluster.held().is_empty()));
    cluster.run_for(100 * MS);
    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    let mut written = Vec::new();
    while cluster.outcome(read).is_none() {
        cluster.event(&target, "add", json!(null)).unwrap();
        written.push(cluster.unix_ms());
    }
    let seen = cluster.wait_for_result(read).unwrap();
    let due = written.iter().filter(|at| **at + 1 < seen["as_of"].as_u64().unwrap()).count();
    assert!(due > 0 && seen["n"].as_u64().unwrap() >= due as u64, "{seen} lacks some of {due}");
}

#[test]
fn a_view_names_its_objects_creator_even_after_a_replay() {
    let mut cluster = world();
    let source = "return { go = function(self, event)
        local views = world.read_all(event.args); self.state.n = 1; world.sleep(3000)
        return { views[1].creator, views[2].creator, views[1].id }
    end }";
    cluster.deploy("asker", source).unwrap();
    cluster.create("a:asker", Some("asker"), json!({}), &[]).unwrap();
    for (id, creator) in [("a:near", "bo"), ("b:far", "cy")] {
        cluster.call(id, Op::Create(Box::new(Create { creator: Some(creator.into()), ..Default::default() }))).unwrap();
    }
    let asked = cluster.begin_event("a:asker", "go", json!(["a:near", "b:far"]));
    cluster.run_for(SECOND);
    cluster.crash(cluster.owner_of("a:asker").unwrap(), Crash::Kill);
    assert_eq!(cluster.wait_for_result(asked), Ok(json!(["bo", "cy", "a:near"])));
}

#[test]
fn a_power_cut_during_a_write_never_harms_the_frames_before_it() {
    let (mut cluster, mut rng, mut torn) = (world(), fastrand::Rng::with_seed(1), 0);
    let id = cluster.object_on(1, "counter", &[]);
    for round in 0..30 {
        assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.is_ready() && cluster.owner_of(&id) == Some(1)));
        cluster.set_n(&id, round);
        cluster.run_for(200 * MS);
        let mut disk = cluster.host(1).disk.clone();
        let segment = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".log")).unwrap();
        let synced = disk.read(&segment).unwrap();
        cluster.host_mut(1).disk_slowness = SECOND;
        cluster.begin_event(&id, "add", json!(null));
        cluster.run_for(20 * MS);
        cluster.crash(1, Crash::Kill);
        for _ in 0..100 {
            let mut disk = cluster.host(1).disk.clone();
            let written = disk.read(&segment).unwrap();
            disk.lose_power(&mut rng);
            let left = disk.read(&segment).unwrap();
            assert!(left.starts_with(&synced), "round {round}");
            torn += usize::from(left != written && left != synced);
        }
        cluster.host_mut(1).disk_slowness = 0;
        cluster.start(1);
    }
    assert!(torn > 10, "{torn}");
}
