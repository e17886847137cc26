//! Notices a change of format that could not be rolled out.
//!
//! A version's *record* lists what two builds must agree on. Some of its facts are read from the sources, so a new type needs no
//! entry here. The rest come from running the code, where types cannot tell. Until a version is released, its record follows the
//! code, through `scripts/record-formats`. Afterwards it is fixed, and the next version is judged against it.

mod behaviour;
mod record;
mod rolling;
mod sources;

use record::Record;
use std::{fs, path::PathBuf};

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// Its successors were named by their commits, and none of them rolls.
const FIRST_VERSION: &str = "0.1.0";

fn path(from_root: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../..", from_root].iter().collect()
}

fn path_of_record(version: &str) -> PathBuf {
    path(&format!("crates/formats/records/{version}.txt"))
}

fn record_of(version: &str) -> Record {
    Record::parse(&fs::read_to_string(path_of_record(version)).unwrap_or_default())
}

/// The versions that have a heading in the changelog, newest first.
fn releases() -> Vec<String> {
    let changelog = fs::read_to_string(path("CHANGELOG.md")).unwrap();
    let headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    headings.filter(|heading| heading.contains('.') && *heading != FIRST_VERSION).map(String::from).collect()
}

#[test]
fn this_versions_record_is_that_of_the_code() {
    let mut current = Record::default();
    sources::record(&mut current);
    behaviour::record(&mut current);

    let is_released = releases().iter().any(|release| release == VERSION);
    if std::env::var_os("RECORD_FORMATS").is_some() && !is_released {
        fs::write(path_of_record(VERSION), current.to_string()).unwrap();
    }
    let differences = record_of(VERSION).describe_changes_to(&current);
    let advice =
        if is_released { "is released, so raise the version in Cargo.toml, and then" } else { "is unreleased, so" };
    assert!(
        differences.is_empty(),
        "{differences}\nThe format has changed. {VERSION} {advice} run scripts/record-formats"
    );
}

#[test]
fn this_version_rolls_from_the_release_before_it() {
    let explanations = Record::parse(&fs::read_to_string(path("crates/formats/changes.txt")).unwrap());
    // The first version that rolls can only be compared with itself.
    let last = releases().into_iter().find(|release| release != VERSION).unwrap_or(VERSION.into());
    let objections = rolling::objections(&record_of(&last), &record_of(VERSION), &explanations).join("\n");
    assert!(objections.is_empty(), "{objections}\nSee \"Changing a format\" in docs/disk-format.md");
}
