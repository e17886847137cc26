//! Members that stay away, and the operator's word that their disks are gone.

use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Micros, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, Weather};
use serde_json::json;

/// With an object in each shard.
pub fn filled(setup: Setup) -> (Cluster, Vec<Name>) {
    let mut cluster = Cluster::ready(setup);
    let ids = Vec::from_iter(cluster.map().shards.iter().map(|shard| cluster.id_in(shard.id, "chest")));
    ids.iter().for_each(|id| drop(cluster.create(id, None, json!({}), &[("coins", 5)]).unwrap()));
    (cluster, ids)
}

#[track_caller]
pub fn assert_served(cluster: &mut Cluster, ids: &[Name], seconds: u64) {
    let is_served = |cluster: &Cluster| ids.iter().all(|id| cluster.owner_of(id).is_some());
    assert!(cluster.poll_until(seconds * SECOND, is_served), "a shard has no owner");
    ids.iter().for_each(|id| assert_eq!(cluster.get(id).unwrap().items.count(b"coins"), 5));
}

pub fn black_out(cluster: &mut Cluster, absent: &[NodeId]) {
    cluster.nodes().into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.nodes().into_iter().filter(|node| !absent.contains(node)).for_each(|node| cluster.start(node));
}

/// In less time than it takes to give up a node that is only silent.
pub fn drain(cluster: &mut Cluster, lost: &[NodeId]) {
    lost.iter().for_each(|node| drop(cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(*node)))).unwrap()));
    let have_left = |cluster: &Cluster| lost.iter().all(|node| cluster.map().node(*node).is_none());
    assert!(cluster.poll_until(25 * SECOND, have_left), "{:?}", cluster.map());
    lost.iter().for_each(|node| cluster.host_mut(*node).is_scrapped = true);
    assert!(cluster.poll_until(25 * SECOND, Cluster::is_ready));
}

#[test]
fn after_a_blackout_a_member_of_the_directory_is_awaited_until_it_is_declared_lost() {
    let (mut cluster, ids) = filled(Setup::new(6, 2));
    let lost = cluster.map().shard_of(MAP_OBJECT).members[0];
    black_out(&mut cluster, &[lost]);
    cluster.run_for(90 * SECOND);
    assert_eq!(cluster.owner_of(MAP_OBJECT), None);
    let waits = cluster.waits();
    assert!(!waits.is_empty() && waits.iter().all(|wait| wait.node == lost && !wait.has_changes_at_stake));

    cluster.declare_lost(lost).unwrap();
    assert_served(&mut cluster, &ids, 2);
    drain(&mut cluster, &[lost]);
    assert_served(&mut cluster, &ids, 2);
}

#[test]
fn a_disk_stays_barred_through_a_blackout_and_its_node_comes_back_on_an_empty_one() {
    let (mut cluster, ids) = filled(Setup::new(4, 1));
    black_out(&mut cluster, &[4]);
    cluster.run_for(5 * SECOND);
    cluster.declare_lost(4).unwrap();
    assert_served(&mut cluster, &ids, 2);

    black_out(&mut cluster, &[]);
    assert_served(&mut cluster, &ids, 3);
    assert!(!cluster.host(4).is_up(), "it has not stopped");
    assert!(cluster.story.iter().any(|(_, line)| line.contains("node 4 stops: this folder's disk was declared lost")));

    cluster.host_mut(4).empty_folder();
    cluster.start(4);
    assert!(cluster.poll_until(10 * SECOND, Cluster::is_ready));
    cluster.crash(1, Crash::Kill);
    assert_served(&mut cluster, &ids, 3);
}

#[test]
fn a_node_that_was_away_at_the_word_hears_of_it_with_no_directory() {
    let (mut cluster, ids) = filled(Setup::new(8, 1));
    let [lost, away, ..] = cluster.map().shard_of(MAP_OBJECT).members[..] else { unreachable!() };
    black_out(&mut cluster, &[lost, away]);
    cluster.run_for(5 * SECOND);
    cluster.declare_lost(lost).unwrap();
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.owner_of(MAP_OBJECT), None, "a silent member is not a lost one");
    cluster.start(away);
    assert_served(&mut cluster, &ids, 3);
}

