use crate::cluster::wait_for;
use crate::world::{self, Visitor, metric};
use serde_json::json;
use std::collections::BTreeSet;

#[test]
fn the_manual_lists_just_the_series_that_are_served_and_each_has_help() {
    let cluster = world::start();
    let page = Visitor::operator(&cluster, 1).get("/metrics");
    let named = |mark: &str| -> BTreeSet<_> {
        let rows = page.as_str().unwrap().lines().filter_map(|line| line.strip_prefix(mark)?.split_once(' '));
        rows.map(|(name, _)| name).collect()
    };
    let manual = include_str!("../../../../docs/metrics.md").lines();
    let documented: BTreeSet<_> = manual.filter_map(|line| line.strip_prefix("| `")?.split('`').next()).collect();
    let differences = Vec::from_iter(named("# TYPE ").symmetric_difference(&documented).copied());
    assert!(differences.is_empty(), "add or remove these in docs/metrics.md: {differences:?}");
    assert_eq!(named("# HELP "), documented);
}

#[test]
fn the_dashboard_and_the_alerts_name_only_series_that_are_served() {
    let page = Visitor::operator(&world::start(), 1).get("/metrics");
    let served = BTreeSet::from_iter(page.as_str().unwrap().lines().filter_map(|line| line.split([' ', '{']).next()));
    for file in [include_str!("../../../../deploy/dashboard.json"), include_str!("../../../../deploy/alerts.yml")] {
        let words = file.split(|it: char| !it.is_alphanumeric() && it != '_');
        let named =
            BTreeSet::from_iter(words.filter(|it| it.starts_with("lanternfall_") || it.starts_with("process_")));
        assert!(!named.is_empty());
        assert_eq!(Vec::from_iter(named.difference(&served)), [&""; 0]);
    }
}

#[test]
fn errors_timeouts_and_syncs_are_counted() {
    let cluster = world::start();
    let operator = Visitor::operator(&cluster, 1);
    let waiter = r#"return { wait = function() world.call("town:door", "nap", 60000, { timeout_ms = 1000 }) end }"#;
    cluster.ok(1, "PUT", "/v1/scripts/waiter", waiter);
    cluster.ok(1, "PUT", "/v1/objects/inn:waiter", json!({ "script": "waiter" }));
    assert_eq!(operator.send("POST /v1/objects/inn:waiter/events/wait", "").failure(), (504, "timeout"));
    let nap = operator.send("POST /v1/objects/town:door/events/nap?timeout_ms=1000", json!({ "args": 60_000 }));
    assert_eq!(nap.failure(), (504, "timeout"));
    operator.send("GET /v1/objects/nobody", "").failure();
    operator.send("GET /v1/nothing", "").failure();
    for (series, count) in [
        ("lanternfall_wait_timeouts_total", 1.0),
        ("lanternfall_handler_errors_total", 1.0),
        (r#"lanternfall_errors_total{code="not_found"}"#, 1.0),
        (r#"lanternfall_http_errors_total{code="not_found"}"#, 2.0),
        (r#"lanternfall_http_errors_total{code="timeout"}"#, 2.0),
    ] {
        assert_eq!(metric(&cluster, series), count, "{series}");
    }
    assert!(metric(&cluster, r#"lanternfall_sync_ms_count{file="log"}"#) >= 15.0);

    let stream = operator.watch("/v1/watch?ids=a,b");
    assert_eq!(metric(&cluster, "lanternfall_http_watched_objects"), 2.0);
    drop(stream);
    wait_for("the watch to end", || (metric(&cluster, "lanternfall_http_watched_objects") == 0.0).then_some(()));
}
