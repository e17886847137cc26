//! How an emit reaches the scripts that listen to it, with one copy for each node.
//!
//! A shard with listeners asks the emitter's owner for each *topic*. The owner keeps an `audience` of the nodes that have
//! asked, and multicasts each saved emit to it under the next number. Its answers give that number too. So a listener's shard
//! sees any loss as a jump in the numbers, at the next emit or the next answer, and puts a gap in its `backlog`. Nothing is
//! logged or sent twice. `rounds` says when a topic is asked for again.
//!
//! Numbers count within a *spell*, which ends with the audience or with the owner's reign. A new spell is a gap too.

pub mod audience;
pub mod backlog;
pub mod rounds;

use lanternfall_model::{Micros, Name, Packed, Reign, SECOND, ShardId};
use serde::{Deserialize, Serialize};

pub const RENEWAL_INTERVAL: Micros = 2 * SECOND;
/// An emitter forgets a shard that has asked nothing for this long.
pub const MEMBERSHIP: Micros = 4 * RENEWAL_INTERVAL;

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
    /// As `Renew`, from a shard that asks for all of its topics at each renewal.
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
    /// Asks for these topics, and keeps those that the shard has asked for at `oldest` or later. Its others have ended.
    Renew {
        to: ShardId,
        asking: Asking,
        topics: Vec<Name>,
        oldest: Micros,
    },
    /// Comes before the answer to a `Renew` if the owner may lack some of the shard's topics, which are then asked for again.
    Lacking {
        shard: ShardId,
        asking: Asking,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// That of the next emit.
    pub next: Position,
    /// There has been no such emit for at least this long. It tells a new listener whether one has passed while it asked.
    pub quiet: Micros,
}
