//! A caller that must ask a failed owner about its callee does not keep its client's later requests back.

use crate::world::{World, seeds, world_of};
use lanternfall_client::Call;
use lanternfall_model::{Code, MS, Micros, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;
use std::ops::Range;

const RELAY: &str = "return {
    call = function(self, event) self.state.calls += 1; world.call(event.args, 'set', nil, { timeout_ms = 4000 }) end,
    set = function(self) self.state.sets += 1 end,
    none = function() end,
    write = function(self, event) self.state.calls += 1; world.write(event.args, { add = { sets = 1 } }) end,
    bare = function(_, event) world.call(event.args, 'set') end,
    read = function(_, event) world.read(event.args, { fresh = true }) end,
    compare = function(self, event)
        local sets = self.state.sets
        for _, id in event.args do world.read(id, { fresh = true }) end
        return sets
    end,
}";

struct Relays {
    cluster: Cluster,
    near: Name,
    far: Name,
    paused: Vec<NodeId>,
}

impl Relays {
    /// Two members of the far one's shard are paused, so no failover helps.
    fn new() -> Relays {
        Relays::with_paused(0..2)
    }

    /// By their places among the members. The first is the owner.
    fn with_paused(members: Range<usize>) -> Relays {
        let mut relays = Relays::after(0);
        relays.pause(members);
        relays
    }

    /// In a cluster that has run for so long.
    fn after(calm: Micros) -> Relays {
        let mut cluster = world_of(Setup::new(10, 1));
        cluster.run_for(calm);
        cluster.deploy("relay", RELAY).unwrap();
        let near = cluster.id_on(1, "relay");
        let members_of = |id: &str| cluster.map().shard_of(id).members.to_vec();
        let is_apart = |id: &Name| members_of(id).iter().all(|node| !members_of(&near).contains(node));
        let far = (2..=10).map(|node| cluster.id_on(node, "relay")).find(is_apart).unwrap();
        for id in [&near, &far] {
            cluster.create(id, Some("relay"), json!({ "calls": 0, "sets": 0 }), &[]).unwrap();
        }
        Relays { cluster, near, far, paused: Vec::new() }
    }

    fn pause(&mut self, members: Range<usize>) {
        self.paused = self.cluster.map().shard_of(&self.far).members[members].to_vec();
        for node in &self.paused {
            self.cluster.pause(*node, 60 * SECOND);
        }
    }

    fn heal(&mut self) {
        for node in &self.paused {
            self.cluster.resume(*node);
        }
    }

    fn call(&mut self) -> RequestId {
        self.cluster.begin_event(&self.near, "call", json!(self.far))
    }

    fn set(&mut self) -> RequestId {
        self.cluster.begin_event(&self.near, "set", json!(null))
    }
}

/// A member stands in after 160 ms of silence, and loads in 5 ms. It grants a node that has just started some 20 ms more.
#[test]
fn no_event_waits_for_a_failover_behind_callers_and_all_keep_their_order() {
    callers_keep_no_one_waiting(0, 200);
    callers_keep_no_one_waiting(10 * SECOND, 180);
}

fn callers_keep_no_one_waiting(calm: Micros, most_ms: u64) {
    for (paused, late_ms) in [(0..1, 0), (0..1, 100), (0..2, 0), (0..2, 1_500), (1..3, 950), (2..4, 950)] {
        let mut it = Relays::after(calm);
        // A member knows of an object from the heartbeat after its making.
        it.cluster.run_for(200 * MS);
        it.pause(paused.clone());
        it.cluster.run_for(late_ms * MS);
        let (began, callers, set) = (it.cluster.now(), [it.call(), it.call(), it.call()], it.set());
        it.cluster.wait(set).unwrap();
        let took_ms = (it.cluster.now() - began) / MS;
        assert!(
            took_ms < most_ms - late_ms.min(100),
            "it took {took_ms} ms, {late_ms} ms after {paused:?} were paused"
        );
        assert_eq!(it.cluster.field(&it.near, "calls"), 3);
        it.heal();
        for caller in callers {
            it.cluster.wait(caller).unwrap();
        }
        assert_eq!(it.cluster.field(&it.far, "sets"), 3);
    }
}

