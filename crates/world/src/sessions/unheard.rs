//! The requests of one session that its sender has not reported as heard, in one array in order of number.
//!
//! Requests join at the back and leave at the front, so each keeps its *place*: its index, plus all that have left. An answer
//! finds its request by that. Logging an outcome must also find the session's earlier requests to the same object. For that,
//! each request names the place of the last one before it in the same bucket of hashes, as in a compressor's hash chains.
//! Nothing is ever unlinked: a chain ends at the first place that has left the array.
//! Gets are kept in a set instead, since a search for changes would otherwise pass each of them.

use crate::ledger::outcome_bytes;
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{prefetch, prefetch_room};
use std::collections::{BTreeSet, VecDeque};
use std::num::NonZeroU32;

const LEAST_BUCKETS: usize = 32;

/// A secret hash of an object's id. Two objects that share one only have more of their outcomes logged.
pub type ObjectHash = NonZeroU32;

#[derive(Default)]
pub struct Taken {
    pub seq: u64,
    /// `None` while it runs.
    outcome: Option<Outcome>,
    /// For a request that must never run after a later one to its object.
    pub object: Option<ObjectHash>,
    /// How far back the last request of its bucket is, or 0 if there is none.
    link: u32,
    pub is_unlogged: bool,
    /// A later request to its object was logged first, so its outcome must be too.
    pub is_overtaken: bool,
    /// All earlier requests to its object are overtaken, so no search need go past it.
    has_overtaken: bool,
    /// A read behind such requests. It overtakes them when it is answered, and no chain leads to it.
    pub is_read: bool,
    /// The object of a get, whether or not it is behind such requests.
    got: Option<ObjectHash>,
}

impl Taken {
    #[inline]
    pub fn new(seq: u64, object: Option<ObjectHash>, is_read: bool) -> Taken {
        Taken { seq, object, is_read, ..Taken::default() }
    }

    pub fn outcome(&self) -> Option<&Outcome> {
        self.outcome.as_ref()
    }

    #[inline]
    fn outcome_bytes(&self) -> usize {
        self.outcome.as_ref().map_or(0, outcome_bytes)
    }

    #[inline]
    fn may_change(&self, object: ObjectHash) -> bool {
        self.object == Some(object) && !self.is_read
    }
}

#[derive(Default)]
pub struct Unheard {
    all: VecDeque<Taken>,
    /// No request in `all` has a higher number. It spares each new one a look at the array.
    last_seq: u64,
    /// How many have left the front.
    freed: usize,
    /// One more than the place of each bucket's last request, and how many requests at the end have yet to be linked.
    /// A session that changes nothing never links any.
    buckets: Vec<usize>,
    unlinked: usize,
    /// The gets that are neither logged nor overtaken, by object and number.
    gets: BTreeSet<(ObjectHash, u64)>,
    outcome_bytes: usize,
}

impl std::ops::Index<usize> for Unheard {
    type Output = Taken;

    #[inline]
    fn index(&self, at: usize) -> &Taken {
        &self.all[at]
    }
}

impl Unheard {
    #[inline]
    pub fn len(&self) -> usize {
        self.all.len()
    }

    #[inline]
    pub fn outcome_bytes(&self) -> usize {
        self.outcome_bytes
    }

