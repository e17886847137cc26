//! Nodes join and leave a running cluster.

mod cluster;

use cluster::{Cluster, has_ended, lanternfall, refusal, wait_for};
use lanternfall_model::{MAP_OBJECT, ShardMap};
use lanternfall_sim::cluster::node_info;
use serde_json::json;
use std::io::{BufRead, BufReader};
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

/// What `status` prints, whatever its exit code.
fn status(cluster: &Cluster) -> String {
    let output = lanternfall().args(["status", "--cluster"]).arg(cluster.path()).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn status_says_that_shards_wait_while_two_of_four_disks_take_no_writes() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let cluster = filled(&["--nodes", "4", "--shards-per-node", "1"]);
    let limit_files = |current| {
        for pid in [3, 4].map(|node| Pid::from_raw(cluster.node(node).pid as i32)) {
            prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
        }
    };
    limit_files(Some(0));
    wait_for("the news", || {
        assert_ne!(cluster.request(1, "PUT", "/v1/objects/probe?timeout_ms=200", &[], "{}").0, 201);
        let output = lanternfall().args(["status", "--cluster"]).arg(cluster.path()).output().unwrap();
        let shown = String::from_utf8(output.stdout).unwrap();
        (shown.contains("4 of 4 nodes up") && shown.contains("some shards wait") && !output.status.success())
            .then_some(())
    });
    limit_files(None);
    wait_for("the recovery", || status(&cluster).contains("no shard waits, and every node is ready").then_some(()));
}

/// With four nodes, every shard waits, and so does the directory.
#[test]
fn after_a_blackout_status_asks_for_the_word_that_bars_a_dead_nodes_disk() {
    let mut cluster = filled(&["--nodes", "4", "--shards-per-node", "2"]);
    assert!(refusal(drain(&cluster, 4).arg("--lost")).contains("node 4 still answers"));
    add_to_all(&cluster, 1);
    let made = cluster.ok(1, "POST", "/v1/tokens", json!({"role": "operator", "name": "leaver"}));
    cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", made["id"].as_str().unwrap()), "");
    (1..=4).for_each(|node| cluster.pause(node));
    (1..=4).for_each(|node| cluster.kill(node));

    cluster.start_all(&[1, 2, 3]);
    wait_for("the advice", || status(&cluster).contains("8 shards are not served until node 4 is back").then_some(()));
    assert!(status(&cluster).contains("some shards wait for a node"));
    assert!(status(&cluster).contains("`lanternfall drain 4 --lost`. That loses nothing"));
    let revoked = made["token"].as_str().unwrap();
    assert!(refusal(drain(&cluster, 4).args(["--lost", "--token", revoked])).contains("revoked"));
    assert!(drain(&cluster, 4).arg("--lost").status().unwrap().success());
    assert_all_hold(&cluster, 2, 1);
    assert!(!status(&cluster).contains("--lost"));

    cluster.start_all(&[4]);
    wait_for("the barred node to end", || has_ended(cluster.node(4).pid).then_some(()));
    assert!(cluster.log(4).contains("this folder's disk was declared lost"));
    fs::remove_dir_all(&cluster.node(4).dir).unwrap();
    cluster.restart(4);
    cluster.kill(1);
    assert_all_hold(&cluster, 4, 1);
}

#[test]
fn beside_a_dead_node_of_four_a_restart_serves_and_a_copied_folder_says_what_it_waits_for() {
    let mut cluster = filled(&["--nodes", "4", "--shards-per-node", "1"]);
    [4, 3].into_iter().for_each(|node| cluster.kill(node));
    cluster.restart(3);
    add_to_all(&cluster, 3);

    cluster.kill(3);
    let (dir, first) = (cluster.node(3).dir.clone(), cluster.dir().join("first"));
    fs::rename(&dir, &first).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").arg(&first).arg(&dir).status().unwrap().success());
    cluster.start_all(&[3]);
    let advice = "node 3 has started on another machine or folder, or after a reboot, and node 4 must hear of that. \
                  4 shards are not served until node 4 is back";
    wait_for("the advice", || status(&cluster).contains(advice).then_some(()));
    cluster.restart(4);
    assert_all_hold(&cluster, 3, 1);
}

