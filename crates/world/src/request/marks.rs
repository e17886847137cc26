//! Each letter names the calls that have caused it. A *mark* is a last cause that is no call.

use lanternfall_model::backup::Callers;
use lanternfall_model::limits;
use std::sync::Arc;

/// What a letter says by the last of its causes, whose token no real one has.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mark {
    /// Only earlier releases sent the first three. This one means nothing now, and the next two must run nothing.
    OneTurn,
    Question,
    Tracer,
    /// The call is declared, so its handler must be a leaf.
    Leaf,
    /// Its handler must be a leaf that takes one turn, and uses no other object.
    Brief,
}

impl Mark {
    #[inline]
    pub fn of(callers: &Option<Arc<Callers>>) -> Option<Mark> {
        Mark::of_cause(*callers.as_ref()?.claims.last()?)
    }

    pub fn of_cause(cause: (u64, u32)) -> Option<Mark> {
        [Mark::OneTurn, Mark::Question, Mark::Tracer, Mark::Leaf, Mark::Brief]
            .into_iter()
            .find(|mark| mark.as_cause() == cause)
    }

    pub fn is_for_leaf(self) -> bool {
        matches!(self, Mark::Leaf | Mark::Brief)
    }

    pub fn as_cause(self) -> (u64, u32) {
        (limits::COUNT_END, self as u32)
    }
}
