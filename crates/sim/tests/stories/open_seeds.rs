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
fn a_timer_that_is_set_just_after_a_hidden_pause_is_not_early() {
    shows(4706, 105_000_413, "fired after 432 ms");
}

#[test]
fn a_beat_outlasts_hidden_pauses_and_restarts_on_one_machine() {
    shows(4706, 103_001_635, "last ticked at");
}

#[test]
fn an_event_waits_for_no_later_one() {
    shows(4708, 103_005_714, "came later and took the gate");
}

#[test]
fn an_event_times_out_only_with_cause() {
    shows(4708, 91_006_885, "with timeout");
}
