//! The spans in which the rule lets one request or step wait for someone else. Each of those is judged in its own turn.

use super::course::{Course, Span, joined};
use super::{meet, target_of};
use crate::history::{Attempt, History, Party};
use crate::workload::{Action, Part, Step, Tag};
use lanternfall_model::{MS, Micros, Name, SECOND};

/// A write that has timed out may stay in its target's line for this long.
const LINGERS: Micros = 2 * SECOND;
const VOTE_KEPT: Micros = 250 * MS;
const OVERDUE: Micros = 250 * MS;

/// How long the attempt took since `since`, apart from those spans and a round trip after each.
pub fn time_unexplained(history: &History, attempt: &Attempt, since: Micros) -> Micros {
    let lag = history.scenario.unhindered();
    let spans = of(&Course::of(history), attempt).into_iter().map(|(from, until)| (from, until.saturating_add(lag)));
    let within = |(from, until): Span| until.min(attempt.ended).saturating_sub(from.max(since));
    attempt.ended.saturating_sub(since) - joined(spans, 0).into_iter().map(within).sum::<Micros>()
}

pub fn of(course: &Course, attempt: &Attempt) -> Vec<Span> {
    let (history, step) = (course.history, attempt.tag);
    let (Step { host, action, .. }, target) = (&history.plan.steps[step], target_of(history, step));
    let mut spans = match *action {
        Action::Handler(_) => holders(course, target, step),
        Action::Call { handler } => holders(course, target, handler),
        Action::Write { .. } | Action::Delete => holders_against(course, step),
        Action::Read { ref ids, part: Part::Count(ref item), .. } => kept_votes(course, &ids[0], item),
        _ => Vec::new(),
    };
    match attempt.by {
        Party::Client(_) => {
            spans.extend(clients_earlier_writes(course, attempt));
            spans.extend(clients_earlier_events(course, attempt));
        }
        _ => {
            spans.extend(earlier_letters(course, attempt, target));
            spans.extend(last_writes(course, host, action));
            spans.extend(calls_back(course, step));
        }
    }
    spans
}

/// A handler's knock takes a round trip, and longer only while a rival is in its letter's way at the target.
pub fn at_knocks(course: &Course, handler: Tag) -> Vec<Span> {
    let (history, lag) = (course.history, course.history.scenario.unhindered());
    let mut spans = Vec::new();
    for (letter, (knocked, made)) in course.witnessed_knocks(handler) {
        let rivals = match *history.plan.action(letter) {
            Action::Call { handler: callee } => holders(course, target_of(history, letter), callee),
            _ => holders_against(course, letter),
        };
        let within = |(from, until): Span| (from.max(knocked), until.saturating_add(lag).min(made));
        // Only the knock that led to the letter gets its round trip, or a livelock would excuse itself.
        let round_trip = (course.began_at(letter) == Some(made)).then_some((knocked, knocked));
        spans.extend(rivals.into_iter().chain(round_trip).map(within).filter(|(from, until)| from < until));
    }
    spans
}

/// A handler waits while any rival holds the gate, or has its turn in the line.
fn holders(course: &Course, object: &Name, handler: Tag) -> Vec<Span> {
    let rivals = course.handlers_of(object).filter(|rival| *rival != handler && !course.waits_for(*rival, handler));
    rivals.flat_map(|rival| course.activity(rival)).chain(course.drains(object)).collect()
}

fn holders_against(course: &Course, write: Tag) -> Vec<Span> {
    rivals_of_write(course, write).into_iter().flat_map(|rival| course.activity(rival)).collect()
}

