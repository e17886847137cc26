//! Lets a start that has saved a turn fail without repeating it.
//!
//! Such a start does not end when it fails: it *stalls*, with its failed turn undone, and stays in the log. It runs no
//! turn while its object has a start timer. When that fires it is replayed, on newer code if that does the same up to
//! there, and makes its failed calls again, if they are known to have done nothing. The wait's `letter` says which:
//!
//! | `letter` | The write or call | The next try |
//! |---|---|---|
//! | None | Did nothing, or is a read or a trade | Makes it again |
//! | In the outbox | Has had no receipt, so it may still apply | Waits for that same letter |
//! | `SPENT` | Had an effect, and then failed | Gets the same error |
//!
//! A plain write that mends a start may set what a saved turn has read, and then every try would raise `conflict`. So the next one is
//! replayed on the fields as they are now, and goes on with those if its saved turns would have been the same.
//!
//! A saved turn is never run again, so a start must not save an error that would be gone at its next try. A turn that
//! has met an outage therefore fails, even if it has caught the error, unless the call named a `timeout_ms`. An error that
//! no `pcall` would catch is not given to the start at all, since inside `world.all` it would be saved.
//!
//! A start cannot call a handler again that has failed after an effect. So a callee of the start's own creator stalls too,
//! but only for an outage. Its object stays open, and `backoff` says when it tries again. It waits for room as any handler does.

use crate::context::Context;
use crate::ledger::{Awaited, Receipt, SPENT, Wait};
use crate::owner::Owner;
use crate::owner::objects::starts::timer_for;
use crate::owner::reading::reads::ReadAttempt;
use crate::owner::running::backoff::is_outage;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::durable::Logged;
use crate::owner::running::handlers::{Frame, Handler};
use crate::owner::running::turn::{Actions, Turn, Waiting};
use crate::owner::running::waits::timeout_of;
use crate::versions::UPGRADE;
use lanternfall_model::{Cause, Code, Error, Name, limits};
use lanternfall_script::{self as script, Answer, Engine, Host, Ticket};

const NOT_AGAIN: &str = "that call has had effects, and is not made again: deploy code that catches its error, or \
                         start over with `set-script --init`";

const SAME_AGAIN: &str = "it is tried again: if a write keeps failing for its `if_version`, deploy code that catches its \
                          error and reads anew in a loop";

/// A callee tries for this long to meet a bound that even a healthy cluster may never meet. No deploy would mend it.
const TIGHT_BOUND_MS: u64 = 60_000;

/// For a start that has failed with `conflict`.
pub enum Renewal {
    Wanted,
    /// It is being replayed on other notes than these, which are the log's.
    Tried(Vec<u8>),
    /// These are the steps of `lost_races`.
    Reading(ReadAttempt),
    Revising(script::Revision),
    Declined,
}

impl Wait {
    fn may_yet_apply(&self) -> bool {
        let has_failed = matches!(self.on, Awaited::Turn(Err(_)));
        has_failed && self.receipt.is_none() && self.letter.is_some_and(|letter| letter != SPENT)
    }

    /// A late receipt's error is news to the script, and may be the call's last word. Only an outage is kept from it.
    fn is_to_be_made_again(&self) -> bool {
        let Awaited::Turn(Err(error)) = &self.on else { return false };
        match self.letter {
            // An earlier release kept no `SPENT`.
            None => error.code != Code::Partial,
            Some(_) => self.receipt.is_some_and(Receipt::has_done_nothing) && is_outage(error),
        }
    }
}

impl Turn {
    #[inline]
    pub fn may_stall(&self) -> bool {
        self.start.is_init || self.is_for_start()
    }
}

impl Handler {
    /// Whether a try from its first line could repeat something. A write or call that was refused has done nothing.
    pub(super) fn has_saved_work(&self) -> bool {
        self.leaves_effect() || self.is_retried
    }
}

impl Owner {
    pub(in crate::owner) fn unfinished_start(&self, id: &Name) -> Option<u64> {
        self.handlers_of(id).find(|handler| handler.start.is_init).map(|handler| handler.id)
    }

    pub(in crate::owner) fn has_half_done_start(&self, id: &Name) -> bool {
        self.schedule.queues.is_parked(id) && self.handlers_of(id).any(|it| it.start.is_init && it.has_saved_work())
    }

    pub(super) fn must_go_on(&self, handler: &Handler) -> bool {
        handler.may_stall()
            && handler.has_saved_work()
            && self.object_of(handler).is_some()
            && !self.books.is_closing(&handler.start.event.object)
    }

    fn would_stall(&self, handler: &Handler, is_outage: bool) -> bool {
        self.must_go_on(handler) && (handler.start.is_init || (is_outage && self.has_patience(handler)))
    }

    fn may_pass(&self, handler: &Handler, error: &Error) -> bool {
        is_outage(error) && !(*error.cause() == Cause::TightBound && self.has_tried_for(handler, TIGHT_BOUND_MS))
    }

