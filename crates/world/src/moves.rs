//! Why shards have lately changed places, as far as this node has decided or seen it.

use crate::directory::{Decision, Step};
use lanternfall_model::ShardId;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const KEPT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    pub unix_ms: u64,
    pub shard: ShardId,
    pub step: Step,
    pub why: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moves {
    /// Oldest first.
    pub latest: VecDeque<Move>,
    /// Since the node started, in the order of `Step::NAMES`.
    pub counts: [u64; Step::NAMES.len()],
}

impl Moves {
    pub(crate) fn add(&mut self, Decision { shard, step, why }: Decision, unix_ms: u64) {
        if self.latest.len() == KEPT {
            self.latest.pop_front();
        }
        self.latest.push_back(Move { unix_ms, shard, step, why });
        self.counts[step as usize] += 1;
    }
}