/// A plain write waits only for a holder that it clashes with. Each write has a field of its own, besides the total.
pub fn rivals_of_write(course: &Course, write: Tag) -> Vec<Tag> {
    let (plan, object) = (course.history.plan, target_of(course.history, write));
    let (bumps, needs_all) = match *plan.action(write) {
        Action::Write { bumps, guarded, coins, .. } => (bumps, guarded || coins != 0),
        _ => (true, true),
    };
    let clashes = |step: Tag| match (plan.action(step), plan.steps[step].host == *object) {
        (Action::Claim | Action::Bump { .. }, true) => bumps,
        (Action::Write { id, bumps: also_bumps, guarded, .. }, _) => {
            id == object && (*guarded || (bumps && *also_bumps))
        }
        (Action::Read { ids, part, .. }, is_own) => {
            ids.contains(object) && (!is_own || !matches!(part, Part::Count(_) | Part::Items))
        }
        (Action::Destroy, true) => true,
        _ => false,
    };
    let is_in_the_way = |rival: &Tag| {
        !course.waits_for(*rival, write) && (needs_all || plan.inside(*rival).filter(|it| *it != write).any(clashes))
    };
    course.handlers_of(object).filter(is_in_the_way).collect()
}

/// A count waits for the verdicts of trades. One whose turn was undone to wait at its gate keeps its vote for a while.
fn kept_votes(course: &Course, object: &Name, item: &Name) -> Vec<Span> {
    let (plan, lag) = (course.history.plan, course.history.scenario.unhindered());
    let reserves = |step: &Tag| {
        let Step { host, action: Action::Trade { with, give, take }, .. } = &plan.steps[*step] else { return false };
        (host == object || with == object) && give.plus(take).count(item.as_bytes()) > 0
    };
    let traders = plan.tags().filter(reserves).filter_map(|step| plan.handler_of(step));
    let kept = |trader| {
        let pauses =
            course.trade_pauses(trader).into_iter().filter(move |pause| course.was_undone_during(trader, *pause));
        pauses.map(move |(asked, undone)| (asked, undone + VOTE_KEPT + lag))
    };
    traders.flat_map(kept).collect()
}

/// A client's requests to one object start in order, so they stay behind its write that waits.
fn clients_earlier_writes(course: &Course, request: &Attempt) -> Vec<Span> {
    let (history, plan) = (course.history, course.history.plan);
    let is_write = |it: &Attempt| matches!(plan.action(it.tag), Action::Write { .. } | Action::Delete);
    // A keyed request is answered with its copies, so it shares their places.
    let is_ahead = |it: &&Attempt| {
        let is_before = |copy: &Attempt| it.by == copy.by && it.began <= copy.began;
        it.tag != request.tag
            && is_write(it)
            && plan.steps[it.tag].host == plan.steps[request.tag].host
            && history.attempts[request.tag].iter().any(is_before)
    };
    history.all_attempts().filter(is_ahead).flat_map(|it| while_in_line(course, it)).collect()
}

/// A client's write also stays behind its event that has asked about a letter's target, and those that came behind that one.
fn clients_earlier_events(course: &Course, write: &Attempt) -> Vec<Span> {
    let (history, plan) = (course.history, course.history.plan);
    if !matches!(plan.action(write.tag), Action::Write { .. } | Action::Delete) {
        return Vec::new();
    }
    let is_letter = |step: Tag| matches!(plan.action(step), Action::Write { .. } | Action::Call { .. });
    let is_ahead = |event: &&Attempt| {
        let is_before = |copy: &Attempt| event.by == copy.by && event.began <= copy.began;
        plan.handler(event.tag).is_some()
            && plan.steps[event.tag].host == plan.steps[write.tag].host
            && history.attempts[write.tag].iter().any(is_before)
    };
    let mut events = Vec::from_iter(history.all_attempts().filter(is_ahead));
    events.sort_by_key(|event| event.began);
    let mut spans = Vec::<Span>::new();
    for event in events {
        let follows_one = spans.iter().any(|(_, until)| *until >= event.began);
        if follows_one || course.steps_of(event.tag).any(is_letter) {
            spans.push((event.began, course.made_way_at(event.tag).unwrap_or(event.ended + LINGERS)));
        }
    }
    spans
}

/// When a write can have waited for a holder or an event.
fn while_in_line(course: &Course, write: &Attempt) -> impl Iterator<Item = Span> + use<> {
    let stay = (write.began, if write.is_in_doubt() { write.ended + LINGERS } else { write.ended });
    let spans = holders_against(course, write.tag).into_iter().chain(clients_earlier_events(course, write));
    let spans = spans.filter(move |it| meet(*it, stay));
    spans.map(move |(from, until)| (from, until.min(stay.1)))
}

