//! Keyed requests whose encoding has changed since a release served them. 76422ca wrote `old_keys.jsonl`, and 0.1.0 `first_keys.jsonl`.

use super::{Cluster, folder_with_secret, get, run_on};
use serde_json::{Value, json};
use std::path::Path;

pub fn restored(backup: &str) -> Cluster {
    let mut cluster = Cluster::start_in(folder_with_secret(), &["--nodes", "4"]);
    run_on(&cluster, "restore", &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/upgrade").join(backup));
    cluster.file = lanternfall_client::ClusterFile::read(cluster.path()).unwrap();
    cluster
}

/// The release read that value differently, so the key's outcome may not be this request's.
fn assert_is_refused_as_another_request(answer: &Value) {
    assert_eq!(answer["error"]["code"], "invalid", "{answer}");
    assert!(answer["error"]["message"].as_str().unwrap().contains("already used with a different request"));
}

#[test]
fn requests_that_76422ca_served_get_their_outcomes_again() {
    let cluster = restored("old_keys.jsonl");
    let send = |method, path, key, body| cluster.request(1, method, path, &[("idempotency-key", key)], body);
    let set_script = |body| send("PUT", "/v1/objects/r:door/script", "script", body);
    let count = |key, body| send("POST", "/v1/objects/r:tally/events/count", key, body);

    let (status, answer) = set_script(r#"{"script":"s"}"#);
    assert_eq!((status, &answer["version"]), (200, &json!(12)), "{answer}");
    assert_eq!(set_script(r#"{"script":"other"}"#).1["error"]["code"], "invalid");
    assert_eq!(count("half", r#"{"args":0.5}"#).1["result"], 1);
    let (_, answer) = count("zero", r#"{"args":-0.0}"#);
    assert_eq!(get(&cluster, "r:tally")["state"]["n"], 2, "a request was applied twice");
    assert_is_refused_as_another_request(&answer);
}

#[test]
fn requests_that_the_first_release_served_get_their_outcomes_again() {
    let cluster = restored("first_keys.jsonl");
    let count =
        |key, body| cluster.request(1, "POST", "/v1/objects/r:tally/events/count", &[("idempotency-key", key)], body).1;

    assert_eq!(count("list", r#"{"args":[1,2,3]}"#)["result"], 1);
    let answer = count("vector", r#"{"args":{"$vector":[1,2,3]}}"#);
    assert_eq!(get(&cluster, "r:tally")["state"]["n"], 2, "a request was applied twice");
    assert_is_refused_as_another_request(&answer);
}
