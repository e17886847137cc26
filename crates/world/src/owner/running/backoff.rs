//! When a handler that must finish tries a failed turn again.
//!
//! Such a handler has had an effect, and has met something that will pass: a shard with no room (`room`), or an outage
//! while a start waits for it (`stalls`). It keeps its gate and its locks, and tries again ever less often. It may itself be
//! what the cure is waiting for, so after ten minutes it gives up if it keeps anyone waiting.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::waits::RUN_AGAIN;
use lanternfall_model::Error;

const SHORTEST_MS: u64 = 100;
const LONGEST_MS: u64 = 10_000;
const PATIENCE_MS: u64 = 600_000;

/// It lasts until one of the handler's turns stands. A new owner counts anew.
pub struct Backoff {
    since_ms: u64,
    /// There is none while the handler is having its next try.
    until_ms: Option<u64>,
}

/// Whether a fault that may heal could have caused it. A callee that has had an effect cannot be called again.
pub fn is_outage(error: &Error) -> bool {
    error.code.is_transient() && !error.had_effect
}

impl Handler {
    pub fn is_backing_off(&self) -> bool {
        self.backoff.as_ref().is_some_and(|backoff| backoff.until_ms.is_some())
    }

    /// Ends the pause if its time has come, and says whether it has.
    pub fn end_pause_if_due(&mut self, now_ms: u64) -> bool {
        let until_ms = self.backoff.as_mut().and_then(|backoff| backoff.until_ms.take_if(|ms| *ms <= now_ms));
        until_ms.is_some()
    }
}

impl Owner {
    /// Has the handler woken within a quarter of the time that it has been trying.
    pub(in crate::owner) fn back_off(&mut self, handler: &mut Handler, cx: &mut Context) {
        let since_ms = handler.backoff.as_ref().map_or(self.books.now_ms, |backoff| backoff.since_ms);
        let gap_ms = ((self.books.now_ms - since_ms) / 4).clamp(SHORTEST_MS, LONGEST_MS);
        // A crowd that came back together would find room for only a few each time.
        let until_ms = self.books.due_in(cx.link.random.u64(gap_ms / 2..=gap_ms));
        self.running.handlers.deadlines.insert((until_ms, handler.id, RUN_AGAIN));
        handler.backoff = Some(Box::new(Backoff { since_ms, until_ms: Some(until_ms) }));
    }

    #[inline]
    pub(in crate::owner) fn has_patience(&self, handler: &Handler) -> bool {
        handler.backoff.as_ref().is_none_or(|backoff| self.books.now_ms < backoff.since_ms + PATIENCE_MS)
            || !self.holds_others_up(handler)
    }

    fn holds_others_up(&self, handler: &Handler) -> bool {
        // A full shard refuses those who would wait for a lock, but the lock's line still names them.
        let is_wanted =
            |name| self.running.handlers.locks.get(&handler.start.lock_key(name)).is_some_and(|it| !it.is_empty());
        (handler.has_gate() && self.running.handlers.gates.has_waiters(&handler.start))
            || handler.progress.locks.iter().any(is_wanted)
    }
}
