//! Finds a suspended handler's *reach*: every part of its object, and every other object, that it can still use.
//!
//! The `walk` starts from the values that are live where each branch waits, and takes every path from there, through later
//! waits, loops, helpers and `world.all`. It is a whitelist. Whatever it cannot follow is `Unshown`, and the handler then
//! holds its whole object, so a gap costs only waiting. The host checks each later turn against the reach, so a mistake in
//! the walk usually costs only waiting too.
//!
//! `values` says what the walk knows of a value, `tables` of what tables hold, and `calls` of the library.
//! `links` follows tables that are in two parts at once. `helpers` spares it the script's functions that only compute.
//! `advice` takes the same walk from a handler's first line, for `lanternfall check`.

mod advice;
mod calls;
mod helpers;
mod links;
mod tables;
mod values;
mod walk;

pub use advice::{Callees, callees, serial_waits};
pub use helpers::Helpers;

use crate::heap::Heap;
use crate::plain::{Access, Reach};
use crate::run::Run;
use lanternfall_model::{Name, Packed};

/// How many other objects a reach may have.
pub const OBJECTS_MAX: usize = 256;

/// Of looking at one instruction or one value, in the engine's units.
const STEP_COST: u64 = 20;

/// All that a handler can do between the answers that it waits for and its end, or a sleep that no path avoids.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Reachable {
    /// Each part is listed once. A field is counted only if nothing looks at its sum.
    pub uses: Vec<(Reach, Access)>,
    /// The fields from which it takes targets. The reach is right only while those keep their values.
    pub routes: Vec<Name>,
    /// Each object that it may call, with the handler's name.
    pub callees: Vec<(Name, Name)>,
    /// Whether it may write, call or trade.
    pub has_effects_elsewhere: bool,
    pub may_sleep: bool,
}

/// Why a handler's reach is everything.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unshown {
    /// It runs code that is not on the whitelist.
    Code,
    /// An id or a handler's name comes from an answer, or is computed.
    Target,
    /// It takes an id from a field that it may also change.
    ChangedRoute,
    /// It reads, writes, calls or trades with its own object.
    OwnObject,
    /// It uses a field whose name is not known, or all of them.
    WholeState,
    /// It says `hold = true`, or waits for a lock.
    Holds,
    /// It spawns, destroys, burns or senses.
    Lifecycle,
    /// It sleeps inside `world.all`.
    SleepingBranch,
    TooLarge,
}

type Walked<T> = Result<T, Unshown>;

/// `state` is the object's, with the changes of the turn that has just ended. Also returns the cost.
pub fn reachable(heap: &Heap, run: &Run, state: &Packed, helpers: &Helpers) -> (Result<Reachable, Unshown>, u64) {
    let mut walk = walk::Walk::new(heap, run, state);
    walk.helpers = Some(helpers);
    let (mut found, mut steps) = (walk.open_branches().and_then(|()| walk.found()), walk.steps);
    // A helper that was not followed may return the very name that was missing.
    if walk.has_passed_helper && (found.is_err() || walk.has_lacked_name) {
        walk = walk::Walk::new(heap, run, state);
        found = walk.open_branches().and_then(|()| walk.found());
        steps += walk.steps;
    }
    (found, STEP_COST * steps as u64)
}
