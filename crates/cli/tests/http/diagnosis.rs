//! `top` and `trace`.

use crate::cluster::{Cluster, wait_for};
use crate::commands::command;
use crate::world::{self, Visitor, token};
use serde_json::{Value, json};

const MILL: &str = r#"local mill = {}
local function crack() error("jammed") end
function mill.jam() crack() end
function mill.grind() world.sleep(300) end
function mill.order(_, event) world.call(event.args.to, event.args.name, "a secret recipe") end
function mill.spin(_, event) for _ = 1, 200 do world.send(event.args, "rest") end end
function mill.rest() end
function mill.shout(_, event) error(event.args) end
return mill"#;

/// Each gets a mill, as `NAME:mill`.
fn millers(cluster: &Cluster) -> [Visitor; 2] {
    ["wren", "finch"].map(|name| {
        let miller = Visitor::holding(cluster, 2, &token(cluster, "creator", name));
        miller.send("PUT /v1/scripts/mill", MILL).ok();
        miller.send(&format!("PUT /v1/objects/{name}:mill"), json!({ "script": "mill" })).ok();
        miller
    })
}

/// A busy machine can make any node late.
fn from_all_nodes(visitor: &Visitor, path: &str) -> Value {
    wait_for("every node's answer", || Some(visitor.get(path)).filter(|answer| answer["unreachable"] == json!([])))
}

fn printed(cluster: &Cluster, line: &str) -> [String; 2] {
    let output = command(cluster, line).output().unwrap();
    assert_eq!(output.status.success(), output.stderr.is_empty(), "{output:?}");
    [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap())
}

#[test]
fn creators_see_their_own_failures_without_each_others_arguments() {
    let cluster = world::start();
    let ([wren, finch], operator) = (millers(&cluster), Visitor::operator(&cluster, 1));
    let order = json!({ "avatar": "ann", "args": { "to": "finch:mill", "name": "jam" } });
    assert_eq!(operator.send("POST /v1/objects/wren:mill/events/order", &order).failure().1, "script_error");
    let failures = |visitor| {
        let found = from_all_nodes(visitor, "/v1/traces?failed=true");
        let fields = ["object", "handler", "avatar", "sender", "args", "args_omitted", "stack"];
        Vec::from_iter(found["traces"].as_array().unwrap().iter().map(|trace| json!(fields.map(|it| &trace[it]))))
    };
    let stack = json!(["mill:2 in crack", "mill:3 in jam"]);
    let caller = json!(["wren:mill", "order", "ann", null, order["args"], null, ["mill:5 in order"]]);
    let callee = |args: Option<&str>, omitted: Option<&str>| {
        json!(["finch:mill", "jam", null, "wren:mill", args, omitted, stack])
    };
    assert_eq!(failures(&finch), [callee(None, Some("private"))]);
    let all = failures(&operator);
    assert!(all.len() == 2 && all.contains(&caller) && all.contains(&callee(Some("a secret recipe"), None)), "{all:?}");
    assert_eq!(failures(&wren), [caller]);
    assert_eq!(from_all_nodes(&wren, "/v1/traces?object=finch:mill")["traces"], json!([]));

    let line = &finch.wait_for_log("", 1)["lines"][0];
    assert_eq!((&line["handler"], &line["stack"]), (&json!("jam"), &stack));

    operator.send("POST /v1/objects/wren:mill/events/jam", json!({ "args": "x".repeat(3_000) })).failure();
    let large = &from_all_nodes(&wren, "/v1/traces?handler=jam")["traces"][0];
    assert_eq!((&large["args"], &large["args_omitted"]), (&Value::Null, &json!("large")));

    for (query, code) in [
        ("top?creator=finch", "denied"),
        ("traces?creator=finch", "denied"),
        ("top?by=script", "invalid"),
        ("top?seconds=0", "invalid"),
        ("top?seconds=61", "limit"),
        ("traces?limit=101", "limit"),
        ("traces?object=a:b:c", "invalid"),
        ("traces?failed=maybe", "invalid"),
    ] {
        assert_eq!(wren.send(&format!("GET /v1/{query}"), "").failure().1, code, "{query}");
    }
}

#[test]
fn an_answer_of_megabytes_loses_no_node() {
    let cluster = world::start();
    millers(&cluster);
    let asked = cluster.owner(1, "wren:mill") % 5 + 1;
    let (operator, event) = (Visitor::operator(&cluster, asked), json!({ "args": "\u{1}".repeat(2_000) }));
    let found = wait_for("a full page", || {
        for _ in 0..50 {
            operator.send("POST /v1/objects/wren:mill/events/shout", &event).failure();
        }
        Some(from_all_nodes(&operator, "/v1/traces?limit=100")).filter(|found| found["traces"][99].is_object())
    });
    assert!(found.to_string().len() > 2 << 20 && found["traces"][0]["args"] == event["args"]);
}

#[test]
fn the_commands_name_a_sender_a_slow_callee_and_a_silent_node() {
    let cluster = world::start();
    let [wren, finch] = millers(&cluster);
    cluster.ok(1, "POST", "/v1/objects/wren:mill/events/spin", json!({ "args": "finch:mill" }));
    cluster.ok(
        1,
        "POST",
        "/v1/objects/wren:mill/events/order",
        json!({ "args": { "to": "finch:mill", "name": "grind" } }),
    );

    let first = &from_all_nodes(&Visitor::operator(&cluster, 1), "/v1/top?by=creator")["rows"][0];
    assert!(first["creator"] == "wren" && first["messages"].as_u64() >= Some(200), "{first}");
    for (miller, name, other) in [(wren, "wren", "finch"), (finch, "finch", "wren")] {
        for by in ["object", "creator"] {
            let rows = from_all_nodes(&miller, &format!("/v1/top?by={by}"))["rows"].to_string();
            assert!(rows.contains(name) && !rows.contains(other), "{rows}");
        }
    }
    let whole =
        |line| wait_for("every node's answer", || Some(printed(&cluster, line)).filter(|[_, it]| it.is_empty()));
    let ([top, _], [trace, _]) = (whole("top --by creator"), whole("trace wren:mill --handler order --only slow"));
    assert!(top.lines().nth(1).unwrap().starts_with("wren "), "{top}");
    assert!(trace.contains(": call finch:mill grind") && trace.contains("mill:5 in order"), "{trace}");

    cluster.pause(4);
    for line in ["top", "trace"] {
        wait_for("the warning", || printed(&cluster, line)[1].contains("did not answer: [4]").then_some(()));
    }
    cluster.resume(4);
}