    /// The error for which this turn must not count, whatever its script has made of it.
    #[inline]
    pub(super) fn outage_to_sit_out(&self, handler: &Handler, actions: &Actions) -> Option<Error> {
        let error = actions.outage.as_deref()?;
        // Earlier releases did not say in the error that the callee had had an effect.
        let is_spent = handler.recall.opening.as_ref().is_some_and(|opening| opening.wait.letter == Some(SPENT));
        let may_try_again =
            if handler.has_saved_work() { self.would_stall(handler, true) } else { handler.may_stall() };
        (may_try_again && !is_spent).then(|| error.clone())
    }

    /// Keeps a handler whose turn has failed for another try.
    #[cold]
    pub(super) fn stall(&mut self, handler: &mut Handler, error: &Error, cx: &mut Context) {
        match handler.renewal.take().map(|renewal| *renewal) {
            Some(Renewal::Tried(notes)) => {
                handler.notes = notes;
                return self.wake_all(handler);
            }
            Some(Renewal::Revising(_)) => return self.replay_as(handler, Renewal::Declined, cx),
            _ => {}
        }
        if handler.script.hash != handler.start.script {
            handler
                .switch_code(self.books.scripts.get(&handler.start.script).expect("a handler's code is kept").clone());
            let name = &handler.start.event.name;
            let text = format!("the new {name} would not have done what this one has saved, so the earlier goes on");
            self.books.log_line(handler.start.kind, &handler.start.event.object, true, text, cx);
            return self.wake_all(handler);
        }
        handler.renewal = (handler.start.is_init && error.code == Code::Conflict).then(|| Box::new(Renewal::Wanted));
        let opening = handler.recall.opening.take();
        self.close_draft(handler, cx);
        if let Some(opening) = opening {
            handler.progress.offer_used = opening.offer_used;
            let is_undone = |wait: &mut Wait| wait.ticket > opening.last_ticket;
            for wait in handler.progress.waits.extract_if(.., is_undone).collect::<Vec<_>>() {
                self.drop_wait(wait, cx);
            }
            // While it waits for its letter, a call back still runs inside it.
            let on = if opening.wait.may_yet_apply() { Awaited::Receipt } else { opening.wait.on.clone() };
            self.wait_again(handler, Wait { on, ..opening.wait }, true, cx);
        }
        self.note_stall(handler, error, cx);
    }

