//! Checks files with Luau's own type checker: `luau-types strict|nonstrict DEFINITIONS FILE...`
//!
//! Luau's `luau-analyze` command cannot load a definitions file, so this calls the library behind it.

use anyhow::{Context, bail, ensure};
use luau_analyzer_sys::NativeAnalyzer;
use std::fs;
use std::path::Path;

const USAGE: &str = "usage: luau-types strict|nonstrict DEFINITIONS FILE...";

/// The library takes a file's mode only from a comment at its top. A file may have one already.
/// Selene reports shadowing, without mistaking `with_module_types` for it.
fn header(mode: &str) -> String {
    format!("--!{mode}\n--!nolint CommentDirective\n--!nolint LocalShadow\n")
}

/// The binding declares the standard library twice, after which `require` imports a module's types but returns `any`.
/// So each module exports the type of its value, and each `local name = require(...)` takes that type.
fn with_module_types(line: &str) -> String {
    if let Some(name) =
        line.strip_prefix("return ").filter(|name| name.chars().all(|c| c.is_alphanumeric() || c == '_'))
    {
        format!("export type Module = typeof({name}); {line}\n")
    } else if let Some((name, _)) = line.strip_prefix("local ").and_then(|rest| rest.split_once(" = require(")) {
        format!("{line}; local {name}: {name}.Module = {name}\n")
    } else {
        format!("{line}\n")
    }
}

fn resolve_require(from: &str, required: &str) -> Option<String> {
    let file = Path::new(from).with_file_name(format!("{required}.luau"));
    Some(file.canonicalize().ok()?.to_str()?.to_owned())
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [mode, definitions, files @ ..] = arguments.as_slice() else { bail!(USAGE) };
    ensure!(["strict", "nonstrict"].contains(&mode.as_str()) && !files.is_empty(), USAGE);
    let header = header(mode);
    let read = |file: &str| {
        Some(header.clone() + &fs::read_to_string(file).ok()?.lines().map(with_module_types).collect::<String>())
    };

    let mut analyzer = NativeAnalyzer::new();
    analyzer.add_definitions(&fs::read_to_string(definitions).with_context(|| format!("cannot read {definitions}"))?);
    let mut problems = 0;
    for file in files {
        ensure!(read(file).is_some(), "cannot read {file}");
        for problem in analyzer.check(file, read, resolve_require) {
            let line = (problem.line as usize + 1).saturating_sub(header.lines().count());
            eprintln!("{file}:{line}:{}: {}", problem.col + 1, problem.message);
            problems += 1;
        }
    }
    ensure!(problems == 0, "type problems: {problems}");
    println!("files that pass the {mode} type check: {}", files.len());
    Ok(())
}
