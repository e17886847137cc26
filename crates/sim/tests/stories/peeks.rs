//! What a client's peek holds, and whom it waits for.

use crate::world::{World, buy, world};
use lanternfall_client::Peek;
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::{ObjectView, Reply};
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::Cluster;
use serde_json::json;

fn peek(cluster: &mut Cluster, id: &str) -> ObjectView {
    let request = cluster.peek(0, Peek::new(id, 250));
    let Ok(Reply::Object(view)) = cluster.wait(request) else { panic!("the peek failed") };
    *view
}

#[test]
fn a_peek_holds_the_buyers_side_of_the_clients_purchase() {
    let mut cluster = world();
    let stall = cluster.object_on(1, "stall", &[("apple", 1)]);
    let buyer = cluster.object_on(3, "ada", &[("coins", 10)]);
    peek(&mut cluster, &buyer);
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.run_for(20 * MS);
    assert_eq!(peek(&mut cluster, &buyer).items.0.to_json(), json!({ "apple": 1 }));
}

#[test]
fn a_peek_holds_the_effect_of_an_event_that_then_failed() {
    let mut cluster = world();
    cluster.deploy("half", "return { go = function(self) self.state.n = 1 world.sleep(1) error('no') end }").unwrap();
    let id = cluster.id_on(1, "half");
    cluster.create(&id, Some("half"), json!({ "n": 0 }), &[]).unwrap();
    peek(&mut cluster, &id);
    cluster.event(&id, "go", json!(null)).unwrap_err();
    assert_eq!(peek(&mut cluster, &id).state.to_json(), json!({ "n": 1 }));
}

#[test]
fn no_peek_waits_for_a_paused_node_that_does_not_own_its_object() {
    for paused in world().nodes() {
        let mut cluster = world();
        let sign = cluster.object_on(if paused == 1 { 2 } else { 1 }, "sign", &[]);
        cluster.run_for(SECOND);
        (0..20).for_each(|_| drop(peek(&mut cluster, &sign)));
        cluster.pause(paused, SECOND);
        for most in [40 * MS, 10 * MS] {
            let began = cluster.now();
            peek(&mut cluster, &sign);
            assert!(cluster.now() - began < most, "{} µs with node {paused} paused", cluster.now() - began);
        }
    }
}

#[test]
fn a_peek_holds_what_the_clients_event_wrote_elsewhere() {
    let mut cluster = world();
    let source = "return { go = function(_, event) world.write(event.args, { set = { n = 1 } }) return true end }";
    cluster.deploy("scribe", source).unwrap();
    let (scribe, board) = (cluster.id_on(1, "scribe"), cluster.id_on(3, "board"));
    cluster.create(&scribe, Some("scribe"), json!({}), &[]).unwrap();
    cluster.create(&board, None, json!({ "n": 0 }), &[]).unwrap();
    peek(&mut cluster, &board);
    cluster.event(&scribe, "go", json!(board)).unwrap();
    let state = peek(&mut cluster, &board).state.to_json();
    known_bug(72, "the peek lacks it", || assert_eq!(state, json!({ "n": 1 }), "the peek lacks it"));
}
