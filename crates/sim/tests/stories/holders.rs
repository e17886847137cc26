//! An object's handlers act as if they ran one at a time, though they call, write, read and trade meanwhile.

use crate::restore::{back_up, restore};
use crate::strangers::{code, event};
use crate::world::{World, buy, world};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Key, Op, Supply, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, NodeId, Offer, Packed, Principal, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate, RequestId, event_op};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

/// A shop on node 1, which is 40 ms from the others, and the object that it calls, on the one node that cannot succeed it.
struct Shop {
    cluster: Cluster,
    id: Name,
    far: Name,
}

fn object(cluster: &mut Cluster, node: NodeId, name: &str, far: &str, items: &[(&str, u64)]) -> Name {
    let id = cluster.id_on(node, name);
    let state = json!({ "far": far, "left": 3, "price": 1, "n": 0, "gold": 100 });
    cluster.create(&id, Some("shop"), state, items).unwrap();
    assert!(cluster.poll_until(5 * SECOND, |cluster| cluster.owner_of(&id) == Some(node)));
    id
}

impl Shop {
    fn new(items: &[(&str, u64)]) -> Shop {
        let mut cluster = world();
        cluster.deploy("shop", include_str!("holders.luau")).unwrap();
        let far = object(&mut cluster, 5, "far", "", &[]);
        let id = object(&mut cluster, 1, "shop", &far, items);
        cluster.network.slow(&[1], &[2, 3, 4, 5], 20 * MS);
        cluster.run_for(SECOND);
        Shop { cluster, id, far }
    }

    /// Each has a client of its own, so that only the gate orders them.
    fn begin(&mut self, op: Op) -> RequestId {
        let client = self.cluster.add_client(Principal::operator(), false);
        self.cluster.submit(client, Call::new(self.id.clone(), op).timeout_ms(20_000))
    }

    fn crowd(&mut self, name: &str, args: impl IntoIterator<Item = Json>) -> Vec<RequestId> {
        args.into_iter().map(|args| self.begin(event(name, args))).collect()
    }

    fn results(&mut self, sent: Vec<RequestId>) -> Vec<Json> {
        sent.into_iter().map(|request| self.cluster.wait_for_result(request).unwrap()).collect()
    }

    fn buyer(&mut self, n: usize) -> Name {
        self.cluster.object_on(3, &format!("buyer{n}-"), &[("coins", 10)])
    }

    /// Begins a handler, and lets it get as far as its first call.
    fn begin_holder(&mut self, op: Op) -> RequestId {
        self.cluster.hold(|it| matches!(it, PeerMessage::Receipts { .. }));
        let request = self.begin(op);
        self.cluster.await_held();
        request
    }

    fn assert_waits(&mut self, request: RequestId) {
        self.cluster.run_for(500 * MS);
        assert_eq!(self.cluster.outcome(request), None);
    }

    fn hold_view_of_far(&mut self) {
        let far = self.far.clone();
        self.cluster.steer(move |message| match message {
            PeerMessage::Fetched { view, .. } if view.id == far => Fate::Hold,
            _ => Fate::Pass,
        });
    }
}

fn count_of(results: &[Json], wanted: &str) -> usize {
    results.iter().filter(|result| *result == wanted).count()
}

#[test]
fn no_wait_between_a_check_and_its_record_oversells() {
    for how in ["call first", "call before the trade", "second trade", "write", "read", "branches"] {
        for crash_after_ms in [None, Some(90), Some(170), Some(330)] {
            let mut shop = Shop::new(&[("apple", 100)]);
            let buyers: Vec<_> = (0..10).map(|n| shop.buyer(n)).collect();
            let sent = buyers.iter().map(|buyer| shop.begin(buy(buyer, json!(how)))).collect();
            if let Some(ms) = crash_after_ms {
                shop.cluster.run_for(ms * MS);
                shop.cluster.crash(1, Crash::PowerLoss);
            }
            let results = shop.results(sent);
            assert_eq!(
                (count_of(&results, "sold"), count_of(&results, "sold out")),
                (3, 7),
                "{how} {crash_after_ms:?}"
            );
            assert_eq!((shop.cluster.count(&shop.id, "apple"), shop.cluster.field(&shop.id, "left")), (97, json!(0)));
        }
    }
}

