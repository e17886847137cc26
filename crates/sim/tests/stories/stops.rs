//! What makes up a stop of the whole cluster, and what does not.

use crate::restore::back_up;
use crate::world::{World, world};
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Micros, Name, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, node_info, true_time_of};
use serde_json::json;
use std::ops::RangeInclusive;

const HOUR: Micros = 3_600 * SECOND;

const SOURCE: &str = "
local function note(self, what) self.state[what] = self.state[what] or {}; table.insert(self.state[what], world.now()) end
return {
    after = function(_, event) world.after(event.args, '_note', 'rang') end,
    every = function(_, event) world.every(event.args, '_note', 'ticked') end,
    sleep = function(self, event) world.send(self.id, '_sleep', event.args) end,
    _sleep = function(self, event) note(self, 'dozed'); world.sleep(event.args); note(self, 'woke') end,
    _note = function(self, event) note(self, event.args) end,

    queue = function(self, event) world.send(self.id, '_hold', event.args); world.send(self.id, '_wait') end,
    _hold = function(self, event) world.lock('till'); note(self, 'held'); world.sleep(event.args) end,
    _wait = function(self) note(self, 'queued'); self.state.got_lock = pcall(world.lock, 'till') end,

    many = function(self, event) for at = event.args, event.args + 999 do world.after(60000 + at, '_count', at) end end,
    _count = function(self, event)
        self.state.in_order = self.state.in_order ~= false and event.args == (self.state.count or 0)
        self.state.count = event.args + 1
        self.state.first = self.state.first or world.now()
        self.state.last = world.now()
    end,
}";

fn with_clock(mut cluster: Cluster) -> (Cluster, Name) {
    cluster.deploy("clock", SOURCE).unwrap();
    let id = cluster.id_on(1, "clock");
    cluster.create(&id, Some("clock"), json!({}), &[]).unwrap();
    (cluster, id)
}

fn set(cluster: &mut Cluster, id: &str, events: &[&str], span: Micros) -> Micros {
    let began = cluster.now();
    events.iter().for_each(|event| drop(cluster.event(id, event, json!(span / MS)).unwrap()));
    began + span
}

fn stop_for(cluster: &mut Cluster, span: Micros, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.run_for(3 * SECOND);
    stop_at_once(cluster, span, meanwhile);
}

fn stop_at_once(cluster: &mut Cluster, span: Micros, meanwhile: impl FnOnce(&mut Cluster)) {
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    meanwhile(cluster);
    cluster.run_for(span);
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
}

fn times(cluster: &mut Cluster, id: &str, what: &str) -> Vec<Micros> {
    let times: Vec<u64> = serde_json::from_value(cluster.field(id, what)).unwrap_or_default();
    times.into_iter().map(true_time_of).collect()
}

#[track_caller]
fn assert_end_at(cluster: &mut Cluster, id: &str, ends: &[&str], due: Micros) {
    cluster.run_to(due + SECOND);
    for what in ends {
        let times = times(cluster, id, what);
        assert!(times.len() == 1 && (due - MS..due + 600 * MS).contains(&times[0]), "{what} at {times:?}, not {due}");
    }
}

fn set_wall_errors(cluster: &mut Cluster, machines: &[u32], steps: i64) {
    machines.iter().for_each(|machine| cluster.machine_mut(*machine).clock.set_wall_error(steps));
}

#[test]
fn timers_and_sleeps_end_on_time_after_two_stops() {
    let (mut cluster, id) = with_clock(world());
    let due = set(&mut cluster, &id, &["after", "every", "sleep"], 340 * SECOND);
    stop_for(&mut cluster, 200 * SECOND, |_| {});
    stop_for(&mut cluster, 100 * SECOND, |_| {});
    assert_end_at(&mut cluster, &id, &["rang", "ticked", "woke"], due);
}

#[test]
fn missed_ticks_fire_once_and_the_next_is_on_the_beat_even_in_a_shard_younger_than_the_stop() {
    let (mut cluster, id) = with_clock(world());
    let first = set(&mut cluster, &id, &["every"], 60 * SECOND);
    stop_for(&mut cluster, 340 * SECOND, |_| {});
    let back_at = cluster.now();
    cluster.run_to(first + 301 * SECOND);
    let ticks = times(&mut cluster, &id, "ticked");
    assert!(ticks.len() == 2 && ticks[0] <= back_at && ticks[1].abs_diff(first + 300 * SECOND) < 20 * MS, "{ticks:?}");
}

