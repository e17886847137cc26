//! Luau files, and pointing at their lines.

use crate::terminal::escaped;
use anyhow::Context;
use console::style;
use lanternfall_model::source::{folder_of_init, module_file, required_paths, tidy, tokens};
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

/// An `init` file is its folder's script.
pub fn script_name(path: &Path) -> String {
    if let Some(name) = folder_of_init(path).as_deref().and_then(Path::file_name) {
        return name.to_string_lossy().into();
    }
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

    pub fn read_module(folder: &Path, module: &str) -> anyhow::Result<Source> {
        Source::read(&module_file(folder, module).map_err(|error| anyhow::anyhow!("{}", error.message))?)
    }

    /// The folder from which the names of this script's modules start, or else a line and what is wrong there.
    ///
    /// In a bundle, a script's `./name` and `@self/name` are one module. In Luau the first lies beside an `init` file's folder,
    /// and the second inside it. So a script may use only one of the two.
    pub fn folder_of_modules(&self) -> Result<PathBuf, (u32, String)> {
        let paths = required_paths(&tokens(&self.text));
        let inner = paths.iter().find_map(|(line, path)| Some((*line, path.strip_prefix("@self/")?)));
        let has_outer = paths.iter().any(|(_, path)| path.starts_with('.'));
        match (folder_of_init(&self.path), inner) {
            (None, None) => Ok(self.path.with_file_name("")),
            (None, Some((line, name))) => Err((line, format!("@self/ is only for an init file; write ./{name}"))),
            (Some(own), None) => Ok(own.with_file_name("")),
            (Some(own), Some(_)) if !has_outer => Ok(own),
            (Some(_), Some((line, name))) => {
                let folder = script_name(&self.path);
                Err((line, format!("a script cannot use @self/ beside other paths; write ./{folder}/{name}")))
            }
        }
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
