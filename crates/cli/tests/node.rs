//! Node processes: what they refuse, what they survive, and how they stop.

mod cluster;

use cluster::{Cluster, PATIENCE, has_ended, lanternfall, refusal, signal, wait_for};
use lanternfall_client::ClusterFile;
use lanternfall_client::transport::{Hello, encode_opening, put_frame};
use rustix::process::Signal;
use serde_json::json;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Command, Stdio};
use std::{fs, path::Path};

fn in_dir(dir: &Path, words: &str) -> Command {
    let mut command = lanternfall();
    command.current_dir(dir).args(words.split(' '));
    command
}

/// Sends the bytes, and returns all that comes back before the node closes the connection.
fn exchange(address: &str, bytes: &[u8]) -> Vec<u8> {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // The node may hang up at any point.
    let _ = (socket.write_all(bytes), socket.shutdown(Shutdown::Write));
    let mut answer = Vec::new();
    let ending = socket.read_to_end(&mut answer);
    assert!(!ending.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "the node kept the connection");
    answer
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let states =
        std::iter::successors(Some(seed), |state| Some(state.wrapping_mul(6364136223846793005).wrapping_add(1)));
    states.skip(1).map(|state| (state >> 56) as u8).take(length).collect()
}

#[test]
fn a_node_stays_on_loopback_unless_told_and_then_needs_tls() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("hosts"), "one.invalid nodes=4\n").unwrap();
    let node = |options: &str| {
        refusal(&mut in_dir(dir.path(), &format!("node --dir data --hosts hosts --credentials keys {options}")))
    };
    assert!(node("--id 1").contains("`lanternfall credentials DIR` makes it"));
    assert!(in_dir(dir.path(), "credentials keys").output().unwrap().status.success());
    assert!(refusal(&mut in_dir(dir.path(), "credentials keys")).contains("already"));
    assert!(node("--id 5").contains("there is no node 5"));
    assert!(node("--id 1").contains("only with --bind"));
    assert!(node("--id 1 --bind 0.0.0.0 --plaintext").contains("needs TLS"));
    fs::remove_file(dir.path().join("keys/node.key")).unwrap();
    assert!(node("--id 1 --bind 0.0.0.0").contains("node.key"));
    assert!(!dir.path().join("data").exists());
}

#[test]
fn a_folder_serves_only_its_own_node_and_may_be_lost() {
    let mut cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/objects/a", json!({"state": {"kept": true}}));
    assert!(refusal(&mut cluster.command(1)).contains("a running node is using it"));
    cluster.kill(1);
    assert!(in_dir(cluster.dir(), "credentials other").output().unwrap().status.success());
    for stranger in ["--id 2 --credentials credentials", "--id 1 --credentials other"] {
        let command = format!("node --dir node-1 --hosts hosts --plaintext {stranger}");
        assert!(refusal(&mut in_dir(cluster.dir(), &command)).contains("it belongs to node-1-"));
    }
    fs::remove_dir_all(&cluster.node(1).dir).unwrap();
    cluster.restart(1);
    cluster.kill(2);
    cluster.ok(1, "PATCH", "/v1/objects/a", json!({"set": {"more": 1}}));
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/a", "")["state"], json!({"kept": true, "more": 1}));
}

#[test]
fn garbage_on_either_port_harms_no_node() {
    for options in [&["--nodes", "4"][..], &["--nodes", "4", "--tls"]] {
        let cluster = Cluster::start_with(options);
        let node = cluster.node(1);
        for seed in 0..200 {
            let garbage = noise(seed, 1 << (seed % 17));
            let mut after_hello = Vec::new();
            put_frame(
                &mut after_hello,
                &encode_opening(&Hello::Client { token: cluster.file.token.clone(), nonce: 1, wants_map: false }),
            );
            put_frame(&mut after_hello, &[&[seed as u8 % 8][..], &garbage].concat());
            exchange(&node.address, &garbage);
            exchange(&node.address, &after_hello);
            exchange(node.http.split_once("//").unwrap().1, &garbage);
        }
        cluster.ok(1, "PUT", "/v1/objects/a", "{}");
        assert!(!has_ended(node.pid) && !cluster.log(1).contains("panicked"));
    }
}

