//! Short text that is cheap to decode, clone, compare and hash.
//!
//! One purchase decodes about thirty names and hashes more. With a general small-string type that was a tenth of its
//! cost, mostly in checking UTF-8 and in hashing bytes of unknown length. Here a short name is a fixed, zero-padded
//! array, and ASCII needs no further check.

use crate::small_bytes::SmallBytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::hash::{BuildHasher, Hash, Hasher};
use std::{borrow::Borrow, borrow::Cow, cmp::Ordering, fmt, ops::Deref};

/// An object id, the name of a handler, item, script or creator, or an error's message.
#[derive(Clone, PartialEq, Eq)]
pub struct Name(SmallBytes);

#[macro_export]
macro_rules! format_name {
    ($($argument:tt)*) => { $crate::Name::from(format!($($argument)*)) };
}

impl Name {
    #[inline]
    pub fn new(text: impl AsRef<str>) -> Name {
        Name(SmallBytes::new(text.as_ref().as_bytes()))
    }

    /// For constants, of 22 bytes at most.
    #[inline]
    pub const fn new_static(text: &str) -> Name {
        Name(SmallBytes::constant(text.as_bytes()))
    }

    #[inline]
    #[allow(unsafe_code)]
    pub fn as_str(&self) -> &str {
        // SAFETY: a name is made only from a `str`, or from bytes checked to be UTF-8.
        unsafe { str::from_utf8_unchecked(self.0.get()) }
    }

    #[inline]
    fn from_utf8(bytes: &[u8]) -> Result<Name, std::str::Utf8Error> {
        let bytes = SmallBytes::new(bytes);
        if bytes.words().is_none_or(|[first, second, third]| (first | second | third) & 0x8080_8080_8080_8080 != 0) {
            str::from_utf8(bytes.get())?;
        }
        Ok(Name(bytes))
    }

    /// A hash for tables whose keys are all names. It differs from `Hash`, which must agree with `str`'s.
    #[inline(always)]
    pub fn quick_hash(&self, hasher: &impl BuildHasher) -> u64 {
        #[inline(never)]
        fn of_long(text: &str, hasher: &impl BuildHasher) -> u64 {
            hasher.hash_one(text)
        }
        let Some([first, second, third]) = self.0.words() else { return of_long(self, hasher) };
        let mut hasher = hasher.build_hasher();
        hasher.write_u128(u128::from(first) | u128::from(second) << 64);
        hasher.write_u64(third);
        hasher.finish()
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
        crate::reader::from_bytes(deserializer, Name::from_utf8)?.map_err(de::Error::custom)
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
    fn bytes_that_are_not_text_are_refused() {
        assert!(wire::decode::<Name>(&[2, 0xc3, 0x28]).is_err());
    }
}
