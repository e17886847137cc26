//! A busy machine's beat: what it bounds, and that no node can hold it.

use crate::world::{World, world_of};
use lanternfall_grid::Cores;
use lanternfall_model::protocol::{Op, ToNode};
use lanternfall_model::{MS, Micros, Name, NodeId, SECOND};
use lanternfall_sim::cluster::Address;
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// Nodes 1 and 6 share machine 1.
fn busy_world(cores: Cores) -> (Cluster, Vec<Name>) {
    let mut cluster = world_of(Setup { cores, snapshot_after_bytes: 8 << 20, ..Setup::on_machines(10, 5, 1) });
    let desks = (1..=10).map(|node| cluster.object_on(node, "desk", &[])).collect();
    (cluster, desks)
}

/// Changes each desk `count` times in one millisecond.
fn load(cluster: &mut Cluster, desks: &[Name], count: usize) {
    desks.iter().for_each(|desk| (0..count).for_each(|_| _ = cluster.begin_event(desk, "add", json!(null))));
    cluster.run_for(MS);
}

/// Keeps that up, and reads `watched`. Returns the mean time of a read.
fn work(cluster: &mut Cluster, desks: &[Name], count: usize, span: Micros, watched: &str) -> Micros {
    let mut reads = Vec::new();
    for _ in 0..span / MS {
        reads.push(cluster.begin(watched, Op::Get { items: false }));
        load(cluster, desks, count);
    }
    let answered = reads.iter().map(|read| &cluster.requests[*read]).filter(|read| read.answered_at < Micros::MAX);
    let times = Vec::from_iter(answered.map(|read| read.answered_at - read.sent_at));
    assert!(times.len() > reads.len() / 2);
    times.iter().sum::<Micros>() / times.len() as Micros
}

/// Machine 1's beats and packets in half a second of a load that it has got used to.
fn beats_and_packets(cluster: &mut Cluster, desks: &[Name], count: usize) -> [u64; 2] {
    let counted = |cluster: &Cluster| cluster.machine(1).traffic().unwrap().0;
    work(cluster, desks, count, 200 * MS, &desks[0]);
    let before = counted(cluster);
    work(cluster, desks, count, SECOND / 2, &desks[0]);
    [counted(cluster).beats - before.beats, counted(cluster).packets_sent - before.packets_sent]
}

fn assert_lone_change_meets_no_beat(cluster: &mut Cluster, desk: &str) {
    cluster.run_for(200 * MS);
    let (asked, before) = (cluster.now(), beats(cluster, 5));
    cluster.event(desk, "add", json!(null)).unwrap();
    assert_eq!(beats(cluster, 5), before);
    assert!(cluster.now() - asked < 3 * MS, "{} µs", cluster.now() - asked);
}

#[test]
fn a_busy_machine_sends_one_packet_a_link_in_each_beat_and_an_idle_one_does_not_wait() {
    let (mut cluster, desks) = busy_world(Cores::default());
    assert_lone_change_meets_no_beat(&mut cluster, &desks[0]);

    for count in [2, 6] {
        let [beats, packets] = beats_and_packets(&mut cluster, &desks, count);
        let links = cluster.machine(1).traffic().unwrap().1 as u64;
        assert!((160..=340).contains(&beats) && packets <= beats * links, "{beats} beats, {packets} packets");
    }
    assert_lone_change_meets_no_beat(&mut cluster, &desks[0]);
}

fn beats(cluster: &Cluster, machines: NodeId) -> u64 {
    (1..=machines).map(|it| cluster.machine(it).traffic().unwrap().0.beats).sum()
}

fn beats_under_a_light_crowd(seed: u64) -> u64 {
    let mut cluster = world_of(Setup { seed, ..Setup::on_machines(8, 4, 1) });
    let desks = Vec::from_iter((1..=8).map(|node| cluster.object_on(node, "desk", &[])));
    cluster.run_for(200 * MS);
    let (before, mut random) = (beats(&cluster, 4), fastrand::Rng::with_seed(1));
    let mut open = std::collections::VecDeque::new();
    let collect = |cluster: &mut Cluster, (asked, request): (u64, _)| {
        cluster.wait(request).unwrap();
        assert!(cluster.now() - asked < 50 * MS, "{} µs", cluster.now() - asked);
    };
    for desk in desks.iter().cycle().take(3_000) {
        cluster.run_for(random.u64(..2 * MS));
        open.push_back((cluster.now(), cluster.begin_event(desk, "add", json!(null))));
        while let Some(oldest) = open.pop_front_if(|(asked, _)| cluster.now() - *asked > 40 * MS) {
            collect(&mut cluster, oldest);
        }
    }
    open.into_iter().for_each(|it| collect(&mut cluster, it));
    beats(&cluster, 4) - before
}