#[test]
fn a_stopping_node_hands_its_shards_over_first() {
    let mut cluster = Cluster::start(5);
    cluster.ok(1, "PUT", "/v1/objects/a", json!({"state": {"count": 1}}));
    let owner = cluster.owner(1, "a");
    cluster.end(owner, Signal::TERM);
    assert!(cluster.log(owner).contains("stopping shards_left=0"));
    let other = owner % 5 + 1;
    assert_ne!(cluster.owner(other, "a"), owner);
    assert_eq!(cluster.ok(other, "GET", "/v1/objects/a", "")["state"], json!({"count": 1}));
}

/// The steps of docs/operations.md, with two names for loopback as the two hosts.
#[test]
fn a_fleet_starts_from_a_hosts_file_with_tls() {
    // `up` finds free ports and holds them, and its helper makes the requests.
    let mut cluster = Cluster::start(4);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    let port: u16 = cluster.node(1).http.rsplit_once(':').unwrap().1.parse().unwrap();
    let dir = cluster.dir().join("fleet");
    fs::create_dir(&dir).unwrap();
    let hosts = format!("\u{feff}127.0.0.1 nodes=2 http={port}\r\n\r\nlocalhost nodes=2 http={}\r\n", port + 4);
    fs::write(dir.join("hosts"), hosts).unwrap();
    for step in ["credentials keys --hosts hosts", "cluster-file --hosts hosts --credentials keys --out cluster.json"] {
        assert!(in_dir(&dir, step).output().unwrap().status.success());
    }
    let start = |host| {
        let command = format!("host {host} --dir data --hosts hosts --credentials keys");
        KillOnDrop(in_dir(&dir, &command).stdout(Stdio::piped()).spawn().unwrap())
    };
    let mut hosts = ["127.0.0.1", "localhost"].map(start);
    assert!(in_dir(&dir, "found --cluster cluster.json").output().unwrap().status.success());
    for host in &mut hosts {
        assert_eq!(BufReader::new(host.0.stdout.take().unwrap()).lines().next().unwrap().unwrap(), "ready");
    }

    cluster.file = ClusterFile::read(dir.join("cluster.json")).unwrap();
    assert!(cluster.node(2).http.starts_with("https://localhost:"));
    cluster.ok(1, "PUT", "/v1/objects/a", json!({"items": {"coins": 5}}));
    assert_eq!(cluster.ok(2, "GET", "/v1/objects/a", "")["items"], json!({"coins": 5}));
    assert!(!exchange(&format!("127.0.0.1:{port}"), b"GET /healthz HTTP/1.0\r\n\r\n").starts_with(b"HTTP"));

    fs::write(dir.join("more"), format!("127.0.0.2 nodes=2 http={port}\n")).unwrap();
    let seed = &cluster.node(1).address;
    let join = format!("host 127.0.0.2 --join {seed} --dir more-data --hosts more --credentials keys");
    let _joiners = KillOnDrop(in_dir(&dir, &join).stdout(Stdio::null()).spawn().unwrap());
    // The first host's switch has left the port after its own free.
    let mut third = in_dir(&dir, &format!("node --join {seed} --attach --dir third --credentials keys --at"));
    third.arg(format!("127.0.0.1 http={} port={}", port + 3, port + 2));
    let _third = KillOnDrop(third.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_for("the joiners to own shards", || {
        let nodes = cluster.ok(1, "GET", "/v1/cluster", "")["nodes"].take();
        [4, 5, 6].iter().all(|at| nodes[at]["owned"].as_u64() > Some(0)).then_some(())
    });

    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", hosts[0].0.id())).unwrap();
    let is_switch = |pid: &&str| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains("\0switch\0");
    signal(children.split_whitespace().find(is_switch).unwrap().parse().unwrap(), Signal::KILL);
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/a", "")["items"], json!({"coins": 5}), "`host` restarts it");

    signal(hosts[0].0.id(), Signal::TERM);
    assert!(hosts[0].0.wait().unwrap().success());
    assert!(fs::read_to_string(dir.join("data/logs/node-1.log")).unwrap().contains("handing shards over"));
}

#[test]
fn a_host_on_a_new_disk_leaves_its_drained_founder_out() {
    let mut cluster = Cluster::start(4);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    let port: u16 = cluster.node(1).http.rsplit_once(':').unwrap().1.parse().unwrap();
    let dir = cluster.dir().join("fleet");
    fs::create_dir(&dir).unwrap();
    let line = |host| format!("127.0.0.{host} nodes=2 http={port}\n");
    fs::write(dir.join("hosts"), String::from_iter((1..=4).map(line))).unwrap();
    for step in ["credentials keys", "cluster-file --hosts hosts --credentials keys --plaintext --out cluster.json"] {
        assert!(in_dir(&dir, step).output().unwrap().status.success());
    }
    let start = |host: u32| {
        let command = format!("host 127.0.0.{host} --dir data-{host} --hosts hosts --credentials keys --plaintext");
        KillOnDrop(in_dir(&dir, &command).stdout(Stdio::piped()).spawn().unwrap())
    };
    let is_ready = |host: &mut KillOnDrop| {
        BufReader::new(host.0.stdout.take().unwrap()).lines().next().is_some_and(|line| line.unwrap() == "ready")
    };
    let mut hosts = [1, 2, 3, 4].map(start);
    assert!(in_dir(&dir, "found --cluster cluster.json").output().unwrap().status.success());
    assert!(hosts.iter_mut().all(is_ready));
    let nodes = ClusterFile::read(dir.join("cluster.json")).unwrap().nodes;
    let drained = nodes.iter().find(|node| node.http.contains("127.0.0.4")).unwrap().id;
    assert!(in_dir(&dir, &format!("drain {drained} --cluster cluster.json")).output().unwrap().status.success());
    wait_for("the drain to be noted", || dir.join(format!("keys/drained-{drained}")).exists().then_some(()));
    signal(hosts[3].0.id(), Signal::TERM);
    hosts[3].0.wait().unwrap();
    fs::remove_dir_all(dir.join("data-4")).unwrap();
    assert!(is_ready(&mut start(4)), "the host gave up its healthy node");
}

#[test]
fn a_slip_in_a_zone_founds_no_world_and_labels_that_renumber_the_nodes_are_refused() {
    let mut cluster = Cluster::start(4);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    let port: u16 = cluster.node(1).http.rsplit_once(':').unwrap().1.parse().unwrap();
    let dir = cluster.dir().join("fleet");
    fs::create_dir(&dir).unwrap();
    let write_hosts = |net: u8, zones: [&str; 4]| {
        let lines = (1..).zip(zones).map(|(host, zone)| format!("127.0.{net}.{host} http={port} zone={zone}\n"));
        fs::write(dir.join("hosts"), String::from_iter(lines)).unwrap();
    };
    let common = "--hosts hosts --credentials keys --plaintext";
    let host = |net: u8, host: u8| in_dir(&dir, &format!("host 127.0.{net}.{host} --dir data-{host} {common}"));
    let start_all = || [1, 2, 3, 4].map(|number| KillOnDrop(host(0, number).stdout(Stdio::null()).spawn().unwrap()));
    let stop_all = |hosts: [KillOnDrop; 4]| {
        hosts.iter().for_each(|host| signal(host.0.id(), Signal::TERM));
        hosts.into_iter().for_each(|mut host| drop(host.0.wait()));
    };
    let printed = |words: &str| {
        let output = in_dir(&dir, words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };

    write_hosts(0, ["east", "East", "west", "west"]);
    assert!(refusal(&mut in_dir(&dir, "credentials keys --hosts hosts")).contains("line 2"));
    printed("credentials keys");
    printed(&format!("cluster-file {common} --out cluster.json"));
    let hosts = start_all();
    assert!(refusal(&mut in_dir(&dir, "found --cluster cluster.json")).contains("has the zone `East`"));
    stop_all(hosts);

    write_hosts(0, ["east", "east", "west", "west"]);
    printed(&format!("cluster-file {common} --out cluster.json"));
    let hosts = start_all();
    for command in ["found", "status"] {
        let zones = "zone east: 127.0.0.1, 127.0.0.2\nzone west: 127.0.0.3, 127.0.0.4\n";
        assert!(printed(&format!("{command} --cluster cluster.json")).contains(zones), "{command}");
    }
    wait_for("the map to be saved", || dir.join("data-2/node-3/map").exists().then_some(()));
    stop_all(hosts);

    // The second host is node 3, and would become node 2.
    write_hosts(0, ["east", "north", "west", "south"]);
    let complaint = "is node 3 of this world, but the hosts file now makes it node 2";
    assert!(refusal(&mut host(0, 2)).contains(complaint));
    assert!(refusal(&mut in_dir(&dir, &format!("node --id 3 --dir data-2/node-3 {common}"))).contains(complaint));
    write_hosts(1, ["east", "north", "west", "south"]);
    assert!(refusal(&mut host(1, 2)).contains("holds node 3"));
}

#[test]
fn an_empty_folder_takes_the_place_of_no_live_node() {
    let mut cluster = Cluster::start(4);
    cluster.ids().into_iter().for_each(|id| cluster.kill(id));
    let port: u16 = cluster.node(1).http.rsplit_once(':').unwrap().1.parse().unwrap();
    let dir = cluster.dir().join("fleet");
    fs::create_dir(&dir).unwrap();
    for (file, hosts) in [("hosts", [1, 2, 3, 4]), ("swapped", [2, 1, 3, 4])] {
        let lines = hosts
            .iter()
            .zip(["a", "a", "b", "b"])
            .map(|(host, zone)| format!("127.0.0.{host} http={port} zone={zone}\n"));
        fs::write(dir.join(file), String::from_iter(lines)).unwrap();
    }
    let node = |words: &str| in_dir(&dir, &format!("node {words} --credentials keys --plaintext"));
    let start = |host: u8| {
        let mut command = node(&format!("--host 127.0.0.{host} --hosts hosts --dir data-{host}"));
        KillOnDrop(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let succeeds = |words: &str| in_dir(&dir, words).output().unwrap().status.success();
    assert!(succeeds("credentials keys"));
    assert!(succeeds("cluster-file --hosts hosts --credentials keys --plaintext --out cluster.json"));
    // The zones make the second line node 3.
    let [second, others @ ..] = [2, 1, 3, 4].map(start);
    assert!(succeeds("found --cluster cluster.json"));
    assert!(
        fs::read_dir(dir.join("data-2")).unwrap().any(|it| it
            .unwrap()
            .file_name()
            .to_str()
            .unwrap()
            .contains("node-3-of"))
    );

    drop(second);
    fs::write(dir.join("named"), fs::read_to_string(dir.join("hosts")).unwrap().replace("127.0.0.1", "localhost"))
        .unwrap();
    let complaints = [
        ("--host 127.0.0.2 --hosts swapped", "of this world, but the hosts file now makes it node"),
        ("--id 1 --hosts named --bind 127.0.0.2", "another process answers at the node's address"),
    ];
    for (number, (words, complaint)) in complaints.into_iter().enumerate() {
        // A machine that is slow to answer is not waited for, and the node then runs.
        wait_for("the refusal", || {
            let mut child =
                KillOnDrop(node(&format!("{words} --dir new-{number}")).stderr(Stdio::piped()).spawn().unwrap());
            let mut lines = BufReader::new(child.0.stderr.take().unwrap()).lines().map_while(Result::ok);
            let last = lines.find(|line| line.contains(complaint) || line.contains("started"));
            drop(child);
            fs::remove_dir_all(dir.join(format!("new-{number}"))).unwrap();
            last.filter(|line| line.contains(complaint))
        });
    }
    wait_for("a write", || succeeds("spawn ada --cluster cluster.json").then_some(()));
    others.into_iter().for_each(|mut node| assert!(node.0.try_wait().unwrap().is_none()));
}

#[test]
fn a_renewal_takes_names_at_a_repeated_first_step_and_refuses_them_later() {
    let dir = tempfile::tempdir().unwrap();
    let credentials = |words: &str| in_dir(dir.path(), &format!("credentials keys {words}"));
    let take = |words: &str| assert!(credentials(words).output().unwrap().status.success(), "{words}");
    take("--name old.example.net");
    take("--renew --step 1 --name [::2]");
    (0..2).for_each(|_| take("--renew --step 1 --name new.example.net --drop-name old.example.net"));
    take("--renew --step 1");
    assert!(refusal(&mut credentials("--renew --step 2 --name late.example.net")).contains("only --step 1"));
    ["--renew --step 2 --name [::2]", "--renew --step 3", "--renew --step 3"].into_iter().for_each(take);
    let keys = lanternfall_server::credentials::Credentials::read(&dir.path().join("keys")).unwrap();
    assert_eq!(Vec::from_iter(keys.certified_names().unwrap()), ["::2", "new.example.net"]);
}

#[test]
fn a_cluster_file_keeps_its_joiners_only_through_a_renewal() {
    let dir = tempfile::tempdir().unwrap();
    let run = |words: &str| assert!(in_dir(dir.path(), words).output().unwrap().status.success(), "{words}");
    fs::write(dir.path().join("hosts"), String::from_iter((1..=4).map(|host| format!("127.0.0.{host}\n")))).unwrap();
    let (write, path) =
        ("cluster-file --hosts hosts --credentials keys --out cluster.json", dir.path().join("cluster.json"));
    ["credentials keys", write].into_iter().for_each(run);
    let mut file = ClusterFile::read(&path).unwrap();
    file.nodes.push(lanternfall_client::ClusterNode { id: 5, ..file.nodes[0].clone() });
    fs::write(&path, serde_json::to_string(&file).unwrap()).unwrap();
    ["credentials keys --renew --step 1", write].into_iter().for_each(run);
    let renewed = ClusterFile::read(&path).unwrap();
    assert_eq!(Vec::from_iter(renewed.nodes.iter().map(|node| node.id)), [1, 2, 3, 4, 5]);
    assert_ne!(renewed.ca, file.ca);
    run(write);
    assert_eq!(ClusterFile::read(&path).unwrap().nodes.len(), 4, "a new world's file has an old world's joiner");
}

#[test]
fn a_renewal_keeps_the_certificates_names_and_rolls_while_the_world_takes_writes() {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1", "--tls"]);
    let keys = cluster.dir().join("credentials");
    let renew =
        |words: &str| assert!(in_dir(&keys, &format!("credentials . --renew {words}")).status().unwrap().success());
    cluster.ok(1, "PUT", "/v1/objects/till", json!({"state": {"n": 0}}));
    let mut count = 0;
    for words in ["--step 1 --name *.example.net --name old.example.org", "--step 2", "--step 3"] {
        renew(words);
        cluster.file.ca = Some(fs::read_to_string(keys.join("ca.pem")).unwrap());
        fs::write(cluster.path(), serde_json::to_string(&cluster.file).unwrap()).unwrap();
        for node in cluster.ids() {
            cluster.end(node, Signal::TERM);
            cluster.restart(node);
            for asked in cluster.ids() {
                cluster.ok(asked, "PATCH", "/v1/objects/till", json!({"add": {"n": 1}}));
                count += 1;
            }
        }
        for command in ["token list", "get till"] {
            assert!(
                in_dir(cluster.dir(), &format!("{command} --cluster cluster.json")).output().unwrap().status.success()
            );
        }
    }
    assert_eq!(cluster.ok(1, "GET", "/v1/objects/till", "")["state"]["n"], count);
    assert_eq!(cluster.file.ca.as_ref().unwrap().matches("BEGIN").count(), 1);

    renew("--name 10.0.0.9 --drop-name old.example.org");
    let names = lanternfall_server::credentials::Credentials::read(&keys).unwrap().certified_names().unwrap();
    assert_eq!(Vec::from_iter(names), ["*.example.net", "10.0.0.9"]);
}

struct KillOnDrop(std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn a_node_starts_again_when_its_hypervisor_counts_another_generation() {
    use std::os::unix::fs::FileExt;
    let mut cluster = Cluster::start(4);
    let path = cluster.dir().join("vmclock");
    let device = fs::File::create(&path).unwrap();
    let write = |at: u64, word: u64| device.write_all_at(&word.to_le_bytes(), at).unwrap();
    let (marker_at, flags_at, generation_at) = (16, 24, 104);
    device.write_all_at(b"VCLK", 0).unwrap();
    write(flags_at, 1 << 8);
    write(generation_at, 7);
    cluster.kill(2);
    cluster.set_variable(2, "LANTERNFALL_VMCLOCK", &path);
    cluster.restart(2);
    let status = lanternfall().args(["status", "--cluster"]).arg(cluster.path()).output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("nodes with no generation counter: 3."));

    let starts = || cluster.log(2).matches("started node=2").count();
    write(marker_at, 1);
    cluster.ok(2, "PUT", "/v1/objects/chest", json!({"state": {"gold": 7}}));
    assert_eq!(starts(), 2);
    write(generation_at, 8);
    wait_for("the node to start again", || (starts() == 3).then_some(()));
    wait_for("it to be ready", || (cluster.log(2).lines().filter(|it| *it == "ready").count() == 2).then_some(()));
    assert_eq!(cluster.ok(2, "GET", "/v1/objects/chest", "")["state"]["gold"], 7);
    assert!(starts() == 3 && !has_ended(cluster.node(2).pid));
}
