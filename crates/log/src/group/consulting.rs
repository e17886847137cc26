//! Guard 7: members that cannot vouch for their membership consult the nodes that the map names.
//!
//! Witnesses know of every change of members, so their election needs no one else. Without witnesses, all who agree may
//! remember a group that has long moved on, and a lost copy says nothing of where it went. The same holds for a group's first
//! election, since a parent that has gone back repeats its splits, and for a rescue, which rests on only two members' proofs.
//!
//! Such a candidate also needs a word from each node that the shard may have moved to: that it has no copy, or that it knows
//! of no commit which the candidate lacks. A node is excused only while an operator has declared it lost.

use super::Group;
use crate::{
    context::Context,
    membership::Replica,
    message::{Ballot, Body, COUNTER_MAX, Canvass, Position, Round, Standing},
    timing::STANDING_LIFE,
};
use lanternfall_model::{Micros, NodeId, ShardId};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Consulting {
    /// When each node with a copy and no vote last showed that it is not ahead.
    cleared: BTreeMap<NodeId, Micros>,
    /// The highest shard that the map had while this copy could not tell which splits had happened.
    newest_earlier_shard: Option<ShardId>,
    /// Whether that map was current. A member that keeps its proof after that has seen every later split for the first time.
    was_map_current: bool,
}

impl Consulting {
    pub fn forget(&mut self, node: NodeId) {
        self.cleared.remove(&node);
    }
}

impl Group {
    /// Call it with each map, and when a proof is lost.
    pub fn note_map(&mut self, cx: &Context) {
        if !self.consulting.was_map_current || !(self.has_had_proof() || cx.trusts_disk) {
            self.consulting.newest_earlier_shard = cx.listing.newest_shard();
            self.consulting.was_map_current = cx.listing.is_current;
        }
    }

    pub(super) fn may_have_forked_before(&self, child: ShardId) -> bool {
        Some(child) <= self.consulting.newest_earlier_shard
    }

    fn has_voter_on(&self, node: NodeId) -> bool {
        self.membership.all_voters().any(|voter| voter.replica.node == node)
    }

    fn nodes_to_consult(&self, cx: &Context) -> Vec<NodeId> {
        let mut nodes = cx.listing.members(self.shard).to_vec();
        if self.has_witnesses(cx) {
            nodes.retain(|node| !self.has_voter_on(*node));
        } else if self.needs_rescue(cx) && !self.barred_nodes(cx).is_empty() {
            // An earlier rescue may have seated any node, before the map could say so.
            nodes.extend(cx.listing.nodes_in_use());
        }
        nodes
    }

    fn must_consult(&self, cx: &Context) -> bool {
        !self.has_witnesses(cx) || self.needs_rescue(cx) || self.committed() == Position::ORIGIN.index
    }

    /// A node that may have a later history than all who have voted.
    pub(super) fn unheard_node(&self, cx: &Context) -> Option<NodeId> {
        let is_heard = |node: &NodeId| {
            let has_no_seat =
                |Standing { held, .. }| held == 0 || self.membership.has_removed(Replica { node: *node, seat: held });
            self.has_grant_from(*node)
                || self.consulting.cleared.get(node).is_some_and(|at| cx.since(*at) < STANDING_LIFE)
                || self.losses.standing(cx, *node).is_some_and(has_no_seat)
                || self.is_declared_lost(cx, *node)
        };
        self.must_consult(cx).then(|| self.nodes_to_consult(cx))?.into_iter().find(|node| !is_heard(node))
    }

    /// An old map is as misleading as an old membership. Only voters that all agree may do with one that lists their shard.
    pub(super) fn is_borne_out_by_map(&self, cx: &Context) -> bool {
        let is_map_enough = cx.listing.is_current || (self.is_unanimous(cx) && cx.listing.has(self.shard));
        !self.must_consult(cx) || (is_map_enough && self.unheard_node(cx).is_none())
    }

    /// With each trial, by what the last one showed. A voter's node says what it holds in answer to the trial itself.
    pub(super) fn consult(&self, cx: &mut Context) {
        let (index, term) = self.raft.raft_log.commit_info();
        let (last, commit, is_rescue) = (self.last_position(), Position { term, index }, self.needs_rescue(cx));
        let canvass = Canvass { round: Round::Trial, term: self.raft.term + 1, last, commit, is_rescue };
        for node in self.nodes_to_consult(cx) {
            if !self.has_voter_on(node) {
                self.send(cx, Replica { node, seat: 0 }, Body::Ask);
            }
            let copy = Replica { node, seat: self.losses.standing(cx, node).map_or(0, |standing| standing.held) };
            if copy.seat > 0 && !self.membership.is_voter(copy) {
                self.send(cx, copy, Body::Canvass(canvass));
            }
        }
    }

    /// A learner with the longest log refuses, and cannot stand itself. So only what it knows to be committed counts.
    pub(super) fn on_consulted(&mut self, cx: &Context, from: Replica, ballot: &Ballot) {
        let Position { term, index } = ballot.commit;
        let (own_index, own_term) = self.raft.raft_log.commit_info();
        if !ballot.granted && !ballot.commit.is_valid() {
            // It has refused the term, and says nothing of its log until it is asked in a later one.
            self.consulting.forget(from.node);
            if self.owner.is_none() && (self.raft.term + 1..COUNTER_MAX).contains(&ballot.term) {
                self.raft.become_follower(ballot.term, raft::INVALID_ID);
            }
        } else if ballot.granted
            || self.raft.raft_log.match_term(index, term)
            || (index < own_index && term <= own_term)
        {
            self.consulting.cleared.insert(from.node, cx.now);
        } else {
            self.consulting.forget(from.node);
        }
    }
}
