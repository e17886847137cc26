//! mimalloc, with a count of what it has handed out. A node's budget follows that count.
//!
//! Busy threads take most blocks from their own stacks (`recent_first`), and seldom come here.

#![allow(unsafe_code)]

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Threads count on cache lines of their own. One may free what another took, so only the sum means anything.
#[repr(align(128))]
struct Count(AtomicUsize);

static COUNTS: [Count; 32] = [const { Count(AtomicUsize::new(0)) }; 32];
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN: Cell<Option<&'static Count>> = const { Cell::new(None) };
}

pub struct Counted;

pub fn heap_bytes() -> usize {
    let sum = COUNTS.iter().fold(0, |sum: usize, count| sum.wrapping_add(count.0.load(Relaxed)));
    // The counts are not read at one moment.
    sum.cast_signed().max(0).cast_unsigned()
}

#[inline]
fn count(taken: usize, freed: usize) {
    let own = OWN.get().unwrap_or_else(|| &COUNTS[THREADS.fetch_add(1, Relaxed) % COUNTS.len()]);
    OWN.set(Some(own));
    own.0.fetch_add(taken.wrapping_sub(freed), Relaxed);
}

#[inline]
fn count_unless_null(block: *mut u8, taken: usize, freed: usize) -> *mut u8 {
    if !block.is_null() {
        count(taken, freed);
    }
    block
}

// SAFETY: it passes each call on.
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_unless_null(unsafe { MiMalloc.alloc(layout) }, layout.size(), 0)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_unless_null(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size(), 0)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(0, layout.size());
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count_unless_null(unsafe { MiMalloc.realloc(block, layout, size) }, size, layout.size())
    }
}
