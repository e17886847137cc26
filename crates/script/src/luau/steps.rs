//! Shows what a thread is about to do to a table, by Luau's hook for debuggers.
//!
//! Tables have no hook of their own that builtins respect. This one makes a thread several times slower, so it is on
//! only for a handler that `trace` follows.

use super::layout::RawThread;
use super::{Kind, Slot, Stack, Val};
use crate::bytecode::op::{self, Instruction};
use mlua::ffi;
use smallvec::SmallVec;
use std::ffi::CStr;
use std::ops::Range;

/// The numbers of the fast calls that `trace` knows by name. A fast call skips its `CALL`.
const FAST_CALLS: [(u8, &str); 9] = [
    (1, "assert"),
    (40, "type"),
    (44, "typeof"),
    (49, "rawset"),
    (51, "rawequal"),
    (op::FAST_INSERT, "insert"),
    (57, "select"),
    (58, "rawlen"),
    (63, "tostring"),
];

/// A `CallInfo`.
#[repr(C)]
pub(super) struct RawFrame {
    room: [usize; 3],
    /// Null for a native function.
    pub prototype: *const RawPrototype,
    /// In the hook, this is one word past the start of the instruction.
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

pub enum Step<'a> {
    Get { table: Val<'a>, key: Val<'a> },
    Set { table: Val<'a>, key: Val<'a>, value: Val<'a> },
    Length(Val<'a>),
    Call { callee: Callee<'a>, arguments: SmallVec<[Val<'a>; 4]> },
}

#[derive(Clone, Copy)]
pub enum Callee<'a> {
    Value(Val<'a>),
    Builtin(&'static str),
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
        let values = |slots: Range<Slot>| slots.map(|slot| self.at(slot)).collect();
        let arguments_of = |call: Instruction| {
            let first = slot(call.a()) + 1;
            values(first..if call.b() == 0 { self.top() + 1 } else { first + Slot::from(call.b()) - 1 })
        };
        let skipped_call = || Instruction(unsafe { *frame.next_word.add(instruction.c().into()) });
        let fast_call = |arguments| {
            let known = FAST_CALLS.iter().find(|(number, _)| *number == instruction.a());
            Step::Call { callee: Callee::Builtin(known.map_or("", |(_, name)| name)), arguments }
        };
        Some(match instruction.op() {
            op::GETTABLE | op::GETTABLEKS | op::GETTABLEN => Step::Get { table: self.at(b), key: key() },
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => {
                Step::Set { table: self.at(b), key: key(), value: self.at(a) }
            }
            op::LENGTH => Step::Length(self.at(b)),
            op::CALL => Step::Call { callee: Callee::Value(self.at(a)), arguments: arguments_of(instruction) },
            op::FASTCALL => fast_call(arguments_of(skipped_call())),
            op::FASTCALL1 | op::FASTCALL2K => fast_call(values(b..b + 1)),
            op::FASTCALL2 | op::FASTCALL3 => {
                let [second, third, ..] = operand().to_le_bytes().map(slot);
                let count = if instruction.op() == op::FASTCALL2 { 2 } else { 3 };
                fast_call([b, second, third][..count].iter().map(|slot| self.at(*slot)).collect())
            }
            op::FASTPCALL => {
                let callee = Callee::Builtin(if instruction.a() == 0 { "pcall" } else { "xpcall" });
                Step::Call { callee, arguments: arguments_of(skipped_call()) }
            }
            _ => return None,
        })
    }

    /// Whether a waiting thread is inside a `pcall`, or any other builtin than the one that waits.
    pub fn is_protected(self) -> bool {
        (1..).map_while(|level| self.info(level, c"l")).any(|info| info.currentline < 0)
    }

    /// None for a function that is written in Luau, whose own steps will be shown. It is empty if there is no name.
    pub fn builtin_name(self, callee: Callee<'a>) -> Option<&'a str> {
        let function = match callee {
            Callee::Builtin(name) => return Some(name),
            Callee::Value(function) if function.kind() != Kind::Function => return Some(""),
            Callee::Value(function) => function,
        };
        self.push(function);
        let name = self.is_native(-1).then(|| self.info(-1, c"n").map(|info| info.name).filter(|name| !name.is_null()));
        self.pop(1);
        name.map(|name| name.and_then(|name| unsafe { CStr::from_ptr(name) }.to_str().ok()).unwrap_or_default())
    }
}
