use crate::cluster::{Cluster, lanternfall};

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
