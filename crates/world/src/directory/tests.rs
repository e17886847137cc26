//! The planner alone, against shards that do at once whatever the map says.

use super::*;
use lanternfall_model::{NodeInfo, Set, VOTERS};

fn node(id: NodeId, machine: u32, zone: u32) -> NodeInfo {
    let (machine, zone) = (format!("m{machine}"), format!("z{zone}"));
    NodeInfo { id, address: format!("n{id}:1"), http: String::new(), machine, zone, cell: 0 }
}

/// Runs the director for `rounds` reports, and returns how many maps it made.
fn direct(map: &mut ShardMap, rounds: u64, load: impl Fn(ShardId) -> u32) -> usize {
    let (mut director, mut changes) = (Director::default(), 0);
    for round in 1..=rounds {
        let now = round * report_interval(map);
        for shard in &map.shards {
            let report = ShardReport {
                shard: shard.id,
                reign: 1,
                last_slot: map.last_slot(shard.first_slot),
                voters: shard.members.clone(),
                is_changing: false,
                lost: Vec::new(),
                requests_per_s: load(shard.id),
            };
            director.handle_report(shard.members[0], Report { shards: vec![report] }, now);
        }
        let Some(new) = director.plan(map, now) else { continue };
        for shard in &new.shards {
            let before = &map.shard_at(shard.first_slot).members;
            assert!(shard.members.iter().filter(|node| !before.contains(node)).count() <= 1, "one voter at a time");
        }
        (*map, changes) = (new, changes + 1);
    }
    changes
}

fn owned(map: &ShardMap, weight: impl Fn(ShardId) -> u32) -> Vec<u32> {
    let of = |node: &NodeInfo| map.shards.iter().filter(|it| it.members[0] == node.id).map(|it| weight(it.id)).sum();
    map.nodes.iter().map(of).collect()
}

#[test]
fn a_new_even_cluster_is_left_alone() {
    let mut map = ShardMap::founding((1..=16).map(|id| node(id, id % 8, 0)).collect(), 4);
    assert_eq!(direct(&mut map, 100, |_| 5_000), 0);
}

#[test]
fn five_nodes_grow_to_two_hundred_with_no_two_voters_on_a_machine_or_in_a_zone() {
    let mut map = ShardMap::founding((1..=5).map(|id| node(id, id, id)).collect(), 4);
    for id in 6..=200 {
        assert_eq!(join(&mut map, node(id, id / 2 + 3, (id / 2 + 3) % 5 + 1)), Ok(id));
    }
    direct(&mut map, 300, |_| 0);
    assert_eq!(owned(&map, |_| 1), [4; 200]);
    for shard in &map.shards {
        let members = || shard.members.iter().map(|id| map.node(*id).unwrap());
        assert_eq!(members().map(|node| &node.machine).collect::<Set<_>>().len(), VOTERS, "{shard:?}");
        assert_eq!(members().map(|node| &node.zone).collect::<Set<_>>().len(), VOTERS, "{shard:?}");
    }
    let cells = map.nodes.iter().map(|node| node.cell).collect::<Set<_>>().len();
    assert!((7..=20).contains(&cells), "{cells} cells");
}

#[test]
fn hot_shards_on_one_node_are_spread_a_swap_at_a_time() {
    let mut map = ShardMap::founding((1..=8).map(|id| node(id, id, 0)).collect(), 4);
    let load = |shard: ShardId| if shard.is_multiple_of(8) { 20_000 } else { 1_000 };
    assert_eq!(direct(&mut map, 25, load), 0, "nothing moves in the first minute");
    direct(&mut map, 50, load);
    assert_eq!(owned(&map, load).into_iter().max(), Some(61_000));
    direct(&mut map, 200, load);
    assert_eq!(owned(&map, load).into_iter().max(), Some(23_000));
    assert_eq!(owned(&map, |_| 1), [4; 8]);
}
