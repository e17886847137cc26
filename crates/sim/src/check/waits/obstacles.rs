//! The spans in which the rule lets one request or step wait for someone else. Each of those is judged in its own turn.

use super::course::{Course, LONGEST_CALL, Span, time_covered};
use super::{meet, target_of};
use crate::cluster::true_time_of;
use crate::history::{Attempt, History, Party};
use crate::workload::{Action, Part, Step, Tag};
use lanternfall_model::{MS, Micros, Name, SECOND};
use lanternfall_script::Call;

/// A write that has timed out may stay in its target's line for this long.
const LINGERS: Micros = 2 * SECOND;
const VOTE_KEPT: Micros = 250 * MS;
const OVERDUE: Micros = 250 * MS;

/// How long the attempt took since `since`, apart from those spans and a round trip after each.
pub fn time_unexplained(history: &History, attempt: &Attempt, since: Micros) -> Micros {
    let lag = history.scenario.unhindered();
    let spans = of(&Course::of(history), attempt).into_iter().map(|(from, until)| (from, until.saturating_add(lag)));
    attempt.ended.saturating_sub(since) - time_covered(spans, (since, attempt.ended))
}

pub fn of(course: &Course, attempt: &Attempt) -> Vec<Span> {
    let (history, step) = (course.history, attempt.tag);
    let (Step { host, action, .. }, target) = (&history.plan.steps[step], target_of(history, step));
    let mut spans = match *action {
        Action::Handler(_) => holders(course, target, step),
        Action::Call { handler } => holders(course, target, handler),
        Action::Write { .. } | Action::Delete => holders_against(course, step),
        Action::Read { ref ids, part: Part::Count(ref item), .. } => {
            trades_of(history, &ids[0], Some(item)).flat_map(|trade| kept_votes(course, trade)).collect()
        }
        _ => Vec::new(),
    };
    match attempt.by {
        Party::Client(_) => {
            spans.extend(clients_earlier_writes(course, attempt));
            spans.extend(clients_earlier_events(course, attempt));
        }
        _ => {
            spans.extend(earlier_letters(course, attempt));
            spans.extend(last_writes(course, host, action));
            spans.extend(calls_back(course, step));
        }
    }
    spans
}

/// A handler that only writes prints nothing. From its last run on, it waits for whatever holds up its write.
pub fn of_only_write(course: &Course, event: &Attempt) -> Vec<Span> {
    let write = course.steps_of(event.tag).find(|step| course.only_writes(*step));
    let last_run = course.witnessed(event.tag).filter(|it| it.call.is_some()).map(|it| true_time_of(it.unix_ms)).max();
    let Some((tag, began)) = write.zip(last_run) else { return Vec::new() };
    let by = Party::Object(course.history.plan.steps[tag].host.clone());
    let spans = of(course, &Attempt { tag, by, began, ..event.clone() }).into_iter();
    spans.map(|(from, until)| (from.max(began), until.min(began + LONGEST_CALL))).filter(|it| it.0 < it.1).collect()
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

/// The trades that reserve that item of the object, or any.
fn trades_of<'h>(history: &'h History, object: &'h Name, item: Option<&'h Name>) -> impl Iterator<Item = Tag> {
    history.plan.tags().filter(move |step| {
        let Step { host, action: Action::Trade { with, give, take }, .. } = &history.plan.steps[*step] else {
            return false;
        };
        (host == object || with == object) && item.is_none_or(|item| give.plus(take).count(item.as_bytes()) > 0)
    })
}

/// A trade whose turn was undone to wait at its gate keeps its vote for a while.
fn kept_votes(course: &Course, trade: Tag) -> Vec<Span> {
    let Some(trader) = course.history.plan.handler_of(trade) else { return Vec::new() };
    let pauses = course.trade_pauses(trader).into_iter().filter(|pause| course.was_undone_during(trader, *pause));
    pauses.map(|(asked, undone)| (asked, undone + VOTE_KEPT + course.history.scenario.unhindered())).collect()
}

