//! How two members bring a group back when the other two have lost their copies.
//!
//! Every commit and every election took three of the four, so one of the two survivors has seen it. Together they may
//! therefore elect an owner and commit: any ordinary quorum includes one of them, so the lost disks can undo nothing if they
//! come back. Such an owner does not reign. It only seats the new disks, in the usual steps, until three voters are left.
//! A group of five is never rescued: three survivors are a quorum, and two may have missed a commit.
//!
//! A copy counts as lost only on the word of its own node, or of an operator who has barred its disk. Silence never does.
//!
//! Worlds that releases founded share one id. There the two may be folders of an earlier world, and the disks that lack their
//! shard the true ones. So a disk's word counts only if it has shown that it is of no other world, and nothing says otherwise.

use super::Group;
use crate::{
    context::Context,
    membership::{DiskId, Member, Replica, reached_by, witnesses_needed},
    message::Standing,
    timing::{RESCUE_AFTER, STANDING_LIFE},
};
use lanternfall_model::{Micros, NodeId, QUORUM};
use std::collections::BTreeMap;

/// What nodes have said of their disks since they last started.
#[derive(Default)]
pub struct Losses(BTreeMap<NodeId, Said>);

struct Said {
    standing: Standing,
    /// Since when it has said the same of its disk, and when it last did.
    since: Micros,
    at: Micros,
}

impl Losses {
    pub fn note(&mut self, now: Micros, node: NodeId, standing: Standing) {
        let is_same = |old: &&Said| (old.standing.disk, old.standing.dropped) == (standing.disk, standing.dropped);
        let since = self.0.get(&node).filter(is_same).map_or(now, |old| old.since);
        self.0.insert(node, Said { standing, since, at: now });
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    fn lately_said(&self, cx: &Context, node: NodeId) -> Option<&Said> {
        self.0.get(&node).filter(|said| cx.since(said.at) < STANDING_LIFE)
    }

    pub fn has_said_it_for(&self, cx: &Context, node: NodeId) -> Micros {
        self.lately_said(cx, node).map_or(0, |said| cx.since(said.since))
    }

    pub fn standing(&self, cx: &Context, node: NodeId) -> Option<Standing> {
        self.lately_said(cx, node).map(|said| said.standing)
    }
}

impl Group {
    /// A disk with a copy that its member does not have may be another world's. It is then given up in no group, since it has
    /// no copy of a shard that only this one's world split off.
    pub fn note_if_strange(&self, cx: &mut Context, held: Replica, disk: DiskId) {
        let Some(member) = self.membership.newest_on(held.node) else { return };
        if !cx.world.lacks_id() || disk == member.disk || held.seat == 0 {
            return;
        }
        if held.seat <= member.replica.seat {
            cx.strange_disks.insert(disk, Micros::MAX);
        } else if !self.has_seated(held, disk) {
            // This copy may only be behind, so the doubt lasts no longer than the word that raised it.
            let until = cx.strange_disks.entry(disk).or_default();
            *until = (*until).max(cx.now + STANDING_LIFE);
        }
    }

    fn has_seated(&self, replica: Replica, disk: DiskId) -> bool {
        let mut memberships = self.undelivered_memberships().chain([self.membership.clone()]);
        memberships.any(|membership| membership.seats(replica, disk))
    }

    /// No node sends itself a `Standing`. But a later seat on this node's other disk is as lost to this member as to the others.
    pub(super) fn note_own_standing(&mut self, cx: &Context) {
        let standing =
            Standing { disk: cx.wal.disk(), held: self.me.seat, dropped: 0, moved_on: false, is_no_stranger: false };
        self.losses.note(cx.now, cx.node, standing);
    }

    /// An operator has barred its disk, or the group has seated this very copy in its place. No node sends itself word of that.
    fn is_surely_lost(&self, cx: &Context, member: &Member) -> bool {
        let Member { replica: Replica { node, seat }, disk } = *member;
        let is_own_earlier_seat = node == self.me.node && seat < self.me.seat;
        cx.bars.contains(&disk) || (is_own_earlier_seat && self.has_seated(self.me, cx.wal.disk()))
    }

