//! The error for a share that has no room.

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
