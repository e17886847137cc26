//! A handler ends with its object, so a removal must not come between two of its effects.
//!
//! A rival's `world.destroy` waits for claims. A client's delete waits here briefly, and is then refused. A handler that has
//! destroyed its own object goes on, if it has no more use for it.

use super::Owner;
use super::handlers::Handler;
use super::queue::Job;
use super::requests::no_such_object;
use super::turn::{Actions, NOTHING};
use crate::context::Context;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, MS, Micros, Name, Packed, SECOND};
use lanternfall_script::{self as script, Answer, Call, Engine};

const DELETE_WAIT_MS: u64 = 1_000;
/// A delete this long after a refused one ends the handler, so that one which runs away can be stopped.
const SPARED_FOR: Micros = 60 * SECOND;
const LOOK_COST: usize = 50;
/// Each step looks at all that wait, and for each at this many handlers at most. Any further delete does not wait.
const DELETES: usize = 256;
const LOOKS: usize = 256;

/// The deletes that wait, each with the time at which it stops waiting.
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

/// For a handler that has destroyed its object. There is none if the call needs no object.
pub(super) fn answer_for_orphan(call: &Call, id: &str) -> Option<Answer> {
    match call {
        Call::Read { .. } | Call::Write { .. } | Call::Call { offer: None, .. } => None,
        Call::Send { .. } | Call::Spawn { .. } => None,
        // These would have ended with the object.
        Call::Emit { .. } | Call::Timer { .. } | Call::Cancel { .. } => Some(NOTHING),
        Call::Watch { .. } | Call::Unwatch { .. } => Some(NOTHING),
        _ => Some(Err(no_such_object(id))),
    }
}

impl Owner {
    /// Opens a turn of a handler that has destroyed its object, if its code will not use that. It must not speak for a new
    /// object with the same id.
    #[cold]
    pub(super) fn load_orphan(
        &mut self,
        handler: &mut Handler,
        frame: &script::Handler,
        actions: &mut Actions,
        engine: &mut Engine,
    ) -> bool {
        if self.store.objects.get(&handler.start.event.object).is_some() {
            return false;
        }
        let (proof, _, cost) = engine.proof(&handler.script, frame);
        self.queues.charge((cost + engine.search_ahead(frame)) as usize);
        handler.needs = self.store.revision;
        (actions.state, actions.version) = (Packed::EMPTY_MAP, self.store.revision);
        actions.is_orphan = proof.is_some_and(|it| it.is_empty()) || engine.ahead(frame).is_empty();
        actions.is_orphan
    }

    /// Refuses a delete that would cut a handler in half.
    pub(super) fn spare_handlers(&mut self, id: &Name, now: Micros) -> Result<(), Error> {
        let (mut looks, mut is_refused) = (0, false);
        let half_done = self.handlers_of(id).inspect(|_| looks += 1).filter(|it| it.is_half_done());
        for handler in Vec::from_iter(half_done.map(|it| it.id)) {
            let handler = self.handlers.by_id.get_mut(&handler).expect("just found");
            is_refused |= now < *handler.spared_at.get_or_insert(now) + SPARED_FOR;
        }
        self.queues.charge(LOOK_COST * looks);
        if is_refused {
            let advice = "try again, and in a minute a delete will end it if it has not finished";
            return Err(Code::Conflict.because(format!("{id} has a handler that is half done; {advice}")));
        }
        Ok(())
    }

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
