//! `restore` with files that are odd, flawed, piped or replaced, and restores that are cut short.

use crate::backup::{command, succeed};
use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::library::connect;
use lanternfall_client::Call;
use lanternfall_model::backup::file::{Header, Writer};
use lanternfall_model::backup::{Backup, Object, Page, Restore, Row, StorePart};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Items, Packed, slot_of};
use serde_json::json;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

const PURSES: usize = 30_000;

fn row(id: &str, creator: &str, deposit: u64) -> Row {
    let (creator, state) = (creator.into(), Packed::from_json(&json!({ "deposit": deposit })));
    let object = Object {
        creator,
        script: None,
        state,
        items: Items::NONE,
        version: 1,
        state_version: None,
        life: None,
        sensors: Vec::new(),
        stay: None,
    };
    Row { id: id.into(), object, plans: None, holds: Vec::new() }
}

fn file_of(page: Page) -> Vec<u8> {
    let mut writer = Writer::begin(Vec::new(), Header::default()).unwrap();
    writer.write_page(page).unwrap();
    writer.finish().unwrap().0
}

/// A bank with 100 in all, and enough purses that a restore takes a while.
fn bank(in_vault: u64) -> Vec<u8> {
    let purses = (0..PURSES).map(|number| row(&format!("purse{number}"), "cleo", 0));
    let vault = StorePart { store: "vault".into(), entries: vec![("deposit".into(), Packed::number(in_vault as f64))] };
    let rows = purses.chain([row("bank", "cleo", 100 - in_vault)]).collect();
    file_of(Page { rows, stores: vec![("bank".into(), vault)], ..Page::default() })
}

fn await_first_purse(cluster: &Cluster) {
    wait_for("the first purse", || cluster.request(1, "GET", "/v1/objects/purse0", &[], "").0.eq(&200).then_some(()));
}

