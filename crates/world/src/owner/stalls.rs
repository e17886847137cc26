//! Lets a start that has saved a turn fail without repeating it.
//!
//! Such a start does not end when it fails: it *stalls*, with its failed turn undone, and stays in the log. It runs no
//! turn while its object has a start timer. When that fires it is replayed, on newer code if that does the same up to
//! there, and makes its failed calls again. A write or call that has timed out may still apply, so it is waited for again.
//!
//! An error that no `pcall` would catch is not given to the start at all. Inside `world.all` it would be saved, and
//! raised at every later try.

use super::Owner;
use super::handlers::{Frame, Handler};
use super::init::timer_for;
use super::turn::{Actions, Waiting};
use crate::context::Context;
use crate::ledger::{Awaited, Wait};
use lanternfall_model::{Code, Error, Name};
use lanternfall_script::{self as script, Answer, Engine, Host, Ticket};

impl Owner {
    pub(super) fn unfinished_start(&self, id: &Name) -> Option<u64> {
        self.handlers_of(id).find(|handler| handler.start.is_init).map(|handler| handler.id)
    }

    fn must_go_on(&self, handler: &Handler) -> bool {
        handler.start.is_init && handler.progress.had_effect && self.object_of(handler).is_some()
    }

    /// A start has failed. Says whether it has stalled, and so lives on.
    #[cold]
    pub(super) fn stall(&mut self, handler: &mut Handler, error: &Error, cx: &mut Context) -> bool {
        if !self.must_go_on(handler) {
            return false;
        }
        if handler.script.hash != handler.start.script {
            handler.script = self.store.scripts.get(&handler.start.script).expect("a handler's code is kept").clone();
            let name = &handler.start.event.name;
            let text = format!("the new {name} would not have done what this one has saved, so the earlier goes on");
            self.log_line(handler.start.kind, &handler.start.event.object, true, text, cx);
            self.wake_all(handler);
            return true;
        }
        let opening = handler.recall.opening.take();
        self.close_draft(handler, cx);
        if let Some(opening) = opening {
            let is_undone = |wait: &mut Wait| wait.ticket > opening.last_ticket;
            for wait in handler.progress.waits.extract_if(.., is_undone).collect::<Vec<_>>() {
                self.drop_wait(handler.id, wait, cx);
            }
            self.wait_again(handler, opening.wait, true, cx);
        }
        self.note_stall(handler, error, cx);
        true
    }

    fn note_stall(&mut self, handler: &mut Handler, error: &Error, cx: &mut Context) {
        self.log_turns(handler, handler.progress.clone(), cx);
        self.start_failed(&handler.start.event.object, timer_for(&handler.start), error, cx);
    }

    fn stall_at_call(&mut self, handler: &mut Handler, error: Error, cx: &mut Context) {
        let error = self.log_failure(handler, error, None, cx);
        self.note_stall(handler, &error, cx);
    }

    /// Gives back the answer to a start's call, unless that is an error which would fail it.
    #[cold]
    pub(super) fn unless_stalling(
        &mut self,
        handler: &mut Handler,
        frame: &script::Handler,
        taken: (Answer, Wait),
        engine: &Engine,
        cx: &mut Context,
    ) -> Option<(Answer, Wait)> {
        match taken {
            (Err(error), wait) if self.must_go_on(handler) && !engine.catches(frame, wait.ticket) => {
                self.add_wait(handler.id, &mut handler.progress, wait.ticket, 0, Awaited::Turn(Err(error.clone())));
                self.stall_at_call(handler, error, cx);
                None
            }
            taken => Some(taken),
        }
    }

