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

/// The leading fields of a `CallInfo`.
#[repr(C)]
struct RawFrame {
    room: [usize; 3],
    prototype: *const RawPrototype,
    /// In the hook, this is one word past the start of the instruction.
    next_word: *const u32,
}

#[repr(C)]
struct RawPrototype {
    header: [u8; 8],
    constants: *const Val<'static>,
}

pub enum Step<'a> {
    Get { table: Val<'a>, key: Val<'a> },
    Set { table: Val<'a>, key: Val<'a>, value: Val<'a> },
    Length(Slot),
    Call { function: Slot, arguments: Range<Slot> },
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
                Step::Set { table: self.at(b), key: key(), value: self.at(a) }
            }
            op::FASTCALL3 if instruction.a() == RAWSET => {
                let [key, value, ..] = operand().to_le_bytes().map(|register| self.at(slot(register)));
                Step::Set { table: self.at(b), key, value }
            }
            op::FASTCALL if instruction.a() == RAWSET => {
                let function = slot(Instruction(unsafe { *frame.next_word.add(instruction.c().into()) }).a());
                Step::Set { table: self.at(function + 1), key: self.at(function + 2), value: self.at(function + 3) }
            }
            op::LENGTH => Step::Length(b),
            op::CALL => {
                let end = if instruction.b() == 0 { self.top() + 1 } else { a + b - 1 };
                Step::Call { function: a, arguments: a + 1..end }
            }
            _ => return None,
        })
    }

    /// The name of a function that is not written in Luau.
    pub fn native_name(self, function: Slot) -> Option<&'a [u8]> {
        self.is_native(function).then(|| self.push_copy(function))?;
        let name = self.info(-1, c"n").map(|info| info.name).filter(|name| !name.is_null());
        self.pop(1);
        name.map(|name| unsafe { CStr::from_ptr(name) }.to_bytes())
    }
}
