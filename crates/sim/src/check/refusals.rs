//! A step that was refused has not applied and never will. Only `timeout` and `expired` leave doubt, and for a
//! script's trade not even those.

use super::{Verdict, rollbacks};
use crate::history::{Attempt, History};
use crate::workload::{Action, Tag};
use lanternfall_model::Code;

fn is_refusal(history: &History, attempt: &Attempt) -> bool {
    let step = &history.plan.steps[attempt.tag];
    match (&step.action, attempt.code()) {
        (_, None) => false,
        (Action::Trade { .. }, _) if step.parent.is_some() => true,
        _ if attempt.error.as_ref().and_then(rollbacks::versions_in).is_some() => true,
        // The handler ran, and its earlier turns stand.
        (Action::Handler(_) | Action::Call { .. }, Some(Code::ScriptError | Code::Conflict)) => false,
        _ => !attempt.is_in_doubt(),
    }
}

pub fn check(history: &History) -> Verdict {
    let refused = |tag: &Tag| {
        let attempts = &history.attempts[*tag];
        !attempts.is_empty() && attempts.iter().all(|attempt| is_refusal(history, attempt))
    };
    for tag in history.plan.tags().filter(|tag| history.happened[*tag]) {
        if let Some(refusal) = [tag].into_iter().chain(history.plan.ancestors(tag)).find(refused) {
            let error = &history.attempts[refusal][0].error;
            return Err(format!(
                "{} applied, though {} failed with {error:?}",
                history.name(tag),
                history.name(refusal)
            ));
        }
    }
    Ok(())
}
