//! Reuses the small tables that the engine makes for handlers: events, views and decoded maps.
//!
//! Nothing that a handler touched can be reached once it has ended, because modules are frozen and state is encoded.
//! So its tables can go straight to the next handler while they are still in the CPU's cache, with no collection.

use crate::budget::FREE_HELD_BYTES;
use crate::luau::{Ref, Stack};
use std::cell::RefCell;

const FIELDS: usize = 4;
pub const RECORD_BYTES: usize = 192;
const PER_HANDLER: usize = 32;
const SPARE: usize = 512;

#[derive(Default)]
pub struct Records {
    spare: RefCell<Vec<Ref>>,
    /// Those of the running handler.
    lent: RefCell<Vec<Ref>>,
}

impl Records {
    /// Call it before and after a slice, with the handler's own list.
    pub fn swap_lent(&self, lent: &mut Vec<Ref>) {
        std::mem::swap(&mut *self.lent.borrow_mut(), lent);
    }
}

/// Pushes an empty table with room for so many named fields.
#[inline]
pub fn push(stack: Stack, fields: usize) {
    let mut lent = stack.records().lent.borrow_mut();
    if fields > FIELDS || lent.len() == PER_HANDLER {
        return stack.push_table(0, fields);
    }
    lent.push(match stack.records().spare.borrow_mut().pop() {
        Some(table) => {
            stack.push_ref(&table);
            table
        }
        None => {
            stack.push_table(0, FIELDS);
            stack.keep(-1)
        }
    });
}

/// Takes back an ended handler's tables. If it allocated much more than them they may have grown, and are let go.
pub fn take_back(stack: Stack, lent: &mut Vec<Ref>, allocated_bytes: usize) {
    let are_small = allocated_bytes < FREE_HELD_BYTES + lent.len() * RECORD_BYTES;
    let mut spare = stack.records().spare.borrow_mut();
    while let Some(table) = lent.pop() {
        if are_small && spare.len() < SPARE {
            stack.wipe(&table);
            spare.push(table);
        } else {
            stack.release(table);
        }
    }
}
