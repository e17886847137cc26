//! The end of an `_init` or an `_upgrade`, which opens its object or keeps it closed.
//!
//! Drafts of the earlier code have been *shelved* meanwhile: undone, to start again on the new. They share the parked events' fate.

use crate::context::Context;
use crate::ledger::{INIT_TIMER, Start};
use crate::owner::Owner;
use crate::owner::memory::shortage::short_creator;
use crate::owner::objects::starts::timer_for;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::handlers::{Frame, Handler, in_order_of_arrival};
use crate::owner::triggers::timers::is_timer;
use crate::tickets::START_AGAIN;
use crate::versions::{INIT, UPGRADE};
use lanternfall_model::{Cause, Code, Error, Name, Packed};
use lanternfall_script::Script;
use std::sync::Arc;

/// The sleep in which a handler was shelved.
pub struct BrokenSleep {
    notes: Vec<u8>,
    due_ms: u64,
}

impl Handler {
    /// For a start that is tried again. It gives its object the version of the code that it ends on, and `_upgrade` must know which.
    pub(super) fn switch_code(&mut self, script: Arc<Script>) {
        if self.start.is_init && self.start.event.name == UPGRADE {
            let to = Packed::map([("to", Packed::number(script.state_version().into()))]);
            self.start.event.args = self.start.event.args.patched(&to);
        }
        self.script = script;
    }

    fn note_broken_sleep(&mut self) {
        if let [wait] = &self.progress.waits[..]
            && wait.on.is_sleep()
        {
            let notes = if let Frame::Saved(saved) = &self.frame { saved.notes.concat() } else { self.notes.clone() };
            self.recall.broken_sleep = Some(Box::new(BrokenSleep { notes, due_ms: wait.due_ms }));
        }
    }

    /// A turn has ended in a wait. If the new code has read and done just what the old had, it is in the same sleep.
    #[inline]
    pub(super) fn resume_broken_sleep(&mut self) {
        if let Some(broken) = self.recall.broken_sleep.take()
            && broken.notes == self.notes
            && let [wait] = &mut self.progress.waits[..]
        {
            wait.due_ms = broken.due_ms;
        }
    }
}

impl Owner {
    /// This is in the same log entry as the handler's last turn.
    pub(super) fn end_start(&mut self, start: &Start, error: Option<&Error>, cx: &mut Context) {
        let id = &start.event.object;
        // An `_upgrade` may count on fields that only an earlier `_init` has set. Its `saved` is then left to `_init`.
        let is_passed_over = |error: &Error| start.is_upgrade_before_init() && error.code == Code::ScriptError;
        if let Some(error) = error.filter(|error| !is_passed_over(error)) {
            return self.start_failed(id, timer_for(start), error, cx);
        }
        let script = self.books.scripts.get(&start.script).expect("a handler's code is kept");
        self.set_state_version(id, script.state_version(), cx);
        if start.is_upgrade_before_init() { self.plan_init(id, cx) } else { self.open_object(id, cx) }
    }

    pub(in crate::owner) fn start_failed(&mut self, id: &Name, name: Name, error: &Error, cx: &mut Context) {
        let handler = if name == INIT_TIMER { INIT } else { UPGRADE };
        let creator = self.books.creator_of(id);
        self.close_object(id, name, error, cx, |asker| {
            // The message may repeat private fields.
            let is_foreign = asker.is_some_and(|asker| *asker != creator);
            let why = if is_foreign { "its creator's log says why" } else { &error.message };
            format!("the {handler} of {id} failed: {why}")
        });
    }

    /// The object has no start to wait for any more.
    pub(in crate::owner) fn open_object(&mut self, id: &Name, cx: &Context) {
        self.running.upgrades.stop_waiting(id);
        self.wake_shelved(id);
        self.let_events_in(id, cx);
    }

    /// `message` gives the error's words for each asker.
    pub(in crate::owner) fn close_object(
        &mut self,
        id: &Name,
        timer: Name,
        failure: &Error,
        cx: &mut Context,
        message: impl Fn(Option<&Name>) -> String,
    ) {
        // It is the start that has had an effect, and not those who wait for it.
        let code = if failure.code == Code::Partial { Code::Refused } else { failure.code };
        // A caller that must finish waits for the room that the start has lacked.
        let cause = short_creator(failure).cloned().map_or(Cause::Other, Cause::NoRoom);
        let error = |asker: Option<&Name>| code.because(message(asker)).caused_by(cause.clone());
        self.refuse_shelved(id, error, cx);
        self.turn_events_away(id, timer, cx, error);
    }

    pub(in crate::owner) fn shelve_drafts(&mut self, id: &Name, cx: &mut Context) {
        self.running.upgrades.forget(id);
        self.shelve_those(id, |handler| !handler.progress.had_effect && !handler.is_shelved(), cx);
    }

    pub(in crate::owner) fn shelve_those(&mut self, id: &Name, is_meant: fn(&Handler) -> bool, cx: &mut Context) {
        let drafts = self.handlers_of(id).filter(|handler| is_meant(handler));
        let mut drafts = in_order_of_arrival(drafts);
        for draft in &mut drafts {
            self.work_on(*draft, |owner, handler| {
                owner.shelve(handler, cx);
                *draft = handler.id;
            });
        }
        self.rejoin_lanes(drafts);
    }

    /// Undoes all of a handler that has had no effect.
    fn shelve(&mut self, handler: &mut Handler, cx: &mut Context) {
        handler.note_broken_sleep();
        handler.drop_frame(cx);
        self.wind_back(handler, cx);
        handler.first_id = None;
        // Its first turn had ended, so setting its timer again must not drop it.
        if handler.precedence.is_over && handler.retry.is_none() && is_timer(&handler.start) {
            handler.retry = self.reserve_retry(&handler.start);
        }
        handler.blocked = Blocked::Shelved;
        self.log_start(handler, 0, cx);
        // One that has slept takes its place again as a new one would.
        handler.precedence.is_over = false;
    }

    pub(super) fn wake_shelved(&mut self, id: &Name) {
        self.wake_held(id);
        for handler in self.handlers_of(id).filter(|it| it.is_shelved()).map(|it| it.id).collect::<Vec<_>>() {
            self.wake(handler, START_AGAIN);
        }
    }

    /// Answers the shelved handlers that someone waits for.
    pub(super) fn refuse_shelved(&mut self, id: &Name, error: impl Fn(Option<&Name>) -> Error, cx: &mut Context) {
        let awaited = self.handlers_of(id).filter(|handler| handler.is_shelved() && handler.start.origin.is_some());
        for handler in awaited.map(|handler| handler.id).collect::<Vec<_>>() {
            self.work_on(handler, |owner, handler| {
                let error = error(crate::owner::running::handlers::asker_of_handler(handler));
                let error = match owner.is_kept_after(handler, &error, cx) {
                    true => error,
                    false => owner.free_key(handler.start.origin.as_mut().expect("it is awaited"), error, cx),
                };
                owner.end(handler, Err(error), cx);
            });
        }
    }
}
