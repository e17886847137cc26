//! Follows a handler's reads and writes inside the state's tables, so that `paths` can judge them.
//!
//! Those tables are plain ones, and nothing sees what is done to them. So a handler runs untraced until another changes
//! a table that it had in an earlier turn. Its host then replays it, and from there on Luau shows each instruction.

use crate::context::Context;
use crate::luau::{Ref, Slot, Stack, Step, Table, Val};
use crate::meter::Stop;
use crate::notes::Tag;
use crate::paths::{Depth, Key, Moment, Path, Paths, ROOT};
use crate::run::Run;
use lanternfall_model::limits::VALUE_DEPTH;
use lanternfall_model::{Code, Error, Map, Name};

/// For each step in `Paths`.
const PATH_COST: usize = 30;
/// The builtins that look at every entry of a table. `for` begins a loop.
const LISTING: [&str; 11] =
    ["for", "next", "pairs", "ipairs", "clone", "concat", "find", "unpack", "sort", "remove", "move"];

/// Where a table lies in the state, and the turn that it is a copy from.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    path: Path,
    turn: u32,
}

pub struct Trace {
    paths: Paths,
    /// By identity. Each is kept alive, so that no other table takes its identity.
    places: Map<usize, Place>,
    kept: Vec<Ref>,
    clock: u32,
}

/// A trace, and the turn and branch that are running.
struct Tracer<'a, 't> {
    stack: Stack<'a>,
    trace: &'t mut Trace,
    turn: u32,
    branch: u32,
}

pub fn lost_update(path: &str) -> Error {
    let advice = "read it again after the wait, or use world.lock";
    Code::Conflict.because(format!("{path} changed while this handler waited; {advice}"))
}

fn key_of(key: Val) -> Option<Key> {
    let index = key.number().filter(|index| *index >= 1.0 && index.fract() == 0.0);
    index.map(|index| Key::Index(index as usize)).or_else(|| key.utf8().map(|name| Key::Field(Name::new(name))))
}

fn entries<'a>(table: Table<'a>) -> impl Iterator<Item = (Val<'a>, Val<'a>)> {
    let elements = (0..).map_while(move |at| Some((Val::of_number((at + 1) as f64), table.element(at)?)));
    elements.chain(table.fields())
}

impl Trace {
    pub fn new() -> Trace {
        Trace { paths: Paths::new(), places: Map::default(), kept: Vec::new(), clock: 0 }
    }

    pub fn release(self, stack: Stack) {
        self.kept.into_iter().for_each(|table| stack.release(table));
    }
}

