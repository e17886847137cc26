//! What each creator may keep in the shard's memory.

pub mod budget;
pub mod bulk;
pub mod quotas;
pub mod shortage;

#[derive(Default)]
pub struct Memory {
    pub budget: budget::Budget,
    pub bulk: crate::pool::Pool,
}
