//! Splices are logged and sent as a list of `(usize, usize, bytes)`. This reads that list with no allocation for each of them.

use super::splices::Edits;
use crate::packed::{Writer, with_writer};
use crate::small_bytes::SmallBytes;
use serde::de::{DeserializeSeed, Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserializer, Serialize, Serializer};
use std::fmt;

struct Added<'a>(&'a [u8]);

impl Serialize for Added<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn serialize<S: Serializer>(edits: &SmallBytes, serializer: S) -> Result<S::Ok, S::Error> {
    let mut edits = Edits(edits.get());
    let mut list = serializer.serialize_seq(Some(edits.clone().count()))?;
    edits.try_for_each(|(kept, dropped, added)| list.serialize_element(&(kept, dropped, Added(added))))?;
    list.end()
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SmallBytes, D::Error> {
    with_writer(|edits| {
        Reading(Part::List, edits).deserialize(deserializer)?;
        Ok(SmallBytes::new(edits.bytes()))
    })
}

enum Part {
    List,
    Edit,
    Added,
}

/// Adds what it reads to the writer.
struct Reading<'a>(Part, &'a mut Writer);

impl<'de> DeserializeSeed<'de> for Reading<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        match self.0 {
            Part::List => deserializer.deserialize_seq(self),
            Part::Edit => deserializer.deserialize_tuple(3, self),
            Part::Added => crate::reader::from_bytes(deserializer, |added| self.1.chunk(added)),
        }
    }
}

impl<'de> Visitor<'de> for Reading<'_> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("splices")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        if let Part::List = self.0 {
            while items.next_element_seed(Reading(Part::Edit, self.1))?.is_some() {}
            return Ok(());
        }
        let too_short = || A::Error::custom("a splice has three parts");
        for _ in 0..2 {
            self.1.varint(items.next_element()?.ok_or_else(too_short)?);
        }
        items.next_element_seed(Reading(Part::Added, self.1))?.ok_or_else(too_short)
    }
}