#[test]
fn a_holder_outlives_its_owner() {
    let mut shop = Shop::new(&[]);
    let holder = shop.begin_holder(event("seat", json!("ada")));
    shop.cluster.crash(1, Crash::PowerLoss);
    shop.cluster.run_for(SECOND);
    let rival = shop.begin(event("seat", json!("bo")));
    shop.assert_waits(rival);
    shop.cluster.let_go();
    assert_eq!(shop.results(vec![holder, rival]), [json!("ada"), json!("bo")]);
}

#[test]
fn a_change_in_mid_handler_is_hidden_from_handlers_and_not_from_plain_requests() {
    let mut shop = Shop::new(&[]);
    shop.begin_holder(event("seat", json!("ada")));
    let (look, raise) = (shop.begin(event("look", json!(null))), shop.begin(event("raise", json!(null))));
    shop.assert_waits(look);
    assert!(shop.cluster.outcome(raise).is_some(), "it uses other fields");
    assert_eq!(shop.cluster.state_for_another(&shop.id)["chair"], "ada");
}

#[test]
fn keys_are_kept_one_by_one() {
    let mut shop = Shop::new(&[]);
    let began = shop.cluster.now();
    let sent = shop.crowd("redeem", (0..40).map(|n| json!(format!("code{}", n % 20))));
    let results = shop.results(sent);
    assert_eq!((count_of(&results, "redeemed"), count_of(&results, "used")), (20, 20));
    assert!(shop.cluster.now() - began < 500 * MS);
}

#[test]
fn a_handler_that_will_destroy_its_object_pays_once() {
    let mut shop = Shop::new(&[]);
    let sent = shop.crowd("pay_and_vanish", vec![json!(null); 5]);
    let codes: Vec<_> = sent.into_iter().filter_map(|request| code(shop.cluster.wait(request))).collect();
    assert_eq!((codes, shop.cluster.field(&shop.far, "n")), (vec![Code::NotFound; 4], json!(1)));
}

#[test]
fn handlers_that_only_read_before_a_call_or_do_nothing_after_it_run_side_by_side() {
    for name in ["toll", "greet"] {
        let mut shop = Shop::new(&[]);
        let (began, sent) = (shop.cluster.now(), shop.crowd(name, vec![json!(null); 50]));
        shop.results(sent);
        assert!(shop.cluster.now() - began < 400 * MS, "{name}");
        assert_eq!(shop.cluster.field(&shop.id, "n"), json!(50));
    }
}

#[test]
fn a_stream_of_readers_does_not_starve_a_writer() {
    let mut shop = Shop::new(&[]);
    let mut raise = None;
    for n in 0..50 {
        shop.begin(event("toll", json!(null)));
        raise = raise.or_else(|| (n == 10).then(|| shop.begin(event("raise", json!(null)))));
        shop.cluster.run_for(20 * MS);
    }
    assert!(shop.cluster.outcome(raise.unwrap()).is_some());
    let tolls_before = shop.cluster.wait_for_result(raise.unwrap()).unwrap().as_u64().unwrap();
    shop.cluster.run_for(SECOND);
    assert_eq!(shop.cluster.field(&shop.id, "n"), json!(tolls_before + 2 * (50 - tolls_before)));
}

#[test]
fn goods_in_escrow_are_neither_counted_nor_spent_by_others() {
    let mut shop = Shop::new(&[]);
    let (buyer, offer) = (shop.buyer(0), Offer::new(Items::of([("coins", 10)]), Items::NONE));
    let holder = shop.begin_holder(event_op("escrow", json!(null), Some(&buyer), Some(offer)));
    let (till, tip) = (shop.begin(event("till", json!(null))), shop.begin(event("tip", json!(null))));
    shop.assert_waits(tip);
    shop.cluster.let_go();
    assert_eq!(shop.results(vec![holder, till]), [json!(null), json!(0)]);
    assert_eq!((code(shop.cluster.wait(tip)), shop.cluster.count(&buyer, "coins")), (Some(Code::Insufficient), 10));
}

