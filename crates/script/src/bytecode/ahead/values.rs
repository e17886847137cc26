//! What a value may be, where values are kept, and what reading, changing or calling one does.

use super::builtins::{self, Library, Native};
use super::sets::{SetId, Sets};
use super::{FunctionId, Key, Program, Use};
use lanternfall_model::Map;
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// Builtins that call builtins, as in `pcall(pcall, ...)`.
const CALL_DEPTH_MAX: usize = 16;
const OPERATORS: &str = "__add __sub __mul __div __idiv __mod __pow __unm __concat __len __eq __lt __le __tostring";

/// One thing that a value may be. A number, a string or nil is none of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Origin {
    /// `self`.
    Object,
    State,
    /// `self.id`, or anything made from it.
    OwnId,
    /// The event, an answer, or a table inside one.
    Data,
    /// A field's value, or a table inside it. A name is None where the code computes it.
    Field(Option<Key>),
    /// Not a value. It holds what is put in any named field's tables, for computed fields to find.
    NamedFields,
    Store(Option<Key>),
    Stored(Option<Key>),
    /// By the function and the position that make it.
    Table(FunctionId, u32),
    Closure(FunctionId),
    /// Not a value. An upvalue that shares this register of this function.
    Variable(FunctionId, u8),
    Library(Library),
    Native(Native),
}

/// A set of origins.
pub type Value = SetId;

pub const WIDTH: usize = 6;
/// Arguments or results. The last stands for all that follow too.
pub type List = [Value; WIDTH];

pub fn list_of<const N: usize>(values: [Value; N]) -> List {
    std::array::from_fn(|at| values.get(at).copied().unwrap_or_default())
}

pub fn skip(list: List, count: usize) -> List {
    std::array::from_fn(|at| list[(at + count).min(WIDTH - 1)])
}

/// A place outside the registers. It holds all that is ever put there, by any handler at any time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Cell {
    Global(Key),
    Variable(FunctionId, u8),
    Upvalue(FunctionId, u8),
    Argument(FunctionId, u8),
    Result(FunctionId, u8),
    /// What is put in a table under this name, or under keys that are computed.
    Entry(Origin, Option<Key>),
    AllEntries(Origin),
    Keys(Origin),
    Metatable(Origin),
    /// The stores' tables that it has been put in. Unlike a field's, those can still be edited after a wait.
    Holders(Origin),
    /// The functions whose results are an event's answer.
    Handlers,
    Thrown,
}

pub struct Values<'a> {
    pub program: &'a Program<'a>,
    pub sets: Sets<Origin>,
    pub names: Vec<&'a str>,
    keys: Map<&'a str, Key>,
    /// Each with the functions that have read it.
    cells: Map<Cell, (Value, SmallVec<[FunctionId; 2]>)>,
    is_called: Vec<bool>,
    /// The functions to follow, for the first time or because a cell of theirs has grown.
    pub pending: BTreeSet<FunctionId>,
    /// The instruction that is being followed.
    pub at: (FunctionId, u32),
    /// What it does, and what of that it may do after a wait inside it.
    pub uses: Vec<Use>,
    pub late_uses: Vec<Use>,
    /// Its first argument, if that is a string in the source.
    pub literal: Option<Key>,
    has_metatables: bool,
    call_depth: usize,
}

/// Whose cells a table of this origin is read from, and written to. Two origins may be one table.
fn owners(table: Origin, is_write: bool) -> impl Iterator<Item = Origin> {
    let owners = match (table, is_write) {
        (Origin::Field(Some(_)), true) | (Origin::Field(None), false) => [Some(table), Some(Origin::NamedFields)],
        (Origin::Field(Some(_)), false) => [Some(table), Some(Origin::Field(None))],
        (Origin::Stored(_), _) => [Some(Origin::Stored(None)), None],
        (Origin::State | Origin::Data | Origin::Field(_) | Origin::Table(..), _) => [Some(table), None],
        _ => [None, None],
    };
    owners.into_iter().flatten()
}

