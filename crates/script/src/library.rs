//! The globals that scripts get.
//!
//! Luau has no safepoints inside most builtins, so each one whose work grows with its arguments has a guard. The
//! guard charges for that work before the builtin runs, and the meter refuses what would take too long.

use crate::budget::*;
use crate::context::Context;
use crate::luau::{Flow, Kind, Known, Native, Slot, Stack};
use crate::meter::Stop;
use crate::value::marks::{self, Mark};
use crate::{failure, order, state, value, world};
use lanternfall_model::{Code, Error, whole};
use std::ffi::CStr;

/// What is kept of Luau's libraries. Everything else is removed, so a new Luau adds nothing unseen.
const KEPT: [(&str, &str); 4] = [
    (
        "",
        "assert error getmetatable ipairs pcall rawequal rawget rawlen rawset select setmetatable tonumber tostring \
         type typeof unpack xpcall bit32 math string table utf8 vector _VERSION",
    ),
    ("string", "byte char find format gmatch gsub len lower match rep reverse split sub upper"),
    ("table", "clear clone concat create find freeze getn insert isfrozen move pack remove sort unpack"),
    ("utf8", "char charpattern codepoint codes len offset"),
];

/// Builtins that the compiler must not turn into fast calls, which would skip their guards.
pub const GUARDED_FAST_CALLS: [&str; 8] =
    ["getmetatable", "rawget", "setmetatable", "tonumber", "unpack", "table.clear", "table.create", "table.unpack"];

type Guarded = Result<Flow, Error>;

fn afford(stack: Stack, cost: usize) -> Guarded {
    stack.meter().work(cost.saturating_add(20))?;
    Ok(Flow::Builtin)
}

fn within(amount: usize, limit: usize, what: &str) -> Result<(), Error> {
    if amount > limit { Err(Code::Limit.because(format!("{what} is limited to {limit}"))) } else { Ok(()) }
}

fn text_length(stack: Stack, slot: Slot) -> usize {
    stack.text(slot).map_or(0, <[u8]>::len)
}

fn list_length(stack: Stack, slot: Slot) -> usize {
    if stack.kind(slot) == Kind::Table { stack.length(slot) } else { 0 }
}

/// How many indices lie between two optional arguments.
fn span(stack: Stack, first: Slot, last: Slot) -> usize {
    let first = stack.coerced_integer(first).unwrap_or(1);
    (stack.coerced_integer(last).unwrap_or(list_length(stack, 1) as i64) - first + 1).max(0) as usize
}

fn scan_text(stack: Stack, _: &mut Context) -> Guarded {
    afford(stack, text_length(stack, 1))
}

/// A long id that was sent as a string must not be rounded after all.
fn tonumber(stack: Stack, context: &mut Context) -> Guarded {
    let flow = scan_text(stack, context)?;
    let digits = stack.at(1).utf8().map(str::trim_ascii).filter(|_| stack.coerced_integer(2).unwrap_or(10) == 10);
    match digits.filter(|digits| whole::loses_digits(digits)) {
        Some(digits) => Err(whole::too_large(digits)),
        None => Ok(flow),
    }
}

/// For builtins that take any number of numbers, each of which may be long text.
fn scan_arguments(stack: Stack, _: &mut Context) -> Guarded {
    afford(stack, (1..=stack.top()).map(|slot| 5 + text_length(stack, slot)).sum())
}

fn search_plainly(stack: Stack) -> Guarded {
    let text = text_length(stack, 1);
    within(text * text_length(stack, 2), SEARCH_WORK, "text length times needle length")?;
    afford(stack, text / 16)
}

/// Matching has safepoints of its own. Between two of them it scans the text at most once.
fn match_pattern(stack: Stack, _: &mut Context) -> Guarded {
    let (text, pattern) = (text_length(stack, 1), stack.text(2).unwrap_or_default());
    within(text.max(1) * pattern.len(), PATTERN_WORK, "text length times pattern length")?;
    if pattern.windows(2).any(|pair| matches!(pair, [b'%', b'b' | b'1'..=b'9'])) {
        within(text, SEARCH_WORK.isqrt(), "the length of text matched with %b or a back-reference")?;
    }
    afford(stack, text / 16 + pattern.len())
}

