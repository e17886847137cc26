//! More is asked of a shard than it can do. The excess is refused at once, and the rest is answered in time.

use crate::strangers::{Plaza, code, event};
use crate::world::{World, world, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Admin, Op, Reply, Write};
use lanternfall_model::{Code, MAP_OBJECT, MS, Micros, Name, Packed, SECOND, format_name};
use lanternfall_sim::cluster::{Crash, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const TICK: Micros = 10 * MS;

/// One object for each of so many creators.
fn shops(plaza: &mut Plaza, creators: usize) -> Vec<Name> {
    (0..creators).map(|n| plaza.object(&format!("maker{n}"), &format!("shop{n}"), json!({}))).collect()
}

/// Events for each of the objects in turn, with the usual deadline.
struct Load<'a> {
    ids: &'a [Name],
    /// Of each event's loop.
    steps: u32,
    requests: Vec<RequestId>,
}

impl Load<'_> {
    fn new(ids: &[Name], steps: u32) -> Load<'_> {
        Load { ids, steps, requests: Vec::new() }
    }

    fn send_one(&mut self, plaza: &mut Plaza) {
        let call = Call::new(&*self.ids[self.requests.len() % self.ids.len()], event("work", json!(self.steps)));
        self.requests.push(plaza.cluster.submit(0, call));
    }

    fn offer(&mut self, plaza: &mut Plaza, per_second: u64, span: Micros) {
        for tick in 0..span / TICK {
            let due = |tick| per_second * tick * TICK / SECOND;
            (due(tick)..due(tick + 1)).for_each(|_| self.send_one(plaza));
            plaza.cluster.run_for(TICK);
        }
    }

    /// How many a second the shard answers when it is given `count` at once.
    fn peak(&mut self, plaza: &mut Plaza, count: u64) -> u64 {
        let began = plaza.cluster.now();
        (0..count).for_each(|_| self.send_one(plaza));
        self.requests.drain(..).for_each(|request| _ = plaza.cluster.wait(request).unwrap());
        count * SECOND / (plaza.cluster.now() - began)
    }

    /// How long each request took that ended in this way. There must be only answers and refusals.
    fn times(&self, plaza: &mut Plaza, wanted: Option<Code>) -> Vec<Micros> {
        let times = self.requests.iter().filter_map(|request| {
            let got = code(plaza.cluster.wait(*request));
            assert!(matches!(got, None | Some(Code::Overloaded)), "{got:?}");
            let request = &plaza.cluster.requests[*request];
            (got == wanted).then_some(request.answered_at - request.sent_at)
        });
        times.collect()
    }
}

fn three_times_the_peak(creators: usize, steps: u32, burst: u64) {
    let mut plaza = Plaza::new();
    let ids = shops(&mut plaza, creators);
    let mut load = Load::new(&ids, steps);
    let peak = load.peak(&mut plaza, burst);
    load.offer(&mut plaza, 3 * peak, 4 * SECOND);
    let (answers, refusals) = (load.times(&mut plaza, None), load.times(&mut plaza, Some(Code::Overloaded)));
    assert!(answers.len() as u64 > 4 * peak * 8 / 10, "{} answers at a peak of {peak}", answers.len());
    assert!(refusals.len() > answers.len() && refusals.iter().all(|time| *time < 20 * MS));

    load.requests.clear();
    load.offer(&mut plaza, peak * 7 / 10, SECOND);
    assert_eq!(load.times(&mut plaza, None).len(), load.requests.len());
}

#[test]
fn overload_of_one_object_is_refused() {
    three_times_the_peak(1, 2_000, 1_000);
}

#[test]
fn overload_that_is_spread_over_many_creators_is_refused() {
    three_times_the_peak(4_000, 5_000, 4_000);
}

#[test]
fn overload_by_a_few_slow_events_is_refused() {
    three_times_the_peak(1, 500_000, 10);
}

#[test]
fn overload_by_slow_events_of_several_creators_is_refused() {
    three_times_the_peak(20, 100_000, 40);
}

