//! `world.mint` and `world.burn`, and what `world.item` returns. A script makes and destroys only its creator's items.

use crate::arguments::Arguments;
use crate::context::Context;
use crate::luau::{Flow, Kind, Slot};
use crate::{Call, context};
use lanternfall_model::items::{creator_of, name_for};
use lanternfall_model::limits::COUNT_END;
pub use lanternfall_model::mending::check_properties;
use lanternfall_model::{Code, Error, Items, Packed};

fn count(arguments: Arguments, slot: Option<Slot>) -> Result<u64, Error> {
    let Some(slot) = slot.filter(|slot| arguments.stack.kind(*slot) != Kind::Nil) else { return Ok(1) };
    let is_count = |count: &f64| count.fract() == 0.0 && (0.0..COUNT_END as f64).contains(count);
    let count = arguments.stack.number(slot).filter(is_count).map(|count| count as u64);
    count.ok_or_else(|| arguments.expected(slot, "count", "a whole number from 0 to 2^53 - 1"))
}

fn properties(arguments: Arguments, context: &mut Context, slot: Slot) -> Result<Packed, Error> {
    let properties = arguments.map(context, slot, "properties")?;
    check_properties(&properties).map_err(|error| arguments.own(error))?;
    Ok(properties)
}

pub fn mint(arguments: Arguments, context: &mut Context) -> Result<Flow, Error> {
    check_inside_handler(context)?;
    let kind = name_for(&context.run.creator, &arguments.item(1)?).map_err(|error| arguments.own(error))?;
    let [count_slot, properties_slot] = match arguments.stack.kind(2) {
        Kind::Nil => [None, None],
        _ => arguments.fields(2, "opts", ["count", "properties"])?,
    };
    let count = count(arguments, count_slot)?;
    let properties = properties_slot.map(|slot| properties(arguments, context, slot)).transpose()?;
    if properties.is_some() && count != 1 {
        return Err(arguments.refuse(Code::Invalid, "properties make one unique item, so leave out count"));
    }
    context.call(arguments.stack, Call::Mint { kind, count, properties })
}

pub fn burn(arguments: Arguments, context: &mut Context) -> Result<Flow, Error> {
    check_inside_handler(context)?;
    let (item, count) = (arguments.item(1)?, count(arguments, Some(2))?);
    let (creator, own) = (creator_of(&item), &context.run.creator);
    if creator != own.as_str() {
        let problem = format_args!("{item} is {creator}'s, and a script burns only items of its creator, {own}");
        return Err(arguments.refuse(Code::Denied, problem));
    }
    let burned = Items::of([(&*item, count)]);
    burned.check("count").map_err(|error| arguments.own(error))?;
    context.call(arguments.stack, Call::Supply { minted: Items::NONE, burned })
}

/// A script's top-level code has no creator, whose name the other errors need.
fn check_inside_handler(context: &Context) -> Result<(), Error> {
    if context.host.is_none() && !context.run.notes.replaying() { Err(context::outside_handler()) } else { Ok(()) }
}

pub fn describe(items: &Items, item: &str) -> Packed {
    let properties = match items.properties_of(item.as_bytes()) {
        Some(properties) => Packed::from_bytes(properties),
        None if items.count(item.as_bytes()) > 0 => Packed::EMPTY_MAP,
        None => return Packed::NIL,
    };
    Packed::map([("creator", Packed::text(creator_of(item))), ("properties", properties)])
}
