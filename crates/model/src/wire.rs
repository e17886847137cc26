//! How messages become bytes. A frame is any number of messages, one after another; transports delimit frames.

use crate::{Code, Error};
use serde::{Deserialize, Serialize};

/// Exchanged when a connection opens. Raise it with any change to a message's encoding.
pub const VERSION: u16 = 1;

/// Appends one message to a frame.
pub fn put<T: Serialize + ?Sized>(frame: &mut Vec<u8>, message: &T) {
    postcard::to_io(message, frame).expect("writing to memory cannot fail");
}

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    put(&mut bytes, message);
    bytes
}

/// Takes the next message off the front of a frame.
pub fn take<'a, T: Deserialize<'a>>(frame: &mut &'a [u8]) -> Result<T, Error> {
    let (message, rest) = postcard::take_from_bytes(frame)
        .map_err(|cause| Code::Invalid.because(format!("malformed message: {cause}")))?;
    *frame = rest;
    Ok(message)
}

pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Error> {
    take(&mut bytes)
}
