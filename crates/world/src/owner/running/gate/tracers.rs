//! Finds handlers that wait for each other in a circle.
//!
//! An object at which a letter or a knock waits keeps sending a *tracer* after the handler that is in the way. The tracer
//! follows each handler's oldest wait: for a holder, a sharer, a lane, a start, a lock, a receipt or a knock. At each *stop*
//! it notes what it would cost to part a circle there. Most tracers soon come to someone who waits for no handler, and end.
//! One that comes to the same wait twice has found a circle. It goes on to the cheapest stop, and `partings` acts there.
//!
//! All tracers choose the same stop of a circle, so it is parted once. They are in no log and are never sent again, since
//! the next will follow.

use super::line::Who;
use super::partings::{Approach, Holding};
use super::ranks::Rank;
use super::{Key, LOOK_COST};
use crate::context::Context;
use crate::ledger::{Awaited, Origin};
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::schedule::lanes::Source;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::{Caller, Job};
use crate::{Aim, Parting, PeerMessage, Stop, TracedLetter, Tracer};
use lanternfall_model::backup::Callers;
use lanternfall_model::{Name, wire};
use std::cmp::Reverse;
use xxhash_rust::xxh3::xxh3_64;

/// An object's tracers leave at least this far apart. The pause doubles while nothing new waits.
const PAUSE_MS_MIN: u64 = 2;
const PAUSE_MS_MAX: u64 = 160;
/// The pause at an object that is closed for a start. Most starts have ended by then.
const CLOSED_PAUSE_MS: u64 = 100;
/// How far into a line is looked for letters, and how many of those are traced.
const WAITERS_MAX: usize = 1_024;
const LETTERS_MAX: usize = 8;
/// A tracer may go round twice, so a circle of over half as many stops ends by a timeout.
const STOPS_MAX: usize = 512;

/// When an object sends its tracers.
#[derive(Default)]
pub struct Tracing {
    next_ms: Option<u64>,
    last_ms: u64,
    pause_ms: u64,
}

/// A handler or a request of one object.
#[derive(Clone, PartialEq)]
pub enum Party {
    Handler(u64),
    /// A write, by its place in the line.
    Write(u64),
    /// A request, by the name under which it is parked and its position there.
    Parked(Line, usize),
}

/// What a party waits for first.
enum Next {
    /// A holder or a sharer.
    Keeper(u64),
    AheadInLane(Party),
    /// The handler that has a lock.
    Locker(u64),
    Start(u64),
    Elsewhere(Name, Aim),
}

fn last_call(callers: &Callers) -> Option<(u64, u32)> {
    callers.claims.iter().copied().rfind(super::callers::is_call)
}

impl TracedLetter {
    /// A call that is made again under its key joins the first try, which has another number but the same cause.
    fn is(&self, origin: Option<&Origin>, callers: Option<&Callers>) -> bool {
        origin.is_some_and(|origin| {
            (origin.session, origin.seq) == (self.session, self.number)
                || (origin.key.is_some() && self.cause.is_some() && callers.and_then(last_call) == self.cause)
        })
    }
}

impl Tracer {
    /// The stops since it was last where it is now.
    fn circle(&self) -> Option<&[Stop]> {
        let (last, earlier) = self.stops.split_last()?;
        let mut visits = earlier.iter().enumerate().rev().filter(|(_, stop)| stop.wait == last.wait);
        let (at, _) = visits.next()?;
        // The causes that it carries may yet let a start's letter in, so it first goes round once more.
        (self.lent.is_none() || visits.next().is_some()).then(|| &self.stops[at + 1..])
    }
}

impl Owner {
    /// A letter or a knock has begun to wait at an object.
    pub(super) fn trace_soon(&mut self, key: Key) {
        let now_ms = self.books.now_ms;
        let tracing = &mut self.gates_mut().open(key.clone()).tracing;
        tracing.pause_ms = PAUSE_MS_MIN;
        let due_ms = now_ms.max(tracing.last_ms + PAUSE_MS_MIN);
        if tracing.next_ms.is_none_or(|next_ms| due_ms < next_ms) {
            tracing.next_ms = Some(due_ms);
            self.gates_mut().tracings.set(due_ms, key);
        }
    }

    /// A call waits for this object's start, which may be waiting for the caller's.
    pub(in crate::owner) fn trace_start_soon(&mut self, id: &Name) {
        // All who ask within one pause set the same alarm.
        let due_ms = (self.books.now_ms + 1).next_multiple_of(CLOSED_PAUSE_MS);
        self.gates_mut().closed_tracings.set(due_ms, id.clone());
    }

