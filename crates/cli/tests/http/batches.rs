//! `POST /v1/batch`: each call has its own key, place and outcome.

use crate::cluster::Cluster;
use crate::world::{self, Visitor, token};
use serde_json::{Value, json};

/// The answer's lines, in the order in which they came.
fn batch(visitor: &Visitor, calls: &[Value]) -> Vec<Value> {
    let body = String::from_iter(calls.iter().map(|call| format!("{call}\r\n")));
    match visitor.send("POST /v1/batch", body).ok() {
        Value::String(lines) => lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect(),
        only => vec![only],
    }
}

fn in_order(visitor: &Visitor, calls: &[Value]) -> Vec<Value> {
    let mut told = batch(visitor, calls);
    told.sort_by_key(|it| it["line"].as_u64());
    assert!(told.iter().map(|it| it["line"].as_u64().unwrap()).eq(1..=calls.len() as u64), "{told:?}");
    told
}

fn event(id: &str, name: &str, body: Value) -> Value {
    json!({ "method": "POST", "path": format!("/v1/objects/{id}/events/{name}"), "body": body })
}

fn statuses(told: &[Value]) -> Vec<u64> {
    told.iter().map(|it| it["status"].as_u64().unwrap()).collect()
}

#[test]
fn each_call_is_answered_as_its_own_route_would_and_applies_once_under_its_key() {
    let cluster = world::start();
    let add = |key| json!({ "method": "PATCH", "path": "/v1/objects/ann", "key": key, "body": { "add": { "n": 1 } } });
    let calls = [
        add("one"),
        event("town:door", "say", json!({ "args": "a\nb" })),
        event("town:door", "say", json!({ "misspelt": 1 })),
        event("town:nothing", "say", json!({})),
        json!({ "method": "GET", "path": "/v1/objects/ann?min_version=1&max_age_ms=0" }),
        json!({ "method": "GET", "path": "/v1/objects/ann?misspelt=1" }),
        json!({ "method": "GET", "path": "/v1/objects/ann/watch" }),
        json!({ "method": "DELETE", "path": "/v1/objects/town:door", "body": { "if_version": 1 } }),
        json!({ "method": "GET", "path": "/v1/objects/ann/key" }),
        add("two"),
    ];
    for node in [1, 2] {
        let told = in_order(&Visitor::operator(&cluster, node), &calls);
        assert_eq!(statuses(&told), [200, 200, 400, 404, 200, 400, 400, 400, 200, 200], "{told:?}");
        assert_eq!((&told[1]["body"]["result"], &told[3]["body"]["final"]), (&json!("a\nb"), &json!(true)));
        assert_eq!(told[4]["body"]["state"]["n"], node, "it reads between the two writes, and later after both");
    }
    let operator = Visitor::operator(&cluster, 3);
    operator.keyed("two").send("PATCH /v1/objects/ann", json!({ "add": { "n": 1 } })).ok();
    let made = &batch(&operator, &[add("three"), event("market:stall", "buy", world::PURCHASE.parse().unwrap())]);
    let key = made.iter().find_map(|it| it["key"].as_str()).expect("a change with no key is given one");
    assert_eq!(operator.keyed(key).send("POST /v1/objects/market:stall/events/buy", world::PURCHASE).ok()["result"], 1);
    assert_eq!(operator.get("/v1/objects/ann")["state"]["n"], 3);
}

#[test]
fn a_call_has_no_more_rights_in_a_batch() {
    let cluster = world::start();
    let game = Visitor::holding(&cluster, 1, &token(&cluster, "game", "north"));
    let calls = [
        json!({ "method": "PATCH", "path": "/v1/objects/ann", "body": { "mint": { "coins": 1 } } }),
        json!({ "method": "GET", "path": "/v1/objects/town:door" }),
        json!({ "method": "GET", "path": "/v1/objects/$map" }),
        json!({ "method": "POST", "path": "/v1/tokens", "body": { "role": "operator", "name": "me" } }),
    ];
    let told = in_order(&game, &calls);
    assert_eq!((statuses(&told), &told[1]["body"]["state"]), (vec![403, 200, 400, 400], &json!({})));
}

