//! A draft that keeps being outdated claims what it has read before it runs again. That claim lapses by itself.

use super::{LAPSING, key};
use crate::context::Context;
use crate::ledger::{Mode, Part};
use crate::owner::Owner;
use crate::owner::handlers::{Handler, Lived};
use crate::owner::waits::{NO_TICKET, RUN_AGAIN};
use crate::witness::Move;
use lanternfall_model::limits;
use lanternfall_script::Engine;

/// It lasts twice as long as its holder last waited, and this much more.
const MARGIN_MS: u64 = 20;

impl Owner {
    /// Runs an undone turn again, once it has the claim that lapses, if it wants one.
    pub fn run_with_precedence(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> Lived {
        if let Some(mut uses) = handler.draft.as_ref().and_then(|draft| draft.standing.precedence.clone()) {
            uses.add(Part::Precedence, Mode::Changes);
            let callers = self.enclosing(handler);
            let want = handler.want(uses, true, &callers);
            let contest = self.handlers.claims.contests.entry(key(&handler.start)).or_default();
            if contest.is_blocked(handler.id, &want) {
                self.drop_spare_trades(&mut handler.recall, cx);
                return self.wait_in_line(handler, want, engine, cx);
            }
            contest.hold(handler.id | LAPSING, &want.uses);
            contest.leave(handler.id, Some(cx.link.now));
            self.witness(handler, cx, || self.claiming(handler, &want, &callers));
            self.witness(handler, cx, || Move::Leaves);
            let draft = handler.draft.as_mut().expect("just seen");
            let lapses_ms = self.clock_ms + (2 * draft.waited_ms + MARGIN_MS).min(limits::DEFAULT_TIMEOUT_MS.into());
            self.handlers.deadlines.insert((lapses_ms, handler.id, NO_TICKET));
            (draft.standing.precedence, draft.standing.lapsing) = (None, Some((want.uses, lapses_ms)));
        }
        self.run_again(handler, engine, cx)
    }

    /// Ends a handler's claim that lapses, if it has one.
    pub fn let_lapse(&mut self, handler: &mut Handler) {
        if let Some((uses, lapses_ms)) = handler.draft.as_mut().and_then(|draft| draft.standing.lapsing.take()) {
            self.handlers.deadlines.remove(&(lapses_ms, handler.id, NO_TICKET));
            let contest = self.handlers.claims.contests.get_mut(&key(&handler.start)).expect("it holds a claim");
            contest.release(handler.id | LAPSING, &uses);
            // They run now with their votes, or drop them.
            std::mem::take(&mut contest.yielded).into_iter().for_each(|rival| self.wake(rival, RUN_AGAIN));
            self.wake_next(&handler.start);
        }
    }
}
