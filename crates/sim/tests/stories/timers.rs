//! `_init` when it fails, and repeating timers when ticks are slow or owners change.

use crate::restore::{back_up, restore};
use crate::world::{World, world, world_of};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Code, MS, Name, Packed, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Crash, Fate, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const SOURCE: &str = include_str!("clockwork.luau");

fn clockwork(state: Json) -> (Cluster, Name) {
    let mut cluster = world();
    cluster.deploy("clockwork", SOURCE).unwrap();
    let id = cluster.id_on(1, "clock");
    cluster.create(&id, Some("clockwork"), state, &[]).unwrap();
    (cluster, id)
}

fn fail_over(cluster: &mut Cluster, id: &str) {
    let owner = cluster.owner_of(id).unwrap();
    cluster.crash(owner, Crash::Kill);
    cluster.run_for(2 * SECOND);
    cluster.start(owner);
    cluster.run_for(3 * SECOND);
}

fn give_name(cluster: &mut Cluster, id: &str) {
    cluster.call(id, Op::Write(Write { set: Packed::from_json(&json!({ "name": "a" })), ..Write::default() })).unwrap();
}

#[track_caller]
fn assert_not_started(cluster: &mut Cluster, id: &str) {
    let began = cluster.now();
    let events = [(); 3].map(|()| cluster.begin_event(id, "label", json!(null)));
    for event in events {
        let error = cluster.wait_for_result(event).unwrap_err();
        assert!(error.code == Code::ScriptError && error.message.contains("clockwork:8:"), "{error}");
    }
    assert!(cluster.now() - began < 500 * MS, "the events waited for a later try");
}

fn ticks(cluster: &mut Cluster, id: &str) -> Vec<u64> {
    serde_json::from_value(cluster.field(id, "ticks")).unwrap()
}

#[test]
fn events_get_the_error_of_a_failed_init_until_it_succeeds() {
    for state in [json!({}), json!({ "slow_start": 50 })] {
        let (mut cluster, id) = clockwork(state);
        assert_not_started(&mut cluster, &id);
        cluster.run_for(20 * SECOND);
        fail_over(&mut cluster, &id);
        assert_not_started(&mut cluster, &id);
        give_name(&mut cluster, &id);
        assert_eq!(cluster.event(&id, "label", json!(null)), Ok(json!({ "label": "A", "starts": 1 })));
        fail_over(&mut cluster, &id);
        cluster.run_for(70 * SECOND);
        assert_eq!(cluster.event(&id, "label", json!(null)), Ok(json!({ "label": "A", "starts": 1 })));
    }
}

#[test]
fn sends_wait_for_an_init_that_a_fault_has_failed() {
    let (mut cluster, sender) = clockwork(json!({ "name": "a" }));
    let (far, id) = (cluster.object_on(3, "far", &[]), cluster.id_on(1, "late"));
    cluster.steer(|message| if matches!(message, PeerMessage::Fetch(_)) { Fate::Drop } else { Fate::Pass });
    cluster.create(&id, Some("clockwork"), json!({ "name": "b", "reads": far }), &[]).unwrap();
    cluster.event(&sender, "tell", json!(id)).unwrap();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.field(&id, "notes"), Json::Null);
    assert!((1..=3).contains(&cluster.logs.len()), "{} tries", cluster.logs.len());
    cluster.let_go();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.field(&id, "notes"), "ab");
}

#[test]
fn a_fixed_script_starts_its_objects_with_no_event() {
    let (mut cluster, id) = clockwork(json!({ "every": 100 }));
    cluster.run_for(10 * SECOND);
    cluster.deploy("clockwork", &SOURCE.replace("self.state.name:upper()", "'fixed'")).unwrap();
    cluster.run_for(10 * SECOND);
    assert!(!ticks(&mut cluster, &id).is_empty());
}

#[test]
fn an_object_that_was_spawned_before_its_script_was_deployed_still_gets_its_init() {
    let mut cluster = world();
    let source = "return { go = function() return world.spawn({ name = 'c', script = 'clockwork', state = { name = 'a' } }) end }";
    cluster.deploy("maker", source).unwrap();
    cluster.create("town:maker", Some("maker"), json!({}), &[]).unwrap();
    cluster.event("town:maker", "go", json!(null)).unwrap();
    assert_eq!(cluster.event("town:c", "label", json!(null)).unwrap_err().code, Code::NotFound);
    cluster.deploy("clockwork", SOURCE).unwrap();
    assert_eq!(cluster.event("town:c", "label", json!(null)), Ok(json!({ "label": "A", "starts": 1 })));
}