#[test]
fn what_is_set_just_after_a_stop_takes_its_whole_time() {
    let (mut cluster, id) = with_clock(world());
    stop_for(&mut cluster, 100 * SECOND, |_| {});
    let due = set(&mut cluster, &id, &["after", "every", "sleep"], 5 * SECOND);
    assert_end_at(&mut cluster, &id, &["rang", "ticked", "woke"], due);
}

#[test]
fn any_one_wrong_wall_clock_at_either_end_of_a_stop_moves_nothing() {
    for (machine, before, after) in (1..=4).flat_map(|machine| [(machine, -3, 0), (machine, 0, 3), (machine, 3, -3)]) {
        let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
        set_wall_errors(&mut cluster, &[machine], before);
        let due = set(&mut cluster, &id, &["after", "every", "sleep"], 40 * SECOND);
        stop_for(&mut cluster, 30 * SECOND, |cluster| set_wall_errors(cluster, &[machine], after));
        assert_end_at(&mut cluster, &id, &["rang", "ticked", "woke"], due);
    }
}

#[test]
fn two_wrong_wall_clocks_or_one_that_three_members_share_end_nothing_early() {
    let mut lopsided = Setup::new(4, 1);
    std::sync::Arc::make_mut(&mut lopsided.map).nodes =
        [1, 1, 1, 2].into_iter().zip(1..).map(|(machine, id)| lanternfall_sim::cluster::node_on(id, machine)).collect();
    for (setup, machines) in [(Setup::new(4, 1), &[1, 2][..]), (lopsided, &[1]), (Setup::on_machines(4, 1, 1), &[1])] {
        for (before, after) in [(-3, 0), (0, 3)] {
            let (mut cluster, id) = with_clock(Cluster::ready(setup.clone()));
            set_wall_errors(&mut cluster, machines, before);
            let due = set(&mut cluster, &id, &["after", "every", "sleep"], 20 * SECOND);
            stop_for(&mut cluster, 10 * SECOND, |cluster| set_wall_errors(cluster, machines, after));
            cluster.run_to(due + 15 * SECOND);
            for what in ["rang", "ticked", "woke"] {
                assert!(times(&mut cluster, &id, what)[0] >= due - MS, "{what} early, with {machines:?} wrong");
            }
        }
    }
}

#[test]
fn a_new_owner_whose_wall_clock_is_seconds_ahead_brings_no_tick_forward() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
    let due = set(&mut cluster, &id, &["every"], 40 * SECOND);
    cluster.machine_mut(1).clock.set_wall_skew_ms(-30_000);
    cluster.run_for(3 * SECOND);
    cluster.crash(1, Crash::Kill);
    assert_end_at(&mut cluster, &id, &["ticked"], due);
}

#[test]
fn a_stop_that_follows_breaking_links_is_made_up() {
    for seed in 0..20 {
        let (mut cluster, id) = with_clock(Cluster::ready(Setup { seed, ..Setup::new(4, 1) }));
        cluster.network.delay = 10 * MS;
        let due = set(&mut cluster, &id, &["after", "every", "sleep"], 15 * SECOND);
        // The owner looks at the members' clocks once a second.
        cluster.run_for(SECOND + seed * 50 * MS);
        cluster.network.weather.breaks = 0.1;
        cluster.run_for(SECOND);
        stop_at_once(&mut cluster, 10 * SECOND, |cluster| cluster.network.heal());
        assert_end_at(&mut cluster, &id, &["rang", "ticked", "woke"], due);
    }
}

#[test]
fn a_spell_with_no_quorum_is_made_up_too() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
    let due = set(&mut cluster, &id, &["after", "sleep"], 310 * SECOND);
    cluster.run_for(3 * SECOND);
    [1, 2].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.run_for(300 * SECOND);
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    assert_end_at(&mut cluster, &id, &["rang", "woke"], due);
}

