//! Requests that have left their queue to wait: for transfers' verdicts, or for handlers at their object's gate.
//!
//! Each is checked again when its wait ends, since anything may have happened to its object meanwhile.

use crate::Goods;
use crate::context::Context;
use crate::owner::Owner;
use crate::owner::reading::settling::{Settling, is_get};
use crate::pool::Charge;
use crate::replica::age_ms;
use crate::request::{Job, no_such_object};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Micros, Name};

impl Owner {
    pub(in crate::owner) fn wake_settled(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.readers.unsettled.released) {
            self.wake_settled_on(&id, cx);
        }
    }

    /// A preempted turn has its object to itself, and calls this again when it ends.
    pub(super) fn wake_settled_on(&mut self, id: &Name, cx: &mut Context) {
        if self.is_mid_turn(id) {
            return;
        }
        if let Some(trade) = self.take_agreed_packing(id) {
            self.conclude_thing(trade, cx);
        }
        for goods in self.readers.unsettled.awaited_goods(id) {
            let is_due = |owner: &Owner, revision: u64, _| owner.has_settled(id, goods, revision);
            while let Some((since, waiter)) = self.pop_settling(id, goods, is_due) {
                match waiter {
                    Settling::Read(handler, ticket) => self.handle_read_ready(handler, ticket),
                    Settling::Request(waiting) if is_get(&waiting.0) => self.finish_get(waiting, since, cx),
                    Settling::Request(waiting) => self.perform_settled(waiting.0, since, cx),
                }
                self.books.end_piece();
            }
        }
    }

    /// A client's read has had the verdicts that it waited for.
    fn finish_get(&mut self, waiting: Box<(Job, Charge)>, since: Micros, cx: &mut Context) {
        let (id, now) = (waiting.0.object.clone(), cx.link.now);
        let has_time = !self.is_overdue(waiting.0.due_ms, &waiting.0.origin);
        if has_time && self.books.doubts.is_overtaken(&id, self.books.row(&id)) {
            self.books.doubts.close(&id, now);
            self.readers.unsettled.add((&id, Goods::All), self.books.revision_of(&id), now, Settling::Request(waiting));
        } else {
            self.books.doubts.end_read(&id);
            self.perform_settled(waiting.0, since, cx);
        }
    }

    /// Does the session's burn, delete or guarded write without its verdicts. If it still needs one, it gets `conflict`.
    pub(super) fn stop_settling(&mut self, id: &Name, session: u64, cx: &mut Context) {
        if let Some((since, job)) = self.readers.unsettled.take_head_of_lane(id, session) {
            if self.is_version_in_doubt(&job) {
                self.unbar_lane(&job);
                self.refuse_version_in_doubt(job, cx);
            } else {
                self.perform_settled(job, since, cx);
            }
            self.books.end_piece();
        }
    }

    pub(super) fn perform_settled(&mut self, job: Job, since: Micros, cx: &mut Context) {
        self.unbar_lane(&job);
        let Some(mut job) = self.unless_overdue(job, cx) else { return };
        if self.is_write_kept_out(&job) {
            return self.put_off_write(job, cx);
        }
        // A scan takes its turn, or all that had waited would run in one step.
        if let Op::Transfers { .. } = job.op
            && let Some(queue) = self.queue_for(&job, cx.link.now)
        {
            job.waited_since = since;
            return self.schedule.queues.push_request(queue, job, cx.link.now);
        }
        // The object may have been handed over meanwhile, or deleted and even made again by another creator.
        let object = self.books.objects.get(&job.object).ok_or_else(|| no_such_object(&job.object));
        if let Err(error) = self.check_reach(&job).and(object).and_then(|object| self.check_access(&job, object)) {
            return self.refuse(job, error, self.books.revision, cx);
        }
        let age_ms = if self.books.holds_on(&job.object).is_empty() { 0 } else { age_ms(cx.link.now, since) };
        self.perform(job, age_ms, cx);
    }

    pub(super) fn apply_waiting_write(&mut self, job: Job, cx: &mut Context) {
        if self.is_version_in_doubt(&job) {
            self.unbar_lane(&job);
            self.refuse_version_in_doubt(job, cx);
        } else if job.op.is_removal() && self.must_write_wait(&job) {
            self.unbar_lane(&job);
            self.stop_waiting_for_handlers(job, cx);
        } else if job.sender().is_some() && self.is_write_kept_out(&job) {
            self.refuse_for_stalled_start(job, cx);
        } else {
            self.perform_settled(job, cx.link.now, cx);
        }
        self.books.end_piece();
    }

    /// Moves the lines that a piece of work or the time may have freed, before any new work can come first.
    #[inline]
    pub(in crate::owner) fn move_lines(&mut self, cx: &mut Context) {
        if self.running.handlers.gates.next_ms().is_some_and(|ms| ms <= self.books.now_ms) {
            for key in self.take_stirred_lines(cx) {
                while let Some(write) = self.move_line(&key, cx) {
                    self.apply_waiting_write(write, cx);
                }
            }
        }
    }
}
