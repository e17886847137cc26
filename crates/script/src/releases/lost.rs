//! Replays a release's refusal of a write inside a table, which its handler caught and went on from.
//!
//! Releases watched each instruction to find such a write. Its `Lost` note holds only a hash of the entry's path and the
//! line, or nothing at all. So the replay watches each write too, and refuses one that fits the next note: it would
//! replace an entry that another handler has changed, and has that hash. `guesses` chooses where several fit.

use super::Guesses;
use crate::context::Context;
use crate::fingerprint::Fingerprint;
use crate::gaps::Part;
use crate::luau::{Stack, Val, Write};
use crate::notes::Tag;
use crate::paths::{Key, Path, entries, get};
use crate::run::Run;
use crate::value::look_alike;
use lanternfall_model::{Error, Map};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

/// As many `__newindex` tables as Luau passes through.
const METATABLE_CHAIN: usize = 100;

pub struct LostNotes {
    /// They outlive the replay, whose failure decides the next guess.
    guesses: Arc<Mutex<Guesses>>,
    changed: BTreeSet<Path>,
    /// The paths of the tables that lead to those entries, by identity. None if the script may have got others since.
    tables: Option<Map<usize, Path>>,
}

impl LostNotes {
    pub fn new(guesses: Arc<Mutex<Guesses>>) -> LostNotes {
        LostNotes { guesses, changed: BTreeSet::new(), tables: None }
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

    /// Decides on the running write, which fits the next note.
    pub fn refuses(&self, stack: Stack) -> bool {
        let sites = stack.sites();
        let places = sites.iter().filter_map(|site| site.code()).flat_map(|(code, at)| [code.len(), at]);
        let line = Fingerprint(stack.line().unwrap_or(0).into());
        let site = places.fold(line, |hash, number| hash.bytes(&number.to_le_bytes())).finish();
        self.guesses.lock().expect("no guess panics").refuses(site)
    }

    /// The entries that a release may have named for a write to this path.
    fn names_within(&self, written: &Path) -> Vec<String> {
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

    fn names_for<'a>(&mut self, stack: Stack<'a>, run: &Run, write: Write<'a>) -> Option<Vec<String>> {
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
    /// Call it whenever a replay has taken a note, or has given the script a table of its object.
    #[inline(always)]
    pub fn expect_refusal(&mut self) {
        match &mut self.run.lost {
            None => {}
            Some(lost) if self.run.notes.replaying() => lost.tables = None,
            lost => *lost = None,
        }
    }

    /// For a write to any table. An error is raised in its place.
    pub fn replay_write<'a>(&mut self, stack: Stack<'a>, write: Write<'a>) -> Result<(), Error> {
        if !self.run.notes.is_next(Tag::Lost) {
            return Ok(());
        }
        let Some(mut lost) = self.run.lost.take() else { return Ok(()) };
        let names = lost.names_for(stack, self.run, write).unwrap_or_default();
        self.run.lost = Some(lost);
        stack.meter().charge(names.len());
        names.iter().try_for_each(|name| self.replay_refusal(stack, name))
    }

    /// For an assignment to a whole field or key, of which a release may have named an entry.
    pub fn replay_refusal_inside(&mut self, stack: Stack, part: Part) -> Result<(), Error> {
        let lost = self.run.lost.as_ref().filter(|_| self.run.notes.is_next(Tag::Lost));
        let names = lost.zip(Path::of(part)).map(|(lost, path)| lost.names_within(&path));
        names.iter().flatten().try_for_each(|name| self.replay_refusal(stack, name))
    }
}