#[test]
fn two_lost_members_of_the_directory_are_replaced_by_one_command() {
    let mut cluster = filled(&["--nodes", "6", "--shards-per-node", "1"]);
    add_to_all(&cluster, 1);
    let map = ShardMap::founding(cluster.ids().into_iter().map(node_info).collect(), 1);
    let members = &map.shard_of(MAP_OBJECT).members;
    members[..2].iter().for_each(|node| cluster.kill(*node));
    let [first, second] = [members[0].min(members[1]), members[0].max(members[1])];
    let advice = format!("`lanternfall drain {first} {second} --lost`");
    wait_for("the advice", || status(&cluster).contains(&advice).then_some(()));

    let mut both = drain(&cluster, members[0]);
    both.args([&members[1].to_string(), "--lost"]);
    // It is refused until their last words are some seconds old.
    wait_for("the drain", || both.status().unwrap().success().then_some(()));
    assert_all_hold(&cluster, members[2], 1);
    assert!(status(&cluster).contains("4 of 4 nodes up"));
}

#[test]
fn a_new_world_in_three_zones_serves_without_one_and_balancers_keep_the_rest() {
    let mut cluster = filled(&["--nodes", "6", "--zones", "3", "--shards-per-node", "2"]);
    assert_eq!(cluster.ok(1, "GET", "/v1/cluster", "")["vital_zones"], json!({}));
    for (round, zone) in [[1, 4], [2, 5], [3, 6]].into_iter().enumerate() {
        let survivor = zone[0] + 1;
        zone.iter().for_each(|node| cluster.kill(*node));
        add_to_all(&cluster, survivor);
        assert_eq!(cluster.request(survivor, "GET", "/servingz", &[], "").0, 200);
        assert_eq!(cluster.ok(survivor, "GET", "/v1/cluster", "")["waiting"], json!([]));
        cluster.restart_all(&zone);
        assert_all_hold(&cluster, zone[0], round as u64 + 1);
    }
}

#[test]
fn three_members_of_a_shard_are_not_advised_lost_and_a_refusal_bars_none() {
    let mut cluster = filled(&["--nodes", "7", "--shards-per-node", "1"]);
    (4..=6).for_each(|node| cluster.kill(node));
    wait_for("the advice", || status(&cluster).contains("Nodes [4, 5, 6] cannot all be declared lost").then_some(()));
    assert!(!status(&cluster).contains("--lost"));
    let refused = || refusal(drain(&cluster, 4).args(["5", "6", "--lost"]));
    wait_for("the refusal", || refused().contains("would lose a third copy").then_some(()));
    cluster.restart_all(&[4, 5, 6]);
    assert_all_hold(&cluster, 4, 0);
}

#[test]
fn with_half_of_the_nodes_down_status_advises_empty_folders_and_that_serves_again() {
    let mut cluster = filled(&["--nodes", "4", "--shards-per-node", "1"]);
    (3..=4).for_each(|node| cluster.kill(node));
    wait_for("the advice", || status(&cluster).contains("start a node with an empty folder").then_some(()));
    assert!(!status(&cluster).contains("--lost"));
    (3..=4).for_each(|node| fs::remove_dir_all(&cluster.node(node).dir).unwrap());
    cluster.restart_all(&[3, 4]);
    assert_all_hold(&cluster, 3, 0);

    (2..=4).for_each(|node| cluster.kill(node));
    (2..=4).for_each(|node| fs::remove_dir_all(&cluster.node(node).dir).unwrap());
    cluster.start_all(&[2, 3, 4]);
    wait_for("the last resort", || status(&cluster).contains("lack three of their copies").then_some(()));
}

#[test]
fn the_drain_of_one_of_two_lost_nodes_ends_and_names_the_other() {
    let mut cluster = filled(&["--nodes", "6", "--shards-per-node", "1"]);
    (5..=6).for_each(|node| cluster.kill(node));
    let attempt = || String::from_utf8(drain(&cluster, 5).arg("--lost").output().unwrap().stderr).unwrap();
    let error = wait_for("the bar", || Some(attempt()).filter(|error| !error.contains("still answers")));
    assert!(error.contains("are barred, but") && error.contains("`lanternfall drain 6 --lost`"), "{error}");
    assert!(drain(&cluster, 5).args(["6", "--lost"]).status().unwrap().success());
    assert_all_hold(&cluster, 1, 0);
}

