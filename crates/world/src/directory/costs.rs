//! What the director plans by: each shard's cost, and what a node has to pay it with.

use crate::load::profile::Profile;
use lanternfall_model::{NodeId, SECOND, ShardId};
use serde::{Deserialize, Serialize};

/// An heir loads a shard of this size in the time that its election takes. It is also below a creator's quota in one shard.
const SPLIT_BYTES: u64 = 48 << 20;
/// Parts of a node's memory: for its own shards' data, for all that those hold, and for that with what it has inherited.
/// The rest is for buffers, entries, snapshots and the allocator's waste. journal/one-budget.md has the arithmetic.
const DATA_PERCENT: u64 = 35;
const OWN_PERCENT: u64 = 50;
const CEILING_PERCENT: u64 = 67;
/// The top of the last two, which only work under way and what passes may use.
const RESERVE_PERCENT: u64 = 8;
/// For all shards' buffers, such as watched replicas and frames, and for the entries that the log keeps for other members.
const BUFFERS_PERCENT: u64 = 10;
const ENTRIES_PERCENT: u64 = 8;

/// What a node has. The director takes every node to have as much as its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// The counted microseconds a second that fill a core. A simulation lowers it, so that little work is much load.
    pub core: u64,
    /// For its shards, with all that they need beside their data.
    pub memory_bytes: u64,
    /// A shard with more data is split, though not until `split_bytes_max` if the nodes have many shards.
    pub split_bytes: u64,
    pub split_bytes_max: u64,
    /// Of the times for which a load must last before a shard is lent, split or moved. A simulation lowers it too.
    pub wait_percent: u64,
}

impl Default for Resources {
    fn default() -> Resources {
        Resources::of(1 << 40, 1 << 40)
    }
}

impl Resources {
    /// For a node with this much memory, and this budget for each shard.
    pub fn of(memory_bytes: u64, shard_bytes: u64) -> Resources {
        let split_bytes_max = shard_bytes / 2;
        let split_bytes = SPLIT_BYTES.min(split_bytes_max);
        Resources { core: SECOND, memory_bytes, split_bytes, split_bytes_max, wait_percent: 100 }
    }

    pub fn percent_of_memory(&self, percent: u64) -> u64 {
        self.memory_bytes * percent / 100
    }

    pub fn data_bytes(&self) -> u64 {
        self.percent_of_memory(DATA_PERCENT)
    }

    pub fn own_bytes(&self) -> u64 {
        self.percent_of_memory(OWN_PERCENT)
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.percent_of_memory(RESERVE_PERCENT)
    }

    pub fn ceiling_bytes(&self) -> u64 {
        self.percent_of_memory(CEILING_PERCENT)
    }

    pub fn buffers_bytes(&self) -> u64 {
        self.percent_of_memory(BUFFERS_PERCENT)
    }

    pub fn entries_bytes(&self) -> u64 {
        self.percent_of_memory(ENTRIES_PERCENT)
    }

    /// The most data that leaves an heir its whole reserve.
    pub fn inherited_bytes(&self) -> u64 {
        self.ceiling_bytes() - self.reserve_bytes()
    }

    pub fn percent_of_core(&self, cpu: u64) -> u64 {
        100 * cpu / self.core
    }
}

/// An owner's measure of one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardCost {
    pub shard: ShardId,
    /// Counted microseconds a second. A new owner does not know it yet.
    pub cpu: Option<u64>,
    /// Of its objects, with their timers, watches, stores and deliveries.
    pub bytes: u64,
    pub by_cpu: Profile,
    /// It is empty until the shard is nearly large enough to split.
    pub by_bytes: Profile,
    /// The members that the owner has not heard for a second.
    pub silent: Vec<NodeId>,
}

impl ShardCost {
    /// Whether the director should hear of it before the next report is due.
    pub fn differs_from(&self, reported: &ShardCost, resources: &Resources) -> bool {
        let differ = |one: u64, other: u64, least: u64| one.abs_diff(other) > one.min(other) / 8 + least;
        let is_due_for_split = |cost: &ShardCost| cost.bytes > resources.split_bytes && cost.by_bytes.cut.is_some();
        self.cpu.is_some() != reported.cpu.is_some()
            || differ(self.cpu.unwrap_or(0), reported.cpu.unwrap_or(0), resources.core / 50)
            || differ(self.bytes, reported.bytes, resources.split_bytes / 16)
            || is_due_for_split(self) != is_due_for_split(reported)
    }
}

/// Bytes as an operator reads them.
pub fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}
