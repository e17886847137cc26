use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, wait_for};
use crate::world::{self, Visitor};
use serde_json::{Value, json};

const DEPOT: &str = "/v1/objects/yard:depot";
const SOURCE: &str = r#"return {
    order = function(self, event) for _, note in event.args do world.send(self.id, "take", note) end end,
    take = function(self, event)
        if self.state.is_shut and event.args ~= "cap" then error({ code = event.args, message = "shut" }) end
        self.state.trail ..= `{event.args} `
    end,
}"#;

#[test]
fn failed_sends_are_kept_through_a_crash_and_a_restore_and_run_once() {
    let mut cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/depot", SOURCE);
    cluster.ok(
        1,
        "PUT",
        DEPOT,
        json!({ "script": "depot", "creator": "cleo", "state": { "is_shut": true, "trail": "" } }),
    );
    cluster.ok(1, "POST", &format!("{DEPOT}/events/order"), json!({ "args": ["denied", "refused", "cap"] }));
    let (list, cleo) =
        (format!("{DEPOT}/failed"), Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", "cleo")));
    let shown = wait_for("the sends", || Some(cleo.get(&list)).filter(|shown| shown["waiting"] == 2));
    assert_eq!(
        (&shown["failed"][0]["args"], &shown["retrying"][0]["error"]["code"]),
        (&json!("denied"), &json!("refused"))
    );
    for (role, name) in [("creator", "dan"), ("game", "north")] {
        let visitor = Visitor::holding(&cluster, 1, &world::token(&cluster, role, name));
        for line in [format!("GET {list}"), format!("POST {list}/retry"), format!("DELETE {list}")] {
            assert_eq!(visitor.send(&line, "").failure(), (403, "denied"), "{line}");
        }
    }
    assert_eq!(cleo.send(&format!("POST {list}/1/retry"), "").failure(), (404, "not_found"));
    assert_eq!(cleo.send(&format!("DELETE {list}/first"), "").failure(), (400, "invalid"));

    let file = cluster.dir().join("world.jsonl");
    assert_eq!(succeed(command("backup", &cluster, &file))["failed_and_retried"], 3);
    let restored = Cluster::start(4);
    succeed(command("restore", &restored, &file));
    let owner = cluster.owner(1, "yard:depot");
    cluster.kill(owner);

    for (cluster, node) in [(&cluster, if owner == 1 { 2 } else { 1 }), (&restored, 1)] {
        let operator = Visitor::operator(cluster, node);
        let open = || operator.send(&format!("PATCH {DEPOT}"), r#"{"set": {"is_shut": false}}"#);
        wait_for("an owner", || (open().status == 200).then_some(()));
        let await_trail =
            |trail: &str| wait_for(trail, || (operator.get(DEPOT)["state"]["trail"] == trail).then_some(()));
        await_trail("refused cap ");
        let failed = |options: &[&str]| {
            let mut command = lanternfall();
            command.args(["failed", "yard:depot", "--cluster"]).arg(cluster.dir().join("cluster.json"));
            String::from_utf8(command.args(options).output().unwrap().stdout).unwrap()
        };
        assert!(failed(&[]).contains("send from yard:depot  take     \"denied\"  denied: shut"), "{}", failed(&[]));
        assert_eq!(failed(&["--retry"]), "retrying 1 that had no effect\n");
        await_trail("refused cap denied ");
        assert_eq!(failed(&[]), "yard:depot has no failed sends, timers or watches\n");
    }
}

#[test]
fn the_command_retries_and_clears_a_list_that_is_longer_than_one_request_takes() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/depot", SOURCE);
    cluster.ok(1, "PUT", DEPOT, json!({ "script": "depot", "state": { "is_shut": true } }));
    let await_failures = |count: u64| {
        // It is `overloaded` while thousands are being retried.
        let list = || cluster.request(1, "GET", &format!("{DEPOT}/failed"), &[], "").1;
        wait_for("the failures", || (list()["earlier"] == count - 1_000).then_some(()));
    };
    for round in 1..=11 {
        cluster.ok(1, "POST", &format!("{DEPOT}/events/order"), json!({ "args": vec!["denied"; 1_000] }));
        await_failures(round * 1_000);
    }
    for flag in ["--retry", "--clear"] {
        await_failures(11_000);
        let mut failed = lanternfall();
        failed.args(["failed", "yard:depot", flag, "--timeout-ms", "60000", "--cluster"]).arg(cluster.path());
        assert_eq!(succeed(failed)["count"], 11_000, "{flag}");
    }
}

/// Bug 5503.
#[test]
fn the_command_clears_the_list_of_an_object_whose_id_another_creator_has_taken() {
    let cluster = world::start();
    let note = "return { post = function() world.send('yard:depot', 'take') world.destroy() end }";
    cluster.ok(1, "PUT", "/v1/scripts/note", note);
    cluster.ok(1, "PUT", "/v1/objects/post:one", json!({ "script": "note", "creator": "cleo" }));
    cluster.ok(1, "POST", "/v1/objects/post:one/events/post", json!({}));
    let (token, list) = (world::token(&cluster, "creator", "cleo"), "GET /v1/objects/post:one/failed");
    let cleo = Visitor::holding(&cluster, 1, &token);
    wait_for("the refusal", || cleo.send(list, "").body["failed"][0].is_object().then_some(()));
    cluster.ok(1, "PUT", "/v1/objects/post:one", json!({ "creator": "dan" }));
    let mut failed = lanternfall();
    failed.args(["failed", "post:one", "--clear", "--timeout-ms", "60000", "--token", &token]);
    failed.arg("--cluster").arg(cluster.path());
    assert_eq!(succeed(failed)["count"], 1);
}

#[test]
fn the_refused_sends_of_destroyed_objects_are_found_and_retried_after_a_restore() {
    let cluster = world::start();
    let note = "return { post = function(self) world.send('yard:depot', 'take', self.id) world.destroy() end }";
    cluster.ok(1, "PUT", "/v1/scripts/note", note);
    cluster.ok(1, "PUT", "/v1/scripts/depot", SOURCE);
    for id in ["post:one", "post:two"] {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "note", "creator": "cleo" }));
        cluster.ok(1, "POST", &format!("/v1/objects/{id}/events/post"), json!({}));
    }
    let cleo = Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", "cleo"));
    let lists_both = || {
        let found = cleo.send("GET /v1/objects/post:two/failed", "").status == 200;
        (found && cleo.get("/v1/objects/post:two/failed")["destroyed"] == json!(["post:one", "post:two"])).then_some(())
    };
    wait_for("both refusals", lists_both);
    let dan = Visitor::holding(&cluster, 1, &world::token(&cluster, "creator", "dan"));
    assert_eq!(dan.send("DELETE /v1/objects/post:one/failed", "").failure(), (404, "not_found"));

    let file = cluster.dir().join("world.jsonl");
    succeed(command("backup", &cluster, &file));
    let restored = Cluster::start(4);
    succeed(command("restore", &restored, &file));
    for cluster in [&cluster, &restored] {
        cluster.ok(1, "PUT", DEPOT, json!({ "script": "depot", "state": { "trail": "" } }));
        let mut failed = lanternfall();
        failed.args(["failed", "post:one", "--cluster"]).arg(cluster.path());
        let shown = String::from_utf8(failed.output().unwrap().stdout).unwrap();
        assert!(shown.contains("send to yard:depot") && shown.contains("post:two is gone"), "{shown}");
        failed.arg("--retry");
        assert_eq!(succeed(failed)["count"], 1);
        let operator = Visitor::operator(cluster, 1);
        assert_eq!(operator.send("POST /v1/objects/post:two/failed/retry", "").status, 200);
        wait_for("both sends", || (operator.get(DEPOT)["state"]["trail"] == "post:one post:two ").then_some(()));
    }
}

