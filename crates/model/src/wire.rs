//! How messages become bytes. A frame is any number of messages, one after another; transports delimit frames.

use crate::{Code, Error, Name, Packed, packed};
use serde::{Deserialize, Serialize};

/// Exchanged when a connection opens. Raise it with any change to a message's encoding.
pub const VERSION: u16 = 5;

/// Appends one message to a frame.
#[inline]
pub fn put<T: Serialize + ?Sized>(frame: &mut Vec<u8>, message: &T) {
    postcard::serialize_with_flavor(message, Append(frame)).expect("writing to memory cannot fail");
}

/// Most pieces of a message are one byte, and a call to copy each would cost more than all else.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(64);
    put(&mut bytes, message);
    bytes
}

/// The length of a message's encoding.
pub fn size<T: Serialize + ?Sized>(message: &T) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).expect("counting cannot fail")
}

/// Takes the next message off the front of a frame.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(frame: &mut &'a [u8]) -> Result<T, Error> {
    let (message, rest) = postcard::take_from_bytes(frame).map_err(malformed)?;
    *frame = rest;
    Ok(message)
}

/// Takes fields off a frame, as `take` would. Serde hands each field up through several results, and copies it in each.
/// That is most of the cost of decoding a request.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn number<T: TryFrom<u64>>(&mut self) -> Option<T> {
        packed::take_varint(&mut self.0)?.try_into().ok()
    }

    #[inline(always)]
    pub fn name(&mut self) -> Option<Name> {
        Name::from_utf8(packed::take_chunk(&mut self.0)?).ok()
    }

    #[inline(always)]
    pub fn packed(&mut self) -> Option<Packed> {
        packed::take_chunk(&mut self.0).map(Packed::from_bytes)
    }

    #[inline(always)]
    pub fn option<T>(&mut self, some: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        match self.0.split_off_first()? {
            0 => Some(None),
            1 => some(self).map(Some),
            _ => None,
        }
    }

    #[inline(never)]
    pub fn any<T: Deserialize<'a>>(&mut self) -> Option<T> {
        take(&mut self.0).ok()
    }
}

#[cold]
pub(crate) fn malformed(cause: impl std::fmt::Display) -> Error {
    Code::Invalid.because(format!("malformed message: {cause}"))
}

pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Error> {
    take(&mut bytes)
}
