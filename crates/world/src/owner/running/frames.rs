//! What becomes of a handler when the engine reports a `Shortage`. No handler that is under way ends for one.
//!
//! | Short of | Between turns | Within a turn |
//! |---|---|---|
//! | Strings in its VM | It drops its frame, and is replayed when it next runs | The turn runs again in another VM |
//! | Memory, and under way | It drops its frame | It goes on in the reserve. If that is full too, the turn waits for room. |
//! | Memory, and not under way | It is refused, with nothing done | It is refused, with nothing done |
//!
//! So only turns that have not ended fill the reserve, and those leave it by themselves. A handler that has had an effect also
//! drops its frame between turns if its shard has no room for that.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::handlers::{Frame, Handler};
use crate::owner::running::undoing::Reason;
use lanternfall_model::{Cause, Code};
use lanternfall_script::budget::{CREATOR_HELD_BYTES, NODE_HELD_BYTES};
use lanternfall_script::{Shortage, TurnEnd};

impl Handler {
    /// Call it after the last turn of a piece of its work.
    #[inline]
    pub(super) fn shed_frame_if_short(&mut self, cx: &mut Context) {
        let is_short = std::mem::take(&mut self.charges.lacks_room_for_heap)
            || matches!(&self.frame, Frame::Suspended(frame) if frame.shortage().is_some());
        if is_short && matches!(self.blocked, Blocked::Answer) {
            self.drop_frame(cx);
            self.charges.heap = None;
        }
    }
}

impl Owner {
    /// Why a turn that has come this far may not keep its frame, unless it can drop that once it stands.
    #[inline]
    pub(super) fn reason_to_free_frame(&self, handler: &Handler, end: &TurnEnd) -> Option<Reason> {
        let (frame, has_ended) = match end {
            TurnEnd::Suspended { handler: frame, .. } => (frame, true),
            TurnEnd::Paused { handler: frame, .. } | TurnEnd::Preempted { handler: frame } => (frame, false),
            _ => return None,
        };
        let Shortage::Memory { of_node, is_reserve_full } = frame.shortage()? else {
            return (!has_ended).then_some(Reason::Crowded);
        };
        let has_no_reserve = is_reserve_full && !has_ended;
        if handler.progress.had_effect && !handler.start.is_init {
            return (has_no_reserve && self.may_wait_for_room(handler)).then_some(Reason::Room);
        }
        // A paid handler may be waiting for a callee or a start. It outlasts their refusal too, since the error has a cause.
        let is_awaited = handler.start.depth > 0 || handler.start.is_init;
        (!is_awaited || has_no_reserve).then(|| {
            let why = match of_node {
                true => format!("a node's waiting handlers may hold {} MiB of memory", NODE_HELD_BYTES >> 20),
                false => {
                    format!(
                        "a creator's waiting handlers may hold {} MiB of memory on a node",
                        CREATOR_HELD_BYTES >> 20
                    )
                }
            };
            let creator = self.books.kinds[handler.start.kind as usize].creator.clone();
            Reason::Forbidden(Code::Limit.because(why).caused_by(Cause::NoRoom(creator)))
        })
    }
}
