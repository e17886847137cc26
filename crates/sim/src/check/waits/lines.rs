//! When a line explains a long wait or an early refusal.
//!
//! An event stands behind its client's earlier requests, and then in the line at its object's gate. A wait is
//! right only if the object never stood idle meanwhile, and no later handler was served first. A refusal is right only
//! if those really ahead, at the pace that the line really had, needed more time than was left. No line can know that
//! it is about to get faster.

use super::course::{Course, Span, joined};
use super::{obstacles, shops};
use crate::check::errors::LONGEST_WAIT;
use crate::history::{Attempt, History, Party, SCRIPT_TICK};
use crate::workload::{Action, Bound, CLIENT_TIMEOUT_MS, Step, Tag};
use lanternfall_model::{Code, MS, Micros, SECOND};
use lanternfall_serial::Route;

/// A line goes by this many of its last turns at most, and by two at least.
const TURNS_KEPT: usize = 16;
/// An avatar's line begins to refuse only where so many stand behind its first.
const LONG_LINE: usize = 8;
/// A request whose client has given up may stay in line for this long.
const SWEEP: Micros = 2 * SECOND;

/// A line as the record shows it at one moment.
struct Line {
    ahead: usize,
    busy: Vec<Span>,
    /// It may have served others too.
    served: Vec<Micros>,
}

/// Whether the request was held up from when it was overdue until its end, by
/// an object that was at work, or drained for an upgrade, and kept to the order of its line.
pub fn explain_timeout(history: &History, request: &Attempt) -> bool {
    let (course, since) = (Course::of(history), history.ending.healed_at + LONGEST_WAIT);
    let Step { host, action, .. } = &history.plan.steps[request.tag];
    let mut spans = Vec::from_iter(wait_for_room(history, request));
    spans.extend(obstacles::of(&course, request));
    if matches!(action, Action::Handler(_) | Action::Visit(_)) {
        spans.extend(course.steps_of(request.tag).skip(1).filter_map(|step| course.waited(step)));
        spans.extend(obstacles::of_only_write(&course, request));
        spans.extend(obstacles::at_knocks(&course, request.tag));
        spans.extend(obstacles::of_receipts(&course, request.tag));
        spans.extend(obstacles::of_rivals(&course, request.tag));
        let trails = shops::trails(history, host);
        let (own, others): (Vec<_>, Vec<_>) = trails.iter().partition(|it| it.began_at(request.tag).is_some());
        let rivals = course.handlers_of(host).filter(|it| *it != request.tag).flat_map(|rival| course.activity(rival));
        let rivals = Vec::from_iter(rivals.chain(others.into_iter().flat_map(|trail| trail.activity(false))));
        // A run that was undone with no rival about excuses nothing, or a livelock would excuse itself.
        let undone_at = course.undoings(request.tag).chain(own.iter().filter_map(|trail| trail.undone_at())).max();
        let counts = |run: &Span| Some(run.0) >= undone_at || rivals.iter().any(|it| it.0 <= run.1 && run.0 <= it.1);
        let runs = course.pauses(request.tag).into_iter().chain(own.iter().flat_map(|trail| trail.activity(true)));
        spans.extend(runs.filter(counts).chain(rivals.iter().copied()).chain(course.drains(host)));
    }
    covers(history, spans.into_iter(), (since, request.ended)) && overtaker(&course, request, since).is_none()
}

/// A session has room for so many open requests to a shard, and takes them in order. Those ahead are judged in their turn.
/// A peek takes no place there. One that times out keeps its place until the owner's deadline, which allows for drift.
fn wait_for_room(history: &History, request: &Attempt) -> Option<Span> {
    let shard_of = |it: &Attempt| history.cluster.map().shard_of(&history.plan.steps[it.tag].host).id;
    let is_ahead = |it: &&Attempt| it.by == request.by && it.began < request.began && shard_of(it) == shard_of(request);
    let takes_place = |it: &&Attempt| !matches!(history.plan.action(it.tag), Action::Read { bound: Bound::Ms(_), .. });
    let left_at =
        |it: &Attempt| it.ended + if it.code() == Some(Code::Timeout) { time_allowed(history, it) / 25 } else { 0 };
    let mut ends = Vec::from_iter(history.all_attempts().filter(is_ahead).filter(takes_place).map(left_at));
    ends.sort_unstable();
    let until = *ends.iter().nth_back(history.scenario.capacities.unheard_requests - 1)?;
    (matches!(request.by, Party::Client(_)) && takes_place(&request) && request.began < until)
        .then_some((request.began, until))
}

