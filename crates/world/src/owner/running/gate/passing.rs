//! Where a turn that ends its handler can count as having run, among the handlers that keep a reach.
//!
//! It must come after each whose *past* uses clash with it, and before each whose reach ahead does. It must also come after
//! all that have ended, since their clients may have seen them. Each of those is put as early as its own uses allow, and one rank
//! says how far back anyone may still go. That is the *seal*.
//!
//! The seal stands for all that ended handlers might have used. Where going by it would end a handler half-way, the *record* of
//! what they really have used decides: for a handler that goes beyond its reach, and for a letter in a deadlock.

use super::index::{Index, last_before};
use super::ranks::{Rank, existence};
use super::scope::Scope;
use crate::ledger::{Footprint, Mode, Part, Use};
use lanternfall_model::Map;
use std::collections::BTreeSet;

/// The record has no more uses than this.
const RECORD_MAX: usize = 4_096;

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
    /// What has been used by those who keep no reach, or none any more. Each use is later than the ranks below its number.
    record: Map<Use, Rank>,
    /// For the ranks below this, the record has lost uses.
    forgotten_before: Rank,
    /// The ranks below this are from an earlier reign.
    restored_before: Rank,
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
        [&past, reach].into_iter().for_each(|used| self.record(used, rank));
    }

    /// The log does not say what a handler with a reach has used, nor who has come after it.
    pub fn restore(&mut self, rank: Rank, source: Option<Use>) {
        self.seal_before(rank + 1);
        self.restored_before = self.restored_before.max(rank + 1);
        self.note(rank, &source.into_iter().collect(), None);
    }

    pub fn is_restored(&self, rank: Rank) -> bool {
        rank < self.restored_before
    }

    /// A write, or a turn that may pass, stands.
    pub fn note_passer(&mut self, used: &Footprint, scope: Option<&Scope>, is_in_circle: bool) {
        let place = self.place_of(used, scope, is_in_circle);
        self.seal_before(place);
        self.record(used, place);
    }

    /// A turn that may not pass stands, and takes no reach.
    pub fn note_latecomer(&mut self, scope: &Scope, session: Option<u64>, next_rank: Rank) {
        let mut used = scope.whole();
        self.record(&used, next_rank);
        // It cannot count as earlier than a handler that has taken the time.
        used.add(Part::Clock, Mode::Changes);
        self.seal_behind_client(session, next_rank);
        self.seal_before(self.place_of(&used, Some(scope), false));
    }

    /// Notes uses that are later than the ranks below `place`.
    pub fn record(&mut self, used: &Footprint, place: Rank) {
        let Some(oldest) = self.index.users_of(existence()).map(|all| all[0]).filter(|oldest| *oldest < place) else {
            return;
        };
        for used in used.iter() {
            let last = self.record.entry(used).or_default();
            *last = place.max(*last);
        }
        if self.record.len() > RECORD_MAX {
            self.record.retain(|_, place| *place > oldest);
            if self.record.len() > RECORD_MAX / 2 {
                self.forgotten_before =
                    self.record.drain().map(|(_, place)| place).fold(self.forgotten_before, Rank::max);
            }
        }
    }

    /// The oldest rank that these uses can come before, going by the record and the pasts alone.
    pub fn place_by_record(&self, used: &Footprint, own: Option<Rank>) -> Rank {
        let of_ended = used.iter().flat_map(Use::rivals).filter_map(|rival| self.record.get(&rival).copied()).max();
        let last_open = self.index.last_clash_before(used, Rank::MAX).filter(|last| Some(*last) > own);
        let of_open = last_open.map(|last| last + 1);
        of_ended.max(of_open).unwrap_or(0).max(self.forgotten_before).max(self.restored_before)
    }

    fn seal_before(&mut self, rank: Rank) {
        self.sealed_before = self.sealed_before.max(rank);
    }

    /// A request that passes no one has ended, and so comes after its client's earlier ones.
    fn seal_behind_client(&mut self, session: Option<u64>, end: Rank) {
        let earlier = session.and_then(|session| self.by_session.range((session, 0)..(session, end)).next_back());
        self.seal_before(earlier.map_or(0, |(_, rank)| rank + 1));
    }

    /// For a gate that is put aside, and will serve another object.
    pub fn forget(&mut self) {
        (self.sealed_before, self.record, self.forgotten_before, self.restored_before) = Default::default();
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
    pub fn place_of(&self, used: &Footprint, scope: Option<&Scope>, is_in_circle: bool) -> Rank {
        let of_source = scope.and_then(|scope| self.index.users_of(scope.source?)?.back().copied());
        let last = self.index.last_clash_before(used, Rank::MAX).max(of_source);
        let by_record = if is_in_circle { self.place_by_record(used, None) } else { Rank::MAX };
        last.map_or(0, |last| last + 1).max(self.sealed_before.min(by_record))
    }
}
