//! Two members of one group have bad disks at once. The simulator checks at each step that nothing is lost.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_known_bug::known_bug;
use lanternfall_model::{MS, Micros, NodeId, SECOND};

fn four(seed: u64) -> Sim {
    let mut sim = Sim::settled(seed, Setup { nodes: 4, snapshot_after_bytes: 1 << 20, ..Setup::default() });
    sim.run_for(SECOND);
    sim
}

fn pairs() -> impl Iterator<Item = [NodeId; 2]> {
    (0..4).flat_map(|one| (one + 1..4).map(move |other| [one, other]))
}

#[test]
fn two_empty_disks_cost_only_time_even_if_one_survivor_is_behind() {
    for (lost, is_blackout) in pairs().flat_map(|lost| [(lost, false), (lost, true)]) {
        let mut sim = four(1);
        let behind = (0..4).rev().find(|id| !lost.contains(id)).unwrap();
        (0..4).for_each(|other| sim.cut_both_ways(behind, other));
        sim.run_for(SECOND);
        (0..4).filter(|id| is_blackout || lost.contains(id)).for_each(|id| sim.cut_power(id));
        lost.into_iter().for_each(|id| sim.replace_disk(id, MemoryDisk::default()));
        sim.cuts.clear();
        sim.start_all();
        sim.wait(10 * SECOND, 20 * MS, Sim::is_whole);
    }
}

#[test]
fn one_survivor_does_not_go_on_alone() {
    let mut sim = four(1);
    sim.kill(2);
    [0, 1].into_iter().for_each(|id| sim.replace_disk(id, MemoryDisk::default()));
    sim.run_for(60 * SECOND);
    assert_eq!((sim.owner(0), sim.status(3)[0].leader), (None, None));
    sim.start(2);
    sim.settle();
}

#[test]
fn the_lost_disks_may_come_back_at_any_moment_of_a_rescue() {
    for moment in 0..40 {
        let mut sim = four(moment);
        [0, 1].into_iter().for_each(|id| sim.kill(id));
        let old = [0, 1].map(|id| (id, std::mem::take(&mut sim.node(id).disk)));
        sim.start_all();
        sim.run_for(3 * SECOND + moment * 40 * MS);
        (0..4).for_each(|other| sim.cut_both_ways(2 + moment as NodeId % 2, other));
        old.into_iter().for_each(|(id, disk)| sim.replace_disk(id, disk));
        sim.run_for(5 * SECOND);
        sim.cuts.clear();
        sim.settle();
    }
}

/// Nodes 0 and 1 have gone back, and node 3 has missed what only node 2, which is down, still has.
fn with_two_old_disks() -> Sim {
    with_old_disks(four(1), 0)
}

/// Node 3 has kept up for `longer` than the two disks.
fn with_old_disks(mut sim: Sim, longer: Micros) -> Sim {
    let old = [0, 1].map(|id| (id, sim.node(id).disk.clone()));
    if longer > 0 {
        sim.run_for(longer);
    }
    sim.kill(3);
    sim.run_for(2 * SECOND);
    (0..3).for_each(|id| sim.kill(id));
    old.into_iter().for_each(|(id, disk)| sim.replace_disk(id, disk));
    sim.start(3);
    sim
}