#[test]
fn a_wait_for_a_lock_does_not_time_out_for_a_stop_nor_does_a_key_expire() {
    let (mut cluster, id) = with_clock(world());
    set(&mut cluster, &id, &["queue"], 105 * SECOND);
    let create = || {
        let op = lanternfall_sim::cluster::create_op(None, json!({}), &[]);
        lanternfall_client::Call::new("once", op).key(lanternfall_model::protocol::Key::Caller("order".into()))
    };
    let request = cluster.submit(0, create());
    let first = cluster.wait(request);
    stop_for(&mut cluster, 25 * HOUR, |_| {});
    cluster.run_for(SECOND);
    assert_eq!(cluster.field(&id, "got_lock"), json!(true));
    let request = cluster.submit(0, create());
    assert_eq!(cluster.wait(request), first, "a second try would get {:?}", Code::Exists);
}

#[test]
fn missed_timers_fire_in_order_and_at_a_pace() {
    let (mut cluster, id) = with_clock(world());
    (0..8).for_each(|thousand| drop(cluster.event(&id, "many", json!(thousand * 1_000)).unwrap()));
    stop_for(&mut cluster, 100 * SECOND, |_| {});
    cluster.run_for(4 * SECOND);
    let state = cluster.get(&id).unwrap().state.to_json();
    assert_eq!((&state["count"], &state["in_order"]), (&json!(8_000), &json!(true)));
    let took_ms = state["last"].as_u64().unwrap() - state["first"].as_u64().unwrap();
    assert!((1_400..3_000).contains(&took_ms), "{took_ms} ms");
}

#[test]
fn a_backup_keeps_what_was_left_after_a_stop_and_its_restore_makes_up_nothing() {
    let (mut cluster, id) = with_clock(world());
    let due = set(&mut cluster, &id, &["after", "sleep"], 130 * SECOND);
    stop_for(&mut cluster, 100 * SECOND, |_| {});
    let (left, pages) = (due - cluster.now(), back_up(&mut cluster, &mut fastrand::Rng::with_seed(0)));
    let mut restored = Cluster::ready(Setup { begins_at: cluster.now() + 600 * SECOND, ..Setup::new(4, 1) });
    stop_for(&mut restored, 50 * SECOND, |_| {});
    restored.restore(&pages, &mut fastrand::Rng::with_seed(0)).unwrap();
    let due = restored.now() + left;
    stop_for(&mut restored, 5 * SECOND, |_| {});
    restored.run_to(due - SECOND);
    assert_eq!(restored.field(&id, "rang"), json!(null));
    restored.run_to(due + SECOND);
    assert_eq!([times(&mut restored, &id, "rang").len(), times(&mut restored, &id, "woke").len()], [1, 1]);
}

#[test]
fn a_stop_just_after_a_founding_or_a_restore_is_made_up() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
    let due = set(&mut cluster, &id, &["after", "sleep"], 30 * SECOND);
    let (left, pages) = (due - cluster.now(), back_up(&mut cluster, &mut fastrand::Rng::with_seed(0)));
    stop_at_once(&mut cluster, 10 * SECOND, |_| {});
    assert_end_at(&mut cluster, &id, &["rang", "woke"], due);

    let mut restored = Cluster::ready(Setup { begins_at: cluster.now(), ..Setup::new(4, 1) });
    restored.restore(&pages, &mut fastrand::Rng::with_seed(0)).unwrap();
    let due = restored.now() + left;
    stop_at_once(&mut restored, 10 * SECOND, |_| {});
    restored.run_to(due - SECOND);
    assert_eq!(restored.field(&id, "rang"), json!(null));
    restored.run_to(due + SECOND);
    assert_eq!([times(&mut restored, &id, "rang").len(), times(&mut restored, &id, "woke").len()], [1, 1]);
}

#[test]
fn an_owners_wall_clock_that_is_some_seconds_fast_moves_nothing() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
    cluster.machine_mut(1).clock.set_wall_skew_ms(9_000);
    let due = set(&mut cluster, &id, &["after", "sleep"], 40 * SECOND);
    stop_for(&mut cluster, 10 * SECOND, |cluster| cluster.machine_mut(1).clock.set_wall_skew_ms(0));
    assert_end_at(&mut cluster, &id, &["rang", "woke"], due);
}

