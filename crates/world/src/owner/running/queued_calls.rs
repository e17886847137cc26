//! Puts off the timeout of a write or call that is only waiting its turn, if that timeout could leave work half done.
//!
//! `front::queued` says how this shard hears of that. Only the handler's stack shows whether a `pcall` would catch the error,
//! so the alarm just wakes the handler, and the decision comes before its turn.

use crate::context::Context;
use crate::ledger::{Awaited, Trace, Wait};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::waits::NO_RECEIPT;
use lanternfall_model::Code;
use lanternfall_script::Ticket;

/// A script that allows a call no more than this would rather have the error than wait.
const HASTY_TIMEOUT_MS: u64 = 1_000;

impl Owner {
    /// When the call's time is up, counted from the last word that it was in a line, unless that has passed.
    pub(super) fn later_deadline(&self, handler: &Handler, ticket: Ticket, cx: &Context) -> Option<u64> {
        let wait = handler.progress.waits.iter().find(|wait| wait.ticket == ticket)?;
        let &Wait { on: Awaited::Receipt, letter: Some(letter), timeout_ms, .. } = wait else { return None };
        // A callee's caller may have had an effect. A start has rules of its own.
        let must_finish = (handler.progress.trace == Trace::Stands || handler.start.depth > 0) && !handler.may_stall();
        let due_ms = self.last_queued_ms(letter, &cx.link)? + timeout_ms;
        (must_finish && timeout_ms > HASTY_TIMEOUT_MS && due_ms > self.books.now_ms).then_some(due_ms)
    }

    /// If the handler has been woken by such an alarm, its call gets more time, or else its error.
    #[inline]
    pub(super) fn review_queued_call(
        &mut self,
        handler: &mut Handler,
        ticket: Ticket,
        is_caught: impl FnOnce() -> bool,
        cx: &mut Context,
    ) {
        let Some(&mut Wait { on: Awaited::Receipt, is_timed: false, .. }) = handler.wait(ticket) else { return };
        let due_ms = self.later_deadline(handler, ticket, cx).filter(|_| !is_caught());
        let wait = handler.wait(ticket).expect("just seen");
        if let Some(due_ms) = due_ms {
            (wait.due_ms, wait.is_timed) = (due_ms, true);
        } else {
            cx.link.counters.wait_timeouts += 1;
            wait.on = Awaited::Turn(Err(Code::Timeout.because(NO_RECEIPT)));
        }
    }
}
