//! Cold reads take two round trips, since their owners are confirmed beside them. No hidden pause may slip through for that.

use crate::world::{World, world_of};
use lanternfall_model::{MS, Micros, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{Address, Fate, RequestId};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;

const READER: &str = "return {
    loop = function(_, event)
        local seen = {}
        for at, id in event.args.ids do seen[at] = world.read(id).state.n end
        return seen
    end,
    fresh = function(_, event)
        for _, id in event.args.ids do world.read(id, { fresh = true }) end
    end,
    together = function(_, event)
        local seen = {}
        for at, view in world.read_all(event.args.ids) do seen[at] = view.state.n end
        return seen
    end,
}";
const WAYS: [&str; 2] = ["loop", "together"];

/// The reader is on node 1, whose followers are nodes 2 to 4.
fn with_reader(seed: u64) -> (Cluster, Name) {
    with_reader_in(Setup { seed, ..Setup::new(9, 1) })
}

fn with_reader_in(setup: Setup) -> (Cluster, Name) {
    // The check of stamps would end a run with a hidden pause before the wrong answer does.
    let mut cluster = world_of(Setup { checks_contract: false, ..setup });
    cluster.deploy("reader", READER).unwrap();
    let reader = cluster.id_on(1, "reader");
    cluster.create(&reader, Some("reader"), json!({ "n": 0 }), &[]).unwrap();
    cluster.event(&reader, "loop", json!({ "ids": [] })).unwrap();
    (cluster, reader)
}

fn read(cluster: &mut Cluster, reader: &Name, way: &str, ids: &[Name]) -> RequestId {
    cluster.begin_event(reader, way, json!({ "ids": ids }))
}

/// Returns when the pause ends. The node then hears nothing of its followers.
fn freeze(cluster: &mut Cluster, node: NodeId, span: Micros, meanwhile: impl FnOnce(&mut Cluster)) {
    let until = cluster.now() + span;
    cluster.set_drift(node, -999_999);
    cluster.pause_machine(node, span);
    (node + 1..=node + 3)
        .for_each(|follower| cluster.network.cut_one_way(Address::Node(follower), Address::Node(node)));
    meanwhile(cluster);
    assert!(cluster.now() < until);
    cluster.run_to(until);
    cluster.set_drift(node, 0);
}

fn time_ten_reads(way: &str, are_polls_lost: bool, clocks_count_pauses: bool) -> Micros {
    let (mut cluster, reader) = with_reader_in(Setup { seed: 1, clocks_count_pauses, ..Setup::new(9, 1) });
    let ids = Vec::from_iter((0..10).map(|at| cluster.object_on(2 + at % 8, &format!("far{at}"), &[])));
    (cluster.network.delay, cluster.network.client_delay, cluster.network.jitter) = (20 * MS, 0, 0);
    cluster.run_for(20 * SECOND);
    if are_polls_lost {
        cluster.hold(|message| matches!(message, PeerMessage::Polled { .. }));
    }
    let mut time = |ids: &[Name]| {
        let (began, request) = (cluster.now(), read(&mut cluster, &reader, way, ids));
        assert_eq!(cluster.wait_for_result(request), Ok(json!(vec![0; ids.len()])));
        cluster.now() - began
    };
    // Reading itself takes the client's way and one round trip, for the confirmation, unless the lease does for that.
    let clients_way = time(std::slice::from_ref(&reader)) - if clocks_count_pauses { 0 } else { 40 * MS };
    time(if are_polls_lost { &ids[4..5] } else { &ids }) - clients_way
}

#[test]
fn ten_cold_reads_take_two_round_trips() {
    let times = WAYS.map(|way| time_ten_reads(way, false, false));
    assert!(times.iter().all(|time| (75 * MS..90 * MS).contains(time)), "{times:?}");
}

#[test]
fn they_take_one_if_clocks_count_pauses() {
    let times = WAYS.map(|way| time_ten_reads(way, false, true));
    assert!(times.iter().all(|time| (38 * MS..48 * MS).contains(time)), "{times:?}");
}

#[test]
fn an_owner_that_trusts_its_clock_answers_nothing_from_before_a_pause() {
    for pause in [150 * MS, 400 * MS, 900 * MS] {
        let (cluster, reader) = &mut with_reader_in(Setup { clocks_count_pauses: true, ..Setup::new(9, 1) });
        let far = cluster.object_on(5, "far", &[]);
        cluster.run_for(10 * SECOND);
        cluster.intercept(|packet| match packet.peer_message() {
            Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. }) if packet.to == 1.into() => Fate::Drop,
            Some(PeerMessage::Log(_)) if packet.to == 5.into() => Fate::Drop,
            _ => Fate::Pass,
        });
        cluster.pause(5, pause);
        cluster.set_n(&far, 1);
        let request = read(cluster, reader, "loop", &[far]);
        cluster.run_for(600 * MS);
        cluster.stop_intercepting();
        assert_eq!(cluster.wait_for_result(request), Ok(json!([1])));
    }
}