#[test]
fn a_stop_is_made_up_though_the_owner_has_run_alone_before_it() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
    let due = set(&mut cluster, &id, &["after", "sleep"], 40 * SECOND);
    cluster.run_for(2 * SECOND);
    (2..=4).for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.run_for(20 * MS);
    cluster.pause(1, 3 * SECOND);
    cluster.run_for(3_500 * MS);
    stop_at_once(&mut cluster, 15 * SECOND, |_| {});
    assert_end_at(&mut cluster, &id, &["rang", "woke"], due);
}

#[test]
fn a_timer_that_is_set_just_after_a_freeze_does_not_make_the_freeze_up() {
    let (mut cluster, id) = with_clock(Cluster::ready(Setup { checks_contract: false, ..Setup::new(4, 1) }));
    cluster.run_for(2 * SECOND);
    freeze(&mut cluster, 1..=4, 5 * SECOND);
    let due = set(&mut cluster, &id, &["after"], 20 * SECOND);
    stop_at_once(&mut cluster, 10 * SECOND, |_| {});
    assert_end_at(&mut cluster, &id, &["rang"], due);
}

fn freeze(cluster: &mut Cluster, machines: RangeInclusive<u32>, span: Micros) {
    for machine in machines.clone() {
        cluster.set_drift(machine, -999_999);
        cluster.pause_machine(machine, span);
    }
    cluster.run_for(span);
    machines.for_each(|machine| cluster.set_drift(machine, 0));
}

/// Bug 4706. The owner's first step after the freeze sets the timer and ends the reign.
#[test]
fn a_timer_that_is_set_between_a_freeze_and_a_split_does_not_make_the_freeze_up() {
    for owner in 2..=4 {
        let (mut cluster, _) = with_clock(Cluster::ready(Setup { checks_contract: false, ..Setup::new(4, 1) }));
        let id = cluster.id_on(owner, "late");
        cluster.create(&id, Some("clock"), json!({}), &[]).unwrap();
        cluster.run_for(2 * SECOND);
        cluster.pause(owner, 50 * MS);
        for node in 5..=8 {
            cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node)))));
        }
        let request = cluster.begin_event(&id, "after", json!(20_000));
        cluster.run_for(40 * MS);
        freeze(&mut cluster, 1..=4, 3 * SECOND);
        let due = cluster.now() + 20 * SECOND;
        cluster.wait(request).unwrap();
        (1..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
        (1..=4).for_each(|node| cluster.start(node));
        cluster.run_to(due + 5 * SECOND);
        let rang = times(&mut cluster, &id, "rang");
        assert!(rang[0] >= due - MS, "at {rang:?}, not {due}, on node {owner}");
    }
}

/// Bug 4706. The shard's clock runs from the start of a takeover, so this is as a freeze of its owner.
#[test]
fn a_freeze_within_a_takeover_makes_no_timer_early_and_a_tick_late_only_by_its_length() {
    let mut setup = Setup { checks_contract: false, ..Setup::new(4, 1) };
    setup.capacities.due_per_step = 1;
    let (mut cluster, id) = with_clock(Cluster::ready(setup));
    let tick_due = set(&mut cluster, &id, &["every"], 30 * SECOND);
    cluster.run_for(2 * SECOND);
    cluster.crash(1, Crash::Kill);
    let has_begun = |cluster: &Cluster| cluster.total(|counters| counters.takeovers);
    let before = has_begun(&cluster);
    assert!(cluster.run_until(SECOND, |cluster| has_begun(cluster) > before));
    assert_eq!(cluster.owner_of(&id), None);
    freeze(&mut cluster, 2..=4, 3 * SECOND);
    let due = set(&mut cluster, &id, &["after"], 20 * SECOND);
    stop_at_once(&mut cluster, 5 * SECOND, |_| {});
    assert_end_at(&mut cluster, &id, &["rang"], due);
    cluster.run_to(tick_due + 4 * SECOND);
    let ticked = times(&mut cluster, &id, "ticked")[0];
    assert!((tick_due - MS..tick_due + 3_580 * MS).contains(&ticked), "at {ticked}, not {tick_due}");
    known_bug(34, "off its beat", || assert!(ticked < tick_due + 600 * MS, "off its beat: {ticked}, not {tick_due}"));
}

