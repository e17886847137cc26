//! Drops work that has had no effect once its caller has given up.
//!
//! Nothing runs past its deadline, since each piece of work looks first. Sweeps only free what still waits.

use super::Owner;
use super::queue::{Job, Work};
use crate::context::Context;
use crate::ledger::Origin;
use crate::replica::longest;
use lanternfall_model::{Code, Error, limits};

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
        self.turn_away(job.origin, too_late(), cx);
        None
    }

    pub(super) fn drop_overdue_parked(&mut self, cx: &mut Context) {
        let clock_ms = self.clock_ms;
        let is_late =
            |work: &Work| matches!(work, Work::Request(Job { due_ms: Some(due_ms), .. }) if *due_ms <= clock_ms);
        let stuck = self.queues.parked.iter().filter(|(_, works)| works.iter().any(is_late));
        for name in stuck.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            for work in std::mem::take(self.queues.park(&name)) {
                match work {
                    Work::Request(job) if self.is_overdue(job.due_ms, &job.origin) => {
                        self.queues.uncount_parked(&name, &job);
                        self.turn_away(job.origin, too_late(), cx);
                    }
                    work => self.queues.park(&name).push(work),
                }
            }
        }
    }
}
