//! Readers that move between nodes.

use crate::cluster::{Cluster, lanternfall, wait_for};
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

/// Bug 518. One node's shared follow keeps the version at which it first found no object.
#[test]
fn a_new_stream_shows_an_absence_no_older_than_an_earlier_stream_did() {
    let cluster = world::start();
    let [first, second] = [2, 3].map(|node| Visitor::operator(&cluster, node));
    let path = "/v1/watch?ids=town:ghost";
    let mut shared = first.watch(path);
    let before = shared.next("view")["version"].as_u64();
    cluster.ok(1, "PUT", "/v1/objects/town:neighbour", "");
    let seen = second.watch(path).next("view")["version"].as_u64();
    assert!(seen > before, "the shard has moved on");
    let view = first.watch(path).next("view");
    assert_eq!(view["deleted"], true);
    assert!(view["version"].as_u64() >= seen, "{view} came after version {seen:?}");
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

const CRIER: &str = "return { cry = function(_, event) for _ = 1, 100 do print(event.args) end end }";

#[test]
fn a_stream_of_logs_that_cannot_begin_as_early_as_asked_says_so() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/crier", CRIER);
    cluster.ok(1, "PUT", "/v1/objects/town:crier", json!({ "script": "crier" }));
    cluster.ok(1, "POST", "/v1/objects/town:crier/events/cry", json!({ "args": "hear" }));
    let operator = Visitor::operator(&cluster, 1);
    operator.wait_for_log("script=crier", 100);
    let opening =
        |query: &str| operator.watch(&format!("/v1/logs/watch?{query}")).names_until(|it| it["text"] == "hear");
    assert_eq!(opening("since_ms=0&limit=50"), ["missed", "line"]);
    assert_eq!([opening("since_ms=0&limit=500"), opening("limit=50")], [["line"]; 2]);
}

#[test]
fn a_stream_of_logs_that_falls_behind_says_so() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/crier", CRIER);
    cluster.ok(1, "PUT", "/v1/objects/town:crier", json!({ "script": "crier" }));
    let cry = |text: &str| cluster.ok(1, "POST", "/v1/objects/town:crier/events/cry", json!({ "args": text }));
    let reader = cluster.ids().into_iter().find(|node| *node != cluster.owner(1, "town:crier")).unwrap();
    let mut stream = Visitor::operator(&cluster, reader).watch("/v1/logs/watch");
    cry("first");
    assert_eq!(stream.names_until(|line| line["text"] == "first"), ["line"]);
    // Three times what a node keeps, while the stream's own node can fetch none of it.
    cluster.pause(reader);
    let other = cluster.ids().into_iter().find(|node| *node != reader).unwrap();
    for text in std::iter::repeat_n("x".repeat(1_900), 17).chain(["last".into()]) {
        cluster.ok(other, "POST", "/v1/objects/town:crier/events/cry", json!({ "args": text }));
    }
    cluster.resume(reader);
    let names = stream.names_until(|line| line["text"] == "last");
    assert!(names.iter().any(|name| name == "missed"), "{} of 1,800 lines came, and no word of the rest", names.len());
    // Once it has caught up, it has missed nothing more.
    for text in ["later", "latest"] {
        cry(text);
        let names = stream.names_until(|line| line["text"] == text);
        assert!(text == "later" || names.iter().all(|name| name == "line"), "{names:?}");
    }
}

#[test]
fn a_stream_keeps_saying_that_it_cannot_reach_an_owner() {
    let cluster = Cluster::start(8);
    cluster.ok(1, "PUT", "/v1/objects/stage:light", "");
    let keepers = cluster.ok(1, "GET", "/v1/objects/stage:light/owner", "");
    let keepers = keepers["followers"].as_array().unwrap().iter().chain([&keepers["node"]]);
    let keepers = Vec::from_iter(keepers.map(|node| node.as_u64().unwrap() as u32));
    let reader = cluster.ids().into_iter().find(|node| !keepers.contains(node)).unwrap();
    let mut stream = Visitor::operator(&cluster, reader).watch("/v1/objects/stage:light/watch");
    stream.next("view");
    // With its owner and one follower gone, the shard waits.
    keepers[2..].iter().for_each(|node| cluster.pause(*node));
    (0..3).for_each(|_| assert_eq!(stream.next("missed")["id"], "stage:light"));
    let mut resumed = Visitor::operator(&cluster, reader).with("last-event-id", "1").watch("/v1/watch?ids=stage:light");
    (0..2).for_each(|_| assert_eq!(resumed.next("missed")["id"], "stage:light"));
    keepers[2..].iter().for_each(|node| cluster.resume(*node));
    cluster.ok(reader, "PATCH", "/v1/objects/stage:light", json!({ "set": { "color": "blue" } }));
    while stream.next("view")["state"]["color"] != "blue" {}
}

/// Bug 557. The avatar's own shard is whole, so the node's follow of it has nothing to complain of.
#[test]
fn a_stream_keeps_saying_that_its_first_view_waits_for_a_trade() {
    let cluster = world::start_with(&["--nodes", "8"]);
    let keepers_of = |id: &str| {
        let keepers = cluster.ok(1, "GET", &format!("/v1/objects/{id}/owner"), "");
        let keepers = [&keepers["node"]].into_iter().chain(keepers["followers"].as_array().unwrap());
        Vec::from_iter(keepers.map(|node| node.as_u64().unwrap() as u32))
    };
    // On a busy machine, the stall's owner may have lost its lease before the trade begins.
    let (mut stream, paused) = wait_for("a trade to be left undecided", || {
        let stall = keepers_of("market:stall");
        let is_apart = |name: &String| keepers_of(name).iter().all(|node| !stall[2..].contains(node));
        let avatar = (0..).map(|number| format!("buyer{number}")).find(is_apart).unwrap();
        let reader = Visitor::operator(&cluster, keepers_of(&avatar)[0]);
        reader.send(&format!("PUT /v1/objects/{avatar}"), json!({ "items": { "coins": 1000 } }));
        let buy = |query: &str| {
            let line = format!("POST /v1/objects/market:stall/events/buy{query}");
            Visitor::operator(&cluster, stall[0]).send(&line, world::PURCHASE.replace("ann", &avatar))
        };
        buy("").ok();
        stall[2..].iter().for_each(|node| cluster.pause(*node));
        buy("?timeout_ms=1000");
        let mut stream = reader.watch(&format!("/v1/watch?ids={avatar}"));
        if stream.names_until(|_| true) == ["missed"] {
            return Some((stream, stall[2..].to_vec()));
        }
        stall[2..].iter().for_each(|node| cluster.resume(*node));
        None
    });
    stream.names_until(|_| true);
    paused.iter().for_each(|node| cluster.resume(*node));
    stream.next("view");
}

#[test]
fn a_stream_of_logs_says_that_a_restart_may_have_lost_lines() {
    let mut cluster = world::start();
    let mut stream = Visitor::operator(&cluster, 1).watch("/v1/logs/watch");
    cluster.kill(2);
    cluster.restart(2);
    assert_eq!(stream.next("missed"), json!({}));
}

#[test]
fn a_stream_of_logs_names_a_node_whose_lines_it_cannot_get() {
    let cluster = world::start();
    let early = Visitor::operator(&cluster, 1).watch("/v1/logs/watch");
    cluster.pause(2);
    let late = Visitor::operator(&cluster, 1).watch("/v1/logs/watch");
    for mut stream in [early, late] {
        while !stream.next("unreachable")["nodes"].as_array().unwrap().contains(&json!(2)) {}
    }
    cluster.resume(2);
}
