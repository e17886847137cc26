//! Keeps an object's later timers behind one that is being tried again, so that timers take effect as they fell due.
//!
//! A timer that is *held* stays in the ledger, due, and has no alarm. The retry is in the ledger too, so a new owner holds the
//! same timers. Several retries go by their numbers.

use crate::context::Context;
use crate::ledger::{Timer, lane_of};
use crate::owner::Owner;
use crate::owner::schedule::lanes::Source;
use crate::owner::schedule::queue::Work;
use crate::tickets::RUN_AGAIN;
use lanternfall_model::deliveries::{Delivery, Kind, Stage};
use lanternfall_model::messages::topic_of_run;
use lanternfall_model::{Name, Set, limits};
use std::collections::BTreeSet;

/// A timer that has kept failing for this long is listed, if another waits for it.
const PATIENCE_MS: u64 = 600_000;
/// A timer that repeats at least this often holds no other. Its retry does only what its next tick is about to do.
const BRIEF_PERIOD_MS: u64 = 60_000;
/// Of looking at one timer or retry, in the engine's units.
const LOOK_COST: usize = 20;

#[derive(Default)]
pub struct Order {
    /// The objects that have held timers.
    held: Set<Name>,
    /// Those at which a timer's retry has ended.
    stirred: BTreeSet<Name>,
}

impl Order {
    #[inline]
    pub fn is_held(&self, id: &Name) -> bool {
        !self.held.is_empty() && self.held.contains(id)
    }

    pub fn hold(&mut self, id: Name) {
        self.held.insert(id);
    }

    pub fn forget(&mut self, id: &Name) {
        self.held.remove(id);
    }

    pub fn stir(&mut self, id: &Name) {
        self.stirred.insert(id.clone());
    }

    pub fn is_stirred(&self) -> bool {
        !self.stirred.is_empty()
    }
}

impl Owner {
    pub(super) fn retries_of_timers(&self, id: &Name) -> impl Iterator<Item = &Delivery> {
        let waiting = self.books.undelivered_of(id).into_iter().flat_map(|kept| kept.waiting_timers());
        waiting.filter(|it| it.stage == Stage::Retrying)
    }

    fn holds_timers(&self, id: &Name, retry: &Delivery) -> bool {
        let period_ms = || self.books.timer(id, &retry.source).and_then(|timer| timer.every_ms);
        retry.kind == Kind::Timer && period_ms().is_none_or(|ms| ms > BRIEF_PERIOD_MS)
    }

    /// The number of the oldest retry for which a run of this timer must wait. A listen's runs keep no order with timers.
    #[inline]
    pub(in crate::owner) fn retry_ahead_of_timer(&self, id: &Name, name: &Name) -> Option<u64> {
        let holders = self.retries_of_timers(id).filter(|it| self.holds_timers(id, it));
        holders.map(|it| it.number).min().filter(|_| topic_of_run(name).is_none())
    }

    /// Whether this is a timer's retry that must wait for an older one. `release_timers` then queues it.
    pub(super) fn is_behind_timer(&self, id: &Name, retry: &Delivery) -> bool {
        (retry.kind, retry.stage) == (Kind::Timer, Stage::Retrying)
            && self.retry_ahead_of_timer(id, &retry.source).is_some_and(|oldest| oldest < retry.number)
    }

    fn due_timers(&self, id: &Name) -> impl Iterator<Item = &Timer> {
        let timers = self.books.plans.get(id).into_iter().flat_map(|plans| plans.timers.iter());
        timers.filter(|timer| timer.due_ms <= self.books.timer_ms())
    }

    /// The oldest handler of the object's timers whose first turn has not stood.
    fn first_draft_of_timers(&self, id: &Name) -> Option<u64> {
        self.schedule.lanes.drafts.get(&self.schedule.lanes.id(id, Source::Timers)).map(|drafts| drafts.first)
    }

    /// No retry is ahead of them any more, or their object is going. Each wakes the next.
    pub(super) fn wake_drafts_of_timers(&mut self, id: &Name) {
        if let Some((first, queue)) = self.first_draft_of_timers(id).zip(self.queue_of(id)) {
            self.schedule.queues.push_resume(queue, first, RUN_AGAIN);
        }
    }

    /// For a delivery whose try has just failed, and which is out of the ledger.
    pub(super) fn has_held_timers_too_long(&self, id: &Name, retry: &Delivery) -> bool {
        retry.gives_up_ms + PATIENCE_MS <= self.books.now_ms + limits::RETRY_SPAN_MS
            && self.holds_timers(id, retry)
            && (self.due_timers(id).any(|timer| timer.name != retry.source)
                || self.first_draft_of_timers(id).is_some()
                || self.retries_of_timers(id).any(|other| other.number > retry.number))
    }

    /// Lets go on what has waited for the retries that have ended.
    pub(in crate::owner) fn release_timers(&mut self, cx: &Context) {
        for id in std::mem::take(&mut self.triggers.order.stirred) {
            let Some(queue) = self.queue_of(&id) else { continue };
            self.schedule.queues.charge(LOOK_COST * self.retries_of_timers(&id).count());
            let oldest = self.retries_of_timers(&id).filter(|it| self.holds_timers(&id, it)).map(|it| it.number).min();
            let free = self.retries_of_timers(&id).filter(|it| oldest.is_none_or(|oldest| it.number <= oldest));
            let idle = free.map(lane_of).filter(|lane| self.triggers.redelivery.is_idle(&id, lane));
            for lane in Vec::from_iter(idle) {
                self.run_lane_soon(&id, lane, cx);
            }
            if oldest.is_some() {
                continue;
            }
            self.wake_drafts_of_timers(&id);
            if self.triggers.order.is_held(&id) {
                self.triggers.order.forget(&id);
                let mut due = Vec::from_iter(self.due_timers(&id));
                due.sort_unstable_by_key(|timer| (timer.due_ms, timer.rank));
                let work = |it: &Timer| Work::Timer { object: id.clone(), name: it.name.clone(), due_ms: it.due_ms };
                let works = due.into_iter().map(work).collect();
                self.schedule.queues.put_back(queue, works, cx.link.now);
            }
        }
    }
}
