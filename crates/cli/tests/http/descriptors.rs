//! Callers with no token, against a node with a low limit on open files.

use crate::cluster::{Cluster, wait_for};
use std::io::{ErrorKind, Read};
use std::net::TcpStream;

const LIMIT: usize = 256;

#[test]
fn idle_strangers_leave_a_node_the_files_that_its_log_needs_and_lock_no_one_out() {
    let mut cluster = Cluster::start(4);
    cluster.kill(4);
    let limited = ["sh", "-c", &format!("ulimit -n {LIMIT} && exec \"$0\" \"$@\"")].map(String::from);
    cluster.file.nodes[3].command.splice(..0, limited);
    cluster.restart(4);
    let node = cluster.node(4);
    let flood = |address: &str| Vec::from_iter((0..120).map(|_| TcpStream::connect(address).unwrap()));
    let (_waiting, strangers) = (flood(&node.http["http://".len()..]), flood(&node.address));
    // The switch drops its oldest stranger for want of room, or else after 5 s.
    let mut most = 0;
    strangers[0].set_nonblocking(true).unwrap();
    wait_for("the oldest stranger to be dropped", || {
        most = most.max(std::fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count());
        (!(&strangers[0]).read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)).then_some(())
    });
    assert!(most <= LIMIT - 64, "{most} files are open");
    cluster.ok(4, "PUT", "/v1/objects/ann", "");
}
