//! Releases up to 62b93f0 did not mark deletions in a shard's history, so their snapshots and backups lack the marks.

use super::Owner;
use crate::context::Context;
use crate::ledger::Effect;
use lanternfall_model::backup::Transfer;
use lanternfall_model::protocol::TransferRecord;
use lanternfall_model::{Items, Name, slot_of};

impl Owner {
    /// Before an object is made. It scans the history once in a reign, and once more after a restore.
    pub(super) fn mark_old_deletions(&mut self, cx: &Context) {
        if self.store.is_restoring || std::mem::replace(&mut self.has_marked_deletions, true) {
            return;
        }
        let (version, unix_ms) = (self.store.revision, cx.link.unix_ms);
        let mark = |id: Name| {
            let record = TransferRecord { with: id.clone(), gave: Items::NONE, got: Items::NONE, version, unix_ms };
            Transfer { id, record }
        };
        let is_gone = |id: &Name| self.store.has_slot(slot_of(id)) && self.store.objects.get(id).is_none();
        let marks = Vec::from_iter(self.store.history.unmarked_ids().map(Name::from).filter(is_gone).map(mark));
        if !marks.is_empty() {
            self.record(Effect::History(marks), cx);
        }
    }
}
