//! A machine is frozen as a hypervisor freezes a guest: it takes no packets, and its clock stands still.

use crate::world::{World, buy, world_of};
use lanternfall_client::session::Options;
use lanternfall_client::{Call, Peek};
use lanternfall_known_bug::known_bug;
use lanternfall_model::protocol::{Key, Op, Outcome, Reply, Supply};
use lanternfall_model::{Code, Items, MS, Micros, Name, Principal, SECOND};
use lanternfall_sim::cluster::{Address, ClientIndex, Crash, Fate, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

fn cut(cluster: &mut Cluster, one: Address, other: Address) {
    cluster.network.cut_one_way(one, other);
    cluster.network.cut_one_way(other, one);
}

/// A client that reaches machine 1 alone, as that machine's HTTP gateway does.
fn client_on_machine_1(cluster: &mut Cluster, id: &str, is_gateway: bool) -> ClientIndex {
    loop {
        let client = cluster.add_client_with(
            Principal::operator(),
            false,
            Options { home: is_gateway.then_some(1), ..Options::default() },
        );
        let request = cluster.submit(client, Call::new(id, Op::Get { items: false }));
        cluster.wait(request).unwrap();
        if cluster.ways_of(client).contains(&1) {
            return client;
        }
    }
}

fn freeze(cluster: &mut Cluster, client: ClientIndex, span: Micros, is_hidden: bool, meanwhile: impl Fn(&mut Cluster)) {
    let until = cluster.now() + span;
    cluster.set_drift(1, if is_hidden { -999_999 } else { 0 });
    cluster.pause_machine(1, 60 * SECOND);
    for other in (2..=5).map(Address::Machine) {
        cut(cluster, Address::Machine(1), other);
        cut(cluster, Address::Client(client), other);
    }
    meanwhile(cluster);
    cluster.run_to(until);
    cluster.network.heal();
    cluster.set_drift(1, 0);
    cluster.resume_switch(1);
    cluster.resume(1);
}

fn world(seed: u64) -> Cluster {
    // The check of stamps would end the run before the wrong answer does.
    world_of(Setup { seed, checks_contract: false, ..Setup::new(5, 1) })
}

fn old_answers_of_a_deposed_owner(is_hidden: bool) -> usize {
    let is_old = |seed: &u64| {
        let cluster = &mut world(*seed);
        let id = cluster.object_on(1, "vault", &[]);
        let client = client_on_machine_1(cluster, &id, false);
        cluster.run_for(SECOND);
        freeze(cluster, client, 5 * SECOND, is_hidden, |cluster| {
            cluster.run_for(3 * SECOND);
            cluster.set_n(&id, 1);
        });
        let request = cluster.submit(client, Call::new(&*id, Op::Get { items: false }));
        matches!(cluster.wait(request), Ok(Reply::Object(view)) if view.state.to_json()["n"] == json!(0))
    };
    (0..10).filter(is_old).count()
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reading {
    Event,
    /// The answer is saved under a key, as if the handler had changed something.
    SavedEvent,
    /// The same, by a handler that sleeps through the pause. No request follows the pause to show it.
    Sleeper,
    Peek,
}

/// Of ten seeds, with a clock that runs on and then with one that does not. A gateway shares its machine's clock.
fn reads_past_their_bound(reading: Reading, is_gateway: bool) -> [usize; 2] {
    let is_old = |seed: u64, is_hidden: bool| {
        let cluster = &mut world(seed);
        let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(3, "key", &[]));
        let client = client_on_machine_1(cluster, &reader, is_gateway);
        let args = json!({ "id": target, "opts": { "max_age_ms": 150 } });
        let name = if reading == Reading::Sleeper { "read_later" } else { "read" };
        let ask = |cluster: &mut Cluster, key: u64| {
            let event = Call::new(&*reader, event_op(name, args.clone(), None, None));
            match reading {
                Reading::Event => cluster.submit(client, event),
                Reading::SavedEvent | Reading::Sleeper => {
                    cluster.submit(client, event.key(Key::Caller(key.to_string())))
                }
                Reading::Peek => cluster.peek(client, Peek::new(&*target, 150)),
            }
        };
        let is_zero = |outcome: Outcome| match outcome {
            Ok(Reply::Object(view)) => view.state.to_json()["n"] == json!(0),
            outcome => matches!(outcome, Ok(Reply::Result { result, .. }) if result.to_json() == json!(0)),
        };
        for key in 1..=8 {
            let request = ask(cluster, key);
            assert!(is_zero(cluster.wait(request)));
            cluster.run_for(100 * MS);
        }
        let sleeper = (reading == Reading::Sleeper).then(|| ask(cluster, 0));
        cluster.run_for(5 * MS);
        freeze(cluster, client, 180 * MS, is_hidden, |cluster| {
            let began = cluster.now();
            cluster.set_n(&target, 1);
            assert!(cluster.now() < began + 20 * MS);
        });
        let request = sleeper.unwrap_or_else(|| ask(cluster, 0));
        is_zero(cluster.wait(request))
    };
    [false, true].map(|is_hidden| (0..10).filter(|seed| is_old(*seed, is_hidden)).count())
}

/// The owner of `ada` wakes replaced and cut off from its followers, and the node of `stall` has not heard the news.
/// Since the pause her `n` has become 1, and she has been given coins. `ask` is then called every few milliseconds.
fn outcomes_from_a_deposed_owner(seed: u64, ask: impl Fn(&mut Cluster, &Name, &Name) -> RequestId) -> Vec<Outcome> {
    let cluster = &mut world(seed);
    let (ada, stall) = (cluster.object_on(1, "ada", &[]), cluster.object_on(5, "stall", &[("apple", 100)]));
    assert!(!cluster.map().shard_of(&ada).members.contains(&5));
    cluster.warm(&stall, &ada);
    cluster.intercept(|packet| match packet.peer_message() {
        Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. }) if packet.to == 5.into() => Fate::Drop,
        _ => Fate::Pass,
    });
    let until = cluster.now() + 900 * MS;
    cluster.set_drift(1, -999_999);
    cluster.pause_machine(1, 900 * MS);
    (2..=4).for_each(|node| cut(cluster, Address::Node(1), Address::Node(node)));
    cluster.run_for(450 * MS);
    cluster.set_n(&ada, 1);
    cluster
        .call(&ada, Op::Supply(Box::new(Supply { mint: Items::of([("coins", 1_000)]), ..Supply::default() })))
        .unwrap();
    assert!(cluster.now() + 250 * MS < until);
    cluster.run_to(until);
    cluster.set_drift(1, 0);
    let requests = Vec::from_iter((0..30).map(|_| {
        cluster.run_for(7 * MS);
        ask(cluster, &stall, &ada)
    }));
    requests.into_iter().map(|request| cluster.wait(request)).collect()
}

