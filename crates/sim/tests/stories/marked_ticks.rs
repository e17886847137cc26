//! Ticks that the log does not name, through failovers, snapshots and a queue that falls behind.

use crate::world::{World, seeds, world_of};
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Setup};
use serde_json::json;

const PERIOD_MS: u64 = 4_000;

/// A lit lamp lists the periods in which it has ticked.
const LAMP: &str = r#"
local lamp = {}
function lamp.start(self, event)
    self.state.since = world.now()
    world.every(event.args, "_tick")
end
function lamp.light(self)
    self.state.lit = {}
    return (world.now() - self.state.since) / 4000
end
function lamp._tick(self)
    for _ = 1, self.state.work do end
    if self.state.lit then table.insert(self.state.lit, (world.now() - self.state.since + 200) // 4000) end
end
return lamp"#;

fn lamps(setup: Setup, count: usize, work: u64, period_ms: u64) -> (Cluster, Vec<Name>) {
    let mut cluster = world_of(setup);
    cluster.deploy("lamp", LAMP).unwrap();
    let region = cluster.id_on(1, "street");
    let ids = Vec::from_iter((0..count).map(|number| Name::from(format!("{region}:lamp-{number}"))));
    for id in &ids {
        cluster.create(id, Some("lamp"), json!({ "work": work }), &[]).unwrap();
    }
    let starts = Vec::from_iter(ids.iter().map(|id| cluster.begin_event(id, "start", json!(period_ms))));
    starts.into_iter().for_each(|start| drop(cluster.wait(start).unwrap()));
    (cluster, ids)
}

#[test]
fn ticks_that_change_nothing_add_no_bytes() {
    let [few, many] = [10, 200].map(|count| {
        let (mut cluster, _) = lamps(Setup::new(5, 1), count, 0, 100);
        let before = cluster.host(1).frames.bytes_sent;
        cluster.run_for(5 * SECOND);
        cluster.host(1).frames.bytes_sent - before
    });
    let each = many.saturating_sub(few) / (190 * 50);
    assert!(each < 10, "{each} bytes for each tick");
}

#[test]
fn every_tick_runs_once_and_in_its_period_whenever_the_owner_dies() {
    for seed in seeds(8) {
        let mut random = fastrand::Rng::with_seed(seed);
        let snapshot_after_bytes = [2 << 10, 1 << 20][seed as usize / 2 % 2];
        let setup = Setup { snapshot_after_bytes, step_gap: 5 * MS, seed, ..Setup::new(5, 1) };
        let (mut cluster, ids) = lamps(setup, 40, [0, 500_000][seed as usize % 2], PERIOD_MS);
        let began = cluster.now();
        let run_to = |cluster: &mut Cluster, ms: u64| cluster.run_for((began + ms * MS).saturating_sub(cluster.now()));
        run_to(&mut cluster, 3 * PERIOD_MS + PERIOD_MS / 2);
        for id in &ids {
            assert_eq!(cluster.event(id, "light", json!(null)).unwrap().as_f64().unwrap() as u64, 3);
        }
        // The first death follows only ticks that changed nothing. The others fall among ticks that wait their turn.
        for (period, after_ms) in [(3, 3_000), (5, random.u64(..30)), (7, random.u64(..30)), (9, random.u64(..100))] {
            run_to(&mut cluster, period * PERIOD_MS + after_ms);
            let owner = cluster.owner_of(&ids[0]).unwrap();
            cluster.crash(owner, Crash::Kill);
            cluster.run_for(SECOND);
            cluster.start(owner);
        }
        run_to(&mut cluster, 11 * PERIOD_MS + PERIOD_MS / 2);
        for id in &ids {
            assert_eq!(cluster.field(id, "lit"), json!(Vec::from_iter(4..=11)), "seed {seed}, {id}");
        }
    }
}

const CLOCK: &str = r#"
local clock = {}
function clock.start(self)
    self.state.since = world.now()
    world.every(4000, "_tick")
end
function clock.set_alarm(_, event) world.after(event.args, "_ring") end
function clock._ring() end
function clock._tick(self)
    for _ = 1, self.state.work do end
    table.insert(self.state.periods, (world.now() - self.state.since + 200) // 4000)
    if self.state.naps then world.sleep(1000) end
end
return clock"#;

#[test]
fn so_it_does_through_splits_and_pauses_and_beside_other_timers_and_sleeps() {
    for seed in seeds(3) {
        let mut random = fastrand::Rng::with_seed(seed);
        let snapshot_after_bytes = [2 << 10, 1 << 20][seed as usize % 2];
        let mut cluster = world_of(Setup { snapshot_after_bytes, seed, ..Setup::new(5, 2) });
        cluster.deploy("clock", CLOCK).unwrap();
        let ids = Vec::from_iter((0..60).map(|number| format!("street{}:clock{number}", number % 20)));
        for id in &ids {
            let state = json!({ "work": 200_000 * random.usize(..2), "naps": random.bool(), "periods": [] });
            cluster.create(id, Some("clock"), state, &[]).unwrap();
        }
        let starts = Vec::from_iter(ids.iter().map(|id| cluster.begin_event(id, "start", json!(null))));
        starts.into_iter().for_each(|start| drop(cluster.wait(start).unwrap()));
        let began = cluster.now();
        for period in 1..14 {
            cluster.run_to(began + (period * PERIOD_MS - 20 + random.u64(..60)) * MS);
            let node = random.u32(1..=5);
            match random.u8(..4) {
                _ if period == 3 => cluster.join_five(),
                0 => drop(cluster.event(&ids[random.usize(..60)], "set_alarm", json!(random.u64(..9_000))).unwrap()),
                1 => cluster.pause(node, 600 * MS),
                _ => {
                    cluster.crash(node, Crash::Kill);
                    cluster.run_for(SECOND);
                    cluster.start(node);
                }
            }
        }
        cluster.run_to(began + (14 * PERIOD_MS + PERIOD_MS / 2) * MS);
        for id in &ids {
            assert_eq!(cluster.field(id, "periods"), json!(Vec::from_iter(1..=14)), "seed {seed}, {id}");
        }
    }
}

const CRIER: &str = r#"
local crier = {}
function crier.start(self, event)
    self.state.since = world.now()
    world.every(event.args, "_tick")
end
function crier._tick(self)
    if self.state.cries then
        print("hour", (world.now() - self.state.since + 200) // 4000)
        world.emit("hour")
    end
    if self.state.period then
        self.state.ticks += 1
        self.state.latest = math.max(self.state.latest, world.now() - self.state.since - self.state.ticks * self.state.period)
    end
end
function crier.listen(_, event) world.listen(event.args, "hour", "_hear") end
function crier._hear(self) self.state.heard += 1 end
return crier"#;

/// Their ticks are a few milliseconds apart.
fn criers(count: usize, state: &serde_json::Value, period_ms: u64) -> (Cluster, Vec<Name>) {
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("crier", CRIER).unwrap();
    let region = cluster.id_on(1, "street");
    let ids = Vec::from_iter((0..count).map(|number| Name::from(format!("{region}:crier-{number}"))));
    for id in &ids {
        cluster.create(id, Some("crier"), state.clone(), &[]).unwrap();
        cluster.event(id, "start", json!(period_ms)).unwrap();
    }
    (cluster, ids)
}

#[test]
fn ticks_that_change_nothing_make_no_entries() {
    let [few, many] = [1, 200].map(|count| {
        let (mut cluster, _) = criers(count, &json!({}), 100);
        let before = cluster.host(1).frames.bytes_sent;
        cluster.run_for(5 * SECOND);
        cluster.host(1).frames.bytes_sent - before
    });
    let (mut cluster, _) = criers(1, &json!({}), 100_000);
    let before = cluster.host(1).frames.bytes_sent;
    cluster.run_for(5 * SECOND);
    let none = cluster.host(1).frames.bytes_sent - before;
    // One tick in 256 is logged, to renew its serial.
    assert!(few.max(many) < 2 * none, "{none} bytes with no ticks, {few} with few and {many} with many");
}

#[test]
fn a_tick_whose_only_effect_is_an_emit_does_not_run_again_under_the_next_owner() {
    let (mut cluster, ids) = criers(1, &json!({ "cries": true }), PERIOD_MS);
    let (began, ear) = (cluster.now(), cluster.id_on(2, "ear"));
    cluster.create(&ear, Some("crier"), json!({ "heard": 0 }), &[]).unwrap();
    cluster.event(&ear, "listen", json!(ids[0])).unwrap();
    // The clock is logged each second, which also logs a mark. The deaths fall at every phase of that.
    for period in 1..=4 {
        cluster.run_to(began + (period * PERIOD_MS + 40) * MS);
        let owner = cluster.owner_of(&ids[0]).unwrap();
        cluster.crash(owner, Crash::Kill);
        cluster.run_for(SECOND + period * 100 * MS);
        cluster.start(owner);
    }
    cluster.run_for(SECOND);
    // A repeat would come before the listener has found the new owner, so only its print shows it.
    let runs = cluster.logs.iter().filter(|line| line.object == ids[0] && line.text.starts_with("hour")).count();
    assert_eq!((runs, cluster.field(&ear, "heard")), (4, json!(4)));
}

/// The simulator compares the ledger with the log at each snapshot.
#[test]
fn the_log_makes_the_owners_ledger_while_marks_are_owed_and_ticks_wait_behind_long_turns() {
    const MILL: &str = "return { grind = function(self, event) for _ = 1, event.args do end self.state.flour = {} \
        for at = 1, 100 do self.state.flour[at] = math.random() end end }";
    for seed in seeds(2) {
        let mut random = fastrand::Rng::with_seed(seed);
        let setup = Setup { snapshot_after_bytes: 1 << 10, seed, ..Setup::new(5, 1) };
        let (mut cluster, ids) = lamps(setup, 12, [0, 300_000][seed as usize % 2], 97);
        for id in &ids {
            cluster.run_for(7 * MS);
            cluster.event(id, "start", json!(97)).unwrap();
        }
        cluster.deploy("mill", MILL).unwrap();
        let mill = format!("{}-mill", ids[0]);
        cluster.create(&mill, Some("mill"), json!({}), &[]).unwrap();
        for _ in 0..100 {
            let turns = [(); 3].map(|()| cluster.begin_event(&mill, "grind", json!(random.u64(..1_500_000))));
            turns.into_iter().for_each(|turn| drop(cluster.wait(turn).unwrap()));
            cluster.run_for(random.u64(..30) * MS);
        }
    }
}

#[test]
fn a_batch_makes_no_timer_later_than_a_fiftieth_of_its_period() {
    // Rounding and the node's steps add up to 4 ms to any timer.
    for (count, period_ms, latest_ms) in
        [(1, 4_000, 0..=4), (100, 50, 0..=4), (100, 500, 6..=12), (100, 4_000, 25..=36)]
    {
        let (mut cluster, ids) = criers(count, &json!({ "period": period_ms, "ticks": 0, "latest": 0 }), period_ms);
        cluster.run_for(3 * period_ms * MS + SECOND);
        let latest = ids.iter().map(|id| cluster.field(id, "latest").as_f64().unwrap() as u64).max().unwrap();
        assert!(latest_ms.contains(&latest), "{latest} ms late, with {count} timers of {period_ms} ms");
    }
}

/// Its first tick outlasts the second, sets the timer anew, and ends about when that is due.
const DAWDLER: &str = r#"
local dawdler = {}
function dawdler.start() world.every(100, "_tick") end
function dawdler._tick(self)
    if self.state.since then
        table.insert(self.state.periods, (world.now() - self.state.since + 20) // 100)
        if #self.state.periods == self.state.ticks then world.cancel("_tick") end
    else
        world.sleep(150)
        self.state.since = world.now()
        world.every(100, "_tick")
        world.sleep(self.state.nap)
    end
end
return dawdler"#;

fn a_handler_ends_as_its_timers_next_tick_is_queued(ticks: u64) {
    let mut cluster = world_of(Setup { step_gap: 5 * MS, ..Setup::new(5, 1) });
    cluster.deploy("dawdler", DAWDLER).unwrap();
    for nap_ms in 92..108 {
        let id = format!("dawdler-{nap_ms}");
        cluster.create(&id, Some("dawdler"), json!({ "nap": nap_ms, "ticks": ticks, "periods": [] }), &[]).unwrap();
        cluster.event(&id, "start", json!(null)).unwrap();
        cluster.run_for(SECOND);
        assert_eq!(cluster.field(&id, "periods"), json!(Vec::from_iter(1..=ticks)), "{id}");
    }
}

#[test]
fn a_tick_that_is_queued_as_the_last_one_ends_runs_once() {
    a_handler_ends_as_its_timers_next_tick_is_queued(4);
}

#[test]
fn a_tick_that_is_queued_as_the_last_one_ends_can_cancel_its_timer() {
    a_handler_ends_as_its_timers_next_tick_is_queued(1);
}
