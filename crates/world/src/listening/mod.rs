//! How an emit reaches the scripts that listen to it, with one copy for each node.
//!
//! A shard with listeners asks the emitter's owner for each *topic*, and asks again every few seconds. The owner keeps an
//! `audience` of the nodes that have lately asked, and multicasts each saved emit to it under the next number. Its answers
//! give that number too. So a listener's shard sees any loss as a jump in the numbers, at the next emit or the next answer,
//! and puts a gap in its `backlog`. Nothing is logged or sent twice, and neither end needs to hear of resets.
//!
//! Numbers count within a *spell*, which ends with the audience or with the owner's reign. A new spell is a gap too.

pub mod audience;
pub mod backlog;

use lanternfall_model::{Micros, Name, Packed, Reign, SECOND, ShardId};
use serde::{Deserialize, Serialize};

pub const RENEWAL_INTERVAL: Micros = 2 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub spell: u64,
    pub number: u64,
}

/// Who has asked, and when by its own clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Asking {
    pub shard: ShardId,
    pub reign: Reign,
    pub at: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Listening {
    Ask {
        to: ShardId,
        asking: Asking,
        topics: Vec<Name>,
    },
    Answer {
        shard: ShardId,
        reign: Reign,
        asking: Asking,
        standings: Vec<(Name, Standing)>,
    },
    /// With no `data`, the emit was too large or came too soon after the last, and is a gap.
    Emit {
        topic: Name,
        position: Position,
        data: Option<Packed>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// That of the next emit.
    pub next: Position,
    /// There has been no such emit for at least this long. It tells a new listener whether one has passed while it asked.
    pub quiet: Micros,
}
