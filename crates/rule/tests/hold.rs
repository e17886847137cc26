//! What the model of holds must show.

use lanternfall_rule::hold::cases::{self, Case};
use lanternfall_rule::hold::{A, Ask, B, CONFLICT, Mistake, Op, Rule, Scenario, TIMEOUT, Verdict, X, Y};
use lanternfall_rule::hold::{generate, is_served_beside_a_failure, judge};
use lanternfall_rule::{long_sweep, sweep};

fn verdict(scenario: &Scenario, mistake: Mistake, rule: Rule) -> Verdict {
    judge(scenario, mistake, rule, 5_000_000).expect("a named case is small enough to finish")
}

/// Asserts that the mechanism keeps the rule.
fn sound(name: &str, scenario: &Scenario, rule: Rule) -> Verdict {
    let verdict = verdict(scenario, Mistake::None, rule);
    assert_eq!(verdict.fault, None, "{name}");
    verdict
}

#[test]
fn each_clause_is_needed() {
    for Case { name, mistake, scenario } in cases::mistakes() {
        // The rule itself lets counts and times land late, so these mistakes show only against the stricter reading.
        let is_subtle = matches!(mistake, Mistake::SharersResumeInAnyOrder | Mistake::FollowerHasAnOlderTime);
        let rule = if is_subtle { Rule::Alone } else { Rule::AsWritten };
        sound(name, &scenario, rule);
        assert!(verdict(&scenario, mistake, rule).fault.is_some(), "even with {mistake:?}, never: {name}");
    }
}

#[test]
fn a_crowd_waits_side_by_side() {
    for Case { name, mistake, scenario } in cases::crowds() {
        let Verdict { was_held, overlap, .. } = sound(name, &scenario, Rule::AsWritten);
        assert_eq!((was_held, overlap), (false, 3), "{name}");
        let is_slower = |it: Verdict| {
            if matches!(mistake, Mistake::NoOneFollows | Mistake::NoOneFollowsASender) {
                it.overlap < 3
            } else {
                it.was_held
            }
        };
        assert!(mistake == Mistake::None || is_slower(verdict(&scenario, mistake, Rule::AsWritten)), "{mistake:?}");
    }
}

#[test]
fn a_rival_whose_callee_is_cut_off_is_passed() {
    for Case { name, mistake, scenario } in cases::beside_a_failure() {
        sound(name, &scenario, Rule::AsWritten);
        assert!(is_served_beside_a_failure(&scenario, Mistake::None), "{name}");
        assert!(mistake == Mistake::None || !is_served_beside_a_failure(&scenario, mistake), "{name}: {mistake:?}");
    }
}

/// Whether the client's first event always draws the first number.
fn keeps_order(verdict: &Verdict) -> bool {
    verdict.outcomes.iter().all(|outcome| outcome.answers[0].1[0] == 1)
}

#[test]
fn a_question_keeps_its_clients_order() {
    for Case { name, mistake, scenario } in cases::in_a_clients_order() {
        assert!(keeps_order(&sound(name, &scenario, Rule::AsWritten)), "{name}");
        assert!(!keeps_order(&verdict(&scenario, mistake, Rule::AsWritten)), "even with {mistake:?}, never: {name}");
    }
}

/// While a callee is silent, its caller cannot tell whether it will call back. So a way to spare the wait must suit both.
#[test]
fn each_way_past_a_question_to_a_silent_callee_costs_a_right_answer() {
    let [leaf, calls_back] = [false, true].map(cases::behind_a_question);
    assert!(!is_served_beside_a_failure(&leaf, Mistake::None));
    let waiting = sound("the next event waits", &calls_back, Rule::AsWritten);
    assert!(keeps_order(&waiting) && !waiting.can_conflict());

    assert!(is_served_beside_a_failure(&leaf, Mistake::QuestionIsPassed));
    assert!(!keeps_order(&verdict(&leaf, Mistake::QuestionIsPassed, Rule::AsWritten)));

    // The caller takes the callee for a leaf. A call back is then either refused, or finds the next event's number.
    let unasked = |scenario: &Scenario, is_redeployed| Scenario { unknown: None, is_redeployed, ..scenario.clone() };
    assert!(is_served_beside_a_failure(&unasked(&leaf, true), Mistake::None));
    assert!(verdict(&unasked(&calls_back, true), Mistake::None, Rule::AsWritten).can_conflict());
    assert!(is_served_beside_a_failure(&unasked(&leaf, false), Mistake::AnyCalleeIsALeaf));
    assert!(verdict(&unasked(&calls_back, false), Mistake::AnyCalleeIsALeaf, Rule::AsWritten).fault.is_some());
}