    /// A start has its frame, and is woken for a call. Says whether it may look at the answer.
    #[cold]
    pub(super) fn may_start_go_on(
        &mut self,
        handler: &mut Handler,
        ticket: Ticket,
        engine: &Engine,
        cx: &mut Context,
    ) -> bool {
        if !self.must_go_on(handler) {
            return true;
        }
        if std::mem::take(&mut handler.is_retried) {
            self.make_failed_calls_again(handler, cx);
        }
        let is_stalled = self.start_timer(&handler.start.event.object).is_some();
        let is_caught = matches!(&handler.frame, Frame::Suspended(frame) if engine.catches(frame, ticket));
        let at = handler.progress.waits.iter().position(|wait| wait.ticket == ticket && self.may_yet_apply(wait));
        let Some(at) = at.filter(|_| !is_caught) else { return !is_stalled };
        let Wait { on: Awaited::Turn(Err(error)), letter, .. } = handler.progress.waits[at].clone() else {
            unreachable!("it has timed out")
        };
        let wait = handler.progress.waits.remove(at);
        self.handlers.deadlines.remove(&(wait.due_ms, handler.id, ticket));
        self.wait_again(handler, Wait { on: Awaited::Receipt, ..wait }, true, cx);
        handler.wait(ticket).expect("just added").letter = letter;
        if !is_stalled {
            self.stall_at_call(handler, error, cx);
        }
        false
    }

    fn may_yet_apply(&self, wait: &Wait) -> bool {
        let has_timed_out = matches!(wait.on, Awaited::Turn(Err(Error { code: Code::Timeout, .. })));
        has_timed_out && wait.letter.is_some() && wait.due_ms <= self.clock_ms
    }

    /// The timer of a start that has stalled has fired.
    pub(super) fn retry_start(&mut self, id: u64, cx: &mut Context) {
        self.work_on(id, |owner, handler| {
            handler.drop_frame(cx);
            let newest = owner.scripts.kinds[handler.start.kind as usize].script.clone();
            let is_successor = |script: &script::Script| {
                script.state_version() == handler.script.state_version()
                    && script.has_handler(&handler.start.event.name)
            };
            if let Some(script) = newest.filter(|script| is_successor(script)) {
                handler.script = script;
            }
            handler.is_retried = true;
            owner.wake_all(handler);
            (true, 0)
        });
    }

    fn wake_all(&mut self, handler: &Handler) {
        let queue = self.queue_of_handler(handler);
        handler.progress.waits.iter().for_each(|wait| self.queues.push_resume(queue, handler.id, wait.ticket));
    }

    fn make_failed_calls_again(&mut self, handler: &mut Handler, cx: &mut Context) {
        if handler.start.script != handler.script.hash {
            self.keep_script(&handler.script, cx);
            (handler.start.script, handler.logged.bytes) = (handler.script.hash, 0);
        }
        let Frame::Suspended(frame) = &mut handler.frame else { unreachable!("it has been replayed") };
        let mut actions = Actions::new(Waiting::AlwaysEnds, handler.progress.locks.len());
        for (ticket, call) in frame.take_replayed_calls() {
            let has_failed = |wait: &Wait| matches!(wait.on, Awaited::Turn(Err(_))) && !self.may_yet_apply(wait);
            let Some(at) = handler.progress.waits.iter().position(|wait| wait.ticket == ticket && has_failed(wait))
            else {
                continue;
            };
            let wait = handler.progress.waits.remove(at);
            self.drop_wait(handler.id, wait, cx);
            if let Some(answer) = self.host(handler, &mut actions, cx).0.call(ticket, call) {
                self.add_wait(handler.id, &mut handler.progress, ticket, 0, Awaited::Turn(answer));
            }
        }
        self.do_actions(handler, actions, cx);
        self.log_turns(handler, handler.progress.clone(), cx);
    }

    /// Ends the object's stalled start, if it has one, and leaves its saved turns standing.
    pub(super) fn abandon_start(&mut self, id: &Name, cx: &mut Context) {
        let Some(handler) = self.unfinished_start(id) else { return };
        self.work_on(handler, |owner, handler| {
            handler.drop_frame(cx);
            owner.wind_back(handler, cx);
            (false, 0)
        });
    }

    /// The object is going, and those of its handlers that only it could wake must learn so.
    pub(super) fn wake_held_back(&mut self, id: &Name, cx: &mut Context) {
        // A start that is running may be in mid-turn, and finds out by itself.
        if self.start_timer(id).is_some() && !self.is_dormant(id) {
            self.abandon_start(id, cx);
        }
        if self.queues.is_parked(id) {
            self.wake_shelved(id);
        }
    }
}
