//! Followers that store only bytes: when they load, where their snapshots come from, and what damage does.

use crate::sim::{SPLIT, Setup, Sim};
use lanternfall_log::{Disk, Lane};
use lanternfall_model::{MS, NodeId, SECOND};

fn slow_loads() -> Sim {
    Sim::settled(1, Setup { load_time: 120 * MS, ..Setup::default() })
}

fn file(sim: &mut Sim, id: NodeId, suffix: &str) -> String {
    sim.node(id).disk.names().into_iter().rfind(|name| name.ends_with(suffix)).unwrap()
}

fn snapshot(sim: &mut Sim, id: NodeId) -> Vec<u8> {
    let name = file(sim, id, ".snapshot");
    sim.node(id).disk.read(&name).unwrap()
}

#[test]
fn followers_load_nothing_and_keep_the_owners_snapshots() {
    let mut sim = slow_loads();
    let (first, loads) = (snapshot(&mut sim, 0), sim.loads);
    sim.run_for(10 * SECOND);
    sim.setup.proposal_gap = 0;
    sim.run_for(SECOND);
    let last = snapshot(&mut sim, 0);
    assert!(last != first && (1..4).all(|id| snapshot(&mut sim, id) == last));
    assert!(sim.loads == loads && sim.check_copies());
}

#[test]
fn only_the_next_in_line_loads_and_it_is_done_before_its_election() {
    let mut sim = slow_loads();
    let loads = sim.loads;
    sim.kill(0);
    sim.wait(320 * MS, MS, |sim| sim.owner(0) == Some(1));
    sim.run_for(SECOND);
    assert_eq!(sim.loads, loads + 1);
}

#[test]
fn an_owner_serves_until_its_successor_has_loaded() {
    let handovers: [fn(&mut Sim); 3] = [
        |sim| sim.process(0).log.retire(),
        |sim| sim.process(0).log.set_members(0, vec![2, 1, 0, 3]),
        |sim| sim.process(0).log.set_members(0, vec![1, 2, 3, 4]),
    ];
    for handover in handovers {
        let mut sim = slow_loads();
        handover(&mut sim);
        sim.wait(5 * SECOND, MS, |sim| sim.owner(0) != Some(0));
        sim.wait(10 * MS, MS, |sim| sim.owner(0).is_some_and(|owner| owner != 0));
    }
}

#[test]
fn a_member_that_cannot_load_steps_aside_and_is_mended() {
    for suffix in [".snapshot", ".log"] {
        let mut sim = Sim::settled(1, Setup { snapshot_after_bytes: 1 << 20, ..Setup::default() });
        sim.run_for(SECOND);
        let name = file(&mut sim, 1, suffix);
        sim.node(1).disk.edit(&name, |bytes| bytes.iter_mut().skip(40).step_by(50).for_each(|byte| *byte ^= 1));
        sim.kill(0);
        sim.wait(500 * MS, MS, |sim| sim.owner(0) == Some(2));
        assert!(sim.node(1).notes[0].starts_with("cannot load shard 0"));
        sim.run_for(SECOND);
        assert!(sim.stored_count(1, 0) > 150);
    }
}

#[test]
fn a_winner_whose_load_hangs_makes_way() {
    let mut sim = slow_loads();
    sim.node(1).load_delay = 60 * SECOND;
    sim.kill(0);
    sim.wait(3 * SECOND, MS, |sim| sim.owner(0) == Some(2));
}

#[test]
fn a_follower_that_gets_no_snapshots_makes_its_own_and_commits_go_on() {
    let mut sim = slow_loads();
    sim.is_bulk_cut = true;
    let first = snapshot(&mut sim, 1);
    sim.run_for(10 * SECOND);
    assert!(snapshot(&mut sim, 1) != first && sim.stored_count(1, 0) > 900);
    assert_eq!(sim.histories[&0].reigns.len(), 1);
}

#[test]
fn a_snapshot_that_does_not_decode_replaces_nothing() {
    let mut sim = slow_loads();
    sim.setup.proposal_gap = 0;
    sim.run_for(SECOND);
    let before: Vec<_> = (0..4).map(|id| snapshot(&mut sim, id)).collect();
    sim.process(0).chains.get_mut(&0).unwrap().is_undecodable = true;
    sim.setup.proposal_gap = 10 * MS;
    sim.run_for(3 * SECOND);
    assert!(sim.node(0).notes[0].starts_with("cannot save a snapshot of shard 0"));
    assert!((0..4).all(|id| snapshot(&mut sim, id) == before[id as usize]) && sim.check_copies());
}

#[test]
fn a_fork_is_loaded_from_its_parents_files() {
    let mut sim = Sim::settled(1, Setup::default());
    (0..4).for_each(|id| sim.node(id).sync_time = 20 * MS);
    sim.process(0).propose(0, vec![SPLIT, 8]);
    sim.wait(SECOND, MS, |sim| sim.status(1).len() == 2);
    assert!(sim.node(1).disk.names().iter().all(|name| !name.starts_with("shard-8")));
    assert_eq!(sim.stored_count(1, 8), 0);
    sim.settle();
}

