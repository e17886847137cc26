//! Taking entries and heartbeats from the owner.

use super::{Group, election::Promise, store};
use crate::{
    context::Context,
    membership::Replica,
    message::{Append, Beat, Body, Echo},
    timing::{DISK_STUCK, FALLEN_BEHIND, Lease, PROMISE},
};
use lanternfall_model::Micros;
use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};

impl Group {
    pub(super) fn on_append(&mut self, cx: &mut Context, from: Replica, append: Append) {
        if !append.is_valid() {
            return;
        }
        if self.is_contradicted_by(&append) {
            return self.stand_apart(cx, from);
        }
        let Append { term, stamp, after, commit, entries, .. } = append;
        if cx.has_room_for_entries() {
            let entries = (after.index + 1..).zip(entries).map(|(index, entry)| store::to_raft(index, entry)).collect();
            let message = eraftpb::Message {
                term,
                index: after.index,
                log_term: after.term,
                commit,
                entries,
                ..Default::default()
            };
            self.step_raft(cx, from, MessageType::MsgAppend, message);
        }
        self.heard_owner(cx, from, term, stamp, commit);
    }

    /// The echo does not wait for the disk. The promise behind it is kept by the clock, and a restart renews it.
    pub(super) fn on_beat(&mut self, cx: &mut Context, from: Replica, beat: Beat) {
        let commit = beat.commit.min(beat.matched);
        if commit > self.last_index() && beat.term >= self.raft.term {
            return;
        }
        let message = eraftpb::Message { term: beat.term, commit, ..Default::default() };
        self.step_raft(cx, from, MessageType::MsgHeartbeat, message);
        self.raft.msgs.pop_if(|message| message.msg_type == MessageType::MsgHeartbeatResponse);
        if self.heard_owner(cx, from, beat.term, beat.stamp, beat.commit) {
            let has_answered_all = self.held.is_empty() && self.raft.msgs.is_empty() && cx.disk_stall() < DISK_STUCK;
            let echo =
                Echo { term: beat.term, stamp: beat.stamp, clock: cx.now, sent: has_answered_all.then_some(beat.sent) };
            self.send(cx, from, Body::Echo(echo));
        }
    }

    /// Renews the promise, if `from` is the owner that raft-rs follows.
    fn heard_owner(&mut self, cx: &mut Context, from: Replica, term: u64, stamp: Micros, commit: u64) -> bool {
        if (self.raft.state, self.raft.term, self.raft.leader_id) != (StateRole::Follower, term, from.raft_id()) {
            return false;
        }
        self.heard_stamp = self.heard_stamp.max((term, stamp));
        self.promise(cx, Promise { owner: from, heard_at: cx.now, lease: Lease::LONGEST, until: cx.now + PROMISE });
        self.hear_commit(cx, commit);
        true
    }

    /// Takes the commit index that its owner has named.
    pub(super) fn hear_commit(&mut self, cx: &Context, commit: u64) {
        self.heard_commit = commit;
        let saved = self.raft.raft_log.persisted;
        self.owed = self.owed.filter(|&(_, index)| index > saved).or((commit > saved).then_some((cx.now, commit)));
        if self.may_catch_up(cx) {
            self.catch_up_to.get_or_insert(commit);
        }
        self.check_caught_up();
    }

    /// Whether an owner is there, and has committed entries that this copy lacks.
    pub fn is_lagging(&self, cx: &Context) -> bool {
        self.heard_commit > self.last_index() && self.has_owner(cx)
    }

    /// Whether this disk still lacks an entry that was committed long ago.
    pub(super) fn has_fallen_behind(&self, cx: &Context) -> bool {
        self.owed.is_some_and(|(since, index)| index > self.raft.raft_log.persisted && cx.since(since) >= FALLEN_BEHIND)
    }

    /// A new owner's commit index can lag, so this copy must also have reached the owner's term.
    pub(super) fn check_caught_up(&mut self) {
        let has_reached =
            |goal: Option<u64>| goal.is_some_and(|index| self.applied() >= index) && self.raft.apply_to_current_term();
        let is_renewed = self.lapse.as_ref().is_some_and(|lapse| has_reached(lapse.ends_at));
        if !self.is_caught_up && has_reached(self.catch_up_to) {
            (self.is_caught_up, self.election.may_vote) = (true, true);
        }
        if is_renewed {
            self.end_lapse();
        }
    }
}
