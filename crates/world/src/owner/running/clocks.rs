//! A call fails only if its target is late. Its clock stops while the delay is this runtime's own.
//!
//! | The call | Its clock runs | And starts anew |
//! |---|---|---|
//! | A read | While it waits for a fetch or a verdict, and not while its handler waits to look | For a count that must finish: when verdicts come, and newer trades are in its way |
//! | A trade | Until it has all its votes | If those lapse before its handler could take them |
//! | A write or call | Until its receipt has come | Whenever its target says that it only waits its turn (`queued_calls`) |
//! | One that knocks or asks first | Until that has been answered (`gate::waiting`) | Likewise |
//!
//! A stopped clock keeps its alarm, so every wait is still looked at in time.

use crate::context::Context;
use crate::ledger::{Awaited, Wait};
use crate::owner::Owner;
use crate::owner::memory::shortage::PATIENCE_MS;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{MS, Micros};
use lanternfall_script::Ticket;

/// A view that has waited this long for its handler says nothing of whether the read's bound can be met.
const LONG_IDLE_MS: u64 = 20;

impl Wait {
    fn start_clock_anew(&mut self, now_ms: u64) {
        (self.due_ms, self.is_timed) = (self.due_ms.max(now_ms + self.time_allowed_ms()), true);
    }

    /// Its handler is about to look. A read gets back the time for which it has had all that it asked for.
    #[inline]
    pub(super) fn give_idle_time_back(&mut self, now: Micros, now_ms: u64) {
        let most_ms = now_ms + self.time_allowed_ms();
        let Awaited::Read { attempt, .. } = &mut self.on else { return };
        let idle_ms = attempt.idle_since().map_or(0, |since| now.saturating_sub(since) / MS);
        self.due_ms = self.due_ms.max(most_ms.min(self.due_ms + idle_ms));
        if idle_ms >= LONG_IDLE_MS {
            attempt.note_long_idle();
        }
    }
}

impl Owner {
    /// A wait is due. If its target has done its part, this gives it more time, and says so.
    pub(super) fn spare_if_answered(&mut self, id: u64, ticket: Ticket) -> bool {
        let wait = self.running.handlers.get_mut(id).wait(ticket).expect("it is due");
        let is_answered = match &wait.on {
            Awaited::Read { attempt, .. } => attempt.idle_since().is_some(),
            Awaited::Trade { number, .. } => self.trades.has_vote(*number),
            _ => false,
        };
        if is_answered {
            wait.start_clock_anew(self.books.now_ms + 1);
            self.wake(id, ticket);
        }
        is_answered
    }

    /// A wait is due. Trades that each take longer than a count's bound can keep it waiting, though every verdict comes in time.
    /// A stranger could go on with such trades, so this has a bound.
    pub(super) fn spare_if_verdicts_come(&mut self, id: u64, ticket: Ticket, now: Micros) -> bool {
        let handler = self.running.handlers.get_mut(id);
        let timeout_ms = handler.wait(ticket).expect("it is due").time_allowed_ms();
        let must_finish = handler.waits_its_turn(timeout_ms);
        let wait = handler.wait(ticket).expect("it is due");
        let Awaited::Read { attempt, .. } = &wait.on else { return false };
        let left_ms = (attempt.arrived_at + timeout_ms * MS).saturating_sub(now) / MS;
        let is_spared = must_finish
            && (attempt.is_held && attempt.arrived_at > attempt.asked)
            && (left_ms > 0 && now < attempt.asked + PATIENCE_MS * MS);
        if is_spared {
            (wait.due_ms, wait.is_timed) = (self.books.due_in(left_ms), true);
        }
        is_spared
    }

    /// A trade's votes are about to lapse. Says whether it should ask again now. If its handler could not take the next votes
    /// either, they would only keep items from others, so it asks when the handler's undone turn runs again.
    pub(super) fn note_unclaimed_votes(&mut self, id: u64, ticket: Ticket, cx: &mut Context) -> bool {
        let Some(handler) = self.running.handlers.by_id.get_mut(&id) else { return true };
        if handler.obstacle().is_some() {
            self.with_handler(id, |owner, handler: &mut Handler| owner.drop_questions(handler, cx));
            return false;
        }
        // A first trade that waits for its handler's reads has its own extension.
        if !(handler.is_paused() && handler.is_reading())
            && let Some(wait) = handler.wait(ticket).filter(|wait| wait.is_timed)
        {
            wait.start_clock_anew(self.books.now_ms);
        }
        true
    }
}
