//! `lanternfall found`: only it begins a world, and it gives an old world its id while that serves.

use crate::folders::{assert_all_served, await_ready, fill, replace_disks, unnamed};
use lanternfall_log::{LateId, World};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{MAP_OBJECT, MS, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, node_info};
use lanternfall_world::FOUNDING_WAIT;
use serde_json::json;

fn world_of(cluster: &mut Cluster, node: NodeId) -> World {
    cluster.host_mut(node).node_mut().expect("the node is up").world()
}

#[track_caller]
fn the_one_world(cluster: &mut Cluster) -> World {
    let worlds = Vec::from_iter(cluster.nodes().into_iter().map(|node| world_of(cluster, node)));
    assert!(worlds.iter().all(|world| *world == worlds[0]), "{worlds:?}");
    worlds[0]
}

fn times_told(cluster: &Cluster, words: &str) -> usize {
    cluster.story.iter().filter(|(_, line)| line.contains(words)).count()
}

#[test]
fn blank_nodes_wait_for_the_command_and_name_it_ever_more_rarely() {
    let cluster = &mut Cluster::new(Setup::new(4, 1));
    cluster.run_for(200 * SECOND);
    assert!(the_one_world(cluster).is_blank());
    assert_eq!(times_told(cluster, "node 3 notes: no world"), 4);
    assert!(cluster.host(3).status().unwrap().why_unready.unwrap().contains("lanternfall found"));
    cluster.found(SECOND).unwrap();
    assert!(cluster.poll_until(2 * SECOND, Cluster::is_ready));
}

#[test]
fn missing_founders_are_named_and_their_return_founds_nothing_once_the_command_has_ended() {
    let cluster = &mut Cluster::new(Setup::on_machines(8, 4, 1));
    [1, 6].into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    assert_eq!(cluster.found(3 * SECOND), Err(vec![1, 6]));
    [1, 6].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(20 * SECOND);
    assert!(the_one_world(cluster).is_blank());

    // Its answer to the first command is too old to count.
    cluster.crash(7, Crash::Kill);
    assert_eq!(cluster.found(3 * SECOND), Err(vec![7]));
}

#[test]
fn commands_at_every_node_at_once_begin_one_world_or_give_one_id() {
    for seed in 0..6 {
        let setup = Setup { seed, ..Setup::on_machines(8, 4, 1) };
        for mut cluster in [Cluster::new(setup.clone()), unnamed(setup, &[])] {
            for _ in 0..500 {
                cluster.nodes().into_iter().for_each(|node| drop(cluster.ask_to_found(node, node.into())));
                cluster.run_for(2 * MS);
            }
            await_ready(&mut cluster);
            cluster.run_for(3 * SECOND);
            let world = the_one_world(&mut cluster);
            assert!(!world.is_blank() && !world.lacks_id());
            assert_eq!(times_told(&cluster, "another world"), 0);
        }
    }
}

#[test]
fn a_world_that_exists_is_left_alone_even_if_the_command_asks_a_blank_node() {
    let cluster = &mut Cluster::ready(Setup::new(5, 1));
    let ids = fill(cluster);
    cluster.run_for(2 * SECOND);
    let world = the_one_world(cluster);
    replace_disks(cluster, &[1]);
    cluster.found(SECOND).unwrap();
    await_ready(cluster);
    assert_eq!(the_one_world(cluster), world);
    assert_all_served(cluster, &ids);
}

#[test]
fn an_old_world_gets_its_id_only_with_every_node_and_serves_meanwhile() {
    let cluster = &mut unnamed(Setup::new(5, 1), &[]);
    let ids = fill(cluster);
    assert_eq!(times_told(cluster, "node 2 notes: no id"), 1);
    cluster.crash(4, Crash::PowerLoss);
    assert_eq!(cluster.found(3 * SECOND), Err(vec![4]));
    assert_all_served(cluster, &ids);

    // Four disks now have the proposal, and one has not.
    (1..=5).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    (1..=5).for_each(|node| cluster.start(node));
    await_ready(cluster);
    assert!(world_of(cluster, 1).lacks_id());
    cluster.found(5 * SECOND).unwrap();
    cluster.run_for(SECOND);
    let world = the_one_world(cluster);
    assert!(matches!(world.late_id, LateId::Settled(_)));

    // The id outlives the log's segment that first held it, and reaches a new disk.
    for at in 0..100 {
        cluster.create(&format!("large{at}"), None, json!({ "text": "x".repeat(10_000) }), &[]).unwrap();
    }
    (1..=5).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    replace_disks(cluster, &[2]);
    (1..=5).for_each(|node| cluster.start(node));
    assert_eq!(world_of(cluster, 1), world);
    await_ready(cluster);
    assert_eq!(the_one_world(cluster), world);
    assert_all_served(cluster, &ids);
    assert_eq!(times_told(cluster, "another world"), 0);
}