#[test]
fn a_wall_clock_that_is_off_by_under_a_second_leaves_nothing_early_once_its_node_has_handed_back() {
    for skew_ms in [-600, 600] {
        let (mut cluster, id) = with_clock(Cluster::ready(Setup::new(4, 1)));
        cluster.machine_mut(2).clock.set_wall_skew_ms(skew_ms);
        cluster.run_for(2 * SECOND);
        let due = set(&mut cluster, &id, &["after", "every", "sleep"], 100 * SECOND);
        for _ in 0..4 {
            cluster.crash(1, Crash::Kill);
            assert!(cluster.poll_until(5 * SECOND, |cluster| cluster.owner_of(&id) == Some(2)));
            cluster.start(1);
            assert!(cluster.poll_until(20 * SECOND, |cluster| cluster.owner_of(&id) == Some(1)));
        }
        cluster.run_to(due + 4 * SECOND);
        for what in ["rang", "ticked", "woke"] {
            assert!(times(&mut cluster, &id, what)[0] >= due - 10 * MS, "{what} early, with a skew of {skew_ms} ms");
        }
    }
}

/// Bug 4704. What it has heard of its members' wall clocks is then behind by the freeze.
#[test]
fn an_owner_whose_machine_froze_as_it_was_elected_keeps_the_beat() {
    let ownerless = || {
        let (mut cluster, id) = with_clock(Cluster::ready(Setup { checks_contract: false, ..Setup::new(4, 1) }));
        let due = set(&mut cluster, &id, &["every"], 6 * SECOND);
        cluster.run_for(2 * SECOND);
        cluster.crash(1, Crash::Kill);
        (cluster, id, due)
    };
    let (mut calm, id, _) = ownerless();
    assert!(calm.run_until(SECOND, |cluster| cluster.owner_of(&id).is_some()));
    let elected_at = calm.now();
    for before in (1..=12).map(|step| step * 100) {
        let (mut cluster, id, due) = ownerless();
        cluster.run_to(elected_at - before);
        freeze(&mut cluster, 2..=4, 500 * MS);
        cluster.run_to(due + SECOND);
        let ticks = times(&mut cluster, &id, "ticked");
        assert!(ticks[0].abs_diff(due) < 20 * MS, "at {ticks:?}, not {due}, with a freeze {before} µs before");
    }
}

#[test]
fn ticks_that_a_stop_has_left_behind_a_timer_regain_their_beat() {
    for machines in [1, 4] {
        let (mut cluster, id) = with_clock(Cluster::ready(Setup::on_machines(4, machines, 1)));
        let began = set(&mut cluster, &id, &["after"], 19_990 * MS) - 19_990 * MS;
        let first_tick = set(&mut cluster, &id, &["every"], 10 * SECOND);
        for _ in 0..2 {
            stop_for(&mut cluster, SECOND, |_| {});
        }
        cluster.run_to(began + 45 * SECOND);
        let (rang, ticks) = (times(&mut cluster, &id, "rang")[0], times(&mut cluster, &id, "ticked"));
        assert!(ticks.len() == 4 && (ticks[0]..=ticks[1]).contains(&rang), "{rang} among {ticks:?}");
        assert!(ticks[3].abs_diff(first_tick + 30 * SECOND) < 30 * MS, "{ticks:?} from {first_tick}");
    }
}

#[test]
fn a_timer_that_is_off_its_beat_loses_no_tick() {
    let metronome = "return {
        begin = function(_, event) world.after(86400000, '_tick', 0); world.every(event.args, '_tick') end,
        _tick = function(self) world.read('far', { fresh = true }); self.state.ticks += 1 end,
    }";
    let mut cluster = Cluster::ready(Setup::on_machines(4, 1, 1));
    cluster.deploy("metronome", metronome).unwrap();
    cluster.create("far", None, json!({}), &[]).unwrap();
    let periods_ms = 100..200;
    for ms in periods_ms.clone() {
        cluster.create(&format!("m{ms}"), Some("metronome"), json!({ "ticks": 0 }), &[]).unwrap();
        cluster.event(&format!("m{ms}"), "begin", json!(ms)).unwrap();
    }
    stop_for(&mut cluster, SECOND, |_| {});
    cluster.run_for(5 * SECOND);
    let count =
        |cluster: &mut Cluster, ms| (cluster.field(&format!("m{ms}"), "ticks").as_u64().unwrap(), cluster.now());
    let before = Vec::from_iter(periods_ms.clone().map(|ms| count(&mut cluster, ms)));
    cluster.run_for(4 * SECOND);
    for (ms, (first, began)) in periods_ms.zip(before) {
        let (last, ended) = count(&mut cluster, ms);
        assert!(last - first + 1 >= (ended - began) / (ms * MS), "{} ticks of {ms} ms", last - first);
    }
}

