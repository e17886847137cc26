//! A member that is asked about its shard just after the owner has fallen silent loads it, and *stands in*.
//!
//! What it shows is a hint. Another owner may have gone on without this member, so the hint is given only for a short time.

use super::Group;
use crate::{context::Context, timing::STAND_IN};
use lanternfall_model::Micros;

const USUAL_LOADED_BYTES_PER_MICRO: u64 = 100;

pub struct StandingIn {
    /// When this member last heard an owner or was one, or else when it started.
    owned_at: Micros,
    /// When to load, if it has been asked since.
    pub due_at: Option<Micros>,
}

impl StandingIn {
    pub fn owned_at(owned_at: Micros) -> StandingIn {
        StandingIn { owned_at, due_at: None }
    }
}

impl Group {
    /// It waits for about as long again as the load will take, so that a node's loads for takeovers go first.
    pub fn ask_to_stand_in(&mut self, cx: &Context) {
        let load = (self.snapshot_bytes() + self.places.bytes()) / USUAL_LOADED_BYTES_PER_MICRO;
        self.standing_in.due_at =
            Some(self.standing_in.owned_at + self.election.lease().preload() + self.patience_with_owner(cx) + load);
    }

    #[inline]
    pub fn stands_in(&self, cx: &Context) -> bool {
        self.standing_in.due_at.is_some_and(|at| cx.now >= at)
            && cx.since(self.standing_in.owned_at) < STAND_IN
            && self.is_proven(cx)
            && self.applied() >= self.known_commit()
            && self.excess(&cx.room) == 0
    }

    pub fn has_long_lacked_owner(&self, cx: &Context) -> bool {
        self.owner.is_none()
            && !self.is_quiescent
            && cx.since(self.standing_in.owned_at) >= STAND_IN + self.patience_with_owner(cx)
    }
}
