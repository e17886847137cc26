//! Data folders and backups that released versions wrote, which every later version must open.
//!
//! Each holds the same things twice: in region `early` they have reached a snapshot, and in region `late` they are only
//! in the log. To add a release's:
//!
//! `RELEASE=name TESTED_PROGRAM=its/lanternfall cargo test -p lanternfall --test upgrade -- --ignored`

mod barred;
#[path = "../cluster/mod.rs"]
mod cluster;
mod contested;
mod old_keys;
mod old_rules;
mod overlapping;
mod reaching;
mod unfinished;

use cluster::{Cluster, lanternfall, wait_for};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::{fs, process::Command};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// In each archive but the first release's.
const BACKUP: &str = "backup.jsonl";
/// What `lanternfall archive` kept, in each fixture from 0.4.0 on.
const ARCHIVE: &str = "archive";
/// Oldest first, with how many of the `FINISHERS` have work in each.
const RELEASES: [(&str, usize); 7] =
    [("0.1.0", 0), ("76422ca", 1), ("62b93f0", 2), ("7cc21189", 3), ("0.2.0", 3), ("0.3.0", 3), ("0.4.0", 4)];
const FINISHERS: [fn(&Cluster); 4] = [unfinished::finish, contested::finish, overlapping::finish, reaching::finish];
const REGIONS: [&str; 2] = ["early", "late"];
const NODE_FOLDERS: [&str; 4] = ["node-1", "node-2", "node-3", "node-4"];

const KEEPER: &str = r#"
local keeper = {}

function keeper.begin(self, event)
    world.after(8000, "_ring", { bell = "brass" })
    world.every(200, "_tick")
    world.watch(event.args, "_see")
    world.send(self.id, "_hold", event.args)
end

function keeper._ring(self, event)
    self.state.rang = event.args.bell
end

function keeper._tick(self)
    self.state.ticks = (self.state.ticks or 0) + 1
end

function keeper._see(self, event)
    self.state.seen = event.view.state.color
end

function keeper._hold(self, event)
    local color, lot = world.read(event.args, { fresh = true }).state.color, math.random(1e9)
    self.state.lot = lot
    self.state.holds = (self.state.holds or 0) + 1
    repeat
        world.sleep(500)
    until self.state.released
    self.state.held = { color = color, lot = lot, code = "EDITION" }
end

function keeper.sell(self, event)
    world.trade({ with = event.avatar, take = { coins = 3 }, give = { apple = 1 } })
    return "sold by EDITION"
end

function keeper.edition()
    return "EDITION"
end

return keeper
"#;

fn lamp_state() -> Value {
    json!({"color": "amber", "_secret": -1.5, "parts": [true, {"wick": "麻"}], "spares": []})
}

/// A data folder names its cluster, so all fixtures are written and opened with one made-up secret.
fn folder_with_secret() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("credentials")).unwrap();
    fs::write(folder.path().join("credentials/cluster.secret"), "00".repeat(32)).unwrap();
    folder
}

fn tar(action: &str, archive: &Path, dir: &Path, words: &[&str]) {
    assert!(Command::new("tar").arg(action).arg(archive).arg("-C").arg(dir).args(words).status().unwrap().success());
}

fn node_files(dir: &Path) -> Vec<PathBuf> {
    let entries = NODE_FOLDERS.iter().flat_map(|node| fs::read_dir(dir.join(node)).unwrap());
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn files_holding(dir: &Path, extension: &str, text: &str) -> usize {
    let files = node_files(dir).into_iter().filter(|path| path.extension().is_some_and(|found| found == extension));
    files.filter(|path| fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(text))).count()
}

fn get(cluster: &Cluster, id: &str) -> Value {
    cluster.ok(1, "GET", &format!("/v1/objects/{id}"), "")
}

fn wait_for_state(cluster: &Cluster, id: &str, what: &str, is_there: impl Fn(&Value) -> bool) -> Value {
    wait_for(&format!("{what} in {id}"), || Some(get(cluster, id)["state"].take()).filter(&is_there))
}

fn buy(cluster: &Cluster, region: &str, key: &str) -> Value {
    let path = format!("/v1/objects/{region}:keeper/events/sell?timeout_ms=30000");
    let event = json!({"avatar": format!("{region}:buyer"), "offer": {"give": {"coins": 3}}});
    let (status, answer) = cluster.request(1, "POST", &path, &[("idempotency-key", key)], &event.to_string());
    assert_eq!(status, 200, "{answer}");
    answer
}

