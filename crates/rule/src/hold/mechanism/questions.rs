//! The order of one client's events for no avatar. They have no lane, and one that waits may be passed, with two exceptions.
//!
//! A caller that has changed something cannot guess that its callee is a leaf. Its turn is undone while it asks, which
//! its script cannot see, so its client's next event stays behind it. And once it has its answer, it does not pass an
//! earlier event that the gate had turned away and would now let in.
//!
//! Only these events are kept in a line. Any other request is simply tried again.

use super::handler::{Handler, Wait};
use super::{Mistake, Setting, World};
use crate::hold::ids::{Id, PIPED};
use crate::hold::program::A;

impl World {
    /// Whether the client's first event keeps its second back.
    pub(super) fn has_first_asked(&self, mistake: Mistake) -> bool {
        self.owners[A].handler(PIPED.0).is_some_and(|first| first.has_asked) && mistake != Mistake::QuestionIsPassed
    }

    pub(super) fn join_line(&self, handler: Handler, setting: Setting) -> Option<World> {
        let is_kept = setting.scenario.has_no_avatar && [PIPED.0, PIPED.1].contains(&handler.id);
        is_kept.then(|| self.with(|world| world.owners[A].keep(Handler { wait: Wait::Line, ..handler })))
    }

    /// Whether the handler must post no letter yet, since an earlier waiter's way is free.
    pub(super) fn is_behind_waiter(&self, id: Id, mistake: Mistake) -> bool {
        let owner = &self.owners[A];
        let is_first_free =
            owner.gate.is_empty() && owner.handler(PIPED.0).is_some_and(|first| first.wait == Wait::Line);
        id == PIPED.1 && is_first_free && mistake != Mistake::AnsweredCallerPassesTheLine
    }
}
