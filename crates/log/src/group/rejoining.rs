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
//! The member's earlier process may only have stalled. So the witnesses, or all who voted, must also have noted the `roll` that names
//! the new boot. An owner that has restarted itself commits nothing until then.

use super::{
    Group,
    owner::{Owner, Peer},
};
use crate::{
    context::Context,
    membership::{Member, Membership, Replica},
};
use lanternfall_model::{Micros, QUORUM};

impl Group {
    /// More may have been done in this seat than this process knows, so its copy is as good as an old disk after a restart.
    pub fn forfeit_proof(&mut self, cx: &mut Context, cause: &str) {
        self.renounce(cx, cause);
        self.step_down(cx);
        self.held.clear();
        self.raft.msgs.clear();
        self.drop_proof(cx);
        (self.election, self.tally) = Default::default();
        self.await_owner(cx);
    }

    pub(super) fn drop_proof(&mut self, cx: &Context) {
        (self.is_caught_up, self.is_new, self.let_in, self.catch_up_to) = (false, false, None, None);
        self.note_map(cx);
        self.end_lapse();
    }

    /// A member that was let in follows that reign through any silence, as one does whose proof has lapsed.
    pub(super) fn was_let_into(&self, term: u64) -> bool {
        self.let_in.is_some_and(|(reign, _)| reign == term)
    }

    /// It gains a proof only if it has been let in since its last silence, in which a twin may have served.
    pub(super) fn may_catch_up(&self, cx: &Context) -> bool {
        self.has_had_proof() || cx.trusts_disk || self.let_in.is_some_and(|(_, at)| at >= cx.silence.end)
    }

    pub(super) fn may_rejoin(&self, cx: &Context, member: Replica) -> bool {
        let Some(owner) = self.owner.as_ref().filter(|_| self.lapse.is_none()) else { return false };
        owner.peer(member).is_some_and(|peer| peer.doubted_since.is_none() && !self.has_lost_touch(cx, owner, peer))
    }

    /// The newest stamp that witnesses have echoed, who have also noted the roll.
    fn witnessed_at(&self, cx: &Context, owner: &Owner) -> Micros {
        let stamp = |voter| match owner.peer(voter) {
            Some(peer) if peer.noted >= owner.edition => peer.stamp,
            None if voter == self.me && owner.is_announced => Micros::MAX,
            _ => 0,
        };
        // A change that is under way must not leave an earlier process a quorum that has missed the roll.
        let has_missed_roll = |voter: &Member| {
            owner.peer(voter.replica).is_some_and(|peer| peer.noted < owner.edition)
                && self.lost_for(cx, voter).is_none()
        };
        let would_forget = |next: Membership| {
            next.is_joint() && next.voters.iter().filter(|voter| has_missed_roll(voter)).count() + 1 >= QUORUM
        };
        let must_wait = self.raft.has_pending_conf() && self.undelivered_memberships().any(would_forget);
        let unlapsed = |voter| if owner.peer(voter).is_some_and(|it| it.may_have_lapsed) { 0 } else { stamp(voter) };
        if must_wait { 0 } else { self.membership.witnessed_value(unlapsed).max(self.membership.quorum_value(stamp)) }
    }

    /// Lets those take part whose boots the latest answers cover.
    pub(super) fn end_doubts(&mut self, cx: &mut Context) {
        self.settle_moved_seats(cx);
        let moved = Vec::from_iter(self.moved_seats());
        if moved.contains(&self.me.seat) {
            return;
        }
        let edition = self.owner.as_ref().map_or(0, |owner| owner.edition);
        let is_waiting =
            |peer: &Peer| peer.doubted_since.is_some() && peer.noted >= edition && !moved.contains(&peer.replica.seat);
        let has_doubts = |owner: &Owner| !owner.is_announced || owner.peers.iter().any(is_waiting);
        let Some(owner) =
            self.owner.as_ref().filter(|it| has_doubts(it) && it.handover.is_none() && self.lapse.is_none())
        else {
            return;
        };
        let witnessed_at = self.witnessed_at(cx, owner);
        let mut voters = owner.unanimous.iter().filter_map(|voter| owner.peer(*voter));
        let have_all_noted = !owner.unanimous.is_empty() && voters.all(|peer| peer.noted >= owner.edition);
        let owner = self.owner.as_mut().expect("checked above");
        let voters = if have_all_noted { std::mem::take(&mut owner.unanimous) } else { Vec::new() };
        if witnessed_at > 0 {
            // From now on, the others may have the proofs to elect another owner without this one.
            owner.unanimous.clear();
        }
        let mut waiting = Vec::new();
        for peer in owner.peers.iter_mut().filter(|peer| is_waiting(peer)) {
            if peer.doubted_since.take_if(|at| *at <= witnessed_at || voters.contains(&peer.replica)).is_some()
                && (std::mem::take(&mut peer.may_have_lapsed) || !peer.is_live(cx) || peer.stamp == 0)
            {
                waiting.push(peer.replica);
            }
        }
        // The echoes make up for the acknowledgements that were passed over.
        let is_announcing = !owner.is_announced && (have_all_noted || witnessed_at > 0);
        owner.is_announced |= is_announcing;
        self.beat_if(cx, |peer| is_announcing || waiting.contains(&peer.replica));
    }
}
