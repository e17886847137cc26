//! Handlers that are atomic until their first effect, among rivals and on cold replicas.

use crate::strangers::{code, event};
use crate::world::{World, buy, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, Items, MS, Name, Offer, Packed, Principal, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate, Packet, RequestId, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::{cell::Cell, rc::Rc};

/// A shop on node 1, which is 40 ms from the others, with more apples than it means to sell.
struct Shop {
    cluster: Cluster,
    id: Name,
    prepares: Rc<Cell<usize>>,
}

impl Shop {
    fn new(left: u64) -> Shop {
        let mut cluster = world();
        cluster.deploy("shop", include_str!("shop.luau")).unwrap();
        let id = cluster.id_on(1, "shop");
        let state = json!({ "stock": { "left": left }, "price": 10, "n": 0, "trail": "" });
        cluster.create(&id, Some("shop"), state, &[("apple", 1_000)]).unwrap();
        cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
        cluster.run_for(SECOND);
        let prepares = Rc::new(Cell::new(0));
        let counter = prepares.clone();
        cluster.observe(move |packet| {
            counter.set(counter.get() + messages(packet).filter(|it| matches!(it, PeerMessage::Prepare(_))).count())
        });
        Shop { cluster, id, prepares }
    }

    fn buyers(&mut self, count: usize) -> Vec<Name> {
        (0..count).map(|n| self.cluster.object_on(3, &format!("buyer{n}-"), &[("coins", 10)])).collect()
    }

    fn buy(&mut self, buyer: &str, args: Json) -> RequestId {
        self.offer(buyer, "buy", args)
    }

    fn offer(&mut self, buyer: &str, name: &str, args: Json) -> RequestId {
        let Op::Event { args, avatar, offer, .. } = buy(buyer, args) else { unreachable!() };
        self.cluster.begin(&self.id, Op::Event { name: name.into(), args, avatar, offer })
    }

    fn state(&mut self) -> Json {
        self.cluster.state_for_another(&self.id)
    }

    fn set(&mut self, fields: Json) {
        self.cluster.begin(&self.id, Op::Write(Write { set: Packed::from_json(&fields), ..Write::default() }));
    }

    fn logged(&self) -> Vec<String> {
        self.cluster.logs.iter().filter(|line| line.object == self.id).map(|line| line.text.clone()).collect()
    }
}

fn messages(packet: &Packet) -> impl Iterator<Item = PeerMessage> {
    packet.is_between_nodes().then(|| packet.messages()).into_iter().flatten()
}

fn is_fetched(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Fetched { .. })
}

#[test]
fn rivals_buy_exactly_the_stock_with_one_vote_each() {
    for how in ["", "after a sleep", "after a count", "after a fresh count", "beside a read"].map(Json::from) {
        let mut shop = Shop::new(3);
        let buyers = shop.buyers(12);
        // A replica that is subscribed shows the purchase's own hold.
        let reader = shop.cluster.object_on(1, "reader", &[]);
        buyers.iter().take(4).for_each(|buyer| shop.cluster.warm(&reader, buyer));
        let began = shop.cluster.now();
        let sent: Vec<_> = buyers.iter().map(|buyer| shop.buy(buyer, how.clone())).collect();
        let mut results: Vec<_> =
            sent.iter().map(|it| shop.cluster.wait_for_result(*it).unwrap().to_string()).collect();
        results.sort();
        assert_eq!(results, [&["\"sold out\""; 9][..], &["1", "2", "3"]].concat(), "{how}");
        assert!(shop.cluster.now() - began < 300 * MS && shop.prepares.get() <= 12, "{how}");
        assert_eq!(shop.logged().len(), 12, "only the run that counts prints");
        let apples: u64 = buyers.iter().map(|buyer| shop.cluster.count(buyer, "apple")).sum();
        assert_eq!((apples, shop.cluster.count(&shop.id, "coins"), &shop.state()["stock"]["left"]), (3, 30, &json!(0)));
    }
}

