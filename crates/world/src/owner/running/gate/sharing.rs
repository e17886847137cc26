//! An object's declared letters that have had no receipt, and what their handlers keep meanwhile.
//!
//! Two sharers may clash only in what the later one will do after its receipt, as when each appends its answer to one list.
//! The later one then *follows*: it posts its letter at once, and takes its receipt when the earlier one has ended. So
//! their round trips overlap, and they still count as one after the other.

use super::index::{Index, last_before};
use super::{Key, key};
use crate::ledger::{Awaited, Claim, Footprint, Mode, Part, Role, Use};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::Name;
use std::collections::VecDeque;
use std::sync::Arc;

/// A letter is *overdue* after this long, or after `OVERDUE_TRIPS` times what its object's letters usually take.
pub const OVERDUE_MS: u64 = 250;
const OVERDUE_TRIPS: u64 = 3;

/// A declared letter's place among its object's others.
pub type Rank = u64;

pub(super) struct Declared {
    pub(super) rank: Rank,
    pub(super) handler: u64,
    pub(super) claim: Arc<Claim>,
    since_ms: u64,
    /// The later sharers that have their answers, and wait for this one to end.
    followers: Vec<u64>,
}

#[derive(Default)]
pub struct Sharing {
    /// By rank.
    pub(super) letters: VecDeque<Declared>,
    pub next_rank: Rank,
    /// By `way_to`.
    pub(super) ways: Index,
    pub(super) footprints: Index,
    pub(super) counts: Index,
    pub usual_trip_ms: u64,
}

/// Stands for the sharers' letters to a target, or for the other declared letters.
pub(super) fn way_to(target: &Name, is_sharer: bool) -> Use {
    Use::of(Part::Target(target.as_bytes()), if is_sharer { Mode::Changes } else { Mode::Reads })
}

