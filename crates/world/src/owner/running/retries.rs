//! Keeps a send or a timer that is tried again ahead of the later ones that have already begun.
//!
//! `triggers` holds back those that have not. But a handler leaves its lane with its first turn, and can fail with no effect
//! after that: at a lock, in a holding sleep, or because its write or call was refused. A later handler that has only waited
//! meanwhile then *gives way*: it ends, and is tried again behind the failed one.

use crate::context::Context;
use crate::ledger::Awaited;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::lingering::LOOK_COST;
use crate::owner::schedule::lanes::{LaneId, Source};
use crate::owner::triggers::listens::listen_of;
use crate::owner::triggers::redelivery::{Retry, lane_of_handler};
use crate::owner::triggers::timers::is_timer;
use lanternfall_model::Code;
use lanternfall_model::deliveries::Kind;

impl Handler {
    pub(super) fn is_retried_by_hand(&self) -> bool {
        self.retry.as_deref().is_some_and(Retry::is_by_hand)
    }

    fn is_at_lock(&self) -> bool {
        let waits = || self.progress.waits.iter().map(|wait| &wait.on);
        (!self.progress.locks.is_empty() || waits().any(|on| matches!(on, Awaited::Lock(_))))
            && !waits().any(Awaited::is_sleep)
    }
}

impl Owner {
    /// The lane whose order a send or a timer must keep, on any try.
    fn ordered_lane(&self, handler: &Handler) -> Option<LaneId> {
        let start = &handler.start;
        let source = match &start.event.from {
            Some(from) => handler.is_send().then_some(Source::Object(&from.0)),
            None => (is_timer(start) && listen_of(start).is_none()).then_some(Source::Timers),
        };
        Some(self.schedule.lanes.id(&start.event.object, source?))
    }

    /// A handler's first turn is over, so it has passed any earlier one of its lane that still waits.
    #[inline]
    pub(super) fn note_latest(&mut self, handler: &mut Handler) {
        if handler.has_ended && self.running.handlers.latest.is_empty() {
            return;
        }
        handler.precedence.latest = self.ordered_lane(handler).map(|lane| (lane, handler.id));
        self.running.handlers.latest.extend(handler.precedence.latest);
    }

    /// A handler has ended. Says whether it is known that no later one of its lane has passed it.
    #[inline]
    pub(super) fn end_latest(&mut self, handler: &Handler) -> bool {
        let latest = &mut self.running.handlers.latest;
        let Some((lane, _)) = handler.precedence.latest.filter(|(lane, id)| latest.get(lane) == Some(id)) else {
            return false;
        };
        latest.remove(&lane);
        true
    }

    /// Such a draft waits in its lane, and `release_timers` wakes it.
    #[inline]
    pub(super) fn is_timer_behind_retry(&self, handler: &Handler) -> bool {
        let event = &handler.start.event;
        is_timer(&handler.start)
            && !handler.precedence.is_over
            && !handler.is_kept_for_retry()
            && self.retry_ahead_of_timer(&event.object, &event.name).is_some()
    }

    /// A handler has failed after its first turn, and will be tried again as the delivery of this number.
    #[cold]
    pub(super) fn keep_later_ones_back(&mut self, failed: &Handler, number: u64) {
        let (object, Some(lane)) = (&failed.start.event.object, self.ordered_lane(failed)) else { return };
        self.schedule.queues.charge(LOOK_COST * self.handlers_of(object).count());
        let is_later = |it: &&Handler| it.id > failed.id && it.is_at_lock() && self.ordered_lane(it) == Some(lane);
        for later in Vec::from_iter(self.handlers_of(object).filter(is_later).map(|it| it.id)) {
            self.running.handlers.get_mut(later).precedence.follows_retry = Some(number);
        }
    }

    #[inline]
    pub(super) fn must_give_way(&self, handler: &Handler) -> bool {
        if self.books.undelivered.is_empty() || handler.progress.had_effect || handler.is_retried_by_hand() {
            return false;
        }
        let (id, Some(lane)) = (&handler.start.event.object, lane_of_handler(&handler.start)) else { return false };
        let follows = |number: u64| Some(number) <= handler.precedence.follows_retry;
        let is_in_lane = !handler.precedence.is_over || handler.is_kept_for_retry();
        let own = handler.retry.as_deref().and_then(Retry::number);
        match lane.0 {
            Kind::Timer => self.retry_ahead_of_timer(id, &lane.1).is_some_and(follows),
            Kind::Send if let Some(first) = self.first_retried(id, &lane) => {
                Some(first.number) != own && (is_in_lane || follows(first.number))
            }
            _ => false,
        }
    }

    /// Nothing was wrong with its script, so its log gets no line.
    #[cold]
    pub(super) fn give_way_to_retry(&mut self, handler: &mut Handler, cx: &mut Context) {
        // The number under which it was queued may be lower than the failed one's.
        handler.retry.take_if(|retry| retry.number().is_none());
        self.end(handler, Err(Code::Overloaded.because("it waits for an earlier one that is being tried again")), cx);
    }
}