#[test]
fn two_trades_under_way_do_not_both_count_on_the_goods_beside_an_escrow() {
    for rivals in [["treat_and_tip", "treat_and_tip"], ["treat_and_tip", "tip"], ["tip", "treat_and_tip"]] {
        let mut shop = Shop::new(&[("coins", 10), ("pearl", 9)]);
        let (buyer, offer) = (shop.buyer(0), Offer::new(Items::of([("coins", 10)]), Items::NONE));
        let holder = shop.begin_holder(event_op("escrow", json!(null), Some(&buyer), Some(offer)));
        let sent = rivals.map(|name| shop.begin(event(name, json!(null))));
        shop.cluster.run_for(500 * MS);
        shop.cluster.let_go();
        assert_eq!(shop.cluster.wait_for_result(holder), Ok(json!(null)), "{rivals:?}");
        let codes: Vec<_> = sent.into_iter().filter_map(|request| code(shop.cluster.wait(request))).collect();
        assert_eq!((codes, shop.cluster.count(&buyer, "coins")), (vec![Code::Insufficient], 10), "{rivals:?}");
    }
}

#[test]
fn of_two_handlers_that_want_the_last_pair_one_gets_both() {
    let mut shop = Shop::new(&[("pearl", 2)]);
    let sent = shop.crowd("pair", vec![json!(null); 2]);
    let results: Vec<_> = sent.into_iter().map(|it| shop.cluster.wait_for_result(it).map_err(|it| it.code)).collect();
    assert!(results.contains(&Ok(json!("both"))) && results.contains(&Err(Code::Insufficient)), "{results:?}");
    assert_eq!((shop.cluster.count(&shop.id, "pearl"), shop.cluster.count(&shop.far, "pearl")), (0, 2));
}

#[test]
fn a_rival_for_the_last_goods_runs_wholly_after_the_handler_that_has_them() {
    let mut shop = Shop::new(&[("pearl", 1)]);
    let giver = shop.begin_holder(event("hand_out", json!(null)));
    let rival = shop.begin(event("promise", json!(null)));
    shop.assert_waits(rival);
    shop.cluster.let_go();
    assert_eq!(shop.results(vec![giver, rival]), [json!("given"), json!([2, "insufficient"])]);
    assert_eq!(shop.cluster.field(&shop.id, "left"), json!(2));
}

#[test]
fn a_restock_runs_wholly_after_a_handler_that_found_no_goods() {
    let mut shop = Shop::new(&[]);
    let (buyer, offer) = (shop.buyer(0), Offer::new(Items::of([("coins", 10)]), Items::NONE));
    let payer = shop.begin_holder(event("apologise", json!(null)));
    let rival = shop.begin(event_op("collect", json!(null), Some(&buyer), Some(offer)));
    shop.assert_waits(rival);
    shop.cluster.let_go();
    assert_eq!(shop.results(vec![payer, rival]), [json!(false), json!([2])]);
    assert_eq!((shop.cluster.field(&shop.id, "left"), shop.cluster.count(&buyer, "coins")), (json!(2), 0));
}

#[test]
fn goods_that_a_call_back_has_found_by_an_undone_trade_stay_for_its_caller() {
    let mut shop = Shop::new(&[("coins", 10)]);
    let holder = shop.begin_holder(event("careful_tip", json!(null)));
    let tip = shop.begin(event("tip", json!(null)));
    shop.assert_waits(tip);
    shop.cluster.let_go();
    assert_eq!(shop.results(vec![holder]), [json!("exists")]);
    assert_eq!(code(shop.cluster.wait(tip)), Some(Code::Insufficient));
}

#[test]
fn a_computed_field_may_be_one_that_is_yet_to_be_read() {
    let mut shop = Shop::new(&[]);
    let toll = shop.begin_holder(event("toll", json!(null)));
    let note = shop.begin(event("note_takings", json!("noted")));
    shop.assert_waits(note);
    shop.cluster.let_go();
    shop.results(vec![toll, note]);
    assert_eq!(shop.cluster.field(&shop.id, "noted"), json!(2));
}

#[test]
fn a_refused_destroy_has_counted_the_items() {
    let mut shop = Shop::new(&[("coins", 10)]);
    shop.begin_holder(event("close", json!(null)));
    let tip = shop.begin(event("tip", json!(null)));
    shop.assert_waits(tip);
}

#[test]
fn a_second_trade_is_not_robbed_by_handlers_that_come_after_it() {
    let mut shop = Shop::new(&[("pearl", 4)]);
    let sent = shop.crowd("two_pearls", vec![json!(null); 4]);
    let mut results: Vec<_> =
        sent.into_iter().filter_map(|request| shop.cluster.wait_for_result(request).ok()).collect();
    results.sort_by_key(Json::to_string);
    assert_eq!(results, [json!([1, true]), json!([2, true])]);
}