    fn trace_start(&mut self, id: &Name, cx: &mut Context) {
        let is_call = |work: &Work| matches!(work, Work::Request(job) if job.sender().is_some() && !job.is_send());
        if let Some(at) = self.schedule.queues.parked(id).iter().position(is_call) {
            self.trace_start_soon(id);
            self.trace_through(id, (Party::Parked(id.into(), at), Approach::Other), Tracer::default(), cx);
        }
    }

    pub(super) fn send_due_tracers(&mut self, cx: &mut Context) {
        let now_ms = self.books.now_ms;
        while let Some((_, id)) = self.gates_mut().closed_tracings.pop_due(now_ms) {
            self.trace_start(&id, cx);
        }
        while let Some((due_ms, key)) = self.gates_mut().tracings.pop_due(now_ms) {
            if self.gates().by_object.get(&key).is_some_and(|gate| gate.tracing.next_ms == Some(due_ms)) {
                self.send_tracers(key, cx);
            }
        }
    }

    fn send_tracers(&mut self, key: Key, cx: &mut Context) {
        let (gate, now_ms) = (&self.gates().by_object[&key], self.books.now_ms);
        let letter_at = |(place, who): (u64, &Who)| match who {
            Who::Handler(id) => {
                self.running.handlers.by_id[id].start.event.from.as_ref().map(|_| (place, Party::Handler(*id)))
            }
            Who::Write(job) => matches!(job.caller, Caller::Script { .. }).then_some((place, Party::Write(place))),
        };
        let waiters = gate.line.iter().take(WAITERS_MAX).map(|(place, waiter)| (place, &waiter.who));
        let letters = Vec::from_iter(waiters.filter_map(letter_at).take(LETTERS_MAX));
        let keeper = |(_, letter): &(u64, Party)| match self.next_of(&key.0, letter)? {
            Next::Keeper(keeper) => Some(keeper),
            _ => None,
        };
        let mut keepers = Vec::from_iter(letters.iter().filter_map(keeper).chain(gate.knocks.first_keeper()));
        keepers.sort_unstable();
        keepers.dedup();
        // A start runs inside a write that waits for it, so that tracer begins at the write.
        let mut parties = letters.iter().map(|(_, letter)| letter);
        let behind_start = parties.find(|it| matches!(self.next_of(&key.0, it), Some(Next::Start(_)))).cloned();

        let tracing = &mut self.gates_mut().open(key.clone()).tracing;
        let next_ms = (!letters.is_empty() || !keepers.is_empty()).then_some(now_ms + tracing.pause_ms);
        *tracing = Tracing { next_ms, last_ms: now_ms, pause_ms: PAUSE_MS_MAX.min(2 * tracing.pause_ms) };
        if let Some(next_ms) = next_ms {
            self.gates_mut().tracings.set(next_ms, key.clone());
        }
        // A letter may be able to pass by now, since a holder that has looked can be passed once it has ended a turn.
        letters.into_iter().for_each(|(place, _)| self.test_again(key.clone(), place));
        for first in keepers.into_iter().map(Party::Handler).chain(behind_start) {
            self.trace_through(&key.0, (first, Approach::Other), Tracer::default(), cx);
        }
    }

    pub fn handle_tracer(&mut self, object: &Name, aim: Aim, tracer: Tracer, cx: &mut Context) {
        let first = match aim {
            Aim::Knock(knock) => {
                self.keeper_of_knock(&knock, Rank::MAX).map(|(_, keeper)| (Party::Handler(keeper), Approach::Gate))
            }
            Aim::Letter(letter) => self.find_letter(object, &letter).map(|party| (party, Approach::Letter(letter))),
        };
        if let Some(first) = first {
            self.trace_through(object, first, tracer, cx);
        }
    }