/// When trades of what the step reads were on record as under way, until their verdicts can have arrived.
pub fn undecided_trades(course: &Course, read: Tag) -> Vec<Span> {
    let (history, lag) = (course.history, course.history.scenario.unhindered());
    let (object, item) = match history.plan.action(read) {
        Action::Read { ids, part: Part::Count(item), .. } => (&ids[0], Some(item)),
        Action::Read { ids, part: Part::Items | Part::Whole, .. } => (&ids[0], None),
        _ => return Vec::new(),
    };
    let spans_of = |trade: Tag| {
        let mut spans = match history.plan.handler_of(trade) {
            Some(trader) => course.trade_pauses(trader),
            None => Vec::from_iter(history.attempts[trade].iter().map(|it| (it.began, it.ended))),
        };
        spans.extend(course.waited(trade));
        spans.into_iter().map(move |(from, until)| (from, until + lag)).chain(kept_votes(course, trade))
    };
    trades_of(history, object, item).flat_map(spans_of).collect()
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

/// The other steps of a write's or call's object that have the same target.
fn on_same_way(history: &History, letter: Tag) -> impl Iterator<Item = Tag> {
    let (plan, target) = (history.plan, target_of(history, letter));
    let is_letter = matches!(plan.action(letter), Action::Write { .. } | Action::Call { .. });
    plan.tags().filter(move |step| {
        let Step { host, parent, .. } = &plan.steps[*step];
        is_letter
            && *step != letter
            && parent.is_some()
            && *host == plan.steps[letter].host
            && target_of(history, *step) == target
    })
}

/// A write or call follows its object's earlier letters to the same target.
fn earlier_letters(course: &Course, letter: &Attempt) -> Vec<Span> {
    let plan = course.history.plan;
    let spans_of = |step: Tag| match (plan.action(step), course.began_at(step).filter(|at| *at <= letter.ended)) {
        (Action::Send { handler }, Some(sent)) => vec![(sent, course.began_at(*handler).unwrap_or(letter.ended))],
        // A letter that no one waits for any more has no deadline.
        (Action::Write { .. }, sent) if sent.is_some() || course.only_writes(step) => holders_against(course, step),
        _ => Vec::new(),
    };
    on_same_way(course.history, letter.tag).flat_map(spans_of).chain(behind_held_letters(course, letter.tag)).collect()
}

/// When a send or call that was made before the letter had yet to have its first turn, and its target is on record as held,
/// draining or closed. A call that has timed out still stands there.
pub fn behind_held_letters(course: &Course, letter: Tag) -> Vec<Span> {
    let (history, target, mut spans) = (course.history, target_of(course.history, letter), Vec::new());
    for step in on_same_way(history, letter) {
        let (Action::Send { handler } | Action::Call { handler }) = *history.plan.action(step) else { continue };
        let Some((sent, served)) = course.began_at(step).zip(course.began_at(handler)) else { continue };
        if course.began_at(letter).is_some_and(|made| (sent..served).contains(&made)) {
            let held = holders(course, target, handler).into_iter().chain(course.misfits(target));
            spans.extend(held.map(|(from, until)| (from.max(sent), until.min(served))).filter(|it| it.0 < it.1));
        }
    }
    spans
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

/// A handler whose run was undone at a call waits for the receipts of its object's open writes, each for a call's time at most.
pub fn of_receipts(course: &Course, handler: Tag) -> Vec<Span> {
    open_writes(course, handler, 0)
}

/// Once such a write is overdue, the handler lets later ones by. One failed target would otherwise stall them all.
pub fn of_overdue_receipts(course: &Course, handler: Tag) -> Vec<Span> {
    open_writes(course, handler, OVERDUE)
}

/// From each undoing at a call until the next run: the writes of handlers that had run before it, and so are ahead in the
/// line, and those that passed while such a one was overdue.
fn open_writes(course: &Course, handler: Tag, least_age: Micros) -> Vec<Span> {
    let (plan, mut calls) = (course.history.plan, Vec::from_iter(course.witnessed(handler)));
    calls.sort_by_key(|it| it.unix_ms);
    let is_write = |step: &Tag| plan.steps[*step].host == plan.steps[handler].host && course.only_writes(*step);
    let mut writes = Vec::from_iter(plan.tags().filter(is_write).filter_map(|write| {
        let writer = plan.handler_of(write)?;
        let last_run = course.witnessed(writer).max_by_key(|it| (it.unix_ms, it.call.is_none()))?;
        let written = last_run.call.as_ref().map(|_| true_time_of(last_run.unix_ms))?;
        let answered = course.history.attempts[writer].iter().map(|it| it.ended).max()?;
        let first_run = course.witnessed(writer).map(|it| true_time_of(it.unix_ms)).min()?;
        Some((written, answered.min(written + LONGEST_CALL), first_run))
    }));
    writes.sort_unstable();
    let mut spans = Vec::new();
    for (at, pair) in calls.windows(2).enumerate() {
        let (Some(Call::Call { .. }), None) = (&pair[0].call, &pair[1].call) else { continue };
        let undone = true_time_of(pair[1].unix_ms);
        let next_run = calls.get(at + 2).map_or(Micros::MAX, |it| true_time_of(it.unix_ms));
        let mut ahead = Vec::<Span>::new();
        for &(written, answered, first_run) in &writes {
            if first_run <= undone || ahead.iter().any(|it| (it.0 + OVERDUE..=it.1).contains(&written)) {
                ahead.push((written, answered));
            }
        }
        let within = |(written, answered): Span| ((written + least_age).max(undone), answered.min(next_run));
        spans.extend(ahead.into_iter().map(within).filter(|(from, until)| from < until));
    }
    spans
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
