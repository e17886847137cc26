//! A proof lapses when its process has heard no one for a while, until it has caught up with an owner again.
//!
//! Among four, two proofs are enough for an election, and both may be of members that have missed a twin's enrolment (`roll`): the
//! first process, and one that was away. So a lapsed proof counts only beside two others.

use super::Group;
use crate::context::Context;

pub const LAPSED: &str = "this node has heard no other for a second";

#[derive(Default)]
pub struct Lapse {
    /// The commit index of the first owner that has let this member rejoin since.
    pub ends_at: Option<u64>,
}

impl Group {
    pub fn let_proof_lapse(&mut self, cx: &mut Context) {
        self.tally.forget_all();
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
