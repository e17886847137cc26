//! A *reader* has only read and posted one letter. If that letter is refused, no one has seen anything of the handler, so it
//! starts again and hears no error.

use crate::context::Context;
use crate::ledger::{Awaited, Receipt, Role, Trace, Wait};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_script::Engine;

/// What the callees of releases up to 7cc21189 said to a caller that had to start again.
const OLD_REFUSALS: [&str; 2] = ["this handler may call back", "this handler never calls back"];

impl Handler {
    #[inline]
    pub fn may_start_again(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| claim.is_reader)
    }

    /// Whether it is a reader whose letter has been refused.
    #[inline]
    pub fn must_start_again(&self) -> bool {
        let (Some(claim), [Wait { on: Awaited::Turn(Err(error)), receipt, letter: Some(_), .. }]) =
            (&self.progress.claim, &self.progress.waits[..])
        else {
            return false;
        };
        match claim.role {
            Role::Inherited => OLD_REFUSALS.contains(&&*error.message),
            _ => claim.is_reader && *receipt == Some(Receipt::Unmade),
        }
    }
}

impl Owner {
    #[cold]
    pub(in crate::owner) fn start_again(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) {
        let place = handler.place();
        self.wind_back(handler, cx);
        (handler.first_id, handler.needs) = (Some(place), self.books.revision);
        (handler.progress.had_effect, handler.progress.trace) = (false, Trace::Nothing);
        if self.is_given_up(handler) { self.drop_given_up(handler, cx) } else { self.run_again(handler, engine, cx) }
    }
}
