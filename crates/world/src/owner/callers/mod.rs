//! Who has asked what, so that each request applies once and gets one outcome.
//!
//! A request is known by its number in one of the `crate::sessions`, and perhaps by one of the `keys`. `answers` logs its
//! outcome with its effects, and `forgetting` frees that once the sender has heard it. `refusing` turns away a request
//! that has done nothing. Two kinds of answer take another way out: those of `deploys`, and `shortcuts`.

pub mod answers;
pub mod deploys;
pub mod forgetting;
pub mod keys;
pub mod refusing;
pub mod shortcuts;
pub mod stays;

use crate::owner::memory::budget::{CallersUse, ROW_BYTES};

#[derive(Default)]
pub struct Callers {
    pub sessions: crate::sessions::Sessions,
    pub keys: keys::Keys,
    pub deploys: deploys::Deploys,
    pub shortcuts: shortcuts::Shortcuts,
    /// The latest `rests_on` of any handler. An outcome that is logged only later may be one's.
    pub outcomes_rest_on: lanternfall_model::Micros,
}

impl Callers {
    pub fn memory_use(&self) -> CallersUse {
        let unheard = self.sessions.by_id.values().map(|it| it.unheard.outcome_bytes() + ROW_BYTES * it.unheard.len());
        CallersUse { unheard_bytes: unheard.sum(), has_running_keys: !self.keys.is_idle() }
    }
}
