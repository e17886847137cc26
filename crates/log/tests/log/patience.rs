//! Load is not failure.

use crate::sim::{Setup, Sim};
use lanternfall_model::{MS, Micros, NodeId, SECOND};

/// The nodes find their input 100 ms late, and say so.
fn strained(nodes: &[NodeId]) -> Sim {
    let mut sim = Sim::settled(1, Setup::default());
    nodes.iter().for_each(|node| sim.process(*node).log.note_lateness(100 * MS));
    sim.run_for(80 * MS);
    sim
}

/// Says whether the first reign outlasts a stall of these nodes, with no load begun.
fn outlasts(mut sim: Sim, stalled: &[NodeId], span: Micros) -> bool {
    let (before, until) = ((sim.histories[&0].reigns.clone(), sim.loads), sim.now + span);
    stalled.iter().for_each(|node| sim.node(*node).paused_until = until);
    sim.run_for(span + SECOND);
    sim.owner(0) == Some(0) && before == (sim.histories[&0].reigns.clone(), sim.loads)
}

#[test]
fn an_owner_that_was_falling_behind_outlasts_a_silence_that_deposes_one_that_was_not() {
    assert!(outlasts(strained(&[0]), &[0], 700 * MS));
    assert!(!outlasts(strained(&[]), &[0], 400 * MS));
}

#[test]
fn an_owner_waits_for_followers_that_were_falling_behind() {
    assert!(outlasts(strained(&[1, 2]), &[1, 2], 700 * MS));
    assert!(!outlasts(strained(&[]), &[1, 2], 700 * MS));
}

#[test]
fn a_stall_of_every_node_at_once_deposes_no_one() {
    assert!(outlasts(strained(&[]), &[0, 1, 2, 3], SECOND));
}

#[test]
fn a_dead_owner_is_replaced_as_soon_once_its_load_has_passed_or_if_only_followers_are_behind() {
    for (nodes, calm, limit) in [(&[0][..], 6 * SECOND, 320 * MS), (&[1], 0, 400 * MS), (&[2, 3], 0, 320 * MS)] {
        let mut sim = strained(nodes);
        sim.run_for(calm);
        sim.kill(0);
        sim.wait(limit, MS, |sim| sim.owner(0).is_some());
    }
}

#[test]
fn however_busy_an_owner_was_it_is_replaced() {
    let mut sim = strained(&[]);
    sim.process(0).log.note_lateness(60 * SECOND);
    sim.run_for(80 * MS);
    sim.kill(0);
    sim.wait(3_400 * MS, MS, |sim| sim.owner(0).is_some());
}
