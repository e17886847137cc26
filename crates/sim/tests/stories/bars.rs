//! What drains and bars make of copies that they cannot see.

use crate::lost::{assert_served, black_out, drain, filled};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{Code, MAP_OBJECT, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, node_info};
use lanternfall_world::Inquest;

fn lose(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    cluster.run_for(4 * SECOND);
}

fn order(cluster: &mut Cluster, order: Admin) -> NodeId {
    let Reply::Administered { node, .. } = cluster.call(MAP_OBJECT, Op::Admin(Box::new(order))).unwrap() else {
        panic!("another reply")
    };
    node
}

#[track_caller]
fn assert_is_last_hope(cluster: &mut Cluster, nodes: &[NodeId]) {
    assert!(cluster.declare_all_lost(nodes).unwrap_err().message.contains("could never be rebuilt"));
}

#[test]
fn a_refused_word_for_several_nodes_bars_none() {
    let (mut cluster, ids) = filled(Setup::new(8, 1));
    lose(&mut cluster, &[4, 5, 6]);
    assert_is_last_hope(&mut cluster, &[4, 5, 6]);
    [4, 5].into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(2 * SECOND);
    cluster.declare_lost(6).unwrap();
    assert_served(&mut cluster, &ids, 10);
}

#[test]
fn an_emptied_disk_counts_among_a_shards_lost_copies() {
    let (mut cluster, ids) = filled(Setup::new(8, 1));
    lose(&mut cluster, &[4, 5, 6]);
    cluster.host_mut(4).empty_folder();
    cluster.start(4);
    cluster.run_for(SECOND);
    cluster.declare_lost(5).unwrap();
    assert_is_last_hope(&mut cluster, &[6]);
    cluster.start(6);
    assert_served(&mut cluster, &ids, 25);
}

#[test]
fn a_shard_of_which_no_member_answers_keeps_two_copies() {
    let (mut cluster, ids) = filled(Setup::new(10, 1));
    lose(&mut cluster, &[2, 3, 4, 5]);
    cluster.declare_all_lost(&[2, 3]).unwrap();
    assert_is_last_hope(&mut cluster, &[5]);
    (2..=5).for_each(|node| cluster.start(node));
    assert_served(&mut cluster, &ids, 25);
}

#[test]
fn a_word_that_is_under_way_at_other_nodes_counts_until_it_lapses() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    lose(&mut cluster, &[4, 5, 6]);
    cluster.host_mut(8).node_mut().unwrap().claim_lost(77, vec![4, 5]);
    assert_eq!(cluster.declare_lost(6).unwrap_err().code, Code::Refused);
    cluster.run_for(21 * SECOND);
    cluster.declare_lost(6).unwrap();
}

#[test]
fn a_bar_that_only_an_absent_node_has_still_counts_when_its_claim_has_lapsed() {
    let (mut cluster, _) = filled(Setup::new(9, 1));
    lose(&mut cluster, &[4, 5, 6]);
    let (mut absences, mut testimonies) = (Vec::new(), Vec::new());
    for node in [1, 2, 3, 7, 8] {
        let core = cluster.host_mut(node).node_mut().unwrap();
        absences.push(core.absence_of(4));
        testimonies.push(core.claim_lost(77, vec![4]));
    }
    let inquest = Inquest { claim: 77, absences: vec![(4, absences)], testimonies };
    let notices = cluster.host_mut(1).node_mut().unwrap().check_word(&inquest).unwrap();
    for node in [1, 2, 3, 7, 8] {
        cluster.host_mut(node).node_mut().unwrap().save_bars(&notices);
    }
    cluster.network.cut(&[1], &Vec::from_iter(2..=9));
    cluster.host_mut(1).node_mut().unwrap().declare_lost(&inquest).unwrap();
    cluster.run_for(21 * SECOND);
    cluster.crash(1, Crash::Kill);
    for _ in 0..2 {
        assert!(cluster.declare_all_lost(&[5, 6]).unwrap_err().message.contains("may have that bar"));
        cluster.start(4);
        cluster.run_for(2 * SECOND);
    }
}

#[test]
fn a_word_that_is_under_way_counts_even_if_its_node_has_come_back() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    lose(&mut cluster, &[5, 6]);
    cluster.host_mut(8).node_mut().unwrap().claim_lost(77, vec![4]);
    assert_eq!(cluster.declare_all_lost(&[5, 6]).unwrap_err().code, Code::Refused);
}

#[test]
fn half_of_the_nodes_declare_nothing() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    lose(&mut cluster, &[1, 3, 5, 7]);
    assert!(cluster.declare_lost(1).unwrap_err().message.contains("only 4 of 8 nodes answer"));
}

#[test]
fn a_disk_is_barred_though_no_shard_has_a_seat_on_it_any_more() {
    let (mut cluster, _) = filled(Setup::new(5, 1));
    lose(&mut cluster, &[5]);
    cluster.run_for(45 * SECOND);
    cluster.declare_lost(5).unwrap();
    cluster.start(5);
    cluster.run_for(2 * SECOND);
    assert!(!cluster.host(5).is_up());

    cluster.host_mut(5).empty_folder();
    cluster.start(5);
    cluster.run_for(10 * SECOND);
    black_out(&mut cluster, &[]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.host(5).is_up() && cluster.is_ready());
}

#[test]
fn a_directory_that_has_gone_back_goes_on_from_the_nodes_map() {
    let (mut cluster, _) = filled(Setup::new(8, 1));
    order(&mut cluster, Admin::Revoke(77));
    let [first, second, gone, away] = cluster.map().shard_of(MAP_OBJECT).members[..] else { unreachable!() };
    let old_disks = [first, second].map(|node| (node, cluster.host(node).disk.clone()));
    cluster.crash(away, Crash::Kill);
    assert_eq!(order(&mut cluster, Admin::Join(node_info(9))), 9);
    cluster.add_node(9);
    cluster.run_for(4 * SECOND);
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    old_disks.into_iter().for_each(|(node, disk)| cluster.host_mut(node).disk = disk);
    black_out(&mut cluster, &[gone]);
    cluster.run_for(5 * SECOND);
    cluster.declare_lost(gone).unwrap();
    cluster.run_for(3 * SECOND);
    drain(&mut cluster, &[gone]);
    assert_eq!(order(&mut cluster, Admin::Join(node_info(10))), 10);
}
