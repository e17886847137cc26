//! `_init` and `_upgrade`, which an object must get through before it takes events. Each is a *start*.
//!
//! A start runs from a timer, so that it survives a failover like any other. Until it has succeeded the object stays
//! parked. A failure answers the events that wait and sets the timer again, and the next event brings that try forward.
//!
//! `_init` is planned when the object is made. `_upgrade` is planned by the first event, timer or watch that finds the
//! object's `state_version` below its script's, so a deploy costs nothing for objects that lie idle.

use super::Owner;
use super::queue::{Caller, Job, Work};
use crate::context::Context;
use crate::ledger::{Effect, INIT_TIMER, Timer, UPGRADE_TIMER};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, Map, Name, Packed, Value};
use lanternfall_script::{Invocation, Script};

const FIRST_RETRY_MS: u64 = 1_000;
const LAST_RETRY_MS: u64 = 60_000;

/// For each object whose start has failed, how long it last waited to try again.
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

const INIT: Name = Name::new_static("_init");
const UPGRADE: Name = Name::new_static("_upgrade");

fn timer(name: Name, due_ms: u64) -> Timer {
    Timer { name, due_ms, every_ms: None, args: Packed::NIL, alarm_lead_ms: 0 }
}

impl Owner {
    fn plan_start(&mut self, id: &Name, name: Name, cx: &Context) {
        self.record(Effect::Timer { id: id.clone(), timer: timer(name.clone(), 0) }, cx);
        self.queues.park(id);
        let queue = self.queue_of(id).expect("the caller found it");
        self.queues.push(queue, Work::Timer { object: id.clone(), name, due_ms: 0 }, cx.link.now);
    }

    pub(super) fn plan_init(&mut self, id: &Name, cx: &Context) {
        self.plan_start(id, INIT_TIMER, cx);
    }

    /// A rollback leaves an object ahead of its script. It keeps its version, so that no upgrade runs twice.
    #[inline]
    pub(super) fn is_behind_script(&self, id: &Name, kind: u32) -> bool {
        let wanted = self.scripts.kinds[kind as usize].state_version;
        wanted > 1 && self.store.state_version_of(id) < wanted
    }

    /// Parks the object. One that is parked already is looked at again when its work goes on.
    pub(super) fn plan_upgrade(&mut self, id: &Name, cx: &Context) {
        if !self.queues.is_parked(id) {
            self.plan_start(id, UPGRADE_TIMER, cx);
        }
    }

    pub(super) fn set_state_version(&mut self, id: &Name, version: u32, cx: &Context) {
        if self.store.state_version_of(id) != version {
            self.record(Effect::StateVersion { id: id.clone(), version }, cx);
        }
    }

    pub(super) fn start_timer(&self, id: &Name) -> Option<&Timer> {
        self.timer(id, &INIT_TIMER).or_else(|| self.timer(id, &UPGRADE_TIMER))
    }

    /// An event is being parked. If it waits for a later try of a start, that try is made now.
    pub(super) fn hurry_start(&mut self, id: &Name, cx: &Context) {
        if let Some(later) = self.start_timer(id).filter(|timer| timer.due_ms > self.clock_ms && !self.is_dormant(id)) {
            self.set_timer(id, timer(later.name.clone(), self.clock_ms), cx);
        }
    }

    /// A start's timer has fired. Returns the handler to run and its arguments, unless the script needs none.
    pub(super) fn begin_start(
        &mut self,
        id: &Name,
        timer: &Name,
        script: &Script,
        cx: &Context,
    ) -> Option<(Name, Packed)> {
        let (from, to) = (self.store.state_version_of(id), script.state_version());
        if *timer == INIT_TIMER {
            // The state will have the shape that this `_init` gives it.
            self.set_state_version(id, to, cx);
            if script.has_handler(&INIT) {
                return Some((INIT, Packed::NIL));
            }
        } else if from < to && script.has_handler(&UPGRADE) {
            return Some((
                UPGRADE,
                Packed::map([("from", Packed::number(from.into())), ("to", Packed::number(to.into()))]),
            ));
        } else {
            self.set_state_version(id, from.max(to), cx);
        }
        self.start_succeeded(id, cx);
        None
    }

    /// This is in the same log entry as the handler's last turn.
    pub(super) fn end_start(&mut self, event: &Invocation, error: Option<&Error>, cx: &mut Context) {
        let id = &event.object;
        if let Some(error) = error {
            return self.start_failed(id, if event.name == UPGRADE { UPGRADE_TIMER } else { INIT_TIMER }, error, cx);
        }
        if let Value::Number(to) = Value::read(event.args.field(b"to")) {
            self.set_state_version(id, to as u32, cx);
        }
        self.start_succeeded(id, cx);
    }

    fn creator_of(&self, id: &Name) -> Name {
        self.store.kind_of(self.store.objects.get(id).expect("it was starting")).creator.clone()
    }

    fn start_succeeded(&mut self, id: &Name, cx: &Context) {
        self.timers.retries.forget(id);
        self.unpark(id, &self.creator_of(id), cx.link.now);
    }

    pub(super) fn start_failed(&mut self, id: &Name, name: Name, error: &Error, cx: &mut Context) {
        let (creator, retry_ms) = (self.creator_of(id), self.timers.retries.next_ms(id));
        let handler = if name == INIT_TIMER { INIT } else { UPGRADE };
        self.set_timer(id, timer(name, self.due_in(retry_ms)), cx);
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
                    let error = error.code.because(format!("the {handler} of {id} failed: {why}"));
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
