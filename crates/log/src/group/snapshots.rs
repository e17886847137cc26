//! When a group needs a snapshot, for its own disk or for a member, and which entries it keeps in memory meanwhile.
//!
//! A snapshot holds only committed state, so any member may send one. That matters for a new group, which cannot
//! elect an owner until three members have a copy.

use super::{Group, start_raft};
use crate::{
    context::Context,
    disk::{GroupRecord, RecoveredLog, SnapshotMeta},
    membership::{Membership, Replica},
    message::{Body, ChunkAck, Health, Position},
    transfer::Sending,
};
use bytes::Bytes;
use lanternfall_model::{MS, Micros, NodeId, ShardId};

/// Every member keeps this much of the delivered log, so that a new owner can serve those a little behind.
const TAIL_BYTES_MAX: u64 = 256 << 10;
/// An owner keeps this much for a member that is behind, or less if it is away and snapshots are small.
const BACKLOG_BYTES_MAX: u64 = 8 << 20;
/// An owner keeps this much for a member that is being sent a snapshot, which would otherwise need another.
const REBUILD_BYTES_MAX: u64 = 64 << 20;
/// How long members get to reach a split by themselves before they are sent the child.
const FORK_GRACE: Micros = 500 * MS;

pub struct Snapshots {
    /// The index of the snapshot on disk, or of the fork.
    saved_index: u64,
    /// `None` until a forked group has a snapshot of its own.
    saved_bytes: Option<u64>,
    /// How much has been delivered since.
    pub grown_bytes: u64,
    /// Its entries keep a segment that should go.
    is_overdue: bool,
    /// Delivery waits while a received snapshot is being saved.
    pub is_installing: bool,
    /// The group whose log this one would be rebuilt from, until it has a snapshot.
    parent: Option<ShardId>,
    no_copies_before: Micros,
    waiting: Vec<Replica>,
    sending: Vec<Sending>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Compaction,
    Member,
    FirstOfFork,
}

impl Snapshots {
    pub fn new(saved_index: u64, saved_bytes: Option<u64>) -> Snapshots {
        Snapshots {
            saved_index,
            saved_bytes,
            grown_bytes: 0,
            is_overdue: false,
            is_installing: false,
            parent: None,
            no_copies_before: 0,
            waiting: Vec::new(),
            sending: Vec::new(),
        }
    }

    pub fn is_sending_to(&self, replica: Replica) -> bool {
        self.waiting.contains(&replica) || self.sending.iter().any(|sending| sending.to == replica)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.waiting.retain(|replica| replica.node != node);
        self.sending.retain(|sending| sending.to.node != node);
    }
}

impl Group {
    pub fn snapshot_bytes(&self) -> u64 {
        self.snapshots.saved_bytes.unwrap_or(0)
    }

    pub fn sending_bytes(&self) -> usize {
        self.snapshots.sending.first().map_or(0, |sending| sending.file.len())
    }

    pub fn unsaved_parent(&self) -> Option<ShardId> {
        self.snapshots.parent.filter(|_| self.snapshots.saved_bytes.is_none())
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        self.pins.oldest()
    }

    pub fn set_installing(&mut self, is_installing: bool) {
        self.snapshots.is_installing = is_installing;
    }

    /// `may_send` is false while the node holds enough snapshots in memory. The number breaks ties.
    pub fn snapshot_urgency(&self, cx: &Context, may_send: bool) -> Option<(Urgency, u64)> {
        let snapshots = &self.snapshots;
        let has_grown = snapshots.grown_bytes >= cx.snapshot_after_bytes.max(self.snapshot_bytes());
        let urgency = match snapshots.saved_bytes {
            _ if snapshots.is_installing || self.ending.is_some() => return None,
            None => Urgency::FirstOfFork,
            _ if may_send && !snapshots.waiting.is_empty() && snapshots.sending.is_empty() => Urgency::Member,
            _ if !cx.rest.is_over(cx.now) => return None,
            _ if (has_grown || snapshots.is_overdue) && self.applied() > snapshots.saved_index => Urgency::Compaction,
            _ => return None,
        };
        Some((urgency, u64::MAX - self.oldest_segment().unwrap_or(u64::MAX)))
    }

