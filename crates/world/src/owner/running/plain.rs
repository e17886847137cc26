//! A first turn that meets nothing, and ends its handler. Most events are such, and never get a `Handler`.
//!
//! Whatever `judge` could object to needs another handler of the same object, something that the object has failed to do, or a
//! mark that the turn itself has left. With none of those, the turn is recorded by the same functions as any other. With any, it
//! becomes a `Handler` as it stands, and nothing runs twice.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::owner::Owner;
use crate::owner::memory::budget::SMALL_OUTCOME_BYTES;
use crate::owner::running::durable::Logged;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{Actions, Turn, Waiting};
use lanternfall_model::{Error, Packed};
use lanternfall_script::{self as script, Engine, TurnEnd};

impl Owner {
    /// Whether nothing is in the way of a new handler, as far as that can be known before it runs.
    #[inline]
    pub(super) fn may_run_plainly(&self, turn: &Turn, engine: &mut Engine) -> bool {
        let (start, id) = (&turn.start, &turn.start.event.object);
        start.event.offer.is_none()
            && !start.is_init
            && turn.retry.is_none()
            && self.running.handlers.scenes.of(start.life).is_none()
            && self.books.undelivered_of(id).is_none()
            && !self.running.upgrades.is_put_off(id)
            && (turn.mark().is_none() || (self.may_run_letter(turn, engine) && !self.schedule.lanes.any_lacks_room()))
    }

    /// Runs the first turn, and returns the cost.
    #[inline(always)]
    pub(super) fn run_plainly(&mut self, slot: &mut Option<Turn>, engine: &mut Engine, cx: &mut Context) -> u64 {
        let (Some(turn), actions) = (slot.as_mut(), &mut Actions::new(Waiting::Pauses, 0)) else { return 0 };
        self.count_start(turn, cx);
        if !self.lend_object(turn, actions) {
            return self.go_on_as_handler(slot, |owner, handler| owner.first_turn(handler, engine, cx));
        }
        turn.recall.borrow_room(&mut self.running.handlers.room_for_calls);
        let (mut host, script, event) = self.host(turn, actions, cx);
        let script::Turn { end, cost, looks, has_drawn } = engine.start(script, event, &mut host);
        self.count_run(turn, cost + std::mem::take(&mut actions.cost), has_drawn, cx);
        let cost = std::mem::take(&mut self.running.handlers.cost);
        match end {
            TurnEnd::Finished { result, patch, .. }
                if looks.is_none() && self.has_met_nothing(turn, &result, actions) =>
            {
                let logged_before = self.books.unsaved_bytes();
                let (ended, rests_on) = (self.finish_plainly(turn, (result, patch), actions, cx), turn.rests_on.get());
                if let Err(error) = ended {
                    self.go_on_as_handler(slot, |owner, handler| owner.fail(handler, error, None, cx));
                }
                if self.books.unsaved_bytes() != logged_before {
                    self.books.rest_on(rests_on);
                }
                cost
            }
            end => {
                let close = |owner: &mut Owner, handler: &mut Handler| {
                    owner.rule_and_record(handler, (end, looks), actions, engine, cx)
                };
                cost + self.go_on_as_handler(slot, close)
            }
        }
    }

    /// A large result may have to wait until its calling script has heard earlier ones, or may find no room under its key.
    #[inline]
    fn has_met_nothing(&self, turn: &Turn, result: &Packed, actions: &Actions) -> bool {
        let has_key = || turn.start.origin.as_ref().is_some_and(|origin| origin.key.is_some());
        actions.outage.is_none()
            && actions.stop.is_none()
            && !turn.recall.needs_verdict
            && !self.is_unsure_of_speaker(turn)
            && (result.bytes().len() < SMALL_OUTCOME_BYTES / 2 || turn.start.event.from.is_none() && !has_key())
    }

    /// Records the turn and ends its handler, or does neither.
    #[inline(always)]
    fn finish_plainly(
        &mut self,
        turn: &mut Turn,
        ended: (Packed, Packed),
        actions: &mut Actions,
        cx: &mut Context,
    ) -> Result<(), Error> {
        self.put_out_prints(turn, actions, cx);
        let reply = self.commit_last_turn(turn, ended, Logged::Nothing, actions, cx)?;
        cx.link.witness.note_path(FastPath::PlainTurn);
        let outcome = self.last_word(turn, Ok(reply), cx);
        self.forget_latest(turn);
        self.tell_trigger(&turn.start, None, cx);
        if let Some(origin) = turn.start.origin.take() {
            self.answer(origin, outcome, (!turn.progress.had_effect).then_some(turn.needs), cx);
        }
        turn.recall.give_room_back(&mut self.running.handlers.room_for_calls);
        Ok(())
    }

    /// Returns the cost of `work`.
    #[inline(never)]
    fn go_on_as_handler(&mut self, turn: &mut Option<Turn>, work: impl FnOnce(&mut Owner, &mut Handler)) -> u64 {
        let mut handler = Handler::around(turn);
        handler.recall.return_room(&mut self.running.handlers.room_for_calls);
        let cost = self.do_piece(&mut handler, work);
        if !handler.has_ended() {
            self.keep(handler);
        }
        cost
    }
}
