//! A proof lapses when its process has heard no one for a while, until it has caught up with an owner again.
//!
//! Among four, two proofs are enough for an election, and both may be of members that have missed a twin's enrolment (`roll`): the
//! first process, and one that was away. So a lapsed proof counts only beside two others.
//!
//! The same holds at an owner, which may be the one that was away, and may have been deposed unawares. It takes each peer to have
//! lapsed that has not answered for that long, until witnesses have confirmed the reign since the peer's return (`rejoining`).

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::{
    context::Context,
    membership::Replica,
    message::Body,
    timing::{DRIFT, LAPSE},
};
use lanternfall_model::Micros;
use raft::eraftpb::MessageType;

pub const LAPSED: &str = "this node has heard no other for a second";

#[derive(Default)]
pub struct Lapse {
    /// The commit index of the first owner that has let this member rejoin since.
    pub ends_at: Option<u64>,
}

impl Owner {
    /// Whether the peer may be in a silence that makes its proof lapse. No twin can have served without one of a rescue's two.
    pub(super) fn has_lost_touch(&self, cx: &Context, peer: &Peer) -> bool {
        self.edition > 0 && !self.is_rescuing && cx.since(peer.in_touch_at) >= LAPSE - LAPSE / DRIFT
    }
}

impl Group {
    /// Takes an answer which shows that the peer heard this owner at `at` or later, and may say that its proof had not lapsed.
    pub(super) fn keep_in_touch(&mut self, cx: &Context, from: Replica, at: Micros, is_witness: bool) {
        let has_voted = self.has_grant_from(from.node);
        let Some(owner) = &mut self.owner else { return };
        let is_back = owner.peer(from).is_some_and(|peer| owner.has_lost_touch(cx, peer));
        let Some(peer) = owner.peer_mut(from) else { return };
        // A voter has had nothing to answer until the reign began, so only it knows whether it has stayed in touch.
        let has_stayed = has_voted && is_witness && peer.in_touch_at == 0;
        peer.in_touch_at = peer.in_touch_at.max(at.min(cx.now));
        if is_back && !has_stayed {
            (peer.doubted_since, peer.may_have_lapsed) = (Some(cx.now), true);
        }
    }

    pub fn let_proof_lapse(&mut self, cx: &mut Context) {
        self.tally.forget_all();
        // A vote that left now would say nothing of the silence.
        self.held.retain(|(.., body)| !matches!(body, Body::SitedVote(_)));
        self.raft.msgs.retain(|message| message.msg_type != MessageType::MsgRequestVoteResponse);
        if !self.is_caught_up {
            self.catch_up_to = None;
        }
        if self.has_had_proof() {
            self.lapse = Some(Lapse::default());
            self.doubt_pause(cx);
        } else if self.owner.is_some() {
            self.leave_office(cx, LAPSED);
        }
    }

    pub(super) fn inherit_doubts(&mut self, parent: &Group) {
        if self.has_had_proof() {
            self.lapse = parent.lapse.as_ref().map(|_| Lapse::default());
            self.pause = parent.pause.as_ref().map(|_| self.new_pause());
        }
    }

    pub(super) fn has_lapsed(&self, cx: &Context) -> bool {
        self.lapse.is_some() && !cx.trusts_disk
    }

    pub fn is_witness(&self, cx: &Context) -> bool {
        self.is_proven(cx) && !self.has_lapsed(cx)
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
