//! A world in three zones, one of which fails.

use crate::lost::{assert_served, black_out, drain, filled};
use lanternfall_model::{MS, Micros, Name, NodeId, SECOND, VOTERS_MAX};
use lanternfall_sim::cluster::{Address, Cluster, Crash, Setup, create_op};
use serde_json::json;

fn in_three_zones(seed: u64, nodes: u32) -> (Cluster, Vec<Name>) {
    let (mut cluster, ids) = filled(Setup { seed, ..Setup::new(nodes, 2).in_zones() });
    await_voters(&mut cluster, VOTERS_MAX);
    (cluster, ids)
}

#[track_caller]
fn await_voters(cluster: &mut Cluster, count: usize) {
    let has_them = |cluster: &Cluster| {
        let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
        statuses.flat_map(|status| status.groups).all(|group| group.voters.len() == count && group.caught_up)
    };
    assert!(cluster.poll_until(60 * SECOND, has_them), "{:?}", cluster.map());
}

fn nodes_of(cluster: &Cluster, zone: u64) -> Vec<NodeId> {
    cluster.map().nodes.iter().filter(|node| node.zone == format!("z{zone}")).map(|node| node.id).collect()
}

/// Deploys a script and changes every shard, again and again.
#[track_caller]
fn assert_quick_for(cluster: &mut Cluster, span: Micros) {
    let end = cluster.now() + span;
    while cluster.now() < end {
        let began = cluster.now();
        let ids = Vec::from_iter(cluster.map().shards.iter().map(|it| cluster.id_in(it.id, &format!("at{began}-"))));
        let requests = Vec::from_iter(ids.iter().map(|id| cluster.begin(id, create_op(None, json!({}), &[]))));
        cluster.deploy("empty", &format!("return {{}} -- {began}")).unwrap();
        requests.into_iter().for_each(|request| drop(cluster.wait(request).unwrap()));
        assert!(cluster.now() < began + SECOND, "it took {} ms", (cluster.now() - began) / MS);
        cluster.run_for(200 * MS);
    }
}

#[test]
fn a_zone_is_killed_cut_off_and_brought_back_and_nothing_waits_a_second() {
    for (seed, nodes) in [(0, 5), (1, 6), (2, 6), (3, 6), (4, 7), (5, 9)] {
        let (mut cluster, ids) = in_three_zones(seed, nodes);
        let zone = nodes_of(&cluster, seed % 3);
        let is_serving =
            |cluster: &Cluster, node| cluster.host(node).status().is_some_and(|it| it.why_not_serving.is_none());
        let only_others_serve =
            |cluster: &Cluster| (1..=nodes).all(|node| is_serving(cluster, node) != zone.contains(&node));

        zone.iter().for_each(|&machine| cluster.crash_machine(machine, Crash::PowerLoss));
        assert_quick_for(&mut cluster, 3 * SECOND);
        assert!(only_others_serve(&cluster));
        for &node in &zone {
            cluster.start_switch(node);
            cluster.start(node);
        }
        assert_quick_for(&mut cluster, 6 * SECOND);

        let machines = (1..=nodes).filter(|machine| !zone.contains(machine)).map(Address::Machine);
        for other in Vec::from_iter(machines.chain(cluster.clients().map(Address::Client))) {
            for &machine in &zone {
                cluster.network.cut_one_way(Address::Machine(machine), other);
                cluster.network.cut_one_way(other, Address::Machine(machine));
            }
        }
        assert_quick_for(&mut cluster, 3 * SECOND);
        assert!(only_others_serve(&cluster));
        cluster.network.heal();
        assert_quick_for(&mut cluster, 6 * SECOND);
        assert!(cluster.is_ready());
        assert_served(&mut cluster, &ids, 1);
    }
}

#[test]
fn a_zone_that_stays_away_is_replaced_and_gets_its_copies_back() {
    let (mut cluster, ids) = in_three_zones(0, 6);
    let zone = nodes_of(&cluster, 0);
    zone.iter().for_each(|&node| cluster.crash(node, Crash::PowerLoss));
    await_voters(&mut cluster, 4);
    zone.iter().for_each(|&node| cluster.start(node));
    assert!(cluster.poll_until(60 * SECOND, Cluster::is_ready));
    nodes_of(&cluster, 1).into_iter().for_each(|node| cluster.crash(node, Crash::PowerLoss));
    assert_served(&mut cluster, &ids, 1);
}

#[test]
fn a_zone_that_a_blackout_destroys_is_awaited_until_it_is_declared_lost() {
    let (mut cluster, ids) = in_three_zones(0, 6);
    let zone = nodes_of(&cluster, 0);
    black_out(&mut cluster, &zone);
    cluster.run_for(60 * SECOND);
    assert!(ids.iter().all(|id| cluster.owner_of(id).is_none()));
    zone.iter().for_each(|&node| cluster.declare_lost(node).unwrap());
    assert_served(&mut cluster, &ids, 2);
    drain(&mut cluster, &zone);
    assert_served(&mut cluster, &ids, 2);
}
