//! An archive's folder says what it is: how long it keeps things, whose it is, and what its history holds.

use crate::archive::{Archiver, archive_once, audit, backups_in, churn, flip_a_bit, json_lines, try_audit, with};
use crate::backup::{command, succeed};
use crate::clocks::{Clock, DAY_S, HOUR_S, build_library, time_in};
use crate::cluster::{Cluster, lanternfall, refusal, wait_for};
use crate::world;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

const AGE: &str = "lanternfall_archive_age_seconds";

/// A command that is killed when this is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn found(options: &[&str]) -> Cluster {
    Cluster::start_with(&[&["--nodes", "4", "--shards-per-node", "1"], options].concat())
}

/// Also returns a path for its archive.
fn settle(cluster: Cluster) -> (Cluster, PathBuf) {
    cluster.ok(1, "PUT", "/v1/objects/ada", json!({ "items": { "coins": 1_000 } }));
    cluster.ok(1, "PUT", "/v1/objects/bo", "{}");
    let dir = cluster.dir().join("archive");
    (cluster, dir)
}

fn start() -> (Cluster, PathBuf) {
    settle(found(&[]))
}

/// All its nodes have one clock.
fn start_at(shift_s: i64) -> (Cluster, PathBuf, Clock) {
    let (mut cluster, clock) = (found(&[]), Clock::new(shift_s));
    clock.give_to(&mut cluster, &[1, 2, 3, 4]);
    let (cluster, dir) = settle(cluster);
    (cluster, dir, clock)
}

fn pay(cluster: &Cluster, coins: u64) {
    cluster.ok(1, "POST", "/v1/transfers", json!({ "from": "ada", "to": "bo", "give": { "coins": coins } }));
}

fn once(cluster: &Cluster, dir: &Path, options: &[&str]) -> Command {
    with(command("archive", cluster, dir), &[options, &["--once"]].concat())
}

fn messages(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into()
}

#[track_caller]
fn messages_of_success(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    messages(&output)
}

/// Bo's coins in the backup that these options choose.
fn coins_in(dir: &Path, options: &[&str]) -> Result<u64, String> {
    let output = lanternfall().arg("export").arg(dir).args(["--region", "bo"]).args(options).output().unwrap();
    if output.status.success() {
        Ok(json_lines(&output)[0]["items"]["coins"].as_u64().unwrap_or(0))
    } else {
        Err(messages(&output))
    }
}

