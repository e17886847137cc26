//! One object, or one slow call, never stops a creator's other letters between two shards.

use crate::restore::{back_up, restore, restored};
use crate::world::{World, world_of};
use fastrand::Rng;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Create, Op, Reply};
use lanternfall_model::{Code, MS, SECOND};
use lanternfall_sim::cluster::Fate;
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};

const THING: &str = "return {
    _init = function(self) self.state.trail = ''; if self.state.naps then world.sleep(self.state.naps) end end,
    tell = function(_, event) for n = event.args.first, event.args.last do world.send(event.args.to, 'note', n) end end,
    note = function(self, event) self.state.trail ..= `{event.args} ` end,
    ask = function(_, event) return world.call(event.args, 'ping') end,
    ping = function() return true end,
    count = function(self, event)
        self.state.n = (self.state.n or 0) + 1
        world.write(event.args, { set = { n = self.state.n } }, { timeout_ms = 60000 })
    end,
    ask_for = function(_, event) world.call(event.args.to, 'note', event.args.note, { timeout_ms = 60000 }) end,
    jot = function(_, event)
        local jots = {}
        for n = 1, 20 do jots[n] = function() world.call(event.args, 'note', n, { timeout_ms = 60000 }) end end
        world.all(jots)
    end,
    wait = function(_, event) return world.call(event.args, 'nap', nil, { timeout_ms = 60000 }) end,
    nap = function(self) self.state.is_napping = true; world.sleep(50000) end,
}";
const MONTH_MS: u64 = 29 * 86_400_000;

/// Two objects in one shard, and in another a sound one and a trap, whose `_init` sleeps.
struct Shards {
    cluster: Cluster,
    teller: String,
    asker: String,
    lamp: String,
    trap: String,
}

impl Shards {
    fn new(capacities: Capacities, naps_ms: u64) -> Shards {
        Shards::of(Setup { capacities, ..Setup::new(5, 1) }, naps_ms)
    }

    fn of(setup: Setup, naps_ms: u64) -> Shards {
        let mut cluster = world_of(setup);
        cluster.deploy("thing", THING).unwrap();
        let [here, there] = [1, 3].map(|node| cluster.id_on(node, "region"));
        let [teller, asker] = ["teller", "asker"].map(|name| format!("{here}:{name}"));
        let [lamp, trap] = ["lamp", "trap"].map(|name| format!("{there}:{name}"));
        for id in [&teller, &asker, &lamp] {
            cluster.create(id, Some("thing"), json!({}), &[]).unwrap();
        }
        cluster.create(&trap, Some("thing"), json!({ "naps": naps_ms }), &[]).unwrap();
        Shards { cluster, teller, asker, lamp, trap }
    }

    fn tell_trap(&mut self, first: u64, last: u64) {
        self.cluster.event(&self.teller, "tell", json!({ "to": self.trap, "first": first, "last": last })).unwrap();
    }

    fn ask_lamp(&mut self) -> Result<Json, Code> {
        self.cluster.event(&self.asker, "ask", json!(self.lamp)).map_err(|error| error.code)
    }
}

fn trail(last: u64) -> String {
    (1..=last).map(|n| format!("{n} ")).collect()
}

#[test]
fn more_sends_than_may_wait_for_an_init_hold_up_no_call_and_all_arrive_in_order() {
    let mut it = Shards::new(Capacities { parked_per_object: 5, ..Capacities::default() }, 20_000);
    it.tell_trap(1, 12);
    assert_eq!(it.ask_lamp(), Ok(json!(true)));
    it.cluster.fail_over(&it.trap);
    it.tell_trap(13, 16);
    assert_eq!(it.ask_lamp(), Ok(json!(true)));
    for cluster in [&mut restored(&mut it.cluster), &mut it.cluster] {
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.field(&it.trap, "trail"), trail(16));
    }
}

