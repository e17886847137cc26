//! Loses the answer of each command that changes something by the binary protocol. `commands.rs` has those that use HTTP.

use crate::backup;
use crate::cluster::{Cluster, wait_for};
use crate::commands::{command, outcome};
use crate::world::{self, Visitor};
use lanternfall_model::MAP_OBJECT;
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

const DEPOT: &str = r#"return {
    order = function(self) world.send(self.id, "take") end,
    take = function(self) error("shut") end,
}"#;

/// What a path shows, without what changes by itself.
fn look(visitor: &Visitor, path: &str) -> Value {
    let mut shown = visitor.send(&format!("GET {path}?timeout_ms=30000"), "").body;
    shown.as_object_mut().unwrap().remove("age_ms");
    match shown["nodes"].as_array() {
        Some(nodes) => nodes.iter().map(|node| node["draining"].clone()).collect(),
        None => shown,
    }
}

/// While it is set, the proxies pass nothing back once its change has applied. An answer cannot outrun that.
struct Trap {
    has_applied: Box<dyn Fn() -> bool + Send + Sync>,
    is_sprung: AtomicBool,
}

type SharedTrap = Arc<Mutex<Option<Arc<Trap>>>>;

/// A cluster whose clients reach its machines only through proxies.
struct Stage {
    cluster: Cluster,
    trap: SharedTrap,
}

pub fn pump(mut from: TcpStream, mut to: TcpStream, passes: impl Fn(&[u8]) -> bool + Send + 'static) {
    thread::spawn(move || {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            if passes(&bytes[..count]) {
                _ = to.write_all(&bytes[..count]);
            }
        }
        to.shutdown(Shutdown::Both)
    });
}

fn proxy(listener: TcpListener, machine: &str, shared: &SharedTrap) {
    for caller in listener.incoming().map(Result::unwrap) {
        let Ok(machine) = TcpStream::connect(machine) else { continue };
        let trap = shared.lock().unwrap().clone();
        let same = trap.clone();
        pump(caller.try_clone().unwrap(), machine.try_clone().unwrap(), move |bytes| {
            // No fresh read shows the cluster's map, so the request itself must tell.
            let is_for_map = bytes.windows(MAP_OBJECT.len()).any(|window| window == MAP_OBJECT.as_bytes());
            same.iter().for_each(|trap| _ = trap.is_sprung.fetch_or(is_for_map, Relaxed));
            true
        });
        pump(machine, caller, move |_| {
            trap.as_ref().is_none_or(|it| !it.is_sprung.load(Relaxed) && !(it.has_applied)())
        });
    }
}

impl Stage {
    fn start() -> Stage {
        Stage::around(world::start())
    }

    fn around(mut cluster: Cluster) -> Stage {
        let trap = SharedTrap::default();
        let (ids, moved) = (cluster.ids(), |address: &str| address.replace("127.0.0.1", "127.0.0.2"));
        ids.iter().for_each(|id| cluster.kill(*id));
        let addresses = cluster.file.nodes.iter().map(|node| &node.address);
        let detours = Vec::from_iter(addresses.map(|address| format!("--via={address}={}", moved(address))));
        for node in &mut cluster.file.nodes {
            let (listener, machine, trap) =
                (wait_for("the port", || TcpListener::bind(&node.address).ok()), moved(&node.address), trap.clone());
            node.command.extend(detours.iter().cloned().chain([format!("--listen={machine}")]));
            thread::spawn(move || proxy(listener, &machine, &trap));
        }
        cluster.restart_all(&ids);
        Stage { cluster, trap }
    }

    fn look(&self, path: &str) -> Value {
        look(&Visitor::operator(&self.cluster, 1), path)
    }

    /// Runs a command until its change shows at `path`, and returns the message with which it is in doubt.
    fn lose_answer(&self, line: &str, path: &str) -> String {
        let before = self.look(path);
        // On a busy machine, a try can end before anything has applied.
        let (exit, told) = wait_for("the change", || {
            let (visitor, watched, unchanged) = (Visitor::operator(&self.cluster, 1), path.to_owned(), before.clone());
            let has_applied = Box::new(move || look(&visitor, &watched) != unchanged);
            *self.trap.lock().unwrap() = Some(Arc::new(Trap { has_applied, is_sprung: false.into() }));
            let told = outcome(&mut command(&self.cluster, &format!("{line} --timeout-ms 3000")));
            assert!(told.0 != 0 && told.0 != 2, "{line}: {told:?}");
            // A try that was sent may yet apply, so it is not made again.
            (told.0 == 3 || self.look(path) != before).then_some(told)
        });
        *self.trap.lock().unwrap() = None;
        assert_eq!((exit, &told["error"]["code"]), (3, &json!("timeout")), "{line}: {told}");
        told["error"]["message"].as_str().unwrap().to_owned()
    }