#[test]
fn a_deposed_owner_vouches_for_no_replica_after_a_hidden_pause() {
    let old_reads = |opts: serde_json::Value| {
        let read = |cluster: &mut Cluster, stall: &Name, ada: &Name| {
            cluster.begin_event(stall, "read", json!({ "id": ada, "opts": opts }))
        };
        let is_old = |it: &Outcome| matches!(it, Ok(Reply::Result { result, .. }) if result.to_json() == json!(0));
        (0..5).flat_map(|seed| outcomes_from_a_deposed_owner(seed, read)).filter(is_old).count()
    };
    assert_eq!([json!({}), json!({ "fresh": true })].map(old_reads), [0, 0], "[bounded, fresh]");
}

#[test]
fn a_deposed_owner_refuses_no_trade_after_a_hidden_pause() {
    let purchase = |cluster: &mut Cluster, stall: &Name, ada: &Name| cluster.begin(stall, buy(ada, json!(null)));
    let outcomes = (0..5).flat_map(|seed| outcomes_from_a_deposed_owner(seed, purchase));
    assert_eq!(outcomes.filter(|it| it.as_ref().is_err_and(|error| error.code == Code::Insufficient)).count(), 0);
}

#[test]
fn a_deposed_owner_gives_no_old_answer_after_a_hidden_pause() {
    assert_eq!([false, true].map(old_answers_of_a_deposed_owner), [0, 0], "of 10 seeds: [control, hidden]");
}

#[test]
fn a_replica_keeps_its_bound_after_a_hidden_pause() {
    assert_eq!(reads_past_their_bound(Reading::Event, false), [0, 0]);
}

#[test]
fn a_turn_that_is_saved_keeps_its_replicas_bound_after_a_hidden_pause() {
    let ways = [(Reading::SavedEvent, false), (Reading::SavedEvent, true), (Reading::Sleeper, false)];
    assert_eq!(ways.map(|(reading, is_gateway)| reads_past_their_bound(reading, is_gateway)), [[0, 0]; 3], "{ways:?}");
}