#[test]
fn a_backup_of_odd_values_by_62b93f0_restores_from_a_pipe() {
    let new = Cluster::start(4);
    let mut restore = command("restore", &new, Path::new("/dev/stdin")).stdin(Stdio::piped()).spawn().unwrap();
    restore.stdin.take().unwrap().write_all(include_bytes!("backup-odd-62b93f0.jsonl")).unwrap();
    assert!(restore.wait().unwrap().success());
    let file = new.dir().join("world.jsonl");
    assert_eq!(succeed(command("backup", &new, &file))["failed_and_retried"], 2);
    let text = std::fs::read_to_string(file).unwrap();
    let deep = format!(r#"{}{{"last":null}}"#, r#"{"in":"#.repeat(31));
    for kept in [r#"{"$serde_json::private::RawValue":1}"#, r#"{"$serde_json::private::RawValue":"[1, 2]"}"#, &deep] {
        assert!(text.contains(kept), "{kept} is gone");
    }
}

#[test]
fn a_restore_that_sets_a_record_aside_restores_the_rest_and_fails() {
    let new = Cluster::start(4);
    let (file, rows) = (new.dir().join("world.jsonl"), vec![row("ada", "cleo", 1), row("bo", "no name!", 2)]);
    std::fs::write(&file, file_of(Page { rows, ..Page::default() })).unwrap();
    let told = refusal(&mut command("restore", &new, &file));
    assert!(told.contains("cannot restore line 3, of bo"), "{told}");
    let kept = told.split_whitespace().find(|word| word.contains("set-aside-")).unwrap();
    assert!(std::fs::read_to_string(kept).unwrap().contains("no name!"));
    assert_eq!(new.ok(1, "GET", "/v1/objects/ada", "")["state"]["deposit"], 1);
}

#[test]
fn a_restore_keeps_to_the_file_that_it_began_with() {
    let new = Cluster::start(4);
    let (file, later) = (new.dir().join("world.jsonl"), new.dir().join("later.jsonl"));
    std::fs::write(&file, bank(0)).and(std::fs::write(&later, bank(100))).unwrap();
    let mut restore = command("restore", &new, &file).spawn().unwrap();
    await_first_purse(&new);
    std::fs::rename(later, file).unwrap();
    assert!(restore.wait().unwrap().success());
    assert_eq!(new.ok(1, "GET", "/v1/objects/bank", "")["state"]["deposit"], 100);
    assert_eq!(new.ok(1, "GET", "/v1/objects/bank/stores/vault/deposit", "")["value"], 0);
}

/// Bug 4700. After an empty backup the cluster is still empty, as a run that stalled has seen it.
#[test]
fn a_restore_writes_nothing_where_another_has_been() {
    let new = Cluster::start(4);
    let (first, second) = (new.dir().join("first.jsonl"), new.dir().join("second.jsonl"));
    std::fs::write(&first, file_of(Page::default())).unwrap();
    std::fs::write(&second, file_of(Page { rows: vec![row("ada", "cleo", 1)], ..Page::default() })).unwrap();
    succeed(command("restore", &new, &first));
    let told = refusal(&mut command("restore", &new, &second));
    assert!(told.contains("another has begun"), "{told}");
    assert_eq!(new.request(1, "GET", "/v1/objects/ada", &[], "").0, 404);
    succeed(command("backup", &new, &first));
}

#[test]
fn of_two_restores_at_once_one_is_whole_and_the_other_is_refused() {
    let new = Cluster::start(4);
    let file = new.dir().join("world.jsonl");
    std::fs::write(&file, bank(0)).unwrap();
    let runs = [(); 2].map(|()| command("restore", &new, &file).stderr(Stdio::piped()).spawn().unwrap());
    let mut ends = runs.map(|run| run.wait_with_output().unwrap());
    ends.sort_by_key(|end| end.status.code());
    assert!(ends[0].status.success(), "{ends:?}");
    assert!(String::from_utf8_lossy(&ends[1].stderr).contains("a restore needs"), "{ends:?}");
    assert_eq!(succeed(command("backup", &new, &file))["objects"], PURSES + 1);
}

#[test]
fn a_restore_that_was_killed_is_never_backed_up_over_its_file() {
    let new = Cluster::start(4);
    let (file, whole) = (new.dir().join("world.jsonl"), bank(0));
    std::fs::write(&file, &whole).unwrap();
    let mut restore = command("restore", &new, &file).spawn().unwrap();
    await_first_purse(&new);
    restore.kill().and_then(|()| restore.wait()).unwrap();
    // On a crowded machine the restore may have finished first.
    let output = command("backup", &new, &file).output().unwrap();
    let kept = std::fs::read_to_string(&file).unwrap().lines().filter(|line| line.starts_with(r#"{"object""#)).count();
    assert_eq!(kept, PURSES + 1, "{output:?}");
}

#[tokio::test]
async fn status_says_that_a_restore_has_not_finished() {
    let new = Cluster::start(4);
    let begin = Backup::BeginRestore { slots: (slot_of("a"), slot_of("a")), clock_ms: 0, revision: 0 };
    connect(&new.file).await.request(Call::new("a", Op::Backup(Box::new(begin))).timeout_ms(60_000)).await.unwrap();
    wait_for("the warning", || {
        let shown = lanternfall().arg("status").arg("--cluster").arg(new.path()).output().unwrap().stdout;
        String::from_utf8(shown).unwrap().contains("a restore has not finished").then_some(())
    });
}

/// Bug 5505. The restored feeds lack the cursor's entry.
#[test]
fn a_restored_world_refuses_the_cursor_of_another_creators_feed() {
    let (old, new) = (Cluster::start(4), Cluster::start(4));
    let (file, cursor) = (old.dir().join("world.jsonl"), old.dir().join("cursor"));
    old.ok(1, "PUT", "/v1/scripts/till", "return { sell = function() world.emit('sale', nil, { keep = true }) end }");
    old.ok(1, "PUT", "/v1/objects/fair:till", json!({ "script": "till", "creator": "wren" }));
    succeed(command("backup", &old, &file));
    old.ok(1, "POST", "/v1/objects/fair:till/events/sell", "");
    let feed = |cluster: &Cluster, creator: &str| {
        let mut feed = lanternfall();
        feed.args(["feed", "--timeout-ms", "60000", "--creator", creator, "--cursor"]).arg(&cursor);
        feed.arg("--cluster").arg(cluster.path()).output().unwrap()
    };
    wait_for("the sale", || (!feed(&old, "wren").stdout.is_empty()).then_some(()));
    succeed(command("restore", &new, &file));
    let told = String::from_utf8(feed(&new, "operator").stderr).unwrap();
    assert!(told.contains("another feed"), "{told}");
    let told = String::from_utf8(feed(&new, "wren").stderr).unwrap();
    assert!(told.contains("restored to entry 0"), "{told}");
    std::fs::write(&cursor, "0\n").unwrap();
    assert!(feed(&new, "wren").status.success());
}

#[test]
fn a_feeds_cursor_that_is_past_the_backup_does_not_go_back() {
    let new = Cluster::start(4);
    let (file, cursor) = (new.dir().join("world.jsonl"), new.dir().join("cursor"));
    succeed(command("backup", &new, &file));
    succeed(command("restore", &new, &file));
    std::fs::write(&cursor, "200\n").unwrap();
    let told = refusal(lanternfall().args(["feed", "--cursor"]).arg(&cursor).arg("--cluster").arg(new.path()));
    assert!(told.contains("has no entry 200"), "{told}");
    assert_eq!(std::fs::read_to_string(cursor).unwrap(), "200\n");
}

#[test]
fn a_restore_keeps_tokens_and_wards_that_fill_several_requests() {
    let regions = Vec::from_iter((0..30).map(|number| format!("mainland-north-of-the-river-{number}")));
    let token = |number: u64| {
        let holder = json!({ "role": "game", "name": "simulator", "regions": regions });
        serde_json::from_value(json!({ "number": number, "holder": holder, "unix_ms": 1, "signer": 1 })).unwrap()
    };
    let wards = vec![(1, Vec::from_iter((0..60_000).map(|number| 1 << 63 | number)))];
    let header = Header { tokens: (1..=1_000).map(token).collect(), wards, ..Header::default() };
    let new = Cluster::start(4);
    let file = new.dir().join("world.jsonl");
    std::fs::write(&file, Writer::begin(Vec::new(), header.clone()).unwrap().finish().unwrap().0).unwrap();
    let mut restore = command("restore", &new, &file);
    restore.arg("--keep-tokens");
    succeed(restore);
    succeed(command("backup", &new, &file));
    let again = Restore::read(std::fs::File::open(file).unwrap()).unwrap().header;
    assert!(again.tokens == header.tokens && again.wards == header.wards);
}

#[test]
fn a_restored_handlers_if_version_matches_an_object_that_no_one_has_changed() {
    const SHOP: &str = "return { begin = function(self) world.send(self.id, 'sell') end, sell = function(self)
        local view = world.read('bank:book', { fresh = true })
        world.write('hill:forge', { set = { lit = true } })
        repeat world.sleep(100, { hold = false }) until world.read('hill:forge', { fresh = true }).state.done
        local is_written = pcall(world.write, view.id, { set = { sales = 1 }, if_version = view.version })
        world.write('hill:forge', { set = { is_written = is_written } })
    end }";
    let (old, mut new) = (Cluster::start(4), Cluster::start(4));
    let forge = |cluster: &Cluster, field: &str| {
        wait_for(field, || cluster.ok(1, "GET", "/v1/objects/hill:forge", "")["state"][field].as_bool())
    };
    old.ok(1, "PUT", "/v1/scripts/shop", SHOP);
    for (id, script) in [("bank:book", None), ("hill:forge", None), ("town:shop", Some("shop"))] {
        old.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({ "script": script }));
    }
    old.ok(1, "POST", "/v1/objects/town:shop/events/begin", "");
    forge(&old, "lit");
    let file = old.dir().join("world.jsonl");
    succeed(command("backup", &old, &file));
    succeed(command("restore", &new, &file));
    let finish = |cluster: &Cluster| {
        cluster.ok(1, "PATCH", "/v1/objects/hill:forge", json!({ "set": { "done": true } }));
        forge(cluster, "is_written")
    };
    assert!(finish(&old));
    new.file = lanternfall_client::ClusterFile::read(new.path()).unwrap();
    let is_written = finish(&new);
    lanternfall_known_bug::known_bug(11505, "no rival", || assert!(is_written, "the write lost to no rival"));
}
