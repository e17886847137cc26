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
//! The member's earlier process may only have stalled, and must be able to learn that it was replaced (`lapses`). So the
//! witnesses also note the meeting. And an owner that is no witness itself, or lets members rejoin for their votes, commits nothing
//! until that process could find no quorum which has not heard of the reign.

use super::Group;
use crate::{
    context::Context,
    membership::{Member, Replica, witnesses_needed},
    timing::{DRIFT, LAPSE},
};
use lanternfall_model::Micros;

impl Group {
    /// More may have been done in this seat than this process knows, so its copy is as good as an old disk after a restart.
    pub fn forfeit_proof(&mut self, cx: &mut Context, cause: &str) {
        self.renounce(cx, cause);
        self.step_down(cx);
        self.held.clear();
        self.raft.msgs.clear();
        (self.is_caught_up, self.is_new, self.catch_up_to, self.lapse) = (false, false, None, None);
        (self.election, self.tally) = Default::default();
        self.await_owner(cx);
    }

    /// Whether an earlier process that woke now would find its proof lapsed, or too few that take it back to be witnesses with it.
    pub(super) fn has_outlasted_earlier_boot(&self, cx: &Context) -> bool {
        let is_unaware = |voter: &&Member| {
            voter.replica.node != cx.node
                && !cx.links.is_accepted_by(voter.replica.node)
                && !cx.bars.contains(&voter.disk)
        };
        let are_aware = |voters: &[Member]| voters.iter().filter(is_unaware).count() + 1 < witnesses_needed(voters);
        cx.since(cx.booted_at) > LAPSE + LAPSE / DRIFT || cx.began_empty || self.membership.voter_sets().all(are_aware)
    }

    pub(super) fn may_rejoin(&self, member: Replica) -> bool {
        let peer = self.owner.as_ref().and_then(|owner| owner.peer(member));
        self.lapse.is_none() && peer.is_some_and(|peer| peer.doubted_since.is_none())
    }

    /// Lets the owner commit, once too few voters have missed its reign to be a quorum with a woken process.
    pub(super) fn check_announcement(&mut self, cx: &mut Context) {
        let Some(owner) = self.owner.as_ref().filter(|owner| !owner.is_announced) else { return };
        let is_unaware = |voter: &Member| {
            owner.peer(voter.replica).is_some_and(|peer| peer.stamp == 0) && self.lost_for(cx, voter).is_none()
        };
        if !self.membership.is_quorum_with_one_more(is_unaware) {
            self.owner.as_mut().expect("checked above").is_announced = true;
            // The echoes make up for the acknowledgements that were passed over.
            self.beat(cx, true);
        }
    }

    /// Lets those rejoin whose boots the latest echoes cover.
    pub(super) fn end_doubts(&mut self, cx: &mut Context) {
        let Some(owner) = self.owner.as_mut().filter(|owner| owner.handover.is_none() && self.lapse.is_none()) else {
            return;
        };
        if owner.peers.iter().all(|peer| peer.doubted_since.is_none()) {
            return;
        }
        let stamp = |voter| if voter == self.me { Micros::MAX } else { owner.peer(voter).map_or(0, |peer| peer.stamp) };
        let noted = |voter| {
            owner
                .peer(voter)
                .map(|peer| peer.noted)
                .filter(|noted| *noted < owner.met_at && cx.world.can_ask_for_news())
        };
        let covered = |voter| noted(voter).map_or(stamp(voter), |noted| stamp(voter).min(noted.saturating_sub(1)));
        let witnessed_at = self.membership.witnessed_value(covered);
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