#[test]
fn no_prize_is_given_twice_or_left_uncounted() {
    for (most, Case { name, scenario, .. }) in cases::prizes() {
        for outcome in sound(name, &scenario, Rule::AsWritten).outcomes {
            let (given, counted) = (outcome.fields[B][X], outcome.fields[A][X]);
            assert!(given <= most && counted == given, "{name}: {outcome:?}");
        }
    }
}

#[test]
fn ordinary_circles_give_no_conflict() {
    for Case { name, mistake, scenario } in cases::served_circles() {
        assert!(!sound(name, &scenario, Rule::AsWritten).can_conflict(), "{name}");
        assert!(mistake == Mistake::None || verdict(&scenario, mistake, Rule::AsWritten).can_conflict(), "{mistake:?}");
    }
}

#[test]
fn a_tracer_parts_circles_as_well_as_one_who_sees_all() {
    let cases = cases::served_circles().into_iter().chain(cases::circles_that_conflict());
    for Case { name, scenario, .. } in cases {
        let at_a_glance = sound(name, &scenario, Rule::AsWritten);
        if at_a_glance.states <= 5_000 || long_sweep().is_some() {
            let traced = sound(name, &Scenario { is_traced: true, ..scenario }, Rule::AsWritten);
            println!("{name}: {} states, and {} with a tracer", at_a_glance.states, traced.states);
            assert_eq!(traced.can_conflict(), at_a_glance.can_conflict(), "{name}");
        }
    }
}

#[test]
fn other_circles_end_in_conflict() {
    for Case { name, scenario, .. } in cases::circles_that_conflict() {
        assert!(sound(name, &scenario, Rule::AsWritten).can_conflict(), "{name}");
    }
}

#[test]
fn a_former_leaf_is_refused_before_it_can_save_a_turn() {
    let programs = vec![vec![Op::Call(B, 1)], vec![Op::Put(X), Op::Sleep, Op::Write(A, X, 1)]];
    let scenario =
        Scenario { programs, clients: vec![vec![Ask::Run(A, 0)]], is_redeployed: true, ..Scenario::default() };
    assert!(sound("a former leaf", &scenario, Rule::AsWritten).can_conflict());
}

#[test]
fn a_payment_arrives_once_or_its_payer_is_told() {
    // The later ones take a minute.
    let count = if long_sweep().is_some() { usize::MAX } else { 2 };
    for scenario in cases::payments().iter().take(count) {
        for outcome in sound("payments", scenario, Rule::AsWritten).outcomes {
            let missing: i8 = outcome.fields.iter().map(|fields| fields[X] - fields[Y]).sum();
            let (refused, in_doubt) = (outcome.answers_with(CONFLICT) as i8, outcome.answers_with(TIMEOUT) as i8);
            assert!((refused..=refused + in_doubt).contains(&missing), "{outcome:?}");
        }
    }
}

#[test]
fn the_rule_is_no_looser_than_the_mechanism_needs() {
    for (cases, stricter) in
        [(cases::visible_overlaps(), Rule::Alone), (cases::older_than_the_line(), Rule::NothingOld)]
    {
        for Case { name, scenario, .. } in cases {
            sound(name, &scenario, Rule::AsWritten);
            assert!(verdict(&scenario, Mistake::None, stricter).fault.is_some(), "{stricter:?} would do for: {name}");
        }
    }
}

#[test]
fn drawn_scenarios_keep_the_rule() {
    let (seeds, most_states) = long_sweep().map_or((0..1_000, 5_000), |seeds| (seeds, 60_000));
    sweep(seeds, |seed| {
        let (scenario, rule) = generate(seed);
        let verdict = judge(&scenario, Mistake::None, rule, most_states)?;
        Some((verdict.states, verdict.fault.map(|fault| format!("{rule:?}: {fault}\n  {scenario:?}"))))
    });
}
