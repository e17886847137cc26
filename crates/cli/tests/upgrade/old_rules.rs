//! Handlers that a release suspended between a payment and a step whose rules have changed since. Each sleeps until its
//! object has `go`. 0.1.0 wrote `first_handlers.jsonl`, and 62b93f0 `third_handlers.jsonl`.

use super::old_keys::restored;
use super::{Cluster, get, run_on, wait_for_state};
use serde_json::{Value, json};

fn finish(cluster: &Cluster, id: &str) -> Value {
    cluster.ok(1, "PATCH", &format!("/v1/objects/{id}"), json!({ "set": { "go": true } }));
    wait_for_state(cluster, id, "its handler's end", |state| state["done"] == true)
}

#[test]
fn a_handler_of_62b93f0_may_trade_after_its_callee_has_drawn() {
    let cluster = restored("third_handlers.jsonl");
    finish(&cluster, "draws:o");
    assert_eq!(get(&cluster, "draws:o")["items"], json!({ "apple": 4, "coins": 6 }));
}

#[test]
fn a_handler_of_the_first_release_reads_what_it_has_spawned() {
    assert_eq!(finish(&restored("first_handlers.jsonl"), "spawns:o")["n"], 7);
}

#[test]
fn its_module_has_the_numbers_that_it_drew_from_a_seed() {
    assert_eq!(finish(&restored("first_handlers.jsonl"), "seeds:o")["again"], 678);
}

/// Bug 559. The script has a field of that name, which meant nothing then.
#[test]
fn its_scripts_own_state_version_closes_no_object_after_one_restore_or_two() {
    let first = restored("first_handlers.jsonl");
    let backup = first.dir().join("again.jsonl");
    run_on(&first, "backup", &backup);
    for cluster in [&first, &restored(backup.to_str().unwrap())] {
        assert_eq!(cluster.ok(1, "POST", "/v1/objects/own:o/events/ping", "")["result"], "pong");
        finish(cluster, "own:o");
    }
}