impl<'a> Tracer<'a, '_> {
    fn place_of(&self, table: Val) -> Option<Place> {
        table.table().and_then(|_| self.trace.places.get(&table.identity()).copied())
    }

    /// A table from an earlier turn shows the state as that turn left it.
    fn moment_of(&mut self, place: Place) -> Moment {
        self.trace.clock += 1;
        (place.turn, if place.turn == self.turn { self.trace.clock } else { u32::MAX })
    }

    fn read(&mut self, place: Place, depth: Depth) {
        let at = self.moment_of(place);
        self.trace.paths.read(place.path, depth, self.branch, at);
    }

    fn inside(&mut self, place: Place, key: Key) -> Place {
        Place { path: self.trace.paths.child(place.path, key), ..place }
    }

    /// Remembers where a table lies. A frozen one that is stored now is only copied there.
    fn place(&mut self, value: Val<'a>, place: Place) {
        let is_own = value.table().is_some_and(|table| !table.is_frozen() || place.turn < self.turn);
        if is_own
            && self.trace.paths.depth(place.path) <= VALUE_DEPTH
            && self.trace.places.insert(value.identity(), place).is_none()
        {
            self.stack.push(value);
            self.trace.kept.push(self.stack.keep(-1));
            self.stack.pop(1);
            self.trace.paths.bytes += 64;
        }
    }

    fn fetch(&mut self, place: Place, value: Val<'a>) {
        self.read(place, Depth::Here);
        if value.table().is_some() {
            self.place(value, place);
        } else if place.turn == self.turn {
            let at = self.moment_of(place);
            self.trace.paths.renew(place.path, self.branch, at);
        }
    }

    fn get(&mut self, table: Val<'a>, key: Val<'a>) {
        let Some((place, step)) = self.place_of(table).and_then(|place| Some((place, key_of(key)?))) else { return };
        self.stack.push(table);
        self.stack.push(key);
        self.stack.get(-2);
        let (place, value) = (self.inside(place, step), self.stack.at(-1));
        self.stack.pop(2);
        self.fetch(place, value);
    }

    fn list(&mut self, table: Val<'a>) {
        let (Some(place), Some(table)) = (self.place_of(table), table.table()) else { return };
        self.read(place, Depth::Children);
        for (key, value) in entries(table) {
            self.trace.paths.work += 1;
            if let Some(key) = value.table().and_then(|_| key_of(key)) {
                let inside = self.inside(place, key);
                self.place(value, inside);
            }
        }
    }

    /// The value has been encoded, so it is small and has no cycle.
    fn read_all_of(&mut self, value: Val<'a>) {
        self.trace.paths.work += 1;
        match (self.place_of(value), value.table()) {
            (Some(place), _) => self.read(place, Depth::All),
            (None, Some(table)) => entries(table).for_each(|(_, inside)| self.read_all_of(inside)),
            (None, None) => {}
        }
    }

    /// Returns the write's place, unless it changes nothing in the state.
    fn target(&mut self, table: Val<'a>, key: Val<'a>) -> Option<Place> {
        let place = self.place_of(table).filter(|place| place.turn == self.turn)?;
        Some(self.inside(place, key_of(key)?))
    }

    /// Returns the name of a path whose update would be lost.
    fn judge(&mut self, place: Place, value: Val<'a>) -> Option<String> {
        match self.place_of(value) {
            Some(own) if own == place => return None,
            Some(old) if old.turn < self.turn => self.read(old, Depth::All),
            _ => {}
        }
        let lost = self.trace.paths.lost_by_writing(place.path, self.branch)?;
        Some(self.trace.paths.name(lost))
    }

    fn write(&mut self, place: Place, value: Val<'a>) {
        if self.place_of(value) != Some(place) {
            let at = self.moment_of(place);
            self.trace.paths.write(place.path, self.branch, at);
            self.place(value, place);
        }
    }

    fn call(&mut self, function: Slot, arguments: std::ops::Range<Slot>) -> Option<(Place, Val<'a>)> {
        let stack = self.stack;
        let [table, key, value] =
            [0, 1, 2].map(|at| arguments.clone().nth(at).map_or(Val::NIL, |argument| stack.at(argument)));
        // `for` may get `next` and then its table.
        let place = self.place_of(table).or(self.place_of(key))?;
        match stack.native_name(function)? {
            b"rawget" => self.get(table, key),
            b"rawset" => return Some((self.target(table, key)?, value)),
            b"clear" if place.turn == self.turn => return Some((place, Val::NIL)),
            b"for" if table.table().is_none() => self.list(key),
            name if LISTING.iter().any(|listing| listing.as_bytes() == name) => self.list(table),
            _ => {}
        }
        None
    }

    /// Returns the place and the value, if the step is a write to the state.
    fn step(&mut self, step: Step<'a>) -> Option<(Place, Val<'a>)> {
        match step {
            Step::Get { table, key } => self.get(table, key),
            Step::Set { table, key, value, .. } => return Some((self.target(table, key)?, value)),
            // A length says where the list ends.
            Step::Length(slot) if self.place_of(self.stack.at(slot)).is_some() => {
                self.get(self.stack.at(slot), Val::of_number((self.stack.length(slot) + 1) as f64))
            }
            Step::Length(_) => {}
            Step::Call { function, arguments } => return self.call(function, arguments),
        }
        None
    }

    fn field(&mut self, key: &str) -> Place {
        self.inside(Place { path: ROOT, turn: self.turn }, Key::Field(Name::new(key)))
    }
}