/// How many requests are refused if `upset` comes under a steady load of so many percent of the peak. It is told that peak.
fn refusals_around(percent: u64, upset: impl FnOnce(&mut Plaza, &mut Load, u64)) -> usize {
    let mut plaza = Plaza::new();
    let ids = shops(&mut plaza, 1);
    let mut load = Load::new(&ids, 5_000);
    let peak = load.peak(&mut plaza, 5_000);
    load.offer(&mut plaza, peak * percent / 100, 2 * SECOND);
    upset(&mut plaza, &mut load, peak);
    load.offer(&mut plaza, peak * percent / 100, 2 * SECOND);
    load.times(&mut plaza, Some(Code::Overloaded)).len()
}

#[test]
fn the_backlog_of_stalls_in_a_row_is_served_whole() {
    let stalls = |plaza: &mut Plaza, load: &mut Load, peak| {
        for _ in 0..4 {
            plaza.cluster.pause(1, 200 * MS);
            load.offer(plaza, peak * 7 / 10, 400 * MS);
        }
    };
    assert_eq!(refusals_around(70, stalls), 0);
}

#[test]
fn a_brief_crowd_is_served_whole() {
    assert_eq!(refusals_around(70, |plaza, load, peak| load.offer(plaza, peak * 13 / 10, 2 * SECOND)), 0);
}

#[test]
fn a_new_owner_that_only_just_keeps_up_serves_its_backlog_whole() {
    // Its short steps leave it a quarter of the peak for a second.
    assert_eq!(refusals_around(28, |plaza, _, _| plaza.cluster.crash(1, Crash::Kill)), 0);
}

/// Pings a door every 100 ms while `flood` goes on.
fn assert_door_is_prompt(plaza: &mut Plaza, door: &str, mut flood: impl FnMut(&mut Plaza)) {
    for _ in 0..10 {
        let ping = plaza.cluster.begin_event(door, "ping", json!(null));
        flood(plaza);
        assert_eq!(plaza.cluster.wait_for_result(ping), Ok(json!("pong")));
        let request = &plaza.cluster.requests[ping];
        assert!(request.answered_at - request.sent_at < 30 * MS, "{request:?}");
    }
}

#[test]
fn a_crowd_of_greedy_creators_gets_no_modest_one_refused() {
    let mut plaza = Plaza::new();
    let (door, ids) = (plaza.object("alice", "door", json!({})), shops(&mut plaza, 200));
    let mut load = Load::new(&ids, 100_000);
    load.peak(&mut plaza, 200);
    for _second in 0..3 {
        assert_door_is_prompt(&mut plaza, &door, |plaza| load.offer(plaza, 2_000, 100 * MS));
    }
    let refused = load.requests.iter().filter(|request| code(plaza.cluster.wait(**request)) == Some(Code::Overloaded));
    assert!(refused.count() > 3 * 500);
}

#[test]
fn one_creators_sends_to_hundreds_of_others_get_none_of_them_refused() {
    let mut plaza = Plaza::new();
    let (pest, ids) = (plaza.object("mallory", "pest", json!({})), shops(&mut plaza, 500));
    assert_door_is_prompt(&mut plaza, &ids[0], |plaza| {
        plaza.as_mallory(&pest, event("canvass", json!({ "ids": ids, "steps": 50_000 })));
        plaza.cluster.run_for(100 * MS);
    });
    assert!(plaza.gauges().queued_messages > 1_000);
}

#[test]
fn a_refusal_that_the_client_missed_stands_once_a_later_write_is_saved() {
    let mut plaza = Plaza::new();
    let id = plaza.object("alice", "shop", json!({}));
    let set = |n| Op::Write(Write { set: Packed::from_json(&json!({ "n": n })), ..Write::default() });
    (0..1_000).for_each(|_| _ = plaza.cluster.begin_event(&id, "work", json!(100_000)));
    plaza.cluster.run_for(120 * MS);
    plaza.cluster.lose_answers(0, 0..u64::MAX);
    // The first refusal has a record of its own, and the rest are shed.
    let early = [0, 1, 1].map(|n| plaza.cluster.begin(&id, set(n)));
    assert!(plaza.cluster.poll_until(5 * SECOND, |cluster| cluster.host(1).status().unwrap().gauges.queued_tasks == 0));
    let late = plaza.cluster.begin(&id, set(2));
    plaza.cluster.run_for(250 * MS);
    let read = plaza.as_mallory(&id, Op::Get { items: false });
    assert!(matches!(plaza.cluster.wait(read), Ok(Reply::Object(view)) if view.state.to_json()["n"] == 2));
    plaza.cluster.crash(1, Crash::Kill);
    plaza.cluster.stop_intercepting();

    assert_eq!(early.map(|request| code(plaza.cluster.wait(request))), [Some(Code::Overloaded); 3]);
    plaza.cluster.wait(late).unwrap();
    assert_eq!(plaza.cluster.field(&id, "n"), 2);
}

