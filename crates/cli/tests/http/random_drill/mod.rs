//! Runs the operator's commands in a seeded order, against a model of the world. It kills them, gives them wrong clocks, reuses
//! ids, and copies the archive while that grows.
//!
//! A command that exits with 0 must have kept its promise, and no command may change anything else.
//! `DRILL_SEEDS=0..100` runs more seeds.

mod model;

use crate::archive::{backups_in, json_lines, try_audit, with};
use crate::backup::{command, succeed};
use crate::clocks::{Clock, DAY_S, time_in};
use crate::cluster::{Cluster, lanternfall};
use crate::erasures::erase;
use fastrand::Rng;
use lanternfall_known_bug::known_bug;
use model::{Erasure, Model, Moment, Object, Objects, exported};
use serde_json::{Map, Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const STEPS: usize = 60;
const PLAYERS: [&str; 2] = ["ada", "bo"];
const SHOPS: [&str; 2] = ["town:baker", "town:smith"];
/// More than the default, and given only to the first run.
const KEEP_DAYS: i64 = 45;
/// A store of so many keys takes several writes.
const LARGE: usize = 4_200;

type Action = fn(&mut Drill);

struct Drill {
    rng: Rng,
    cluster: Cluster,
    /// The nodes' clock, and the archiver's.
    clocks: [Clock; 2],
    dir: PathBuf,
    model: Model,
    moments: Vec<Moment>,
    erasures: Vec<Erasure>,
}

fn found() -> Cluster {
    Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"])
}

fn objects_in(cluster: &Cluster) -> Objects {
    let file = cluster.dir().join("now.jsonl");
    succeed(command("backup", cluster, &file));
    exported(&file, &[]).unwrap()
}

/// Kills the command as soon as what `look` sees has changed. Says whether it had succeeded by then.
fn kill_at_first_change<T: PartialEq>(mut command: Command, look: impl Fn() -> T) -> bool {
    let (before, mut child) = (look(), command.stdout(Stdio::null()).spawn().unwrap());
    while child.try_wait().unwrap().is_none() && look() == before {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    child.kill().unwrap();
    child.wait().unwrap().success()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }));
    files.sort();
    files
}

impl Drill {
    fn start(seed: u64) -> Drill {
        let (mut cluster, clocks) = (found(), [0; 2].map(Clock::new));
        clocks[0].give_to(&mut cluster, &[1, 2, 3, 4]);
        cluster.ok(1, "PUT", "/v1/scripts/shop?creator=wren", "return { look = function() end }");
        let (dir, (model, moments, erasures)) = (cluster.dir().join("archive"), Default::default());
        let mut drill = Drill { rng: Rng::with_seed(seed), cluster, clocks, dir, model, moments, erasures };
        for id in ["bank", "depot"].into_iter().chain(PLAYERS).chain(SHOPS) {
            drill.make(id);
        }
        drill.patch("bank", json!({ "mint": { "coins": 1_000_000 } }));
        drill.model.objects.get_mut("bank").unwrap().coins = 1_000_000;
        SHOPS.into_iter().for_each(|id| drill.fill(id, LARGE));
        drill.pay();
        drill.archive(0, &["--keep-days", &KEEP_DAYS.to_string()], false);
        drill
    }

    fn step(&mut self) {
        self.model.step += 1;
        let actions: [(&str, Action); 12] = [
            ("a change", Drill::change),
            ("a change", Drill::change),
            ("a payment", Drill::pay),
            ("a reuse of an id", Drill::reuse),
            ("some days", Drill::pass_days),
            ("archive", Drill::archive_anyhow),
            ("archive", Drill::archive_anyhow),
            ("a copy", Drill::copy),
            ("revert", Drill::revert),
            ("revert", Drill::revert),
            ("erase", Drill::erase),
            if self.rng.u8(..3) == 0 { ("evict", Drill::evict) } else { ("restore", Drill::restore) },
        ];
        let (name, action) = self.rng.choice(actions).unwrap();
        println!("step {}, on day {}: {name}", self.model.step, self.model.day);
        action(self);
        assert_eq!(objects_in(&self.cluster), self.model.objects);
    }

    fn patch(&self, id: &str, body: Value) {
        self.cluster.ok(1, "PATCH", &format!("/v1/objects/{id}"), body);
    }

    fn version_of(&self, id: &str) -> Value {
        self.cluster.request(1, "GET", &format!("/v1/objects/{id}"), &[], "").1["version"].clone()
    }

