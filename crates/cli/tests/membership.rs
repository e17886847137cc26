//! Nodes join and leave a running cluster.

mod cluster;

use cluster::{Cluster, has_ended, lanternfall, refusal, wait_for};
use serde_json::json;
use std::{fs, process::Stdio};

const OBJECTS: usize = 30;

fn filled(options: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(options);
    (0..OBJECTS).for_each(|at| drop(cluster.ok(1, "PUT", &format!("/v1/objects/o{at}"), json!({"state": {"n": 0}}))));
    cluster
}

fn add_to_all(cluster: &Cluster, asked: u32) {
    (0..OBJECTS)
        .for_each(|at| drop(cluster.ok(asked, "PATCH", &format!("/v1/objects/o{at}"), json!({"add": {"n": 1}}))));
}

#[track_caller]
fn assert_all_hold(cluster: &Cluster, asked: u32, count: u64) {
    for at in 0..OBJECTS {
        assert_eq!(cluster.ok(asked, "GET", &format!("/v1/objects/o{at}"), "")["state"]["n"], count);
    }
}

fn drain(cluster: &Cluster, node: u32) -> std::process::Command {
    let mut command = lanternfall();
    command.args(["drain", &node.to_string(), "--cluster"]).arg(cluster.path()).stdout(Stdio::null());
    command
}

#[test]
fn a_cluster_moves_wholly_onto_joiners_and_restarts_without_a_seed() {
    let mut cluster = filled(&["--nodes", "4", "--shards-per-node", "2"]);
    assert!(refusal(&mut drain(&cluster, 1)).contains("fewer than 4 nodes"));
    let joiners = [(); 4].map(|()| cluster.join());
    assert_eq!(joiners, [5, 6, 7, 8]);

    // A joiner that loses its folder is known again by its address.
    cluster.kill(5);
    fs::remove_dir_all(&cluster.node(5).dir).unwrap();
    cluster.restart(5);
    assert_eq!(cluster.log(5).matches("started node=5").count(), 2);

    (1..=4).for_each(|founder| assert!(drain(&cluster, founder).arg("--no-wait").status().unwrap().success()));
    let mut rounds = 0;
    wait_for("the founders to leave", || {
        add_to_all(&cluster, 6);
        rounds += 1;
        (1..=4).all(|founder| has_ended(cluster.node(founder).pid)).then_some(())
    });

    joiners.iter().for_each(|joiner| cluster.kill(*joiner));
    cluster.restart_all(&joiners);
    assert_all_hold(&cluster, 8, rounds);
}

#[test]
fn up_comes_back_without_a_drained_node_and_with_other_addresses() {
    let mut cluster = filled(&["--nodes", "5", "--shards-per-node", "2"]);
    assert!(drain(&cluster, 3).status().unwrap().success());
    wait_for("the drained node to end", || has_ended(cluster.node(3).pid).then_some(()));
    add_to_all(&cluster, 1);
    cluster.kill_all_and_restart_with(&["--tls"]);
    assert_eq!(cluster.ids(), [1, 2, 4, 5]);
    assert_all_hold(&cluster, 4, 1);
    let nodes = cluster.ok(2, "GET", "/v1/cluster", "")["nodes"].take();
    assert!(nodes.as_array().unwrap().iter().all(|node| node["http"].as_str().unwrap().starts_with("https://")));
}

/// The directory is among the shards that wait for the two.
#[test]
fn two_joiners_come_back_on_empty_folders_while_the_directory_waits_for_them() {
    let mut cluster = filled(&["--nodes", "4", "--shards-per-node", "1"]);
    let joiners = [(); 4].map(|()| cluster.join());
    // Node 1 stays, as the joiners' seed.
    (2..=4).chain([8]).for_each(|node| assert!(drain(&cluster, node).status().unwrap().success()));
    add_to_all(&cluster, 1);
    for &joiner in &joiners[..2] {
        cluster.kill(joiner);
        fs::remove_dir_all(&cluster.node(joiner).dir).unwrap();
    }
    cluster.restart_all(&joiners[..2]);
    assert_all_hold(&cluster, 5, 1);
}
