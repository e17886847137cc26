//! Finds a script's mistakes without deploying it.

use crate::bytecode::{Chunk, scan};
use crate::heap::Heap;
use crate::luau::{Kind, Stack};
use crate::{compile, library};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    pub line: u32,
    pub message: String,
}

/// Everything for which `compile` would refuse the source, and every use of a global or a library member that does
/// not exist, in order of line. Like `compile`, it should get a large stack or a process of its own.
pub fn lint(name: &str, source: &str) -> Vec<Finding> {
    if let Err(error) = compile::check_size(name, source) {
        return vec![Finding { line: 1, message: error.message.into() }];
    }
    let bytecode = match compile::to_bytecode(source) {
        Ok(bytecode) => bytecode,
        Err(finding) => return vec![finding],
    };
    let mut heap = Heap::new(None);
    let mut findings = compile::vet(&mut heap, name, source, &bytecode).err().unwrap_or_default();
    let uses = Chunk::read(&bytecode).map(|chunk| scan::global_uses(&chunk)).unwrap_or_default();
    let is_own = |name| uses.iter().any(|global| global.is_set && global.path[0] == name);
    for global in uses.iter().filter(|global| !is_own(global.path[0])) {
        findings.extend(look_up(heap.vm.main(), &global.path).map(|message| Finding { line: global.line, message }));
    }
    findings.sort();
    findings.dedup();
    findings
}

/// Says what is wrong with a global or a member of a library, if anything.
fn look_up(stack: Stack, path: &[&str]) -> Option<String> {
    stack.set_top(0);
    stack.push_globals();
    let mut prefix = String::new();
    for name in path {
        if stack.kind(-1) != Kind::Table {
            break;
        }
        stack.get_field(name);
        if stack.kind(-1) == Kind::Nil {
            stack.pop(1);
            return Some(unknown(&prefix, name, &library::names_in(stack)));
        }
        prefix = format!("{prefix}{name}.");
    }
    None
}

/// The message for a name that is not among `known`.
pub fn unknown(prefix: &str, name: &str, known: &[String]) -> String {
    let hint = match (prefix, name) {
        ("", "os" | "tick" | "time") => "; use world.now()".to_owned(),
        ("", "wait" | "task" | "coroutine" | "spawn" | "delay") => {
            "; use world.sleep, world.after or world.all".to_owned()
        }
        ("", "_G" | "shared") => "; keep what changes in self.state".to_owned(),
        ("", "self" | "event") => "; a handler is written function script.name(self, event)".to_owned(),
        _ => {
            let distances = known.iter().map(|known| (strsim::osa_distance(&name.to_lowercase(), known), known));
            let nearest = distances.min().filter(|(distance, _)| *distance <= 1 + name.len() / 4);
            nearest.map(|(_, known)| format!("; did you mean {prefix}{known}?")).unwrap_or_default()
        }
    };
    if prefix.is_empty() {
        format!("unknown global `{name}`{hint}")
    } else {
        format!("{prefix}{name} does not exist{hint}")
    }
}
