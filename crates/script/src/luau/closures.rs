//! The code and the live values of a script's functions, read where they lie in memory, as `layout` reads tables.

use super::layout::RawThread;
use super::{Kind, Stack, Table, Val};
use crate::bytecode::op::{self, Instruction};
use lanternfall_model::Name;
use mlua::ffi;
use std::ffi::c_int;
use std::marker::PhantomData;
use std::slice;

/// `LUA_TUPVAL`, which the bindings lack.
const VARIABLE_TAG: c_int = 15;

/// A `Closure`.
#[repr(C)]
struct RawClosure {
    header: [u8; 3],
    is_native: u8,
    upvalue_count: u8,
    unused: usize,
    globals: usize,
    prototype: *const RawPrototype,
    upvalues: [Val<'static>; 0],
}

/// An `UpVal`.
#[repr(C)]
struct RawVariable {
    header: u64,
    value: *const Val<'static>,
}

/// A `Proto`.
#[repr(C)]
struct RawPrototype {
    header: [u8; 4],
    parameters: u8,
    is_variadic: u8,
    registers: u8,
    constants: *const Val<'static>,
    code: *const Instruction,
    children: *const *const RawPrototype,
    before_lines: [usize; 4],
    /// Each word's line is its offset plus the base of its span.
    line_offsets: *const u8,
    line_bases: *const u32,
    before_source: [usize; 2],
    source: usize,
    before_counts: [usize; 5],
    code_words: u32,
    child_count: u32,
    other_counts: [u32; 2],
    constant_count: u32,
    line_bytes: u32,
    span_log2: u32,
}

/// A `CallInfo`.
#[repr(C)]
struct RawCall {
    registers: *const Val<'static>,
    function: *const Val<'static>,
    unused: [usize; 2],
    next_word: *const Instruction,
    results_and_flags: [u32; 2],
}

/// A function as it was compiled.
#[derive(Clone, Copy)]
pub struct Prototype<'a>(&'a RawPrototype);

/// A function that is written in Luau.
#[derive(Clone, Copy)]
pub struct Closure<'a> {
    raw: *const RawClosure,
    vm: PhantomData<&'a ()>,
}

pub struct Upvalue<'a> {
    pub value: Val<'a>,
    /// Some code assigns to it.
    pub is_variable: bool,
}

/// A call that a waiting thread has not returned from.
pub enum OpenCall<'a> {
    Native(Val<'a>),
    /// It stands just before `resumes_at`.
    Luau {
        closure: Closure<'a>,
        resumes_at: usize,
        registers: &'a [Val<'a>],
    },
}

impl<'a> Val<'a> {
    pub fn closure(self) -> Option<Closure<'a>> {
        let raw = self.pointer::<RawClosure>();
        (self.kind() == Kind::Function && unsafe { (*raw).is_native == 0 }).then_some(Closure { raw, vm: PhantomData })
    }
}

