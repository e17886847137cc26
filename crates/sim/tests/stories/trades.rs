//! Trades whose messages come late, twice or not at all.

use crate::world::{World, buy, world};
use lanternfall_model::protocol::{Op, Supply, Transfer, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, SECOND, limits};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate};
use lanternfall_world::{PeerMessage, Vote};
use serde_json::json;

fn market() -> (Cluster, Name, Name) {
    let mut cluster = world();
    let (stall, buyer) =
        (cluster.object_on(1, "stall", &[("apple", 5)]), cluster.object_on(2, "buyer", &[("coins", 50)]));
    (cluster, stall, buyer)
}

fn assert_sales(cluster: &mut Cluster, stall: &str, buyer: &str, sales: u64) {
    assert_eq!((cluster.count(stall, "apple"), cluster.count(stall, "coins")), (5 - sales, 10 * sales));
    assert_eq!((cluster.count(buyer, "apple"), cluster.count(buyer, "coins")), (sales, 50 - 10 * sales));
}

fn is_commit(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Commit { .. })
}

#[test]
fn history_02_a_question_that_overtakes_the_vote_gets_the_true_verdict() {
    for question_arrives_in_time in [true, false] {
        let (mut cluster, stall, buyer) = market();
        cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
        let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
        assert!(cluster.run_until(1900 * MS, |cluster| cluster.held().len() >= 2), "the buyer never asked");
        if !question_arrives_in_time {
            assert_eq!(cluster.wait(purchase).unwrap_err().code, Code::Timeout);
        }
        cluster.stop_intercepting();
        for message in cluster.take_held().into_iter().rev() {
            cluster.deliver(message);
            cluster.run_for(20 * MS);
        }
        assert_eq!(cluster.wait(purchase).is_ok(), question_arrives_in_time);
        assert_sales(&mut cluster, &stall, &buyer, question_arrives_in_time.into());
    }
}

#[test]
fn history_03_a_late_prepare_and_a_resent_commit_do_not_trade_twice() {
    let (mut cluster, stall, buyer) = market();
    cluster.steer(|message| match message {
        PeerMessage::Prepare(_) | PeerMessage::Commit { .. } => Fate::PassAndHold,
        _ => Fate::Pass,
    });
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.run_for(SECOND);
    let copies = cluster.take_held();
    assert!(copies.len() >= 2);

    // The stall must get no chance to call the second reservation off before the commit finds it.
    cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    for copy in copies {
        cluster.deliver(copy);
        cluster.run_for(20 * MS);
    }
    cluster.let_go();
    assert_sales(&mut cluster, &stall, &buyer, 1);
}

#[test]
fn history_04_replicas_do_not_show_old_coins_as_young_while_the_verdict_is_cut_off() {
    let (mut cluster, stall, buyer) = market();
    let reader = cluster.object_on(3, "reader", &[]);
    cluster.warm(&reader, &buyer);
    cluster.hold(is_commit);
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.run_for(300 * MS);

    let coins = json!({ "id": buyer, "item": "coins" });
    let answer = cluster.event(&reader, "count", coins.clone()).map_err(|error| error.code);
    assert!(matches!(answer, Err(Code::Stale | Code::Timeout)), "{answer:?}");
    assert_eq!(cluster.read_n(&reader, &buyer, json!({})), Ok(json!(0)), "fields are not held up");
    assert_eq!(
        cluster.event(&reader, "count", json!({ "id": buyer, "item": "keys" })),
        Ok(json!(0)),
        "nor other items"
    );
    cluster.let_go();
    assert_eq!(cluster.event(&reader, "count", coins), Ok(json!(40)));
}

#[test]
fn history_05_a_count_straight_after_a_trade_holds_the_trade() {
    let (mut cluster, stall, buyer) = market();
    cluster.warm(&stall, &buyer);
    cluster.hold(|message| is_commit(message) || matches!(message, PeerMessage::Feed(_)));
    let purchase = cluster.begin(&stall, buy(&buyer, json!("and count")));
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert_eq!(cluster.wait_for_result(purchase), Ok(json!(40)));
}

