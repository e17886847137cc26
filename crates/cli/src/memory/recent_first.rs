//! Gives a thread back the blocks that it has freed last, which are still in the processor's cache.
//!
//! mimalloc hands out a page's free blocks in turn, and finds the next by a link inside the block. A node frees and takes
//! about as much in every step, but between its steps the caches go cold, so nearly every link was a cache miss. Here a
//! freed block goes on a small stack for its size, and nothing reads or writes the block itself. See journal/allocator.md.

#![allow(unsafe_code)]

use super::counted::Counted;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const ALIGN: usize = 16;
const LARGEST_BYTES: usize = 64 << 10;
const CLASSES: usize = Class::of_size(LARGEST_BYTES).number + 1;
/// A stack holds this many blocks at most, and this many bytes. A busy node has several hundred requests in flight.
const DEPTH: usize = 1_031;
const STACK_BYTES: usize = 128 << 10;

pub struct RecentFirst;

/// Sizes that share their blocks. There are four classes for each doubling, as in mimalloc, so rounding wastes nothing more.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    number: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    const fn of_size(size: usize) -> Class {
        let shift = ((size - 1) | (4 * ALIGN)).ilog2() as usize - 2;
        let steps = (size - 1) >> shift;
        Class { number: 4 * (shift - ALIGN.ilog2() as usize) + steps, bytes: (steps + 1) << shift }
    }

    #[inline]
    fn of(layout: Layout) -> Option<Class> {
        (layout.size() <= LARGEST_BYTES && layout.align() <= ALIGN).then(|| Class::of_size(layout.size()))
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align(self.bytes, ALIGN).expect("a class is small")
    }
}

#[repr(C)]
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

thread_local! {
    /// Only threads that last as long as the process have stacks, so none has to be emptied.
    static STACKS: Cell<Option<&'static [Stack; CLASSES]>> = const { Cell::new(None) };
}

/// For a thread that never ends. It then keeps up to 4 MiB of freed blocks.
pub fn keep_freed_blocks() {
    let empty = |_| Stack { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; DEPTH] };
    STACKS.set((&*Vec::from_iter((0..CLASSES).map(empty)).leak()).try_into().ok());
}

impl Stack {
    #[inline]
    fn of(class: Class) -> Option<&'static Stack> {
        STACKS.get()?.get(class.number)
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let last = self.len.get().checked_sub(1)?;
        self.len.set(last);
        self.blocks.get(last).map(Cell::get)
    }

    #[inline]
    fn has_room(&self, class: Class) -> bool {
        self.len.get() < DEPTH && self.len.get() * class.bytes < STACK_BYTES
    }

    #[inline]
    fn push(&self, block: *mut u8) {
        self.blocks[self.len.replace(self.len.get() + 1)].set(block);
    }
}

// SAFETY: every block of a class comes from mimalloc with the class's layout, so it fits any request of that class. A block
// is on one thread's stack only between its `dealloc` and the `alloc` that takes it off.
unsafe impl GlobalAlloc for RecentFirst {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        #[cold]
        #[inline(never)]
        unsafe fn fresh(layout: Layout) -> *mut u8 {
            unsafe { Counted.alloc(Class::of(layout).map_or(layout, Class::layout)) }
        }
        Class::of(layout).and_then(Stack::of).and_then(Stack::pop).unwrap_or_else(|| unsafe { fresh(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Counted.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        match class.and_then(|class| Stack::of(class).filter(|stack| stack.has_room(class))) {
            Some(stack) => stack.push(block),
            None => unsafe { Counted.dealloc(block, class.map_or(layout, Class::layout)) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the size is valid for this alignment.
        let resized = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(resized)) {
            (None, None) => unsafe { Counted.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(resized);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_has_a_class_that_holds_it_with_little_waste() {
        for size in 1..=LARGEST_BYTES {
            let (class, next) = (Class::of_size(size), Class::of_size(size + 1));
            assert!((size..size + ALIGN.max(size / 4 + 1)).contains(&class.bytes), "{size}");
            assert_eq!(next.number, class.number + usize::from(next.bytes != class.bytes), "{size}");
        }
    }

    #[test]
    fn the_block_that_was_freed_last_is_used_next() {
        keep_freed_blocks();
        let mut blocks = Vec::from_iter((0..100).map(|_| vec![1_u8; 300]));
        let address = blocks[40].as_ptr();
        blocks.swap_remove(40);
        let next = Vec::<u8>::with_capacity(290);
        assert_eq!(std::hint::black_box(next.as_ptr()), address);
    }

    #[test]
    fn blocks_keep_their_contents_while_others_come_grow_shrink_and_go() {
        keep_freed_blocks();
        let (mut random, mut blocks) = (fastrand::Rng::with_seed(1), vec![Vec::new(); 1_000]);
        for _ in 0..30_000 {
            let (at, bits) = (random.usize(..blocks.len()), random.u32(..18));
            let (block, size) = (&mut blocks[at], random.usize(..1 << bits));
            assert!(block.iter().all(|byte| *byte == at as u8));
            if random.bool() {
                *block = vec![0; size];
                assert!(block.iter().all(|byte| *byte == 0));
                block.clear();
            }
            block.resize(size, at as u8);
            block.shrink_to_fit();
        }
    }
}
