//! Drops work that has had no effect once its caller has given up.
//!
//! Nothing runs past its deadline, since each piece of work looks first. Sweeps only free what still waits.
//!
//! Only clients' requests have deadlines. A script's write or call is itself an effect of its handler, and still goes.

use super::Owner;
use super::handlers::{Frame, Handler};
use super::queue::{Job, Work};
use crate::context::Context;
use crate::ledger::{Awaited, Origin};
use crate::replica::longest;
use lanternfall_model::{Code, Error, limits};

/// Sweeps of handlers are this far apart at least, and a millisecond more for each so many handlers.
const SWEEP_GAP_MS: u64 = 20;
const HANDLERS_PER_MS: usize = 50;

fn too_late() -> Error {
    Code::Timeout.because("the request was still waiting at its deadline, and nothing was done")
}

impl Owner {
    /// When a caller that has `left_ms` now will have given up, even if its clock is the slower one.
    #[inline]
    pub(super) fn deadline_in(&self, left_ms: u32) -> u64 {
        self.due_in(longest(left_ms.min(limits::TIMEOUT_MS).into()))
    }

    /// A resend that has joined a request by its key may wait for longer than the first caller.
    #[inline]
    fn is_overdue(&self, due_ms: Option<u64>, origin: &Origin) -> bool {
        due_ms.is_some_and(|due_ms| due_ms <= self.clock_ms && self.keys.awaited_until(origin) <= self.clock_ms)
    }

    /// Gives the request back, unless it has been dropped.
    #[inline]
    pub(super) fn unless_overdue(&mut self, job: Job, cx: &mut Context) -> Option<Job> {
        if !self.is_overdue(job.due_ms, &job.origin) {
            return Some(job);
        }
        self.refuse(job, too_late(), 0, cx);
        None
    }

    /// The handler is about to wait. One that sleeps means to go on later, whether or not its caller is still there.
    #[inline]
    pub(super) fn watch_deadline(&mut self, handler: &mut Handler) {
        let progress = &handler.progress;
        handler.due_ms.take_if(|_| progress.waits.iter().any(|it| matches!(it.on, Awaited::Sleep)));
        if let Some(due_ms) = handler.due_ms.take_if(|_| progress.had_effect) {
            handler.due_before_effect_ms = Some(due_ms);
        }
        if let Some(due_ms) = handler.due_ms {
            let sweep_ms = due_ms.max(self.handlers.no_sweep_before_ms);
            self.handlers.next_sweep_ms = Some(self.handlers.next_sweep_ms.map_or(sweep_ms, |ms| ms.min(sweep_ms)));
        }
    }

    /// Ends a waiting handler if it is overdue, and says whether it was.
    #[inline]
    pub(super) fn drop_if_overdue(&mut self, handler: &mut Handler, cx: &mut Context) -> bool {
        let Some(origin) = handler.start.origin.as_mut().filter(|origin| self.is_overdue(handler.due_ms, origin))
        else {
            return false;
        };
        let error = self.free_key(origin, too_late(), cx);
        if let Frame::Suspended(frame) = std::mem::replace(&mut handler.frame, Frame::Dropped) {
            cx.abandoned.push(frame);
        }
        self.end(handler, Err(error), cx);
        true
    }

    pub(super) fn drop_overdue_handlers(&mut self, cx: &mut Context) {
        if self.handlers.next_sweep_ms.is_none_or(|ms| ms > self.clock_ms) {
            return;
        }
        let earliest_ms = self.clock_ms + SWEEP_GAP_MS + (self.handlers.len() / HANDLERS_PER_MS) as u64;
        let due = self.handlers.by_id.iter().filter_map(|(id, handler)| Some((handler.due_ms?, *id)));
        let (mut overdue, waiting): (Vec<_>, Vec<_>) = due.partition(|(due_ms, _)| *due_ms <= self.clock_ms);
        self.handlers.next_sweep_ms = waiting.iter().map(|(due_ms, _)| earliest_ms.max(*due_ms)).min();
        self.handlers.no_sweep_before_ms = earliest_ms;
        overdue.sort_unstable();
        for (_, id) in overdue {
            self.work_on(id, |owner, handler| {
                let running = &owner.queues.all[owner.queue_of_handler(handler)].preempted;
                (running.as_ref().is_some_and(|turn| turn.handler == id) || !owner.drop_if_overdue(handler, cx), 0)
            });
        }
    }

    /// The first under each name stays until it is let go, since it may be the one that a script is being fetched for.
    pub(super) fn drop_overdue_parked(&mut self, cx: &mut Context) {
        let clock_ms = self.clock_ms;
        let is_late =
            |work: &Work| matches!(work, Work::Request(Job { due_ms: Some(due_ms), .. }) if *due_ms <= clock_ms);
        let stuck = self.queues.parked.iter().filter(|(_, works)| works.iter().skip(1).any(is_late));
        for name in stuck.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            for work in self.queues.park(&name).split_off(1) {
                match work {
                    Work::Request(job) if self.is_overdue(job.due_ms, &job.origin) => {
                        self.queues.uncount_parked(&name, &job);
                        self.refuse(job, too_late(), 0, cx);
                    }
                    work => self.queues.park(&name).push(work),
                }
            }
        }
    }
}
