//! Keeps a send or a timer that is tried again ahead of the later ones that have already begun.
//!
//! `triggers` holds back those that have not. But a handler leaves its lane with its first turn, and can fail with no effect
//! after that: at a lock, in a holding sleep, or because its write or call was refused. A later handler that has only waited
//! meanwhile then *gives way*: it ends, and is tried again behind the failed one.

use crate::context::Context;
use crate::ledger::Trace;
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use crate::owner::schedule::lanes::{LaneId, Source};
use crate::owner::triggers::listens::listen_of;
use crate::owner::triggers::redelivery::{Retry, lane_of_handler, lane_to_follow};
use crate::owner::triggers::timers::is_timer;
use lanternfall_model::deliveries::Kind;
use lanternfall_model::{Code, Error};

impl Handler {
    pub(super) fn is_owed_draft(&self) -> bool {
        !self.precedence.is_over && self.retry.as_deref().is_some_and(Retry::is_owed)
    }
}

impl Turn {
    /// Whether a call's failure may have the handler make that call again. Its key must then not keep the failure.
    pub(in crate::owner) fn may_be_tried_again(&self) -> bool {
        self.may_stall() || (lane_of_handler(&self.start).is_some() && self.progress.trace == Trace::Nothing)
    }

    fn retry_number(&self) -> Option<u64> {
        self.retry.as_deref()?.number()
    }
}

impl Owner {
    /// The lane whose order a send or a timer must keep, on any try.
    fn ordered_lane(&self, handler: &Turn) -> Option<LaneId> {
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
        if handler.has_ended() && self.running.handlers.latest.is_empty() {
            return;
        }
        handler.precedence.latest = self.ordered_lane(handler).map(|lane| (lane, handler.id));
        self.running.handlers.latest.extend(handler.precedence.latest);
    }

    /// A handler has ended in its first turn, so it has passed any earlier one of its lane that still waits.
    #[inline]
    pub(super) fn forget_latest(&mut self, turn: &Turn) {
        if !self.running.handlers.latest.is_empty()
            && let Some(lane) = self.ordered_lane(turn)
        {
            self.running.handlers.latest.remove(&lane);
        }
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

    pub(super) fn is_later_timer(&self, handler: &Handler) -> bool {
        is_timer(&handler.start) && listen_of(&handler.start).is_none() && self.is_behind(handler)
    }

    /// There is no room for an undone turn to wait. A timer that failed now would be tried again before the earlier ones in its
    /// lane. So it waits all the same, and no more of its object's timers begin until it has had its turn.
    #[cold]
    pub(super) fn wait_without_room(
        &mut self,
        handler: &mut Handler,
        error: Error,
        cx: &mut Context,
    ) -> Result<Obstacle, Error> {
        if !self.is_later_timer(handler) {
            return Err(error);
        }
        self.triggers.order.hold(handler.start.event.object.clone());
        handler.precedence.holds_timers = true;
        self.wait_in_lane(handler, cx)
    }

    /// A handler that waits is about to be logged. If it could still fail with no effect, it takes its place among the retries
    /// now, since a later one may fail first. One that sleeps keeps no order.
    #[inline]
    pub(super) fn keep_place_for_retry(&self, handler: &mut Handler) {
        let keeps_order = !handler.progress.had_effect
            && !handler.is_asleep()
            && handler.retry.as_ref().is_none_or(|retry| retry.number().is_none() && !retry.is_by_hand())
            && self.ordered_lane(handler).is_some();
        if keeps_order && !handler.is_kept_for_retry() {
            handler.retry = self.reserve_retry(&handler.start);
        }
    }

    #[inline]
    pub(super) fn must_give_way(&self, handler: &Handler) -> bool {
        if self.books.undelivered.is_empty() || handler.progress.had_effect {
            return false;
        }
        let (id, Some(lane)) = (&handler.start.event.object, lane_to_follow(&handler.start)) else { return false };
        let oldest = match lane.0 {
            Kind::Timer => self.retry_ahead_of_timer(id, &lane.1),
            Kind::Send => self.first_retried(id, &lane).map(|first| first.number),
            _ => None,
        };
        match (oldest, handler.retry_number()) {
            (Some(oldest), Some(own)) => oldest < own,
            (Some(_), None) => lane.0 == Kind::Send && !handler.precedence.is_over,
            (None, _) => false,
        }
    }

    /// Nothing was wrong with its script, so its log gets no line.
    #[cold]
    pub(super) fn give_way_to_retry(&mut self, handler: &mut Handler, cx: &mut Context) {
        // The number under which it was queued may be lower than the failed one's.
        handler.retry.take_if(|retry| retry.number().is_none());
        handler.precedence.gives_way = true;
        self.end(handler, Err(Code::Overloaded.because("it waits for an earlier one that is being tried again")), cx);
    }
}
