//! A game server that forks after it has connected. This has a process to itself, so that no other test's thread holds a lock.

mod cluster;

use cluster::Cluster;
use lanternfall_client::model::{Code, protocol::Op};
use lanternfall_client::{Call, Client};
use rustix::process::{Pid, WaitOptions, waitpid};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

#[allow(unsafe_code)]
fn succeeds_in_a_child(work: impl FnOnce()) -> bool {
    unsafe extern "C" {
        safe fn fork() -> i32;
        safe fn _exit(code: i32) -> !;
    }
    let Some(child) = Pid::from_raw(fork()) else { _exit(catch_unwind(AssertUnwindSafe(work)).is_err().into()) };
    waitpid(Some(child), WaitOptions::empty()).unwrap().unwrap().1.exit_status() == Some(0)
}

#[test]
fn a_forked_child_is_told_to_connect_anew_and_leaves_its_parents_session_alone() {
    let cluster = Cluster::start(4);
    cluster.ok(1, "PUT", "/v1/objects/ada", "{}");
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let parents = runtime();
    let client = parents.block_on(Client::connect(&cluster.file)).unwrap().with_timeout(Duration::from_secs(30));
    parents.block_on(client.get("ada")).unwrap();

    let work = async {
        assert_eq!(client.get("ada").await.unwrap_err().code, Code::Invalid);
        assert_eq!(client.follow("ada").next().await.err().unwrap().code, Code::Invalid);
        let (mut pipeline, mut outcomes) = (client.pipeline(), Vec::new());
        pipeline.submit(7, Call::new("ada", Op::Delete));
        pipeline.drain(&mut outcomes).await;
        assert!(matches!(&outcomes[..], [(7, Err(error))] if error.code == Code::Invalid));
        let own = Client::connect(&cluster.file).await.unwrap();
        own.with_timeout(Duration::from_secs(30)).get("ada").await.unwrap();
    };
    let in_time = async { tokio::time::timeout(Duration::from_secs(60), work).await.unwrap() };
    assert!(succeeds_in_a_child(|| runtime().block_on(in_time)));
    parents.block_on(client.get("ada")).unwrap();
}
