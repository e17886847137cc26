//! `revert` and `evict` change only the object that they have read, and `revert` changes it whole or not at all. Bugs 11500 to 11503.

use crate::archive::json_lines;
use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, signal, wait_for};
use lanternfall_model::mending::CLOSED_FOR_MENDING;
use rustix::process::Signal;
use serde_json::{Map, Value, json};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const BANK: &str = "guild:bank";
const ACCOUNTS: usize = 5_000;
const SCRIPT: &str = r#"
local bank = {}
function bank.rich(self)
    self.state.visits = (self.state.visits or 0) + 1
    return world.store("gold"):ahead(50)
end
function bank.lend(self)
    self.state.loans = 1
    world.sleep(3600000)
end
return bank
"#;
const FAILING_UPGRADE: &str = r#"
return { state_version = 2, rich = function() end, _upgrade = function(self)
    self.state.gold *= 100
    world.sleep(0)
    error("a slip")
end }
"#;

struct Scene {
    cluster: Cluster,
    backup: PathBuf,
}

impl Scene {
    fn with_bank(script: &str) -> Scene {
        let cluster = Cluster::start(4);
        let scene = Scene { backup: cluster.dir().join("backup.jsonl"), cluster };
        scene.deploy(script);
        scene.make(BANK, json!({ "script": "bank", "state": { "gold": 5 } }));
        scene
    }

    fn deploy(&self, script: &str) {
        self.cluster.ok(1, "PUT", "/v1/scripts/bank", script);
    }

    fn make(&self, id: &str, object: Value) {
        self.cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), object);
    }

    fn ask(&self, method: &str, path: &str, body: &str) -> Value {
        self.cluster.request(1, method, &format!("/v1/objects/{path}"), &[], body).1
    }

    fn patch(&self, change: Value) {
        self.cluster.ok(1, "PATCH", &format!("/v1/objects/{BANK}"), change);
    }

    fn fill(&self, accounts: usize, gold: u32) {
        for first in (0..accounts).step_by(1_000) {
            let keys = Map::from_iter((first..first + 1_000).map(|n| (format!("p{n}"), json!(gold))));
            self.patch(json!({ "stores": { "gold": keys } }));
        }
    }

    fn rich(&self) -> Value {
        self.ask("POST", &format!("{BANK}/events/rich"), "")
    }

    fn gold(&self) -> Value {
        self.ask("GET", BANK, "")["state"]["gold"].take()
    }

    fn back_up(&self) {
        succeed(command("backup", &self.cluster, &self.backup));
    }

    /// Returns the exit code and the object's status.
    fn revert(&self, id: &str, options: &[&str]) -> (i32, String) {
        let mut command = lanternfall();
        command.arg("revert").arg(&self.backup).arg("--cluster").arg(self.cluster.path()).args(options);
        if !options.contains(&"--timeout-ms") {
            command.args(["--timeout-ms", "60000"]);
        }
        let output = command.args([id, "--apply", "--json"]).output().unwrap();
        (output.status.code().unwrap(), json_lines(&output)[0]["status"].as_str().unwrap().into())
    }

    fn wait_for_failing_upgrade(&self) {
        self.deploy(FAILING_UPGRADE);
        wait_for("half an upgrade", || self.rich()["error"].is_object().then(|| self.gold()).filter(|it| *it == 500));
    }
}

#[test]
fn a_newer_object_of_the_same_id_is_left_unless_it_is_asked_for() {
    let scene = Scene::with_bank(SCRIPT);
    scene.back_up();
    scene.ask("DELETE", BANK, "");
    scene.make(BANK, json!({ "script": "bank", "state": { "gold": 900 } }));
    assert_eq!((scene.revert(BANK, &[]), scene.gold()), ((1, "left".into()), json!(900)));
    assert_eq!((scene.revert(BANK, &["--overwrite-newer"]), scene.gold()), ((0, "reverted".into()), json!(5)));
}