#[test]
fn a_light_crowd_seldom_meets_a_beat() {
    let beats = Vec::from_iter((0..12).map(beats_under_a_light_crowd));
    // Chance bursts begin 80 on average. Machines that beat throughout would have 4,000.
    assert!(beats.iter().all(|it| *it < 130) && beats.iter().sum::<u64>() < 12 * 90, "{beats:?}");
}

#[test]
fn a_caller_that_waits_for_each_answer_meets_no_beat() {
    let (mut cluster, desks) = busy_world(Cores::default());
    cluster.run_for(200 * MS);
    let before = beats(&cluster, 5);
    (0..1_000).for_each(|_| drop(cluster.event(&desks[0], "add", json!(null)).unwrap()));
    assert_eq!(beats(&cluster, 5), before);
}

#[test]
fn a_machine_with_one_full_core_beats_more_slowly() {
    let (mut cluster, desks) = busy_world(Cores { count: 1, idle_percent: 0 });
    let [beats, _] = beats_and_packets(&mut cluster, &desks, 2);
    assert!((25..=50).contains(&beats), "{beats}");
}

#[test]
fn neither_a_paused_node_nor_a_slow_disk_holds_the_beat_of_its_neighbour() {
    let faults: [fn(&mut Cluster); 2] = [|it| it.pause(6, 10 * SECOND), |it| it.host_mut(6).disk_slowness = 20 * MS];
    for (number, fault) in faults.into_iter().enumerate() {
        let (mut cluster, desks) = busy_world(Cores::default());
        let watched = cluster.object_on(1, "sign", &[]);
        let wait_in_a_beat = |cluster: &mut Cluster| {
            work(cluster, &desks, 2, 50 * MS, &watched);
            let before = cluster.machine(1).traffic().unwrap().0;
            let read_time = work(cluster, &desks, 2, 200 * MS, &watched);
            let after = cluster.machine(1).traffic().unwrap().0;
            ((after.beat_wait_us - before.beat_wait_us) / (after.beats - before.beats), read_time)
        };
        let usual = wait_in_a_beat(&mut cluster);
        fault(&mut cluster);
        let faulty = wait_in_a_beat(&mut cluster);
        assert!(faulty.0 <= usual.0 + 50 && faulty.1 <= usual.1 + 2 * MS, "fault {number}: {usual:?} {faulty:?}");
    }
}

#[test]
fn a_switch_that_wakes_after_its_next_beat_is_due_still_sends() {
    let (mut cluster, desks) = busy_world(Cores::default());
    work(&mut cluster, &desks, 2, 50 * MS, &desks[0]);
    let packets = |cluster: &Cluster| cluster.machine(1).traffic().unwrap().0.packets_sent;
    // After the first, each step finds one beat unsent and the next due.
    for round in 0..10 {
        let before = packets(&cluster);
        cluster.pause_switch(1, SECOND);
        desks.iter().for_each(|desk| (0..20).for_each(|_| _ = cluster.begin_event(desk, "add", json!(null))));
        cluster.run_for(4 * MS);
        cluster.resume_switch(1);
        cluster.run_for(1);
        assert!(round < 2 || packets(&cluster) > before, "round {round}");
    }
}

#[test]
fn a_client_waits_longer_for_an_owner_where_beats_are_long() {
    let first_probe = |cores| {
        let mut cluster = world_of(Setup { cores, ..Setup::on_machines(32, 8, 1) });
        let desks = Vec::from_iter((2..=32).map(|node| cluster.object_on(node, "desk", &[])));
        let silent = cluster.object_on(1, "desk", &[]);
        let shard = cluster.map().shard_of(&silent).id;
        work(&mut cluster, &desks, 1, 600 * MS, &desks[0]);
        let has_probed = Rc::new(Cell::new(false));
        let noted = has_probed.clone();
        let is_probe = move |message: &ToNode| matches!(message, ToNode::Locate { shard: asked } if *asked == shard);
        cluster.observe(move |packet| {
            let is_to_follower = matches!((packet.from, packet.to), (Address::Client(_), Address::Node(2..)));
            noted.update(|it| it || (is_to_follower && packet.messages().iter().any(is_probe)));
        });
        cluster.pause(1, SECOND);
        let asked = cluster.now();
        cluster.begin_event(&silent, "add", json!(null));
        while !has_probed.get() && cluster.now() < asked + SECOND {
            load(&mut cluster, &desks, 1);
        }
        (cluster.now() - asked) / MS
    };
    let [usual, slow] = [Cores::default(), Cores { count: 1, idle_percent: 0 }].map(first_probe);
    assert!((100..110).contains(&usual) && (300..420).contains(&slow), "{usual} and {slow} ms");
}
