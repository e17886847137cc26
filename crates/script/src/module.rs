//! Loads a script into a VM: runs its top-level code, then freezes all that its handlers can reach.
//!
//! Every object of a script shares one loaded copy, and a new owner loads its own. So nothing in it may change.

use crate::budget::{LOAD_BYTES, LOAD_COST};
use crate::context::Context;
use crate::heap::Heap;
use crate::luau::{Kind, Ref, Resumed, Stack, Vm, Wake};
use crate::meter::{Mode, Usage};
use crate::run::Run;
use crate::{Script, failure, library};
use lanternfall_model::{Code, Error, Set};
use std::ffi::CString;

/// A node repeats a load that has passed at deploy, and its count can differ a little.
const NODE_ALLOWANCE: u64 = 4;

pub struct Loaded {
    pub handlers: Ref,
    pub usage: Usage,
    /// The bytecode numbers of the functions that outlive the top-level code.
    pub lasting_functions: Vec<usize>,
}

/// A message starts with `name:line:`.
pub fn load(heap: &mut Heap, script: &Script, mode: Mode) -> Result<Loaded, Error> {
    let thread = heap.take_thread();
    let loaded = load_on(&heap.vm, heap.vm.stack(&thread), script, mode);
    heap.return_thread(thread, false);
    loaded
}

fn load_on(vm: &Vm, stack: Stack, script: &Script, mode: Mode) -> Result<Loaded, Error> {
    let at = |line: Option<u32>, error: Error| {
        error.code.because(format!("{}:{}: {}", script.name, line.unwrap_or(1), error.message))
    };
    let meter = vm.meter();
    meter.begin_slice(Usage { longest_string: script.longest_string as usize, ..Usage::default() }, 0, mode);
    stack.push_globals();
    if script.has_globals {
        stack.push_table(0, 0);
        stack.push_table(0, 1);
        stack.push_copy(1);
        stack.set_field("__index");
        stack.set_metatable(2);
        stack.trust_globals(2);
        stack.replace(1);
    }
    if !stack.load(&CString::new(format!("={}", script.name)).unwrap_or_default(), &script.bytecode, 1) {
        return Err(Code::ScriptError.because(failure::clipped(stack.text(-1).unwrap_or_default())));
    }
    let (mut run, allowance) = (Run::default(), if mode == Mode::Live { 1 } else { NODE_ALLOWANCE });
    loop {
        let resumed = vm.resume(stack, Wake::With(0), &mut Context { run: &mut run, host: None });
        let usage = meter.usage();
        if usage.cost > LOAD_COST * allowance || usage.bytes > LOAD_BYTES * allowance as usize {
            let (ms, mib) = (LOAD_COST / 1_000_000, LOAD_BYTES >> 20);
            let problem = format!("a script's top-level code may use {ms} ms of CPU and {mib} MiB of memory");
            return Err(at(resumed.line(stack), Code::Limit.because(problem)));
        }
        match (meter.stopped(), resumed) {
            (Some(stop), _) => return Err(at(resumed.line(stack), stop.into())),
            (_, Resumed::Interrupted { .. }) => meter.begin_slice(usage, 0, mode),
            (_, Resumed::Returned) => break,
            _ => {
                let line = stack.line();
                let error = failure::uncaught(stack, &run, &script.name, line);
                return Err(if failure::has_place(&error.message) { error } else { at(line, error) });
            }
        }
    }
    stack.set_top(2);
    if stack.kind(2) != Kind::Table {
        let last_line = script.source.trim_ascii_end().split(|byte| *byte == b'\n').count() as u32;
        return Err(at(Some(last_line), Code::Invalid.because("a script must return its table of handlers")));
    }
    let usage = meter.usage();
    let lasting_functions = freeze_reachable(stack).map_err(|error| at(None, error))?;
    Ok(Loaded { handlers: stack.keep(2), usage, lasting_functions })
}

/// Walks from the globals in slot 1 and the handlers in slot 2, through keys, values, metatables and upvalues.
fn freeze_reachable(stack: Stack) -> Result<Vec<usize>, Error> {
    const QUEUE: i32 = 3;
    const CURRENT: i32 = 4;
    stack.reserve(8);
    stack.push_table(16, 0);
    stack.push_globals();
    let mut seen: Set<usize> = [stack.identity(CURRENT)].into_iter().collect();
    let (mut queued, mut functions) = (0, Vec::new());
    let mut enqueue_top = |queued: &mut usize| {
        if matches!(stack.kind(-1), Kind::Table | Kind::Function) && seen.insert(stack.identity(-1)) {
            *queued += 1;
            stack.set_element(QUEUE, *queued);
        } else {
            stack.pop(1);
        }
    };
    for root in [1, 2] {
        stack.push_copy(root);
        enqueue_top(&mut queued);
    }
    while queued > 0 {
        stack.set_top(QUEUE);
        stack.get_element(QUEUE, queued);
        queued -= 1;
        if stack.kind(CURRENT) == Kind::Table {
            stack.freeze(CURRENT);
            if stack.push_metatable(CURRENT) {
                library::refuse_weak(stack)?;
                enqueue_top(&mut queued);
            }
            let mut cursor = 0;
            while stack.next_entry(CURRENT, &mut cursor) {
                enqueue_top(&mut queued);
                enqueue_top(&mut queued);
            }
        } else if let Some(number) = stack.function_number() {
            functions.push(number);
            for _ in (1..).take_while(|number| stack.push_upvalue_of(CURRENT, *number)) {
                enqueue_top(&mut queued);
            }
        } else if stack.push_upvalue_of(CURRENT, 1) && stack.kind(-1) != Kind::Function {
            return Err(Code::Invalid.because(
                "a module variable holds an iterator, which changes as it is used; module variables are constants, \
                 so make it inside a handler, or keep its position in self.state",
            ));
        }
    }
    Ok(functions)
}
