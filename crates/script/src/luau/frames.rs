//! The calls that a thread is in.

use super::{Stack, Val};

/// A `CallInfo`.
#[repr(C)]
pub(super) struct RawFrame {
    room: [usize; 3],
    /// Null for a native function.
    pub prototype: *const RawPrototype,
    pub next_word: *const u32,
    results_and_flags: [u32; 2],
}

#[repr(C)]
pub(super) struct RawPrototype {
    header: [u8; 8],
    pub constants: *const Val<'static>,
    pub code: *const u32,
    unused: [usize; 15],
    pub code_words: u32,
}

impl Stack<'_> {
    /// Whether a waiting thread is inside a `pcall`, or any other builtin than the one that waits.
    pub fn is_protected(self) -> bool {
        (1..).map_while(|level| self.info(level, c"l")).any(|info| info.currentline < 0)
    }
}
