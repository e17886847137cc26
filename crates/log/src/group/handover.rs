//! Passing a shard to another member without waiting for a timeout.
//!
//! Guard 4: the successor's election ignores promises, so the owner gives up its lease first, and for the rest of the
//! term. If the successor does not take over, the old owner must itself win a new term.

use super::{Group, owner::Owner};
use crate::{
    Vacancy,
    context::Context,
    membership::Replica,
    message::{Body, Health},
    timing::{DISK_STALLED, DISK_STUCK, HANDOVER, MEMBER_MISSED, PREPARED, RETIRING, RETURN_AFTER},
};
use lanternfall_model::Micros;
use raft::{
    StateRole,
    eraftpb::{self, MessageType},
};
use std::cmp::Reverse;

pub struct Handover {
    pub to: Replica,
    pub expires_at: Micros,
}

impl Group {
    /// The voters that are keeping up, on nodes at least this healthy.
    fn fit_voters(&self, cx: &Context, owner: &Owner, health: Health) -> impl Iterator<Item = Replica> {
        let voters = self.membership.voters.iter().map(|member| member.replica);
        voters.filter(move |&voter| self.is_keeping_up(cx, owner, voter) && cx.links.health(voter.node) >= health)
    }

    pub(super) fn successor(&self, cx: &Context, owner: &Owner, health: Health) -> Option<Replica> {
        self.fit_voters(cx, owner, health).min_by_key(|&voter| self.place_in_line(cx, voter))
    }

    /// On busy machines some follower is always a tick behind. If that ruled it out, the quickest would inherit everything.
    fn possible_heirs(&self, cx: &Context, owner: &Owner) -> impl Iterator<Item = Replica> {
        self.membership.voters.iter().map(|member| member.replica).filter(move |&voter| {
            let kept_up_at = owner.peer(voter).filter(|peer| peer.is_live(cx)).and_then(|peer| peer.kept_up_at);
            kept_up_at.is_some_and(|at| cx.since(at) < MEMBER_MISSED) && cx.links.health(voter.node) >= Health::Working
        })
    }

    /// The lines of succession spread a node's own shards evenly, but not those that it has borrowed or inherited.
    fn choose_heir(&mut self, cx: &mut Context) {
        let Some(owner) = self.owner.as_ref().filter(|owner| owner.handover.is_none()) else { return };
        if self.possible_heirs(cx, owner).any(|voter| Some(voter) == owner.heir) {
            return;
        }
        if let Some(owned) = owner.heir.and_then(|former| cx.bequests.get_mut(&former.node)) {
            *owned = owned.saturating_sub(1);
        }
        let owned = |node| cx.bequests.get(&node).copied().unwrap_or(cx.links.condition(node).owned);
        let fit = self.possible_heirs(cx, owner);
        let heir = fit.min_by_key(|&voter| (cx.is_sick(voter.node), owned(voter.node), self.place_in_line(cx, voter)));
        let bequest = heir.map(|heir| (heir.node, owned(heir.node).saturating_add(1)));
        cx.bequests.extend(bequest);
        self.owner.as_mut().expect("checked above").heir = heir;
    }

    pub fn consider_handover(&mut self, cx: &mut Context) {
        if cx.is_retiring {
            self.choose_heir(cx);
        }
        let Some(owner) = self.owner.as_ref().filter(|owner| owner.handover.is_none()) else { return };
        let stall = cx.disk_stall();
        if cx.is_retiring || stall >= DISK_STUCK {
            let cause = if cx.is_retiring { "this node is stopping" } else { "this node's disk is stuck" };
            let can_serve = owner.is_reigning && stall < DISK_STALLED;
            let heir = owner.heir.filter(|&heir| can_serve || self.is_keeping_up(cx, owner, heir));
            match heir.or_else(|| self.successor(cx, owner, Health::Working)) {
                Some(successor) => {
                    let is_keeping_up = self.is_keeping_up(cx, owner, successor);
                    let is_prepared = !can_serve || self.prepare(cx, successor, RETIRING);
                    if is_keeping_up && is_prepared {
                        self.hand_over(cx, successor, cause);
                    }
                }
                None if cx.since(owner.since) > HANDOVER => self.abdicate(cx, cause),
                None => {}
            }
        } else if cx.is_sick(cx.node) || cx.bulk_lane.overdue() > 0 || stall >= DISK_STALLED + cx.patience.for_load() {
            // If the others have been slow too, they probably share the cause, and moving would not help.
            let can_vote = |voter: Replica| {
                owner.peer(voter).is_some_and(|peer| peer.is_live(cx)) && cx.links.health(voter.node) > Health::Unfit
            };
            // One whose snapshots hang can still save its vote.
            let can_vote = |voter| can_vote(voter) || (voter == self.me && cx.bulk_lane.overdue() > 0);
            let others_can_elect = self.membership.quorum_value(|voter| can_vote(voter).into()) == 1;
            let Some(successor) = self.successor(cx, owner, Health::Steady).filter(|_| others_can_elect) else {
                return;
            };
            let can_serve = self.holds_lease(cx, cx.now) && stall < DISK_STALLED;
            if !can_serve || self.prepare(cx, successor, PREPARED) {
                let cause = cx
                    .vitals
                    .sickness
                    .map_or("this node's disk is slow".into(), |it| format!("this node is sick: {it}"));
                self.hand_over(cx, successor, &cause);
            }
        } else if let Some(preferred) = self.successor(cx, owner, Health::Steady)
            && preferred.node == self.membership.target[0]
            && owner.is_reigning
            && !self.is_reconfiguring()
            && owner.peer(preferred).is_some_and(|peer| cx.since(peer.answering_since) >= RETURN_AFTER)
            && owner.offered_at.is_none_or(|at| cx.since(at) > HANDOVER)
            && self.prepare(cx, preferred, Micros::MAX)
        {
            self.send(cx, preferred, Body::Offer { term: self.raft.term });
            self.owner.as_mut().expect("checked above").offered_at = Some(cx.now);
        }
    }

