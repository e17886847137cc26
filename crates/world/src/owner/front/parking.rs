//! Parks requests, and bounds their lines, so that one object which takes no events holds up nothing else.
//!
//! A parked send has no deadline, and until it is answered it takes room in its sender's outbox, which all of that
//! creator's letters to this shard share. So sends that stay parked are logged at their object and answered. If there is no
//! room for that either, they are refused, and go on their senders' lists. Most wait only for a moment, and are left
//! alone, so that calls do not pass them.

use crate::Patience;
use crate::context::Context;
use crate::owner::Owner;
use crate::owner::callers::refusing::too_late;
use crate::owner::running::suspensions::group_of;
use crate::owner::schedule::lanes::LaneId;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::{Caller, Job};
use lanternfall_model::{MS, Set};

const TOO_MUCH_PARKED: &str = "too much is waiting for this creator's objects to start";

fn as_send(work: &Work) -> Option<&Job> {
    if let Work::Request(job) = work { job.is_send().then_some(job) } else { None }
}

impl Owner {
    /// Keeps a request in a line, if there is memory for it.
    pub(super) fn park_request(&mut self, line: Line, job: Job, cx: &mut Context) {
        if let (bytes @ 1.., Some(serving)) = (job.parked_bytes(), self.schedule.queues.serving) {
            let (creator, held) =
                (self.schedule.queues.all.creator(serving), &self.schedule.queues.all[serving].parked_bytes);
            if !self.has_passing_memory_for(creator, held.total() + bytes, false) {
                return self.refuse_for_load(job, TOO_MUCH_PARKED, cx);
            }
            let (position, groups) = match self.schedule.queues.lines.get(&line).and_then(|it| it.bytes.as_ref()) {
                Some((position, charge)) => (*position, charge.groups().clone()),
                None if let Line::Speaker(_, avatar) = &line => (serving, group_of(cx.link.routes.shard_of(avatar))),
                None => (serving, self.awaited_by_start(line.closed_object(), cx)),
            };
            let queues = &mut self.schedule.queues;
            if !queues.all[position].parked_bytes.has_room(&groups, bytes, 2 * self.books.capacities.parked_bytes) {
                return self.refuse_for_load(job, TOO_MUCH_PARKED, cx);
            }
            let parked = queues.lines.entry(line.clone()).or_default();
            parked.bytes = Some((position, queues.all[position].parked_bytes.charge(groups, parked.charged() + bytes)));
            queues.charge(bytes);
        }
        self.schedule.queues.park(line).push(Work::Request(job));
    }

    /// Keeps a request until its object starts, if there is room.
    pub(super) fn park_at_object(&mut self, job: Job, cx: &mut Context) {
        let (id, length) = (job.object.clone(), self.schedule.queues.parked(&job.object).len());
        // Only a request can start a dormant object.
        let is_in_the_way = job.is_send() && job.bulk.is_some() && self.is_bulk_scarce();
        let has_room = length < self.books.capacities.parked_per_object
            && !(is_in_the_way && self.books.objects.get(&id).is_some());
        if has_room || self.books.is_dormant(&id) {
            return self.park_request(Line::Object(id), job, cx);
        }
        let (line, why) = (Line::Object(id.clone()), format!("too many requests are waiting for {id} to start"));
        if !job.is_send() || self.books.objects.get(&id).is_none() {
            return self.refuse_for_load(job, &why, cx);
        }
        // These cannot be logged, and this one must not pass them.
        for ahead in self.schedule.queues.take_parked(&line, .., |it| it.wants_reply() && it.sender() == job.sender()) {
            self.refuse_for_load(ahead, &why, cx);
        }
        self.schedule.queues.charge(8 * length);
        self.schedule.queues.park(&id).push(Work::Request(job));
        self.log_sends_in(line, cx);
    }

    /// Parks a request, or refuses it if it would not reach the front in time.
    pub(super) fn park_in_lane(&mut self, lane: LaneId, job: Job, cx: &mut Context) {
        if self.follows_parked_event(&job) {
            return self.park_at_object(job, cx);
        }
        if matches!(&job.caller, Caller::Script { sender, .. } if sender.depth > 0)
            && self.first_without_room(lane).is_some_and(|first| first < job.origin.seq)
        {
            // Its handler can take a refusal, but after a timeout it would still apply.
            if job.caller.patience() == Patience::Never {
                return self.refuse_for_load(
                    job,
                    "this object's earlier writes and calls are waiting for room there",
                    cx,
                );
            }
            self.memory.waiting.has_urgent_word = true;
        }
        if self.is_lane_too_slow(lane, &job) {
            return self.refuse_for_load(job, "too many of this client's requests are waiting for this object", cx);
        }
        self.begin_patience(lane, &job, cx.link.now);
        self.park_request(Line::Lane(lane), job, cx);
    }

