//! Nodes that are slow, and not dead.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_log::Ailment;
use lanternfall_model::{MS, Micros, NodeId, SECOND};

type Fault = fn(&mut Sim, NodeId, Micros);

const FAULTS: [(Fault, Ailment); 3] = [
    (|sim, id, delay| sim.node(id).sync_time = delay.max(MS), Ailment::SlowDisk),
    (|sim, id, delay| sim.node(id).lateness[0] = delay, Ailment::LateMessages),
    (|sim, id, delay| sim.node(id).lateness[1] = delay, Ailment::LateMessages),
];

fn cases() -> impl Iterator<Item = (Sim, Fault, Ailment, Micros)> {
    let sizes = [(4, 150 * MS), (4, 270 * MS), (5, 270 * MS)];
    FAULTS.into_iter().flat_map(move |(fault, ailment)| {
        sizes.map(|(voters, delay)| {
            (Sim::settled(delay, Setup { shards: 5, voters, ..Setup::default() }), fault, ailment, delay)
        })
    })
}

/// In steps, so that no one is ever silent for long enough to be replaced.
fn slow_down(sim: &mut Sim, fault: Fault, nodes: &[NodeId], delay: Micros) {
    for step in 1..=3 {
        nodes.iter().for_each(|&id| fault(sim, id, delay * step / 3));
        sim.run_for(200 * MS);
    }
}

fn reigns(sim: &Sim) -> usize {
    sim.histories.values().map(|history| history.reigns.len()).sum()
}

#[test]
fn a_sick_owner_hands_over_once_and_gets_its_shard_back_when_it_is_well() {
    for (mut sim, fault, ailment, delay) in cases() {
        let before = reigns(&sim);
        slow_down(&mut sim, fault, &[0], delay);
        sim.wait(1500 * MS, MS, |sim| sim.owner(0).is_some_and(|owner| owner != 0));
        sim.run_for(40 * SECOND);
        let ailments = [0, 1, 2, 3, 4].map(|id| sim.process(id).log.sickness().map(|it| it.ailment));
        assert_eq!((ailments, reigns(&sim)), ([Some(ailment), None, None, None, None], before + 1));
        fault(&mut sim, 0, 0);
        sim.wait(10 * SECOND, 20 * MS, Sim::is_settled);
    }
}

#[test]
fn a_sick_heir_is_passed_over_and_delays_no_failover() {
    for (mut sim, fault, ailment, delay) in cases().filter(|case| case.0.setup.voters == 5) {
        slow_down(&mut sim, fault, &[1], delay);
        sim.run_for(3 * SECOND);
        sim.kill(0);
        sim.wait(340 * MS, MS, |sim| sim.owner(0).is_some());
        assert_eq!(sim.owner(0), Some(2), "{ailment:?}");
    }
}

#[test]
fn nothing_moves_when_all_are_slow() {
    for (mut sim, fault, ailment, delay) in cases() {
        let before = reigns(&sim);
        slow_down(&mut sim, fault, &[0, 1, 2, 3, 4], delay);
        sim.run_for(20 * SECOND);
        (0..5).for_each(|id| fault(&mut sim, id, 0));
        sim.run_for(5 * SECOND);
        assert_eq!(reigns(&sim), before, "{ailment:?} of {delay}");
    }
}

#[test]
fn a_sickness_that_comes_and_goes_moves_a_shard_only_a_few_times() {
    for (mut sim, fault, ailment, delay) in cases() {
        let before = reigns(&sim);
        for _ in 0..8 {
            slow_down(&mut sim, fault, &[0], delay);
            sim.run_for(2 * SECOND);
            fault(&mut sim, 0, 0);
            sim.run_for(8 * SECOND);
        }
        assert!(reigns(&sim) <= before + 5, "{ailment:?} of {delay}");
    }
}

#[test]
fn the_slowest_node_of_an_overloaded_cluster_keeps_its_shard() {
    for is_full in [false, true] {
        let mut sim = Sim::settled(1, Setup { shards: 5, ..Setup::default() });
        let before = reigns(&sim);
        sim.node(0).sync_time = 150 * MS;
        for _ in 0..100 {
            for id in 0..5 {
                sim.process(id).log.set_busy(is_full);
                sim.process(id).log.note_lateness(if is_full { 0 } else { 50 * MS });
            }
            sim.run_for(100 * MS);
        }
        assert_eq!(reigns(&sim), before, "{is_full}");
    }
}

#[test]
fn an_owner_whose_snapshots_hang_says_so_and_lets_another_rebuild_its_partner() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.node(0).bulk_delay = 3_600 * SECOND;
    sim.run_for(2 * SECOND);
    sim.replace_disk(3, MemoryDisk::default());
    sim.wait(30 * SECOND, 100 * MS, |sim| sim.status(3)[0].caught_up);
    sim.run_for(3 * SECOND);
    assert!(!sim.process(0).log.is_disk_working());
}

#[test]
fn a_node_whose_read_of_a_snapshot_hangs_says_so_until_it_ends() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.node(1).load_delay = 40 * SECOND;
    sim.kill(0);
    sim.run_for(25 * SECOND);
    assert!(sim.owner(0).is_some() && !sim.process(1).log.is_disk_working());
    sim.node(1).load_delay = 0;
    sim.run_for(20 * SECOND);
    assert!(sim.process(1).log.is_disk_working());
}