/// Node 3 is down, and no one can be elected meanwhile. So these and node 4 confirm the owner's next step.
#[test]
fn followers_that_restart_during_a_hidden_pause_vouch_for_no_clock() {
    let is_old = |seed: u64, restarted: &[u32]| {
        let cluster = &mut world_of(Setup { seed, checks_contract: false, ..Setup::new(9, 1) });
        let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(6, "key", &[]));
        cluster.warm(&reader, &target);
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        let until = cluster.now() + 1_500 * MS;
        cluster.set_drift(1, -999_999);
        cluster.pause_machine(1, 1_500 * MS);
        cluster.set_n(&target, 1);
        cluster.crash(3, Crash::Kill);
        restarted.iter().for_each(|node| cluster.crash(*node, Crash::Kill));
        restarted.iter().for_each(|node| cluster.start(*node));
        assert!(cluster.now() + SECOND < until);
        cluster.run_to(until);
        cluster.set_drift(1, 0);
        let read = event_op("read", json!({ "id": target, "opts": { "max_age_ms": 800 } }), None, None);
        let request = cluster.submit(0, Call::new(&*reader, read).timeout_ms(60_000));
        // Two that have restarted wait for it, once the owner has had its chance to answer with their help.
        cluster.run_for(2 * SECOND);
        cluster.start(3);
        let Ok(Reply::Result { result, .. }) = cluster.wait(request) else { panic!("the read failed") };
        result.to_json() == json!(0)
    };
    let old_reads = [&[2][..], &[2, 4]].map(|restarted| (0..5).filter(|seed| is_old(*seed, restarted)).count());
    assert_eq!(old_reads, [0, 0], "of 5 seeds: [one restarted, two]");
}

/// Clocks drift, so what the owner knew of node 2's has worn off by more than the pause.
#[test]
fn nor_does_one_that_has_long_been_silent() {
    let is_old = |seed: u64| {
        let cluster = &mut world_of(Setup { seed, checks_contract: false, ..Setup::new(9, 1) });
        let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(6, "key", &[]));
        cluster.warm(&reader, &target);
        let until = cluster.now() + 25 * SECOND;
        cluster.pause(2, 25 * SECOND);
        cluster.run_to(until - 1_500 * MS);
        cluster.warm(&reader, &target);
        cluster.run_to(until - 500 * MS);
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        cluster.set_drift(1, -999_999);
        cluster.pause_machine(1, 500 * MS);
        cluster.set_n(&target, 1);
        cluster.crash(3, Crash::Kill);
        assert!(cluster.now() + 400 * MS < until);
        cluster.run_to(until);
        cluster.set_drift(1, 0);
        let read = event_op("read", json!({ "id": target, "opts": { "max_age_ms": 300 } }), None, None);
        let request = cluster.submit(0, Call::new(&*reader, read).timeout_ms(60_000));
        let Ok(Reply::Result { result, .. }) = cluster.wait(request) else { panic!("the read failed") };
        result.to_json() == json!(0)
    };
    assert_eq!((0..5).filter(|seed| is_old(*seed)).count(), 0, "old reads, of 5");
}

/// Node 1 reads after a pause of 180 ms that the `frozen` machines hide, during which the `restarted` nodes are killed.
/// Node 3 stays down. It gives the old reads of five seeds, by events and by peeks.
fn old_reads_after_a_shared_pause(frozen: &[u32], restarted: &[u32]) -> [usize; 2] {
    let is_old = |seed: u64, reading: Reading| {
        let cluster = &mut world_of(Setup { seed, checks_contract: false, ..Setup::new(9, 1) });
        let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(6, "key", &[]));
        let client = client_on_machine_1(cluster, &reader, true);
        let shows_zero = |cluster: &mut Cluster| {
            let read = event_op("read", json!({ "id": target, "opts": { "max_age_ms": 150 } }), None, None);
            let request = match reading {
                Reading::Peek => cluster.peek(client, Peek::new(&*target, 150)),
                _ => cluster.submit(client, Call::new(&*reader, read)),
            };
            match cluster.wait(request) {
                Ok(Reply::Object(view)) => view.state.to_json()["n"] == json!(0),
                Ok(Reply::Result { result, .. }) => result.to_json() == json!(0),
                other => panic!("the read gave {other:?}"),
            }
        };
        for _ in 0..8 {
            cluster.run_for(100 * MS);
            assert!(shows_zero(cluster));
        }
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        let until = cluster.now() + 180 * MS;
        for machine in frozen {
            cluster.set_drift(*machine, -999_999);
            cluster.pause_machine(*machine, 180 * MS);
        }
        cluster.set_n(&target, 1);
        assert!(cluster.now() + 150 * MS < until);
        if frozen.len() > 1 {
            cluster.crash(3, Crash::Kill);
        }
        restarted.iter().for_each(|node| cluster.crash(*node, Crash::Kill));
        restarted.iter().for_each(|node| cluster.start(*node));
        cluster.run_to(until);
        frozen.iter().for_each(|machine| cluster.set_drift(*machine, 0));
        shows_zero(cluster)
    };
    [Reading::Event, Reading::Peek].map(|reading| (0..5).filter(|seed| is_old(*seed, reading)).count())
}

