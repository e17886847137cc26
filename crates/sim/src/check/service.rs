//! When nothing is wrong, work gets done. In a calm run, a step fails for lack of service only after waiting its whole
//! time for something that the plan put in its way, or because it asks for a view fresher than the network allows.

use super::Verdict;
use super::isolation::never_queues;
use super::waits::{self, lines};
use crate::history::{Attempt, History, Party};
use crate::scenario::Trouble;
use crate::workload::{Action, Bound, market};
use lanternfall_model::{Code, MS, Micros, limits};

pub fn check(history: &History) -> Verdict {
    let is_calm = history.scenario.trouble == Trouble::Calm;
    for attempt in history.all_attempts().filter(|attempt| is_calm && attempt.is_unserved()) {
        let (name, took) = (history.name(attempt.tag), (attempt.ended - attempt.began) / MS);
        require!(
            is_excused(history, attempt),
            "nothing is wrong, and {name} got {:?} after {took} ms{}",
            attempt.error,
            waits::describe_company(history, attempt)
        );
    }
    Ok(())
}

fn is_excused(history: &History, attempt: &Attempt) -> bool {
    let (plan, unhindered) = (history.plan, history.scenario.unhindered());
    let step = &plan.steps[attempt.tag];
    if let (Action::Visit(_), Some(error)) = (&step.action, &attempt.error) {
        let is_hasty = error.message.contains(&format!("bound of {} ms", market::TIGHT_BOUND_MS));
        return market::is_raised_by_script(error)
            || (is_hasty && market::TIGHT_BOUND_MS * MS < unhindered)
            || lines::explain_refusal(history, attempt)
            || (history.ran_out_of_time(attempt) && lines::explain_timeout(history, attempt));
    }
    // A handler that only writes catches nothing, so its write's timeout is its own.
    if let Some(write) = plan.handler(attempt.tag).filter(|handler| handler.passes).map(|handler| handler.steps[0]) {
        let took_its_time = attempt.ended - attempt.began >= u64::from(limits::DEFAULT_TIMEOUT_MS) * MS * 98 / 100;
        let write = Attempt { tag: write, by: Party::Object(step.host.clone()), ..attempt.clone() };
        if attempt.code() == Some(Code::Timeout) && took_its_time && waits::explain_failure(history, &write) {
            return true;
        }
    }
    let is_demanding = matches!(step.action, Action::Read { bound: Bound::Ms(ms), .. }
        if ms < limits::DEFAULT_MAX_AGE_MS && u64::from(ms) * MS < unhindered);
    if attempt.code() == Some(Code::Stale) {
        return is_demanding || waits::explain_failure(history, attempt);
    }
    // A line refuses early those whom it would not serve in time.
    if attempt.code() == Some(Code::Overloaded) {
        return lines::explain_refusal(history, attempt);
    }
    let is_hurried = step.timeout_ms.is_some_and(|ms| u64::from(ms) * MS < unhindered || !never_queues(&step.action));
    let mut inside = plan.inside(attempt.tag).map(|tag| plan.action(tag));
    let is_slow = inside.any(|it| matches!(it, Action::Lock { .. } | Action::Sleep { .. } | Action::Bump { .. }));
    let is_in_line = step.timeout_ms.is_some() && attempt.ended < first_in_line_at(history, attempt) + unhindered;
    let has_cause = is_hurried || is_in_line || is_demanding || is_slow;
    (has_cause || waits::explain_failure(history, attempt)) && history.ran_out_of_time(attempt)
}

/// A client's request keeps its place behind that client's earlier burns and deletes, but only briefly.
/// A keyed request is answered with its earlier copies, so it shares their places.
fn first_in_line_at(history: &History, attempt: &Attempt) -> Micros {
    let copies = history.attempts[attempt.tag].iter().filter(|copy| copy.began <= attempt.ended);
    let copies = copies.filter(|copy| matches!(copy.by, Party::Client(_)));
    copies.filter_map(|copy| line_ends_at(history, copy)).fold(attempt.began, Micros::max)
}

fn line_ends_at(history: &History, attempt: &Attempt) -> Option<Micros> {
    let host = &history.plan.steps[attempt.tag].host;
    let is_ahead = |earlier: &&Attempt| {
        let step = &history.plan.steps[earlier.tag];
        (&earlier.by, &step.host) == (&attempt.by, host)
            && earlier.began <= attempt.began
            && matches!(step.action, Action::Write { coins: ..0, .. } | Action::Delete)
    };
    // One that its client gave up on still waits.
    let patience = history.scenario.capacities.line_patience;
    let ends_at = |earlier: &Attempt| if earlier.is_in_doubt() { Micros::MAX } else { earlier.ended };
    history.all_attempts().filter(is_ahead).map(|earlier| ends_at(earlier).min(attempt.began + patience)).max()
}
