//! Replays a release's refusal of a write inside a table, which its handler caught and went on from.
//!
//! Releases watched each instruction to find such a write. Its `Lost` note holds only a hash of the entry's path and the
//! line. So when that note is next, the replay looks for the path among the entries that others have changed, and sets a
//! trap there. No one trap catches every kind of write, so each round of the replay tries another, or sets it later.

use crate::context::Context;
use crate::failure;
use crate::fingerprint::Fingerprint;
use crate::gaps::{Part, lost_update};
use crate::luau::{Flow, Ref, Stack, Val};
use crate::notes::{self, Tag};
use crate::value::{self, look_alike};
use lanternfall_model::{Error, Name, Value};
use std::collections::{BTreeMap, BTreeSet};

/// A trap may spoil what the script does before the write, so it is set after up to so many fetches.
const DELAYS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// The entry is moved behind a metatable. That sees each assignment, but hides the entry from loops and builtins.
    Metatable,
    /// Its table is frozen. That stops builtins too, but at the first write to any entry.
    Frozen,
    /// The write was to the whole field or key.
    Neither,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Index(usize),
    Field(Name),
}

impl Key {
    fn of(key: Val) -> Option<Key> {
        key.number()
            .map(|index| Key::Index(index as usize))
            .or_else(|| key.utf8().map(|name| Key::Field(Name::new(name))))
    }

    fn value<'a>(&self, stack: Stack<'a>) -> Val<'a> {
        match self {
            Key::Index(index) => Val::of_number(*index as f64),
            Key::Field(name) => stack.new_text(name.as_bytes()),
        }
    }
}

/// An entry of a field, or of a store's key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    store: Option<Name>,
    root: Name,
    keys: Vec<Key>,
}

impl Path {
    fn part(&self) -> Part<'_> {
        self.store.as_ref().map_or(Part::Field(&self.root), |store| Part::Key(store, &self.root))
    }

    fn child(&self, key: Key) -> Path {
        Path { keys: self.keys.iter().cloned().chain([key]).collect(), ..self.clone() }
    }

    fn name(&self) -> String {
        self.keys.iter().fold(self.part().name(), |name, key| match key {
            Key::Index(index) => format!("{name}[{index}]"),
            Key::Field(field) => format!("{name}.{}", value::excerpt(field.as_bytes())),
        })
    }
}

/// A table that has been tampered with.
struct Trapped {
    table: Ref,
    /// Its own metatable, if it had one.
    metatable: Option<Ref>,
    /// The keys that have been taken out, each with the name of the path that it leads to, and the table that has them now.
    keys: Vec<(Key, String)>,
    hidden: Ref,
    /// Its own path, if another has made it, in which case any entry may be the refused one.
    path: Option<Path>,
}

pub struct LostNotes {
    round: u8,
    lines: u32,
    changed: BTreeSet<Path>,
    /// Those that the next note may be about.
    suspects: Vec<Path>,
    trap: Trap,
    /// Where that note lies, and how many more chances to set its traps are to be passed up.
    note: Option<(usize, usize)>,
    trapped: Vec<Trapped>,
}

fn entries(bytes: &[u8]) -> Option<BTreeMap<Key, &[u8]>> {
    let field = |(key, value)| (Key::Field(Name::new(String::from_utf8_lossy(key))), value);
    match Value::read(bytes) {
        Value::List(elements) => Some((1..).map(Key::Index).zip(elements).collect()),
        Value::Map(fields) => Some(fields.map(field).collect()),
        _ => None,
    }
}

/// Without metamethods.
fn get<'a>(stack: Stack<'a>, table: Val<'a>, key: &Key) -> Val<'a> {
    stack.push(table);
    stack.push(key.value(stack));
    stack.get(-2);
    let value = stack.at(-1);
    stack.pop(2);
    value
}

fn set<'a>(stack: Stack<'a>, table: Val<'a>, key: Val<'a>, value: Val<'a>) {
    [table, key, value].into_iter().for_each(|it| stack.push(it));
    stack.set(-3);
    stack.pop(1);
}