#[test]
fn a_token_can_be_revoked_while_the_directorys_shard_is_overloaded() {
    let mut plaza = Plaza::new();
    let revoke = |plaza: &mut Plaza, token| plaza.cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(token))));
    let first = revoke(&mut plaza, 7);
    plaza.cluster.wait(first).unwrap();
    let shard_of = |id: &str| plaza.cluster.map().shard_of(id).id;
    let id = (0..).map(|n| format_name!("mill{n}")).find(|id| shard_of(id) == shard_of(MAP_OBJECT)).unwrap();
    plaza.cluster.create(&id, Some("rogue"), json!({}), &[]).unwrap();
    (0..1_000).for_each(|_| _ = plaza.cluster.begin_event(&id, "work", json!(100_000)));
    plaza.cluster.run_for(120 * MS);

    let (second, ping) = (revoke(&mut plaza, 8), plaza.cluster.begin_event(&id, "ping", json!(null)));
    plaza.cluster.wait(second).unwrap();
    assert_eq!(code(plaza.cluster.wait(ping)), Some(Code::Overloaded));
}

/// Five machines whose processors run out before any queue is long, and an object on each.
struct SlowMachines {
    cluster: Cluster,
    ids: [Name; 5],
    /// They differ, since a write that changes nothing is not logged.
    writes: [Op; 7],
}

/// How many of the requests were answered, and how long each refusal took. There must be no other outcome.
type Tally = (u64, Vec<Micros>);

impl SlowMachines {
    fn new(slowness: u64, write_bytes: usize) -> SlowMachines {
        let mut cluster = world_of(Setup { snapshot_after_bytes: 1 << 30, ..Setup::new(5, 1) });
        let ids = [1, 2, 3, 4, 5].map(|node| cluster.object_on(node, "desk", &[]));
        cluster.run_for(SECOND);
        (1..=5).for_each(|machine| cluster.machine_mut(machine).processor.slowness = slowness);
        let writes = std::array::from_fn(|digit| {
            let set = Packed::from_json(&json!({ "text": digit.to_string().repeat(write_bytes) }));
            Op::Write(Write { set, ..Write::default() })
        });
        SlowMachines { cluster, ids, writes }
    }

    fn send(&mut self, count: u64) -> Vec<RequestId> {
        let send = |_| {
            let number = self.cluster.requests.len();
            self.cluster.submit(0, Call::new(&*self.ids[number % 5], self.writes[number % 7].clone()))
        };
        (0..count).map(send).collect()
    }

    /// How many a second are answered when `count` come at once.
    fn peak(&mut self, count: u64) -> u64 {
        let began = self.cluster.now();
        self.send(count).into_iter().for_each(|request| _ = self.cluster.wait(request).unwrap());
        count * SECOND / (self.cluster.now() - began)
    }

    fn offer(&mut self, per_second: u64, span: Micros) -> Vec<RequestId> {
        let due = |tick| per_second * tick * TICK / SECOND;
        let ticks = (0..span / TICK).flat_map(|tick| {
            let sent = self.send(due(tick + 1) - due(tick));
            self.cluster.run_for(TICK);
            sent
        });
        ticks.collect()
    }

    fn tally(&mut self, requests: &[RequestId]) -> Tally {
        let refusals = Vec::from_iter(requests.iter().filter_map(|request| {
            let got = code(self.cluster.wait(*request));
            assert!(matches!(got, None | Some(Code::Overloaded)), "{got:?}");
            got.map(|_| self.cluster.requests[*request].answered_at - self.cluster.requests[*request].sent_at)
        }));
        ((requests.len() - refusals.len()) as u64, refusals)
    }
}

