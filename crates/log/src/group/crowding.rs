//! A node has memory for the states of about half of the shards that it is a member of, if they are large.
//!
//! After a restart of all, the first nodes to be up would win nearly every election. So one that has no room stands later,
//! and later still for each further shard. It does stand in the end, since a shard needs an owner more than a node needs room.
//!
//! A state may take many times the size of its files, and the log cannot tell before it has loaded it. So the user also says how
//! much memory is free, and each shard that is on its way counts as the most that it could take. Few are then loaded at once.

use super::Group;
use crate::{context::Context, message::Position};
use lanternfall_model::{Micros, SECOND};
use raft::StateRole;

const DELAY_FOR_EACH_SHARD: Micros = 2 * SECOND;
const DELAYS_MAX: u64 = 8;
/// A timer or a watch takes about this many times more in memory than in a file.
const MEMORY_PER_FILE_BYTE_MAX: u64 = 32;

#[derive(Default)]
pub struct Room {
    /// What a full shard takes, or 0 if there is no limit.
    pub shard_bytes: u64,
    /// What the node has memory for, and what it has loaded or stood for.
    pub bytes: u64,
    pub claimed_bytes: u64,
    /// What `bytes` may be at most, however many shards the node is a member of.
    pub most_bytes: Option<u64>,
    /// What the user has free for further states, and the most that those could take which it has not been given yet.
    pub free_bytes: Option<u64>,
    pub coming_bytes: u64,
}

impl Group {
    /// About how large its state is. None counts as more than full, so a node always has room for a failed one's shards.
    ///
    /// A log may outgrow its snapshot by half while it only overwrites that, so their sum would leave an heir no room.
    fn weight(&self, room: &Room) -> u64 {
        self.snapshot_bytes().max(self.places.bytes()).min(room.shard_bytes)
    }

    /// Few shards are more than two thirds full, since they split.
    fn greatest_weight(&self, room: &Room) -> u64 {
        ((self.snapshot_bytes() + self.places.bytes()) * MEMORY_PER_FILE_BYTE_MAX).min(room.shard_bytes / 3 * 2)
    }

    pub fn coming_bytes(&self, room: &Room) -> u64 {
        if self.has_claim() && !self.is_reigning() { self.greatest_weight(room) } else { 0 }
    }

    /// Counts it at once, so that other groups do not take the same room before the next tick.
    pub fn claim(&self, room: &mut Room) {
        if !self.has_claim() {
            room.claimed_bytes += self.weight(room);
            room.coming_bytes += self.greatest_weight(room);
        }
    }

    fn has_claim(&self) -> bool {
        self.raft.state != StateRole::Follower || self.standby_index.is_some()
    }

    pub fn claimed_bytes(&self, room: &Room) -> u64 {
        if self.has_claim() { self.weight(room) } else { 0 }
    }

    /// By how many full shards this one would take the node past its room.
    pub(super) fn excess(&self, room: &Room) -> u64 {
        if room.shard_bytes == 0 || self.has_claim() || (self.is_new && self.applied() == Position::ORIGIN.index) {
            return 0;
        }
        let excess = (room.claimed_bytes + self.weight(room)).saturating_sub(room.bytes).min(room.claimed_bytes);
        let lacking =
            room.free_bytes.map_or(0, |free| (room.coming_bytes + self.greatest_weight(room)).saturating_sub(free));
        excess.max(lacking).div_ceil(room.shard_bytes)
    }

    /// Says whether this member, whose time to stand has come, may do so now.
    pub(super) fn claim_room(&mut self, cx: &mut Context) -> bool {
        let since = *self.loading.crowded_since.get_or_insert(cx.now);
        let may_stand = cx.since(since) >= self.excess(&cx.room).min(DELAYS_MAX) * DELAY_FOR_EACH_SHARD;
        if may_stand {
            self.claim(&mut cx.room);
        }
        may_stand
    }
}
