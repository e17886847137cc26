//! Handlers that releases from 62b93f0 on left suspended with claims, with calls back, and after a caught `conflict`.

use crate::cluster::Cluster;
use crate::unfinished::{check_finished, start_handler};
use crate::{REGIONS, get};
use serde_json::{Value, json};

/// Each handler, its object's first state, and the fields that it must end with.
fn cases() -> [(&'static str, Value, Value); 7] {
    let caught = |handler| (handler, json!({"list": [1]}), json!({"list": [9], "code": "conflict"}));
    [
        ("claims", json!({"seats": 1}), json!({"seats": 0, "seated": 1})),
        ("claims_key_and_item", json!({}), json!({"found": [2, 0]})),
        ("awaits_call_back", json!({"prizes": 1}), json!({"prizes": 0, "left": 0})),
        ("is_called_back", json!({"prizes": 1}), json!({"prizes": 0, "left": 0})),
        caught("caught_lost_update"),
        caught("caught_old_table"),
        caught("caught_in_builtin"),
    ]
}

/// The region's gate must be there.
pub fn begin(cluster: &Cluster, region: &str) {
    cluster.ok(1, "PUT", "/v1/scripts/rival", include_str!("contested.luau"));
    cluster.ok(1, "PUT", &format!("/v1/objects/{region}:bank"), json!({"script": "rival"}));
    for (handler, state, _) in cases() {
        start_handler(cluster, "rival", &format!("{region}:{handler}"), handler, &state);
    }
}

pub fn check_nothing_has_finished(cluster: &Cluster) {
    for id in REGIONS.iter().flat_map(|region| cases().map(|(handler, ..)| format!("{region}:{handler}"))) {
        assert_eq!(get(cluster, &id)["state"]["done"], Value::Null, "{id}");
    }
}

/// The gates must be open.
pub fn finish(cluster: &Cluster) {
    for region in REGIONS {
        for (handler, _, fields) in cases() {
            check_finished(cluster, &format!("{region}:{handler}"), &fields);
        }
        assert_eq!(get(cluster, &format!("{region}:bank"))["items"], json!({"gem": 8}));
    }
}
