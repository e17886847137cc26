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
    cluster.found_again(&founders);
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
        cluster.found_again(&founders);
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
    cluster.found_again(&founders);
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

fn empty_all_folders(cluster: &Cluster) {
    cluster.ids().into_iter().for_each(|node| fs::remove_dir_all(&cluster.node(node).dir).unwrap());
}

#[test]
fn blank_founders_wait_for_found_which_names_the_missing_and_takes_only_an_operators_token() {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    let first = cluster.found();
    assert_eq!(first["outcome"], "existed");
    let game = cluster.ok(1, "POST", "/v1/tokens", json!({ "role": "game", "name": "realm" }));
    (1..=4).for_each(|node| cluster.kill(node));
    empty_all_folders(&cluster);
    cluster.restart_all_and(&[1, 2, 3, 4], |cluster| {
        wait_for("the advice", || (1..=4).all(|node| cluster.log(node).contains("lanternfall found")).then_some(()));
        let (status, unready) = cluster.request(2, "GET", "/readyz", &[], "");
        assert!(status == 503 && unready.to_string().contains("lanternfall found"), "{unready}");
        let refused = |words: &[&str]| refusal(lanternfall().args(words).arg("--cluster").arg(cluster.path()));
        assert!(refused(&["status"]).contains("lanternfall found"));
        assert!(refused(&["found", "--token", game["token"].as_str().unwrap()]).contains("a game token cannot"));
        assert!(refused(&["found", "--token", "operator.x.0.y"]).contains("not one of this cluster's"));
        assert_eq!(cluster.request(1, "POST", "/v1/cluster/found", &[], r#"{"world": 1}"#).0, 400);

        cluster.pause(3);
        assert!(
            refused(&["found", "--patience-s", "3"]).contains("3 of 4 nodes have answered, and these are missing: 3")
        );
        cluster.resume(3);
        let second = cluster.found();
        assert!(second["outcome"] == "founded" && second["world"] != first["world"], "{second}");
        assert_eq!(cluster.found(), json!({ "outcome": "existed", "world": second["world"], "nodes": 4 }));
    });
    cluster.ok(4, "PUT", "/v1/objects/door", json!({}));
}

/// Dropping it kills `up`, and so its nodes.
struct Up(std::process::Child);

impl Up {
    fn start(dir: &std::path::Path) -> Up {
        let mut command = lanternfall();
        command.args(["up", "--nodes", "4", "--port", "0", "--dir"]).arg(dir);
        Up(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap())
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn up_founds_no_world_in_a_folder_that_has_had_one_and_says_how_to() {
    let mut cluster = Cluster::start_with(&["--nodes", "4"]);
    cluster.kill_all();
    empty_all_folders(&cluster);
    let mut up = Up::start(cluster.dir());
    let mut lines = BufReader::new(up.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let advice = lines.find(|line| line.contains("lanternfall found")).unwrap();
    assert!(!cluster.path().exists());
    let output = lanternfall().args(advice.split('`').nth(1).unwrap().split(' ').skip(1)).output().unwrap();
    assert!(output.stdout.starts_with(b"founded world"), "{output:?}");
    wait_for("up to finish", || cluster.path().exists().then_some(()));
}

#[test]
fn up_that_was_killed_during_its_first_start_founds_the_world_at_its_next() {
    let dir = tempfile::tempdir().unwrap();
    let first = Up::start(dir.path());
    let early = wait_for("the nodes to start", || ClusterFile::read(dir.path().join("starting.json")).ok());
    wait_for("their folders", || early.nodes.iter().all(|node| node.dir.exists()).then_some(()));
    drop(first);
    wait_for("the nodes to end", || early.nodes.iter().all(|node| has_ended(node.pid)).then_some(()));
    let _second = Up::start(dir.path());
    wait_for("up to finish", || {
        (dir.path().join("cluster.json").exists() && !dir.path().join("starting.json").exists()).then_some(())
    });
}
