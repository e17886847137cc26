//! A second bound on a walk, for the work inside its steps.
//!
//! One step can copy every value that it is given into every table that it is given. So each copy of a value counts itself
//! here, and no step can forget to. Once the bound is passed, copies come out empty, and the walk gives up at its next charge.

use std::cell::Cell;

/// In entries of sets and maps, for a script's top-level code and again for each handler.
const ENTRIES_MAX: usize = 500_000;

thread_local! {
    static SPENT: Cell<usize> = const { Cell::new(0) };
}

/// Begins a new count, and returns the last one.
pub fn take() -> usize {
    SPENT.take().min(ENTRIES_MAX)
}

/// Says whether the walk may still handle so many entries.
pub fn afford(entries: usize) -> bool {
    SPENT.set(SPENT.get().saturating_add(entries));
    !is_spent()
}

pub fn is_spent() -> bool {
    SPENT.get() > ENTRIES_MAX
}
