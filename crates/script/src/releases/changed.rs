//! The entries that other handlers have changed under a release's handler, and whether a write would replace one.
//!
//! Releases judged each write by its very entry. The walk cannot tell computed keys apart, and `check` names no place after a
//! call. So a field that has changed during a call is *watched*, and not frozen: a paid handler may still set its own entry.

use crate::context::Context;
use crate::gaps::Part;
use crate::luau::{Stack, Val, Write};
use crate::paths::{Key, Path, entries, get};
use crate::run::Run;
use crate::value::look_alike;
use lanternfall_model::{Error, Map};
use std::collections::BTreeSet;

/// As many `__newindex` tables as Luau passes through.
const METATABLE_CHAIN: usize = 100;

#[derive(Default)]
pub struct ChangedEntries {
    changed: BTreeSet<Path>,
    /// The paths of the tables that lead to those entries, by identity. None if the script may have got others since.
    tables: Option<Map<usize, Path>>,
}

impl ChangedEntries {
    pub fn forget_tables(&mut self) {
        self.tables = None;
    }

    pub fn has_any_in(&self, part: Part) -> bool {
        Path::of(part).is_some_and(|path| !self.names_within(&path).is_empty())
    }

    /// Another handler has made `old` into `new`.
    #[cold]
    pub fn note_change(&mut self, part: Part, [old, new]: [&[u8]; 2]) {
        if let Some(path) = Path::of(part) {
            self.compare(path, old, new);
            self.tables = None;
        }
    }

    fn compare(&mut self, path: Path, old: &[u8], new: &[u8]) {
        if look_alike(old, new) {
            return;
        }
        let (old, new) = (entries(old), entries(new));
        if old.is_none() || new.is_none() {
            self.changed.insert(path.clone());
        }
        let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
        for key in old.keys().chain(new.keys().filter(|key| !old.contains_key(key))) {
            let [old, new] = [&old, &new].map(|entries| entries.get(key).copied().unwrap_or_default());
            self.compare(path.child(key.clone()), old, new);
        }
    }

    /// The entries that a release may have named for a write to this path.
    pub(super) fn names_within(&self, written: &Path) -> Vec<String> {
        let changed = self.changed.range(written..).take_while(|path| path.is_within(written));
        changed.filter(|path| !path.keys.is_empty()).map(Path::name).collect()
    }

    fn find_tables(&self, stack: Stack, run: &Run) -> Map<usize, Path> {
        stack.meter().charge(self.changed.len());
        let mut tables = Map::default();
        for path in &self.changed {
            let root = match &path.store {
                Some(store) => run.stores.as_ref().and_then(|stores| stores.table_of(store, &path.root)),
                None => run.state.table_of(&path.root),
            };
            let (mut value, mut depth) = (root.map_or(Val::NIL, |root| stack.kept(root)), 0);
            while value.table().is_some() {
                let own_path = || Path { keys: path.keys[..depth].to_vec(), ..path.clone() };
                tables.entry(value.identity()).or_insert_with(own_path);
                value = path.keys.get(depth).map_or(Val::NIL, |key| get(stack, value, key));
                depth += 1;
            }
        }
        tables
    }

    pub(super) fn names_for<'a>(&mut self, stack: Stack<'a>, run: &Run, write: Write<'a>) -> Option<Vec<String>> {
        if self.tables.is_none() {
            self.tables = Some(self.find_tables(stack, run));
        }
        let behind = |table: &Val<'a>| Some(table.table()?.metatable()?.field(stack.key(b"__newindex")));
        let mut chain = std::iter::successors(Some(write.table), behind).take(METATABLE_CHAIN);
        let (table, path) = chain.find_map(|it| Some((it, self.tables.as_ref()?.get(&it.identity())?.clone())))?;
        let written = match write.key {
            Some(key) => path.child(Key::of(key)?),
            None => path.clone(),
        };
        if written.keys.last().is_some_and(|key| table.table().is_some() && get(stack, table, key).table().is_some()) {
            self.tables = None;
        }
        let mut names = self.names_within(&written);
        // In a table that another handler has made, any entry counts as changed.
        if names.is_empty() && self.changed.contains(&path) {
            names.push(written.name());
        }
        Some(names)
    }
}

impl Context<'_> {
    /// Watches a field or a key if only entries of it have changed, and says whether.
    pub fn watch_entries(&mut self, part: Part, values: [&[u8]; 2]) -> bool {
        let mut found = ChangedEntries::default();
        found.note_change(part, values);
        let can_watch = !matches!(part, Part::Store(_)) && found.changed.iter().all(|path| !path.keys.is_empty());
        if can_watch {
            found.changed.extend(self.run.watched.take().into_iter().flat_map(|earlier| earlier.changed));
            self.run.watched = Some(Box::new(found));
        }
        can_watch
    }

    /// For an assignment of a whole field or key, which would replace every watched entry in it.
    #[inline]
    pub fn check_replacement(&mut self, stack: Stack, part: Part) -> Result<(), Error> {
        let is_watched = self.run.watched.as_ref().is_some_and(|watched| watched.has_any_in(part));
        if is_watched && !self.run.notes.replaying() { self.refuse_write(stack, part) } else { Ok(()) }
    }

    /// For a write to any table. An error is raised in its place.
    pub fn check_write<'a>(&mut self, stack: Stack<'a>, write: Write<'a>) -> Result<(), Error> {
        if self.run.notes.replaying() {
            return self.replay_write(stack, write);
        }
        let Some(mut watched) = self.run.watched.take() else { return Ok(()) };
        let names = watched.names_for(stack, self.run, write).unwrap_or_default();
        self.run.watched = Some(watched);
        names.first().map_or(Ok(()), |name| Err(self.note_refusal(stack, name)))
    }
}
