//! A revocation holds once it is answered, whichever nodes the director cannot reach.

use lanternfall_model::protocol::{Admin, Op, Outcome};
use lanternfall_model::{Code, MAP_OBJECT, NodeId, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup};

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
