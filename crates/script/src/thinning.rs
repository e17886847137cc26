//! Lets go of the handlers of a loaded script that one handler does not need.
//!
//! Most of a script is handlers that seldom run. A *thin* copy has a smaller table of handlers, and the collector frees whatever
//! only the whole table could reach. A handler can see that table only through `self`. If none uses `self` but to fetch constant
//! fields, it can reach only the members that its own constants name.

use crate::Needs;
use crate::luau::{Kind, Prototype, Ref, Stack, Table, Val};
use lanternfall_model::{Name, Set};

/// About what Luau takes for a string beside its text, a closure or a table beside its parts, and each of those parts.
const STRING_BYTES: usize = 32;
const HEADER_BYTES: usize = 64;
const PLACE_BYTES: usize = 32;

/// A table that serves this handler as `whole` does, and about how many bytes it keeps alive. None if that cannot be shown.
pub fn thin(stack: Stack, whole: &Ref, needs: Needs, handler: &Name) -> Option<(Ref, usize)> {
    let whole = stack.kept(whole).table().filter(|table| table.metatable().is_none() && !needs.has_whole_self())?;
    let first = stack.new_text(handler.as_bytes());
    whole.field(first).closure()?;
    let (thin, mut names) = (stack.new_table(0, 1), vec![first]);
    while let Some(name) = names.pop() {
        let member = whole.field(name);
        if !member.is_nil() && thin.field(name).is_nil() {
            thin.set(stack, name, member);
            names.extend(member.closure().into_iter().flat_map(|it| it.prototype().constants()));
        }
    }
    stack.set_frozen(thin.value(), true);
    Some((stack.keep_value(thin.value()), bytes_behind(stack, thin)))
}

/// It counts what the script shares with others too, but for the library's globals.
fn bytes_behind<'a>(stack: Stack<'a>, root: Table<'a>) -> usize {
    let (top, mut bytes, mut found) = (stack.top(), 0, vec![root.value()]);
    stack.reserve(2);
    stack.push_globals();
    let mut seen = Set::from_iter([0, stack.identity(-1)]);
    while let Some(value) = found.pop() {
        if !seen.insert(value.identity()) {
            continue;
        }
        stack.set_top(top);
        stack.push(value);
        if let Some(text) = value.text() {
            bytes += STRING_BYTES + text.len();
        } else if let Some(table) = value.table() {
            bytes += HEADER_BYTES + PLACE_BYTES * table.places();
            found.extend(table.elements().chain(table.fields().flat_map(|(key, value)| [key, value])));
            found.extend(table.metatable().map(Table::value));
        } else if let Some(closure) = value.closure() {
            bytes += HEADER_BYTES + PLACE_BYTES * closure.upvalues().count();
            bytes += bytes_of_code(closure.prototype(), &mut seen, &mut found);
            found.extend(closure.upvalues().chain([closure.globals().value()]));
        } else if value.kind() == Kind::Function {
            for _ in (1..).take_while(|number| stack.push_upvalue_of(top + 1, *number)) {
                found.push(stack.at(-1));
                stack.pop(1);
            }
        } else {
            bytes += HEADER_BYTES;
            found.extend(stack.push_metatable(-1).then(|| stack.at(-1)));
        }
    }
    stack.set_top(top);
    bytes
}

fn bytes_of_code<'a>(outermost: Prototype<'a>, seen: &mut Set<usize>, found: &mut Vec<Val<'a>>) -> usize {
    let (mut bytes, mut functions) = (0, vec![outermost]);
    while let Some(function) = functions.pop() {
        if seen.insert(function.code().as_ptr().addr()) {
            bytes += function.bytes();
            found.extend(function.constants());
            functions.extend(function.children());
        }
    }
    bytes
}
