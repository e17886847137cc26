//! A handler ends with its object, so a removal must not come between two of its effects.
//!
//! A rival's `world.destroy` waits for claims. A client's delete waits here, but only briefly: it is how a creator stops
//! a handler that would never end.

use super::Owner;
use super::handlers::Handler;
use super::queue::Job;
use crate::context::Context;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Micros, Name};

const DELETE_WAIT_MS: u64 = 1_000;
/// Each step looks at all that wait, and for each at this many handlers at most. Any further delete is done at once.
const DELETES: usize = 256;
const LOOKS: usize = 256;

/// The deletes that wait, each with the time at which it is done in any case.
#[derive(Default)]
pub struct Deletes(Vec<(Micros, Job)>);

impl Deletes {
    pub fn deadline(&self) -> Micros {
        self.0.iter().map(|(due, _)| *due).min().unwrap_or(Micros::MAX)
    }
}

impl Handler {
    /// It has had an effect, and is at no sleep or lock. A start is not counted, since it only sets up its own object.
    pub fn is_half_done(&self) -> bool {
        let opening = self.recall.opening.iter().map(|opening| &opening.wait);
        self.progress.had_effect
            && !self.start.is_init
            && self.progress.waits.iter().chain(opening).any(|it| !it.is_rest)
    }
}

impl Owner {
    fn has_half_done_handler(&self, id: &Name) -> bool {
        self.handlers_of(id).take(LOOKS).any(Handler::is_half_done)
    }

    #[inline]
    pub(super) fn must_delete_wait(&self, job: &Job) -> bool {
        matches!(job.op, Op::Delete) && self.deletes.0.len() < DELETES && self.has_half_done_handler(&job.object)
    }

    pub(super) fn put_off_delete(&mut self, job: Job, cx: &mut Context) {
        self.open_line(&job, cx.link.now);
        self.keep_delete_waiting(job, cx.link.now);
    }

    /// It heads its line already. It leaves its caller half of its time.
    pub(super) fn keep_delete_waiting(&mut self, job: Job, now: Micros) {
        let left_ms = job.due_ms.map_or(u64::MAX, |due_ms| due_ms.saturating_sub(self.clock_ms));
        self.deletes.0.push((now + DELETE_WAIT_MS.min(left_ms / 2) * MS, job));
    }

    /// A client's later requests have waited long enough behind its deletes of this object.
    pub(super) fn hurry_deletes(&mut self, id: &Name, session: u64, now: Micros) {
        let own = self.deletes.0.iter_mut().filter(|(_, job)| (&job.object, job.origin.session) == (id, session));
        own.for_each(|(due, _)| *due = now);
    }

    #[inline]
    pub(super) fn continue_deletes(&mut self, cx: &mut Context) {
        for (due, job) in std::mem::take(&mut self.deletes.0) {
            if self.is_mid_turn(&job.object) || (cx.link.now < due && self.has_half_done_handler(&job.object)) {
                self.deletes.0.push((due, job));
            } else {
                self.perform_settled(job, cx.link.now, cx);
                self.end_piece();
            }
        }
    }
}
