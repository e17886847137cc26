//! Work that a release left unfinished: a handler in each kind of wait, timers, letters and upgrades.

use crate::cluster::Cluster;
use crate::{REGIONS, get, wait_for_state};
use serde_json::{Value, json};

const WORKER: &str = include_str!("unfinished.luau");
/// A timer's paused first turn, a write, and a paused send. Only 76422ca left the write waiting behind the send.
const BRIEF_WAITS: [&str; 3] = ["late:pauses", "late:writes", "late:desk"];

const JAR_IN_COINS: &str = "return { amount = function(self) return self.state.amount end }";
const JAR_IN_CENTS: &str = r#"
local jar = { state_version = 2 }
function jar._upgrade(self)
    self.state.amount *= 100
    while self.state.gate and not world.read(self.state.gate, { fresh = true }).state.open do world.sleep(300) end
end
function jar.amount(self) return self.state.amount end
return jar
"#;

/// Each handler, its object's first state, and the fields that it must end with.
fn cases() -> [(&'static str, Value, Value); 12] {
    [
        ("sleeps", json!({}), json!({})),
        ("locks", json!({}), json!({"order": "holder, waiter", "waiters": 1})),
        ("calls", json!({}), json!({"answer": "pong"})),
        ("sends", json!({}), json!({})),
        ("trades", json!({}), json!({})),
        ("reads", json!({}), json!({"saw_own_write": true})),
        ("traced", json!({"scores": {"ada": 1}}), json!({"scores": {"ada": 2, "bo": 9}, "traced": 1})),
        ("stores", json!({}), json!({"found": [31, "麻", 130, 31, "card"]})),
        ("writes_back", json!({"total": 10}), json!({"total": 15})),
        ("loses", json!({"total": 10}), json!({"total": 70, "refusal": "conflict"})),
        ("forks", json!({}), json!({"answers": ["slow", true, "slept"]})),
        ("plans", json!({}), json!({"no id": 1, "text id": 1, "number id": 1, "step": "stopped"})),
    ]
}

fn set(cluster: &Cluster, id: &str, fields: Value) {
    cluster.ok(1, "PATCH", &format!("/v1/objects/{id}"), json!({"set": fields}));
}

pub fn start_handler(cluster: &Cluster, script: &str, id: &str, handler: &str, state: &Value) {
    let object = json!({"script": script, "state": state, "items": {"gem": 5}});
    cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), object);
    cluster.ok(1, "POST", &format!("/v1/objects/{id}/events/begin"), json!({"args": handler}));
    wait_for_state(cluster, id, "its first turns", |state| state["begun"] == 1);
}

fn amount(cluster: &Cluster, id: &str) -> Value {
    cluster.ok(1, "POST", &format!("/v1/objects/{id}/events/amount"), "")["result"].take()
}

pub fn begin(cluster: &Cluster, region: &str) {
    let id = |name: &str| format!("{region}:{name}");
    let put = |name, object: Value| cluster.ok(1, "PUT", &format!("/v1/objects/{}", id(name)), object);
    cluster.ok(1, "PUT", "/v1/scripts/worker", WORKER);
    put("gate", json!({"script": "worker"}));
    put("mailbox", json!({"script": "worker", "state": {"starts_late": true}}));
    for (handler, state, _) in cases() {
        start_handler(cluster, "worker", &id(handler), handler, &state);
    }
    set(cluster, &id("loses"), json!({"total": 70}));
    set(cluster, &id("traced"), json!({"scores": {"ada": 1, "bo": 9}}));
    wait_for_state(cluster, &id("traced"), "a traced turn", |state| state["traced"] == 1);

    let script = format!("jar-{region}");
    cluster.ok(1, "PUT", &format!("/v1/scripts/{script}"), JAR_IN_COINS);
    for (name, gate) in [("old-jar", None), ("new-jar", None), ("slow-jar", Some(id("gate")))] {
        put(name, json!({"script": script, "state": {"amount": 7}}));
        set(cluster, &id(name), json!({"gate": gate}));
        assert_eq!(amount(cluster, &id(name)), 7);
    }
    cluster.ok(1, "PUT", &format!("/v1/scripts/{script}"), JAR_IN_CENTS);
    assert_eq!(amount(cluster, &id("new-jar")), 700);
    let path = format!("/v1/objects/{}/events/amount?timeout_ms=200", id("slow-jar"));
    assert_ne!(cluster.request(1, "POST", &path, &[], "").0, 200);
    wait_for_state(cluster, &id("slow-jar"), "half an upgrade", |state| state["amount"] == 700);
}

/// These last only a few seconds.
pub fn begin_brief_waits(cluster: &Cluster) {
    (1..=8).for_each(|n| drop(cluster.ok(1, "PUT", &format!("/v1/objects/post{n}"), "{}")));
    cluster.ok(1, "PUT", "/v1/objects/late:desk", json!({"script": "worker"}));
    start_handler(cluster, "worker", "late:pauses", "pauses", &json!({}));
    start_handler(cluster, "worker", "late:writes", "writes", &json!({}));
}

pub fn check_nothing_has_finished(cluster: &Cluster) {
    let ids = REGIONS.iter().flat_map(|region| cases().map(|(handler, ..)| format!("{region}:{handler}")));
    for id in ids.chain(BRIEF_WAITS.into_iter().filter(|id| *id != "late:writes").map(String::from)) {
        assert_eq!(get(cluster, &id)["state"]["done"], Value::Null, "{id}");
    }
}

pub fn check_finished(cluster: &Cluster, id: &str, fields: &Value) {
    let state = wait_for_state(cluster, id, "the handler's end", |state| !state["done"].is_null());
    assert_eq!((&state["begun"], &state["done"]), (&json!(1), &json!(1)), "{id}");
    for (field, value) in fields.as_object().unwrap() {
        assert_eq!(&state[field], value, "{field} of {id}");
    }
}

pub fn finish(cluster: &Cluster) {
    REGIONS.iter().for_each(|region| set(cluster, &format!("{region}:gate"), json!({"open": true})));
    BRIEF_WAITS.iter().for_each(|id| check_finished(cluster, id, &json!({})));
    for region in REGIONS {
        let id = |name: &str| format!("{region}:{name}");
        cases().iter().for_each(|(handler, _, fields)| check_finished(cluster, &id(handler), fields));
        let mail = wait_for_state(cluster, &id("mailbox"), "the letters", |state| state["heard"] == "123");
        assert_eq!(mail["inits"], 1);
        assert_eq!(get(cluster, &id("trades"))["items"], json!({"gem": 2}));
        assert_eq!(get(cluster, &id("gate"))["items"], json!({"gem": 3}));
        for jar in ["old-jar", "new-jar", "slow-jar"] {
            assert_eq!(amount(cluster, &id(jar)), 700, "{jar} is upgraded once");
        }
    }
}
