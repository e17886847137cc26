//! What each function that a script is given does with its arguments.

use super::values::{Cell, List, Origin, Value, Values, WIDTH, list_of, skip};
use super::{Use, Wait};
use crate::order::ITERATE;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Library {
    World,
    Table,
    Store,
    /// `string`, `math` and the others that hold no script's values.
    Plain,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Native {
    /// Makes plain values from plain values. `gsub` also asks its third argument for each.
    Text,
    /// Tells what a value is, without looking inside.
    Inspect,
    Identity,
    Select,
    Assert,
    Error,
    Pcall,
    Xpcall,
    Print,
    Require,
    GetMetatable,
    SetMetatable,
    NewProxy,
    Pairs,
    Next,
    /// Returns entries of a table.
    Unpack,
    /// Returns a plain value that depends on a table's entries.
    Search,
    Pack,
    Clone,
    Insert,
    Remove,
    Clear,
    Move,
    Sort,
    Foreach,
    Read,
    ReadAll,
    Count,
    Call,
    Trade,
    Rest,
    All,
    Destroy,
    Open,
    /// A call to `world` that neither waits nor uses state, stores or items.
    Tell,
    /// The same, with an effect that would outlast the object.
    Send,
    GetKey,
    ListKeys,
    SetKey,
    /// One that is not listed here may do anything.
    Unknown,
}

type Listing = &'static [(&'static str, Native)];

const GLOBALS: Listing = &[
    ("tonumber tostring", Native::Text),
    ("rawequal rawlen type typeof", Native::Inspect),
    (ITERATE, Native::Identity),
    ("select", Native::Select),
    ("assert", Native::Assert),
    ("error", Native::Error),
    ("pcall", Native::Pcall),
    ("xpcall", Native::Xpcall),
    ("print", Native::Print),
    ("require", Native::Require),
    ("getmetatable", Native::GetMetatable),
    ("setmetatable", Native::SetMetatable),
    ("newproxy", Native::NewProxy),
    ("ipairs pairs", Native::Pairs),
    ("next", Native::Next),
    ("rawget unpack", Native::Unpack),
    ("rawset", Native::Insert),
];
const TABLE: Listing = &[
    ("freeze", Native::Identity),
    ("isfrozen", Native::Inspect),
    ("unpack", Native::Unpack),
    ("concat find getn maxn", Native::Search),
    ("create pack", Native::Pack),
    ("clone", Native::Clone),
    ("insert", Native::Insert),
    ("remove", Native::Remove),
    ("clear", Native::Clear),
    ("move", Native::Move),
    ("sort", Native::Sort),
    ("foreach foreachi", Native::Foreach),
];
const WORLD: Listing = &[
    ("read", Native::Read),
    ("read_all", Native::ReadAll),
    ("count items", Native::Count),
    ("call write", Native::Call),
    ("trade", Native::Trade),
    ("lock sleep", Native::Rest),
    ("all", Native::All),
    ("destroy", Native::Destroy),
    ("store", Native::Open),
    ("after cancel emit every now unwatch watch", Native::Tell),
    ("send spawn", Native::Send),
];
const STORE: Listing = &[("get", Native::GetKey), ("count page top", Native::ListKeys), ("set", Native::SetKey)];

fn look_up(listing: Listing, name: &str) -> Option<Native> {
    listing.iter().find(|(names, _)| names.split(' ').any(|listed| listed == name)).map(|(_, native)| *native)
}

pub fn global(name: &str) -> Option<Origin> {
    match name {
        "world" => Some(Origin::Library(Library::World)),
        "table" => Some(Origin::Library(Library::Table)),
        "bit32" | "buffer" | "math" | "string" | "utf8" | "vector" => Some(Origin::Library(Library::Plain)),
        _ => look_up(GLOBALS, name).map(Origin::Native),
    }
}

/// What a library may have under this name, or under one that is computed.
pub fn members(library: Library, name: Option<&str>) -> impl Iterator<Item = Native> {
    let (listing, other) = match library {
        Library::World => (WORLD, Native::Unknown),
        Library::Table => (TABLE, Native::Unknown),
        Library::Store => (STORE, Native::Unknown),
        Library::Plain => (&[][..], Native::Text),
    };
    let all = listing.iter().map(|(_, native)| *native).filter(move |_| name.is_none());
    all.chain(name.map(|name| look_up(listing, name).unwrap_or(other)))
}

pub fn is_string_method(name: &str) -> bool {
    matches!(name, "byte" | "char" | "find" | "format" | "gmatch" | "gsub" | "len" | "lower" | "match" | "pack")
        || matches!(name, "packsize" | "rep" | "reverse" | "split" | "sub" | "unpack" | "upper")
}

