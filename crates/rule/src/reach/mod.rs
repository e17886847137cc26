//! The rule of reaches: a handler that waits reserves only what it or its callees can still use, and handlers that clash go
//! in the order of their ranks. `journal/reaches.md` states the rule, and numbers the clauses that the comments here cite.
//!
//! A [`Scenario`] is a few tiny programs on four objects, which all follow the rule. [`judge`] tries every interleaving, with
//! the timeouts, failovers and deploys that the scenario allows, and requires three things:
//!
//! - For each object, some serial order of its whole handlers agrees with every two uses that clash, wherever those uses
//!   are and however deep the callees that made them. `order` judges that, and knows nothing of reaches or ranks.
//! - From every state, all handlers can end.
//! - A turn goes beyond a reach only after a deploy, after an outsider has changed a route, or after its letter has timed out.
//!
//! Each clause has a [`Mistake`] that leaves it out, and a case in [`cases`] that then fails. [`generate`] draws more scenarios.

pub mod cases;
mod deadlocks;
mod endings;
mod generate;
mod judge;
mod mistake;
mod order;
mod program;
mod ruling;
mod set;
mod state;
mod steps;
mod turn;
mod walk;
mod witness;

pub use generate::generate;
pub use judge::{Verdict, is_served_beside_a_failure, judge};
pub use mistake::Mistake;
pub use program::Scenario;

#[derive(Clone, Copy)]
struct Setting<'a> {
    scenario: &'a Scenario,
    mistake: Mistake,
}

impl Setting<'_> {
    fn has(self, mistake: Mistake) -> bool {
        self.mistake == mistake
    }
}
