//! `lanternfall bench` on real clusters: the shipped workloads at a small size, and proof that its checks can fail.

mod cluster;

use cluster::{Cluster, lanternfall, refusal};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name)
}

/// A workload of four boxes that hold ten coins each. `rest` is its other fields.
fn boxes(cluster: &Cluster, name: &str, rest: &str) -> PathBuf {
    let folder = cluster.dir().join(name);
    fs::create_dir(&folder).unwrap();
    let object = format!("{{ id = '{name}-' .. i, script = 'box', state = {{ n = 0 }}, items = {{ coins = 10 }} }}");
    let workload = format!("\u{feff}return {{\r\nobjects = 4, object = function(i) return {object} end,\r\n{rest} }}");
    fs::write(folder.join("workload.luau"), workload).unwrap();
    let script = "return { one = function() return 1 end, twice = function(self) self.state.n += 2 end }";
    fs::write(folder.join("box.luau"), script).unwrap();
    folder
}

fn bench(cluster: &Cluster, workload: &Path, options: &str) -> Command {
    let mut command = lanternfall();
    command.arg("bench").arg(workload).arg("--cluster").arg(cluster.path()).args(options.split_whitespace());
    command.args(["--json", "--timeout-ms", "30000"]).stdout(Stdio::piped());
    command
}

fn report(bench: Child) -> Value {
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success());
    serde_json::from_slice(&output.stdout).unwrap()
}

fn run(cluster: &Cluster, workload: &Path, options: &str) -> Value {
    report(bench(cluster, workload, options).spawn().unwrap())
}

fn timeline_total(report: &Value) -> u64 {
    report["timeline"].as_array().unwrap().iter().map(|second| second["answered"].as_u64().unwrap()).sum()
}

#[track_caller]
fn assert_right(report: &Value) {
    assert_eq!((&report["wrong"], &report["conserved"]), (&json!(0), &json!(true)), "{report}");
    assert!(timeline_total(report) > 0, "{report}");
}

const SMALL: &str = "--rate 300 --seconds 1 --warm-up 0.2";

fn run_every_workload(cluster: &Cluster, options: &str) {
    for name in [
        "world",
        "town",
        "arena",
        "market",
        "hot-stall",
        "smith",
        "forge",
        "limited-stall",
        "edition",
        "cold",
        "circles",
        "hot-object",
        "key-check",
        "plain-loop",
        "many-scripts",
        "concert",
        "city",
    ] {
        let objects = match name {
            "concert" | "many-scripts" => 100,
            "city" => 2_100,
            _ => 2_000,
        };
        let report = run(cluster, &shipped(name), &format!("{SMALL} --objects {objects} {options}"));
        assert_right(&report);
        assert_eq!(report["reused_objects"], 0, "{name}");
    }
}

#[test]
fn every_workload_is_answered_rightly_from_many_clients_and_for_many_creators() {
    run_every_workload(&Cluster::start(5), "--clients 12 --creators 30");
}

#[test]
fn every_workload_is_answered_rightly_on_one_cluster_and_again() {
    let cluster = Cluster::start(5);
    run_every_workload(&cluster, "");
    for (name, objects) in [("world", 2_000), ("concert", 100), ("city", 2_100)] {
        let again = run(&cluster, &shipped(name), &format!("{SMALL} --objects {objects} --threads 2"));
        assert_right(&again);
        assert_eq!(again["reused_objects"], objects);
    }
}

#[test]
fn a_script_is_deployed_by_the_one_creator_whose_objects_run_it() {
    let cluster = Cluster::start(4);
    let folder = cluster.dir().join("shops");
    fs::create_dir(&folder).unwrap();
    let workload = "return {
        objects = 8,
        scripts = function() return { shop0 = 'return {}', shop1 = 'return {}', shop2 = 'return {}', shop3 = 'return {}' } end,
        object = function(i) return { id = `street{i}:shop`, script = `shop{i % 4}` } end,
        streams = {},
    }";
    fs::write(folder.join("workload.luau"), workload).unwrap();
    assert_eq!(run(&cluster, &folder, "--seconds 0.1 --warm-up 0 --creators 2")["creators"], 2);

    let status = |path: &str| cluster.request(1, "GET", path, &[], "").0;
    for (street, script, creator, other) in [(4, 0, 1, 2), (1, 1, 1, 2), (6, 2, 2, 1), (7, 3, 2, 1)] {
        let shop = cluster.ok(1, "GET", &format!("/v1/objects/street{street}:shop"), "");
        assert_eq!(shop["creator"], format!("creator-{creator}"));
        let paths = [format!("?creator=creator-{creator}"), format!("?creator=creator-{other}"), String::new()];
        assert_eq!(paths.map(|whose| status(&format!("/v1/scripts/shop{script}{whose}"))), [200, 404, 404]);
    }
}

