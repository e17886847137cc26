//! Founders do not start a second world by accident, and a switch does not keep an earlier one's map.

mod cluster;

use cluster::{Cluster, has_ended, lanternfall, refusal, wait_for};
use serde_json::json;
use std::fs;

#[test]
fn a_drained_founder_refuses_to_start_on_an_empty_folder() {
    let cluster = Cluster::start_with(&["--nodes", "5", "--shards-per-node", "1"]);
    assert!(lanternfall().args(["drain", "1", "--cluster"]).arg(cluster.path()).output().unwrap().status.success());
    wait_for("the drained node to end", || has_ended(cluster.node(1).pid).then_some(()));
    fs::remove_dir_all(&cluster.node(1).dir).unwrap();
    assert!(refusal(&mut cluster.command(1)).contains("node 1 has been drained"));
}

#[test]
fn switches_that_outlive_a_world_serve_the_next_ones_map() {
    let mut cluster = Cluster::start_with(&["--nodes", "8", "--machines", "4", "--shards-per-node", "1"]);
    let (founders, joiner) = (cluster.ids(), cluster.join());
    let is_on_joiner = |at: u32| cluster.owner(1, &format!("o{at}")) == joiner;
    wait_for("the joiner to own a shard", || (0..100).any(is_on_joiner).then_some(()));
    founders.iter().chain([&joiner]).for_each(|node| cluster.kill(*node));
    founders.iter().for_each(|node| fs::remove_dir_all(&cluster.node(*node).dir).unwrap());
    cluster.restart_all(&founders);
    for at in 0..100 {
        cluster.ok(1, "PUT", &format!("/v1/objects/o{at}"), json!({}));
    }
}
