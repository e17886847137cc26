//! A machine fails and comes back, or becomes slow: what the operator is told, and how its shards move.

use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{MS, Micros, Name, Packed, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup};
use serde_json::json;

/// The lines of the nodes' logs that hold `words`, with their times.
pub fn lines_with<'a>(cluster: &'a Cluster, words: &str) -> Vec<(Micros, &'a str)> {
    cluster.story.iter().filter(|(_, line)| line.contains(words)).map(|(at, line)| (*at, line.as_str())).collect()
}

#[test]
fn each_takeover_is_logged_with_its_cause() {
    let mut cluster = Cluster::ready(Setup::on_machines(10, 5, 4));
    assert_eq!(lines_with(&cluster, "takeover"), []);
    cluster.pause_machine(3, SECOND);
    cluster.run_for(8 * SECOND);
    assert_eq!(lines_with(&cluster, "on machine m3:1 was silent for 3").len(), 8);
    assert_eq!(lines_with(&cluster, "handed it over").len(), 8);
    assert_eq!(lines_with(&cluster, "the map prefers that node").len(), 8);

    cluster.host_mut(1).disk_stuck_until = cluster.now() + SECOND;
    cluster.create(&cluster.id_on(1, "o"), None, json!({}), &[]).unwrap();
    assert!(!lines_with(&cluster, "this node's disk is slow").is_empty());
    cluster.run_for(10 * SECOND);
    let takeovers = cluster.nodes().into_iter().map(|node| cluster.host(node).status().unwrap().counters.takeovers);
    assert_eq!(takeovers.sum::<u64>() - 40, lines_with(&cluster, "takeover: shard").len() as u64);
}

#[test]
fn a_machine_takes_its_shards_back_a_few_at_a_time() {
    let mut cluster = Cluster::ready(Setup::on_machines(40, 5, 4));
    cluster.crash_machine(2, Crash::PowerLoss);
    cluster.run_for(2 * SECOND);
    cluster.machine(2).nodes.clone().into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(6 * SECOND);
    let returns = lines_with(&cluster, "handed it over");
    assert_eq!(returns.len(), 32);
    let crowd =
        |(first, _): &(Micros, &str)| returns.iter().filter(|(at, _)| (*first..first + 100 * MS).contains(at)).count();
    assert!(returns.iter().map(crowd).max() <= Some(8), "{returns:#?}");
}

/// Writes to every object 50 times a second, and returns how long the slowest tenth waited at least.
fn write_for(cluster: &mut Cluster, ids: &[Name], span: Micros) -> Micros {
    let write = Op::Write(Write { add: Packed::from_json(&json!({ "n": 1 })), ..Write::default() });
    let mut writes = Vec::new();
    for _ in 0..span / (20 * MS) {
        writes.extend(ids.iter().map(|id| cluster.begin(id, write.clone())));
        cluster.run_for(20 * MS);
    }
    writes.iter().for_each(|write| drop(cluster.wait(*write).unwrap()));
    let requests = writes.iter().map(|write| &cluster.requests[*write]);
    let mut waits = Vec::from_iter(requests.map(|request| request.answered_at - request.sent_at));
    *waits.select_nth_unstable(writes.len() * 9 / 10).1
}

#[test]
fn a_slow_machine_lends_its_shards_and_one_that_paused_keeps_them() {
    let mut cluster = Cluster::ready(Setup::new(8, 4));
    (1..=8).for_each(|machine| cluster.machine_mut(machine).processor.slowness = 1);
    let ids = Vec::from_iter((0..32).map(|shard| cluster.id_in(shard, "o")));
    ids.iter().for_each(|id| drop(cluster.create(id, None, json!({}), &[]).unwrap()));
    let owned = |cluster: &Cluster| cluster.host(3).status().unwrap().owned.len();
    write_for(&mut cluster, &ids, 2 * SECOND);
    cluster.pause_machine(3, SECOND);
    write_for(&mut cluster, &ids, 7 * SECOND);
    assert_eq!((cluster.map().version, owned(&cluster)), (1, 4));

    cluster.machine_mut(3).processor.slowness = 250;
    let slowed = write_for(&mut cluster, &ids, 2 * SECOND);
    write_for(&mut cluster, &ids, 10 * SECOND);
    let has_lent = !lines_with(&cluster, "because machine m3:1 is slow").is_empty();
    assert!(owned(&cluster) <= 1 && has_lent, "{:?}: {:#?}", cluster.host(3).status().unwrap().strain, cluster.story);
    let relieved = write_for(&mut cluster, &ids, 2 * SECOND);
    assert!(2 * relieved < slowed, "{relieved} µs, from {slowed}");
}