    /// Takes a tracer through one object, and then parts its circle, sends it on or drops it.
    fn trace_through(&mut self, object: &Name, first: (Party, Approach), mut tracer: Tracer, cx: &mut Context) {
        let (mut leg, mut next, mut exit) = (Vec::<Party>::new(), Some(first), None);
        while let Some((party, approach)) = next.take() {
            if tracer.stops.len() >= STOPS_MAX || self.is_mid_turn(object) {
                return;
            }
            self.schedule.queues.charge(LOOK_COST);
            let Some(awaited) = self.next_of(object, &party) else { return };
            let parting = self.parting_at(object, &party, &approach);
            tracer.stops.push(self.stop_at(object, &party, &awaited, parting));
            let is_round = leg.contains(&party);
            leg.push(party.clone());
            let lent = tracer.lent.take();
            let is_at_gate = !is_round && matches!(awaited, Next::Keeper(_) | Next::Start(_));
            if let Some(lent) = lent.as_ref().filter(|_| is_at_gate)
                && (self.hold_for_start(object, lent, cx) == Holding::NotYet || self.lend_causes(object, &party, lent))
            {
                return;
            }
            match awaited {
                _ if is_round => {}
                Next::Keeper(keeper) => {
                    // A holder waits only for its own calls back.
                    tracer.lent = lent.filter(|_| self.handler_of(&party).is_some_and(|it| it.has_gate()));
                    next = Some((Party::Handler(keeper), self.approach_from(&party)));
                }
                Next::AheadInLane(party) => next = Some((party, approach.into_lane())),
                Next::Locker(locker) => next = Some((Party::Handler(locker), Approach::Other)),
                Next::Start(start) => {
                    tracer.lent = approach.causes_of(self.job_of(object, &party));
                    next = Some((Party::Handler(start), Approach::Other));
                }
                Next::Elsewhere(to, aim) => (exit, tracer.lent) = (Some((to, aim)), lent),
            }
        }
        if let Some(circle) = tracer.circle() {
            let ways = circle
                .iter()
                .enumerate()
                .filter_map(|(at, stop)| Some((stop.parting?, Reverse(stop.since_unix_ms), stop.wait, at)));
            let Some((parting, .., at)) = ways.min() else { return };
            if let Some(at) = (at + leg.len()).checked_sub(circle.len()) {
                return self.part(object, parting, &leg[..=at], cx);
            }
        }
        if let Some((object, aim)) = exit {
            let shard = cx.link.routes.shard_of(&object);
            cx.link.send_to_shard(shard, PeerMessage::Tracer { object, aim: Box::new(aim), tracer: Box::new(tracer) });
        }
    }

    fn stop_at(&self, object: &Name, party: &Party, next: &Next, parting: Option<Parting>) -> Stop {
        let number = |party: &Party| match party {
            Party::Handler(number) | Party::Write(number) => *number,
            Party::Parked(..) => self.job_of(object, party).map_or(0, |job| job.origin.session ^ job.origin.seq),
        };
        let awaited = match next {
            Next::AheadInLane(other) => number(other),
            Next::Keeper(other) | Next::Locker(other) | Next::Start(other) => *other,
            Next::Elsewhere(_, Aim::Letter(letter)) => letter.number,
            Next::Elsewhere(_, Aim::Knock(_)) => 0,
        };
        let knocking = self.handler_of(party).and_then(Handler::knocking);
        let wait = xxh3_64(&wire::encode(&(object, self.books.reign, number(party), awaited)));
        // A start makes a refused call again, so among equals its callee counts as the newest, and gives way.
        let otherwise_ms = if self.handler_of(party).is_some_and(|it| it.is_for_start()) { u64::MAX } else { 0 };
        Stop { wait, parting, since_unix_ms: knocking.map_or(otherwise_ms, |knocking| knocking.since_unix_ms) }
    }

    pub(super) fn handler_of(&self, party: &Party) -> Option<&Handler> {
        let Party::Handler(id) = party else { return None };
        self.running.handlers.by_id.get(id).map(Box::as_ref)
    }

    pub(super) fn job_of(&self, object: &Name, party: &Party) -> Option<&Job> {
        match party {
            Party::Write(place) if let Who::Write(job) = &self.gate_at(object)?.1.line.get(*place)?.who => Some(job),
            Party::Parked(line, at)
                if let Work::Request(job) = self.schedule.queues.parked(line.clone()).get(*at)? =>
            {
                Some(job)
            }
            _ => None,
        }
    }

    fn waiting_writes(&self, object: &Name) -> impl Iterator<Item = (Party, &Job)> {
        let waiters = self
            .gate_at(object)
            .into_iter()
            .filter(|(_, gate)| gate.line.writes > 0)
            .flat_map(|(_, gate)| gate.line.iter());
        waiters.filter_map(
            |(place, waiter)| {
                if let Who::Write(job) = &waiter.who { Some((Party::Write(place), job)) } else { None }
            },
        )
    }