#[test]
fn sends_that_wait_for_an_init_leave_their_senders_outbox() {
    let mut it = Shards::new(Capacities { queued_messages: 4, ..Capacities::default() }, 30_000);
    for round in 0..3 {
        it.tell_trap(4 * round + 1, 4 * round + 4);
        it.cluster.run_for(5 * SECOND);
        assert_eq!(it.ask_lamp(), Ok(json!(true)));
    }
    it.cluster.run_for(20 * SECOND);
    assert_eq!(it.cluster.field(&it.trap, "trail"), trail(12));
}

#[test]
fn a_send_that_its_receiver_has_no_room_for_goes_on_its_senders_list() {
    let capacities = Capacities { parked_per_object: 5, undelivered_bytes: 4_000, ..Capacities::default() };
    let mut it = Shards::new(capacities, 10_000);
    it.tell_trap(1, 20);
    assert_eq!(it.ask_lamp(), Ok(json!(true)));
    it.cluster.run_for(12 * SECOND);
    let Ok(Reply::Failed(list)) = it.cluster.call(&it.teller, Op::Failed(FailedOp::List)) else { panic!() };
    assert!(!list.failed.is_empty());
    assert_eq!(it.cluster.field(&it.trap, "trail"), trail(20 - list.failed.len() as u64));
}

#[test]
fn an_object_whose_init_sleeps_can_be_read_deleted_or_given_another_script_however_much_waits_for_it() {
    for way_out in [Op::Delete, Op::SetScript { script: "kit".into(), init: true }] {
        let mut it = Shards::new(Capacities { parked_per_object: 5, ..Capacities::default() }, MONTH_MS);
        let waiting = [(); 6].map(|()| it.cluster.begin_event(&it.trap, "add", json!(null)));
        it.cluster.run_for(100 * MS);
        assert_eq!(it.cluster.wait(waiting[5]).unwrap_err().code, Code::Overloaded);
        assert_eq!(it.cluster.state_for_another(&it.trap)["trail"], "");
        it.cluster.call_as_another(&it.trap, way_out.clone()).unwrap();
        let expected = if matches!(way_out, Op::Delete) { Code::NotFound } else { Code::ScriptError };
        assert_eq!(it.cluster.wait(waiting[0]).unwrap_err().code, expected, "`add` finds no number, if it runs");
    }
}

#[test]
fn a_slow_call_from_before_a_split_holds_up_no_other() {
    let mut it = Shards::new(Capacities::default(), 1);
    let slow = it.cluster.submit(0, {
        let op = lanternfall_sim::cluster::event_op("wait", json!(it.trap), None, None);
        lanternfall_client::Call::new(it.teller.clone(), op).timeout_ms(60_000)
    });
    it.ask_lamp().unwrap();
    it.cluster.join_five();
    for n in 1..=40 {
        it.tell_trap(n, n);
        assert_eq!(it.ask_lamp(), Ok(json!(true)), "after {n} s");
        it.cluster.run_for(SECOND);
    }
    assert_eq!((it.cluster.map().shards.len(), it.cluster.field(&it.trap, "trail")), (10, json!(trail(40))));
    it.cluster.wait(slow).unwrap();
}

#[test]
fn writes_from_before_a_split_keep_their_order_though_the_first_is_lost() {
    for later_writes in [0, 1] {
        let mut it = Shards::new(Capacities::default(), 1);
        let count = |it: &mut Shards| {
            let op = lanternfall_sim::cluster::event_op("count", json!(it.lamp), None, None);
            let request = it.cluster.submit(0, lanternfall_client::Call::new(it.teller.clone(), op).timeout_ms(60_000));
            it.cluster.run_for(100 * MS);
            request
        };
        it.cluster.steer(|message| if matches!(message, PeerMessage::Letters(_)) { Fate::Drop } else { Fate::Pass });
        let mut requests = vec![count(&mut it), count(&mut it)];
        it.cluster.join_five();
        it.cluster.run_for(30 * SECOND);
        assert_eq!(it.cluster.map().shards.len(), 10);
        requests.extend((0..later_writes).map(|_| count(&mut it)));
        let mut is_to_lose = true;
        it.cluster.steer(move |message| match message {
            PeerMessage::Letters(it) if !it.letters.is_empty() && std::mem::take(&mut is_to_lose) => Fate::Drop,
            _ => Fate::Pass,
        });
        requests.into_iter().for_each(|request| drop(it.cluster.wait(request).unwrap()));
        assert_eq!([&it.teller, &it.lamp].map(|id| it.cluster.field(id, "n")), [2 + later_writes; 2]);
    }
}

