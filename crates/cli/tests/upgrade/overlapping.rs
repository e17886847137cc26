//! What release 7cc21189 left: handlers that share an object, a call back that waits for a lock, and letters that run no handler.

use crate::cluster::{Cluster, wait_for};
use crate::unfinished::{check_finished, start_handler};
use crate::{REGIONS, get, wait_for_state};
use serde_json::{Value, json};

/// The objects that keep sending questions, and as many that keep causing tracers.
const STREAMS: usize = 8;

/// Each handler, its object's first state, and the fields that it must end with.
fn cases() -> [(&'static str, Value, Value); 5] {
    [
        ("shares_a_count", json!({"price": 4, "takings": 0, "served": 0}), json!({"takings": 12, "served": 3})),
        ("shares_a_store", json!({}), json!({})),
        ("locks_out_a_call_back", json!({}), json!({"order": "holder", "visits": 1, "asked": 1, "signed": 1})),
        (
            "caught_second_write",
            json!({"scores": {"ada": 1, "bo": 1}}),
            json!({"scores": {"ada": 9, "bo": 2}, "ada": "conflict", "bo": true}),
        ),
        ("keeps_callers_waiting", json!({}), json!({"strays": null})),
    ]
}

fn streams(handler: &str) -> impl Iterator<Item = String> {
    (1..=STREAMS).map(move |n| format!("late:{handler}{n}"))
}

/// The region's gate must be there.
pub fn begin(cluster: &Cluster, region: &str) {
    cluster.ok(1, "PUT", "/v1/scripts/crowd", include_str!("overlapping.luau"));
    cluster.ok(1, "PUT", &format!("/v1/objects/{region}:clerk"), json!({"script": "crowd"}));
    for (handler, state, _) in cases() {
        start_handler(cluster, "crowd", &format!("{region}:{handler}"), handler, &state);
    }
}

/// These fill the log, so they begin last.
pub fn begin_streams(cluster: &Cluster) {
    for handler in ["asks", "traces"] {
        streams(handler).for_each(|id| start_handler(cluster, "crowd", &id, handler, &json!({"sent": 0})));
    }
}

pub fn check_nothing_has_finished(cluster: &Cluster) {
    for id in REGIONS.iter().flat_map(|region| cases().map(|(handler, ..)| format!("{region}:{handler}"))) {
        assert_eq!(get(cluster, &id)["state"]["done"], Value::Null, "{id}");
    }
}

/// The gates must be open.
pub fn finish(cluster: &Cluster) {
    for handler in ["asks", "traces"] {
        for id in streams(handler) {
            let path = format!("/v1/objects/{id}/events/stop");
            cluster.ok(1, "POST", &path, json!({"args": format!("_{handler}")}));
        }
    }
    for region in REGIONS {
        for (handler, _, fields) in cases() {
            check_finished(cluster, &format!("{region}:{handler}"), &fields);
        }
    }
    for id in streams("traces") {
        wait_for_state(cluster, &id, "every caller's end", |state| state["ended"] == state["sent"]);
    }
    let clerk = wait_for("every call to be heard once", || {
        let sent: Option<u64> = streams("asks").map(|id| get(cluster, &id)["state"]["sent"].as_u64()).sum();
        Some(get(cluster, "late:clerk")["state"].take()).filter(|clerk| clerk["heard"].as_u64() == sent)
    });
    assert_eq!(clerk["strays"], Value::Null, "a question or a tracer has run a handler");
}