#[test]
fn a_call_back_runs_inside_its_caller() {
    for crash_after_ms in [None, Some(60), Some(110), Some(170)] {
        let mut shop = Shop::new(&[]);
        let sent = shop.crowd("round_trip", vec![json!(null); 3]);
        if let Some(ms) = crash_after_ms {
            shop.cluster.run_for(ms * MS);
            shop.cluster.crash(1, Crash::PowerLoss);
        }
        let mut results = shop.results(sent);
        results.sort_by_key(Json::as_u64);
        assert_eq!(results, [json!(11), json!(22), json!(33)], "{crash_after_ms:?}");
    }
}

#[test]
fn what_a_call_back_changes_stays_hidden_until_its_caller_ends() {
    let mut shop = Shop::new(&[]);
    shop.cluster.steer(|message| match message {
        PeerMessage::Letters(it) if format!("{:?}", it.letters).contains("nothing") => Fate::Hold,
        _ => Fate::Pass,
    });
    shop.begin(event("round_trip", json!(null)));
    shop.cluster.await_held();
    let look = shop.begin(event("look", json!(null)));
    shop.assert_waits(look);
    shop.cluster.let_go();
    assert_eq!(shop.cluster.wait_for_result(look), Ok(json!("taken")));
}

#[test]
fn a_call_back_that_outlasts_its_call_still_ends_inside_its_caller() {
    let mut shop = Shop::new(&[]);
    assert_eq!(shop.cluster.event(&shop.id, "impatient", json!(null)), Ok(json!(11)));
}

#[test]
fn a_call_back_runs_inside_a_caller_that_tries_again_under_the_same_key() {
    for comes_between_tries in [false, true] {
        let mut shop = Shop::new(&[]);
        assert_eq!(shop.cluster.event(&shop.id, "insistent", json!(comes_between_tries)), Ok(json!(11)));
    }
}

#[test]
fn a_call_back_runs_inside_its_caller_after_a_restore() {
    let mut shop = Shop::new(&[]);
    shop.cluster.steer(|message| match message {
        PeerMessage::Letters(it) if format!("{:?}", it.letters).contains("call_back") => Fate::Hold,
        _ => Fate::Pass,
    });
    shop.begin(event("round_trip", json!(null)));
    shop.cluster.await_held();
    let mut restored = restore(&back_up(&mut shop.cluster, &mut Rng::with_seed(1)), &mut Rng::with_seed(1));
    restored.run_for(3 * SECOND);
    assert_eq!(restored.field(&shop.id, "n"), json!(11));
}

#[test]
fn two_calls_back_do_not_wait_for_each_other_over_what_their_caller_will_do() {
    let mut shop = Shop::new(&[]);
    assert_eq!(shop.cluster.event(&shop.id, "survey", json!(null)), Ok(json!([101, 4])));
}

#[test]
fn a_computed_field_may_be_one_that_a_call_back_has_read() {
    let mut shop = Shop::new(&[]);
    let sent = shop.crowd("reprice", vec![json!("price"); 2]);
    shop.results(sent);
    assert_eq!(shop.cluster.field(&shop.id, "price"), json!(3));
}

#[test]
fn of_two_mutual_calls_one_starts_again_and_each_applies_once() {
    let mut shop = Shop::new(&[]);
    let (id, far) = (shop.id.clone(), shop.far.clone());
    shop.cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    let sent = [(&id, &far), (&far, &id)].map(|(from, to)| shop.cluster.begin_event(from, "gift", json!(to)));
    shop.cluster.run_for(100 * MS);
    shop.cluster.let_go();
    let codes: Vec<_> = sent.into_iter().filter_map(|request| code(shop.cluster.wait(request))).collect();
    assert_eq!(codes, []);
    shop.cluster.run_for(5 * SECOND);
    let gold = [id, far].map(|id| shop.cluster.field(&id, "gold").as_u64().unwrap());
    assert_eq!(gold, [100, 100]);
}

#[test]
fn handlers_that_use_two_keys_in_opposite_orders_both_succeed() {
    let mut shop = Shop::new(&[]);
    let (began, sent) = (shop.cluster.now(), shop.crowd("swap", [json!(["a", "b"]), json!(["b", "a"])]));
    let codes: Vec<_> = sent.into_iter().filter_map(|request| code(shop.cluster.wait(request))).collect();
    assert!(codes.is_empty() && shop.cluster.now() - began < 500 * MS, "{codes:?}");
    assert_eq!(shop.cluster.event(&shop.id, "swapped", json!(null)), Ok(json!(true)));
}

