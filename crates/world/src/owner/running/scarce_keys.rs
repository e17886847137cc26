//! Keys last a day, so a paid handler cannot wait for room under them. Its call takes a key from a reserve instead, and the callee's
//! shard says so. For a while, that handler of that object is then refused before it takes another payment.

use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Code, Error, Map, Name, handler_of};
use lanternfall_script::TurnEnd;

/// After this one more run finds out whether there is room. So an object takes about 1,500 keys a day from the reserve.
const REFUSAL_MS: u64 = 60_000;

/// For an object's life and the name of a handler: until when it is refused.
#[derive(Default)]
pub struct ScarceKeys(Map<(u32, Name), u64>);

fn key_of(handler: &Handler) -> (u32, Name) {
    (handler.start.life, handler_of(&handler.start.event.name).into())
}

impl Owner {
    pub fn handle_scarce_keys(&mut self, caller: &Name, letter: u64) {
        let waiter = self.books.outbox.get(&letter).filter(|it| it.sender.object == *caller).and_then(|it| it.waiter);
        let Some(handler) = waiter.and_then(|(id, _)| self.running.handlers.by_id.get(&id)) else { return };
        let (refused, now_ms) = (&mut self.running.scarce_keys.0, self.books.now_ms);
        if refused.len() == refused.capacity() {
            refused.retain(|_, until_ms| *until_ms > now_ms);
        }
        refused.insert(key_of(handler), now_ms + REFUSAL_MS);
    }

    /// For a turn that could be the first effect of such a handler, and does not end it. A callee's caller may have been paid.
    #[inline]
    pub(super) fn refusal_for_keys(&self, handler: &Handler, end: &TurnEnd) -> Option<Error> {
        let (refused, start) = (&self.running.scarce_keys.0, &handler.start);
        let is_refused = !refused.is_empty()
            && matches!(end, TurnEnd::Suspended { .. })
            && (!handler.progress.had_effect && start.depth == 0 && !start.is_init)
            && refused.get(&key_of(handler)).is_some_and(|until_ms| *until_ms > self.books.now_ms);
        is_refused.then(|| Code::Overloaded.because("the idempotency keys of this handler's writes and calls are full"))
    }
}
