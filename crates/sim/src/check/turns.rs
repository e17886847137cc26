//! A turn is atomic: an error undoes its changes, sends, timers and emits. An update is never silently lost, and a
//! handler that has had no effect starts again instead of raising `conflict`.

use super::{Verdict, rollbacks};
use crate::history::{History, number_in};
use crate::workload::Action;
use lanternfall_model::{Code, Error};

pub fn check(history: &History) -> Verdict {
    let plan = history.plan;
    for tag in plan.tags().filter(|tag| history.happened[*tag]) {
        require!(!plan.is_doomed(tag), "{} belongs to a failed turn, and applied", history.name(tag));
    }
    for sight in history.final_sights() {
        let bumps = sight
            .shows
            .iter()
            .filter(|tag| matches!(plan.action(**tag), Action::Bump { .. } | Action::Write { bumps: true, .. }));
        let (bumps, total) = (bumps.count() as u64, number_in(&history.ending.objects[&sight.object].state, "total"));
        require!(bumps == total, "{} was bumped {bumps} times, and its total is {total}", sight.object);
    }
    // A closed object ran no handler, and `errors` judges whether it had cause.
    let is_raised = |error: &Error| error.code == Code::Conflict && rollbacks::versions_in(error).is_none();
    for attempt in history.all_attempts().filter(|attempt| attempt.error.as_ref().is_some_and(is_raised)) {
        let Some(handler) = plan.handler_of(attempt.tag).and_then(|handler| plan.handler(handler)) else { continue };
        let only_bumps = matches!(handler.steps[..], [only] if matches!(plan.action(only), Action::Bump { .. }));
        require!(!only_bumps, "{} raised `conflict` before it had any effect", history.name(attempt.tag));
    }
    Ok(())
}