#[test]
fn a_sleep_lets_others_in() {
    let mut shop = Shop::new(&[]);
    let nap = shop.begin_holder(event("nap", json!(null)));
    let look = shop.begin(event("look", json!(null)));
    shop.assert_waits(look);
    shop.cluster.let_go();
    assert_eq!((shop.cluster.outcome(nap).is_none(), shop.cluster.outcome(look).is_some()), (true, true));
}

#[test]
fn a_gem_that_moves_between_two_counts_is_counted_once() {
    for mine_first in [true, false] {
        let mut shop = Shop::new(&[]);
        let other = shop.cluster.object_on(3, "other", &[("gem", 1)]);
        shop.hold_view_of_far();
        let tally = shop.begin(event("tally", json!({ "other": other, "mine_first": mine_first })));
        shop.cluster.await_held();
        let transfer = Transfer { to: shop.id.clone(), give: Items::of([("gem", 1)]), take: Items::NONE };
        shop.cluster.call_as_another(&other, Op::Transfer(transfer.into())).unwrap();
        shop.cluster.let_go();
        assert_eq!(shop.cluster.wait_for_result(tally), Ok(json!(1)), "{mine_first}");
    }
}

#[test]
fn a_count_that_transfers_keep_outdating_times_out() {
    let mut shop = Shop::new(&[("gem", 10_000)]);
    let other = shop.cluster.object_on(3, "other", &[]);
    let tally = shop.begin(event("tally", json!({ "other": other })));
    for _ in 0..300 {
        let transfer = Transfer { to: other.clone(), give: Items::of([("gem", 1)]), take: Items::NONE };
        shop.cluster.begin(&shop.id, Op::Transfer(transfer.into()));
        shop.cluster.run_for(10 * MS);
    }
    assert!(matches!(shop.cluster.outcome(tally), Some(Err(error)) if error.code == Code::Timeout));
}

#[test]
fn a_double_click_gets_one_badge() {
    let mut shop = Shop::new(&[("badge", 5)]);
    let buyer = shop.buyer(0);
    let sent = shop.crowd("badge", vec![json!(buyer); 4]);
    shop.results(sent);
    assert_eq!(shop.cluster.count(&buyer, "badge"), 1);
}

#[test]
fn a_trade_that_lacked_goods_is_made_again_after_a_restock() {
    let mut shop = Shop::new(&[]);
    let Op::Event { avatar, offer, .. } = buy(&shop.buyer(0), json!(null)) else { unreachable!() };
    shop.hold_view_of_far();
    let purchase = shop.begin(Op::Event { name: "last_apple".into(), args: Packed::NIL, avatar, offer });
    shop.cluster.run_for(10 * MS);
    let write = Write { set: Packed::from_json(&json!({ "chair": "stocked" })), ..Write::default() };
    let restock = Supply { write, mint: Items::of([("apple", 10)]), ..Supply::default() };
    shop.cluster.call_as_another(&shop.id, Op::Supply(Box::new(restock))).unwrap();
    shop.cluster.let_go();
    assert_eq!(shop.cluster.wait_for_result(purchase), Ok(json!("sold")));
    assert_eq!(shop.cluster.field(&shop.id, "chair"), "stocked");
}

#[test]
fn a_line_that_is_too_long_to_be_served_in_time_refuses_the_excess_and_times_out_no_one() {
    let mut shop = Shop::new(&[]);
    let client = shop.cluster.add_client(Principal::operator(), false);
    let mut sent = Vec::new();
    for n in 0..1_500 {
        let op = event_op("seat", json!(n), Some(&format!("guest{n}")), None);
        sent.push(shop.cluster.submit(client, Call::new(shop.id.clone(), op).timeout_ms(20_000)));
        shop.cluster.run_for(4 * MS);
    }
    let codes: Vec<_> = sent.into_iter().map(|request| code(shop.cluster.wait(request))).collect();
    let count = |wanted| codes.iter().filter(|code| **code == wanted).count();
    assert!(count(None) > 100 && count(None) + count(Some(Code::Overloaded)) == codes.len(), "{codes:?}");
}

