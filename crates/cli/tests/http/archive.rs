//! `lanternfall archive`, `audit` and `restore DIR`.

use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, refusal, signal, wait_for};
use crate::library::connect;
use crate::world::{self, Visitor, token};
use lanternfall_client::{Client, Event, RegionUpdate, Update};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;

/// Each `go` makes 1,001 rows of history in its own shard.
const CHURN: &str = r#"return { go = function(_, event)
    local pebble = world.mint("pebble", { count = 500 })
    for _ = 1, 500 do world.trade({ with = event.args, give = { [pebble] = 1 } }) end
end }"#;
const SMITH: &str = r#"return { forge = function() return world.mint("sword", { properties = { edge = 7 } }) end }"#;

/// A run of `lanternfall archive`, which is killed when this is dropped.
pub struct Archiver {
    pub child: Child,
    taken: mpsc::Receiver<Value>,
}

impl Archiver {
    pub fn start(cluster: &Cluster, dir: &Path, options: &[&str]) -> Archiver {
        let mut child =
            command("archive", cluster, dir).args(options).arg("--json").stdout(Stdio::piped()).spawn().unwrap();
        let (lines, (sender, taken)) = (BufReader::new(child.stdout.take().unwrap()).lines(), mpsc::channel());
        std::thread::spawn(move || {
            lines.map_while(Result::ok).try_for_each(|it| sender.send(serde_json::from_str(&it).unwrap()))
        });
        Archiver { child, taken }
    }

    /// The next backup that it reports from now on.
    pub fn next_backup(&self) -> Value {
        self.taken.try_iter().for_each(drop);
        self.unread_backup()
    }

    pub fn unread_backup(&self) -> Value {
        let taken = self.taken.recv_timeout(crate::cluster::PATIENCE).expect("no backup has come");
        assert!(taken["time"].is_string(), "{taken}");
        taken
    }
}

