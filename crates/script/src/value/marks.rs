//! What a Luau table cannot say of the value that it was decoded from: that it is a list, and where its nulls were.
//!
//! The table carries that in a *mark*, a metatable that scripts do not see. So it goes wherever the table goes, and a
//! part of the state that a handler only moves, or leaves alone, is encoded as it was. Lists without nulls share one mark.

use crate::luau::{Known, Stack, Table, Val};
use crate::releases::Quirk;
use lanternfall_model::packed::Fields;
use lanternfall_model::{Packed, Value};

#[derive(Clone, Copy)]
pub enum Mark<'a> {
    Unmarked,
    /// A byte for each element that the list came with, which is 1 for a null. It is empty if none was.
    List(&'a [u8]),
    /// The fields that were null.
    Map(Fields<'a>),
    /// The script's own metatable.
    Foreign,
}

/// In a mark with nulls, the elements that hold a list's and a map's.
const OF_LIST: usize = 0;
const OF_MAP: usize = 1;

pub fn install(stack: Stack) {
    stack.push_table(0, 0);
    stack.freeze(-1);
    stack.make_known(Known::ListMark);
    stack.push_table(0, 1);
    stack.push_bool(false);
    stack.set_field("__metatable");
    stack.freeze(-1);
    stack.make_known(Known::MarkOfMarks);
}

impl<'a> Mark<'a> {
    #[inline]
    pub fn of(stack: Stack<'a>, table: Table<'a>) -> Mark<'a> {
        let Some(mark) = table.metatable() else { return Mark::Unmarked };
        if stack.is_known(mark, Known::ListMark) {
            return Mark::List(&[]);
        }
        if !mark.metatable().is_some_and(|outer| stack.is_known(outer, Known::MarkOfMarks)) {
            return Mark::Foreign;
        }
        let nulls = |at| mark.element(at).and_then(Val::text);
        match nulls(OF_MAP).map(Value::read) {
            Some(Value::Map(fields)) => Mark::Map(fields),
            _ => Mark::List(nulls(OF_LIST).unwrap_or_default()),
        }
    }
}

fn attach<'a>(stack: Stack<'a>, table: Table<'a>, at: usize, nulls: &[u8]) {
    let mark = stack.new_table(2, 0);
    mark.set_element(stack, at, stack.new_text(nulls));
    mark.set_metatable(stack, stack.known_table(Known::MarkOfMarks));
    stack.push(mark.value());
    stack.freeze(-1);
    stack.pop(1);
    table.set_metatable(stack, mark);
}

/// Records that the nils among the first `count` elements of a list are nulls.
#[cold]
pub fn keep_null_elements<'a>(stack: Stack<'a>, list: Table<'a>, count: usize) {
    let nulls: Vec<u8> = (0..count).map(|at| list.element(at).is_none_or(Val::is_nil).into()).collect();
    if nulls.contains(&1) && !stack.rules().have(Quirk::LooseTables) {
        attach(stack, list, OF_LIST, &nulls);
    }
}

/// Records which of the fields that a table was decoded from are null.
#[cold]
pub fn keep_null_fields<'a>(stack: Stack<'a>, map: Table<'a>, fields: Fields) {
    if stack.rules().have(Quirk::LooseTables) {
        return;
    }
    let nulls = Packed::build(|writer| {
        writer.map();
        for (key, nil) in fields.filter(|(_, value)| value.is_empty()) {
            writer.chunk(key);
            writer.chunk(nil);
        }
    });
    attach(stack, map, OF_MAP, nulls.bytes());
}
