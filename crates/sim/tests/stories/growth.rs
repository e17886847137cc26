//! The cluster changes shape while it holds objects.

use lanternfall_model::protocol::{Admin, Op, Reply, Write};
use lanternfall_model::{MAP_OBJECT, MS, Map, NodeId, Packed, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup, node_info};
use serde_json::json;

const OBJECTS: usize = 40;

fn filled(nodes: u32, shards_per_node: usize) -> Cluster {
    let mut cluster = Cluster::ready(Setup::new(nodes, shards_per_node));
    for index in 0..OBJECTS {
        cluster.create(&format!("o{index}"), None, json!({}), &[]).unwrap();
    }
    cluster
}

fn administer(cluster: &mut Cluster, admin: Admin) -> NodeId {
    match cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))).unwrap() {
        Reply::Administered { node, .. } => node,
        other => panic!("{other:?}"),
    }
}

/// Adds to every object until `done`, and checks that each add applied once.
fn write_until(cluster: &mut Cluster, seconds: u64, done: impl Fn(&Cluster) -> bool) {
    let (deadline, mut rounds) = (cluster.now() + seconds * SECOND, 0);
    let add = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    while rounds == 0 || !done(cluster) {
        assert!(cluster.now() < deadline, "the cluster did not settle: {:#?}", cluster.map());
        let requests: Vec<_> = (0..OBJECTS).map(|index| cluster.begin(&format!("o{index}"), add.clone())).collect();
        requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
        cluster.run_for(200 * MS);
        rounds += 1;
    }
    for index in 0..OBJECTS {
        assert_eq!(cluster.get(&format!("o{index}")).unwrap().state.to_json()["n"], rounds);
    }
}

/// Whether exactly these nodes own `each` shards apiece, with the voters that the map names.
fn is_even(cluster: &Cluster, nodes: &[NodeId], each: usize) -> bool {
    let voters: Map<_, _> = cluster.map().shards.iter().map(|shard| (shard.id, &shard.members)).collect();
    voters.len() == nodes.len() * each
        && voters.values().all(|members| members.iter().all(|member| nodes.contains(member)))
        && nodes.iter().all(|node| {
            let status = cluster.host(*node).status().unwrap();
            status.owned.len() == each
                && status.groups.iter().all(|group| Some(&&group.voters) == voters.get(&group.shard))
        })
}

#[test]
fn joined_nodes_get_their_share_by_splits_and_moves() {
    let mut cluster = filled(5, 2);
    for expected in 6..=12 {
        assert_eq!(administer(&mut cluster, Admin::Join(node_info(expected))), expected);
        cluster.add_node(expected);
    }
    let nodes: Vec<_> = (1..=12).collect();
    write_until(&mut cluster, 120, |cluster| is_even(cluster, &nodes, 2));
}

#[test]
fn a_drained_node_leaves_the_map() {
    let mut cluster = filled(5, 4);
    administer(&mut cluster, Admin::Drain(2));
    write_until(&mut cluster, 120, |cluster| cluster.map().node(2).is_none() && is_even(cluster, &[1, 3, 4, 5], 5));
    let refused = cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Drain(1)))).unwrap_err();
    assert!(refused.message.contains("fewer than 4 nodes"), "{refused}");
}

#[test]
fn a_dead_nodes_copies_are_rebuilt_and_it_gets_them_back() {
    let mut cluster = filled(5, 4);
    let dead = cluster.owner_of(MAP_OBJECT).unwrap();
    cluster.crash(dead, Crash::PowerLoss);
    let rest: Vec<_> = (1..=5).filter(|node| *node != dead).collect();
    write_until(&mut cluster, 120, |cluster| is_even(cluster, &rest, 5));
    cluster.start(dead);
    assert!(cluster.poll_until(120 * SECOND, |cluster| is_even(cluster, &[1, 2, 3, 4, 5], 4)), "{:#?}", cluster.map());
}
