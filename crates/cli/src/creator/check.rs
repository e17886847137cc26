//! `lanternfall check`: what `deploy` would refuse, and where rivals wait, with no cluster.

use super::program::{Problem, Program};
use super::source::{files_in, is_test_file};
use crate::terminal::{escaped, say, say_json, warn};
use anyhow::ensure;
use console::style;
use serde_json::json;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  lanternfall check door.luau\n  lanternfall check scripts/ --json")]
pub struct Args {
    /// Luau files, or folders of them; *.test.luau and *.d.luau files are passed over
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    // Gives output that a program can parse. Off because text is easier to read. Turn it on in scripts and tools. Not
    // measured, and no journal entry.
    /// Print one line of JSON for each file
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut files = files_in(&args.files, |_| true)?;
    files.retain(|file| !is_test_file(file) && !file.to_string_lossy().ends_with(".d.luau"));
    ensure!(!files.is_empty(), "there are no scripts here");
    let mut problems = 0;
    let (scripts, _) = Program::among(&files, None)?;
    let callees = Vec::from_iter(scripts.iter().map(Program::callees));
    for (number, program) in scripts.iter().enumerate() {
        let (file, found) = (program.path().to_string_lossy(), program.problems());
        let notes = program.notes(&[callees[..number].concat(), callees[number + 1..].concat()].concat());
        problems += found.len();
        if args.json {
            let shown = |it: &Problem| json!({ "file": it.file.path.to_string_lossy(), "line": it.line, "message": it.message });
            let [found, notes] = [found, notes].map(|list| list.iter().map(shown).collect::<Vec<_>>());
            // There are no warnings now, but programs that were written for a release read the list.
            say_json(&json!({ "file": file, "problems": found, "warnings": [], "notes": notes }));
            continue;
        }
        if found.is_empty() {
            say(format_args!("{} {}", style("ok").green(), escaped(&file)));
        }
        let labels = [style("problem:").red(), style("note:").cyan()];
        for (label, list) in labels.into_iter().zip([found, notes]) {
            let label = label.for_stderr().bold();
            list.iter()
                .for_each(|it| warn(format_args!("{label} {}\n{}", escaped(&it.message), it.file.excerpt(it.line))));
        }
    }
    ensure!(problems == 0, "found {problems} {}", if problems == 1 { "problem" } else { "problems" });
    Ok(())
}