#[test]
fn an_object_with_half_an_upgrade_is_left() {
    let scene = Scene::with_bank(SCRIPT);
    scene.back_up();
    scene.wait_for_failing_upgrade();
    scene.cluster.ok(1, "POST", "/v1/scripts/bank/rollback?force=true", "");
    assert_eq!((scene.revert(BANK, &[]), scene.gold()), ((1, "left".into()), json!(500)));

    wait_for("a new start", || {
        scene.ask("PUT", &format!("{BANK}/script"), r#"{"script": "bank", "init": true}"#)["version"].as_u64()
    });
    assert_eq!((scene.revert(BANK, &[]), scene.gold()), ((0, "reverted".into()), json!(5)));
    assert_eq!(scene.rich()["result"], 0);
}

#[test]
fn so_is_one_that_has_half_an_upgrade_in_the_backup() {
    let scene = Scene::with_bank(SCRIPT);
    scene.wait_for_failing_upgrade();
    scene.back_up();
    scene.deploy(&FAILING_UPGRADE.replace("error(\"a slip\")", ""));
    wait_for("the upgrade", || scene.rich()["error"].is_null().then_some(()));
    scene.patch(json!({ "set": { "gold": 600 } }));
    assert_eq!((scene.revert(BANK, &[]), scene.gold()), ((1, "left".into()), json!(600)));
}

#[test]
fn an_object_is_made_again_only_if_its_init_finishes() {
    let scene = Scene::with_bank(SCRIPT);
    scene.make("hall:roster", json!({}));
    scene.deploy("return { rich = function() end, _init = function(self) world.read('hall:roster', { fresh = true }) self.state.gold = 0 end }");
    scene.back_up();
    [BANK, "hall:roster"].into_iter().for_each(|id| drop(scene.ask("DELETE", id, "")));
    for _ in 0..2 {
        assert_eq!((scene.revert(BANK, &["--timeout-ms", "4000"]), scene.gold()), ((1, "left".into()), Value::Null));
    }
    assert_eq!(["hall:roster", BANK].map(|id| scene.revert(id, &[])), [(); 2].map(|()| (0, "remade".into())));
    assert_eq!((scene.rich()["error"].take(), scene.gold()), (Value::Null, json!(5)));
}

#[test]
fn a_large_store_is_left_whole_while_a_handler_sleeps() {
    let scene = Scene::with_bank(SCRIPT);
    scene.fill(ACCOUNTS, 100);
    scene.back_up();
    scene.fill(ACCOUNTS, 1);
    scene.patch(json!({ "state_version": 2 }));
    scene.deploy(&SCRIPT.replace("local bank = {}", "local bank = { state_version = 2, _upgrade = function() end }"));
    wait_for("a loan", || {
        scene.ask("POST", &format!("{BANK}/events/lend?timeout_ms=300"), "");
        scene.ask("GET", BANK, "")["state"]["loans"].as_u64()
    });
    assert_eq!((scene.revert(BANK, &[]), scene.rich()["result"].take()), ((1, "left".into()), json!(0)));
}

#[test]
fn no_handler_sees_a_part_of_a_large_store_set_back() {
    let scene = Scene::with_bank(SCRIPT);
    scene.fill(ACCOUNTS, 100);
    scene.back_up();
    scene.fill(ACCOUNTS, 1);
    let is_over = AtomicBool::new(false);
    let visits = || std::iter::repeat_with(|| scene.rich()["result"].as_u64());
    let (outcome, seen) = std::thread::scope(|scope| {
        let visitor = scope.spawn(|| Vec::from_iter(visits().take_while(|_| !is_over.load(Relaxed)).flatten()));
        let outcome = scene.revert(BANK, &[]);
        is_over.store(true, Relaxed);
        (outcome, visitor.join().unwrap())
    });
    assert!(seen.iter().all(|rich| [0, ACCOUNTS as u64].contains(rich)), "{seen:?}");
    assert_eq!((outcome, scene.rich()["result"].take()), ((0, "reverted".into()), json!(ACCOUNTS)));
}

#[test]
fn an_object_that_a_dead_command_has_left_closed_serves_nothing_until_the_next_has_finished() {
    let mut scene = Scene::with_bank(SCRIPT);
    scene.fill(ACCOUNTS, 100);
    scene.back_up();
    scene.patch(json!({ "state_version": CLOSED_FOR_MENDING.start }));
    scene.fill(1_000, 1);
    scene.cluster.kill_all_and_restart();
    let told = |answer: Value| answer["error"]["message"].as_str().is_some_and(|it| it.contains("being reverted"));
    wait_for("the refusal", || told(scene.rich()).then_some(()));
    assert_eq!(scene.revert(BANK, &[]), (0, "reverted".into()));
    assert_eq!(wait_for("the bank to open", || scene.rich()["result"].as_u64()), ACCOUNTS as u64);
}

fn evict(cluster: &Cluster, creator: &str) -> Command {
    let mut command = lanternfall();
    command.args(["evict", "plot", "--creator", creator, "--to", "vault", "--timeout-ms", "60000", "--cluster"]);
    command.arg(cluster.path()).stdout(Stdio::null());
    command
}

fn ids_in_plot(cluster: &Cluster) -> usize {
    cluster.ok(1, "GET", "/v1/regions/plot/objects?limit=1000", "")["ids"].as_array().unwrap().len()
}

#[test]
fn an_eviction_that_stalls_spares_the_next_tenant() {
    const TILES: usize = 900;
    let cluster = Cluster::start_with(&["--nodes", "4", "--machines", "4", "--rtt-ms", "20"]);
    let build = |creator| {
        let tile = |n| format!("{}\n", json!({ "id": format!("plot:tile{n}"), "creator": creator }));
        cluster.ok(1, "POST", "/v1/objects", String::from_iter((0..TILES).map(tile)));
    };
    cluster.ok(1, "PUT", "/v1/objects/vault", "{}");
    // It stalls at several points of its round trips.
    for delay_ms in [0, 7, 14, 21, 28] {
        build("wren");
        let mut stalled = evict(&cluster, "wren").spawn().unwrap();
        wait_for("the first deletes", || (ids_in_plot(&cluster) < TILES).then_some(()));
        std::thread::sleep(std::time::Duration::from_millis(delay_ms));
        signal(stalled.id(), Signal::STOP);
        assert!(evict(&cluster, "wren").status().unwrap().success());
        build("moss");
        signal(stalled.id(), Signal::CONT);
        stalled.wait().unwrap();
        assert_eq!(ids_in_plot(&cluster), TILES);
        assert!(evict(&cluster, "moss").status().unwrap().success());
    }
}

#[test]
fn an_eviction_does_not_succeed_while_an_object_keeps_spawning_its_successor() {
    const HOPPER: &str = "return {
        _init = function(self) world.after(1, '_hop') end,
        _hop = function(self) world.spawn({ name = `h{self.state.n + 1}`, script = 'hopper', state = { n = self.state.n + 1 } }); world.destroy() end,
    }";
    let cluster = Cluster::start_with(&["--nodes", "4", "--machines", "4", "--rtt-ms", "40"]);
    cluster.ok(1, "PUT", "/v1/scripts/hopper?creator=wren", HOPPER);
    cluster.ok(1, "PUT", "/v1/objects/vault", "{}");
    cluster.ok(1, "PUT", "/v1/objects/plot:h0", json!({ "creator": "wren", "script": "hopper", "state": { "n": 0 } }));
    wait_for("a hop", || (cluster.request(1, "GET", "/v1/objects/plot:h0", &[], "").0 == 404).then_some(()));
    let is_success = evict(&cluster, "wren").status().unwrap().success();
    assert_eq!(is_success, ids_in_plot(&cluster) == 0);
}
