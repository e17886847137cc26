//! Turning away a request that has done nothing.

use crate::context::Context;
use crate::ledger::Origin;
use crate::owner::Owner;
use crate::request::{Caller, Job};
use lanternfall_model::{Code, Error};

pub fn too_late() -> Error {
    Code::Timeout.because("the request was still waiting at its deadline, and nothing was done")
}

impl Owner {
    /// Answers a request that did nothing, because of the state at revision `needs`.
    pub(in crate::owner) fn refuse(&mut self, job: Job, error: Error, needs: u64, cx: &mut Context) {
        let error =
            if let Caller::Script { .. } = job.caller { self.as_shortage_at(&job.object, error) } else { error };
        let Some(mut job) = self.unless_kept(job, &error, cx) else { return };
        let error = self.free_key(&mut job.origin, error, cx);
        self.answer(job.origin, Err(error), Some(needs), cx);
    }

    pub(in crate::owner) fn refuse_for_load(&mut self, job: Job, why: &str, cx: &mut Context) {
        let error = Code::Overloaded.because(why);
        self.count_refusal(&error, cx);
        self.refuse(job, error, 0, cx);
    }

    /// A request is about to be turned away. If the cause may pass, its key stays free, so that it can be sent again.
    /// Returns what to answer.
    pub(in crate::owner) fn free_key(&mut self, origin: &mut Origin, mut error: Error, cx: &mut Context) -> Error {
        let may_pass = error.code.is_transient() || self.callers.keys.frees_key_on_failure(origin, &error);
        let Some(claim) = origin.key.take_if(|_| may_pass) else { return error };
        if self.callers.keys.has_stray_copy(&claim) {
            error = Error::in_doubt();
        }
        for repeat in self.callers.keys.abandon(&claim) {
            self.answer(repeat, Err(error.clone()), Some(0), cx);
        }
        error
    }

    /// Counts a refusal for load, and tells the operator of each spell of them.
    #[inline]
    pub(in crate::owner) fn count_refusal(&self, error: &Error, cx: &mut Context) {
        cx.link.counters.overloaded += 1;
        cx.link
            .incidents
            .count(cx.link.now, "refusals", || format!("first in shard {}: {}", self.books.shard, error.message));
    }

    #[inline]
    pub(in crate::owner) fn is_overdue(&self, due_ms: Option<u64>, origin: &Origin) -> bool {
        self.callers.keys.is_overdue(due_ms, origin, self.books.now_ms)
    }

    /// Gives the request back, unless it has been dropped.
    #[inline]
    pub(in crate::owner) fn unless_overdue(&mut self, job: Job, cx: &mut Context) -> Option<Job> {
        if !self.is_overdue(job.due_ms, &job.origin) {
            return Some(job);
        }
        self.refuse(job, too_late(), 0, cx);
        None
    }
}
