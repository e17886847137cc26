//! A steady load that goes on through a fault, and must be served again once that is over.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{Code, Items, MS, Micros, Name, Offer, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, RequestId, event_op};
use serde_json::json;

const STALL: &str = "
    local function look(event, times) for _ = 1, times do world.read(event.avatar, { fresh = true }) end end
    local function pay(event) world.trade({ with = event.avatar, take = { coins = 1 }, give = { apple = 1 } }) end
    return {
        buy = function(_, event) world.trade({ with = event.avatar, take = { coins = 1 }, give = { apple = 1 } }) end,
        browse = function(_, event) look(event, 1); pay(event) end,
        count = function(_, event) world.count(event.avatar, 'coins', { fresh = true }); pay(event) end,
        wave = function() end,
        look = function(_, event) look(event, 1) end,
        stare = function(_, event) look(event, 3) end,
        chat = function(_, event) look(event, 14) end,
    }";
const STOCK: u64 = 1_000_000;

/// One avatar at one stall.
struct Shop {
    cluster: Cluster,
    stall: Name,
    ada: Name,
}

impl Shop {
    fn new(round_trip: Micros) -> Shop {
        let mut cluster = world();
        cluster.deploy("stall", STALL).unwrap();
        let (stall, ada) = (cluster.id_on(1, "stall"), cluster.object_on(3, "ada", &[("coins", STOCK)]));
        cluster.create(&stall, Some("stall"), json!({}), &[("apple", STOCK)]).unwrap();
        (1..5).for_each(|node| cluster.network.slow(&[node], &Vec::from_iter(node + 1..=5), round_trip / 2));
        Shop { cluster, stall, ada }
    }

    fn send(&mut self, event: &str) -> RequestId {
        let offer = Offer::new(Items::of([("coins", 1)]), Items::of([("apple", 1)]));
        let op = event_op(event, json!(null), Some(&self.ada), Some(offer));
        self.cluster.submit(0, Call::new(self.stall.clone(), op).timeout_ms(2_000))
    }

    /// Sends the events in turn, `hz` a second.
    fn load(&mut self, events: &[&str], hz: u64, span: Micros) -> Vec<RequestId> {
        let mut send = |event: &&str| {
            self.cluster.run_for(SECOND / hz);
            self.send(event)
        };
        events.iter().cycle().take((span * hz / SECOND) as usize).map(&mut send).collect()
    }

    fn outcomes(&mut self, requests: Vec<RequestId>) -> Vec<Outcome> {
        requests.into_iter().map(|request| self.cluster.wait(request)).collect()
    }
}

#[test]
fn an_avatars_events_are_served_again_after_a_fault_while_their_load_goes_on() {
    for (events, hz) in [(&["buy"][..], 25), (&["buy"], 200), (&["look"], 100), (&["buy", "wave"], 100)] {
        for fault in ["a slow event", "the avatar's failover", "the stall's failover"] {
            let mut shop = Shop::new(40 * MS);
            shop.load(events, hz, SECOND);
            match fault {
                "a slow event" => _ = shop.send("chat"),
                "the avatar's failover" => shop.cluster.crash(3, Crash::PowerLoss),
                _ => shop.cluster.crash(1, Crash::PowerLoss),
            }
            shop.load(events, hz, 5 * SECOND);
            let last = shop.load(events, hz, SECOND);
            shop.load(events, hz, 500 * MS);
            let unserved = last.iter().filter(|it| !matches!(shop.cluster.outcome(**it), Some(Ok(_)))).count();
            assert_eq!(unserved, 0, "{events:?} at {hz} a second, after {fault}");
            shop.cluster.run_for(3 * SECOND);
            let Shop { mut cluster, ada, .. } = shop;
            assert_eq!(cluster.count(&ada, "coins") + cluster.count(&ada, "apple"), STOCK);
        }
    }
}