#[test]
fn a_check_of_the_objects_own_items_is_as_safe_as_one_of_its_state() {
    let mut shop = Shop::new(0);
    let buyers = shop.buyers(8);
    let sent: Vec<_> = buyers.iter().map(|buyer| shop.offer(buyer, "buy_for_the_till", json!(null))).collect();
    assert!(sent.into_iter().all(|request| shop.cluster.wait(request).is_ok()));
    assert_eq!(shop.cluster.count(&shop.id, "coins"), 30);
}

#[test]
fn a_second_run_gives_each_read_its_own_timeout() {
    let mut shop = Shop::new(0);
    let other = shop.buyers(1).remove(0);
    assert_eq!(shop.cluster.event(&shop.id, "read_twice", json!(other)), Ok(json!([true, false, true])));
}

#[test]
fn a_second_run_that_makes_another_trade_drops_the_first() {
    let mut shop = Shop::new(1);
    let buyer = shop.buyers(1).remove(0);
    let purchase = shop.buy(&buyer, json!(null));
    shop.set(json!({ "price": 7 }));
    assert_eq!(shop.cluster.wait_for_result(purchase), Ok(json!(1)));
    assert_eq!((shop.cluster.count(&buyer, "coins"), shop.cluster.count(&shop.id, "coins")), (3, 7));
}

#[test]
fn a_first_trade_commits_with_its_record_or_not_at_all() {
    let mut shop = Shop::new(1);
    let buyer = shop.buyers(1).remove(0);
    let purchase = shop.buy(&buyer, json!("and fail"));
    assert_eq!(code(shop.cluster.wait(purchase)), Some(Code::ScriptError));
    assert_eq!((shop.cluster.count(&buyer, "coins"), &shop.state()["stock"]["left"]), (10, &json!(1)));

    let pickup = shop.cluster.id_on(1, "pickup");
    shop.cluster.create(&pickup, Some("shop"), json!({}), &[("apple", 1)]).unwrap();
    shop.cluster
        .call(&pickup, lanternfall_sim::cluster::event_op("buy_last", json!(null), Some(&buyer), None))
        .unwrap();
    assert_eq!((shop.cluster.count(&buyer, "apple"), shop.cluster.get(&pickup).is_err()), (1, true));
}

#[test]
fn a_refused_destroy_counts_its_own_trade_as_done() {
    for (apples, reason) in [(1, "part of a trade"), (2, "still holds items")] {
        let mut shop = Shop::new(1);
        let [payer, buyer] = shop.buyers(2).try_into().unwrap();
        let pickup = shop.cluster.id_on(1, "pickup");
        shop.cluster.create(&pickup, Some("shop"), json!({}), &[("apple", apples)]).unwrap();
        shop.cluster.hold(|message| matches!(message, PeerMessage::Prepare(it) if !it.debit.is_empty()));
        let offer = Offer::new(Items::of([("coins", 10)]), Items::NONE);
        shop.cluster.begin(&pickup, event_op("collect", json!(null), Some(&payer), Some(offer)));
        shop.cluster.await_held();
        let error = shop.cluster.call(&pickup, event_op("buy_last", json!(null), Some(&buyer), None)).unwrap_err();
        assert!(error.code == Code::Conflict && error.message.contains(reason), "{error}");
    }
}

/// Changes the price every 20 ms, until the purchase is answered. Returns the slowest change's time.
fn flip_prices_during(shop: &mut Shop, purchase: RequestId) -> u64 {
    let (mut flips, mut slowest) = (Vec::new(), 0);
    while shop.cluster.outcome(purchase).is_none() {
        flips.push((shop.cluster.now(), shop.cluster.begin_event(&shop.id, "flip_price", json!(null))));
        shop.cluster.run_for(20 * MS);
        flips.retain(|(_, flip)| shop.cluster.outcome(*flip).is_none_or(|outcome| outcome.clone().map(drop) != Ok(())));
        slowest = flips.iter().fold(slowest, |slowest, (sent, _)| slowest.max(shop.cluster.now() - sent));
    }
    slowest
}

