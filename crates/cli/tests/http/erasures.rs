//! An erasure applies to one world, to one life of an avatar, and to the backups from before it.

use crate::archive::{archive_once, with};
use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::world::Visitor;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const BODY: &str = r#"return {
    nap = function(self, event) self.state.naps = true; world.sleep(event.args); self.state._address = "Elm Street" end,
    letter = function(_, event) error({ code = event.args, message = "the mailbox is away" }) end,
    rest = function() world.sleep(500) end,
    chat = function(self) self.state.chats = true; for _ = 1, 1000 do world.call("town:post", "rest") end end,
    post = function(_, event) world.send("ada", "letter", event.args) end,
}"#;

fn found() -> Cluster {
    Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"])
}

fn start() -> (Cluster, PathBuf) {
    let cluster = found();
    cluster.ok(1, "PUT", "/v1/scripts/body", BODY);
    cluster.ok(1, "PUT", "/v1/objects/town:post", json!({ "script": "body" }));
    let ada = json!({ "script": "body", "state": { "name": "Ada" }, "items": { "coins": 5 } });
    cluster.ok(1, "PUT", "/v1/objects/ada", ada);
    let dir = cluster.dir().join("archive");
    (cluster, dir)
}

pub fn erase(cluster: &Cluster, avatar: &str, from: &Path) -> Command {
    let mut command = lanternfall();
    command.args(["erase", avatar, "--timeout-ms", "60000", "--from"]).arg(from).arg("--cluster").arg(cluster.path());
    command
}

fn restored(dir: &Path, options: &[&str]) -> Cluster {
    let mut new = found();
    succeed(with(command("restore", &new, dir), options));
    new.wait_until_up();
    new
}

/// Her state and her items.
fn ada(cluster: &Cluster) -> [Value; 2] {
    let view = cluster.ok(1, "GET", "/v1/objects/ada", "");
    [view["state"].clone(), view["items"].clone()]
}

fn empty() -> [Value; 2] {
    [json!({ "erased": true }), json!({})]
}

fn failures(cluster: &Cluster) -> [usize; 2] {
    let list = cluster.ok(1, "GET", "/v1/objects/ada/failed", "");
    ["failed", "retrying"].map(|kind| list[kind].as_array().unwrap().len())
}

#[test]
fn an_erasure_in_one_world_reaches_no_other() {
    let (real, dir) = start();
    let file = dir.with_extension("jsonl");
    archive_once(&real, &dir, &[]);
    succeed(command("backup", &real, &file));
    let test = restored(&dir, &[]);
    for from in [&dir, &file] {
        assert!(refusal(&mut erase(&test, "ada", from)).contains("another world"));
    }
    assert!(!dir.join("erased").exists() && ada(&test) == ada(&real));
}

#[test]
fn a_restore_erases_a_player_only_in_backups_from_before_she_came_back() {
    let (old, dir) = start();
    let before = archive_once(&old, &dir, &[]);
    succeed(erase(&old, "ada", &dir));
    old.ok(1, "PATCH", "/v1/objects/ada", json!({ "mint": { "coins": 500 }, "set": { "level": 3 } }));
    archive_once(&old, &dir, &[]);
    // Version 0.4.0 listed only the name.
    for has_terms in [true, false] {
        if !has_terms {
            fs::remove_file(dir.join("erased.jsonl")).unwrap();
        }
        assert_eq!(ada(&restored(&dir, &[])), ada(&old));
        assert_eq!(ada(&restored(&dir, &["--at", before["time"].as_str().unwrap()])), empty());
    }
}

#[test]
fn a_chain_brings_back_no_handler_or_failure_of_an_erased_player() {
    let (old, dir) = start();
    old.ok(1, "POST", "/v1/objects/town:post/events/post", json!({ "args": "denied" }));
    wait_for("the failure", || (failures(&old) == [1, 0]).then_some(()));
    Visitor::operator(&old, 1).send("POST /v1/objects/ada/events/nap?timeout_ms=300", json!({ "args": 600_000 }));
    wait_for("the nap", || ada(&old)[0].get("naps").cloned());
    for is_increment in [false, true] {
        assert_eq!(archive_once(&old, &dir, &[])["is_increment"], is_increment);
    }
    fs::write(dir.join("erased"), "ada\n").unwrap();
    let new = found();
    let summary = succeed(command("restore", &new, &dir));
    assert_eq!(summary["suspended_handlers"], 0, "{summary}");
}

#[test]
fn an_erasure_leaves_no_delivery_that_could_become_a_failure() {
    let (cluster, dir) = start();
    archive_once(&cluster, &dir, &[]);
    for code in ["denied", "timeout", "timeout"] {
        cluster.ok(1, "POST", "/v1/objects/town:post/events/post", json!({ "args": code }));
    }
    let tries = || cluster.ok(1, "GET", "/v1/objects/ada/failed", "")["retrying"][0]["tries"].as_u64();
    wait_for("a long pause between tries", || tries().filter(|tries| *tries >= 6));
    succeed(erase(&cluster, "ada", &dir));
    assert_eq!((ada(&cluster), failures(&cluster)), (empty(), [0, 0]));
}

