//! One bound on the entries that all of a node's groups keep in memory.
//!
//! Each group keeps delivered entries for members that are behind or away, up to bounds of its own. A node has hundreds of
//! groups, and one dead peer makes them all keep more at once. So the largest backlogs are cut whenever the sum is too large.
//! Entries for members that are away go first, and those that a rebuild or a load is about to use go last.

use super::Log;
use crate::Machine;
use lanternfall_model::fair_part;

impl<M: Machine> Log<M> {
    pub fn keep_entries_within(&mut self, bytes: u64) {
        self.entry_bytes_max = bytes;
    }

    /// The memory that all groups' entries take.
    pub fn entry_bytes(&self) -> u64 {
        self.groups.load(&self.cx).entry_bytes
    }

    /// It leaves an eighth free, so that it need not visit every group at every tick.
    pub(super) fn cut_backlogs(&mut self) {
        let size = (self.entry_bytes_max / 8 * 7) as usize;
        let kept = Vec::from_iter(self.groups.all.iter().map(|(shard, group)| (*shard, group.kept_bytes(&self.cx))));
        let used = || kept.iter().map(|(_, kept)| kept.used);
        let most_used = fair_part(used(), size);
        let most_spare = fair_part(kept.iter().map(|(_, kept)| kept.spare), size.saturating_sub(used().sum()));
        for (shard, kept) in kept.iter().filter(|(_, kept)| kept.used > most_used || kept.spare > most_spare) {
            let group = self.groups.touch(*shard, &self.cx).expect("just listed");
            group.keep_at_most(kept.used.min(most_used) + kept.spare.min(most_spare));
        }
    }
}
