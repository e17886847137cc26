//! No one starves in the line at a gate: no later handler takes it first, except one for which a holder lets go,
//! or while it waits for an overdue receipt. That one is a letter, or has a lock for which a letter waits.
//!
//! A breach costs only time, so no answer shows it. Under faults a line is made anew by each owner, so only calm runs count.

use super::Verdict;
use super::waits::course::Course;
use super::waits::describe_company;
use super::waits::lines::overtaker;
use crate::history::{Attempt, History, Party};
use crate::scenario::Trouble;

pub fn check(history: &History) -> Verdict {
    if history.scenario.trouble != Trouble::Calm {
        return Ok(());
    }
    let course = Course::of(history);
    let is_event = |it: &&Attempt| matches!(it.by, Party::Client(_)) && history.plan.handler(it.tag).is_some();
    for event in history.all_attempts().filter(is_event) {
        let Some(served_at) = course.began_at(event.tag).filter(|at| *at <= event.ended) else { continue };
        let until_served = Attempt { ended: served_at, ..event.clone() };
        if let Some(other) = overtaker(&course, &until_served, 0) {
            let (other, name) = (history.name(other), history.name(event.tag));
            return Err(format!(
                "{other} came later and took the gate before {name}{}",
                describe_company(history, event)
            ));
        }
    }
    Ok(())
}
