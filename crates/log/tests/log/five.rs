//! Groups of five, whose quorums can share a single member. The simulator checks at each step that nothing is lost.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_model::{MS, NodeId, SECOND};

fn five(seed: u64) -> Sim {
    let mut sim = Sim::settled(seed, Setup { nodes: 7, voters: 5, snapshot_after_bytes: 1 << 20, ..Setup::default() });
    sim.is_founded = true;
    sim.run_for(SECOND);
    sim
}

fn pairs() -> impl Iterator<Item = [NodeId; 2]> {
    (0..5).flat_map(|one| (one + 1..5).map(move |other| [one, other]))
}

#[track_caller]
fn await_commit(sim: &mut Sim, limit: u64) {
    let before = sim.histories[&0].acknowledged;
    sim.wait(limit, MS, |sim| sim.histories[&0].acknowledged > before + 2);
}

#[test]
fn any_two_may_die_or_be_cut_off_and_their_return_unseats_no_one() {
    for (away, is_cut) in pairs().flat_map(|away| [(away, false), (away, true)]) {
        let mut sim = five(1);
        match is_cut {
            true => sim.part(&away),
            false => away.into_iter().for_each(|id| sim.cut_power(id)),
        }
        await_commit(&mut sim, 500 * MS);
        sim.run_for(3 * SECOND);
        sim.cuts.clear();
        sim.start_all();
        sim.settle();
        assert_eq!(sim.histories[&0].reigns.len(), if away.contains(&0) { 3 } else { 1 }, "{away:?}");
    }
}

#[test]
fn a_group_grows_and_shrinks_in_one_reign() {
    let mut sim = Sim::settled(1, Setup { nodes: 7, ..Setup::default() });
    for members in [vec![0, 1, 2, 3, 4], vec![0, 2, 3, 4], vec![0, 1, 4, 5, 6], vec![0, 2, 3, 6]] {
        sim.process(0).log.set_members(0, members.clone());
        sim.wait(5 * SECOND, MS, |sim| sim.is_whole() && sim.owner_status(0).unwrap().voters == members);
    }
    assert_eq!(sim.histories[&0].reigns.len(), 1);
}