    /// Describes the delivered state, and says whether to keep it and whether to send it.
    pub fn plan_snapshot(&mut self, cx: &Context, may_send: bool) -> Option<(SnapshotMeta, bool, bool)> {
        self.snapshot_urgency(cx, may_send)?;
        let index = self.applied();
        let position = Position { term: self.raft.raft_log.term(index).ok()?, index };
        let keep = index > self.snapshots.saved_index || self.snapshots.saved_bytes.is_none();
        let send = may_send && !self.snapshots.waiting.is_empty() && self.snapshots.sending.is_empty();
        (self.snapshots.grown_bytes, self.snapshots.is_overdue) = (0, false);
        Some((SnapshotMeta { shard: self.shard, position, membership: self.membership.clone() }, keep, send))
    }

    pub fn snapshot_saved(&mut self, index: u64, bytes: u64) {
        (self.snapshots.saved_index, self.snapshots.saved_bytes) = (index, Some(bytes));
        self.pins.release_through(index);
    }

    pub fn snapshot_failed(&mut self) {
        self.snapshots.is_overdue = true;
    }

    /// Stops needing the segments before `segment`. Logging a few entries again is cheaper than a snapshot, and it is
    /// the only way for entries that are not committed.
    pub fn leave_segments_before(&mut self, cx: &mut Context, segment: u64) {
        if self.ending.is_some() || self.oldest_segment().is_none_or(|oldest| oldest >= segment) {
            return;
        }
        self.log_changes(cx);
        let (store, saved) = (self.raft.store(), self.snapshots.saved_index);
        let is_cheap = self.snapshots.grown_bytes < self.snapshot_bytes() / 8 || self.applied() == saved;
        if is_cheap && store.base_index() <= saved && !self.snapshots.is_installing {
            let entries = store.after(saved).cloned().collect();
            self.log(cx, GroupRecord { first: saved + 1, follows_snapshot: true, entries, ..self.record() });
            self.pins.release_through(saved);
        } else {
            self.snapshots.is_overdue = true;
        }
    }

    pub(super) fn trim_entries(&mut self, cx: &Context) {
        let tail_bytes = TAIL_BYTES_MAX.min(cx.snapshot_after_bytes / 4);
        if self.raft.store().bytes() <= tail_bytes {
            return;
        }
        let (applied, base) = (self.applied(), self.raft.store().base_index());
        let (mut needed_after, mut limit) = (applied, BACKLOG_BYTES_MAX.min(cx.snapshot_after_bytes));
        for peer in self.owner.iter().flat_map(|owner| &owner.peers) {
            if peer.is_rebuilding {
                limit = REBUILD_BYTES_MAX.max(self.snapshot_bytes());
            } else if peer.is_live(cx) && peer.holds >= base && peer.holds < applied {
                limit = limit.max(BACKLOG_BYTES_MAX);
            }
            if peer.is_rebuilding || peer.holds >= base {
                needed_after = needed_after.min(peer.holds);
            }
        }
        self.raft.mut_store().trim(needed_after, tail_bytes);
        self.raft.mut_store().trim(applied, limit);
    }

    /// Finds followers that need entries which are no longer in memory.
    pub(super) fn find_stragglers(&mut self, cx: &Context) {
        let Some(owner) = &mut self.owner else { return };
        for peer in &mut owner.peers {
            let Some(progress) = self.raft.prs().get(peer.replica.raft_id()) else { continue };
            if self.snapshots.is_sending_to(peer.replica) {
                continue;
            }
            if progress.matched >= owner.recent_commit || cx.since(peer.last_sign()) > 2000 * MS {
                peer.is_rebuilding = false;
            }
            if progress.next_idx <= self.raft.store().base_index()
                && peer.is_live(cx)
                && cx.links.health(peer.replica.node) > Health::Unfit
            {
                self.snapshots.waiting.push(peer.replica);
            }
        }
    }

    /// For a member whose node says that it has never had its copy.
    pub(super) fn offer_first_copy(&mut self, cx: &Context, to: Replica) {
        let is_up_to_us = match &self.owner {
            Some(owner) => owner.peer(to).is_some_and(|peer| peer.heard_at.is_none()),
            None => !self.has_owner(cx),
        };
        if is_up_to_us && cx.now >= self.snapshots.no_copies_before && !self.snapshots.is_sending_to(to) {
            self.snapshots.waiting.push(to);
        }
    }

