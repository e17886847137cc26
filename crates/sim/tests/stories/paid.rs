//! A handler that has been paid outlasts every quota and queue that other work has filled. And only the object that has made
//! an offer pays on it.

use crate::half_done::half_done;
use crate::restore::back_up;
use crate::strangers::made_by;
use crate::world::{World, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Create, Op, Transfer};
use lanternfall_model::{Items, MS, SECOND};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const SHOP: &str = "fair:shop";
const HOARD: &str = "fair:hoard";
const BANK: &str = "books:bank";

fn make(cluster: &mut Cluster, id: &str, is_slow: bool, coins: u64) {
    let create = made_by("ann", "shop", json!({ "paid": 0, "done": 0, "booked": 0, "is_slow": is_slow }));
    let items = Items::of([("coins", coins)].into_iter().filter(|_| coins > 0));
    cluster.call(id, Op::Create(Box::new(Create { items, ..create }))).unwrap();
}

fn town(capacities: Capacities) -> Cluster {
    let mut cluster = world_of(Setup { capacities, snapshot_after_bytes: 8 << 20, ..Setup::new(5, 1) });
    cluster.deploy("shop", include_str!("paid.luau")).unwrap();
    [SHOP, HOARD, BANK].into_iter().for_each(|id| make(&mut cluster, id, false, 0));
    cluster
}

fn sell(cluster: &mut Cluster, way: &str) {
    cluster.begin_event(SHOP, "sell", json!({ "way": way, "bank": BANK }));
    cluster.run_for(SECOND);
}

/// How many of the shop's sales have been paid, have finished, and have ended half-way.
fn sales(cluster: &mut Cluster) -> serde_json::Value {
    json!([cluster.field(SHOP, "paid"), cluster.field(SHOP, "done"), half_done(cluster, SHOP).len()])
}

#[test]
fn a_paid_handler_waits_until_its_creators_quota_has_room() {
    for way in ["grow", "store", "mint"] {
        let mut cluster =
            town(Capacities { creator_bytes: 100_000, creator_store_bytes: 100_000, ..Capacities::default() });
        cluster.event(HOARD, "fill", json!(if way == "mint" { "grow" } else { way })).unwrap();
        sell(&mut cluster, way);
        assert_eq!(sales(&mut cluster), json!([1, 0, 0]), "{way}");
        cluster.call(HOARD, Op::Delete).unwrap();
        cluster.run_for(11 * SECOND);
        assert_eq!(sales(&mut cluster), json!([1, 1, 0]), "{way}");
    }
}

#[test]
fn a_paid_handler_waits_for_room_though_its_callee_has_drawn() {
    let mut cluster = town(Capacities { creator_bytes: 100_000, ..Capacities::default() });
    make(&mut cluster, "fair:raffle", false, 0);
    cluster.event(HOARD, "fill", json!("grow")).unwrap();
    sell(&mut cluster, "raffle");
    cluster.call(HOARD, Op::Delete).unwrap();
    cluster.run_for(11 * SECOND);
    assert_eq!(sales(&mut cluster), json!([1, 1, 0]), "it ended half-way");
}

#[test]
fn a_paid_handler_waits_while_the_keys_of_its_calls_have_no_room() {
    let roomy = Capacities::default();
    for capacities in [Capacities { keys_per_holder: 1, ..roomy }, Capacities { key_outcome_bytes: 8_000, ..roomy }] {
        let mut cluster = town(capacities);
        cluster.event(HOARD, "book_under", json!({ "bank": BANK, "key": "earlier" })).unwrap();
        sell(&mut cluster, "keyed_call");
        assert_eq!((sales(&mut cluster), cluster.field(BANK, "booked")), (json!([1, 0, 0]), json!(1)));
    }
}

