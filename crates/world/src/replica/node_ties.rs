//! Ties that serve all of a node's shards, and cost no message.
//!
//! A node that reads from thousands of shards finds few of their `ties` young. But every answer to a fetch shows that its owner's clock
//! read so much no earlier than the fetch left. No follower has confirmed that reading, so the owner must show that they have confirmed it
//! since, for the shard that is asked. A reader therefore uses only a tie that is `RIPE`, and the owner relies on its lease only if that
//! rests on a confirmation from less than `RIPE` before the fetch left. The argument in `ties` then holds as it is.

use super::longest;
use super::ties::YOUNG;
use crate::Reading;
use lanternfall_model::{MS, Map, Micros, NodeId};

/// It is longer than a lease, so it seldom decides anything at the owner.
pub const RIPE: Micros = 300 * MS;
/// A slower answer would make the owner's clock seem too far ahead for its lease.
const PROMPT: Micros = 100 * MS;

/// The reading was no earlier than `ours`. Its reign tells the owner that the clock is that of its present start.
#[derive(Clone, Copy)]
struct Tie {
    ours: Micros,
    theirs: Reading,
}

/// For each node, its newest tie and the one before.
#[derive(Default)]
pub struct NodeTies(Map<NodeId, [Tie; 2]>);

impl NodeTies {
    /// The node has answered a fetch that left at `asked`.
    pub fn note_answer(&mut self, node: NodeId, asked: Micros, theirs: Reading, now: Micros) {
        if now < asked + PROMPT {
            let tie = Tie { ours: asked, theirs };
            let [newest, before] = self.0.entry(node).or_insert([tie; 2]);
            if asked >= newest.ours + RIPE {
                *before = std::mem::replace(newest, tie);
            }
        }
    }

    /// The most that the node's clock would read now, if it had never stood still since a tie from `not_before` or later.
    pub fn latest(&self, node: NodeId, not_before: Micros, now: Micros) -> Option<Reading> {
        let is_usable = |tie: &&Tie| tie.ours >= not_before && (tie.ours + RIPE..tie.ours + YOUNG).contains(&now);
        let Tie { ours, theirs } = self.0.get(&node)?.iter().find(is_usable)?;
        Some(Reading { clock: theirs.clock.saturating_add(longest(now - ours)), ..*theirs })
    }
}