    /// The same, and then runs it again under the key that it named. That must leave the change made, and made once.
    fn lose_and_settle(&self, line: &str, path: &str, at_rest: impl Fn() -> Value) -> Value {
        let before = self.look(path);
        let message = self.lose_answer(line, path);
        let (_, key) = message.split_once("--key ").unwrap_or_else(|| panic!("{line} names no key: {message}"));
        let applied = (self.look(path) != before).then(&at_rest);
        let (exit, answer) = outcome(&mut command(&self.cluster, &format!("{line} --key {key} --timeout-ms 30000")));
        assert_eq!(exit, 0, "{line}: {answer}");
        wait_for("the change to show", || (self.look(path) != before).then_some(()));
        applied.into_iter().for_each(|applied| assert_eq!(at_rest(), applied, "{line}"));
        answer
    }

    fn settle(&self, line: &str, path: &str) -> Value {
        self.lose_and_settle(line, path, || self.look(path))
    }
}

#[test]
fn a_lost_change_of_an_object_is_settled_by_the_key_that_it_names() {
    let (stage @ Stage { cluster, .. }, jar) = (&Stage::start(), "/v1/objects/town:jar");
    stage.settle("spawn town:jar --item coins=5", jar);
    for line in ["write town:jar --add {\"n\":1}", "write town:jar --mint coins=1", "set-script town:jar door"] {
        assert_eq!(stage.settle(line, jar)["version"], cluster.ok(1, "GET", jar, "")["version"], "{line}");
    }
    stage.settle("transfer town:jar ann --give coins=6", jar);
    stage.settle("delete town:jar", jar);
    let purchase = "send market:stall buy --avatar ann --give coins=10 --want apple=1";
    assert_eq!(stage.settle(purchase, "/v1/objects/ann")["result"], 1);
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/ann", "")["items"], json!({ "coins": 996, "key": 1, "apple": 1 }));
}

#[test]
fn a_lost_deploy_or_rollback_is_settled_by_the_key_that_it_names() {
    let stage @ Stage { cluster, .. } = &Stage::start();
    let hashes =
        || ["door", "stall"].map(|name| cluster.ok(1, "GET", &format!("/v1/scripts/{name}"), "")["hash"].clone());
    let first = hashes();
    ["door", "stall"]
        .iter()
        .for_each(|name| fs::write(cluster.dir().join(format!("{name}.luau")), "return {}").unwrap());
    let replacing = format!("deploy door.luau --replaces {}", first[0].as_str().unwrap());
    assert_eq!(stage.settle(&replacing, "/v1/scripts/door")["hash"], hashes()[0]);
    stage.settle("deploy stall.luau", "/v1/scripts/stall");
    // The door's rollback is answered, and the second run must not undo it.
    stage.settle("deploy door stall --rollback", "/v1/scripts/stall");
    assert_eq!(hashes(), first);
}

#[test]
fn a_lost_retry_or_clearing_is_settled_by_the_key_that_it_names() {
    let (stage @ Stage { cluster, .. }, path) = (&Stage::start(), "/v1/objects/yard:depot/failed");
    cluster.ok(1, "PUT", "/v1/scripts/depot", DEPOT);
    cluster.ok(1, "PUT", "/v1/objects/yard:depot", json!({ "script": "depot" }));
    (0..3).for_each(|_| drop(cluster.ok(1, "POST", "/v1/objects/yard:depot/events/order", "")));
    // What is retried fails again, under a new number.
    let listed = |count: usize| {
        wait_for("the sends to fail", || {
            let shown = cluster.ok(1, "GET", path, "");
            (shown["failed"].as_array()?.len() == count && shown["waiting"] == 0).then_some(shown)
        })
    };
    for (option, is_one, count, left) in
        [("retry", true, 1, 3), ("retry", false, 3, 3), ("clear", true, 1, 2), ("clear", false, 2, 0)]
    {
        let number = listed(if option == "retry" { left } else { left + count })["failed"][0]["number"].clone();
        let line = format!("failed yard:depot --{option}{}", if is_one { format!(" {number}") } else { String::new() });
        assert_eq!(stage.lose_and_settle(&line, path, || listed(left))["count"], count, "{line}");
    }
}

