//! When an actor's handler may wait for another's claim.
//!
//! `actor.luau` interprets its steps, so anything may lie ahead of it. A handler therefore claims whenever it waits for
//! a read, write, call or trade, and clashes with each one that waits too or changes something. Shops' handlers have
//! exact code, and `lanternfall-serial` judges their waits.

use crate::history::{Attempt, History, SCRIPT_TICK};
use crate::workload::{Action, Tag};
use lanternfall_model::{Code, MS, Micros, limits};
use std::ops::RangeInclusive;

type Span = RangeInclusive<Micros>;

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
        && is_held_up(history, handler, began..=call.ended)
}

/// Whether the step is an event or a call whose handler may have had to wait for a claim.
pub fn holds_up(history: &History, attempt: &Attempt) -> bool {
    match *history.plan.action(attempt.tag) {
        Action::Handler(_) => is_held_up(history, attempt.tag, attempt.began..=attempt.ended),
        Action::Call { handler } => is_held_up(history, handler, attempt.began..=attempt.ended),
        _ => false,
    }
}

/// Whether a rival of the handler may have held a claim on their object at some moment of the span.
fn is_held_up(history: &History, handler: Tag, span: Span) -> bool {
    let plan = history.plan;
    let is_rival = |wait: &Tag| {
        // A call ignores the claims of those that wait for it, until they give up.
        let waits_for_it = plan.ancestors(handler).any(|above| above == *wait)
            && history.attempts[*wait].iter().any(|it| !it.is_in_doubt())
            && plan.ancestors(handler).take_while(|above| above != wait).all(|it| is_awaited(history, it));
        plan.steps[*wait].host == plan.steps[handler].host && plan.handler_of(*wait) != Some(handler) && !waits_for_it
    };
    let overlaps = |held: Span| {
        held.start() <= &(span.end() + SCRIPT_TICK) && *span.start() <= held.end().saturating_add(SCRIPT_TICK)
    };
    plan.tags().filter(|tag| claims(history, *tag)).filter(is_rival).any(|wait| overlaps(held_during(history, wait)))
}

/// Whether a script waits at this step with its claim in hand.
fn claims(history: &History, tag: Tag) -> bool {
    use Action::*;
    let step = &history.plan.steps[tag];
    step.parent.is_some() && matches!(step.action, Read { .. } | Write { .. } | Call { .. } | Trade { .. })
}

fn is_awaited(history: &History, tag: Tag) -> bool {
    match history.plan.action(tag) {
        Action::Call { .. } => history.attempts[tag].iter().all(|it| !it.is_in_doubt()),
        action => matches!(action, Action::Handler(_) | Action::All { .. }),
    }
}

/// When the step waited. If its notes reached no one, that lies between its request and its handler's last mark.
fn held_during(history: &History, wait: Tag) -> Span {
    let (plan, attempts) = (history.plan, &history.attempts[wait]);
    if let Some((first, last)) = attempts.iter().map(|it| it.began).min().zip(attempts.iter().map(|it| it.ended).max())
    {
        return first..=last;
    }
    let (handler, request) = (plan.handler_of(wait), plan.ancestors(wait).last().unwrap_or(wait));
    let sent = history.attempts[request].iter().map(|it| it.began).min().unwrap_or(0);
    let marks = || history.diaries.get(&plan.steps[wait].host).into_iter().flatten();
    let closed = marks().find(|mark| Some(mark.tag) == handler);
    sent..=closed.map_or(Micros::MAX, |mark| mark.at)
}
