//! Makes three changes to compiled code, so that Luau itself needs no patch:
//!
//! - A `for ... in` loop passes its iterator through `order::iterate`, which fixes the order.
//! - Straight code gets a safepoint every few instructions. Luau has them only at calls and loops, so a thousand
//!   comparisons of long strings in a row could not be stopped.
//! - A function with a loop keeps a list of its variables, iterated tables first, for `prefetch`. Others keep none.

use super::op::{self, Instruction};
use super::{Chunk, Constant, Function, Local};
use crate::order::ITERATE;

/// Costly instructions between two safepoints.
const STRAIGHT_RUN: u8 = 8;

/// Fails with the line of a jump that has become too long.
pub fn rewrite(chunk: &mut Chunk) -> Result<(), u32> {
    chunk.strings.push(ITERATE.as_bytes());
    let iterate = chunk.strings.len();
    chunk.functions.iter_mut().try_for_each(|function| rewrite_function(function, iterate))
}

/// Says before which instructions a safepoint goes. Every backward jump is one already, so one pass finds the longest
/// run that reaches each instruction.
fn plan_safepoints(function: &Function) -> Vec<bool> {
    let mut planned = vec![false; function.code.len()];
    let mut longest_run = vec![0; function.code.len() + 1];
    let (mut run, mut fallback_call, mut follows_open_list) = (0u8, None, false);
    for (position, instruction) in function.instructions() {
        run = run.max(longest_run[position]);
        // Nothing may come between a fast call and its fallback, nor between an open list and its use.
        let in_fast_call = fallback_call.is_some_and(|call| position <= call);
        if instruction.is_costly() && !in_fast_call {
            planned[position] = run >= STRAIGHT_RUN && !follows_open_list;
            run = if planned[position] { 1 } else { run.saturating_add(1) };
        } else if instruction.is_safepoint() && !in_fast_call {
            run = 0;
        }
        if let Some(target) = instruction.target(position) {
            longest_run[target] = longest_run[target].max(run);
        }
        fallback_call = instruction.fallback_call(position).or(fallback_call);
        follows_open_list = instruction.leaves_open_list();
    }
    planned
}

/// A loop keeps its three values in the registers from `first`, and has at least two more for its variables.
fn call_iterate(first: u8, constant: usize) -> [Instruction; 6] {
    let shift = |offset| Instruction::new(op::MOVE, first + offset + 1, first + offset, 0);
    let fetch = Instruction::new(op::GETGLOBAL, first, 0, 0);
    [shift(2), shift(1), shift(0), fetch, Instruction(constant as u32), Instruction::new(op::CALL, first, 4, 4)]
}

fn rewrite_function(function: &mut Function, iterate: usize) -> Result<(), u32> {
    let (safepoints, constant) = (plan_safepoints(function), function.constants.len());
    let (mut code, mut lines, mut jumps, mut loops) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    // Where a jump to each old position now lands.
    let mut moved = vec![0; function.code.len() + 1];
    let (mut has_loop, mut calls_iterate) = (false, false);
    for (position, mut instruction) in function.instructions() {
        moved[position] = code.len();
        if safepoints[position] {
            code.push(Instruction::new(op::JUMPBACK, 0, 0, 0));
        }
        if matches!(instruction.op(), op::FORGPREP | op::FORGPREP_NEXT) {
            code.extend(call_iterate(instruction.a(), constant));
            instruction.0 = instruction.0 & !0xff | u32::from(op::FORGPREP);
            calls_iterate = true;
        }
        if let Some(target) = instruction.target(position) {
            jumps.push((code.len(), target));
            has_loop |= target <= position;
            if instruction.op() == op::FORGLOOP {
                loops.push(Local { name: iterate, start: target, end: position, register: instruction.a() + 1 });
            }
        }
        code.push(instruction);
        code.extend(&function.code[position + 1..position + instruction.words()]);
        lines.resize(code.len(), function.lines[position]);
    }
    moved[function.code.len()] = code.len();
    for (position, target) in jumps {
        code[position] =
            code[position].with_offset(moved[target] as isize - position as isize - 1).ok_or(lines[position])?;
    }
    if has_loop {
        loops.extend(function.locals.drain(..).rev());
        loops.iter_mut().for_each(|local| (local.start, local.end) = (moved[local.start], moved[local.end]));
    }
    function.constants.extend(calls_iterate.then_some(Constant::Text(iterate)));
    (function.code, function.lines, function.locals) = (code, lines, loops);
    Ok(())
}