    fn note_stall(&mut self, handler: &mut Handler, error: &Error, cx: &mut Context) {
        if !handler.start.is_init {
            self.log_turns(handler, handler.progress.clone(), cx);
            handler.blocked = Blocked::Stalled;
            return self.back_off(handler, cx);
        }
        // After a `set-script`, earlier handlers must finish however long this lasts, so it lets them in as a sleep does.
        // With none, the claim stays: calls back are known by it, and it keeps writes out.
        let token = handler.progress.claim.as_ref().map(|claim| claim.token);
        let is_inside = |other: &Handler| {
            other.progress.callers.iter().flat_map(|callers| &callers.claims).any(|(above, _)| token == Some(*above))
        };
        let has_rivals = self.handlers_of(&handler.start.event.object).any(|it| !is_inside(it) && !it.is_shelved());
        let is_under_way = |wait: &Wait| wait.may_yet_apply() || matches!(wait.on, Awaited::Receipt);
        if has_rivals {
            self.set_claim(handler, None);
        } else if !handler.progress.waits.iter().any(is_under_way) {
            self.release_view(handler);
        }
        self.set_broken(handler, !is_outage(error));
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
            (Err(error), wait)
                if self.would_stall(handler, self.may_pass(handler, &error) && wait.letter != Some(SPENT))
                    && !self.may_call_again(handler, &wait)
                    && !engine.catches(frame, wait.ticket) =>
            {
                let why = match wait.letter {
                    Some(SPENT) => error.code.because(format!("{}; {NOT_AGAIN}", error.message)),
                    _ if error.code == Code::Conflict => error.code.because(format!("{}; {SAME_AGAIN}", error.message)),
                    _ => error.clone(),
                };
                self.wait_again(handler, Wait { on: Awaited::Turn(Err(error)), ..wait }, true, cx);
                self.stall_at_call(handler, why, cx);
                None
            }
            taken => Some(taken),
        }
    }

    /// A handler that may stall has its frame, and is woken for a call. Says whether it may look at the answer.
    #[cold]
    pub(super) fn may_go_on(
        &mut self,
        handler: &mut Handler,
        ticket: Ticket,
        engine: &Engine,
        cx: &mut Context,
    ) -> bool {
        if !self.must_go_on(handler) {
            return true;
        }
        if handler.is_retried && (self.renew_reads(handler, cx) || self.revise_lost_write(handler, cx)) {
            return false;
        }
        if std::mem::take(&mut handler.is_retried) {
            self.make_failed_calls_again(handler, cx);
        }
        let is_stalled = if handler.start.is_init {
            self.books.start_timer(&handler.start.event.object).is_some()
        } else {
            handler.is_stalled()
        };
        let is_caught = matches!(&handler.frame, Frame::Suspended(frame) if engine.catches(frame, ticket));
        let may_wait = is_stalled || (!is_caught && self.would_stall(handler, true));
        let Some(Wait { on: Awaited::Turn(Err(error)), .. }) =
            handler.wait(ticket).filter(|wait| wait.may_yet_apply() && may_wait).cloned()
        else {
            return !is_stalled;
        };
        self.await_same_letter(handler, ticket, cx);
        if !is_stalled {
            self.stall_at_call(handler, error, cx);
        }
        false
    }

    /// A retried start has been replayed. Says whether it must be replayed once more.
    fn renew_reads(&mut self, handler: &mut Handler, cx: &mut Context) -> bool {
        let renewal = handler.renewal.take_if(|renewal| matches!(**renewal, Renewal::Wanted | Renewal::Tried(_)));
        let (Some(renewal), Frame::Suspended(frame)) = (renewal, &handler.frame) else { return false };
        if let Renewal::Tried(_) = *renewal {
            handler.logged = Logged::UpTo(0);
            return false;
        }
        let state = &self.object_of(handler).expect("it must go on").state;
        let Some(notes) = frame.notes_on(state, &handler.notes) else { return false };
        let saved = std::mem::replace(&mut handler.notes, notes);
        self.replay_as(handler, Renewal::Tried(saved), cx);
        true
    }

    pub(super) fn replay_as(&mut self, handler: &mut Handler, renewal: Renewal, cx: &mut Context) {
        handler.renewal = Some(Box::new(renewal));
        handler.drop_frame(cx);
        self.wake_all(handler);
    }

    fn await_same_letter(&mut self, handler: &mut Handler, ticket: Ticket, cx: &mut Context) {
        let wait = handler.take_wait(ticket);
        self.wait_again(handler, Wait { on: Awaited::Receipt, ..wait }, true, cx);
    }

    /// The timer of a start that has stalled has fired.
    pub(in crate::owner) fn retry_start(&mut self, id: u64, cx: &mut Context) {
        self.work_on(id, |owner, handler| {
            let newest = owner.loaded_code(handler.start.kind, cx);
            // A mend that has failed must not shut out a lower one. The replay checks the saved turns.
            let lowest = match handler.start.event.name == UPGRADE {
                true => owner.books.state_version_of(&handler.start.event.object).saturating_add(1),
                false => u32::MAX,
            };
            let is_successor = |script: &script::Script| {
                script.state_version() >= lowest.min(handler.script.state_version())
                    && script.has_handler(&handler.start.event.name)
            };
            if let Some(script) = newest.filter(|script| is_successor(script)) {
                handler.switch_code(script);
            }
            owner.try_stalled_again(handler, cx);
        });
    }

    pub(super) fn try_stalled_again(&mut self, handler: &mut Handler, cx: &mut Context) {
        handler.drop_frame(cx);
        handler.is_retried = true;
        self.set_broken(handler, false);
        self.wake_all(handler);
    }

    fn make_failed_calls_again(&mut self, handler: &mut Handler, cx: &mut Context) {
        if handler.start.script != handler.script.hash {
            self.keep_script(&handler.script, cx);
            handler.start.script = handler.script.hash;
            handler.logged = Logged::UpTo(0);
        }
        let mut actions = Actions::new(Waiting::AlwaysEnds, handler.progress.locks.len());
        let Frame::Suspended(frame) = &mut handler.frame else { unreachable!("it has been replayed") };
        for (ticket, mut call) in frame.take_replayed_calls() {
            if handler.wait(ticket).is_some_and(|wait| wait.may_yet_apply()) {
                self.await_same_letter(handler, ticket, cx);
            }
            if !handler.wait(ticket).is_some_and(|wait| wait.is_to_be_made_again()) {
                continue;
            }
            let wait = handler.take_wait(ticket);
            self.drop_wait(wait, cx);
            // No deploy mends a callee, so a `timeout_ms` that cannot be met would keep its object held.
            if let Some(timeout_ms) = timeout_of(&mut call).filter(|_| !handler.start.is_init) {
                *timeout_ms = limits::DEFAULT_TIMEOUT_MS.max(*timeout_ms);
            }
            if let Some(answer) = self.host(handler, &mut actions, cx).0.call(ticket, call) {
                self.add_wait(&mut handler.progress, ticket, 0, Awaited::Turn(answer));
            }
        }
        self.do_actions(handler, &mut actions, cx);
        self.log_turns(handler, handler.progress.clone(), cx);
    }

    /// Ends the object's unfinished start, if it has one, and leaves its saved turns standing.
    pub(in crate::owner) fn abandon_start(&mut self, id: &Name, cx: &mut Context) {
        let Some(handler) = self.unfinished_start(id) else { return };
        self.work_on(handler, |owner, handler| {
            handler.drop_frame(cx);
            owner.wind_back(handler, cx);
            handler.blocked = Blocked::Ended;
        });
    }
}
