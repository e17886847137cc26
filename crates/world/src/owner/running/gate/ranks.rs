//! An object's handlers that have let go of it and still wait, in the order in which their first turns stood.
//!
//! A handler with one letter is *declared*, and `sharing` says what it keeps. Any other keeps its *reach*, as `reaches` says.
//! An older handler never waits for a younger one.

use super::index::{Index, last_before};
use super::scope::Scope;
use super::want::Asker;
use super::{Key, passing::Passing};
use crate::ledger::{Claim, Footprint, Mode, Part, Role, Use};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::Name;
use std::collections::VecDeque;
use std::sync::Arc;

/// A letter is *overdue* after this long, or after `OVERDUE_TRIPS` times what its object's letters usually take.
pub const OVERDUE_MS: u64 = 250;
const OVERDUE_TRIPS: u64 = 3;

pub type Rank = u64;

pub(super) struct Ranked {
    pub(super) rank: Rank,
    pub(super) handler: u64,
    pub(super) claim: Arc<Claim>,
    since_ms: u64,
    /// When a delete first gave up waiting for it.
    pub(super) refused_delete_ms: Option<u64>,
    /// The younger handlers that have their answers, and wait for this one to keep less.
    followers: Vec<u64>,
}

/// Each is by rank.
#[derive(Default, PartialEq)]
pub struct Indexes {
    /// The letters that are out, by `way_to`.
    pub ways: Index,
    /// What sharers keep, and what they will only count.
    pub footprints: Index,
    pub counts: Index,
    /// The reaches of the code ahead, and those handlers' premises.
    pub reaches: Index,
    pub premises: Index,
    /// How many declared letters are not known to be brief.
    pub deep: usize,
}

#[derive(Default)]
pub struct Ranks {
    /// By rank.
    pub(super) all: VecDeque<Ranked>,
    pub next_rank: Rank,
    pub(super) by: Indexes,
    pub passing: Passing,
    pub usual_trip_ms: u64,
    /// A handler could have kept a reach here. So declared calls are marked brief where they can be, or they would keep it out.
    pub favours_brief: bool,
}

/// Who has posted a letter.
#[derive(Clone, Copy)]
pub(super) enum Poster {
    Declared,
    Sharer,
    Reaching,
}

pub(super) fn way_to(target: &Name, poster: Poster) -> Use {
    let mode = match poster {
        Poster::Declared => Mode::Reads,
        Poster::Sharer => Mode::Changes,
        Poster::Reaching => Mode::ChangesSome,
    };
    Use::of(Part::Other(target.as_bytes()), mode)
}

/// Every reach has this, since its handler needs the object to exist.
pub(super) fn existence() -> Use {
    Use::of(Part::Object, Mode::ReadsSome)
}

impl Indexes {
    pub fn add(&mut self, rank: Rank, claim: &Claim) {
        self.deep += usize::from(matches!(claim.role, Role::Declared { .. }));
        self.each_use(claim, |index, used| index.add_use(rank, used));
    }

    pub fn remove(&mut self, rank: Rank, claim: &Claim) {
        self.deep -= usize::from(matches!(claim.role, Role::Declared { .. }));
        self.each_use(claim, |index, used| index.remove_use(rank, used));
    }

    #[inline]
    fn each_use(&mut self, claim: &Claim, change: impl Fn(&mut Index, Use)) {
        if let Role::Reaches { letters, premises, .. } = &claim.role {
            premises.iter().for_each(|used| change(&mut self.premises, used));
            letters.iter().for_each(|to| change(&mut self.ways, way_to(to, Poster::Reaching)));
            claim.footprint.iter().for_each(|used| change(&mut self.reaches, used));
        } else if let Some((to, _)) = claim.declared() {
            change(&mut self.ways, way_to(to, if claim.is_sharer() { Poster::Sharer } else { Poster::Declared }));
            claim.footprint.iter().for_each(|used| change(&mut self.footprints, used));
            claim.counts.iter().for_each(|used| change(&mut self.counts, used));
        }
    }
}

impl Ranks {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    #[inline]
    pub fn has_reaches(&self) -> bool {
        !self.by.reaches.is_empty()
    }