impl Drop for Tracer<'_, '_> {
    fn drop(&mut self) {
        let Paths { work, bytes, .. } = &mut self.trace.paths;
        self.stack.meter().charge(PATH_COST * std::mem::take(work));
        self.stack.meter().allocated_outside(std::mem::take(bytes));
    }
}

impl Run {
    #[inline(always)]
    fn tracer<'a>(&mut self, stack: Stack<'a>) -> Option<Tracer<'a, '_>> {
        let (turn, branch) = (self.turn, self.branch_id());
        Some(Tracer { stack, trace: self.trace.as_deref_mut()?, turn, branch })
    }

    /// A field that an earlier turn left as `old` is `new` in this one.
    #[cold]
    pub fn trace_change(&mut self, stack: Stack, key: &str, old: &[u8], new: &[u8]) {
        if let Some(mut tracer) = self.tracer(stack) {
            let place = tracer.field(key);
            tracer.trace.paths.compare(place.path, old, new, (place.turn, 0));
        }
    }

    #[inline(always)]
    pub fn trace_fetch<'a>(&mut self, stack: Stack<'a>, key: &str, value: Val<'a>) {
        if let Some(mut tracer) = self.tracer(stack) {
            let place = tracer.field(key);
            tracer.fetch(place, value);
        }
    }

    pub fn trace_whole_state(&mut self, stack: Stack) {
        if let Some(mut tracer) = self.tracer(stack) {
            tracer.read(Place { path: ROOT, turn: tracer.turn }, Depth::All);
        }
    }

    #[inline(always)]
    pub fn trace_encoding<'a>(&mut self, stack: Stack<'a>, value: Val<'a>) {
        if let Some(mut tracer) = self.tracer(stack) {
            tracer.read_all_of(value);
        }
    }
}

impl Context<'_> {
    /// An error is raised in place of the step.
    pub fn trace_step<'a>(&mut self, stack: Stack<'a>, step: Step<'a>) -> Result<(), Error> {
        let is_write_back = matches!(step, Step::Set { is_write_back: true, .. });
        let Some((place, value)) = self.run.tracer(stack).and_then(|mut it| it.step(step)) else { return Ok(()) };
        let was_changed = |tracer: Tracer| tracer.trace.paths.was_changed(place.path, tracer.branch);
        if is_write_back && self.run.tracer(stack).is_some_and(was_changed) {
            self.restart_if_harmless(stack)?;
        }
        self.trace_write(stack, place, value)
    }

    #[inline(always)]
    pub fn trace_assignment<'a>(&mut self, stack: Stack<'a>, key: &str, value: Val<'a>) -> Result<(), Error> {
        let place = self.run.tracer(stack).map(|mut tracer| tracer.field(key));
        place.map_or(Ok(()), |place| self.trace_write(stack, place, value))
    }

    #[cold]
    fn trace_write<'a>(&mut self, stack: Stack<'a>, place: Place, value: Val<'a>) -> Result<(), Error> {
        let lost = self.run.tracer(stack).and_then(|mut tracer| tracer.judge(place, value));
        // A turn that first ran untraced refused nothing, so its replay must not either.
        if let Some(path) = lost.filter(|_| !self.run.notes.replaying() || self.run.notes.is_next(Tag::Lost)) {
            self.input(stack, Tag::Lost, |host| if host.has_had_effect() { Ok(()) } else { Err(Stop::Restart) })?;
            return Err(lost_update(&path));
        }
        self.run.tracer(stack).iter_mut().for_each(|tracer| tracer.write(place, value));
        Ok(())
    }
}
