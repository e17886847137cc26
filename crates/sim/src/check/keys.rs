//! A request sent again under its key, from any session, gets its one true outcome, a refusal included.

use super::Verdict;
use crate::history::{Attempt, History};
use lanternfall_model::Code;

pub fn check(history: &History) -> Verdict {
    let is_outcome = |attempt: &&Attempt| {
        !attempt.is_in_doubt() && !matches!(attempt.code(), Some(Code::Refused | Code::Overloaded))
    };
    let outcome = |attempt: &Attempt| {
        (attempt.error.clone(), attempt.versions.clone(), attempt.signature, attempt.result.clone())
    };
    for tag in history.plan.tags().filter(|tag| history.plan.steps[*tag].keyed) {
        let outcomes: Vec<_> = history.attempts[tag].iter().filter(is_outcome).map(outcome).collect();
        require!(
            outcomes.windows(2).all(|pair| pair[0] == pair[1]),
            "{} got the outcomes {outcomes:?}",
            history.name(tag)
        );
    }
    Ok(())
}
