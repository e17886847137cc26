//! What each creator may keep in the shard's memory.
//!
//! `quotas` bound one creator, and the `budget` shares the shard out among all, within the `node_room`.
//! The ledger counts what is saved. The rooms
//! above charge the rest to this room's pools: `waiting` for handlers and letters, and `bulk` for large requests. A refusal
//! names the creator whose share is full (`shortage`), which tells a handler that it is worth waiting for room.

pub mod budget;
pub mod bulk;
pub mod node_room;
pub mod quotas;
pub mod right_of_way;
pub mod shortage;
pub mod waiting;

#[derive(Default)]
pub struct Memory {
    pub budget: budget::Budget,
    pub node_room: node_room::NodeRoom,
    pub weights: node_room::Weights,
    pub waiting: waiting::Waiting,
    pub letters: waiting::LetterBytes,
    pub right_of_way: right_of_way::RightOfWay,
    pub bulk: crate::pool::Pool,
}
