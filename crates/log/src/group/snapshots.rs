//! Snapshots on their way to other members, the entries that are kept in memory meanwhile, and a copy's fresh starts.
//!
//! A snapshot holds only committed state, so any member may send one. That matters for a new group, which cannot
//! elect an owner until three members have a copy.

use super::{Group, start_raft};
use crate::{
    context::Context,
    disk::{RecoveredLog, SnapshotMeta},
    membership::{Membership, Replica},
    message::{Body, Chunk, ChunkAck, Health, Position},
    transfer::Sending,
};
use bytes::Bytes;
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardId};

/// Every member keeps this much of the delivered log, so that a new owner can serve those a little behind.
const TAIL_BYTES_MAX: u64 = 256 << 10;
/// An owner keeps this much for a member that is behind, or less if it is away and snapshots are small.
const BACKLOG_BYTES_MAX: u64 = 8 << 20;
/// An owner keeps this much for a member that is being sent a snapshot, which would otherwise need another.
const REBUILD_BYTES_MAX: u64 = 64 << 20;
/// How long members get to reach a split by themselves before they are sent the child.
const FORK_GRACE: Micros = 500 * MS;
/// The same for one that returns to a group with no owner. Only a copy that it splits off itself has a proof, and its parent may
/// first need an election.
const RETURN_GRACE: Micros = 2 * SECOND;

/// A member that has just had a routine snapshot may still be saving it, and asking for one.
const SAVING_GRACE: Micros = SECOND;

pub fn tail_bytes(snapshot_after_bytes: u64) -> u64 {
    TAIL_BYTES_MAX.min(snapshot_after_bytes / 4)
}

#[derive(Clone, Copy)]
pub struct Kept {
    pub used: usize,
    pub spare: usize,
}

#[derive(Default)]
pub struct Transfers {
    no_copies_before: Micros,
    /// The members that cannot go on without a snapshot.
    waiting: Vec<Replica>,
    sending: Vec<Sending>,
    /// Who has had the latest routine snapshot, its index, and when.
    sent: Vec<(Replica, u64, Micros)>,
}

impl Transfers {
    /// Whether the member is waiting for a snapshot that it cannot go on without.
    pub fn is_copying_to(&self, replica: Replica) -> bool {
        self.waiting.contains(&replica)
            || self.sending.iter().any(|sending| sending.to == replica && !sending.is_routine)
    }

    /// Whether a member waits for a snapshot that could be sent now.
    pub fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() && self.sending.iter().all(|sending| sending.is_routine)
    }

    /// Whether a snapshot later than `saved` is on its way to the member, or has only just arrived.
    pub fn has_lately_sent(&self, cx: &Context, to: Replica, saved: u64) -> bool {
        self.sending.iter().any(|sending| sending.to == to)
            || self.sent.iter().any(|&(whom, index, at)| whom == to && index > saved && cx.since(at) < SAVING_GRACE)
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.sending.is_empty()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.waiting.retain(|replica| replica.node != node);
        self.sending.retain(|sending| sending.to.node != node);
    }
}

impl Group {
    pub fn sending_bytes(&self) -> usize {
        self.transfers.sending.iter().map(|sending| sending.file.len()).max().unwrap_or(0)
    }

    pub(super) fn trim_entries(&mut self, cx: &Context) {
        let tail_bytes = tail_bytes(cx.snapshot_after_bytes);
        if self.raft.store().bytes() <= tail_bytes {
            return;
        }
        let (applied, base) = (self.applied(), self.raft.store().base_index());
        let (mut needed_after, mut limit) = (applied, BACKLOG_BYTES_MAX.min(cx.snapshot_after_bytes));
        if let Some(index) = self.standby_index {
            (needed_after, limit) = (index.min(applied), REBUILD_BYTES_MAX);
        }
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

    /// The size of the delivered entries that it keeps in memory: those that a member or a load is about to use, and the others.
    pub fn kept_bytes(&self, cx: &Context) -> Kept {
        let (store, applied) = (self.raft.store(), self.applied());
        let peers = self.owner.iter().flat_map(|owner| &owner.peers);
        let users = peers.filter(|peer| peer.is_rebuilding || (peer.is_live(cx) && peer.holds >= store.base_index()));
        let used_after = users.map(|peer| peer.holds).chain(self.standby_index).fold(applied, u64::min);
        let (from_used, undelivered) = (store.bytes_after(used_after), store.bytes_after(applied));
        Kept { used: (from_used - undelivered) as usize, spare: (store.bytes() - from_used) as usize }
    }

    pub fn stored_bytes(&self) -> u64 {
        self.raft.store().bytes()
    }

    /// Forgets the oldest delivered entries. A member that turns out to need them gets a snapshot.
    pub fn keep_at_most(&mut self, bytes: usize) {
        let applied = self.applied();
        let undelivered = self.raft.store().bytes_after(applied);
        self.raft.mut_store().trim(applied, undelivered + bytes as u64);
    }

    /// Finds followers that need entries which are no longer in memory.
    pub(super) fn find_stragglers(&mut self, cx: &Context) {
        let Some(owner) = &mut self.owner else { return };
        for peer in &mut owner.peers {
            let Some(progress) = self.raft.prs().get(peer.replica.raft_id()) else { continue };
            if self.transfers.is_copying_to(peer.replica) {
                continue;
            }
            if progress.matched >= owner.recent_commit || cx.since(peer.last_sign()) > 2000 * MS {
                peer.is_rebuilding = false;
            }
            if progress.next_idx <= self.raft.store().base_index()
                && peer.joined.is_none()
                && peer.is_live(cx)
                && cx.links.health(peer.replica.node) > Health::Unfit
            {
                self.transfers.waiting.push(peer.replica);
            }
        }
    }

    /// For a member whose node says that it has never had its copy.
    pub(super) fn offer_first_copy(&mut self, cx: &Context, to: Replica) {
        let is_founding = self.compaction.fork.is_none() && self.committed() == Position::ORIGIN.index;
        let is_up_to_us = match &self.owner {
            Some(owner) => owner.peer(to).is_some_and(|peer| peer.heard_at.is_none()),
            None => !self.has_owner(cx) && (is_founding || self.losses.has_said_it_for(cx, to.node) >= RETURN_GRACE),
        };
        if is_up_to_us && cx.now >= self.transfers.no_copies_before && !self.transfers.is_copying_to(to) {
            self.transfers.waiting.push(to);
        }
    }

    /// Keeps the entries after the snapshot that is about to be encoded for those who wait.
    pub(super) fn hold_entries_for_copies(&mut self) {
        let applied = self.applied();
        for peer in self.owner.iter_mut().flat_map(|owner| &mut owner.peers) {
            if self.transfers.waiting.contains(&peer.replica) {
                (peer.is_rebuilding, peer.holds) = (true, applied);
            }
        }
    }

    /// Sends the file to those who wait for one. If none does, an owner sends it to all who are keeping up. That is
    /// slow, and the node's next copy would have to wait for it.
    pub fn start_sending(&mut self, cx: &mut Context, meta: &SnapshotMeta, file: Bytes) {
        let index = meta.position.index;
        self.compaction.is_requested = false;
        self.transfers.sent.clear();
        self.transfers.sending.retain(|sending| !sending.is_routine);
        self.transfers.waiting.retain(|&to| self.membership.contains(to));
        let waiting = self.transfers.waiting.len();
        for to in self.transfers.waiting.extract_if(.., |to| meta.membership.contains(*to)) {
            self.transfers.sending.push(Sending::new(to, index, file.clone(), false, cx.jitter(u64::MAX), cx.now));
            if let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(to)) {
                (peer.is_rebuilding, peer.holds) = (true, index);
            }
        }
        if self.transfers.waiting.len() < waiting {
            return;
        }
        for peer in self.owner.iter().flat_map(|owner| &owner.peers) {
            let to = peer.replica;
            if peer.is_live(cx) && meta.membership.contains(to) && !self.transfers.is_copying_to(to) {
                self.transfers.sending.push(Sending::new(to, index, file.clone(), true, cx.jitter(u64::MAX), cx.now));
            }
        }
    }