#[test]
fn a_paid_handler_outlasts_a_full_line_at_its_callee() {
    for way in ["call", "write"] {
        let mut cluster = town(Capacities { parked_per_object: 1, ..Capacities::default() });
        if way == "call" {
            cluster.call(BANK, Op::Delete).unwrap();
            make(&mut cluster, BANK, true, 0);
        } else {
            cluster.begin_event(BANK, "audit", json!(null));
        }
        cluster.begin_event(HOARD, "sell", json!({ "way": way, "bank": BANK }));
        cluster.run_for(200 * MS);
        sell(&mut cluster, way);
        cluster.run_for(11 * SECOND);
        assert_eq!((sales(&mut cluster), cluster.field(BANK, "booked")), (json!([1, 1, 0]), json!(2)), "{way}");
    }
}

#[test]
fn paid_handlers_calls_do_not_time_out_in_a_line_that_moves_but_do_once_its_server_is_silent() {
    for (way, is_cut_off) in [("toil", false), ("ponder", false), ("relay", false), ("ponder", true)] {
        let mut cluster = town(Capacities::default());
        make(&mut cluster, "lane:broker", false, 0);
        // A step does a bounded amount of work, so this gives the bank a capacity.
        cluster.setup.step_gap = if way == "toil" { 4 * MS } else { cluster.setup.step_gap };
        (0..400).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": way, "bank": BANK })));
        cluster.run_for(2_500 * MS);
        let done = cluster.field(SHOP, "done").as_u64().unwrap();
        assert!((1..400).contains(&done), "{way}: {done} are done, so there is no long line");
        if is_cut_off {
            cluster.hold(|it| matches!(it, PeerMessage::Receipts { .. } | PeerMessage::LettersQueued { .. }));
            cluster.run_for(2_200 * MS);
            assert!(!half_done(&mut cluster, SHOP).is_empty());
        } else {
            cluster.run_for(60 * SECOND);
            assert_eq!(sales(&mut cluster), json!([400, 400, 0]), "{way}");
        }
    }
}

#[test]
fn a_call_that_has_reached_the_head_of_its_line_has_its_time_to_run() {
    for (way, seconds) in [("audit", 20), ("long_audit", 36)] {
        let mut cluster = town(Capacities::default());
        (0..20).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": way, "bank": BANK })));
        cluster.run_for(seconds * SECOND);
        assert_eq!(sales(&mut cluster), json!([20, 20, 0]), "{way}");
    }
}

#[test]
fn a_paid_handlers_call_does_not_time_out_behind_one_that_waits_for_room() {
    let mut cluster = town(Capacities { creator_bytes: 100_000, ..Capacities::default() });
    make(&mut cluster, "books:hoard", false, 0);
    cluster.event("books:hoard", "fill", json!("grow")).unwrap();
    sell(&mut cluster, "enlarge");
    sell(&mut cluster, "ponder");
    cluster.run_for(20 * SECOND);
    assert_eq!(sales(&mut cluster), json!([2, 0, 0]));
    cluster.call("books:hoard", Op::Delete).unwrap();
    cluster.run_for(11 * SECOND);
    assert_eq!(sales(&mut cluster), json!([2, 2, 0]));
}

#[test]
fn calls_that_go_side_by_side_do_not_time_out_behind_each_other() {
    for (at_bank, record) in [("world.sleep(100, { hold = true })", ""), ("", "self.state.load = event.args")] {
        let mut cluster = town(Capacities { creator_bytes: 100_000, ..Capacities::default() });
        let source = format!(
            "return {{
                quote = function(self) {at_bank} self.state.booked += 1 end,
                file = function(self, event) world.call('books:desk2', 'quote') {record} self.state.booked += 1 end,
            }}"
        );
        cluster.deploy("desk", &source).unwrap();
        for id in ["books:desk", "books:desk2"] {
            cluster.call(id, Op::Create(Box::new(made_by("ann", "desk", json!({ "booked": 0 }))))).unwrap();
        }
        cluster.event(BANK, "fill", json!("grow")).unwrap();
        (0..60).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": "file", "bank": "books:desk" })));
        cluster.run_for(10 * SECOND);
        cluster.call(BANK, Op::Delete).unwrap();
        cluster.run_for(20 * SECOND);
        assert_eq!(sales(&mut cluster), json!([60, 60, 0]), "{at_bank}{record}");
    }
}