#[test]
fn a_lost_load_is_in_doubt_and_claims_no_count() {
    let stage @ Stage { cluster, .. } = &Stage::start();
    fs::write(cluster.dir().join("jar.jsonl"), r#"{"id": "town:jar", "items": {"coins": 5}}"#).unwrap();
    let message = stage.lose_answer("load jar.jsonl", "/v1/objects/town:jar");
    assert!(message.contains("1 more may have been") && message.contains("--skip-existing"), "{message}");
    let settled = outcome(&mut command(cluster, "load jar.jsonl --skip-existing"));
    assert_eq!((settled.0, &stage.look("/v1/objects/town:jar")["items"]), (0, &json!({ "coins": 5 })));
}

#[test]
fn a_lost_drain_is_settled_by_the_key_that_it_names() {
    let answer = Stage::start().lose_and_settle("drain 5 --no-wait", "/v1/cluster", || Value::Null);
    assert_eq!(answer["node"], 5);
}

/// It cannot be resumed, so it goes on asking for a minute.
#[test]
fn a_restore_whose_answers_are_lost_for_a_while_gets_its_real_outcome() {
    let (old, stage) = (world::start(), Stage::around(Cluster::start(4)));
    let file = old.dir().join("world.jsonl");
    backup::succeed(backup::command("backup", &old, &file));
    let visitor = Visitor::operator(&stage.cluster, 1);
    let has_applied = Box::new(move || visitor.send("GET /v1/scripts/door", "").status == 200);
    let trap = Arc::new(Trap { has_applied, is_sprung: false.into() });
    *stage.trap.lock().unwrap() = Some(trap.clone());
    let restore = backup::command("restore", &stage.cluster, &file);
    let restore = thread::spawn(|| backup::succeed(restore));
    wait_for("an answer to be lost", || (trap.is_sprung.load(Relaxed) || (trap.has_applied)()).then_some(()));
    thread::sleep(Duration::from_secs(2));
    assert!(!restore.is_finished(), "it ended with no answers");
    *stage.trap.lock().unwrap() = None;
    assert_eq!(restore.join().unwrap()["objects"], 3);
    for path in ["ann", "town:door", "market:stall"].map(|id| format!("/v1/objects/{id}")) {
        let (was, is) = (old.ok(1, "GET", &path, ""), stage.look(&path));
        assert_eq!((&was["state"], &was["items"]), (&is["state"], &is["items"]), "{path}");
    }
}

/// Bug 556.
#[test]
fn a_run_that_cannot_settle_a_timeout_does_not_say_that_nothing_was_done() {
    let mut stage = Stage::start();
    let lines = [("write ann --mint coins=1", "/v1/objects/ann"), ("deploy door.luau", "/v1/scripts/door")];
    fs::write(stage.cluster.dir().join("door.luau"), "return {}").unwrap();
    let keys = lines.map(|(line, path)| stage.lose_answer(line, path).split_once("--key ").unwrap().1.to_owned());
    stage.cluster.kill_all();
    for ((line, _), key) in lines.into_iter().zip(keys) {
        let again = |key: &str| outcome(&mut command(&stage.cluster, &format!("{line} --key {key} --timeout-ms 500")));
        let (exit, told) = again(&key);
        assert_eq!((exit, &told["error"]["code"]), (3, &json!("timeout")), "{line}: {told}");
        assert!(told["error"]["message"].as_str().unwrap().ends_with(&format!("--key {key}")), "{line}: {told}");
        // Only its caller knows whether such a key has been used before.
        let (exit, told) = again("order-1");
        assert_eq!((exit, &told["error"]["code"]), (1, &json!("refused")), "{line}: {told}");
        assert!(told["error"]["message"].as_str().unwrap().ends_with("keep the key"), "{line}: {told}");
    }
}