impl<'a> Values<'a> {
    pub fn new(program: &'a Program<'a>, steps_max: usize) -> Values<'a> {
        Values {
            program,
            sets: Sets::new(steps_max),
            names: Vec::new(),
            keys: Map::default(),
            cells: Map::default(),
            is_called: vec![false; program.functions.len()],
            pending: BTreeSet::new(),
            at: (0, 0),
            uses: Vec::new(),
            late_uses: Vec::new(),
            literal: None,
            has_metatables: program.mentions("setmetatable") || program.mentions("newproxy"),
            call_depth: 0,
        }
    }

    pub fn key(&mut self, name: &'a str) -> Key {
        self.sets.steps += 1 + name.len() / 32;
        *self.keys.entry(name).or_insert_with(|| {
            self.names.push(name);
            self.names.len() as Key - 1
        })
    }

    pub fn just(&mut self, origin: Origin) -> Value {
        self.sets.of(&[origin])
    }

    pub fn read(&mut self, cell: Cell) -> Value {
        self.sets.steps += 2;
        let (value, readers) = self.cells.entry(cell).or_default();
        if readers.last() != Some(&self.at.0) {
            readers.push(self.at.0);
        }
        *value
    }

    pub fn write(&mut self, cell: Cell, more: Value) {
        if more == Value::EMPTY {
            return;
        }
        self.sets.steps += 2;
        let (value, readers) = self.cells.entry(cell).or_default();
        if self.sets.grow(value, more) {
            self.pending.extend(readers.drain(..));
        }
    }

    pub fn read_of(&mut self, tables: Value, cell: impl Fn(Origin) -> Cell) -> Value {
        let owners = self.sets.members(tables).flat_map(|table| owners(table, false));
        owners.fold(Value::EMPTY, |all, owner| {
            let value = self.read(cell(owner));
            self.sets.union(all, value)
        })
    }

    pub fn write_of(&mut self, tables: Value, cell: impl Fn(Origin) -> Cell, value: Value) {
        let owners = self.sets.members(tables).flat_map(|table| owners(table, true));
        owners.for_each(|owner| self.write(cell(owner), value));
    }

    /// The table that this instruction makes. Far into a function they share origins, or a catalogue would have thousands.
    pub fn new_table(&mut self) -> Value {
        let (function, position) = self.at;
        self.just(Origin::Table(function, position.min(256 + position % 7)))
    }

    /// Tables whose templates have the same size and first key share an origin.
    pub fn shaped_table(&mut self, template: &[u8]) -> Value {
        let byte = |at| template.get(at).copied().unwrap_or(0);
        self.just(Origin::Table(self.at.0, u32::from_le_bytes([byte(1), byte(2), 0, 1])))
    }

    /// A plain value that is made from these.
    pub fn derived(&mut self, from: Value) -> Value {
        if self.sets.has(from, Origin::OwnId) { self.just(Origin::OwnId) } else { Value::EMPTY }
    }

    pub fn prepend(&mut self, first: Value, list: List) -> List {
        let mut longer = list;
        longer.rotate_right(1);
        longer[WIDTH - 1] = self.sets.union(longer[WIDTH - 1], longer[0]);
        longer[0] = first;
        longer
    }

    pub fn either(&mut self, one: List, other: List) -> List {
        std::array::from_fn(|at| self.sets.union(one[at], other[at]))
    }

    fn entries(&mut self, tables: Value, key: Option<Key>) -> Value {
        if key.is_none() {
            return self.read_of(tables, Cell::AllEntries);
        }
        let found = [key, None].map(|key| self.read_of(tables, |table| Cell::Entry(table, key)));
        self.sets.union_of(found)
    }

    pub fn metatables(&mut self, tables: Value) -> Value {
        if self.has_metatables { self.read_of(tables, Cell::Metatable) } else { Value::EMPTY }
    }

    pub fn metamethod(&mut self, tables: Value, name: &'static str) -> Value {
        let metatables = self.metatables(tables);
        let key = (metatables != Value::EMPTY).then(|| self.key(name));
        self.entries(metatables, key)
    }

    /// These tables with all that stand behind them by `__index` or `__newindex`, which may be functions.
    fn with_fallbacks(&mut self, tables: Value, name: &'static str) -> (Value, Value) {
        let (mut all, mut fallbacks) = (tables, Value::EMPTY);
        loop {
            let mut behind = self.metamethod(all, name);
            self.sets.grow(&mut fallbacks, behind);
            if name == "__index" && self.sets.has(all, Origin::Object) {
                let handlers = self.read(Cell::Result(self.program.main(), 0));
                self.sets.grow(&mut behind, handlers);
            }
            if !self.sets.grow(&mut all, behind) {
                return (all, fallbacks);
            }
        }
    }

    /// `tables[key]`, where a key that is not a name has the value `computed`.
    pub fn get(&mut self, tables: Value, key: Option<Key>, computed: Value) -> Value {
        let name = key.map(|key| self.names[key as usize]);
        let may_be = |wanted: &str| name.is_none_or(|name| name == wanted);
        let mut found = SmallVec::<[Origin; 4]>::new();
        // Any value may be a string.
        found.extend(name.is_none_or(builtins::is_string_method).then_some(Origin::Native(Native::Text)));
        // The script's own table is not asked for these.
        let own = [("state", Origin::State), ("id", Origin::OwnId)].into_iter().filter(|(name, _)| may_be(name));
        if name.is_some()
            && tables == self.just(Origin::Object)
            && let Some((_, origin)) = own.clone().next()
        {
            return self.just(origin);
        }
        let (tables, fallbacks) = self.with_fallbacks(tables, "__index");
        for table in self.sets.members(tables) {
            match table {
                Origin::Object => {
                    found.extend(own.clone().map(|(_, origin)| origin));
                    // Any change raises it.
                    self.uses.extend(may_be("version").then_some(Use::ReadsAnyField));
                }
                Origin::State => {
                    self.uses.push(Use::Reads(key));
                    found.push(Origin::Field(key));
                }
                Origin::OwnId | Origin::Data | Origin::Field(_) | Origin::Stored(_) => found.push(table),
                Origin::Store(_) => found.extend(builtins::members(Library::Store, name).map(Origin::Native)),
                Origin::Library(library) => found.extend(builtins::members(library, name).map(Origin::Native)),
                _ => {}
            }
        }
        let found =
            [self.sets.of(&found), self.entries(tables, key), self.call(fallbacks, list_of([tables, computed]))[0]];
        self.sets.union_of(found)
    }

    /// Lists the tables' values.
    pub fn get_any(&mut self, tables: Value) -> Value {
        let earlier = self.uses.len();
        let entries = self.get(tables, None, Value::EMPTY);
        self.uses[earlier..].iter_mut().filter(|it| **it == Use::Reads(None)).for_each(|it| *it = Use::ReadsAnyField);
        entries
    }

    /// `tables[key] = value`.
    pub fn set(&mut self, tables: Value, key: Option<Key>, computed: Value, value: Value) {
        let (tables, fallbacks) = self.with_fallbacks(tables, "__newindex");
        self.call(fallbacks, list_of([tables, computed, value]));
        let holders = self.read_of(tables, Cell::Holders);
        let tables = self.sets.union(tables, holders);
        self.write_of(tables, Cell::Keys, computed);
        self.write_of(tables, Cell::AllEntries, value);
        self.write_of(tables, |table| Cell::Entry(table, key), value);
        for table in self.sets.members(tables) {
            self.uses.push(match table {
                Origin::Object => Use::ChangesAnyField,
                Origin::State => Use::Changes(key),
                Origin::Field(field) => Use::Changes(field),
                Origin::Stored(store) => Use::ChangesStore(store),
                _ => continue,
            });
            let inside = self.encode(value);
            if let Origin::Stored(_) = table {
                let holder = self.just(table);
                self.write_of(inside, Cell::Holders, holder);
            } else if table == Origin::Object {
                self.write(Cell::AllEntries(Origin::State), inside);
                self.write(Cell::Entry(Origin::State, None), inside);
            }
        }
    }

    pub fn set_any(&mut self, tables: Value, value: Value) {
        self.set(tables, None, Value::EMPTY, value);
    }

    /// Looks at all of a value, at any depth, and returns all that is in it.
    pub fn encode(&mut self, mut value: Value) -> Value {
        while value != Value::EMPTY {
            let inside = self.get_any(value);
            if !self.sets.grow(&mut value, inside) {
                break;
            }
        }
        value
    }

    /// Any operator, or `tostring`.
    pub fn operate(&mut self, operands: Value) -> Value {
        let mut result = self.derived(operands);
        if self.metatables(operands) != Value::EMPTY {
            for name in OPERATORS.split(' ') {
                let methods = self.metamethod(operands, name);
                let results = self.call(methods, list_of([operands; 2]));
                self.sets.grow(&mut result, results[0]);
            }
        }
        result
    }

    /// One round of a loop over tables.
    pub fn next(&mut self, tables: Value) -> List {
        let keys = [self.read_of(tables, Cell::Keys), self.derived(tables)];
        list_of([self.sets.union_of(keys), self.get_any(tables)])
    }

    pub fn reach(&mut self, function: FunctionId) {
        if !std::mem::replace(&mut self.is_called[function as usize], true) {
            self.pending.insert(function);
        }
    }

    pub fn call(&mut self, callees: Value, arguments: List) -> List {
        if callees == Value::EMPTY {
            return List::default();
        }
        self.call_depth += 1;
        if self.call_depth > CALL_DEPTH_MAX {
            self.sets.give_up();
        }
        let (methods, with_callee) = (self.metamethod(callees, "__call"), self.prepend(callees, arguments));
        let mut all = self.call(methods, with_callee);
        for callee in self.sets.members(callees) {
            let results = match callee {
                Origin::Closure(function) => {
                    self.reach(function);
                    self.uses.push(Use::Calls(function));
                    (0..).zip(arguments).for_each(|(at, value)| self.write(Cell::Argument(function, at), value));
                    std::array::from_fn(|at| self.read(Cell::Result(function, at as u8)))
                }
                Origin::Native(native) => self.call_native(native, arguments),
                // An iterator over the id's parts.
                Origin::OwnId => [self.just(callee); WIDTH],
                _ => continue,
            };
            all = self.either(all, results);
        }
        self.call_depth -= 1;
        all
    }

    /// For a call that a builtin may make after it has waited.
    pub fn call_late(&mut self, callees: Value, arguments: List) -> List {
        let earlier = self.uses.len();
        let results = self.call(callees, arguments);
        self.late_uses.extend(&self.uses[earlier..]);
        results
    }
}
