//! Work must be where it will be found: a queue with work has a turn coming, and parked work waits for something that is there.

use crate::invariants::{Findings, invariant};
use crate::owner::schedule::lanes::{Bar, LaneId, Lanes};
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::{Queues, Wakefulness, Work};
use crate::request::Job;
use lanternfall_model::Name;
use lanternfall_script::Ticket;

/// The handlers and sales that have been woken, in order of their numbers.
pub struct Resumes(Vec<(u64, Ticket)>);

impl Resumes {
    pub fn tickets_of(&self, number: u64) -> impl Iterator<Item = Ticket> {
        let rest = &self.0[self.0.partition_point(|(other, _)| *other < number)..];
        rest.iter().take_while(move |(other, _)| *other == number).map(|(_, ticket)| *ticket)
    }
}

impl Queues {
    pub fn check_invariants(&self, findings: &mut Findings) -> Resumes {
        invariant!(findings, "no queue is served between steps", self.serving.is_none(), "queue {:?}", self.serving);
        invariant!(findings, "the table of queues is sound", self.all.is_sound(), "{} creators", self.all.len());
        for (position, queue) in self.all.iter().enumerate() {
            let (has_turn, creator) = (queue.is_listed || queue.next(false).is_none(), self.all.creator(position));
            invariant!(findings, "a queue with work has a turn coming", has_turn, "the queue of {creator}");
            let is_seen = queue.wakefulness != Wakefulness::Asleep || queue.is_empty();
            invariant!(findings, "a queue that sleeps is idle", is_seen, "the queue of {creator}");
            let charges = self.lines.values().filter_map(|parked| Some(&parked.bytes.as_ref()?.1));
            let is_right = queue.parked_bytes.consists_of(charges);
            invariant!(findings, "parked bytes are those of the lines", is_right, "the queue of {creator}");
        }
        let mut resumes = Vec::from_iter(self.all.iter().flat_map(|queue| queue.resumes.iter().copied()));
        resumes.extend(self.seals.resumes());
        for line in self.lines.keys() {
            let Line::Seal(id) = line else { continue };
            invariant!(findings, "work waits for a seal only while that lasts", self.seals.has(id), "{id}");
        }
        resumes.sort_unstable();
        Resumes(resumes)
    }
}

impl Lanes {
    /// The bar of a write, burn or delete that waits outside its queue.
    pub fn bar_of<'a>(&self, job: &'a Job) -> Option<(LaneId, Bar, &'a Name)> {
        Some((self.id(&job.object, job.source().filter(|_| job.bars_its_lane())?), Bar::Plain, &job.object))
    }

    /// `drafts` has each handler that stands in a lane, and `bars` each bar of a handler or a request, with their objects.
    pub fn check_invariants(
        &self,
        drafts: &[(LaneId, u64, &Name)],
        bars: &[(LaneId, Bar, &Name)],
        queues: &Queues,
        findings: &mut Findings,
    ) {
        let object_of = |lane: &LaneId| {
            let objects = drafts.iter().map(|it| (it.0, it.2)).chain(bars.iter().map(|it| (it.0, it.2)));
            let parked = queues.parked(*lane).iter().filter_map(|work| match work {
                Work::Request(job) => Some(&job.object),
                _ => None,
            });
            let object = objects.filter(|it| it.0 == *lane).map(|it| it.1).chain(parked).next();
            object.map_or("an unknown object".into(), Name::to_string)
        };
        let kept = self.drafts.iter().flat_map(|(lane, drafts)| {
            let followers = drafts.rest.iter().flat_map(|rest| &rest.handlers);
            [&drafts.first].into_iter().chain(followers).map(|id| (*lane, *id))
        });
        let subject = |(lane, id): &(LaneId, u64)| format!("handler {id} in a lane of {}", object_of(lane));
        findings.compare(
            "a lane lists the handlers that stand in it",
            kept,
            drafts.iter().map(|it| (it.0, it.1)),
            subject,
        );

        let kept = self.barred.iter().flat_map(|(lane, barred)| {
            barred.bars.iter().enumerate().flat_map(|(bar, count)| std::iter::repeat_n((*lane, bar), *count))
        });
        let without_room = self.without_room.iter().map(|(_, (lane, _))| (*lane, Bar::Room as usize));
        let derived = bars.iter().map(|(lane, bar, _)| (*lane, *bar as usize)).chain(without_room);
        let subject = |(lane, bar): &(LaneId, usize)| format!("bar {bar} of a lane of {}", object_of(lane));
        findings.compare("a lane's bars are those of its handlers and requests", kept, derived, subject);

        for line in queues.lines.keys() {
            let Line::Lane(lane) = line else { continue };
            let has_cause = self.drafts.contains_key(lane)
                || self.behind_logged_sends.contains_key(lane)
                || self.barred.get(lane).is_some_and(|barred| !barred.is_clear());
            invariant!(findings, "a lane's parked requests are behind something", has_cause, "{}", object_of(lane));
        }
    }
}