    pub fn add(&mut self, handler: u64, claim: &Arc<Claim>, now_ms: u64) {
        let rank = claim.rank().expect("the caller has matched its role");
        self.by.add(rank, claim);
        self.favours_brief |= claim.reach_rank().is_some();
        let (claim, followers) = (claim.clone(), Vec::new());
        let ranked = Ranked { rank, handler, claim, since_ms: now_ms, refused_delete_ms: None, followers };
        if rank < self.next_rank {
            // A new owner finds them in any order.
            return self.all.insert(self.position_of(rank), ranked);
        }
        self.next_rank = rank + 1;
        self.all.push_back(ranked);
    }

    /// Takes a handler out, or gives it its next claim. Returns those who have waited for it.
    fn replace(&mut self, rank: Rank, next: Option<&Arc<Claim>>, now_ms: u64, was_answered: bool) -> Vec<u64> {
        let at = self.position_of(rank);
        let Ranked { claim, since_ms, followers, .. } = match next {
            Some(next) => {
                let ranked = Ranked { claim: next.clone(), since_ms: now_ms, followers: Vec::new(), ..self.all[at] };
                std::mem::replace(&mut self.all[at], ranked)
            }
            None => self.all.remove(at).expect("it has this rank"),
        };
        // One slow letter says little about the next, and one that has timed out says nothing.
        let trip_ms = if was_answered { (now_ms - since_ms).min(self.patience_ms()) } else { self.usual_trip_ms };
        self.usual_trip_ms = (7 * self.usual_trip_ms + trip_ms).div_ceil(8);
        self.by.remove(rank, &claim);
        next.inspect(|next| self.by.add(rank, next));
        if claim.reach_rank().is_some() && next.is_none_or(|next| next.reach_rank().is_none()) {
            self.passing.end(rank, &claim.footprint);
        }
        followers
    }

    fn position_of(&self, rank: Rank) -> usize {
        self.all.partition_point(|ranked| ranked.rank < rank)
    }

    pub(super) fn at(&self, rank: Rank) -> &Ranked {
        &self.all[self.position_of(rank)]
    }

    pub fn handler_at(&self, rank: Rank) -> u64 {
        self.at(rank).handler
    }

    /// Those of its letters.
    pub fn targets_at(&self, rank: Rank) -> &[Name] {
        match &self.at(rank).claim.role {
            Role::Declared { to, .. } | Role::Brief { to, .. } => std::slice::from_ref(to),
            Role::Reaches { letters, .. } => letters,
            Role::Holds | Role::HoldsBriefly | Role::Finishes | Role::Rests | Role::Inherited | Role::Guest => &[],
        }
    }

    fn patience_ms(&self) -> u64 {
        OVERDUE_MS.max(OVERDUE_TRIPS * self.usual_trip_ms)
    }

    pub fn overdue_at_ms(&self, rank: Rank) -> u64 {
        self.at(rank).since_ms + self.patience_ms()
    }

    pub fn first(&self) -> Option<Rank> {
        self.all.front().map(|ranked| ranked.rank)
    }

    pub fn first_reach(&self) -> Option<Rank> {
        Some(self.by.reaches.users_of(existence())?[0])
    }

    pub fn last_reach(&self) -> Option<Rank> {
        self.by.reaches.users_of(existence())?.back().copied()
    }

    /// The oldest that keeps any part.
    pub fn first_keeper(&self) -> Option<Rank> {
        self.by.footprints.users_of(existence()).map(|sharers| sharers[0]).into_iter().chain(self.first_reach()).min()
    }

    /// Those that keep any part, oldest first.
    pub(super) fn keepers(&self) -> impl DoubleEndedIterator<Item = &Ranked> {
        self.all.iter().filter(|it| it.claim.is_sharer())
    }

    pub fn note_refused_delete(&mut self, now_ms: u64) {
        let newcomers = self.all.iter_mut().rev().take_while(|it| it.refused_delete_ms.is_none());
        newcomers.for_each(|it| it.refused_delete_ms = Some(now_ms));
    }

    /// The oldest with a letter out to the target.
    pub fn first_to(&self, target: &Name) -> Option<Rank> {
        let posters = [Poster::Declared, Poster::Sharer, Poster::Reaching].into_iter();
        posters.filter_map(|poster| Some(self.by.ways.users_of(way_to(target, poster))?[0])).min()
    }