/// A write or call follows its object's earlier sends and writes to the same target.
fn earlier_letters(course: &Course, letter: &Attempt, target: &Name) -> Vec<Span> {
    let (history, plan) = (course.history, course.history.plan);
    if !matches!(plan.action(letter.tag), Action::Write { .. } | Action::Call { .. }) {
        return Vec::new();
    }
    let has_same_way = |step: &Tag| {
        let Step { host, parent, .. } = &plan.steps[*step];
        *step != letter.tag
            && parent.is_some()
            && *host == plan.steps[letter.tag].host
            && target_of(history, *step) == target
    };
    let spans_of = |step: Tag| match (plan.action(step), course.began_at(step).filter(|at| *at <= letter.ended)) {
        (Action::Send { handler }, Some(sent)) => vec![(sent, course.began_at(*handler).unwrap_or(letter.ended))],
        // A letter that no one waits for any more has no deadline.
        (Action::Write { .. }, sent) if sent.is_some() || course.only_writes(step) => holders_against(course, step),
        _ => Vec::new(),
    };
    plan.tags().filter(has_same_way).flat_map(spans_of).collect()
}

/// A handler that only writes and returns has let go. Views of its target, trades with that and all calls wait for its receipt.
fn last_writes(course: &Course, host: &Name, action: &Action) -> Vec<Span> {
    let (history, plan) = (course.history, course.history.plan);
    let could_tell = |target: &Name| match action {
        Action::Read { ids, .. } => ids.contains(target),
        Action::Trade { with: id, .. } | Action::Write { id, guarded: true, .. } => id == target,
        action => matches!(action, Action::Call { .. }),
    };
    let is_ahead = |step: &Tag| {
        plan.steps[*step].host == *host && course.only_writes(*step) && could_tell(target_of(history, *step))
    };
    let events = plan.tags().filter(is_ahead).filter_map(|write| plan.handler_of(write));
    events
        .flat_map(|event| &history.attempts[event])
        .map(|it| (it.began, it.ended + LINGERS * u64::from(it.is_in_doubt())))
        .collect()
}

/// A rival that is undone to wait for a receipt keeps its place, until that comes or is overdue.
pub fn of_rivals(course: &Course, handler: Tag) -> Vec<Span> {
    let (plan, mut spans) = (course.history.plan, Vec::new());
    let host = &plan.steps[handler].host;
    for rival in course.handlers_of(host).filter(|rival| *rival != handler) {
        let letters =
            Vec::from_iter(course.steps_of(rival).flat_map(|step| last_writes(course, host, plan.action(step))));
        for at in course.undoings(rival) {
            let open = letters.iter().filter(|letter| meet(**letter, (at, at)));
            spans.extend(open.map(|(_, answered)| (at, at.max(*answered).min(at + OVERDUE))));
        }
    }
    spans
}

/// The turn that hears of a step waits whole, if another of its steps must wait for a receipt.
pub fn of_other_branches(course: &Course, step: &Attempt) -> Vec<Span> {
    let plan = course.history.plan;
    let others = plan.handler_of(step.tag).into_iter().flat_map(|own| course.steps_of(own));
    let in_same_turn =
        others.filter(|other| course.began_at(*other).is_some_and(|at| meet((at, at), (step.ended, step.ended))));
    in_same_turn.flat_map(|other| last_writes(course, &plan.steps[other].host, plan.action(other))).collect()
}

/// Only the innermost holder runs, so a handler hears of its step once its calls back have ended.
pub fn calls_back(course: &Course, step: Tag) -> Vec<Span> {
    let plan = course.history.plan;
    let Some(own) = plan.handler_of(step) else { return Vec::new() };
    let is_inside = |other: &Tag| *other != own && course.causes(*other).any(|cause| cause == own);
    course.handlers_of(&plan.steps[step].host).filter(is_inside).flat_map(|back| course.activity(back)).collect()
}