#[test]
fn a_word_that_too_few_nodes_could_save_bars_no_disk() {
    let mut cluster = filled(&["--nodes", "5", "--shards-per-node", "1"]);
    let obstacles = [2, 3].map(|node| cluster.node(node).dir.join("map.draft"));
    obstacles.iter().for_each(|obstacle| wait_for("the last save", || fs::create_dir(obstacle).ok()));
    cluster.kill(5);
    let declare = || cluster.request(1, "POST", "/v1/cluster/nodes/5/lost?timeout_ms=2000", &[], "").0;
    wait_for("the timeout", || (declare() == 504).then_some(()));
    wait_for("the cause", || status(&cluster).contains("node 2 is not ready: it cannot save its map").then_some(()));
    obstacles.iter().for_each(|obstacle| fs::remove_dir(obstacle).unwrap());
    cluster.restart(5);
    assert_all_hold(&cluster, 5, 0);
}

#[test]
fn a_bar_is_not_answered_before_most_nodes_have_saved_it() {
    let mut cluster = filled(&["--nodes", "5", "--shards-per-node", "1"]);
    // A folder in the place of the map's draft makes each save fail.
    let obstacles = [2, 3].map(|node| cluster.node(node).dir.join("map.draft"));
    obstacles.iter().for_each(|obstacle| wait_for("the last save", || fs::create_dir(obstacle).ok()));
    cluster.kill(5);
    let declare = || cluster.request(1, "POST", "/v1/cluster/nodes/5/lost?timeout_ms=2000", &[], "").0;
    assert_eq!(wait_for("the bar", || Some(declare()).filter(|status| ![409, 503].contains(status))), 504);
    obstacles.iter().for_each(|obstacle| fs::remove_dir(obstacle).unwrap());
    wait_for("the answer", || (declare() == 200).then_some(()));
    // The second finds that the node has left.
    (0..2).for_each(|_| assert!(drain(&cluster, 5).arg("--lost").status().unwrap().success()));
}

#[test]
fn a_joiner_refuses_the_folder_of_another_at_its_binary_address() {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    let joiner = cluster.join();
    cluster.kill(joiner);
    let port = format!("http={}", cluster.node(joiner).http.rsplit_once(':').unwrap().1);
    let words = cluster.node(joiner).command[1..].iter().map(|word| word.replace(&port, "http=1"));
    let mut neighbour =
        lanternfall().args(words).args(["--http", "127.0.0.1:0"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(neighbour.stderr.take().unwrap()).lines().map(Result::unwrap);
    let verdict = lines.find(|line| line.contains("started") || line.contains("belongs"));
    drop((neighbour.kill(), neighbour.wait()));
    assert!(verdict.unwrap().contains("the data folder belongs to node 5"));
}

#[test]
fn a_drain_of_more_nodes_than_can_be_spared_drains_none() {
    let cluster = Cluster::start_with(&["--nodes", "6", "--shards-per-node", "1"]);
    assert!(refusal(drain(&cluster, 2).args(["3", "4"])).contains("fewer than 4 nodes"));
    assert!(drain(&cluster, 5).arg("6").status().unwrap().success());
    assert!(status(&cluster).contains("4 of 4 nodes up"));
}

#[test]
fn an_operator_gives_a_region_its_own_shard_and_is_told_why_shards_have_moved() {
    let cluster = filled(&["--nodes", "4", "--shards-per-node", "1"]);
    let command = |words: &[&str]| {
        let mut command = lanternfall();
        command.args(words).arg("--cluster").arg(cluster.path());
        command
    };
    let printed = |words: &[&str]| {
        let output = command(words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    for _ in 0..2 {
        assert!(printed(&["shard", "split", "o7"]).starts_with("region o7 has shard 4 to itself, on node "));
    }
    assert!(refusal(&mut command(&["shard", "split", "no such id"])).contains("no such id"));
    add_to_all(&cluster, 2);
    assert_all_hold(&cluster, 3, 1);
    let table = printed(&["shard", "list"]);
    assert!(table.lines().count() == 7 && table.contains("o7 (100%)") && table.contains(" MB"), "{table}");
    let shards = cluster.ok(1, "GET", "/v1/cluster/shards", "");
    let alone = shards["shards"].as_array().unwrap().iter().find(|it| it["shard"] == 4).unwrap();
    assert!(alone["first_slot"] == alone["last_slot"] && alone["load"]["objects"] == 1, "{alone}");
    assert!(printed(&["status"]).contains("shard 4 splits off shard 5, because an operator asked"));
    // These address every shard, also the one with a single slot.
    let folder = tempfile::tempdir().unwrap();
    printed(&["backup", folder.path().join("world.jsonl").to_str().unwrap()]);
    assert_eq!(printed(&["creator", "objects", "operator"]).lines().count(), OBJECTS);
}
