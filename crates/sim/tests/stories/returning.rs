//! A machine fails and comes back: what the operator is told, and how its shards return.

use lanternfall_model::{MS, Micros, SECOND};
use lanternfall_sim::cluster::{Cluster, Crash, Setup};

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
    cluster.create(&cluster.id_on(1, "o"), None, serde_json::json!({}), &[]).unwrap();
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
