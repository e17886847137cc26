//! All that a session has to do with one shard: finding its owner, and sending and resending requests.
//!
//! Requests go out only while the owner is confirmed, so one that waits out an outage is `refused`, not in doubt.
//! Silence is met with `Locate`, which is small. Requests are resent all at once only when something shows that they
//! were lost (a new reign, a new connection or `Gap`), and otherwise slowly, so that overload does not feed itself.

use super::follows::Follows;
use super::outbox::Outbox;
use super::queue::{Pending, Queue};
use super::{Event, UNSTAMPED};
use lanternfall_model::protocol::{Batch, Key, ToNode};
use lanternfall_model::{MS, Micros, Route, Routes, SECOND, ShardId};
use std::collections::VecDeque;

const NEVER: Micros = Micros::MAX;
/// How long the owner may be silent, with something waiting, before every member is asked who owns the shard.
const SILENCE: Micros = 100 * MS;
const PROBE_CHECK: Micros = 20 * MS;
/// How long a followed shard may be silent before its owner is asked whether it still is.
const FOLLOW_SILENCE: Micros = 250 * MS;
/// The oldest reading of the shard's clock that a new request may carry. It is never extrapolated: a clock that
/// stood still through an outage would be overtaken, and a request from the future could outlive its outcome.
const CLOCK_LIFE: Micros = 30 * SECOND;
/// One loss draws a `Gap` for every batch behind it. This keeps them from each causing a resend.
const RESTART_INTERVAL: Micros = 100 * MS;
const SWEEP_INTERVAL: Micros = 100 * MS;
const RESENDS_PER_SWEEP: usize = 256;
const REPORT_DELAY: Micros = 200 * MS;
/// A client of a large cluster uses each shard seldom, and a prompt report would cost a packet for every request.
/// So reports wait this long for each shard in the map, and most ride on the next request instead.
const REPORT_DELAY_PER_SHARD: Micros = 10 * MS;
/// Reports of `heard` get no answer, so where frames can be lost they are repeated, at growing intervals.
const REPORT_TRIES: u32 = 6;

/// What a lane needs from its session.
pub struct Context<'a> {
    pub now: Micros,
    pub session: u64,
    pub lossy: bool,
    pub heard: u64,
    pub routes: &'a mut Routes,
    pub outbox: &'a mut Outbox,
    pub events: &'a mut VecDeque<Event>,
}

#[derive(Default)]
pub struct Lane {
    shard: ShardId,
    pub queue: Queue,
    pub follows: Follows,
    /// Whether the session has this lane on its list of those to serve now, and when it will next serve it.
    pub is_dirty: bool,
    pub timer: Option<Micros>,
    confirmed: bool,
    quiet_since: Micros,
    /// When the oldest unanswered `Locate` was sent.
    asked_at: Option<Micros>,
    clock_ms: u64,
    clock_good_until: Micros,
    /// Requests from this one on have yet to go to the present owner.
    send_from: u64,
    wants_restart: bool,
    next_restart: Micros,
    next_sweep: Micros,
    next_expiry: Micros,
    /// Since when a report of `heard` has waited, and how many tries came before.
    report: Option<(Micros, u32)>,
    is_report_urgent: bool,
}

impl Lane {
    pub fn new(shard: ShardId) -> Lane {
        Lane { shard, next_expiry: NEVER, ..Lane::default() }
    }

    pub fn is_waiting(&self) -> bool {
        !self.queue.is_empty() || !self.follows.is_empty()
    }

    pub fn quiet_since(&self) -> Micros {
        self.quiet_since
    }

    /// Call before giving the lane something to wait for: time at rest is not silence.
    pub fn wake(&mut self, now: Micros) {
        if self.queue.is_empty() && self.asked_at.is_none() {
            self.quiet_since = now;
        }
    }

    pub fn push(&mut self, pending: Pending) {
        self.next_expiry = self.next_expiry.min(pending.deadline);
        self.send_from = self.send_from.min(pending.request.seq);
        self.queue.push(pending);
    }

    pub fn hear(&mut self, now: Micros) {
        if self.confirmed {
            self.quiet_since = now;
        }
    }