#[test]
fn an_object_whose_init_failed_can_be_deleted_and_made_again() {
    let (mut cluster, id) = clockwork(json!({}));
    assert_not_started(&mut cluster, &id);
    cluster.call(&id, Op::Delete).unwrap();
    cluster.create(&id, Some("clockwork"), json!({ "name": "b" }), &[]).unwrap();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.event(&id, "label", json!(null)), Ok(json!({ "label": "B", "starts": 1 })));
}

#[test]
fn a_slow_tick_holds_back_the_next_even_through_failovers() {
    for ticks_fail in [false, true] {
        let (mut cluster, id) =
            clockwork(json!({ "name": "a", "every": 100, "lasts": 1_000, "ticks_fail": ticks_fail }));
        cluster.run_for(2_500 * MS);
        (0..2).for_each(|_| fail_over(&mut cluster, &id));
        let ticks = ticks(&mut cluster, &id);
        assert!(ticks.len() >= 9 && ticks.windows(2).all(|pair| pair[1] - pair[0] >= 1_000), "{ticks:?}");
        assert!(ticks_fail || cluster.field(&id, "most") == 1);
    }
}

#[test]
fn ticks_keep_their_phase_through_failovers() {
    let (mut cluster, id) = clockwork(json!({ "name": "a", "every": 1_000 }));
    cluster.run_for(1_100 * MS);
    for round in 0..8 {
        // Some crashes come just after a tick, before the other members know that its entry is saved.
        let next_tick = (1_000 - (cluster.unix_ms() - ticks(&mut cluster, &id)[0]) % 1_000) * MS;
        cluster.run_for(next_tick + round * round * MS);
        fail_over(&mut cluster, &id);
    }
    cluster.run_for(5 * SECOND);
    let ticks = ticks(&mut cluster, &id);
    let shift = (ticks.last().unwrap() - ticks[0] + 500) % 1_000;
    assert!(shift.abs_diff(500) <= 10, "the beat has moved by {} ms", shift as i64 - 500);
}

#[test]
fn a_wall_clock_that_is_hours_ahead_brings_no_tick_forward() {
    let (mut cluster, id) = clockwork(json!({ "name": "a", "every": 600_000 }));
    (2..=5).for_each(|machine| cluster.machine_mut(machine).clock.set_wall_error(3));
    cluster.run_for(SECOND);
    fail_over(&mut cluster, &id);
    assert_eq!(cluster.field(&id, "ticks"), json!({}));
}

#[test]
fn an_object_keeps_ten_thousand_timers_apart_through_a_failover_and_a_backup() {
    let source = "return {
        set = function(_, event)
            for id = event.args, event.args + 999 do world.after(60000 + id, '_ring', id, { id = id }) end
        end,
        swap = function() world.cancel('_ring', '1'); world.after(60000, '_ring', 0.5, { id = 'a/b' }) end,
        one_more = function() world.after(1, '_ring', 0) end,
        _ring = function(self, event) self.state.sum += event.args; self.state.name = event.name end,
    }";
    let mut cluster = world();
    cluster.deploy("bells", source).unwrap();
    cluster.create("a:bells", Some("bells"), json!({ "sum": 0 }), &[]).unwrap();
    // The last ones replace the first.
    for first in (1..10_000).step_by(1_000).chain([1]) {
        cluster.event("a:bells", "set", json!(first)).unwrap();
    }
    assert_eq!(cluster.event("a:bells", "one_more", json!(null)).unwrap_err().code, Code::Limit);
    cluster.event("a:bells", "swap", json!(null)).unwrap();
    fail_over(&mut cluster, "a:bells");
    let random = &mut fastrand::Rng::with_seed(1);
    let restored = restore(&back_up(&mut cluster, random), random);
    for mut cluster in [cluster, restored] {
        cluster.run_for(80 * SECOND);
        assert_eq!(
            cluster.get("a:bells").unwrap().state.to_json(),
            json!({ "sum": 50_005_000.0 - 0.5, "name": "_ring" })
        );
    }
}

