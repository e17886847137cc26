//! How an owner finds that its clock has stood still, as in a guest that a hypervisor has frozen.
//!
//! A follower's answer holds its own clock, read after the stamp that it echoes was taken and before the answer arrives. That
//! bounds the difference of the two clocks from both sides. If a later upper bound is below an earlier lower one, this clock has lost
//! time or that one has jumped. Two followers settle which, either way.
//!
//! A follower that has restarted has no earlier bound, and that of one that has been away has worn off. So a follower that has
//! restarted, come back or shown a loss is *unsure*, and confirms nothing until two others have confirmed a later step. One of
//! those two may have stood still with the owner, and the other still shows the pause. If there are no such two, the owner steps down.

use super::Group;
use crate::{context::Context, membership::Replica, timing::DRIFT};
use lanternfall_model::{MS, Micros, SECOND};

const SLACK: Micros = 2 * MS;
/// A follower whose echoes are this far behind the others' has been away. Until then drift can hide about 15 ms.
pub const AWAY: Micros = 500 * MS;
pub const UNCHECKED: &str = "too few of its followers can tell whether this node's clock has run";

#[derive(Default)]
pub struct Difference {
    /// The least that this clock was ahead of the peer's, and as of when.
    least: Option<(i128, Micros)>,
    broken_at: Option<Micros>,
    /// When it was last begun, taken up again or broken during the reign. It shows nothing of the time before.
    vouches_from: Micros,
}

impl Difference {
    pub fn is_unsure(&self, confirmed_at: Micros) -> bool {
        self.vouches_from > confirmed_at
    }

    /// Unlike a follower that is merely not unsure, it has echoed since it last started.
    pub fn is_sure(&self, confirmed_at: Micros) -> bool {
        self.least.is_some() && !self.is_unsure(confirmed_at)
    }

    /// The least that this clock can be ahead by now.
    fn least_at(&self, now: Micros) -> Option<i128> {
        self.least.map(|(least, at)| least - i128::from(now.saturating_sub(at) / DRIFT))
    }

    /// Whether an answer that has come now, with this reading of the peer's clock, contradicts the earlier ones.
    pub fn is_broken_by(&self, now: Micros, theirs: Micros) -> bool {
        self.least_at(now).is_some_and(|least| i128::from(now + SLACK) - i128::from(theirs) < least)
    }

    /// Takes the other's bound, if that is the closer.
    pub fn tighten(&mut self, now: Micros, other: &Difference) {
        if other.least_at(now) >= self.least_at(now) {
            self.least = other.least;
        }
    }

    /// The peer's clock read `theirs` after this one read `stamp`. That replaces a bound which it contradicts.
    pub fn bound(&mut self, now: Micros, stamp: Micros, theirs: Micros) {
        let least = Some((i128::from(stamp) - i128::from(theirs), stamp));
        if self.is_broken_by(now, theirs) {
            self.least = None;
        }
        self.tighten(now, &Difference { least, ..Difference::default() });
    }

    fn note(&mut self, now: Micros, stamp: Micros, theirs: Micros, was_away: bool, is_reigning: bool) {
        if self.is_broken_by(now, theirs) {
            (self.least, self.broken_at) = (None, Some(now));
        }
        if (self.least.is_none() || was_away) && is_reigning {
            self.vouches_from = now;
        }
        self.bound(now, stamp, theirs);
    }
}

impl Group {
    /// What an owner has read of replicas since the pause is older than it thinks, so its unsent answers go with its reign.
    pub(super) fn compare_clocks(&mut self, cx: &mut Context, from: Replica, term: u64, stamp: Micros, theirs: Micros) {
        let (confirmed_at, is_reigning) = (self.confirmed_at(cx), self.is_reigning());
        let Some(owner) = self.owner.as_mut().filter(|it| it.term == term && (1..=cx.now).contains(&stamp)) else {
            return;
        };
        let Some(peer) = owner.peer_mut(from) else { return };
        let was_unsure = peer.difference.is_unsure(confirmed_at);
        peer.difference.note(cx.now, stamp, theirs, peer.stamp + AWAY < confirmed_at, is_reigning);
        let is_unsure = |voter| owner.peer(voter).is_some_and(|it| it.difference.is_unsure(confirmed_at));
        if owner.peers.iter().filter(|it| it.difference.broken_at.is_some_and(|at| cx.since(at) < SECOND)).count() > 1 {
            cx.lost_time_at = cx.now;
            self.abdicate(cx, "this node's clock has stood still");
        } else if is_reigning && self.membership.quorum_value(|voter| (!is_unsure(voter)).into()) == 0 {
            self.abdicate(cx, UNCHECKED);
        } else if is_unsure(from) && !was_unsure {
            self.beat_if(cx, |peer| !peer.difference.is_unsure(confirmed_at));
        }
    }
}
