//! Lets a turn that keeps being outdated finish.
//!
//! One turn of an object at a time has the right of way. A rival that would outdate it, and has had no effect, is undone
//! and runs again afterwards. The right lapses, so that a holder that waits for a paused server cannot stop its rivals.

use super::Owner;
use super::handlers::{Frame, Handler, Lived};
use super::turn::Actions;
use super::waits::{NO_TICKET, RUN_AGAIN};
use crate::context::Context;
use lanternfall_model::{Map, Name, Packed, limits};
use lanternfall_script::Engine;
use std::collections::VecDeque;

/// The right lasts twice as long as its holder last waited, and this much more.
const MARGIN_MS: u64 = 20;

#[derive(Default)]
struct Way {
    holder: u64,
    lapses_ms: u64,
    yielded: Vec<u64>,
    next: VecDeque<u64>,
}

#[derive(Default)]
pub struct Ways(Map<Name, Way>);

fn span_ms(handler: &Handler) -> u64 {
    let waited_ms = handler.draft.as_ref().map_or(0, |draft| draft.waited_ms);
    (2 * waited_ms + MARGIN_MS).min(limits::DEFAULT_TIMEOUT_MS.into())
}

impl Owner {
    /// Takes the right of way, or joins the line for it.
    pub(super) fn claim_way(&mut self, handler: &mut Handler) -> bool {
        let object = &handler.start.event.object;
        if let Some(way) = self.handlers.ways.0.get_mut(object) {
            way.next.push_back(handler.id);
            handler.draft.get_or_insert_default().asked_ms.get_or_insert(self.clock_ms);
            return false;
        }
        self.grant_way(object, handler.id, span_ms(handler));
        true
    }

    fn grant_way(&mut self, object: &Name, holder: u64, span_ms: u64) {
        let way = self.handlers.ways.0.entry(object.clone()).or_default();
        (way.holder, way.lapses_ms) = (holder, self.clock_ms + span_ms);
        self.handlers.deadlines.insert((way.lapses_ms, holder, NO_TICKET));
    }

    /// If this handler has the right of way, lets those that yielded run, and then the next in line.
    #[inline]
    pub(super) fn give_way(&mut self, object: &Name, id: u64) {
        if self.handlers.ways.0.is_empty() {
            return;
        }
        let Some(way) = self.handlers.ways.0.get_mut(object).filter(|way| way.holder == id) else { return };
        self.handlers.deadlines.remove(&(way.lapses_ms, id, NO_TICKET));
        let next = std::iter::from_fn(|| way.next.pop_front()).find(|next| self.handlers.by_id.contains_key(next));
        let yielded = std::mem::take(&mut way.yielded);
        yielded.into_iter().chain(next).for_each(|waiter| self.wake(waiter, RUN_AGAIN));
        match next {
            Some(next) => self.grant_way(object, next, span_ms(&self.handlers.by_id[&next])),
            None => _ = self.handlers.ways.0.remove(object),
        }
    }

    /// Whether rivals have yielded to this handler.
    pub(super) fn holds_up_rivals(&self, handler: &Handler) -> bool {
        let way = self.handlers.ways.0.get(&handler.start.event.object);
        way.is_some_and(|way| way.holder == handler.id && !way.yielded.is_empty())
    }

    /// Whether a turn that has ended with this patch must be undone for the holder's sake.
    #[inline]
    pub(super) fn must_yield(&self, handler: &Handler, actions: &Actions, patch: &Packed) -> bool {
        let has_changes = || patch.has_fields() || actions.set_keys().next().is_some();
        if self.handlers.ways.0.is_empty() || !has_changes() || handler.progress.had_effect {
            return false;
        }
        let way = self.handlers.ways.0.get(&handler.start.event.object);
        let holder = way.and_then(|way| self.handlers.by_id.get(&way.holder));
        let Some(Frame::Suspended(frame)) = holder.map(|holder| &holder.frame) else { return false };
        (handler.notes.is_empty() || handler.recall.opening.is_some())
            && self.may_suspend(handler).is_ok()
            && (frame.is_outdated(&actions.state.patched(patch), u64::MAX) || actions.may_outdate(frame.store_reads()))
    }

    /// The turn has been set aside.
    pub(super) fn yield_way(&mut self, handler: &mut Handler, cx: &Context) -> Lived {
        let way = self.handlers.ways.0.get_mut(&handler.start.event.object).expect("it yields to a holder");
        way.yielded.push(handler.id);
        // One that has already waited with no changes in hand has no place to keep.
        if handler.draft.is_none() && handler.notes.is_empty() {
            self.keep_place(handler);
        }
        self.log_start(handler, cx);
        self.handlers.firings.begin(handler);
        (true, 0)
    }

    /// Runs a turn that has yielded, or has waited for the right of way.
    pub(super) fn take_way(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> Lived {
        let asked_ms = handler.draft.as_ref().and_then(|draft| draft.asked_ms);
        if asked_ms.is_some_and(|asked_ms| self.clock_ms > asked_ms + limits::LOCK_WAIT_MS) {
            self.give_up(handler, cx);
            return (false, 0);
        }
        self.run_again(handler, engine, cx)
    }
}
