//! The rule for creators: a shop's handlers act as if they ran one at a time, unless they sleep or take a lock.

use super::Verdict;
use crate::history::{Attempt, History};
use crate::workload::Action;
use lanternfall_serial::{Sent, Try};

pub fn check(history: &History) -> Verdict {
    lanternfall_serial::check(&history.plan.market, &visits(history), &history.ending.market).map(drop)
}

pub fn visits(history: &History) -> Vec<Sent> {
    let plan = history.plan;
    let sent = |tag| {
        let Action::Visit(visit) = *plan.action(tag) else { return None };
        let tried = |it: &Attempt| {
            let answer = it.error.clone().map_or_else(|| Ok(it.result.to_string()), Err);
            Try { began: it.began, ended: it.ended, answer }
        };
        let place = plan.sendings.iter().position(|it| it.tag == tag).filter(|_| !plan.steps[tag].keyed);
        let place_in_line = place.map(|place| (plan.sendings[place].client, place));
        Some(Sent { tag, visit, tries: history.attempts[tag].iter().map(tried).collect(), place_in_line })
    };
    plan.tags().filter_map(sent).collect()
}
