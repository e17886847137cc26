//! Where in a script's code a thread stands.

use super::frames::{RawFrame, RawPrototype};
use super::layout::RawThread;
use super::{Stack, Val};
use crate::bytecode::op::{self, Instruction};
use std::{ptr, slice};

/// How many of a thread's innermost calls `sites` gives.
const DEPTH: usize = 4;

/// One function's place. It is empty for a native function, and past the thread's first.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Site {
    prototype: usize,
    next_word: usize,
}

/// Tells a native function's frame from no frame.
const NATIVE: usize = 1;

impl Site {
    pub fn is_frame(&self) -> bool {
        self.next_word != 0
    }

    /// The function's code, and the position of one of the words of the instruction that is running.
    pub fn code(&self) -> Option<(&[u32], usize)> {
        let prototype = unsafe { ptr::with_exposed_provenance::<RawPrototype>(self.prototype).as_ref() }?;
        let code = unsafe { slice::from_raw_parts(prototype.code, prototype.code_words as usize) };
        Some((code, ((self.next_word - code.as_ptr().addr()) / size_of::<u32>()).checked_sub(1)?))
    }

    /// Each with its position and the word after it.
    fn instructions(&self) -> impl Iterator<Item = (usize, Instruction, u32)> {
        let code = self.code().unwrap_or_default().0;
        let at = |at: usize| Some((at, Instruction(*code.get(at)?), code.get(at + 1).copied().unwrap_or(0)));
        std::iter::successors(at(0), move |(position, it, _)| at(position + it.words()))
    }

    /// The number must come from one of the function's instructions.
    unsafe fn constant(&self, number: u32) -> Val<'_> {
        unsafe { *(*ptr::with_exposed_provenance::<RawPrototype>(self.prototype)).constants.add(number as usize) }
    }

    /// The position and the key of each of the function's instructions that gets or sets an entry by a constant key.
    pub fn constant_keys(&self) -> impl Iterator<Item = (usize, Val<'_>)> {
        self.instructions().filter_map(|(position, instruction, operand)| match instruction.op() {
            op::GETTABLEN | op::SETTABLEN => Some((position, Val::of_number(f64::from(instruction.c()) + 1.0))),
            op::GETTABLEKS | op::SETTABLEKS => Some((position, unsafe { self.constant(operand) })),
            _ => None,
        })
    }
}

impl Stack<'_> {
    /// From the innermost function that is written in Luau. They are good only while the handler keeps its script loaded.
    #[inline]
    pub fn sites(self) -> [Site; DEPTH] {
        let thread = unsafe { &*self.raw.cast::<RawThread>() };
        let (mut frame, first) = (thread.frame.cast::<RawFrame>(), thread.first_frame.cast::<RawFrame>());
        let mut sites = [Site::default(); DEPTH];
        while frame > first && unsafe { (*frame).prototype.is_null() } {
            frame = frame.wrapping_sub(1);
        }
        for site in &mut sites {
            if frame <= first {
                break;
            }
            let RawFrame { prototype, next_word, .. } = unsafe { &*frame };
            let next_word = if prototype.is_null() { NATIVE } else { next_word.addr() };
            *site = Site { prototype: prototype.expose_provenance(), next_word };
            frame = frame.wrapping_sub(1);
        }
        sites
    }
}
