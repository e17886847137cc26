//! A revocation holds once it is answered, whichever nodes the director cannot reach.

use lanternfall_model::protocol::{Admin, Op, Outcome};
use lanternfall_model::{Code, MAP_OBJECT, MS, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Fate, Setup};
use lanternfall_world::PeerMessage;

const REVOKED: u64 = 77;

fn revoke(cluster: &mut Cluster) -> Outcome {
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(REVOKED))))
}

/// A cluster, and the members of a shard that shares none with the directory.
fn with_a_far_shard() -> (Cluster, Vec<NodeId>) {
    let cluster = Cluster::ready(Setup::new(12, 1));
    let map = cluster.map();
    let keepers = &map.shard_of(MAP_OBJECT).members;
    let far = map.shards.iter().find(|it| it.members.iter().all(|node| !keepers.contains(node)));
    let members = far.unwrap().members.clone();
    (cluster, members)
}

fn cut_off(cluster: &mut Cluster, side: &[NodeId]) {
    cluster.network.cut(side, &Vec::from_iter((1..=12).filter(|node| !side.contains(node))));
}

#[track_caller]
fn assert_no_node_takes_it(cluster: &mut Cluster) {
    for node in cluster.nodes() {
        let Some(core) = cluster.host_mut(node).node_mut() else { continue };
        assert!(!core.knows_revocations() || core.directory().revoked.contains(&REVOKED), "node {node} takes it");
    }
}

#[test]
fn a_node_that_has_just_been_cut_off_takes_no_revoked_token() {
    let (mut cluster, members) = with_a_far_shard();
    cut_off(&mut cluster, &members[..1]);
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn nodes_that_only_the_director_cannot_reach_take_no_revoked_token() {
    let (mut cluster, members) = with_a_far_shard();
    let director = cluster.owner_of(MAP_OBJECT).unwrap();
    cluster.network.cut(&members[..2], &[director]);
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn an_owner_that_reaches_only_its_followers_takes_no_revoked_token() {
    let (mut cluster, members) = with_a_far_shard();
    cluster.network.cut(&members[..2], &Vec::from_iter((1..=12).filter(|node| !members.contains(node))));
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn a_revocation_is_not_answered_while_a_shard_may_serve_beyond_a_cut() {
    let (mut cluster, members) = with_a_far_shard();
    cut_off(&mut cluster, &members[..3]);
    assert_eq!(revoke(&mut cluster).map_err(|error| error.code), Err(Code::Timeout));
    cluster.network.heal();
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn a_revocation_is_answered_while_two_of_a_shard_are_dead() {
    let (mut cluster, members) = with_a_far_shard();
    members[..2].iter().for_each(|node| cluster.crash(*node, Crash::PowerLoss));
    cluster.run_for(SECOND);
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn nodes_that_have_just_been_cut_off_together_take_no_revoked_token() {
    for delay in (0..10).map(|tenths| tenths * SECOND / 10) {
        let (mut cluster, members) = with_a_far_shard();
        cluster.run_for(delay);
        cut_off(&mut cluster, &members[..2]);
        revoke(&mut cluster).unwrap();
        assert_no_node_takes_it(&mut cluster);
    }
}

/// Its stalls make it patient with the owners that it no longer hears.
#[test]
fn a_node_that_keeps_stalling_takes_no_revoked_token_beyond_a_cut() {
    let (mut cluster, members) = with_a_far_shard();
    let stall = |cluster: &mut Cluster| {
        cluster.pause(members[1], 330 * MS);
        cluster.run_for(390 * MS);
    };
    (0..25).for_each(|_| stall(&mut cluster));
    cut_off(&mut cluster, &members[..2]);
    let revocation = cluster.begin(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(REVOKED))));
    while cluster.outcome(revocation).is_none() {
        stall(&mut cluster);
    }
    cluster.wait(revocation).unwrap();
    assert_no_node_takes_it(&mut cluster);
}

#[test]
fn a_revocation_is_not_answered_while_the_voters_from_before_a_move_may_serve_beyond_a_cut() {
    let (mut cluster, members) = with_a_far_shard();
    let shard = cluster.map().shards.iter().position(|it| it.members == members).unwrap();
    // No newcomer hears of the shard, so the move cannot end.
    let voters = members.clone();
    cluster.intercept(move |packet| {
        let is_to_newcomer = packet.from == voters[0].into() && voters.iter().all(|it| packet.to != (*it).into());
        let is_log = matches!(packet.peer_message(), Some(PeerMessage::Log(message)) if message.is_bulk());
        if is_to_newcomer && is_log { Fate::Drop } else { Fate::Pass }
    });
    cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(members[3])))).unwrap();
    assert!(cluster.run_until(20 * SECOND, |it| !it.map().shards[shard].members.contains(&members[3])));
    cut_off(&mut cluster, &[members[0], members[1], members[3]]);
    assert_eq!(revoke(&mut cluster).map_err(|error| error.code), Err(Code::Timeout));
}

/// The two that are cut off cannot be told from two that serve beside the node's first process.
#[test]
fn a_process_that_its_shard_has_not_taken_in_does_not_vouch_for_its_node() {
    for is_empty in [false, true] {
        let (mut cluster, members) = with_a_far_shard();
        cut_off(&mut cluster, &members[1..3]);
        let check = |cluster: &mut Cluster| {
            cluster.run_for(4 * SECOND);
            assert_eq!(revoke(cluster).map_err(|error| error.code), Err(Code::Timeout), "{is_empty}");
            cluster.network.heal();
            cluster.run_for(10 * SECOND);
            revoke(cluster).unwrap();
        };
        if is_empty {
            cluster.crash(members[0], Crash::Kill);
            cluster.host_mut(members[0]).empty_folder();
            cluster.start(members[0]);
            check(&mut cluster);
        } else {
            cluster.with_twin(members[0], check);
        }
    }
}

#[test]
fn a_revocation_is_answered_beside_a_dead_node_and_one_on_a_new_disk() {
    let mut cluster = Cluster::ready(Setup::new(5, 1));
    let keepers = cluster.map().shard_of(MAP_OBJECT).members.clone();
    let (dead, emptied) = ((1..=5).find(|node| !keepers.contains(node)).unwrap(), keepers[3]);
    [dead, emptied].into_iter().for_each(|node| cluster.crash(node, Crash::Kill));
    cluster.host_mut(emptied).empty_folder();
    cluster.start(emptied);
    cluster.run_for(3 * SECOND);
    revoke(&mut cluster).unwrap();
    assert_no_node_takes_it(&mut cluster);
}
