//! Short text that is cheap to decode, clone, compare and hash.
//!
//! One purchase decodes about thirty names and hashes more. With a general small-string type that was a tenth of its
//! cost, mostly in checking UTF-8 and in hashing bytes of unknown length. Here a short name is a fixed, zero-padded
//! array, and ASCII needs no further check.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::hash::{BuildHasher, Hash, Hasher};
use std::{borrow::Borrow, borrow::Cow, cmp::Ordering, fmt, ops::Deref, sync::Arc};

pub(crate) const INLINE_BYTES: usize = 22;

/// At most `INLINE_BYTES`, with zeros after them. It loads whole words, since a call to `memcpy` costs several times as
/// much, and stalls the next read of the array.
#[inline(always)]
pub(crate) fn padded(bytes: &[u8]) -> [u8; INLINE_BYTES] {
    let length = bytes.len();
    let words = if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let (first, tail) = (u64::from_le_bytes(*first), u64::from_le_bytes(*last) >> 8 >> (56 - length % 8 * 8));
        bytes[8..].first_chunk().map_or([first, tail, 0], |second| [first, u64::from_le_bytes(*second), tail])
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        [u64::from(u32::from_le_bytes(*first)) | u64::from(u32::from_le_bytes(*last)) << (8 * (length - 4)), 0, 0]
    } else {
        [bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)), 0, 0]
    };
    let mut padded = [0; INLINE_BYTES];
    padded[..8].copy_from_slice(&words[0].to_le_bytes());
    padded[8..16].copy_from_slice(&words[1].to_le_bytes());
    padded[16..].copy_from_slice(&words[2].to_le_bytes()[..INLINE_BYTES - 16]);
    padded
}

/// An object id, the name of a handler, item, script or creator, or an error's message.
#[derive(Clone, PartialEq, Eq)]
pub struct Name(Storage);

/// Text that fits inline is always inline, so equal names have equal storage.
#[derive(Clone, PartialEq, Eq)]
enum Storage {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<str>),
}

#[macro_export]
macro_rules! format_name {
    ($($argument:tt)*) => { $crate::Name::from(format!($($argument)*)) };
}

impl Name {
    #[inline]
    pub fn new(text: impl AsRef<str>) -> Name {
        let text = text.as_ref();
        if text.len() <= INLINE_BYTES { Name::inline(text.as_bytes()) } else { Name(Storage::Shared(text.into())) }
    }

    /// For constants, of 22 bytes at most.
    #[inline]
    pub const fn new_static(text: &str) -> Name {
        let mut bytes = [0; INLINE_BYTES];
        bytes.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
        Name(Storage::Inline(text.len() as u8, bytes))
    }

    /// `text` must be UTF-8.
    #[inline]
    fn inline(text: &[u8]) -> Name {
        Name(Storage::Inline(text.len() as u8, padded(text)))
    }

    #[inline]
    #[allow(unsafe_code)]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            // SAFETY: this variant is made only from a `str`, or from bytes checked to be ASCII.
            Storage::Inline(length, bytes) => unsafe { str::from_utf8_unchecked(&bytes[..usize::from(*length)]) },
            Storage::Shared(text) => text,
        }
    }

    /// A hash for tables whose keys are all names. It differs from `Hash`, which must agree with `str`'s.
    #[inline]
    pub fn quick_hash(&self, hasher: &impl BuildHasher) -> u64 {
        match &self.0 {
            Storage::Inline(_, bytes) => {
                let (head, tail) = (bytes.first_chunk().expect("16 of 22"), bytes.last_chunk().expect("8 of 22"));
                hasher.hash_one((u128::from_le_bytes(*head), u64::from_le_bytes(*tail)))
            }
            Storage::Shared(text) => hasher.hash_one(text),
        }
    }
}

impl Default for Name {
    fn default() -> Name {
        Name::new_static("")
    }
}

impl Deref for Name {
    type Target = str;

    #[inline]
    fn deref(&self) -> &str {
        self.as_str()
    }
}

impl AsRef<str> for Name {
    #[inline]
    fn as_ref(&self) -> &str {
        self
    }
}

impl Borrow<str> for Name {
    fn borrow(&self) -> &str {
        self
    }
}

impl Hash for Name {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.as_str().hash(hasher);
    }
}

impl Ord for Name {
    fn cmp(&self, other: &Name) -> Ordering {
        self.as_str().cmp(other)
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

macro_rules! works_with {
    ($($text:ty),*) => {$(
        impl PartialEq<$text> for Name {
            #[inline]
            fn eq(&self, other: &$text) -> bool {
                self.as_str() == &other[..]
            }
        }

        impl PartialEq<Name> for $text {
            #[inline]
            fn eq(&self, other: &Name) -> bool {
                other == self
            }
        }
    )*};
}
works_with!(str, &str, String);

macro_rules! made_from {
    ($($text:ty),*) => {$(
        impl From<$text> for Name {
            #[inline]
            fn from(text: $text) -> Name {
                Name::new(text)
            }
        }
    )*};
}
made_from!(&str, String, &String, Cow<'_, str>);

impl From<Name> for String {
    fn from(name: Name) -> String {
        name.as_str().to_owned()
    }
}

impl std::str::FromStr for Name {
    type Err = std::convert::Infallible;

    fn from_str(text: &str) -> Result<Name, Self::Err> {
        Ok(Name::new(text))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self.as_str(), f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl Serialize for Name {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer).map(Name::new);
        }
        let name = |bytes: &[u8]| match bytes.len() <= INLINE_BYTES && bytes.is_ascii() {
            true => Ok(Name::inline(bytes)),
            false => str::from_utf8(bytes).map(Name::new),
        };
        crate::reader::from_bytes(deserializer, name)?.map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn names_of_every_length_survive_the_wire_and_keep_their_order() {
        let texts: Vec<String> = (0..30).flat_map(|length| ["a", "é", "\0"].map(|unit| unit.repeat(length))).collect();
        for a in &texts {
            let name: Name = wire::decode(&wire::encode(&Name::new(a))).unwrap();
            assert_eq!(name.as_str(), a);
            for b in &texts {
                assert_eq!((name == Name::new(b), name.cmp(&Name::new(b))), (a == b, a.cmp(b)));
            }
        }
    }

    #[test]
    fn padding_keeps_each_byte_in_its_place() {
        for length in 0..=INLINE_BYTES {
            let expected: [u8; INLINE_BYTES] = std::array::from_fn(|at| if at < length { 200 + at as u8 } else { 0 });
            assert_eq!(padded(&expected[..length]), expected);
        }
    }

    #[test]
    fn bytes_that_are_not_text_are_refused() {
        assert!(wire::decode::<Name>(&[2, 0xc3, 0x28]).is_err());
    }
}
