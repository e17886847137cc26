//! Guard 3: every append, heartbeat and round carries the owner's clock, and followers echo it. A follower that echoes a stamp
//! has promised not to vote for a while, counted from a moment after the stamp was taken. The lease is a slightly
//! shorter while from the newest stamp that a quorum has echoed, so it ends before anyone else can be elected.
//!
//! A round names the lease that its echo will give, and the promise follows from that (`rounds::pace`).
//!
//! An answer to a round renews the lease of every group in its series, and visits none. So a lease is worked out when it is asked for.

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::context::Context;
use lanternfall_model::Micros;

#[derive(Clone, Copy, Default)]
pub struct Tenure {
    /// The newest stamp that a quorum has echoed in this reign.
    confirmed_at: Micros,
    lease_until: Micros,
    /// How many answers to rounds had come when it was worked out.
    answers: u64,
}

impl Group {
    pub fn holds_lease(&self, cx: &Context, now: Micros) -> bool {
        self.owner.as_ref().is_some_and(|it| now < it.tenure.get().lease_until || now < self.tenure(cx, it).lease_until)
    }

    /// Whether the lease alone shows that no other owner has been elected by now.
    pub fn is_confirmed_by_lease(&self, cx: &Context) -> bool {
        cx.clocks_count_pauses && self.holds_lease(cx, cx.now)
    }

    pub fn confirmed_at(&self, cx: &Context) -> Micros {
        self.owner.as_ref().map_or(0, |owner| self.tenure(cx, owner).confirmed_at)
    }

    #[inline]
    fn tenure(&self, cx: &Context, owner: &Owner) -> Tenure {
        if owner.tenure.get().answers != cx.rounds.answers {
            self.renew_lease(cx);
        }
        owner.tenure.get()
    }

    pub(super) fn renew_lease(&self, cx: &Context) {
        let Some(owner) = self.owner.as_ref().filter(|owner| owner.is_reigning && self.lapse.is_none()) else { return };
        let before = owner.tenure.get();
        let counted = |peer: &Peer| {
            let (stamp, until) = peer.vouching(cx).map_or((0, 0), |it| (it.stamp, it.lease_until));
            let (stamp, until) = (stamp.max(peer.stamp), until.max(peer.lease_until));
            match peer.difference.is_unsure(before.confirmed_at) {
                true => (stamp.min(before.confirmed_at), until.min(before.lease_until)),
                false => (stamp, until),
            }
        };
        let confirmed_at = self.quorum_of_peers(owner, |peer| counted(peer).0);
        let lease_until = self.quorum_of_peers(owner, |peer| counted(peer).1);
        owner.tenure.set(Tenure { confirmed_at, lease_until, answers: cx.rounds.answers });
    }
}
