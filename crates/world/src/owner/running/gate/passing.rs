//! Where a turn that ends its handler can count as having run, among the handlers that keep a reach.
//!
//! It must come after each whose *past* uses clash with it, and before each whose reach ahead does. It must also come after
//! all that have ended, since their clients may have seen them. Each of those is put as early as its own uses allow, and one rank
//! says how far back anyone may still go.

use super::index::Index;
use super::ranks::Rank;
use super::scope::Scope;
use crate::ledger::Footprint;
use lanternfall_model::Map;

#[derive(Default)]
pub struct Passing {
    /// What each handler with a reach has used so far.
    pub(super) pasts: Map<Rank, Footprint>,
    index: Index,
    /// No one may count as earlier than the ranks below this.
    sealed_before: Rank,
}

impl Passing {
    pub fn note(&mut self, rank: Rank, used: &Footprint) {
        let past = self.pasts.entry(rank).or_default();
        if !used.iter().all(|used| past.has(used)) {
            self.index.remove(rank, past);
            past.join(used);
            self.index.add(rank, past);
        }
    }

    pub fn past_at(&self, rank: Rank) -> Option<&Footprint> {
        self.pasts.get(&rank)
    }

    /// A handler has given up its reach, within which its last turn has stayed.
    pub fn end(&mut self, rank: Rank, reach: &Footprint) {
        let Some(past) = self.pasts.remove(&rank) else { return };
        self.index.remove(rank, &past);
        let leaders = [&past, reach].map(|used| self.index.last_clash_before(used, rank));
        self.seal_before(leaders.into_iter().max().flatten().map_or(0, |last| last + 1));
    }

    pub fn seal_before(&mut self, rank: Rank) {
        self.sealed_before = self.sealed_before.max(rank);
    }

    /// The oldest rank that a turn with these uses can come before.
    pub fn place_of(&self, used: &Footprint, scope: Option<&Scope>) -> Rank {
        let of_source = scope.and_then(|scope| self.index.users_of(scope.source?)?.back().copied());
        let last = self.index.last_clash_before(used, Rank::MAX).max(of_source);
        last.map_or(0, |last| last + 1).max(self.sealed_before)
    }
}
