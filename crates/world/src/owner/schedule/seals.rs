//! A *seal* keeps a thing still while its packing waits for a vote, so that the thing's maker cannot outrun the packing.
//!
//! A seal refuses nothing. The thing's requests and triggers are parked, its handlers get no turn, and trades with it ask again.
//! If the packing fails, all of those go on. Seals are only in memory, since a packing starts anew under another owner.

use crate::alarms::Alarms;
use crate::owner::Owner;
use crate::owner::schedule::lines::Line;
use lanternfall_model::{MS, Map, Micros, Name};
use lanternfall_script::Ticket;

/// A seal ends after this long, unless its packing takes another step. So a receiver that stalls times out no handler's call.
const SEAL_TIME: Micros = 1_000 * MS;

struct Seal {
    maker: Name,
    until: Micros,
    /// The thing's handlers that have been woken meanwhile.
    resumes: Vec<(u64, Ticket)>,
}

#[derive(Default)]
pub struct Seals {
    by_thing: Map<Name, Seal>,
    /// When each line of a packing goes back to its maker's queue.
    alarms: Alarms<(Line, Name)>,
}

impl Seals {
    #[inline]
    pub fn has(&self, id: &Name) -> bool {
        !self.by_thing.is_empty() && self.by_thing.contains_key(id)
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.alarms.next()
    }

    /// Keeps a handler's turn until the seal has ended. Says whether its object has a seal.
    #[inline]
    pub fn keep_resume(&mut self, id: &Name, resume: (u64, Ticket)) -> bool {
        !self.by_thing.is_empty() && self.by_thing.get_mut(id).map(|seal| seal.resumes.push(resume)).is_some()
    }

    pub fn resumes(&self) -> impl Iterator<Item = (u64, Ticket)> {
        self.by_thing.values().flat_map(|seal| seal.resumes.iter().copied())
    }

    pub fn requeue_at(&mut self, time: Micros, line: Line, maker: Name) {
        self.alarms.set(time, (line, maker));
    }
}

impl Owner {
    /// Seals the thing, or renews its seal.
    pub(in crate::owner) fn seal(&mut self, id: &Name, now: Micros) {
        let (maker, seals, until) = (self.books.creator_of(id), &mut self.schedule.queues.seals, now + SEAL_TIME);
        seals.requeue_at(until, Line::Seal(id.clone()), maker.clone());
        seals.by_thing.entry(id.clone()).or_insert(Seal { maker, until, resumes: Vec::new() }).until = until;
    }

    pub(in crate::owner) fn lift_seal(&mut self, id: &Name, now: Micros) {
        let Some(Seal { maker, resumes, .. }) = self.schedule.queues.seals.by_thing.remove(id) else { return };
        let queue = self.requeue(Line::Seal(id.clone()), &maker, now);
        for (handler, ticket) in resumes.into_iter().rev() {
            self.schedule.queues.push_resume_first(queue, handler, ticket);
        }
    }

    pub(in crate::owner) fn end_lines_of_packings(&mut self, now: Micros) {
        while let Some((time, (line, maker))) = self.schedule.queues.seals.alarms.pop_due(now) {
            match line {
                Line::Seal(id) if self.schedule.queues.seals.by_thing.get(&id).is_some_and(|it| it.until > time) => {}
                Line::Seal(id) => self.lift_seal(&id, now),
                line => _ = self.requeue(line, &maker, now),
            }
        }
    }
}
