use crate::cluster::{Cluster, lanternfall, wait_for};
use lanternfall_model::Formats;

fn output_of(cluster: &Cluster, words: &[&str]) -> String {
    let output = lanternfall().args(words).env("LANTERNFALL_CLUSTER", cluster.path()).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn the_program_its_status_and_its_metrics_name_one_version_and_commit() {
    let cluster = Cluster::start(4);
    let build = cluster.ok(1, "GET", "/v1/cluster", "")["nodes"][0]["build"].take();
    let (version, commit) = (env!("CARGO_PKG_VERSION"), build["commit"].as_str().unwrap());
    assert_eq!(output_of(&cluster, &["--version"]), format!("lanternfall {version} ({commit})\n"));
    assert!(output_of(&cluster, &["status"]).contains(&format!("{version} ({commit})")));
    let series = format!(r#"lanternfall_build_info{{commit="{commit}",version="{version}"}} 1"#);
    assert!(cluster.ok(1, "GET", "/metrics", "").as_str().unwrap().contains(&series));
}

#[test]
fn a_new_world_is_in_the_newest_format_and_a_finish_is_a_conflict_while_a_node_is_absent() {
    let (mut cluster, format) = (Cluster::start(5), Formats::OF_THIS_BUILD.newest);
    let done = format!("The world is in format {format}. Nothing is left to do.\n");
    wait_for("every node to answer", || output_of(&cluster, &["upgrade", "status"]).ends_with(&done).then_some(()));

    cluster.kill(5);
    let (status, refusal) = cluster.request(1, "POST", "/v1/cluster/upgrade", &[], "");
    assert_eq!((status, refusal["error"]["code"].as_str()), (409, Some("conflict")));
    assert!(refusal["error"]["message"].as_str().unwrap().ends_with('5'), "{refusal}");

    cluster.restart(5);
    wait_for("a finish", || (output_of(&cluster, &["upgrade", "finish"]) == done).then_some(()));
}