#[test]
fn a_reader_that_hears_no_follower_waits_for_the_owner_to_hear_them() {
    let time = time_ten_reads("loop", true, false);
    assert!((115 * MS..130 * MS).contains(&time), "{time}");
}

#[test]
fn a_deposed_owners_provisional_answer_is_not_believed() {
    for seed in 0..5 {
        let (cluster, reader) = &mut with_reader(seed);
        let far = cluster.object_on(5, "far", &[]);
        cluster.run_for(10 * SECOND);
        cluster.intercept(|packet| match packet.peer_message() {
            Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. }) if packet.to == 1.into() => Fate::Drop,
            Some(PeerMessage::Fetched { electorate: Some(_), .. }) => Fate::PassAndHold,
            _ => Fate::Pass,
        });
        freeze(cluster, 5, 900 * MS, |cluster| {
            cluster.run_for(450 * MS);
            cluster.set_n(&far, 1);
        });
        let request = read(cluster, reader, "loop", &[far]);
        cluster.run_for(100 * MS);
        assert!(!cluster.held().is_empty(), "the deposed owner was to answer");
        cluster.stop_intercepting();
        assert_ne!(cluster.wait_for_result(request), Ok(json!([0])), "seed {seed}");
    }
}

/// Node 5 owns two shards, and node 1 has read an object of the first a second ago. Returns the reader, and an object of the second.
fn tied_to_node(seed: u64) -> (Cluster, Name, Name) {
    let mut cluster = world_of(Setup { seed, checks_contract: false, ..Setup::new(9, 2) });
    cluster.deploy("reader", READER).unwrap();
    let reader = cluster.id_on(1, "reader");
    cluster.create(&reader, Some("reader"), json!({}), &[]).unwrap();
    let shards = Vec::from_iter(cluster.map().shards.iter().filter(|it| it.members[0] == 5).map(|it| it.id));
    let [first, second] = [0, 1].map(|at| cluster.id_in(shards[at], "far"));
    [&first, &second].into_iter().for_each(|id| _ = cluster.create(id, None, json!({ "n": 0 }), &[]).unwrap());
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.event(&reader, "loop", json!({ "ids": [first] })), Ok(json!([0])));
    cluster.run_for(SECOND);
    (cluster, reader, second)
}

#[test]
fn a_cold_read_from_a_quiet_shard_of_a_known_node_takes_two_messages() {
    let (cluster, reader, far) = &mut tied_to_node(1);
    let sent = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let noted = sent.clone();
    cluster.steer(move |message| {
        match message {
            PeerMessage::Fetch(_) => noted.borrow_mut().push("fetch"),
            PeerMessage::Fetched { electorate: None, .. } => noted.borrow_mut().push("answer"),
            PeerMessage::Fetched { .. } | PeerMessage::Poll { .. } => noted.borrow_mut().push("poll"),
            PeerMessage::WantReading { is_beacon: false, .. } => noted.borrow_mut().push("tie"),
            _ => {}
        }
        Fate::Pass
    });
    assert_eq!(cluster.event(reader, "loop", json!({ "ids": [far] })), Ok(json!([0])));
    assert_eq!(*sent.borrow(), ["fetch", "answer"]);
}

#[test]
fn a_cold_read_from_a_quiet_shard_of_an_unknown_node_asks_for_no_tie() {
    let (cluster, reader) = &mut with_reader(1);
    let far = cluster.object_on(6, "far", &[]);
    cluster.run_for(10 * SECOND);
    cluster.hold(|message| matches!(message, PeerMessage::WantReading { is_beacon: false, .. }));
    assert_eq!(cluster.event(reader, "loop", json!({ "ids": [far] })), Ok(json!([0])));
    assert!(cluster.held().is_empty());
}

