//! Large requests that never finish arriving, or are never answered.

use crate::cluster::{Cluster, PATIENCE, wait_for};
use crate::world::{Visitor, metric, token};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

const MIB: usize = 1 << 20;

fn send(cluster: &Cluster, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.node(1).http.strip_prefix("http://").unwrap()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    // The node may hang up first.
    _ = socket.write_all(bytes);
    socket
}

fn begin_upload(cluster: &Cluster, token: &str, line: &str) -> TcpStream {
    let head = format!("{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {MIB}\r\n\r\n");
    send(cluster, (head + &" ".repeat(MIB - 10)).as_bytes())
}

fn is_waiting(socket: &&TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[track_caller]
fn wait_until_left(sockets: &[TcpStream], count: usize) {
    wait_for("the excess to be refused", || (sockets.iter().filter(is_waiting).count() == count).then_some(()));
}

#[test]
fn unfinished_uploads_are_bounded_for_each_holder_and_in_all() {
    let cluster = Cluster::start(4);
    let flood = |name: &str, line, count| {
        let token = token(&cluster, "creator", name);
        Vec::from_iter((0..count).map(|_| begin_upload(&cluster, &token, line)))
    };
    let mut sockets = flood("alice", "PUT /v1/objects/r:a", 40);
    wait_until_left(&sockets, 16);
    let mut refusal = String::new();
    sockets.iter().find(|socket| !is_waiting(socket)).unwrap().read_to_string(&mut refusal).ok();
    assert!(refusal.starts_with("HTTP/1.1 429") && refusal.contains("retry-after: 1\r\n"), "{refusal}");

    sockets.extend((0..11).flat_map(|number| flood(&format!("c{number}"), "PUT /v1/scripts/a", 16)));
    wait_until_left(&sockets, 128);
    let newcomer = Visitor::holding(&cluster, 1, &token(&cluster, "creator", "bob"));
    newcomer.send("PUT /v1/objects/r:b", " ".repeat(MIB - 2) + "{}").ok();

    drop(sockets);
    wait_for("the room to be free", || (metric(&cluster, "lanternfall_http_body_bytes") == 0.0).then_some(()));
    let loaders = Vec::from_iter((0..20).map(|_| begin_upload(&cluster, &cluster.file.token, "POST /v1/objects")));
    wait_until_left(&loaders, 16);
}

#[test]
fn large_requests_for_a_lost_shard_leave_their_holder_room_for_others() {
    let cluster = Cluster::start(8);
    let token = token(&cluster, "creator", "alice");
    let [lost, healthy] =
        [6, 1].map(|node| (0..).map(|it| format!("r{it}:a")).find(|id| cluster.owner(1, id) == node).unwrap());
    let body = " ".repeat(MIB - 2) + "{}";
    let alice = Visitor::holding(&cluster, 1, &token);
    [6, 7].into_iter().for_each(|node| cluster.pause(node));
    let head = format!("PUT /v1/objects/{lost}?timeout_ms=60000 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}");
    let request = format!("{head}\r\nContent-Length: {MIB}\r\n\r\n{body}");
    let sockets = Vec::from_iter((0..20).map(|_| send(&cluster, request.as_bytes())));
    wait_until_left(&sockets, 8);
    alice.send(&format!("PUT /v1/objects/{healthy}"), &body).ok();
    assert_eq!(sockets.iter().filter(is_waiting).count(), 8);

    [6, 7].into_iter().for_each(|node| cluster.resume(node));
    wait_until_left(&sockets, 0);
    alice.send(&format!("PATCH /v1/objects/{lost}"), " ".repeat(MIB / 2) + r#"{"set": {"n": 1}}"#).ok();
}

#[test]
fn few_strangers_can_hold_a_long_unfinished_head() {
    let cluster = Cluster::start(4);
    let head = format!("GET /v1/watch?ids={}", "a".repeat(40_000));
    let sockets = Vec::from_iter((0..600).map(|_| send(&cluster, head.as_bytes())));
    wait_until_left(&sockets, 512);
    cluster.ok(1, "PUT", "/v1/objects/ann", " ".repeat(MIB / 2));
}
