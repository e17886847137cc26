//! The pace at which a node takes the shards that prefer it.
//!
//! Each costs a load, a short gap in service, and every subscriber's first views. A machine that comes back is owed
//! dozens at the same moment, while it is still catching up. So a node lets its shards come in turns. The more shards it has, the
//! smaller each is, so the turns are shorter and all of them take about as long.

use crate::timing::{PREPARED, RETURN_REST, RETURN_SPREAD};
use lanternfall_model::{Micros, ShardId};

/// A node that is a member of more groups than this shortens its waits in proportion.
const USUAL_GROUPS: u64 = 16;

#[derive(Default)]
pub struct Returns {
    /// Some copy on this node lacks entries that its owner has committed.
    pub is_behind: bool,
    /// The log's user has no room for more work.
    pub is_busy: bool,
    /// How many groups this node is a member of.
    pub groups: u64,
    turn: Option<Turn>,
    rests_until: Micros,
}

struct Turn {
    shard: ShardId,
    begins_at: Micros,
    offered_at: Micros,
    /// A shard that cannot come must not keep the others away.
    lapses_at: Micros,
}

impl Returns {
    fn scaled(&self, wait: Micros) -> Micros {
        wait * USUAL_GROUPS / self.groups.max(USUAL_GROUPS)
    }

    /// An owner offers a shard, as it does at every tick. Says whether to load it. `chance` is a random number.
    pub fn admit(&mut self, now: Micros, shard: ShardId, patience: Micros, chance: u64) -> bool {
        let lapsed = self.turn.take_if(|turn| now >= turn.lapses_at.min(turn.offered_at + PREPARED));
        if self.is_behind || self.is_busy || lapsed.is_some_and(|turn| turn.shard == shard) {
            return false;
        }
        // A machine's nodes all come back at once, and must not keep in step.
        let begins_at = now.max(self.rests_until) + self.scaled(chance % RETURN_SPREAD);
        let turn = self.turn.get_or_insert(Turn { shard, begins_at, offered_at: now, lapses_at: begins_at + patience });
        if turn.shard == shard {
            turn.offered_at = now;
        }
        turn.shard == shard && now >= turn.begins_at
    }

    /// This node has become the shard's owner.
    pub fn note_taken(&mut self, now: Micros, shard: ShardId) {
        if self.turn.take_if(|turn| turn.shard == shard).is_some() {
            self.rests_until = now + self.scaled(RETURN_REST);
        }
    }
}
