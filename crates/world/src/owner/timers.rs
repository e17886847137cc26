//! Timers, on the shard's clock. `_init` is one too, so that it survives a failover like any other.

use super::Owner;
use super::handlers::Handler;
use super::queue::Work;
use crate::context::Context;
use crate::ledger::{Effect, INIT_TIMER, Start, Timer};
use lanternfall_model::{Name, Packed};
use lanternfall_script::Invocation;
use std::collections::BTreeSet;

/// An alarm for each timer that is not yet queued: when, whose and which.
///
/// A busy door puts its timer off at every touch. Its alarm then stays where it is, and is moved only when it rings.
#[derive(Default)]
pub struct Timers(BTreeSet<(u64, Name, Name)>);

impl Timers {
    pub fn next_ms(&self) -> Option<u64> {
        self.0.first().map(|(due_ms, ..)| *due_ms)
    }
}

impl Owner {
    pub(super) fn restore_timers(&mut self) {
        let plans = self.ahead.plans.iter();
        let timers = plans
            .flat_map(|(id, plans)| plans.timers.iter().map(|timer| (timer.due_ms, id.clone(), timer.name.clone())));
        self.timers.0 = timers.collect();
        for (_, id, _) in self.timers.0.iter().filter(|(_, _, name)| *name == INIT_TIMER) {
            self.queues.park(id);
        }
    }

    pub(super) fn timer(&self, id: &Name, name: &Name) -> Option<&Timer> {
        self.ahead.plans.get(id)?.timers.iter().find(|timer| timer.name == *name)
    }

    /// Says whether there is such a timer.
    fn disarm(&mut self, id: &Name, name: &Name) -> bool {
        let due_ms = self.timer(id, name).map(Timer::alarm_ms);
        due_ms.map(|due_ms| self.timers.0.remove(&(due_ms, id.clone(), name.clone()))).is_some()
    }

    pub(super) fn set_timer(&mut self, id: &Name, mut timer: Timer, cx: &Context) {
        match self.timer(id, &timer.name).map(Timer::alarm_ms) {
            Some(alarm_ms) if self.clock_ms < alarm_ms && alarm_ms <= timer.due_ms => {
                timer.alarm_lead_ms = timer.due_ms - alarm_ms;
            }
            _ => {
                self.disarm(id, &timer.name);
                timer.alarm_lead_ms = 0;
                self.timers.0.insert((timer.due_ms, id.clone(), timer.name.clone()));
            }
        }
        self.record(Effect::Timer { id: id.clone(), timer }, cx);
    }

    pub(super) fn cancel_timer(&mut self, id: &Name, name: &Name, cx: &Context) {
        if self.disarm(id, name) {
            self.record(Effect::Cancel { id: id.clone(), name: name.clone() }, cx);
        }
    }

    pub(super) fn drop_timers(&mut self, id: &Name) {
        for timer in self.ahead.plans.get(id).iter().flat_map(|plans| &plans.timers) {
            self.timers.0.remove(&(timer.alarm_ms(), id.clone(), timer.name.clone()));
        }
    }

    /// The object's events wait until its `_init` has ended.
    pub(super) fn plan_init(&mut self, id: &Name, cx: &Context) {
        let timer = Timer { name: INIT_TIMER, due_ms: 0, every_ms: None, args: Packed::NIL, alarm_lead_ms: 0 };
        self.record(Effect::Timer { id: id.clone(), timer }, cx);
        self.queues.park(id);
        let queue = self.queue_of(id).expect("it was just made");
        self.queues.push(queue, Work::Timer { object: id.clone(), name: INIT_TIMER, due_ms: 0 }, cx.link.now);
    }

    pub(super) fn fire_timers(&mut self, cx: &Context) {
        for _ in 0..self.capacities.due_per_step {
            if self.timers.next_ms().is_none_or(|due_ms| due_ms > self.clock_ms) {
                return;
            }
            let (_, object, name) = self.timers.0.pop_first().expect("just seen");
            let mut timers = self.ahead.plans.get_mut(&object).into_iter().flat_map(|plans| &mut plans.timers);
            let timer = timers.find(|timer| timer.name == name).expect("an alarm goes with its timer");
            let due_ms = timer.due_ms;
            timer.alarm_lead_ms = 0;
            if due_ms > self.clock_ms {
                self.timers.0.insert((due_ms, object, name));
                continue;
            }
            let queue = self.queue_of(&object).expect("timers go with their object");
            self.queues.push(queue, Work::Timer { object, name, due_ms }, cx.link.now);
        }
    }

    /// The handler for a timer that was queued, unless it has been replaced or cancelled since.
    pub(super) fn take_timer(&mut self, id: Name, name: Name, due_ms: u64, cx: &mut Context) -> Option<Handler> {
        let timer = self.timer(&id, &name).filter(|timer| timer.due_ms == due_ms)?.clone();
        let (life, kind) = self.ahead.objects.get(&id).map(|object| (object.life, object.kind))?;
        if !self.is_turn_of(kind) {
            return None;
        }
        let is_init = name == INIT_TIMER;
        if !is_init && self.queues.is_parked(&id) {
            self.queues.park(&id).push(Work::Timer { object: id.clone(), name, due_ms });
            return None;
        }
        let Some(script) = self.scripts.kinds[kind as usize].script.clone() else {
            self.need_script(&id.clone(), kind, Work::Timer { object: id, name, due_ms }, cx);
            return None;
        };
        match timer.every_ms {
            // Missed ticks fire once, and the timer keeps its beat.
            Some(every_ms) => {
                let due_ms = due_ms + (self.clock_ms - due_ms + 1).next_multiple_of(every_ms);
                self.set_timer(&id, Timer { due_ms, ..timer.clone() }, cx);
            }
            None => self.cancel_timer(&id, &name, cx),
        }
        if is_init && !script.has_handler("_init") {
            self.unpark(&id, &self.ahead.kinds[kind as usize].creator.clone(), cx.link.now);
            return None;
        }
        let name = if is_init { Name::new_static("_init") } else { name };
        let event = Invocation { object: id, name, args: timer.args, ..Invocation::default() };
        Some(Handler::new(
            Start { event, life, kind, script: script.hash, origin: None, depth: 0, is_init },
            script,
            true,
        ))
    }
}
