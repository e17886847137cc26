//! Letters that were written before their shard split, beside those from after it.

use crate::restore::{back_up, restore};
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{MAP_OBJECT, MS, Name, SECOND, slot_of};
use lanternfall_sim::cluster::{Fate, RequestId, event_op, node_info};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const THING: &str = "return {
    tell = function(self, event)
        for _ = 1, event.args.times do
            self.state.told = (self.state.told or 0) + 1
            world.send(event.args.to, 'note', { n = self.state.told, far = event.args.far })
        end
    end,
    note = function(self, event)
        if event.args.far then world.read(event.args.far, { fresh = true }) end
        self.state[event.from] = `{self.state[event.from] or ''}{event.args.n} `
    end,
    count = function(self, event)
        self.state.n = (self.state.n or 0) + 1
        world.write(event.args.to, { set = { n = self.state.n } }, { timeout_ms = event.args.ms })
    end,
    try = function(_, event)
        return (pcall(world.write, event.args.to, { set = { n = event.args.n } }, { timeout_ms = event.args.ms, hold = false }))
    end,
    wait = function(_, event)
        local woke = world.call(event.args.to, 'nap', event.args.ms, { timeout_ms = 60000 })
        return world.now() - woke
    end,
    nap = function(_, event) world.sleep(event.args) return world.now() end,
}";

/// Tellers in one shard, and a lamp for each in another. No letter gets through yet.
struct Town {
    cluster: Cluster,
    tellers: Vec<Name>,
    lamps: Vec<String>,
    far: Name,
}

impl Town {
    fn new(seed: u64) -> Town {
        let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
        cluster.deploy("thing", THING).unwrap();
        let (there, far) = (cluster.id_on(3, "region"), cluster.object_on(4, "far", &[]));
        let tellers = Vec::from_iter((0..8).map(|n| cluster.id_on(1, &format!("teller{n}x"))));
        let lamps = Vec::from_iter((0..8).map(|n| format!("{there}:{n}")));
        for id in tellers.iter().map(Name::as_str).chain(lamps.iter().map(String::as_str)) {
            cluster.create(id, Some("thing"), json!({}), &[]).unwrap();
        }
        cluster.steer(|message| if matches!(message, PeerMessage::Letters(_)) { Fate::Drop } else { Fate::Pass });
        Town { cluster, tellers, lamps, far }
    }

    /// Doubles the nodes, and waits until each shard has split.
    fn split(&mut self) {
        let nodes = self.cluster.map().nodes.len();
        for node in nodes + 1..=2 * nodes {
            self.cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node as _))))).unwrap();
            self.cluster.add_node(node as _);
        }
        assert!(self.cluster.poll_until(40 * SECOND, |it| it.map().shards.len() == 2 * nodes && it.is_ready()));
    }

    /// Splits the tellers' shard, and returns while its halves are still on one node.
    fn split_in_place(&mut self) {
        self.cluster.join_five();
        let has_split = |cluster: &Cluster| {
            self.tellers.iter().any(|id| cluster.map().shard_of(id).id != cluster.map().shard_of(&self.tellers[0]).id)
        };
        assert!(self.cluster.poll_until(30 * SECOND, has_split));
    }

    fn begin(&mut self, teller: usize, name: &str, args: Json) -> RequestId {
        let call = Call::new(self.tellers[teller].clone(), event_op(name, args, None, None));
        let request = self.cluster.submit(0, call.timeout_ms(60_000));
        self.cluster.run_for(10 * MS);
        request
    }

    /// Each teller tells the first lamp, which reads before it notes that.
    fn tell(&mut self, tellers: impl Iterator<Item = usize>, times: u64) {
        for teller in tellers {
            let request = self.begin(teller, "tell", json!({ "to": self.lamps[0], "far": self.far, "times": times }));
            self.cluster.wait(request).unwrap();
        }
    }
}

fn trail(last: u64) -> String {
    (1..=last).map(|n| format!("{n} ")).collect()
}

#[test]
fn old_and_new_sends_that_wait_in_one_line_leave_it_in_order() {
    let mut it = Town::new(0);
    it.tell(0..4, 2);
    it.split();
    it.tell(0..8, 2);
    it.cluster.stop_intercepting();
    it.cluster.run_for(5 * SECOND);
    for (at, teller) in it.tellers.iter().enumerate() {
        assert_eq!(it.cluster.field(&it.lamps[0], teller), trail(if at < 4 { 4 } else { 2 }));
    }
}

#[test]
fn a_slow_old_call_of_one_half_keeps_no_receipt_from_the_other() {
    for slow in 0..8 {
        let mut it = Town::new(0);
        let naps = (0..8).map(|n| (n, if n == slow { 50_000 } else { 700 }));
        let mut calls = Vec::from_iter(naps.map(|(n, ms)| it.begin(n, "wait", json!({ "to": it.lamps[n], "ms": ms }))));
        it.split_in_place();
        it.cluster.stop_intercepting();
        let began = it.cluster.now();
        calls.remove(slow);
        calls.into_iter().for_each(|call| drop(it.cluster.wait(call).unwrap()));
        let took_ms = (it.cluster.now() - began) / MS;
        assert!(took_ms < 3_000, "the quick calls took {took_ms} ms");
    }
}

