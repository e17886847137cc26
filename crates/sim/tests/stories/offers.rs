//! Offers that a client sends to its avatar's owner, beside the event.

use crate::foresight::{goods, market, set};
use crate::world::{World, buy};
use lanternfall_model::protocol::{SentOffer, ToNode};
use lanternfall_model::{Items, MS, Name, Offer, Packed, Principal, Role, SECOND, wire};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Address, Crash, Fate, Packet};
use lanternfall_world::PeerMessage;
use serde_json::json;

/// The client has bought one apple, and has been asked for its offers.
fn invited() -> (Cluster, Name, Name) {
    let (mut cluster, stall, buyer) = market();
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.run_for(20 * MS);
    (cluster, stall, buyer)
}

fn from_client(packet: &Packet) -> Vec<ToNode> {
    if matches!(packet.from, Address::Client(_)) { packet.messages() } else { Vec::new() }
}

fn is_prepare(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Prepare(_))
}

fn offers_held(cluster: &Cluster) -> u64 {
    cluster.total(|counters| counters.offers_held)
}

#[test]
fn a_purchase_does_not_wait_for_its_prepare_and_a_late_one_moves_nothing() {
    let (mut cluster, stall, buyer) = invited();
    cluster.hold(is_prepare);
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.call(&buyer, set(json!({}))).unwrap();
    cluster.let_go();
    assert_eq!((offers_held(&cluster), goods(&mut cluster, [&stall, &buyer])), (1, [[20, 3], [5, 2]]));
}

#[test]
fn a_vote_that_came_before_its_event_never_counts() {
    let (mut cluster, stall, buyer) = invited();
    cluster.intercept(|packet| match (packet.peer_message(), &from_client(packet)[..]) {
        (Some(PeerMessage::Vote { .. }), _) => Fate::PassAndHold,
        (_, [ToNode::Batch(_), ..]) => Fate::Hold,
        _ => Fate::Pass,
    });
    let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.run_for(30 * MS);
    assert_eq!(offers_held(&cluster), 1);

    // The hold has been aborted. The event starts, and then a copy of that vote comes.
    cluster.hold(is_prepare);
    for packet in cluster.take_held() {
        cluster.deliver(packet);
        cluster.run_for(10 * MS);
    }
    assert!(cluster.outcome(purchase).is_none());
    cluster.let_go();
    cluster.wait(purchase).unwrap();
    assert_eq!(goods(&mut cluster, [&stall, &buyer]), [[20, 3], [5, 2]]);
}

#[test]
fn a_hold_on_other_terms_never_counts() {
    let (mut cluster, stall, buyer) = invited();
    cluster.intercept(|packet| match (packet.peer_message(), &from_client(packet)[..]) {
        (Some(PeerMessage::Prepare(_)), _) | (_, [ToNode::Offer(_)]) => Fate::Hold,
        _ => Fate::Pass,
    });
    let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.run_for(10 * MS);
    let Some(ToNode::Offer(mut sent)) = cluster.held().iter().flat_map(from_client).next() else { panic!("no offer") };
    sent.offer.give = Items::of([("coins", 1)]);
    cluster.stop_intercepting();
    cluster.send_raw(0, 3, wire::encode(&ToNode::Offer(sent)));
    cluster.wait(purchase).unwrap();
    cluster.let_go();
    assert_eq!(goods(&mut cluster, [&stall, &buyer]), [[20, 3], [5, 2]]);
}

#[test]
fn offers_stop_once_one_has_been_held_for_nothing() {
    let (mut cluster, stall, buyer) = invited();
    cluster.call(&stall, set(json!({ "closed": true }))).unwrap();
    for _ in 0..3 {
        cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
        cluster.run_for(20 * MS);
    }
    assert_eq!((offers_held(&cluster), goods(&mut cluster, [&stall, &buyer])), (1, [[10, 4], [15, 1]]));
}

#[test]
fn nothing_is_held_for_an_owner_that_has_not_just_been_heard() {
    let (mut cluster, stall, buyer) = invited();
    cluster.crash(1, Crash::PowerLoss);
    cluster.run_for(100 * MS);
    let purchase = cluster.begin(&stall, buy(&buyer, json!(null)));
    cluster.run_for(SECOND);
    cluster.wait(purchase).unwrap();
    assert_eq!((offers_held(&cluster), goods(&mut cluster, [&stall, &buyer])), (0, [[20, 3], [5, 2]]));
}

#[test]
fn an_offer_with_no_event_moves_nothing_and_a_creators_or_a_malformed_one_holds_nothing() {
    let (mut cluster, stall, buyer) = invited();
    let creator = cluster.add_client(Principal { role: Role::Creator, name: "mallory".into() }, false);
    let (coins, half) = (Items::of([("coins", 5)]), Items(Packed::from_json(&json!({ "coins": 0.5 }))));
    let cases = [(creator, &*stall, &coins, 0), (0, &stall, &half, 0), (0, "no id", &coins, 0), (0, &buyer, &coins, 0)];
    for (client, object, give, held) in cases.into_iter().chain([(0, &*stall, &coins, 1), (0, "nobody", &coins, 2)]) {
        let offer = Offer { give: give.clone(), want: Items::of([("apple", 3)]) };
        let (shard, reign, number) = (u32::MAX, u64::MAX, u64::MAX);
        let sent = SentOffer { shard, reign, number, object: object.into(), avatar: buyer.clone(), offer };
        cluster.send_raw(client, 3, wire::encode(&ToNode::Offer(Box::new(sent))));
        cluster.run_for(100 * MS);
        assert_eq!((offers_held(&cluster), goods(&mut cluster, [&stall, &buyer])), (held, [[10, 4], [15, 1]]));
    }
}