/// Whether the turn that heard of a step waited from `due` until it counted: for its calls back, or, if it was undone, for
/// rivals, its later reads and trades, or the receipts that its other calls need.
pub fn explain_lateness(history: &History, step: &Attempt, due: Micros) -> bool {
    let (course, own) = (Course::of(history), history.plan.handler_of(step.tag));
    let rivals = course.handlers_of(&history.plan.steps[step.tag].host).filter(|it| Some(*it) != own);
    // Those waits are judged in their turn.
    let own_waits = course.pauses_beside(step.tag).into_iter().filter(|span| span.0 >= step.began);
    let own_waits = own_waits.chain(obstacles::of_other_branches(&course, step));
    let was_undone = own.is_some_and(|own| course.was_undone_during(own, (due, step.ended)));
    let rivals = rivals.flat_map(|rival| course.activity(rival)).chain(own_waits).filter(|_| was_undone);
    let spans = Vec::from_iter(rivals.chain(obstacles::calls_back(&course, step.tag)));
    covers(history, spans.into_iter(), (due, step.ended))
}

fn covers(history: &History, spans: impl Iterator<Item = Span>, (from, until): Span) -> bool {
    let gap = history.scenario.unhindered();
    joined(spans, gap).iter().any(|span| span.0 <= from + gap && until <= span.1 + gap)
}

/// A handler that came after the event's last run was undone and took the gate before it. A line ends with its reign.
pub fn overtaker(course: &Course, event: &Attempt, since: Micros) -> Option<Tag> {
    // Once it has asked or knocked, it waits for its letter's target, and lets others by.
    let asked_at = course.first_inquiry_at(event.tag).map(|at| at.saturating_sub(SCRIPT_TICK));
    let event = &Attempt { ended: asked_at.into_iter().fold(event.ended, Micros::min), ..event.clone() };
    let undone_at = course.undone_before(event.tag, event.ended).filter(|at| *at + SCRIPT_TICK >= event.began)?;
    if course.was_held_for_new_code(event.tag, undone_at) {
        return None;
    }
    // It may have been outdated, and then have paused once more before it joined the line.
    let paused_until = course.pauses(event.tag).into_iter().map(|(_, until)| until).max();
    // Or it let its avatar's earlier events go first, in the session of whichever copy the others have joined.
    let (plan, avatar) = (course.history.plan, course.history.plan.avatar_of(event.tag));
    let copies = || course.history.attempts[event.tag].iter().filter(|copy| copy.began <= event.ended);
    let earlier = copies()
        .flat_map(|copy| companions(course.history, copy, copy.began))
        .filter(|it| it.tag != event.tag)
        .filter(|it| plan.handler(it.tag).is_some() && plan.avatar_of(it.tag) == avatar);
    let cleared_at = earlier.map(|it| course.began_at(it.tag).unwrap_or(last_seen(it)));
    let cleared_at = cleared_at.chain(copies().filter_map(|copy| behind_askers_until(course, copy)));
    let in_line_at = cleared_at.chain(paused_until).fold(since.max(undone_at), Micros::max);
    let too_late = event.ended - course.history.scenario.unhindered();
    let reign = course.reign_at(event.tag, undone_at);
    let keeps_to_line = |other: &Tag| match plan.steps[*other].parent.map(|cause| plan.action(cause)) {
        Some(Action::Call { .. } | Action::Send { .. }) => !may_have_parted_circle(course, *other),
        _ => !(was_awaited_for_lock(course, *other) && may_have_parted_circle(course, *other)),
    };
    let overdue = obstacles::of_overdue_receipts(course, event.tag);
    let was_let_by = |at: Micros| overdue.iter().any(|(from, until)| (*from..=*until).contains(&at));
    let mut overtakers =
        course.handlers_of(&course.history.plan.steps[event.tag].host).filter(keeps_to_line).filter(|&other| {
            // A run's time is known only to the tick.
            course.asked_at(other).is_some_and(|at| at >= in_line_at + SCRIPT_TICK)
                && course
                    .served_at(other)
                    .is_some_and(|at| at < too_late && !was_let_by(at) && course.reign_at(other, at) == reign)
        });
    overtakers.next()
}