#[test]
fn no_member_takes_a_callee_for_a_leaf_that_a_deploy_has_had_call_back() {
    let mut it = Relays::with_paused(0..0);
    let calls_back =
        "set = function(_, event) if event.from then world.write(event.from, { add = { sets = 1 } }) end end, old =";
    it.cluster.deploy("relay", &RELAY.replace("set =", calls_back)).unwrap();
    it.cluster.run_for(200 * MS);
    it.pause(0..1);
    for request in [it.call(), it.set()] {
        it.cluster.wait(request).unwrap();
    }
    assert_eq!(["calls", "sets"].map(|field| it.cluster.field(&it.near, field)), [1, 1]);
}

#[test]
fn after_two_seconds_of_silence_no_event_or_write_waits_behind_a_caller() {
    for paused in [0..2, 0..4] {
        let mut it = Relays::with_paused(paused);
        let first = it.call();
        it.cluster.run_for(2_200 * MS);
        refuses_callers_at_once(it, vec![first]);
    }
}

#[test]
fn the_first_caller_of_a_shard_that_has_long_been_down_learns_that_from_its_members() {
    for paused in [0..2, 2..4] {
        let mut it = Relays::with_paused(paused);
        it.cluster.run_for(3 * SECOND);
        let (began, first, read) = (it.cluster.now(), it.call(), it.cluster.begin_event(&it.near, "none", json!(null)));
        it.cluster.wait(read).unwrap();
        assert!(it.cluster.now() < began + 80 * MS, "it took {} ms", (it.cluster.now() - began) / MS);
        refuses_callers_at_once(it, vec![first]);
    }
}

fn refuses_callers_at_once(mut it: Relays, mut callers: Vec<RequestId>) {
    for n in 0..10 {
        let began = it.cluster.now();
        callers.extend([it.call(), it.call(), it.call()]);
        let set = it.set();
        it.cluster.wait(set).unwrap();
        callers.push(it.call());
        it.cluster.set_n(&it.near, n);
        assert!(it.cluster.now() < began + 50 * MS, "they took {} ms", (it.cluster.now() - began) / MS);
        it.cluster.run_for(700 * MS);
    }
    for caller in callers {
        assert!(it.cluster.wait(caller).is_err_and(|error| error.code == Code::Refused && !error.had_effect));
    }
    assert_eq!(["calls", "sets"].map(|field| it.cluster.field(&it.near, field)), [0, 10]);
}

#[test]
fn a_caller_outlasts_a_short_outage_and_a_long_one_if_it_keeps_no_one_back() {
    for (outage, is_followed) in [(1_200 * MS, true), (3 * SECOND, false)] {
        let mut it = Relays::new();
        let caller = it.call();
        if is_followed {
            it.set();
        }
        it.cluster.run_for(outage);
        it.heal();
        it.cluster.wait(caller).unwrap();
    }
}

#[test]
fn an_outage_that_has_ended_unnoticed_fails_no_caller() {
    let mut it = Relays::new();
    let first = it.call();
    it.cluster.wait(first).unwrap_err();
    it.heal();
    it.cluster.run_for(5 * SECOND);
    for request in [it.call(), it.set()] {
        it.cluster.wait(request).unwrap();
    }
}

#[test]
fn newcomers_to_a_line_that_stands_still_do_not_put_off_a_writes_timeout() {
    let mut cluster = world_of(Setup::new(5, 1));
    let source = "return {
        hold = function(self) self.state.n += 1; world.sleep(900000, { hold = true }) end,
        poll = function(self) return self.state.n end,
        add = function(self, event) self.state.n += 1; world.write(event.args, { add = { n = 1 } }) end,
    }";
    cluster.deploy("desk", source).unwrap();
    let [near, far] = [1, 2].map(|node| cluster.id_on(node, "desk"));
    for id in [&near, &far] {
        cluster.create(id, Some("desk"), json!({ "n": 0 }), &[]).unwrap();
    }
    cluster.begin_event(&far, "hold", json!(null));
    cluster.run_for(50 * MS);
    cluster.begin_event(&near, "add", json!(far));
    // A holder that sleeps counts as at work for ten minutes.
    let has_timed_out = [1_198, 2 + 12].map(|polls| {
        for _ in 0..polls {
            cluster.submit(0, Call::new(far.clone(), event_op("poll", json!(null), None, None)).timeout_ms(200));
            cluster.run_for(500 * MS);
        }
        cluster.logs.iter().any(|line| line.object == near && line.text.contains("timeout"))
    });
    assert_eq!(has_timed_out, [false, true]);
}