fn find(stack: Stack, context: &mut Context) -> Guarded {
    let is_plain = stack.is_true(4) || !stack.text(2).unwrap_or_default().iter().any(|c| b"^$*+?.([%-".contains(c));
    if is_plain { search_plainly(stack) } else { match_pattern(stack, context) }
}

fn split(stack: Stack, _: &mut Context) -> Guarded {
    stack.meter().charge(text_length(stack, 1) * 10);
    search_plainly(stack)?;
    // The builtin makes all its pieces in one step. Making them here first pays for any that collide.
    let separator = if stack.kind(2) == Kind::Nil { b"," } else { stack.coerced_text(2).unwrap_or_default() };
    if let (Some(text), false) = (stack.text(1), separator.is_empty()) {
        let mut start = 0;
        for end in memchr::memmem::find_iter(text, separator) {
            stack.new_text(&text[start..end]);
            stack.meter().work(0)?;
            start = end + separator.len();
        }
    }
    Ok(Flow::Builtin)
}

/// The allocator would let a result through whose block is a power of two.
fn repeat(stack: Stack, _: &mut Context) -> Guarded {
    // A number is turned into text, of one byte at least.
    let bytes = stack.text(1).map_or(1, <[u8]>::len) * stack.coerced_integer(2).unwrap_or(0).max(0) as usize;
    if bytes > STRING_BYTES { Err(stack.meter().stop(Stop::String).into()) } else { Ok(Flow::Builtin) }
}

/// Replaces a reference that would be shown by its address, which differs from run to run.
fn hide_address(stack: Stack, slot: Slot) {
    if matches!(stack.kind(slot), Kind::Table | Kind::Function) && !stack.has_metamethod(slot, c"__tostring") {
        stack.push_text(stack.type_name(slot));
        stack.replace(slot);
    }
}

fn tostring(stack: Stack, _: &mut Context) -> Guarded {
    hide_address(stack, 1);
    Ok(Flow::Builtin)
}

fn format(stack: Stack, _: &mut Context) -> Guarded {
    within(stack.top() as usize, FORMAT_ARGUMENTS + 1, "the number of arguments to string.format")?;
    (2..=stack.top()).for_each(|slot| hide_address(stack, slot));
    afford(stack, (1..=stack.top()).map(|slot| 60 + text_length(stack, slot) * 2).sum())
}

fn print(stack: Stack, _: &mut Context) -> Guarded {
    within(stack.top() as usize, FORMAT_ARGUMENTS, "the number of arguments to print")?;
    (1..=stack.top()).filter(|slot| stack.kind(*slot) == Kind::Function).for_each(|slot| hide_address(stack, slot));
    Ok(Flow::BuiltinOnText)
}

/// Shows a plain table as JSON.
fn print_texts(stack: Stack, context: &mut Context) -> Guarded {
    let mut parts = Vec::new();
    for slot in 1..=stack.top() {
        let part = match stack.text(slot) {
            Some(text) => failure::clipped(text),
            None => context.encode(stack, slot, "").map_or("table".into(), |table| {
                stack.meter().charge(table.bytes().len() * 20);
                table.to_json().to_string()
            }),
        };
        stack.meter().work(200 + part.len())?;
        parts.push(part);
    }
    if let Some(host) = context.host.as_deref_mut() {
        host.print(&failure::clipped(parts.join("\t").as_bytes()));
    }
    Ok(Flow::Return(0))
}

fn sort(stack: Stack, _: &mut Context) -> Guarded {
    // A native comparator would run with no safepoints.
    if stack.is_native(2) {
        return Err(Code::Invalid.because("table.sort needs a comparator written in Luau"));
    }
    let count = list_length(stack, 1);
    let mut round_cost = count * 15;
    if stack.kind(2) == Kind::Nil {
        for index in 1..=count {
            stack.get_element(1, index);
            round_cost += text_length(stack, -1) / 8;
            stack.pop(1);
        }
    }
    afford(stack, round_cost * (count.max(1).ilog2() as usize + 1))
}

fn unpack(stack: Stack, _: &mut Context) -> Guarded {
    let count = span(stack, 2, 3);
    within(count, UNPACKED_VALUES, "the number of values from unpack")?;
    afford(stack, count * 4)
}

fn shift(stack: Stack, has_position: bool) -> Guarded {
    let position = stack.coerced_integer(2).filter(|position| has_position && *position > 0);
    afford(stack, position.map_or(0, |position| list_length(stack, 1).saturating_sub(position as usize)))
}

