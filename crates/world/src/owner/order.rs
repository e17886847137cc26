//! Keeps a client's requests to an object in order, in the two cases where the object's queue does not.
//!
//! A burn or a delete may have to wait for verdicts. Its client's later requests to the object then wait in a *line*,
//! and everyone else's go on. And a request for an object that does not exist has no queue, so it would pass those
//! that are still in the queue of a deleted object, or of one that is about to be made.

use super::Owner;
use super::queue::Job;
use lanternfall_model::{Map, Micros, Name, format_name};

#[derive(Default)]
pub struct Order {
    /// The creator of each line's object. The line's requests are parked under its name.
    lines: Map<Name, Name>,
    /// For objects that do not exist: the queue that may hold requests for them, and when the last joined it.
    orphans: Map<Name, (usize, Micros)>,
}

fn line_of(job: &Job) -> Name {
    format_name!("{}/{}", job.origin.session, job.object)
}

impl Owner {
    /// The request is about to wait for verdicts.
    pub(super) fn open_line(&mut self, job: &Job) {
        if let Some(object) = self.ahead.objects.get(&job.object).filter(|_| job.is_ordered && !job.op.is_read()) {
            self.order.lines.insert(line_of(job), self.ahead.kind_of(object).creator.clone());
        }
    }

    /// The line that the request must join, if any.
    #[inline]
    pub(super) fn line_ahead_of(&self, job: &Job) -> Option<Name> {
        (job.is_ordered && !self.order.lines.is_empty())
            .then(|| line_of(job))
            .filter(|line| self.order.lines.contains_key(line))
    }

    /// The request's wait is over, and it is done before any queued work.
    pub(super) fn end_line(&mut self, job: &Job, now: Micros) {
        if let Some(line) = self.line_ahead_of(job).filter(|_| !job.op.is_read()) {
            let creator = self.order.lines.remove(&line).expect("just seen");
            let queue = self.requeue(&line, &creator, now);
            self.note_orphans(&job.object, queue, now);
        }
    }

    pub(super) fn note_orphans(&mut self, id: &Name, queue: usize, now: Micros) {
        if self.queues.all[queue].oldest().is_some() && self.ahead.objects.get(id).is_none() {
            self.order.orphans.insert(id.clone(), (queue, now));
        }
    }

    /// For a request whose object does not exist: the queue that holds its client's earlier one.
    pub(super) fn queue_of_orphans(&mut self, job: &Job, now: Micros) -> Option<usize> {
        let (queue, joined) = self.order.orphans.get_mut(&job.object).filter(|_| job.is_ordered)?;
        self.sessions.has_unanswered_before(&job.origin, &job.object).then(|| {
            *joined = now;
            *queue
        })
    }

    pub(super) fn forget_orphans(&mut self) {
        let queues = &self.queues.all;
        self.order.orphans.retain(|_, (queue, joined)| queues[*queue].oldest().is_some_and(|oldest| oldest <= *joined));
    }
}
