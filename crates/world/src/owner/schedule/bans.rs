//! Which queues are those of banned creators, and the work that waits for each ban to be lifted.
//!
//! A banned creator's queue goes on having its turns, since its handlers that have begun must finish, and operators and other
//! creators still reach its objects. Only what would start a handler stops. If someone waits for that, it is refused, so no
//! one else is held up. If no one does, it is *paused*: it stays in the ledger, due, and has no alarm. So nothing about a ban is
//! logged in a shard, and a new owner pauses the same work again.

use crate::owner::Owner;
use crate::owner::schedule::queue::{Queues, Work};
use lanternfall_model::creators::{BanMarks, banned_error};
use lanternfall_model::directory::Revocations;
use lanternfall_model::{Error, Name};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Bans {
    /// For each queue.
    marks: Vec<BanMarks>,
    /// How many revocations the node had when those were counted.
    revocations: usize,
    /// How many bans have begun or ended.
    changes: u64,
    /// For each queue that is banned.
    paused: BTreeMap<usize, Vec<Work>>,
    may_be_outdated: bool,
}

impl Queues {
    /// Call it before any queue has its turn, since the last turn may have made a new queue.
    #[inline]
    pub fn follow_bans(&mut self, revoked: &Revocations) {
        if (self.bans.revocations, self.bans.marks.len()) != (revoked.numbers().len(), self.all.len()) {
            self.count_marks(revoked);
        }
    }

    #[cold]
    fn count_marks(&mut self, revoked: &Revocations) {
        let Bans { marks, revocations, .. } = &mut self.bans;
        let first = if *revocations == revoked.numbers().len() { marks.len() } else { 0 };
        marks.extend(self.all.creators()[marks.len()..].iter().map(|creator| BanMarks::of(&creator.name)));
        *revocations = revoked.numbers().len();
        for position in first..self.all.len() {
            let marks = &mut self.bans.marks[position];
            *marks = marks.counted(|mark| revoked.contains(mark));
            self.bans.changes += u64::from(marks.is_banned() != self.bans.paused.contains_key(&position));
            if marks.is_banned() {
                self.bans.paused.entry(position).or_default();
            } else if let Some(paused) = self.bans.paused.remove(&position) {
                self.put_back(position, paused, self.rounds.now);
            }
        }
    }

    /// The banned creators, with a number that changes whenever they do.
    #[inline]
    pub fn banned_creators(&self) -> (u64, impl Iterator<Item = &Name>) {
        (self.bans.changes, self.bans.paused.keys().map(|position| &self.all.creators()[*position].name))
    }

    #[inline]
    pub fn knows_bans(&self) -> bool {
        !self.bans.may_be_outdated
    }

    #[inline]
    pub fn has_bans(&self) -> bool {
        !self.bans.paused.is_empty()
    }

    #[inline]
    pub fn is_banned(&self, position: usize) -> bool {
        self.has_bans() && self.bans.paused.contains_key(&position)
    }

    #[inline]
    pub fn is_serving_banned(&self) -> bool {
        self.serving.is_some_and(|position| self.is_banned(position))
    }

    /// For the queue that is having its turn. Work that no longer applies after the ban is dropped then.
    #[cold]
    pub fn pause(&mut self, work: Work) {
        self.serving.and_then(|position| self.bans.paused.get_mut(&position)).expect("it is banned").push(work);
    }

    /// The object's start is paused, so the requests that wait for it must be looked at again.
    pub fn recall_parked(&mut self, id: &Name) {
        let parked = self.take_parked(&id.into(), .., |_| true).into_iter().map(Work::Request).collect();
        self.put_back(self.serving.expect("a start comes from a queue"), parked, self.rounds.now);
    }
}

impl Owner {
    /// No queue has a turn unless `revoked` is known to hold every ban that has been answered.
    #[inline]
    pub fn follow_bans(&mut self, revoked: &Revocations, is_current: bool) {
        self.schedule.queues.bans.may_be_outdated = !is_current;
        self.schedule.queues.follow_bans(revoked);
    }

    /// Fails if there is such an object, and its creator is banned.
    #[inline]
    pub(in crate::owner) fn check_unbanned(&self, id: &Name) -> Result<(), Error> {
        let queues = &self.schedule.queues;
        let is_banned = queues.has_bans() && self.queue_of(id).is_some_and(|queue| queues.is_banned(queue));
        if is_banned { Err(banned_error(&self.books.creator_of(id))) } else { Ok(()) }
    }
}
