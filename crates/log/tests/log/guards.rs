//! Histories aimed at the moments that the guards exist for. Random faults reach them too rarely.

use crate::sim::{Setup, Sim};
use lanternfall_model::{MS, SECOND};

/// The wait for a fourth member would hold these histories up before they reach the guards.
fn trusting() -> Setup {
    Setup { doubts_disks: false, ..Setup::default() }
}

fn idle() -> Setup {
    Setup { proposal_gap: 0, ..trusting() }
}

#[test]
fn followers_keep_their_promise_against_a_member_that_cannot_hear_the_owner() {
    let mut sim = Sim::settled(1, idle());
    sim.cut_both_ways(0, 1);
    sim.run_for(5 * SECOND);
    assert_eq!((sim.owner(0), sim.histories[&0].reigns.len()), (Some(0), 1));
}

#[test]
fn followers_keep_their_promise_across_a_restart() {
    for seed in 0..20 {
        let mut sim = Sim::settled(seed, idle());
        sim.cut_both_ways(0, 1);
        sim.run_for(SECOND + seed * 20 * MS);
        for follower in [2, 3] {
            sim.cut_both_ways(0, follower);
            sim.kill(follower);
            sim.start(follower);
        }
        sim.wait(2 * SECOND, MS, |sim| sim.owner(0).is_some_and(|owner| owner != 0));
    }
}

#[test]
fn a_winner_whose_disk_goes_back_does_not_win_the_same_term_again() {
    let mut sim = Sim::settled(1, Setup { round_trip: 40 * MS, ..idle() });
    let (before_election, term) = (sim.node(1).disk.clone(), sim.status(1)[0].term + 1);
    sim.kill(0);
    sim.wait(SECOND, MS, |sim| sim.status(3)[0].term == term);
    sim.cuts.insert((1, 3));
    sim.wait(SECOND, MS, |sim| sim.status(2)[0].leader == Some(1));
    sim.run_for(5 * MS);

    // Node 3 has voted for node 1 and heard no more. Node 0 has not voted at all. Neither will campaign.
    sim.kill(2);
    sim.cuts.clear();
    sim.start(0);
    sim.replace_disk(1, before_election);
    [0, 3].into_iter().for_each(|voter| sim.process(voter).log.retire());
    sim.wait(5 * SECOND, MS, |sim| sim.owner(0).is_some());
    assert!(sim.owner_status(0).unwrap().term > term);
}

#[test]
fn a_voter_refuses_a_winner_that_has_forgotten_its_term_and_heard_out_only_a_learner_and_the_old_owner() {
    let mut sim = Sim::settled(1, Setup { round_trip: 40 * MS, ..idle() });
    sim.process(0).log.set_members(0, vec![0, 1, 2, 4]);
    sim.wait(SECOND, MS, |sim| !sim.status(4).is_empty());
    (0..4).for_each(|other| sim.cut_both_ways(4, other));
    sim.run_for(200 * MS);
    assert_eq!(sim.owner_status(0).unwrap().learners, [4]);

    let (before_election, term) = (sim.node(1).disk.clone(), sim.status(1)[0].term + 1);
    (1..4).for_each(|other| sim.cut_both_ways(0, other));
    sim.wait(SECOND, MS, |sim| sim.status(3)[0].term == term);
    sim.cuts.insert((1, 3));
    sim.wait(SECOND, MS, |sim| sim.status(2)[0].leader == Some(1));

    // Node 3 has voted for node 1 and heard no more. Nodes 0 and 4 know nothing of the term.
    sim.kill(2);
    sim.cuts.clear();
    [0, 1, 4].into_iter().for_each(|other| sim.cut_both_ways(3, other));
    [0, 3].into_iter().for_each(|voter| sim.process(voter).log.retire());
    sim.replace_disk(1, before_election);
    sim.run_for(2 * SECOND);
    assert_eq!(sim.status(1)[0].term, term - 1);
    sim.cuts.retain(|link| ![(1, 3), (3, 1)].contains(link));
    sim.wait(5 * SECOND, MS, |sim| sim.owner(0).is_some());
    assert!(sim.owner_status(0).unwrap().term > term);
}