/// Bug 4707.
#[test]
fn those_who_wait_for_a_shard_that_stays_down_get_no_bystander_refused() {
    for seed in seeds(3) {
        let (mut it, mut random) = (Relays::after(0), fastrand::Rng::with_seed(seed));
        it.cluster.network.delay = 5 * MS;
        let shards = [&it.far, &it.near].map(|id| it.cluster.map().shard_of(id).id);
        let targets = Vec::from_iter((0..24).map(|at| it.cluster.id_in(shards[at.min(8) / 8], &format!("t{at}-"))));
        for id in &targets {
            it.cluster.create(id, Some("relay"), json!({ "calls": 0, "sets": 0 }), &[]).unwrap();
        }
        it.pause(0..2);
        it.cluster.run_for(3 * SECOND);
        let (end, mut bystanders) = (it.cluster.now() + 40 * SECOND, Vec::new());
        while it.cluster.now() < end {
            let (name, target) = (["write", "call", "bare", "read"][random.usize(..4)], random.usize(..targets.len()));
            let call = Call::new(it.near.clone(), event_op(name, json!(targets[target]), None, None));
            let request = it.cluster.submit(0, call.timeout_ms(2_000));
            bystanders.extend((target >= 8).then_some(request));
            it.cluster.run_for(random.u64(..100 * MS));
        }
        let errors = Vec::from_iter(bystanders.iter().filter_map(|request| it.cluster.wait(*request).err()));
        assert!(errors.is_empty(), "seed {seed}: {} of {} failed: {}", errors.len(), bystanders.len(), errors[0]);
    }
}

/// Bug 5301. Its rivals make it take the gate, and only then does it come to the shard that is down.
#[test]
fn a_reader_keeps_no_gate_for_a_shard_that_its_node_knows_to_be_down() {
    let mut it = Relays::after(0);
    let healthy = it.cluster.id_on(2, "healthy");
    it.cluster.create(&healthy, None, json!({}), &[]).unwrap();
    it.cluster.network.delay = 5 * MS;
    it.pause(0..2);
    for _ in 0..30 {
        it.cluster.begin_event(&it.near, "read", json!(it.far));
        it.cluster.run_for(100 * MS);
    }
    it.cluster.begin_event(&it.near, "compare", json!([healthy, it.far]));
    let sets = Vec::from_iter((0..100).map(|_| {
        it.cluster.run_for(5 * MS);
        let set = it.set();
        (it.cluster.now(), set)
    }));
    it.cluster.run_for(SECOND);
    let took = |(sent_at, set): &(Micros, RequestId)| it.cluster.requests[*set].answered_at - sent_at;
    let slowest = sets.iter().map(took).max().unwrap();
    assert!(sets.iter().all(|(_, set)| matches!(it.cluster.outcome(*set), Some(Ok(_)))));
    assert!(slowest < 100 * MS, "one took {} ms", slowest / MS);
}

/// Bug 5302. Each letter is overdue before its answer comes, and yet its shard is up.
#[test]
fn a_line_behind_a_slow_but_healthy_leaf_still_refuses_early() {
    let source = "return {
        sell = function(self, event)
            if self.state.sold >= 1000 then return false end
            world.call(event.args, 'check')
            self.state.sold += 1
        end,
        check = function() world.sleep(400) end,
    }";
    let mut cluster = world_of(Setup::new(5, 1));
    cluster.deploy("counter", source).unwrap();
    let [counter, leaf] = [1, 2].map(|node| cluster.id_on(node, "counter"));
    for id in [&counter, &leaf] {
        cluster.create(id, Some("counter"), json!({ "sold": 0 }), &[]).unwrap();
    }
    let sales = Vec::from_iter((0..200).map(|_| {
        cluster.run_for(100 * MS);
        cluster.submit(0, Call::new(counter.clone(), event_op("sell", json!(leaf), None, None)).timeout_ms(2_000))
    }));
    let codes = Vec::from_iter(sales.into_iter().map(|sale| cluster.wait(sale).err().map(|error| error.code)));
    let [sold, timeouts] = [None, Some(Code::Timeout)].map(|code| codes.iter().filter(|it| **it == code).count());
    assert!(sold >= 45 && timeouts <= 10, "{sold} sold, and {timeouts} timed out");
}
