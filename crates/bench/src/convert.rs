//! A workload's Luau values to and from the runtime's own.

use lanternfall_model::packed::Writer;
use lanternfall_model::{Items, Name, Packed, Value, limits};
use mlua::{Error, Lua, LuaString, Result, Table};

pub fn name(text: &LuaString) -> Result<Name> {
    Ok(Name::new(&*text.to_str()?))
}

pub fn optional_name(text: Option<LuaString>) -> Result<Option<Name>> {
    text.as_ref().map(name).transpose()
}

pub fn items(value: &mlua::Value) -> Result<Items> {
    if value.is_nil() { Ok(Items::NONE) } else { pack(value).map(Items) }
}

pub fn pack(value: &mlua::Value) -> Result<Packed> {
    if value.is_nil() {
        return Ok(Packed::NIL);
    }
    let mut written = Ok(());
    let packed = Packed::build(|writer| written = write(writer, value, 0));
    written.map(|()| packed)
}

fn write(writer: &mut Writer, value: &mlua::Value, depth: usize) -> Result<()> {
    match value {
        mlua::Value::Nil => {}
        mlua::Value::Boolean(value) => writer.bool(*value),
        mlua::Value::Integer(value) => writer.number(*value as f64),
        mlua::Value::Number(value) => writer.number(*value),
        mlua::Value::Vector(it) => writer.vector([it.x(), it.y(), it.z()]),
        mlua::Value::String(text) => writer.text(&text.as_bytes()),
        mlua::Value::Table(table) => write_table(writer, table, depth + 1)?,
        other => return Err(Error::runtime(format!("a {} cannot be sent to the cluster", other.type_name()))),
    }
    Ok(())
}

fn write_table(writer: &mut Writer, table: &Table, depth: usize) -> Result<()> {
    if depth > limits::VALUE_DEPTH {
        return Err(Error::runtime(format!("a table is nested deeper than {} levels", limits::VALUE_DEPTH)));
    }
    let write_nested = |writer: &mut Writer, value: &mlua::Value| {
        let opened = writer.open();
        write(writer, value, depth).map(|()| writer.close(opened))
    };
    if table.raw_len() > 0 {
        writer.list();
        return table.for_each_value(|element| write_nested(writer, &element));
    }
    let mut fields: Vec<(Name, mlua::Value)> = Vec::new();
    table.for_each(|key, value| name(&key).map(|key| fields.push((key, value))))?;
    fields.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    writer.map();
    fields.iter().try_for_each(|(key, value)| {
        writer.chunk(key.as_bytes());
        write_nested(writer, value)
    })
}

pub fn unpack(lua: &Lua, value: Value<'_>) -> Result<mlua::Value> {
    Ok(match value {
        Value::Nil => mlua::Value::Nil,
        Value::Bool(value) => mlua::Value::Boolean(value),
        Value::Number(value) => mlua::Value::Number(value),
        Value::Vector([x, y, z]) => mlua::Value::Vector(mlua::Vector::new(x, y, z)),
        Value::Text(text) => mlua::Value::String(lua.create_string(text)?),
        Value::List(elements) => {
            let list = lua.create_table_with_capacity(elements.count(), 0)?;
            for (index, element) in elements.enumerate() {
                list.raw_seti(index + 1, unpack(lua, Value::read(element))?)?;
            }
            mlua::Value::Table(list)
        }
        Value::Map(fields) => {
            let map = lua.create_table_with_capacity(0, fields.count())?;
            for (key, value) in fields {
                map.raw_set(LuaString::wrap(key), unpack(lua, Value::read(value))?)?;
            }
            mlua::Value::Table(map)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn values_survive_both_ways() {
        let lua = Lua::new();
        let value = lua.load("{ zebra = { 1, 2.5, 'x' }, apple = { ripe = true }, none = {} }").eval().unwrap();
        let packed = pack(&value).unwrap();
        packed.check("value").unwrap();
        assert_eq!(packed.to_json(), json!({ "apple": { "ripe": true }, "none": {}, "zebra": [1, 2.5, "x"] }));
        assert_eq!(pack(&unpack(&lua, packed.value()).unwrap()).unwrap(), packed);
    }

    #[test]
    fn functions_and_cycles_are_refused() {
        let lua = Lua::new();
        for (source, cause) in [("return { print }", "a function"), ("local t = {} t.t = t return t", "nested deeper")]
        {
            let refusal = pack(&lua.load(source).eval().unwrap()).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