impl Sharing {
    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }

    pub fn has_sharers(&self) -> bool {
        !self.footprints.is_empty()
    }

    pub fn add(&mut self, rank: Rank, handler: u64, to: &Name, claim: &Arc<Claim>, now_ms: u64) {
        self.ways.add_use(rank, way_to(to, claim.is_sharer()));
        self.footprints.add(rank, &claim.footprint);
        self.counts.add(rank, &claim.counts);
        let letter = Declared { rank, handler, claim: claim.clone(), since_ms: now_ms, followers: Vec::new() };
        if rank < self.next_rank {
            // A new owner finds them in any order.
            return self.letters.insert(self.position_of(rank), letter);
        }
        self.next_rank = rank + 1;
        self.letters.push_back(letter);
    }

    /// Returns those who have waited for it.
    fn remove(&mut self, rank: Rank, to: &Name, answered_ms: Option<u64>) -> Vec<u64> {
        let Declared { claim, since_ms, followers, .. } =
            self.letters.remove(self.position_of(rank)).expect("it is out");
        // One slow letter says little about the next, and one that has timed out says nothing.
        let trip_ms = answered_ms.map_or(self.usual_trip_ms, |ms| (ms - since_ms).min(self.patience_ms()));
        self.usual_trip_ms = (7 * self.usual_trip_ms + trip_ms).div_ceil(8);
        self.ways.remove_use(rank, way_to(to, claim.is_sharer()));
        self.footprints.remove(rank, &claim.footprint);
        self.counts.remove(rank, &claim.counts);
        followers
    }

    fn position_of(&self, rank: Rank) -> usize {
        self.letters.partition_point(|letter| letter.rank < rank)
    }

    fn at(&self, rank: Rank) -> &Declared {
        &self.letters[self.position_of(rank)]
    }

    pub fn handler_at(&self, rank: Rank) -> u64 {
        self.at(rank).handler
    }

    pub fn target_at(&self, rank: Rank) -> Option<&Name> {
        if let Role::Declared { to, .. } = &self.at(rank).claim.role { Some(to) } else { None }
    }

    fn patience_ms(&self) -> u64 {
        OVERDUE_MS.max(OVERDUE_TRIPS * self.usual_trip_ms)
    }

    pub fn overdue_at_ms(&self, rank: Rank) -> u64 {
        self.at(rank).since_ms + self.patience_ms()
    }

    pub fn first(&self) -> Option<Rank> {
        self.letters.front().map(|letter| letter.rank)
    }

    pub fn last(&self) -> Option<Rank> {
        self.letters.back().map(|letter| letter.rank)
    }

    /// Every sharer has seen that its object exists.
    pub fn first_sharer(&self) -> Option<Rank> {
        Some(self.footprints.users_of(Use::of(Part::Object, Mode::ReadsSome))?[0])
    }

    pub fn first_to(&self, target: &Name) -> Option<Rank> {
        [false, true].into_iter().filter_map(|is_sharer| Some(self.ways.users_of(way_to(target, is_sharer))?[0])).min()
    }

    /// The first sharer that keeps out a turn which has used this.
    pub fn first_against(&self, used: &Footprint) -> Option<Rank> {
        self.footprints.first_clash(used)
    }

    /// The same for a turn that would go on to keep `all`, unless it may follow.
    pub fn first_against_sharer(&self, used: &Footprint, all: &Footprint, has_looked: bool) -> Option<Rank> {
        self.first_clash(all).filter(|_| !self.may_follow(used, all, has_looked))
    }

    fn first_clash(&self, footprint: &Footprint) -> Option<Rank> {
        [&self.footprints, &self.counts].into_iter().filter_map(|index| index.first_clash(footprint)).min()
    }

    /// Whether a first turn could as well have run after all the sharers had ended.
    fn may_follow(&self, used: &Footprint, all: &Footprint, has_looked: bool) -> bool {
        // Its letter would miss their spawns, and pass their sends. A send may land late, but not behind the letter of
        // one whom the object itself shows to have come later.
        let mut tells = Footprint::of(Part::Spawns, Mode::Reads);
        let mut own_parts = all.iter().filter(|it| !it.is_of(Part::Sends) && !it.is_of(Part::Emits));
        if own_parts.any(|it| self.footprints.has_rival_of(it) || self.counts.has_rival_of(it)) {
            tells.add(Part::Sends, Mode::Reads);
        }
        if has_looked {
            tells.add(Part::Clock, Mode::Changes);
        }
        // Anyone may still come before the counts, with a newer view than this turn's.
        let may_go_back = has_looked && !self.counts.is_empty();
        !may_go_back && self.first_clash(used).is_none() && self.first_clash(&tells).is_none()
    }

    /// The last sharer that this one follows.
    fn leader_of(&self, rank: Rank) -> Option<Rank> {
        let Claim { footprint, counts, .. } = &*self.at(rank).claim;
        let pairs = [(&self.footprints, footprint), (&self.footprints, counts), (&self.counts, footprint)];
        pairs.into_iter().filter_map(|(index, kept)| index.last_clash_before(kept, rank)).max()
    }

    /// The sharer that must end before this handler takes its answer.
    pub fn sharer_before(&self, handler: &Handler) -> Option<Rank> {
        let claim = handler.progress.claim.as_ref().filter(|claim| claim.is_sharer())?;
        let Role::Declared { to, rank } = &claim.role else { return None };
        let wait = handler.progress.waits.iter().find(|wait| matches!(wait.on, Awaited::Turn(_)))?;
        if self.first() == Some(*rank) {
            return None;
        }
        // One target has seen its letters in order, so counts keep that order too, unless that would pass on a wait. A
        // timeout is no receipt, and says nothing of the order.
        let with_same_target = || {
            let last = wait.receipt.and(last_before(self.ways.users_of(way_to(to, true))?, *rank));
            last.filter(|last| self.leader_of(*last).is_none())
        };
        self.leader_of(*rank).or_else(with_same_target)
    }

    /// Those who have their answers, and wait for earlier sharers to end.
    pub fn followers(&self) -> impl Iterator<Item = u64> {
        self.letters.iter().flat_map(|letter| &letter.followers).copied()
    }

    pub fn wake_after(&mut self, leader: Rank, follower: u64) {
        let at = self.position_of(leader);
        self.letters[at].followers.push(follower);
    }
}

impl Owner {
    /// A declared handler has had its receipt, or has given up on it.
    pub(super) fn end_letter(&mut self, key: &Key, handler: &Handler, rank: Rank, to: &Name) {
        let answered_ms = (!handler.recall.has_missed_receipt).then_some(self.books.now_ms);
        let gate = self.gate_mut(key);
        gate.line.test_those_behind(handler.id);
        for follower in gate.sharing.remove(rank, to, answered_ms) {
            self.wake_in_turn(follower);
        }
        self.test_knocks_behind(key, handler.id);
    }

    /// The newest of the declared letters that are out, which a turn that has met one of them waits for at most.
    pub(super) fn last_letter(&self, handler: &Handler) -> Rank {
        self.gates().by_object.get(&key(&handler.start)).and_then(|gate| gate.sharing.last()).unwrap_or_default()
    }
}
