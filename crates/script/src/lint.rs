//! Finds a script's mistakes without deploying it.

use crate::Script;
use crate::bytecode::{Chunk, scan};
use crate::compile::{self, Unit};
use crate::heap::Heap;
use crate::library::Library;
use crate::luau::{Kind, Ref, Stack};
use crate::meter::Mode;
use crate::plain::Leaf;
use crate::reach::{self, Callees};
use crate::{gaps, library, module, spelling};
use lanternfall_model::{Code, Error, Name, source};
use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    /// None if it is in the script itself.
    pub module: Option<Name>,
    pub line: u32,
    pub message: String,
}

impl Finding {
    pub fn to_error(&self, script: &str) -> Error {
        Code::Invalid.because(format!("{}:{}: {}", self.module.as_deref().unwrap_or(script), self.line, self.message))
    }
}

/// Everything for which `compile` would refuse the source, every use of a global, a library member or a handler that does
/// not exist, and every change that could lose an update across a sleep, in order of line.
///
/// Like `compile`, it should get a large stack or a process of its own.
pub fn lint(name: &str, source: &str) -> Vec<Finding> {
    if let Err(error) = compile::check_size(name, source) {
        return vec![Finding { module: None, line: 1, message: error.message.into() }];
    }
    let units = match compile::to_units(source) {
        Ok(units) => units,
        Err(finding) => return vec![finding],
    };
    let mut heap = Heap::new(None);
    let vetted = compile::vet(&mut heap, compile::Purpose::Deploy, name, source, &units);
    lint_vetted(&heap, source, &units, vetted.as_ref().map_err(Vec::clone))
}

/// The rest of `lint`, for a caller that has compiled and vetted the source already.
pub fn lint_vetted(heap: &Heap, source: &str, units: &[Unit], vetted: Result<&Script, Vec<Finding>>) -> Vec<Finding> {
    let (handlers, mut findings) = match vetted {
        Ok(script) => (Some(Vec::from_iter(script.handlers.iter().map(Name::to_string))), Vec::new()),
        Err(findings) => (None, findings),
    };
    for unit in units {
        findings.extend(unknown_globals(heap.vm.main(), unit));
        findings.extend(handlers.iter().flat_map(|handlers| unknown_handlers(handlers, unit)));
    }
    heap.vm.main().set_top(0);
    findings.extend(gaps::refusals(source));
    findings.sort();
    findings.dedup();
    findings
}

/// Whether a file makes sense only as a module: it returns no table, or names a handler that it lacks.
pub fn needs_a_script(name: &str, source: &str) -> bool {
    let Ok(units) = compile::to_units(source) else { return false };
    match compile::vet(&mut Heap::new(None), compile::Purpose::Deploy, name, source, &units) {
        Ok(script) => {
            let handlers = Vec::from_iter(script.handlers.into_iter().map(String::from));
            units.iter().any(|unit| !unknown_handlers(&handlers, unit).is_empty())
        }
        Err(findings) => findings.iter().any(|finding| finding.message == module::NO_TABLE),
    }
}

/// The writes and calls at which a handler goes one at a time, each with the reason and a remedy, and the reads whose
/// meaning has changed since version 0.2.0. In order of line.
/// `others` are the handlers of the scripts that this one may call.
pub fn notes(source: &str, others: &Callees) -> Vec<Finding> {
    let serial_waits = |heap: &Heap, handlers: &Ref, names: &[Name]| reach::serial_waits(heap, handlers, names, others);
    let Some(mut findings) = with_handlers(source, serial_waits) else { return Vec::new() };
    findings.extend(gaps::misled_looks(source));
    findings.sort();
    findings.dedup();
    findings
}

/// A script's handlers, for the `notes` of others.
pub fn callees(source: &str) -> Vec<(Name, Option<Leaf>)> {
    with_handlers(source, reach::callees).unwrap_or_default()
}

fn with_handlers<T>(source: &str, search: impl FnOnce(&Heap, &Ref, &[Name]) -> T) -> Option<T> {
    let mut heap = Heap::new(None);
    let script = compile::compile_in(&mut heap, compile::Purpose::Restore, "script", source).ok()?;
    let loaded = module::load(&mut heap, &script, Library::Current, Mode::Reload).ok()?;
    Some(search(&heap, &loaded.handlers, &script.handlers))
}

fn unknown_globals(stack: Stack, unit: &Unit) -> Vec<Finding> {
    let uses = Chunk::read(&unit.bytecode).map(|chunk| scan::global_uses(&chunk)).unwrap_or_default();
    let requires = source::requires(unit.module, &source::tokens(unit.text));
    let is_own = |name| uses.iter().any(|global| global.is_set && global.path[0] == name);
    let problem = |global: &scan::GlobalUse| match global.path[0] {
        "require" if requires.iter().any(|(line, _)| *line == global.line) => None,
        "require" => {
            Some("write require(\"./name\"), with the module's name in quotes, so that deploy can find it".into())
        }
        _ => look_up(stack, &global.path),
    };
    let foreign = uses.iter().filter(|global| !is_own(global.path[0]));
    foreign.filter_map(|global| Some(unit.finding(global.line, problem(global)?))).collect()
}

fn unknown_handlers(handlers: &[String], unit: &Unit) -> Vec<Finding> {
    let named = spelling::named_handlers(&source::tokens(unit.text));
    let unknown = named.into_iter().filter(|named| handlers.iter().all(|handler| handler != named.name));
    let findings = unknown.filter_map(|named| {
        let hint = nearest(named.name, handlers).map(|handler| format!("; did you mean {handler}?"));
        let hint = hint.or((!named.may_be_absent).then(String::new))?;
        Some(unit.finding(named.line, format!("the script has no handler `{}`{hint}", named.name)))
    });
    findings.collect()
}

fn nearest<'a>(name: &str, known: &'a [String]) -> Option<&'a String> {
    let distances = known.iter().map(|it| (strsim::osa_distance(&name.to_lowercase(), &it.to_lowercase()), it));
    distances.min().filter(|(distance, _)| *distance <= 1 + name.len() / 4).map(|(_, known)| known)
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
        _ => nearest(name, known).map(|known| format!("; did you mean {prefix}{known}?")).unwrap_or_default(),
    };
    if prefix.is_empty() {
        format!("unknown global `{name}`{hint}")
    } else {
        format!("{prefix}{name} does not exist{hint}")
    }
}
