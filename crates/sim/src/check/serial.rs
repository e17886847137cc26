//! The rule for creators: a shop's handlers act as if they ran one at a time, unless they sleep or take a lock.

use super::Verdict;
use crate::history::{Attempt, History};
use crate::workload::{Action, Tag};
use lanternfall_model::Set;
use lanternfall_script::Call;
use lanternfall_serial::{Sent, Try};

pub fn check(history: &History) -> Verdict {
    lanternfall_serial::check(&history.plan.market, &visits(history), &history.ending.market).map(drop)
}

/// The visits that slept on some node before they had sent anything there.
fn early_sleepers(history: &History) -> Set<Tag> {
    let mut sleepers = Set::default();
    for calls in history.cluster.witnessed.values() {
        let mut senders = Set::default();
        for it in calls.iter().filter(|it| history.plan.market.has(&it.object)) {
            match it.call {
                Some(Call::Send { .. }) => _ = senders.insert(it.args.bytes()),
                Some(Call::Sleep { .. }) if !senders.contains(it.args.bytes()) => {
                    sleepers.extend(it.args.to_json()["run"].as_str().and_then(|run| run.parse::<Tag>().ok()));
                }
                _ => {}
            }
        }
    }
    sleepers
}

pub fn visits(history: &History) -> Vec<Sent> {
    let (plan, sleepers) = (history.plan, early_sleepers(history));
    let sent = |tag| {
        let Action::Visit(visit) = *plan.action(tag) else { return None };
        let tried = |it: &Attempt| {
            let answer = it.error.clone().map_or_else(|| Ok(it.result.to_string()), Err);
            Try { began: it.began, ended: it.ended, answer }
        };
        let place = plan.sendings.iter().position(|it| it.tag == tag).filter(|_| !plan.steps[tag].keyed);
        let place_in_line = place.map(|place| (plan.sendings[place].client, place));
        let tries = history.attempts[tag].iter().map(tried).collect();
        Some(Sent { tag, visit, tries, place_in_line, has_slept_first: sleepers.contains(&tag) })
    };
    plan.tags().filter_map(sent).collect()
}
