//! Two members of one group have bad disks at once. The simulator checks at each step that nothing is lost.

use crate::sim::{MemoryDisk, Setup, Sim};
use lanternfall_log::Wait;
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

fn waits(sim: &Sim) -> Vec<Wait> {
    let mut waits = Vec::from_iter((0..4).flat_map(|id| sim.status(id)).filter_map(|group| group.waits_for));
    waits.dedup();
    waits
}

#[test]
fn two_old_disks_lose_nothing_however_late_the_fourth_is() {
    let mut sim = with_two_old_disks();
    sim.run_for(600 * SECOND);
    assert_eq!((sim.owner(0), waits(&sim)), (None, vec![Wait { node: 2, has_changes_at_stake: false, moved: None }]));
    sim.start(2);
    sim.settle();
    assert_eq!(waits(&sim), []);
}

/// Node 0 has died in a power cut.
fn with_a_dead_fourth(mut sim: Sim) -> Sim {
    (0..4).for_each(|id| sim.cut_power(id));
    (1..4).for_each(|id| sim.start(id));
    sim.run_for(40 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim
}

fn go_on_without(sim: &mut Sim, lost: NodeId) {
    sim.declare_lost(lost);
    sim.wait(2 * SECOND, 10 * MS, |sim| sim.owner(0).is_some());
}

/// Restarts these nodes one by one, with no knowledge of any bar.
fn forget_bars(sim: &mut Sim, nodes: &[NodeId]) {
    sim.forget_bars();
    for &id in nodes {
        sim.kill(id);
        sim.start(id);
        sim.run_for(3 * SECOND);
    }
}

#[test]
fn three_that_have_restarted_go_on_once_the_fourth_is_declared_lost_and_then_take_only_an_empty_disk() {
    let mut sim = with_a_dead_fourth(four(1));
    go_on_without(&mut sim, 0);
    sim.start(0);
    sim.run_for(10 * SECOND);
    assert_eq!((sim.status(0)[0].leader, sim.owner_status(0).unwrap().barred), (None, vec![0]));
    sim.replace_disk(0, MemoryDisk::default());
    sim.settle();
    assert_eq!(sim.owner_status(0).unwrap().barred, [0; 0]);
}

#[test]
fn a_node_is_known_to_answer_and_to_be_a_shards_last_hope() {
    let mut sim = four(1);
    let absence = |sim: &mut Sim, of| sim.process(0).log.absence_of(of);
    assert!(absence(&mut sim, 1).still_answers);
    (1..4).for_each(|id| sim.kill(id));
    sim.run_for(4 * SECOND);
    for lost in [1, 2] {
        let absence = absence(&mut sim, lost);
        assert!(!absence.still_answers && absence.last_hope_of.is_empty() && absence.disks.len() == 1);
        sim.declare_lost(lost);
    }
    assert_eq!(absence(&mut sim, 3).last_hope_of, [0]);
}

#[test]
fn two_survivors_seat_other_nodes_in_place_of_two_that_are_declared_lost() {
    for (lost, is_blackout) in pairs().flat_map(|lost| [(lost, false), (lost, true)]) {
        let mut sim = Sim::settled(1, Setup { nodes: 6, ..Setup::default() });
        let survivors = Vec::from_iter((0..4).filter(|id| !lost.contains(id)));
        (0..4).for_each(|other| sim.cut_both_ways(survivors[1], other));
        sim.run_for(SECOND);
        (0..4).filter(|id| is_blackout || lost.contains(id)).for_each(|id| sim.cut_power(id));
        sim.cuts.clear();
        survivors.iter().for_each(|id| sim.start(*id));
        sim.declare_lost(lost[0]);
        sim.run_for(10 * SECOND);
        let rescuer = |sim: &Sim| survivors.iter().copied().find(|id| sim.status(*id)[0].is_rescuing);
        assert_eq!(rescuer(&sim), None, "one word is not enough");
        sim.declare_lost(lost[1]);
        sim.wait(3 * SECOND, 10 * MS, |sim| rescuer(sim).is_some());
        let rescuer = rescuer(&sim).unwrap();
        sim.process(rescuer).log.set_members(0, [&survivors[..], &[4, 5]].concat());
        sim.wait(10 * SECOND, 20 * MS, Sim::is_whole);
    }
}

#[test]
fn a_barred_disk_whose_changes_were_given_up_keeps_them_and_says_so_if_it_is_heard() {
    let mut sim = with_two_old_disks();
    let acknowledged = sim.histories[&0].acknowledged;
    sim.run_for(5 * SECOND);
    // The loss is certain from here on, so the checks for it are off.
    sim.garble = Some(|_, _| {});
    go_on_without(&mut sim, 2);
    sim.run_for(3 * SECOND);
    forget_bars(&mut sim, &[0, 1, 3]);
    sim.start(2);
    sim.run_for(40 * SECOND);
    assert!(has_noted(&mut sim, 2, "has saved changes here that its owner"));
    assert!(!sim.status(2)[0].caught_up);
    assert!((acknowledged - 2..=acknowledged).contains(&sim.stored_count(2, 0)));
}

fn has_noted(sim: &mut Sim, id: NodeId, words: &str) -> bool {
    sim.node(id).notes.iter().any(|note| note.contains(words))
}

#[test]
fn three_that_can_see_a_disk_has_gone_back_say_that_changes_are_at_stake() {
    let mut sim = with_old_disks(four(1), 200 * MS);
    sim.run_for(120 * SECOND);
    assert_eq!((sim.owner(0), waits(&sim)), (None, vec![Wait { node: 2, has_changes_at_stake: true, moved: None }]));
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

/// By the time that the fourth is back, the owner has only a snapshot to send it, or has replaced it. No one knows of its bar.
#[test]
fn a_fourth_that_is_sent_a_snapshot_or_has_been_replaced_keeps_its_changes_and_says_so() {
    // The same seed shows how much of its log it knows to be committed. Settling shows that the log has all that was acknowledged.
    let mut in_time = with_old_disks(Sim::settled(1, Setup::default()), 0);
    in_time.start(2);
    let held = in_time.stored_count(2, 0);
    assert!(held > in_time.stored_count(0, 0) + 100);
    in_time.settle();
    for is_replaced in [false, true] {
        let mut sim = with_old_disks(Sim::settled(1, Setup::default()), 0);
        sim.run_for(5 * SECOND);
        sim.garble = Some(|_, _| {});
        go_on_without(&mut sim, 2);
        if is_replaced {
            let owner = sim.owner(0).unwrap();
            sim.process(owner).log.set_members(0, vec![0, 1, 3, 4]);
        }
        sim.run_for(20 * SECOND);
        forget_bars(&mut sim, &[0, 1, 3, 4]);
        for _ in 0..2 {
            sim.node(2).notes.clear();
            sim.start(2);
            sim.run_for(10 * SECOND);
            assert!(has_noted(&mut sim, 2, "has saved changes here that its owner"), "{is_replaced}");
            assert_eq!(sim.stored_count(2, 0), held);
            sim.kill(2);
        }
    }
}

#[test]
fn a_fourth_that_was_only_late_takes_a_snapshot_or_its_leave() {
    for members in [vec![0, 1, 2, 3], vec![1, 2, 3, 4]] {
        let mut sim = with_a_dead_fourth(Sim::settled(1, Setup::default()));
        go_on_without(&mut sim, 0);
        let owner = sim.owner(0).unwrap();
        sim.process(owner).log.set_members(0, members);
        sim.run_for(20 * SECOND);
        forget_bars(&mut sim, &[1, 2, 3, 4]);
        sim.start(0);
        sim.settle();
    }
}

#[test]
fn two_old_disks_are_not_proven_by_an_owner_that_they_have_deposed() {
    for seed in 0..10 {
        let mut sim = four(seed);
        let old = [1, 2].map(|id| (id, sim.node(id).disk.clone()));
        sim.node(0).paused_until = sim.now + 2 * SECOND;
        (1..4).for_each(|other| sim.cut_both_ways(0, other));
        sim.run_for(1500 * MS);
        sim.kill(3);
        old.into_iter().for_each(|(id, disk)| sim.replace_disk(id, disk));
        sim.cuts.clear();
        sim.run_for(10 * SECOND);
        assert_eq!(sim.owner(0), None);
        sim.start(3);
        sim.settle();
    }
}

/// Stops just as the group seats `newcomer`. If that `is_ahead`, its log is the longest, so only it can win an election.
fn in_mid_change(sim: &mut Sim, newcomer: NodeId, moment: u64, is_ahead: bool) {
    sim.wait(10 * SECOND, MS / 4, |sim| sim.owner_status(0).is_some_and(|group| !group.learners.is_empty()));
    if moment.is_multiple_of(2) {
        sim.wait(10 * SECOND, MS / 4, |sim| sim.owner_status(0).is_some_and(|group| group.learners.is_empty()));
        sim.run_for(moment * MS / 8);
    } else {
        sim.run_for(moment * MS / 2);
    }
    if is_ahead {
        for other in (0..sim.setup.nodes).filter(|id| *id != newcomer) {
            sim.node(other).disk_stuck_until = sim.now + 100 * MS;
        }
        sim.run_for(30 * MS);
    }
}

fn lose_disks(sim: &mut Sim, lost: &[NodeId], is_blackout: bool) {
    (0..sim.setup.nodes).filter(|id| is_blackout || lost.contains(id)).for_each(|id| sim.cut_power(id));
    lost.iter().for_each(|id| sim.replace_disk(*id, MemoryDisk::default()));
    sim.start_all();
}

fn moments_of_a_change() -> impl Iterator<Item = (NodeId, u64, bool, bool)> {
    (0..24).step_by(3).flat_map(|moment| (0..8).map(move |bits| (4 + (bits & 1), moment, bits & 2 > 0, bits & 4 > 0)))
}

#[test]
fn a_second_disk_may_be_lost_while_the_first_is_being_replaced() {
    for (voters, moment, is_ahead, is_blackout) in moments_of_a_change() {
        for second in 0..3 {
            println!("{:?}", (voters, moment, is_ahead, is_blackout, second));
            let mut sim = Sim::settled(moment, Setup { voters, proposal_gap: 4 * MS, ..Setup::default() });
            sim.is_founded = true;
            sim.replace_disk(1, MemoryDisk::default());
            in_mid_change(&mut sim, 1, moment, is_ahead);
            lose_disks(&mut sim, &[second], is_blackout);
            sim.settle();
        }
    }
}

#[test]
fn two_disks_may_be_lost_while_a_member_moves() {
    for (voters, moment, is_ahead, is_blackout) in moments_of_a_change() {
        // Node 1 leaves, and node 5 comes.
        for lost in [[0, 1], [0, 2], [0, 5], [1, 2], [1, 5], [2, 3], [2, 5]] {
            println!("{:?}", (voters, moment, is_ahead, is_blackout, lost));
            let mut sim = Sim::settled(moment, Setup { voters, nodes: 6, proposal_gap: 4 * MS, ..Setup::default() });
            sim.is_founded = true;
            sim.process(0).log.set_members(0, (0..voters).map(|id| if id == 1 { 5 } else { id }).collect());
            in_mid_change(&mut sim, 5, moment, is_ahead);
            lose_disks(&mut sim, &lost, is_blackout);
            sim.settle();
        }
    }
}