    /// Begins to load what a new batch will touch into the processor's cache.
    #[inline]
    pub fn warm(&self) {
        self.all.iter().take(2).for_each(prefetch);
        prefetch_room(&self.all, 1);
        self.buckets.get(..LEAST_BUCKETS).into_iter().for_each(prefetch);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Taken> {
        self.all.iter()
    }

    /// Where the request is, or would go.
    #[inline]
    pub fn position(&self, seq: u64) -> Result<usize, usize> {
        if seq > self.last_seq { Err(self.all.len()) } else { self.all.binary_search_by_key(&seq, |taken| taken.seq) }
    }

    /// The place is only a hint, since resends and `forget` move requests.
    #[inline]
    pub fn find(&self, seq: u64, place: usize) -> Option<usize> {
        let likely = place.wrapping_sub(self.freed);
        match self.all.get(likely) {
            Some(taken) if taken.seq == seq => Some(likely),
            _ => self.position(seq).ok(),
        }
    }

    /// Takes a new request at its `position`, and returns its place.
    #[inline]
    pub fn insert(&mut self, at: usize, taken: Taken) -> usize {
        self.last_seq = self.last_seq.max(taken.seq);
        if at == self.all.len() {
            self.all.push_back(taken);
        } else {
            self.insert_between(at, taken);
        }
        self.unlinked += 1;
        self.freed + at
    }

    /// The request at `at` is a get, which must never run after a later change to its object.
    pub fn note_get(&mut self, at: usize, object: ObjectHash) {
        self.all[at].got = Some(object);
        self.gets.insert((object, self.all[at].seq));
    }

    /// Whether one change may have to log any number of outcomes like this one. Not so for an object's first get.
    pub fn may_pile_up(&self, at: usize) -> bool {
        let taken = &self.all[at];
        match taken.got {
            Some(object) => self.gets.range((object, 0)..(object, taken.seq)).next().is_some(),
            None => taken.object.is_some(),
        }
    }

    /// After a takeover, resends go in between the logged outcomes. Those have no objects, so no link has to change.
    #[cold]
    fn insert_between(&mut self, at: usize, taken: Taken) {
        let linked = self.all.len() - self.unlinked;
        if !self.buckets.is_empty() && self.all.range(at.min(linked)..linked).any(|later| later.object.is_some()) {
            self.unlink_all();
        }
        self.unlinked = self.unlinked.max(self.all.len() - at);
        self.all.insert(at, taken);
    }

    #[inline]
    pub fn set_outcome(&mut self, at: usize, outcome: Outcome, is_unlogged: bool) {
        let taken = &mut self.all[at];
        self.outcome_bytes = self.outcome_bytes + outcome_bytes(&outcome) - taken.outcome_bytes();
        (taken.outcome, taken.is_unlogged) = (Some(outcome), is_unlogged);
    }

    #[inline]
    pub fn free_below(&mut self, seq: u64) {
        while let Some(first) = self.all.front().filter(|first| first.seq < seq) {
            self.outcome_bytes -= first.outcome_bytes();
            if let Some(object) = first.got {
                self.gets.remove(&(object, first.seq));
            }
            self.all.pop_front();
            self.freed += 1;
        }
        self.unlinked = self.unlinked.min(self.all.len());
    }

    /// Forgets requests from anywhere, and says whether there were any.
    pub fn forget(&mut self, is_heard: impl Fn(u64) -> bool) -> bool {
        let before = self.all.len();
        self.all.retain(|taken| !is_heard(taken.seq));
        if self.all.len() < before {
            self.gets.retain(|(_, seq)| !is_heard(*seq));
            self.outcome_bytes = self.all.iter().map(Taken::outcome_bytes).sum();
            self.unlink_all();
        }
        self.all.len() < before
    }

    /// For a session that has gone quiet.
    pub fn shrink(&mut self) {
        self.all.shrink_to(64);
        if self.all.is_empty() {
            self.buckets = Vec::new();
        }
    }

    fn unlink_all(&mut self) {
        self.buckets.clear();
        self.unlinked = self.all.len();
    }

    fn link_all(&mut self) {
        let length = self.all.len();
        if self.buckets.len() <= length {
            self.unlink_all();
            self.buckets.resize((length + 1).next_power_of_two().max(LEAST_BUCKETS), 0);
        }
        let (first, mask) = (length - std::mem::take(&mut self.unlinked), self.buckets.len() - 1);
        for (taken, end) in self.all.range_mut(first..).zip(self.freed + first + 1..) {
            let Some(object) = taken.object else { continue };
            let last_end = &mut self.buckets[object.get() as usize & mask];
            taken.link = if *last_end > self.freed { (end - *last_end) as u32 } else { 0 };
            if !taken.is_read {
                *last_end = end;
            }
        }
    }

    #[inline]
    fn before_in_bucket(&self, at: usize) -> Option<usize> {
        let link = self.all[at].link as usize;
        at.checked_sub(link).filter(|_| link > 0)
    }

    /// The requests that may change the object, newest first.
    pub fn changes_to(&mut self, object: ObjectHash) -> impl Iterator<Item = &Taken> {
        self.link_all();
        let last = self.buckets[object.get() as usize & (self.buckets.len() - 1)].checked_sub(self.freed + 1);
        let chain = std::iter::successors(last, |at| self.before_in_bucket(*at));
        chain.map(|at| &self.all[at]).filter(move |taken| taken.may_change(object))
    }

    /// The request at `at` is being logged. Returns the unlogged outcomes of earlier ones to its object, newest first.
    pub fn overtake(&mut self, mut at: usize) -> Vec<(u64, Outcome)> {
        let mut overtaken = Vec::new();
        let Some(object) = self.all[at].object.filter(|_| !self.all[at].has_overtaken) else { return overtaken };
        self.link_all();
        self.all[at].has_overtaken = true;
        while let Some(before) = self.before_in_bucket(at) {
            at = before;
            let earlier = &mut self.all[at];
            if !earlier.may_change(object) {
                continue;
            }
            if earlier.is_unlogged {
                overtaken.extend(earlier.outcome.clone().map(|outcome| (earlier.seq, outcome)));
            }
            (earlier.is_overtaken, earlier.is_unlogged) = (true, false);
            if earlier.has_overtaken {
                break;
            }
            earlier.has_overtaken = true;
        }
        overtaken
    }

    /// The same for the earlier gets of its object.
    pub fn overtake_gets(&mut self, at: usize) -> Vec<(u64, Outcome)> {
        let (mut overtaken, own) = (Vec::new(), self.all[at].seq);
        let object = self.all[at].object.or(self.all[at].got).filter(|_| !self.gets.is_empty());
        let Some(object) = object else { return overtaken };
        self.gets.remove(&(object, own));
        while let Some(&(_, seq)) = self.gets.range((object, 0)..(object, own)).next_back() {
            self.gets.remove(&(object, seq));
            let at = self.position(seq).expect("a get leaves the set when it leaves the array");
            let get = &mut self.all[at];
            if get.is_unlogged {
                overtaken.extend(get.outcome.clone().map(|outcome| (seq, outcome)));
            }
            (get.is_overtaken, get.is_unlogged) = (true, false);
        }
        overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::protocol::Reply;

    #[test]
    fn chains_find_what_a_search_of_the_whole_array_finds() {
        let (mut random, mut unheard, mut seq) = (fastrand::Rng::with_seed(1), Unheard::default(), 10);
        let mut found = 0;
        for _ in 0..50_000 {
            // Hashes that differ only in their high bits share a bucket.
            let object = ObjectHash::new((random.u32(..4) << 20) | random.u32(1..6)).unwrap();
            let at = random.usize(..unheard.len().max(1));
            match random.u8(..200) {
                0 => unheard.free_below(seq - random.u64(..seq.min(600))),
                1 => _ = unheard.forget(|it| it % 7 == seq % 7),
                2..10 => {
                    let resent = seq - random.u64(..10);
                    if let Err(at) = unheard.position(resent) {
                        unheard.insert(at, Taken::new(resent, None, false));
                    }
                }
                10..80 if unheard.len() > 0 && unheard[at].outcome.is_none() => {
                    unheard.set_outcome(at, Ok(Reply::Version(0)), !unheard[at].is_overtaken);
                }
                80..110 if let Some(object) = unheard.all.get(at).and_then(|it| it.object) => {
                    let earlier = Vec::from_iter((0..at).rev().filter(|it| unheard[*it].may_change(object)));
                    let unlogged = earlier.iter().map(|it| &unheard[*it]).filter(|it| it.is_unlogged);
                    let expected = Vec::from_iter(unlogged.map(|it| it.seq));
                    assert_eq!(Vec::from_iter(unheard.overtake(at).into_iter().map(|(seq, _)| seq)), expected);
                    assert!(earlier.iter().all(|it| unheard[*it].is_overtaken && !unheard[*it].is_unlogged));
                    found += expected.len();
                }
                110..120 => {
                    let expected = unheard.iter().filter(|it| it.may_change(object)).count();
                    assert_eq!(unheard.changes_to(object).count(), expected);
                    assert_eq!(unheard.outcome_bytes(), unheard.iter().map(Taken::outcome_bytes).sum::<usize>());
                }
                _ => {
                    seq += random.u64(1..4);
                    let place = unheard.insert(unheard.len(), Taken::new(seq, Some(object), random.u8(..8) == 0));
                    assert_eq!(unheard.find(seq, place), Some(unheard.len() - 1));
                }
            }
        }
        assert!(found > 500, "only {found} were overtaken");
    }
}
