//! Finds the commit that the program is built from. Only this crate knows it, so a new commit rebuilds no other.

use std::{path::Path, process::Command};

/// `git archive` writes the commit here, as `.gitattributes` asks.
const ARCHIVED: &str = "$Format:%H$";
const DIGITS_SHOWN: usize = 8;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rerun-if-env-changed=LANTERNFALL_BUILD_COMMIT");
    let named = std::env::var("LANTERNFALL_BUILD_COMMIT").ok().and_then(|commit| shorten(&commit));
    let commit = named.or_else(|| shorten(ARCHIVED)).or_else(checked_out);
    println!("cargo::rustc-env=LANTERNFALL_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn shorten(commit: &str) -> Option<String> {
    let is_hash = !commit.is_empty() && commit.chars().all(|digit| digit.is_ascii_hexdigit());
    is_hash.then(|| commit.chars().take(DIGITS_SHOWN).collect())
}

fn checked_out() -> Option<String> {
    // A copy of the sources may lie inside some other project's checkout.
    git(&["ls-files", "--error-unmatch", "Cargo.toml"])?;
    let branch = git(&["symbolic-ref", "--quiet", "HEAD"]);
    for name in ["HEAD", "logs/HEAD", "reftable"].into_iter().chain(branch.as_deref()) {
        // Cargo takes a missing file for a changed one, at every build.
        if let Some(path) = git(&["rev-parse", "--git-path", name]).filter(|path| Path::new(path).exists()) {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    shorten(&git(&["rev-parse", "HEAD"])?)
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().into())
}