    /// Whether an operator's word covers whatever disk the node has now.
    pub(super) fn is_declared_lost(&self, cx: &Context, node: NodeId) -> bool {
        match cx.bars.is_marked(cx.world, node) {
            true => cx.bars.is_lost(cx.world, node),
            false => self.membership.newest_on(node).is_some_and(|member| cx.bars.contains(&member.disk)),
        }
    }

    /// For how long the member's node has said that the copy is lost. A node that has left the group in good order, or
    /// holds a seat that this copy has never heard of, only shows that this copy is behind.
    pub(super) fn lost_for(&self, cx: &Context, member: &Member) -> Option<Micros> {
        if self.is_surely_lost(cx, member) {
            return Some(Micros::MAX);
        }
        let Member { replica: Replica { node, seat }, .. } = *member;
        let Said { standing, since, .. } = self.losses.lately_said(cx, node)?;
        let Standing { disk, held, dropped, moved_on, .. } = *standing;
        let is_seated = || self.has_seated(Replica { node, seat: held }, disk);
        let has_left = moved_on && (held >= seat || dropped == seat || dropped >= self.membership.next_seat);
        (standing.has_lost(member) && !has_left && (held < seat || is_seated())).then(|| cx.since(*since))
    }

    /// The wait lets a copy that is merely behind hear so, and an operator mount a disk that was forgotten.
    pub(super) fn is_given_up(&self, cx: &Context, member: &Member) -> bool {
        self.is_surely_lost(cx, member)
            || (self.lost_for(cx, member).is_some_and(|span| span >= RESCUE_AFTER)
                && self.is_of_this_world(cx, member, self.losses.0[&member.replica.node].standing.disk))
    }

    fn is_of_this_world(&self, cx: &Context, member: &Member, disk: DiskId) -> bool {
        let is_familiar = !cx.world.lacks_id() || disk == member.disk || cx.familiar_disks.contains(&disk);
        is_familiar && cx.strange_disks.get(&disk).is_none_or(|until| cx.now >= *until)
    }

    /// Whether those who are left have seen every decision, but are too few to make another.
    fn has_only_witnesses_left(&self, cx: &Context, voters: &[Member]) -> bool {
        let left = voters.iter().filter(|voter| !self.is_given_up(cx, voter)).count();
        (witnesses_needed(voters)..QUORUM).contains(&left)
    }

    pub(super) fn needs_rescue(&self, cx: &Context) -> bool {
        self.membership.voter_sets().any(|voters| self.has_only_witnesses_left(cx, voters))
    }

    /// The greatest value that a quorum has reached, where two voters are one if the others are lost.
    pub(super) fn survivors_value(&self, cx: &Context, value: impl Fn(Replica) -> u64) -> u64 {
        let of = |voters: &[Member]| {
            if self.has_only_witnesses_left(cx, voters) {
                let survivors = voters.iter().filter(|voter| !self.is_given_up(cx, voter));
                survivors.map(|voter| value(voter.replica)).min().unwrap_or(0)
            } else {
                reached_by(QUORUM, voters, &value)
            }
        };
        self.membership.voter_sets().map(of).min().unwrap_or(0)
    }

    /// The voters' nodes that have no seat but on a barred disk.
    pub(super) fn barred_nodes(&self, cx: &Context) -> Vec<NodeId> {
        let newest = self.membership.voters.iter().filter_map(|voter| self.membership.newest_on(voter.replica.node));
        newest.filter(|member| cx.bars.contains(&member.disk)).map(|member| member.replica.node).collect()
    }

    pub(super) fn is_rescuing(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.is_rescuing)
    }

    pub(super) fn commit_with_survivors(&mut self, cx: &Context) {
        if self.is_rescuing() {
            let saved = |voter| if voter == self.me { self.raft.raft_log.persisted } else { self.matched(voter) };
            let index = self.survivors_value(cx, saved);
            let term = self.raft.term;
            self.raft.raft_log.maybe_commit(index, term);
        }
    }

    /// From then on it is an owner like any other, whose reign begins once it has loaded the shard.
    pub(super) fn end_rescue_if_over(&mut self, cx: &Context) {
        if self.is_rescuing()
            && !self.needs_rescue(cx)
            && let Some(owner) = &mut self.owner
        {
            (owner.is_rescuing, owner.since) = (false, cx.now);
        }
    }
}