    /// One of these ids, whose object is made if there is none.
    fn any_of(&mut self, ids: &[&'static str]) -> &'static str {
        let id = *self.rng.choice(ids).unwrap();
        if !self.model.objects.contains_key(id) {
            self.make(id);
        }
        id
    }

    fn make(&mut self, id: &str) {
        let state = json!({ "n": self.model.step });
        let (script, creator) = if SHOPS.contains(&id) { (json!("shop"), "wren") } else { (Value::Null, "operator") };
        self.cluster.ok(
            1,
            "PUT",
            &format!("/v1/objects/{id}"),
            json!({ "state": state, "script": script, "creator": creator }),
        );
        self.model.make(id, Object { state, ..Object::default() });
    }

    fn fill(&mut self, id: &str, count: usize) {
        let (n, keys) = (json!(self.model.step), Vec::from_iter((0..count).map(|number| format!("k{number}"))));
        for keys in keys.chunks(1_000) {
            let entries = Map::from_iter(keys.iter().map(|key| (key.clone(), n.clone())));
            self.patch(id, json!({ "set": { "n": n }, "stores": { "s": entries } }));
            self.model.objects.get_mut(id).unwrap().keys.extend(entries);
        }
        self.model.objects.get_mut(id).unwrap().state["n"] = n;
    }

    fn change(&mut self) {
        let (id, count) = (self.any_of(&[PLAYERS, SHOPS].concat()), if self.rng.bool() { LARGE } else { 3 });
        self.fill(id, count);
    }

    fn pay(&mut self) {
        let (id, coins) = (self.any_of(&[PLAYERS, SHOPS].concat()), self.model.payments.len() as u64 + 1);
        self.cluster.ok(1, "POST", "/v1/transfers", json!({ "from": "bank", "to": id, "give": { "coins": coins } }));
        self.model.objects.get_mut("bank").unwrap().coins -= coins;
        self.model.objects.get_mut(id).unwrap().coins += coins;
        self.model.payments.push(self.model.day);
    }

    fn reuse(&mut self) {
        let id = self.any_of(&[PLAYERS, SHOPS].concat());
        self.delete(id);
        if self.rng.u8(..4) > 0 {
            self.make(id);
        }
    }

    fn delete(&mut self, id: &str) {
        if let coins @ 1.. = self.model.objects.remove(id).unwrap().coins {
            self.patch(id, json!({ "burn": { "coins": coins } }));
        }
        self.cluster.ok(1, "DELETE", &format!("/v1/objects/{id}"), "");
    }

    fn pass_days(&mut self) {
        self.model.day += self.rng.i64(5..25);
        self.clocks[0].set(self.model.day * DAY_S);
    }

    /// With a day to spare, since the drill itself takes time.
    fn first_kept_day(&self) -> i64 {
        self.model.day - KEEP_DAYS + 1
    }

    /// The newest is kept whatever its age.
    fn kept_moments(&self) -> &[Moment] {
        let first = self.moments.partition_point(|moment| moment.model.day < self.first_kept_day());
        &self.moments[first.min(self.moments.len() - 1)..]
    }

    fn any_kept_moment(&mut self) -> Moment {
        let moments = self.kept_moments().to_vec();
        self.rng.choice(moments).unwrap()
    }

    fn archive_anyhow(&mut self) {
        let error_days = self.rng.choice([0, 0, -3, 400]).unwrap();
        let (options, is_killed) =
            (self.rng.choice([&[][..], &["--backup-every-s", "1"]]).unwrap(), self.rng.u8(..4) == 0);
        self.archive(error_days, options, is_killed);
    }

    fn archive(&mut self, error_days: i64, options: &[&str], is_killed: bool) {
        self.clocks[1].set((self.model.day + error_days) * DAY_S);
        let mut once =
            self.clocks[1].on(with(command("archive", &self.cluster, &self.dir), &[options, &["--once"]].concat()));
        let has_succeeded = match is_killed {
            true => kill_at_first_change(once, || backups_in(&self.dir)),
            false => once.stdout(Stdio::null()).status().unwrap().success(),
        };
        assert!(has_succeeded || is_killed);
        let newest = backups_in(&self.dir).pop().filter(|it| it.join("shards-1-of-1.json.zst").exists());
        let name = newest.map(|newest| newest.file_name().unwrap().to_str().unwrap().to_owned());
        if let Some(name) = name.filter(|name| self.moments.last().is_none_or(|last| last.name != *name)) {
            self.moments.push(Moment { name, model: self.model.clone() });
        }
        if has_succeeded {
            let now = time_in(self.model.day * DAY_S);
            assert_eq!(exported(&self.dir, &["--at", &now]).as_ref(), Some(&self.model.objects));
            assert!(self.audit(&self.dir, self.moments.last().unwrap()), "the history is not whole");
        }
        for Moment { name, model } in [self.kept_moments()[0].clone(), self.any_kept_moment()] {
            assert_eq!(
                exported(&self.dir, &["--at", &name]),
                Some(model.objects),
                "as of {name}, on day {}",
                model.day
            );
        }
    }

    /// Asks for the bank's payments up to that moment, and says whether `audit` succeeded. If so, it must have printed all.
    fn audit(&self, dir: &Path, until: &Moment) -> bool {
        let first_day = self.first_kept_day().min(until.model.day);
        let since = time_in(first_day * DAY_S - DAY_S / 2);
        let output = try_audit(dir, &["--object", "bank", "--since", &since, "--until", &until.name]);
        let found = Vec::from_iter(json_lines(&output).iter().filter_map(|row| row["gave"]["coins"].as_u64()));
        let made =
            Vec::from_iter((1..).zip(&until.model.payments).filter(|(_, day)| **day >= first_day).map(|it| it.0));
        assert!(
            found.is_sorted_by(|one, next| one < next) && found.iter().all(|coins| made.contains(coins)),
            "{found:?}"
        );
        assert!(!output.status.success() || found == made, "audit has succeeded with {found:?} of {made:?}");
        output.status.success()
    }

    /// Takes the files in any order while the archive grows, and may miss one or take only its start.
    fn copy(&mut self) {
        let (copy, mut files) = (tempfile::tempdir().unwrap(), files_under(&self.dir));
        self.rng.shuffle(&mut files);
        let history = Vec::from_iter(files.iter().filter(|file| file.starts_with(self.dir.join("history"))).cloned());
        let (growth_at, harmed) = (self.rng.usize(..files.len()), self.rng.choice(history).filter(|_| self.rng.bool()));
        for (at, file) in files.iter().enumerate() {
            if at == growth_at {
                self.pay();
                self.archive(0, &[], false);
            }
            let (Ok(mut bytes), to) = (fs::read(file), copy.path().join(file.strip_prefix(&self.dir).unwrap())) else {
                continue;
            };
            if harmed.as_ref() == Some(file) {
                if self.rng.bool() {
                    continue;
                }
                bytes.truncate(self.rng.usize(..=bytes.len()));
            }
            fs::create_dir_all(to.parent().unwrap()).and_then(|()| fs::write(to, bytes)).unwrap();
        }
        for moment in self.moments.iter().rev().take(2) {
            self.audit(copy.path(), moment);
        }
        let objects = exported(copy.path(), &[]);
        assert!(objects.is_none_or(|objects| self.moments.iter().any(|moment| moment.model.objects == objects)));
    }

    fn revert(&mut self) {
        let (id, Moment { name, model: then }) = (self.rng.choice(SHOPS).unwrap(), self.any_kept_moment());
        if self.model.objects.contains_key(id) && self.rng.bool() {
            self.fill(id, LARGE);
        }
        let before = self.model.objects.get(id).cloned();
        self.model.revert(id, &then);
        let revert = || with(command("revert", &self.cluster, &self.dir), &[id, "--at", &name, "--apply"]);
        // An object that must be made again cannot be closed until its `_init` has run. Bug 11219 has its own test.
        if self.rng.bool() && before.is_some() {
            kill_at_first_change(revert(), || self.version_of(id));
            let is_open =
                || self.cluster.request(1, "POST", &format!("/v1/objects/{id}/events/look"), &[], "{}").0 == 200;
            let (was_open, found) = (is_open(), objects_in(&self.cluster).remove(id));
            let is_whole = found == before || found.as_ref() == self.model.objects.get(id);
            assert!(is_whole || !was_open || !is_open(), "{id} serves as {found:?}, and was {before:?}");
        }
        let [now, then] = [&self.model, &then].map(|it| it.objects.get(id).map(|object| (&object.state, &object.keys)));
        assert_eq!(revert().output().unwrap().status.success(), then.is_some() && now == then);
    }

    fn erase(&mut self) {
        let avatar = self.any_of(&PLAYERS);
        // The name may have gone to another player since the last backup.
        if self.rng.u8(..3) == 0 {
            self.archive(0, &[], false);
            self.delete(avatar);
            self.model.step += 1;
            self.make(avatar);
        }
        if self.rng.bool() {
            kill_at_first_change(erase(&self.cluster, avatar, &self.dir), || self.version_of(avatar));
        }
        succeed(erase(&self.cluster, avatar, &self.dir));
        self.model.objects.insert(avatar.into(), Object::erased());
        self.erasures.push(Erasure { avatar: avatar.into(), life: self.model.lives[avatar], step: self.model.step });
        if self.rng.bool() {
            self.restore_to(self.moments.last().unwrap().clone());
        }
        // She may come back.
        if self.rng.bool() {
            self.fill(avatar, 3);
        }
    }

    fn evict(&mut self) {
        let (shop, is_killed) = (self.any_of(&SHOPS), self.rng.bool());
        let evict = || {
            let mut evict = lanternfall();
            evict.args(["evict", "town", "--creator", "wren", "--to", "depot", "--timeout-ms", "60000", "--cluster"]);
            evict.arg(self.cluster.path());
            evict
        };
        if is_killed {
            kill_at_first_change(evict(), || self.version_of(shop));
        }
        succeed(evict());
        let coins: u64 = SHOPS.iter().filter_map(|id| self.model.objects.remove(*id)).map(|shop| shop.coins).sum();
        self.model.objects.get_mut("depot").unwrap().coins += coins;
    }

    fn restore(&mut self) {
        let moment = self.any_kept_moment();
        self.restore_to(moment);
    }

    /// An erasure is then rehearsed in the restored world, which no later restore may show.
    fn restore_to(&mut self, Moment { name, model }: Moment) {
        let mut new = found();
        succeed(with(command("restore", &new, &self.dir), &["--at", &name]));
        new.wait_until_up();
        assert_eq!(objects_in(&new), model.restored(&self.erasures), "as of step {}", model.step);
        erase(&new, self.rng.choice(PLAYERS).unwrap(), &self.dir).output().unwrap();
    }
}

fn run(seed: u64) {
    println!("seed {seed}");
    let mut drill = Drill::start(seed);
    (0..STEPS).for_each(|_| drill.step());
    drill.restore();
}

/// Every third seed, so that three tests can share them.
fn run_share(share: u64) {
    let seeds = std::env::var("DRILL_SEEDS").unwrap_or("0..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).filter(|seed: &u64| seed % 3 == share).for_each(run);
}

#[test]
fn the_commands_keep_their_promises_in_a_first_order() {
    run_share(0);
}

#[test]
fn the_commands_keep_their_promises_in_a_second_order() {
    run_share(1);
}

#[test]
fn the_commands_keep_their_promises_in_a_third_order() {
    run_share(2);
}

#[test]
fn a_revert_that_is_killed_while_it_makes_an_object_again_leaves_none_that_serves_a_part() {
    let (cluster, path) = (found(), "/v1/objects/town:baker");
    let (file, look) = (cluster.dir().join("world.jsonl"), format!("{path}/events/look"));
    let script =
        "return { _init = function() world.sleep(2000) end, look = function() return world.store('s'):get('k') end }";
    cluster.ok(1, "PUT", "/v1/scripts/shop", script);
    cluster.ok(1, "PUT", path, json!({ "script": "shop" }));
    cluster.ok(1, "POST", &look, "{}");
    cluster.ok(1, "PATCH", path, json!({ "stores": { "s": { "k": 7 } } }));
    succeed(command("backup", &cluster, &file));
    cluster.ok(1, "DELETE", path, "");
    // A busy machine may let the command finish before the kill, so there are several tries.
    let is_served_in_part = (0..5).any(|_| {
        let revert = with(command("revert", &cluster, &file), &["town:baker", "--apply"]);
        kill_at_first_change(revert, || {
            cluster.request(1, "GET", "/v1/regions/town/objects", &[], "").1["ids"].clone()
        });
        let (status, answer) = cluster.request(1, "POST", &format!("{look}?timeout_ms=30000"), &[], "{}");
        cluster.request(1, "DELETE", path, &[], "");
        status == 200 && answer["result"] != 7
    });
    known_bug(11219, "without its store", || assert!(!is_served_in_part, "it serves without its store"));
}
