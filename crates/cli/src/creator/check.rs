//! `lanternfall check`: what a deploy would refuse, and likely mistakes, with no cluster.

use super::source::{Source, files_in, is_test_file, script_name};
use crate::terminal::{escaped, say, say_json};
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
    /// Print one line of JSON for each file
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut files = files_in(&args.files, |_| true)?;
    files.retain(|file| !is_test_file(file) && !file.to_string_lossy().ends_with(".d.luau"));
    ensure!(!files.is_empty(), "there are no scripts here");
    let mut problems = 0;
    for file in &files {
        let source = Source::read(file)?;
        let findings = lanternfall_script::lint(&script_name(file), &source.text);
        problems += findings.len();
        if args.json {
            let findings: Vec<_> =
                findings.iter().map(|one| json!({ "line": one.line, "message": one.message })).collect();
            say_json(&json!({ "file": file.to_string_lossy(), "problems": findings }));
            continue;
        }
        if findings.is_empty() {
            say(format_args!("{} {}", style("ok").green(), escaped(&file.to_string_lossy())));
        }
        for finding in findings {
            let label = style("problem:").for_stderr().red().bold();
            eprintln!("{label} {}\n{}", escaped(&finding.message), source.excerpt(finding.line as usize));
        }
    }
    ensure!(problems == 0, "found {problems} {}", if problems == 1 { "problem" } else { "problems" });
    Ok(())
}
