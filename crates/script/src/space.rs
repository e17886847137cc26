//! `world.near` and `world.sense`. Neither waits, since a region's frames are at its objects' owner.

use crate::arguments::{Arguments, Options};
use crate::context::Context;
use crate::luau::{Flow, Kind, Known, Slot, Stack, Val};
use crate::meter::Stop;
use crate::world::arguments;
use crate::{Call, value};
use lanternfall_model::space::{Point, Sphere};
use lanternfall_model::{Error, Name};

/// For a search, for each avatar that it looks at, and for sorting one and making its table.
const SEARCH_COST: usize = 500;
const VISIT_COST: usize = 15;
const FOUND_COST: usize = 100;

/// A position in `slot`, and a radius in the next.
fn sphere(arguments: Arguments, slot: Slot) -> Result<Sphere, Error> {
    let center = arguments.stack.at(slot).vector().ok_or_else(|| arguments.expected(slot, "position", "a vector"))?;
    let radius = arguments.stack.number(slot + 1).ok_or_else(|| arguments.expected(slot + 1, "radius", "a number"))?;
    let sphere = Sphere { center, radius: radius as f32 };
    sphere.check().map(|()| sphere).map_err(|error| arguments.own(error))
}

pub fn near(stack: Stack, context: &mut Context) -> Result<Flow, Error> {
    let arguments = arguments(stack, "near", 3)?;
    let sphere = sphere(arguments, 1)?;
    let Options { max_age_ms, limit, .. } = arguments.options(context, 3, ["max_age_ms", "limit"])?;
    let (max_age_ms, limit) = (max_age_ms.unwrap_or(context.run.max_age_ms), limit.unwrap_or(u32::MAX));
    context.call(stack, Call::Near { sphere, max_age_ms, limit })
}

pub fn sense(stack: Stack, context: &mut Context) -> Result<Flow, Error> {
    let arguments = arguments(stack, "sense", 3)?;
    let name = arguments.name(1, "handler")?;
    // A radius with no position is a mistake, such as a field that was never set.
    let ends = stack.kind(2) == Kind::Nil && stack.kind(3) == Kind::Nil;
    let sphere = if ends { None } else { Some(sphere(arguments, 2)?) };
    context.call(stack, Call::Sense { name, sphere })
}

/// `looked_at` is how many avatars the host has had to look at.
pub fn push_found(stack: Stack, found: &[(Name, Point)], looked_at: u32, age_ms: u32) -> Result<Slot, Stop> {
    stack.meter().work(SEARCH_COST + VISIT_COST * looked_at as usize + FOUND_COST * found.len())?;
    let (list, position) = (value::new_list(stack, found.len()), stack.key(b"position"));
    for (at, (id, point)) in found.iter().enumerate() {
        let entry = value::new_map(stack, 2);
        entry.insert(stack, stack.known(Known::Id), stack.new_text(id.as_bytes()));
        entry.insert(stack, position, Val::of_vector(*point));
        list.set_element(stack, at, entry.value());
    }
    stack.push(list.value());
    stack.push_number(age_ms.into());
    Ok(2)
}