/// Each load is slower in a standing line than from a fresh start, so the line has to drain.
#[test]
fn a_load_of_unequal_events_that_was_served_in_full_is_so_again_after_a_fault() {
    let mut served_before = 0;
    for events in [&["browse", "buy"][..], &["count"], &["count", "buy"], &["stare", "buy", "wave"]] {
        for hz in [6, 10, 16, 25] {
            let unserved = |fault: fn(&mut Shop)| {
                let mut shop = Shop::new(40 * MS);
                shop.load(events, hz, SECOND);
                fault(&mut shop);
                shop.load(events, hz, 8 * SECOND);
                let last = shop.load(events, hz, 3 * SECOND);
                shop.load(events, hz, 2 * SECOND);
                shop.outcomes(last).iter().filter(|outcome| outcome.is_err()).count()
            };
            if unserved(|_| {}) == 0 {
                served_before += 1;
                let after =
                    [|it: &mut Shop| _ = it.send("chat"), |it: &mut Shop| it.cluster.crash(3, Crash::PowerLoss)];
                assert_eq!(after.map(unserved), [0, 0], "{events:?} at {hz} a second");
            }
        }
    }
    assert!(served_before >= 7, "{served_before}");
}

#[test]
fn an_avatars_events_that_keep_passing_each_other_are_served_or_refused_and_do_not_all_time_out() {
    for round_trip_ms in [20, 40, 60, 80] {
        let (mut shop, events) = (Shop::new(round_trip_ms * MS), ["stare", "look", "look"]);
        shop.load(&events, 100, 6 * SECOND);
        let last = shop.load(&events, 100, 2 * SECOND);
        shop.load(&events, 100, 2 * SECOND);
        let codes = Vec::from_iter(shop.outcomes(last).into_iter().map(|outcome| outcome.err().map(|it| it.code)));
        let count = |code| codes.iter().filter(|it| **it == code).count();
        let (served, refused) = (count(None), count(Some(Code::Overloaded)));
        assert_eq!(served + refused, codes.len(), "{served} served at {round_trip_ms} ms");
        assert!(served as u64 >= 800 / round_trip_ms, "{served} served at {round_trip_ms} ms");
    }
}

#[test]
fn a_line_that_has_refused_one_hasty_event_still_serves_those_that_have_time() {
    let mut shop = Shop::new(40 * MS);
    let send = |shop: &mut Shop, event: &str, timeout_ms| {
        shop.cluster.run_for(10 * MS);
        let op = event_op(event, json!(null), Some(&shop.ada), None);
        shop.cluster.submit(0, Call::new(shop.stall.clone(), op).timeout_ms(timeout_ms))
    };
    let mut patient = Vec::from_iter(["stare", "look"].repeat(25).into_iter().map(|it| send(&mut shop, it, 30_000)));
    let hasty = send(&mut shop, "wave", 100);
    patient.extend((0..5).map(|_| send(&mut shop, "wave", 30_000)));
    assert_eq!(shop.cluster.wait(hasty).unwrap_err().code, Code::Overloaded);
    assert_eq!(shop.outcomes(patient).into_iter().find_map(Result::err), None);
}

#[test]
fn a_lane_whose_events_end_in_order_refuses_none_however_little_time_they_have() {
    let mut shop = Shop::new(40 * MS);
    let send = |_| {
        shop.cluster.run_for(2 * MS);
        let offer = Offer::new(Items::of([("coins", 1)]), Items::of([("apple", 1)]));
        let op = event_op("buy", json!(null), Some(&shop.ada), Some(offer));
        shop.cluster.submit(0, Call::new(shop.stall.clone(), op).timeout_ms(250))
    };
    let sent = Vec::from_iter((0..500).map(send));
    assert_eq!(shop.outcomes(sent).into_iter().find_map(Result::err), None);
}

#[test]
fn a_buyer_who_browses_and_buys_is_served_after_a_failover_whenever_the_load_began() {
    let unserved = |phase: u64| {
        let (mut shop, events) = (Shop::new(40 * MS), ["browse", "buy"]);
        shop.cluster.run_for(phase * 7 * MS);
        shop.load(&events, 25, SECOND);
        shop.cluster.crash(3, Crash::PowerLoss);
        shop.load(&events, 25, 8 * SECOND);
        let last = shop.load(&events, 25, 3 * SECOND);
        shop.load(&events, 25, 2 * SECOND);
        shop.outcomes(last).iter().filter(|outcome| outcome.is_err()).count()
    };
    assert_eq!(Vec::from_iter((0..8).map(unserved)), [0; 8]);
}