#[test]
fn both_halves_of_a_split_deliver_their_old_letters_once_and_in_order() {
    for seed in 0..std::env::var("SEEDS").map_or(3, |it| it.parse().unwrap()) {
        let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
        cluster.deploy("thing", THING).unwrap();
        let there = cluster.id_on(3, "region");
        let pairs = Vec::from_iter((0..8).map(|n| (cluster.id_on(1, &format!("teller{n}x")), format!("{there}:{n}"))));
        for id in pairs.iter().flat_map(|(teller, lamp)| [teller.as_str(), lamp]) {
            cluster.create(id, Some("thing"), json!({}), &[]).unwrap();
        }
        let tell = |cluster: &mut Cluster, first: u64| {
            for (teller, lamp) in &pairs {
                cluster.event(teller, "tell", json!({ "to": lamp, "first": first, "last": first + 19 })).unwrap();
            }
        };
        cluster.steer(|message| if matches!(message, PeerMessage::Letters(_)) { Fate::Drop } else { Fate::Pass });
        tell(&mut cluster, 1);
        cluster.join_five();
        cluster.run_for(30 * SECOND);
        let owners = Vec::from_iter(pairs.iter().map(|(teller, _)| cluster.map().shard_of(teller).id));
        assert!(owners.iter().any(|shard| *shard != owners[0]), "the tellers must be in both halves");
        tell(&mut cluster, 21);
        let mut losses = Rng::with_seed(seed);
        cluster.steer(move |message| match message {
            PeerMessage::Letters(_) | PeerMessage::Receipts { .. } if losses.u8(..3) == 0 => Fate::Drop,
            _ => Fate::Pass,
        });
        cluster.run_for(Rng::with_seed(seed).u64(..SECOND));
        cluster.fail_over(&pairs[0].1);
        tell(&mut cluster, 41);
        cluster.fail_over(&pairs[0].0);
        cluster.stop_intercepting();
        cluster.run_for(5 * SECOND);
        for (_, lamp) in &pairs {
            assert_eq!(cluster.field(lamp, "trail"), trail(60), "seed {seed}");
        }
    }
}

#[test]
fn a_start_is_given_up_though_a_timer_waits_for_it() {
    let mut cluster = world_of(Setup::new(5, 1));
    let first = "return { arm = function() world.after(0, '_blink') end, _blink = function() world.sleep(2000) end }";
    let second =
        "return { state_version = 2, _upgrade = function(self) self.state.n = 1; world.sleep(1); error('no') end }";
    cluster.deploy("sound", "return { state_version = 2, _blink = function(self) self.state.n = 2 end }").unwrap();
    cluster.deploy("lamp", first).unwrap();
    cluster.create("lamp", Some("lamp"), json!({ "n": 0 }), &[]).unwrap();
    cluster.event("lamp", "arm", json!(null)).unwrap();
    cluster.deploy("lamp", second).unwrap();
    assert_eq!(cluster.event("lamp", "arm", json!(null)).unwrap_err().code, Code::ScriptError);
    cluster.run_for(5 * SECOND);
    cluster.call("lamp", Op::SetScript { script: "sound".into(), init: true }).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(cluster.field("lamp", "n"), 2);
}

