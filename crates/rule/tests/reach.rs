//! What the model of reaches must show.

use lanternfall_rule::reach::cases::{self, Case};
use lanternfall_rule::reach::{Mistake, Scenario, Verdict, generate, is_served_beside_a_failure, judge};
use lanternfall_rule::{long_sweep, sweep};

fn verdict(scenario: &Scenario, mistake: Mistake) -> Verdict {
    judge(scenario, mistake, 1_000_000).expect("a named case is small enough to finish")
}

/// Under the rule each case is sound and `is_good`. With its mistake it is not good.
fn check(cases: Vec<Case>, is_good: impl Fn(&Scenario, Mistake) -> bool) {
    let complaint = |Case { name, mistake, scenario }: Case| {
        let Verdict { fault, can_stall, .. } =
            verdict(&Scenario { cut_off: None, ..scenario.clone() }, Mistake::Faithful);
        match fault {
            Some(fault) => Some(format!("{name}: {fault}")),
            None if can_stall || !is_good(&scenario, Mistake::Faithful) => Some(format!("the rule fails: {name}")),
            None if mistake != Mistake::Faithful && is_good(&scenario, mistake) => {
                Some(format!("{mistake:?} goes unnoticed: {name}"))
            }
            None => None,
        }
    };
    let complaints = Vec::from_iter(cases.into_iter().filter_map(complaint));
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

#[test]
fn each_clause_is_needed() {
    check(cases::faults(), |scenario, mistake| verdict(scenario, mistake).fault.is_none());
}

#[test]
fn a_crowd_waits_side_by_side() {
    check(cases::crowds(), |scenario, mistake| verdict(scenario, mistake).overlap == scenario.events.len());
}

#[test]
fn a_rival_whose_callee_is_cut_off_delays_no_bystander() {
    check(cases::beside_a_failure(), is_served_beside_a_failure);
}

#[test]
fn ordinary_deadlocks_give_no_conflict() {
    check(cases::served_deadlocks(), |scenario, mistake| !verdict(scenario, mistake).can_conflict);
}

#[test]
fn a_stream_does_not_starve_a_waiter() {
    check(cases::streams(), |scenario, mistake| !verdict(scenario, mistake).can_overtake);
}

#[test]
fn drawn_scenarios_keep_the_rule() {
    let (seeds, most_states) = long_sweep().map_or((0..1_500, 3_000), |seeds| (seeds, 30_000));
    sweep(seeds, |seed| {
        let scenario = generate(seed);
        let verdict = judge(&scenario, Mistake::Faithful, most_states)?;
        Some((verdict.states, verdict.fault.map(|fault| format!("{scenario:?}\n  {fault}"))))
    });
}
