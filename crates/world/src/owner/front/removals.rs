//! A client's delete or packing, which is a *removal*. It goes through these steps, and keeps its request's deadline in all of them.
//!
//! | Step | Ends |
//! |---|---|
//! | Wait for the verdicts of others' trades with the object | With those verdicts |
//! | Wait for handlers that are half done | With those handlers, or with `conflict` when half of the request's time is up |
//! | Give back the sends that one log entry could not hold | When few are left. Each slice returns or stops at least one. |
//! | For a packing, get the receiver's vote | With the verdict. If the thing has changed by then, the packing starts again. |
//!
//! A removal that has begun takes each further step at the head of its queue, so its object's creator cannot crowd it out.
//! A packing that needs a further step also seals its thing (`schedule::seals`), but never while it waits for handlers.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::Job;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Error, MS, Micros};

/// A packing looks this often whether a start that holds no gate has ended.
const LOOK_INTERVAL: Micros = 20 * MS;

impl Owner {
    /// The removal is allowed, and its object's gate has let it in.
    pub(super) fn advance_removal(&mut self, job: Job, cx: &mut Context) {
        let id = &job.object;
        match &job.op {
            _ if self.awaits_start(&job) => return self.await_start(job, cx),
            Op::Pack(packing) if packing.needs_seal() => self.keep_still(&job, cx),
            Op::Pack(_) => {}
            _ if let Err(error) = self.check_removable(id, None, None) => return self.fail_removal(job, error, cx),
            _ => {}
        }
        if self.has_too_many_sends(id) || self.has_too_many_failed_sends(id) {
            return match self.return_slice(id, cx) || self.stop_tries(id, cx) {
                true => self.take_further_step(job, cx),
                false => {
                    let error = Error::conflict_at(id, "has too many sends under way; try again");
                    self.fail_removal(job, error, cx)
                }
            };
        }
        if let Op::Pack(_) = job.op {
            return self.pack_thing(job, cx);
        }
        self.delete(id, cx);
        self.answer_logged(job.origin, Ok(Reply::Version(self.books.revision)), cx);
    }

    fn await_start(&mut self, job: Job, cx: &mut Context) {
        self.lift_seal(&job.object, cx.link.now);
        if self.end_of_patience_ms(&job, cx.link.now).is_some_and(|ms| ms <= self.books.now_ms) {
            return self.stop_waiting_for_handlers(job, cx);
        }
        let (line, maker) = (Line::Packing(job.object.clone()), self.books.creator_of(&job.object));
        self.schedule.queues.seals.requeue_at(cx.link.now + LOOK_INTERVAL, line.clone(), maker);
        self.schedule.queues.park(line).push(Work::Request(job));
    }

    /// Half of the removal's time is up. A maker could begin one handler after another, so a thing's get a minute in all.
    pub(super) fn stop_waiting_for_handlers(&mut self, mut job: Job, cx: &mut Context) {
        let id = job.object.clone();
        match &mut job.op {
            Op::Pack(packing) if !self.trades.packings.spares_handlers(&id, self.books.now_ms) => {
                packing.ends_handlers = true;
                self.perform_settled(job, cx.link.now, cx);
            }
            _ => {
                self.note_refused_removal(&id);
                let problem =
                    "has a handler that is half done; try again, and after a minute that handler will be ended";
                self.refuse(job, Error::conflict_at(&id, problem), self.books.revision, cx);
            }
        }
    }

    /// Seals a packing's thing. Its handlers cannot end their trades meanwhile, so those give up their items and ask again later.
    fn keep_still(&mut self, job: &Job, cx: &mut Context) {
        self.seal(&job.object, cx.link.now);
        self.lapse_trades(&job.object, |_| true, cx);
    }

    /// The line in which a request waits for its thing's seal to end. Only a packing that has begun passes the seal.
    #[inline]
    pub(super) fn seal_ahead_of(&self, job: &Job) -> Option<Line> {
        let has_begun = || matches!(&job.op, Op::Pack(packing) if packing.needs_seal());
        (self.schedule.queues.seals.has(&job.object) && !has_begun()).then(|| Line::Seal(job.object.clone()))
    }
}
