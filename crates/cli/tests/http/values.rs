use crate::cluster::lanternfall;
use crate::world::{self, Visitor};
use serde_json::{Value, json};

const LONG_IDS: [&str; 3] = ["76561198000000001", "-9007199254740993", "123456789012345678901234567890"];

#[test]
fn a_whole_number_that_cannot_be_held_is_invalid_wherever_it_enters() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    for id in LONG_IDS {
        let is_explained = |message: &str| message.contains(id) && message.contains("string");
        for (line, body) in [
            ("PUT /v1/objects/x:new", format!(r#"{{"state": {{"id": {id}}}}}"#)),
            ("PATCH /v1/objects/ann", format!(r#"{{"set": {{"ids": [{id}]}}}}"#)),
            ("PATCH /v1/objects/ann", format!(r#"{{"add": {{"n": {id}}}}}"#)),
            ("POST /v1/objects/town:door/events/touch", format!(r#"{{"args": {id}}}"#)),
        ] {
            let answer = operator.send(line, body);
            assert!(answer.failure() == (400, "invalid") && is_explained(answer.message()), "{line}: {answer:?}");
        }

        let (state, file) = (format!(r#"{{"id": {id}}}"#), cluster.dir().join("objects.jsonl"));
        let line = format!(r#"{{"id": "x:new", "state": {state}}}"#);
        assert!(is_explained(&format!("{:?}", operator.send("POST /v1/objects", &line))));
        std::fs::write(&file, line).unwrap();
        for command in [
            &["spawn", "x:new", "--state", &state][..],
            &["send", "town:door", "touch", &state],
            &["load", file.to_str().unwrap()],
        ] {
            let output = lanternfall().args(command).arg("--json").env("LANTERNFALL_CLUSTER", cluster.path()).output();
            let error = serde_json::from_slice::<Value>(&output.unwrap().stdout).unwrap()["error"].take();
            assert!(
                error["code"] == "invalid" && is_explained(error["message"].as_str().unwrap()),
                "{command:?}: {error}"
            );
        }
    }
    assert_eq!(operator.send("GET /v1/objects/x:new", "").failure(), (404, "not_found"));

    let state = json!({ "n": (1_u64 << 53) - 1, "huge": 1e300, "id": LONG_IDS[0], "third": 0.1 + 0.2 });
    operator.send("PUT /v1/objects/x:new", json!({ "state": state })).ok();
    assert_eq!(operator.get("/v1/objects/x:new")["state"], state);
    operator.send("PATCH /v1/objects/x:new", json!({ "add": { "n": 1 } })).ok();
    assert_eq!(operator.send("PATCH /v1/objects/x:new", json!({ "add": { "n": 1 } })).failure(), (400, "invalid"));
    assert_eq!(operator.get("/v1/objects/x:new")["state"]["n"], 1_u64 << 53);
}
