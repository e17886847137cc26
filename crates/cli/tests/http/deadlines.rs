//! Nodes and commands keep to a request's deadline.

use crate::cluster::{Cluster, lanternfall, signal, wait_for};
use crate::cut_off::Resumed;
use crate::world::Visitor;
use rustix::process::Signal;
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

fn start() -> Cluster {
    Cluster::start_with(&["--nodes", "8", "--machines", "4"])
}

/// Returns once the first node's list is out of date.
fn cut_off(cluster: &Cluster) -> Resumed {
    let switch = cluster.file.machines.iter().find(|machine| machine.id == cluster.node(1).machine).unwrap().pid;
    signal(switch, Signal::STOP);
    let (resumed, visitor) = (Resumed(switch), Visitor::operator(cluster, 1));
    wait_for("a refusal", || (visitor.send("GET /v1/whoami?timeout_ms=1", "").status == 503).then_some(()));
    resumed
}

/// Bug 2501.
#[test]
fn a_long_timeout_does_not_delay_the_refusal() {
    let cluster = start();
    let (_resumed, began) = (cut_off(&cluster), Instant::now());
    let answer = Visitor::operator(&cluster, 1).send("GET /v1/objects/ada?timeout_ms=40000", "");
    assert_eq!(answer.failure(), (503, "refused"));
    assert!(began.elapsed() < Duration::from_secs(20));
}

/// Bug 1509. A busy machine only makes an answer later, so one that is in time shows that the wait was counted.
#[test]
fn the_wait_counts_towards_the_deadline() {
    let cluster = start();
    cluster.ok(1, "PUT", "/v1/scripts/cat", "return { nap = function() world.sleep(600000) end }");
    cluster.ok(1, "PUT", "/v1/objects/yard:cat", json!({ "script": "cat" }));
    let (visitor, outage) = (&Visitor::operator(&cluster, 1), Duration::from_millis(400));
    wait_for("a timeout that is not late by the wait", || {
        let (resumed, began) = (cut_off(&cluster), Instant::now());
        let status = scope(|scope| {
            let napping = scope.spawn(|| visitor.send("POST /v1/objects/yard:cat/events/nap?timeout_ms=3000", ""));
            sleep(outage);
            drop(resumed);
            napping.join().unwrap().status
        });
        (status == 504 && began.elapsed() < Duration::from_secs(3) + outage * 3 / 4).then_some(())
    });
}

/// Bug 2505.
#[test]
fn a_command_gives_its_node_less_time_than_it_has_itself() {
    let (node, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let (path, http) = (folder.path().join("cluster.json"), format!("http://{}", node.local_addr().unwrap()));
    std::fs::write(&path, json!({ "token": "none", "nodes": [{ "http": http }] }).to_string()).unwrap();
    let mut listing = lanternfall().args(["scripts", "--timeout-ms=4000", "--cluster"]).arg(path).spawn().unwrap();
    let request = BufReader::new(node.accept().unwrap().0).lines().next().unwrap().unwrap();
    listing.kill().and(listing.wait()).unwrap();
    assert!(request.contains("timeout_ms=3000"), "{request}");
}