#[test]
fn a_frame_that_was_sent_before_the_id_and_is_read_after_it_is_no_strangers() {
    let cluster = &mut unnamed(Setup::new(4, 1), &[]);
    let mut old_frame = lanternfall_model::wire::encode(&lanternfall_world::PeerMessage::Hail);
    world_of(cluster, 2).append_tag(&mut old_frame);
    cluster.found(SECOND).unwrap();
    let delivery = lanternfall_grid::Delivery::Frame { from: 2, sent_after: 0, frame: &old_frame };
    cluster.host_mut(1).node_mut().unwrap().handle_delivery(delivery, |_| unreachable!()).unwrap();
    cluster.run_for(SECOND);
    assert_eq!(times_told(cluster, "another world"), 0);
}

#[test]
fn an_old_world_that_has_its_id_refuses_another_old_worlds_folder_by_name() {
    for has_stranger_an_id in [false, true] {
        let mut earlier = unnamed(Setup { seed: 1, ..Setup::new(4, 1) }, &[]);
        let cluster = &mut unnamed(Setup { seed: 2, ..Setup::new(4, 1) }, &[]);
        if has_stranger_an_id {
            earlier.found(SECOND).unwrap();
        }
        let ids = fill(cluster);
        cluster.found(SECOND).unwrap();
        cluster.run_for(10 * SECOND);
        cluster.crash(1, Crash::Kill);
        cluster.host_mut(1).take_folder_of(earlier.host(1));
        cluster.start(1);
        cluster.run_for(5 * SECOND);
        assert_eq!(times_told(cluster, "node 1 stops: this folder is from another world"), 1);
        assert_all_served(cluster, &ids);
    }
}

#[test]
fn another_old_worlds_folder_does_not_take_an_id_that_has_only_been_proposed() {
    let mut earlier = unnamed(Setup { seed: 1, ..Setup::new(4, 1) }, &[]);
    earlier.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(50))))).unwrap();
    earlier.run_for(3 * SECOND);
    let cluster = &mut unnamed(Setup { seed: 2, ..Setup::new(4, 1) }, &[]);
    cluster.crash(4, Crash::Kill);
    assert_eq!(cluster.found(2 * SECOND), Err(vec![4]));
    cluster.host_mut(4).take_folder_of(earlier.host(4));
    for _ in 0..2 {
        cluster.start(4);
        assert_eq!(world_of(cluster, 4).late_id, LateId::Missing);
        assert_eq!(cluster.found(3 * SECOND), Err(vec![4]));
        cluster.crash(4, Crash::Kill);
    }
}

#[test]
fn a_large_cluster_waits_quietly_and_is_founded_with_a_few_frames_for_each_node() {
    let setup = Setup::on_machines(200, 100, 1).in_cells(10);
    let cluster = &mut Cluster::new(Setup { founding_wait: FOUNDING_WAIT, checks_contract: false, ..setup });
    cluster.run_for(6 * SECOND);
    let received =
        |cluster: &Cluster| Vec::from_iter(cluster.nodes().iter().map(|it| cluster.host(*it).frames.received));
    let before = received(cluster);
    cluster.run_for(SECOND);
    let most = received(cluster).iter().zip(before).map(|(after, before)| after - before).max().unwrap();
    assert!(most < 100, "a waiting node got {most} frames in a second");
    let answers = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = answers.clone();
    cluster.observe(move |packet| {
        let messages = if packet.is_between_nodes() { packet.messages() } else { Vec::new() };
        let is_answer =
            |it: &&lanternfall_world::PeerMessage| matches!(it, lanternfall_world::PeerMessage::Present { .. });
        counted.set(counted.get() + messages.iter().filter(is_answer).count());
    });
    cluster.found(5 * SECOND).unwrap();
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
    assert!((199..2_000).contains(&answers.get()), "{} answers", answers.get());
}
