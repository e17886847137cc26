//! Reuses the small tables that the engine makes for handlers: events, views, and decoded maps and lists.
//!
//! Nothing that a handler touched can be reached once it has ended, because modules are frozen and state is encoded.
//! So its tables can go straight to the next handler while they are still in the CPU's cache, with no collection.
//! A table is reused only if its room is as it was made, so that no script can tell it from a new one.

use crate::luau::{Known, Ref, Room, Stack, Table};
use std::cell::RefCell;

/// A list has exactly the room that it needs, because `#` depends on that when it has gaps.
const LIST_ELEMENTS: usize = 16;
/// The sizes of lists, then maps of 4 fields and of 8.
const SIZES: usize = LIST_ELEMENTS + 3;
const PER_HANDLER: usize = 64;
const SPARE_OF_A_SIZE: usize = 256;
const TABLE_BYTES: usize = 64;

struct Record {
    table: Ref,
    room: Room,
    size: usize,
}

/// The tables that one handler has.
#[derive(Default)]
pub struct Lent {
    records: Vec<Record>,
    pub bytes: usize,
}

#[derive(Default)]
struct Pool {
    spare: [Vec<Record>; SIZES],
    /// Those of the running handler.
    lent: Lent,
}

#[derive(Default)]
pub struct Records(RefCell<Pool>);

impl Records {
    /// Call it before and after a slice, with the handler's own list.
    pub fn swap_lent(&self, lent: &mut Lent) {
        std::mem::swap(&mut self.0.borrow_mut().lent, lent);
    }
}

#[inline]
fn lend(stack: Stack<'_>, size: usize, elements: usize, fields: usize) -> Table<'_> {
    let pool = &mut *stack.records().0.borrow_mut();
    if pool.lent.records.len() == PER_HANDLER {
        return stack.new_table(elements, fields);
    }
    let record = pool.spare[size].pop().unwrap_or_else(|| new_record(stack, size, elements, fields));
    let table = table_of(stack, &record);
    pool.lent.records.push(record);
    pool.lent.bytes += TABLE_BYTES + 16 * elements + 32 * fields;
    table
}

#[cold]
fn new_record(stack: Stack, size: usize, elements: usize, fields: usize) -> Record {
    let table = stack.new_table(elements, fields);
    stack.push(table.value());
    let record = Record { table: stack.keep(-1), room: table.room(), size };
    stack.pop(1);
    record
}

fn table_of<'a>(stack: Stack<'a>, record: &Record) -> Table<'a> {
    stack.kept(&record.table).table().expect("a record is a table")
}

/// An empty table with room for so many named fields.
#[inline]
pub fn map(stack: Stack<'_>, fields: usize) -> Table<'_> {
    match fields {
        0..=4 => lend(stack, SIZES - 2, 0, 4),
        5..=8 => lend(stack, SIZES - 1, 0, 8),
        _ => stack.new_table(0, fields),
    }
}

/// An empty table that is encoded as a list even when it stays empty.
#[inline]
pub fn list(stack: Stack<'_>, elements: usize) -> Table<'_> {
    let list =
        if elements <= LIST_ELEMENTS { lend(stack, elements, elements, 0) } else { stack.new_table(elements, 0) };
    list.set_metatable(stack, stack.known_table(Known::ListMark));
    list
}

/// Takes back an ended handler's tables.
#[inline]
pub fn take_back(stack: Stack, lent: &mut Lent) {
    let mut pool = stack.records().0.borrow_mut();
    lent.bytes = 0;
    while let Some(record) = lent.records.pop() {
        let (table, spare) = (table_of(stack, &record), &mut pool.spare[record.size]);
        if table.room() == record.room && spare.len() < SPARE_OF_A_SIZE {
            table.wipe(stack);
            spare.push(record);
        } else {
            stack.release(record.table);
        }
    }
}
