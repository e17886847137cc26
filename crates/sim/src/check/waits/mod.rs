//! When the rule for creators lets an actor's request or step wait for others. `isolation`, `service` and `errors` ask here
//! before they object to a delay.
//!
//! An actor interprets its steps and reads the clock, so it is never plain code and never passes a holder. The one exception
//! is its handler that only writes and returns. Shops' handlers have exact code, and `lanternfall-serial` judges their waits.

pub mod course;
pub mod events;
pub mod lines;
pub mod obstacles;
mod shops;

use crate::cluster::true_time_of;
use crate::history::{Attempt, History, Party, SCRIPT_TICK};
use crate::workload::{Action, Step, Tag};
use course::{Course, Span, time_covered};
use lanternfall_model::{Code, MS, Name};
use lanternfall_world::WitnessedCall;

/// Whether a write, call or lock that raised `conflict` can have been part of a circle, and has done nothing.
///
/// A circle needs a handler of the target that was itself waiting for a letter or a lock, and not for this step alone.
pub fn was_in_circle(history: &History, attempt: &Attempt) -> bool {
    let plan = history.plan;
    let has_done_nothing = !plan.inside(attempt.tag).any(|tag| history.happened[tag]);
    // A second try under the same key gets the first one's outcome.
    let began = history.attempts[attempt.tag].iter().fold(attempt.began, |first, it| first.min(it.began));
    let (course, span) = (Course::of(history), (history.first_asked_at(attempt.tag, began), attempt.ended));
    let is_letter = |step: &Tag| matches!(plan.action(*step), Action::Write { .. } | Action::Call { .. });
    let closes_circle = |other: Tag| {
        let mut letters = course.steps_of(other).filter(is_letter).filter(|step| *step != attempt.tag);
        letters.any(|step| course.waited(step).is_some_and(|it| meet(it, span)))
            || course.was_undone_during(other, span)
    };
    has_done_nothing && course.handlers_of(target_of(history, attempt.tag)).any(closes_circle)
}

/// Whether a lock's `conflict` is that of a call back, which may not wait for a lock that another has asked for.
pub fn is_lock_taken_for_call_back(history: &History, attempt: &Attempt) -> bool {
    let (plan, course) = (history.plan, Course::of(history));
    let Step { host, action: Action::Lock { name }, .. } = &plan.steps[attempt.tag] else { return false };
    let is_call = |tag: &Tag| matches!(plan.action(*tag), Action::Call { .. });
    let is_rival = |other: Tag| {
        let Step { host: its_host, action: Action::Lock { name: its_name }, .. } = &plan.steps[other] else {
            return false;
        };
        let is_over = plan
            .handler_of(other)
            .and_then(|it| course.ended_at(it))
            .is_some_and(|at| at + SCRIPT_TICK < attempt.began);
        (its_host, its_name) == (host, name) && other != attempt.tag && !is_over
    };
    course.causes(attempt.tag).filter(is_call).any(|call| plan.steps[call].host == *host) && plan.tags().any(is_rival)
}

/// Whether a wait that the manual states explains why the step was not served. `isolation` and `service` both ask this.
pub fn explain_failure(history: &History, attempt: &Attempt) -> bool {
    match attempt.code() {
        Some(Code::Stale) => outwaited_bound(history, attempt),
        _ => holds_up(history, attempt),
    }
}

/// A read of items waits for the verdicts of their trades, and its view ages meanwhile.
fn outwaited_bound(history: &History, attempt: &Attempt) -> bool {
    let Action::Read { bound, .. } = history.plan.action(attempt.tag) else { return false };
    let Some(bound) = bound.ms().map(|ms| u64::from(ms) * MS) else { return false };
    let span = (history.first_asked_at(attempt.tag, attempt.began), attempt.ended);
    let for_verdicts = time_covered(obstacles::undecided_trades(&Course::of(history), attempt.tag), span);
    span.1 - span.0 > bound && for_verdicts > bound.saturating_sub(history.scenario.unhindered())
}

/// Whether the rule let the step wait for someone else at some moment. A call also waits for whatever holds up
/// its callee.
fn holds_up(history: &History, attempt: &Attempt) -> bool {
    let (course, span) = (Course::of(history), (history.first_asked_at(attempt.tag, attempt.began), attempt.ended));
    let callee = if let Action::Call { handler } = history.plan.action(attempt.tag) { Some(*handler) } else { None };
    let inside = callee.into_iter().flat_map(|callee| course.steps_of(callee).skip(1));
    let mut waits = inside.filter_map(|step| Some((step, course.waited(step)?)));
    let is_held_up = |(tag, (began, ended)): (Tag, Span)| {
        let by = Party::Object(history.plan.steps[tag].host.clone());
        let is_long = ended.min(span.1) > began.max(span.0) + history.scenario.unhindered();
        is_long && holds_up(history, &Attempt { tag, by, began, ended, ..attempt.clone() })
    };
    obstacles::of(&course, attempt).into_iter().any(|it| meet(it, span)) || waits.any(is_held_up)
}

/// What else was under way at the step's own object and its target, for a reader who must find out why it waited.
pub fn describe_company(history: &History, attempt: &Attempt) -> String {
    let (plan, course) = (history.plan, Course::of(history));
    let objects = [&plan.steps[attempt.tag].host, target_of(history, attempt.tag)];
    let span = (history.first_asked_at(attempt.tag, attempt.began), attempt.ended);
    let is_near = |it: &&Attempt| {
        objects.contains(&&plan.steps[it.tag].host) && meet((it.began, it.ended), span) && it.began < it.ended
    };
    let line = |it: &Attempt| {
        let (name, first_turn) = (history.name(it.tag), course.began_at(it.tag).map(|at| at / MS));
        let (began, ended, code) = (it.began / MS, it.ended / MS, it.code());
        format!("\n  {began} to {ended} ms by {:?}, began {first_turn:?}, error {code:?}: {name}", it.by)
    };
    let timeout_ms = plan.steps[attempt.tag].timeout_ms;
    let own = format!("\n  it was first asked for at {} ms, with a timeout of {timeout_ms:?}", span.0 / MS);
    let asks = plan.handler_of(attempt.tag).into_iter().flat_map(|handler| course.witnessed(handler)).take(60);
    let ask = |it: &WitnessedCall| {
        let what = it.call.as_ref().map_or(format!("is undone, for {:?}", it.inquiry), |call| format!("{call:?}"));
        format!("\n  at {} ms its handler has ticket {}: {what:.100}", true_time_of(it.unix_ms) / MS, it.ticket)
    };
    [own].into_iter().chain(asks.map(ask)).chain(history.all_attempts().filter(is_near).take(60).map(line)).collect()
}

fn meet(one: Span, other: Span) -> bool {
    one.0 <= other.1 + SCRIPT_TICK && other.0 <= one.1 + SCRIPT_TICK
}

/// The object at whose gate the step may have to wait.
fn target_of<'h>(history: &'h History, step: Tag) -> &'h Name {
    let plan = history.plan;
    match plan.action(step) {
        Action::Write { id, .. } => id,
        Action::Call { handler } | Action::Send { handler } => &plan.steps[*handler].host,
        _ => &plan.steps[step].host,
    }
}
