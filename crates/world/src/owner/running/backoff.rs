//! When a handler that must finish tries a failed turn again.
//!
//! Such a handler has had an effect, and has met something that will pass: a shard with no room (`room`), or an outage
//! while a start waits for it (`stalls`). It keeps its gate and its locks, and tries again ever less often. It may itself be
//! what the cure is waiting for, so after ten minutes it gives up if it keeps anyone waiting.

use crate::backoff::Backoff;
use crate::context::Context;
use crate::ledger::Start;
use crate::owner::Owner;
use crate::owner::memory::shortage::PATIENCE_MS;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::tickets::RUN_AGAIN;
use lanternfall_model::{Error, Name};

/// It grows slowly, since the handler may be keeping its object from others.
const BACKOFF: Backoff = Backoff { first_ms: 80, longest_ms: 10_000, tries_per_doubling: 5 };

/// It lasts until one of the handler's turns stands. A new owner counts anew.
pub struct Tries {
    since_ms: u64,
    failures: u32,
}

/// Whether a fault that may heal could have caused it. A callee that has had an effect cannot be called again.
pub fn is_outage(error: &Error) -> bool {
    error.code.is_transient() && !error.had_effect
}

impl Owner {
    /// Sets the alarm for the next try. The caller says what blocks the handler until then.
    pub(super) fn back_off(&mut self, handler: &mut Handler, cx: &mut Context) {
        let first = || Box::new(Tries { since_ms: self.books.now_ms, failures: 0 });
        let tries = handler.tries.get_or_insert_with(first);
        tries.failures += 1;
        handler.patience_ends_ms = Some(self.books.due_in(BACKOFF.jittered_ms(tries.failures, &mut cx.link.random)));
    }

    /// What an undone turn waits for may have come.
    pub(super) fn cut_pause_short(&mut self, id: u64) {
        let handler = self.running.handlers.by_id.get_mut(&id).filter(|it| it.obstacle() == Some(Obstacle::Room));
        if let Some(handler) = handler.filter(|it| it.patience_ends_ms.is_some()) {
            handler.patience_ends_ms = None;
            self.wake(id, RUN_AGAIN);
        }
    }

    pub(super) fn has_tried_for(&self, handler: &Handler, ms: u64) -> bool {
        handler.tries.as_ref().is_some_and(|tries| self.books.now_ms >= tries.since_ms + ms)
    }

    #[inline]
    pub(super) fn has_patience(&self, handler: &Handler) -> bool {
        !self.has_tried_for(handler, PATIENCE_MS) || !self.holds_others_up(handler)
    }

    pub(super) fn holds_others_up(&self, handler: &Handler) -> bool {
        self.is_wanted(&handler.start, handler.has_gate() || handler.reach_rank().is_some(), &handler.progress.locks)
    }

    /// Whether anyone waits for one of these locks of a handler's object, or for its gate.
    pub(super) fn is_wanted(&self, start: &Start, counts_gate: bool, locks: &[Name]) -> bool {
        // A full shard refuses those who would wait for a lock, but the lock's line still names them.
        let has_line = |name| self.running.handlers.locks.get(&start.lock_key(name)).is_some_and(|it| !it.is_empty());
        (counts_gate && self.running.handlers.gates.has_waiters(start)) || locks.iter().any(has_line)
    }
}