    pub(super) fn send_chunks(&mut self, cx: &mut Context) {
        self.transfers.sending.retain(|sending| !sending.is_hopeless(cx.now));
        for at in 0..self.transfers.sending.len() {
            while let Some(chunk) = self.transfers.sending[at].poll(cx.now) {
                let chunk = Chunk { skips: self.skips.clone(), ..chunk };
                self.send(cx, self.transfers.sending[at].to, Body::Chunk(chunk));
            }
        }
    }

    pub(super) fn on_chunk_ack(&mut self, cx: &mut Context, from: Replica, ack: ChunkAck) {
        let Some(at) = self.transfers.sending.iter().position(|sending| sending.is_answered_by(from, &ack)) else {
            return;
        };
        if !ack.done {
            return self.transfers.sending[at].acknowledge(cx.now, &ack);
        }
        let Sending { index, is_routine, .. } = self.transfers.sending.remove(at);
        if is_routine {
            self.transfers.sent.push((from, index, cx.now));
        } else if let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(from))
            && peer.joined.is_none()
            && let Some(progress) = self.raft.mut_prs().get_mut(from.raft_id())
        {
            peer.heard_at = Some(cx.now);
            progress.become_probe();
            progress.next_idx = progress.next_idx.max(index + 1);
            self.raft.send_append(from.raft_id());
            // A new copy takes no entries before it is on the roll.
            self.call_roll(cx);
        }
    }

    pub fn is_behind(&self, position: Position) -> bool {
        // No true snapshot disagrees with a committed entry.
        position.index > self.committed()
            || (position.index > self.applied() && self.raft.raft_log.match_term(position.index, position.term))
    }

    /// Moves on to a received snapshot, which is already on disk and later than all that was delivered.
    pub fn install(&mut self, cx: &mut Context, meta: SnapshotMeta, bytes: u64) {
        if self.owner.is_some() {
            self.step_down(cx);
        }
        self.log_changes(cx);
        let Position { term, index } = meta.position;
        // Entries that agree with the snapshot may have been acknowledged, so they stay.
        let agrees = self.raft.raft_log.match_term(index, term);
        let entries = if agrees { self.raft.store().after(index).cloned().collect() } else { Vec::new() };
        let unsent = std::mem::take(&mut self.raft.msgs);
        self.raft = start_raft(self.me, &meta, self.record().hard, entries);
        self.raft.msgs = unsent;
        (self.membership, self.skips) = (meta.membership, meta.skips);
        self.unsynced.clear();
        self.snapshot_saved(index, bytes);
        self.loading.delivered_at = cx.now;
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
        let mut child = Group::new(cx, SnapshotMeta::first(shard, membership), None, log);
        child.compaction.fork = Some((self.shard, self.applied()));
        child.transfers.no_copies_before = cx.now + FORK_GRACE;
        child.extend_roll(cx, &self.roll);
        if is_new {
            // A disk that has gone back to before the split meets it again, at the latest as it catches up.
            let is_live =
                (self.has_had_proof() || cx.trusts_disk) && (self.is_new || self.catch_up_to != Some(self.applied()));
            // If the whole group has gone back, it makes the split again.
            let is_first_time = is_live && !self.may_have_forked_before(shard);
            child.start_new(cx, is_first_time, self.is_reigning().then_some(FORK_GRACE));
            child.inherit_doubts(self);
        }
        child
    }
}
