use crate::backup::{command, succeed};
use crate::world::{self, Visitor};
use serde_json::{Value, json};

#[test]
fn a_bulk_load_names_its_bad_lines_and_can_be_resent() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let saved_on_windows = "\u{feff}{\"id\": \"r:a\"}\r\n\r\n  \r\n{\"id\": \"r:b\", \"script\": \"door\"}";
    assert_eq!(operator.send("POST /v1/objects", saved_on_windows).ok(), json!({ "created": 2 }));
    assert_eq!(operator.send("POST /v1/objects", "").ok(), json!({ "created": 0 }));

    let long = "x".repeat(3 << 20);
    let mixed = [r#"{"id": "r:c"}"#, "", r#"{"id": "r:d""#, r#"{"id": "r:a"}"#, "{}", &long, r#"{"id": "r:e"}"#];
    let answer = operator.send("POST /v1/objects", mixed.join("\n"));
    assert_eq!((answer.failure(), &answer.body["created"]), ((400, "invalid"), &json!(2)));
    assert!(answer.message().starts_with("line 3: "), "{answer:?}");
    let failures = answer.body["failures"].as_array().unwrap().iter().map(|bad| json!([bad["line"], bad["code"]]));
    assert_eq!(failures.collect::<Value>(), json!([[3, "invalid"], [4, "exists"], [5, "invalid"], [6, "limit"]]));
    assert_eq!(operator.get("/v1/regions/r/objects?limit=3"), json!({ "ids": ["r:a", "r:b", "r:c"], "next": "r:c" }));
    assert_eq!(operator.get("/v1/regions/r/objects?after=r:c"), json!({ "ids": ["r:e"], "next": null }));

    let many: String =
        (0..20_000).map(|n| format!("{}\n", json!({ "id": format!("p{n}"), "items": { "coins": n } }))).collect();
    assert_eq!(operator.keyed("load").send("POST /v1/objects", &many).ok(), json!({ "created": 20_000 }));
    operator.send("DELETE /v1/objects/p0", "").ok();
    let resent = Visitor::operator(&cluster, 2).keyed("load").send("POST /v1/objects", &many);
    assert_eq!(resent.ok(), json!({ "created": 20_000 }));
    assert_eq!(operator.send("GET /v1/objects/p0", "").failure(), (404, "not_found"));
    assert_eq!(operator.get("/v1/objects/p19999")["items"], json!({ "coins": 19_999 }));

    let unkeyed = operator.send("POST /v1/objects", &many);
    assert_eq!(
        (unkeyed.failure(), &unkeyed.body["created"], &unkeyed.body["failed"]),
        ((409, "exists"), &json!(1), &json!(19_999))
    );
}

#[test]
fn a_keyed_load_that_was_refused_makes_the_rest_once_the_cause_is_gone() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let lines = format!("{}\n{}\n", json!({ "id": "hall:rug" }), json!({ "id": "hall:gate", "script": "gate" }));
    assert_eq!(operator.keyed("load").send("POST /v1/objects", &lines).failure(), (404, "not_found"));
    operator.send("PUT /v1/scripts/gate", "return {}").ok();
    let again = operator.keyed("load").send("POST /v1/objects", &lines);
    assert!(again.failure() == (404, "not_found") && again.message().contains("round 2"), "{again:?}");
    assert_eq!(operator.keyed("load").send("POST /v1/objects?round=2", &lines).ok(), json!({ "created": 2 }));
}

/// Bug 4502. Each load is refused, and then comes again once its cause is gone.
#[test]
fn a_late_copy_of_a_refused_load_makes_nothing() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let load = |name: &str, query: &str| {
        let rug = json!({ "id": format!("hall:{name}-rug") });
        let lines = format!("{rug}\n{}\n", json!({ "id": format!("hall:{name}"), "script": name }));
        operator.keyed(name).send(&format!("POST /v1/objects{query}"), lines).body["created"].clone()
    };
    let made_by_copy = |name: &str, query: &str| {
        assert_eq!(load(name, query), 1);
        operator.send(&format!("PUT /v1/scripts/{name}"), "return {}").ok();
        load(name, query)
    };
    assert_eq!([made_by_copy("gate", "?round=1"), load("gate", "?round=2"), load("gate", "?round=3")], [1, 2, 2]);
    assert_eq!([made_by_copy("latch", "?round=15"), load("latch", "?round=16")], [1, 2]);
    assert_eq!(made_by_copy("bolt", "?round=16"), 1, "made late");
    assert_eq!(operator.keyed("bolt").send("POST /v1/objects?round=17", "").failure(), (422, "limit"));
    assert_eq!(operator.send("POST /v1/objects?round=1", "").failure(), (400, "invalid"));
    assert_eq!(made_by_copy("hatch", ""), 1, "made late");
}

#[test]
fn the_load_command_finishes_a_file_of_large_objects() {
    let cluster = world::start();
    let (file, text) = (cluster.dir().join("objects.jsonl"), "x".repeat(30_000));
    let lines = (0..1_500).map(|n| format!("{}\n", json!({ "id": format!("hall:o{n}"), "state": { "text": text } })));
    std::fs::write(&file, lines.collect::<String>()).unwrap();
    assert_eq!(succeed(command("load", &cluster, &file))["created"], 1_500);
}
