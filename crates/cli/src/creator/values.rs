//! A test's Luau values to and from JSON. A gap in a list is a null, so a test sends and sees what a client would.

use anyhow::{Context, bail, ensure};
use lanternfall_model::limits::{VALUE_BYTES, VALUE_DEPTH};
use lanternfall_model::{VECTOR_KEY, vector_in};
use mlua::{Lua, Table, Value};
use serde_json::{Value as Json, json};

/// A step's own tables lie around the values in it.
const DEPTH_MAX: usize = VALUE_DEPTH + 8;

pub fn to_json(value: &Value, depth: usize) -> anyhow::Result<Json> {
    Ok(match value {
        Value::Nil => Json::Null,
        Value::Boolean(value) => (*value).into(),
        Value::Integer(number) => (*number).into(),
        Value::Number(number) => serde_json::Number::from_f64(*number).context("a number is not finite")?.into(),
        Value::Vector(it) => json!({ VECTOR_KEY: [it.x(), it.y(), it.z()] }),
        Value::String(text) => text.to_str()?.to_owned().into(),
        Value::Table(table) => table_to_json(table, depth + 1)?,
        other => bail!("a {} cannot be sent", other.type_name()),
    })
}

fn table_to_json(table: &Table, depth: usize) -> anyhow::Result<Json> {
    ensure!(depth <= DEPTH_MAX, "a table contains itself, or is nested deeper than {VALUE_DEPTH} levels");
    let (mut list, mut fields) = (Vec::new(), serde_json::Map::new());
    for entry in table.pairs::<Value, Value>() {
        let (key, value) = entry?;
        match (&key, key.as_usize().filter(|index| (1..=VALUE_BYTES).contains(index))) {
            (Value::String(key), _) => _ = fields.insert(key.to_str()?.to_owned(), to_json(&value, depth)?),
            (_, Some(index)) => {
                list.resize(list.len().max(index), Json::Null);
                list[index - 1] = to_json(&value, depth)?;
            }
            _ => bail!("a table's keys must be strings, or the indices of a list"),
        }
    }
    ensure!(list.is_empty() || fields.is_empty(), "a table must be a list or have named fields, not both");
    Ok(if list.is_empty() { fields.into() } else { list.into() })
}

pub fn from_json(lua: &Lua, json: &Json) -> mlua::Result<Value> {
    Ok(match json {
        Json::Null => Value::Nil,
        Json::Bool(value) => Value::Boolean(*value),
        Json::Number(number) => Value::Number(number.as_f64().unwrap_or(f64::NAN)),
        Json::String(text) => Value::String(lua.create_string(text)?),
        Json::Array(elements) => {
            let list = lua.create_table_with_capacity(elements.len(), 0)?;
            (1..).zip(elements).try_for_each(|(index, element)| list.raw_set(index, from_json(lua, element)?))?;
            Value::Table(list)
        }
        Json::Object(_) if let Some([x, y, z]) = vector_in(json) => Value::Vector(mlua::Vector::new(x, y, z)),
        Json::Object(fields) => {
            let map = lua.create_table()?;
            fields.iter().try_for_each(|(key, value)| map.raw_set(key.as_str(), from_json(lua, value)?))?;
            Value::Table(map)
        }
    })
}
