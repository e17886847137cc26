//! What a handler with one letter keeps, and the exceptions that hold between two such handlers.
//!
//! Their letters never clash, and their counts may land late. Two *sharers* may also clash in what the later one will do after
//! its receipt, as when each appends its answer to one list. The later one then *follows*: it posts its letter at once, and takes
//! its receipt when the earlier one has ended. So their round trips overlap, and they still count as one after the other.

use super::index::last_before;
use super::ranks::{Poster, Rank, Ranks, way_to};
use crate::ledger::{Awaited, Claim, Footprint, Mode, Part};
use crate::owner::running::handlers::Handler;

impl Ranks {
    pub fn has_sharers(&self) -> bool {
        !self.by.footprints.is_empty()
    }

    /// The first sharer that keeps out a turn which has used this.
    pub fn first_against(&self, used: &Footprint) -> Option<Rank> {
        self.by.footprints.first_clash(used)
    }

    /// The first sharer that will count what a turn has used, and may have caused that turn. Later sharers do not keep it out, or
    /// a stream of them would do so for good.
    pub fn first_counting_cause(&self, used: &Footprint, causes_end: u64) -> Option<Rank> {
        let first = (causes_end > 0).then(|| self.by.counts.first_clash(used))?;
        first.filter(|rank| self.handler_at(*rank) < causes_end)
    }

    /// The same as `first_against` for a turn that would go on to keep `all`, unless it may follow.
    pub fn first_against_sharer(&self, used: &Footprint, all: &Footprint, has_looked: bool) -> Option<Rank> {
        self.first_clash(all).filter(|_| !self.may_follow(used, all, has_looked))
    }

    fn first_clash(&self, footprint: &Footprint) -> Option<Rank> {
        [&self.by.footprints, &self.by.counts].into_iter().filter_map(|index| index.first_clash(footprint)).min()
    }

    /// Whether a first turn could as well have run after all the sharers had ended.
    fn may_follow(&self, used: &Footprint, all: &Footprint, has_looked: bool) -> bool {
        // Its letter would miss their spawns, and pass their sends. A send may land late, but not behind the letter of
        // one whom the object itself shows to have come later.
        let mut tells = Footprint::of(Part::Spawns, Mode::Reads);
        let mut own_parts = all.iter().filter(|it| !it.is_of(Part::Sends) && !it.is_of(Part::Emits));
        if own_parts.any(|it| self.by.footprints.has_rival_of(it) || self.by.counts.has_rival_of(it)) {
            tells.add(Part::Sends, Mode::Reads);
        }
        if has_looked {
            tells.add(Part::Clock, Mode::Changes);
        }
        // Anyone may still come before the counts, with a newer view than this turn's.
        let may_go_back = has_looked && !self.by.counts.is_empty();
        !may_go_back && self.first_clash(used).is_none() && self.first_clash(&tells).is_none()
    }

    /// The last sharer that this one follows.
    fn leader_of(&self, rank: Rank) -> Option<Rank> {
        let Claim { footprint, counts, .. } = &*self.at(rank).claim;
        let pairs = [(&self.by.footprints, footprint), (&self.by.footprints, counts), (&self.by.counts, footprint)];
        pairs.into_iter().filter_map(|(index, kept)| index.last_clash_before(kept, rank)).max()
    }

    /// The older handler that must go on before this one takes its answer.
    pub fn leader_before(&self, handler: &Handler) -> Option<Rank> {
        let claim = handler.progress.claim.as_ref().filter(|claim| claim.is_sharer())?;
        let wait = handler.progress.waits.iter().find(|wait| matches!(wait.on, Awaited::Turn(_)))?;
        let Some((to, rank)) = claim.declared() else { return self.leader_of_last_turn(claim) };
        if self.first() == Some(rank) {
            return None;
        }
        // One target has seen its letters in order, so counts keep that order too, unless that would pass on a wait. A
        // timeout is no receipt, and says nothing of the order.
        let with_same_target = || {
            let last = wait.receipt.and(last_before(self.by.ways.users_of(way_to(to, Poster::Sharer))?, rank));
            last.filter(|last| self.leader_of(*last).is_none())
        };
        self.leader_of(rank).or_else(with_same_target)
    }

    /// A reach with no other object in it is that of one turn, which would only be undone if it ran before its leader's.
    fn leader_of_last_turn(&self, claim: &Claim) -> Option<Rank> {
        let rank = claim.reach_rank().filter(|_| !claim.footprint.touches(Part::Others))?;
        let of_past = self.passing.past_at(rank).and_then(|past| self.by.premises.last_clash_before(past, rank));
        self.by.reaches.last_clash_before(&claim.footprint, rank).max(of_past)
    }
}