#[test]
fn a_batch_that_is_malformed_makes_no_call() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let add = format!("{}\n", json!({ "method": "PATCH", "path": "/v1/objects/ann", "body": { "add": { "n": 1 } } }));
    assert_eq!(operator.send("POST /v1/batch", format!("{add}{{")).failure(), (400, "invalid"));
    assert_eq!(operator.send("POST /v1/batch", add.repeat(1_001)).failure(), (422, "limit"));
    assert_eq!(operator.keyed("all").send("POST /v1/batch", &add).failure(), (400, "invalid"));
    assert_eq!(operator.get("/v1/objects/ann")["state"], json!({}));
}

fn with_script(source: &str, id: &str, state: Value) -> (Cluster, Visitor) {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/own", source);
    cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "own", "state": state }));
    let operator = Visitor::operator(&cluster, 1);
    (cluster, operator)
}

#[test]
fn calls_start_in_order_and_an_avatars_event_sees_the_purchase_before_it() {
    let source = "return {
        count = function(self) self.state.n += 1 return self.state.n end,
        buy = function(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.paid = true end,
        enter = function(self) return self.state.paid end,
    }";
    let (_cluster, operator) = with_script(source, "fair:gate", json!({ "n": 0 }));
    let told = in_order(&operator, &vec![event("fair:gate", "count", json!({})); 1_000]);
    assert!(told.iter().all(|it| it["body"]["result"] == it["line"]));
    let buy = event("fair:gate", "buy", json!({ "avatar": "ann", "offer": { "give": { "coins": 1 } } }));
    let told = in_order(&operator, &[buy, event("fair:gate", "enter", json!({ "avatar": "ann" }))]);
    assert_eq!(told[1]["body"]["result"], true, "{told:?}");
}

/// The node tries each call again after a second, in another session (bug 7400).
#[test]
fn calls_keep_their_order_while_their_shard_has_no_owner() {
    let source = "return { count = function(self) self.state.n += 1 return self.state.n end }";
    let (mut cluster, operator) = with_script(source, "fair:gate", json!({ "n": 0 }));
    let members = operator.get("/v1/objects/fair:gate/owner");
    let [owner, second, third] = [&members["node"], &members["followers"][0], &members["followers"][1]]
        .map(|id| serde_json::from_value(id.clone()).unwrap());
    let mut count = event("fair:gate", "count", json!({ "avatar": "ann" }));
    count["timeout_ms"] = 60_000.into();
    let operator = Visitor::operator(&cluster, third);
    cluster.kill(second);
    cluster.kill(owner);
    let sending = std::thread::spawn(move || in_order(&operator, &vec![count; 500]));
    std::thread::sleep(std::time::Duration::from_millis(1_500));
    cluster.restart_all(&[owner, second]);
    let counts = Vec::from_iter(sending.join().unwrap().iter().map(|it| it["body"]["result"].as_u64()));
    assert_eq!(counts, Vec::from_iter((1..=500).map(Some)));
}

#[test]
fn a_slow_call_delays_no_other_and_has_its_own_deadline() {
    let cluster = world::start();
    let mut nap = event("town:door", "nap", json!({ "args": 60_000 }));
    nap["timeout_ms"] = 5_000.into();
    let told = batch(&Visitor::operator(&cluster, 1), &[nap, event("town:door", "say", json!({ "args": 1 }))]);
    assert_eq!((&told[0]["line"], statuses(&told)), (&json!(2), vec![200, 504]));
}

fn patch(id: &str, body: Value) -> Value {
    json!({ "method": "PATCH", "path": format!("/v1/objects/{id}"), "body": body })
}