#[test]
fn a_member_without_which_nothing_commits_is_sent_a_snapshot() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.kill(3);
    sim.run_for(3 * SECOND);
    sim.node(2).disk_stuck_until = sim.now + 60 * SECOND;
    sim.run_for(50 * MS);
    let acknowledged = sim.histories[&0].acknowledged;
    sim.start(3);
    sim.wait(SECOND, MS, |sim| sim.histories[&0].acknowledged > acknowledged);
}

#[test]
fn loads_go_one_at_a_time_until_a_takeover_needs_them() {
    // An idle owner's heir hurries when it stands, after 300 ms of silence. A busy owner's does after 120.
    for (proposal_gap, hurry) in [(0, 300 * MS), (5 * MS, 120 * MS)] {
        let mut sim = Sim::settled(1, Setup { nodes: 4, shards: 3, proposal_gap, ..Setup::default() });
        (1..3).for_each(|shard| sim.process(shard).log.set_members(shard, vec![0, 1, 2, 3]));
        sim.wait(10 * SECOND, MS, |sim| (0..3).all(|shard| sim.owner(shard) == Some(0)));
        sim.run_for(3 * SECOND);
        let urgencies = |sim: &mut Sim| {
            Vec::from_iter(sim.process(1).lanes[Lane::Load as usize].iter().map(|(_, job)| job.is_urgent()))
        };
        sim.node(1).load_delay = 300 * MS;
        sim.kill(0);
        sim.run_for(hurry * 7 / 10);
        assert_eq!(urgencies(&mut sim), [false]);
        sim.run_for(hurry * 3 / 10 + 20 * MS);
        assert_eq!(urgencies(&mut sim), [true; 3]);
    }
}

/// Bug 11106.
#[test]
fn a_fork_that_cannot_be_built_is_sent_and_holds_up_no_other_snapshot() {
    let setup = Setup { nodes: 4, round_trip: 40 * MS, snapshot_bytes: 2 << 20, ..Setup::default() };
    let mut sim = Sim::settled(1, Setup { snapshot_after_bytes: 1 << 20, ..setup });
    let name = file(&mut sim, 1, ".snapshot");
    sim.node(1).disk.edit(&name, |bytes| bytes[1_000] ^= 1);
    sim.process(0).propose(0, vec![SPLIT, 8]);
    sim.run_for(10 * SECOND);
    assert!(sim.node(1).notes[0].starts_with("cannot save a snapshot of shard 8"));
    assert!(sim.stored_count(1, 8) > 0 && sim.process(1).log.is_disk_working());
}

/// Bug 11100.
#[test]
fn all_backlogs_for_a_dead_member_share_one_bound_and_it_comes_back() {
    const BOUND: u64 = 1 << 20;
    let setup = Setup { nodes: 4, shards: 12, entry_bytes: 4_000, proposal_gap: 20 * MS, ..Setup::default() };
    let mut sim = Sim::settled(1, Setup { snapshot_after_bytes: 8 << 20, ..setup });
    (0..4).for_each(|id| sim.process(id).log.keep_entries_within(BOUND));
    sim.kill(3);
    for _ in 0..50 {
        sim.run_for(100 * MS);
        // The groups take a tick's entries before they are cut again.
        (0..3).for_each(|id| assert!(sim.process(id).log.entry_bytes() < BOUND + BOUND / 4));
    }
    sim.start(3);
    sim.settle();
    assert!(sim.check_copies());
}

/// Bug 11105.
#[test]
fn a_node_loads_only_as_many_shards_at_once_as_its_free_memory_could_hold() {
    const FULL: u64 = 3 << 20;
    let setup = Setup { nodes: 4, shards: 8, snapshot_bytes: 100_000, load_time: 120 * MS, ..Setup::default() };
    let mut sim = Sim::settled(1, setup);
    (0..8).for_each(|shard| sim.process(shard % 4).log.set_members(shard, vec![0, 1, 2, 3]));
    sim.wait(20 * SECOND, MS, |sim| (0..8).all(|shard| sim.owner(shard) == Some(0)));
    sim.run_for(3 * SECOND);
    for id in 1..4 {
        sim.process(id).log.expect_shards_of(FULL);
        sim.process(id).log.note_free_memory(FULL + FULL / 2);
    }
    sim.kill(0);
    let mut most = 0;
    for _ in 0..1_500 {
        sim.run_for(MS);
        most = most.max(sim.process(1).lanes[Lane::Load as usize].len());
    }
    assert_eq!(most, 2);
    assert!((0..8).all(|shard| sim.owner(shard).is_some()));
}
