//! Each place that makes an error of load, limits, time or order is listed in `errors_after_effects.txt`, under the reason why it
//! may reach a handler that has had an effect, or cannot. So whoever adds one must say what becomes of a paid handler.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// The other codes answer what a script has asked for, such as an object that is not there.
const CODES: [&str; 7] = ["Conflict", "Limit", "Overloaded", "Partial", "Refused", "Stale", "Timeout"];
/// Functions that make such an error from their arguments.
const MAKERS: [&str; 7] =
    ["check_queue", "check_share", "conflict_at", "limit", "no_room", "out_of_memory", "refuse_for_load"];
const QUOTED_CHARS: usize = 56;

fn is_of_a_name(it: char) -> bool {
    it.is_alphanumeric() || it == '_'
}

/// The name that `text` ends in, and what comes before that.
fn last_name(text: &str) -> (&str, &str) {
    let before = text.trim_end_matches(is_of_a_name);
    (&text[before.len()..], before)
}

/// What kind of error a call makes, given the text on each side of its opening bracket.
fn kind_of_call<'a>(before: &'a str, after: &'a str) -> Option<&'a str> {
    let (name, before) = last_name(before);
    let given = after.trim_start().strip_prefix("Code::").and_then(|it| it.split_once(',')).map(|it| it.0);
    let receiver = before.strip_suffix('.').map(|it| last_name(it.trim_end()).0).filter(|_| name == "because");
    let is_maker = MAKERS.contains(&name) && !before.ends_with("fn ") && !(name == "limit" && before.ends_with('.'));
    // A code that is worked out first may be any of them.
    given.or(receiver).filter(|code| CODES.contains(code) || *code == "code").or(is_maker.then_some(name))
}

/// The start of the call's first string, or else the function that the call is in.
fn words_of_call(before: &str, after: &str) -> String {
    let mut depth = 1;
    let end = after.find(|it| {
        depth += i32::from(it == '(') - i32::from(it == ')');
        depth == 0
    });
    match after[..end.unwrap_or(0)].split('"').nth(1) {
        Some(text) => format!("\"{}\"", String::from_iter(text.chars().take(QUOTED_CHARS))),
        None => {
            let function = before.rsplit("fn ").next().unwrap();
            format!("in {}", function.split(|it| !is_of_a_name(it)).next().unwrap())
        }
    }
}

fn find_rows(root: &Path, path: &Path, rows: &mut BTreeSet<String>) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| find_rows(root, &entry.unwrap().path(), rows));
    }
    if path.extension().is_none_or(|it| it != "rs") || path.ends_with("tests.rs") {
        return;
    }
    let (source, file) = (fs::read_to_string(path).unwrap(), path.strip_prefix(root).unwrap().display());
    let source = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    for (at, _) in source.match_indices('(') {
        let (before, after) = (&source[..at], &source[at + 1..]);
        rows.extend(kind_of_call(before, after).map(|kind| format!("{file} {kind} {}", words_of_call(before, after))));
    }
}

#[test]
fn every_error_that_could_end_a_paid_handler_is_listed_with_its_cause() {
    let (world, mut found) = (Path::new(env!("CARGO_MANIFEST_DIR")), BTreeSet::new());
    for root in [world.join("src/owner"), world.join("../script/src")] {
        find_rows(&root, &root, &mut found);
    }
    let list = fs::read_to_string(world.join("tests/errors_after_effects.txt")).unwrap();
    let listed =
        BTreeSet::from_iter(list.lines().filter(|it| !it.is_empty() && !it.starts_with('#')).map(String::from));
    let lines = |rows: &BTreeSet<_>, others| String::from_iter(rows.difference(others).map(|it| format!("{it}\n")));
    assert!(
        found == listed,
        "\nAdd these to errors_after_effects.txt, each under its cause:\n{}\nRemove these:\n{}",
        lines(&found, &listed),
        lines(&listed, &found)
    );
}