fn three_times_the_machines_peak(slowness: u64, write_bytes: usize, burst: u64) {
    let mut slow = SlowMachines::new(slowness, write_bytes);
    let peak = slow.peak(burst);
    slow.offer(peak * 7 / 10, 3 * SECOND);
    let onset = slow.offer(3 * peak, 2 * SECOND);
    let overload = slow.offer(3 * peak, 3 * SECOND);
    slow.offer(peak * 7 / 10, 2 * SECOND);
    let after = slow.offer(peak * 7 / 10, SECOND);

    slow.tally(&onset);
    let (answers, refusals) = slow.tally(&overload);
    assert!(answers >= 3 * peak * 85 / 100, "{answers} answers at a peak of {peak}");
    let late = refusals.iter().filter(|time| **time > 50 * MS).count();
    assert!(refusals.len() as u64 > answers && late <= refusals.len() / 100, "{late} of {}", refusals.len());
    assert_eq!(slow.tally(&after), (after.len() as u64, Vec::new()));
    assert_eq!(slow.cluster.total(|counters| counters.depositions), 0);
    assert!(slow.cluster.story.iter().any(|(_, line)| line.contains("holds its clients back, because most nodes'")));
}

#[test]
fn overload_of_the_machines_is_refused_by_the_client_and_deposes_no_one() {
    three_times_the_machines_peak(2, 3_000, 1_000);
}

#[test]
fn a_burst_deposes_no_one_whenever_it_comes() {
    for phase in 0..47 {
        let mut slow = SlowMachines::new(2, 3_000);
        slow.cluster.run_for(phase * 43 * MS);
        slow.peak(1_000);
        slow.cluster.run_for(SECOND);
        assert_eq!(slow.cluster.total(|counters| counters.depositions), 0, "phase {phase}");
    }
}

#[test]
fn an_owner_that_takes_long_steps_and_cannot_hear_answers_nothing_and_steps_down() {
    let mut cluster = world();
    let id = cluster.object_on(3, "counter", &[]);
    [1, 2, 4, 5].into_iter().for_each(|node: u32| cluster.network.cut_one_way(node, 3u32));
    let add = cluster.begin_event(&id, "add", json!(null));
    let mut steps = 0;
    while cluster.owner_of(&id).is_none_or(|owner| owner == 3) {
        assert!(cluster.outcome(add).is_none_or(Result::is_err));
        cluster.pause(3, 120 * MS);
        cluster.run_for(121 * MS);
        steps += 1;
        assert!(steps < 40, "it has kept its place");
    }
}

#[test]
fn large_writes_past_capacity_are_refused_and_none_times_out() {
    three_times_the_machines_peak(1, 60_000, 100);
}

#[test]
fn a_burst_on_a_quiet_cluster_is_served_whole_while_its_frames_are_late() {
    let mut slow = SlowMachines::new(0, 0);
    slow.cluster.setup.step_gap = 120 * MS;
    let reads = Vec::from_iter((0..5_000).map(|n| {
        slow.cluster.run_for(MS / 10);
        slow.cluster.begin(&slow.ids[n % 5], Op::Get { items: false })
    }));
    assert_eq!(slow.tally(&reads), (5_000, Vec::new()));
}

#[test]
fn handlers_that_pile_up_behind_a_stalled_owner_cause_only_refusals_that_are_tried_again() {
    let capacities = Capacities { suspended_handlers: 8, ..Capacities::default() };
    let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
    let source = "return {
        touch = function(_, event) return (world.count(event.args, 'key')) end,
        nap = function() world.sleep(1) end,
        later = function(_, event) world.after(0.01, 'note', event.args) end,
        note = function(self, event) self.state.n = world.count(event.args, 'key') end,
    }";
    cluster.deploy("gate", source).unwrap();
    let (gate, avatar) = (cluster.id_on(1, "gate"), cluster.object_on(2, "avatar", &[("key", 1)]));
    cluster.create(&gate, Some("gate"), json!({}), &[]).unwrap();
    cluster.hold(|message| matches!(message, PeerMessage::Fetch(_)));
    let touch = |number| event_op("touch", json!(avatar), Some(&format!("player{number}")), None);
    let touches: Vec<_> = (0..12).map(|number| cluster.begin(&gate, touch(number))).collect();
    assert_eq!(cluster.event(&gate, "nap", json!(null)), Ok(json!(null)));
    cluster.event(&gate, "later", json!(avatar)).unwrap();
    cluster.run_for(50 * MS);
    cluster.let_go();
    let codes: Vec<_> = touches.into_iter().map(|touch| code(cluster.wait(touch))).collect();
    assert_eq!(codes, [[None; 8].as_slice(), &[Some(Code::Overloaded); 4]].concat());
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.field(&gate, "n"), 1, "the timer was not tried again");
}