/// A mark is the engine's own.
fn getmetatable(stack: Stack, _: &mut Context) -> Guarded {
    if let Some(Mark::List(_) | Mark::Map(_)) = stack.at(1).table().map(|table| Mark::of(stack, table)) {
        stack.push_nil();
        return Ok(Flow::Return(1));
    }
    Ok(Flow::Builtin)
}

fn setmetatable(stack: Stack, _: &mut Context) -> Guarded {
    if stack.kind(2) == Kind::Table {
        stack.push_copy(2);
        refuse_weak(stack)?;
        stack.pop(1);
    }
    afford(stack, 0)
}

/// A weak table would show when the collector runs.
pub fn refuse_weak(stack: Stack) -> Result<(), Error> {
    stack.get_field("__mode");
    let is_weak = stack.kind(-1) != Kind::Nil;
    stack.pop(1);
    if is_weak { Err(Code::Invalid.because("weak tables (__mode) are not available")) } else { Ok(()) }
}

fn rawget(stack: Stack, context: &mut Context) -> Guarded {
    if !stack.is(1, Known::StateProxy) {
        return Ok(Flow::Builtin);
    }
    context.push_field(stack, 2)?;
    Ok(Flow::Return(1))
}

fn clone(stack: Stack, context: &mut Context) -> Guarded {
    if !stack.is(1, Known::StateProxy) {
        return afford(stack, 0);
    }
    value::push(stack, context.read_whole_state(stack)?.bytes())?;
    Ok(Flow::Return(1))
}

fn clear(stack: Stack, context: &mut Context) -> Guarded {
    if !stack.is(1, Known::StateProxy) {
        return afford(stack, 100 + list_length(stack, 1));
    }
    context.replace_state(stack, None)?;
    Ok(Flow::Return(0))
}

fn random(stack: Stack, context: &mut Context) -> Guarded {
    let bound = |slot| stack.number(slot).filter(|number| number.abs() <= 2f64.powi(53)).map(|number| number as i64);
    let range = match stack.top() {
        0 => {
            stack.push_number((context.random(stack)? >> 11) as f64 / 2f64.powi(53));
            return Ok(Flow::Return(1));
        }
        1 => Some(1).zip(bound(1)),
        _ => bound(1).zip(bound(2)),
    };
    let Some((low, high)) = range.filter(|(low, high)| low <= high) else {
        return Err(Code::Invalid.because("math.random needs a range of numbers that is not empty"));
    };
    let offset = (u128::from(context.random(stack)?) * (high - low + 1) as u128) >> 64;
    stack.push_number((low + offset as i64) as f64);
    Ok(Flow::Return(1))
}

fn randomseed(stack: Stack, context: &mut Context) -> Guarded {
    let seed = stack.number(1).ok_or_else(|| Code::Invalid.because("math.randomseed needs a number"))?;
    context.run.random = Some(seed.to_bits());
    Ok(Flow::Return(0))
}

/// Adds a function to the table on top.
pub fn define(stack: Stack, name: &'static CStr, native: impl Native) {
    stack.push_native(name, 0, native);
    stack.set_field(&name.to_string_lossy());
}

/// Puts a guard before a function of the table on top.
fn guard(stack: Stack, name: &'static CStr, native: impl Native) {
    stack.get_field(name.to_bytes());
    stack.push_native(name, 1, native);
    stack.set_field(&name.to_string_lossy());
}

fn in_library(stack: Stack, name: &str, edit: impl FnOnce()) {
    if name.is_empty() {
        stack.push_copy(-1)
    } else {
        stack.get_field(name)
    }
    edit();
    stack.pop(1);
}

/// The string keys of the table on top, in order.
pub fn names_in(stack: Stack) -> Vec<String> {
    let (mut names, mut cursor) = (Vec::new(), 0);
    while stack.next_entry(-1, &mut cursor) {
        names.extend(stack.text(-2).map(|name| String::from_utf8_lossy(name).into_owned()));
        stack.pop(2);
    }
    names.sort();
    names
}

