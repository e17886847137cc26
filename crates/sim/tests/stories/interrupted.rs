//! A suspended handler ends alike if it is left alone, if its owner fails, and if its world is restored.

use crate::restore::restored;
use crate::world::World;
use lanternfall_client::Call;
use lanternfall_model::deliveries::{FailedOp, Failures};
use lanternfall_model::presence::Placing;
use lanternfall_model::protocol::{Key, Op, Reply, Write};
use lanternfall_model::{Code, MS, OPERATOR, Packed, Principal, SECOND, script_object_id};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, RequestId, Setup, event_op};
use serde_json::{Value as Json, json};

const SCRIPT: &str = include_str!("interrupted.luau");
pub const DESK: &str = "town:desk";
pub const OFFICE: &str = "city:office";

pub fn world() -> Cluster {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    cluster.deploy("desk", SCRIPT).unwrap();
    for id in [DESK, OFFICE, "ada"] {
        cluster.create(id, Some("desk"), json!({ "n": 0 }), &[]).unwrap();
    }
    cluster.run_for(SECOND);
    cluster
}

/// Interrupts the world in each way between `before` and `after`.
fn whatever_happens(before: impl Fn(&mut Cluster), after: impl Fn(&mut Cluster)) {
    for interruption in ["nothing", "a failover", "a restore"] {
        println!("with {interruption}");
        let mut cluster = world();
        before(&mut cluster);
        cluster.run_for(200 * MS);
        match interruption {
            "a failover" => {
                (1..=5).for_each(|node| cluster.crash(node, Crash::Kill));
                (1..=5).for_each(|node| cluster.start(node));
            }
            "a restore" => cluster = restored(&mut cluster),
            _ => {}
        }
        after(&mut cluster);
    }
}

fn event(id: &str, name: &str, args: Json) -> Call {
    Call::new(id, event_op(name, args, None, None)).key(Key::Caller(name.into())).timeout_ms(30_000)
}

/// Has a new client ask, which waits behind no one's request.
fn begin(cluster: &mut Cluster, call: Call) -> RequestId {
    let client = cluster.add_client(Principal::operator(), false);
    let request = cluster.submit(client, call);
    cluster.run_for(100 * MS);
    request
}

pub fn place(cluster: &mut Cluster, region: &str) -> u64 {
    let placing = Placing { region: Some(region.into()), from: None };
    let Ok(Reply::Stay(Some(stay))) = cluster.call("ada", Op::Place(Box::new(placing))) else { panic!("no stay") };
    stay.number
}

pub fn failures(cluster: &mut Cluster, id: &str) -> Failures {
    let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { panic!("{id} has no list") };
    *list
}

#[test]
fn a_waiter_for_a_lock_has_no_effect_once_its_stay_has_ended() {
    let before = |cluster: &mut Cluster| {
        let stay = place(cluster, "north");
        begin(cluster, event("ada", "occupy", Json::Null));
        begin(cluster, event("ada", "visit", Json::Null).stay(Some(stay)));
        place(cluster, "south");
    };
    whatever_happens(before, |cluster| {
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.field("ada", "n"), 0);
    });
}

#[test]
fn a_waiter_for_a_lock_is_dropped_at_its_deadline() {
    let before = |cluster: &mut Cluster| {
        begin(cluster, event(DESK, "occupy", Json::Null));
        begin(cluster, event(DESK, "visit", Json::Null).timeout_ms(3_000));
    };
    whatever_happens(before, |cluster| {
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.field(DESK, "n"), 0);
        let again = begin(cluster, event(DESK, "visit", Json::Null));
        cluster.wait(again).unwrap();
        assert_eq!(cluster.field(DESK, "n"), 1, "its key is free");
    });
}

#[test]
fn a_key_does_not_keep_the_refusal_of_a_starts_call() {
    let before = |cluster: &mut Cluster| {
        cluster.create("town:stall", Some("desk"), json!({ "office": OFFICE }), &[]).unwrap();
    };
    whatever_happens(before, |cluster| {
        cluster.run_for(10 * SECOND);
        let set = Packed::from_json(&json!({ "is_open": true }));
        cluster.call(OFFICE, Op::Write(Write { set, ..Write::default() })).unwrap();
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.field("town:stall", "permit"), 7);
    });
}

#[test]
fn a_timer_that_sleeps_keeps_its_count_of_tries() {
    let tries = |cluster: &mut Cluster| {
        cluster.run_for(20 * MS);
        failures(cluster, DESK).retrying.first().map(|it| it.tries)
    };
    let before = |cluster: &mut Cluster| {
        cluster.event(DESK, "wind_up", Json::Null).unwrap();
        assert!((0..2_000).any(|_| tries(cluster) == Some(3)) && (0..2_000).any(|_| tries(cluster).is_none()));
    };
    whatever_happens(before, |cluster| assert_eq!((0..2_000).find_map(|_| tries(cluster)), Some(4)));
}

