//! Guard 6: when a member that has restarted may follow an owner.
//!
//! Two quorums of five can share a single member. If its disk has gone back, it may have helped to elect a later owner and
//! forgotten that, and would now give the earlier owner a quorum too. So a member that is not proven ignores an owner until that
//! says that it may rejoin. The owner says so once witnesses have echoed a stamp from after it met the member's boot, which shows
//! that no one else had been elected by then. An election that took every member's vote shows the same.
//!
//! The forgotten vote may also be part of an election that is still under way. That needs one of the witnesses as well, so a
//! candidate counts no voter that has heard a newer stamp than its trial knew of (`tally`).
//!
//! The member's earlier process may only have stalled, and still count itself proven. Whoever has met the new one refuses it
//! (`links`). So among five, the new one follows no owner while two other voters have not met it: with those, the old one has a quorum.

use super::Group;
use crate::{context::Context, membership::Replica, message::Body};
use lanternfall_model::{Micros, NodeId, QUORUM, VOTERS};

impl Group {
    /// Another process has acted in this seat, so this copy is as good as an old disk after a restart.
    pub fn forfeit_proof(&mut self, cx: &mut Context) {
        self.renounce(cx, "another process has run as this node");
        self.step_down(cx);
        self.held.clear();
        self.raft.msgs.clear();
        (self.is_caught_up, self.is_new, self.catch_up_to) = (false, false, None);
        (self.election, self.tally) = Default::default();
        self.await_owner(cx);
    }

    /// For a member that is not proven.
    pub(super) fn may_follow(&self, cx: &Context, body: &Body) -> bool {
        let Some(lets_rejoin) = body.lets_rejoin() else { return true };
        lets_rejoin && (!self.membership.is_voter(self.me) || self.has_shut_out_earlier_boots(cx))
    }

    /// Its own membership may be too old to name anyone who runs, so the map's will do.
    fn has_shut_out_earlier_boots(&self, cx: &Context) -> bool {
        let is_unaware = |node: &NodeId| {
            *node != self.me.node && !cx.links.is_accepted_by(*node) && !self.is_declared_lost(cx, *node)
        };
        let are_aware = |nodes: &[NodeId]| nodes.iter().filter(|node| is_unaware(node)).count() + 1 < QUORUM;
        let voters = Vec::from_iter(self.membership.voters.iter().map(|voter| voter.replica.node));
        let listed = Some(cx.listing.members(self.shard)).filter(|listed| !listed.is_empty()).unwrap_or(&voters);
        listed.len() == VOTERS || are_aware(listed) || (voters.len() > VOTERS && are_aware(&voters))
    }

    pub(super) fn may_rejoin(&self, member: Replica) -> bool {
        self.owner.as_ref().and_then(|owner| owner.peer(member)).is_some_and(|peer| peer.doubted_since.is_none())
    }

    /// Lets those rejoin whose boots the latest echoes cover.
    pub(super) fn end_doubts(&mut self, cx: &mut Context) {
        let Some(owner) = self.owner.as_mut().filter(|owner| owner.handover.is_none()) else { return };
        if owner.peers.iter().all(|peer| peer.doubted_since.is_none()) {
            return;
        }
        let stamp = |voter| if voter == self.me { Micros::MAX } else { owner.peer(voter).map_or(0, |peer| peer.stamp) };
        let witnessed_at = self.membership.witnessed_value(stamp);
        let mut waiting = Vec::new();
        for peer in owner.peers.iter_mut().filter(|peer| peer.doubted_since.is_some_and(|at| at <= witnessed_at)) {
            peer.doubted_since = None;
            if !peer.is_live(cx) || peer.stamp == 0 {
                waiting.push(peer.replica);
            }
        }
        self.beat_if(cx, |peer| waiting.contains(&peer.replica));
    }
}