fn guard_strings(stack: Stack) {
    for name in [c"gmatch", c"gsub", c"match"] {
        guard(stack, name, match_pattern);
    }
    for name in [c"lower", c"reverse", c"upper"] {
        guard(stack, name, scan_text);
    }
    guard(stack, c"find", find);
    guard(stack, c"format", format);
    guard(stack, c"rep", repeat);
    guard(stack, c"split", split);
}

fn guard_tables(stack: Stack) {
    guard(stack, c"clear", clear);
    guard(stack, c"clone", clone);
    guard(stack, c"concat", |stack: Stack, _: &mut Context| {
        afford(stack, span(stack, 3, 4).min(BLOCK_BYTES / 16) * 40)
    });
    guard(stack, c"create", |stack: Stack, _: &mut Context| {
        let count = stack.coerced_integer(1).unwrap_or(0).max(0) as usize;
        within(count, BLOCK_BYTES / 16, "the length of a list in memory")?;
        afford(stack, count)
    });
    guard(stack, c"find", |stack: Stack, _: &mut Context| afford(stack, list_length(stack, 1) * 5));
    guard(stack, c"insert", |stack: Stack, _: &mut Context| shift(stack, stack.top() > 2));
    guard(stack, c"move", |stack: Stack, _: &mut Context| afford(stack, span(stack, 2, 3) * 20));
    guard(stack, c"remove", |stack: Stack, _: &mut Context| shift(stack, true));
    guard(stack, c"sort", sort);
    guard(stack, c"unpack", unpack);
}

fn install_globals(stack: Stack) {
    guard(stack, c"getmetatable", getmetatable);
    guard(stack, c"rawget", rawget);
    guard(stack, c"setmetatable", setmetatable);
    guard(stack, c"tonumber", tonumber);
    guard(stack, c"tostring", tostring);
    guard(stack, c"unpack", unpack);
    define(stack, c"print", print_texts);
    guard(stack, c"print", print);
    define(stack, c"pairs", order::pairs);
    define(stack, c"next", order::next);
    stack.get_field("next");
    stack.make_known(Known::Next);
    stack.push_native(c"for", 0, order::iterate);
    stack.set_field(order::ITERATE);
    world::push_library(stack);
    stack.set_field("world");
}

/// Turns a new VM's globals into the scripts' own, and freezes them.
pub fn install(stack: Stack) {
    for (known, text) in [
        (Known::Id, "id"),
        (Known::State, "state"),
        (Known::Version, "version"),
        (Known::AgeMs, "age_ms"),
        (Known::Name, "name"),
        (Known::Args, "args"),
        (Known::Avatar, "avatar"),
        (Known::Offer, "offer"),
        (Known::Give, "give"),
        (Known::Want, "want"),
        (Known::Code, "code"),
        (Known::Message, "message"),
    ] {
        stack.push_text(text);
        stack.make_known(known);
    }
    marks::install(stack);
    state::install(stack);
    failure::install(stack);

    stack.push_globals();
    for (library, kept) in KEPT {
        in_library(stack, library, || {
            for name in names_in(stack).iter().filter(|name| !kept.split(' ').any(|kept| kept == *name)) {
                stack.push_nil();
                stack.set_field(name);
            }
        });
    }
    install_globals(stack);
    in_library(stack, "string", || guard_strings(stack));
    in_library(stack, "table", || guard_tables(stack));
    in_library(stack, "utf8", || {
        [c"codepoint", c"len", c"offset"].into_iter().for_each(|name| guard(stack, name, scan_text));
    });
    for (library, names) in [
        ("bit32", &[c"band", c"bor", c"btest", c"bxor"][..]),
        ("math", &[c"max", c"min"]),
        ("string", &[c"char"]),
        ("utf8", &[c"char"]),
    ] {
        in_library(stack, library, || names.iter().for_each(|name| guard(stack, name, scan_arguments)));
    }
    in_library(stack, "math", || {
        define(stack, c"random", random);
        define(stack, c"randomseed", randomseed);
    });

    for library in ["", "bit32", "math", "string", "table", "utf8", "vector", "world"] {
        in_library(stack, library, || stack.freeze(-1));
    }
    stack.trust_globals(-1);
    // Strings and vectors have one metatable each, which scripts can reach.
    stack.get_field("vector");
    stack.get_field("zero");
    stack.push_text("");
    for primitive in [3, 4] {
        if stack.push_metatable(primitive) {
            stack.freeze(-1);
        }
    }
    stack.set_top(0);
}
