use crate::cluster::wait_for;
use crate::world::{self, DOOR, PURCHASE, Visitor, metric, names_away_from};
use serde_json::{Value, json};

#[test]
fn an_object_lives_and_dies_through_any_node() {
    let cluster = world::start();
    let at = |node| Visitor::operator(&cluster, node);
    let state =
        json!({ "text": "naïve <b>\"✓\"</b>\n", "list": [1, 0.1, true], "table": { "big": 9007199254740991u64 } });
    let made = at(1).send("PUT /v1/objects/r:box", json!({ "state": state })).ok();
    assert_eq!(at(2).send("PUT /v1/objects/r:box", "").failure(), (409, "exists"));
    let read = at(2).get("/v1/objects/r:box");
    let expected = json!({
        "id": "r:box", "script": null, "creator": "operator", "state": state, "items": {},
        "version": made["version"], "age_ms": read["age_ms"].as_u64().unwrap(),
    });
    assert_eq!(read, expected);

    let patch = json!({ "set": { "text": null, "list": null }, "add": { "n": 2 }, "mint": { "gem": 3 }, "if_version": made["version"] });
    let version = at(3).send("PATCH /v1/objects/r:box", &patch).ok()["version"].clone();
    assert_eq!(at(4).send("PATCH /v1/objects/r:box", &patch).failure(), (409, "conflict"));
    for node in cluster.ids() {
        let read = at(node).get(&format!("/v1/objects/r:box?max_age_ms=5000&min_version={version}"));
        assert_eq!(
            (&read["state"], &read["items"]),
            (&json!({ "table": state["table"], "n": 2 }), &json!({ "gem": 3 }))
        );
    }

    let gift =
        |gems| at(5).send("POST /v1/transfers", json!({ "from": "r:box", "to": "ann", "give": { "gem": gems } }));
    assert_eq!(gift(4).failure(), (409, "insufficient"));
    let versions = gift(3).ok();
    assert!(versions["from_version"].as_u64() > version.as_u64());
    assert_eq!(at(1).get("/v1/objects/ann")["version"], versions["to_version"]);
    let history = &at(2).get("/v1/objects/ann/transfers")["transfers"][0];
    assert_eq!((&history["with"], &history["got"]), (&json!("r:box"), &json!({ "gem": 3 })));

    assert_eq!(at(1).send("DELETE /v1/objects/r:box", "").ok(), json!({}));
    for line in
        ["GET /v1/objects/r:box", "GET /v1/objects/r:box?max_age_ms=5000&min_version=0", "GET /v1/objects/r:box/watch"]
    {
        assert_eq!(at(1).send(line, "").failure(), (404, "not_found"), "{line}");
    }
}

#[test]
fn a_key_applies_once_whoever_made_it() {
    let cluster = world::start();
    let at = |node| Visitor::operator(&cluster, node);
    let buy = "POST /v1/objects/market:stall/events/buy";
    let first = at(1).send(buy, PURCHASE);
    let again = at(2).keyed(first.key.as_ref().unwrap()).send(buy, PURCHASE);
    assert_eq!((again.status, &again.body, &again.key), (200, &first.body, &first.key));

    let long_key = "k".repeat(2_000);
    assert_eq!(at(3).keyed(&long_key).send(buy, PURCHASE).ok()["result"], 2);
    assert_eq!(at(4).keyed(&long_key).send(buy, PURCHASE).ok()["result"], 2);
    assert_eq!(at(4).keyed(&long_key).send(buy, "{}").failure(), (400, "invalid"));
    assert_eq!(at(5).get("/v1/objects/ann")["items"]["coins"], 980);

    // The key that comes with a timeout is the way to learn what happened.
    let late = at(1).send("POST /v1/objects/town:door/events/nap?timeout_ms=700", json!({ "args": 1500 }));
    assert_eq!(late.failure(), (504, "timeout"));
    let resent = at(2).keyed(&late.key.unwrap()).send("POST /v1/objects/town:door/events/nap", json!({ "args": 1500 }));
    assert_eq!(resent.ok()["result"], "rested");
    assert_eq!(at(3).get("/v1/objects/town:door")["state"]["naps"], 1);
}

#[test]
fn watchers_get_views_and_emits() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 2);
    let mut door = operator.watch("/v1/objects/town:door/watch");
    let mut several = operator.watch("/v1/watch?ids=later,town:door");
    assert_eq!(door.next("view")["state"], json!({ "_code": 7 }));
    let touched = operator.send("POST /v1/objects/town:door/events/touch", json!({ "avatar": "ann" })).ok();
    assert_eq!(door.next("emit"), json!({ "id": "town:door", "name": "creak", "data": { "by": "ann" } }));
    assert_eq!(touched["result"], "welcome");
    while several.next("view")["state"]["opened"] != 1 {}
    operator.send("PUT /v1/objects/later", json!({ "state": { "here": true } })).ok();
    while several.next("view")["state"]["here"] != true {}
    operator.send("DELETE /v1/objects/town:door", "").ok();
    while door.next("view")["deleted"] != true {}
}

