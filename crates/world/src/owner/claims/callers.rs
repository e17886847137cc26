//! A call carries the claims of the handlers that wait for it, and ignores them. What it uses of their object joins them.

use super::{LOOK_COST, key};
use crate::context::Context;
use crate::ledger::{Awaited, Claim, Start, Uses};
use crate::owner::Owner;
use crate::owner::handlers::{Handler, Handlers};
use crate::owner::waits::RUN_AGAIN;
use lanternfall_model::Items;
use lanternfall_model::backup::Callers;
use std::sync::Arc;

impl Handler {
    /// What this call of its carries.
    pub fn callers_of(&self, call: u32, timeout_ms: u32) -> Option<Arc<Callers>> {
        let own = self.progress.claim.as_ref().map(|claim| (claim.token, call));
        let above = self.progress.callers.iter().flat_map(|callers| &callers.claims).copied();
        let claims: Vec<_> = above.chain(own).collect();
        (!claims.is_empty()).then(|| Arc::new(Callers { claims, timeout_ms }))
    }
}

impl Owner {
    /// The handler of the same object whose claim has this token.
    fn holder(&self, token: u64, start: &Start) -> Option<&Handler> {
        let holder = self.handlers.by_id.get(self.handlers.claims.holders.get(&token)?)?;
        (key(&holder.start) == key(start)).then_some(holder)
    }

    fn awaits(&self, caller: &Handler, call: u32) -> bool {
        let mut open = caller.progress.waits.iter().filter(|wait| matches!(wait.on, Awaited::Receipt));
        // A backup gives a key to a letter that had none, so the ticket counts either way.
        open.any(|wait| {
            let letter = wait.letter.and_then(|letter| self.store.outbox.get(&letter));
            wait.ticket == call
                || letter.is_some_and(|it| Callers::call(wait.ticket, &it.to, it.key.as_deref()) == call)
        })
    }

    /// The handlers of its own object that it runs inside. A caller that has stopped waiting is none, unless this
    /// handler has a claim by then: the caller must then wait for it to finish, and not the other way round.
    pub(super) fn enclosing(&self, handler: &Handler) -> Vec<u64> {
        let encloses = |(token, call): &(u64, u32)| {
            let caller = self.holder(*token, &handler.start)?;
            (handler.progress.claim.is_some() || self.awaits(caller, *call)).then_some(caller.id)
        };
        handler.progress.callers.iter().flat_map(|callers| &callers.claims).filter_map(encloses).collect()
    }

    /// A turn has counted as a rival's of the callers that had stopped waiting, so later ones must too.
    pub(super) fn forget_other_callers(&self, handler: &mut Handler, enclosing: &[u64]) {
        let Some(callers) = &mut handler.progress.callers else { return };
        let stays = |token| self.holder(token, &handler.start).is_none_or(|caller| enclosing.contains(&caller.id));
        Arc::make_mut(callers).claims.retain(|(token, _)| stays(*token));
    }

    /// A handler tries a call again. Calls back that came since it gave up on the last try need not wait for it.
    pub fn await_again(&mut self, caller: &Handler, call: u32) {
        let Some(claim) = &caller.progress.claim else { return };
        let Handlers { claims, by_id, .. } = &mut self.handlers;
        let is_inside = |waiter: u64| {
            let callers = by_id.get(&waiter).and_then(|waiter| waiter.progress.callers.as_ref());
            callers.is_some_and(|callers| callers.claims.contains(&(claim.token, call)))
        };
        let contest = claims.contests.get_mut(&key(&caller.start)).expect("it holds a claim");
        self.queues.charge(LOOK_COST * contest.befriend(caller.id, is_inside));
        self.wake_next(&caller.start);
    }

    /// A call back runs inside its caller, so what it has used or gained stays claimed for as long as the caller's own.
    pub(super) fn bequeath(&mut self, caller: u64, used: &Uses, gained: &Items, cx: &Context) {
        let handler = self.handlers.by_id.get_mut(&caller).expect("it waits");
        let mut claim = Claim::clone(handler.progress.claim.as_ref().expect("it holds a claim"));
        if !used.0.is_subset(&claim.uses.0) || !gained.is_empty() {
            claim.uses.join(used);
            claim.gained.add(gained);
            let claim = Some(Arc::new(claim));
            self.handlers.claims.replace(handler, claim.clone());
            // If its own turn waits meanwhile, this may have closed a circle.
            let is_waiting = handler.is_waiting();
            self.log_claim(caller, claim, cx);
            if is_waiting {
                self.wake(caller, RUN_AGAIN);
            }
        }
    }
}