#[test]
fn a_group_does_not_shrink_to_four_of_which_two_are_dead() {
    let mut sim = five(1);
    [1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(SECOND);
    sim.process(0).log.set_members(0, vec![0, 1, 2, 3]);
    sim.run_for(SECOND);
    await_commit(&mut sim, 100 * MS);
}

/// Only nodes 0, 1 and 2 had the last entries. Those of them that have not gone back are cut off.
fn with_old_disks(old: &[NodeId]) -> Sim {
    let mut sim = five(1);
    let disks = Vec::from_iter(old.iter().map(|&id| (id, sim.node(id).disk.clone())));
    sim.part(&[3, 4]);
    sim.run_for(SECOND);
    disks.into_iter().for_each(|(id, disk)| sim.replace_disk(id, disk));
    sim.cuts.clear();
    sim.part(&Vec::from_iter((0..3).filter(|id| !old.contains(id))));
    sim
}

#[test]
fn one_old_disk_needs_a_fourth_vote_and_two_need_the_fifth() {
    for old in [&[2][..], &[1, 2]] {
        let mut sim = with_old_disks(old);
        sim.setup.jitter = 5 * MS;
        sim.run_for(120 * SECOND);
        assert_eq!(sim.owner(0), None);
        let mut waits = (0..5).flat_map(|id| sim.status(id)).filter_map(|group| group.waits_for);
        assert!(waits.any(|wait| wait.node == 0));
        sim.cuts.retain(|&(from, to)| from != 0 && to != 0);
        if !old.contains(&1) {
            sim.kill(1);
        }
        await_commit(&mut sim, 2 * SECOND);
    }
}

#[test]
fn an_old_disk_gives_a_deposed_owner_no_second_quorum() {
    for seed in 0..10 {
        let mut sim = five(seed);
        let old = sim.node(2).disk.clone();
        // A busy owner is slow to step down.
        [0, 1].into_iter().for_each(|id| sim.process(id).log.note_lateness(SECOND));
        sim.part(&[0, 1]);
        await_commit(&mut sim, SECOND);
        sim.kill(2);
        sim.cuts.clear();
        sim.part(&[3, 4]);
        sim.replace_disk(2, old);
        sim.run_for(10 * SECOND);
        assert_eq!(sim.owner(0), None);
        sim.cuts.clear();
        sim.settle();
    }
}

/// Node 1 stands with the votes of 2 and 3, and 3 gets its canvass late. Meanwhile 2 forgets its vote, and helps node 0 to commit.
#[test]
fn a_forgotten_vote_does_not_complete_a_late_election() {
    let mut sim = Sim::settled(1, Setup { voters: 5, proposal_gap: 0, ..Setup::default() });
    sim.run_for(SECOND);
    let (old, term) = (sim.node(2).disk.clone(), sim.status(1)[0].term);
    sim.part(&[0, 4]);
    sim.process(0).log.note_lateness(SECOND);
    sim.wait(SECOND, 100, |sim| sim.status(1)[0].term > term);
    let late = sim.now + SECOND;
    sim.stalls.insert((1, 3), late);
    sim.run_for(10 * MS);
    assert_eq!([2, 3].map(|id| sim.status(id)[0].term), [term + 1, term]);
    sim.node(1).paused_until = late + 10 * MS;
    sim.cuts.clear();
    [0, 2, 4].into_iter().for_each(|id| sim.cut_both_ways(1, id));
    sim.kill(2);
    sim.run_for(100 * MS);
    sim.replace_disk(2, old);
    sim.run_for(300 * MS);
    [0, 2, 4].into_iter().for_each(|id| sim.cut_both_ways(3, id));
    sim.process(0).propose(0, vec![1; 8]);
    sim.wait(100 * MS, MS, |sim| sim.histories[&0].acknowledged == 1);
    sim.kill(0);
    sim.run_for(late + 20 * MS - sim.now);
    sim.cuts.clear();
    sim.start(0);
    sim.settle();
}

#[test]
fn two_empty_disks_cost_only_time_and_three_stop_the_group() {
    for (lost, is_blackout) in pairs().flat_map(|lost| [(lost, false), (lost, true)]) {
        let mut sim = five(1);
        (0..5).filter(|id| is_blackout || lost.contains(id)).for_each(|id| sim.cut_power(id));
        lost.into_iter().for_each(|id| sim.replace_disk(id, MemoryDisk::default()));
        sim.start_all();
        sim.wait(10 * SECOND, 20 * MS, Sim::is_whole);
    }
    let mut sim = with_old_disks(&[]);
    sim.cuts.clear();
    (0..3).for_each(|id| sim.replace_disk(id, MemoryDisk::default()));
    sim.run_for(60 * SECOND);
    assert!(sim.owner(0).is_none() && [3, 4].iter().all(|&id| !sim.status(id)[0].is_rescuing));
}

#[test]
fn three_that_have_restarted_go_on_once_both_others_are_declared_lost() {
    for lost in pairs() {
        let mut sim = five(1);
        let survivors = Vec::from_iter((0..5).filter(|id| !lost.contains(id)));
        (0..5).for_each(|id| sim.cut_power(id));
        survivors.iter().for_each(|&id| sim.start(id));
        sim.declare_lost(lost[0]);
        sim.run_for(40 * SECOND);
        assert_eq!(sim.owner(0), None, "one word is not enough");
        sim.declare_lost(lost[1]);
        await_commit(&mut sim, 2 * SECOND);
        assert_eq!(sim.process(survivors[0]).log.absence_of(survivors[1]).last_hope_of, [0]);
        let owner = sim.owner(0).unwrap();
        sim.process(owner).log.set_members(0, [&survivors[..], &[5, 6]].concat());
        sim.wait(10 * SECOND, 20 * MS, Sim::is_whole);
    }
}