#[test]
fn three_that_have_restarted_wait_for_the_fourth() {
    let mut sim = with_two_old_disks();
    sim.run_for(25 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start(2);
    sim.wait(2 * SECOND, MS, |sim| sim.owner(0).is_some());
    sim.settle();
}

#[test]
fn the_wait_for_the_fourth_begins_when_the_third_is_there() {
    let mut sim = with_two_old_disks();
    sim.kill(3);
    sim.run_for(40 * SECOND);
    sim.start(3);
    sim.run_for(25 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start(2);
    sim.settle();
}

#[test]
fn three_that_have_restarted_go_on_without_a_dead_fourth() {
    let mut sim = four(1);
    (0..4).for_each(|id| sim.cut_power(id));
    (1..4).for_each(|id| sim.start(id));
    sim.wait(33 * SECOND, 10 * MS, |sim| sim.owner(0).is_some());
    sim.start(0);
    sim.settle();
}

#[test]
fn two_old_disks_lose_nothing_however_late_the_fourth_is() {
    known_bug(11, "shard 0", || with_two_old_disks().run_for(60 * SECOND));
}

#[test]
fn a_fourth_that_comes_too_late_keeps_its_changes_and_says_so() {
    let mut sim = with_two_old_disks();
    let acknowledged = sim.histories[&0].acknowledged;
    // The loss is certain from here on, so the checks for it are off.
    sim.garble = Some(|_, _| {});
    sim.wait(35 * SECOND, 10 * MS, |sim| sim.owner(0).is_some());
    sim.run_for(3 * SECOND);
    sim.start(2);
    sim.run_for(40 * SECOND);
    assert!(sim.node(2).notes.iter().any(|note| note.contains("has saved changes here that its owner")));
    assert!(!sim.status(2)[0].caught_up);
    assert!((acknowledged - 2..=acknowledged).contains(&sim.stored_count(2, 0)));
}

fn has_noted(sim: &mut Sim, id: NodeId, words: &str) -> bool {
    sim.node(id).notes.iter().any(|note| note.contains(words))
}

#[test]
fn three_that_can_see_a_disk_has_gone_back_wait_however_late_the_fourth_is() {
    let mut sim = with_old_disks(four(1), 200 * MS);
    sim.run_for(120 * SECOND);
    assert_eq!(sim.owner(0), None);
    assert!(has_noted(&mut sim, 3, "waits for node 2"));
    sim.start(2);
    sim.settle();
}

#[test]
fn a_fourth_that_was_heard_for_a_moment_is_waited_for() {
    let mut sim = with_two_old_disks();
    [0, 1].into_iter().for_each(|id| sim.cut_both_ways(id, 2));
    sim.start(2);
    sim.run_for(3 * SECOND);
    sim.kill(2);
    sim.run_for(120 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.cuts.clear();
    sim.start(2);
    sim.settle();
}

#[test]
fn an_empty_disk_for_the_fourth_ends_the_wait() {
    let mut sim = four(1);
    let old = sim.node(0).disk.clone();
    sim.kill(1);
    sim.run_for(SECOND);
    (0..4).for_each(|id| sim.kill(id));
    sim.replace_disk(0, old);
    [1, 3].into_iter().for_each(|id| sim.start(id));
    sim.run_for(40 * SECOND);
    sim.replace_disk(2, MemoryDisk::default());
    sim.settle();
}

/// By the time that the fourth is back, the owner has only a snapshot to send it, or has replaced it.
#[test]
fn a_fourth_that_is_sent_a_snapshot_or_has_been_replaced_keeps_its_changes_and_says_so() {
    for (is_replaced, have_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut sim = with_old_disks(Sim::settled(1, Setup::default()), 0);
        let acknowledged = sim.histories[&0].acknowledged;
        sim.garble = Some(|_, _| {});
        sim.wait(35 * SECOND, 10 * MS, |sim| sim.owner(0).is_some());
        if is_replaced {
            let owner = sim.owner(0).unwrap();
            sim.process(owner).log.set_members(0, vec![0, 1, 3, 4]);
        }
        sim.run_for(20 * SECOND);
        for id in [0, 1, 3, 4].into_iter().filter(|_| have_restarted) {
            sim.kill(id);
            sim.start(id);
            sim.run_for(3 * SECOND);
        }
        for _ in 0..2 {
            sim.node(2).notes.clear();
            sim.start(2);
            sim.run_for(10 * SECOND);
            assert!(has_noted(&mut sim, 2, "has saved changes here that its owner"), "{is_replaced} {have_restarted}");
            assert!((acknowledged - 2..=acknowledged).contains(&sim.stored_count(2, 0)));
            sim.kill(2);
        }
    }
}

#[test]
fn a_fourth_that_was_only_late_takes_a_snapshot_or_its_leave() {
    for members in [vec![0, 1, 2, 3], vec![1, 2, 3, 4]] {
        let mut sim = Sim::settled(1, Setup::default());
        (0..4).for_each(|id| sim.cut_power(id));
        (1..4).for_each(|id| sim.start(id));
        sim.wait(33 * SECOND, 10 * MS, |sim| sim.owner(0).is_some());
        let owner = sim.owner(0).unwrap();
        sim.process(owner).log.set_members(0, members);
        sim.run_for(20 * SECOND);
        sim.start(0);
        sim.settle();
    }
}
