//! A *tail* is a handler that has let go of its object for a write or a call, and has nothing left to do but return.
//!
//! Its answer follows from a good receipt, so it takes no further turn. A failure goes to the script as usual, and so does a
//! table. A new owner knows of no tails, and replays them like any other handler.

use crate::Shortcut;
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::{Awaited, Effect, SavedTail, Wait};
use crate::owner::Owner;
use crate::owner::memory::budget::SMALL_OUTCOME_BYTES;
use crate::owner::running::durable::Logged;
use crate::owner::running::handlers::Handler;
use crate::sessions::Address;
use lanternfall_model::{Packed, Value};
use lanternfall_script::{self as script, Answered, Engine};

/// How long a client may take a shortcut. `callers::shortcuts` says why.
const SHORTCUT_MS_MAX: u64 = 1_250;

/// What a tail returns.
#[derive(Clone, Copy, PartialEq)]
pub enum Tail {
    Nothing,
    Answer,
}

impl Owner {
    /// A handler's turn has been recorded, and has left its object at `version`.
    #[inline]
    pub(super) fn note_tail(&mut self, handler: &mut Handler, frame: &script::Handler, version: u64, engine: &Engine) {
        let [Wait { letter: Some(letter), timeout_ms, .. }] = handler.progress.waits[..] else { return };
        let is_free = handler.has_no_effect_ahead() && handler.progress.locks.is_empty() && !frame.has_destroyed();
        let Some(returns_answer) = is_free.then(|| engine.returns_after(frame)).flatten() else { return };
        // A good receipt can show that an earlier try of the call has drawn nothing, which only the engine tracks.
        if !handler.has_drawn || handler.start.event.from.is_none() {
            handler.tail = Some(if returns_answer { Tail::Answer } else { Tail::Nothing });
        }

        // A key could keep another outcome.
        let origin = handler.start.origin.as_ref().filter(|it| it.key.is_none() && handler.session.is_some());
        let Some(origin) = origin.filter(|_| handler.is_all_in_its_letter()) else { return };
        let address = self.callers.sessions.by_id.get(&origin.session).map(|session| session.address);
        if let Some(Address::Client(client)) = address {
            let (shard, seq, within_ms) = (self.books.shard, origin.seq, SHORTCUT_MS_MAX.min(timeout_ms / 2) as u32);
            self.letters.shortcuts.insert(letter, Shortcut { client, shard, seq, version, within_ms, returns_answer });
        }
    }

    /// Gives a tail that is in no log yet its short record, if that can say all. Says whether it has.
    #[inline]
    pub(super) fn log_tail(&mut self, handler: &mut Handler, cx: &Context) -> bool {
        let is_clients = handler.start.event.from.is_none() && handler.start.origin.is_some();
        if !is_clients || handler.is_durable() || crate::previous::lacks_tails(cx.link.format) {
            return false;
        }
        self.serial_of(handler, cx);
        let Some(tail) = SavedTail::of(handler.id, &handler.start, &handler.notes, &handler.progress) else {
            return false;
        };
        self.keep_script(&handler.script, cx);
        self.log_session(handler.start.origin.as_ref().expect("it is a client's"), cx);
        handler.logged = Logged::UpTo(handler.notes.len());
        self.record(Effect::Tail(tail), cx);
        true
    }

    /// Ends a tail whose receipt says what it will return. Says whether it has.
    #[inline]
    pub(super) fn end_tail(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> bool {
        let (Some(tail), [wait @ Wait { on: Awaited::Turn(Ok(answer)), .. }]) =
            (handler.tail, &handler.progress.waits[..])
        else {
            return false;
        };
        let (Answered::Value(value) | Answered::Drawn(value)) = answer else { return false };
        // A table might not come out of the handler just as it went in, and a large result may have to wait for room.
        let is_plain = tail == Tail::Nothing || !Value::is_table(value.bytes());
        let Some(object) = self.object_of(handler).filter(|_| is_plain && value.bytes().len() <= SMALL_OUTCOME_BYTES)
        else {
            return false;
        };
        let result = if tail == Tail::Answer { value.clone() } else { Packed::NIL };
        let (ticket, version, revision) = (wait.ticket, object.version, object.revision);
        let has_drawn = matches!(answer, Answered::Drawn(_));
        handler.has_drawn |= has_drawn;
        handler.needs = handler.needs.max(revision);
        let is_foregone = handler.is_all_in_its_letter();

        cx.link.witness.note_path(FastPath::Tail);
        self.note_stack(handler, ticket, engine, cx);
        engine.discard(handler.take_frame());
        self.take_answer(handler, ticket, false, &[], cx);
        self.running.handlers.scenes.note_turn(handler);
        let reply = handler.reply(result, version);
        self.end_as(handler, Ok(reply), is_foregone, cx);
        self.books.rest_on(handler.rests_on.get());
        true
    }
}