/// An event stays behind its client's earlier ones that have asked a question, and those that came behind them.
/// Events for two avatars are not excused, since they pass each other.
fn behind_askers_until(course: &Course, event: &Attempt) -> Option<Micros> {
    let plan = course.history.plan;
    let is_event = |it: &&Attempt| it.tag != event.tag && plan.handler(it.tag).is_some();
    let mut earlier = Vec::from_iter(companions(course.history, event, event.began).filter(is_event));
    earlier.sort_by_key(|it| it.began);
    let (mut barred_until, mut until) = (None, None);
    for other in earlier {
        if course.last_question_at(other.tag).is_some() || Some(other.began) <= barred_until {
            let made_way_at = Some(course.made_way_at(other.tag).unwrap_or(last_seen(other)));
            barred_until = barred_until.max(made_way_at);
            if plan.avatar_of(other.tag).zip(plan.avatar_of(event.tag)).is_none_or(|(its, own)| its == own) {
                until = until.max(made_way_at);
            }
        }
    }
    until
}

/// Whether it had a lock, for which a called handler was waiting, when it took the gate. It then stands for that letter.
fn was_awaited_for_lock(course: &Course, handler: Tag) -> bool {
    let (plan, served_at) = (course.history.plan, course.served_at(handler));
    let Some(served_at) = served_at else { return false };
    let lock = |step: Tag| if let Action::Lock { name } = plan.action(step) { Some((step, name)) } else { None };
    let locks = |handler: Tag| course.steps_of(handler).filter_map(lock);
    let is_called = |rival: &Tag| *rival != handler && course.causes(*rival).next().is_some();
    let is_held =
        |name| locks(handler).any(|(step, own)| own == name && course.ended_at(step).is_some_and(|at| at <= served_at));
    let is_awaited = |step| course.waited(step).is_some_and(|(from, until)| (from..=until).contains(&served_at));
    let mut waits = course.handlers_of(&plan.steps[handler].host).filter(is_called).flat_map(locks);
    waits.any(|(step, name)| is_held(name) && is_awaited(step))
}

/// A letter is let in first only in place of a holder that lets go for it. That one has knocked.
fn may_have_parted_circle(course: &Course, letter: Tag) -> bool {
    let Some((from, until)) = course.asked_at(letter).zip(course.served_at(letter)) else { return false };
    let rivals = course.handlers_of(&course.history.plan.steps[letter].host).filter(|rival| *rival != letter);
    let mut knocks = rivals.flat_map(|rival| course.witnessed_knocks(rival));
    knocks.any(|(_, knock)| knock.0 <= until && from <= knock.1 + SCRIPT_TICK)
}

/// Whether a client's request was refused by a line that was too long for the time that it had left.
pub fn explain_refusal(history: &History, request: &Attempt) -> bool {
    let (Party::Client(_), Some(error)) = (&request.by, &request.error) else { return false };
    let course = Course::of(history);
    let is_too_long = |copy: &Attempt| {
        let (now, left) = (request.ended, (copy.began + time_allowed(history, request)).saturating_sub(request.ended));
        if is_refused_by_avatars_line(request) {
            return is_too_far_back(&course, copy, now) || is_draining(&course, copy, now);
        }
        if error.message.contains("wait their turn") {
            // It keeps half of the time as a margin, also for the one at its head.
            let is_visit = matches!(history.plan.action(copy.tag), Action::Visit(_));
            let trails = shops::trails(history, &history.plan.steps[copy.tag].host);
            let own = trails.iter().filter(|it| it.began_at(copy.tag).is_some()).filter_map(|it| it.undone_at());
            // The line judged it as its turn was undone, and may have got faster while the answer was on its way.
            let undone_at = own.chain(course.undone_before(copy.tag, now)).max();
            let undone_at =
                undone_at.filter(|at| (now.saturating_sub(history.scenario.unhindered())..now).contains(at));
            return undone_at.into_iter().chain([now]).any(|at| {
                let line = if is_visit { line_at_shop(history, copy, at) } else { line_at_gate(&course, copy, at) };
                left < 2 * line.ahead.max(1) as u64 * line.turn_time(history, at - u64::from(at < now))
            });
        }
        let lines = [line_behind_events(&course, copy, now), line_behind_writes(history, copy, now)];
        error.message.contains("this client's requests")
            && lines.iter().any(|line| left < line.ahead as u64 * line.turn_time(history, now))
    };
    // A keyed request shares the fate of a copy that it has joined.
    let is_joined = |copy: &&Attempt| copy.began <= request.ended && last_seen(copy) + SECOND >= request.began;
    history.attempts[request.tag].iter().filter(is_joined).any(is_too_long)
}

fn time_allowed(history: &History, request: &Attempt) -> Micros {
    u64::from(history.plan.steps[request.tag].timeout_ms.unwrap_or(CLIENT_TIMEOUT_MS)) * MS
}

fn is_refused_by_avatars_line(event: &Attempt) -> bool {
    event.error.as_ref().is_some_and(|error| error.message.contains("this avatar's events"))
}