#[test]
fn each_client_is_a_session_that_the_cluster_sees() {
    let cluster = Cluster::start(4);
    let connections = || -> f64 {
        let pages = (1..=4).map(|node| cluster.ok(node, "GET", "/metrics", ""));
        let count = |page: Value| {
            page.as_str()?
                .lines()
                .find_map(|line| line.strip_prefix("lanternfall_switch_clients ")?.parse::<f64>().ok())
        };
        pages.filter_map(count).sum()
    };
    let before = connections();
    let options = "--objects 220 --rate 100 --seconds 5 --warm-up 0 --clients 25 --threads 2";
    let running = bench(&cluster, &shipped("market"), options).spawn().unwrap();
    // A client links to two machines.
    cluster::wait_for("the clients", || (connections() >= before + 50.0).then_some(()));
    let report = report(running);
    assert_right(&report);
    assert_eq!(report["clients"], 25);

    let message = refusal(&mut bench(&cluster, &shipped("market"), "--clients 2 --threads 3"));
    assert!(message.contains("--clients must give every thread"), "{message}");
}

/// Runs a copy of the small city with one line of one file changed.
fn run_broken_city(file: &str, line: &str, broken: &str) -> Value {
    let cluster = Cluster::start(4);
    let workloads = cluster.dir().join("workloads");
    assert!(Command::new("cp").arg("-r").arg(shipped("")).arg(&workloads).status().unwrap().success());
    let (city, source) = (workloads.join("city"), fs::read_to_string(shipped("city").join(file)).unwrap());
    assert!(source.contains(line), "{line}");
    fs::write(city.join(file), source.replace(line, broken)).unwrap();
    run(&cluster, &city, "--objects 2100 --rate 600 --seconds 1 --warm-up 0 --clients 4")
}

#[test]
fn the_city_notices_watches_and_listens_that_do_not_follow() {
    let report = run_broken_city("plan/families.luau", "(self.state.source, ", "(self.id, ");
    let problems = report["problems"].to_string();
    for field in ["pulls_seen", "issues_seen", "moves_seen"] {
        assert!(problems.contains(&format!("`{field}` rose by 0")), "{problems}");
    }
}

#[test]
fn the_city_notices_objects_that_run_another_script_of_their_family() {
    let report = run_broken_city("plan/districts.luau", "authors.write(seed, ", "authors.write(seed + 64, ");
    for stream in ["read", "party", "cold-read", "door", "own-state", "call", "two-deep"] {
        assert_ne!(report["streams"][stream]["wrong"], 0, "{stream}");
    }
}

#[test]
fn doors_are_answered_rightly_beside_hostile_scripts() {
    let report = run(&Cluster::start(4), &shipped("hostile"), "--objects 300 --rate 300 --seconds 0.3 --warm-up 0");
    assert_right(&report);
    assert!(report["streams"]["spin"]["errors"].as_object().is_some_and(|errors| !errors.is_empty()), "{report}");
}

#[test]
fn wrong_answers_errors_and_double_effects_are_counted() {
    let cluster = Cluster::start(4);
    let stream = |name: &str, event: &str, rest: &str| {
        format!(
            "{{ name = '{name}', hz = 20, request = function() return {{ to = 'a-1', event = '{event}' }} end, {rest} }},"
        )
    };
    let streams = [
        stream("right", "one", "check = function(_, reply) return reply.result == 1 end"),
        stream("wrong", "one", "check = function(_, reply) return reply.result == 2 end"),
        stream("raises", "one", "check = function(_, reply) return reply.result.field end"),
        stream("fails", "missing", ""),
        stream("doubles", "twice", "counted_in = 'n'"),
    ];
    let rest = format!("audit = function(box) return box.id ~= 'a-4' end, streams = {{ {} }}", streams.concat());
    let report = run(&cluster, &boxes(&cluster, "a", &rest), "--seconds 1 --warm-up 0");

    let streams = &report["streams"];
    assert_eq!(["right", "wrong", "raises"].map(|name| &streams[name]["wrong"]), [0, 20, 20]);
    assert_eq!(streams["wrong"]["answered_per_s"], 0.0);
    assert_eq!((&streams["fails"]["errors"], &streams["fails"]["p50_ms"]), (&json!({ "not_found": 20 }), &Value::Null));
    assert!(report["p50_ms"].is_number() && report["p99_ms"].is_null(), "{report}");
    assert_eq!((&report["wrong"], &report["conserved"]), (&json!(20 + 20 + 20 + 1), &json!(true)));
}

