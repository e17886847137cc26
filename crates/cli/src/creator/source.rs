//! Luau files, and pointing at their lines.

use crate::terminal::escaped;
use anyhow::Context;
use console::style;
use lanternfall_model::source::{module_file, tidy};
use std::fmt::Write;
use std::path::{Path, PathBuf};

const CONTEXT_LINES: usize = 2;
const SHOWN_LETTERS: usize = 160;

#[derive(Clone, PartialEq)]
pub struct Source {
    pub path: PathBuf,
    pub text: String,
}

pub fn is_test_file(path: &Path) -> bool {
    path.to_string_lossy().ends_with(".test.luau")
}

pub fn script_name(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.strip_suffix(".luau").or(name.strip_suffix(".lua")).unwrap_or(&name).to_owned()
}

/// The given files, with each folder replaced by those of its Luau files that are `wanted`.
pub fn files_in(paths: &[PathBuf], wanted: impl Fn(&Path) -> bool) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path.clone());
            continue;
        }
        let mut found = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>()?;
        found.retain(|file| file.extension().is_some_and(|ending| ending == "luau" || ending == "lua") && wanted(file));
        found.sort();
        files.extend(found);
    }
    Ok(files)
}

impl Source {
    pub fn read(path: &Path) -> anyhow::Result<Source> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Source { path: path.to_owned(), text: tidy(&text) })
    }

    pub fn read_module(&self, module: &str) -> anyhow::Result<Source> {
        Source::read(&module_file(&self.path.with_file_name(""), module))
    }

    /// Splits Luau's `chunk:line: text` into the line and the text.
    pub fn place_in<'a>(message: &'a str, chunk: &str) -> Option<(usize, &'a str)> {
        let (line, text) = message.split_once(&format!("{chunk}:"))?.1.split_once(':')?;
        Some((line.parse().ok()?, text.trim_start()))
    }

    /// A line, counted from 1, with those around it. Every line of the result is safe to show, and ends in a newline.
    pub fn excerpt(&self, line: usize) -> String {
        let mut shown = format!("  --> {}:{line}\n", escaped(&self.path.to_string_lossy()));
        for (number, text) in (1usize..).zip(self.text.lines()).filter(|(at, _)| at.abs_diff(line) <= CONTEXT_LINES) {
            let text = escaped(&text.replace('\t', "    ").chars().take(SHOWN_LETTERS).collect::<String>());
            let row = format!("{} {number:4} | {text}", if number == line { '>' } else { ' ' });
            let row = style(row.trim_end()).for_stderr();
            writeln!(shown, "{}", if number == line { row.bold() } else { row.dim() }).expect("strings take any text");
        }
        shown
    }
}
