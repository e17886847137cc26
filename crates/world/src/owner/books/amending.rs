//! Corrections to a logged handler, between its turns.

use crate::context::Context;
use crate::ledger::{Effect, Progress, TurnRecord};
use crate::owner::Owner;
use bytes::Bytes;

impl Owner {
    /// Changes what the log has of a handler, which may be less than it has done.
    pub(in crate::owner) fn amend_progress(&mut self, handler: u64, change: impl FnOnce(&mut Progress), cx: &Context) {
        let mut progress = self.books.saved_handler(handler).expect("it is in the log").progress.clone();
        change(&mut progress);
        self.record(Effect::Suspend(Box::new(TurnRecord { handler, start: None, notes: Bytes::new(), progress })), cx);
    }
}