#[test]
fn scripts_can_be_read_rolled_back_and_heard_from() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let say = |text: &str| operator.send("POST /v1/objects/town:door/events/say", json!({ "args": text })).ok();
    let texts =
        |page: &Value| page["lines"].as_array().unwrap().iter().map(|line| line["text"].clone()).collect::<Value>();
    say("one");
    let page = operator.wait_for_log("script=door", 1);
    let mut stream = operator.watch("/v1/logs/watch?object=town:door");
    say("two");
    assert_eq!([&stream.next("line")["text"], &stream.next("line")["text"]], ["one", "two"]);
    assert_eq!(texts(&operator.get(&format!("/v1/logs?after={}", page["cursor"].as_str().unwrap()))), json!(["two"]));
    let usage = operator.get("/v1/usage");
    let door = usage["scripts"].as_array().unwrap().iter().find(|script| script["script"] == "door").unwrap();
    assert!(door["handlers"].as_u64() >= Some(2), "{usage}");

    let hash =
        operator.send("PUT /v1/scripts/door", format!("\u{feff}{}", DOOR.replace('\n', "\r\n"))).ok()["hash"].clone();
    assert_eq!(operator.get("/v1/scripts/door")["source"], DOOR);
    assert_eq!(operator.send("PUT /v1/scripts/door", DOOR.replace('\n', "\r")).ok()["hash"], hash);
    operator.send("PUT /v1/scripts/door", "return { say = function() return 'new' end }").ok();
    wait_for("the new code", || (say("old")["result"] == "new").then_some(()));
    assert_eq!(operator.send("POST /v1/scripts/door/rollback", "").ok(), json!({ "name": "door", "hash": hash }));
    wait_for("the old code", || (say("old")["result"] == "old").then_some(()));
}

const BOARD: &str = r#"
local board = {}
function board.total(self, event)
    local started, total = world.now(), 0
    for _, view in world.read_all(event.args) do
        total += view.state.score
    end
    return { total = total, ms = world.now() - started }
end
return board
"#;

#[test]
fn at_a_distance_ten_cold_reads_share_a_round_trip_and_warm_ones_take_none() {
    let cluster = world::start_with(&["--rtt-ms", "40"]);
    let owner = cluster.owner(1, "hall:board");
    let operator = Visitor::operator(&cluster, owner);
    operator.send("PUT /v1/scripts/board", BOARD).ok();
    operator.send("PUT /v1/objects/hall:board", json!({ "script": "board" })).ok();
    let mut names = names_away_from(&cluster, owner);
    let read = |ids: &[String]| {
        let result =
            operator.send("POST /v1/objects/hall:board/events/total", json!({ "args": ids })).ok()["result"].take();
        assert_eq!(result["total"], 30);
        result["ms"].as_u64().unwrap()
    };
    // A busy machine only adds time, so the quickest try shows how many round trips it takes.
    let ids = wait_for("a cold read in under 60 ms", || {
        let ids: Vec<String> = names.by_ref().take(10).collect();
        let lines = ids.iter().map(|id| format!("{}\n", json!({ "id": id, "state": { "score": 3 } })));
        operator.send("POST /v1/objects", lines.collect::<String>()).ok();
        let ms = read(&ids);
        assert!(ms >= 39, "a cold read took {ms} ms");
        (ms < 60).then_some(ids)
    });
    wait_for("a read that does not wait", || {
        let misses = metric(&cluster, "lanternfall_replica_misses_total");
        read(&ids);
        (metric(&cluster, "lanternfall_replica_misses_total") == misses).then_some(())
    });
    assert!(metric(&cluster, "lanternfall_replica_hits_total") >= 10.0);
}

#[test]
fn an_event_that_waits_for_init_holds_up_no_other_caller() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    operator.send("PUT /v1/scripts/sleeper", "return { _init = function() world.sleep(1e7) end }").ok();
    operator.send("PUT /v1/objects/r:bed", json!({ "script": "sleeper" })).ok();
    assert_eq!(operator.send("POST /v1/objects/r:bed/events/wake?timeout_ms=500", "").failure(), (504, "timeout"));

    assert_eq!(operator.get("/v1/objects/r:bed")["script"], "sleeper");
    assert_eq!(operator.send("DELETE /v1/objects/r:bed", "").ok(), json!({}));
}