#[test]
fn a_draft_takes_the_gate_at_its_second_setback() {
    let mut shop = Shop::new(1);
    let buyer = shop.buyers(1).remove(0);
    let purchase = shop.buy(&buyer, json!(null));
    flip_prices_during(&mut shop, purchase);
    assert_eq!((shop.cluster.wait_for_result(purchase), shop.prepares.get()), (Ok(json!(1)), 3));
}

/// The purchase's third vote, for which it holds the gate, never comes.
fn with_a_silent_buyer() -> (Shop, RequestId) {
    let mut shop = Shop::new(1);
    let (buyer, prepares) = (shop.buyers(1).remove(0), shop.prepares.clone());
    shop.cluster.steer(move |message| match message {
        PeerMessage::Vote { .. } if prepares.get() >= 3 => Fate::Drop,
        _ => Fate::Pass,
    });
    let purchase = shop.buy(&buyer, json!(null));
    (shop, purchase)
}

#[test]
fn a_draft_that_waits_for_a_silent_server_does_not_keep_the_gate() {
    let (mut shop, purchase) = with_a_silent_buyer();
    let slowest = flip_prices_during(&mut shop, purchase);
    assert_eq!(code(shop.cluster.wait(purchase)), Some(Code::Timeout));
    assert!((100 * MS..250 * MS).contains(&slowest), "{slowest}");
    shop.cluster.event(&shop.id, "flip_price", json!(null)).unwrap();
}

#[test]
fn a_draft_with_the_gate_keeps_out_plain_writes_that_clash_and_lets_others_pass() {
    let (mut shop, purchase) = with_a_silent_buyer();
    let mut prices = (1..10).cycle().take(100);
    while shop.prepares.get() < 3 {
        shop.set(json!({ "price": prices.next().expect("the purchase runs again") }));
        shop.cluster.run_for(10 * MS);
    }
    let [writer, other] = [(); 2].map(|()| shop.cluster.add_client(Principal::operator(), false));
    let write = Op::Write(Write { set: Packed::from_json(&json!({ "price": 10 })), ..Write::default() });
    let write = shop.cluster.submit(writer, Call::new(shop.id.clone(), write));
    let note = shop.cluster.submit(other, Call::new(shop.id.clone(), event("note", json!("passed"))));
    shop.cluster.wait(note).unwrap();
    shop.cluster.run_for(80 * MS);
    assert!(shop.cluster.outcome(write).is_none());
    shop.cluster.wait(write).unwrap();
    assert!(shop.cluster.outcome(purchase).is_none());
    assert_eq!(shop.state()["price"], 10);
}

#[test]
fn a_second_run_keeps_its_dice() {
    let mut shop = Shop::new(1);
    let (region, fetched) = (shop.cluster.id_on(3, "far"), Rc::new(std::cell::RefCell::new(Vec::new())));
    let ids = fetched.clone();
    shop.cluster.observe(move |packet| {
        let fetches =
            messages(packet).filter_map(|it| if let PeerMessage::Fetch(fetch) = it { Some(fetch) } else { None });
        ids.borrow_mut().extend(fetches.map(|fetch| fetch.id.rsplit_once('-').map(|(roll, _)| roll.to_owned())));
    });
    let roll = shop.cluster.begin_event(&shop.id, "roll", json!(region));
    shop.set(json!({ "price": 7 }));
    assert_eq!(code(shop.cluster.wait(roll)), Some(Code::NotFound));
    let fetched = fetched.borrow();
    assert!(fetched.len() == 2 && fetched[0].is_some() && fetched[0] == fetched[1], "{fetched:?}");
}

