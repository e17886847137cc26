//! A turn that should not end before other shards have been heard from is undone, and tried again as `room` does it.
//!
//! | It waits for | Because |
//! |---|---|
//! | A trade's verdict | Its burn or destroy was refused for a hold, whose trade may have been answered already |
//! | Word of its event's avatar | See `speakers` |
//! | A calling shard to hear earlier outcomes | Its result is large, and sleepers that all end at once could fill the memory with those |

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::callers::forgetting::SHARE_KEPT;
use crate::owner::memory::budget::SMALL_OUTCOME_BYTES;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Error, Packed};
use lanternfall_script::TurnEnd;

/// After this the refusal stands. A verdict that takes longer needs a failed server.
const VERDICT_PATIENCE_MS: u64 = 1_000;

impl Owner {
    #[inline]
    pub(super) fn needs_news(&self, handler: &Handler, end: &TurnEnd) -> bool {
        let is_early = match end {
            TurnEnd::Finished { result, .. } => {
                self.is_unsure_of_speaker(handler) || self.must_keep_back(handler, result)
            }
            TurnEnd::Suspended { .. } => self.is_unsure_of_speaker(handler),
            _ => false,
        };
        (is_early || (handler.recall.needs_verdict && !self.has_tried_for(handler, VERDICT_PATIENCE_MS)))
            && (handler.notes.is_empty() || handler.recall.opening.is_some())
            && !handler.start.is_init
            && self.object_of(handler).is_some()
    }

    #[inline]
    fn must_keep_back(&self, handler: &Handler, result: &Packed) -> bool {
        let is_bounded = result.bytes().len() > SMALL_OUTCOME_BYTES && handler.start.event.from.is_some();
        let origin = handler.start.origin.as_ref().filter(|_| is_bounded);
        origin.and_then(|origin| self.callers.sessions.by_id.get(&origin.session)).is_some_and(|session| {
            let (held, most) = (session.unheard.outcome_bytes(), self.books.capacities.unheard_bytes);
            // A send's result may stay unheard until its reply has room, so those leave half to calls.
            let counted = if handler.is_send() { 2 * held } else { held };
            // Less than this may be kept until this very request has ended.
            held > most / SHARE_KEPT
                && (!self.has_memory_for_outcome(counted, result.bytes().len())
                    || (handler.is_send() && counted > most))
                && !self.holds_others_up(handler)
        })
    }

    /// The turn has been undone. Only a handler that has never waited needs room for that.
    #[cold]
    pub(super) fn await_news(&mut self, handler: &mut Handler, cx: &mut Context) -> Result<Obstacle, Error> {
        if handler.notes.is_empty() {
            self.may_suspend(handler)?;
        }
        self.ask_for_speaker(handler, cx);
        self.wait_for_next_try(handler, cx);
        self.keep_place(handler);
        self.keep_open(handler, cx);
        Ok(Obstacle::Room)
    }
}
