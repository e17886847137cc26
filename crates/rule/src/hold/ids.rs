//! Names for requests and their handlers, on which both interpreters agree whatever the interleaving.
//!
//! An id is a number in base 128. Its first digit names a client's request, a timer, a send or a watch's run. Each further
//! digit names a letter of the handler before it, so a letter's id spells out all its causes.

use crate::hold::program::OBJECTS;

pub type Id = u64;

const BASE: Id = 128;
const FIRST_TIMER: Id = 32;
const FIRST_SEND: Id = 64;
pub const WATCH_RUNS: u8 = 2;

pub fn of_client(client: usize, step: usize) -> Id {
    (1 + client * 6 + step) as Id
}

/// The two requests that the first client may send at once.
pub const PIPED: (Id, Id) = (1, 2);

pub fn of_timer(object: usize, count: u8) -> Id {
    FIRST_TIMER + object as Id * 10 + Id::from(count)
}

/// A start runs from a timer.
pub const START: Id = FIRST_SEND - 1;

/// A send has no causes, so it is never a call back.
pub fn of_send(object: usize, count: u8) -> Id {
    FIRST_SEND + object as Id * 20 + Id::from(count)
}

/// A watch's run counts as a send, since no one waits for either.
pub fn of_watch(count: u8) -> Id {
    of_send(OBJECTS, count)
}

/// A handler that has started again posts a letter with a new id.
pub fn of_letter(handler: Id, line: usize, has_restarted: bool) -> Id {
    handler * BASE + Id::from(has_restarted) * 8 + line as Id
}

/// The second call of a `world.all`.
pub fn of_second_letter(handler: Id, line: usize) -> Id {
    handler * BASE + 24 + line as Id
}

pub fn is_clients(id: Id) -> bool {
    id < FIRST_TIMER
}

pub fn is_timer(id: Id) -> bool {
    (FIRST_TIMER..FIRST_SEND).contains(&id)
}

pub fn is_send(id: Id) -> bool {
    (FIRST_SEND..BASE).contains(&id)
}

pub fn is_watch(id: Id) -> bool {
    (of_watch(0)..of_watch(WATCH_RUNS)).contains(&id)
}

pub fn is_letter(id: Id) -> bool {
    id >= BASE
}

/// The id itself, and then its causes, nearest first.
pub fn lineage(id: Id) -> impl Iterator<Item = Id> {
    std::iter::successors(Some(id), |&id| is_letter(id).then_some(id / BASE))
}

pub fn stems_from(id: Id, cause: Id) -> bool {
    lineage(id).any(|it| it == cause)
}