/// Bug 11404.
#[test]
fn a_write_that_names_a_store_keeps_its_place() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    for round in 0..10 {
        let first = patch("ann", json!({ "set": { "n": -1 }, "stores": { "notes": { "a": round } } }));
        assert_eq!(statuses(&in_order(&operator, &[first, patch("ann", json!({ "set": { "n": round } }))])), [200; 2]);
        assert_eq!(operator.get("/v1/objects/ann")["state"]["n"], round);
    }
}

/// Bug 11421.
#[test]
fn a_number_that_is_too_large_refuses_only_its_own_call() {
    let cluster = world::start();
    let calls = [1, 76_561_198_000_000_001_u64, 2].map(|id| patch("ann", json!({ "set": { "id": id } })));
    assert_eq!(statuses(&in_order(&Visitor::operator(&cluster, 1), &calls)), [200, 400, 200]);
}

/// Bug 11405.
#[test]
fn a_slow_call_is_said_to_have_started_only_to_a_caller_who_names_itself() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/cat", "return { nap = function() world.sleep(1500) end }");
    cluster.ok(1, "PUT", "/v1/objects/town:cat", json!({ "script": "cat" }));
    let (operator, nap) = (Visitor::operator(&cluster, 1), [event("town:cat", "nap", json!({}))]);
    assert_eq!(statuses(&batch(&operator, &nap)), [200]);
    // A busy machine may be too late to tell.
    let asker = operator.with("lanternfall-client", "me");
    let told = crate::cluster::wait_for("word of a start", || Some(batch(&asker, &nap)).filter(|it| it.len() == 2));
    assert_eq!((&told[0], &told[1]["status"]), (&json!({ "line": 1, "started": true }), &json!(200)));
}

/// Bug 11431.
#[test]
fn an_event_runs_the_script_that_the_line_before_it_has_set() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    for name in ["old", "new"] {
        cluster.ok(
            1,
            "PUT",
            &format!("/v1/scripts/{name}"),
            format!("return {{ name = function() return '{name}' end }}"),
        );
    }
    for id in (0..10).map(|number| format!("fair:stall{number}")) {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "old", "state": { "price": 1 } }));
        let set = json!({ "method": "PUT", "path": format!("/v1/objects/{id}/script"), "body": { "script": "new" } });
        assert_eq!(in_order(&operator, &[set, event(&id, "name", json!({}))])[1]["body"]["result"], "new");
    }
}

/// Bug 11432.
#[test]
fn a_creators_small_calls_count_towards_its_room_for_bodies() {
    let cluster = world::start();
    let wren = Visitor::holding(&cluster, 1, &token(&cluster, "creator", "wren"));
    wren.send(
        "PUT /v1/scripts/cat",
        "return { nap = function(self) while not self.state.up do world.sleep(500) end end }",
    )
    .ok();
    wren.send("PUT /v1/objects/town:cat", json!({ "script": "cat" })).ok();
    let naps = vec![event("town:cat", "nap", json!({ "args": "z".repeat(7_900) })); 120];
    let told = std::thread::scope(|scope| {
        let batches = Vec::from_iter((0..12).map(|_| scope.spawn(|| batch(&wren, &naps))));
        let has_filled = || {
            cluster
                .ok(1, "GET", "/metrics", "")
                .as_str()?
                .lines()
                .any(|line| {
                    line.starts_with("lanternfall_http_body_bytes")
                        && line.rsplit(' ').next().and_then(|it| it.parse::<f64>().ok()) > Some(7e6)
                })
                .then_some(())
        };
        crate::cluster::wait_for("the bodies to be counted", has_filled);
        cluster.ok(1, "PATCH", "/v1/objects/town:cat", json!({ "set": { "up": true } }));
        Vec::from_iter(batches.into_iter().flat_map(|it| it.join().unwrap()))
    });
    assert!(statuses(&told).iter().all(|status| [200, 429].contains(status)));
}
