//! Makes the handler of a timer, a watch, a sensor or a retry whose turn has come.
//!
//! `triggers` says whether the work still applies, and gives its event. In between, `cast` finds the code that is to run it.

use crate::context::Context;
use crate::ledger::{Lane, Object, Progress, Start, is_start_timer};
use crate::owner::Owner;
use crate::owner::running::turn::Turn;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::{Caller, Job};
use lanternfall_model::Name;
use lanternfall_model::serial::{Serial, Source};
use lanternfall_script::{Invocation, Script};
use std::sync::Arc;

/// An object's life and kind, and the code that serves it now.
struct Cast {
    life: u32,
    kind: u32,
    script: Arc<Script>,
}

impl Owner {
    pub(super) fn fire(&mut self, work: Work, cx: &mut Context) -> Option<Turn> {
        match work {
            Work::Request(_) => unreachable!("a request is no trigger"),
            Work::Timer { object, .. } | Work::Watch { object, .. } if self.books.is_closing(&object) => None,
            Work::Sweep { region } => self.fire_sensor(region, cx),
            Work::Timer { ref object, .. } | Work::Watch { ref object, .. } | Work::Retry { ref object, .. }
                if self.schedule.queues.seals.has(object) =>
            {
                self.schedule.queues.park(Line::Seal(object.clone())).push(work);
                None
            }
            work if self.schedule.queues.is_serving_banned() && !self.is_start_for_own_call(&work) => {
                if let Work::Timer { object, name, .. } = &work
                    && is_start_timer(name)
                {
                    self.schedule.queues.recall_parked(object);
                }
                self.schedule.queues.pause(work);
                None
            }
            Work::Timer { object, name, due_ms } => self.fire_timer(object, name, due_ms, cx),
            Work::Watch { object, target } => self.fire_watch(object, target, cx),
            Work::Retry { object, lane } => self.fire_retry(object, lane, cx),
        }
    }

    /// Whether a handler of its object's own creator waits for this request. No ban stops that.
    pub(super) fn is_own_call(&self, job: &Job) -> bool {
        matches!(&job.caller, Caller::Script { sender, .. }
            if sender.depth > 0 && sender.creator == self.books.creator_of(&job.object))
    }

    fn is_start_for_own_call(&self, work: &Work) -> bool {
        let Work::Timer { object, name, .. } = work else { return false };
        let is_own_call =
            |parked: &Work| matches!(parked, Work::Request(job) if job.is_event() && self.is_own_call(job));
        is_start_timer(name)
            && self.books.start_timer(object).is_some()
            && self.schedule.queues.parked(object).iter().any(is_own_call)
    }

    /// An event is about to be parked until its object's start has ended.
    pub(super) fn call_for_start(&mut self, job: &Job, cx: &Context) {
        let id = &job.object;
        self.hurry_start(id, cx);
        if job.sender().is_none() || job.is_send() || self.books.is_dormant(id) {
            return;
        }
        self.trace_start_soon(id);
        // A ban may have paused the start before this call came.
        if let Some(timer) =
            self.books.start_timer(id).filter(|_| self.schedule.queues.is_serving_banned() && self.is_own_call(job))
        {
            let work = Work::Timer { object: id.clone(), name: timer.name.clone(), due_ms: timer.due_ms };
            let queue = self.queue_of(id).expect("timers go with their object");
            self.schedule.queues.push(queue, work, cx.link.now);
        }
    }

    /// Parks the work instead, if the object is closed or has no code. A start runs at a closed object, on the newest code.
    fn cast(&mut self, id: &Name, is_start: bool, work: impl FnOnce() -> Work, cx: &mut Context) -> Option<Cast> {
        let &Object { life, kind, .. } = self.books.objects.get(id).filter(|object| self.is_turn_of(object.kind))?;
        let earlier = if is_start { None } else { self.earlier_code(id, kind, 0, cx) };
        match earlier.or_else(|| self.loaded_code(kind, cx)) {
            _ if !is_start && self.schedule.queues.is_parked(id) => self.schedule.queues.park(id).push(work()),
            None => self.need_script(id, kind, work(), cx),
            Some(script) => return Some(Cast { life, kind, script }),
        }
        None
    }

    fn triggered(&mut self, event: Invocation, Cast { life, kind, script }: Cast, is_init: bool) -> Turn {
        let start = Start { event, life, kind, script: script.hash, origin: None, depth: 0, is_init };
        self.timer_began(&start);
        Turn { is_detached: true, ..Turn::new(start, script, Progress::default()) }
    }

    /// It may have been replaced or cancelled since it was queued.
    fn fire_timer(&mut self, id: Name, name: Name, due_ms: u64, cx: &mut Context) -> Option<Turn> {
        let timer = self.books.timer(&id, &name).filter(|timer| timer.due_ms == due_ms)?.clone();
        let is_start = is_start_timer(&name);
        if !is_start && (self.triggers.order.is_held(&id) || self.retry_ahead_of_timer(&id, &name).is_some()) {
            self.triggers.order.hold(id);
            return None;
        }
        let cast = self.cast(&id, is_start, || Work::Timer { object: id.clone(), name, due_ms }, cx)?;
        let runs = self.take_timer(&id, (cast.life, cast.kind), &timer, cx);
        if !runs {
            return None;
        }
        let serial = (!is_start).then(|| timer.serial_at(&id));
        let (name, args) =
            if is_start { self.begin_start(&id, &timer, &cast.script, cx)? } else { (timer.name, timer.args) };
        let setbacks = self.triggers.timers.take_setbacks(&id, &name);
        let mut handler =
            self.triggered(Invocation { object: id, name, args, ..Invocation::default() }, cast, is_start);
        (handler.recall.setbacks, handler.progress.serial) = (setbacks, serial);
        Some(handler)
    }

    fn fire_watch(&mut self, id: Name, target: Name, cx: &mut Context) -> Option<Turn> {
        let found = self.find_watcher(&id, &target)?;
        let cast = self.cast(&id, false, || Work::Watch { object: id.clone(), target: target.clone() }, cx)?;
        let event = self.take_watch((id, target), found, (cast.life, cast.kind), &cast.script, cx)?;
        let mut handler = self.triggered(event, cast, false);
        // A new owner would run the watch again by itself.
        handler.is_detached = false;
        Some(handler)
    }

    fn fire_sensor(&mut self, region: Name, cx: &mut Context) -> Option<Turn> {
        let change = self.sweep_sensors(region, cx)?;
        let id = &change.sensor.0;
        let &Object { life, kind, .. } = self.books.objects.get(id).expect("sensors go with their object");
        let earlier = if change.has_report() { self.earlier_code(id, kind, 0, cx) } else { None };
        let script = earlier.or_else(|| self.loaded_code(kind, cx));
        let may_start = script.is_some() && !self.schedule.queues.seals.has(id);
        let event = self.report_change(change, kind, may_start, cx)?;
        Some(self.triggered(event, Cast { life, kind, script: script.expect("it has code") }, false))
    }

    fn fire_retry(&mut self, id: Name, lane: Lane, cx: &mut Context) -> Option<Turn> {
        let delivery = self.due_retry(&id, &lane)?;
        let cast = self.cast(&id, false, || Work::Retry { object: id.clone(), lane }, cx)?;
        let serial = delivery.serial.unwrap_or_else(|| Serial::of(&id, Source::Delivery(delivery.number)));
        let (event, retry) = self.take_retry(&id, cast.life, delivery, cx)?;
        let mut handler = self.triggered(event, cast, false);
        (handler.retry, handler.progress.serial) = (Some(retry), Some(serial));
        Some(handler)
    }
}