#[test]
fn a_write_that_waits_for_a_holder_outlasts_its_deadline_if_it_is_sent_again_under_its_key() {
    let mut shop = Shop::new(&[]);
    let holder = shop.begin_holder(event("seat", json!("ada")));
    let [first, second] = [200, 5_000].map(|timeout_ms| {
        let write = Write { set: Packed::from_json(&json!({ "chair": "bo" })), ..Write::default() };
        let call = Call::new(shop.id.clone(), Op::Write(write)).key(Key::Caller("once".into()));
        let client = shop.cluster.add_client(Principal::operator(), false);
        let request = shop.cluster.submit(client, call.timeout_ms(timeout_ms));
        shop.cluster.run_for(100 * MS);
        request
    });
    assert_eq!(code(shop.cluster.wait(first)), Some(Code::Timeout));
    shop.assert_waits(second);
    shop.cluster.let_go();
    assert_eq!(shop.cluster.wait_for_result(holder), Ok(json!("ada")));
    shop.cluster.wait(second).unwrap();
    assert_eq!(shop.cluster.field(&shop.id, "chair"), "bo");
}

#[test]
fn a_waiter_counts_what_the_holders_callee_has_given_though_the_verdict_is_late() {
    let mut shop = Shop::new(&[]);
    let swords = Supply { mint: Items::of([("sword", 2)]), ..Supply::default() };
    shop.cluster.call(&shop.far, Op::Supply(Box::new(swords))).unwrap();
    // So that neither has to start again, which would make it count anew.
    shop.cluster.event(&shop.id, "arm", json!(null)).unwrap();
    let back = Transfer { to: shop.far.clone(), give: Items::of([("sword", 1)]), take: Items::NONE };
    shop.cluster.call(&shop.id, Op::Transfer(back.into())).unwrap();
    shop.cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    let sent = shop.crowd("arm", [json!(null), json!(null)]);
    shop.cluster.run_for(400 * MS);
    shop.cluster.let_go();
    shop.results(sent);
    assert_eq!(shop.cluster.count(&shop.id, "sword"), 1);
}

#[test]
fn a_waiter_whose_next_run_makes_another_call_gets_that_calls_time() {
    let mut shop = Shop::new(&[]);
    let holder = shop.begin_holder(event("seat", json!("ada")));
    let waiter = shop.begin(event("enquire", json!(null)));
    shop.assert_waits(waiter);
    let write = Write { set: Packed::from_json(&json!({ "patience": 5_000 })), ..Write::default() };
    shop.cluster.call(&shop.id, Op::Write(write)).unwrap();
    shop.cluster.let_go();
    shop.results(vec![holder, waiter]);
}

#[test]
fn rivals_for_the_last_pearl_hear_that_it_is_gone_though_a_holder_comes_between() {
    let failures = |has_holder: bool| {
        let mut shop = Shop::new(&[("pearl", 1)]);
        let sent = shop.crowd("award", vec![json!(null); 12]);
        if has_holder {
            shop.begin_holder(event("seat", json!("ada")));
            shop.cluster.run_for(3 * SECOND);
            shop.cluster.let_go();
        }
        let codes = Vec::from_iter(sent.into_iter().filter_map(|request| code(shop.cluster.wait(request))));
        shop.cluster.run_for(SECOND);
        assert_eq!([&shop.id, &shop.far].map(|id| shop.cluster.count(id, "pearl")), [0, 1]);
        codes
    };
    assert_eq!(failures(false), [Code::Insufficient; 11]);
    assert_eq!(failures(true), [Code::Insufficient; 11]);
}

#[test]
fn a_bid_that_waits_for_a_holder_gives_its_bidders_coins_up_to_another_trade() {
    let mut shop = Shop::new(&[]);
    let (bidder, coins) = (shop.buyer(0), Items::of([("coins", 10)]));
    let offer = Offer::new(coins.clone(), Items::NONE);
    shop.cluster.hold(|it| matches!(it, PeerMessage::Vote { .. }));
    let bid = shop.begin(event_op("auction", json!(null), Some(&bidder), Some(offer)));
    shop.cluster.await_held();
    let vote = shop.cluster.take_held().remove(0);
    shop.begin_holder(event("seat", json!("ada")));
    shop.cluster.deliver(vote);
    let began = shop.cluster.now();
    let gift = Transfer { to: shop.far.clone(), give: coins, take: Items::NONE };
    shop.cluster.call(&bidder, Op::Transfer(gift.into())).unwrap();
    let wait = shop.cluster.now() - began;
    assert!(wait < 150 * MS, "{} ms", wait / MS);
    shop.cluster.let_go();
    assert_eq!(code(shop.cluster.wait(bid)), Some(Code::Insufficient));
}