/// An avatar's line that is long begins to refuse. Those that it goes on to refuse count, while they stand in it.
fn is_too_far_back(course: &Course, event: &Attempt, now: Micros) -> bool {
    let earliest = now.saturating_sub(course.history.scenario.unhindered());
    let is_there = |it: &&Attempt| course.began_at(it.tag).unwrap_or(last_seen(it)) >= earliest;
    let mut others = Vec::from_iter(of_same_avatar(course.history, event, now).filter(is_there).map(|it| it.tag));
    others.dedup();
    others.len() >= LONG_LINE && lacks_time(course, event, now)
}

/// Whether the event would spend over a quarter of its time in its avatar's line.
fn lacks_time(course: &Course, event: &Attempt, now: Micros) -> bool {
    let (history, line) = (course.history, avatars_line(course, event, now));
    let left = (event.began + time_allowed(history, event)).saturating_sub(now);
    line.ahead > 0 && left < 4 * (line.ahead as u64 + 1) * line.turn_time(history, now)
}

/// Whether it has refused one so that had at least half of this event's time, and has not been empty since.
fn is_draining(course: &Course, event: &Attempt, now: Micros) -> bool {
    let (history, lag) = (course.history, course.history.scenario.unhindered());
    // While it drains for hastier ones, it need not be long to refuse one for its pace.
    let has_widened_drain = |other: &Attempt| {
        time_allowed(history, other) < time_allowed(history, event)
            && lacks_time(course, other, other.ended)
            && is_draining(course, other, other.ended)
    };
    of_same_avatar(history, event, now).any(|other| {
        is_refused_by_avatars_line(other)
            && other.ended <= now + lag
            && time_allowed(history, event) <= 2 * time_allowed(history, other) + lag
            && (is_too_far_back(course, other, other.ended) || has_widened_drain(other))
            && covers(history, avatars_line(course, event, now).busy.into_iter(), (other.ended.min(now), now))
    })
}

impl Line {
    /// The slowest mean of its last few turns.
    fn turn_time(&self, history: &History, now: Micros) -> Micros {
        let lag = history.scenario.unhindered();
        let busy = joined(self.busy.iter().copied(), lag);
        let mut served = Vec::from_iter(self.served.iter().copied().filter(|at| *at <= now).chain([0]));
        served.sort_unstable();
        let mean = |(turns, since): (usize, &Micros)| {
            let within = |(from, until): &Span| now.min(*until).saturating_sub(since.saturating_sub(lag).max(*from));
            busy.iter().map(within).sum::<Micros>() / turns.saturating_sub(1).max(2) as u64
        };
        served.iter().rev().enumerate().take(TURNS_KEPT + 2).map(mean).max().unwrap_or(0) * 102 / 100 + SCRIPT_TICK
    }
}

fn last_seen(request: &Attempt) -> Micros {
    request.ended + if request.is_in_doubt() { SWEEP } else { 0 }
}

fn line_at_gate(course: &Course, event: &Attempt, now: Micros) -> Line {
    let (history, plan) = (course.history, course.history.plan);
    let (host, earliest) = (&plan.steps[event.tag].host, now.saturating_sub(history.scenario.unhindered()));
    let is_there = |handler: &Tag| {
        let has_left = match plan.steps[*handler].parent.map(|cause| (cause, plan.action(cause))) {
            None => history.attempts[*handler].iter().all(|it| last_seen(it) < earliest),
            Some((call, Action::Call { .. })) => {
                history.attempts[call].iter().any(|it| it.code() == Some(Code::Conflict) && it.ended < earliest)
            }
            Some(_) => false,
        };
        let has_ended = course.ended_at(*handler).is_some_and(|at| at < earliest);
        let is_undone = course.was_undone_during(*handler, (earliest, now));
        *handler != event.tag && is_undone && !has_left && !has_ended
    };
    let repeats = |step: &Tag| {
        matches!(plan.action(*step), Action::Watch { .. } | Action::Every { .. })
            && plan.steps[*step].host == *host
            && course.began_at(*step).is_some_and(|at| at <= now)
    };
    let repeating = plan.tags().filter(repeats).count() + usize::from(history.scenario.has_beat);
    Line {
        ahead: course.handlers_of(host).filter(is_there).count() + repeating,
        busy: course.handlers_of(host).flat_map(|handler| course.activity(handler)).collect(),
        served: course.handlers_of(host).filter_map(|handler| course.served_at(handler)).collect(),
    }
}

