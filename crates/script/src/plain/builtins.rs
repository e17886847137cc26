//! What each function of the library can do to the handler's object, if its arguments are only data.

use crate::luau::{Known, Stack, Table, Val};
use lanternfall_model::Map;

#[derive(Clone, Copy, PartialEq)]
pub enum Builtin {
    /// It uses no part, changes no table and never waits.
    Pure,
    /// It is pure too, but shows when it was called.
    Now,
    /// It changes the table that is its first argument.
    Edit,
    /// The same, and it runs a function that it is given.
    Sort,
    /// `pairs` or `ipairs`.
    Pairs,
    /// Loops call it with their three values.
    Iterate,
    Pcall,
    /// It runs functions that it is given, and those may wait.
    Indirect,
    All,
    Read,
    /// It reads only items.
    Count,
    ReadAll,
    Write,
    Call,
    Trade,
    Sleep,
    Lock,
    Mint,
    Offer,
    /// It may wait for other handlers of its object, or changes a part that no reach has.
    Lifecycle,
    Send,
    Emit,
    Spawn,
    SetTimer,
    Cancel,
    Watch,
    Listen,
    Open,
    Get,
    Set,
    List,
}

/// Each with its library and its names there. No name stands for the whole library.
const KNOWN: [(Builtin, &str, &str); 37] = [
    (Builtin::Pure, "", "assert error next print rawequal select tonumber tostring type typeof unpack"),
    (Builtin::Pure, "bit32", ""),
    (Builtin::Pure, "math", ""),
    (Builtin::Pure, "string", ""),
    (Builtin::Pure, "utf8", ""),
    (Builtin::Pure, "vector", ""),
    (Builtin::Pure, "table", "clone concat create find getn isfrozen maxn pack unpack"),
    (Builtin::Now, "world", "near now"),
    (Builtin::Edit, "table", "clear insert remove"),
    (Builtin::Sort, "table", "sort"),
    (Builtin::Pairs, "", "ipairs pairs"),
    (Builtin::Iterate, "", crate::order::ITERATE),
    (Builtin::Pcall, "", "pcall"),
    (Builtin::Indirect, "", "xpcall"),
    (Builtin::All, "world", "all"),
    (Builtin::Read, "world", "read"),
    (Builtin::Count, "world", "count items item"),
    (Builtin::ReadAll, "world", "read_all"),
    (Builtin::Write, "world", "write"),
    (Builtin::Call, "world", "call"),
    (Builtin::Trade, "world", "trade"),
    (Builtin::Sleep, "world", "sleep"),
    (Builtin::Lock, "world", "lock"),
    (Builtin::Mint, "world", "mint"),
    (Builtin::Offer, "world", "offer"),
    (Builtin::Lifecycle, "world", "burn destroy sense"),
    (Builtin::Send, "world", "send"),
    (Builtin::Emit, "world", "emit"),
    (Builtin::Spawn, "world", "spawn"),
    (Builtin::SetTimer, "world", "after every"),
    (Builtin::Cancel, "world", "cancel"),
    (Builtin::Watch, "world", "watch unwatch"),
    (Builtin::Listen, "world", "listen unlisten"),
    (Builtin::Open, "world", "store"),
    (Builtin::Get, STORE, "get"),
    (Builtin::Set, STORE, "set"),
    (Builtin::List, STORE, "count page top ahead"),
];
/// Stands for the methods of stores.
const STORE: &str = ":";

/// Those of one VM, by identity, so that neither an alias nor a script's own global of the same name misleads.
pub struct Builtins(Map<usize, Builtin>);

impl Builtins {
    #[cold]
    pub fn of_library(stack: Stack) -> Builtins {
        stack.push_globals();
        let globals = stack.at(-1);
        stack.pop(1);
        let mut all = Map::default();
        for (builtin, library, names) in KNOWN {
            let library = match library {
                "" => globals.table(),
                STORE => store_methods(stack),
                _ => globals.table().and_then(|globals| globals.field(stack.new_text(library.as_bytes())).table()),
            };
            for (name, function) in library.expect("the library is installed").fields() {
                if names.is_empty() || names.split(' ').any(|listed| name.utf8() == Some(listed)) {
                    all.insert(function.identity(), builtin);
                }
            }
        }
        // Constants such as `math.pi` have no identity.
        all.remove(&0);
        Builtins(all)
    }

    pub fn get(&self, function: Val) -> Option<Builtin> {
        self.0.get(&function.identity()).copied()
    }
}

pub fn store_methods(stack: Stack<'_>) -> Option<Table<'_>> {
    fallback_of(stack, stack.known_table(Known::StoreMeta)).table()
}

fn fallback_of<'a>(stack: Stack<'a>, metatable: Table<'a>) -> Val<'a> {
    metatable.field(stack.key(b"__index"))
}

/// Tables may fall back on each other in a ring.
const FALLBACKS_MAX: usize = 4;

/// The table, and those that `look_up` may fall back on.
pub fn with_fallbacks<'a>(stack: Stack<'a>, table: Table<'a>) -> impl Iterator<Item = Table<'a>> {
    std::iter::successors(Some(table), move |table| fallback_of(stack, table.metatable()?).table()).take(FALLBACKS_MAX)
}

/// The value of `table[key]` for a key that is text. None if finding it would call a function.
pub fn look_up<'a>(stack: Stack<'a>, mut table: Table<'a>, key: Val<'a>) -> Option<Val<'a>> {
    for _ in 0..FALLBACKS_MAX {
        let value = table.field(key);
        let fallback = table.metatable().filter(|_| value.is_nil()).map(|it| fallback_of(stack, it));
        match fallback.filter(|fallback| !fallback.is_nil()) {
            Some(fallback) => table = fallback.table()?,
            None => return Some(value),
        }
    }
    None
}
