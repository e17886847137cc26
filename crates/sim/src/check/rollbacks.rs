//! An object refuses events while it is newer than its script, and only then. `init` sees any that ran on the wrong code.

use crate::history::{Attempt, History};
use crate::workload::{Action, Step, rollbacks::state_version_of};
use lanternfall_model::{Code, Error, OPERATOR, Set, script_object_id};

/// The versions of the state and of the script, if the error says that the state is the newer.
pub fn versions_in(error: &Error) -> Option<(u32, u32)> {
    let (_, rest) = error.message.split_once("is newer than script actor: it has state_version ")?;
    let (state, script) = rest.split_once(", and the script has ")?;
    (error.code == Code::Conflict).then_some((state.parse().ok()?, script.parse().ok()?))
}

/// Whether the state's version had been deployed by then, and the script's may have taken its place.
pub fn has_cause(history: &History, refused: &Attempt, (state, script): (u32, u32)) -> bool {
    let earlier = || history.all_attempts().filter(|it| it.began <= refused.ended);
    let step = |attempt: &Attempt| &history.plan.steps[attempt.tag];
    let deploys = |step: &Step, version| matches!(step.action, Action::Deploy { edition } if state_version_of(edition) == version);
    let undoes = |low: &Attempt, high: &Attempt| {
        // A creator's script hides the operator's, and may reach a shard after a later one of the operator's.
        let may_be_later = low.is_in_doubt() || low.ended >= high.began || step(low).host != step(high).host;
        may_be_later && (deploys(step(low), script) || matches!(step(low).action, Action::Rollback))
    };
    let is_event = matches!(step(refused).action, Action::Handler(_) | Action::Call { .. });
    is_event
        && script < state
        && earlier().filter(|high| deploys(step(high), state)).any(|high| earlier().any(|low| undoes(low, high)))
}

/// Whether a rollback may have come before its script had two editions.
pub fn may_find_no_earlier(history: &History, rollback: &Attempt) -> bool {
    let script = &history.plan.steps[rollback.tag].host;
    let done = history.all_attempts().filter(|it| it.error.is_none() && it.ended < rollback.began);
    let deployed = done.filter_map(|it| match &history.plan.steps[it.tag] {
        Step { host, action: Action::Deploy { edition }, .. } if host == script => Some(*edition),
        _ => None,
    });
    let founding = (*script == script_object_id(OPERATOR, "actor")).then_some(0);
    deployed.chain(founding).collect::<Set<_>>().len() < 2
}
