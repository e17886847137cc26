//! Every error is one that its step could rightly get. Whether a refusal had a cause is for `service` and `isolation`.

use super::{Verdict, access, offers, rollbacks, waits};
use crate::history::{Attempt, History, Party};
use crate::scenario::Trouble;
use crate::workload::{Action, Plan, Step, Tag};
use lanternfall_model::{Code, Error, SECOND};

/// How long after healing a client's request may still be waiting, unless it queues for a lock or at a gate.
pub const LONGEST_WAIT: u64 = 15 * SECOND;

pub fn check(history: &History) -> Verdict {
    for attempt in history.all_attempts() {
        if let Some(error) = &attempt.error {
            require!(
                is_explained(history, attempt, error),
                "{} failed at {} ms with {error}",
                history.name(attempt.tag),
                attempt.ended / 1000
            );
        }
    }
    Ok(())
}

fn steps_of(plan: &Plan, handler: Tag) -> impl Iterator<Item = &Action> {
    plan.tags().filter(move |tag| plan.handler_of(*tag) == Some(handler)).map(|tag| plan.action(tag))
}

fn is_explained(history: &History, attempt: &Attempt, error: &Error) -> bool {
    let (plan, tag) = (history.plan, attempt.tag);
    let step = &plan.steps[tag];
    let on_ghost = plan.ghosts.contains(&step.host);
    let handler = if let Action::Call { handler } = step.action { handler } else { tag };
    if let Some(versions) = rollbacks::versions_in(error) {
        return rollbacks::has_cause(history, attempt, versions);
    }
    match (error.code, &step.action) {
        (Code::Timeout, _) if matches!(attempt.by, Party::Client(_)) => {
            attempt.ended < history.ending.healed_at + LONGEST_WAIT
                || steps_of(plan, tag).any(|action| matches!(action, Action::Lock { .. }))
                || waits::lines::explain_timeout(history, attempt)
        }
        (Code::Timeout | Code::Refused | Code::Overloaded, _) => true,
        // It catches no error, and its write may be refused.
        (Code::Partial, Action::Handler(handler)) if handler.passes => error.message.contains("overloaded"),
        (Code::Expired, _) => history.scenario.trouble == Trouble::LongStorm,
        // `serial` judges these.
        (_, Action::Visit(_)) => true,
        (Code::Denied, _) if access::is_forbidden(plan, tag) => true,
        (Code::Stale, Action::Read { .. } | Action::Write { guarded: true, .. }) => true,
        (Code::Conflict | Code::NotFound, Action::Rollback) => rollbacks::may_find_no_earlier(history, attempt),
        (Code::Exists, Action::Claim | Action::Create { .. }) => true,
        (Code::Conflict, Action::Lock { .. }) if waits::is_lock_taken_for_call_back(history, attempt) => true,
        (Code::Conflict, Action::Call { .. } | Action::Write { .. } | Action::Lock { .. })
            if waits::was_in_circle(history, attempt) =>
        {
            true
        }
        (Code::Conflict, Action::Bump { .. } | Action::Write { guarded: true, .. }) => true,
        (Code::Conflict, Action::Handler(handler)) if handler.passes && !on_ghost => {
            waits::was_in_circle(history, &Attempt { tag: handler.steps[0], ..attempt.clone() })
        }
        (Code::Conflict, Action::Handler(_)) if !on_ghost => {
            steps_of(plan, tag).any(|it| matches!(it, Action::Bump { .. }))
        }
        (Code::Conflict, Action::Delete | Action::Destroy | Action::Handler(_)) => true,
        // A burn may find its coins reserved.
        (Code::Insufficient | Code::Conflict, Action::Write { coins, .. }) => *coins < 0,
        (Code::Insufficient, Action::Trade { .. }) => error.message.contains("coins") || error.message.contains("gems"),
        (Code::Denied, Action::Trade { .. }) => offers::taking(plan, tag).is_some_and(|(handler, covered)| {
            !covered || steps_of(plan, handler).filter(|action| matches!(action, Action::Trade { .. })).count() > 1
        }),
        (Code::NotFound, Action::Trade { with, .. }) => on_ghost || plan.ghosts.contains(with),
        (Code::NotFound, Action::Read { ids, .. }) => plan.ghosts.contains(&ids[0]),
        (Code::NotFound, _) => on_ghost,
        (Code::ScriptError, Action::Handler(_)) if on_ghost => {
            let fails_to_start =
                |it: &Step| it.host == step.host && matches!(it.action, Action::Create { failures: 1.., .. });
            error.message.contains("not yet") && plan.steps.iter().any(fails_to_start)
        }
        (Code::ScriptError, _) => {
            plan.handler(handler).is_some_and(|it| !it.doomed.is_empty()) && error.message.contains("doomed")
        }
        _ => false,
    }
}
