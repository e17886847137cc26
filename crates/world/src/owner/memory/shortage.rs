//! The error for a share that has no room.

use crate::owner::Owner;
use lanternfall_model::{Cause, Code, Error, Name};

#[cold]
pub fn no_room(code: Code, why: &str, creator: &Name) -> Error {
    let error = code.because(format!("{why}, and the creator {creator} has its share of this shard"));
    error.caused_by(Cause::NoRoom(creator.clone()))
}

/// Whose share had no room, if it is worth waiting for some. A callee that has drawn a random number gets no other draw.
pub fn short_creator(error: &Error) -> Option<&Name> {
    match error.cause() {
        Cause::NoRoom(creator) if !error.has_drawn => Some(creator),
        _ => None,
    }
}

impl Owner {
    /// For one of a creator's queues, which drain by themselves. A handler that must finish waits for that, as for memory.
    #[inline]
    pub(in crate::owner) fn check_queue(&self, has_room: bool, creator: &Name, why: &str) -> Result<(), Error> {
        match has_room || self.memory.budget.is_supposed_endless {
            true => Ok(()),
            false => Err(Code::Overloaded.because(why).caused_by(Cause::NoRoom(creator.clone()))),
        }
    }
}
