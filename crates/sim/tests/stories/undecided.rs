//! A purchase is answered before its buyer's owner hears the verdict. No request may take it for not made.

use crate::foresight::{goods, market, set};
use crate::world::{World, buy};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Reply, Supply, Write};
use lanternfall_model::{Code, Items, MS, Name, Packed, Principal};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Packet, RequestId};
use lanternfall_world::PeerMessage;
use serde_json::json;

/// Returns the buyer, and its version from before the purchase.
fn with_a_late_verdict() -> (Cluster, Name, u64) {
    let (mut cluster, stall, buyer) = market();
    let version = cluster.get(&buyer).unwrap().version;
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    (cluster, buyer, version)
}

fn guarded(version: u64) -> Write {
    Write { set: Packed::from_json(&json!({ "n": 1 })), if_version: Some(version), ..Write::default() }
}

#[test]
fn if_version_does_not_match_a_version_that_an_answered_purchase_has_ended() {
    let mint = |write| Op::Supply(Box::new(Supply { write, mint: Items::of([("gem", 1)]), burn: Items::NONE }));
    for op in [Op::Write, mint] {
        let (mut cluster, buyer, version) = with_a_late_verdict();
        let write = cluster.begin(&buyer, op(guarded(version)));
        cluster.run_for(100 * MS);
        cluster.let_go();
        assert_eq!(cluster.wait(write).map_err(|error| error.code), Err(Code::Conflict));
        assert_eq!(cluster.field(&buyer, "n"), json!(0));
    }
}

#[test]
fn a_guarded_write_that_keeps_its_clients_requests_waiting_is_refused() {
    let (mut cluster, buyer, version) = with_a_late_verdict();
    let write = cluster.begin(&buyer, Op::Write(guarded(version)));
    let later = cluster.begin(&buyer, set(json!({ "trail": "later" })));
    cluster.run_for(100 * MS);
    assert!(cluster.outcome(later).is_some_and(Result::is_ok));
    assert_eq!(cluster.wait(write).map_err(|error| error.code), Err(Code::Conflict));
}

#[test]
fn nor_does_a_scripts_if_version_match() {
    let (mut cluster, buyer, version) = with_a_late_verdict();
    let source = "return { mark = function(_, event) world.write(event.args.id, event.args.write) end }";
    cluster.deploy("clerk", source).unwrap();
    cluster.create("clerk", Some("clerk"), json!({}), &[]).unwrap();
    let args = json!({ "id": buyer, "write": { "set": { "n": 1 }, "if_version": version } });
    assert_eq!(cluster.event("clerk", "mark", args).map_err(|error| error.code), Err(Code::Conflict));
}

#[test]
fn if_version_matches_once_the_trade_is_given_up() {
    let (mut cluster, stall, buyer) = market();
    let source = r#"return { buy = function(_, event)
        world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
        error("closed")
    end }"#;
    cluster.deploy("stall", source).unwrap();
    cluster.run_for(500 * MS);
    let version = cluster.get(&buyer).unwrap().version;
    cluster.hold(|message| matches!(message, PeerMessage::Abort { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap_err();
    cluster.await_held();
    let write = cluster.begin(&buyer, Op::Write(guarded(version)));
    cluster.run_for(100 * MS);
    cluster.let_go();
    cluster.wait(write).unwrap();
    assert_eq!(goods(&mut cluster, [&stall, &buyer]), [[0, 5], [25, 0]]);
}

#[test]
fn the_list_of_transfers_has_an_answered_purchase() {
    let (mut cluster, buyer, _) = with_a_late_verdict();
    let list = cluster.begin(&buyer, Op::Transfers { limit: 10, supply: false });
    cluster.run_for(100 * MS);
    cluster.let_go();
    assert!(matches!(cluster.wait(list), Ok(Reply::Transfers(rows)) if rows.len() == 1));
}

/// A buyer whose first purchase has been answered, and a read by another client that waits for its verdict.
fn with_a_waiting_read() -> (Cluster, Name, Name, RequestId) {
    let (mut cluster, stall, _) = market();
    let buyer = cluster.object_on(3, "regular", &[("coins", 50)]);
    let reader = cluster.add_client(Principal::operator(), false);
    cluster.hold(|message| matches!(message, PeerMessage::Commit { .. }));
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    let read = cluster.submit(reader, Call::new(buyer.clone(), Op::Get { items: true }));
    cluster.run_for(10 * MS);
    (cluster, stall, buyer, read)
}

/// The apples and the count that the read has shown.
fn shown(cluster: &Cluster, read: RequestId) -> (u64, Option<u64>) {
    let Some(Ok(Reply::Object(view))) = cluster.outcome(read) else { panic!("later purchases keep the read waiting") };
    (view.items.count(b"apple"), view.state.to_json()["n"].as_u64())
}

fn deliver(cluster: &mut Cluster, verdicts: Vec<Packet>) {
    verdicts.into_iter().for_each(|verdict| cluster.deliver(verdict));
    cluster.run_for(10 * MS);
}

#[test]
fn a_read_waits_only_for_the_trades_from_before_it() {
    let (mut cluster, stall, buyer, read) = with_a_waiting_read();
    // Each verdict comes only once the next purchase has been answered.
    for _ in 0..4 {
        let verdicts = cluster.take_held();
        cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
        deliver(&mut cluster, verdicts);
    }
    assert_eq!(shown(&cluster, read).0, 1);
}

/// A second purchase has been answered and counted, and only the first has its verdict.
fn with_an_overtaken_read() -> (Cluster, Name, Name, RequestId) {
    let (mut cluster, stall, buyer, read) = with_a_waiting_read();
    let first = cluster.take_held();
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.set_n(&buyer, 2);
    deliver(&mut cluster, first);
    (cluster, stall, buyer, read)
}

#[test]
fn a_read_that_shows_a_write_shows_the_purchase_that_was_answered_before_that() {
    let (mut cluster, stall, buyer, read) = with_an_overtaken_read();
    let (second, third) = (cluster.take_held(), cluster.begin(&stall, buy(&buyer, json!(null))));
    cluster.run_for(100 * MS);
    // The next purchase waits, so that it cannot overtake the read in turn. A write does not.
    assert!(cluster.outcome(third).is_none());
    cluster.set_n(&buyer, 2);
    deliver(&mut cluster, second);
    assert_eq!(shown(&cluster, read), (2, Some(2)));
    cluster.run_for(60 * MS);
    assert!(cluster.outcome(third).is_some_and(Result::is_ok));
}

#[test]
fn a_read_does_not_show_a_purchase_without_one_that_was_answered_before_it_began() {
    let (mut cluster, stall, buyer, read) = with_a_waiting_read();
    let first = cluster.take_held();
    let [second, third] = [(); 2].map(|()| {
        cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
        cluster.run_for(10 * MS);
        cluster.take_held()
    });
    [third, first, second].into_iter().for_each(|verdicts| deliver(&mut cluster, verdicts));
    assert_eq!(shown(&cluster, read).0, 3);
}

#[test]
fn a_verdict_that_never_comes_stops_other_purchases_only_briefly() {
    let (mut cluster, stall, buyer, read) = with_an_overtaken_read();
    let third = cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.run_for(320 * MS);
    assert!(cluster.outcome(third).is_some_and(Result::is_ok) && cluster.outcome(read).is_none());
}
