//! Members that remember a group which has moved on. The simulator checks at each step that nothing is lost.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_model::{MS, NodeId, SECOND, ShardId};

pub fn cluster(voters: NodeId) -> Sim {
    cluster_of(Setup { voters, ..Setup::default() })
}

pub fn cluster_of(setup: Setup) -> Sim {
    let mut sim = Sim::settled(1, Setup { nodes: 9, snapshot_after_bytes: 1 << 20, ..setup });
    sim.is_founded = true;
    sim.run_for(SECOND);
    sim
}

#[track_caller]
pub fn replace(sim: &mut Sim, shard: ShardId, leaver: NodeId, newcomer: NodeId) {
    let members = Vec::from_iter(sim.listed(shard).into_iter().map(|id| if id == leaver { newcomer } else { id }));
    let is_done = |sim: &Sim| {
        sim.owner_status(shard).is_some_and(|it| it.voters == members && it.caught_up && it.learners.is_empty())
    };
    for _ in 0..60 {
        sim.order_move(shard, &members);
        sim.run_for(500 * MS);
        if is_done(sim) {
            return sim.run_for(500 * MS);
        }
    }
    panic!("shard {shard} has not moved to {members:?}");
}

/// Only `early` start at first.
fn black_out(sim: &mut Sim, old_disks: Vec<(NodeId, MemoryDisk)>, early: &[NodeId]) {
    (0..sim.setup.nodes).for_each(|id| sim.kill(id));
    old_disks.into_iter().for_each(|(id, disk)| sim.node(id).disk = disk);
    early.iter().for_each(|id| sim.start(*id));
}

pub fn copies(sim: &mut Sim, nodes: &[NodeId]) -> Vec<(NodeId, MemoryDisk)> {
    nodes.iter().map(|&id| (id, sim.node(id).disk.clone())).collect()
}

#[track_caller]
fn assert_waits_for(sim: &mut Sim, shard: ShardId, late: &[NodeId]) {
    sim.run_for(15 * SECOND);
    let groups = Vec::from_iter((0..sim.setup.nodes).flat_map(|id| sim.status(id)).filter(|it| it.shard == shard));
    assert!(groups.iter().all(|group| group.leader.is_none()), "{groups:?}");
    assert!(groups.iter().filter_map(|group| group.waits_for).any(|wait| late.contains(&wait.node)), "{groups:?}");
    late.iter().for_each(|id| sim.start(*id));
    sim.wait(10 * SECOND, 20 * MS, |sim| sim.owner(shard).is_some());
}

#[test]
fn an_heir_that_has_missed_a_move_is_not_elected_by_the_old_voters() {
    let mut sim = cluster(5);
    // Node 1 is first in line. Node 5 replaces node 4, and neither 1 nor 4 hears of that.
    sim.order_move(0, &[0, 1, 2, 3, 5]);
    sim.wait(SECOND, MS / 4, |sim| !sim.owner_status(0).unwrap().learners.is_empty());
    sim.run_for(MS);
    sim.part(&[1, 4]);
    sim.wait(150 * MS, MS, |sim| sim.owner_status(0).is_some_and(|it| it.voters.contains(&5) && it.caught_up));
    sim.cuts.clear();
    sim.part(&[1, 2, 4]);
    sim.run_for(3 * SECOND);
    assert_eq!(sim.histories[&0].reigns.len(), 1);
    assert_eq!(sim.status(1)[0].term, sim.status(0)[0].term);
    sim.cuts.clear();
    sim.settle();
}

#[test]
fn a_member_that_was_replaced_and_one_old_disk_revive_no_old_group() {
    for is_barred in [true, false] {
        let mut sim = cluster(4);
        let old = copies(&mut sim, &[0]);
        for (leaver, newcomer) in [(1, 4), (2, 5), (3, 6)] {
            sim.kill(leaver);
            if leaver > 1 && is_barred {
                sim.declare_lost(leaver);
            }
            replace(&mut sim, 0, leaver, newcomer);
        }
        [2, 3].into_iter().for_each(|id| sim.node(id).disk = MemoryDisk::default());
        black_out(&mut sim, old, if is_barred { &[0, 1, 7, 8] } else { &[0, 1, 2, 3, 7, 8] });
        assert_waits_for(&mut sim, 0, &[4, 5, 6]);
    }
}

#[test]
fn a_zone_that_was_replaced_and_one_old_disk_revive_no_old_group_of_five() {
    let mut sim = cluster(5);
    let old = copies(&mut sim, &[0]);
    [1, 2].into_iter().for_each(|id| sim.kill(id));
    for leaver in 1..5 {
        if leaver > 2 {
            sim.kill(leaver);
            sim.declare_lost(leaver);
        }
        replace(&mut sim, 0, leaver, leaver + 4);
    }
    black_out(&mut sim, old, &[0, 1, 2]);
    assert_waits_for(&mut sim, 0, &[5, 6, 7, 8]);
}