impl<'a> Prototype<'a> {
    pub fn code(self) -> &'a [Instruction] {
        unsafe { slice::from_raw_parts(self.0.code, self.0.code_words as usize) }
    }

    /// Each instruction with its position. Some are followed by a second word, which is skipped.
    pub fn instructions(self) -> impl Iterator<Item = (usize, Instruction)> {
        let at = move |position: usize| self.code().get(position).map(|instruction| (position, *instruction));
        std::iter::successors(at(0), move |(position, instruction)| at(position + instruction.words()))
    }

    pub fn constant(self, number: u32) -> Option<Val<'a>> {
        (number < self.0.constant_count).then(|| unsafe { *self.0.constants.add(number as usize) })
    }

    pub fn constants(self) -> impl Iterator<Item = Val<'a>> {
        (0..).map_while(move |number| self.constant(number))
    }

    /// The functions that are written inside it.
    pub fn children(self) -> impl Iterator<Item = Prototype<'a>> {
        (0..self.0.child_count as usize).map(move |number| Prototype(unsafe { &**self.0.children.add(number) }))
    }

    /// About what it takes, without its children and what its constants point to.
    pub fn bytes(self) -> usize {
        const FIXED_BYTES: usize = 256;
        let RawPrototype { code_words, constant_count, line_bytes, other_counts: [variables, upvalues], .. } = *self.0;
        FIXED_BYTES + (4 * code_words + 16 * constant_count + line_bytes + 24 * variables + 8 * upvalues) as usize
    }

    /// The function of which the instruction at `position` makes a closure.
    pub fn made_at(self, position: usize) -> Option<Prototype<'a>> {
        let (op, number) = (self.code()[position].op(), self.code()[position].d() as u32);
        if op == op::DUPCLOSURE {
            return Some(self.constant(number)?.closure()?.prototype());
        }
        (number < self.0.child_count).then(|| Prototype(unsafe { &**self.0.children.add(number as usize) }))
    }

    /// The instructions that give that closure its upvalues.
    pub fn captures(self, position: usize) -> impl Iterator<Item = &'a Instruction> {
        self.code()[position + 1..].iter().take_while(|instruction| instruction.op() == op::CAPTURE)
    }

    /// The module of an instruction, unless it is in the script itself, and its line.
    pub fn place(self, position: usize) -> (Option<Name>, u32) {
        let RawPrototype { line_offsets, line_bases, span_log2, source, .. } = *self.0;
        assert!(position < self.code().len() && !line_offsets.is_null(), "each instruction has a line");
        let line = unsafe { *line_bases.add(position >> span_log2) + u32::from(*line_offsets.add(position)) };
        (Val::new(ffi::LUA_TSTRING, source as u64).utf8().and_then(|it| it.strip_prefix('@')).map(Name::new), line)
    }

    pub fn parameters(self) -> usize {
        self.0.parameters.into()
    }

    pub fn registers(self) -> usize {
        self.0.registers.into()
    }
}

impl<'a> Closure<'a> {
    pub fn prototype(self) -> Prototype<'a> {
        Prototype(unsafe { &*(*self.raw).prototype })
    }

    pub fn globals(self) -> Table<'a> {
        Val::new(ffi::LUA_TTABLE, unsafe { (*self.raw).globals } as u64).table().expect("it has a table's tag")
    }

    pub fn upvalue(self, number: usize) -> Option<Upvalue<'a>> {
        (number < unsafe { (*self.raw).upvalue_count }.into()).then(|| unsafe {
            let held = *(&raw const (*self.raw).upvalues).cast::<Val>().add(number);
            let is_variable = held.tag() == VARIABLE_TAG;
            Upvalue { value: if is_variable { *(*held.pointer::<RawVariable>()).value } else { held }, is_variable }
        })
    }

    pub fn upvalues(self) -> impl Iterator<Item = Val<'a>> {
        (0..).map_while(move |number| Some(self.upvalue(number)?.value))
    }
}

impl<'a> Stack<'a> {
    /// Of a thread that waits, innermost first. A function's registers end where its own open call begins.
    pub fn open_calls(self) -> impl Iterator<Item = OpenCall<'a>> {
        let thread = unsafe { &*self.raw.cast::<RawThread>() };
        let (innermost, first) = (thread.frame.cast::<RawCall>(), thread.first_frame.cast::<RawCall>());
        (0..unsafe { innermost.offset_from_unsigned(first) }).map(move |level| unsafe {
            let call = &*innermost.sub(level);
            let Some(closure) = (*call.function).closure() else { return OpenCall::Native(*call.function) };
            let end = if level == 0 { thread.top.cast_const() } else { (*innermost.sub(level - 1)).function };
            OpenCall::Luau {
                closure,
                resumes_at: call.next_word.offset_from_unsigned(closure.prototype().0.code),
                registers: slice::from_raw_parts(call.registers, end.offset_from_unsigned(call.registers)),
            }
        })
    }
}