    /// The preferred member may hear the owner and no one else, so it tries its links before it accepts.
    pub(super) fn on_offer(&mut self, cx: &mut Context, from: Replica, term: u64) {
        if (self.raft.term, self.raft.leader_id) == (term, from.raft_id()) && self.can_campaign(cx) {
            self.election.offer = Some((term, Vec::new()));
            self.inquire(cx);
        }
    }

    pub(super) fn count_towards_offer(&mut self, cx: &mut Context, from: Replica) {
        let Some((term, answered)) = &mut self.election.offer else { return };
        if !answered.contains(&from) {
            answered.push(from);
        }
        if self.membership.quorum_value(|voter| (voter == self.me || answered.contains(&voter)).into()) == 1 {
            let accept = Body::Accept { term: *term };
            self.election.offer = None;
            if self.raft.leader_id != raft::INVALID_ID {
                self.send(cx, Replica::from_raft_id(self.raft.leader_id), accept);
            }
        }
    }

    pub(super) fn on_accept(&mut self, cx: &mut Context, from: Replica, term: u64) {
        if let Some(owner) = &self.owner
            && owner.term == term
            && owner.is_reigning
            && owner.offered_at.is_some_and(|at| cx.since(at) <= HANDOVER)
            && self.successor(cx, owner, Health::Steady) == Some(from)
            && !self.is_reconfiguring()
        {
            self.hand_over(cx, from, "the map prefers that node");
        }
    }

    pub(super) fn hand_over(&mut self, cx: &mut Context, to: Replica, cause: &str) {
        self.renounce(cx, &format!("it goes to node {}: {cause}", to.node));
        if let Some(owner) = &mut self.owner {
            owner.handover = Some(Handover { to, expires_at: cx.now + HANDOVER });
        }
        self.run_handover(cx);
    }

    pub(super) fn run_handover(&mut self, cx: &mut Context) {
        let Some(handover) = self.owner.as_ref().and_then(|owner| owner.handover.as_ref()) else { return };
        let term = self.raft.term;
        if cx.now < handover.expires_at {
            self.send(cx, handover.to, Body::TakeOver { term, last_index: self.last_index() });
        } else {
            self.step_down(cx);
            self.election.succession = Some((term, self.last_index()));
        }
    }

    /// Steps down at once, and tells the member with the longest log not to wait.
    pub(super) fn abdicate(&mut self, cx: &mut Context, cause: &str) {
        let others = self.membership.voters.iter().map(|member| member.replica).filter(|&voter| voter != self.me);
        let best = others.max_by_key(|&voter| (self.matched(voter), Reverse(self.place_in_line(cx, voter))));
        self.leave_office(cx, cause);
        if let Some(successor) = best {
            self.send(cx, successor, Body::TakeOver { term: self.raft.term, last_index: self.last_index() });
        }
    }

    pub(super) fn on_take_over(&mut self, from: Replica, term: u64, last_index: u64) {
        if term == self.raft.term && self.owner.is_none() {
            self.election.succession = Some((term, last_index));
            self.election.vacancy = Some(Vacancy::Handover(from.node));
        }
    }

    pub(super) fn take_over_if_ready(&mut self, cx: &mut Context) {
        let Some((term, last_index)) = self.election.succession.filter(|_| self.ending.is_none()) else { return };
        if term != self.raft.term || self.raft.state != StateRole::Follower || !self.can_campaign(cx) {
            self.election.succession = None;
        } else if self.last_index() >= last_index {
            // raft-rs declines until every committed change of members has been delivered.
            drop(self.raft.step(eraftpb::Message { msg_type: MessageType::MsgTimeoutNow, ..Default::default() }));
            if self.raft.state == StateRole::Candidate {
                self.election.succession = None;
                self.tally.begin_handover();
                self.await_ballots(cx);
            }
        }
    }
}
