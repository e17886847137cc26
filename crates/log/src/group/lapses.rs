//! A proof lapses when more may have happened in this process's name than it knows, until it has caught up with an owner again.
//!
//! A pause makes it lapse, if the guest may have been set back (`pauses`). An owner then sends and counts nothing until a quorum follows it.
//!
//! A peer that an owner of 0.4.0 enrolled in format 8 has no site in the roll, and so may have a twin. An owner takes such a peer to have
//! lapsed if it has not answered for a while, until witnesses have confirmed the reign since the peer's return (`rejoining`).

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::{
    context::Context,
    membership::Replica,
    message::{Body, Whereabouts},
    timing::{DRIFT, LAPSE},
};
use lanternfall_model::Micros;
use raft::eraftpb::MessageType;

pub const LAPSED: &str = "this node has heard no other for a second";

#[derive(Clone, Copy)]
pub struct Lapse {
    /// The commit index of the first owner that has let this member rejoin since.
    pub ends_at: Option<u64>,
}

impl Group {
    /// Whether the peer may be in a silence that makes its proof lapse. No twin can have served without one of a rescue's two.
    pub(super) fn has_lost_touch(&self, cx: &Context, owner: &Owner, peer: &Peer) -> bool {
        let has_no_site = || self.roll.get(&peer.replica.seat).is_some_and(|it| it.whereabouts == Whereabouts::Unknown);
        cx.since(peer.in_touch_at) >= LAPSE - LAPSE / DRIFT && owner.edition > 0 && !owner.is_rescuing && has_no_site()
    }

    /// Takes an answer which shows that the peer heard this owner at `at` or later, and may say that its proof had not lapsed.
    pub(super) fn keep_in_touch(&mut self, cx: &Context, from: Replica, at: Micros, is_witness: bool) {
        let Some(owner) = &self.owner else { return };
        let has_voted = self.has_grant_from(from.node);
        let is_back = owner.peer(from).is_some_and(|peer| self.has_lost_touch(cx, owner, peer));
        let Some(peer) = self.owner.as_mut().and_then(|owner| owner.peer_mut(from)) else { return };
        // A voter has had nothing to answer until the reign began, so only it knows whether it has stayed in touch.
        let has_stayed = has_voted && is_witness && peer.in_touch_at == 0;
        peer.in_touch_at = peer.in_touch_at.max(at.min(cx.now));
        if is_back && !has_stayed {
            (peer.doubted_since, peer.may_have_lapsed) = (Some(cx.now), true);
        }
    }

    pub fn let_proof_lapse(&mut self, cx: &mut Context) {
        self.leave_all_outgoing(cx);
        self.leave_incoming(cx);
        self.renew_lease(cx);
        self.tally.forget_all();
        // A vote that left now would say nothing of the silence.
        self.held.retain(|(.., body)| !matches!(body, Body::SitedVote(_)));
        self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgRequestVoteResponse);
        if !self.is_caught_up {
            self.catch_up_to = None;
        }
        if self.has_had_proof() {
            self.lapse = Some(Lapse { ends_at: None });
            self.doubt_pause(cx);
        } else if self.owner.is_some() {
            self.leave_office(cx, LAPSED);
        }
    }

    pub(super) fn inherit_doubts(&mut self, parent: &Group) {
        if self.has_had_proof() {
            self.lapse = parent.lapse.map(|_| Lapse { ends_at: None });
            self.pause = parent.pause.as_ref().map(|_| self.new_pause());
        }
    }

    pub(super) fn end_lapse(&mut self) {
        (self.lapse, self.pause) = (None, None);
    }

    /// An owner's lapse ends once a quorum has followed it since. It has sent and counted no entries meanwhile.
    pub(super) fn end_lapse_if_followed(&mut self, cx: &mut Context) {
        if let (Some(owner), Some(_), None) = (&self.owner, &self.lapse, &self.pause)
            && self.quorum_of_peers(owner, |peer| peer.stamp) >= cx.silence.end
        {
            self.end_lapse();
            self.beat(cx, true);
        }
    }
}
