use crate::cluster::{lanternfall, wait_for};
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

#[test]
fn a_malformed_vector_is_invalid_wherever_it_enters() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    for parts in [json!([1, null, 3]), json!([1, 2]), json!([1, 2, 3, 4]), json!([1e39, 0, 0]), json!("1,2,3")] {
        let at = json!({ "at": [{ "$vector": parts }] });
        for (line, body) in [
            ("PUT /v1/objects/x:new", json!({ "state": at })),
            ("PATCH /v1/objects/ann", json!({ "set": at })),
            ("POST /v1/objects/town:door/events/touch", json!({ "args": at })),
        ] {
            let answer = operator.send(line, body);
            let is_explained = answer.message().contains("three finite 32-bit numbers");
            assert!(answer.failure() == (400, "invalid") && is_explained, "{line} with {parts}: {answer:?}");
        }
    }
}

#[test]
fn a_private_name_is_hidden_at_any_depth_on_every_way_out() {
    let cluster = world::start();
    let state = json!({ "seats": [{ "name": "ann", "_hand": ["ace"] }], "deck": { "_order": [1], "left": 1 } });
    let public = json!({ "seats": [{ "name": "ann" }], "deck": { "left": 1 } });
    cluster.ok(1, "PUT", "/v1/objects/inn:table", json!({ "creator": "cleo", "state": state }));
    let source = "local spy = {}
        function spy.look() return { world.read('inn:table').state, world.read_all({ 'inn:table' })[1].state } end
        function spy._init() world.watch('inn:table', '_saw') end
        function spy._saw(self, event) self.state.saw = event.view.state end
        return spy";
    cluster.ok(1, "PUT", "/v1/scripts/spy", source);
    for (name, seen) in [("cleo", &state), ("dan", &public)] {
        let visitor = Visitor::holding(&cluster, 2, &world::token(&cluster, "creator", name));
        assert_eq!(visitor.get("/v1/objects/inn:table")["state"], *seen);
        assert_eq!(visitor.get("/v1/objects/inn:table?max_age_ms=1000")["state"], *seen);
        assert_eq!(visitor.watch("/v1/objects/inn:table/watch").next("view")["state"], *seen);
        let spy = format!("/v1/objects/{name}:spy");
        cluster.ok(1, "PUT", &spy, json!({ "creator": name, "script": "spy" }));
        assert_eq!(cluster.ok(1, "POST", &format!("{spy}/events/look"), "{}")["result"], json!([seen, seen]));
        let saw = || Some(cluster.ok(1, "GET", &spy, "")["state"]["saw"].take()).filter(|saw| !saw.is_null());
        assert_eq!(wait_for("the watch", saw), *seen);
    }
    let game = Visitor::holding(&cluster, 1, &world::token(&cluster, "game", "lobby"));
    assert_eq!(game.send("PATCH /v1/objects/ann", json!({ "set": { "bag": { "_gems": 9 } } })).failure().1, "denied");
}

#[test]
fn a_field_that_takes_a_whole_number_takes_it_as_a_float_too() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1).timed("market");
    let stay =
        operator.send("PUT /v1/avatars/ann/region", json!({ "region": "market" })).ok()["stay"].as_f64().unwrap();
    let version = operator.get("/v1/objects/ann")["version"].as_f64().unwrap();
    let offer = json!({ "give": { "coins": 10.0 }, "lasts_ms": 6e4 });
    let event = json!({ "object": "market:stall", "name": "buy", "avatar": "ann", "offer": offer, "stay": stay });
    for (line, field, body) in [
        ("PATCH /v1/objects/ann", "if_version", json!({ "set": { "a": 1 }, "if_version": version, "stay": stay })),
        ("POST /v1/regions/market/frames", "number", json!({ "number": 1.0, "positions": {}, "events": [event] })),
        ("POST /v1/objects/market:stall/events/buy", "stay", json!({ "avatar": "ann", "offer": offer, "stay": stay })),
        ("PUT /v1/avatars/ann/region", "stay", json!({ "region": null, "stay": stay })),
    ] {
        for bad in [json!(1.5), json!(-1.0), json!(-1), json!(1e300), json!("1")] {
            let mut body = body.clone();
            body[field] = bad;
            assert_eq!(operator.send(line, &body).failure(), (400, "invalid"), "{body}");
        }
        operator.send(line, body).ok();
    }
    assert_eq!(operator.get("/v1/objects/ann")["items"]["apple"], 2);
}
