//! Processes that wake after their node has run elsewhere, and pauses that only look like that.

use crate::outdated::{cluster, cluster_of, replace};
use crate::sim::{Setup, Sim};
use lanternfall_known_bug::known_bug;
use lanternfall_model::{MS, NodeId, SECOND};

#[test]
fn a_process_that_wakes_after_its_twin_has_served_elects_no_one() {
    for (has_zone_restarted, is_zone_cut_from_twin) in [(false, false), (true, false), (false, true)] {
        let mut sim = cluster(5);
        if is_zone_cut_from_twin {
            [3, 4].into_iter().for_each(|id| sim.cut_both_ways(2, id));
        }
        let stalled = sim.start_twin(2);
        sim.run_for(SECOND);
        for id in [3, 4].into_iter().filter(|_| has_zone_restarted) {
            sim.kill(id);
            sim.start(id);
            sim.run_for(SECOND);
        }
        sim.part(&[3, 4]);
        sim.run_for(SECOND);
        [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(10 * MS);
        sim.cuts.clear();
        sim.wake(stalled);
        sim.run_for(5 * SECOND);
        assert_eq!(sim.owner(0), None);
        sim.start_all();
        sim.settle();
    }
}

#[test]
fn a_guest_that_is_set_back_with_its_memory_elects_no_one() {
    // The same seed gives the same process, as a snapshot would.
    let (mut sim, snapshot) = (cluster(5), cluster(5).start_twin(2));
    sim.part(&[3, 4]);
    sim.run_for(SECOND);
    [0, 1].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(snapshot);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start_all();
    sim.settle();
}

#[test]
fn among_four_a_process_that_wakes_after_its_twin_is_no_witness() {
    let mut sim = cluster(4);
    let old = sim.node(1).disk.clone();
    sim.cut_both_ways(2, 3);
    let stalled = sim.start_twin(2);
    sim.run_for(SECOND);
    sim.part(&[3]);
    sim.run_for(SECOND);
    [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(stalled);
    sim.replace_disk(1, old);
    sim.run_for(5 * SECOND);
}

#[test]
fn a_process_that_wakes_is_taken_back_by_peers_that_have_restarted_and_met_its_twin() {
    let mut sim = cluster(4);
    let stalled = sim.start_twin(2);
    for id in [0, 1, 3] {
        sim.settle();
        sim.kill(id);
        sim.start(id);
    }
    sim.settle();
    sim.wake(stalled);
    sim.run_for(20 * SECOND);
    assert!(sim.is_whole(), "shut out");
}

#[test]
fn a_woken_process_elects_no_one_with_a_voter_that_has_left() {
    let mut sim = cluster(5);
    [3, 4].into_iter().for_each(|id| sim.cut_both_ways(2, id));
    let stalled = sim.start_twin(2);
    sim.kill(2);
    sim.part(&[4]);
    replace(&mut sim, 0, 4, 5);
    // The twin's witnesses are nodes 0, 1 and 5.
    sim.part(&[3]);
    sim.start(2);
    assert_commits(&mut sim);
    [0, 1, 2, 5].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(stalled);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start_all();
    sim.settle();
}

#[test]
fn a_twin_that_ends_within_a_second_has_saved_nothing_that_the_first_process_can_undo() {
    let mut sim = cluster(4);
    let old = sim.node(1).disk.clone();
    sim.part(&[3]);
    let stalled = sim.start_twin(2);
    sim.run_for(500 * MS);
    [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(stalled);
    sim.replace_disk(1, old);
    sim.run_for(5 * SECOND);
    sim.start(0);
    sim.settle();
}

#[test]
fn a_voter_that_has_restarted_and_forgotten_the_twin_is_no_witness_beside_the_first_process() {
    let mut sim = cluster(5);
    let stalled = sim.start_twin(2);
    for id in [3, 4] {
        sim.run_for(50 * MS);
        sim.kill(id);
        sim.start(id);
    }
    sim.run_for(50 * MS);
    sim.part(&[3, 4]);
    assert_commits(&mut sim);
    [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(stalled);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
}

#[test]
fn pauses_with_no_twin_do_not_make_a_bare_quorum_wait_for_the_dead() {
    for (voters, paused) in [4, 5].into_iter().flat_map(|voters| (1..8).map(move |paused| (voters, paused))) {
        let mut sim = cluster(voters);
        (3..voters).for_each(|id| sim.kill(id));
        sim.run_for(2 * SECOND);
        for id in (0..3).filter(|id| paused >> id & 1 == 1) {
            sim.node(id).paused_until = sim.now + 5 * SECOND;
            sim.run_for(1500 * MS);
        }
        sim.run_for(4 * SECOND);
        assert_commits(&mut sim);
    }
}

#[test]
fn a_guest_that_is_set_back_with_its_memory_hears_so_and_catches_up() {
    for is_clock_set_back in [false, true] {
        let (mut sim, snapshot) = (cluster(4), cluster(4).start_twin(2));
        sim.run_for(2 * SECOND);
        sim.wake(snapshot);
        if is_clock_set_back {
            sim.node(2).clock_offset -= 1900 * MS;
        }
        sim.run_for(SECOND);
        assert!(sim.node(2).notes.iter().any(|note| note.contains("as if its disk were old")));
        sim.kill(3);
        assert_commits(&mut sim);
    }
}

#[test]
fn a_guest_that_is_set_back_to_an_outage_of_the_same_zone_elects_no_one_if_its_hypervisor_tells() {
    let mut sim = set_back_to_an_outage_of_the_same_zone();
    // The server does this before its next turn, if the generation counter has changed.
    sim.kill(2);
    sim.start(2);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start_all();
    sim.settle();
}

/// The promises assume that this does not happen.
#[test]
fn nor_does_it_with_no_generation_counter() {
    let mut sim = set_back_to_an_outage_of_the_same_zone();
    known_bug(1016, "diverged", || sim.run_for(5 * SECOND));
}

fn set_back_to_an_outage_of_the_same_zone() -> Sim {
    let in_outage = || {
        let mut sim = cluster(5);
        sim.part(&[3, 4]);
        sim.run_for(2 * SECOND);
        sim
    };
    let (mut sim, snapshot) = (in_outage(), in_outage().start_twin(2));
    sim.cuts.clear();
    sim.part(&[0, 1]);
    sim.run_for(2 * SECOND);
    assert_commits(&mut sim);
    [2, 3, 4].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(snapshot);
    sim
}

#[test]
fn three_of_four_go_on_after_a_blip_at_any_step_of_a_dead_members_replacement() {
    for (delay, is_pause) in (0..40).flat_map(|step| [(step * MS / 2, false), (step * MS / 2, true)]) {
        let mut sim = cluster(4);
        sim.kill(3);
        sim.run_for(SECOND);
        sim.order_move(0, &[0, 1, 2, 4]);
        sim.run_for(delay);
        for id in 0..sim.setup.nodes {
            match is_pause {
                true => sim.node(id).paused_until = sim.now + 1500 * MS,
                false => sim.part(&[id]),
            }
        }
        sim.run_for(1500 * MS);
        sim.cuts.clear();
        assert_commits(&mut sim);
        replace(&mut sim, 0, 3, 4);
    }
}

#[test]
fn three_of_five_go_on_if_a_zone_fails_while_one_of_them_is_paused_or_cut_off() {
    for (third, zone) in [(2, [0, 1]), (0, [1, 2]), (0, [3, 4]), (2, [3, 4])] {
        for (is_pause, delay) in [(true, 500 * MS), (true, 1200 * MS), (false, 0), (false, 500 * MS)] {
            let mut sim = cluster(5);
            match is_pause {
                true => sim.node(third).paused_until = sim.now + 1500 * MS,
                false => sim.part(&[third]),
            }
            sim.run_for(delay);
            zone.into_iter().for_each(|id| sim.kill(id));
            sim.run_for(1500 * MS - delay);
            sim.cuts.clear();
            assert_commits(&mut sim);
        }
    }
}

#[test]
fn three_of_five_go_on_if_one_zone_was_cut_off_while_another_restarted_and_the_third_then_fails() {
    let mut sim = cluster(5);
    sim.part(&[4]);
    for id in [2, 3] {
        sim.kill(id);
        sim.start(id);
        sim.run_for(2 * SECOND);
    }
    [0, 1].into_iter().for_each(|id| sim.kill(id));
    sim.cuts.clear();
    assert_commits(&mut sim);
}

#[test]
fn three_of_five_go_on_if_a_fourth_starts_while_two_of_them_are_paused() {
    for (short, long) in [(0, 1), (1, 0), (1, 2)] {
        let mut sim = cluster(5);
        [3, 4].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(2 * SECOND);
        sim.node(long).paused_until = sim.now + 3 * SECOND;
        sim.run_for(SECOND);
        sim.node(short).paused_until = sim.now + 1500 * MS;
        sim.run_for(500 * MS);
        sim.start(3);
        sim.run_for(1500 * MS);
        assert_commits(&mut sim);
    }
}

#[test]
fn three_of_five_go_on_if_their_owner_pauses_while_a_fourth_is_back_with_no_proof() {
    for is_emptied in [true, false] {
        let mut sim = cluster(5);
        [3, 4].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(4 * SECOND);
        match is_emptied {
            true => (sim.node(4).disk, sim.is_bulk_cut) = (Default::default(), true),
            false => sim.node(4).disk_stuck_until = sim.now + 60 * SECOND,
        }
        sim.start(4);
        sim.run_for(SECOND);
        sim.node(0).paused_until = sim.now + 1500 * MS;
        sim.run_for(2 * SECOND);
        assert_commits(&mut sim);
    }
}

#[test]
fn a_bare_quorum_serves_a_child_that_is_split_off_as_one_of_them_pauses_or_is_cut_off() {
    for (step, is_pause, is_map_first) in (0..64).map(|case| (case / 4, case & 1 > 0, case & 2 > 0)) {
        let mut sim = cluster(5);
        [3, 4].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(SECOND);
        if is_map_first {
            sim.list(10, sim.listed(0));
        }
        sim.order_split(0, 10);
        sim.run_for(step * MS / 4);
        sim.node(2).doubts_map_until = if is_map_first { sim.now + 1502 * MS } else { 0 };
        match is_pause {
            true => sim.node(2).paused_until = sim.now + 1500 * MS,
            false => sim.part(&[2]),
        }
        sim.run_for(1500 * MS);
        sim.cuts.clear();
        sim.wait(3 * SECOND, 20 * MS, |sim| sim.owner(10).is_some());
    }
}

fn zone_that_has_missed_a_split(dies: NodeId, snapshot_after_bytes: u64) -> Sim {
    let mut sim = Sim::settled(1, Setup { nodes: 6, voters: 5, snapshot_after_bytes, ..Setup::default() });
    sim.part(&[3, 4]);
    sim.list(10, sim.listed(0));
    sim.order_split(0, 10);
    sim.run_for(SECOND);
    // The newcomer's copy is no fork.
    replace(&mut sim, 10, (dies + 1) % 3, 5);
    sim.run_for(4 * SECOND);
    sim.kill(dies);
    sim.run_for(SECOND);
    sim.cuts.clear();
    sim.run_for(5 * SECOND);
    sim
}

#[test]
fn a_zone_that_has_missed_a_split_serves_the_child_beside_two_that_have_it() {
    for dies in 0..3 {
        assert!(zone_that_has_missed_a_split(dies, 1 << 20).owner(10).is_some(), "{dies}");
    }
}

#[test]
fn so_does_one_that_is_sent_a_snapshot_in_place_of_the_split() {
    let sim = zone_that_has_missed_a_split(0, 2 << 10);
    known_bug(4005, "no owner", || assert!(sim.owner(10).is_some(), "no owner"));
}

#[test]
fn an_owner_that_is_set_back_with_its_memory_does_not_go_on_with_a_zone_that_was_away() {
    let (mut sim, snapshot) = (cluster(5), cluster(5).start_twin(0));
    sim.part(&[3, 4]);
    sim.run_for(2 * SECOND);
    [1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(snapshot);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start_all();
    sim.settle();
}

/// What it proposes as it wakes has the places and the term of entries that it has forgotten.
#[test]
fn an_owner_that_is_set_back_with_its_memory_keeps_no_entry_in_the_place_of_a_forgotten_one() {
    for (voters, case) in [4, 5].into_iter().flat_map(|voters| (0..12).map(move |case| (voters, case))) {
        let (is_clock_set_back, is_one_dead, gap) = (case & 1 > 0, case & 2 > 0, [0, 500 * MS, 2 * SECOND][case / 4]);
        let (mut sim, snapshot) = (older_cluster(voters), older_cluster(voters).start_twin(0));
        sim.run_for(2 * SECOND);
        if is_one_dead {
            sim.kill(3);
        }
        sim.kill(0);
        sim.run_for(gap + 10 * MS);
        sim.wake(snapshot);
        if is_clock_set_back {
            // To just after its lease, which rests on a true clock.
            let node = sim.node(0);
            node.clock_offset -= (1740 * MS + gap) * node.clock_rate / 1000;
        }
        (0..250).for_each(|number| sim.process(0).propose(0, vec![number]));
        sim.run_for(2 * SECOND);
        sim.start_all();
        sim.settle();
        sim.wait_for_copies();
        assert_commits(&mut sim);
    }
}

#[test]
fn a_guest_whose_clock_is_set_back_too_hears_so_even_if_it_speaks_first() {
    let (mut sim, snapshot) = (older_cluster(5), older_cluster(5).start_twin(2));
    sim.run_for(2 * SECOND);
    sim.part(&[3, 4]);
    sim.run_for(SECOND);
    [0, 1].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.retain(|(from, _)| *from != 2);
    sim.wake(snapshot);
    let node = sim.node(2);
    node.clock_offset -= 3 * SECOND * node.clock_rate / 1000;
    sim.run_for(600 * MS);
    sim.cuts.clear();
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start_all();
    sim.settle();
}

fn has_owner_after_a_pause_beside_two_deaths(voters: NodeId, has_generation_counter: bool) -> bool {
    let mut sim = cluster_of(Setup { voters, has_generation_counter, ..Setup::default() });
    [0, 1].into_iter().for_each(|id| sim.kill(id));
    sim.node(2).paused_until = sim.now + 1500 * MS;
    sim.run_for(2 * SECOND);
    if voters == 4 {
        sim.start(1);
    }
    sim.run_for(10 * SECOND);
    sim.owner(0).is_some()
}

#[test]
fn three_that_are_up_serve_though_one_has_paused_if_its_hypervisor_tells_of_snapshots() {
    assert!([4, 5].into_iter().all(|voters| has_owner_after_a_pause_beside_two_deaths(voters, true)));
}

#[test]
fn three_that_are_up_serve_even_where_a_guest_would_look_the_same() {
    for voters in [4, 5] {
        let has_owner = has_owner_after_a_pause_beside_two_deaths(voters, false);
        known_bug(2006, "no owner", || assert!(has_owner, "no owner"));
    }
}

#[test]
fn three_of_four_serve_though_one_has_restarted_and_another_was_cut_off() {
    let mut sim = cluster(4);
    [0, 1].into_iter().for_each(|id| sim.kill(id));
    sim.part(&[2]);
    sim.run_for(2 * SECOND);
    sim.cuts.clear();
    sim.start(1);
    assert_commits(&mut sim);
}

#[test]
fn a_restart_beside_an_absent_member_of_four_waits_out_no_twin() {
    let mut sim = cluster(4);
    [2, 3].into_iter().for_each(|id| sim.kill(id));
    sim.start(2);
    sim.run_for(100 * MS);
    assert!(sim.status(2)[0].caught_up);
}

/// To those who are left, this is `among_four_a_process_that_wakes_after_its_twin_is_no_witness`.
#[test]
fn a_paused_member_and_a_restarted_one_name_the_fourth_and_go_on_once_it_is_back_or_declared_lost() {
    for is_lost in [false, true] {
        let mut sim = cluster(4);
        [2, 3].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(SECOND);
        sim.node(1).paused_until = sim.now + 1500 * MS;
        sim.run_for(2 * SECOND);
        sim.start(2);
        sim.run_for(6 * SECOND);
        assert!((0..3).any(|id| sim.status(id)[0].waits_for.is_some_and(|wait| wait.node == 3)));
        if is_lost {
            sim.declare_lost(3)
        } else {
            sim.start(3)
        }
        sim.run_for(SECOND);
        assert_commits(&mut sim);
    }
}

#[test]
fn among_five_a_process_that_has_run_on_is_no_witness_beside_a_voter_that_has_restarted_and_changed_sides() {
    for (peer, restarted) in [(3, 4), (4, 3)] {
        let mut sim = cluster(5);
        sim.cut_both_ways(2, peer);
        let first = sim.start_twin(2);
        let first = sim.run_both(first, peer, 2 * SECOND);
        sim.kill(restarted);
        sim.start(restarted);
        let first = sim.run_both(first, peer, 2 * SECOND);
        sim.part(&[3, 4]);
        let before = sim.histories[&0].acknowledged;
        let first = sim.run_both(first, peer, SECOND);
        assert!(sim.histories[&0].acknowledged > before + 20);
        [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
        sim.run_for(10 * MS);
        sim.cuts.clear();
        sim.wake(first);
        sim.run_for(5 * SECOND);
        assert_eq!(sim.owner(0), None);
        sim.start_all();
        sim.settle();
    }
}

/// Node 5 is no member. It meets the first process, then its twin, and the first again once two members have died.
fn has_owner_after_late_word_of_a_twin(is_twin_enrolled: bool) -> bool {
    let mut sim = cluster(5);
    let meet_bystander = |sim: &mut Sim| {
        sim.process(2).log.ask_if_removed(0, &[5]);
        sim.run_for(2 * SECOND);
    };
    meet_bystander(&mut sim);
    sim.part(if is_twin_enrolled { &[] } else { &[2, 5] });
    let stalled = sim.start_twin(2);
    meet_bystander(&mut sim);
    // Members that restart forget whom they have met, and keep only the roll.
    for id in [0, 1, 3, 4].into_iter().filter(|_| is_twin_enrolled) {
        sim.kill(2);
        sim.kill(id);
        sim.start(id);
        sim.run_for(2 * SECOND);
    }
    sim.cuts.clear();
    sim.part(&[5]);
    sim.wake(stalled);
    sim.settle();
    sim.cuts.clear();
    [3, 4].into_iter().for_each(|id| sim.kill(id));
    meet_bystander(&mut sim);
    sim.run_for(3 * SECOND);
    sim.owner(0).is_some()
}

#[test]
fn a_process_that_has_found_its_twin_on_the_roll_is_refused_by_no_one_later() {
    assert!(has_owner_after_late_word_of_a_twin(true));
}

#[test]
fn three_that_are_up_serve_although_a_bystander_tells_one_of_a_twin_that_no_member_met() {
    let has_owner = has_owner_after_late_word_of_a_twin(false);
    known_bug(2006, "no owner", || assert!(has_owner, "no owner"));
}

#[test]
fn a_process_goes_on_after_each_of_several_twins_that_have_ended() {
    let mut sim = cluster(4);
    for _ in 0..3 {
        let stalled = sim.start_twin(2);
        sim.run_for(2 * SECOND);
        sim.wake(stalled);
        sim.run_for(SECOND);
        sim.settle();
    }
}

#[test]
fn a_member_that_restarts_after_an_election_which_no_other_heard_of_is_let_in() {
    let mut sim = Sim::settled(1, Setup { round_trip: 20 * MS, proposal_gap: 0, ..Setup::default() });
    let term = sim.status(0)[0].term;
    sim.process(0).log.note_lateness(SECOND);
    sim.part(&[0]);
    sim.wait(SECOND, MS / 4, |sim| sim.status(1)[0].term > term);
    sim.cuts.clear();
    sim.part(&[1]);
    sim.run_for(SECOND);
    assert_eq!(sim.owner_status(0).unwrap().term, term);
    sim.kill(1);
    sim.cuts.clear();
    sim.start(1);
    sim.settle();
}

#[test]
fn a_fast_clock_beyond_a_link_that_is_cut_one_way_sets_no_one_back() {
    let mut sim = cluster(4);
    sim.run_for(SECOND);
    for (id, rate) in [(1, 990), (2, 1010)] {
        let now = sim.now;
        let node = sim.node(id);
        (node.clock_offset, node.clock_rate) = (node.clock(now) - now * rate / 1000, rate);
    }
    sim.cuts.insert((1, 2));
    sim.run_for(70 * SECOND);
    assert_eq!(sim.node(1).notes, [""; 0]);
}

#[test]
fn two_woken_processes_do_not_vouch_for_each_other() {
    let mut sim = cluster(4);
    sim.part(&[3]);
    let stalled = [1, 2].map(|id| {
        let stalled = sim.start_twin(id);
        sim.run_for(2 * SECOND);
        stalled
    });
    [0, 1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    stalled.into_iter().for_each(|stalled| sim.wake(stalled));
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
    sim.start(0);
    sim.settle();
}

#[test]
fn votes_that_have_waited_while_a_twin_ran_renew_no_proof() {
    let mut sim = Sim::settled(1, Setup { round_trip: 10 * MS, ..Setup::default() });
    sim.is_founded = true;
    sim.run_for(SECOND);
    let (term, old) = (sim.status(0)[0].term, sim.node(2).disk.clone());
    sim.part(&[0]);
    sim.wait(SECOND, MS / 4, |sim| sim.status(2)[0].term > term);
    sim.node(1).paused_until = sim.now + SECOND;
    sim.run_for(20 * MS);
    let stalled = sim.start_twin(1);
    sim.cuts.retain(|link| ![(0, 4), (4, 0)].contains(link));
    for _ in 0..15 {
        sim.process(0).log.ask_if_removed(0, &[4]);
        sim.run_for(200 * MS);
    }
    (1..4).for_each(|id| sim.kill(id));
    sim.run_for(20 * MS);
    sim.cuts.clear();
    sim.wake(stalled);
    sim.replace_disk(2, old);
    sim.run_for(5 * SECOND);
    assert_eq!(sim.owner(0), None);
}

/// The owner's patience keeps it in office. Its voter either returns to it, or has to elect it again with a restarted one.
#[test]
fn a_twin_saves_nothing_beside_an_owner_that_is_cut_off_and_patient() {
    for is_patient_to_the_end in [true, false] {
        let mut sim = cluster(4);
        let old = sim.node(2).disk.clone();
        sim.part(&[0]);
        sim.cuts.retain(|link| ![(0, 4), (4, 0)].contains(link));
        let pass = |sim: &mut Sim, tenths| {
            for _ in 0..tenths {
                sim.process(0).log.ask_if_removed(0, &[4]);
                sim.process(0).log.note_lateness(SECOND);
                sim.run_for(100 * MS);
            }
        };
        let (before, stalled) = (sim.histories[&0].acknowledged, sim.start_twin(1));
        pass(&mut sim, 22);
        assert_eq!(sim.histories[&0].acknowledged, before, "a twin has served beside an absent member");
        (1..4).for_each(|id| sim.kill(id));
        sim.run_for(10 * MS);
        sim.cuts.clear();
        sim.wake(stalled);
        pass(&mut sim, 3);
        if !is_patient_to_the_end {
            sim.run_for(4 * SECOND);
        }
        sim.replace_disk(2, old);
        sim.run_for(5 * SECOND);
        sim.start_all();
        sim.settle();
    }
}

/// The links of node 2 hold up what they carry, so the new owner sees no gap in its messages.
#[test]
fn a_twin_saves_nothing_beside_a_voter_that_has_heard_no_one_since_its_vote() {
    let mut sim = cluster(4);
    let term = sim.status(0)[0].term;
    sim.part(&[0]);
    sim.wait(SECOND, MS / 4, |sim| sim.status(3)[0].term > term);
    let heals_at = sim.now + 2800 * MS;
    sim.stalls.insert((1, 2), heals_at);
    sim.cuts.insert((1, 3));
    sim.wait(SECOND, MS / 4, |sim| sim.status(1)[0].leader == Some(1));
    sim.stalls.insert((2, 1), heals_at);
    sim.cuts.clear();
    [0, 3].into_iter().for_each(|id| sim.cut_both_ways(1, id));
    let (before, old) = (sim.histories[&0].acknowledged, sim.node(3).disk.clone());
    let mut first = sim.start_twin(2);
    while sim.now + 100 * MS < heals_at {
        sim.process(1).log.ask_if_removed(0, &[4]);
        sim.process(1).log.note_lateness(2 * SECOND);
        first = sim.run_both(first, 1, 80 * MS);
    }
    assert_eq!(sim.histories[&0].acknowledged, before, "a twin has served beside an absent member");
    [0, 2, 3].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(10 * MS);
    sim.cuts.clear();
    sim.wake(first);
    sim.replace_disk(3, old);
    sim.run_for(5 * SECOND);
    sim.start_all();
    sim.settle();
}

#[test]
fn a_voter_is_a_witness_although_the_election_has_waited_long_for_a_restarted_members_disk() {
    let mut sim = cluster(4);
    [2, 3].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(SECOND);
    // Each of its writes takes over a second.
    sim.node(2).sync_time = 2200 * MS;
    sim.start(2);
    let before = sim.histories[&0].acknowledged;
    sim.wait(120 * SECOND, 20 * MS, |sim| sim.histories[&0].acknowledged > before);
}

#[test]
fn a_restarted_member_is_let_in_by_an_owner_that_joined_while_it_was_down() {
    let mut sim = cluster(4);
    sim.kill(3);
    replace(&mut sim, 0, 0, 4);
    sim.order_move(0, &[4, 1, 2, 3]);
    sim.wait(10 * SECOND, 20 * MS, |sim| sim.owner(0) == Some(4));
    // It follows no one in its first second, since node 0 does not meet it.
    sim.kill(0);
    sim.start(3);
    sim.run_for(200 * MS);
    sim.cut_both_ways(3, 4);
    sim.run_for(1500 * MS);
    sim.cuts.clear();
    sim.wait(5 * SECOND, 20 * MS, |sim| sim.status(3)[0].caught_up);
}

#[test]
fn restarted_members_rejoin_while_a_change_is_under_way_that_removes_a_witness() {
    let mut sim = cluster(4);
    sim.order_move(0, &[0, 1, 2, 4]);
    sim.wait(SECOND, MS / 4, |sim| !sim.status(4).is_empty());
    // The joint change reaches no quorum.
    [1, 2].into_iter().for_each(|id| sim.kill(id));
    sim.run_for(200 * MS);
    sim.kill(4);
    sim.start_all();
    replace(&mut sim, 0, 3, 4);
}

/// Its clocks have run for long enough to be set back.
fn older_cluster(voters: NodeId) -> Sim {
    let mut sim = cluster(voters);
    sim.run_for(3 * SECOND);
    sim
}

#[track_caller]
pub fn assert_commits(sim: &mut Sim) {
    let before = sim.histories[&0].acknowledged;
    sim.wait(SECOND, MS, |sim| sim.histories[&0].acknowledged > before + 2);
}