    /// Keeps the entries after the snapshot that is about to be encoded for those who wait.
    pub fn hold_entries_for_copies(&mut self) {
        let applied = self.applied();
        for peer in self.owner.iter_mut().flat_map(|owner| &mut owner.peers) {
            if self.snapshots.waiting.contains(&peer.replica) {
                (peer.is_rebuilding, peer.holds) = (true, applied);
            }
        }
    }

    pub fn start_sending(&mut self, cx: &mut Context, meta: &SnapshotMeta, file: Bytes) {
        self.snapshots.waiting.retain(|&to| self.membership.contains(to));
        for to in self.snapshots.waiting.extract_if(.., |to| meta.membership.contains(*to)) {
            let id = cx.jitter(u64::MAX);
            self.snapshots.sending.push(Sending::new(to, meta.position.index, file.clone(), id, cx.now));
            if let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(to)) {
                (peer.is_rebuilding, peer.holds) = (true, meta.position.index);
            }
        }
    }

    pub(super) fn send_chunks(&mut self, cx: &mut Context) {
        self.snapshots.sending.retain(|sending| !sending.is_hopeless(cx.now));
        for at in 0..self.snapshots.sending.len() {
            while let Some(chunk) = self.snapshots.sending[at].poll(cx.now) {
                self.send(cx, self.snapshots.sending[at].to, Body::Chunk(chunk));
            }
        }
    }

    pub(super) fn on_chunk_ack(&mut self, cx: &mut Context, from: Replica, ack: ChunkAck) {
        let Some(at) = self.snapshots.sending.iter().position(|sending| sending.is_answered_by(from, &ack)) else {
            return;
        };
        if !ack.done {
            return self.snapshots.sending[at].acknowledge(cx.now, &ack);
        }
        let index = self.snapshots.sending.remove(at).index;
        if let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(from))
            && let Some(progress) = self.raft.mut_prs().get_mut(from.raft_id())
        {
            peer.heard_at = Some(cx.now);
            progress.become_probe();
            progress.next_idx = progress.next_idx.max(index + 1);
            self.raft.send_append(from.raft_id());
        }
    }

    pub fn is_behind(&self, position: Position) -> bool {
        // No true snapshot disagrees with a committed entry.
        position.index > self.committed()
            || (position.index > self.applied() && self.raft.raft_log.match_term(position.index, position.term))
    }

    /// Moves on to a received snapshot, which is already on disk and later than all that was delivered.
    pub fn install(&mut self, cx: &mut Context, meta: SnapshotMeta, bytes: u64) {
        self.log_changes(cx);
        let Position { term, index } = meta.position;
        // Entries that agree with the snapshot may have been acknowledged, so they stay.
        let agrees = self.raft.raft_log.match_term(index, term);
        let entries = if agrees { self.raft.store().after(index).cloned().collect() } else { Vec::new() };
        let unsent = std::mem::take(&mut self.raft.msgs);
        self.raft = start_raft(self.me, &meta, self.record().hard, entries);
        self.raft.msgs = unsent;
        self.follow_role(cx);
        self.membership = meta.membership;
        self.unsynced.clear();
        self.snapshot_saved(index, bytes);
        self.snapshots.grown_bytes = 0;
        if !agrees {
            self.log_fresh_start(cx);
        }
        self.greet_members(cx);
    }

    /// The child's members are this group's voters as of the entry just delivered. Until it has a snapshot, a restart
    /// rebuilds it by replaying that entry, so the commit index is logged ahead of anything that the child logs.
    pub fn fork(&mut self, cx: &mut Context, shard: ShardId, earlier: Option<RecoveredLog>) -> Group {
        self.log_commit(cx);
        self.beat(cx, true);
        let (outgoing, learners) = (Vec::new(), Vec::new());
        let membership = Membership { outgoing, learners, since: Position::ORIGIN, ..self.membership.clone() };
        let is_new = earlier.is_none() && self.may_vote();
        let log = earlier.unwrap_or_else(|| RecoveredLog::empty(self.me.seat, Position::ORIGIN));
        let mut child = Group::new(cx, SnapshotMeta { shard, position: Position::ORIGIN, membership }, None, log);
        child.snapshots.parent = Some(self.shard);
        child.snapshots.no_copies_before = cx.now + FORK_GRACE;
        if is_new {
            child.start_new(cx, self.is_reigning().then_some(FORK_GRACE));
        }
        child
    }
}