#[test]
fn a_key_for_a_whole_list_gives_its_first_outcome_on_the_command_line_and_over_http() {
    let cluster = world::start();
    cluster.ok(1, "PUT", "/v1/scripts/depot", SOURCE);
    cluster.ok(1, "PUT", DEPOT, json!({ "script": "depot", "state": { "is_shut": true } }));
    // What is retried fails again, under a new number.
    let numbers = || {
        wait_for("three failures", || {
            let list = cluster.ok(1, "GET", &format!("{DEPOT}/failed"), "");
            let numbers = Vec::from_iter(list["failed"].as_array()?.iter().map(|it| it["number"].clone()));
            (numbers.len() == 3).then_some(numbers)
        })
    };
    let order = || cluster.ok(1, "POST", &format!("{DEPOT}/events/order"), json!({ "args": vec!["denied"; 3] }));
    let by_command = |flag: &str, key: &str| {
        let mut failed = lanternfall();
        failed.args(["failed", "yard:depot", flag, "--key", key, "--cluster"]).arg(cluster.path());
        succeed(failed)["count"].clone()
    };
    let over_http = |line: &str, key: &str| Visitor::operator(&cluster, 2).keyed(key).send(line, "").ok();
    let (retry, clear) = (format!("POST {DEPOT}/failed/retry"), format!("DELETE {DEPOT}/failed"));
    order();
    for (flag, line) in [("--retry", &retry), ("--clear", &clear)] {
        let brief = cluster.ok(1, "GET", &format!("{DEPOT}/key"), "")["key"].as_str().unwrap().to_owned();
        let longest = format!("{flag:k>width$}", width = lanternfall_model::limits::KEY_BYTES);
        for (key, is_command_first) in [(longest, true), (brief, false)] {
            numbers();
            let first = if is_command_first { by_command(flag, &key) } else { over_http(line, &key)["count"].clone() };
            if flag == "--clear" {
                order();
            }
            let after = numbers();
            assert_eq!([first, by_command(flag, &key), over_http(line, &key)["count"].clone()], [3, 3, 3], "{flag}");
            assert_eq!(numbers(), after, "{flag} applied again");
        }
    }
}

