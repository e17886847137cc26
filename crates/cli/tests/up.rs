//! `lanternfall up`, as its user meets it.

mod cluster;

use cluster::{lanternfall, refusal};
use std::net::TcpListener;

#[test]
fn too_few_nodes_and_a_busy_port_are_named() {
    let dir = tempfile::tempdir().unwrap();
    let up = |options: &[&str]| refusal(lanternfall().args(["up", "--dir"]).arg(dir.path()).args(options));
    assert!(up(&["--nodes", "3"]).contains("at least 4 nodes"));
    let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = squatter.local_addr().unwrap().port().to_string();
    assert!(up(&["--port", &port]).contains(&format!("port {port} is not free")));
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "a refused start leaves nothing behind");
}
