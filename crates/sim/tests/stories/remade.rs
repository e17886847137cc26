//! An object is deleted and made again while work for the old one is outstanding. None of it may reach the new one.

use crate::strangers::{Plaza, code, event, made_by};
use crate::world::World;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Create, Extra, Op};
use lanternfall_model::{Code, Items, MS, Principal, SECOND};
use lanternfall_world::PeerMessage;
use serde_json::json;

#[test]
fn a_search_for_the_old_objects_script_leaves_the_new_one_alone() {
    let mut plaza = Plaza::new();
    let (parent, child) = (plaza.object("mallory", "parent", json!({})), plaza.id("child1"));
    plaza.cluster.hold(|message| {
        matches!(message, PeerMessage::Fetched { .. } | PeerMessage::Feed(_) | PeerMessage::WantCopy(_))
    });
    plaza.cluster.event(&parent, "spawn", json!({ "from": 1, "to": 1, "script": "missing", "bytes": 0 })).unwrap();
    plaza.cluster.call(&child, Op::Delete).unwrap();
    plaza.object("mallory", "child1", json!({ "watch": parent, "nap_ms": 3_000 }));
    plaza.cluster.run_for(50 * MS);
    let ping = plaza.cluster.begin_event(&child, "ping", json!(null));
    plaza.cluster.run_for(50 * MS);

    plaza.cluster.let_go();
    assert!(plaza.cluster.outcome(ping).is_none(), "`_init` has not ended");
    assert_eq!(plaza.cluster.wait_for_result(ping), Ok(json!("pong")));
}

#[test]
fn the_old_objects_locks_do_not_bind_the_new_one() {
    let mut plaza = Plaza::new();
    let shop = plaza.object("mallory", "shop", json!({}));
    plaza.cluster.begin_event(&shop, "lock", json!(3_600_000));
    plaza.cluster.call(&shop, Op::Delete).unwrap();
    plaza.object("alice", "shop", json!({}));
    assert_eq!(plaza.cluster.event(&shop, "lock", json!(1)), Ok(json!("locked")));
}

#[test]
fn the_old_objects_trade_does_not_spend_the_new_ones_items() {
    let mut plaza = Plaza::new();
    let (chest, thief) = (plaza.object("mallory", "chest", json!({})), plaza.object("mallory", "thief", json!({})));
    plaza.object("alice", "other", json!({}));
    let treasure = Create { items: Items::of([("coins", 5)]), ..made_by("alice", "rogue", json!({})) };
    plaza.cluster.begin_event(&chest, "vanish", json!(thief));
    let remake = Op::Create(Box::new(treasure));
    // The id is taken until that handler has ended.
    assert_eq!(code(plaza.cluster.call(&chest, remake.clone())), Some(Code::Exists));
    plaza.cluster.call(&chest, remake).unwrap();
    plaza.cluster.run_for(SECOND);
    assert_eq!((plaza.cluster.count(&chest, "coins"), plaza.cluster.count(&thief, "coins")), (5, 0));
}

#[test]
fn an_event_in_the_old_creators_queue_does_not_run_the_new_creators_script() {
    let mut plaza = Plaza::new();
    let (shop, hog) = (plaza.object("mallory", "shop", json!({})), plaza.object("mallory", "hog", json!({})));
    plaza.object("alice", "other", json!({}));
    plaza.cluster.begin(&shop, Op::Delete);
    (0..4).for_each(|_| _ = plaza.cluster.begin_event(&hog, "work", json!(1e9)));
    let late = plaza.cluster.begin(&shop, event("work", json!(1e6)));
    plaza.cluster.run_for(20 * MS);
    let other = plaza.cluster.add_client(Principal::operator(), false);
    let remake = Op::Create(Box::new(made_by("alice", "rogue", json!({}))));
    let remake = plaza.cluster.submit(other, Call::new(shop, remake));
    plaza.cluster.wait(remake).unwrap();
    assert_eq!(code(plaza.cluster.wait(late)), Some(Code::Conflict));
}

#[test]
fn a_delete_waits_for_its_own_clients_event_to_start_but_not_for_a_gateways() {
    let mut plaza = Plaza::new();
    let bed = plaza.object("mallory", "bed", json!({ "nap_ms": 3_000 }));
    let ping = plaza.cluster.begin_event(&bed, "ping", json!(null));
    plaza.cluster.call(&bed, Op::Delete).unwrap();
    assert_eq!(plaza.cluster.wait_for_result(ping), Ok(json!("pong")));

    plaza.object("mallory", "bed", json!({ "nap_ms": 3_000 }));
    let [ping, delete] = [event("ping", json!(null)), Op::Delete].map(|op| {
        let extra = Extra { acting_for: Some(Principal::operator()), ..Extra::default() };
        plaza.cluster.submit(0, Call { extra: Some(Box::new(extra)), ..Call::new(&*bed, op) })
    });
    plaza.cluster.wait(delete).unwrap();
    assert_eq!(code(plaza.cluster.wait(ping)), Some(Code::NotFound));
}

#[test]
fn the_old_objects_offer_does_not_cover_the_new_ones_items() {
    let mut plaza = Plaza::new();
    let (chest, thief) = (plaza.object("mallory", "chest", json!({})), plaza.object("mallory", "thief", json!({})));
    plaza.cluster.event(&chest, "offer_and_vanish", json!(thief)).unwrap();
    let treasure = Create { items: Items::of([("coins", 5)]), ..made_by("alice", "rogue", json!({})) };
    plaza.cluster.call(&chest, Op::Create(Box::new(treasure))).unwrap();
    plaza.cluster.run_for(SECOND);
    assert_eq!((plaza.cluster.count(&chest, "coins"), plaza.cluster.count(&thief, "coins")), (5, 0));
}

#[test]
fn the_old_objects_send_to_itself_does_not_raise_the_new_ones_private_handler() {
    let mut plaza = Plaza::new();
    let shop = plaza.object("mallory", "shop", json!({}));
    plaza.object("alice", "other", json!({}));
    plaza.cluster.begin_event(&shop, "whisper_and_vanish", json!(null));
    plaza.object("alice", "shop", json!({}));
    plaza.cluster.run_for(SECOND);
    assert_eq!(plaza.cluster.field(&shop, "heard"), json!(null));
}