/// Node 4 alone can show the pause, which looks the same as a jump of its clock.
#[test]
fn nor_does_one_whose_clock_has_stood_still_too() {
    assert_eq!(old_reads_after_a_shared_pause(&[1], &[]), [0, 0]);
    assert_eq!(old_reads_after_a_shared_pause(&[1, 2], &[]), [0, 0], "too old, of 5 seeds: [events, peeks]");
}

/// No follower can show the pause.
#[test]
fn nor_does_such_a_one_together_with_one_that_has_restarted() {
    assert_eq!(old_reads_after_a_shared_pause(&[1, 2], &[4]), [0, 0], "too old, of 5 seeds: [events, peeks]");
}

#[test]
fn nor_do_two_whose_clocks_have_stood_still_too() {
    let old_reads = old_reads_after_a_shared_pause(&[1, 2, 4], &[]);
    known_bug(34, "too old", || assert_eq!(old_reads, [0, 0], "too old, of 5 seeds: [events, peeks]"));
}

/// The request is sent after the pause, and is on its way for as long as that lasted. So it seems to be on time.
#[test]
fn a_slow_request_hides_no_pause() {
    let pause = 100 * MS;
    let is_old = |seed: &u64| {
        let cluster = &mut world(*seed);
        let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(3, "key", &[]));
        let client = client_on_machine_1(cluster, &reader, false);
        let ask = |cluster: &mut Cluster, key: u64| {
            let event = event_op("read", json!({ "id": target, "opts": { "max_age_ms": 170 } }), None, None);
            cluster.submit(client, Call::new(&*reader, event).key(Key::Caller(key.to_string())))
        };
        for key in 1..=8 {
            cluster.run_for(100 * MS);
            let request = ask(cluster, key);
            cluster.wait(request).unwrap();
        }
        let changed_by = cluster.now() + 20 * MS;
        cluster.intercept(|packet| match (packet.from, packet.to) {
            (Address::Node(_), Address::Node(1)) => Fate::Stall,
            _ => Fate::Pass,
        });
        cluster.set_drift(1, -999_999);
        cluster.pause_machine(1, pause);
        let until = cluster.now() + pause;
        cluster.set_n(&target, 1);
        assert!(cluster.now() < changed_by);
        cluster.run_to(until);
        cluster.set_drift(1, 0);
        cluster.run_for(5 * MS);
        cluster.network.slow_one_way(Address::Client(client), Address::Node(1), pause);
        let request = ask(cluster, 0);
        cluster.run_for(pause + 5 * MS);
        cluster.network.heal();
        cluster.let_go();
        matches!(cluster.wait(request), Ok(Reply::Result { result, .. }) if result.to_json() == json!(0))
    };
    let old_reads = (0..10).filter(is_old).count();
    known_bug(34, "too old", || assert_eq!(old_reads, 0, "too old, of 10 seeds"));
}

#[test]
fn one_fast_clock_deposes_no_owner() {
    let cluster = &mut world_of(Setup { checks_contract: false, ..Setup::new(9, 1) });
    let door = cluster.object_on(1, "door", &[]);
    let before = reign_on_node_1(cluster, &door);
    cluster.set_drift(2, 100_000);
    for round in 0..100 {
        cluster.run_for(50 * MS);
        cluster.set_n(&door, round);
    }
    assert_eq!(reign_on_node_1(cluster, &door), before);
}

fn reign_on_node_1(cluster: &Cluster, id: &Name) -> u64 {
    let (shard, groups) = (cluster.map().shard_of(id).id, cluster.host(1).status().unwrap().groups);
    groups.iter().find(|group| group.shard == shard).unwrap().term
}

