//! `lanternfall up`, as its user meets it.

mod cluster;

use cluster::{Cluster, has_ended, lanternfall, refusal, signal, wait_for};
use rustix::process::Signal;
use serde_json::json;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{net::TcpListener, os::unix::fs::MetadataExt};

#[test]
fn too_few_nodes_and_a_busy_port_are_named() {
    let dir = tempfile::tempdir().unwrap();
    let up = |options: &[&str]| refusal(lanternfall().args(["up", "--dir"]).arg(dir.path()).args(options));
    assert!(up(&["--nodes", "3"]).contains("at least 4 nodes"));
    assert!(up(&["--machines", "6"]).contains("--machines is at most 5"));
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = squatter.local_addr().unwrap().port().to_string();
    assert!(up(&["--port", &port]).contains(&format!("port {port} is not free")));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "a refused start leaves nothing behind");
}

#[test]
fn the_same_world_comes_back_after_everything_is_killed() {
    let mut cluster = Cluster::start(5);
    let before = cluster.file.clone();
    assert_eq!(cluster.ids(), [1, 2, 3, 4, 5]);
    for secret in ["cluster.json", "credentials/cluster.secret", "credentials/node.key", "credentials/operator.token"] {
        assert_eq!(cluster.dir().join(secret).metadata().unwrap().mode() & 0o077, 0, "{secret} is not private");
    }
    for number in 0..40 {
        cluster.ok(1, "PUT", &format!("/v1/objects/a-{number}"), json!({"items": {"coins": 10}}));
    }
    cluster.ok(2, "POST", "/v1/transfers", json!({"from": "a-0", "to": "a-1", "give": {"coins": 3}}));

    cluster.kill_all_and_restart();
    assert_eq!((&cluster.file.token, &cluster.node(3).command), (&before.token, &before.nodes[2].command));
    for number in 0..40 {
        let coins = *[7, 13].get(number).unwrap_or(&10);
        assert_eq!(cluster.ok(4, "GET", &format!("/v1/objects/a-{number}"), "")["items"], json!({"coins": coins}));
    }
}

#[test]
fn port_0_moves_a_world_whose_ports_another_cluster_has_taken() {
    for is_listening in [true, false] {
        // The test's own reservation stands for the other cluster's.
        let mut cluster = Cluster::start(4);
        cluster.ok(1, "PUT", "/v1/objects/a", json!({"items": {"coins": 10}}));
        cluster.kill_all();
        let old = cluster.node(2).address.clone();
        let _other = is_listening.then(|| TcpListener::bind(&old).unwrap());
        let mut up = lanternfall();
        cluster.up = up.args(["up", "--port", "0", "--dir"]).arg(cluster.dir()).stdout(Stdio::null()).spawn().unwrap();
        cluster.wait_until_up();
        assert_ne!(cluster.node(2).address, old);
        assert_eq!(cluster.ok(2, "GET", "/v1/objects/a", "")["items"], json!({"coins": 10}));
    }
}

#[test]
fn a_folder_keeps_its_size_and_has_one_up_at_a_time() {
    let cluster = Cluster::start(4);
    let up = |options: &[&str]| refusal(lanternfall().args(["up", "--dir"]).arg(cluster.dir()).args(options));
    assert!(up(&["--nodes", "6"]).contains("was made with --nodes 4"));
    assert!(up(&[]).contains("is running already"));
    assert!(cluster.path().exists(), "the running cluster keeps its file");
}

#[test]
fn up_outlives_a_node_and_no_node_outlives_up() {
    for ending in [Signal::INT, Signal::KILL] {
        let mut cluster = Cluster::start(4);
        cluster.kill(2);
        cluster.ok(1, "PUT", "/v1/objects/a", "{}");
        assert_eq!(cluster.up.try_wait().unwrap(), None);
        signal(cluster.up.id(), ending);
        assert_eq!(cluster.up.wait().unwrap().success(), ending == Signal::INT);
        wait_for("the nodes to end", || cluster.file.nodes.iter().all(|node| has_ended(node.pid)).then_some(()));
    }
}

#[test]
fn a_grid_of_several_rows_serves_through_a_restart() {
    let mut cluster = Cluster::start_with(&["--nodes", "10", "--machines", "9", "--cell-size", "3", "--tls"]);
    cluster.ok(1, "PUT", "/v1/objects/a", json!({"items": {"coins": 10}}));
    cluster.ok(1, "PUT", "/v1/objects/b", json!({"state": {"large": "x".repeat(50_000)}}));
    let owner = cluster.owner(1, "a");
    cluster.kill(owner);
    cluster.restart(owner);
    cluster.ok(2, "POST", "/v1/transfers", json!({"from": "a", "to": "b", "give": {"coins": 3}}));
    for id in cluster.ids() {
        let view = cluster.ok(id, "GET", "/v1/objects/b?max_age_ms=250&min_version=0", "");
        assert_eq!((&view["items"]["coins"], view["state"]["large"].as_str().unwrap().len()), (&json!(3), 50_000));
    }
}

#[test]
fn nodes_share_their_machines_switch_and_find_it_again() {
    let cluster = Cluster::start_with(&["--nodes", "8", "--machines", "4"]);
    let (nodes, machines) = (&cluster.file.nodes, &cluster.file.machines);
    assert_eq!(Vec::from_iter(nodes.iter().map(|node| node.machine)), [1, 2, 3, 4, 1, 2, 3, 4]);
    assert!(nodes.iter().all(|node| node.address == machines[node.machine as usize - 1].address));
    cluster.ok(1, "PUT", "/v1/objects/a", json!({"state": {"n": 0}}));

    let machine = &machines[cluster.node(cluster.owner(1, "a")).machine as usize - 1];
    signal(machine.pid, Signal::KILL);
    cluster.ok(machine.id % 4 + 1, "PATCH", "/v1/objects/a", json!({"add": {"n": 1}}));
    let mut again = Command::new(&machine.command[0]);
    again.args(&machine.command[1..]).arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::null());
    let mut again = again.spawn().unwrap();
    for node in nodes.iter().filter(|node| node.machine == machine.id) {
        assert_eq!(cluster.ok(node.id, "GET", "/v1/objects/a", "")["state"]["n"], 1);
        let metrics = cluster.ok(node.id, "GET", "/metrics", "");
        assert!(metrics.as_str().unwrap().contains("\nlanternfall_switch_process_cpu_seconds_total 0."), "{metrics}");
    }
    drop(again.stdin.take());
    assert!(again.wait().unwrap().success());
}

#[test]
fn distance_delays_a_commit_by_a_round_trip() {
    let cluster = Cluster::start_with(&["--nodes", "4", "--rtt-ms", "60"]);
    cluster.ok(1, "PUT", "/v1/objects/a", "{}");
    let start = Instant::now();
    cluster.ok(1, "PATCH", "/v1/objects/a", json!({"add": {"count": 1}}));
    assert!(start.elapsed() >= Duration::from_millis(60));
}

#[test]
fn nodes_that_trust_their_clocks_serve_and_refuse_one_that_does_not() {
    for machines in ["4", "2"] {
        let mut cluster = Cluster::start_with(&["--nodes", "4", "--machines", machines, "--clocks-count-pauses"]);
        cluster.ok(1, "PUT", "/v1/objects/a", "{}");
        cluster.kill(4);
        cluster.file.nodes[3].command.retain(|word| word != "--clocks-count-pauses");
        cluster.start_all(&[4]);
        wait_for("the refusal", || cluster.log(4).contains("must have --clocks-count-pauses, or none").then_some(()));
        cluster.ok(1, "GET", "/v1/objects/a", "");
    }
}
