//! Shows what a thread is about to do to a table, by Luau's hook for debuggers.
//!
//! Tables have no hook of their own that builtins respect. This one makes a thread several times slower, so it is on
//! only for a handler that `trace` follows.

use super::layout::RawThread;
use super::{Slot, Stack, Val};
use crate::bytecode::op::{self, Instruction};
use mlua::ffi;
use std::ffi::CStr;
use std::ops::Range;

/// The number of `rawset` among fast calls, which skip their `CALL`.
const RAWSET: u8 = 49;

/// A `CallInfo`.
#[repr(C)]
struct RawFrame {
    room: [usize; 3],
    prototype: *const RawPrototype,
    /// In the hook, this is one word past the start of the instruction.
    next_word: *const u32,
    results_and_flags: [u32; 2],
}

#[repr(C)]
struct RawPrototype {
    header: [u8; 8],
    constants: *const Val<'static>,
}

pub enum Step<'a> {
    Get {
        table: Val<'a>,
        key: Val<'a>,
    },
    /// `is_write_back` is the compiler's mark on a store of a value from an earlier turn.
    Set {
        table: Val<'a>,
        key: Val<'a>,
        value: Val<'a>,
        is_write_back: bool,
    },
    Length(Slot),
    Call {
        function: Slot,
        arguments: Range<Slot>,
    },
}

impl<'a> Stack<'a> {
    pub fn set_stepping(self, is_on: bool) {
        unsafe { ffi::lua_singlestep(self.raw, is_on.into()) }
    }

    /// Only for the hook, while a Luau function is running.
    pub(super) unsafe fn next_step(self) -> Option<Step<'a>> {
        let frame = unsafe { &*(*self.raw.cast::<RawThread>()).frame.cast::<RawFrame>() };
        let instruction = Instruction(unsafe { *frame.next_word.sub(1) });
        let operand = || unsafe { *frame.next_word };
        let slot = |register: u8| Slot::from(register) + 1;
        let (a, b, c) = (slot(instruction.a()), slot(instruction.b()), slot(instruction.c()));
        let key = || match instruction.op() {
            op::GETTABLE | op::SETTABLE => self.at(c),
            op::GETTABLEN | op::SETTABLEN => Val::of_number(c.into()),
            _ => unsafe { *(*frame.prototype).constants.add(operand() as usize) },
        };
        Some(match instruction.op() {
            op::GETTABLE | op::GETTABLEKS | op::GETTABLEN => Step::Get { table: self.at(b), key: key() },
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => {
                let is_write_back =
                    Instruction(unsafe { *frame.next_word.add(instruction.words() - 1) }).op() == op::NOP;
                Step::Set { table: self.at(b), key: key(), value: self.at(a), is_write_back }
            }
            op::FASTCALL3 if instruction.a() == RAWSET => {
                let [key, value, ..] = operand().to_le_bytes().map(|register| self.at(slot(register)));
                Step::Set { table: self.at(b), key, value, is_write_back: false }
            }
            op::FASTCALL if instruction.a() == RAWSET => {
                let function = slot(Instruction(unsafe { *frame.next_word.add(instruction.c().into()) }).a());
                let [table, key, value] = [1, 2, 3].map(|at| self.at(function + at));
                Step::Set { table, key, value, is_write_back: false }
            }
            op::LENGTH => Step::Length(b),
            op::CALL => {
                let end = if instruction.b() == 0 { self.top() + 1 } else { a + b - 1 };
                Step::Call { function: a, arguments: a + 1..end }
            }
            _ => return None,
        })
    }

    /// In a `__newindex`: whether the compiler has marked its store as one of a value from an earlier turn.
    pub fn is_write_back(self) -> bool {
        let is_called_by_luau = self.info(1, c"l").is_some_and(|info| info.currentline >= 0);
        let caller = unsafe { (*self.raw.cast::<RawThread>()).frame.cast::<RawFrame>().wrapping_sub(1) };
        is_called_by_luau && Instruction(unsafe { *(*caller).next_word }).op() == op::NOP
    }

    /// Whether a waiting thread is inside a `pcall`, or any other builtin than the one that waits.
    pub fn is_protected(self) -> bool {
        (1..).map_while(|level| self.info(level, c"l")).any(|info| info.currentline < 0)
    }

    /// The name of a function that is not written in Luau.
    pub fn native_name(self, function: Slot) -> Option<&'a [u8]> {
        self.is_native(function).then(|| self.push_copy(function))?;
        let name = self.info(-1, c"n").map(|info| info.name).filter(|name| !name.is_null());
        self.pop(1);
        name.map(|name| unsafe { CStr::from_ptr(name) }.to_bytes())
    }
}
