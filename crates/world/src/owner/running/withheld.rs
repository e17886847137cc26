//! A handler that has had an effect must finish, also if other runs have got its whole version condemned.
//!
//! So it is *withheld*: it keeps its gate and its locks, takes no turn, and shows on its object's list as being retried. It goes
//! on once the operator has lifted the strikes, and ends if its object is deleted. None of this is logged, since a new owner
//! finds the same when it wakes the handler.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::triggers::failed::Withheld;
use crate::owner::triggers::redelivery::lane_of_handler;
use lanternfall_model::deliveries::{Delivery, Stage};
use lanternfall_model::{Code, handler_of};
use lanternfall_script::{Engine, Ticket};

impl Owner {
    /// Says whether the handler must not take the turn that it has been woken for.
    #[inline]
    pub(super) fn withhold(
        &mut self,
        handler: &mut Handler,
        ticket: Ticket,
        engine: &Engine,
        cx: &mut Context,
    ) -> bool {
        let creator = &self.books.kinds[handler.start.kind as usize].creator;
        // A start that fails is tried again in any case.
        let must_wait = handler.progress.had_effect
            && engine.withholds(&handler.script, creator, &handler.start.event)
            && !handler.start.is_init
            && (self.object_of(handler).is_some() || handler.is_declared());
        if must_wait {
            self.keep_withheld(handler, ticket, cx);
        } else if !self.triggers.withheld.is_empty() {
            self.release_withheld(handler, cx);
        }
        must_wait
    }

    #[cold]
    fn keep_withheld(&mut self, handler: &mut Handler, ticket: Ticket, cx: &mut Context) {
        let key = (handler.start.event.object.clone(), handler.id);
        if let Some(withheld) = self.triggers.withheld.get_mut(&key) {
            withheld.tickets.insert(ticket);
            return;
        }
        let text = format!(
            "this version of script {} has crashed or hung servers; `{}` has had an effect, and waits until the operator lifts that",
            handler.script.name,
            handler_of(&handler.start.event.name),
        );
        let error = Code::ScriptError.because(&text).with_effect(true);
        self.books.log_line(handler.start.kind, &key.0, true, text, cx);
        let entry = self.half_done(&handler.start, lane_of_handler(&handler.start), &error, cx);
        let entry = Delivery { stage: Stage::Retrying, ..entry };
        self.triggers.withheld.insert(key, Withheld { entry, tickets: [ticket].into() });
        // An undone turn asks anew when it runs again.
        if handler.obstacle().is_none() {
            self.drop_questions(handler, cx);
        }
    }

    #[cold]
    fn release_withheld(&mut self, handler: &mut Handler, cx: &mut Context) {
        let Some(withheld) = self.triggers.withheld.remove(&(handler.start.event.object.clone(), handler.id)) else {
            return;
        };
        if handler.obstacle().is_none() {
            self.ask_questions_anew(handler, cx);
        }
        let queue = self.queue_of_handler(handler);
        let tickets = withheld.tickets.into_iter().chain(handler.progress.waits.iter().map(|wait| wait.ticket));
        tickets.for_each(|ticket| self.schedule.queues.push_resume(queue, handler.id, ticket));
    }

    /// Only a turn can ask the engine whether the strikes still stand.
    pub(in crate::owner) fn wake_withheld(&mut self) {
        self.triggers.withheld.retain(|(_, id), _| self.running.handlers.by_id.contains_key(id));
        let firsts = self.triggers.withheld.iter().filter_map(|((_, id), it)| Some((*id, *it.tickets.first()?)));
        Vec::from_iter(firsts).into_iter().for_each(|(id, ticket)| self.wake(id, ticket));
    }
}