#[test]
fn each_half_gets_the_receipts_of_its_own_old_calls_without_asking_again() {
    let mut it = Town::new(0);
    let calls = Vec::from_iter((0..8).map(|n| it.begin(n, "wait", json!({ "to": it.lamps[n], "ms": 2_150 }))));
    it.split();
    it.cluster.run_for(15 * SECOND);
    it.cluster.stop_intercepting();
    for call in calls {
        let delay_ms = it.cluster.wait_for_result(call).unwrap();
        assert!(delay_ms.as_f64().unwrap() < 50.0, "a receipt took {delay_ms} ms");
    }
}

#[test]
fn a_late_copy_of_an_old_write_that_timed_out_undoes_no_later_one() {
    let mut it = Town::new(0);
    let first = it.begin(0, "count", json!({ "to": it.lamps[0], "ms": 45_000 }));
    it.split();
    it.cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
    it.cluster.wait(first).unwrap_err();
    assert!(!it.cluster.held().is_empty());
    it.cluster.stop_intercepting();
    let second = it.begin(0, "count", json!({ "to": it.lamps[0], "ms": 2_000 }));
    it.cluster.wait(second).unwrap();
    it.cluster.let_go();
    assert_eq!(it.cluster.field(&it.lamps[0], "n"), 2);
}

#[test]
fn a_batch_that_left_before_a_split_undoes_no_write_from_after_it() {
    // The tellers end up in both halves.
    for teller in 0..4 {
        let mut it = Town::new(0);
        it.cluster.hold(|message| matches!(message, PeerMessage::Letters(_)));
        let first = it.begin(teller, "try", json!({ "to": it.lamps[0], "n": 1, "ms": 5 }));
        assert_eq!(it.cluster.wait_for_result(first).unwrap(), false);
        let late = it.cluster.take_held();
        it.cluster.steer(|message| if matches!(message, PeerMessage::Letters(_)) { Fate::Drop } else { Fate::Pass });
        // The director passes over that request while it makes a plan, so the command asks again too.
        let has_split = (0..30).any(|_| {
            it.cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Isolate(slot_of(&it.tellers[0]))))).unwrap();
            it.cluster.poll_until(SECOND, |it| it.map().shards.len() == 6)
        });
        assert!(has_split);
        assert!(it.cluster.poll_until(30 * SECOND, |it| it.map().shards.len() == 6 && it.is_ready()));
        it.cluster.stop_intercepting();
        let second = it.begin(teller, "try", json!({ "to": it.lamps[0], "n": 2, "ms": 2_000 }));
        assert_eq!(it.cluster.wait_for_result(second).unwrap(), true);
        assert!(!late.is_empty());
        late.into_iter().for_each(|packet| it.cluster.deliver(packet));
        it.cluster.run_for(SECOND);
        assert_eq!(it.cluster.field(&it.lamps[0], "n"), 2);
    }
}

#[test]
fn letters_from_before_two_splits_apply_once_and_in_order_through_losses_failovers_and_a_restore() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |it| it.parse().unwrap()) {
        let (mut it, random) = (Town::new(seed), &mut Rng::with_seed(seed));
        for round in 0..3 {
            it.tell(0..8, 4);
            for n in (0..16).map(|n| n % 8) {
                it.begin(n, "count", json!({ "to": it.lamps[n], "ms": 60_000 }));
            }
            if round < 2 {
                it.split();
            }
        }
        // A backup needs the owners to stay where they are.
        it.cluster.run_for(15 * SECOND);
        let mut losses = random.fork();
        it.cluster.steer(move |message| match message {
            PeerMessage::Letters(_) | PeerMessage::Receipts { .. } if losses.u8(..3) == 0 => Fate::Drop,
            _ => Fate::Pass,
        });
        it.cluster.run_for(random.u64(..700 * MS));
        let copy = restore(&back_up(&mut it.cluster, random), random);
        for id in [it.lamps[0].as_str(), &it.tellers[0]] {
            it.cluster.run_for(random.u64(..300 * MS));
            it.cluster.fail_over(id);
        }
        it.cluster.stop_intercepting();
        for mut cluster in [it.cluster, copy] {
            cluster.run_for(10 * SECOND);
            for (teller, lamp) in it.tellers.iter().zip(&it.lamps) {
                assert_eq!(cluster.field(&it.lamps[0], teller), trail(12), "seed {seed}");
                assert_eq!([teller.as_str(), lamp].map(|id| cluster.field(id, "n")), [6, 6], "seed {seed}");
            }
        }
    }
}