impl Drop for Archiver {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

pub fn with(mut command: Command, options: &[&str]) -> Command {
    command.args(options);
    command
}

pub fn archive_once(cluster: &Cluster, dir: &Path, options: &[&str]) -> Value {
    succeed(with(command("archive", cluster, dir), &[options, &["--once"]].concat()))
}

pub fn json_lines(output: &Output) -> Vec<Value> {
    str::from_utf8(&output.stdout).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn try_audit(dir: &Path, options: &[&str]) -> Output {
    lanternfall().arg("audit").arg(dir).args(options).output().unwrap()
}

#[track_caller]
pub fn audit(dir: &Path, options: &[&str]) -> Vec<Value> {
    let output = try_audit(dir, options);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    json_lines(&output)
}

/// Makes this many thousand rows in the region's shard.
pub async fn churn(cluster: &Cluster, region: &str, thousands: usize) {
    const CHURNERS: usize = 20;
    let name = |side: &str, number: usize| format!("{region}:{side}-with-a-long-name-{}", number % CHURNERS);
    cluster.ok(1, "PUT", "/v1/scripts/churn", CHURN);
    let is_new = cluster.request(1, "GET", &format!("/v1/objects/{}", name("to", 0)), &[], "").0 == 404;
    for number in (0..CHURNERS).filter(|_| is_new) {
        cluster.ok(1, "PUT", &format!("/v1/objects/{}", name("from", number)), json!({ "script": "churn" }));
        cluster.ok(1, "PUT", &format!("/v1/objects/{}", name("to", number)), "{}");
    }
    let client = connect(&cluster.file).await;
    for first in (0..thousands).step_by(CHURNERS) {
        let go = |number| client.event(&name("from", number), "go", Event::default().args(&json!(name("to", number))));
        for answer in Vec::from_iter((first..thousands.min(first + CHURNERS)).map(go)) {
            answer.await.unwrap();
        }
    }
}

#[tokio::test]
async fn audit_follows_a_sword_whose_rows_its_shard_has_long_dropped() {
    let (cluster, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    let archiver = Archiver::start(&cluster, dir.path(), &[]);
    archiver.unread_backup();
    let wren = Visitor::holding(&cluster, 1, &token(&cluster, "creator", "wren"));
    wren.send("PUT /v1/scripts/smith", SMITH).ok();
    wren.send("PUT /v1/objects/town:smith", json!({ "script": "smith" })).ok();
    let forge =
        || wren.send("POST /v1/objects/town:smith/events/forge", "{}").ok()["result"].as_str().unwrap().to_owned();
    let (sword, _other) = (forge(), forge());
    let holders = ["town:smith", "town:chest", "ada", "town:rack", "bo"];
    let support = Visitor::holding(&cluster, 2, &token(&cluster, "operator", "support"));
    for pair in holders.windows(2) {
        cluster.ok(1, "PUT", &format!("/v1/objects/{}", pair[1]), "{}");
        support.send("POST /v1/transfers", json!({ "from": pair[0], "to": pair[1], "give": { &sword: 1 } })).ok();
    }
    let recent = || cluster.ok(1, "GET", "/v1/objects/town:chest/transfers", "");
    assert_eq!((recent()["transfers"].as_array().unwrap().len(), &recent()["since_ms"]), (2, &json!(0)));
    let moved_ms = recent()["transfers"][0]["unix_ms"].as_u64();

    churn(&cluster, "town", 200).await;
    assert!(recent()["transfers"] == json!([]) && recent()["since_ms"].as_u64() > moved_ms, "{}", recent());
    let has_every_row = |output: Output| output.status.success() && json_lines(&output).len() == 200 * 1_001;
    wait_for("every row", || has_every_row(try_audit(dir.path(), &["--item", "pebble"])).then_some(()));
    drop(archiver);
    archive_once(&cluster, dir.path(), &[]);
    let rows = audit(dir.path(), &["--item", &sword]);
    let mint = json!({ "id": "town:smith", "with": "$supply", "gave": {}, "got": { &sword: 1 }, "properties": { &sword: { "edge": 7 } } });
    assert!(mint.as_object().unwrap().iter().all(|(field, value)| rows[0][field] == *value), "{}", rows[0]);
    assert!(rows[0].get("by").is_none() && rows[1..].iter().all(|row| row["by"] == "support"), "{rows:?}");
    let moves = |side: &str| {
        let moved = rows[1..].iter().filter(|row| row[side] == json!({ &sword: 1 }));
        Vec::from_iter(moved.map(|row| [&row["id"], &row["with"]].map(|id| id.as_str().unwrap())))
    };
    assert_eq!(moves("gave"), Vec::from_iter(holders.windows(2).map(|pair| [pair[0], pair[1]])));
    assert_eq!(moves("got"), Vec::from_iter(holders.windows(2).map(|pair| [pair[1], pair[0]])));
    assert_eq!(audit(dir.path(), &["--item", "wren/sword"]).len(), rows.len() + 1);
    for unknown in [["--item", "wren/sw"], ["--object", "ad"]] {
        let output = try_audit(dir.path(), &unknown);
        assert!(
            output.stdout.is_empty() && String::from_utf8_lossy(&output.stderr).contains("not_found"),
            "{output:?}"
        );
    }
    assert_eq!(audit(dir.path(), &["--object", "ada", "--since", "2020-01-01T00:00:00+02:00"]).len(), 2);
    assert_eq!(audit(dir.path(), &["--object", "ada", "--until", "2020-01-01T00:00:00Z"]).len(), 0);

    let file = fs::read_dir(dir.path().join("history")).unwrap().map(|it| it.unwrap().path()).min().unwrap();
    flip_a_bit(&file);
    let output = try_audit(dir.path(), &["--item", &sword]);
    assert!(
        output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains("is damaged"),
        "{output:?}"
    );
    assert!(json_lines(&output).iter().all(|row| rows.contains(row)), "{output:?}");
}

pub fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(path, bytes).unwrap();
}

/// Mints and moves coins among these until `is_over`. A request may fail, and the books must add up whatever came of it.
async fn trade(client: Client, ids: Vec<String>, seed: u64, is_over: tokio::sync::watch::Receiver<bool>) {
    let mut rng = fastrand::Rng::with_seed(seed);
    while !*is_over.borrow() {
        let [from, to] = [(); 2].map(|()| &ids[rng.usize(..ids.len())]);
        let coins = lanternfall_model::Items::of([("coins", rng.u64(1..9))]);
        match rng.u8(..4) {
            0 => drop(client.event(from, "mint", Event::default()).await),
            _ => drop(client.transfer(from, to, coins, lanternfall_model::Items::NONE).await),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_is_archived_once_while_nodes_join_and_die_and_archivers_are_killed() {
    let (mut cluster, dir) =
        (Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]), tempfile::tempdir().unwrap());
    let start =
        |cluster: &Cluster, part| Archiver::start(cluster, dir.path(), &["--increment-every-s", "1", "--part", part]);
    let archiver = start(&cluster, "1/1");
    archiver.unread_backup();
    assert!(
        refusal(&mut with(command("archive", &cluster, dir.path()), &["--part", "2/3"])).contains("another archiver")
    );
    cluster.ok(1, "PUT", "/v1/scripts/purse", r#"return { mint = function() world.mint("coins", { count = 5 }) end }"#);
    let ids = Vec::from_iter((0..60).map(|number| format!("r{number}:purse")));
    for id in &ids {
        cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": "purse", "items": { "coins": 100 } }));
    }
    let (client, (end, is_over)) = (connect(&cluster.file).await, tokio::sync::watch::channel(false));
    let shards = client.map().shards.len();
    let traders =
        Vec::from_iter((0..4).map(|seed| tokio::spawn(trade(client.clone(), ids.clone(), seed, is_over.clone()))));

    archiver.next_backup();
    cluster.kill(2);
    drop(archiver);
    let parts = ["1/3", "2/3", "3/3"].map(|part| start(&cluster, part));
    cluster.restart(2);
    cluster.join();
    wait_for("a split", || (client.map().shards.len() > shards).then_some(()));
    parts[2].next_backup();
    cluster.kill(3);
    parts[1].next_backup();
    // A busy machine trades slowly, so this only gives up if no more rows come.
    let mut archived = 0;
    while archived <= 10 * ids.len() {
        archived =
            wait_for("more rows", || Some(json_lines(&try_audit(dir.path(), &[])).len()).filter(|it| *it > archived));
    }
    drop(parts);
    cluster.restart(3);
    end.send(true).unwrap();
    for trader in traders {
        trader.await.unwrap();
    }

    let mut views = BTreeMap::new();
    for id in &ids {
        views.insert(id.as_str(), client.get(id).await.unwrap());
    }
    archive_once(&cluster, dir.path(), &[]);
    let (rows, mut sums, mut versions) = (audit(dir.path(), &[]), BTreeMap::<_, i64>::new(), BTreeMap::new());
    for row in &rows {
        let (id, version) = (row["id"].as_str().unwrap(), row["version"].as_u64().unwrap());
        assert!(versions.insert(id, version) < Some(version), "{row} is a repeat, or out of order");
        let coins = |side: &str| row[side]["coins"].as_i64().unwrap_or(0);
        *sums.entry(id).or_default() += if version <= views[id].version { coins("got") - coins("gave") } else { 0 };
    }
    assert_eq!(sums, views.iter().map(|(id, view)| (*id, view.items.count(b"coins") as i64)).collect());
    assert!(rows.len() > 10 * ids.len(), "only {} rows", rows.len());
}

#[tokio::test]
async fn a_stopped_archiver_costs_a_gap_that_audit_names_and_delays_no_trade() {
    let (mut cluster, dir) =
        (Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]), tempfile::tempdir().unwrap());
    let nodes = cluster.ids();
    nodes.iter().for_each(|node| cluster.kill(*node));
    // Each shard then has the smallest budget, and keeps 2 MiB of unread rows beside the 2 MiB of its ring.
    cluster.limit_data(440 << 20);
    cluster.restart_all(&nodes);
    let archiver = Archiver::start(&cluster, dir.path(), &[]);
    archiver.unread_backup();
    let far = world::names_away_from(&cluster, cluster.owner(1, "town")).next().unwrap();
    cluster.ok(1, "PUT", &format!("/v1/objects/{far}"), json!({ "items": { "coins": 1 } }));

    signal(archiver.child.id(), Signal::STOP);
    churn(&cluster, "town", 35).await;
    assert_ne!(cluster.ok(1, "GET", "/v1/objects/town:to-with-a-long-name-0/transfers", "")["since_ms"], 0);
    drop(archiver);
    archive_once(&cluster, dir.path(), &[]);
    assert_eq!(audit(dir.path(), &["--item", "pebble"]).len(), 35 * 1_001);

    churn(&cluster, "town", 80).await;
    archive_once(&cluster, dir.path(), &[]);
    let output = try_audit(dir.path(), &["--item", "pebble"]);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("has a gap in slots"), "{:?}", output.stderr);
    assert!((70 * 1_001..115 * 1_001).contains(&json_lines(&output).len()));
    assert_eq!(audit(dir.path(), &["--object", &far]).len(), 1);
}

pub fn backups_in(dir: &Path) -> Vec<PathBuf> {
    BTreeSet::from_iter(fs::read_dir(dir.join("backups")).unwrap().map(|it| it.unwrap().path())).into_iter().collect()
}

fn count_of(cluster: &Cluster) -> Value {
    cluster.ok(1, "GET", "/v1/objects/ann", "")["state"]["count"].clone()
}

/// Takes a backup after each of these counts, and returns their times.
fn count_and_archive(cluster: &Cluster, dir: &Path, counts: &[u64], options: &[&str]) -> Vec<String> {
    let step = |count| {
        cluster.ok(1, "PATCH", "/v1/objects/ann", json!({ "set": { "count": count } }));
        archive_once(cluster, dir, options)["time"].as_str().unwrap().to_owned()
    };
    counts.iter().map(step).collect()
}

#[test]
fn a_chain_with_a_missing_or_damaged_link_is_refused_with_the_newest_time_that_can_be_restored() {
    let (old, dir) = (world::start(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    let filler = (0..3_000).map(|n| format!("{}\n", json!({ "id": format!("f{n}"), "state": { "n": n } })));
    old.ok(1, "POST", "/v1/objects", filler.collect::<String>());
    let times = count_and_archive(&old, dir, &[0, 1, 2, 3], &[]);
    let (links, text) = (backups_in(dir), "part-1-of-1.jsonl.zst");
    let bytes = |link: &PathBuf| link.join(text).metadata().unwrap().len();
    assert!(10 * bytes(&links[1]) < bytes(&links[0]));
    let status = lanternfall().args(["status", "--cluster"]).arg(old.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("the archive's newest moment that can be restored is"));
    assert!(world::metric(&old, "lanternfall_archive_age_seconds") > 0.0);

    let new = Cluster::start(4);
    let refused = |options: &[&str]| refusal(&mut with(command("restore", &new, dir), options));
    assert!(refused(&["--at", "2020-01-01T00:00:00Z"]).contains(&format!("its oldest is of {}", times[0])));
    let advice = format!("The newest time before it that can be restored is {}", times[1]);
    for file in [text, "shards-1-of-1.json.zst", "backup.json.zst", "cut.json.zst"].map(|name| links[2].join(name)) {
        let sound = fs::read(&file).unwrap();
        let harms: [&dyn Fn(); 3] =
            [&|| flip_a_bit(&file), &|| fs::write(&file, &sound[..sound.len() - 1]).unwrap(), &|| {
                fs::remove_file(&file).unwrap()
            }];
        for harm in harms {
            harm();
            let error = refused(&[]);
            assert!(error.contains(&advice) && error.contains(file.to_str().unwrap()), "{error}");
            fs::write(&file, &sound).unwrap();
        }
    }
    fs::remove_dir_all(&links[2]).unwrap();
    assert!(refused(&[]).contains(&advice));
    // No refusal has touched the cluster.
    assert_eq!(succeed(with(command("restore", &new, dir), &["--at", &times[1]]))["time"], times[1]);
    assert_eq!(count_of(&new), 1);
    assert!(refusal(&mut with(command("archive", &new, dir), &["--once"])).contains("the archive of another world"));
    assert_eq!(archive_once(&old, dir, &[])["is_increment"], false);
}

#[test]
fn pruning_keeps_every_link_of_a_backup_that_it_keeps() {
    let (old, dir) = (world::start(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    count_and_archive(&old, dir, &[0, 1, 2], &["--keep-days", "0"]);
    let (first_chain, old_hour) = (backups_in(dir), dir.join("history/2020-01-01T00.1-of-1.jsonl.zst"));
    assert_eq!(first_chain.len(), 3);
    fs::write(&old_hour, "").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    count_and_archive(&old, dir, &[3], &["--backup-every-s", "1"]);
    assert!(backups_in(dir).len() == 4 && !old_hour.exists());
    assert_eq!(try_audit(dir, &["--since", "2019-01-01T00:00:00Z"]).status.code(), Some(1));
    count_and_archive(&old, dir, &[4], &["--keep-days", "0"]);
    assert!(backups_in(dir).len() == 2 && first_chain.iter().all(|link| !link.exists()));

    let new = Cluster::start(4);
    succeed(command("restore", &new, dir));
    assert_eq!(count_of(&new), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_counts_only_with_all_its_parts_and_a_world_that_lacks_a_part_never_serves() {
    let (old, dir) = (world::start(), tempfile::tempdir().unwrap());
    let dir = dir.path();
    // Enough to keep a part busy while the test looks.
    let filler = (0..60_000).map(|n| format!("{}\n", json!({ "id": format!("f{n}"), "items": { "coins": 1 } })));
    old.ok(1, "POST", "/v1/objects", filler.collect::<String>());
    count_and_archive(&old, dir, &[1], &["--part", "1/2"]);
    let new = Cluster::start(4);
    assert!(refusal(&mut command("restore", &new, dir)).contains("no backup with all of its parts"));
    assert_eq!(archive_once(&old, dir, &["--part", "2/2"])["is_complete"], true);
    count_and_archive(&old, dir, &[2], &["--part", "1/2"]);

    let start = |part| with(command("restore", &new, dir), &["--part", part]).stdout(Stdio::null()).spawn().unwrap();
    let mut parts = ["1/3", "2/3", "3/3"].map(start);
    let codes = || {
        ["ann", "f1", "f2", "f3", "town:door"]
            .map(|id| Visitor::operator(&new, 1).send(&format!("GET /v1/objects/{id}?timeout_ms=300"), "").status)
    };
    wait_for("the restore to begin", || codes().contains(&503).then_some(()));
    signal(parts[2].id(), Signal::STOP);
    assert!(refusal(&mut with(command("restore", &new, dir), &["--part", "3/3"])).contains("has already begun"));
    wait_for("every shard to close", || codes().iter().all(|code| *code == 503).then_some(()));
    let client = connect(&new.file).await;
    let (mut ann, mut town) = (client.follow("ann"), client.follow_region("town"));
    for _ in 0..10 {
        std::thread::sleep(std::time::Duration::from_millis(200));
        assert!(!codes().contains(&200) && parts[0].try_wait().unwrap().is_none());
    }
    let from_a_replica =
        |node| Visitor::operator(&new, node).send("GET /v1/objects/ann?max_age_ms=500&min_version=0", "").status;
    let served = (Vec::from_iter(new.ids().into_iter().map(from_a_replica)), ann.try_next(), town.try_next());
    signal(parts[2].id(), Signal::CONT);
    assert!(parts.iter_mut().all(|part| part.wait().unwrap().success()));
    assert!(matches!(&served, (codes, None, None) if codes == &[503; 4]), "{served:?}");
    assert!(matches!(ann.next().await, Ok(Update::View { object: Some(_), .. })));
    assert!(matches!(town.next().await, Ok(RegionUpdate::Spawn(_))));
    assert_eq!(count_of(&new), 1);
    assert_eq!(succeed(command("backup", &new, &dir.join("again.jsonl")))["items"]["coins"], 61_000);
}

/// Starts both parts of a restore. The second has a cluster file of its own, as on another machine.
fn restore_in_two_parts(new: &Cluster, dir: &Path, options: &[&str]) -> [Child; 2] {
    let second_file = new.dir().join("second.json");
    fs::copy(new.path(), &second_file).unwrap();
    [("1/2", new.path()), ("2/2", second_file)].map(|(part, file)| {
        let mut restore = lanternfall();
        restore.arg("restore").arg(dir).args(options).args(["--part", part, "--timeout-ms", "60000", "--cluster"]);
        restore.arg(file).stdout(Stdio::null()).spawn().unwrap()
    })
}

#[test]
fn a_part_whose_token_has_ended_succeeds_only_once_the_world_is_open() {
    let (old, dir, folder) = (Cluster::start(4), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    old.ok(1, "PUT", "/v1/objects/ada", "{}");
    archive_once(&old, dir.path(), &[]);
    crate::archive_folder::copy(&old.dir().join("credentials"), &folder.path().join("credentials"));
    let new = Cluster::start_in(folder, &["--nodes", "4", "--shards-per-node", "1", "--rtt-ms", "200"]);
    let [mut first, mut second] = restore_in_two_parts(&new, dir.path(), &[]);
    wait_for("the old token to end", || (new.request(1, "GET", "/v1/whoami", &[], "").0 == 401).then_some(()));
    signal(first.id(), Signal::STOP);
    let ended = (0..100).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(100));
        second.try_wait().unwrap()
    });
    let has_succeeded = ended.is_some_and(|status| status.success());
    let token = format!("Bearer {}", lanternfall_client::ClusterFile::read(new.path()).unwrap().token);
    let read = new.request(1, "GET", "/v1/objects/ada", &[("authorization", &token)], "").0;
    signal(first.id(), Signal::CONT);
    assert!(!has_succeeded || read == 200, "the second part has succeeded, and a read gets {read}");
    assert!(first.wait().unwrap().success() && second.wait().unwrap().success());
}

#[test]
fn a_restore_in_parts_that_keeps_the_tokens_lifts_no_suspension() {
    let (old, new, dir) = (Cluster::start(4), Cluster::start(4), tempfile::tempdir().unwrap());
    old.ok(1, "PUT", "/v1/scripts/till?creator=rook", "return { steal = function() end }");
    old.ok(1, "PUT", "/v1/objects/den:till", json!({ "script": "till", "creator": "rook" }));
    for (cluster, is_suspended) in [(&old, true), (&old, false), (&new, true)] {
        cluster.ok(1, "PUT", "/v1/creators/rook", json!({ "suspended": is_suspended }));
    }
    archive_once(&old, dir.path(), &[]);
    assert!(
        restore_in_two_parts(&new, dir.path(), &["--keep-tokens"]).iter_mut().all(|it| it.wait().unwrap().success())
    );
    // This is answered once every node has all the earlier marks.
    new.ok(1, "PUT", "/v1/creators/wren", json!({ "suspended": true }));
    assert_eq!(new.request(1, "POST", "/v1/objects/den:till/events/steal", &[], "{}").0, 403);
}

#[test]
fn a_world_that_is_half_restored_from_a_file_never_serves() {
    let (old, dir) = (world::start(), tempfile::tempdir().unwrap());
    let file = dir.path().join("backup.jsonl");
    // Enough to keep the restore busy while the test looks.
    let filler = (0..200_000).map(|n| format!("{}\n", json!({ "id": format!("f{n}"), "items": { "coins": 1 } })));
    for lines in Vec::from_iter(filler).chunks(50_000) {
        old.ok(1, "POST", "/v1/objects", lines.concat());
    }
    succeed(command("backup", &old, &file));

    let new = Cluster::start(4);
    let mut restore = with(command("restore", &new, &file), &["--keep-tokens"]).stdout(Stdio::null()).spawn().unwrap();
    let objects = || {
        let cluster = new.ok(1, "GET", "/v1/cluster", "");
        cluster["nodes"].as_array().unwrap().iter().filter_map(|node| node["objects"].as_u64()).sum::<u64>()
    };
    wait_for("the first objects", || (objects() > 1_000).then_some(()));
    signal(restore.id(), Signal::STOP);
    let operator = Visitor::operator(&new, 1);
    let read = |n| operator.send(&format!("GET /v1/objects/f{n}?timeout_ms=300"), "").status;
    let codes = [1, 70_000, 140_000, 199_999].map(read);
    let creation = operator.send("PUT /v1/objects/intruder?timeout_ms=300", "{}").status;
    let restored = objects();
    signal(restore.id(), Signal::CONT);
    assert!(restore.wait().unwrap().success());
    assert!(restored < 200_000, "the restore had ended before the test looked");
    assert_eq!((codes, creation), ([503; 4], 503));
    assert_eq!([1, 199_999].map(read), [200; 2]);
}

#[test]
fn a_large_restore_halves_the_shards_while_they_are_empty() {
    let (old, dir) = (Cluster::start(4), tempfile::tempdir().unwrap());
    let (file, text) = (dir.path().join("backup.jsonl"), "x".repeat(60_000));
    // About 54 MiB for each of four shards, which may have 48.
    for first in (0..3_750).step_by(250) {
        let lines =
            (first..first + 250).map(|n| format!("{}\n", json!({ "id": format!("f{n}"), "state": { "text": text } })));
        old.ok(1, "POST", "/v1/objects", lines.collect::<String>());
    }
    succeed(command("backup", &old, &file));

    let new = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    assert_eq!(succeed(with(command("restore", &new, &file), &["--keep-tokens"]))["objects"], 3_750);
    let listed = new.ok(1, "GET", "/v1/cluster/shards", "");
    let first_slots = listed["shards"].as_array().unwrap().iter().map(|shard| shard["first_slot"].as_u64().unwrap());
    let mut first_slots = Vec::from_iter(first_slots);
    first_slots.sort_unstable();
    assert_eq!(first_slots, Vec::from_iter((0..8).map(|eighth| eighth << 29)));
}
