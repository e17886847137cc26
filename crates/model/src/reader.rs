//! Decoding what `wire` wrote from a source that is too large to hold in memory beside its values.

use serde::de::DeserializeOwned;
use std::io::{self, Read};

const BUFFER_BYTES: usize = 256 << 10;

pub struct Reader<'a> {
    source: Box<dyn Read + 'a>,
    /// How much the source still has.
    unread: usize,
    buffer: Vec<u8>,
    at: usize,
    failure: Option<io::Error>,
}

impl<'a> Reader<'a> {
    pub fn new(source: impl Read + 'a, length: usize) -> Reader<'a> {
        Reader { source: Box::new(source), unread: length, buffer: Vec::new(), at: 0, failure: None }
    }

    pub fn of(bytes: &'a [u8]) -> Reader<'a> {
        Reader::new(bytes, bytes.len())
    }

    /// Goes on past the source's end with these bytes.
    pub fn followed_by(self, tail: &'a [u8]) -> Reader<'a> {
        Reader { source: Box::new(self.source.chain(tail)), unread: self.unread + tail.len(), ..self }
    }

    /// A type that asks for borrowed text or bytes cannot be read. It should use `from_bytes`.
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let value = T::deserialize(&mut postcard::Deserializer::from_flavor(Flavor(self)));
        value.map_err(|cause| self.failure.take().unwrap_or(io::Error::new(io::ErrorKind::InvalidData, cause)))
    }

    #[inline]
    fn next(&mut self, count: usize) -> postcard::Result<&[u8]> {
        if self.buffer.len() - self.at < count {
            self.fill(count)?;
        }
        self.at += count;
        Ok(&self.buffer[self.at - count..self.at])
    }

    #[cold]
    fn fill(&mut self, count: usize) -> postcard::Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.at));
        let kept = self.buffer.len();
        if count - kept > self.unread {
            return Err(postcard::Error::DeserializeUnexpectedEnd);
        }
        let more = (count - kept).max(BUFFER_BYTES).min(self.unread);
        self.buffer.resize(kept + more, 0);
        self.unread -= more;
        self.source.read_exact(&mut self.buffer[kept..]).map_err(|error| {
            self.failure = Some(error);
            postcard::Error::DeserializeUnexpectedEnd
        })
    }
}

struct Flavor<'r, 'a>(&'r mut Reader<'a>);

impl<'r> postcard::de_flavors::Flavor<'r> for Flavor<'r, '_> {
    type Remainder = ();
    type Source = ();

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.0.next(1).map(|bytes| bytes[0])
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.0.buffer.len() - self.0.at + self.0.unread)
    }

    fn try_take_n(&mut self, _: usize) -> postcard::Result<&'r [u8]> {
        Err(postcard::Error::WontImplement)
    }

    #[inline]
    fn try_take_n_temp<'b>(&'b mut self, count: usize) -> postcard::Result<&'b [u8]>
    where
        'r: 'b,
    {
        self.0.next(count)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Makes a value of a string of bytes without keeping or copying them, from a frame or a `Reader` alike.
#[inline]
pub(crate) fn from_bytes<'de, D: serde::Deserializer<'de>, T>(
    deserializer: D,
    make: impl FnOnce(&[u8]) -> T,
) -> Result<T, D::Error> {
    struct Visitor<F>(F);

    impl<T, F: FnOnce(&[u8]) -> T> serde::de::Visitor<'_> for Visitor<F> {
        type Value = T;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("bytes")
        }

        #[inline]
        fn visit_bytes<E>(self, bytes: &[u8]) -> Result<T, E> {
            Ok(self.0(bytes))
        }
    }

    deserializer.deserialize_byte_buf(Visitor(make))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Name, Packed, wire};

    #[test]
    fn values_of_any_size_are_read_across_refills_and_a_short_source_is_an_error() {
        let sizes = [0, 1, BUFFER_BYTES - 9, 30, 3 * BUFFER_BYTES, 7];
        let values = Vec::from(sizes.map(|size| (Name::new("é".repeat(size)), Packed::number(size as f64), 0.5)));
        let bytes = wire::encode(&values);
        assert_eq!(Reader::of(&bytes).take::<Vec<(Name, Packed, f64)>>().unwrap(), values);
        let (head, tail) = bytes.split_at(bytes.len() - 3);
        assert_eq!(Reader::of(head).followed_by(tail).take::<Vec<(Name, Packed, f64)>>().unwrap(), values);
        let failure = |mut reader: Reader| reader.take::<Vec<(Name, Packed, f64)>>().unwrap_err().kind();
        assert_eq!(failure(Reader::of(head)), io::ErrorKind::InvalidData);
        assert_eq!(failure(Reader::new(head, bytes.len())), io::ErrorKind::UnexpectedEof);
    }
}
