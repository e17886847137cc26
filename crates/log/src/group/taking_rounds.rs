//! A follower's side of `rounds`: joining a series, taking its entries, and leaving it.

use super::{Group, election::Promise};
use crate::{
    context::Context,
    membership::{DiskId, Replica},
    message::{Entry, EntryKind, Position},
};
use bytes::Bytes;
use lanternfall_model::NodeId;
use raft::StateRole;

/// The reign whose series this member has joined.
#[derive(Clone, Copy)]
pub struct Following {
    owner: Replica,
    term: u64,
    /// The last round whose promise it has taken over.
    round: u64,
}

impl Group {
    /// The node whose series this member has joined.
    pub fn followed_node(&self) -> Option<NodeId> {
        self.following.map(|following| following.owner.node)
    }

    /// Whether it would echo that owner's heartbeat, and has nothing to prove.
    fn follows(&self, owner: Replica, term: u64) -> bool {
        (self.raft.state, self.raft.term, self.raft.leader_id) == (StateRole::Follower, term, owner.raft_id())
            && self.election.is_promised_to(owner)
            && self.has_had_proof()
            && self.lapse.is_none()
            && self.ending.is_none()
    }

    /// Says whether it has joined. `last` is the end of the owner's log.
    pub fn join(&mut self, cx: &mut Context, owner: Replica, disk: DiskId, last: Position) -> bool {
        self.leave_incoming(cx);
        let may_join =
            self.follows(owner, last.term) && self.membership.seats(owner, disk) && self.last_position() == last;
        self.following = may_join.then_some(Following { owner, term: last.term, round: 0 });
        may_join
    }

    /// Takes over the promise that the series has made for this member.
    pub(super) fn follow_incoming(&mut self, cx: &Context) {
        let Some(Following { owner, term, round }) = self.following else { return };
        if let Some(series) = cx.rounds.incoming.get(&owner.node).filter(|series| series.heard > round)
            && self.follows(owner, term)
        {
            self.following = Some(Following { owner, term, round: series.heard });
            self.heard_stamp = self.heard_stamp.max((term, series.stamp));
            let promise =
                Promise { owner, heard_at: series.heard_at, lease: series.lease, until: series.promised_until };
            self.promise(cx, promise);
        }
    }

    /// Takes a part of a round from that node: the commit index, and perhaps an entry with its index.
    pub fn take_part(&mut self, cx: &mut Context, from: NodeId, commit: u64, entry: Option<(u64, Bytes)>) {
        let Some(Following { owner, term, .. }) = self.following.filter(|it| it.owner.node == from) else { return };
        let fits = |index: u64| index == self.last_index() + 1 && cx.has_room_for_entries();
        if !self.follows(owner, term) || entry.as_ref().is_some_and(|(index, _)| !fits(*index)) {
            return self.leave_incoming(cx);
        }
        if let Some((_, data)) = entry {
            self.append(Entry { term, kind: EntryKind::Data, data });
        }
        // Its log has ended in this term since it joined, so all of it is the owner's.
        let last_index = self.last_index();
        self.raft.raft_log.commit_to(commit.min(last_index));
        self.hear_commit(cx, commit);
    }

    /// Call it before any answer is sealed, if anything has happened to this member.
    pub(super) fn leave_incoming_unless_following(&mut self, cx: &mut Context) {
        match self.following {
            Some(Following { owner, term, .. }) if !self.follows(owner, term) => self.leave_incoming(cx),
            _ => self.follow_incoming(cx),
        }
    }

    pub fn leave_incoming(&mut self, cx: &mut Context) {
        self.follow_incoming(cx);
        if let Some(following) = self.following.take()
            && let Some(series) = cx.rounds.incoming.get_mut(&following.owner.node)
        {
            series.refuse(self.shard);
            cx.rounds.has_unsealed = true;
        }
    }
}
