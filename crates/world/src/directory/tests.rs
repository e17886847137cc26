//! The planner alone, against shards that do at once whatever the map says.

use super::*;
use lanternfall_model::{NodeInfo, Set, VOTERS};

pub fn node(id: NodeId, machine: u32, zone: u32) -> NodeInfo {
    let (machine, zone) = (format!("m{machine}"), format!("z{zone}"));
    NodeInfo { id, address: format!("n{id}:1"), http: format!("http://n{id}:2"), machine, zone, cell: 0 }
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
            director.handle_report(shard.members[0], Report { shards: vec![report], ..Report::default() }, now);
        }
        let Some(new) = director.plan(map, now, &mut Default::default()) else { continue };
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

/// The `rank`th node of a machine with one switch.
fn sibling(machine: u32, rank: u32) -> NodeInfo {
    NodeInfo {
        address: format!("m{machine}:1"),
        http: format!("http://m{machine}:{rank}"),
        ..node(0, machine, machine % 4)
    }
}

/// For each machine, how many of its shards each other machine is first in line for. Those that only back it have 0.
fn heirs(map: &ShardMap) -> Map<&str, Map<&str, usize>> {
    let mut heirs = Map::<_, Map<_, _>>::default();
    for shard in &map.shards {
        let machine = |rank: usize| map.node(shard.members[rank]).unwrap().address.as_str();
        let of_owner = heirs.entry(machine(0)).or_default();
        (1..VOTERS).for_each(|rank| *of_owner.entry(machine(rank)).or_default() += usize::from(rank == 1));
    }
    heirs
}

#[test]
fn machines_that_join_keep_to_few_partners_and_get_rows_within_their_zones() {
    let founders = (0..32).map(|at| NodeInfo { id: at + 1, ..sibling(at % 8, at / 8) });
    let mut map = ShardMap::founding(founders.collect(), 4);
    let rows = |map: &ShardMap| map.nodes.iter().map(|node| node.cell).collect::<Set<_>>().len();
    // Four machines at a time, whose nodes arrive mixed.
    for first in (8..64).step_by(4) {
        assert_eq!(rows(&map) == 1, first <= 32);
        (0..16).for_each(|at| _ = join(&mut map, sibling(first + at % 4, at / 4)).unwrap());
    }
    assert_eq!(join(&mut map, sibling(0, 1)), Ok(9));
    assert!(join(&mut map, NodeInfo { address: "m0:2".into(), ..sibling(0, 1) }).is_err());
    assert!(join(&mut map, NodeInfo { zone: "elsewhere".into(), ..sibling(0, 9) }).is_err());
    direct(&mut map, 400, |_| 0);

    assert_eq!(owned(&map, |_| 1), [4; 256]);
    for (machine, heirs) in heirs(&map) {
        assert!(heirs.len() == 3 && heirs.values().all(|shards| *shards <= 8), "{machine}: {heirs:?}");
    }
    let rows_of_machines = map.nodes.iter().map(|node| (&node.address, node.cell)).collect::<Set<_>>();
    let zones_of_rows = map.nodes.iter().map(|node| (node.cell, &node.zone)).collect::<Set<_>>();
    assert_eq!((rows_of_machines.len(), zones_of_rows.len(), rows(&map)), (64, 8, 8));

    let leaving = map.nodes[128..].iter().map(|node| node.id).collect::<Vec<_>>();
    leaving.into_iter().for_each(|node| drain(&mut map, node).unwrap());
    direct(&mut map, 400, |_| 0);
    assert_eq!((map.nodes.len(), rows(&map)), (128, 1));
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
