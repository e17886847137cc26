//! Keeps an object closed until its `_init` or `_upgrade` has succeeded.
//!
//! A start runs from a timer, so that it survives a failover like any other. A failure answers the events that wait and sets
//! the timer again, and the next event brings that try forward.

use crate::backoff::Backoff;
use crate::context::Context;
use crate::ledger::{EarlySpawn, Effect, INIT_TIMER, Start, Timer, UPGRADE_TIMER};
use crate::owner::Owner;
use crate::owner::schedule::queue::Work;
use crate::versions::UPGRADE;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Map, Name, Packed};

const BACKOFF: Backoff = Backoff { first_ms: 1_000, longest_ms: 60_000, tries_per_doubling: 1 };

/// How often each object's start has failed.
#[derive(Default)]
pub struct Retries(Map<Name, u32>);

impl Retries {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn forget(&mut self, id: &Name) {
        if !self.0.is_empty() {
            self.0.remove(id);
        }
    }

    fn next_ms(&mut self, id: &Name) -> u64 {
        let failures = self.0.entry(id.clone()).or_default();
        *failures = failures.saturating_add(1);
        BACKOFF.gap_ms(*failures)
    }
}

fn timer(name: Name, due_ms: u64) -> Timer {
    Timer::new(name, due_ms, None, Packed::NIL)
}

/// Marks the arguments of an `_upgrade` that comes before a placed thing's `_init`.
pub const PLACED: &str = "placed";
/// The argument of a thing's `_upgrade` that keeps the `saved` it began with, for a packing that ends it half-way.
pub const BEFORE: &str = "before";

impl Start {
    pub fn is_upgrade_before_init(&self) -> bool {
        self.is_init && self.event.name == UPGRADE && !self.event.args.field(PLACED.as_bytes()).is_empty()
    }
}

/// The timer that tries this handler again.
pub fn timer_for(start: &Start) -> Name {
    if start.event.name == UPGRADE && !start.is_upgrade_before_init() { UPGRADE_TIMER } else { INIT_TIMER }
}

impl Owner {
    pub(in crate::owner) fn plan_start(&mut self, id: &Name, name: Name, cx: &Context) {
        self.disarm(id, &name);
        self.record(Effect::Timer { id: id.clone(), timer: timer(name.clone(), 0) }, cx);
        self.schedule.queues.park(id);
        let queue = self.queue_of(id).expect("the caller found it");
        self.schedule.queues.push(queue, Work::Timer { object: id.clone(), name, due_ms: 0 }, cx.link.now);
    }

    pub(in crate::owner) fn plan_init(&mut self, id: &Name, cx: &Context) {
        self.plan_start(id, INIT_TIMER, cx);
    }

    /// For an object whose `_init` has just been planned.
    pub(in crate::owner) fn note_early_spawn(&mut self, id: &Name, spawn: EarlySpawn, cx: &Context) {
        self.record(Effect::Timer { id: id.clone(), timer: Timer::new(INIT_TIMER, 0, None, spawn.to_args()) }, cx);
    }

    pub(in crate::owner) fn put_off_start(&mut self, id: &Name, name: Name, ms: u64, cx: &Context) {
        self.set_timer(id, timer(name, self.books.timer_due_in(ms)), cx);
    }

    /// If the object waits for a later try of a start, that try is made now.
    pub(in crate::owner) fn hurry_start(&mut self, id: &Name, cx: &Context) {
        if let Some(later) = self
            .books
            .start_timer(id)
            .filter(|timer| timer.due_ms > self.books.timer_ms() && !self.books.is_dormant(id))
        {
            self.put_off_start(id, later.name.clone(), 0, cx);
        }
    }

    /// The object has no start to wait for any more.
    pub(in crate::owner) fn let_events_in(&mut self, id: &Name, cx: &Context) {
        self.cancel_timer(id, &INIT_TIMER, cx);
        self.cancel_timer(id, &UPGRADE_TIMER, cx);
        self.objects.retries.forget(id);
        self.unpark(id, &self.books.creator_of(id), cx.link.now);
    }

    /// Answers the events that wait for a start, each with an error for its creator, and plans another try.
    pub(in crate::owner) fn turn_events_away(
        &mut self,
        id: &Name,
        timer: Name,
        cx: &mut Context,
        error: impl Fn(Option<&Name>) -> Error,
    ) {
        let (code, mut retry_ms) = (error(None).code, self.objects.retries.next_ms(id));
        // Starts that have lost one race would otherwise meet again at every try.
        if code == Code::Conflict {
            retry_ms -= cx.link.random.u64(..retry_ms / 4);
        }
        self.put_off_start(id, timer, retry_ms, cx);
        // No one would send a send again, and a fault must not lose it.
        let may_pass = code.is_worth_rerun();
        let mut sends = Vec::new();
        for work in std::mem::take(self.schedule.queues.park(id)) {
            match work {
                // It must not pass a call that is kept until the start has room.
                Work::Request(job)
                    if let Some(lane) = job.source().map(|source| self.schedule.lanes.id(id, source))
                        && self.first_without_room(lane).is_some_and(|first| first < job.origin.seq) =>
                {
                    self.keep_letter(job, cx.link.now)
                }
                Work::Request(job) if may_pass && job.is_send() => sends.push(job),
                Work::Request(job) if matches!(job.op, Op::Event { .. }) => {
                    let error = error(crate::request::access::asker_of(&job.caller));
                    self.refuse(job, error, self.books.revision, cx);
                }
                other => self.schedule.queues.park(id).push(other),
            }
        }
        // Requests that waited only behind those events go on. Timers and watches park themselves again.
        self.unpark(id, &self.books.creator_of(id), cx.link.now);
        self.schedule.queues.park(id);
        sends.into_iter().for_each(|send| self.log_waiting_send(send, cx));
    }
}
