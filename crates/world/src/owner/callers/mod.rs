//! Who has asked what, so that each request applies once and gets one outcome.

pub mod answers;
pub mod forgetting;
pub mod keys;
pub mod refusing;
pub mod stays;

#[derive(Default)]
pub struct Callers {
    pub sessions: crate::sessions::Sessions,
    pub keys: keys::Keys,
    /// The latest `rests_on` of any handler. An outcome that is logged only later may be one's.
    pub outcomes_rest_on: lanternfall_model::Micros,
}
