//! The error for a share that has no room.

use crate::owner::Owner;
use lanternfall_model::{Cause, Code, Error, Name};

/// Whatever waits for room may itself be in the way of that. So it keeps others waiting for this long at most.
pub const PATIENCE_MS: u64 = 600_000;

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

pub fn is_shortage(error: &Error) -> bool {
    short_creator(error).is_some()
}

impl Owner {
    /// For one of a creator's quotas. Any of its objects can make room there, so a handler that must finish waits for that.
    #[inline]
    pub(in crate::owner) fn check_share(
        &self,
        has_room: bool,
        creator: &Name,
        why: impl FnOnce() -> String,
    ) -> Result<(), Error> {
        match has_room || self.memory.budget.is_supposed_endless {
            true => Ok(()),
            false => Err(Code::Limit.because(why()).caused_by(Cause::NoRoom(creator.clone()))),
        }
    }

    /// The runtime has refused work at this object. If that was for load, the error names the object's creator, so that a
    /// handler that must finish waits.
    pub(in crate::owner) fn as_shortage_at(&self, id: &Name, error: Error) -> Error {
        match self.books.objects.get(id) {
            Some(object) if error.code == Code::Overloaded && *error.cause() == Cause::Other => {
                error.caused_by(Cause::NoRoom(self.books.kind_of(object).creator.clone()))
            }
            _ => error,
        }
    }

    /// For one of a creator's queues, which drain by themselves. A handler that must finish waits for that, as for memory.
    #[inline]
    pub(in crate::owner) fn check_queue(&self, has_room: bool, creator: &Name, why: &str) -> Result<(), Error> {
        match has_room || self.memory.budget.is_supposed_endless {
            true => Ok(()),
            false => Err(Code::Overloaded.because(why).caused_by(Cause::NoRoom(creator.clone()))),
        }
    }
}