#[test]
fn voters_whose_disks_go_back_in_turn_do_not_vote_again_in_a_term_that_they_hear_of() {
    let mut sim = Sim::settled(1, idle());
    let before_election = [2, 3].map(|voter| (voter, sim.node(voter).disk.clone()));
    (1..4).for_each(|other| sim.cut_both_ways(0, other));
    sim.wait(SECOND, MS, |sim| sim.owner(0) == Some(1));
    let term = sim.owner_status(0).unwrap().term;
    sim.kill(1);
    [2, 3].into_iter().for_each(|voter| sim.process(voter).log.retire());
    sim.run_for(SECOND);

    // Each hears out the other and node 0, which missed the election and so still wants that term.
    for (voter, disk) in before_election {
        sim.replace_disk(voter, disk);
        sim.process(voter).log.retire();
        sim.cuts.retain(|link| ![(0, voter), (voter, 0)].contains(link));
        sim.run_for(2 * SECOND);
    }
    sim.wait(5 * SECOND, MS, |sim| sim.owner(0) == Some(0));
    assert!(sim.owner_status(0).unwrap().term > term);
}

#[test]
fn an_owner_notices_that_a_followers_log_has_gone_back() {
    let mut sim = Sim::settled(1, Setup { snapshot_after_bytes: 1 << 20, ..Setup::default() });
    let old = sim.node(2).disk.clone();
    sim.run_for(SECOND);
    sim.replace_disk(2, old);
    sim.wait(200 * MS, MS, Sim::is_settled);
    assert_eq!(sim.histories[&0].reigns.len(), 1);
}

#[test]
fn what_was_acknowledged_survives_a_power_cut_and_the_owners_absence() {
    for seed in 0..10 {
        let mut sim = Sim::settled(seed, trusting());
        (1..4).for_each(|follower| sim.node(follower).sync_time = 100 * MS);
        sim.run_for(SECOND);
        (0..4).for_each(|id| sim.cut_power(id));
        (1..4).for_each(|id| sim.start(id));
        sim.wait(5 * SECOND, MS, |sim| sim.owner(0).is_some());
    }
}

#[test]
fn an_owner_is_given_nothing_that_is_not_on_its_own_disk() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.node(0).disk_stuck_until = sim.now + SECOND;
    sim.run_for(5 * MS);
    let acknowledged = sim.histories[&0].acknowledged;
    sim.run_for(300 * MS);
    assert_eq!(sim.histories[&0].acknowledged, acknowledged);
    assert!(sim.stored_count(1, 0) > acknowledged);
}

#[test]
fn a_paused_owner_has_no_lease_when_it_wakes() {
    let mut sim = Sim::settled(1, Setup::default());
    sim.node(0).paused_until = sim.now + SECOND;
    sim.run_for(SECOND + MS);
    assert_eq!(sim.owner(0), Some(1));
    assert!(sim.process(0).chains.is_empty());
}

/// Node 2 has missed a second of entries, and has just heard the owner again. Gives how many were acknowledged by then.
fn with_a_member_that_has_just_come_back() -> (Sim, usize) {
    let mut sim = Sim::settled(1, Setup { round_trip: 40 * MS, ..Setup::default() });
    sim.kill(2);
    sim.run_for(SECOND);
    let acknowledged = sim.histories[&0].acknowledged;
    sim.start(2);
    sim.wait(SECOND, MS, |sim| sim.status(2)[0].leader == Some(0));
    assert!(sim.stored_count(2, 0) < acknowledged, "it must still be behind");
    (sim, acknowledged)
}

/// An operator takes this as leave to replace the next disk.
#[test]
fn a_member_is_not_caught_up_until_it_has_what_was_acknowledged_in_its_absence() {
    let (mut sim, acknowledged) = with_a_member_that_has_just_come_back();
    sim.wait(5 * SECOND, MS, |sim| sim.status(2)[0].caught_up);
    assert!(sim.stored_count(2, 0) >= acknowledged);
}

#[test]
fn a_member_that_heard_the_owner_and_never_caught_up_votes_only_after_hearing_out_two_others() {
    let (mut sim, _) = with_a_member_that_has_just_come_back();
    sim.kill(0);
    sim.cut_both_ways(2, 3);
    sim.run_for(3 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.cuts.clear();
    sim.wait(5 * SECOND, MS, |sim| sim.owner(0).is_some());
}