#[test]
fn a_callee_that_waits_for_room_keeps_its_draw() {
    ["toss", "relayed_toss"].into_iter().for_each(toss_in_a_full_shard);
}

fn toss_in_a_full_shard(way: &str) {
    let mut cluster = town(Capacities { creator_bytes: 100_000, ..Capacities::default() });
    let raffles = Vec::from_iter((0..12).map(|number| format!("fair:raffle{number}")));
    make(&mut cluster, "lane:broker", false, 0);
    raffles.iter().for_each(|id| make(&mut cluster, id, false, 0));
    cluster.event(HOARD, "fill", json!("grow")).unwrap();
    raffles.iter().for_each(|id| _ = cluster.begin_event(SHOP, "sell", json!({ "way": way, "bank": id })));
    cluster.run_for(30 * SECOND);
    // Only a winner needs room, so fresh draws would have made losers of them all.
    let losers = cluster.field(SHOP, "done").as_u64().unwrap();
    assert_eq!(((1..12).contains(&losers), half_done(&mut cluster, SHOP).len()), (true, 0), "{losers}");
}

#[test]
fn a_call_times_out_on_time_though_an_earlier_one_waits_in_another_objects_line() {
    let mut cluster = town(Capacities::default());
    make(&mut cluster, "books:stuck", false, 0);
    (0..20).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": "audit", "bank": BANK })));
    cluster.run_for(SECOND);
    cluster.begin_event(HOARD, "sell", json!({ "way": "endless_audit", "bank": "books:stuck" }));
    cluster.run_for(5 * SECOND);
    assert_eq!(half_done(&mut cluster, HOARD).len(), 1, "it has not timed out");
}

#[test]
fn paid_handlers_calls_do_not_time_out_in_the_line_of_a_lock() {
    let mut cluster = town(Capacities::default());
    (0..10).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": "queue", "bank": BANK })));
    cluster.run_for(6 * SECOND);
    assert_eq!(sales(&mut cluster), json!([10, 10, 0]), "some ended half-way");
}

#[test]
fn a_paid_handler_or_its_callee_outlasts_a_locks_line_that_moves_for_over_half_a_minute() {
    for (way, fails_over) in [("queue", false), ("queue", true), ("queue_here", false), ("queue_here", true)] {
        let mut cluster = town(Capacities::default());
        (0..100).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": way, "bank": BANK })));
        cluster.run_for(33 * SECOND);
        if fails_over {
            cluster.fail_over(if way == "queue" { BANK } else { SHOP });
        }
        cluster.run_for(12 * SECOND);
        assert_eq!(sales(&mut cluster), json!([100, 100, 0]), "{way}, {fails_over}");
    }
}

#[test]
fn a_call_whose_timeout_is_caught_gets_that_on_time_in_a_line_that_moves() {
    let mut cluster = town(Capacities::default());
    (0..400).for_each(|_| _ = cluster.begin_event(SHOP, "sell", json!({ "way": "caught", "bank": BANK })));
    cluster.run_for(2_500 * MS);
    assert!(cluster.field(BANK, "booked") != 400);
    assert_eq!(sales(&mut cluster), json!([400, 400, 0]));
}

#[test]
fn a_long_turn_runs_again_if_a_rival_spoils_its_action_between_two_slices() {
    for way in ["burn", "destroy", "spawn"] {
        let mut spoiled = 0;
        for after_ms in (100..200).step_by(10) {
            let mut cluster = town(Capacities::default());
            make(&mut cluster, "lane:rival", false, 1);
            if way == "burn" {
                cluster.event(SHOP, "mine", json!(null)).unwrap();
            }
            cluster.setup.step_gap = 2 * MS;
            let sale = cluster.begin_event(SHOP, "craft", json!(way));
            cluster.run_for(after_ms * MS);
            let transfer = |give, take| Op::Transfer(Box::new(Transfer { to: SHOP.into(), give, take }));
            match way {
                "burn" => cluster.begin("lane:rival", transfer(Items::NONE, Items::of([("ann/ore", 1)]))),
                "destroy" => cluster.begin("lane:rival", transfer(Items::of([("coins", 1)]), Items::NONE)),
                _ => cluster.begin("fair:anvil", Op::Create(Box::default())),
            };
            spoiled += usize::from(cluster.wait_for_result(sale).unwrap() == false);
        }
        assert!(spoiled > 1, "{way}: {spoiled}");
    }
}

