//! What nodes do not send: repeats to an owner that is only slow, probes in a failover, or more as the cluster grows.

use crate::world::{World, buy, world, world_of};
use lanternfall_grid::Class;
use lanternfall_model::{MS, NodeId, SECOND};
use lanternfall_sim::cluster::{Address, Crash, Fate, RequestId};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::json;
use std::{cell::Cell, rc::Rc};

/// Counts such messages from one node, from now on.
fn count(cluster: &mut Cluster, from: NodeId, is_counted: fn(&PeerMessage) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let shared = count.clone();
    cluster.observe(move |packet| {
        if packet.from == Address::Node(from) && packet.is_between_nodes() {
            shared.set(shared.get() + packet.messages().iter().filter(|message| is_counted(message)).count());
        }
    });
    count
}

/// Starts a read, a call and a purchase on node 5, which each need an object of node 1's.
fn ask_node_1(cluster: &mut Cluster, before: impl FnOnce(&mut Cluster)) -> [RequestId; 3] {
    let (far, stall) = (cluster.object_on(1, "far", &[("coins", 10)]), cluster.object_on(5, "stall", &[("apple", 1)]));
    let (reader, caller) = (cluster.object_on(5, "reader", &[]), cluster.object_on(5, "caller", &[]));
    before(cluster);
    [
        cluster.begin_event(&reader, "read", json!({ "id": far, "opts": { "fresh": true } })),
        cluster.begin_event(&caller, "call_add", json!(far)),
        cluster.begin(&stall, buy(&far, json!(null))),
    ]
}

fn is_request(message: &PeerMessage) -> bool {
    match message {
        PeerMessage::Letters(batch) => !batch.letters.is_empty(),
        _ => matches!(message, PeerMessage::Fetch(_) | PeerMessage::Prepare(_)),
    }
}

#[test]
fn a_slow_owner_is_sent_nothing_twice() {
    let (mut cluster, mut sent) = (world(), Rc::default());
    let requests = ask_node_1(&mut cluster, |cluster| {
        cluster.intercept(|packet| match packet.peer_message() {
            Some(message) if message.class() != Class::Log && packet.to == 1.into() => Fate::Stall,
            _ => Fate::Pass,
        });
        sent = count(cluster, 5, is_request);
    });
    cluster.run_for(1_500 * MS);
    assert_eq!(sent.get(), 3);
    cluster.let_go();
    requests.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
}

#[test]
fn what_a_reset_lost_is_sent_again_without_waiting_for_silence() {
    let mut cluster = world();
    cluster.network.reset_delay = 10 * MS;
    let requests = ask_node_1(&mut cluster, |cluster| {
        cluster.steer(|message| if is_request(message) { Fate::Drop } else { Fate::Pass });
    });
    cluster.run_for(20 * MS);
    assert!(requests.iter().all(|request| cluster.outcome(*request).is_none()));
    cluster.stop_intercepting();
    cluster.run_for(130 * MS);
    assert!(requests.iter().all(|request| matches!(cluster.outcome(*request), Some(Ok(_)))));
}

#[test]
fn a_failover_reaches_those_who_wait_without_a_probe() {
    let (mut cluster, mut probes) = (world(), Rc::default());
    let requests = ask_node_1(&mut cluster, |cluster| {
        cluster.crash(1, Crash::PowerLoss);
        probes = count(cluster, 5, |message| matches!(message, PeerMessage::Locate { .. }));
    });
    cluster.run_for(450 * MS);
    assert!(requests.iter().all(|request| matches!(cluster.outcome(*request), Some(Ok(_)))));
    assert_eq!(probes.get(), 0);
}

#[test]
fn a_node_that_misses_the_news_of_a_failover_finds_the_owner_by_itself() {
    let mut cluster = world();
    cluster.network.reset_delay = 60 * SECOND;
    let requests = ask_node_1(&mut cluster, |cluster| {
        cluster.crash(1, Crash::PowerLoss);
        cluster.steer(|message| if matches!(message, PeerMessage::TookOver { .. }) { Fate::Drop } else { Fate::Pass });
    });
    cluster.run_for(700 * MS);
    assert!(requests.iter().all(|request| matches!(cluster.outcome(*request), Some(Ok(_)))));
}

#[test]
fn an_idle_node_sends_no_more_in_a_larger_cluster() {
    let [small, large] = [8, 64].map(|nodes| {
        let mut cluster = world_of(Setup::on_machines(nodes, 8, 1));
        cluster.run_for(3 * SECOND);
        let before = cluster.total(|counters| counters.frames_sent);
        cluster.run_for(4 * SECOND);
        (cluster.total(|counters| counters.frames_sent) - before) / u64::from(nodes)
    });
    assert!(large <= small * 21 / 20, "{small} frames, and then {large}");
}

#[test]
fn fresh_reads_of_a_slow_owners_object_wait_for_one_anothers_fetches() {
    let mut cluster = world();
    let (target, reader) = (cluster.object_on(1, "target", &[]), cluster.object_on(5, "reader", &[]));
    cluster.steer(|message| if matches!(message, PeerMessage::Fetch(_)) { Fate::Stall } else { Fate::Pass });
    let fetches = count(&mut cluster, 5, |message| matches!(message, PeerMessage::Fetch(_)));
    let read = |_| {
        cluster.run_for(10 * MS);
        cluster.begin_event(&reader, "read", json!({ "id": target, "opts": { "fresh": true } }))
    };
    let reads: Vec<_> = (0..45).map(read).collect();
    cluster.set_n(&target, 1);
    cluster.let_go();
    reads.into_iter().for_each(|read| assert_eq!(cluster.wait_for_result(read), Ok(json!(1))));
    assert!(fetches.get() <= 12, "{} fetches", fetches.get());
}

#[test]
fn a_founding_announces_only_its_director() {
    let mut cluster = Cluster::new(Setup::new(12, 2));
    let announced = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = announced.clone();
    cluster.observe(move |packet| {
        if packet.is_between_nodes() {
            let news = packet.messages().into_iter().filter(|it| matches!(it, PeerMessage::TookOver { .. })).count();
            counted.update(|count| count + news);
        }
    });
    cluster.found(10 * SECOND).unwrap();
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
    assert_eq!(announced.get(), 11);
}