/// Starts a run of 100 requests to a box, and returns once its objects are there.
fn start_idle_run(cluster: &Cluster) -> Child {
    let streams =
        "streams = { { name = 'one', hz = 20, request = function() return { to = 'b-1', event = 'one' } end } }";
    let running = bench(cluster, &boxes(cluster, "b", streams), "--seconds 5 --warm-up 0").spawn().unwrap();
    let is_there = |id: &str| cluster.request(1, "GET", &format!("/v1/objects/{id}"), &[], "").0 == 200;
    cluster::wait_for("the fill", || ["b-1", "b-2", "b-3", "b-4"].into_iter().all(is_there).then_some(()));
    running
}

#[test]
fn a_broken_total_is_reported() {
    let cluster = Cluster::start(4);
    let running = start_idle_run(&cluster);
    cluster.ok(1, "PATCH", "/v1/objects/b-2", json!({ "burn": { "coins": 3 } }));
    let report = report(running);
    assert_eq!((&report["conserved"], &report["wrong"]), (&json!(false), &json!(0)));
    assert_eq!(report["problems"], json!(["the total of coins has changed by -3"]));
}

#[test]
fn a_run_outlives_a_node() {
    let mut cluster = Cluster::start(5);
    let running = start_idle_run(&cluster);
    cluster.end(cluster.owner(1, "b-1"), Signal::KILL);
    let report = report(running);
    assert_right(&report);
    assert_eq!((timeline_total(&report), &report["answered_per_core_s"]), (100, &Value::Null));
}

#[test]
fn parts_share_the_work_and_merge() {
    let cluster = Cluster::start(4);
    let part = |number: u32| {
        let options = format!("--objects 220 --rate 600 --seconds 1 --warm-up 0 --part {number}/3 --threads {number}");
        bench(&cluster, &shipped("market"), &options).spawn().unwrap()
    };
    let parts = [3, 2, 1].map(part).map(report);
    parts.iter().for_each(assert_right);

    let lines = cluster.dir().join("parts.jsonl");
    fs::write(&lines, parts.each_ref().map(|part| format!("{part}\r\n\n")).concat()).unwrap();
    let merged =
        report(lanternfall().args(["bench", "merge", "--json"]).arg(&lines).stdout(Stdio::piped()).spawn().unwrap());
    assert_right(&merged);
    assert_eq!((timeline_total(&merged), &merged["reused_objects"]), (600, &json!(0)));

    fs::write(&lines, parts[0].to_string()).unwrap();
    assert!(refusal(lanternfall().args(["bench", "merge"]).arg(&lines)).contains("expected each of 3 parts once"));
}

#[test]
fn mistakes_in_a_workload_are_named() {
    let cluster = Cluster::start(4);
    let mistakes = [
        ("syntax", "streams = {{", "workload.luau:3"),
        ("pace", "streams = { { name = 'x', request = print } }", "stream \"x\" needs `request` and one of"),
        (
            "shape",
            "streams = { { name = 'x', hz = 9, request = function() return {} end } }",
            "must return { to, event",
        ),
    ];
    for (name, rest, cause) in mistakes {
        let message = refusal(&mut bench(&cluster, &boxes(&cluster, name, rest), SMALL));
        assert!(message.contains(cause), "{message}");
    }
    cluster.ok(1, "PUT", "/v1/objects/taken-1", json!({}));
    let message = refusal(&mut bench(&cluster, &boxes(&cluster, "taken", "streams = {}"), SMALL));
    assert!(message.contains("taken-1 already exists with another script"), "{message}");
}

#[test]
fn bystanders_are_the_requests_that_name_nothing_on_one_machine() {
    let cluster = Cluster::start(5);
    let report = run(&cluster, &shipped("world"), "--objects 20000 --rate 1000 --seconds 1 --warm-up 0.2 --apart 2");
    assert_right(&report);
    // Most requests name two objects, and a fifth of all objects are on that machine.
    let bystanders = report["bystanders"][0]["answered"].as_u64().unwrap();
    assert!((450..800).contains(&bystanders), "{bystanders}");
}
