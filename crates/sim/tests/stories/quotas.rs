//! One creator tries to make a node keep more and more.

use crate::strangers::{Plaza, code, event, request};
use crate::world::World;
use lanternfall_model::protocol::{Batch, Op, ToNode};
use lanternfall_model::{Code, MS, SECOND, format_name, limits, wire};
use lanternfall_sim::cluster::Crash;
use serde_json::json;

#[test]
fn objects_and_timers_stop_at_their_creators_quota() {
    let mut plaza = Plaza::new();
    let (parent, other) = (plaza.object("mallory", "parent", json!({})), plaza.object("alice", "other", json!({})));
    let litter = |round: u64| event("spawn", json!({ "from": round * 15, "to": round * 15 + 14, "bytes": 65_000 }));
    let refusal = (0..150).find_map(|round| plaza.cluster.call(&parent, litter(round)).err()).expect("no limit");
    assert_eq!(refusal.code, Code::Limit, "{refusal}");

    plaza.cluster.crash(1, Crash::Kill);
    assert_eq!(code(plaza.cluster.call(&parent, event("plan", json!(65_000)))), Some(Code::Limit));
    assert_eq!(code(plaza.cluster.call(&other, litter(200))), None);
    assert_eq!(code(plaza.cluster.call(&parent, event("ping", json!(null)))), None);
    (0..16).for_each(|number| _ = plaza.cluster.call(&plaza.id(&format!("child{number}")), Op::Delete).unwrap());
    assert_eq!(code(plaza.cluster.call(&parent, event("plan", json!(65_000)))), None);
}

#[test]
fn objects_that_spawn_as_they_start_do_not_swell_their_queue() {
    let mut plaza = Plaza::new();
    plaza.object("mallory", "rabbit", json!({ "litter": 100 }));
    plaza.cluster.run_for(200 * MS);
    // An object that has not started counts twice: as parked, and for its `_init`.
    assert!((10_000..21_000).contains(&plaza.gauges().queued_tasks), "{}", plaza.gauges().queued_tasks);
}

#[test]
fn spawns_cannot_name_new_scripts_without_end() {
    let mut plaza = Plaza::new();
    let parent = plaza.object("mallory", "parent", json!({}));
    let litter = |round: u64| json!({ "from": round * 100, "to": round * 100 + 99, "script": "new", "bytes": 0 });
    let refusal = (0..12).find_map(|round| plaza.cluster.event(&parent, "spawn", litter(round)).err());
    assert_eq!(refusal.map(|error| error.code), Some(Code::Limit));
}

#[test]
fn a_watch_that_renews_itself_does_not_swell_its_queue() {
    let mut plaza = Plaza::new();
    let mirror = plaza.object("mallory", "mirror", json!({}));
    plaza.cluster.event(&mirror, "watch_again", json!(null)).unwrap();
    plaza.cluster.run_for(600 * MS);
    assert!(plaza.gauges().queued_tasks < 10, "{}", plaza.gauges().queued_tasks);
}

#[test]
fn a_creator_cannot_watch_new_targets_or_fetch_them_without_end() {
    let mut plaza = Plaza::new();
    let watchers: Vec<_> = (0..160).map(|number| plaza.object("mallory", &format!("eye{number}"), json!({}))).collect();
    let watches: Vec<_> = watchers.iter().map(|id| plaza.as_mallory(id, event("watch", json!(id)))).collect();
    let codes: Vec<_> = watches.into_iter().map(|watch| code(plaza.cluster.wait(watch))).collect();
    assert_eq!((codes[0], codes[159]), (None, Some(Code::Limit)));

    plaza.cluster.run_for(2 * SECOND);
    // Their bound of 0 can never be kept.
    let asked = |plaza: &Plaza| {
        let counters = plaza.cluster.host(1).status().unwrap().counters;
        (counters.fetches, counters.messages_sent)
    };
    let (fetches, messages) = asked(&plaza);
    plaza.cluster.run_for(2 * SECOND);
    assert_eq!(asked(&plaza).0, fetches);
    assert!((1..10_000).contains(&(asked(&plaza).1 - messages)), "{}", asked(&plaza).1 - messages);
}

