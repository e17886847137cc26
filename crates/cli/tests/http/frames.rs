//! Frames, `world.near` and sensors.

use crate::cluster::{Cluster, lanternfall, wait_for};
use crate::library::connect;
use crate::presence::scoped_token;
use crate::world::{self, Visitor, token};
use lanternfall_client::Event;
use lanternfall_model::Code;
use lanternfall_model::space::Frame;
use serde_json::{Value, json};
use std::time::Duration;

const FRAMES: &str = "POST /v1/regions/north-1/frames";
const EYE: &str = r#"return {
    _init = function(self) world.sense("_seen", vector.zero, 5) end,
    _seen = function(self, event)
        for _, id in event.args.entered do self.state[id] = (self.state[id] or "") .. "+" end
        for _, id in event.args.left do self.state[id] = (self.state[id] or "") .. "-" end
    end,
    count = function(self, event) return #world.near(vector.zero, 50, { max_age_ms = event.args }) end,
}"#;

fn start() -> (Cluster, String) {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/eye", EYE);
    cluster.ok(1, "PUT", "/v1/objects/north-1:eye", json!({ "script": "eye" }));
    let token = scoped_token(&cluster, "north");
    // An event waits for `_init`.
    let first_look = Visitor::holding(&cluster, 1, &token).send("POST /v1/objects/north-1:eye/events/count", "");
    assert_eq!(first_look.failure(), (503, "stale"));
    (cluster, token)
}