fn line_at_shop(history: &History, visit: &Attempt, now: Micros) -> Line {
    let (trails, lag) = (shops::trails(history, &history.plan.steps[visit.tag].host), history.scenario.unhindered());
    Line {
        // The visit itself stands in for one that runs again at the line's head.
        ahead: trails.iter().filter(|trail| trail.is_in_line((now.saturating_sub(lag), now))).count(),
        busy: trails.iter().flat_map(|trail| trail.activity(false)).collect(),
        served: trails.iter().filter_map(|trail| trail.served_at(lag)).collect(),
    }
}

/// The same client's other requests to the same object.
fn companions<'h>(history: &'h History, request: &'h Attempt, now: Micros) -> impl Iterator<Item = &'h Attempt> {
    let host_of = |it: &Attempt| &history.plan.steps[it.tag].host;
    history.all_attempts().filter(move |it| {
        (&it.by, host_of(it)) == (&request.by, host_of(request)) && it.order != request.order && it.began <= now
    })
}

/// Those of them that are events for the same avatar.
fn of_same_avatar<'h>(history: &'h History, event: &'h Attempt, now: Micros) -> impl Iterator<Item = &'h Attempt> {
    let plan = history.plan;
    let avatar_of = |tag| match plan.action(tag) {
        Action::Visit(it) if matches!(it.route, Route::Event | Route::Withdrawal) => {
            Some(plan.market.shops[it.shop].buyers[it.buyer].clone())
        }
        _ => plan.avatar_of(tag),
    };
    let avatar = avatar_of(event.tag);
    companions(history, event, now).filter(move |it| avatar.is_some() && avatar_of(it.tag) == avatar)
}

/// The avatar's earlier events, each until its first turn has counted. A shop's trail shows only that it was answered.
fn avatars_line(course: &Course, event: &Attempt, now: Micros) -> Line {
    let is_member = |it: &&Attempt| it.began <= event.began && !is_refused_by_avatars_line(it);
    let mut members = Vec::from_iter(of_same_avatar(course.history, event, now).filter(is_member));
    members.dedup_by_key(|it| it.tag);
    let stay = |it: &&Attempt| (it.began, course.began_at(it.tag).unwrap_or(last_seen(it)).max(it.began));
    let (busy, earliest) =
        (Vec::from_iter(members.iter().map(stay)), now.saturating_sub(course.history.scenario.unhindered()));
    Line {
        ahead: busy.iter().filter(|(_, until)| *until >= earliest).count(),
        served: busy.iter().map(|(_, until)| *until).collect(),
        busy,
    }
}

fn line_behind_events(course: &Course, event: &Attempt, now: Micros) -> Line {
    let (history, plan) = (course.history, course.history.plan);
    let trails = shops::trails(history, &plan.steps[event.tag].host);
    let visited_at = |it: &&Attempt| trails.iter().find_map(|trail| trail.began_at(it.tag));
    let earliest = now.saturating_sub(history.scenario.unhindered());
    let members = Vec::from_iter(of_same_avatar(history, event, now).filter(|it| it.began <= event.began));
    let waits = |it: &&&Attempt| last_seen(it) >= earliest && course.began_at(it.tag).is_none_or(|at| at >= earliest);
    // One that pauses before it has changed anything lets the others by.
    let keeps_place = |it: &&&Attempt| {
        let first = plan.handler(it.tag).and_then(|handler| handler.steps.first());
        !plan.steps[it.tag].keyed && first.is_some_and(|step| matches!(plan.action(*step), Action::Mark))
    };
    let marked = members.iter().filter(keeps_place).filter_map(|it| course.began_at(it.tag));
    Line {
        ahead: members.iter().filter(waits).count(),
        busy: members.iter().map(|it| (it.began, last_seen(it))).collect(),
        served: marked.chain(members.iter().filter(|it| !plan.steps[it.tag].keyed).filter_map(visited_at)).collect(),
    }
}

fn line_behind_writes(history: &History, request: &Attempt, now: Micros) -> Line {
    let (plan, earliest) = (history.plan, now.saturating_sub(history.scenario.unhindered()));
    let is_write = |it: &&Attempt| matches!(plan.action(it.tag), Action::Write { .. } | Action::Delete);
    let writes = Vec::from_iter(companions(history, request, now).filter(is_write));
    let is_headed = writes.iter().any(|it| last_seen(it) >= earliest);
    let was_served = |it: &&&Attempt| !plan.steps[it.tag].keyed && !it.is_unserved();
    Line {
        ahead: companions(history, request, now).filter(|it| is_headed && last_seen(it) >= earliest).count(),
        busy: writes.iter().map(|it| (it.began, last_seen(it))).collect(),
        served: writes.iter().filter(was_served).map(|it| it.ended).collect(),
    }
}