#[test]
fn requests_for_objects_that_never_start_are_not_kept_without_end() {
    let mut plaza = Plaza::new();
    let ids = ["a", "b"].map(|name| plaza.object("mallory", name, json!({ "nap_ms": 1e9 })));
    let load = event("ping", json!("x".repeat(60_000)));
    for round in 0..60 {
        let client = plaza.cluster.add_client(lanternfall_model::Principal::operator(), false);
        for _ in 0..10 {
            plaza.cluster.submit(client, lanternfall_client::Call::new(ids[round % 2].clone(), load.clone()));
        }
        plaza.cluster.run_for(20 * MS);
    }
    assert!((500..590).contains(&plaza.gauges().queued_tasks), "{}", plaza.gauges().queued_tasks);
}

#[test]
fn a_creator_cannot_open_sessions_without_end() {
    let mut plaza = Plaza::new();
    let id = plaza.object("mallory", "thing", json!({}));
    let (batch, clock_ms) = plaza.batch();
    for round in 0..10u64 {
        let requests = vec![request(1, clock_ms, &id, Op::Get { items: false })];
        let open = |session: u64| Batch { session: round << 32 | session, requests: requests.clone(), ..batch.clone() };
        let frame = (0..2_000).flat_map(|session| wire::encode(&ToNode::Batch(open(session))));
        plaza.cluster.send_raw(plaza.mallory, 1, frame.collect());
        plaza.cluster.run_for(8 * MS);
    }
    assert!(plaza.gauges().unheard_outcomes < 17_000, "{}", plaza.gauges().unheard_outcomes);
    assert_eq!(plaza.cluster.refused_frames[0].code, Code::Overloaded);

    plaza.cluster.run_for(12 * 60 * SECOND);
    let ping = plaza.as_mallory(&id, event("ping", json!(null)));
    assert_eq!(plaza.cluster.wait_for_result(ping), Ok(json!("pong")));
}

#[test]
fn a_send_that_is_never_taken_does_not_pin_later_outcomes_without_end() {
    let mut plaza = Plaza::new();
    let (caller, callee) = (plaza.object("mallory", "caller", json!({})), plaza.object("mallory", "callee", json!({})));
    let sleeper = plaza.object("mallory", "sleeper", json!({ "nap_ms": 20_000 }));
    plaza.cluster.event(&caller, "pester", json!({ "id": sleeper, "name": "ping" })).unwrap();
    let call = json!({ "id": callee, "name": "ramble" });
    for _ in 0..30 {
        (0..50).for_each(|_| _ = plaza.cluster.begin_event(&caller, "call", call.clone()));
        plaza.cluster.run_for(100 * MS);
    }
    plaza.cluster.run_for(5 * SECOND);
    assert!(plaza.gauges().unheard_outcomes < 2_200, "{}", plaza.gauges().unheard_outcomes);
    plaza.cluster.run_for(20 * SECOND);
    assert_eq!(plaza.cluster.event(&caller, "call", json!({ "id": callee, "name": "ping" })), Ok(json!(null)));
}

#[test]
fn a_creator_at_its_limit_of_follows_may_ask_for_one_of_them_again() {
    let mut plaza = Plaza::new();
    let (Batch { shard, reign, .. }, _) = plaza.batch();
    let most = limits::FOLLOWS_PER_CREATOR_CONNECTION;
    // The client unfollows what it has not asked for itself, so the frames of a round go together.
    for (last, refusals) in [(0..1, 0), (most..most + 1, 1)] {
        for (number, range) in (1..).zip([0..most, last]) {
            let ids = range.map(|at| format_name!("{}:{at}", plaza.region)).collect();
            plaza.cluster.send_raw(plaza.mallory, 1, wire::encode(&ToNode::Follow { shard, reign, number, ids }));
        }
        plaza.cluster.run_for(100 * MS);
        assert_eq!(plaza.cluster.refused_frames.len(), refusals);
    }
}