#[test]
fn an_objects_timers_hold_no_more_than_a_backup_can_carry() {
    let mut cluster = world();
    let source =
        "return { set = function(_, event) world.after(1e6, 'set', string.rep('x', 60000), { id = event.args }) end }";
    cluster.deploy("heavy", source).unwrap();
    cluster.create("a:heavy", Some("heavy"), json!({}), &[]).unwrap();
    let refused =
        (0..100).find_map(|id| cluster.event("a:heavy", "set", json!(id)).err().map(|error| (id, error.code)));
    assert_eq!(refused, Some((69, Code::Limit)));
    cluster.event("a:heavy", "set", json!(0)).unwrap();
}

/// It notes the arguments of each `_pay`, which first reads `state.far` if there is one.
const PAYER: &str = "return {
    plan = function(_, event)
        for _, step in event.args do
            if step.cancel then
                world.cancel('_pay', step.id)
            else
                world.after(step.ms, '_pay', step.args, { id = step.id })
            end
        end
    end,
    fill = function(_, event) for n = 1, event.args do world.after(1e6, '_pay', n) end end,
    refill = function() world.cancel('_pay'); world.after(1, '_pay', 'again') end,
    _pay = function(self, event)
        assert(event.name == '_pay')
        if self.state.far then world.read(self.state.far, { fresh = true }) end
        self.state.paid ..= `{event.args} `
    end,
}";

fn payer() -> (Cluster, Name) {
    let mut cluster = world();
    cluster.deploy("payer", PAYER).unwrap();
    let id = cluster.id_on(1, "payer");
    cluster.create(&id, Some("payer"), json!({ "paid": "" }), &[]).unwrap();
    (cluster, id)
}

fn paid_after(steps: Json) -> Json {
    let (mut cluster, id) = payer();
    cluster.event(&id, "plan", steps).unwrap();
    cluster.run_for(SECOND);
    cluster.field(&id, "paid")
}

#[test]
fn only_a_timer_with_arguments_and_no_id_is_its_own() {
    let many: Vec<_> = (0..20).map(|n| json!({ "ms": 50, "args": n % 10 })).collect();
    assert_eq!(paid_after(json!(many)), "0 1 2 3 4 5 6 7 8 9 ".repeat(2));
    let mixed = json!([
        { "ms": 10, "args": false }, { "ms": 20 }, { "ms": 30, "args": "lost", "id": "#1" },
        { "ms": 40 }, { "ms": 50, "args": "kept", "id": "#1" }, { "ms": 60, "args": "b" },
    ]);
    assert_eq!(paid_after(mixed), "false nil kept b ");
}

#[test]
fn a_cancel_stops_all_of_its_name_that_have_no_id() {
    for count in [2, 20] {
        let mut steps = vec![json!({ "ms": 10, "args": "lost" }); count];
        steps.extend([json!({ "ms": 10 }), json!({ "ms": 20, "args": "id", "id": "a" }), json!({ "cancel": true })]);
        steps.extend([json!({ "ms": 30, "args": "later" }), json!({ "cancel": true, "id": "b" })]);
        assert_eq!(paid_after(json!(steps)), "id later ");
    }
}

#[test]
fn a_paused_firing_is_dropped_by_a_cancel_and_not_by_a_namesake() {
    for (step, paid) in [(json!({ "cancel": true }), ""), (json!({ "ms": 500, "args": "b" }), "a b ")] {
        let (mut cluster, id) = payer();
        let set = Packed::from_json(&json!({ "far": cluster.object_on(3, "far", &[]) }));
        cluster.call(&id, Op::Write(Write { set, ..Write::default() })).unwrap();
        cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
        cluster.event(&id, "plan", json!([{ "ms": 0, "args": "a" }])).unwrap();
        cluster.await_held();
        cluster.event(&id, "plan", json!([step])).unwrap();
        cluster.let_go();
        assert_eq!(cluster.field(&id, "paid"), paid);
    }
}