fn wait_for_edition(cluster: &Cluster, region: &str, edition: &str) {
    let path = format!("/v1/objects/{region}:keeper/events/edition");
    wait_for(edition, || (cluster.ok(1, "POST", &path, "")["result"] == edition).then_some(()));
}

fn furnish(cluster: &Cluster, region: &str) {
    let put = |name, object: Value| cluster.ok(1, "PUT", &format!("/v1/objects/{region}:{name}"), object);
    let deploy = |edition| cluster.ok(1, "PUT", &format!("/v1/scripts/{region}"), KEEPER.replace("EDITION", edition));
    let keeper = format!("{region}:keeper");
    deploy("first");
    put("lamp", json!({"state": lamp_state(), "creator": "cy"}));
    put("buyer", json!({"items": {"coins": 10}}));
    put("keeper", json!({"script": region, "items": {"apple": 5}}));
    cluster.ok(1, "POST", &format!("/v1/objects/{keeper}/events/begin"), json!({"args": format!("{region}:lamp")}));
    wait_for_state(cluster, &keeper, "a handler and a watch", |state| state["holds"] == 1 && state["seen"] == "amber");
    let sale = buy(cluster, region, "first-apple");
    deploy("second");
    wait_for_edition(cluster, region, "second");
    put("receipt", json!({"state": sale}));
}

fn find_everything(cluster: &Cluster, region: &str) {
    let [lamp, buyer, keeper, receipt] = ["lamp", "buyer", "keeper", "receipt"].map(|name| format!("{region}:{name}"));
    let patch = |id, fields: Value| cluster.ok(1, "PATCH", &format!("/v1/objects/{id}"), json!({"set": fields}));
    let found = get(cluster, &lamp);
    assert_eq!((&found["state"], &found["creator"]), (&lamp_state(), &json!("cy")));

    assert_eq!(buy(cluster, region, "first-apple"), get(cluster, &receipt)["state"], "the key keeps its outcome");
    assert_eq!(get(cluster, &buyer)["items"], json!({"apple": 1, "coins": 7}));
    assert_eq!(get(cluster, &keeper)["items"], json!({"apple": 4, "coins": 3}));
    let history = cluster.ok(1, "GET", &format!("/v1/objects/{buyer}/transfers"), "");
    assert_eq!(history["transfers"][0]["gave"], json!({"coins": 3}));
    assert_eq!(buy(cluster, region, "second-apple")["result"], "sold by second");

    let ticks = get(cluster, &keeper)["state"]["ticks"].as_u64();
    wait_for_state(cluster, &keeper, "both timers", |state| {
        state["ticks"].as_u64() > ticks && state["rang"] == "brass"
    });

    assert!(patch(&lamp, json!({"color": "teal"}))["version"].as_u64() > found["version"].as_u64());
    wait_for_state(cluster, &keeper, "the watch", |state| state["seen"] == "teal");

    patch(&keeper, json!({"released": true}));
    let state = wait_for_state(cluster, &keeper, "the suspended handler", |state| !state["held"].is_null());
    assert_eq!(state["held"], json!({"color": "amber", "lot": state["lot"], "code": "first"}));
    assert_eq!(state["holds"], 1);

    cluster.ok(1, "POST", &format!("/v1/scripts/{region}/rollback"), "");
    wait_for_edition(cluster, region, "first");
}

fn token_status(cluster: &Cluster, token: &str) -> u16 {
    let bearer = format!("Bearer {}", get(cluster, "tokens")["state"][token]["token"].as_str().unwrap());
    cluster.request(1, "GET", "/v1/whoami", &[("authorization", &bearer)], "").0
}

