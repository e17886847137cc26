//! What clients and operators see of a machine that is slow, and not dead.

use lanternfall_model::{MS, Micros, SECOND};
use lanternfall_sim::cluster::{Address, Cluster, Setup, create_op};
use serde_json::json;

const SICK: u32 = 3;

fn send_late(cluster: &mut Cluster, delay: Micros) {
    for other in (1..=5).filter(|other| *other != SICK) {
        cluster.network.slow_one_way(Address::Machine(SICK), Address::Machine(other), delay);
    }
}

fn sync_slowly(cluster: &mut Cluster, delay: Micros) {
    cluster.host_mut(SICK).disk_slowness = delay;
}

/// Changes every shard once in 50 ms, and counts the changes that took longer.
fn slow_changes(cluster: &mut Cluster, span: Micros) -> usize {
    let round = |_| {
        let prefix = format!("at{}-", cluster.now());
        let ids = Vec::from_iter(cluster.map().shards.iter().map(|shard| cluster.id_in(shard.id, &prefix)));
        let requests = Vec::from_iter(ids.iter().map(|id| cluster.begin(id, create_op(None, json!({}), &[]))));
        cluster.run_for(50 * MS);
        requests.into_iter().filter(|request| !matches!(cluster.outcome(*request), Some(Ok(_)))).count()
    };
    (0..span / (50 * MS)).map(round).sum()
}

#[test]
fn a_sick_machine_is_named_and_its_shards_serve_normally_within_three_seconds() {
    for (fault, delay, cause) in
        [(send_late as fn(&mut Cluster, _), 270 * MS, "round trips"), (sync_slowly, 350 * MS, "syncs")]
    {
        let cluster = &mut Cluster::ready(Setup::new(5, 2));
        for step in 1..=3 {
            fault(cluster, delay * step / 3);
            slow_changes(cluster, 200 * MS);
        }
        assert!(slow_changes(cluster, 2_400 * MS) > 0);
        assert_eq!(slow_changes(cluster, 20 * SECOND), 0, "{cause}");
        let statuses = Vec::from_iter((1..=5).filter_map(|node| cluster.host(node).status()));
        for status in statuses {
            let is_named = status.sickness.map(|sickness| sickness.to_string().contains(cause));
            assert_eq!((is_named, status.ready), ((status.node == SICK).then_some(true), status.node != SICK));
        }
        fault(cluster, 0);
        assert!(cluster.poll_until(15 * SECOND, |it| it.host(SICK).status().unwrap().owned.len() == 2));
    }
}
