//! Readers that move between nodes.

use crate::cluster::{Cluster, lanternfall};
use crate::world::{self, Visitor, names_away_from};
use serde_json::{Value, json};

#[test]
fn a_reader_that_switches_nodes_sees_no_version_go_back() {
    // Distance keeps replicas and shared follows behind the owner.
    let cluster = Cluster::start_with(&["--nodes", "4", "--rtt-ms", "40"]);
    let id = names_away_from(&cluster, 3).next().unwrap();
    let path = format!("/v1/objects/{id}");
    let (near, far) = (Visitor::operator(&cluster, cluster.owner(1, &id)), Visitor::operator(&cluster, 3));
    near.send(&format!("PUT {path}"), "").ok();
    let _shared = far.watch(&format!("/v1/watch?ids={id}"));
    let by_command = || {
        let arguments = ["get", &id, "--max-age-ms", "60000", "--json", "--cluster"];
        serde_json::from_slice(&lanternfall().args(arguments).arg(cluster.path()).output().unwrap().stdout).unwrap()
    };
    let readers: [&dyn Fn() -> Value; 3] = [
        &|| far.get(&format!("{path}?max_age_ms=60000")),
        &|| far.watch(&format!("/v1/watch?ids={id}")).next("view"),
        &by_command,
    ];
    for read in readers.iter().cycle().take(18) {
        read();
        let written = near.send(&format!("PATCH {path}"), json!({ "add": { "n": 1 } })).ok();
        assert_eq!(read()["version"], written["version"]);
    }
}

#[test]
fn a_watcher_that_comes_back_is_told_what_it_may_have_missed() {
    let cluster = world::start();
    let returning = Visitor::operator(&cluster, 2).with("last-event-id", "1");
    for path in ["/v1/objects/town:door/watch", "/v1/watch?ids=town:door"] {
        let mut events = returning.watch(path);
        assert_eq!(events.next("view")["id"], "town:door");
        assert_eq!(events.next("missed"), json!({ "id": "town:door" }));
    }
    cluster.ok(1, "DELETE", "/v1/objects/town:door", "");
    let mut events = returning.watch("/v1/objects/town:door/watch");
    assert_eq!(events.next("view")["deleted"], true);
    let made = cluster.ok(1, "PUT", "/v1/objects/town:door", json!({ "script": "door" }));
    cluster.ok(1, "POST", "/v1/objects/town:door/events/touch", json!({ "avatar": "ann" }));
    assert!(events.next("view")["version"].as_u64() >= made["version"].as_u64());
    assert_eq!(events.next("emit")["name"], "creak");
}

#[test]
fn one_stream_can_watch_a_thousand_of_the_longest_ids() {
    let cluster = Cluster::start(4);
    let ids = Vec::from_iter((0..1_000).map(|number| format!("{number:0128}")));
    let mut events = Visitor::operator(&cluster, 1).stream("POST /v1/watch", json!({ "ids": ids }));
    let mut seen = Vec::from_iter(ids.iter().map(|_| events.next("view")["id"].as_str().unwrap().to_owned()));
    seen.sort();
    assert_eq!(seen, ids);
    let in_url = format!("/v1/watch?ids={}", ids[..500].join(","));
    assert_eq!(Visitor::operator(&cluster, 1).watch(&in_url).next("view")["deleted"], true);
}
