//! What a client's peek holds, and whom it waits for.

use crate::world::{World, buy, world, world_of};
use lanternfall_client::session::Options;
use lanternfall_client::{Call, Peek};
use lanternfall_model::protocol::{Key, ObjectView, Op, Reply, Write};
use lanternfall_model::{Code, MS, Name, Packed, Principal, Role, SECOND};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::{Address, ClientIndex, Cluster, Crash, Fate, event_op};
use lanternfall_world::PeerMessage;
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
fn the_first_peek_after_its_home_has_paused_does_not_wait_for_it() {
    let wait_with = |paused| {
        let mut cluster = world();
        let sign = cluster.object_on(if paused == 1 { 2 } else { 1 }, "sign", &[]);
        (0..20).for_each(|_| drop(peek(&mut cluster, &sign)));
        cluster.pause(paused, SECOND);
        let began = cluster.now();
        peek(&mut cluster, &sign);
        cluster.now() - began
    };
    let longest = world().nodes().into_iter().map(wait_with).max();
    assert!(longest < Some(10 * MS), "{longest:?}");
}

/// If it `is_doomed`, its ways into the grid are machines 7 and 8. Otherwise one at least is another.
fn creator_at_node_2(cluster: &mut Cluster, options: Options, is_doomed: bool) -> ClientIndex {
    loop {
        let holder = Principal::new(Role::Creator, "mara".into());
        let client = cluster.add_client_with(holder, false, Options { home: Some(2), ..options.clone() });
        cluster.run_for(10 * MS);
        if cluster.ways_of(client).iter().all(|way| [7, 8].contains(way)) == is_doomed {
            return client;
        }
    }
}

