//! `world.destroy` and a client's delete. A handler ends with its object, so neither may come between two of its effects.
//!
//! Both change all of the object, and so wait in its line for every holder and sharer. Only handlers that have let others
//! in are cut short, as `ended` says.
//!
//! A destroy that is followed by a wait only *closes* the object. Its holders go on with its state and stores, and the
//! object goes when the first of them leaves the gate. For everyone else it is gone already, except to be read.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{Actions, Turn};
use crate::request::Job;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, MS, Micros, Name, Set};
use lanternfall_script::TurnEnd;

impl Owner {
    /// Whether a turn would destroy its object, and must first shorten its list of failures.
    #[inline]
    pub(super) fn must_return_sends(&self, handler: &Handler, end: &TurnEnd, actions: &Actions) -> bool {
        !self.books.undelivered.is_empty()
            && !matches!(end, TurnEnd::Failed { .. })
            && actions.destroys()
            && (handler.notes.is_empty() || handler.recall.opening.is_some())
            && self.object_of(handler).is_some()
            && self.has_too_many_failed_sends(&handler.start.event.object)
    }

    /// That turn has been undone. It runs again in the next step, with one slice fewer in its way.
    #[cold]
    pub(super) fn return_sends_first(&mut self, handler: &mut Handler, cx: &mut Context) -> Result<Obstacle, Error> {
        let obstacle = self.await_news(handler, cx)?;
        handler.patience_ends_ms = Some(self.books.due_in(0));
        self.return_failed_slice(&handler.start.event.object, cx);
        Ok(obstacle)
    }

    /// A turn that has called `world.destroy` stands.
    pub(in crate::owner) fn destroy(&mut self, handler: &mut Turn, cx: &mut Context) {
        let id = handler.start.event.object.clone();
        let Some(first) = self.running.handlers.gates.first_holder(&handler.start) else { return self.delete(&id, cx) };
        if self.books.is_closing(&id) {
            return;
        }
        self.books.closing.insert(id);
        self.running.ended.note(handler.start.life);
        if first == handler.id {
            (handler.progress.is_closing, handler.progress.had_effect) = (true, true);
            handler.progress.trace = crate::ledger::Trace::Stands;
        } else {
            self.running.handlers.get_mut(first).progress.is_closing = true;
            self.amend_progress(first, |progress| progress.is_closing = true, cx);
        }
    }

    /// The handler for which the object was kept has left the gate.
    pub(super) fn end_closing(&mut self, handler: &mut Handler, cx: &mut Context) {
        handler.progress.is_closing = false;
        let id = &handler.start.event.object;
        if self.books.life_of(id) == Some(handler.start.life) {
            self.delete(id, cx);
        }
    }

    /// When the removal stops waiting for handlers, on the shard's clock.
    pub(in crate::owner) fn end_of_patience_ms(&self, job: &Job, now: Micros) -> Option<u64> {
        let arrived_ms = self.books.now_ms.saturating_sub((now - job.arrived) / MS);
        job.due_ms.map(|due_ms| arrived_ms.midpoint(due_ms))
    }

    /// A packing keeps `saved`, so it must not cut a start short, even one that sleeps.
    pub(in crate::owner) fn awaits_start(&self, job: &Job) -> bool {
        matches!(&job.op, Op::Pack(packing) if !packing.ends_handlers) && self.has_half_done_start(&job.object)
    }

    pub(in crate::owner) fn has_handler_in_its_way(&self, job: &Job) -> bool {
        self.is_write_kept_out(job) || self.awaits_start(job)
    }

    /// Fails the tries of the oldest sends that wait, which have had no effect. Says whether there were any.
    pub(in crate::owner) fn stop_tries(&mut self, id: &Name, cx: &mut Context) -> bool {
        let sends = self.first_slice_of_sends(id);
        let is_meant =
            |it: &Handler| it.retry.as_ref().and_then(|retry| retry.number()).is_some_and(|it| sends.contains(&it));
        let tries = self.handlers_of(id).filter(|it| it.is_kept_for_retry() && !it.leaves_effect() && is_meant(it));
        let tries = Vec::from_iter(tries.map(|it| it.id));
        for handler in &tries {
            self.work_on(*handler, |owner, handler| {
                handler.drop_frame(cx);
                owner.end(handler, Err(Code::Refused.because(format!("{id} is being removed"))), cx);
            });
        }
        !tries.is_empty()
    }

    /// Those of the object's handlers that only it could wake learn that it is going.
    pub(in crate::owner) fn delete(&mut self, id: &Name, cx: &mut Context) {
        self.books.closing.remove(id);
        // A start that is running may be in mid-turn, and finds out by itself.
        if self.books.start_timer(id).is_some() && !self.books.is_dormant(id) {
            self.abandon_start(id, cx);
        }
        if self.schedule.queues.is_parked(id) || self.running.upgrades.is_put_off(id) {
            self.wake_shelved(id);
        }
        self.running.upgrades.forget(id);
        self.running.ended.note(self.books.life_of(id).expect("the caller found it"));
        // A try that waits has had no effect, and can now only fail. A try that is not among those is destroying the object.
        let handlers = self.books.undelivered_of(id).into_iter().flat_map(|_| self.handlers_of(id));
        let tries = Vec::from_iter(handlers.filter(|it| it.is_kept_for_retry()).map(|it| it.id));
        let mut doomed = Set::default();
        for handler in tries {
            doomed.extend(self.running.handlers.get_mut(handler).retry.as_mut().map(|retry| retry.note_returned()));
        }
        self.remove_object(id, &doomed, cx);
    }
}
