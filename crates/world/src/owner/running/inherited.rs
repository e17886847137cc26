//! Rules for the handlers and letters that an earlier release has left. They must end as they would have there.
//!
//! Nothing that this release begins meets any of these. `script`'s notes say which release began a handler.

use crate::ledger::{Progress, SavedHandler};
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{NOTHING, TurnHost, Waiting};
use crate::request::no_such_object;
use crate::tickets::NO_TICKET;
use lanternfall_model::Code;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::serial::{Serial, Source};
use lanternfall_script::{self as script, Answer, Call, Query, Ticket, View, WithoutObject};

/// Gives a logged handler what its release did not record.
pub fn complete_record(id: u64, saved: &SavedHandler, progress: &mut Progress) {
    // A handler from before the budgets, and its letters, have only the quotas that they began under.
    progress.terms.is_exempt |= saved.notes.first().is_some_and(|notes| script::predate_budgets(notes));
    progress.serial.get_or_insert_with(|| Serial::of(&saved.start.event.object, Source::Handler(id)));
}

/// Releases logged questions and tracers as calls, whose receipts mean nothing to a handler.
pub fn is_for_no_call(ticket: Ticket) -> bool {
    ticket == NO_TICKET
}

/// Releases said only by this code that a callee had failed after an effect.
#[inline]
pub fn as_outcome_of_today(outcome: Outcome) -> Outcome {
    match outcome {
        Err(error) if error.code == Code::Partial => Ok(Reply::FailedAfterEffect(error)),
        outcome => outcome,
    }
}

impl Handler {
    /// Up to 7cc21189, `world.destroy` removed the object at once, and its handler went on without it.
    #[inline]
    pub fn has_removed_its_object(&self, frame: &script::Handler) -> bool {
        frame.has_destroyed() && !self.progress.is_closing
    }
}

impl TurnHost<'_> {
    /// The first release made up the view of an object that the turn has spawned, so its handlers expect no wait for it.
    pub fn made_up_view(&self, call: &Call) -> Option<View> {
        let (Waiting::Ends, Call::Read { query: Query::State(id), .. }) = (self.actions.waiting, call) else {
            return None;
        };
        let state = self.actions.spawned(&self.start.event.object, id)?.clone();
        Some(View {
            id: id.clone(),
            creator: self.owner.books.kinds[self.start.kind as usize].creator.clone(),
            state,
            version: 0,
            age_ms: 0,
        })
    }
}

/// For a handler that has removed its object. There is none if the call needs no object.
pub fn answer_for_orphan(call: &Call, id: &str) -> Option<Answer> {
    match call.traits().without_object {
        WithoutObject::Works => None,
        WithoutObject::IsIgnored => Some(NOTHING),
        WithoutObject::Fails => Some(Err(no_such_object(id))),
    }
}
