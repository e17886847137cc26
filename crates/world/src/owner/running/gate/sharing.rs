//! An object's declared letters that have had no receipt, and what their handlers keep meanwhile.

use super::index::Index;
use super::{Key, key};
use crate::ledger::{Claim, Footprint, Role};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Map, Name};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// A letter is *overdue* after this long, or after `OVERDUE_TRIPS` times what its object's letters usually take.
pub const OVERDUE_MS: u64 = 250;
const OVERDUE_TRIPS: u64 = 3;

/// A declared letter's place among its object's others.
pub type Rank = u64;

struct Declared {
    handler: u64,
    to: Name,
    claim: Arc<Claim>,
    since_ms: u64,
}

#[derive(Default)]
pub struct Sharing {
    letters: BTreeMap<Rank, Declared>,
    ranks: Map<u64, Rank>,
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
        // A restore has yet to number its handlers' letters.
        let rank = (rank..).find(|rank| !self.letters.contains_key(rank)).expect("few ranks are taken");
        self.ranks.insert(handler, rank);
        self.by_target.insert((to.clone(), claim.is_sharer(), rank));
        if claim.is_sharer() {
            self.sharers.insert(rank);
            self.footprints.add(rank, &claim.footprint);
            self.counts.add(rank, &claim.counts);
        }
        self.letters.insert(rank, Declared { handler, to: to.clone(), claim: claim.clone(), since_ms: now_ms });
    }

    /// Returns the sharer whose receipt comes next, if this one's came before it.
    fn remove(&mut self, handler: u64, now_ms: u64) -> Option<u64> {
        let rank = self.ranks.remove(&handler)?;
        let Declared { to, claim, since_ms, .. } = self.letters.remove(&rank).expect("it has a rank");
        // One letter that has timed out says little about the next.
        let trip_ms = (now_ms - since_ms).min(self.patience_ms());
        self.usual_trip_ms = (7 * self.usual_trip_ms + trip_ms).div_ceil(8);
        self.by_target.remove(&(to.clone(), claim.is_sharer(), rank));
        if !self.sharers.remove(&rank) {
            return None;
        }
        self.footprints.remove(rank, &claim.footprint);
        self.counts.remove(rank, &claim.counts);
        self.ranks_to(&to, true).next().map(|next| self.handler_at(next))
    }

    fn ranks_to(&self, target: &Name, is_sharer: bool) -> impl DoubleEndedIterator<Item = Rank> {
        self.by_target.range((target.clone(), is_sharer, 0)..=(target.clone(), is_sharer, Rank::MAX)).map(|it| it.2)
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
        [false, true].into_iter().filter_map(|is_sharer| self.ranks_to(target, is_sharer).next()).min()
    }

    /// The first sharer that keeps out a turn which has used the one footprint, and would keep the other.
    pub fn first_against(&self, used: &Footprint, keeps: Option<&Footprint>) -> Option<Rank> {
        let of_kept = keeps.into_iter().flat_map(|it| [self.footprints.first_clash(it), self.counts.first_clash(it)]);
        of_kept.flatten().chain(self.footprints.first_clash(used)).min()
    }

    /// Sharers with one target take their receipts in order, since that target has seen their letters in order.
    pub fn sharer_before(&self, handler: &Handler) -> Option<u64> {
        let claim = handler.progress.claim.as_ref().filter(|claim| claim.is_sharer())?;
        let Role::Declared { to } = &claim.role else { return None };
        // A timeout is no receipt, and says nothing of the order.
        let has_receipt = handler.progress.waits.iter().any(|wait| wait.receipt.is_some());
        let first = self.handler_at(self.ranks_to(to, true).next()?);
        (has_receipt && first != handler.id).then_some(first)
    }
}

impl Owner {
    /// A declared handler has had its receipt, or has given up on it.
    pub(super) fn end_letter(&mut self, key: &Key, handler: u64) {
        let now_ms = self.books.now_ms;
        let gate = self.gate_mut(key);
        gate.line.test_those_behind(handler);
        if let Some(next) = gate.sharing.remove(handler, now_ms) {
            self.wake_in_turn(next);
        }
        self.test_knocks_behind(key, handler);
    }

    /// The newest of the declared letters that are out, which a turn that has met one of them waits for at most.
    pub(super) fn last_letter(&self, handler: &Handler) -> Rank {
        self.gates().by_object.get(&key(&handler.start)).and_then(|gate| gate.sharing.last()).unwrap_or_default()
    }
}
