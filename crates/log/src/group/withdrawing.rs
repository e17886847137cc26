//! An owner that leaves office takes the proposals that it has not committed out of its own log.
//!
//! A term and an index name one entry only if the owner remembers what it has proposed. A guest that is set back with its memory
//! does not, and may propose again in the same places before it can know. Its copy would then pass for the others'.
//!
//! No one counts on such entries being here. Only this owner could have counted its own copy of them, and it has not. So to the
//! others, it has crashed before they reached its disk.

use super::Group;
use crate::{context::Context, disk::GroupRecord, message::EntryKind};

impl Group {
    pub(super) fn withdraw_proposals(&mut self, cx: &mut Context) {
        let Some(term) = self.owner.as_ref().map(|owner| owner.term) else { return };
        self.log_changes(cx);
        let mut uncommitted = (self.committed() + 1..).zip(self.raft.store().after(self.committed()));
        let Some((first, _)) = uncommitted.find(|(_, it)| it.term == term && it.kind != EntryKind::Opening) else {
            return;
        };
        drop(uncommitted);
        self.raft.mut_store().write(first, &[]);
        let log = &mut self.raft.raft_log;
        (log.unstable.offset, log.persisted) = (first, log.persisted.min(first - 1));
        let last = self.last_position();
        self.unsynced.iter_mut().filter(|(_, end)| end.index >= first).for_each(|(_, end)| *end = last);
        self.log(cx, GroupRecord { first, ..self.record() });
    }
}
