//! `_init`, which an object must get through once before it takes events.
//!
//! It runs from a timer, so that it survives a failover like any other. Until it has succeeded the object stays parked.
//! A failure answers the events that wait and sets the timer again, and the next event brings that try forward.

use super::Owner;
use super::queue::{Caller, Job, Work};
use crate::context::Context;
use crate::ledger::{Effect, INIT_TIMER, Timer};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Map, Name, Packed};

const FIRST_RETRY_MS: u64 = 1_000;
const LAST_RETRY_MS: u64 = 60_000;

/// For each object whose `_init` has failed, how long it last waited to try again.
#[derive(Default)]
pub struct Retries(Map<Name, u64>);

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
        *self.0.entry(id.clone()).and_modify(|ms| *ms = LAST_RETRY_MS.min(*ms * 2)).or_insert(FIRST_RETRY_MS)
    }
}

fn init_timer(due_ms: u64) -> Timer {
    Timer { name: INIT_TIMER, due_ms, every_ms: None, args: Packed::NIL, alarm_lead_ms: 0 }
}

impl Owner {
    pub(super) fn plan_init(&mut self, id: &Name, cx: &Context) {
        self.record(Effect::Timer { id: id.clone(), timer: init_timer(0) }, cx);
        self.queues.park(id);
        let queue = self.queue_of(id).expect("it was just made");
        self.queues.push(queue, Work::Timer { object: id.clone(), name: INIT_TIMER, due_ms: 0 }, cx.link.now);
    }

    /// An event is being parked. If it waits for a later try of `_init`, that try is made now.
    pub(super) fn hurry_init(&mut self, id: &Name, cx: &Context) {
        if self.timer(id, &INIT_TIMER).is_some_and(|timer| timer.due_ms > self.clock_ms) && !self.is_dormant(id) {
            self.set_timer(id, init_timer(self.clock_ms), cx);
        }
    }

    fn creator_of(&self, id: &Name) -> Name {
        self.store.kind_of(self.store.objects.get(id).expect("its `_init` ran")).creator.clone()
    }

    pub(super) fn init_succeeded(&mut self, id: &Name, cx: &Context) {
        self.timers.retries.forget(id);
        self.unpark(id, &self.creator_of(id), cx.link.now);
    }

    pub(super) fn init_failed(&mut self, id: &Name, error: &Error, cx: &mut Context) {
        let (creator, retry_ms) = (self.creator_of(id), self.timers.retries.next_ms(id));
        self.set_timer(id, init_timer(self.due_in(retry_ms)), cx);
        // No one would send a send again, and a fault must not lose it.
        let may_pass =
            matches!(error.code, Code::Timeout | Code::Stale | Code::Overloaded | Code::Refused | Code::Partial);
        let mut sends = Vec::new();
        for work in std::mem::take(self.queues.park(id)) {
            match work {
                Work::Request(Job { caller: Caller::Script { is_send: true, .. }, .. }) if may_pass => sends.push(work),
                Work::Request(job) if matches!(job.op, Op::Event { .. }) => {
                    // The message may repeat private fields.
                    let is_foreign = job.caller.creator().is_some_and(|asker| *asker != creator);
                    let why = if is_foreign { "its creator's log says why" } else { &error.message };
                    let error = error.code.because(format!("the _init of {id} failed: {why}"));
                    self.refuse(job, error, self.store.revision, cx);
                }
                other => self.queues.park(id).push(other),
            }
        }
        // Requests that waited only behind those events go on. Timers and watches park themselves again.
        self.unpark(id, &creator, cx.link.now);
        *self.queues.park(id) = sends;
    }
}