#[test]
fn a_handler_does_the_same_on_a_cold_replica_and_a_warm_one() {
    for (is_warm, fails) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut shop = Shop::new(1);
        let (other, before) = (shop.buyers(1).remove(0), shop.state());
        if is_warm {
            let reader = shop.cluster.object_on(1, "reader", &[]);
            shop.cluster.warm(&reader, &other);
        }
        shop.cluster.hold(is_fetched);
        let guard = shop.cluster.begin_event(&shop.id, "guard", json!({ "id": other, "fails": fails }));
        if !is_warm {
            shop.cluster.await_held();
            assert_eq!(shop.state(), before, "its changes are private while it waits");
        }
        shop.cluster.let_go();
        let (outcome, state) = (shop.cluster.wait_for_result(guard).map_err(|error| error.code), shop.state());
        if fails {
            assert_eq!((outcome, state), (Err(Code::ScriptError), before));
        } else {
            assert_eq!((outcome, &state["stock"]["seen"]), (Ok(json!([0, true])), &json!(0)));
            assert_eq!(state["trail"], "rang sent ");
        }
    }
}

#[test]
fn cold_reads_side_by_side_are_like_warm_ones() {
    // The tighter bound is past for one view by the time that the other has come.
    for max_age_ms in [250, 110] {
        let mut shop = Shop::new(1);
        let ids = [(3, "slow"), (4, "quick")].map(|(node, name)| shop.cluster.object_on(node, name, &[]));
        ids.iter().for_each(|id| shop.cluster.set_n(id, 5));
        shop.cluster.network.slow(&[1], &[3], 40 * MS);
        shop.cluster.event(&shop.id, "sum", json!({ "ids": ids, "opts": { "max_age_ms": max_age_ms } })).unwrap();
        let state = shop.state();
        assert_eq!((&state["n"], &state["trail"]), (&json!(10), &json!("12")));
    }
}

#[test]
fn a_handler_with_changes_keeps_its_place_before_later_ones_of_its_avatar_or_sender() {
    for is_relayed in [false, true] {
        let mut shop = Shop::new(1);
        let other = shop.buyers(1).remove(0);
        shop.cluster.hold(is_fetched);
        if is_relayed {
            shop.cluster.begin_event(&shop.id, "relay", json!({ "to": shop.id, "read": other }));
        } else {
            shop.cluster.begin(&shop.id, event_op("note_and_read", json!(other), Some("ada"), None));
            shop.cluster.begin(&shop.id, event_op("note", json!("second"), Some("ada"), None));
        }
        shop.cluster.await_held();
        shop.cluster.call_as_another(&shop.id, event("note", json!("bystander"))).unwrap();
        assert_eq!(shop.state()["trail"], "bystander ");
        shop.cluster.let_go();
        assert_eq!(shop.state()["trail"], "first second ");
    }
}

#[test]
fn a_send_whose_handler_is_paused_survives_a_crash() {
    let mut shop = Shop::new(1);
    let other = shop.buyers(1).remove(0);
    shop.cluster.hold(is_fetched);
    shop.cluster.event(&shop.id, "relay", json!({ "to": shop.id, "read": other })).unwrap();
    shop.cluster.run_for(200 * MS);
    shop.cluster.crash(1, Crash::PowerLoss);
    shop.cluster.let_go();
    shop.cluster.run_for(2 * SECOND);
    assert_eq!(shop.state()["trail"], "first second ");
}

#[test]
fn after_an_effect_even_a_warm_read_ends_the_turn() {
    let mut shop = Shop::new(1);
    let other = shop.buyers(1).remove(0);
    let error = shop.cluster.event(&shop.id, "write_and_read", json!(other)).unwrap_err();
    assert!(error.code == Code::Partial && error.message.ends_with("stale: too late"), "{error}");
    assert_eq!((&shop.state()["n"], shop.cluster.field(&other, "n")), (&json!(1), json!(1)));
}

#[test]
fn an_update_inside_a_table_is_never_lost() {
    for (has_effect, outcomes, ada) in [(false, [None; 3], 2), (true, [None, Some(Code::Conflict), None], 1)] {
        let mut shop = Shop::new(1);
        let score = |name| json!({ "name": name, "has_effect": has_effect });
        let sent = ["ada", "ada", "bo"].map(|name| shop.cluster.begin_event(&shop.id, "score", score(name)));
        assert_eq!(sent.map(|request| code(shop.cluster.wait(request))), outcomes);
        assert_eq!(shop.state()["stock"], json!({ "left": 1, "ada": ada, "bo": 1 }));
    }
}