    /// There is none if the letter is still on its way or in the queue, or has been answered.
    fn find_letter(&mut self, object: &Name, letter: &TracedLetter) -> Option<Party> {
        let mut looks = 0;
        let mut handlers = self.handlers_of(object).inspect(|_| looks += 1);
        let handler = handlers.find(|it| letter.is(it.start.origin.as_ref(), it.progress.callers.as_deref()));
        let lane = self.schedule.lanes.id(object, Source::Object(&letter.sender));
        let parked = [Line::Lane(lane), object.into()].into_iter().flat_map(|line| {
            let works = self.schedule.queues.parked(line.clone()).iter().enumerate();
            works.filter_map(move |(at, work)| {
                if let Work::Request(job) = work { Some((Party::Parked(line.clone(), at), job)) } else { None }
            })
        });
        let found = handler.map(|handler| Party::Handler(handler.id));
        drop(handlers);
        let mut jobs = self.waiting_writes(object).chain(parked).inspect(|_| looks += 1);
        let found =
            found.or_else(|| jobs.find(|(_, job)| letter.is(Some(&job.origin), job.callers())).map(|(party, _)| party));
        drop(jobs);
        self.schedule.queues.charge(looks * LOOK_COST / 4);
        found
    }

    fn next_of(&self, object: &Name, party: &Party) -> Option<Next> {
        if let Some(handler) = self.handler_of(party) {
            return self.next_of_handler(handler);
        }
        let job = self.job_of(object, party)?;
        match (party, job.caller.sender()) {
            (Party::Write(_), _) => {
                let keeper = self.keeper_of(job)?;
                let is_start = self.running.handlers.by_id.get(&keeper).is_some_and(|it| it.start.is_init);
                Some(if is_start { Next::Start(keeper) } else { Next::Keeper(keeper) })
            }
            (Party::Parked(Line::Object(_), _), _) => self.unfinished_start(object).map(Next::Start),
            (_, sender) => {
                let first = self.schedule.lanes.first_of_letters(object, sender?).map(Party::Handler);
                let write =
                    || self.waiting_writes(object).find(|(_, write)| write.caller.sender() == sender).map(|it| it.0);
                first.or_else(write).map(Next::AheadInLane)
            }
        }
    }

    fn next_of_handler(&self, handler: &Handler) -> Option<Next> {
        if let Some(blocker) = self.blocker_of(handler) {
            return Some(Next::Keeper(blocker));
        }
        match handler.obstacle() {
            Some(Obstacle::Lane) => {
                return self.ahead_in_lane(handler).map(|first| Next::AheadInLane(Party::Handler(first)));
            }
            Some(_) => {
                return handler
                    .open_knock()
                    .map(|knock| Next::Elsewhere(knock.target.clone(), Aim::Knock(knock.clone())));
            }
            None => {}
        }
        let object = &handler.start.event.object;
        let wait = handler.progress.waits.iter().find(|wait| matches!(wait.on, Awaited::Receipt | Awaited::Lock(_)))?;
        if let Awaited::Lock(name) = &wait.on {
            return self.handlers_of(object).find(|it| it.progress.locks.contains(name)).map(|it| Next::Locker(it.id));
        }
        let (number, claim) = (wait.letter?, handler.progress.claim.as_deref());
        let letter = self.books.outbox.get(&number)?;
        let is_declared = claim.is_some_and(|claim| claim.declared().is_some());
        let refusal = match (handler.may_start_again(), is_declared) {
            (true, _) => Parting::RefuseUnseen,
            (false, false) => Parting::Refuse,
            (false, true) => Parting::RefuseDeclared,
        };
        let awaited = self.handlers_of(object).flat_map(|it| &it.progress.waits).filter_map(|wait| wait.letter);
        let callers = letter.sender.callers.as_deref();
        let cause = match claim {
            // A letter that was posted under a reach does not name its handler.
            Some(claim) if (claim.has_reach() || claim.has_gate()) && !handler.is_among(callers) => {
                Some((claim.token, wait.ticket))
            }
            _ => callers
                .filter(|_| letter.key.is_some() && claim.is_none_or(|it| it.rank().is_none()))
                .and_then(last_call),
        };
        let oldest_awaited = awaited.min()?;
        let traced =
            TracedLetter { sender: object.clone(), session: letter.session, number, cause, refusal, oldest_awaited };
        Some(Next::Elsewhere(letter.to.clone(), Aim::Letter(traced)))
    }
}

impl Caller {
    fn sender(&self) -> Option<&Name> {
        if let Caller::Script { sender, .. } = self { Some(&sender.object) } else { None }
    }
}
