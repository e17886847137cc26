//! What the grid does for those who only pass through a machine, and what it costs at rest.

use crate::world::{World, world_of};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{MS, Micros, Name, Packed, SECOND};
use lanternfall_sim::cluster::{Address, Crash, Fate};
use lanternfall_sim::scale::{self, Load};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::{Feed, PeerMessage};
use serde_json::json;
use std::{cell::Cell, rc::Rc};

#[test]
fn a_paused_machine_delays_no_one_who_only_passes_through_it() {
    // Machines 1 and 11 share no row, column or log. 3 and 9 are between them.
    let mut cluster = world_of(Setup::new(16, 1).in_cells(4));
    let (reader, target) = (cluster.object_on(1, "reader", &[]), cluster.object_on(11, "target", &[]));
    let bystanders = cluster.ways_of(0).into_iter().chain([3, 9]).filter(|machine| ![1, 11].contains(machine));
    for machine in bystanders.collect::<Vec<_>>() {
        cluster.read_n(&reader, &target, json!({ "fresh": true })).unwrap();
        cluster.run_for(5 * SECOND);
        cluster.pause_machine(machine, 3 * SECOND);
        for n in 0..30 {
            let began = cluster.now();
            cluster.set_n(&target, n);
            assert_eq!(cluster.read_n(&reader, &target, json!({ "fresh": true })), Ok(json!(n)));
            assert!(cluster.now() - began < 15 * MS, "machine {machine}: {} µs", cluster.now() - began);
            cluster.run_for(100 * MS);
        }
    }
    let forwarded = |machine| cluster.machine(machine).traffic().unwrap().0.bundles_forwarded;
    assert!(forwarded(3).min(forwarded(9)) > 60);
    assert_eq!(cluster.breach(), None);
}

#[test]
fn a_stalled_stream_grows_old_and_is_not_taken_for_fresh_when_it_arrives() {
    let mut cluster = world_of(Setup::new(8, 1));
    let (reader, target) = (cluster.object_on(5, "reader", &[]), cluster.object_on(1, "target", &[]));
    cluster.warm(&reader, &target);
    cluster.steer(|message| if matches!(message, PeerMessage::Feed(_)) { Fate::Stall } else { Fate::Pass });
    cluster.run_for(400 * MS);
    assert!(cluster.held().len() > 2);
    // Only what was sent before the write is let through.
    let watermarks = cluster.held().to_vec();
    cluster.set_n(&target, 1);
    cluster.run_for(400 * MS);
    watermarks.into_iter().for_each(|watermark| cluster.deliver(watermark));
    assert_eq!(cluster.read_n(&reader, &target, json!({})), Ok(json!(1)));
    assert_eq!(cluster.mishaps.frames_lost, 0);
}

#[test]
fn an_idle_nodes_traffic_does_not_grow_with_the_cluster() {
    let [small, large] = [9, 49].map(|machines: u32| {
        let (nodes, cell_size) = (2 * machines, machines.isqrt());
        let load = Load::Idle(0);
        scale::measure(scale::Settings {
            has_changes: false,
            nodes,
            machines,
            cell_size,
            rtt_ms: 0,
            seconds: 2,
            seed: 1,
            load,
        })
    });
    assert!(small.per_machine.packets.mean > 0);
    assert!(large.per_machine.packets.mean <= small.per_machine.packets.mean * 11 / 10, "{small:?} {large:?}");
    assert!(large.per_node.frames_received.mean <= small.per_node.frames_received.mean * 11 / 10);
}

#[test]
fn a_city_with_a_game_server_for_each_node_is_answered_rightly() {
    let (nodes, machines, cell_size, load) = (32, 16, 4, Load::City(20));
    let settings =
        scale::Settings { has_changes: false, nodes, machines, cell_size, rtt_ms: 0, seconds: 1, seed: 1, load };
    let figures = scale::measure(settings);
    assert_eq!((figures.answered_per_s, figures.errors, figures.wrong), (32 * 20, 0, 0));
    assert!(figures.replicas_per_node >= 10, "{figures:?}");
}

/// Writes 4 KB to each object every 4 ms. Returns the longest wait. No request may fail.
fn write_for(cluster: &mut Cluster, ids: &[Name], span: Micros) -> Micros {
    let mut requests = Vec::new();
    for _ in 0..span / (4 * MS) {
        let set = Packed::from_json(&json!({ "trail": format!("{:08}", cluster.now()).repeat(500) }));
        let write = Op::Write(Write { set, ..Write::default() });
        requests.extend(ids.iter().map(|id| cluster.begin(id, write.clone())));
        cluster.run_for(4 * MS);
    }
    let waits = requests.into_iter().map(|request| {
        cluster.wait(request).unwrap();
        cluster.requests[request].answered_at - cluster.requests[request].sent_at
    });
    waits.max().unwrap()
}