    /// The oldest with a letter out to the target, or that may yet call it. A callee may burn or look at what a vote would hold.
    pub fn first_against_vote(&self, party: &Name) -> Option<Rank> {
        let callers = self.by.reaches.users_of(Use::of(Part::Callee(party.as_bytes()), Mode::Reads));
        self.first_to(party).into_iter().chain(callers.map(|callers| callers[0])).min()
    }

    /// The last before this rank that has a letter out to the target, or may yet use it.
    pub fn last_at(&self, target: &Name, end: Rank) -> Option<Rank> {
        let used = Footprint::of(Part::Other(target.as_bytes()), Mode::Changes);
        self.by.ways.last_clash_before(&used, end).max(self.by.reaches.last_clash_before(&used, end))
    }

    /// The last before this rank that keeps out a turn of a handler with a reach. Every sharer does.
    pub fn last_against_reach(&self, scope: &Scope, end: Rank) -> Option<Rank> {
        if scope.may_use_anything {
            return self.position_of(end).checked_sub(1).map(|at| self.all[at].rank);
        }
        let Indexes { footprints, reaches, .. } = &self.by;
        let of_reaches = reaches.last_clash_before(&scope.now, end).max(reaches.last_clash_before(&scope.posts, end));
        let of_premises =
            self.by.premises.last_clash_before(&scope.to_end, end).max(self.passing.last_of_avatar(scope, end));
        let of_reaches = of_reaches.max(of_premises).max(self.by.premises.last_reader_before(&scope.now, end));
        of_reaches.max(footprints.users_of(existence()).and_then(|sharers| last_before(sharers, end)))
    }

    /// The last reach that keeps out any other turn, which has used this. Its code ahead must be clear too, since its later
    /// turns are not compared again. `passer` is its asker, if that may pass.
    pub fn last_reach_against(&self, used: &Footprint, scope: Option<&Scope>, passer: Option<&Asker>) -> Option<Rank> {
        if scope.is_some_and(|scope| scope.may_use_anything) {
            return self.last_reach();
        }
        let all = scope.map(Scope::whole);
        let all = all.as_ref().unwrap_or(used);
        let of_letters = scope.and_then(|scope| {
            let posted = scope.ahead.iter().filter_map(|used| self.by.ways.users_of(used.with(Mode::ChangesSome)));
            posted.filter_map(|ranks| ranks.back().copied()).max()
        });
        let of_avatar = scope.and_then(|scope| self.passing.last_of_avatar(scope, Rank::MAX));
        let firm = self.by.premises.last_clash_before(all, Rank::MAX).max(of_letters).max(of_avatar);
        let passes = |asker: &Asker| {
            let place = self.passing.place_of(all, scope, asker.is_in_circle);
            self.by.reaches.first_clash(all).is_some_and(|first| place <= first)
        };
        self.by.reaches.last_clash_before(all, Rank::MAX).filter(|_| !passer.is_some_and(passes)).max(firm)
    }

    /// Those who have their answers, and wait for older handlers.
    pub fn followers(&self) -> impl Iterator<Item = u64> {
        self.all.iter().flat_map(|ranked| &ranked.followers).copied()
    }

    pub fn wake_after(&mut self, leader: Rank, follower: u64) {
        let at = self.position_of(leader);
        self.all[at].followers.push(follower);
    }
}

impl Owner {
    /// A handler keeps less, or has given up its rank. `next` is its claim from now on, if that has the same rank.
    pub(super) fn shrink_rank(&mut self, key: &Key, handler: &Handler, rank: Rank, next: Option<&Arc<Claim>>) {
        let (now_ms, was_answered) = (self.books.now_ms, !handler.recall.has_missed_receipt);
        let gate = self.gate_mut(key);
        gate.line.test_those_behind(handler.id);
        if next.is_none_or(|next| next.reach_rank().is_none()) && !gate.intents.is_empty() {
            gate.intents.remove(handler.id);
        }
        for follower in gate.ranks.replace(rank, next, now_ms, was_answered) {
            self.wake_in_turn(follower);
        }
        self.test_knocks_behind(key, handler.id, None);
    }
}