fn keep<'a>(stack: Stack<'a>, value: Val<'a>) -> Ref {
    stack.push(value);
    let kept = stack.keep(-1);
    stack.pop(1);
    kept
}

impl LostNotes {
    pub fn new(round: u8, source: &[u8]) -> LostNotes {
        let lines = source.split(|byte| *byte == b'\n').count() as u32;
        LostNotes {
            round,
            lines,
            changed: BTreeSet::new(),
            suspects: vec![],
            trap: Trap::Neither,
            note: None,
            trapped: vec![],
        }
    }

    /// Another handler has made `old` into `new`.
    #[cold]
    pub fn note_change(&mut self, part: Part, [old, new]: [&[u8]; 2]) {
        let (store, root) = match part {
            Part::Field(field) => (None, Name::new(field)),
            Part::Key(store, key) => (Some(store.clone()), key.clone()),
            Part::Store(_) => return,
        };
        self.compare(Path { store, root, keys: Vec::new() }, old, new);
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

    /// For the note at this position. `place` is its hash, if it has one.
    fn guess(&mut self, stack: Stack, position: usize, place: Option<u32>) {
        stack.meter().charge(self.changed.len() * self.lines as usize);
        let has_hash = |path: &&Path| {
            let name = path.name();
            (0..=self.lines).any(|line| Some(notes::place_of_write(&name, line)) == place)
        };
        let suspect = self.changed.iter().find(has_hash).cloned();
        self.suspects = suspect.map_or_else(|| self.changed.iter().cloned().collect(), |suspect| vec![suspect]);
        // The first rounds make the same guess for all of a handler's notes, and later ones mix their guesses.
        let (round, traps) = (usize::from(self.round), [Trap::Metatable, Trap::Frozen, Trap::Neither]);
        let mixed = Fingerprint(position as u64).bytes(&[self.round]).finish() as usize % (2 * traps.len());
        let guess = if round < DELAYS * traps.len() { round } else { mixed };
        (self.trap, self.note) = (traps[guess % traps.len()], Some((position, guess / traps.len())));
    }

    fn set_trap<'a>(&mut self, stack: Stack<'a>, table: Val<'a>, key: Option<Key>, path: Path) {
        let known = self.trapped.iter().position(|it| stack.kept(&it.table).identity() == table.identity());
        stack.meter().charge(self.trapped.len());
        let at = known.unwrap_or_else(|| {
            let metatable = table.table().and_then(|it| it.metatable()).map(|it| keep(stack, it.value()));
            let hidden = keep(stack, stack.new_table(0, 1).value());
            self.trapped.push(Trapped { table: keep(stack, table), metatable, keys: Vec::new(), hidden, path: None });
            self.trapped.len() - 1
        });
        let Trapped { keys, hidden, path: own_path, .. } = &mut self.trapped[at];
        stack.push(table);
        if self.trap == Trap::Frozen {
            stack.freeze(-1);
        } else {
            if let Some(key) = key.as_ref().filter(|key| keys.iter().all(|(known, _)| known != *key)) {
                set(stack, stack.kept(hidden), key.value(stack), get(stack, table, key));
                set(stack, table, key.value(stack), Val::NIL);
            }
            match key {
                Some(key) => keys.push((key, path.name())),
                None => *own_path = Some(path),
            }
            stack.push_table(0, 2);
            stack.push_ref(hidden);
            stack.set_field("__index");
            stack.push_native(c"newindex", 0, assign_trapped);
            stack.set_field("__newindex");
            stack.set_metatable(-2);
        }
        stack.pop(1);
    }

    pub fn remove_traps(&mut self, stack: Stack) {
        stack.reserve(8);
        for Trapped { table, metatable, keys, hidden, .. } in self.trapped.drain(..) {
            stack.push_ref(&table);
            stack.thaw(-1);
            stack.push(metatable.as_ref().map_or(Val::NIL, |metatable| stack.kept(metatable)));
            stack.set_metatable(-2);
            for (key, _) in &keys {
                set(stack, stack.at(-1), key.value(stack), get(stack, stack.kept(&hidden), key));
            }
            stack.pop(1);
            [table, hidden].into_iter().chain(metatable).for_each(|kept| stack.release(kept));
        }
    }
}