/// A creator's client sends `count` peeks for a lost shard, of which the last is one too many.
fn check_room_behind_peeks_of_a_lost_shard(options: Options, count: usize) {
    let mut cluster = world_of(Setup::new(9, 1));
    let (sign, lost) = (cluster.object_on(1, "sign", &[]), cluster.object_on(7, "lost", &[]));
    let client = creator_at_node_2(&mut cluster, options, false);
    let peek_sign = |cluster: &mut Cluster| {
        let request = cluster.peek(client, Peek::new(&*sign, 250));
        cluster.wait(request).map(drop)
    };
    peek_sign(&mut cluster).unwrap();
    [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    for _ in 0..2 {
        let requests = Vec::from_iter((0..count).map(|_| cluster.peek(client, Peek::new(&*lost, 250))));
        cluster.run_for(100 * MS);
        peek_sign(&mut cluster).unwrap();
        let codes = [count - 1, count - 2].map(|at| cluster.wait(requests[at]).unwrap_err().code);
        assert_eq!(codes, [Code::Overloaded, Code::Timeout]);
        cluster.run_for(SECOND);
    }
}

#[test]
fn peeks_of_a_lost_shard_leave_a_node_room_for_others() {
    check_room_behind_peeks_of_a_lost_shard(Options::default(), 10_001);
}

#[test]
fn peeks_of_a_lost_shard_leave_a_client_room_for_others() {
    check_room_behind_peeks_of_a_lost_shard(Options { in_flight_per_shard: 10, ..Options::default() }, 11);
}

#[test]
fn peeks_of_several_lost_shards_leave_room_for_others_at_every_node_that_is_asked() {
    let mut cluster = world_of(Setup::new(9, 1));
    let sign = cluster.object_on(1, "sign", &[]);
    let lost = [5, 6, 7].map(|node| cluster.object_on(node, "lost", &[]));
    let creator = Principal::new(Role::Creator, "mara".into());
    let client = cluster.add_client_with(creator, false, Options::default());
    [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.run_for(SECOND);
    for id in &lost {
        (0..10_001).for_each(|_| _ = cluster.peek(client, Peek::new(&**id, 250)));
    }
    for _ in 0..8 {
        cluster.run_for(150 * MS);
        let request = cluster.peek(client, Peek::new(&*sign, 250));
        cluster.wait(request).unwrap();
    }
}

/// Each changes the board, whose id is `event.args`.
const CHANGES: [&str; 3] = [
    "world.write(event.args, { set = { n = 1 } })",
    "world.call(event.args, 'mark')",
    "world.trade({ with = event.args, give = { chalk = 1 } })",
];

/// A scribe whose `go` has this body, and a board that has just been peeked at.
fn scribe_and_board(body: &str) -> (Cluster, Name, Name) {
    let mut cluster = world();
    let source =
        format!("return {{ go = function(self, event) {body} end, mark = function(self) self.state.n = 1 end }}");
    cluster.deploy("scribe", &source).unwrap();
    let (scribe, board) = (cluster.id_on(1, "scribe"), cluster.id_on(3, "board"));
    cluster.create(&scribe, Some("scribe"), json!({}), &[("chalk", 1)]).unwrap();
    cluster.create(&board, Some("scribe"), json!({ "n": 0 }), &[]).unwrap();
    cluster.event(&board, "mark", json!(null)).unwrap();
    cluster.call(&board, Op::Write(Write { set: Packed::from_json(&json!({ "n": 0 })), ..Write::default() })).unwrap();
    peek(&mut cluster, &board);
    (cluster, scribe, board)
}

fn is_changed(board: &ObjectView) -> bool {
    board.state.to_json() == json!({ "n": 1 }) || !board.items.is_empty()
}

#[test]
fn a_peek_holds_what_the_clients_event_wrote_elsewhere() {
    for change in CHANGES {
        for ending in ["", "return { 1 }", "self.state.done = true", "world.sleep(1) error('no')"] {
            for key in [None, Some(Key::Caller("k".into()))] {
                let (mut cluster, scribe, board) = scribe_and_board(&format!("{change} {ending}"));
                let call = Call::new(scribe, event_op("go", json!(board), None, None));
                let request = cluster.submit(0, key.into_iter().fold(call, Call::key));
                assert_eq!(matches!(cluster.wait(request), Ok(Reply::Result { .. })), !ending.contains("error"));
                assert!(is_changed(&peek(&mut cluster, &board)), "the peek lacks `{change} {ending}`");
            }
        }
    }
}

#[test]
fn a_peek_holds_what_the_clients_event_wrote_before_a_failover() {
    for change in CHANGES {
        let (mut cluster, scribe, board) = scribe_and_board(&format!("{change} world.sleep(200)"));
        let request = cluster.submit(0, Call::new(scribe, event_op("go", json!(board), None, None)).timeout_ms(9_000));
        cluster.run_for(50 * MS);
        cluster.pause(1, 5 * SECOND);
        cluster.wait(request).unwrap();
        let request = cluster.peek(0, Peek::new(board, 60_000));
        let Ok(Reply::Object(view)) = cluster.wait(request) else { panic!("the peek failed") };
        assert!(is_changed(&view), "the peek lacks `{change}`");
    }
}

#[test]
fn peeks_stay_with_replicas_after_a_purchase_and_an_event_that_kept_to_its_object() {
    let (mut cluster, scribe, board) = scribe_and_board("self.state.n = 2 world.sleep(1)");
    let stall = cluster.object_on(1, "stall", &[("apple", 1)]);
    let buyer = cluster.object_on(2, "ada", &[("coins", 10)]);
    cluster.event(&scribe, "go", json!(null)).unwrap();
    cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    cluster.pause(3, SECOND);
    let began = cluster.now();
    peek(&mut cluster, &board);
    assert!(cluster.now() - began < 10 * MS, "the peek went to the paused owner");
}

/// The client asks again after a reset, and the node has room for each peek only once.
#[test]
fn peeks_from_before_a_reset_leave_room_for_their_copies() {
    let mut cluster = world_of(Setup::new(9, 1));
    let (sign, slow) = (cluster.object_on(1, "sign", &[]), cluster.object_on(7, "slow", &[]));
    let client = creator_at_node_2(&mut cluster, Options::default(), false);
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
    let requests = Vec::from_iter((0..6_000).map(|_| cluster.peek(client, Peek::new(&*slow, 250))));
    cluster.run_for(100 * MS);
    cluster.intercept(move |packet| match packet.peer_message() {
        _ if packet.from == Address::Client(client) => Fate::Drop,
        Some(PeerMessage::Fetched { .. }) => Fate::Hold,
        _ => Fate::Pass,
    });
    cluster.peek(client, Peek::new(&*sign, 250));
    cluster.run_for(10 * MS);
    cluster.hold(|message| matches!(message, PeerMessage::Fetched { .. }));
    cluster.run_for(300 * MS);
    cluster.stop_intercepting();
    cluster.release_held();
    let codes = Vec::from_iter(requests.into_iter().filter_map(|it| cluster.wait(it).err()).map(|error| error.code));
    assert_eq!((codes.len(), codes.first()), (0, None));
}

/// The client loses both its ways. Its peeks and their copies then reach the node together, on a new one.
#[test]
fn a_peeks_copy_is_not_refused_for_the_place_that_it_holds_itself() {
    let mut cluster = world_of(Setup::new(9, 1));
    let sign = cluster.object_on(1, "sign", &[]);
    let client = creator_at_node_2(&mut cluster, Options::default(), true);
    let first = cluster.peek(client, Peek::new(&*sign, 250));
    cluster.wait(first).unwrap();
    [7, 8].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    let requests = Vec::from_iter((0..6_000).map(|_| cluster.peek(client, Peek::new(&*sign, 250))));
    let codes = Vec::from_iter(requests.into_iter().filter_map(|it| cluster.wait(it).err()).map(|error| error.code));
    assert_eq!((codes.len(), codes.first()), (0, None));
}
