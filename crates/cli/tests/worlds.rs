//! Founders do not start a second world by accident, and a switch does not keep an earlier one's map.

mod cluster;

use cluster::{Cluster, has_ended, lanternfall, refusal, wait_for};
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::Code;
use lanternfall_model::protocol::Create;
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::{fs, path::PathBuf, process::Stdio, time::Duration};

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

/// With two nodes on a machine the switches run on, and so do their links.
#[test]
fn a_client_that_outlives_its_world_is_told_so_and_sends_nothing_to_the_next() {
    for nodes in ["4", "8"] {
        let mut cluster = Cluster::start_with(&["--nodes", nodes, "--machines", "4", "--shards-per-node", "1"]);
        let (runtime, file) = (tokio::runtime::Runtime::new().unwrap(), ClusterFile::read(cluster.path()).unwrap());
        let client = runtime.block_on(Client::connect(&file)).unwrap().with_timeout(Duration::from_secs(60));
        runtime.block_on(client.create("before", Create::default())).unwrap();
        let mut following = client.follow("before");
        runtime.block_on(following.next()).unwrap();

        let founders = cluster.ids();
        founders.iter().for_each(|node| cluster.kill(*node));
        let _under_way = client.create("meanwhile", Create::default());
        founders.iter().for_each(|node| fs::remove_dir_all(&cluster.node(*node).dir).unwrap());
        cluster.restart_all(&founders);
        let error = wait_for("the follower to be told", || following.try_next()?.err());
        assert!(error.code == Code::Denied && error.message.contains("another world"), "{error}");
        assert_eq!(runtime.block_on(client.create("after", Create::default())), Err(error));
        let fresh = runtime.block_on(Client::connect(&file)).unwrap().with_timeout(Duration::from_secs(60));
        for id in ["meanwhile", "after"] {
            runtime.block_on(fresh.create(id, Create::default())).unwrap();
        }
    }
}

/// Two nodes join. Then the founders found a new world, and `kept`'s earlier folder is given.
fn found_again(kept: u32) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    let (founders, last) = (cluster.ids(), [cluster.join(), cluster.join()][1]);
    let is_on_last = |at: u32| cluster.owner(1, &format!("o{at}")) == last;
    wait_for("the joiner to own a shard", || (0..100).any(is_on_last).then_some(()));
    let earlier = cluster.dir().join("earlier");
    (1..=last).for_each(|node| cluster.kill(node));
    fs::rename(&cluster.node(kept).dir, &earlier).unwrap();
    (1..=last).filter(|node| *node != kept).for_each(|node| fs::remove_dir_all(&cluster.node(node).dir).unwrap());
    cluster.restart_all(&founders);
    (cluster, earlier)
}

fn put_back(cluster: &mut Cluster, node: u32, folder: PathBuf) {
    cluster.kill(node);
    fs::remove_dir_all(&cluster.node(node).dir).unwrap();
    fs::rename(folder, &cluster.node(node).dir).unwrap();
}

#[test]
fn a_joiner_whose_log_is_lost_does_not_bring_an_earlier_worlds_map() {
    let (mut cluster, earlier) = found_again(5);
    cluster.restart(5);
    let files = fs::read_dir(&earlier).unwrap().map(|entry| entry.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "log")).for_each(|path| fs::write(path, "?").unwrap());
    put_back(&mut cluster, 5, earlier);
    cluster.restart(5);
    for node in 1..=5 {
        assert_eq!(cluster.ok(node, "GET", "/v1/cluster", "")["nodes"].as_array().unwrap().len(), 5);
    }
}

/// The others are down, so the stranger cannot learn that it is one.
#[test]
fn a_client_is_not_given_the_map_of_an_earlier_worlds_folder() {
    let (mut cluster, earlier) = found_again(1);
    put_back(&mut cluster, 1, earlier);
    (2..=4).for_each(|node| cluster.kill(node));
    let mut command = cluster.command(1);
    let mut stranger = command.arg("--tethered").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(stranger.stderr.take().unwrap()).lines();
    // Only its map names the joiners' machines.
    assert!(lines.any(|line| line.unwrap().contains("127.0.0.6")));
    let mut file: ClusterFile = serde_json::from_slice(&fs::read(cluster.path()).unwrap()).unwrap();
    file.nodes.retain(|node| node.id == 1);
    file.machines.clear();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let nodes = runtime.block_on(async { Client::connect(&file).await.map(|client| client.map().nodes.len()) });
    let mut command = cluster.command(5);
    let mut joiner = command.arg("--tethered").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(joiner.stderr.take().unwrap()).lines().map(Result::unwrap);
    let verdict = lines.find(|line| line.contains("cannot join yet") || line.contains("started node=")).unwrap();
    for mut process in [stranger, joiner] {
        process.kill().and_then(|()| process.wait()).unwrap();
    }
    assert!(nodes.unwrap_err().message.contains("still starting"));
    assert!(verdict.contains("still starting"), "a joiner on the same host: {verdict}");
}
