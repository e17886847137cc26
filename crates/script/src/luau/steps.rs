//! Shows the write that a thread is about to make, by Luau's hook for debuggers.
//!
//! Tables have no hook of their own that builtins respect. This one makes a thread several times slower, so it is on
//! only while a release's handler is replayed.

use super::frames::RawFrame;
use super::layout::RawThread;
use super::{Kind, Slot, Stack, Val};
use crate::bytecode::op::{self, Instruction};
use std::ffi::CStr;

/// Luau's number for `rawset`. A fast call skips its `CALL`.
const FAST_RAWSET: u8 = 49;

pub struct Write<'a> {
    pub table: Val<'a>,
    /// None if it may change any entry.
    pub key: Option<Val<'a>>,
}

impl<'a> Stack<'a> {
    /// Only for the hook, while a Luau function is running.
    pub(super) unsafe fn next_write(self) -> Option<Write<'a>> {
        let frame = unsafe { &*(*self.raw.cast::<RawThread>()).frame.cast::<RawFrame>() };
        let instruction = Instruction(unsafe { *frame.next_word.sub(1) });
        let operand = || unsafe { *frame.next_word };
        let skipped_call = || Instruction(unsafe { *frame.next_word.add(instruction.c().into()) });
        let register = |number: u8| self.at(Slot::from(number) + 1);
        let key = match (instruction.op(), instruction.a()) {
            (op::SETTABLE, _) => register(instruction.c()),
            (op::SETTABLEN, _) => Val::of_number(f64::from(instruction.c()) + 1.0),
            (op::SETTABLEKS, _) => unsafe { *(*frame.prototype).constants.add(operand() as usize) },
            (op::FASTCALL3, FAST_RAWSET) => register(operand() as u8),
            (op::FASTCALL, FAST_RAWSET) => return self.write_of_call(Some(c"rawset"), skipped_call()),
            (op::FASTPCALL, 0) => return self.write_of_call(Some(c"pcall"), skipped_call()),
            (op::FASTPCALL, _) => return self.write_of_call(Some(c"xpcall"), skipped_call()),
            (op::CALL, _) => return self.write_of_call(None, instruction),
            _ => return None,
        };
        Some(Write { table: register(instruction.b()), key: Some(key) })
    }

    fn write_of_call(self, fast_name: Option<&'a CStr>, call: Instruction) -> Option<Write<'a>> {
        let mut first = Slot::from(call.a()) + 2;
        let end = if call.b() == 0 { self.top() + 1 } else { first + Slot::from(call.b()) - 1 };
        let mut name = fast_name.or_else(|| self.builtin_name(self.at(first - 1)))?;
        loop {
            let argument = |number: Slot| (first + number < end).then(|| self.at(first + number));
            let taken = match name.to_bytes() {
                b"rawset" | b"remove" => return Some(Write { table: argument(0)?, key: Some(argument(1)?) }),
                b"clear" => return Some(Write { table: argument(0)?, key: None }),
                b"move" => {
                    return Some(Write { table: argument(4).filter(|to| !to.is_nil()).or(argument(0))?, key: None });
                }
                b"pcall" => 1,
                b"xpcall" => 2,
                _ => return None,
            };
            name = self.builtin_name(argument(0)?)?;
            first += taken;
        }
    }

    fn builtin_name(self, function: Val<'a>) -> Option<&'a CStr> {
        self.push(function);
        let is_builtin = function.kind() == Kind::Function && self.is_native(-1);
        let info = if is_builtin { self.info(-1, c"n") } else { None };
        self.pop(1);
        info.filter(|info| !info.name.is_null()).map(|info| unsafe { CStr::from_ptr(info.name) })
    }
}