#[test]
fn followers_that_restart_or_pause_in_turn_depose_no_owner() {
    for (seed, down, gap) in [(0, 0, 150 * MS), (1, 100 * MS, 150 * MS), (2, SECOND, 300 * MS), (3, 3 * SECOND, SECOND)]
    {
        let cluster = &mut world_of(Setup { seed, ..Setup::new(9, 1) });
        let door = cluster.object_on(1, "door", &[]);
        let before = reign_on_node_1(cluster, &door);
        for (round, node) in [2, 3, 4].repeat(4).into_iter().enumerate() {
            if round % 4 == 3 {
                cluster.pause(node, down);
                cluster.run_for(down);
            } else {
                cluster.crash(node, Crash::Kill);
                cluster.run_for(down);
                cluster.start(node);
            }
            cluster.run_for(gap);
            cluster.set_n(&door, round as _);
        }
        assert_eq!(reign_on_node_1(cluster, &door), before, "seed {seed}");
    }
}

#[test]
fn a_peek_keeps_its_bound_after_a_hidden_pause() {
    assert_eq!([false, true].map(|is_gateway| reads_past_their_bound(Reading::Peek, is_gateway)), [[0, 0]; 2]);
}

#[test]
fn a_peek_keeps_its_bound_after_a_hidden_pause_that_passes_for_jitter() {
    let (bound_ms, pause) = (10, 15 * MS);
    let is_old = |seed: u64, is_hidden: bool| {
        let cluster = &mut world(seed);
        let client = cluster.add_client(Principal::operator(), false);
        cluster.run_for(SECOND);
        let ways = cluster.ways_of(client);
        // The client's home is on one of its ways.
        let (home, owner) = (ways[seed as usize % 2], (1..=5).find(|node| !ways.contains(node)).unwrap());
        let target = cluster.object_on(owner, "key", &[]);
        let shows_zero = |cluster: &mut Cluster| {
            let request = cluster.peek(client, Peek::new(&*target, bound_ms));
            matches!(cluster.wait(request), Ok(Reply::Object(view)) if view.state.to_json()["n"] == json!(0))
        };
        for _ in 0..40 {
            cluster.run_for(20 * MS);
            assert!(shows_zero(cluster));
        }
        cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
        let until = cluster.now() + pause;
        cluster.set_drift(home, if is_hidden { -999_999 } else { 0 });
        cluster.pause_machine(home, pause);
        cluster.set_n(&target, 1);
        assert!(cluster.now() + u64::from(bound_ms) * MS < until);
        cluster.run_to(until);
        cluster.set_drift(home, 0);
        shows_zero(cluster)
    };
    let [control, hidden] = [false, true].map(|is_hidden| (0..10).filter(|seed| is_old(*seed, is_hidden)).count());
    assert_eq!(control, 0);
    assert_eq!(hidden, 0, "too old");
}

#[test]
fn a_node_whose_hypervisor_reports_a_pause_trusts_no_replica_from_before_it() {
    let cluster = &mut world(1);
    let client = cluster.add_client(Principal::operator(), false);
    cluster.run_for(SECOND);
    let ways = cluster.ways_of(client);
    let target = cluster.object_on((1..=5).find(|node| !ways.contains(node)).unwrap(), "key", &[]);
    let shown = |cluster: &mut Cluster| {
        let request = cluster.peek(client, Peek::new(&*target, 5_000));
        let Ok(Reply::Object(view)) = cluster.wait(request) else { panic!("no view") };
        view.state.to_json()["n"].clone()
    };
    for _ in 0..40 {
        cluster.run_for(20 * MS);
        shown(cluster);
    }
    cluster.hold(|message| matches!(message, PeerMessage::Feed(_)));
    cluster.set_n(&target, 1);
    assert_eq!(shown(cluster), json!(0));
    (1..=5).for_each(|node| cluster.host_mut(node).node_mut().unwrap().note_hidden_pause());
    assert_eq!(shown(cluster), json!(1));
}