#[test]
fn a_machine_that_returns_catches_up_without_slowing_the_owners_that_it_follows() {
    let cut = |cluster: &mut Cluster| {
        for other in (1..=5).filter(|other| *other != 4).map(Address::Machine) {
            cluster.network.cut_one_way(other, Address::Machine(4));
            cluster.network.cut_one_way(Address::Machine(4), other);
        }
    };
    let faults: [&dyn Fn(&mut Cluster); 3] =
        [&|it| it.pause_machine(4, 60 * SECOND), &cut, &|it| it.crash_machine(4, Crash::PowerLoss)];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut cluster = world_of(Setup { snapshot_after_bytes: 32 << 20, ..Setup::new(5, 1) });
        let ids = [1, 2, 3].map(|node| cluster.object_on(node, "desk", &[]));
        (1..=5).for_each(|machine| cluster.machine_mut(machine).processor.slowness = 1);
        let usual = write_for(&mut cluster, &ids, SECOND);
        fault(&mut cluster);
        write_for(&mut cluster, &ids, 3 * SECOND);

        cluster.network.heal();
        cluster.resume_switch(4);
        cluster.resume(4);
        cluster.start(4);
        let longest = write_for(&mut cluster, &ids, 3 * SECOND);
        assert!(longest <= 2 * usual, "fault {number}: {longest} µs, where {usual} is usual");
        assert!(cluster.is_ready(), "fault {number}: it has not caught up");
        assert_eq!(cluster.breach(), None);
    }
}

#[test]
fn first_views_leave_as_their_subscriber_reads_them_and_a_slow_one_holds_up_no_other() {
    let mut cluster = world_of(Setup::new(5, 1));
    let ids = Vec::from_iter((0..40).map(|n| cluster.id_on(1, &format!("mural{n}-"))));
    ids.iter()
        .for_each(|id| _ = cluster.create(id, None, json!({ "n": 0, "paint": "x".repeat(50_000) }), &[]).unwrap());
    let readers = [2, 3].map(|node| cluster.object_on(node, "reader", &[]));
    let firsts = Rc::new([Cell::new(0), Cell::new(0)]);
    let counted = firsts.clone();
    cluster.intercept(move |packet| {
        match (packet.peer_message(), packet.from, packet.to) {
            (Some(PeerMessage::Credit { .. }), Address::Node(2), _) => return Fate::Stall,
            (Some(PeerMessage::Feed(Feed::First { view, .. })), _, Address::Node(to))
                if view.id.starts_with("mural") =>
            {
                counted[to as usize - 2].update(|count| count + 1)
            }
            _ => {}
        }
        Fate::Pass
    });
    // The second read subscribes. The murals then change, so that what the readers hold will not do.
    for reader in &readers {
        ids.iter().for_each(|id| _ = cluster.read_n(reader, id, json!({})).unwrap());
    }
    let repaint = Write { set: Packed::from_json(&json!({ "n": 1, "paint": "y".repeat(50_000) })), ..Write::default() };
    ids.iter().for_each(|id| _ = cluster.call(id, Op::Write(repaint.clone())).unwrap());
    for reader in &readers {
        ids.iter().for_each(|id| _ = cluster.begin_event(reader, "read", json!({ "id": id, "opts": {} })));
    }
    cluster.run_for(200 * MS);
    assert!((1..=8).contains(&firsts[0].get()) && firsts[1].get() == 40, "{firsts:?}");
    cluster.let_go();
    assert!(cluster.host(1).status().unwrap().counters.updates_sent >= 80);
    ids.iter().for_each(|id| assert_eq!(cluster.read_n(&readers[0], id, json!({})), Ok(json!(1))));
}

#[test]
fn a_client_leaves_a_machine_that_is_short_of_cpu() {
    let mut cluster = world_of(Setup::new(8, 1));
    let slow = cluster.ways_of(0)[0];
    let elsewhere = (1..=8).find(|node| !cluster.ways_of(0).contains(node)).unwrap();
    let ids = [cluster.object_on(elsewhere, "desk", &[])];
    cluster.machine_mut(slow).processor.slowness = 80;
    let longest = write_for(&mut cluster, &ids, 3 * SECOND);
    assert!(!cluster.ways_of(0).contains(&slow));
    assert!(longest < 10 * MS, "{longest}");
}