impl Values<'_> {
    pub fn call_native(&mut self, native: Native, arguments: List) -> List {
        let ([first, second, third, _, fifth, _], any) = (arguments, self.sets.union_of(arguments));
        let result = match native {
            Native::Text => return [self.make_text(any, third); WIDTH],
            Native::Inspect => Value::EMPTY,
            Native::Identity => return arguments,
            Native::Select => return [any; WIDTH],
            Native::Assert => {
                self.throw(second);
                return arguments;
            }
            Native::Error => self.throw(first),
            Native::Pcall => {
                let results = self.call(first, skip(arguments, 1));
                let caught = list_of([self.caught()]);
                return self.protected(results, caught);
            }
            Native::Xpcall => {
                let (results, caught) = (self.call(first, skip(arguments, 2)), self.caught());
                let handled = self.call_late(second, list_of([caught]));
                return self.protected(results, handled);
            }
            Native::Print => {
                self.encode(any);
                self.operate(any)
            }
            Native::Require => {
                let modules = self.program.modules(self.literal.map(|path| self.names[path as usize]));
                let values: Vec<_> = modules.map(|main| self.read(Cell::Result(main, 0))).collect();
                self.sets.union_of(values)
            }
            Native::GetMetatable => {
                let own = [self.metatables(first), self.metamethod(first, "__metatable")];
                let of_strings = self.just(Origin::Data);
                self.sets.union_of(own.into_iter().chain([of_strings]))
            }
            Native::SetMetatable => {
                self.write_of(first, Cell::Metatable, second);
                first
            }
            Native::NewProxy => {
                let proxy = self.new_table();
                self.write_of(proxy, Cell::Metatable, proxy);
                proxy
            }
            Native::Pairs => {
                self.next(first);
                return list_of([self.just(Origin::Native(Native::Next)), first]);
            }
            Native::Next => return self.next(first),
            Native::Unpack => return [self.get(first, None, second); WIDTH],
            Native::Search => {
                let entries = self.get_any(first);
                let compared = self.sets.union(entries, any);
                self.operate(compared)
            }
            Native::Pack => self.table_of(any),
            Native::Clone => {
                let ([keys, values, ..], copy) = (self.next(first), self.new_table());
                self.set(copy, None, keys, values);
                let metatables = self.metatables(first);
                self.write_of(copy, Cell::Metatable, metatables);
                copy
            }
            Native::Insert => {
                let value = self.sets.union(second, third);
                self.set(first, None, second, value);
                first
            }
            Native::Remove => {
                self.set_any(first, Value::EMPTY);
                self.get_any(first)
            }
            Native::Clear => {
                self.set_any(first, Value::EMPTY);
                self.uses.extend(self.sets.has(first, Origin::State).then_some(Use::ChangesAnyField));
                Value::EMPTY
            }
            Native::Move => {
                // The fifth argument may be nil.
                let (entries, target) = (self.get_any(first), self.sets.union(first, fifth));
                self.set_any(target, entries);
                target
            }
            Native::Sort => {
                let entries = self.get_any(first);
                self.set_any(first, Value::EMPTY);
                self.call(second, list_of([entries; 2]));
                self.operate(entries)
            }
            Native::Foreach => {
                let earlier = self.uses.len();
                let entry = self.next(first);
                self.late_uses.extend(&self.uses[earlier..]);
                self.call_late(second, entry)[0]
            }
            Native::All => {
                let branches = self.get_any(first);
                let results = self.call(branches, List::default());
                // An error from a branch that has ended is raised after the others' waits.
                let (thrown, earlier) = (self.read(Cell::Thrown), self.uses.len());
                self.encode(thrown);
                self.late_uses.extend(&self.uses[earlier..]);
                self.uses.push(Use::Waits(Wait::Join));
                self.table_of(results[0])
            }
            Native::Open => self.just(Origin::Store(self.literal)),
            Native::GetKey | Native::ListKeys | Native::SetKey => self.use_store(native, first, any),
            _ => return [self.ask_world(native, arguments, any); WIDTH],
        };
        list_of([result])
    }

    fn make_text(&mut self, any: Value, replacement: Value) -> Value {
        let own = self.derived(any);
        let made = [self.just(Origin::Data), self.operate(any)];
        if replacement == Value::EMPTY {
            return self.sets.union_of(made);
        }
        let functions: Vec<_> =
            self.sets.members(replacement).filter(|it| *it != Origin::Native(Native::Text)).collect();
        let functions = self.sets.of(&functions);
        let replaced = [self.get(replacement, None, own), self.call(functions, [own; WIDTH])[0]];
        let replaced = replaced.map(|value| self.derived(value));
        self.sets.union_of(made.into_iter().chain(replaced))
    }

    fn table_of(&mut self, entries: Value) -> Value {
        let table = self.new_table();
        self.set_any(table, entries);
        table
    }

    fn throw(&mut self, error: Value) -> Value {
        self.encode(error);
        self.operate(error);
        self.write(Cell::Thrown, error);
        Value::EMPTY
    }

    fn caught(&mut self) -> Value {
        let errors = [self.read(Cell::Thrown), self.just(Origin::Data)];
        self.sets.union_of(errors)
    }

    fn protected(&mut self, results: List, on_error: List) -> List {
        let either = self.either(results, on_error);
        self.prepend(Value::EMPTY, either)
    }

    fn use_store(&mut self, native: Native, stores: Value, any: Value) -> Value {
        let mut found = Vec::new();
        for store in self.sets.members(stores) {
            let Origin::Store(name) = store else { continue };
            self.uses.push(match native {
                Native::GetKey => Use::ReadsStore(name),
                Native::ListKeys => Use::ListsStore(name),
                _ => Use::ChangesStore(name),
            });
            found.push(Origin::Stored(name));
        }
        // It is a copy that is stored, so only the id can come back.
        let inside = self.encode(any);
        let own = if native == Native::SetKey { self.derived(inside) } else { Value::EMPTY };
        self.write(Cell::AllEntries(Origin::Stored(None)), own);
        let found = [self.sets.of(&found), self.read(Cell::AllEntries(Origin::Stored(None)))];
        let found = [found[0], self.derived(found[1])];
        self.sets.union_of(found)
    }

    fn ask_world(&mut self, native: Native, [first, _, _, options, ..]: List, any: Value) -> Value {
        let ids = if native == Native::ReadAll { self.get_any(first) } else { first };
        let (own, is_own) = (self.derived(ids), self.sets.has(ids, Origin::OwnId));
        self.encode(any);
        let uses = match native {
            Native::Read | Native::ReadAll => [Some(Use::Waits(Wait::Read)), is_own.then_some(Use::ReadsAnyField)],
            Native::Count => [Some(Use::Waits(Wait::Read)), is_own.then_some(Use::CountsItems)],
            Native::Call => {
                let offer = self.key("offer");
                let has_offer = self.get(options, Some(offer), Value::EMPTY) != Value::EMPTY;
                self.uses.extend(has_offer.then_some(Use::Trades));
                [Some(Use::Waits(Wait::Call)), is_own.then_some(Use::CallsItself)]
            }
            Native::Trade => [Some(Use::Waits(Wait::Trade)), Some(Use::Trades)],
            Native::Rest => [Some(Use::Waits(Wait::Rest)), None],
            Native::Destroy => [Some(Use::Destroys), None],
            Native::Tell => [None, None],
            Native::Send => [Some(Use::Sends), None],
            _ => return self.give_up(),
        };
        self.uses.extend(uses.into_iter().flatten());
        let data = self.just(Origin::Data);
        if !matches!(native, Native::Read | Native::ReadAll) {
            return data;
        }
        // A view of the object itself has its id, and gets its state only as the answer arrives.
        self.late_uses.extend(is_own.then_some(Use::ReadsAnyField));
        self.sets.union(data, own)
    }

    fn give_up(&mut self) -> Value {
        self.sets.give_up();
        Value::EMPTY
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heap::Heap;
    use crate::library::names_in;
    use crate::luau::Known;

    /// A global that is missing would be taken to do nothing, and a member would make its script unsure.
    #[test]
    fn all_that_scripts_are_given_is_listed() {
        let heap = Heap::new(None);
        let stack = heap.vm.main();
        stack.push_globals();
        for name in names_in(stack).iter().filter(|name| *name != "_VERSION") {
            assert!(global(name).is_some(), "{name}");
        }
        let check =
            |listing| names_in(stack).iter().for_each(|name| assert!(look_up(listing, name).is_some(), "{name}"));
        for (library, listing) in [("world", WORLD), ("table", TABLE)] {
            stack.get_field(library);
            check(listing);
            stack.pop(1);
        }
        stack.get_field("string");
        names_in(stack).iter().for_each(|name| assert!(is_string_method(name), "{name}"));
        stack.push_known(Known::StoreMeta);
        stack.get_field("__index");
        check(STORE);
    }
}
