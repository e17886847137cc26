//! `math.random`, with a generator for each handler. After `math.randomseed` it gives what stock Luau gives.

use super::guard;
use crate::context::Context;
use crate::luau::{Flow, Slot, Stack};
use crate::notes::Tag;
use crate::releases::Quirk;
use lanternfall_model::limits::COUNT_END;
use lanternfall_model::{Code, Error};

/// Luau's PCG32.
fn step(state: &mut u64) -> u32 {
    let old = *state;
    *state = old.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(105);
    ((((old >> 18) ^ old) >> 27) as u32).rotate_right((old >> 59) as u32)
}

fn step_twice(state: &mut u64) -> u64 {
    u64::from(step(state)) | u64::from(step(state)) << 32
}

fn seeded(seed: u64) -> u64 {
    let mut state = 0;
    step(&mut state);
    state = state.wrapping_add(seed);
    step(&mut state);
    state
}

/// SplitMix64, which the handlers that version 0.1 suspended must be replayed with.
fn step_as_at_first(state: &mut u64) -> u64 {
    *state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mut bits = (*state ^ (*state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// For a draw. The host gives the seed at first use.
fn state<'c>(stack: Stack, context: &'c mut Context) -> Result<&'c mut u64, Error> {
    if context.run.random.is_none() {
        let seed = context.number(stack, Tag::Seed, |host| host.random_seed())?;
        context.run.random =
            Some(if context.run.notes.rules.have(Quirk::FirstGenerator) { seed } else { seeded(seed) });
    }
    context.run.has_drawn = true;
    Ok(context.run.random.get_or_insert_default())
}

/// Version 0.1 took no text for a number.
fn number(stack: Stack, slot: Slot) -> Option<f64> {
    if stack.rules().have(Quirk::FirstLibrary) { stack.number(slot) } else { stack.coerced_number(slot) }
}

/// As Luau reads a bound, but up to 2^53, where its own overflows past 2^31.
fn whole(stack: Stack, slot: Slot) -> Option<i64> {
    number(stack, slot).filter(|number| number.abs() <= COUNT_END as f64).map(|number| number as i64)
}

fn random(stack: Stack, context: &mut Context) -> Result<Flow, Error> {
    let is_first = context.run.notes.rules.have(Quirk::FirstGenerator);
    let range = match stack.top() {
        0 => {
            let state = state(stack, context)?;
            let bits = if is_first { step_as_at_first(state) >> 11 << 11 } else { step_twice(state) };
            // The very largest would round up to 1.
            stack.push_number((bits as f64 / 2f64.powi(64)).min(1f64.next_down()));
            return Ok(Flow::Return(1));
        }
        1 => Some(1).zip(whole(stack, 1)),
        count => whole(stack, 1).zip(whole(stack, 2)).filter(|_| count == 2 || is_first),
    };
    let Some((low, high)) = range.filter(|(low, high)| low <= high) else {
        if stack.rules().have(Quirk::FirstLibrary) {
            return Err(Code::Invalid.because("math.random needs a range of numbers that is not empty"));
        }
        // The builtin raises its own error. It must get no bound that it would wrap round, and so accept.
        if stack.top() <= 2 && (1..=stack.top()).all(|slot| stack.coerced_number(slot).is_some()) {
            (1..=stack.top()).rev().zip([0.0, 1.0]).for_each(|(slot, bound)| {
                stack.push_number(bound);
                stack.replace(slot);
            });
        }
        return Ok(Flow::Builtin);
    };
    let (state, count) = (state(stack, context)?, (high - low + 1) as u64);
    let bits = match u32::try_from(count) {
        _ if is_first => step_as_at_first(state),
        Ok(_) => u64::from(step(state)) << 32,
        Err(_) => step_twice(state),
    };
    stack.push_number((low + ((u128::from(bits) * u128::from(count)) >> 64) as i64) as f64);
    Ok(Flow::Return(1))
}

fn randomseed(stack: Stack, context: &mut Context) -> Result<Flow, Error> {
    let seed = match number(stack, 1) {
        Some(seed) => seed,
        None if stack.rules().have(Quirk::FirstLibrary) => {
            return Err(Code::Invalid.because("math.randomseed needs a number"));
        }
        None => return Ok(Flow::Builtin),
    };
    let state =
        if context.run.notes.rules.have(Quirk::FirstGenerator) { seed.to_bits() } else { seeded(seed as i64 as u64) };
    context.run.random = Some(state);
    Ok(Flow::Return(0))
}

/// `math` is on top.
pub fn install(stack: Stack) {
    guard(stack, c"random", random);
    guard(stack, c"randomseed", randomseed);
}
