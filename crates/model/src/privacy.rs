//! A name that starts with `_` is its creator's secret: a field at any depth, a store, or a store's key.

use crate::facts::Secrecy;
use crate::packed::{Packed, Value, Writer};

#[inline]
pub fn is_private(name: impl AsRef<[u8]>) -> bool {
    name.as_ref().starts_with(b"_")
}

fn has_private_field(bytes: &[u8]) -> bool {
    match Value::read(bytes) {
        Value::Map(mut fields) => fields.any(|(key, value)| is_private(key) || is_secretive_table(value)),
        Value::List(mut elements) => elements.any(is_secretive_table),
        _ => false,
    }
}

/// Whether an encoded value has a private field inside it. Most values are no tables, and this spares them a call.
#[inline(always)]
pub fn is_secretive_table(bytes: &[u8]) -> bool {
    Value::is_table(bytes) && has_private_field(bytes)
}

fn write_public(writer: &mut Writer, table: &[u8]) {
    let write_nested = |writer: &mut Writer, value: &[u8]| {
        if !Value::is_table(value) || memchr::memchr(b'_', value).is_none() {
            return writer.chunk(value);
        }
        let opened = writer.open();
        write_public(writer, value);
        writer.close(opened);
    };
    match Value::read(table) {
        Value::Map(fields) => {
            writer.map();
            for (key, value) in fields.filter(|(key, _)| !is_private(key)) {
                writer.chunk(key);
                write_nested(writer, value);
            }
        }
        Value::List(elements) => {
            writer.list();
            elements.for_each(|element| write_nested(writer, element));
        }
        _ => unreachable!("the caller has seen that it is a table"),
    }
}

impl Packed {
    /// A large value is searched only once.
    #[inline]
    pub fn has_private_field(&self) -> bool {
        let Some(facts) = self.0.facts() else { return has_private_field(self.bytes()) };
        if facts.secrecy() == Secrecy::Unknown {
            let is_private = memchr::memchr(b'_', self.bytes()).is_some() && has_private_field(self.bytes());
            facts.note_secrecy(if is_private { Secrecy::Private } else { Secrecy::Public });
        }
        debug_assert_eq!(facts.secrecy() == Secrecy::Private, has_private_field(self.bytes()));
        facts.secrecy() == Secrecy::Private
    }

    /// Whether it is large, and has no private field. Only a large value's search is worth sparing its receiver.
    pub(crate) fn is_large_and_public(&self) -> bool {
        self.0.facts().is_some() && !self.has_private_field()
    }

    /// Takes the word of one who has the same bytes.
    pub(crate) fn note_public(&self) {
        self.0.facts().into_iter().for_each(|facts| facts.note_secrecy(Secrecy::Public));
    }

    /// This value as other creators see it.
    pub fn public(&self) -> Packed {
        if self.has_private_field() { Packed::build(|writer| write_public(writer, self.bytes())) } else { self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn private_fields_go_at_every_depth_and_nothing_else_does() {
        let long = "_".repeat(200);
        let value = json!({"_a": 1, "b_": {"_c": {"d": 1}, "e": [null, {"_f": 2, "g": long}, ["_h"]]}, "i": {"_j": 3}});
        let public = json!({"b_": {"e": [null, {"g": long}, ["_h"]]}, "i": {}});
        assert_eq!(Packed::from_json(&value).public(), Packed::from_json(&public));
        assert_eq!(Packed::from_json(&json!([[{"_a": 1}]])).public().to_json(), json!([[{}]]));
        assert!(!Packed::from_json(&public).has_private_field());
    }
}