#[test]
fn a_starts_callee_does_not_hold_its_object_for_a_bound_that_cannot_be_met() {
    let mut cluster = town(Capacities::default());
    cluster
        .deploy("opener", "return { _init = function() world.call('books:bank', 'glance', 'fair:shop') end }")
        .unwrap();
    cluster.call("lane:opener", Op::Create(Box::new(made_by("ann", "opener", json!({}))))).unwrap();
    cluster.run_for(90 * SECOND);
    cluster.event(BANK, "book", json!(null)).unwrap();
    assert_eq!(half_done(&mut cluster, BANK).len(), 1);
}

#[test]
fn an_object_that_answers_no_write_leaves_room_for_the_letters_to_its_neighbours() {
    let mut cluster = town(Capacities { queued_messages: 8, ..Capacities::default() });
    make(&mut cluster, "books:stuck", false, 0);
    cluster.begin_event("books:stuck", "audit", json!(600_000));
    (0..10).for_each(|_| _ = cluster.event(HOARD, "tally", json!("books:stuck")).unwrap_err());
    sell(&mut cluster, "write");
    assert_eq!(sales(&mut cluster), json!([1, 1, 0]));
}

#[test]
fn the_keys_that_a_backup_gives_to_open_calls_take_no_room_from_their_creators() {
    let (capacities, random) =
        (Capacities { key_outcome_bytes: 8_000, ..Capacities::default() }, &mut fastrand::Rng::with_seed(1));
    let mut cluster = town(capacities);
    cluster.begin_event(BANK, "audit", json!(null));
    sell(&mut cluster, "call");
    let pages = back_up(&mut cluster, random);
    let mut cluster = Cluster::ready(Setup { capacities, ..Setup::new(4, 1) });
    cluster.restore(&pages, random).unwrap();
    cluster.run_for(5 * SECOND);
    assert_eq!(sales(&mut cluster), json!([1, 1, 0]));
    cluster.event(HOARD, "book_under", json!({ "bank": BANK, "key": "later" })).unwrap();
}

#[test]
fn the_offer_of_a_call_binds_no_later_object_of_its_callers_name() {
    const GUARD: &str = "gate:guard";
    for fault in ["none", "failover", "restore"] {
        for is_replaced in [false, true] {
            let mut cluster = town(Capacities::default());
            make(&mut cluster, GUARD, false, 10);
            cluster.event(GUARD, "order", json!(SHOP)).unwrap();
            if is_replaced {
                let transfer = Transfer { to: BANK.into(), give: Items::of([("coins", 10)]), take: Items::NONE };
                cluster.call(GUARD, Op::Transfer(Box::new(transfer))).unwrap();
                cluster.call(GUARD, Op::Delete).unwrap();
                make(&mut cluster, GUARD, false, 10);
            }
            if fault == "failover" {
                cluster.fail_over(SHOP);
            } else if fault == "restore" {
                let random = &mut fastrand::Rng::with_seed(1);
                let pages = back_up(&mut cluster, random);
                cluster = Cluster::ready(Setup::new(4, 1));
                cluster.restore(&pages, random).unwrap();
            }
            cluster.run_for(10 * SECOND);
            let left = cluster.count(GUARD, "coins");
            assert_eq!(left, if is_replaced { 10 } else { 0 }, "{fault}");
            // A second try under its key is still the same request.
            assert_eq!(cluster.event(GUARD, "order_and_wait", json!(SHOP)).is_ok(), !is_replaced, "{fault}");
        }
    }
}