/// What Bo was paid by the history, and `audit`'s complaint.
fn payments_in(dir: &Path, options: &[&str]) -> (Vec<u64>, Option<String>) {
    let output = try_audit(dir, &[&["--object", "bo"], options].concat());
    let payments = json_lines(&output).iter().map(|row| row["got"]["coins"].as_u64().unwrap()).collect();
    (payments, (!output.status.success()).then(|| messages(&output)))
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

fn history_in(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::from_iter(fs::read_dir(dir.join("history")).unwrap().map(|it| it.unwrap().path()));
    files.sort();
    files
}

#[test]
fn a_folder_keeps_its_days_and_one_that_has_none_is_not_pruned() {
    let (cluster, dir, clock) = start_at(-100 * DAY_S);
    for (days_ago, options) in [(100, &["--keep-days", "365"][..]), (60, &[]), (20, &[]), (0, &[])] {
        clock.set(-days_ago * DAY_S);
        pay(&cluster, 1);
        assert!(!messages_of_success(clock.on(once(&cluster, &dir, options))).contains("pruned"));
    }
    let at = |days_ago: i64| coins_in(&dir, &["--at", &time_in(-days_ago * DAY_S)]);
    assert_eq!((at(90), payments_in(&dir, &[])), (Ok(1), (vec![1; 4], None)));

    let label: Value = serde_json::from_slice(&fs::read(dir.join("archive.json")).unwrap()).unwrap();
    let as_of_0_4_0 = json!({ "format": 1, "world": label["world"], "pruned_until_ms": 0 });
    fs::write(dir.join("archive.json"), as_of_0_4_0.to_string()).unwrap();
    for _ in 0..2 {
        assert!(messages_of_success(once(&cluster, &dir, &[])).contains("nothing is pruned"));
    }
    assert_eq!((at(90), payments_in(&dir, &[])), (Ok(1), (vec![1; 4], None)));

    // This backup never counts, as on a full disk. The last one from before the 30 days stays.
    let said = messages_of_success(once(&cluster, &dir, &["--keep-days", "30", "--part", "1/2"]));
    assert!(said.contains("pruned 1 backups") && said.contains("pruned 2 files of history"), "{said}");
    assert!(at(90).is_err() && at(29) == Ok(2));
    assert_eq!(payments_in(&dir, &["--since", &time_in(-70 * DAY_S)]).0, [1; 2]);
}

#[test]
fn pruning_keeps_a_sound_backup_if_the_newer_ones_are_damaged() {
    let (cluster, dir, clock) = start_at(-100 * DAY_S);
    for days_ago in [100, 90] {
        clock.set(-days_ago * DAY_S);
        pay(&cluster, 1);
        succeed(clock.on(once(&cluster, &dir, &[])));
    }
    flip_a_bit(&backups_in(&dir)[1].join("part-1-of-1.jsonl.zst"));
    clock.set(0);
    succeed(once(&cluster, &dir, &["--part", "1/2"]));
    assert_eq!(coins_in(&dir, &["--at", &time_in(-95 * DAY_S)]), Ok(1));
}

#[test]
fn the_archivers_own_clock_neither_prunes_nor_dates_a_backup_nor_hides_a_row() {
    let ((cluster, dir), clock) = (start(), Clock::new(0));
    let mut moments = Vec::new();
    for shift_s in [-3 * HOUR_S, 0, 31 * DAY_S, 0, -60] {
        clock.set(shift_s);
        let before = time_in(0);
        pay(&cluster, 1);
        succeed(clock.on(once(&cluster, &dir, &[])));
        moments.push((before, time_in(0)));
    }
    for (at, (before, after)) in moments.iter().enumerate() {
        assert_eq!(coins_in(&dir, &["--at", after]), Ok(at as u64 + 1));
        assert_eq!(payments_in(&dir, &["--since", before]), (vec![1; moments.len() - at], None));
    }
    clock.set(-HOUR_S);
    let (file, before) = (dir.with_extension("jsonl"), time_in(0));
    pay(&cluster, 1);
    succeed(clock.on(command("backup", &cluster, &file)));
    assert!(coins_in(&file, &["--at", &before]).unwrap_err().contains("later than --at"));
}

#[test]
fn a_fast_clock_in_the_cluster_prunes_nothing_and_a_time_in_doubt_is_refused() {
    let (cluster, dir, clock) = start_at(0);
    let backup_after_payment = |shift_s| {
        clock.set(shift_s);
        pay(&cluster, 1);
        archive_once(&cluster, &dir, &["--backup-every-s", "1"])["time"].as_str().unwrap().to_owned()
    };
    let times = [0, 0, 40 * DAY_S, 0].map(backup_after_payment);
    for (at, time) in times.iter().enumerate() {
        assert_eq!(coins_in(&dir, &["--at", time]), Ok(at as u64 + 1));
    }
    assert_eq!(coins_in(&dir, &[]), Ok(4));
    assert!(coins_in(&dir, &["--at", &time_in(0)]).unwrap_err().contains(&format!("give --at {}", times[3])));
    wait_for("the age to grow", || (world::metric(&cluster, AGE) > 0.0).then_some(()));
}

#[test]
fn a_backup_can_be_chosen_by_its_name_and_minutes_are_not_read_as_an_offset() {
    let (cluster, dir) = start();
    archive_once(&cluster, &dir, &[]);
    assert_eq!(coins_in(&dir, &["--at", backups_in(&dir)[0].file_name().unwrap().to_str().unwrap()]), Ok(0));
    for typed in ["2999-01-10T08-15", "2999-01-10 08-15", "2999-01-10T08-1500", "2999-01-10T08+02"] {
        assert!(coins_in(&dir, &["--at", typed]).unwrap_err().contains("give a time with its offset"));
    }
    for typed in ["2999-01-10T08:15-05:00", "2999-01-10 08:15:00+02", "29990110T0815-0500", "2999-01-10T08Z"] {
        assert_eq!(coins_in(&dir, &["--at", typed]), Ok(0));
    }
}

#[test]
fn an_archiver_writes_nothing_while_its_folder_is_away_and_ends_if_it_is_replaced() {
    let (cluster, dir) = start();
    let (mut archiver, aside) =
        (Archiver::start(&cluster, &dir, &["--increment-every-s", "1"]), dir.with_extension("aside"));
    archiver.unread_backup();
    fs::rename(&dir, &aside).unwrap();
    // As a volume that is unmounted leaves its empty folder.
    fs::create_dir(&dir).unwrap();
    pay(&cluster, 1);
    wait_for("the age to grow", || (world::metric(&cluster, AGE) > 4.0 * 4.0).then_some(()));
    fs::rename(&aside, &dir).expect("the folder is still empty");
    wait_for("the payment", || {
        (coins_in(&dir, &[]) == Ok(1) && payments_in(&dir, &[]) == (vec![1], None)).then_some(())
    });

    let other = dir.with_extension("other");
    archive_once(&cluster, &other, &[]);
    fs::rename(&dir, &aside).and_then(|()| fs::rename(&other, &dir)).unwrap();
    assert_eq!(wait_for("the archiver to end", || archiver.child.try_wait().unwrap()).code(), Some(1));
}

#[test]
fn an_increment_does_not_rest_on_a_damaged_backup() {
    let (cluster, dir) = start();
    archive_once(&cluster, &dir, &[]);
    for (coins, file) in [(1, "part-1-of-1.jsonl.zst"), (2, "cut.json.zst")] {
        flip_a_bit(&backups_in(&dir)[0].join(file));
        pay(&cluster, 1);
        archive_once(&cluster, &dir, &[]);
        assert_eq!(coins_in(&dir, &[]), Ok(coins));
    }
}

#[tokio::test]
async fn a_second_archive_takes_no_rows_from_the_first_even_through_a_restart() {
    let (mut cluster, dir) = start();
    let others = ["second", "copy"].map(|name| dir.with_extension(name));
    archive_once(&cluster, &dir, &[]);
    copy(&dir, &others[1]);
    churn(&cluster, "town", 60).await;
    cluster.kill_all_and_restart();
    for _ in 0..2 {
        // A shard logs how far an archive has read at most once a second.
        std::thread::sleep(std::time::Duration::from_millis(1_100));
        others.iter().for_each(|other| _ = archive_once(&cluster, other, &[]));
    }
    archive_once(&cluster, &dir, &[]);
    assert_eq!(audit(&dir, &["--item", "pebble"]).len(), 60 * 1_001);
}

#[test]
fn an_archive_with_no_backup_is_too_old_and_so_in_time_is_that_of_a_restored_world() {
    let (old, dir) = start();
    assert_eq!(world::metric(&old, AGE), 0.0);
    archive_once(&old, &dir, &["--part", "1/2"]);
    wait_for("the alert", || (world::metric(&old, AGE) > 1e9).then_some(()));
    let status = lanternfall().args(["status", "--cluster"]).arg(old.path()).output().unwrap();
    assert!(String::from_utf8_lossy(&status.stdout).contains("the archive has no backup that can be restored"));
    archive_once(&old, &dir, &[]);
    wait_for("the alert to end", || (world::metric(&old, AGE) < 1e9).then_some(()));

    let mut new = Cluster::start(4);
    succeed(command("restore", &new, &dir));
    new.wait_until_up();
    wait_for("an age", || (0.001..1e9).contains(&world::metric(&new, AGE)).then_some(()));
}

#[test]
fn an_archiver_and_a_feeds_reader_go_on_through_a_renewal_of_the_certificates() {
    let (mut cluster, dir) = settle(found(&["--tls"]));
    let (archiver, keys) = (Archiver::start(&cluster, &dir, &[]), cluster.dir().join("credentials"));
    archiver.unread_backup();
    cluster.ok(
        1,
        "PUT",
        "/v1/scripts/till",
        r#"return { sell = function() world.emit("sold", 1, { keep = true }) end }"#,
    );
    cluster.ok(1, "PUT", "/v1/objects/town:till", json!({ "script": "till" }));
    let (cursor, mut feed) = (dir.with_extension("cursor"), lanternfall());
    feed.args(["feed", "--follow", "--cursor"]).arg(&cursor).arg("--cluster").arg(cluster.path());
    let _reader = Running(feed.stdout(Stdio::null()).spawn().unwrap());
    let sell = |cluster: &Cluster, number: &str| {
        cluster.ok(1, "POST", "/v1/objects/town:till/events/sell", "{}");
        wait_for("the sale to be read", || fs::read_to_string(&cursor).ok().filter(|read| read.trim() == number));
    };
    sell(&cluster, "1");
    for step in ["1", "2"] {
        assert!(
            lanternfall().arg("credentials").arg(&keys).args(["--renew", "--step", step]).status().unwrap().success()
        );
    }
    cluster.file.ca = Some(fs::read_to_string(keys.join("ca.pem")).unwrap());
    fs::write(cluster.path(), serde_json::to_string(&cluster.file).unwrap()).unwrap();
    let nodes = cluster.ids();
    nodes.iter().for_each(|node| cluster.end(*node, Signal::TERM));
    cluster.restart_all(&nodes);
    pay(&cluster, 1);
    sell(&cluster, "2");
    wait_for("the row", || (payments_in(&dir, &[]).0 == [1]).then_some(()));
}

#[test]
fn audit_prints_what_a_copy_has_and_fails_for_whatever_it_lacks() {
    let (cluster, dir, clock) = start_at(-3 * HOUR_S);
    let early = dir.with_extension("early");
    for (hours_ago, coins) in [(3, 1), (2, 2), (1, 3), (1, 4)] {
        if coins == 4 {
            copy(&dir, &early);
        }
        clock.set(-hours_ago * HOUR_S);
        pay(&cluster, coins);
        succeed(clock.on(once(&cluster, &dir, &[])));
    }
    let in_copy = |harm: &dyn Fn(&Path), options: &[&str]| {
        let copied = tempfile::tempdir().unwrap();
        copy(&dir, copied.path());
        harm(copied.path());
        let (payments, complaint) = payments_in(copied.path(), options);
        (payments, complaint.is_some())
    };
    let lose_second_hour = |dir: &Path| fs::remove_file(&history_in(dir)[1]).unwrap();
    assert_eq!(in_copy(&|_| {}, &[]), (vec![1, 2, 3, 4], false));
    assert_eq!(in_copy(&lose_second_hour, &[]), (vec![1, 3, 4], true));
    assert_eq!(in_copy(&lose_second_hour, &["--since", &time_in(-3 * HOUR_S / 2)]), (vec![3, 4], false));
    assert_eq!(in_copy(&|dir| fs::write(&history_in(dir)[1], "").unwrap(), &[]), (vec![1, 3, 4], true));
    assert!(in_copy(&|dir| flip_a_bit(&history_in(dir)[1]), &[]).1);
    let lose_a_list_too = |dir: &Path| {
        lose_second_hour(dir);
        fs::remove_file(dir.join("cursors/1-of-1.files.json.zst")).unwrap()
    };
    assert_eq!(in_copy(&lose_a_list_too, &[]), (vec![1, 3, 4], true));
    assert_eq!(in_copy(&|dir| fs::remove_dir_all(dir.join("cursors")).unwrap(), &[]), (vec![1, 2, 3, 4], true));

    // A copy that took the rows before the cursors. An archiver can go on in it.
    copy(&dir.join("cursors"), &early.join("cursors"));
    pay(&cluster, 5);
    for payments in [vec![1, 2, 3], vec![1, 2, 3, 5]] {
        let (found, complaint) = payments_in(&early, &[]);
        assert!(found == payments && complaint.is_some(), "{found:?}");
        archive_once(&cluster, &early, &[]);
    }
}

#[test]
fn an_archiver_whose_file_is_moved_away_goes_on_in_another() {
    let (cluster, dir) = start();
    let _archiver = Archiver::start(&cluster, &dir, &[]);
    pay(&cluster, 1);
    wait_for("the row", || (payments_in(&dir, &[]).0 == [1]).then_some(()));
    let shipped = Vec::from_iter(history_in(&dir).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    shipped.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    pay(&cluster, 2);
    let complaint = wait_for("the next row", || Some(payments_in(&dir, &[])).filter(|it| it.0 == [2])).1;
    assert!(complaint.unwrap().contains("is missing"));
}

#[test]
fn audit_fails_for_a_time_that_some_part_has_not_reached() {
    let (cluster, dir, clock) = start_at(-HOUR_S);
    pay(&cluster, 1);
    let early = archive_once(&cluster, &dir, &[])["time"].as_str().unwrap().to_owned();
    clock.set(0);
    pay(&cluster, 2);
    let late = archive_once(&cluster, &dir, &["--part", "1/2"])["time"].as_str().unwrap().to_owned();
    let code = |options: &[&str]| try_audit(&dir, options).status.code().unwrap();
    assert_eq!([code(&["--until", &early]), code(&["--until", &late]), code(&[])], [0, 1, 1]);
    archive_once(&cluster, &dir, &[]);
    let tomorrow = time_in(DAY_S);
    assert_eq!(
        [code(&["--until", &late]), code(&[]), code(&["--until", &tomorrow]), code(&["--since", &tomorrow])],
        [0, 0, 1, 1]
    );
}

#[test]
fn audit_follows_an_item_by_any_of_its_names() {
    let (cluster, dir) = start();
    cluster.ok(
        1,
        "PUT",
        "/v1/scripts/chair",
        "return { paint = function(self, event) self.state.saved = { colour = event.args } end }",
    );
    let unique = json!({ "mint_unique": { "name": "chair", "properties": { "script": "chair" } } });
    let mut names = vec![cluster.ok(1, "PATCH", "/v1/objects/ada", unique)["item"].clone()];
    for colour in ["red", "blue"] {
        let thing =
            cluster.ok(1, "POST", "/v1/things", json!({ "avatar": "ada", "item": names.last(), "region": "home" }));
        let path = format!("/v1/objects/{}", thing["id"].as_str().unwrap());
        cluster.ok(1, "POST", &format!("{path}/events/paint"), json!({ "args": colour }));
        names.push(cluster.ok(1, "POST", &format!("{path}/pack"), "{}")["item"].clone());
    }
    archive_once(&cluster, &dir, &[]);
    assert!(names[0] != names[1] && names[1] != names[2]);
    for name in names {
        assert_eq!(audit(&dir, &["--item", name.as_str().unwrap()]), audit(&dir, &["--item", "chair"]));
    }
}

#[test]
fn a_backup_that_ends_in_zeros_is_called_damaged() {
    let (cluster, dir) = start();
    let file = dir.with_extension("jsonl");
    succeed(command("backup", &cluster, &file));
    let opened = fs::File::options().write(true).open(&file).unwrap();
    opened.set_len(opened.metadata().unwrap().len() / 2).and_then(|()| opened.set_len(4 << 30)).unwrap();
    let mut export = Command::new("sh");
    export.args(["-c", r#"ulimit -c 0; ulimit -d 2000000 && exec "$0" "$@""#]).arg(lanternfall().get_program());
    assert!(refusal(export.arg("export").arg(&file)).contains("the backup is damaged"));
}

#[test]
fn an_archive_can_be_on_a_share_without_modes_if_that_is_private() {
    const SHARE: &str = "#include <errno.h>\nint fchmod(int file, unsigned mode) { errno = EPERM; return -1; }";
    let (cluster, dir) = start();
    let library = dir.with_extension("so");
    build_library(SHARE, &library);
    let on_share = || {
        let mut archive = Command::new("sh");
        let plain = once(&cluster, &dir, &[]);
        archive.args(["-c", r#"umask 022 && exec "$0" "$@""#]).arg(plain.get_program()).args(plain.get_args());
        archive.env("LD_PRELOAD", &library).output().unwrap()
    };
    assert!(on_share().status.success() && coins_in(&dir, &[]) == Ok(0));
    fs::set_permissions(dir.join("cursors"), fs::Permissions::from_mode(0o755)).unwrap();
    // Some file systems make every temporary file private by themselves.
    let output = on_share();
    assert!(output.status.success() || messages(&output).contains("private"), "{output:?}");
}

#[test]
fn the_archive_grows_old_if_its_backups_go_on_and_its_history_does_not() {
    let (cluster, dir, clock) = start_at(-2 * HOUR_S);
    let archiver = Archiver::start(&cluster, &dir, &["--increment-every-s", "1"]);
    archiver.unread_backup();
    wait_for("the first row", || try_audit(&dir, &["--object", "ada"]).status.success().then_some(()));
    // The next hour's file cannot be begun without a new list.
    let list = dir.join("cursors/1-of-1.files.json.zst");
    fs::remove_file(&list).and_then(|()| fs::create_dir(&list)).unwrap();
    clock.set(0);
    (0..2).for_each(|_| _ = archiver.next_backup());
    assert!(world::metric(&cluster, AGE) > HOUR_S as f64);
    fs::remove_dir(&list).unwrap();
    wait_for("the alert to end", || (world::metric(&cluster, AGE) < HOUR_S as f64).then_some(()));
}
