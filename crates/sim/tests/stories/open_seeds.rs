//! Seeds that show open bugs which have no story yet. A change that shifts a seed's schedule can hide its bug without mending it.

use lanternfall_known_bug::known_bug;
use lanternfall_sim::{Options, run_seed};

fn shows(bug: u32, seed: u64, words: &str) {
    let violations = run_seed(seed, Options { nodes: None, trace: false }).violations;
    let messages = Vec::from_iter(violations.iter().map(|it| &it.message));
    assert!(messages.iter().all(|it| it.contains(words)), "seed {seed} breaks something else: {messages:?}");
    known_bug(bug, words, || assert!(messages.is_empty(), "{messages:?}"));
}

#[test]
fn an_event_waits_for_no_later_one() {
    shows(4708, 103_005_714, "came later and took the gate");
}

#[test]
fn an_event_times_out_only_with_cause() {
    shows(4708, 91_006_885, "with timeout");
}
