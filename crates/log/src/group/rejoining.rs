//! Guard 6: when a member that has restarted may follow an owner.
//!
//! Two quorums of five can share a single member. If its disk has gone back, it may have helped to elect a later owner and
//! forgotten that, and would now give the earlier owner a quorum too. So a member that is not proven ignores an owner until that
//! says that it may rejoin. The owner says so once witnesses have echoed a stamp from after it met the member's boot, which shows
//! that no one else had been elected by then. An election that took every member's vote shows the same.
//!
//! The forgotten vote may also be part of an election that is still under way. That needs one of the witnesses as well, so a
//! candidate counts no voter that has heard a newer stamp than its trial knew of (`tally`).

use super::Group;
use crate::{context::Context, membership::Replica};
use lanternfall_model::Micros;

impl Group {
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