#[test]
fn the_word_is_refused_for_a_node_that_answers_or_that_a_shard_cannot_do_without() {
    let (mut cluster, ids) = filled(Setup::new(8, 1));
    let refusal = |cluster: &mut Cluster, node| cluster.declare_lost(node).unwrap_err();
    assert_eq!(refusal(&mut cluster, 9).code, Code::NotFound);
    assert!(refusal(&mut cluster, 2).message.contains("still answers"));
    (1..=3).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    assert!(refusal(&mut cluster, 2).message.contains("still answers"), "it was heard a moment ago");
    cluster.run_for(4 * SECOND);
    (1..=2).for_each(|node| cluster.declare_lost(node).unwrap());
    cluster.run_for(SECOND);
    assert!(refusal(&mut cluster, 3).message.contains("could never be rebuilt"));

    (4..=5).for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.run_for(4 * SECOND);
    assert!(refusal(&mut cluster, 5).message.contains("only 3 of 8 nodes answer"));
    (3..=5).for_each(|node| cluster.start(node));
    assert_served(&mut cluster, &ids, 15);
}

#[test]
fn two_neighbours_that_are_lost_for_good_are_replaced_wherever_they_stand() {
    for (first, is_blackout) in (1..=7).flat_map(|first| [(first, false), (first, true)]) {
        let (mut cluster, ids) = filled(Setup::new(7, 1));
        let lost = [first, first % 7 + 1];
        match is_blackout {
            true => black_out(&mut cluster, &lost),
            false => lost.iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss)),
        }
        cluster.run_for(5 * SECOND);
        lost.iter().for_each(|node| cluster.declare_lost(*node).unwrap());
        assert_served(&mut cluster, &ids, 5);
        drain(&mut cluster, &lost);
        assert_served(&mut cluster, &ids, 2);
    }
}

#[test]
fn a_rescue_passes_over_a_stand_in_that_is_down() {
    for silent in 5..=8 {
        let (mut cluster, ids) = filled(Setup::new(8, 1));
        [1, 2, silent].into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
        cluster.run_for(5 * SECOND);
        (1..=2).for_each(|node| cluster.declare_lost(node).unwrap());
        let of_first_four = cluster.map().shards.iter().position(|shard| shard.members.iter().all(|it| *it <= 4));
        assert_served(&mut cluster, &[ids[of_first_four.unwrap()].clone()], 12);
    }
}

#[test]
fn two_of_four_nodes_are_told_to_start_empty_ones_since_no_other_could_take_a_copy() {
    let (mut cluster, ids) = filled(Setup::new(4, 1));
    (3..=4).for_each(|node| cluster.crash(node, Crash::PowerLoss));
    cluster.run_for(5 * SECOND);
    assert!(cluster.declare_lost(4).unwrap_err().message.contains("with an empty folder in its place"));
    for node in 3..=4 {
        cluster.host_mut(node).empty_folder();
        cluster.start(node);
    }
    assert_served(&mut cluster, &ids, 10);
}

/// One of four is dead, and a tenth of all packets hold up their links for up to `lateness`.
fn in_stalls(seed: u64, lateness: Micros) -> (Cluster, Vec<Name>) {
    let (mut cluster, ids) = filled(Setup { seed, checks_contract: false, ..Setup::new(4, 1) });
    cluster.network.weather = Weather { stalls: 0.1, lateness, ..Weather::default() };
    cluster.crash(4, Crash::Kill);
    (cluster, ids)
}

#[test]
fn three_of_four_serve_again_after_stalls_have_cut_many_reigns_short() {
    for seed in 0..10 {
        let (mut cluster, ids) = in_stalls(seed, 1_400 * MS);
        cluster.run_for(45 * SECOND);
        cluster.network.weather = Weather::default();
        assert_served(&mut cluster, &ids, 10);
    }
}

#[test]
fn three_of_four_keep_owners_while_every_link_stalls_for_seconds() {
    let (mut cluster, ids) = in_stalls(0, 2 * SECOND);
    cluster.run_for(5 * SECOND);
    lanternfall_known_bug::known_bug(2004, "a shard has no owner", || assert_served(&mut cluster, &ids, 45));
}
