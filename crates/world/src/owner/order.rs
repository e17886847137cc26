//! Keeps a sender's requests to an object in order, where the object's queue does not.
//!
//! A burn or a delete may have to wait for verdicts, and a turn may pause with changes in its draft. The sender's later
//! requests to the object then wait in a *line*, and everyone else's go on. And a request for an object that does not
//! exist has no queue, so it would pass those that are still in the queue of a deleted object, or of one that is about
//! to be made.

use super::Owner;
use super::handlers::Handler;
use super::queue::{Caller, Job};
use lanternfall_model::{Map, Micros, Name, format_name};
use std::collections::hash_map::Entry;

#[derive(Default)]
pub struct Order {
    /// The creator of each line's object, and how many requests head it. The rest are parked under its name.
    lines: Map<Name, (Name, usize)>,
    /// For objects that do not exist: the queue that may hold requests for them, and when the last joined it.
    orphans: Map<Name, (usize, Micros)>,
}

/// The name of the line of a client's session, or else of a script's object. No id has a space.
fn line_of(session: Option<u64>, sender: Option<&Name>, object: &Name) -> Option<Name> {
    match (session, sender) {
        (Some(session), _) => Some(format_name!("{session} {object}")),
        (_, Some(sender)) => Some(format_name!(" {sender} {object}")),
        (None, None) => None,
    }
}

impl Job {
    fn line(&self) -> Option<Name> {
        let sender = if let Caller::Script { sender, .. } = &self.caller { Some(&sender.object) } else { None };
        line_of(self.is_ordered.then_some(self.origin.session), sender, &self.object)
    }
}

impl Owner {
    /// The request is about to wait for verdicts.
    pub(super) fn open_line(&mut self, job: &Job) {
        if let (Some(object), Some(line), false) = (self.store.objects.get(&job.object), job.line(), job.op.is_read()) {
            self.head_line(line, object.kind);
        }
    }

    /// Returns the line, which the handler must leave.
    pub(super) fn open_line_behind(&mut self, Handler { session, start, .. }: &Handler) -> Option<Name> {
        // Of a script's requests, only sends are in order. No one waits for their answers.
        let sender = start.event.from.as_ref().filter(|_| start.origin.is_none()).map(|from| &from.0);
        let line = line_of(*session, sender, &start.event.object)?;
        self.head_line(line.clone(), start.kind);
        Some(line)
    }

    fn head_line(&mut self, line: Name, kind: u32) {
        self.order.lines.entry(line).or_insert_with(|| (self.store.kinds[kind as usize].creator.clone(), 0)).1 += 1;
    }

    /// The line that the request must join, if any.
    #[inline]
    pub(super) fn line_ahead_of(&self, job: &Job) -> Option<Name> {
        (!self.order.lines.is_empty()).then(|| job.line()).flatten().filter(|line| self.order.lines.contains_key(line))
    }

    /// The request's wait is over, and it is done before any queued work.
    pub(super) fn end_line(&mut self, job: &Job, now: Micros) {
        if let Some(line) = self.line_ahead_of(job).filter(|_| !job.op.is_read()) {
            self.leave_line(&line, &job.object, now);
        }
    }

    pub(super) fn leave_line(&mut self, line: &Name, object: &Name, now: Micros) {
        let Entry::Occupied(mut heads) = self.order.lines.entry(line.clone()) else { unreachable!("it was opened") };
        heads.get_mut().1 -= 1;
        if heads.get().1 == 0 {
            let (creator, _) = heads.remove();
            let queue = self.requeue(line, &creator, now);
            self.note_orphans(object, queue, now);
        }
    }

    pub(super) fn note_orphans(&mut self, id: &Name, queue: usize, now: Micros) {
        if self.queues.all[queue].oldest().is_some() && self.store.objects.get(id).is_none() {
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
