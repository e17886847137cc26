//! A revoked token, at a node that has just started and in a request that was already open.

use crate::cluster::{Cluster, PATIENCE, wait_for};
use crate::world::{Visitor, token};
use lanternfall_client::{Client, Options};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

fn revoke(cluster: &Cluster, token: &str) {
    cluster.ok(1, "DELETE", &format!("/v1/tokens/{}", token.rsplit('.').nth(1).unwrap()), "");
}

#[tokio::test]
async fn a_node_that_was_down_at_a_revocation_never_takes_the_token() {
    let mut cluster = Cluster::start(4);
    let leaver = token(&cluster, "operator", "leaver");
    cluster.end(4, Signal::KILL);
    revoke(&cluster, &leaver);
    check_that_the_fourth_node_starts_without_taking(&leaver, &cluster).await;
}

#[tokio::test]
async fn a_node_whose_disk_is_emptied_or_goes_back_never_takes_a_token_that_it_had_refused() {
    for is_emptied in [true, false] {
        let mut cluster = Cluster::start(4);
        let leaver = token(&cluster, "operator", "leaver");
        let (disk, earlier) = (cluster.node(4).dir.clone(), cluster.dir().join("earlier"));
        cluster.end(4, Signal::KILL);
        assert!(Command::new("cp").arg("-a").args([&disk, &earlier]).status().unwrap().success());
        cluster.restart(4);
        revoke(&cluster, &leaver);
        let old = Visitor::holding(&cluster, 4, &leaver);
        wait_for("the token to be refused", || (old.send("GET /v1/whoami", "").status == 401).then_some(()));
        cluster.end(4, Signal::KILL);
        fs::remove_dir_all(&disk).unwrap();
        if !is_emptied {
            fs::rename(&earlier, &disk).unwrap();
        }
        check_that_the_fourth_node_starts_without_taking(&leaver, &cluster).await;
    }
}

/// With the others paused, it cannot win by hearing of the revocation first.
async fn check_that_the_fourth_node_starts_without_taking(leaver: &str, cluster: &Cluster) {
    (1..=3).for_each(|node| cluster.pause(node));
    // It ends when its input closes.
    let mut node = cluster.command(4);
    let mut node =
        node.arg("--tethered").stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    wait_for("the node to serve", || agent.get(format!("{}/healthz", cluster.node(4).http)).call().ok());
    let [old, operator] = [leaver, &cluster.file.token].map(|token| Visitor::holding(cluster, 4, token));
    let over_http = old.send("GET /v1/whoami?timeout_ms=100", "").status;
    let options = Options { machine: Some(cluster.node(4).address.clone()), ..Options::default() };
    let client = Client::connect_with(&cluster.file.with_token(leaver), options).await;
    let by_the_library = match client {
        Ok(client) => client.with_timeout(Duration::from_millis(300)).inquire(4, String::new()).await.map(drop),
        Err(error) => Err(error),
    };
    (1..=3).for_each(|node| cluster.resume(node));
    assert_eq!(over_http, 503);
    // A node that had let the client in would have called the question malformed.
    assert!(by_the_library.is_err_and(|error| !error.message.contains("malformed")));
    wait_for("the node to take tokens", || {
        let is_serving = operator.send("GET /v1/whoami", "").status == 200;
        let status = old.send("GET /v1/whoami", "").status;
        assert!(status == 401 || (status == 503 && !is_serving), "{status}");
        is_serving.then_some(())
    });
    node.kill().unwrap();
    node.wait().unwrap();
}

#[test]
fn a_node_that_was_paused_at_a_revocation_does_not_take_the_token_as_it_wakes() {
    let cluster = Cluster::start(4);
    let leaver = token(&cluster, "operator", "leaver");
    cluster.pause(4);
    std::thread::sleep(Duration::from_millis(1_100));
    revoke(&cluster, &leaver);
    // With the others paused, it cannot win by hearing of the revocation first.
    std::thread::sleep(Duration::from_millis(1_100));
    (1..=3).for_each(|node| cluster.pause(node));
    cluster.resume(4);
    let status = Visitor::holding(&cluster, 4, &leaver).send("GET /v1/whoami?timeout_ms=100", "").status;
    let metrics = Visitor::operator(&cluster, 4).send("GET /metrics", "").status;
    (1..=3).for_each(|node| cluster.resume(node));
    assert!(matches!((status, metrics), (401 | 503, 200)), "{status} {metrics}");
}

struct OpenRequest(BufReader<TcpStream>);

impl OpenRequest {
    /// Returns once node 1 has taken the token, and wants the body.
    fn begin(cluster: &Cluster, token: &str, line: &str) -> OpenRequest {
        let mut socket = TcpStream::connect(&cluster.node(1).http["http://".len()..]).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let headers = "Host: x\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue";
        write!(socket, "{line}?timeout_ms=30000 HTTP/1.1\r\n{headers}\r\nAuthorization: Bearer {token}\r\n\r\n")
            .unwrap();
        let mut request = OpenRequest(BufReader::new(socket));
        assert_eq!(request.status(), "100");
        request
    }

    fn status(&mut self) -> String {
        let line = (&mut self.0).lines().map(Result::unwrap).find(|line| line.starts_with("HTTP/"));
        line.unwrap().split(' ').nth(1).unwrap().into()
    }

    fn finish(mut self, body: &str) -> String {
        self.0.get_mut().write_all(format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len()).as_bytes()).unwrap();
        self.status()
    }
}

#[test]
fn a_request_that_is_open_does_not_outlive_its_token() {
    let cluster = Cluster::start(4);
    let leaver = token(&cluster, "operator", "leaver");
    let requests = [
        ("POST /v1/objects", json!({ "id": "loot", "items": { "coins": 1_000_000 } })),
        ("PUT /v1/objects/loot", json!({ "items": { "coins": 1_000_000 } })),
        ("POST /v1/regions/town/announce", json!({ "ids": ["ann"] })),
        ("POST /v1/watch", json!({ "ids": ["ann"] })),
    ];
    let open = requests.map(|(line, body)| (OpenRequest::begin(&cluster, &leaver, line), line, body));
    revoke(&cluster, &leaver);
    for (request, line, body) in open {
        assert_eq!(request.finish(&format!("{body}\n")), "401", "{line}");
    }
    assert_eq!(Visitor::operator(&cluster, 1).send("GET /v1/objects/loot", "").status, 404);
}
