//! Shows the read or write that a thread is about to make, by Luau's hook for debuggers.
//!
//! Tables have no hook of their own that builtins respect. This one makes a thread several times slower, so it is on
//! only for a handler of 7cc21189 or earlier, or while a handler has outdated tables.

use super::frames::RawFrame;
use super::layout::RawThread;
use super::{Kind, Slot, Stack, Val};
use crate::bytecode::op::{self, Instruction};
use std::ffi::CStr;
use std::ops::Range;

/// Luau's number for `rawset`. A fast call skips its `CALL`.
const FAST_RAWSET: u8 = 49;

pub struct Write<'a> {
    pub table: Val<'a>,
    /// None if it may change any entry.
    pub key: Option<Val<'a>>,
}

/// How much of a table an instruction looks at.
#[derive(Clone, Copy)]
pub enum Read<'a> {
    Entry(Val<'a>),
    Length,
    Whole,
}

impl<'a> Stack<'a> {
    /// Only for the hook, while a Luau function is running.
    unsafe fn next_instruction(self) -> (&'a RawFrame, Instruction) {
        let frame = unsafe { &*(*self.raw.cast::<RawThread>()).frame.cast::<RawFrame>() };
        (frame, Instruction(unsafe { *frame.next_word.sub(1) }))
    }

    /// The same. Returns the registers that are read, which need not hold tables.
    pub(super) unsafe fn next_reads(self) -> Option<(Range<Slot>, Read<'a>)> {
        let (frame, instruction) = unsafe { self.next_instruction() };
        let skipped_call = || Instruction(unsafe { *frame.next_word.add(instruction.c().into()) });
        let read = match (instruction.op(), instruction.a()) {
            (op::GETTABLE, _) => Read::Entry(self.at(Slot::from(instruction.c()) + 1)),
            (op::GETTABLEN, _) => Read::Entry(Val::of_number(f64::from(instruction.c()) + 1.0)),
            (op::GETTABLEKS, _) => Read::Entry(unsafe { *(*frame.prototype).constants.add(*frame.next_word as usize) }),
            (op::LENGTH, _) => Read::Length,
            (op::FASTPCALL, 0) => return self.reads_of_call(Some(c"pcall"), skipped_call()),
            (op::FASTPCALL, _) => return self.reads_of_call(Some(c"xpcall"), skipped_call()),
            (op::CALL, _) => return self.reads_of_call(None, instruction),
            _ => return None,
        };
        let table = Slot::from(instruction.b()) + 1;
        Some((table..table + 1, read))
    }

    fn reads_of_call(self, fast_name: Option<&'a CStr>, call: Instruction) -> Option<(Range<Slot>, Read<'a>)> {
        match self.builtin_call(fast_name, call)? {
            (b"assert" | b"isfrozen" | b"pack" | b"rawequal" | b"select" | b"type" | b"typeof" | b"insert", _) => None,
            (_, arguments) => Some((arguments, Read::Whole)),
        }
    }

    /// Only for the hook, while a Luau function is running.
    pub(super) unsafe fn next_write(self) -> Option<Write<'a>> {
        let (frame, instruction) = unsafe { self.next_instruction() };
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
        let (name, arguments) = self.builtin_call(fast_name, call)?;
        let argument = |number| arguments.clone().nth(number).map(|slot| self.at(slot));
        match name {
            b"rawset" | b"remove" => Some(Write { table: argument(0)?, key: Some(argument(1)?) }),
            b"clear" => Some(Write { table: argument(0)?, key: None }),
            b"move" => Some(Write { table: argument(4).filter(|to| !to.is_nil()).or(argument(0))?, key: None }),
            _ => None,
        }
    }

    /// The name of the builtin that a call runs, also through `pcall`, and the slots of its arguments.
    fn builtin_call(self, fast_name: Option<&'a CStr>, call: Instruction) -> Option<(&'a [u8], Range<Slot>)> {
        let mut first = Slot::from(call.a()) + 2;
        let end = if call.b() == 0 { self.top() + 1 } else { first + Slot::from(call.b()) - 1 };
        let mut name = fast_name.or_else(|| self.builtin_name(self.at(first - 1)))?;
        loop {
            let taken = match name.to_bytes() {
                b"pcall" => 1,
                b"xpcall" => 2,
                name => return Some((name, first..end)),
            };
            name = self.builtin_name((first < end).then(|| self.at(first))?)?;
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