/// Ann is in the sensor for every second frame, and Bo for every third. Cy never leaves.
fn frame(number: u64) -> Frame {
    let at = |period: u64| [9.0 * (number % period) as f32, 0.0, 0.0];
    Frame { number, positions: [("ann", at(2)), ("bo", at(3)), ("cy", at(1))].into_iter().collect() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sensor_misses_no_brief_visit_and_alternates_through_a_kill_and_near_is_never_falsely_empty() {
    let (mut cluster, token) = start();
    let owner = cluster.owner(1, "north-1:eye");
    let (north, visitor) =
        (connect(&cluster.file.with_token(&token)).await, Visitor::holding(&cluster, owner % 5 + 1, &token));
    let state_once = |field: &str, trail: &str| {
        let state = || Some(visitor.get("/v1/objects/north-1:eye")["state"].clone());
        wait_for("the reports", || state().filter(|state| state[field] == trail))
    };
    (0..30).for_each(|number| _ = visitor.timed("north-1").send(FRAMES, json!(frame(number))).ok());
    for sent in Vec::from_iter((30..60).map(|number| north.frame("north-1", frame(number)))) {
        assert_eq!(sent.await, Ok(3));
    }
    assert_eq!(
        state_once("ann", &"+-".repeat(30)),
        json!({ "ann": "+-".repeat(30), "bo": "+-".repeat(20), "cy": "+" })
    );

    let mut looks = Vec::new();
    for number in 60..150 {
        drop(north.frame("north-1", frame(number)));
        looks.push(north.event("north-1:eye", "count", Event::default()));
        if number == 80 {
            cluster.kill(owner);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    for look in looks {
        let count = look.await.map(|handled| handled.result.to_json()).map_err(|error| error.code);
        assert!(count == Ok(json!(3)) || count == Err(Code::Stale), "{count:?}");
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(north.event("north-1:eye", "count", Event::default()).await.unwrap_err().code, Code::Stale);

    north.frame("north-1", Frame { number: 150, ..Frame::default() }).await.unwrap();
    let state = state_once("cy", "+-");
    for (id, before, most) in [("ann", 30, 75), ("bo", 20, 50)] {
        let trail = state[id].as_str().unwrap();
        assert!((before + 1..=most).any(|visits| trail == "+-".repeat(visits)), "{id}: {trail}");
    }
}

#[test]
fn a_frames_events_see_its_positions_and_apply_once_even_if_those_are_late() {
    let (cluster, token) = start();
    let stall = json!({ "script": "stall", "state": { "sold": 0 }, "items": { "apple": 9 } });
    cluster.ok(1, "PUT", "/v1/objects/north-1:stall", stall);
    let stay = cluster.ok(1, "PUT", "/v1/avatars/ann/region", json!({ "region": "north-1" }))["stay"].clone();
    let mut buy = json!({ "object": "north-1:stall", "name": "buy", "avatar": "ann", "offer": { "give": { "coins": 10 } }, "stay": stay });
    let count = json!({ "object": "north-1:eye", "name": "count", "args": 60_000 });
    let events = json!([buy, buy, count, { "object": "north-1:nothing", "name": "buy" }]);
    let body = json!({ "number": 5, "positions": { "ann": [1, 2.5, 3], "bo": [0, 0, 99] }, "events": events });
    let north = Visitor::holding(&cluster, 1, &token).timed("north-1");
    let first = north.send(FRAMES, &body);
    let results = &first.body["results"];
    assert_eq!([0, 1, 2].map(|at| results[at]["result"].as_u64()), [1, 2, 1].map(Some), "{first:?}");
    assert_eq!(results[3]["error"]["code"], "not_found");
    assert!(results[3]["key"].is_string());
    assert_eq!(north.keyed("frame-5").send(FRAMES, &body).failure(), (400, "invalid"));
    assert_eq!(north.get("/v1/regions/north-1/frames/newest")["positions"]["ann"], json!([1.0, 2.5, 3.0]));

    buy["key"] = "late".into();
    // A busy machine may let a second pass between the two.
    let late = wait_for("a frame that is too late", || {
        north.send(FRAMES, json!({ "number": 9, "positions": {} })).ok();
        let answer = north.send(FRAMES, json!({ "number": 8, "positions": {}, "events": [buy] })).ok();
        Some(answer).filter(|answer| answer["positions_error"]["code"] == "conflict")
    });
    assert_eq!(late["results"][0]["result"], 3);
    let alone = json!({ "avatar": "ann", "offer": buy["offer"], "stay": stay });
    assert_eq!(north.keyed("late").send("POST /v1/objects/north-1:stall/events/buy", alone).ok(), late["results"][0]);
    assert_eq!(north.get("/v1/objects/ann")["items"]["coins"], 970);
}

/// Bug 1703.
#[test]
fn a_frame_needs_its_time_and_a_late_copy_of_the_first_is_not_taken_for_a_restart() {
    let (cluster, token) = start();
    let north = Visitor::holding(&cluster, 1, &token);
    for sender in [north.clone(), north.with("frame-time", "noon")] {
        let refused = sender.send(FRAMES, json!(frame(1)));
        assert!(refused.failure() == (400, "invalid") && refused.message().contains("Frame-Time"), "{refused:?}");
    }
    let first = north.timed("north-1");
    first.send(FRAMES, json!(frame(1))).ok();
    north.timed("north-1").send(FRAMES, json!(frame(2))).ok();
    std::thread::sleep(Duration::from_millis(1_100));
    assert_eq!(first.send(FRAMES, json!(frame(1))).ok()["positions_error"]["code"], "conflict");
    assert_eq!(north.timed("north-1").send(FRAMES, json!(frame(1))).ok(), json!({ "results": [] }));
}

/// Bug 6301.
#[test]
fn a_bad_event_is_refused_alone() {
    let (cluster, north) = start();
    let north = Visitor::holding(&cluster, 1, &north).timed("north-1");
    cluster.ok(1, "PUT", "/v1/objects/north-1:door", json!({ "script": "door" }));
    let say = |args: &[u8]| [br#"{"object": "north-1:door", "name": "say", "args": "#, args, b"}"].concat();
    let bad_events = [
        say(br#""cut \ud83c""#),
        say(b"\"cut \xf0\x9f\""),
        say(b"\"\\\xff\""),
        say(b"123456789012345678901"),
        say(b"1e999"),
        say(["[".repeat(500), "]".repeat(500)].concat().as_bytes()),
        say(json!("x".repeat(200_000)).to_string().as_bytes()),
        say(br#"1, "key": """#),
        say(br#"1, "stay": 1.5"#),
        say(br#"1, "offer": {"give": {"coins": -1}}"#),
        say(br#"1, "colour": "red""#),
        br#"{"object": "town:door", "name": "say"}"#.into(),
        br#"{"object": "north-1:a b", "name": "say"}"#.into(),
        br#"["north-1:door", "say", null, 1, null, null, null]"#.into(),
        b"null".into(),
    ];
    for (number, bad) in bad_events.into_iter().enumerate() {
        let head = format!(r#"{{"number": {number}, "positions": {{"ann": [1, 2, 3]}}, "events": ["#);
        let events = [say(b"1"), bad, say(b"2")].join(&b',');
        let taken = north.send_bytes(FRAMES, &[head.as_bytes(), &events, b"]}"].concat()).ok();
        let results = &taken["results"];
        assert_eq!([&results[0]["result"], &results[2]["result"]], [1, 2], "{number}: {taken}");
        let code = results[1]["error"]["code"].as_str();
        assert!(matches!(code, Some("invalid" | "limit")), "{number}: {taken}");
        assert_eq!(north.get("/v1/regions/north-1/frames/newest")["number"], number);
    }
}

#[test]
fn a_bad_frame_is_refused_whole_and_the_largest_is_taken() {
    let (cluster, north) = start();
    let north = Visitor::holding(&cluster, 1, &north).timed("north-1");
    cluster.ok(1, "PUT", "/v1/objects/north-1:door", json!({ "script": "door" }));
    let touch = json!({ "object": "north-1:door", "name": "touch", "avatar": "ann" });
    let crowd = |count| Value::from_iter((0..count).map(|at| (format!("{at:090}"), json!([at, 0, 0]))));
    for (positions, events, code) in [
        (json!({ "ann": [1, 2] }), json!([touch]), "invalid"),
        (json!({ "ann": [1e13, 0, 0] }), json!([touch]), "invalid"),
        (json!({ "r:ann": [0, 0, 0] }), json!([touch]), "invalid"),
        (json!([]), json!([touch]), "invalid"),
        (json!({}), touch.clone(), "invalid"),
        (json!({}), json!(vec![&touch; 1_001]), "limit"),
        (crowd(5_001), json!([touch]), "limit"),
    ] {
        assert_eq!(
            north.send(FRAMES, json!({ "number": 1, "positions": positions, "events": events })).failure().1,
            code
        );
    }
    for token in [scoped_token(&cluster, "south"), token(&cluster, "creator", "mia"), token(&cluster, "login", "door")]
    {
        let other = Visitor::holding(&cluster, 1, &token);
        assert_eq!(other.send(FRAMES, json!(frame(1))).failure(), (403, "denied"));
        assert_eq!(other.send("GET /v1/regions/north-1/frames/newest", "").failure(), (403, "denied"));
    }
    assert_eq!(north.send("GET /v1/regions/north-1/frames/newest", "").failure(), (503, "stale"));
    assert_eq!(north.get("/v1/objects/north-1:door")["state"], json!({}));

    north.send(FRAMES, json!({ "number": 1, "positions": crowd(5_000) })).ok();
    assert_eq!(north.get("/v1/regions/north-1/frames/newest")["positions"].as_object().unwrap().len(), 5_000);
    let run = |words: &[&str]| lanternfall().args(words).arg("--cluster").arg(cluster.path()).output().unwrap().stdout;
    run(&["frame", "north-1", r#"{"ann": [1, 2, 3]}"#]);
    let newest: Value = serde_json::from_slice(&run(&["frame", "north-1", "--json"])).unwrap();
    assert_eq!(newest["positions"], json!({ "ann": [1.0, 2.0, 3.0] }));
}

/// Bug 11406.
#[test]
fn a_frame_that_comes_after_its_keys_were_settled_runs_no_event_ahead_of_one_that_was_turned_away() {
    let cluster = world::start();
    let pad = r#"return { press = function(self, event)
        if self.state.is_busy and event.args == "1" then error({ code = "overloaded", message = "busy" }) end
        self.state.typed ..= event.args
    end }"#;
    cluster.ok(1, "PUT", "/v1/scripts/pad", pad);
    cluster.ok(
        1,
        "PUT",
        "/v1/objects/north-1:pad",
        json!({ "script": "pad", "state": { "typed": "", "is_busy": true } }),
    );
    let sender = Visitor::holding(&cluster, 1, &token(&cluster, "game", "north"));
    let settled = sender.send("POST /v1/objects/north-1:pad/keys", json!({ "keys": ["1", "2"] })).ok();
    assert_eq!(settled["taken"], json!([false, false]));
    let press =
        |digit| json!({ "object": "north-1:pad", "name": "press", "avatar": "ann", "args": digit, "key": digit });
    sender
        .timed("north-1")
        .send(FRAMES, json!({ "number": 1, "positions": {}, "events": [press("1"), press("2")] }))
        .ok();
    cluster.ok(1, "PATCH", "/v1/objects/north-1:pad", json!({ "set": { "is_busy": false } }));
    for digit in ["1", "2"] {
        let body = json!({ "avatar": "ann", "args": digit });
        sender.keyed(digit).send("POST /v1/objects/north-1:pad/events/press", body).ok();
    }
    assert_eq!(sender.get("/v1/objects/north-1:pad")["state"]["typed"], "12");
}

/// Bug 11418.
#[test]
fn a_frame_whose_time_ran_ahead_of_the_shard_keeps_no_later_sender_out() {
    let (cluster, token) = start();
    let north = Visitor::holding(&cluster, 1, &token);
    north.with("frame-time", "ffffffffffff").send(FRAMES, json!(frame(900))).ok();
    std::thread::sleep(Duration::from_millis(1_100));
    assert_eq!(north.timed("north-1").send(FRAMES, json!(frame(1))).ok(), json!({ "results": [] }));
}
