//! How clients get to healthy machines: past those that are cut off or paused, in crowds, and on a slower network.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_grid::Cores;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, MS, Micros, Name, Principal, SECOND};
use lanternfall_sim::cluster::{Address, ClientIndex, node_info};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

fn get(id: &str) -> Call {
    Call::new(id, Op::Get { items: false })
}

/// Cuts this many of twelve machines off from the others, the client's two among them. The client then reads a healthy
/// object once a second. Returns how many seconds passed until the last read that failed.
fn stranded_seconds(seed: u64, machines: usize) -> usize {
    let cluster = &mut world_of(Setup { seed, ..Setup::new(12, 1) });
    let ways = cluster.ways_of(0);
    let is_healthy = |members: &[u32]| members.iter().all(|member| !ways.contains(member));
    let shard = cluster.map().shards.iter().find(|shard| is_healthy(&shard.members)).unwrap().clone();
    let others = (1..=12).filter(|machine| !ways.contains(machine) && !shard.members.contains(machine));
    let cut_off = Vec::from_iter(ways.iter().copied().chain(others).take(machines));
    let id = cluster.id_in(shard.id, "door");
    cluster.create(&id, None, json!({}), &[]).unwrap();
    for one in cut_off.iter().copied().map(Address::Machine) {
        for other in (1..=12).filter(|machine| !cut_off.contains(machine)).map(Address::Machine) {
            cluster.network.cut_one_way(one, other);
            cluster.network.cut_one_way(other, one);
        }
    }
    let reads = [(); 120].map(|()| {
        let read = cluster.submit(0, get(&id));
        cluster.run_for(SECOND);
        read
    });
    reads.iter().rposition(|read| cluster.wait(*read).is_err()).map_or(0, |at| at + 1)
}

#[test]
fn a_client_leaves_machines_that_are_cut_off_from_the_cluster() {
    // It may draw other machines that are cut off, and needs a second and a half to find that out of each.
    for (machines, seconds_max) in [(2, 3), (8, 9)] {
        for seed in 0..6 {
            let seconds = stranded_seconds(seed, machines);
            assert!(seconds <= seconds_max, "seed {seed}: with {machines} cut off, reads failed for {seconds} s");
        }
    }
}

fn longest_read<'a>(cluster: &mut Cluster, client: ClientIndex, ids: impl Iterator<Item = &'a Name>) -> Micros {
    let reads = Vec::from_iter(ids.map(|id| cluster.submit(client, get(id))));
    reads.iter().for_each(|read| _ = cluster.wait(*read).unwrap());
    reads.iter().map(|read| cluster.requests[*read].answered_at - cluster.requests[*read].sent_at).max().unwrap()
}

/// Whether a pause of either of its ways delays the client's reads from other machines. Node `n` owns `ids[n - 1]`.
fn is_delayed(cluster: &mut Cluster, client: ClientIndex, ids: &[Name]) -> bool {
    (0..2).any(|way| {
        let is_in_place = |it: &Cluster| (1..).zip(ids).all(|(node, id)| it.owner_of(id) == Some(node));
        assert!(cluster.poll_until(20 * SECOND, is_in_place));
        longest_read(cluster, client, ids.iter());
        cluster.run_for(3 * SECOND);
        let paused = cluster.ways_of(client)[way];
        cluster.pause_machine(paused, 280 * MS);
        let others = (1..).zip(ids).filter(|(node, _)| *node != paused).map(|(_, id)| id);
        let longest = longest_read(cluster, client, others);
        cluster.run_for(SECOND);
        longest > 20 * MS
    })
}

#[test]
fn a_clients_two_paths_stay_apart_when_the_rows_are_dealt_again() {
    let cluster = &mut world_of(Setup::new(32, 1));
    let clients = [(); 12].map(|()| cluster.add_client(Principal::operator(), false));
    for node in 33..=36 {
        cluster.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Join(node_info(node))))).unwrap();
        cluster.add_node(node);
    }
    cluster.run_for(20 * SECOND);
    let ids = Vec::from_iter((1..=36).map(|node| cluster.object_on(node, "door", &[])));
    assert_eq!(clients.into_iter().filter(|client| is_delayed(cluster, *client, &ids)).count(), 0);
}

#[test]
fn a_crowd_of_quiet_clients_is_served_by_small_machines() {
    let cores = Cores { count: 1, idle_percent: 0 };
    let cluster = &mut Cluster::ready(Setup { cores, checks_contract: false, ..Setup::new(4, 1) });
    cluster.create("door", None, json!({}), &[]).unwrap();
    let clients = [(); 2_000].map(|()| {
        cluster.run_for(2 * MS);
        cluster.add_client(Principal::operator(), false)
    });
    cluster.run_for(3 * SECOND);
    let opened = |it: &Cluster| (1..=4).map(|id| it.machine(id).traffic().unwrap().0.links_opened).sum::<u64>();
    let opened_before = opened(cluster);
    let reads = Vec::from_iter(clients.iter().cycle().take(10_000).map(|client| {
        cluster.run_for(MS / 2);
        cluster.submit(*client, get("door"))
    }));
    let failed = reads.into_iter().filter(|read| cluster.wait(*read).is_err()).count();
    assert_eq!((failed, opened(cluster) - opened_before), (0, 0), "reads that failed, and links that were replaced");
}

/// Takes each object's reads in a second. Returns how many were refused.
fn offer(cluster: &mut Cluster, loads: &[(&Name, u64)], span: Micros) -> usize {
    let mut requests = Vec::new();
    for _ in 0..span / (10 * MS) {
        for (id, per_second) in loads {
            requests.extend((0..per_second / 100).map(|_| cluster.submit(0, get(id))));
        }
        cluster.run_for(10 * MS);
    }
    requests.iter().filter(|it| matches!(cluster.outcome(**it), Some(Err(it)) if it.code == Code::Overloaded)).count()
}

#[test]
fn a_slower_network_is_put_up_with_though_a_shard_has_fallen_quiet() {
    for seed in 0..3 {
        let cluster = &mut world_of(Setup { seed, ..Setup::new(5, 2) });
        let shards = Vec::from_iter(cluster.map().shards.iter().filter(|it| it.members[0] == 1).map(|it| it.id));
        let [busy, quiet] = [0, 1].map(|at| cluster.id_in(shards[at], "desk"));
        for id in [&busy, &quiet] {
            cluster.create(id, None, json!({}), &[]).unwrap();
        }
        let both = [(&busy, 1_000), (&quiet, 500)];
        assert_eq!(offer(cluster, &both, 5 * SECOND), 0);
        cluster.network.delay = 30 * MS;
        offer(cluster, &both, 500 * MS);
        offer(cluster, &both[..1], 30 * SECOND);
        assert_eq!(offer(cluster, &both[..1], 10 * SECOND), 0, "seed {seed}: refused long after the change");
    }
}
