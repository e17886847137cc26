//! When an actor's handler may wait for another's claim.
//!
//! An actor's claim clashes with each handler that claims too or changes something. Shops' handlers have exact code,
//! and `lanternfall-serial` judges their waits.

pub mod course;
pub mod events;
pub mod lines;
mod shops;

use crate::history::{Attempt, History, SCRIPT_TICK};
use crate::workload::{Action, Tag};
use course::{Course, Span};
use lanternfall_model::{Code, MS, limits};

/// Whether a call's `conflict` is that of a handler that gave up on a claim: it waited for a quarter of the call's
/// timeout while a rival held one, and never applied.
pub fn gave_up(history: &History, call: &Attempt) -> bool {
    let (plan, step) = (history.plan, &history.plan.steps[call.tag]);
    let Action::Call { handler } = step.action else { return false };
    // A second try under the same key gets the first one's outcome.
    let began = history.attempts[call.tag].iter().fold(call.began, |first, it| first.min(it.began));
    let patience = u64::from(step.timeout_ms.unwrap_or(limits::DEFAULT_TIMEOUT_MS) / 4) * MS;
    call.code() == Some(Code::Conflict)
        && call.ended - began + 2 * SCRIPT_TICK >= patience * 98 / 100
        && !plan.inside(handler).any(|tag| history.happened[tag])
        && is_held_up(history, handler, (began, call.ended))
}

/// Whether the step is an event or a call whose handler may have had to wait for a claim.
pub fn holds_up(history: &History, attempt: &Attempt) -> bool {
    match *history.plan.action(attempt.tag) {
        Action::Handler(_) => is_held_up(history, attempt.tag, (attempt.began, attempt.ended)),
        Action::Call { handler } => is_held_up(history, handler, (attempt.began, attempt.ended)),
        _ => false,
    }
}

/// Whether a rival of the handler held a claim on their object, or a place in its line, at some moment of the span.
fn is_held_up(history: &History, handler: Tag, (from, until): Span) -> bool {
    let (course, plan) = (Course::of(history), history.plan);
    // A call ignores the claims of those that wait for it, until they give up.
    let waits_for_it = |wait: Tag| {
        plan.ancestors(handler).any(|above| above == wait)
            && history.attempts[wait].iter().any(|it| !it.is_in_doubt())
            && plan.ancestors(handler).take_while(|above| *above != wait).all(|it| is_awaited(history, it))
    };
    course.handlers_of(&plan.steps[handler].host).filter(|rival| *rival != handler).any(|rival| {
        let claims = course.claims(rival).filter(|(wait, _)| !waits_for_it(*wait)).map(|(_, held)| held);
        claims.chain(course.pauses(rival)).any(|held| held.0 <= until + SCRIPT_TICK && from <= held.1)
    })
}

fn is_awaited(history: &History, tag: Tag) -> bool {
    match history.plan.action(tag) {
        Action::Call { .. } => history.attempts[tag].iter().all(|it| !it.is_in_doubt()),
        action => matches!(action, Action::Handler(_) | Action::All { .. }),
    }
}