    /// Parks a whole train again, or else gives back its first, and leaves the rest at the head of the queue.
    #[cold]
    pub(super) fn move_train(&mut self, mut job: Job, cx: &mut Context) -> Option<Job> {
        if let Some(lane) = self.lane_ahead_of(&job, false).filter(|_| !self.follows_parked_event(&job)) {
            self.park_request(Line::Lane(lane), job, cx);
            return None;
        }
        let queue = self.schedule.queues.serving.expect("it has come through a queue");
        self.schedule.queues.put_back(queue, Vec::from_iter(job.uncouple().map(Work::Request)), cx.link.now);
        self.note_orphans(&job.object, queue, cx.link.now);
        Some(job)
    }

    /// A verdict may need a failed server, and the requests behind a burn or delete do not.
    pub(in crate::owner) fn hurry_lanes(&mut self, cx: &mut Context) {
        while let Some((session, object)) = self.schedule.lanes.pop_impatient(cx.link.now) {
            if self.is_mid_turn(&object) {
                self.schedule.lanes.impatient.set(cx.link.now + MS, (session, object));
            } else {
                self.stop_settling(&object, session, cx);
            }
        }
    }

    /// Requests often come before their object's start has made its calls. They move to the group of what it now waits
    /// for, and are refused if that has no room, as they would be if they came now.
    pub(in crate::owner) fn recount_parked(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.schedule.queues.to_recount) {
            let (groups, is_starting) = (self.awaited_by_start(Some(&id), cx), self.unfinished_start(&id).is_some());
            let (queues, line) = (&mut self.schedule.queues, Line::Object(id));
            let Some(parked) = queues.lines.get_mut(&line).filter(|_| is_starting) else { continue };
            let moved = parked.bytes.take_if(|(_, charge)| *charge.groups() != groups);
            let Some((position, bytes)) = moved.map(|(position, charge)| (position, charge.amount())) else { continue };
            let pool = &queues.all[position].parked_bytes;
            if pool.has_room(&groups, bytes, 2 * self.books.capacities.parked_bytes) {
                parked.bytes = Some((position, pool.charge(groups, bytes)));
                continue;
            }
            for job in queues.take_parked(&line, .., |job| matches!(job.caller, Caller::Client(..))) {
                self.refuse_for_load(job, TOO_MUCH_PARKED, cx);
            }
        }
    }

    /// Drops the requests whose callers have given up, and logs the sends that have stayed since the last sweep.
    pub(in crate::owner) fn sweep_lines(&mut self, cx: &mut Context) {
        let in_use = self.schedule.queues.lines.iter().filter(|(_, it)| it.had_sends || !it.works.is_empty());
        let mut lines = Vec::from_iter(in_use.map(|(line, _)| line.clone()));
        lines.sort_unstable();
        for line in lines {
            let Some(parked) = self.schedule.queues.lines.get_mut(&line) else { continue };
            let has_sends = parked.works.iter().any(|work| as_send(work).is_some());
            let had_sends = std::mem::replace(&mut parked.had_sends, has_sends);
            // The first stays until it is let go, since it may be the one that a script is being fetched for.
            let (rest, now_ms, keys) = (parked.works.len().min(1).., self.books.now_ms, &self.callers.keys);
            for job in
                self.schedule.queues.take_parked(&line, rest, |job| keys.is_overdue(job.due_ms, &job.origin, now_ms))
            {
                self.refuse(job, too_late(), 0, cx);
            }
            if had_sends && !self.books.is_log_full() {
                self.log_sends_in(line, cx);
            }
        }
    }

    fn log_sends_in(&mut self, line: Line, cx: &mut Context) {
        let parked = self.schedule.queues.parked(line.clone());
        let Some(id) = parked.iter().find_map(as_send).map(|job| &job.object) else { return };
        if self.books.objects.get(id).is_none() || self.books.is_dormant(id) {
            return;
        }
        // A logged send would pass its sender's parked letters. It may pass no send with a reply, and in a lane nothing.
        let (is_lane, mut held_senders) = (matches!(line, Line::Lane(_)), Set::default());
        let may_be_logged = |job: &Job| {
            let Some(sender) = job.sender() else { return false };
            if job.wants_reply() || (is_lane && !job.is_send()) {
                held_senders.insert(sender.clone());
            }
            job.is_send() && !held_senders.contains(sender)
        };
        for first in self.schedule.queues.take_parked(&line, .., may_be_logged) {
            let mut next = Some(first);
            while let Some(mut job) = next {
                next = job.uncouple();
                self.log_waiting_send(job, cx);
                self.books.end_piece();
            }
        }
    }
}