#[test]
fn history_06_deletes_burns_and_mints_count_reservations() {
    let supply = |mint: u64, burn: u64| {
        let (mint, burn) = (Items::of([("coins", mint)]), Items::of([("coins", burn)]));
        Op::Supply(Box::new(Supply { mint, burn, ..Supply::default() }))
    };
    let (mut cluster, stall, buyer) = market();
    let (empty, rich) =
        (cluster.object_on(3, "empty", &[]), cluster.object_on(4, "rich", &[("coins", limits::COUNT_END - 6)]));
    let giver = cluster.object_on(5, "giver", &[("coins", 10)]);
    cluster.hold(is_commit);
    cluster.event(&giver, "give", json!({ "to": empty, "items": { "coins": 5 } })).unwrap();
    cluster.event(&giver, "give", json!({ "to": rich, "items": { "coins": 5 } })).unwrap();
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();

    let attempts = [
        cluster.begin_event(&empty, "destroy", json!(null)),
        cluster.begin(&empty, Op::Delete),
        cluster.begin(&rich, supply(5, 0)),
        cluster.begin(&buyer, supply(0, 50)),
    ];
    cluster.run_for(200 * MS);
    cluster.let_go();
    for attempt in attempts {
        cluster.wait(attempt).unwrap_err();
    }
    assert_eq!((cluster.count(&empty, "coins"), cluster.count(&rich, "coins")), (5, limits::COUNT_END - 1));
    assert_sales(&mut cluster, &stall, &buyer, 1);
}

#[test]
fn history_15_opposite_swaps_do_not_wait_for_each_other() {
    let mut cluster = world();
    cluster.network.delay = 10 * MS;
    let (left, right) = (cluster.object_on(1, "left", &[("apple", 1)]), cluster.object_on(2, "right", &[("pear", 1)]));
    let swap = |to: &Name, give, take| {
        Op::Transfer(Box::new(Transfer { to: to.clone(), give: Items::of([(give, 1)]), take: Items::of([(take, 1)]) }))
    };
    let began = cluster.now();
    let swaps =
        [cluster.begin(&left, swap(&right, "apple", "pear")), cluster.begin(&right, swap(&left, "pear", "apple"))];
    let mut codes = swaps.map(|swap| cluster.wait(swap).err().map(|error| error.code));
    codes.sort();
    assert_eq!(codes, [None, Some(Code::Insufficient)]);
    assert!(cluster.now() - began < SECOND, "they waited for a timeout");
    assert_eq!((cluster.count(&left, "pear"), cluster.count(&right, "apple")), (1, 1));
}

#[test]
fn a_trade_that_is_short_only_by_a_reservation_waits_for_its_verdict() {
    let mut cluster = world();
    let stall = cluster.object_on(1, "stall", &[("apple", 1)]);
    let (near, far) = (cluster.object_on(2, "near", &[]), cluster.object_on(3, "far", &[]));
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::Prepare(_)) if packet.to == 3.into() => Fate::Drop,
        _ => Fate::Pass,
    });
    let doomed = cluster.begin_event(&stall, "give", json!({ "to": far, "items": { "apple": 1 } }));
    cluster.run_for(SECOND);
    let waiting = cluster.begin_event(&stall, "give", json!({ "to": near, "items": { "apple": 1 } }));
    assert_eq!(cluster.wait(doomed).unwrap_err().code, Code::Timeout);
    cluster.wait(waiting).unwrap();
    assert_eq!((cluster.count(&near, "apple"), cluster.count(&far, "apple")), (1, 0));
}

#[test]
fn a_refusal_reaches_the_heir_of_a_dead_stall() {
    for dead in 1..=5 {
        let mut cluster = world();
        let stall = cluster.object_on(dead, "stall", &[("apple", 5)]);
        let buyer = cluster.object_on((dead + 3) % 5 + 1, "buyer", &[]);
        cluster.crash(dead, Crash::PowerLoss);
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.call(&stall, buy(&buyer, json!(null))).unwrap_err().code, Code::Insufficient);
    }
}

