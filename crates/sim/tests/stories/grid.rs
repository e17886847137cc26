//! What the grid does for those who only pass through a machine, and what it costs at rest.

use crate::world::{World, world_of};
use lanternfall_model::{MS, SECOND};
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::Fate;
use lanternfall_sim::scale::{self, Load};
use lanternfall_world::PeerMessage;
use serde_json::json;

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
        let (nodes, cell_size, grid) = (2 * machines, machines.isqrt(), Default::default());
        let load = Load::Idle(0);
        scale::measure(scale::Settings {
            has_changes: false,
            nodes,
            machines,
            cell_size,
            grid,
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
