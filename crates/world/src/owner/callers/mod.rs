//! Who has asked what, so that each request applies once and gets one outcome.
//!
//! A request is known by its number in one of the `crate::sessions`, and perhaps by one of the `keys`. `answers` logs its
//! outcome with its effects, and `forgetting` frees that once the sender has heard it. `refusing` turns away a request
//! that has done nothing, unless `patience` keeps it. Two kinds of answer take another way out: those of `deploys`, and `shortcuts`.

pub mod answers;
pub mod deploys;
pub mod forgetting;
pub mod keys;
pub mod patience;
pub mod refusing;
pub mod shortcuts;
pub mod spares;
pub mod stays;
pub mod whereabouts;

use crate::owner::memory::budget::{CallersUse, ROW_BYTES};
use lanternfall_model::Micros;
use std::cell::Cell;

#[derive(Default)]
pub struct Callers {
    pub sessions: crate::sessions::Sessions,
    pub keys: keys::Keys,
    pub spares: spares::Spares,
    pub deploys: deploys::Deploys,
    pub shortcuts: shortcuts::Shortcuts,
    pub whereabouts: whereabouts::Whereabouts,
    /// The latest `rests_on` of any handler. An outcome that is logged only later may be one's.
    pub outcomes_rest_on: Micros,
    /// Drawn when a patient call first needs it.
    secret_of_draws: Option<u64>,
}

impl Callers {
    pub fn memory_use(&self) -> CallersUse {
        let unheard = self.sessions.by_id.values().map(|it| it.unheard.outcome_bytes() + ROW_BYTES * it.unheard.len());
        let deferred_letters = self.sessions.by_id.values().map(|it| it.deferred_letters()).sum();
        CallersUse { unheard_bytes: unheard.sum(), deferred_letters, has_running_keys: !self.keys.is_idle() }
    }

    /// A handler has been given an age at `at`, which is true only if this node's clock had lost no time by then. Its
    /// client's `session` may have vouched for the clock already.
    #[inline]
    pub fn rest_on_clock(&mut self, session: Option<u64>, at: Micros, handler_rests_on: &Cell<Micros>) {
        let session = session.and_then(|id| self.sessions.by_id.get(&id));
        let rests_on = session.map_or(at, |session| session.unvouched_at.min(at));
        handler_rests_on.set(handler_rests_on.get().max(rests_on));
        self.outcomes_rest_on = self.outcomes_rest_on.max(rests_on);
    }
}
