//! Proves what a handler can still do after its one write or call, so that it need not hold its object meanwhile.
//!
//! The proof is a whitelist. `walk` follows the code from where the handler waits, through each of its open calls, and
//! starts from the values that are live there. It accepts only forward jumps, the `builtins` that it knows, and helpers
//! that it can follow in the same way. Such code is *plain*. Anything else gives no proof, and the handler then has its
//! object to itself, so a gap in the list costs only waiting. The host checks the parts that the handler then uses.
//!
//! `leaves` lists the handlers that are safe to call without holding: they cannot call back. `advice` foresees what the
//! walk will find. A handler that waits more often is left to `reach`.

mod advice;
mod builtins;
mod calls;
mod leaves;
mod walk;

pub use advice::{Verdict, advice};
pub use builtins::{Builtin, Builtins, look_up, store_methods, with_fallbacks};
pub use leaves::{Leaf, leaves};

use crate::heap::Heap;
use crate::run::Run;
use lanternfall_model::Name;

/// Of looking at one instruction or one value, in the engine's units.
const STEP_COST: u64 = 20;

/// All that a handler can do from its answer to its end.
#[derive(Clone, Debug, PartialEq)]
pub enum Ahead {
    /// It waits no more. Each part is listed once, and none is if the handler only returns.
    Uses(Vec<(Reach, Access)>),
    /// It may wait for views of other objects, and uses no part of its own.
    ReadsOfOthers,
    /// The same, or else it comes to a sleep that lets others in, as a loop of retries does. It has used nothing of its
    /// state and stores, so it is all one to its later turns whether others come in now or then.
    ReadsOrSleep,
}

/// A part of the handler's object. Where a key or a name is not known yet, all of its kind stand for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    Field(Name),
    /// A store and a key.
    Key(Name, Name),
    Store(Name),
    Timer(Name),
    Timers,
    Watch(Name),
    Watches,
    Sends,
    Emits,
    Spawns,
    /// Plain code lists it only beside a real part, in which the time could be recorded.
    Clock,
    /// Only `reach` lists the rest.
    Items,
    /// The offers that stand at the object.
    Offers,
    Other(Name),
    Others,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Reads,
    /// A field that is first used, and only changed, by `+=` or `-=`. Sends, emits and spawns are always counted.
    Counts,
    Changes,
}

/// None unless the code ahead of a handler that waits is plain. Also returns the cost.
pub fn ahead(heap: &Heap, run: &Run) -> (Option<Ahead>, u64) {
    // A handler that has replaced its state shows its own proxy only while it runs.
    let Some(stack) = run.only_branch(heap).filter(|_| run.state.replacement.is_none()) else { return (None, 0) };
    let mut walk = walk::Walk::new(heap, run);
    let ahead = walk.open_calls(stack).and_then(|()| walk.found());
    (ahead, STEP_COST * walk.steps as u64)
}
