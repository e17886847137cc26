//! An object's declared letters that have had no receipt, and what their handlers keep meanwhile.
//!
//! Two sharers may clash only in what the later one will do after its receipt, as when each appends its answer to one list.
//! The later one then *follows*: it posts its letter at once, and takes its receipt when the earlier one has ended. So
//! their round trips overlap, and they still count as one after the other.

use super::index::Index;
use super::{Key, key};
use crate::ledger::{Awaited, Claim, Footprint, Mode, Part, Role};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::Name;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A letter is *overdue* after this long, or after `OVERDUE_TRIPS` times what its object's letters usually take.
pub const OVERDUE_MS: u64 = 250;
const OVERDUE_TRIPS: u64 = 3;

/// A declared letter's place among its object's others.
pub type Rank = u64;

struct Declared {
    handler: u64,
    claim: Arc<Claim>,
    since_ms: u64,
    /// The later sharers that have their answers, and wait for this one to end.
    followers: Vec<u64>,
}

#[derive(Default)]
pub struct Sharing {
    letters: BTreeMap<Rank, Declared>,
    pub next_rank: Rank,
    /// With whether the handler is a sharer.
    by_target: BTreeSet<(Name, bool, Rank)>,
    sharers: BTreeSet<Rank>,
    footprints: Index,
    counts: Index,
    pub usual_trip_ms: u64,
}

impl Sharing {
    pub fn is_empty(&self) -> bool {
        self.letters.is_empty()
    }

    pub fn has_sharers(&self) -> bool {
        !self.sharers.is_empty()
    }

    pub fn add(&mut self, rank: Rank, handler: u64, to: &Name, claim: &Arc<Claim>, now_ms: u64) {
        self.next_rank = self.next_rank.max(rank + 1);
        self.by_target.insert((to.clone(), claim.is_sharer(), rank));
        if claim.is_sharer() {
            self.sharers.insert(rank);
            self.footprints.add(rank, &claim.footprint);
            self.counts.add(rank, &claim.counts);
        }
        self.letters.insert(rank, Declared { handler, claim: claim.clone(), since_ms: now_ms, followers: Vec::new() });
    }

    /// Returns those who have waited for it.
    fn remove(&mut self, rank: Rank, to: &Name, now_ms: u64) -> Vec<u64> {
        let Some(Declared { claim, since_ms, followers, .. }) = self.letters.remove(&rank) else { return Vec::new() };
        // One letter that has timed out says little about the next.
        let trip_ms = (now_ms - since_ms).min(self.patience_ms());
        self.usual_trip_ms = (7 * self.usual_trip_ms + trip_ms).div_ceil(8);
        self.by_target.remove(&(to.clone(), claim.is_sharer(), rank));
        if self.sharers.remove(&rank) {
            self.footprints.remove(rank, &claim.footprint);
            self.counts.remove(rank, &claim.counts);
        }
        followers
    }

    fn ranks_to(&self, target: &Name, is_sharer: bool, end: Rank) -> impl DoubleEndedIterator<Item = Rank> {
        self.by_target.range((target.clone(), is_sharer, 0)..(target.clone(), is_sharer, end)).map(|it| it.2)
    }

    pub fn handler_at(&self, rank: Rank) -> u64 {
        self.letters[&rank].handler
    }

    fn patience_ms(&self) -> u64 {
        OVERDUE_MS.max(OVERDUE_TRIPS * self.usual_trip_ms)
    }

    pub fn overdue_at_ms(&self, rank: Rank) -> u64 {
        self.letters[&rank].since_ms + self.patience_ms()
    }

    pub fn first(&self) -> Option<Rank> {
        self.letters.keys().next().copied()
    }

    pub fn last(&self) -> Option<Rank> {
        self.letters.keys().next_back().copied()
    }

    pub fn first_sharer(&self) -> Option<Rank> {
        self.sharers.first().copied()
    }

    pub fn first_to(&self, target: &Name) -> Option<Rank> {
        [false, true].into_iter().filter_map(|is_sharer| self.ranks_to(target, is_sharer, Rank::MAX).next()).min()
    }

    /// The first sharer that keeps out a turn which has used this.
    pub fn first_against(&self, used: &Footprint) -> Option<Rank> {
        self.footprints.first_clash(used)
    }

    /// The same for a turn that would go on to keep `all`, unless it may follow.
    pub fn first_against_sharer(&self, used: &Footprint, all: &Footprint, has_looked: bool) -> Option<Rank> {
        self.first_clash(all).filter(|_| !self.may_follow(used, has_looked))
    }

    fn first_clash(&self, footprint: &Footprint) -> Option<Rank> {
        [&self.footprints, &self.counts].into_iter().filter_map(|index| index.first_clash(footprint)).min()
    }

    /// Whether a first turn could as well have run after all the sharers had ended.
    fn may_follow(&self, used: &Footprint, has_looked: bool) -> bool {
        // Its letter would pass their sends, and miss their spawns.
        let mut tells = Footprint::of(Part::Sends, Mode::Reads);
        tells.add(Part::Spawns, Mode::Reads);
        if has_looked {
            tells.add(Part::Clock, Mode::Changes);
        }
        // Anyone may still come before the counts, with a newer view than this turn's.
        let may_go_back = has_looked && !self.counts.is_empty();
        !may_go_back && self.first_clash(used).is_none() && self.first_clash(&tells).is_none()
    }

    /// The last sharer that this one follows.
    fn leader_of(&self, rank: Rank) -> Option<Rank> {
        let Claim { footprint, counts, .. } = &*self.letters.get(&rank)?.claim;
        let pairs = [(&self.footprints, footprint), (&self.footprints, counts), (&self.counts, footprint)];
        pairs.into_iter().filter_map(|(index, kept)| index.last_clash_before(kept, rank)).max()
    }

    /// The sharer that must end before this handler takes its answer.
    pub fn sharer_before(&self, handler: &Handler) -> Option<Rank> {
        let claim = handler.progress.claim.as_ref().filter(|claim| claim.is_sharer())?;
        let Role::Declared { to, rank } = &claim.role else { return None };
        let wait = handler.progress.waits.iter().find(|wait| matches!(wait.on, Awaited::Turn(_)))?;
        // One target has seen its letters in order, so counts keep that order too, unless that would pass on a wait. A
        // timeout is no receipt, and says nothing of the order.
        let with_same_target = || {
            let last = wait.receipt.and(self.ranks_to(to, true, *rank).next_back());
            last.filter(|last| self.leader_of(*last).is_none())
        };
        self.leader_of(*rank).or_else(with_same_target)
    }

    pub fn wake_after(&mut self, leader: Rank, follower: u64) {
        self.letters.get_mut(&leader).expect("it is in the way").followers.push(follower);
    }
}

impl Owner {
    /// A declared handler has had its receipt, or has given up on it.
    pub(super) fn end_letter(&mut self, key: &Key, handler: u64, rank: Rank, to: &Name) {
        let now_ms = self.books.now_ms;
        let gate = self.gate_mut(key);
        gate.line.test_those_behind(handler);
        for follower in gate.sharing.remove(rank, to, now_ms) {
            self.wake_in_turn(follower);
        }
        self.test_knocks_behind(key, handler);
    }

    /// The newest of the declared letters that are out, which a turn that has met one of them waits for at most.
    pub(super) fn last_letter(&self, handler: &Handler) -> Rank {
        self.gates().by_object.get(&key(&handler.start)).and_then(|gate| gate.sharing.last()).unwrap_or_default()
    }
}
