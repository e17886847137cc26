//! Stored scripts that a deploy would now refuse. Bugs 2211, 2212 and 4200.

use crate::cluster::{Cluster, lanternfall, wait_for};
use crate::{FINISHERS, releases};
use serde_json::{Value, json};

const FINISH: &str = "/v1/cluster/upgrade";

fn upgrade(cluster: &Cluster, words: &[&str]) -> std::process::Command {
    let mut command = lanternfall();
    command.arg("upgrade").args(words).arg("--cluster").arg(cluster.path());
    command
}

/// The world of release 62b93f0, whose script `rival` edits a list that its sleepers keep.
fn old_world() -> Cluster {
    let cluster = Cluster::start_in(releases().nth(2).unwrap().0, &[]);
    wait_for("every shard", || upgrade(&cluster, &["scripts"]).output().unwrap().status.success().then_some(()));
    cluster
}

/// Returns the event's error, and the object's state.
fn begin_sleeper(cluster: &Cluster, id: &str) -> (Value, Value) {
    cluster.ok(1, "PUT", &format!("/v1/objects/{id}"), json!({"script": "rival", "state": {"list": [1]}}));
    let path = format!("/v1/objects/{id}/events/caught_lost_update?timeout_ms=400");
    let error = cluster.request(1, "POST", &path, &[], "").1["error"].take();
    (error, crate::get(cluster, id)["state"].take())
}

#[test]
fn they_are_listed_and_only_their_new_handlers_fail() {
    let cluster = old_world();
    let told = String::from_utf8(upgrade(&cluster, &["scripts"]).output().unwrap().stdout).unwrap();
    assert!(told.contains("operator's script rival") && told.contains("rival:") && !told.contains("keeper"), "{told}");
    for id in ["before:sleeper", "after:sleeper"] {
        let (error, state) = begin_sleeper(&cluster, id);
        assert_eq!((&error["code"], state), (&json!("script_error"), json!({"list": [1]})), "{error}");
        assert!(upgrade(&cluster, &["finish"]).output().unwrap().status.success(), "a finish may be repeated");
    }
    FINISHERS[..2].iter().for_each(|finish| finish(&cluster));
}

#[test]
fn none_is_listed_once_each_is_replaced() {
    let cluster = old_world();
    cluster.ok(1, "PUT", "/v1/scripts/door?creator=mal", "return {}");
    cluster.ok(1, "PUT", "/v1/creators/mal", json!({"suspended": true}));
    let listed = || {
        let output = upgrade(&cluster, &["scripts", "--json"]).output().unwrap().stdout;
        serde_json::from_slice::<Value>(&output).unwrap()["scripts"].take()
    };
    for script in listed().as_array().unwrap() {
        cluster.ok(1, "PUT", &format!("/v1/scripts/{}", script["name"].as_str().unwrap()), "return {}");
    }
    assert_eq!(listed(), json!([]));
}

#[test]
fn a_restore_names_them() {
    let (folder, _) = releases().nth(2).unwrap();
    let cluster = Cluster::start_in(crate::folder_with_secret(), &["--nodes", "4"]);
    let backup = folder.path().join(crate::BACKUP);
    let output = lanternfall().arg("restore").arg(backup).arg("--cluster").arg(cluster.path()).output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("script rival"), "{output:?}");
}

/// Bug 10502.
#[test]
fn many_scripts_on_distant_machines_are_each_checked_once() {
    const SCRIPTS: u64 = 1_200;
    let cluster = &Cluster::start_with(&["--nodes", "4", "--machines", "4", "--rtt-ms", "100"]);
    let deploy = |n| cluster.ok(1, "PUT", &format!("/v1/scripts/s{n}"), "return {}");
    std::thread::scope(|scope| {
        for first in 0..60 {
            scope.spawn(move || (first..SCRIPTS).step_by(60).for_each(|n| drop(deploy(n))));
        }
    });
    let output = upgrade(cluster, &["scripts"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");

    // A third of this time is too short for most pages, which then end early.
    let mut checked = 0;
    for part in ["1/3", "2/3", "3/3"] {
        let mut next = json!("");
        while let Some(after) = next.as_str() {
            let path = format!("{FINISH}/scripts?timeout_ms=1000&part={part}&after={after}");
            let answer = || Some(cluster.request(1, "GET", &path, &[], "")).filter(|(status, _)| *status == 200);
            let (_, mut page) = wait_for("a page", answer);
            checked += page["checked"].as_u64().unwrap();
            next = page["next"].take();
        }
    }
    assert_eq!(checked, SCRIPTS);
    assert_eq!(cluster.request(1, "GET", &format!("{FINISH}/scripts?part=4/3"), &[], "").1["error"]["code"], "invalid");
}
