//! A caller that must ask a shard which is down fails, rather than keep its client's later requests back.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::{Code, MS, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const RELAY: &str = "return {
    call = function(self, event) self.state.calls += 1; world.call(event.args, 'set', nil, { timeout_ms = 4000 }) end,
    set = function(self) self.state.sets += 1 end,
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
        let mut cluster = world_of(Setup::new(10, 1));
        cluster.deploy("relay", RELAY).unwrap();
        let near = cluster.id_on(1, "relay");
        let members_of = |id: &str| cluster.map().shard_of(id).members.to_vec();
        let is_apart = |id: &Name| members_of(id)[..2].iter().all(|node| !members_of(&near).contains(node));
        let far = (2..=10).map(|node| cluster.id_on(node, "relay")).find(is_apart).unwrap();
        let paused = members_of(&far)[..2].to_vec();
        for id in [&near, &far] {
            cluster.create(id, Some("relay"), json!({ "calls": 0, "sets": 0 }), &[]).unwrap();
        }
        for node in &paused {
            cluster.pause(*node, 60 * SECOND);
        }
        Relays { cluster, near, far, paused }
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

#[test]
fn after_two_seconds_of_silence_no_event_or_write_waits_behind_a_caller() {
    let mut it = Relays::new();
    let mut callers = vec![it.call()];
    it.cluster.run_for(2_200 * MS);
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
        assert!(it.cluster.wait(caller).is_err_and(|error| error.code == Code::Timeout && !error.had_effect));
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
        hold = function(self) self.state.n += 1; world.sleep(9000, { hold = true }) end,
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
    let add = cluster.begin_event(&near, "add", json!(far));
    for _ in 0..12 {
        cluster.submit(0, Call::new(far.clone(), event_op("poll", json!(null), None, None)).timeout_ms(200));
        cluster.run_for(500 * MS);
    }
    assert!(cluster.outcome(add).is_some(), "the write still waits");
    assert_eq!(cluster.wait(add).unwrap_err().code, Code::Timeout);
}
