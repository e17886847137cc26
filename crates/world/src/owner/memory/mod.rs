//! What each creator may keep in the shard's memory.

pub mod budget;
pub mod bulk;
pub mod quotas;
pub mod shortage;
pub mod waiting;

#[derive(Default)]
pub struct Memory {
    pub budget: budget::Budget,
    pub waiting: waiting::Waiting,
    pub letters: waiting::LetterBytes,
    pub bulk: crate::pool::Pool,
}