#[test]
fn an_abort_reaches_the_heir_of_a_dead_buyer() {
    for dead in 1..=5 {
        let mut cluster = world();
        let stall = cluster.object_on((dead + 3) % 5 + 1, "stall", &[("apple", 5)]);
        let buyer = cluster.object_on(dead, "buyer", &[("coins", 50)]);
        cluster.hold(|message| matches!(message, PeerMessage::Vote { .. } | PeerMessage::Abort { .. }));
        assert_eq!(cluster.call(&stall, buy(&buyer, json!(null))).unwrap_err().code, Code::Timeout);
        // Long enough that the stall's last probe is forgotten, so the heir does not announce itself.
        cluster.run_for(2 * SECOND);
        cluster.crash(dead, Crash::PowerLoss);
        cluster.stop_intercepting();
        cluster.run_for(2 * SECOND);
        assert_sales(&mut cluster, &stall, &buyer, 0);
    }
}

#[test]
fn a_mint_that_waited_for_a_verdict_does_not_cut_into_a_long_turn() {
    let (mut cluster, stall, buyer) = market();
    cluster.hold(is_commit);
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    let write = Write { add: Packed::from_json(&json!({ "n": 100 })), ..Write::default() };
    let supply = Supply { write, mint: Items::of([("coins", 1)]), ..Supply::default() };
    let mint = cluster.begin(&buyer, Op::Supply(Box::new(supply)));
    cluster.run_for(20 * MS);
    // Scripts take no virtual time, so slow steps make the turns outlast the verdict.
    cluster.setup.step_gap = 2 * MS;
    let turns: Vec<_> = (0..20).map(|_| cluster.begin_event(&buyer, "add_laboriously", json!(null))).collect();
    cluster.run_for(2 * MS);
    cluster.let_go();
    for request in turns.into_iter().chain([mint]) {
        cluster.wait(request).unwrap();
    }
    assert_eq!((cluster.field(&buyer, "n"), cluster.count(&buyer, "coins")), (json!(120), 41));
}

#[test]
fn a_trade_gives_way_only_to_an_older_one_that_is_still_live() {
    let mut cluster = world();
    let (stall, buyer) =
        (cluster.object_on(1, "stall", &[("apple", 2)]), cluster.object_on(2, "buyer", &[("coins", 50)]));
    let far = cluster.object_on(3, "far", &[]);
    let give = |to: &str| json!({ "to": to, "items": { "coins": 50 } });
    cluster.call(&buyer, Op::Supply(Box::new(Supply { mint: Items::of([("gems", 1)]), ..Supply::default() }))).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Prepare(_)));
    cluster.begin_event(&buyer, "give", json!({ "to": far, "items": { "gems": 1 } }));
    cluster.run_for(5 * MS);
    cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.run_for(5 * MS);
    cluster.begin_event(&buyer, "give", give(&far));
    cluster.run_for(5 * MS);
    let [oldest, middle, _youngest] = cluster.take_held().try_into().unwrap();
    cluster.deliver(oldest);
    cluster.run_for(30 * MS);
    cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    cluster.deliver(middle);
    cluster.await_held();
    let vote = cluster.held()[0].peer_message();
    assert!(matches!(vote, Some(PeerMessage::Vote { vote: Vote::Busy { release: false }, .. })), "{vote:?}");
}

#[test]
fn a_trade_that_now_follows_another_does_not_get_an_earlier_runs_failure() {
    const SOURCE: &str = r#"
        return { give = function(_, event)
            local apple = pcall(world.trade, { with = event.args, give = { apple = 1 } })
            return { apple, (pcall(world.trade, { with = event.args, give = { gem = 1 } }, { timeout_ms = 100 })) }
        end }"#;
    let mut cluster = world();
    cluster.deploy("giver", SOURCE).unwrap();
    let (giver, taker) = (cluster.id_on(1, "giver"), cluster.object_on(2, "taker", &[]));
    cluster.create(&giver, Some("giver"), json!({}), &[("gem", 1)]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Vote { .. }));
    let gifts = cluster.begin_event(&giver, "give", json!(taker));
    cluster.await_held();
    cluster.stop_intercepting();

    // The gem's trade times out, and the apple that has come meanwhile makes the turn run again.
    let apple = Supply { mint: Items::of([("apple", 1)]), ..Supply::default() };
    cluster.call(&giver, Op::Supply(Box::new(apple))).unwrap();
    assert_eq!(cluster.wait_for_result(gifts), Ok(json!([true, true])));
    cluster.let_go();
    assert_eq!([cluster.count(&taker, "apple"), cluster.count(&taker, "gem")], [1, 1]);
}