#[test]
fn a_stop_takes_no_tick_past_a_timer_that_is_due_just_before_it() {
    let round = "return {
        begin = function(_, event) world.after(19990, '_end'); world.every(event.args, '_tick') end,
        _tick = function(self) self.state.ticks += 1 end,
        _end = function() world.cancel('_tick') end,
    }";
    for (period_ms, ticks) in [(20_000, 0), (10_000, 1)] {
        let mut cluster = world();
        cluster.deploy("round", round).unwrap();
        cluster.create("park:round", Some("round"), json!({ "ticks": 0 }), &[]).unwrap();
        cluster.event("park:round", "begin", json!(period_ms)).unwrap();
        stop_for(&mut cluster, SECOND, |_| {});
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.field("park:round", "ticks"), ticks);
    }
}

#[test]
fn a_crowd_of_missed_sleeps_delays_no_sleep_that_is_due_seconds_later() {
    let crowd = "return {
            crowd = function(self, event) for at = 1, 1000 do world.send(self.id, '_nap', event.args + 20 * at) end end,
            _nap = function(_, event) world.sleep(event.args) end,
        }";
    let (mut cluster, id) = with_clock(world());
    let crowd_id = format!("{id}:crowd");
    cluster.deploy("crowd", crowd).unwrap();
    cluster.create(&crowd_id, Some("crowd"), json!({}), &[]).unwrap();
    for thousand in 1..=6 {
        cluster.event(&crowd_id, "crowd", json!(thousand * 30_000)).unwrap();
    }
    let due = set(&mut cluster, &id, &["sleep"], HOUR + 6 * SECOND);
    stop_for(&mut cluster, HOUR, |_| {});
    assert_end_at(&mut cluster, &id, &["woke"], due);
}

#[test]
fn a_timer_makes_up_many_short_losses() {
    let (mut cluster, id) = with_clock(world());
    cluster.run_for(3 * SECOND);
    let due = set(&mut cluster, &id, &["after"], 150 * SECOND);
    for _ in 0..20 {
        cluster.crash(1, Crash::Kill);
        cluster.run_for(SECOND);
        cluster.start(1);
        cluster.run_for(5 * SECOND);
    }
    cluster.run_to(due + 20 * SECOND);
    let [rang] = times(&mut cluster, &id, "rang")[..] else { panic!("it rings once") };
    assert!(rang >= due - MS);
    known_bug(11612, "it is late", || assert!(rang < due + 600 * MS, "it is late by {} ms", (rang - due) / MS));
}

#[test]
fn one_wrong_clock_shifts_a_schedule_by_under_a_second_through_many_failovers() {
    let (mut cluster, id) = with_clock(world());
    let heir = cluster.map().shard_of(&id).members[1];
    let machine = cluster.host(heir).machine;
    cluster.machine_mut(machine).clock.set_wall_skew_ms(900);
    cluster.run_for(3 * SECOND);
    let due = set(&mut cluster, &id, &["every"], 200 * SECOND);
    for _ in 0..30 {
        cluster.crash(1, Crash::Kill);
        cluster.run_for(SECOND);
        cluster.start(1);
        cluster.run_for(5 * SECOND);
    }
    cluster.run_to(due + 20 * SECOND);
    let [ticked] = times(&mut cluster, &id, "ticked")[..] else { panic!("it ticks once") };
    known_bug(11612, "it is off", || {
        assert!(ticked.abs_diff(due) < SECOND, "it is off by {} ms", ticked.abs_diff(due) / MS)
    });
}