#[test]
fn a_second_run_gets_views_with_true_ages() {
    let (fresh, lax) = (json!({ "fresh": true }), json!({ "max_age_ms": 2000 }));
    for (opts, is_first, n) in [(fresh.clone(), true, 0), (fresh, false, 1), (lax, false, 0), (json!({}), false, 1)] {
        let mut shop = Shop::new(1);
        let [buyer, other] = <[Name; 2]>::try_from(shop.buyers(2)).unwrap();
        shop.cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
        let request = shop.offer(&buyer, "age", json!({ "id": other, "opts": opts, "is_first": is_first }));
        shop.cluster.await_held();
        shop.cluster.set_n(&other, 1);
        let changed_ms = shop.cluster.unix_ms();
        shop.set(json!({ "price": 7 }));
        shop.cluster.run_for(500 * MS);
        shop.cluster.let_go();
        let result = shop.cluster.wait_for_result(request).unwrap();
        assert_eq!((&result["price"], &result["n"]), (&json!(7), &json!(n)), "{opts}");
        let is_true =
            if n == 0 { result["as_of"].as_u64() < Some(changed_ms) } else { result["age_ms"].as_u64() <= Some(250) };
        assert!(is_true, "{opts}: {result}");
    }
}

#[test]
fn a_fresh_read_after_the_first_trade_is_never_an_earlier_runs() {
    let mut shop = Shop::new(1);
    let [buyer, other] = <[Name; 2]>::try_from(shop.buyers(2)).unwrap();
    shop.cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    let request = shop.offer(&buyer, "look_after", json!(other));
    shop.cluster.await_held();
    shop.set(json!({ "price": 7 }));
    shop.cluster.set_n(&other, 1);
    shop.cluster.let_go();
    assert_eq!(shop.cluster.wait_for_result(request), Ok(json!(1)));
}

#[test]
fn a_watchs_handler_that_runs_again_gets_the_newest_view() {
    for handler in ["_fade", "_copy"] {
        let mut shop = Shop::new(1);
        let [performer, gauge] = <[Name; 2]>::try_from(shop.buyers(2)).unwrap();
        shop.cluster.event(&shop.id, "follow", json!({ "id": performer, "handler": handler, "gauge": gauge })).unwrap();
        shop.cluster.run_for(500 * MS);
        shop.cluster.steer(move |message| match message {
            PeerMessage::Fetch(fetch) if fetch.id == gauge => Fate::Hold,
            _ => Fate::Pass,
        });
        for n in [1, 2] {
            shop.cluster.set_n(&performer, n);
            shop.cluster.run_for(200 * MS);
        }
        shop.cluster.let_go();
        shop.cluster.run_for(4 * SECOND);
        assert_eq!(shop.state()["n"], 2, "{handler}");
        assert!(shop.logged().is_sorted(), "{:?}", shop.logged());
    }
}

#[test]
fn a_timer_that_is_put_off_while_its_handler_is_paused_does_not_fire() {
    for (ms, trail) in [(json!(null), ""), (json!(5000), ""), (json!(100), "rang ")] {
        let mut shop = Shop::new(1);
        let other = shop.buyers(1).remove(0);
        shop.cluster.hold(is_fetched);
        shop.cluster.event(&shop.id, "arm", json!({ "ms": 0, "read": other })).unwrap();
        shop.cluster.await_held();
        shop.cluster.event(&shop.id, "arm", json!({ "ms": ms, "read": other })).unwrap();
        shop.cluster.let_go();
        assert_eq!(shop.state()["trail"], trail, "{ms}");
    }
}

#[test]
fn a_timer_that_is_always_set_again_while_its_handler_waits_still_fires() {
    let mut shop = Shop::new(1);
    let other = shop.buyers(1).remove(0);
    for _ in 0..30 {
        shop.cluster.begin_event(&shop.id, "arm", json!({ "ms": 0, "read": other }));
        shop.cluster.run_for(10 * MS);
    }
    assert_ne!(shop.state()["trail"], "");
}
