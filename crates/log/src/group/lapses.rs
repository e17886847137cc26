//! A proof lapses when more may have happened in this process's name than it knows, until it has caught up with an owner again.
//!
//! A pause makes it lapse, if the guest may have been set back (`pauses`). An owner then sends and counts nothing until a quorum follows it.
//!
//! The rest of this file serves only format 8, which has no `sites`, and goes with that format. There a process that has heard no one
//! for a while may have a twin. Among four, two proofs are enough for an election, and both may be of members that have missed the
//! twin's enrolment: the first process, and one that was away. So such a proof counts only beside two others. An owner takes each peer
//! to have lapsed that has not answered for that long, until witnesses have confirmed the reign since the peer's return (`rejoining`).

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::{
    context::Context,
    membership::Replica,
    message::{Body, Whereabouts},
    previous,
    timing::{DRIFT, LAPSE},
};
use lanternfall_model::Micros;
use raft::eraftpb::MessageType;

pub const LAPSED: &str = "this node has heard no other for a second";

#[derive(Clone, Copy)]
pub struct Lapse {
    /// The commit index of the first owner that has let this member rejoin since.
    pub ends_at: Option<u64>,
    /// The silence was in format 8. The finish does not show that no twin has served.
    may_hide_twin: bool,
}

impl Group {
    /// Whether the peer may be in a silence that makes its proof lapse. No twin can have served without one of a rescue's two.
    pub(super) fn has_lost_touch(&self, cx: &Context, owner: &Owner, peer: &Peer) -> bool {
        let has_no_site = || {
            previous::lets_silence_lapse_proofs(cx.world)
                || self.roll.get(&peer.replica.seat).is_some_and(|it| it.whereabouts == Whereabouts::Unknown)
        };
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
            let may_hide_twin = previous::lets_silence_lapse_proofs(cx.world) || self.has_lapsed(cx);
            self.lapse = Some(Lapse { ends_at: None, may_hide_twin });
            self.doubt_pause(cx);
        } else if self.owner.is_some() {
            self.leave_office(cx, LAPSED);
        }
    }

    pub(super) fn inherit_doubts(&mut self, parent: &Group) {
        if self.has_had_proof() {
            self.lapse = parent.lapse.map(|lapse| Lapse { ends_at: None, ..lapse });
            self.pause = parent.pause.as_ref().map(|_| self.new_pause());
        }
    }

    pub(super) fn has_lapsed(&self, cx: &Context) -> bool {
        self.lapse.is_some_and(|lapse| lapse.may_hide_twin) && !cx.trusts_disk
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