    /// Notes the shard's clock, as it was at `read_after` or later.
    pub fn set_clock(&mut self, clock_ms: u64, read_after: Micros) {
        self.clock_ms = self.clock_ms.max(clock_ms);
        self.clock_good_until = self.clock_good_until.max(read_after + CLOCK_LIFE);
    }

    pub fn handle_owner(&mut self, now: Micros, clock_ms: u64, is_new_reign: bool) {
        if is_new_reign {
            (self.clock_ms, self.next_restart) = (clock_ms, 0);
            if self.send_from > 0 {
                self.report_soon(now);
            }
        }
        if let Some(asked_at) = self.asked_at.take() {
            self.set_clock(clock_ms, asked_at);
        }
        self.wants_restart |= is_new_reign || !self.confirmed;
        (self.confirmed, self.quiet_since) = (true, now);
    }

    pub fn handle_gap(&mut self) {
        self.wants_restart = true;
    }

    /// The node taken for the owner says that it is not, or cannot be reached.
    pub fn doubt(&mut self, now: Micros) {
        self.confirmed = false;
        self.quiet_since = self.quiet_since.min(now.saturating_sub(SILENCE));
    }

    pub fn report_soon(&mut self, now: Micros) {
        self.report = Some((now, 0));
    }

    /// Says whether there is anything to report.
    pub fn hasten_report(&mut self) -> bool {
        self.is_report_urgent = true;
        self.report.is_some()
    }

    /// Removes the requests whose deadline has passed.
    pub fn expire(&mut self, now: Micros) -> Vec<Pending> {
        if now < self.next_expiry {
            return Vec::new();
        }
        let late: Vec<u64> = self.queue.iter().filter(|it| it.deadline <= now).map(|it| it.request.seq).collect();
        let late: Vec<Pending> = late.into_iter().filter_map(|seq| self.queue.remove(seq)).collect();
        // A long queue is searched less often.
        let soonest = self.queue.iter().map(|pending| pending.deadline).min().unwrap_or(NEVER);
        self.next_expiry = soonest.max(now + self.queue.len() as u64 / 2);
        if late.iter().any(|pending| pending.first_sent.is_some()) {
            self.report_soon(now);
        }
        late
    }

    /// Sends what is due, and says when to call again.
    pub fn serve(&mut self, context: &mut Context) -> Micros {
        let mut next = if self.queue.is_empty() { NEVER } else { self.next_expiry };
        if self.confirmed {
            next = next.min(self.send_requests(context));
            let route = context.routes.route(self.shard);
            next = next.min(self.follows.serve(context.now, context.lossy, self.shard, route, context.outbox));
        }
        next.min(self.locate(context)).min(self.report(context))
    }

    fn has_unsent(&self) -> bool {
        self.queue.last_seq() >= Some(self.send_from)
    }

    fn send_requests(&mut self, context: &mut Context) -> Micros {
        let now = context.now;
        let Some(last) = self.queue.last_seq() else {
            self.wants_restart = false;
            return NEVER;
        };
        if self.wants_restart {
            if now < self.next_restart {
                return self.next_restart;
            }
            (self.wants_restart, self.next_restart, self.send_from) = (false, now + RESTART_INTERVAL, 0);
        }
        if self.has_unsent() && now < self.clock_good_until {
            self.send(context, self.send_from, last);
            self.send_from = last + 1;
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            if now < self.quiet_since + 3 * SILENCE {
                self.resend_overdue(context);
            }
        }
        self.next_sweep
    }

    /// Resends what a live owner has left unanswered. The wait doubles, since it may be a long-running handler.
    fn resend_overdue(&mut self, context: &mut Context) {
        let patience = if context.lossy { 200 * MS } else { SECOND };
        let is_overdue = |pending: &Pending| {
            let wait = |first_sent: Micros| (pending.last_sent - first_sent).clamp(patience, 8 * patience);
            pending.first_sent.is_some_and(|first_sent| context.now >= pending.last_sent + wait(first_sent))
        };
        let mut runs: Vec<(u64, u64)> = Vec::new();
        let mut previous = None;
        let overdue = self.queue.iter().enumerate().filter(|(_, pending)| is_overdue(pending));
        for (index, pending) in overdue.take(RESENDS_PER_SWEEP) {
            let seq = pending.request.seq;
            match (runs.last_mut(), previous.replace(index)) {
                (Some((_, last)), Some(previous)) if previous + 1 == index => *last = seq,
                _ => runs.push((seq, seq)),
            }
        }
        for (first, last) in runs {
            self.send(context, first, last);
        }
    }