/// Runs `backup` or `restore`, and returns its report.
fn run_on(cluster: &Cluster, command: &str, file: &Path) -> Value {
    let options = ["--json", "--timeout-ms", "60000", "--cluster"];
    let output = lanternfall().arg(command).arg(file).args(options).arg(cluster.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Each release's folder, and what finishes the work that it holds.
fn releases() -> impl Iterator<Item = (tempfile::TempDir, &'static [fn(&Cluster)])> {
    assert_eq!(fs::read_dir(FIXTURES).unwrap().count(), RELEASES.len());
    RELEASES.into_iter().map(|(release, kinds_of_work)| {
        println!("opening {release}");
        let folder = folder_with_secret();
        tar("-xzf", &archive_of(release), folder.path(), &[]);
        (folder, &FINISHERS[..kinds_of_work])
    })
}

fn archive_of(release: &str) -> PathBuf {
    Path::new(FIXTURES).join(format!("world-{release}.tar.gz"))
}

#[test]
fn every_released_versions_folder_opens_with_everything_in_it() {
    for (folder, finishers) in releases() {
        let is_first_release = !folder.path().join(BACKUP).exists();
        let holding = |extension, id| files_holding(folder.path(), extension, id);
        assert_eq!([holding("snapshot", "early:receipt"), holding("snapshot", "late:keeper")], [4, 0]);
        assert!(holding("log", "late:receipt") >= 3);

        let cluster = Cluster::start_in(folder, &[]);
        finishers.iter().for_each(|finish| finish(&cluster));
        REGIONS.iter().for_each(|region| find_everything(&cluster, region));
        assert_eq!((token_status(&cluster, "kept"), token_status(&cluster, "revoked")), (200, 401));
        if is_first_release {
            cluster.ok(1, "DELETE", "/v1/tokens/unlisted", "");
            assert_eq!(token_status(&cluster, "kept"), 401);
        }
        // The other members would make up for a file that one could not read.
        assert!(!format!("{:?}", node_files(cluster.dir())).contains("damaged-"));
    }
}

#[test]
fn found_only_adds_the_id_that_a_released_world_lacks_and_its_clients_go_on() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for ((folder, _), (release, _)) in releases().zip(RELEASES).skip(2) {
        let mut cluster = Cluster::start_in(folder, &[]);
        let client = runtime.block_on(lanternfall_client::Client::connect(&cluster.file)).unwrap();
        let first = cluster.found();
        assert_eq!(first["outcome"], if release == "62b93f0" { "named" } else { "existed" });
        cluster.kill_all_and_restart();
        assert_eq!(cluster.found(), json!({ "outcome": "existed", "world": first["world"], "nodes": 4 }));
        runtime.block_on(client.with_timeout(std::time::Duration::from_secs(30)).get("early:keeper")).unwrap();
        REGIONS.iter().for_each(|region| find_everything(&cluster, region));
    }
}

#[test]
fn a_released_world_stays_in_the_older_format_until_the_finish_and_a_power_cut_then_loses_nothing() {
    // Those of 0.2.0 and 0.3.0 have the formats of upgrades to 0.3.0 and 0.4.0 that were never finished.
    releases().skip(4).for_each(|(folder, _)| finish_upgrade_of(folder));
}

fn finish_upgrade_of(folder: tempfile::TempDir) {
    let (mut cluster, formats) = (Cluster::start_in(folder, &[]), lanternfall_model::Formats::OF_THIS_BUILD);
    let formats_after = |cluster: &Cluster, method| {
        wait_for("every node to answer", || {
            let (_, upgrade) = cluster.request(1, method, "/v1/cluster/upgrade", &[], "");
            let formats = Vec::from_iter(upgrade["nodes"].as_array()?.iter().map(|node| node["format"].clone()));
            (formats == vec![upgrade["format"].clone(); 4]).then(|| upgrade["format"].clone())
        })
    };
    assert_eq!(formats_after(&cluster, "GET"), formats.oldest.0);
    find_everything(&cluster, "early");
    assert_eq!(formats_after(&cluster, "POST"), formats.newest.0);
    cluster.kill_all_and_restart();
    assert_eq!(formats_after(&cluster, "GET"), formats.newest.0);
    find_everything(&cluster, "late");
    assert_eq!((token_status(&cluster, "kept"), token_status(&cluster, "revoked")), (200, 401));
}

#[test]
fn every_released_versions_backup_restores_with_everything_in_it() {
    restore_each(BACKUP);
}

#[test]
fn every_released_versions_archive_restores_with_everything_in_it() {
    restore_each(ARCHIVE);
}

#[test]
fn every_released_versions_archive_has_its_trades() {
    for (folder, _) in releases().filter(|(folder, _)| folder.path().join(ARCHIVE).exists()) {
        let output = lanternfall().arg("audit").arg(folder.path().join(ARCHIVE)).args(["--item", "apple"]).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        let rows = String::from_utf8(output.stdout).unwrap();
        assert!(REGIONS.iter().all(|region| rows.contains(&format!("{region}:buyer"))), "{rows}");
    }
}

#[test]
fn an_archiver_goes_on_in_every_released_versions_archive_and_prunes_nothing_by_a_default() {
    for (folder, _) in releases().filter(|(folder, _)| folder.path().join(ARCHIVE).exists()) {
        let (dir, cluster) = (folder.path().join(ARCHIVE), Cluster::start_in(folder, &[]));
        let old_hour = dir.join("history/2020-01-01T00.1-of-1.jsonl");
        fs::write(&old_hour, "").unwrap();
        let backups = || fs::read_dir(dir.join("backups")).unwrap().count();
        let apples = || {
            let output = lanternfall().arg("audit").arg(&dir).args(["--item", "apple"]).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stdout
        };
        let (backups_before, apples_before) = (backups(), apples());
        archive_once(&cluster);
        wait_for("the finish", || (cluster.request(1, "POST", "/v1/cluster/upgrade", &[], "").0 == 200).then_some(()));
        archive_once(&cluster);
        assert!(backups() >= backups_before + 2 && old_hour.exists() && apples().starts_with(&apples_before));
        assert!(lanternfall().arg("export").arg(&dir).output().unwrap().status.success());
    }
}

fn restore_each(saved: &str) {
    let folders: Vec<_> = releases().filter(|(folder, _)| folder.path().join(saved).exists()).collect();
    assert!(!folders.is_empty());
    for (folder, finishers) in folders {
        let mut cluster = Cluster::start_in(folder_with_secret(), &["--nodes", "4"]);
        run_on(&cluster, "restore", &folder.path().join(saved));
        cluster.file = lanternfall_client::ClusterFile::read(cluster.path()).unwrap();
        finishers.iter().for_each(|finish| finish(&cluster));
        REGIONS.iter().for_each(|region| find_everything(&cluster, region));
        assert_eq!((token_status(&cluster, "kept"), token_status(&cluster, "revoked")), (401, 401));
    }
}

/// The first run takes a whole backup, and later ones take increments.
fn archive_once(cluster: &Cluster) {
    let mut command = lanternfall();
    command.arg("archive").arg(cluster.dir().join(ARCHIVE)).args(["--once", "--cluster"]).arg(cluster.path());
    assert!(command.status().unwrap().success());
}

#[test]
#[ignore = "writes a release's fixture into the source tree"]
fn write_a_releases_fixture() {
    let release = std::env::var("RELEASE").expect("RELEASE names the fixture");
    let shape = ["--nodes", "4", "--shards-per-node", "1", "--snapshot-kib", "1"];
    let mut cluster = Cluster::start_in(folder_with_secret(), &shape);
    let [kept, revoked] =
        ["cy", "di"].map(|name| cluster.ok(1, "POST", "/v1/tokens", json!({"role": "creator", "name": name})));
    cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", revoked["id"].as_str().unwrap()), "");
    cluster.ok(1, "PUT", "/v1/objects/tokens", json!({"state": {"kept": kept, "revoked": revoked}}));
    unfinished::begin(&cluster, "early");
    contested::begin(&cluster, "early");
    overlapping::begin(&cluster, "early");
    reaching::begin(&cluster, "early");
    furnish(&cluster, "early");
    wait_for("every member to take a snapshot", || {
        cluster.ok(1, "PATCH", "/v1/objects/early:keeper", json!({"set": {"padding": "x".repeat(2_000)}}));
        (files_holding(cluster.dir(), "snapshot", "early:receipt") == 4).then_some(())
    });
    cluster.kill_all_and_restart();
    archive_once(&cluster);
    unfinished::begin(&cluster, "late");
    contested::begin(&cluster, "late");
    overlapping::begin(&cluster, "late");
    reaching::begin(&cluster, "late");
    furnish(&cluster, "late");
    unfinished::begin_brief_waits(&cluster);
    overlapping::begin_streams(&cluster);
    println!("{}", run_on(&cluster, "backup", &cluster.dir().join(BACKUP)));
    archive_once(&cluster);
    reaching::check_nothing_has_finished(&cluster);
    unfinished::check_nothing_has_finished(&cluster);
    contested::check_nothing_has_finished(&cluster);
    overlapping::check_nothing_has_finished(&cluster);
    let timer_is_pending = |region| get(&cluster, &format!("{region}:keeper"))["state"]["rang"].is_null();
    assert!(REGIONS.iter().all(timer_is_pending), "this machine is too busy");
    cluster.kill_all();

    // So that whoever opens it picks free ports.
    let shape_file = cluster.dir().join("up.json");
    let mut shape: Value = serde_json::from_slice(&fs::read(&shape_file).unwrap()).unwrap();
    shape["port"] = 0.into();
    fs::write(shape_file, shape.to_string()).unwrap();
    let archive = archive_of(&release);
    tar(
        "-czf",
        &archive,
        cluster.dir(),
        &[&["--owner=0", "--group=0", "up.json", BACKUP, ARCHIVE], &NODE_FOLDERS[..]].concat(),
    );
}
