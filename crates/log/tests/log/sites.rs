//! Nodes that start on another machine, or on a copy of their folder.

use crate::sim::{OLDER_FORMAT, Setup, Sim};
use crate::twins::assert_commits;
use lanternfall_model::{MS, NodeId, SECOND};

fn cluster(voters: NodeId) -> Sim {
    let mut sim = crate::outdated::cluster(voters);
    sim.setup.changes_sites = true;
    sim
}

fn before_the_finish() -> Sim {
    let setup = Setup { changes_sites: true, format: OLDER_FORMAT, ..Setup::default() };
    let mut sim = Sim::settled(1, setup);
    sim.is_founded = true;
    sim.run_for(SECOND);
    sim
}

fn after_the_finish() -> Sim {
    let mut sim = before_the_finish();
    sim.finish_upgrade();
    sim.run_for(SECOND);
    sim
}

fn restart_elsewhere(sim: &mut Sim, id: NodeId) {
    sim.kill(id);
    sim.move_folder(id);
    sim.start(id);
}

#[track_caller]
fn assert_waits(sim: &mut Sim, absent: NodeId, moved: NodeId) {
    sim.run_for(8 * SECOND);
    assert_eq!(sim.owner(0), None);
    let waits = Vec::from_iter((0..4).flat_map(|id| sim.status(id)).filter_map(|group| group.waits_for));
    assert!(
        !waits.is_empty() && waits.iter().all(|wait| (wait.node, wait.moved) == (absent, Some(moved))),
        "{waits:?}"
    );
}

#[test]
fn a_process_that_has_run_on_beyond_a_cut_from_its_twin_elects_no_one_that_lacks_a_change() {
    for cluster in [|| cluster(4), after_the_finish] {
        // The same seed gives the far side of the cut, where the first process goes on hearing node 3.
        let (mut near, mut far) = (cluster(), cluster());
        let old = far.node(1).disk.clone();
        near.part(&[3]);
        near.start_twin(2);
        near.run_for(3 * SECOND);
        far.part(&[2, 3]);
        far.run_for(3 * SECOND);
        far.histories.get_mut(&0).unwrap().acknowledged = near.histories[&0].acknowledged;
        far.kill(0);
        far.replace_disk(1, old);
        far.cuts.clear();
        far.run_for(5 * SECOND);
        assert_commits(&mut far);
    }
}

/// The third member's disk is not old. It has only missed the latest changes, which the twins and the fourth have saved.
#[test]
fn two_processes_that_have_run_on_beyond_a_cut_from_their_twins_elect_no_one_that_lacks_a_change() {
    let cases = [([2, 3], [1, 0]), ([2, 3], [0, 1]), ([0, 1], [2, 3]), ([0, 3], [2, 1])];
    for (((pair, [third, fourth]), do_all_restart), cluster) in cases
        .into_iter()
        .flat_map(|case| [(case, false), (case, true)])
        .flat_map(|case| [(case, (|| cluster(4)) as fn() -> Sim), (case, after_the_finish)])
    {
        // The same seed gives the far side of the cut, where the two first processes go on hearing each other.
        let (mut near, mut far) = (cluster(), cluster());
        [third, fourth].into_iter().filter(|_| do_all_restart).for_each(|id| near.kill(id));
        pair.into_iter().for_each(|id| drop(near.start_twin(id)));
        near.start_all();
        near.wait(5 * SECOND, 20 * MS, Sim::is_whole);
        near.kill(third);
        near.run_for(SECOND);
        assert_commits(&mut near);
        far.part(&pair);
        far.run_for(near.now - far.now);
        far.histories.get_mut(&0).unwrap().acknowledged = near.histories[&0].acknowledged;
        far.kill(fourth);
        far.replace_disk(third, near.node(third).disk.clone());
        pair.into_iter().for_each(|id| far.node(id).has_had_twin = true);
        far.cuts.clear();
        far.run_for(5 * SECOND);
        assert_eq!(far.owner(0), None);
        far.replace_disk(fourth, near.node(fourth).disk.clone());
        far.histories = near.histories;
        far.settle();
        assert_commits(&mut far);
    }
}

#[test]
fn beside_an_absent_member_of_four_a_restart_serves_and_a_moved_folder_names_that_member() {
    for (moved, is_lost) in [(0, false), (0, true), (2, false), (2, true)] {
        for mut sim in [cluster(4), after_the_finish()] {
            sim.kill(3);
            sim.kill(moved);
            sim.start(moved);
            sim.run_for(2 * SECOND);
            assert_commits(&mut sim);
            restart_elsewhere(&mut sim, moved);
            assert_waits(&mut sim, 3, moved);
            // A restart at the new site does not end the wait.
            sim.kill(moved);
            sim.start(moved);
            assert_waits(&mut sim, 3, moved);
            if is_lost {
                sim.declare_lost(3)
            } else {
                sim.start(3)
            }
            sim.run_for(2 * SECOND);
            assert_commits(&mut sim);
        }
    }
}

#[test]
fn a_folder_that_has_settled_restarts_beside_an_absent_member_and_its_return_is_a_move() {
    let mut sim = cluster(4);
    let first = sim.node(2).site;
    restart_elsewhere(&mut sim, 2);
    sim.settle();
    [2, 3].into_iter().for_each(|id| sim.kill(id));
    sim.start(2);
    sim.run_for(2 * SECOND);
    assert_commits(&mut sim);
    sim.kill(2);
    sim.node(2).site = first;
    sim.start(2);
    assert_waits(&mut sim, 3, 2);
}

#[test]
fn any_members_may_move_together_or_in_turn_while_all_are_up() {
    for (voters, gap) in [4, 5].into_iter().flat_map(|voters| [0, 2 * MS, 300 * MS].map(|gap| (voters, gap))) {
        for moved in 1..1 << voters {
            let mut sim = cluster(voters);
            for id in (0..voters).filter(|id| moved >> id & 1 == 1) {
                restart_elsewhere(&mut sim, id);
                sim.run_for(gap);
            }
            sim.wait(5 * SECOND, 20 * MS, Sim::is_whole);
            assert_commits(&mut sim);
        }
    }
}

#[test]
fn among_five_a_folder_moves_beside_an_absent_member() {
    let mut sim = cluster(5);
    sim.kill(4);
    restart_elsewhere(&mut sim, 0);
    sim.run_for(3 * SECOND);
    sim.kill(3);
    sim.run_for(SECOND);
    assert_commits(&mut sim);
}

#[test]
fn the_finish_deposes_no_owner_and_takes_no_proof() {
    let mut sim = before_the_finish();
    sim.kill(2);
    sim.start(2);
    sim.settle();
    let term = sim.status(0)[0].term;
    sim.finish_upgrade();
    sim.run_for(SECOND);
    assert!(sim.is_whole() && sim.status(0)[0].term == term);
    assert!(sim.nodes.iter().all(|node| node.notes.is_empty()));
}