#[test]
fn a_stalled_init_keeps_no_earlier_handler_from_finishing() {
    let mut cluster = world_of(Setup::new(5, 1));
    let first = "return { nap = function(self) self.state.n += 1; world.sleep(3000); self.state.n += 1 end }";
    let second =
        "return { _init = function(self) self.state.n += 10; world.call('nowhere', 'ping'); self.state.n += 10 end }";
    cluster.deploy("first", first).unwrap();
    cluster.deploy("second", second).unwrap();
    cluster.create("lamp", Some("first"), json!({ "n": 0 }), &[]).unwrap();
    let nap = cluster.begin_event("lamp", "nap", json!(null));
    cluster.run_for(100 * MS);
    cluster.call("lamp", Op::SetScript { script: "second".into(), init: true }).unwrap();
    cluster.wait(nap).unwrap();
    cluster.create("nowhere", Some("kit"), json!({}), &[]).unwrap();
    cluster.deploy("kit", "return { ping = function() end }").unwrap();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.field("lamp", "n"), 22);
}

const SLOW: &str = "return { note = function(self, event)
    for _ = 1, 300000 do end
    self.state.trail = `{self.state.trail or ''}{event.args} `
end }";

/// Mallory's object, beside the lamp, gets more sends than may wait for it.
fn flooded(sends: u64) -> (Shards, String) {
    let capacities = Capacities { guest_line: 4, letter_window: 16, ..Capacities::default() };
    let mut it = Shards::of(Setup { capacities, step_gap: 20 * MS, ..Setup::new(5, 1) }, 1);
    it.cluster.deploy("slow", SLOW).unwrap();
    let (slow, creator) = (format!("{}-slow", it.trap), Some("mallory".into()));
    let create = Create { script: Some("slow".into()), creator, ..Create::default() };
    it.cluster.call(&slow, Op::Create(Box::new(create))).unwrap();
    it.cluster.event(&it.teller, "tell", json!({ "to": slow, "first": 1, "last": sends })).unwrap();
    (it, slow)
}

#[test]
fn sends_that_another_creator_is_slow_to_take_hold_up_no_call() {
    let mut it = Shards::new(Capacities { guest_line: 4, ..Capacities::default() }, 1);
    it.cluster.deploy("slow", "return { note = function() for _ = 1, 3000000 do end end }").unwrap();
    let (slow, creator) = (format!("{}-slow", it.trap), Some("mallory".into()));
    let create = Create { script: Some("slow".into()), creator, ..Create::default() };
    it.cluster.call(&slow, Op::Create(Box::new(create))).unwrap();
    it.cluster.event(&it.teller, "tell", json!({ "to": slow, "first": 1, "last": 400 })).unwrap();
    assert_eq!(it.ask_lamp(), Ok(json!(true)), "the call waited behind the sends");
}

#[test]
fn calls_that_pass_sends_apply_once_and_in_order_wherever_an_owner_fails() {
    for round in 0..6 {
        let (mut it, slow) = flooded(400);
        let jot = it.cluster.begin_event(&it.asker, "jot", json!(it.lamp));
        it.cluster.run_for(round * 40 * MS);
        it.cluster.fail_over(if round % 2 == 0 { &it.lamp } else { &it.asker });
        it.cluster.wait(jot).unwrap();
        assert_ne!(it.cluster.field(&slow, "trail"), trail(400), "the calls waited behind the sends");
        it.cluster.run_for(60 * SECOND);
        assert_eq!([&it.lamp, &slow].map(|id| it.cluster.field(id, "trail")), [trail(20), trail(400)]);
    }
}

#[test]
fn a_call_to_the_slow_object_itself_is_not_refused_and_holds_up_no_other() {
    let (mut it, slow) = flooded(400);
    it.cluster.event(&it.teller, "tell", json!({ "to": it.lamp, "first": 1, "last": 2 })).unwrap();
    let wait = it.cluster.submit(0, {
        let op = lanternfall_sim::cluster::event_op("ask_for", json!({ "to": slow, "note": "called" }), None, None);
        lanternfall_client::Call::new(it.teller.clone(), op).timeout_ms(60_000)
    });
    it.cluster.run_for(200 * MS);
    assert_eq!(it.ask_lamp(), Ok(json!(true)));
    it.cluster.wait(wait).unwrap();
    it.cluster.run_for(60 * SECOND);
    let notes = it.cluster.field(&slow, "trail");
    assert_eq!(
        notes.as_str().unwrap().split_once("called ").map(|(one, other)| one.to_owned() + other),
        Some(trail(400))
    );
    assert_eq!(it.cluster.field(&it.lamp, "trail"), trail(2));
}

