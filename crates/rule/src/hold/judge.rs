//! Compares the two interpreters on one scenario.

use crate::explore::explore;
use crate::hold::ids;
use crate::hold::mechanism::{Mistake, Setting, World};
use crate::hold::program::{B, CONFLICT, Outcome, Scenario};
use crate::hold::spec::{Rule, Spec};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Verdict {
    /// A counter-example.
    pub fault: Option<String>,
    /// These describe the mechanism's runs.
    pub states: usize,
    pub outcomes: BTreeSet<Outcome>,
    /// The most handlers of A that waited for other objects at once, with its gate free.
    pub overlap: usize,
    /// Whether anyone took A's gate.
    pub was_held: bool,
}

impl Verdict {
    pub fn can_conflict(&self) -> bool {
        self.outcomes.iter().any(|outcome| outcome.answers_with(CONFLICT) > 0)
    }
}

/// Returns `None` if the mechanism has more than `most` states, or the specification four times as many.
pub fn judge(scenario: &Scenario, mistake: Mistake, rule: Rule, most: usize) -> Option<Verdict> {
    let (setting, mut verdict) = (Setting { scenario, mistake }, Verdict::default());
    let (mut hangs, mut allowed) = (false, BTreeSet::new());
    let steps = |world: &World| {
        verdict.overlap = verdict.overlap.max(world.overlap());
        verdict.was_held |= world.is_held();
        world.steps(setting)
    };
    let end = |world: &World| match world.outcome(scenario) {
        Some(outcome) => drop(verdict.outcomes.insert(outcome)),
        None => hangs = true,
    };
    let exploration = explore(World::new(setting), most, steps, end)?;
    explore(Spec::new(scenario, rule), 4 * most, |spec| spec.steps(scenario), |spec| allowed.extend(spec.outcome()))?;
    let fault = match verdict.outcomes.difference(&allowed).next() {
        Some(outcome) => Some(format!("the rule forbids {outcome:?}")),
        None if hangs => Some("something waits for ever".into()),
        None if !exploration.can_always_end => Some("something runs again for ever".into()),
        None => None,
    };
    Some(Verdict { fault, states: exploration.states, ..verdict })
}

/// Whether the second client, or else a piped client's second request, is always answered while B is cut off.
pub fn is_served_beside_a_failure(scenario: &Scenario, mistake: Mistake) -> bool {
    let setting = Setting { scenario: &Scenario { cut_off: Some(B), ..scenario.clone() }, mistake };
    let mut is_served = true;
    let request = if scenario.is_piped { ids::PIPED.1 } else { ids::of_client(1, 0) };
    let end = |world: &World| is_served &= world.has_answered(request);
    let exploration = explore(World::new(setting), usize::MAX, |world| world.steps(setting), end);
    exploration.is_some_and(|it| it.can_always_end) && is_served
}
