//! Who has asked what, so that each request applies once and gets one outcome.

pub mod access;
pub mod accounts;
pub mod answers;
pub mod deferred;
pub mod keys;
pub mod refusing;
pub mod sessions;
pub mod stays;
pub mod unheard;

#[derive(Default)]
pub struct Callers {
    pub sessions: sessions::Sessions,
    pub keys: keys::Keys,
    /// The latest `rests_on` of any handler. An outcome that is logged only later may be one's.
    pub outcomes_rest_on: lanternfall_model::Micros,
}
