//! Handlers that start again because a rival has changed what they read before a sleep or a lock.

use crate::strangers::event;
use crate::world::{World, buy, world};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::Crash;
use serde_json::{Value as Json, json};

/// A gate on node 1.
fn gate() -> (Cluster, Name) {
    let mut cluster = world();
    cluster.deploy("gate", include_str!("restarts.luau")).unwrap();
    let id = cluster.id_on(1, "gate");
    cluster.create(&id, Some("gate"), json!({ "visits": 0, "left": 20 }), &[("apple", 100), ("dragon", 100)]).unwrap();
    (cluster, id)
}

/// Sends them all at once. Returns their results, and how long they took together.
fn crowd(cluster: &mut Cluster, id: &str, ops: Vec<Op>) -> (Vec<Result<Json, Code>>, u64) {
    let began = cluster.now();
    let requests: Vec<_> = ops.into_iter().map(|op| cluster.begin(id, op)).collect();
    let results = requests.into_iter().map(|request| cluster.wait_for_result(request).map_err(|error| error.code));
    (results.collect(), cluster.now() - began)
}

#[test]
fn a_crowd_that_writes_back_after_a_sleep_loses_no_visit_and_sleeps_once() {
    for name in ["in_state", "in_store", "in_table", "by_count"] {
        let (mut cluster, id) = gate();
        let (results, took) = crowd(&mut cluster, &id, vec![event(name, json!(null)); 30]);
        let mut numbers: Vec<_> = results.into_iter().map(|result| result.unwrap().as_u64().unwrap()).collect();
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(1..=30), "{name}");
        assert!((500 * MS..SECOND).contains(&took), "{name} took {took}");
    }
}

#[test]
fn after_an_effect_a_write_back_is_a_conflict() {
    for name in ["in_state", "in_store", "in_table"] {
        let (mut cluster, id) = gate();
        let (results, _) = crowd(&mut cluster, &id, vec![event("after_an_effect", json!(name)); 3]);
        assert_eq!(results, [Ok(json!(1)), Err(Code::Conflict), Err(Code::Conflict)], "{name}");
    }
}

#[test]
fn a_handler_that_starts_again_keeps_its_lock() {
    let (mut cluster, id) = gate();
    let (results, took) = crowd(&mut cluster, &id, vec![event("under_a_lock", json!(null)); 10]);
    assert_eq!(results, Vec::from_iter((1..=10).map(|visit| Ok(json!(visit)))));
    assert!(took < 1_100 * MS, "ten sleeps of 100 ms took {took}");
}

#[test]
fn a_lock_that_the_second_run_does_not_ask_for_is_freed() {
    let (mut cluster, id) = gate();
    let changes_its_mind = cluster.begin_event(&id, "changes_its_mind", json!(null));
    cluster.run_for(50 * MS);
    cluster.event(&id, "visit", json!(null)).unwrap();
    cluster.run_for(200 * MS);
    let (results, took) = crowd(&mut cluster, &id, vec![event("under_a_lock", json!(null))]);
    assert!(results == [Ok(json!(2))] && took < 200 * MS, "{results:?} after {took}");
    assert_eq!(cluster.wait_for_result(changes_its_mind), Ok(json!("slept anew")));
}

#[test]
fn a_new_owner_knows_which_sleeps_are_over() {
    let (mut cluster, id) = gate();
    cluster.event(&id, "plan", json!(null)).unwrap();
    cluster.run_for(SECOND);
    cluster.event(&id, "visit", json!(null)).unwrap();
    cluster.crash(1, Crash::PowerLoss);
    cluster.run_for(13 * SECOND);
    assert_eq!(cluster.field(&id, "visits"), 2);
}

fn purchases(cluster: &mut Cluster, count: usize, name: &str) -> Vec<(Name, Op)> {
    let purchase = |number| {
        let buyer = cluster.object_on(3, &format!("buyer{number}-"), &[("coins", 10)]);
        let Op::Event { args, avatar, offer, .. } = buy(&buyer, json!(null)) else { unreachable!() };
        (buyer, Op::Event { name: name.into(), args, avatar, offer })
    };
    (0..count).map(purchase).collect()
}

#[test]
fn a_check_before_a_sleep_holds_for_a_sale_after_it_and_buyers_do_not_queue() {
    let (mut cluster, id) = gate();
    let ops = purchases(&mut cluster, 30, "sell").into_iter().map(|(_, op)| op).collect();
    cluster.network.slow(&[1], &[3], 20 * MS);
    let (results, took) = crowd(&mut cluster, &id, ops);
    let sold = results.iter().filter(|result| **result == Ok(json!("sold"))).count();
    assert_eq!((sold, cluster.field(&id, "left")), (20, json!(0)));
    assert!(results.iter().all(Result::is_ok) && took < 800 * MS, "{results:?} after {took}");
}

#[test]
fn no_roll_is_free_under_an_offer_that_wants_the_prize() {
    let (mut cluster, id) = gate();
    let (buyers, ops): (Vec<_>, Vec<_>) = purchases(&mut cluster, 20, "roll").into_iter().unzip();
    assert_eq!(crowd(&mut cluster, &id, ops).0, vec![Err(Code::Denied); 20]);
    assert!(buyers.iter().all(|buyer| cluster.get(buyer).unwrap().items.count(b"coins") == 10));
}
