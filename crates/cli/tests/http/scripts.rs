//! Listing and deleting scripts, and changing an object's.

use crate::cluster::{Cluster, lanternfall, wait_for};
use crate::world::{self, DOOR, Visitor, metric, token};
use serde_json::{Value, json};

const CLOCK: &str = r#"
local clock = {}
function clock._init(self)
    world.every(20, "_tick")
    world.watch("ann", "_saw")
end
function clock._tick(self) self.state.ticks = (self.state.ticks or 0) + 1 end
function clock._saw(self) end
function clock.linger(self)
    self.state.waiting = true
    while not self.state.released do world.sleep(20) end
    return "the clock's answer"
end
return clock
"#;

const BELL: &str = r#"
return { _init = function(self) self.state.hung = true end, ring = function(self) return self.state.hung end }
"#;

#[track_caller]
fn run(cluster: &Cluster, line: &str) -> String {
    let output = lanternfall().args(line.split(' ')).arg("--cluster").arg(cluster.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn names(page: &Value) -> Vec<&str> {
    page["scripts"].as_array().unwrap().iter().map(|script| script["name"].as_str().unwrap()).collect()
}

#[test]
fn scripts_are_listed_whether_or_not_they_have_objects() {
    let mut cluster = world::start();
    let cleo = Visitor::holding(&cluster, 1, &token(&cluster, "creator", "cleo"));
    assert_eq!(cleo.get("/v1/scripts"), json!({ "scripts": [], "next": null, "complete": true }));
    let own = Vec::from_iter((0..40).map(|number| format!("s{number:02}")));
    own.iter().for_each(|name| drop(cleo.send(&format!("PUT /v1/scripts/{name}"), DOOR).ok()));
    cluster.ok(1, "PUT", "/v1/scripts/other?creator=cleo2", DOOR);
    assert_eq!(names(&cleo.get("/v1/scripts")), own);
    assert_eq!(names(&cleo.get("/v1/scripts?after=cleo/s37")), own[38..]);
    assert_eq!(run(&cluster, "scripts --json").lines().count(), 43);

    cluster.kill(3);
    cluster.kill(4);
    wait_for("a listing that says what it lacks", || {
        (cleo.get("/v1/scripts?timeout_ms=500")["complete"] == false).then_some(())
    });
}

#[test]
fn a_deleted_script_stops_everywhere_and_stays_deleted_in_a_backup() {
    let cluster = world::start();
    let say = |cluster: &Cluster| Visitor::operator(cluster, 2).send("POST /v1/objects/town:door/events/say", "");
    say(&cluster).ok();
    run(&cluster, "scripts --delete door");
    wait_for("the deletion to spread", || (say(&cluster).message() == "there is no script door").then_some(()));
    let file = cluster.dir().join("world.jsonl");
    run(&cluster, &format!("backup {}", file.display()));
    let restored = Cluster::start(4);
    run(&restored, &format!("restore {}", file.display()));

    for cluster in [&cluster, &restored] {
        let operator = Visitor::operator(cluster, 1);
        assert_eq!(names(&operator.get("/v1/scripts")), ["stall"]);
        for (line, body) in [
            ("GET /v1/scripts/door", ""),
            ("DELETE /v1/scripts/door", ""),
            ("POST /v1/scripts/door/rollback", ""),
            ("POST /v1/objects/town:door/events/say", ""),
            ("PUT /v1/objects/town:gate", r#"{"script": "door"}"#),
            ("PUT /v1/objects/far:gate", r#"{"script": "door"}"#),
            ("PUT /v1/objects/ann/script", r#"{"script": "door"}"#),
        ] {
            assert_eq!(operator.send(line, body).message(), "there is no script door", "{line}");
        }
        assert_eq!(operator.get("/v1/objects/town:door")["state"], json!({ "_code": 7 }));
        operator.send("PUT /v1/scripts/door", DOOR).ok();
        wait_for("the door to work again", || (say(cluster).status == 200).then_some(()));
        assert_eq!(operator.send("POST /v1/scripts/door/rollback", "").failure(), (409, "conflict"));
    }
}

#[test]
fn an_object_keeps_its_goods_and_handlers_under_a_new_script_and_loses_its_plans() {
    let mut cluster = world::start();
    for (name, source) in
        [("clock", CLOCK), ("bell", BELL), ("broken", "return { _init = function() error('no') end }")]
    {
        cluster.ok(1, "PUT", &format!("/v1/scripts/{name}"), source);
    }
    cluster.ok(1, "PUT", "/v1/objects/tower:top", json!({ "script": "clock", "items": { "coins": 3 } }));
    let operator = Visitor::operator(&cluster, 2);
    let mut views = operator.watch("/v1/objects/tower:top/watch");
    let caller = operator.clone();
    let lingering = std::thread::spawn(move || caller.send("POST /v1/objects/tower:top/events/linger", "").ok());
    wait_for("a tick", || {
        Some(views.next("view")).filter(|it| it["state"]["waiting"] == true && it["state"]["ticks"].is_number())
    });

    let missing = operator.send("PUT /v1/objects/tower:top/script", json!({ "script": "nothing" }));
    assert_eq!(missing.failure(), (404, "not_found"));
    run(&cluster, "set-script tower:top broken --init");
    assert_eq!(operator.send("POST /v1/objects/tower:top/events/ring", "").failure(), (422, "script_error"));
    wait_for("_init to rest", || {
        (operator.send("PUT /v1/objects/tower:top/script", json!({ "script": "bell", "init": true })).status == 200)
            .then_some(())
    });
    wait_for("watchers to hear", || (views.next("view")["script"] == "bell").then_some(()));
    operator.send("PATCH /v1/objects/tower:top", json!({ "set": { "released": true } })).ok();
    assert_eq!(lingering.join().unwrap()["result"], "the clock's answer");

    for _ in 0..2 {
        assert_eq!(cluster.ok(1, "POST", "/v1/objects/tower:top/events/ring", "")["result"], true);
        assert_eq!(cluster.ok(1, "GET", "/v1/objects/tower:top", "")["items"], json!({ "coins": 3 }));
        assert_eq!(metric(&cluster, "lanternfall_timers") + metric(&cluster, "lanternfall_watches"), 0.0);
        cluster.kill_all_and_restart();
    }
}

#[test]
fn a_deploy_names_the_version_that_it_replaces_and_a_rollback_the_one_that_it_wants() {
    let cluster = Cluster::start(4);
    let operator = Visitor::operator(&cluster, 1);
    let edition = |number: usize| format!("return {{ edition = function() return {number} end }}");
    let deploy =
        |number, replaces: &str| operator.send(&format!("PUT /v1/scripts/paper?replaces={replaces}"), edition(number));
    let mut hashes = vec!["none".to_owned()];
    for number in 1..=10 {
        hashes.push(deploy(number, &hashes[number - 1]).ok()["hash"].as_str().unwrap().into());
    }
    for (replaces, failure) in [("none", (409, "conflict")), (&hashes[9], (409, "conflict")), ("", (400, "invalid"))] {
        assert_eq!(deploy(11, replaces).failure(), failure);
    }
    assert_eq!(deploy(10, &hashes[9]).ok()["hash"], hashes[10]);
    let roll_back = |query: String| operator.send(&format!("POST /v1/scripts/paper/rollback?{query}"), "");
    assert_eq!(roll_back(format!("to={}", hashes[2])).failure(), (404, "not_found"));
    assert_eq!(roll_back(format!("to={}&replaces={}", hashes[7], hashes[9])).failure(), (409, "conflict"));
    roll_back(format!("to={}&replaces={}", hashes[7], hashes[10])).ok();

    let run = |arguments: &[&str]| {
        let output = lanternfall().args(arguments).arg("--cluster").arg(cluster.path()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run(&["deploy", "paper", "--rollback", "--to", &hashes[4][..12], "--replaces", &hashes[7][..12]]);
    assert!(run(&["scripts", "--versions", "paper"]).contains(&format!("{} (current)", hashes[4])));
    let versions = Vec::from_iter(hashes[3..].iter().rev());
    let expected = json!({ "name": "paper", "source": edition(4), "hash": hashes[4], "versions": versions,
        "state_versions": vec![1; 8], "fallback": hashes[3] });
    assert_eq!(operator.get("/v1/scripts/paper"), expected);
    operator.send("PUT /v1/objects/kiosk", json!({ "script": "paper" })).ok();
    assert_eq!(operator.send("POST /v1/objects/kiosk/events/edition", "").ok()["result"], 4);

    let (file, restored) = (cluster.dir().join("world.jsonl"), Cluster::start(4));
    crate::backup::succeed(crate::backup::command("backup", &cluster, &file));
    crate::backup::succeed(crate::backup::command("restore", &restored, &file));
    assert_eq!(restored.ok(1, "GET", "/v1/scripts/paper", ""), expected);
    assert_eq!(restored.ok(1, "POST", "/v1/scripts/paper/rollback", "")["hash"], hashes[7]);

    let delete = |replaces: &str| operator.send(&format!("DELETE /v1/scripts/paper?replaces={replaces}"), "");
    assert_eq!(delete(&hashes[7]).failure(), (409, "conflict"));
    assert_eq!(delete("none").failure(), (400, "invalid"));
    delete(&hashes[4]).ok();
    assert_eq!(operator.send("GET /v1/scripts/paper", "").failure(), (404, "not_found"));
}
