//! A client belongs to one world, and no refusal at the door settles a request.

use crate::cluster::lanternfall;
use crate::library::connect;
use crate::world::{self, Visitor};
use lanternfall_client::{Client, ClusterFile};
use lanternfall_model::{Cause, Code};
use serde_json::json;

/// Bug 11403.
#[tokio::test(flavor = "multi_thread")]
async fn a_client_file_names_its_world_and_no_way_in_serves_another_worlds_file() {
    let (cluster, folder) = (world::start(), tempfile::tempdir().unwrap());
    let path = folder.path().join("north.json");
    let mut make = lanternfall();
    make.args(["token", "operator", "north", "--client-file"]).arg(&path).arg("--cluster").arg(cluster.path());
    assert!(make.output().unwrap().status.success());
    let own = ClusterFile::read(&path).unwrap();
    assert!(own.world.is_some() && connect(&own).await.world() == own.world);

    let other = ClusterFile { world: own.world.map(|id| id + 1), ..own.clone() };
    assert_eq!(Client::connect(&other).await.err().unwrap().cause(), &Cause::OtherWorld);
    std::fs::write(&path, json!(other).to_string()).unwrap();
    for command in [&["get", "ann"][..], &["token", "list"]] {
        let output = lanternfall().args(command).arg("--cluster").arg(&path).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("another world"), "{output:?}");
    }
    let of =
        |file: &ClusterFile| Visitor::operator(&cluster, 1).with("lanternfall-world", &file.world.unwrap().to_string());
    let refused = of(&other).send("PATCH /v1/objects/ann", json!({ "set": { "n": 1 } }));
    assert_eq!((refused.failure(), refused.body.get("final")), ((401, "denied"), None));
    assert_eq!(of(&own).get("/v1/objects/ann")["state"].get("n"), None);
}

/// Bug 11400.
#[tokio::test(flavor = "multi_thread")]
async fn a_refused_handshake_is_not_final_and_one_stranger_keeps_no_client_out() {
    let (cluster, stranger) = (world::start(), world::start());
    let refusal = Client::connect(&stranger.file.with_token(&cluster.file.token)).await.err().unwrap();
    assert_eq!((refusal.code, refusal.is_final()), (Code::Denied, false));

    let nodes = vec![stranger.file.nodes[0].clone(), cluster.file.nodes[0].clone()];
    // Each client begins at a random address.
    for _ in 0..20 {
        connect(&ClusterFile { nodes: nodes.clone(), ..cluster.file.clone() }).await;
    }
}
