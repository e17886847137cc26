//! Packed values to and from JSON.

use crate::limits::COUNT_END;
use crate::packed::{Packed, Value, Writer};
use serde::{Serialize, Serializer};
use serde_json::Value as Json;

impl Packed {
    /// Nulls are kept, because in a patch they remove fields. A whole number beyond 2^53 makes a value that fails
    /// [`Packed::check`], so whatever it is sent to answers `invalid`.
    pub fn from_json(json: &Json) -> Packed {
        Packed::build(|writer| write_json(writer, json))
    }

    pub fn to_json(&self) -> Json {
        serde_json::to_value(self.value()).expect("every value has a JSON form")
    }
}

fn write_json(writer: &mut Writer, json: &Json) {
    match json {
        Json::Null => {}
        Json::Bool(value) => writer.bool(*value),
        Json::Number(number) if !number.is_f64() && number.as_i64().is_none_or(|it| it.unsigned_abs() > COUNT_END) => {
            writer.too_large(&number.to_string())
        }
        Json::Number(number) => writer.number(number.as_f64().unwrap_or(f64::NAN)),
        Json::String(text) => writer.text(text.as_bytes()),
        Json::Array(elements) => {
            writer.list();
            elements.iter().for_each(|element| write_nested(writer, element));
        }
        Json::Object(fields) => {
            writer.map();
            let mut fields: Vec<_> = fields.iter().collect();
            fields.sort_by_key(|(key, _)| *key);
            for (key, value) in fields {
                writer.chunk(key.as_bytes());
                write_nested(writer, value);
            }
        }
    }
}

fn write_nested(writer: &mut Writer, json: &Json) {
    let opened = writer.open();
    write_json(writer, json);
    writer.close(opened);
}

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Value::Nil => serializer.serialize_unit(),
            Value::Bool(value) => serializer.serialize_bool(value),
            Value::Number(number) if number.fract() == 0.0 && number.abs() <= COUNT_END as f64 => {
                serializer.serialize_i64(number as i64)
            }
            Value::Number(number) => serializer.serialize_f64(number),
            Value::Text(text) => serializer.serialize_str(&String::from_utf8_lossy(text)),
            Value::List(elements) => serializer.collect_seq(elements.map(Value::read)),
            Value::Map(fields) => {
                serializer.collect_map(fields.map(|(key, value)| (String::from_utf8_lossy(key), Value::read(value))))
            }
        }
    }
}
