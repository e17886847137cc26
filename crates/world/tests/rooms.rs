//! A room of `owner/` may use only rooms on lower floors: their methods and fields of `Owner`, and their modules.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// Lowest first. The files of `owner/` itself stand above them all.
const FLOORS: &[&[&str]] = &[
    &["books"],
    &["schedule", "regions"],
    &["memory"],
    &["callers"],
    &["code", "trading", "letters", "reading"],
    &["triggers"],
    &["objects"],
    &["running"],
    &["lifecycle"],
    &["archive"],
    &["front"],
];

fn rooms() -> impl Iterator<Item = &'static str> {
    FLOORS.iter().flat_map(|rooms| rooms.iter().copied())
}

fn floor_of(room: &str) -> usize {
    FLOORS.iter().position(|rooms| rooms.contains(&room)).unwrap_or(FLOORS.len())
}

fn owner() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src/owner")
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path())
}

fn code_under(folder: &Path) -> String {
    paths_in(folder)
        .map(|path| if path.is_dir() { code_under(&path) } else { fs::read_to_string(path).unwrap() })
        .collect()
}

/// The insides of the top-level blocks that open in this way.
fn blocks(code: &str, opening: &str) -> String {
    code.split(opening).skip(1).map(|rest| rest.split("\n}").next().unwrap()).collect()
}

/// Each name that follows `prefix`, with a `(` if it has one.
fn names_after<'a>(code: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    code.split(prefix).skip(1).map(|rest| {
        let end = rest.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(rest.len());
        &rest[..end + usize::from(rest[end..].starts_with('('))]
    })
}

/// The room of each method and field of `Owner`. A field belongs to the room that its type names.
fn homes() -> BTreeMap<String, &'static str> {
    let mut homes = BTreeMap::new();
    for (home, folder) in [("owner", owner())].into_iter().chain(rooms().map(|room| (room, owner().join(room)))) {
        for method in names_after(&blocks(&code_under(&folder), "\nimpl Owner {"), "fn ") {
            homes.insert(format!("{}(", method.trim_end_matches('(')), home);
        }
    }
    let fields = blocks(&fs::read_to_string(owner().join("mod.rs")).unwrap(), "\npub struct Owner {");
    for (field, its_type) in fields.lines().filter_map(|line| line.trim().trim_start_matches("pub ").split_once(": ")) {
        homes.insert(field.to_owned(), rooms().find(|room| its_type.starts_with(room)).unwrap_or("owner"));
    }
    homes
}

#[test]
fn every_room_has_a_floor() {
    let folders = BTreeSet::from_iter(paths_in(&owner()).filter(|path| path.is_dir()));
    assert_eq!(folders, rooms().map(|room| owner().join(room)).collect());
}

#[test]
fn a_room_uses_only_the_rooms_below_it() {
    let (homes, mut upward) = (homes(), BTreeSet::new());
    for room in rooms() {
        let code = code_under(&owner().join(room));
        let is_code = |line: &&str| !line.starts_with("//");
        let [methods, code] = [blocks(&code, "\nimpl Owner {"), code]
            .map(|it| it.lines().map(str::trim).filter(is_code).collect::<String>());
        let members = names_after(&methods, "self.").chain(names_after(&code, "owner."));
        let members = members.filter_map(|name| Some((*homes.get(name)?, name)));
        let modules =
            names_after(&code, "crate::owner::").filter(|name| *name != "Owner").map(|name| (name, "its items"));
        for (home, name) in members.chain(modules) {
            if home != room && floor_of(home) >= floor_of(room) {
                upward.insert(format!("{room} uses {home}: {}", name.replace('(', "()")));
            }
        }
    }
    assert!(upward.is_empty(), "return what has happened, or push work, in place of these: {upward:#?}");
}

/// A room may add methods to a type that all rooms share, and a call of one shows in no import.
#[test]
fn no_room_calls_what_a_higher_one_adds_to_a_shared_type() {
    let all = Vec::from_iter(rooms().map(|room| (room, code_under(&owner().join(room)))));
    for (home, code) in &all {
        let shared = ["Books", "Caller", "JobFields", "Queues", "Start", "Wait", "Work"];
        let added = shared.iter().filter(|name| !code.contains(&format!("pub struct {name} ")));
        let added: String = added.map(|name| blocks(code, &format!("\nimpl {name} {{"))).collect();
        for (room, code) in all.iter().filter(|(room, _)| room != home && floor_of(room) <= floor_of(home)) {
            for method in names_after(&added, "pub fn ").chain(names_after(&added, "owner) fn ")) {
                assert!(!code.contains(&format!(".{method}")), "{room} uses {home}: {method})");
            }
        }
    }
}