    fn send(&mut self, context: &mut Context, first: u64, last: u64) {
        let head = self.batch(context, self.queue.before(first));
        let (now, clock_ms, events) = (context.now, self.clock_ms, &mut *context.events);
        let requests = self.queue.iter_mut_from(first).take_while(|it| it.request.seq <= last).map(|pending| {
            pending.last_sent = now;
            // A new owner's clock lacks whatever the last did not log. An earlier stamp can only expire sooner.
            pending.request.born_ms = pending.request.born_ms.min(clock_ms);
            if pending.first_sent.is_none() {
                pending.first_sent = Some(now);
                pending.request.born_ms = clock_ms;
                let key = pending.request.extra.as_mut().and_then(|extra| extra.key.as_mut());
                if let Some(Key::Made { born_ms: born_ms @ UNSTAMPED, nonce }) = key {
                    *born_ms = clock_ms;
                    let key = Key::Made { born_ms: clock_ms, nonce: *nonce };
                    events.push_back(Event::KeyMade { tag: pending.tag, key });
                }
            }
            &pending.request
        });
        context.outbox.put_requests(context.routes.route(self.shard).node, head, requests);
    }

    fn batch(&self, context: &Context, after: u64) -> Batch {
        let (shard, &Route { reign, last_slot, .. }) = (self.shard, context.routes.route(self.shard));
        Batch { session: context.session, shard, reign, last_slot, heard: context.heard, after, requests: Vec::new() }
    }

    fn locate(&mut self, context: &mut Context) -> Micros {
        if !self.is_waiting() {
            return NEVER;
        }
        let now = context.now;
        let is_blocked = !self.confirmed || (self.has_unsent() && now >= self.clock_good_until);
        let only_follows = self.queue.is_empty() && !is_blocked;
        let ask_owner_at = self.quiet_since + if only_follows { FOLLOW_SILENCE } else { 0 };
        let is_unanswered = is_blocked && self.asked_at.is_some_and(|at| now >= at + SILENCE);
        if now >= ask_owner_at + SILENCE || is_unanswered {
            self.probe(context);
            return now + PROBE_CHECK;
        }
        if now < ask_owner_at {
            return ask_owner_at;
        }
        if (is_blocked || only_follows) && self.asked_at.is_none() {
            self.asked_at = Some(now);
            context.outbox.put(context.routes.route(self.shard).node, &ToNode::Locate { shard: self.shard });
        }
        ask_owner_at + SILENCE
    }

    fn probe(&mut self, context: &mut Context) {
        self.asked_at.get_or_insert(context.now);
        for member in context.routes.probe(self.shard, context.now) {
            context.outbox.put(*member, &ToNode::Locate { shard: self.shard });
        }
    }

    fn report(&mut self, context: &mut Context) -> Micros {
        let shards = if self.is_report_urgent { 0 } else { context.routes.map().shards.len() as u64 };
        let due = |(since, tries): (Micros, u32)| {
            since + (REPORT_DELAY << tries.saturating_sub(1)).max(shards * REPORT_DELAY_PER_SHARD)
        };
        if let Some((_, tries)) = self.report.filter(|report| context.now >= due(*report)) {
            if self.confirmed {
                let batch = ToNode::Batch(self.batch(context, 0));
                context.outbox.put(context.routes.route(self.shard).node, &batch);
            } else {
                self.probe(context);
            }
            let goes_on = tries + 1 < REPORT_TRIES && (context.lossy || !self.confirmed);
            self.report = goes_on.then_some((context.now, tries + 1));
        }
        self.report.map_or(NEVER, due)
    }
}
