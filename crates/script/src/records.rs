//! Reuses the small tables that the engine makes for handlers: events, views, and decoded maps and lists.
//!
//! Nothing that a handler touched can be reached once it has ended, because modules are frozen and state is encoded.
//! So its tables can go straight to the next handler while they are still in the CPU's cache, with no collection.
//! A table is reused only if its room is as it was made, so that no script can tell it from a new one.
//!
//! It goes only to a handler of the same creator. A script that did find a way to keep one would reach no one else's data.

use crate::luau::{Known, Ref, Room, Stack, Table};
use lanternfall_model::{Map, Name};
use std::cell::RefCell;
use std::mem;

/// A list has exactly the room that it needs, because `#` depends on that when it has gaps.
const LIST_ELEMENTS: usize = 16;
/// The sizes of lists, then maps of 4 fields and of 8.
const SIZES: usize = LIST_ELEMENTS + 3;
const PER_HANDLER: usize = 64;
const SPARE_OF_A_SIZE: usize = 256;
/// Of all creators in one VM.
const SPARE_IN_ALL: usize = 8_192;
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
    creator: Name,
}

/// One creator's spare tables, by size.
type Spare = Box<[Vec<Record>; SIZES]>;

#[derive(Default)]
struct Pool {
    /// The creator that was last served, and its tables.
    creator: Name,
    spare: Spare,
    others: Map<Name, Spare>,
    spare_count: usize,
    /// Those of the running handler. None if no handler is running, or its creator is not known.
    lent: Option<Lent>,
}

impl Pool {
    #[inline]
    fn serve(&mut self, creator: &str) {
        if self.creator != creator {
            let spare = mem::replace(&mut self.spare, self.others.remove(creator).unwrap_or_default());
            self.others.insert(mem::replace(&mut self.creator, Name::new(creator)), spare);
        }
    }

    #[cold]
    fn drop_others(&mut self, stack: Stack) {
        for record in self.others.drain().flat_map(|(_, spare)| *spare).flatten() {
            self.spare_count -= 1;
            stack.release(record.table);
        }
    }
}

#[derive(Default)]
pub struct Records(RefCell<Pool>);

impl Records {
    /// Lends tables to this handler until `end_slice`.
    pub fn begin_slice(&self, lent: &mut Lent, creator: &str) {
        let pool = &mut *self.0.borrow_mut();
        pool.serve(creator);
        lent.creator = pool.creator.clone();
        pool.lent = Some(mem::take(lent));
    }

    pub fn end_slice(&self, lent: &mut Lent) {
        self.0.borrow_mut().lent.take().into_iter().for_each(|used| *lent = used);
    }
}

#[inline]
fn lend(stack: Stack<'_>, size: usize, elements: usize, fields: usize) -> Table<'_> {
    let pool = &mut *stack.records().0.borrow_mut();
    let Some(lent) = pool.lent.as_mut().filter(|lent| lent.records.len() < PER_HANDLER) else {
        return stack.new_table(elements, fields);
    };
    let spare = pool.spare[size].pop().inspect(|_| pool.spare_count -= 1);
    let record = spare.unwrap_or_else(|| new_record(stack, size, elements, fields));
    let table = table_of(stack, &record);
    lent.records.push(record);
    lent.bytes += TABLE_BYTES + 16 * elements + 32 * fields;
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
    let pool = &mut *stack.records().0.borrow_mut();
    lent.bytes = 0;
    if pool.spare_count + pool.others.len() > SPARE_IN_ALL {
        pool.drop_others(stack);
    }
    if !lent.records.is_empty() {
        pool.serve(&lent.creator);
    }
    while let Some(record) = lent.records.pop() {
        let (table, spare) = (table_of(stack, &record), &mut pool.spare[record.size]);
        if table.room() == record.room && spare.len() < SPARE_OF_A_SIZE {
            table.wipe(stack);
            spare.push(record);
            pool.spare_count += 1;
        } else {
            stack.release(record.table);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::heap::Heap;

    #[test]
    fn a_table_is_lent_again_only_to_the_same_creator() {
        let heap = Heap::new(None);
        let stack = heap.vm.main();
        let table_for = |creator: &str| {
            let mut lent = Lent::default();
            stack.records().begin_slice(&mut lent, creator);
            let identity = map(stack, 2).value().identity();
            stack.records().end_slice(&mut lent);
            take_back(stack, &mut lent);
            identity
        };
        let first = table_for("spy");
        assert_ne!(table_for("grocer"), first);
        assert_ne!(map(stack, 2).value().identity(), first, "a replay has no creator");
        assert_eq!(table_for("spy"), first);
    }
}
