//! Which votes a candidate counts.
//!
//! A member that has restarted may have an old disk, and cannot know. One such in a quorum is harmless. With two, the only
//! member that has the latest entries may be the fourth. So such a quorum counts only if the fourth agrees as well, or has
//! lost its copy, or once they have waited `DOUBT` for it.

use super::Group;
use crate::{
    context::Context,
    membership::{Member, Replica},
    message::Append,
    timing::{DOUBT, DOUBT_GAP},
};
use lanternfall_model::{Micros, VOTERS};
use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};

/// Members that stop waiting skip this many terms, so that the fourth cannot take their entries for its own.
const TERMS_SKIPPED: u64 = 1 << 10;

#[derive(Default)]
pub struct Tally {
    /// The term that the votes are for, and whether in its trial.
    round: (u64, bool),
    /// Each with whether its copy is proven.
    grants: Vec<(Replica, bool)>,
    /// The term whose trial has left no doubt of this log.
    cleared_term: u64,
    /// Since when a quorum has agreed but for its doubts, and when it last did.
    waiting: Option<(Micros, Micros)>,
    has_skipped_terms: bool,
}

impl Tally {
    pub fn begin_trial(&mut self) {
        self.grants.clear();
    }

    pub fn end_wait(&mut self) {
        (self.waiting, self.has_skipped_terms) = (None, false);
    }

    /// For how long the three have waited together. The time that any of them was alone does not count.
    fn wait(&mut self, now: Micros) -> Micros {
        let since = self.waiting.filter(|&(_, last)| now < last + DOUBT_GAP).map_or(now, |(since, _)| since);
        self.waiting = Some((since, now));
        now - since
    }
}

impl Group {
    /// Whether this copy cannot have forgotten anything that matters.
    pub(super) fn is_proven(&self, cx: &Context) -> bool {
        self.is_caught_up || self.is_new || cx.trusts_disk
    }

    /// Whether a set of voters has agreed as a whole, or by a quorum of which so many are proven.
    fn have_agreed(&self, cx: &Context, voters: &[Member], proven: usize) -> bool {
        let proof_of = |voter: &Member| {
            let grant = self.tally.grants.iter().find(|(from, _)| *from == voter.replica);
            if voter.replica == self.me { Some(self.is_proven(cx)) } else { grant.map(|(_, is_proven)| *is_proven) }
        };
        let granted = voters.iter().filter_map(proof_of);
        (granted.clone().count() >= VOTERS - 1 && granted.filter(|is_proven| *is_proven).count() >= proven)
            || voters.iter().all(|voter| proof_of(voter).is_some() || self.lost_for(cx, voter).is_some())
    }

    /// Takes a vote for the campaign that is under way, and gives raft-rs those that count.
    pub(super) fn count_vote(&mut self, cx: &mut Context, from: Replica, is_proven: bool, term: u64) {
        let state = self.raft.state;
        let is_trial = state == StateRole::PreCandidate;
        if std::mem::replace(&mut self.tally.round, (term, is_trial)) != (term, is_trial) {
            self.tally.grants.clear();
        }
        self.tally.grants.retain(|(earlier, _)| *earlier != from);
        self.tally.grants.push((from, is_proven));
        let agree = |proven| self.membership.voter_sets().all(|voters| self.have_agreed(cx, voters, proven));
        if (is_trial || self.tally.cleared_term != term) && !agree(VOTERS - 2) {
            if !agree(0) || self.tally.wait(cx.now) < DOUBT {
                return;
            } else if !std::mem::replace(&mut self.tally.has_skipped_terms, true) {
                cx.note(format!("shard {} has restarted, and waits no longer for its fourth member", self.shard));
                self.election.due_at = cx.now;
                return self.raft.become_follower(self.raft.term + TERMS_SKIPPED, raft::INVALID_ID);
            }
        }
        self.tally.cleared_term = term;
        let mut voters = Vec::from_iter(self.tally.grants.iter().map(|(voter, _)| *voter));
        let is_behind = self.election.later_membership.as_ref().is_some_and(|it| it.since.index > self.applied());
        if !is_behind && self.survivors_value(cx, |voter| (voter == self.me || voters.contains(&voter)).into()) == 1 {
            voters.extend(self.membership.all_voters().filter(|it| self.is_given_up(cx, it)).map(|it| it.replica));
        }
        let kind = if is_trial { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse };
        for voter in voters {
            if self.raft.state == state {
                self.step_raft(cx, voter, kind, eraftpb::Message { term, ..Default::default() });
            }
        }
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

    /// The copy then takes no further part, so that its files stay as they are.
    pub(super) fn stand_apart(&mut self, cx: &mut Context, owner: Replica) {
        self.step_down(cx);
        (self.is_apart, self.is_caught_up) = (true, false);
        cx.note(format!(
            "shard {} has saved changes here that its owner, node {}, lacks: two other members have old disks. Stop this \
             node and keep a copy of its folder, which may be the only one with those changes",
            self.shard, owner.node
        ));
    }
}
