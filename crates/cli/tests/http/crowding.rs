//! Nodes with little memory, and more avatars than fit.

use crate::cluster::{Cluster, has_ended, lanternfall, wait_for};
use serde_json::json;

/// It gives each shard the smallest budget, 16 MiB. Shards split, so it is the nodes that fill, at about 4,500 avatars.
const DATA_BYTES: u64 = 440 << 20;

fn status(cluster: &Cluster) -> String {
    String::from_utf8(lanternfall().args(["status", "--cluster"]).arg(cluster.path()).output().unwrap().stdout).unwrap()
}

#[test]
fn status_warns_before_avatars_get_limit_and_no_node_ends() {
    let mut cluster = Cluster::start_with(&["--nodes", "4", "--shards-per-node", "1"]);
    let ids = cluster.ids();
    ids.iter().for_each(|node| cluster.kill(*node));
    cluster.limit_data(DATA_BYTES);
    cluster.restart_all(&ids);

    let avatar = json!({ "state": { "notes": "x".repeat(60_000) } }).to_string();
    let sign_up = |number: usize| {
        wait_for("a verdict", || {
            let key = format!("sign-up-{number}");
            let path = format!("/v1/objects/player{number}");
            let (status, answer) = cluster.request(1, "PUT", &path, &[("idempotency-key", &key)], &avatar);
            (![429, 503, 504].contains(&status)).then(|| answer["error"]["code"].as_str().map(String::from))
        })
    };
    let warning = "Near 100% growth gets `limit`";
    assert!((0..400).all(|number| sign_up(number).is_none()) && !status(&cluster).contains("gets `limit`"));
    let (refused, code) = (400..6_000).find_map(|number| Some((number, sign_up(number)?))).expect("none was refused");
    assert_eq!(code, "limit");
    assert!(status(&cluster).contains(warning));

    (0..200).for_each(|number| drop(cluster.ok(1, "DELETE", &format!("/v1/objects/player{number}"), "")));
    cluster.ok(1, "PUT", &format!("/v1/objects/player{refused}"), &avatar);
    assert!(ids.iter().all(|node| !has_ended(cluster.node(*node).pid)));
}