/// Node 1 shares its machine with the object's owner, so it takes that owner's lease for good when they wake.
#[test]
fn a_reign_that_begins_after_a_peek_does_not_vouch_for_its_replica() {
    let is_too_old = |seed: &u64| {
        let cluster = &mut world_of(Setup { seed: *seed, checks_contract: false, ..Setup::on_machines(10, 5, 1) });
        let target = cluster.object_on(6, "key", &[]);
        let client = client_on_machine_1(cluster, &target, false);
        // Only node 1 gets the client's peeks, and at last no fetch or stream from another machine.
        let keep_apart = |cluster: &mut Cluster, holds: fn(&PeerMessage) -> bool| {
            cluster.intercept(move |packet| match (packet.from, packet.to) {
                (Address::Client(from), to) if from == client && to != Address::Node(1) => Fate::Stall,
                (Address::Node(1 | 6), _) => Fate::Pass,
                (_, Address::Node(1 | 6)) if packet.peer_message().is_some_and(|it| holds(&it)) => Fate::Drop,
                _ => Fate::Pass,
            });
        };
        let peek =
            |cluster: &mut Cluster, ms| cluster.peek(client, Peek { timeout_ms: 6_000, ..Peek::new(&*target, ms) });
        keep_apart(cluster, |_| false);
        for _ in 0..8 {
            let request = peek(cluster, 100);
            cluster.wait(request).unwrap();
            cluster.run_for(50 * MS);
        }
        let until = cluster.now() + 800 * MS;
        cluster.set_drift(1, -999_999);
        cluster.pause_machine(1, 800 * MS);
        cluster.run_for(500 * MS);
        cluster.set_n(&target, 1);
        let written_at = cluster.now();
        cluster.run_to(until - 100 * MS);
        let request = peek(cluster, 5_000);
        keep_apart(cluster, |_| true);
        cluster.run_to(until);
        cluster.set_drift(1, 0);
        cluster.run_for(150 * MS);
        keep_apart(cluster, |it| matches!(it, PeerMessage::Fetched { .. } | PeerMessage::Feed(_)));
        let Ok(Reply::Object(view)) = cluster.wait(request) else { return false };
        view.state.to_json()["n"] == json!(0) && u64::from(view.age_ms) * MS < cluster.now() - written_at
    };
    assert_eq!(Vec::from_iter((0..10).filter(is_too_old)), [0u64; 0]);
}

/// Node 1 loses its shard in a pause, and so never learns that its clock stood still. Once it has the shard back, the target's
/// owner wakes from such a pause too, replaced and cut off from its followers. So the two clocks seem to have kept in step.
fn reads_too_old_in_a_later_reign(seed: u64, opts: &serde_json::Value) -> usize {
    let cluster = &mut world_of(Setup { seed, checks_contract: false, ..Setup::new(9, 1) });
    let (reader, target) = (cluster.object_on(1, "door", &[]), cluster.object_on(6, "key", &[]));
    cluster.warm(&reader, &target);
    let keep_news_from_node_1 = |cluster: &mut Cluster, hears_node_6: bool| {
        cluster.intercept(move |packet| match (packet.from, packet.to, packet.peer_message()) {
            (Address::Node(6), Address::Node(1), _) if !hears_node_6 => Fate::Drop,
            (_, Address::Node(1), Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. })) => Fate::Drop,
            _ => Fate::Pass,
        });
    };
    let stand_still = |cluster: &mut Cluster, node: u32, changed: &Name| {
        let until = cluster.now() + 900 * MS;
        cluster.set_drift(node, -999_999);
        cluster.pause_machine(node, 900 * MS);
        (node + 1..=node + 3).for_each(|follower| cut(cluster, Address::Node(node), Address::Node(follower)));
        cluster.run_for(450 * MS);
        cluster.set_n(changed, 1);
        assert!(cluster.now() + 250 * MS < until);
        cluster.run_to(until);
        cluster.set_drift(node, 0);
    };
    keep_news_from_node_1(cluster, false);
    let first_reign = reign_on_node_1(cluster, &reader);
    stand_still(cluster, 1, &reader);
    cluster.run_for(500 * MS);
    cluster.network.heal();
    assert!(cluster.poll_until(20 * SECOND, |cluster| {
        cluster.owner_of(&reader) == Some(1) && reign_on_node_1(cluster, &reader) > first_reign
    }));
    cluster.set_n(&reader, 2);
    stand_still(cluster, 6, &target);
    keep_news_from_node_1(cluster, true);
    let requests = Vec::from_iter((0..30).map(|_| {
        cluster.run_for(7 * MS);
        cluster.begin_event(&reader, "read", json!({ "id": target, "opts": opts }))
    }));
    cluster.run_for(100 * MS);
    cluster.network.heal();
    cluster.let_go();
    requests.into_iter().filter(|request| cluster.wait_for_result(*request).unwrap() == json!(0)).count()
}

#[test]
fn a_reign_trusts_no_tie_from_before_it() {
    let old_reads = |opts| (0..5).map(|seed| reads_too_old_in_a_later_reign(seed, &opts)).sum::<usize>();
    assert_eq!([json!({}), json!({ "fresh": true })].map(old_reads), [0, 0], "[bounded, fresh]");
}