#[test]
fn sends_that_another_creator_is_slow_to_take_hold_up_no_send_to_another_object() {
    let (mut it, slow) = flooded(400);
    it.cluster.event(&it.asker, "tell", json!({ "to": it.lamp, "first": 1, "last": 1 })).unwrap();
    it.cluster.run_for(SECOND);
    assert_ne!(it.cluster.field(&slow, "trail"), trail(400), "the flood must last");
    let early = it.cluster.field(&it.lamp, "trail");
    it.cluster.run_for(60 * SECOND);
    assert_eq!([&it.lamp, &slow].map(|id| it.cluster.field(id, "trail")), [trail(1), trail(400)]);
    assert_eq!(early, trail(1), "it waited behind them");
}

#[test]
fn slow_sends_from_before_a_split_hold_up_no_call() {
    let (mut it, slow) = flooded(1_000);
    it.cluster.join_five();
    let mut seconds_split = 0;
    while it.cluster.field(&slow, "trail") != trail(1_000) {
        assert_eq!(it.ask_lamp(), Ok(json!(true)), "{seconds_split} s after the splits");
        it.cluster.run_for(SECOND);
        seconds_split += usize::from(it.cluster.map().shards.len() == 10);
        assert!(seconds_split < 300, "the sends are stuck");
    }
    assert!(seconds_split > 3, "the sends must outlast the splits");
}

#[test]
fn sends_and_the_calls_that_pass_them_apply_once_through_resets_failovers_splits_and_restores() {
    for seed in 0..std::env::var("SEEDS").map_or(6, |it| it.parse().unwrap()) {
        let (random, (mut it, slow)) = (&mut Rng::with_seed(seed), flooded(300));
        let mut losses = random.fork();
        it.cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::Letters(_) | PeerMessage::LetterGap { .. } | PeerMessage::LettersWanted { .. })
                if losses.u8(..8) == 0 =>
            {
                Fate::Drop
            }
            _ => Fate::Pass,
        });
        let (mut copies, splits_at) = (Vec::new(), random.u64(..6));
        for round in 0..6 {
            if round == splits_at {
                it.cluster.join_five();
            }
            let (first, last) = (10 * round + 1, 10 * round + 10);
            let _ = it.cluster.begin_event(&it.teller, "tell", json!({ "to": it.trap, "first": first, "last": last }));
            let jot = it.cluster.begin_event(&it.asker, "jot", json!(it.lamp));
            it.cluster.run_for(random.u64(..300 * MS));
            assert!(it.cluster.poll_until(10 * SECOND, |cluster| {
                [&it.lamp, &it.asker].iter().all(|id| cluster.owner_of(id).is_some())
            }));
            match random.u8(..4) {
                0 if round < splits_at => copies.push((restore(&back_up(&mut it.cluster, random), random), round)),
                1 => it.cluster.fail_over(&it.lamp),
                2 => it.cluster.fail_over(&it.asker),
                _ => it.cluster.run_for(2 * SECOND),
            }
            it.cluster.wait(jot).unwrap();
        }
        it.cluster.stop_intercepting();
        copies.push((it.cluster, 5));
        for (mut cluster, last_round) in copies {
            cluster.run_for(60 * SECOND);
            let trails = [&slow, &it.trap, &it.lamp].map(|id| cluster.field(id, "trail"));
            let rounds = last_round + 1;
            assert_eq!(trails, [trail(300), trail(10 * rounds), trail(20).repeat(rounds as usize)], "seed {seed}");
        }
    }
}

