//! A name that starts with `_` is its creator's secret: a field at any depth, a store, or a store's key.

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
        if !Value::is_table(value) {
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
    pub fn has_private_field(&self) -> bool {
        has_private_field(self.bytes())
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