#[test]
fn a_cold_read_from_nearby_adds_at_most_four_messages_to_an_idle_cluster() {
    let (cluster, reader, far) = &mut tied_to_node(1);
    let sent = std::rc::Rc::new(std::cell::Cell::new(0));
    let noted = sent.clone();
    cluster.observe(move |packet| {
        let is_readers = packet.is_between_nodes() && [packet.from, packet.to].contains(&1.into());
        noted.set(noted.get() + if is_readers { packet.messages::<PeerMessage>().len() } else { 0 });
    });
    // Heartbeats fall into some of the tries.
    let mut fewest_for = |ids: &[Name]| {
        let tries = (0..8).map(|_| {
            cluster.run_for(1_130 * MS);
            cluster.set_n(far, 0);
            sent.set(0);
            cluster.event(reader, "fresh", json!({ "ids": ids })).unwrap();
            sent.get()
        });
        tries.min().unwrap()
    };
    let (with_read, without) = (fewest_for(std::slice::from_ref(far)), fewest_for(&[]));
    assert!((without + 2..=without + 4).contains(&with_read), "{with_read} against {without}");
}

#[test]
fn a_nodes_tie_does_not_vouch_for_a_lease_that_a_hidden_pause_has_outlasted() {
    for seed in 0..5 {
        let (cluster, reader, far) = &mut tied_to_node(seed);
        cluster.intercept(|packet| match packet.peer_message() {
            Some(PeerMessage::TookOver { .. } | PeerMessage::Owner { .. }) if packet.to == 1.into() => Fate::Drop,
            Some(PeerMessage::Log(_)) if packet.to == 5.into() => Fate::Drop,
            _ => Fate::Pass,
        });
        freeze(cluster, 5, 900 * MS, |cluster| {
            cluster.run_for(450 * MS);
            cluster.set_n(far, 1);
        });
        let request = read(cluster, reader, "loop", std::slice::from_ref(far));
        cluster.run_for(100 * MS);
        cluster.stop_intercepting();
        assert_ne!(cluster.wait_for_result(request), Ok(json!([0])), "seed {seed}");
    }
}

#[test]
fn no_answer_shows_one_object_from_after_its_readers_hidden_pause_and_another_from_before() {
    for (seed, way) in (0..6).zip(WAYS.into_iter().cycle()) {
        let (cluster, reader) = &mut with_reader(seed);
        let ids = [cluster.object_on(6, "late", &[]), cluster.object_on(5, "early", &[])];
        cluster.steer(|message| match message {
            PeerMessage::Fetch(fetch) if fetch.id.contains("late") => Fate::Hold,
            // A tie would show the pause by itself.
            PeerMessage::WantReading { .. } => Fate::Drop,
            _ => Fate::Pass,
        });
        let request = read(cluster, reader, way, &ids);
        cluster.run_for(20 * MS);
        let fetches = cluster.take_held();
        cluster.stop_intercepting();
        freeze(cluster, 1, 280 * MS, |cluster| {
            cluster.set_n(&ids[1], 1);
            cluster.run_for(260 * MS);
            cluster.set_n(&ids[0], 1);
        });
        fetches.into_iter().for_each(|fetch| cluster.deliver(fetch));
        assert_ne!(cluster.wait_for_result(request), Ok(json!([1, 0])), "seed {seed}, {way}");
    }
}

/// The grid dates a frame that it sends again by what it knows of the clocks by then, which is after the pause.
#[test]
fn a_fetch_that_is_sent_again_after_a_hidden_pause_does_not_mix_old_and_new() {
    for seed in 24..28 {
        let (way, late) = (WAYS[seed as usize % 2], [6, 7][seed as usize / 2 % 2]);
        let (cluster, reader) = &mut with_reader(seed);
        let ids = [cluster.object_on(late, "late", &[]), cluster.object_on(5, "early", &[])];
        let (other, near) = (cluster.id_on(late, "other"), cluster.object_on(1, "near", &[]));
        cluster.create(&other, Some("reader"), json!({}), &[]).unwrap();
        cluster.event(&other, "loop", json!({ "ids": [] })).unwrap();
        cluster.network.cut_one_way(Address::Machine(1), Address::Machine(late));
        // A tie would show the pause by itself.
        cluster.steer(|it| if matches!(it, PeerMessage::WantReading { .. }) { Fate::Drop } else { Fate::Pass });
        let request = read(cluster, reader, way, &ids);
        cluster.run_for(20 * MS);
        freeze(cluster, 1, 280 * MS, |cluster| {
            cluster.set_n(&ids[1], 1);
            cluster.run_for(255 * MS);
            cluster.set_n(&ids[0], 1);
            // Ordinary traffic gives the reader's machine a stamp from the end of the pause to echo.
            read(cluster, &other, "loop", &[near]);
        });
        assert_eq!(cluster.wait_for_result(request), Ok(json!([1, 1])), "seed {seed}, {way}");
    }
}