#[test]
fn sends_that_pass_a_flood_keep_their_order_when_batches_are_lost() {
    for seed in 0..4 {
        let (random, (mut it, slow)) = (&mut Rng::with_seed(seed), flooded(400));
        let mut losses = random.fork();
        it.cluster.intercept(move |packet| match packet.peer_message() {
            Some(PeerMessage::Letters(_)) if losses.u8(..4) == 0 => Fate::Drop,
            _ => Fate::Pass,
        });
        let mut last = 0;
        for _ in 0..20 {
            let first = last + 1;
            last += random.u64(1..7);
            it.cluster.event(&it.asker, "tell", json!({ "to": it.lamp, "first": first, "last": last })).unwrap();
            it.cluster.run_for(random.u64(..100 * MS));
        }
        it.cluster.stop_intercepting();
        it.cluster.run_for(60 * SECOND);
        assert_eq!([&it.lamp, &slow].map(|id| it.cluster.field(id, "trail")), [trail(last), trail(400)], "seed {seed}");
    }
}

#[test]
fn a_flood_that_is_spread_over_many_slow_objects_holds_up_no_other_send() {
    let (mut it, slow) = flooded(0);
    let ids = Vec::from_iter((0..60).map(|number| format!("{slow}{number}")));
    for id in &ids {
        let create = Create { script: Some("slow".into()), creator: Some("mallory".into()), ..Create::default() };
        it.cluster.call(id, Op::Create(Box::new(create))).unwrap();
    }
    for id in &ids {
        let _ = it.cluster.begin_event(&it.teller, "tell", json!({ "to": id, "first": 1, "last": 8 }));
    }
    it.cluster.event(&it.asker, "tell", json!({ "to": it.lamp, "first": 1, "last": 1 })).unwrap();
    it.cluster.run_for(SECOND);
    let early = it.cluster.field(&it.lamp, "trail");
    it.cluster.run_for(60 * SECOND);
    assert!(ids.iter().all(|id| it.cluster.field(id, "trail") == trail(8)));
    assert_eq!(early, trail(1), "it waited behind them");
}

#[test]
fn a_call_to_a_caller_that_has_let_go_stays_behind_deferred_sends() {
    let source = "return {
        note = function(self, event) self.state.trail = `{self.state.trail or ''}{event.args} ` end,
        ask = function(_, event) world.call(event.args.to, 'answer', event.args.ms, { hold = false }) end,
        answer = function(_, event)
            for n = 1, 60 do world.send(event.from, 'note', n) end
            world.sleep(event.args)
            world.call(event.from, 'note', 61, { timeout_ms = 60000 })
        end,
    }";
    for ms in [1, 30, 60, 90] {
        let (mut it, slow) = flooded(0);
        for script in ["slow", "thing"] {
            it.cluster.deploy(script, source).unwrap();
        }
        let _ = it.cluster.begin_event(&slow, "ask", json!({ "to": it.teller, "ms": ms }));
        it.cluster.run_for(10 * SECOND);
        assert_eq!(it.cluster.field(&slow, "trail"), trail(61), "after {ms} ms");
    }
}

#[test]
fn deferred_letters_count_in_their_receivers_budget_and_take_only_a_part_of_it() {
    const SENDS: u64 = 900;
    let capacities = Capacities { guest_line: 4, shard_bytes: 2 << 20, ..Capacities::default() };
    let mut it = Shards::of(Setup { capacities, step_gap: 20 * MS, ..Setup::new(5, 1) }, 1);
    it.cluster.deploy("slow", SLOW).unwrap();
    let create = Create { script: Some("slow".into()), creator: Some("mallory".into()), ..Create::default() };
    let slow = format!("{}-slow", it.trap);
    it.cluster.call(&slow, Op::Create(Box::new(create))).unwrap();
    let bytes = |cluster: &mut Cluster| {
        cluster.run_for(500 * MS);
        cluster.host(3).status().unwrap().gauges.shard_bytes as usize
    };
    let before = bytes(&mut it.cluster);
    it.cluster.event(&it.teller, "tell", json!({ "to": slow, "first": 1, "last": SENDS })).unwrap();
    let growth = bytes(&mut it.cluster) - before;
    assert!((capacities.shard_bytes / 32..capacities.shard_bytes / 16).contains(&growth), "{growth}");
    it.cluster.run_for(120 * SECOND);
    assert_eq!(it.cluster.field(&slow, "trail"), trail(SENDS));
}
