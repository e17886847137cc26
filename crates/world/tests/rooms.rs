//! A room of `owner/` may use only the methods and fields of rooms on lower floors. `upward.txt` lists the exceptions.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Each room, its floor, and its field of `Owner`. The files of `owner/` itself stand above them all.
const ROOMS: [(&str, u8, &str); 14] = [
    ("books", 0, "books"),
    ("memory", 1, "memory"),
    ("regions", 1, "regions"),
    ("callers", 2, "callers"),
    ("schedule", 3, "schedule"),
    ("code", 4, "code"),
    ("trading", 4, "trades"),
    ("letters", 4, "letters"),
    ("reading", 4, "readers"),
    ("triggers", 5, "triggers"),
    ("running", 6, "running"),
    ("lifecycle", 7, "lifecycle"),
    ("archive", 8, "backups"),
    ("front", 9, "front"),
];

fn code_under(folder: &Path) -> String {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| if path.is_dir() { code_under(&path) } else { fs::read_to_string(path).unwrap() }).collect()
}

fn owners_methods(code: &str) -> String {
    code.split("\nimpl Owner {").skip(1).map(|rest| rest.split("\n}").next().unwrap()).collect()
}

/// Each name that follows `prefix`, with a `(` if it has one.
fn names_after<'a>(code: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    code.split(prefix).skip(1).map(|rest| {
        let end = rest.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(rest.len());
        &rest[..end + usize::from(rest[end..].starts_with('('))]
    })
}

fn upward_uses() -> BTreeSet<String> {
    let owner = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/owner");
    let rooms = ROOMS.map(|(room, floor, field)| (room, floor, field, code_under(&owner.join(room))));
    let mut homes = BTreeMap::new();
    let mut settle = |code: &str, home| {
        for method in names_after(&owners_methods(code), "fn ") {
            homes.insert(format!("{}(", method.trim_end_matches('(')), home);
        }
    };
    settle(&code_under(&owner), ("owner", u8::MAX));
    for (room, floor, _, code) in &rooms {
        settle(code, (room, *floor));
    }
    homes.extend(ROOMS.map(|(room, floor, field)| (field.to_owned(), (room, floor))));

    let mut found = BTreeSet::new();
    for (room, floor, _, code) in &rooms {
        let [methods, code] =
            [owners_methods(code), code.clone()].map(|it| it.lines().map(str::trim).collect::<String>());
        for name in names_after(&methods, "self.").chain(names_after(&code, "owner.")) {
            if let Some((home, _)) = homes.get(name).filter(|(home, above)| home != room && above >= floor) {
                found.insert(format!("{room} uses {home}: {}", name.replace('(', "()")));
            }
        }
    }
    found
}

#[test]
fn the_list_of_upward_uses_only_shrinks() {
    let listed: BTreeSet<_> = include_str!("upward.txt").lines().map(String::from).collect();
    let found = upward_uses();
    let (new, gone) = (Vec::from_iter(found.difference(&listed)), Vec::from_iter(listed.difference(&found)));
    assert!(new.is_empty(), "return a value or push work, in place of these: {new:#?}");
    assert!(gone.is_empty(), "remove these from upward.txt: {gone:#?}");
}
