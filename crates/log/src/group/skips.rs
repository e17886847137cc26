//! What a member that was not waited for makes of the history that the others went on with.
//!
//! Restarted members that go on without a barred disk skip many terms. So no reign that they have forgotten is repeated, and
//! every copy can tell where they went on. It remembers those places, in its snapshots too, and names them with whatever could
//! end another's copy: a snapshot, or a removal. One that has committed more than they had then takes no further part, so that
//! its files stay as they are. That covers a barred disk that meets a node which has not heard of the bar, and the members
//! that 7cc21189 stopped waiting for.

use super::Group;
use crate::{
    context::Context,
    membership::{Membership, Replica},
    message::{Append, Position, Skip},
};

pub const TERMS_SKIPPED: u64 = 1 << 10;

impl Group {
    pub fn skips(&self) -> &[Skip] {
        &self.skips
    }

    /// For a term's first entry, which is about to be delivered.
    pub(super) fn note_opening(&mut self, term: u64) {
        let index = self.applied();
        let after = Position { term: self.raft.raft_log.term(index).unwrap_or(term), index };
        if term >= after.term + TERMS_SKIPPED {
            self.skips.push(Skip { after, term });
        }
    }

    /// Whether the others have gone on without entries that this copy knows to be committed.
    pub fn was_skipped(&self, skips: &[Skip]) -> bool {
        let (index, term) = self.raft.raft_log.commit_info();
        skips.iter().any(|skip| term < skip.term && (index > skip.after.index || term > skip.after.term))
    }

    /// Whether a skip may lie between this copy and that membership.
    pub fn is_long_before(&self, membership: &Membership) -> bool {
        membership.since.term >= self.raft.raft_log.commit_info().1 + TERMS_SKIPPED
    }

    /// Whether an owner's entries differ from some that this copy knows to be committed. That takes two old disks.
    pub(super) fn is_contradicted_by(&self, append: &Append) -> bool {
        let Append { term, after, entries, .. } = append;
        let (log, base) = (&self.raft.raft_log, self.raft.store().base_index());
        let theirs =
            (after.index..=self.committed()).zip([after.term].into_iter().chain(entries.iter().map(|it| it.term)));
        let mut ours = theirs.map(|(index, theirs)| (index, theirs, log.term(index.max(base)).unwrap_or(theirs)));
        *term >= self.raft.term && ours.any(|(index, theirs, ours)| theirs > ours || (index >= base && theirs != ours))
    }

    pub fn stand_apart(&mut self, cx: &mut Context, told_by: Replica) {
        self.step_down(cx);
        (self.is_apart, self.is_caught_up) = (true, false);
        cx.note(format!(
            "shard {} has saved changes here that its owner lacks, as node {} has shown: two other members have old disks. \
             Stop this node and keep a copy of its folder, which may be the only one with those changes",
            self.shard, told_by.node
        ));
    }
}