#[test]
fn timers_of_their_own_survive_a_failover_and_a_restore() {
    let (mut cluster, id) = payer();
    let plan = |cluster: &mut Cluster, names: [&str; 2]| {
        cluster.event(&id, "plan", json!(names.map(|name| json!({ "ms": 20_000, "args": name })))).unwrap();
    };
    plan(&mut cluster, ["a", "b"]);
    fail_over(&mut cluster, &id);
    plan(&mut cluster, ["c", "d"]);
    let random = &mut fastrand::Rng::with_seed(1);
    let mut restored = restore(&back_up(&mut cluster, random), random);
    plan(&mut restored, ["e", "f"]);
    restored.run_for(21 * SECOND);
    assert_eq!(restored.field(&id, "paid"), "a b c d e f ");
}

#[test]
fn timers_of_their_own_count_towards_the_limit_until_they_are_cancelled() {
    let (mut cluster, id) = payer();
    for count in [1_000; 9].into_iter().chain([999]) {
        cluster.event(&id, "fill", json!(count)).unwrap();
    }
    assert_eq!(cluster.event(&id, "fill", json!(2)).unwrap_err().code, Code::Limit);
    cluster.event(&id, "fill", json!(1)).unwrap();
    cluster.event(&id, "refill", json!(null)).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(&id, "paid"), "again ");
}

#[test]
fn timers_keep_their_order_though_most_find_no_room_to_wait() {
    let bells = "return {
        ring = function() for at = 1, 40 do world.after(100, '_note', at) end end,
        _note = function(self, event)
            world.read(self.state.tower, { fresh = true })
            table.insert(self.state.rung, event.args)
        end,
    }";
    let capacities = Capacities { suspended_handlers: 4, ..Default::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let (id, tower) = (cluster.id_on(1, "bells"), cluster.id_on(2, "tower"));
    cluster.deploy("bells", bells).unwrap();
    cluster.create(&tower, None, json!({}), &[]).unwrap();
    cluster.create(&id, Some("bells"), json!({ "tower": tower, "rung": [] }), &[]).unwrap();
    cluster.event(&id, "ring", json!(null)).unwrap();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get(&id).unwrap().state.to_json()["rung"], json!(Vec::from_iter(1..=40)));
}

#[test]
fn waiting_timers_keep_their_order_if_a_new_owner_fails_while_it_starts_them_again() {
    let steps = "return {
        plan = function(self)
            for at = 1, 200 do world.after(100, '_step', at) end
            world.sleep(8000, { hold = true })
        end,
        _step = function(self, event)
            for _ = 1, 100000 do end
            table.insert(self.state.steps, event.args)
        end,
    }";
    let mut cluster = world_of(Setup { step_gap: 2 * MS, ..Setup::new(5, 1) });
    let id = cluster.id_on(1, "stairs");
    cluster.deploy("steps", steps).unwrap();
    cluster.create(&id, Some("steps"), json!({ "steps": [] }), &[]).unwrap();
    cluster.begin_event(&id, "plan", json!(null));
    cluster.run_for(2 * SECOND);
    cluster.crash(1, Crash::PowerLoss);
    assert!(cluster.poll_until(2 * SECOND, |cluster| cluster.owner_of(&id).is_some()));
    cluster.start(1);
    cluster.run_for(50 * MS);
    cluster.fail_over(&id);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.field(&id, "steps"), json!(Vec::from_iter(1..=200)));
}

#[test]
fn a_timer_that_was_put_off_keeps_its_place_when_its_shard_fires_late() {
    const DOOR: &str = "return {
        open = function() world.after(500, '_close') end,
        touch = function(_, event)
            world.after(event.args[1], '_close')
            world.after(event.args[2], '_lock')
        end,
        _close = function(self) self.state.trail ..= 'c' end,
        _lock = function(self) self.state.trail ..= 'l' end,
    }";
    for (delays, trail) in [([550, 560], "cl"), ([550, 550], "cl"), ([560, 550], "lc")] {
        let mut cluster = world();
        let id = cluster.id_on(1, "door");
        cluster.deploy("door", DOOR).unwrap();
        cluster.create(&id, Some("door"), json!({ "trail": "" }), &[]).unwrap();
        cluster.event(&id, "open", json!(null)).unwrap();
        cluster.event(&id, "touch", json!(delays)).unwrap();
        cluster.run_for(450 * MS);
        cluster.pause(1, 150 * MS);
        cluster.run_for(SECOND);
        assert_eq!(cluster.field(&id, "trail"), trail, "{delays:?}");
    }
}
