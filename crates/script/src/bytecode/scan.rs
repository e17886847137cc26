//! Finds where a script uses globals, and where its functions change what they did not make.

use super::op::{self, Instruction};
use super::{Chunk, Constant, Function};
use std::collections::BTreeSet;

/// A function's change to a variable from outside it, or to the table in one.
#[derive(Clone)]
pub struct Change<'a> {
    /// None for a global.
    upvalue: Option<u8>,
    pub name: &'a str,
    pub line: u32,
}

pub struct GlobalUse<'a> {
    /// Such as `["world", "read"]`.
    pub path: Vec<&'a str>,
    pub is_set: bool,
    pub line: u32,
}

/// What a register is known to hold.
#[derive(Clone, Copy, PartialEq)]
enum Holds {
    Unknown,
    /// An upvalue, or something reached from it by indexing.
    Upvalue(u8),
    /// A builtin that changes its first argument.
    Mutator,
}

pub fn global_path<'a>(chunk: &Chunk<'a>, function: &Function, position: usize) -> Option<Vec<&'a str>> {
    let operand = || function.code[position + 1].0;
    match function.code[position].op() {
        op::GETGLOBAL | op::SETGLOBAL => Some(vec![chunk.text_constant(function, operand())]),
        op::GETIMPORT => Some(op::import_path(operand()).map(|index| chunk.text_constant(function, index)).collect()),
        _ => None,
    }
}

pub fn global_uses<'a>(chunk: &Chunk<'a>) -> Vec<GlobalUse<'a>> {
    let mut uses = Vec::new();
    for function in &chunk.functions {
        for (position, instruction) in function.instructions() {
            let (is_set, line) = (instruction.op() == op::SETGLOBAL, function.lines[position]);
            uses.extend(global_path(chunk, function, position).map(|path| GlobalUse { path, is_set, line }));
        }
    }
    uses
}

/// The changes that each function can make, with those of the functions that it makes.
///
/// Every assignment to an outer variable is found. A change to a table is found only where it is plain to see, and
/// freezing stops the rest when they run.
pub fn changes<'a>(chunk: &Chunk<'a>) -> Vec<Vec<Change<'a>>> {
    let mut all: Vec<Vec<Change>> = Vec::new();
    for function in &chunk.functions {
        let mut changes = own_changes(chunk, function);
        for (position, instruction) in function.instructions() {
            let Some(child) = made_by(function, instruction) else { continue };
            changes.extend(all[child].iter().filter_map(|change| match change.upvalue {
                None => Some(change.clone()),
                Some(upvalue) => {
                    passed_on(function, position, upvalue).map(|own| Change { upvalue: Some(own), ..change.clone() })
                }
            }));
        }
        all.push(changes);
    }
    all
}

/// Whether each function, or one that it makes, assigns to a variable from outside it. Freezing cannot stop that.
pub fn assignments(chunk: &Chunk) -> Vec<bool> {
    let mut all: Vec<BTreeSet<u8>> = Vec::new();
    for function in &chunk.functions {
        let mut upvalues = BTreeSet::new();
        for (position, instruction) in function.instructions() {
            upvalues.extend((instruction.op() == op::SETUPVAL).then(|| instruction.b()));
            let inner = made_by(function, instruction).into_iter().flat_map(|child| &all[child]);
            upvalues.extend(inner.filter_map(|upvalue| passed_on(function, position, *upvalue)));
        }
        all.push(upvalues);
    }
    all.iter().map(|upvalues| !upvalues.is_empty()).collect()
}

/// The function of which the instruction makes a closure.
fn made_by(function: &Function, instruction: Instruction) -> Option<usize> {
    let operand = instruction.d() as usize;
    match (instruction.op(), function.constants.get(operand)) {
        (op::NEWCLOSURE, _) => Some(function.children[operand]),
        (op::DUPCLOSURE, Some(Constant::Closure(child))) => Some(*child),
        _ => None,
    }
}

/// Which of the function's own upvalues the closure that is made at `position` gets as this one, if any.
fn passed_on(function: &Function, position: usize, upvalue: u8) -> Option<u8> {
    let capture = function.code[position + 1 + usize::from(upvalue)];
    (capture.a() == op::CAPTURE_UPVALUE).then(|| capture.b())
}

fn own_changes<'a>(chunk: &Chunk<'a>, function: &Function) -> Vec<Change<'a>> {
    let mut is_target = vec![false; function.code.len() + 1];
    function.instructions().filter_map(|(at, jump)| jump.target(at)).for_each(|target| is_target[target] = true);
    let (mut registers, mut changes) = ([Holds::Unknown; 257], Vec::new());
    for (position, instruction) in function.instructions() {
        if is_target[position] {
            registers.fill(Holds::Unknown);
        }
        let (a, b, line) = (usize::from(instruction.a()), usize::from(instruction.b()), function.lines[position]);
        let path = global_path(chunk, function, position).unwrap_or_default();
        let changed = match instruction.op() {
            op::SETUPVAL => Holds::Upvalue(instruction.b()),
            op::SETTABLE | op::SETTABLEKS | op::SETTABLEN => registers[b],
            op::CALL if registers[a] == Holds::Mutator && instruction.b() != 1 => registers[a + 1],
            op::SETGLOBAL => {
                changes.push(Change { upvalue: None, name: path[0], line });
                Holds::Unknown
            }
            _ => Holds::Unknown,
        };
        if let Holds::Upvalue(upvalue) = changed {
            let name = chunk.string(function.upvalue_names.get(usize::from(upvalue)).copied().unwrap_or(0));
            changes.push(Change { upvalue: Some(upvalue), name, line });
        }
        track(&mut registers, instruction, &path);
    }
    changes
}

fn track(registers: &mut [Holds], instruction: Instruction, global: &[&str]) {
    let (a, b) = (usize::from(instruction.a()), usize::from(instruction.b()));
    match (instruction.op(), global) {
        (op::GETUPVAL, _) => registers[a] = Holds::Upvalue(instruction.b()),
        (op::MOVE | op::GETTABLE | op::GETTABLEKS | op::GETTABLEN, _) => registers[a] = registers[b],
        (op::GETIMPORT, ["rawset"] | ["table", "insert" | "remove" | "clear" | "sort"]) => {
            registers[a] = Holds::Mutator
        }
        (op::CALL | op::NAMECALL | op::GETVARARGS, _) => registers[a..].fill(Holds::Unknown),
        (op::SETTABLE | op::SETTABLEKS | op::SETTABLEN | op::CAPTURE, _) => {}
        _ if instruction.fallback_call(0).is_some() => {}
        _ => registers[a] = Holds::Unknown,
    }
}
