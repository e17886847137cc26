//! Tells a batch of letters that left before its shard split from those that left after it.
//!
//! Each half sends in new sessions, which say nothing of what has ended in the old ones. So a late batch could apply a
//! write that its sender gave up on, after that sender's later writes. The halves send again whatever they still await.

use lanternfall_model::Slot;
use std::collections::BTreeSet;

/// The slots after which a sender's shard has been seen to end. Shards never merge.
#[derive(Default)]
pub struct Seams(BTreeSet<Slot>);

impl Seams {
    /// Notes a sender's first and last slots, and says whether a part of them has since been heard from by itself.
    pub fn is_outdated(&mut self, (first, last): (Slot, Slot)) -> bool {
        self.0.extend(first.checked_sub(1).into_iter().chain([last]));
        self.0.range(first..last).next().is_some()
    }
}