#[test]
fn a_call_that_does_not_hold_lets_others_in_once_the_one_beside_it_has_ended() {
    whatever_happens(
        |cluster| _ = begin(cluster, event(DESK, "call_twice", json!(OFFICE))),
        |cluster| {
            cluster.run_for(10 * SECOND);
            let poke = begin(cluster, event(DESK, "poke", Json::Null).timeout_ms(2_000));
            cluster.wait(poke).unwrap();
        },
    );
}

#[test]
fn a_handler_that_has_outlived_its_object_answers_under_its_key() {
    for is_made_anew in [false, true] {
        let before = |cluster: &mut Cluster| {
            begin(cluster, event(DESK, "redeem", json!(OFFICE)));
            assert_eq!(cluster.get(DESK).unwrap_err().code, Code::NotFound);
            if is_made_anew {
                cluster.create(DESK, None, json!({}), &[]).unwrap();
            }
        };
        whatever_happens(before, |cluster| {
            let resent = begin(cluster, event(DESK, "redeem", json!(OFFICE)));
            assert_eq!(cluster.wait_for_result(resent), Ok(json!("done")));
            assert_eq!(cluster.field(OFFICE, "n"), 1);
        });
    }
}

#[test]
fn a_handler_that_fails_for_want_of_its_object_says_that_it_had_an_effect() {
    let before = |cluster: &mut Cluster| {
        begin(cluster, event(DESK, "outlast", json!(OFFICE)));
        cluster.call(DESK, Op::Delete).unwrap();
    };
    whatever_happens(before, |cluster| {
        let resent = begin(cluster, event(DESK, "outlast", json!(OFFICE)));
        let error = cluster.wait(resent).unwrap_err();
        assert_eq!((error.code, error.had_effect), (Code::NotFound, true));
    });
}

#[test]
fn a_handler_does_not_pass_for_the_script_that_its_object_has_been_given_since() {
    const TILL: &str = "return { state_version = 2, _upgrade = function(self) self.state.cents = 0 end,
        cents = function(self) return self.state.cents end }";
    let before = |cluster: &mut Cluster| {
        cluster.deploy("till", TILL).unwrap();
        begin(cluster, event(DESK, "open_branch", Json::Null));
        cluster.call(DESK, Op::SetScript { script: "till".into(), init: false }).unwrap();
    };
    whatever_happens(before, |cluster| {
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.event("town:branch", "cents", Json::Null), Ok(json!(500)));
    });
}

#[test]
fn a_stored_sleeper_that_has_started_again_does_not_sleep_again_under_a_new_owner() {
    start_again_and_fail_over("");
}

#[test]
fn nor_does_one_that_has_slept_under_a_lock() {
    start_again_and_fail_over("world.lock('well')");
}

fn start_again_and_fail_over(before_sleep: &str) {
    const FARM: &str = "return { water = function(self) self.state.water += 1 end, grow = function(self, event)
        local water = self.state.water
        BEFORE_SLEEP
        world.sleep(20000)
        self.state.water = water - 1
        self.state.price = world.read(event.args, { fresh = true, timeout_ms = 20000 }).state.n
    end }";
    let cluster = &mut Cluster::ready(Setup::new(5, 1));
    // A deploy would refuse it, and so would its first turn if its tables lasted one turn.
    let source = FARM.replace("BEFORE_SLEEP", before_sleep) + "\0keeps tables";
    let deploy = Op::RestoreScript { source, is_unversioned: false };
    cluster.call(&script_object_id(OPERATOR, "farm"), deploy).unwrap();
    let (farm, market) = (cluster.id_on(1, "farm"), cluster.id_on(5, "market"));
    cluster.create(&farm, Some("farm"), json!({ "water": 5 }), &[]).unwrap();
    cluster.create(&market, None, json!({ "n": 3 }), &[]).unwrap();
    begin(cluster, event(&farm, "grow", json!(market)));
    begin(cluster, event(&farm, "water", Json::Null));
    cluster.run_for(19 * SECOND);
    cluster.intercept(move |packet| {
        let is_read =
            packet.peer_message().is_some() && memchr::memmem::find(&packet.frame, market.as_bytes()).is_some();
        if is_read && packet.to == 5.into() { Fate::Hold } else { Fate::Pass }
    });
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.state_for_another(&farm), json!({ "water": 6 }));
    cluster.crash(1, Crash::Kill);
    cluster.let_go();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.state_for_another(&farm), json!({ "water": 5, "price": 3 }), "it sleeps again");
}
