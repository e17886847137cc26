//! Where in a script's code a thread stands.

use super::Stack;
use super::frames::{RawFrame, RawPrototype};
use super::layout::RawThread;
use crate::bytecode::op::Instruction;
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
    pub fn code(&self) -> Option<(&[Instruction], usize)> {
        let prototype = unsafe { ptr::with_exposed_provenance::<RawPrototype>(self.prototype).as_ref() }?;
        let code = unsafe { slice::from_raw_parts(prototype.code.cast(), prototype.code_words as usize) };
        Some((code, ((self.next_word - code.as_ptr().addr()) / size_of::<u32>()).checked_sub(1)?))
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