#[test]
fn nodes_that_were_declared_lost_and_came_back_are_waited_for_again() {
    let mut sim = cluster(4);
    let old = copies(&mut sim, &[0, 1]);
    for id in [2, 3] {
        sim.kill(id);
        sim.declare_lost(id);
        sim.replace_disk(id, MemoryDisk::default());
        sim.settle();
    }
    black_out(&mut sim, old, &[0, 1, 4, 5, 6, 7, 8]);
    assert_waits_for(&mut sim, 0, &[2, 3]);
}

#[test]
fn a_stand_in_that_the_map_lacks_is_waited_for() {
    let mut sim = cluster(4);
    let (old, map) = (copies(&mut sim, &[0, 1]), sim.map.clone());
    for id in [2, 3] {
        sim.kill(id);
        sim.declare_lost(id);
    }
    sim.run_for(3 * SECOND);
    [0, 1].into_iter().for_each(|id| sim.process(id).log.set_members(0, vec![0, 1, 4, 3]));
    sim.run_for(3 * SECOND);
    assert!(sim.owner(0).is_some());
    black_out(&mut sim, old, &[0, 1, 5, 6, 7, 8]);
    sim.map = map;
    assert_waits_for(&mut sim, 0, &[4]);
}

#[test]
fn a_split_that_is_made_again_founds_no_second_group() {
    let mut sim = cluster(4);
    let old = copies(&mut sim, &[0, 1]);
    sim.kill(3);
    sim.order_split(0, 10);
    sim.run_for(SECOND);
    replace(&mut sim, 10, 3, 4);
    black_out(&mut sim, old, &[0, 1, 3]);
    // What only node 2 had of the parent is given up.
    sim.histories.remove(&0);
    sim.declare_lost(2);
    sim.wait(5 * SECOND, 100 * MS, |sim| sim.owner(0).is_some());
    sim.run_for(200 * MS);
    sim.is_split_repeated = true;
    sim.order_split(0, 10);
    assert_waits_for(&mut sim, 10, &[4]);
}

#[test]
fn a_node_that_is_back_on_a_disk_which_was_replaced_long_ago_holds_up_no_election() {
    let mut sim = cluster(4);
    let old = copies(&mut sim, &[3]);
    for id in 0..4 {
        sim.replace_disk(id, MemoryDisk::default());
        sim.settle();
    }
    black_out(&mut sim, old, &[0, 1, 2, 3]);
    sim.wait(10 * SECOND, 20 * MS, |sim| sim.owner(0).is_some());
}

#[test]
fn a_refusal_for_an_old_term_does_not_clear_the_node_that_gives_it() {
    let mut sim = cluster(4);
    let old = copies(&mut sim, &[2, 3]);
    for (leaver, newcomer) in [(0, 4), (1, 5)] {
        sim.kill(leaver);
        sim.declare_lost(leaver);
        replace(&mut sim, 0, leaver, newcomer);
    }
    sim.settle();
    // The two good copies hear the old ones, but not each other, so they elect no one.
    sim.cut_both_ways(4, 5);
    black_out(&mut sim, old, &[2, 3, 6, 7, 8]);
    sim.run_for(2 * SECOND);
    [4, 5].into_iter().for_each(|id| sim.start(id));
    sim.run_for(5 * SECOND);
    assert!([2, 3].iter().all(|id| !sim.status(*id)[0].is_rescuing));
    sim.cuts.clear();
    sim.settle();
}

#[test]
fn a_node_that_has_run_since_its_disk_was_empty_does_not_lift_its_own_bar() {
    let mut sim = cluster(4);
    let bars = sim.process(0).log.bars_for(3, &[]);
    let log = &mut sim.process(3).log;
    log.bar_disks(&bars);
    assert!(log.is_own_disk_barred() && log.marks_of_return().is_none());
}

/// Bug 6003. Node 3 returns on its first disk while its second is being seated, and then hears the owner for longest.
#[test]
fn a_member_in_an_old_seat_that_has_the_longest_log_leads_the_rescue() {
    for step in 0..8 {
        let mut sim = cluster(4);
        let first_disk = sim.node(3).disk.clone();
        sim.replace_disk(3, MemoryDisk::default());
        let since = |sim: &Sim| sim.nodes[1].process.as_ref().unwrap().log.voters(0).unwrap().1;
        sim.wait(SECOND, MS / 4, |sim| !sim.status(1)[0].learners.is_empty());
        let seated_as_learner = since(&sim);
        sim.wait(SECOND, MS / 16, |sim| {
            sim.nodes[0].process.as_ref().unwrap().log.voters(0).unwrap().1 > seated_as_learner
        });
        sim.run_for(step * MS / 8);
        sim.replace_disk(2, MemoryDisk::default());
        sim.replace_disk(3, first_disk);
        sim.run_for(200 * MS);
        // Node 1 misses some entries, and is then asked to take over, so that it cannot get them in their own term.
        sim.cuts.extend([(0, 1), (3, 1)]);
        sim.run_for(150 * MS);
        sim.cuts.remove(&(0, 1));
        sim.cuts.insert((1, 0));
        sim.run_for(SECOND);
        sim.cuts.clear();
        sim.wait(20 * SECOND, 100 * MS, Sim::is_whole);
    }
}
