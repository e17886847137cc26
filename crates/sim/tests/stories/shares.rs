//! One creator tries to take the time, the queues or the places that another needs.

use crate::strangers::{Plaza, code, event, request};
use crate::world::{World, buy};
use lanternfall_model::protocol::{Batch, Create, Op, ToNode};
use lanternfall_model::{Code, Items, MS, NodeId, SECOND, script_object_id, wire};
use lanternfall_sim::cluster::Fate;
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

/// How long each of twenty events, 20 ms apart, takes.
fn ping_times(plaza: &mut Plaza, door: &str) -> Vec<u64> {
    let times = (0..20).map(|_| {
        plaza.cluster.run_for(20 * MS);
        let asked = plaza.cluster.now();
        assert_eq!(plaza.cluster.event(door, "ping", json!(null)), Ok(json!("pong")));
        (plaza.cluster.now() - asked) / MS
    });
    times.collect()
}

/// A ping takes two steps of 4 ms. It takes a third if two of its followers spend one on other shards' heartbeats, of logs or of scripts' copies.
/// A second run holds the latter back during each ping, and excuses none for them.
#[test]
fn endless_loops_do_not_delay_a_neighbour() {
    for (phase, holds_copies) in (0..6).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut plaza = Plaza::new();
        let (door, hog) = (plaza.object("alice", "door", json!({})), plaza.object("mallory", "hog", json!({})));
        let (owner, busy) = (plaza.cluster.owner_of(&door).unwrap().into(), Rc::new(RefCell::new(BTreeSet::new())));
        let (noted, members) = (busy.clone(), plaza.cluster.map().shard_of(&door).members.clone());
        plaza.cluster.observe(move |packet| {
            let is_heartbeat = match packet.peer_message() {
                Some(PeerMessage::ScriptCopies(_)) => !holds_copies,
                other => matches!(other, Some(PeerMessage::Log(_))),
            };
            if is_heartbeat && packet.from != owner && packet.to != owner {
                let is_busy = |it: &&NodeId| [packet.from, packet.to].contains(&(**it).into());
                noted.borrow_mut().extend(members.iter().filter(is_busy).copied());
            }
        });
        plaza.cluster.run_for(phase * 3 * MS);
        (0..100).for_each(|_| _ = plaza.as_mallory(&hog, event("work", json!(1e12))));
        for ping in 0..20 {
            plaza.cluster.run_for(20 * MS);
            let asked = plaza.cluster.now();
            busy.borrow_mut().clear();
            if holds_copies {
                plaza.cluster.intercept(move |packet| match packet.peer_message() {
                    Some(PeerMessage::ScriptCopies(_)) if packet.from != owner && packet.to != owner => Fate::Hold,
                    _ => Fate::Pass,
                });
            }
            assert_eq!(plaza.cluster.event(&door, "ping", json!(null)), Ok(json!("pong")));
            let ms = (plaza.cluster.now() - asked) / MS;
            assert!(ms <= if busy.borrow().len() >= 2 { 14 } else { 10 }, "ping {ping} took {ms} ms in phase {phase}");
            plaza.cluster.stop_intercepting();
            plaza.cluster.release_held();
        }
        assert!(plaza.gauges().queued_tasks > 50);
    }
}

#[test]
fn a_flood_of_sends_to_a_neighbours_object_does_not_delay_its_other_events() {
    let mut plaza = Plaza::new();
    let (door, pest) = (plaza.object("alice", "door", json!({})), plaza.object("mallory", "pest", json!({})));
    for _ in 0..10 {
        plaza.as_mallory(&pest, event("pester", json!({ "id": door, "name": "work", "args": 50_000 })));
    }
    let times = ping_times(&mut plaza, &door);
    assert!(plaza.gauges().queued_messages > 1_000);
    assert!(times.iter().all(|ms| *ms <= 20), "{times:?}");
}

#[test]
fn undecided_gifts_leave_room_for_a_purchase() {
    let mut plaza = Plaza::new();
    let buyer = plaza.cluster.object_on(2, "buyer", &[("coins", 10)]);
    let stall = plaza.cluster.object_on(3, "stall", &[("apple", 1)]);
    let (giver, dusty) = (plaza.id("giver"), crate::strangers::made_by("mallory", "rogue", json!({})));
    plaza.cluster.call(&giver, Op::Create(Box::new(Create { items: Items::of([("dust", 2_000)]), ..dusty }))).unwrap();
    let slow = giver.clone();
    plaza.cluster.steer(move |message| match message {
        PeerMessage::Vote { coordinator, .. } if *coordinator == slow => Fate::Drop,
        _ => Fate::Pass,
    });
    (0..2).for_each(|_| _ = plaza.as_mallory(&giver, event("shower", json!(buyer))));
    plaza.cluster.run_for(100 * MS);
    plaza.cluster.call(&stall, buy(&buyer, json!(null))).unwrap();
    assert_eq!(plaza.cluster.count(&stall, "coins"), 10);
}

#[test]
fn one_creator_cannot_fill_the_line_for_the_compiler() {
    let mut plaza = Plaza::new();
    let script = script_object_id("mallory", "slow");
    let deploys: Vec<_> =
        (0..300).map(|_| plaza.as_mallory(&script, Op::Deploy { source: "return {}".into() })).collect();
    let refused = deploys.into_iter().filter(|deploy| code(plaza.cluster.wait(*deploy)) == Some(Code::Overloaded));
    assert!((40..=44).contains(&refused.count()));
}

#[test]
fn a_small_frame_cannot_ask_for_a_mountain_of_answers_at_once() {
    let mut plaza = Plaza::new();
    let id = plaza.object("mallory", "tome", json!({ "text": "x".repeat(60_000) }));
    let (batch, clock_ms) = plaza.batch();
    let get = |seq| request(seq, clock_ms, &id, Op::Get { items: false });
    let peek = ToNode::Peek {
        number: 1 << 40,
        id: id.clone(),
        max_age_ms: 60_000,
        min_version: 0,
        timeout_ms: 1_000,
        sent: None,
    };
    let frames = [
        ("reads", wire::encode(&ToNode::Batch(Batch { requests: (1..=500).map(get).collect(), ..batch.clone() }))),
        ("resends", wire::encode(&ToNode::Batch(Batch { requests: vec![get(1)], ..batch.clone() })).repeat(500)),
        ("peeks", wire::encode(&peek).repeat(500)),
        (
            "follows",
            wire::encode(&ToNode::Follow {
                shard: batch.shard,
                reign: batch.reign,
                number: 1,
                ids: vec![id.clone(); 500],
            }),
        ),
        ("maps", wire::encode(&ToNode::WantMap { held: 0 }).repeat(500_000)),
    ];
    let heard = plaza.listen();
    let bursts = frames.map(|(name, frame)| {
        plaza.cluster.send_raw(plaza.mallory, 1, frame);
        let steps = (0..100).map(|_| {
            plaza.cluster.run_for(4 * MS);
            heard.borrow_mut().drain(..).map(|frame| frame.len()).sum::<usize>()
        });
        (name, steps.max().unwrap())
    });
    assert!(bursts.iter().all(|(_, bytes)| (1..5 << 20).contains(bytes)), "{bursts:?}");
    plaza.cluster.run_for(SECOND);
    assert_eq!(plaza.cluster.event(&id, "ping", json!(null)), Ok(json!("pong")));
}
