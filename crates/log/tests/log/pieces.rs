//! Entries that are too large for one message.

use crate::sim::{Setup, Sim};
use lanternfall_model::{MS, SECOND};

const ENTRY_BYTES: usize = 12 << 20;
/// A piece for each follower, twice over.
const BURST_BYTES_MAX: usize = 7 << 20;

/// The first owner has proposed a large entry, among small ones.
fn with_large_entry(seed: u64, setup: Setup) -> Sim {
    let mut sim = Sim::settled(seed, Setup { snapshot_after_bytes: 1 << 30, ..setup });
    let owner = sim.owner(0).unwrap();
    sim.process(owner).propose(0, (0..ENTRY_BYTES).map(|at| (at % 251) as u8).collect());
    sim
}

fn assert_recovers(mut sim: Sim) {
    let before = sim.histories[&0].acknowledged;
    sim.wait(60 * SECOND, 100 * MS, |sim| sim.histories[&0].acknowledged > before + 100);
    sim.setup.loss_percent = 0;
    sim.wait_for_copies();
    assert!(sim.largest_burst < BURST_BYTES_MAX, "a node sent {} bytes at once", sim.largest_burst);
}

#[test]
fn a_large_entry_is_saved_in_pieces_that_may_be_lost_or_repeated() {
    for (seed, faults) in [0, 3, 3].into_iter().enumerate() {
        let setup = Setup { loss_percent: faults, repeat_percent: faults, jitter: faults * MS, ..Setup::default() };
        assert_recovers(with_large_entry(seed as u64, setup));
    }
}

#[test]
fn a_log_that_holds_an_unsaved_large_entry_recovers_after_a_restart() {
    for (seed, span) in [4 * MS, 8 * MS, 12 * MS].into_iter().enumerate() {
        let mut sim = with_large_entry(seed as u64, Setup::default());
        sim.run_for(span);
        (0..5).for_each(|node| sim.kill(node));
        sim.start_all();
        assert_recovers(sim);
    }
}

/// It may have been set back, and then has another entry in the place of the one that is asked for.
#[test]
fn an_owner_that_wakes_sends_no_piece_before_it_has_asked_for_news() {
    let mut sim = Sim::settled(1, Setup { round_trip: 10 * MS, proposal_gap: 0, ..Setup::default() });
    sim.process(0).propose(0, vec![0; 5 << 20]);
    sim.run_for(8 * MS);
    sim.node(0).paused_until = sim.now + 1500 * MS;
    sim.run_for(2 * SECOND);
    assert!(sim.largest_burst < 1 << 20);
}
