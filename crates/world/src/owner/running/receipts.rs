//! Gives each letter's receipt to the handler or the reply that waits for it.

use crate::context::Context;
use crate::ledger::{Awaited, Receipt, Wait};
use crate::owner::Owner;

use crate::owner::running::inherited;
use crate::owner::running::refusals::for_good;
use crate::owner::triggers::replies::timer_of;

use crate::tickets::NO_HANDLER;
use lanternfall_model::messages::Purpose;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Cause, Packed};
use lanternfall_script::Answered;

fn version_after(outcome: &Outcome) -> Option<u64> {
    if let Ok(Reply::Result { version, .. } | Reply::Drawn { version, .. }) = outcome { Some(*version) } else { None }
}

impl Owner {
    /// Hands any letter's receipt to whatever waits for it.
    #[inline]
    pub fn take_receipt(&mut self, number: u64, outcome: Outcome, cx: &mut Context) {
        let Some(letter) = self.books.outbox.get(&number).filter(|letter| letter.waiter == Some(NO_HANDLER)) else {
            return self.handle_receipt(number, outcome, cx);
        };
        match &letter.op {
            // No reply can run, so it ends as a plain send does.
            Op::Event { name, args, avatar, .. }
                if let (Some((name, Purpose::Ask(timer))), Ok(Reply::Unmade(error)) | Err(error)) =
                    (Purpose::split(name), &outcome)
                    && self.has_lost_sender(&letter.sender.object, timer) =>
            {
                let op = Op::Event { name: name.into(), args: args.clone(), avatar: avatar.clone(), offer: None };
                let (sender, to) = (letter.sender.clone(), letter.to.clone());
                self.add_refused_send((&sender.object, &sender.creator), &to, &op, error, cx);
                self.remove_letter(number, cx);
            }
            _ if let Some(timer) = timer_of(letter) => {
                let id = letter.sender.object.clone();
                // The reply's views must show what the send has done.
                cx.replicas.raise(&id, &letter.to, version_after(&outcome), cx.link.now);
                if self.bring_reply_forward(number, (&id, timer), outcome, cx) {
                    self.remove_letter(number, cx);
                }
            }
            _ => self.handle_receipt(number, outcome, cx),
        }
    }

    pub fn handle_receipt(&mut self, number: u64, outcome: Outcome, cx: &mut Context) {
        let Some(letter) = self.books.outbox.get(&number).cloned() else { return };
        let Some((handler, ticket)) = letter.waiter else {
            self.settle_if_emit(number, &letter, &outcome);
            if let Err(error) = outcome {
                self.report_undelivered(&letter, &error, cx);
                self.add_refused_send(
                    (&letter.sender.object, &letter.sender.creator),
                    &letter.to,
                    &letter.op,
                    &error,
                    cx,
                );
            }
            return self.remove_letter(number, cx);
        };
        self.letters.words.forget(number, &letter);
        if inherited::is_for_no_call(ticket) {
            return self.remove_letter(number, cx);
        }
        // A restore has yet to wake the handler. The letter will go again, and get the same receipt.
        if self.running.dormant.contains_key(&letter.sender.object) {
            return;
        }
        let (receipt, answer) = match inherited::as_outcome_of_today(outcome) {
            Ok(Reply::Result { result, version }) => (Receipt::Done(version), Ok(Answered::Value(result))),
            Ok(Reply::Drawn { result, version }) => (Receipt::Done(version), Ok(Answered::Drawn(result))),
            Ok(Reply::Version(version)) => {
                (Receipt::Done(version), Ok(Answered::Value(Packed::number(version as f64))))
            }
            Ok(Reply::FailedAfterEffect(error)) => (Receipt::FailedAfterEffect, Err(error.with_effect(true))),
            Ok(Reply::Unmade(error)) => (Receipt::Unmade, Err(error)),
            Ok(_) => unreachable!("scripts only write, call and send"),
            Err(error) => (Receipt::NotDone, Err(error)),
        };
        let Some(waiter) = self.running.handlers.by_id.get_mut(&handler) else { return self.remove_letter(number, cx) };
        let (may_stall, is_opening) = (waiter.may_stall(), waiter.recall.opening_letter() == Some(number));
        // A callee or a start with no effect does not wait for room, but its caller may.
        let may_repeat = receipt.has_done_nothing()
            && (waiter.start.depth > 0 || waiter.start.is_init || waiter.may_have_effect_beside(ticket));
        let answer = if may_repeat { answer } else { answer.map_err(for_good) };
        // A start has no offer, and its errors are logged without passing through the script.
        let answer = answer.map_err(|error| if waiter.start.is_init { error.with_draw(false) } else { error });
        // A callee that passed this on would be run again, and so would the one that has drawn.
        let answer = answer.map_err(|error| match error.cause() {
            Cause::NoRoom(_) if error.has_drawn => error.caused_by(Cause::Other),
            _ => error,
        });
        self.follow_receipt((number, &letter), (handler, ticket), (receipt, &answer), cx);
        match self.running.handlers.get_mut(handler).wait(ticket).filter(|wait| wait.letter == Some(number)) {
            Some(Wait { on: Awaited::Turn(heard), receipt: none @ None, .. }) if may_stall => {
                (*heard, *none) = (answer, Some(receipt));
            }
            Some(Wait { on: Awaited::Turn(_), .. }) => {}
            Some(wait) => {
                wait.receipt = Some(receipt);
                self.end_wait(handler, ticket, answer);
            }
            // If that turn fails, the letter goes again and gets the same receipt.
            None if is_opening => {}
            None => self.remove_letter(number, cx),
        }
    }
}