#[test]
fn an_error_after_an_effect_says_so_over_http_under_a_key_and_on_the_command_line() {
    let cluster = world::start();
    let source = r#"return { spill = function(self, event)
        if event.args.late then self.state.spills += 1; world.sleep(1) end
        error({ code = event.args.code, message = "spilt" })
    end }"#;
    cluster.ok(1, "PUT", "/v1/scripts/jug", source);
    cluster.ok(1, "PUT", DEPOT, json!({ "script": "jug", "state": { "spills": 0 } }));
    let run = |words: &[&str]| {
        lanternfall().args(words).arg("--cluster").arg(cluster.dir().join("cluster.json")).output().unwrap()
    };
    for code in ["insufficient", "timeout", "refused"] {
        for late in [false, true] {
            let (args, expected) = (json!({ "code": code, "late": late }), late.then_some(&Value::Bool(true)));
            for node in [1, 2] {
                let visitor = Visitor::operator(&cluster, node).keyed(&format!("{code}-{late}"));
                let answer = visitor.send(&format!("POST {DEPOT}/events/spill"), json!({ "args": args }));
                assert_eq!(answer.body["error"].get("had_effect"), expected, "{args}");
            }
            let send = ["send", "yard:depot", "spill", &args.to_string()];
            let printed: Value = serde_json::from_slice(&run(&[&send[..], &["--json"]].concat()).stdout).unwrap();
            assert_eq!(printed["error"].get("had_effect"), expected, "{args}");
            assert_eq!(String::from_utf8_lossy(&run(&send).stderr).contains("had_effect"), late, "{args}");
        }
    }
    let operator = Visitor::operator(&cluster, 1);
    assert_eq!(operator.get(DEPOT)["state"]["spills"], 9);
    assert_eq!(operator.get(&format!("{DEPOT}/failed"))["failed"][8]["kind"], "event");
    assert_eq!(String::from_utf8_lossy(&run(&["failed", "yard:depot"]).stdout).matches("after an effect").count(), 9);
}
