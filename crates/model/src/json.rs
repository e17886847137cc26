//! Packed values to and from JSON, in which a vector is `{"$vector": [x, y, z]}`.
//!
//! A table that would look like one gets another `$` before its key, so that every value survives a backup.

use crate::limits::COUNT_END;
use crate::packed::{Packed, Value, Writer};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Value as Json, value::RawValue};
use std::{collections::BTreeMap, fmt};

pub const VECTOR_KEY: &str = "$vector";

/// Whether a table with only this key must be told from a vector.
pub fn is_like_vector_key(key: &str) -> bool {
    key.starts_with('$') && key.trim_start_matches('$') == &VECTOR_KEY[1..]
}

/// The vector that this JSON stands for, if any. It has NaNs for what is malformed, and so fails [`Packed::check`].
pub fn vector_in(json: &Json) -> Option<[f32; 3]> {
    let parts = json.as_object().filter(|fields| fields.len() == 1)?.get(VECTOR_KEY)?;
    Some(match parts.as_array().map(Vec::as_slice) {
        Some([x, y, z]) => [x, y, z].map(|part| part.as_f64().map_or(f32::NAN, |part| part as f32)),
        _ => [f32::NAN; 3],
    })
}

/// For JSON from before there were vectors, whose tables must all stay tables. Numbers keep their digits.
pub fn escape_vector_keys(json: &str) -> serde_json::Result<String> {
    let escaped = |inner: &RawValue| escape_vector_keys(inner.get()).and_then(RawValue::from_string);
    match json.as_bytes().first() {
        Some(b'[') => {
            let elements: Vec<&RawValue> = serde_json::from_str(json)?;
            serde_json::to_string(&elements.into_iter().map(escaped).collect::<Result<Vec<_>, _>>()?)
        }
        Some(b'{') => {
            let fields: BTreeMap<String, &RawValue> = serde_json::from_str(json)?;
            let mark = if fields.len() == 1 && fields.keys().all(|key| is_like_vector_key(key)) { "$" } else { "" };
            let fields = fields.into_iter().map(|(key, value)| Ok((format!("{mark}{key}"), escaped(value)?)));
            serde_json::to_string(&fields.collect::<serde_json::Result<BTreeMap<_, _>>>()?)
        }
        _ => Ok(json.into()),
    }
}

/// JSON as it was written. Reading a plain [`Json`] gives one key, which anyone may use, a meaning of the library's own.
pub struct PlainJson(pub Json);

impl<'de> Deserialize<'de> for PlainJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PlainJson, D::Error> {
        deserializer.deserialize_any(PlainVisitor).map(PlainJson)
    }
}

struct PlainVisitor;

impl<'de> Visitor<'de> for PlainVisitor {
    type Value = Json;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_f64<E>(self, value: f64) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_str<E>(self, value: &str) -> Result<Json, E> {
        Ok(value.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut access: A) -> Result<Json, A::Error> {
        let elements = std::iter::from_fn(|| access.next_element::<PlainJson>().transpose());
        elements.map(|element| element.map(|element| element.0)).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut access: A) -> Result<Json, A::Error> {
        let fields = std::iter::from_fn(|| access.next_entry::<String, PlainJson>().transpose());
        fields.map(|field| field.map(|(key, value)| (key, value.0))).collect()
    }
}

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
        Json::Object(_) if let Some(vector) = vector_in(json) => writer.vector(vector),
        Json::Object(fields) => {
            writer.map();
            let mut fields: Vec<_> = fields.iter().collect();
            fields.sort_by_key(|(key, _)| *key);
            let is_escaped = matches!(fields[..], [(key, _)] if key.starts_with("$$") && is_like_vector_key(key));
            for (key, value) in fields {
                writer.chunk(&key.as_bytes()[usize::from(is_escaped)..]);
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
            Value::Number(number) if number == 0.0 && number.is_sign_negative() => serializer.serialize_f64(number),
            Value::Number(number) if number.fract() == 0.0 && number.abs() <= COUNT_END as f64 => {
                serializer.serialize_i64(number as i64)
            }
            Value::Number(number) => serializer.serialize_f64(number),
            Value::Vector(parts) => {
                // The fewest digits that give the same part back: 0.1, and not 0.10000000149.
                let short = |part: f32| part.to_string().parse().ok().filter(|short: &f64| *short as f32 == part);
                let parts = parts.map(|part| Value::Number(short(part).unwrap_or(f64::from(part))));
                serializer.collect_map([(VECTOR_KEY, parts)])
            }
            Value::Text(text) => serializer.serialize_str(&String::from_utf8_lossy(text)),
            Value::List(elements) => serializer.collect_seq(elements.map(Value::read)),
            Value::Map(fields)
                if let (Some((key, value)), None) = ({ fields }.next(), { fields }.nth(1))
                    && let Some(key) = str::from_utf8(key).ok().filter(|key| is_like_vector_key(key)) =>
            {
                serializer.collect_map([(format!("${key}"), Value::read(value))])
            }
            Value::Map(fields) => {
                serializer.collect_map(fields.map(|(key, value)| (String::from_utf8_lossy(key), Value::read(value))))
            }
        }
    }
}
