//! Where a turn that ends its handler can count as having run, among the handlers that keep a reach.
//!
//! It must come after each whose *past* uses clash with it, and before each whose reach ahead does. It must also come after
//! all that have ended, since their clients may have seen them. Each of those is put as early as its own uses allow, and one rank
//! says how far back anyone may still go.

use super::index::{Index, last_before};
use super::ranks::Rank;
use super::scope::Scope;
use crate::ledger::Footprint;
use lanternfall_model::Map;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Passing {
    /// What each handler with a reach has used so far.
    pub(super) pasts: Map<Rank, Footprint>,
    index: Index,
    /// No one may count as earlier than the ranks below this.
    sealed_before: Rank,
    /// The session of each handler with a reach that has one, and the same by session.
    sessions: Map<Rank, u64>,
    by_session: BTreeSet<(u64, Rank)>,
}

impl Passing {
    pub fn note(&mut self, rank: Rank, used: &Footprint, session: Option<u64>) {
        if let Some(session) = session.filter(|session| self.sessions.insert(rank, *session).is_none()) {
            self.by_session.insert((session, rank));
        }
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
        if let Some(session) = self.sessions.remove(&rank) {
            self.by_session.remove(&(session, rank));
            self.seal_behind_client(Some(session), rank);
        }
        let leaders = [&past, reach].map(|used| self.index.last_clash_before(used, rank));
        self.seal_before(leaders.into_iter().max().flatten().map_or(0, |last| last + 1));
    }

    pub fn seal_before(&mut self, rank: Rank) {
        self.sealed_before = self.sealed_before.max(rank);
    }

    /// A request that passes no one has ended, and so comes after its client's earlier ones.
    pub fn seal_behind_client(&mut self, session: Option<u64>, end: Rank) {
        let earlier = session.and_then(|session| self.by_session.range((session, 0)..(session, end)).next_back());
        self.seal_before(earlier.map_or(0, |(_, rank)| rank + 1));
    }

    /// For a gate that is put aside, and will serve another object.
    pub fn unseal(&mut self) {
        self.sealed_before = 0;
    }

    /// Whether a handler that has ended must count as later than this rank.
    pub fn is_sealed(&self, rank: Rank) -> bool {
        rank < self.sealed_before
    }

    /// The last reach before this rank that has the turn's avatar.
    pub fn last_of_avatar(&self, scope: &Scope, end: Rank) -> Option<Rank> {
        last_before(self.index.users_of(scope.source.filter(|_| scope.follows_avatar)?)?, end)
    }

    /// The oldest rank that a turn with these uses can come before.
    pub fn place_of(&self, used: &Footprint, scope: Option<&Scope>) -> Rank {
        let of_source = scope.and_then(|scope| self.index.users_of(scope.source?)?.back().copied());
        let last = self.index.last_clash_before(used, Rank::MAX).max(of_source);
        last.map_or(0, |last| last + 1).max(self.sealed_before)
    }
}