/// The `__newindex` of a trapped table.
fn assign_trapped(stack: Stack, context: &mut Context) -> Result<Flow, Error> {
    let mut trapped = context.run.lost.iter().flat_map(|lost| &lost.trapped);
    let (table, mut names) = (trapped.find(|it| stack.kept(&it.table).identity() == stack.identity(1)), Vec::new());
    if let Some((table, key)) = table.zip(Key::of(stack.at(2))) {
        names.extend(table.keys.iter().filter(|(hidden, _)| *hidden == key).map(|(_, name)| name.clone()));
        names.extend(table.path.as_ref().map(|path| path.child(key).name()));
    }
    for name in names {
        context.replay_refusal(stack, &name)?;
    }
    if let Some(lost) = &mut context.run.lost {
        lost.remove_traps(stack);
    }
    stack.set_top(3);
    stack.set(1);
    context.expect_refusal(stack);
    Ok(Flow::Return(0))
}

impl Context<'_> {
    /// Call it whenever a replay has taken a note, or has given the script a table of its object.
    #[inline(always)]
    pub fn expect_refusal(&mut self, stack: Stack) {
        if self.run.lost.is_some() {
            self.renew_traps(stack);
        }
    }

    #[cold]
    fn renew_traps(&mut self, stack: Stack) {
        let Some(mut lost) = self.run.lost.take().filter(|_| self.run.notes.replaying()) else { return };
        lost.remove_traps(stack);
        let position = self.run.notes.position();
        match &mut lost.note {
            _ if !self.run.notes.is_next(Tag::Lost) => lost.suspects.clear(),
            Some((known, delay)) if *known == position && !lost.suspects.is_empty() => *delay = delay.saturating_sub(1),
            _ => lost.guess(stack, position, self.run.notes.next_place()),
        }
        let is_time = lost.trap != Trap::Neither && lost.note.is_some_and(|(_, delay)| delay == 0);
        // A trap hides what lies behind it, so all the tables are found first.
        let mut entries = Vec::new();
        for path in lost.suspects.iter().filter(|_| is_time) {
            let root = match &path.store {
                Some(store) => self.run.stores.as_ref().and_then(|stores| stores.table_of(store, &path.root)),
                None => self.run.state.table_of(&path.root),
            };
            let (mut value, mut keys) = (root.map_or(Val::NIL, |root| stack.kept(root)), path.keys.iter());
            while value.table().is_some_and(|table| !table.is_frozen()) {
                let key = keys.next();
                entries.push((value, key.cloned(), path.clone()));
                value = key.map_or(Val::NIL, |key| get(stack, value, key));
            }
        }
        entries.into_iter().for_each(|(table, key, path)| lost.set_trap(stack, table, key, path));
        self.run.lost = Some(lost);
    }

    /// For an assignment to a whole field or key, of which a release may have named an entry.
    pub fn replay_refusal_inside(&mut self, stack: Stack, part: Part) -> Result<(), Error> {
        self.expect_refusal(stack);
        let suspects = self.run.lost.iter().flat_map(|lost| &lost.suspects).filter(|path| path.part() == part);
        Vec::from_iter(suspects.map(Path::name)).iter().try_for_each(|name| self.replay_refusal(stack, name))
    }

    /// Turns the error of a write to a frozen trap, which is on top of the stack, into the refusal that it stands for.
    pub fn catch_refusal(&mut self, stack: Stack) {
        let lost = self.run.lost.as_ref().filter(|lost| lost.trap == Trap::Frozen && !lost.trapped.is_empty());
        let Some(lost) = lost.filter(|_| stack.top() > 0 && stack.text(-1).is_some_and(failure::is_of_frozen_table))
        else {
            return;
        };
        let error = lost_update(&lost.suspects[0].name());
        self.run.notes.skip_refusal();
        self.renew_traps(stack);
        failure::push_error(stack, &error);
        stack.replace(-2);
    }
}