#[test]
fn a_name_that_is_only_mentioned_is_not_erased() {
    let (cluster, dir) = start();
    archive_once(&cluster, &dir, &[]);
    assert!(refusal(&mut erase(&cluster, "Ada", &dir)).contains("These objects mention the name: ada"));
    assert_eq!(cluster.request(1, "GET", "/v1/objects/Ada", &[], "").0, 404);
}

#[test]
fn an_erasure_ends_a_handler_that_sleeps() {
    let (cluster, dir) = start();
    Visitor::operator(&cluster, 1).send("POST /v1/objects/ada/events/nap?timeout_ms=300", json!({ "args": 600_000 }));
    wait_for("the nap", || ada(&cluster)[0].get("naps").cloned());
    archive_once(&cluster, &dir, &[]);
    succeed(erase(&cluster, "ada", &dir));
    let handlers = || succeed(command("backup", &cluster, &dir.with_extension("jsonl")))["suspended_handlers"].clone();
    wait_for("the handler to end", || (handlers() == 0).then_some(()));
    assert_eq!((ada(&cluster), failures(&cluster)), (empty(), [0, 0]));
    assert_eq!(ada(&restored(&dir, &[])), empty());
}

#[test]
fn an_erasure_spares_an_earlier_player_of_the_same_name() {
    let (old, dir) = start();
    old.ok(1, "PATCH", "/v1/objects/ada", json!({ "burn": { "coins": 5 } }));
    let (first_player, first_backup) = (ada(&old), archive_once(&old, &dir, &[]));
    old.ok(1, "DELETE", "/v1/objects/ada", "");
    old.ok(1, "PUT", "/v1/objects/ada", json!({ "state": { "name": "Adah" } }));
    (0..2).for_each(|_| _ = succeed(erase(&old, "ada", &dir)));
    archive_once(&old, &dir, &[]);
    assert_eq!(ada(&restored(&dir, &[])), empty());
    assert_eq!(ada(&restored(&dir, &["--at", first_backup["time"].as_str().unwrap()])), first_player);
}

#[test]
fn revert_sets_a_returned_player_back_only_to_a_backup_from_after_her_erasure() {
    let (cluster, dir) = start();
    let before = archive_once(&cluster, &dir, &[]);
    succeed(erase(&cluster, "ada", &dir));
    let set_level = |level: u64| cluster.ok(1, "PATCH", "/v1/objects/ada", json!({ "set": { "level": level } }));
    set_level(3);
    let after = archive_once(&cluster, &dir, &[]);
    set_level(0);
    for (backup, status, level) in [(before, "erased", 0), (after, "reverted", 3)] {
        let options = ["ada", "--apply", "--at", backup["time"].as_str().unwrap()];
        assert_eq!(succeed(with(command("revert", &cluster, &dir), &options))["status"], status);
        assert_eq!(ada(&cluster)[0], json!({ "erased": true, "level": level }));
    }
}

#[test]
fn an_erasure_ends_a_handler_that_keeps_writes_out() {
    let (cluster, dir) = start();
    archive_once(&cluster, &dir, &[]);
    Visitor::operator(&cluster, 1).send("POST /v1/objects/ada/events/chat?timeout_ms=300", "{}");
    wait_for("the chat", || ada(&cluster)[0].get("chats").cloned());
    succeed(erase(&cluster, "ada", &dir));
    assert_eq!(ada(&cluster), empty());
}

#[test]
fn an_erasure_reaches_the_backups_of_a_player_whose_avatar_has_since_been_deleted_or_made_again() {
    for case in ["deleted", "reverted", "erased with another archive"] {
        let (old, dir) = start();
        old.ok(1, "PATCH", "/v1/objects/ada", json!({ "burn": { "coins": 5 } }));
        let (first, other) = (archive_once(&old, &dir, &[]), dir.with_extension("other"));
        archive_once(&old, &other, &[]);
        old.ok(1, "DELETE", "/v1/objects/ada", "");
        match case {
            "deleted" => {}
            "reverted" => _ = succeed(with(command("revert", &old, &dir), &["ada", "--apply"])),
            _ => _ = succeed(erase(&old, "ada", &other)),
        }
        archive_once(&old, &dir, &[]);
        succeed(erase(&old, "ada", &dir));
        assert_eq!(ada(&restored(&dir, &["--at", first["time"].as_str().unwrap()])), empty(), "{case}");
    }
}

#[test]
fn so_it_does_if_revert_has_given_her_data_to_a_newer_avatar() {
    let (old, dir) = start();
    old.ok(1, "PATCH", "/v1/objects/ada", json!({ "burn": { "coins": 5 } }));
    let first = archive_once(&old, &dir, &[]);
    old.ok(1, "DELETE", "/v1/objects/ada", "");
    old.ok(1, "PUT", "/v1/objects/ada", "{}");
    succeed(with(command("revert", &old, &dir), &["ada", "--apply", "--overwrite-newer"]));
    archive_once(&old, &dir, &[]);
    succeed(erase(&old, "ada", &dir));
    let found = ada(&restored(&dir, &["--at", first["time"].as_str().unwrap()]));
    lanternfall_known_bug::known_bug(11510, "comes back", || assert_eq!(found, empty(), "her data comes back"));
}
