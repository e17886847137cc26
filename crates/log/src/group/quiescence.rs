//! A group that has nothing to do is *quiescent*: no timer visits it, and its series keep its lease and its promise (`rounds`).
//!
//! Any input for the group wakes it. So does the silence of one of its series, and any trouble of its node that moves shards.

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::context::Context;

impl Group {
    /// Brings the group up to date with what its series have heard and promised in its name.
    #[inline]
    pub fn follow_series(&mut self, cx: &Context) {
        self.follow_outgoing(cx);
        self.follow_incoming(cx);
    }

    pub fn wake(&mut self, cx: &Context) {
        if self.owner.is_none() {
            self.find_rank(cx);
        }
        self.follow_series(cx);
    }

    /// Whether further ticks would do nothing, until something wakes it.
    pub fn may_quiesce(&self, cx: &Context) -> bool {
        let is_settled = match &self.owner {
            Some(owner) => self.has_nothing_to_lead(cx, owner),
            None => self.has_nothing_to_follow(cx),
        };
        is_settled
            && self.applied() == self.last_index()
            && !self.awaits_disk()
            && !self.needs_flush()
            && self.standby_index.is_none()
            && self.partial.is_none()
            && self.transfers.is_idle()
            && !self.may_need_snapshot(cx)
    }

    fn has_nothing_to_lead(&self, cx: &Context, owner: &Owner) -> bool {
        let (target, voters) = (&self.membership.target, &self.membership.voters);
        let is_on_target = target.len() == voters.len()
            && voters.iter().all(|voter| target.contains(&voter.replica.node) && !owner.has_lost(cx, voter))
            && owner.next_target.as_ref().is_none_or(|next| next == target);
        let is_sure = |peer: &Peer| peer.difference.is_sure(self.confirmed_at(cx));
        owner
            .peers
            .iter()
            .all(|peer| peer.has_all(cx, self.last_index()) && peer.noted >= owner.edition && is_sure(peer))
            && is_on_target
            && target[0] == self.me.node
            && owner.recent_commit == self.committed()
            && !cx.may_give_up_shards()
    }

    fn has_nothing_to_follow(&self, cx: &Context) -> bool {
        let series = self.followed_node().and_then(|node| cx.rounds.incoming.get(&node));
        series.is_some_and(|series| !series.is_silent(cx.now))
            && self.standing_in.due_at.is_none()
            && self.need_for_machine(cx).is_none()
    }
}
