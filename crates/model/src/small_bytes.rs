//! Immutable bytes in three words, which hold up to 22 themselves and share more.
//!
//! It is not an enum on purpose. The compiler moves an enum with a one-byte tag in pieces that straddle words, and the
//! processor stalls whenever a load spans two recent stores. An event moves dozens of names and values.
//!
//! Shared bytes have their count of references just before them, and large ones have their `Facts` before that.
#![allow(unsafe_code)]

use crate::facts::{Facts, LARGE_BYTES};
use std::alloc::{self, Layout};
use std::num::NonZeroU64;
use std::sync::atomic::{self, AtomicUsize, Ordering};
use std::{ptr, slice};

const INLINE_BYTES: usize = 22;
/// The top byte of the last word.
const INLINE: u64 = 1 << 56;
const SHARED: NonZeroU64 = NonZeroU64::MAX;
const COUNT_BYTES: usize = size_of::<AtomicUsize>();
/// Few uses of a large value go through it from its start.
const PREFETCHED_OF_LARGE: usize = 192;

const _: () = assert!(cfg!(target_endian = "little"), "the words are read as bytes");
const _: () = assert!(align_of::<Facts>() == align_of::<AtomicUsize>(), "the count follows the facts");

/// Inline, it is the bytes, zeros up to 22, the length and a 1. Otherwise it is the shared bytes' address, their length and
/// `SHARED`. Bytes that fit inline are always inline.
#[repr(C)]
pub struct SmallBytes(u64, u64, NonZeroU64);

impl SmallBytes {
    /// For constants, of 22 bytes at most.
    pub const fn constant(bytes: &[u8]) -> SmallBytes {
        let (mut words, mut at) = ([0; 3], 0);
        while at < bytes.len() {
            words[at / 8] |= (bytes[at] as u64) << (at % 8 * 8);
            at += 1;
        }
        SmallBytes::of_words(words, bytes.len())
    }

    /// They must be zero past the length.
    #[inline(always)]
    pub const fn of_words([first, second, third]: [u64; 3], length: usize) -> SmallBytes {
        assert!(length <= INLINE_BYTES);
        let last = third & ((1 << 48) - 1) | (length as u64) << 48 | INLINE;
        SmallBytes(first, second, NonZeroU64::new(last).expect("a bit is set"))
    }

    /// It loads whole words, since a call to `memcpy` costs several times as much.
    #[inline(always)]
    pub fn new(bytes: &[u8]) -> SmallBytes {
        let length = bytes.len();
        let words = if length > INLINE_BYTES {
            return SmallBytes(share(bytes), length as u64, SHARED);
        } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
            let (first, tail) = (u64::from_le_bytes(*first), u64::from_le_bytes(*last) >> 8 >> (56 - length % 8 * 8));
            bytes[8..].first_chunk().map_or([first, tail, 0], |second| [first, u64::from_le_bytes(*second), tail])
        } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
            [u64::from(u32::from_le_bytes(*first)) | u64::from(u32::from_le_bytes(*last)) << (8 * (length - 4)), 0, 0]
        } else {
            [bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte)), 0, 0]
        };
        SmallBytes::of_words(words, length)
    }

    pub fn joined(parts: &[&[u8]]) -> SmallBytes {
        let length = parts.iter().map(|part| part.len()).sum();
        if length <= INLINE_BYTES {
            return SmallBytes::new(&parts.concat());
        }
        let start = allocate(length);
        // SAFETY: the parts fill the new bytes exactly.
        parts.iter().fold(start, |at, part| unsafe {
            at.copy_from_nonoverlapping(part.as_ptr(), part.len());
            at.add(part.len())
        });
        SmallBytes(start.expose_provenance() as u64, length as u64, SHARED)
    }

    /// None if the bytes lie elsewhere.
    #[inline(always)]
    pub fn words(&self) -> Option<[u64; 3]> {
        (self.2 != SHARED).then_some([self.0, self.1, self.2.get()])
    }

    /// This value owns one of their references.
    #[inline(always)]
    fn shared(&self) -> Option<*mut [u8]> {
        (self.2 == SHARED)
            .then(|| ptr::slice_from_raw_parts_mut(ptr::with_exposed_provenance_mut(self.0 as usize), self.1 as usize))
    }

    #[inline(always)]
    fn inline_length(&self) -> usize {
        usize::from((self.2.get() >> 48) as u8)
    }

    #[inline(always)]
    pub fn get(&self) -> &[u8] {
        match self.shared() {
            // SAFETY: its reference keeps them alive.
            Some(bytes) => unsafe { &*bytes },
            // SAFETY: `of_words` has checked the length.
            None => unsafe { slice::from_raw_parts(ptr::from_ref(self).cast(), self.inline_length()) },
        }
    }

    #[inline(always)]
    pub fn facts(&self) -> Option<&Facts> {
        // SAFETY: its reference keeps them alive.
        self.shared().and_then(facts_of).map(|facts| unsafe { &*facts })
    }

    /// None if another value shares them, too.
    #[inline]
    pub fn facts_mut(&mut self) -> Option<&mut Facts> {
        // SAFETY: it has the only reference.
        self.shared().filter(|_| !self.is_shared()).and_then(facts_of).map(|facts| unsafe { &mut *facts })
    }

    #[inline]
    fn is_shared(&self) -> bool {
        // SAFETY: its own reference is alive.
        self.shared().is_some_and(|bytes| unsafe { count_of(bytes) }.load(Ordering::Acquire) > 1)
    }

    /// Shared bytes are loaded with the count before them, for which a clone or a drop would wait.
    #[inline]
    pub fn prefetch(&self) {
        if let Some(bytes) = self.shared() {
            let length = if bytes.len() < LARGE_BYTES { bytes.len() } else { PREFETCHED_OF_LARGE };
            crate::prefetch::prefetch_bytes(bytes.cast::<u8>().wrapping_sub(COUNT_BYTES), COUNT_BYTES + length);
        }
    }

    /// Bytes that another value shares are copied first. Their facts are forgotten.
    #[inline]
    pub fn make_mut(&mut self) -> &mut [u8] {
        if self.is_shared() {
            *self = SmallBytes::new(self.get());
        } else if let Some(facts) = self.facts_mut() {
            *facts = Facts::default();
        }
        match (self.shared(), self.inline_length()) {
            // SAFETY: it has the only reference.
            (Some(bytes), _) => unsafe { &mut *bytes },
            // SAFETY: as in `get`. The last two bytes are not among them.
            (None, length) => unsafe { slice::from_raw_parts_mut(ptr::from_mut(self).cast(), length) },
        }
    }
}

/// The allocation for so many shared bytes, and where they begin in it.
#[inline(always)]
fn layout_of(length: usize) -> (Layout, usize) {
    let head = COUNT_BYTES + if length < LARGE_BYTES { 0 } else { size_of::<Facts>() };
    let size = (head + length).next_multiple_of(COUNT_BYTES);
    (Layout::from_size_align(size, align_of::<Facts>()).expect("the bytes fit in memory"), head)
}

#[inline(always)]
fn facts_of(bytes: *mut [u8]) -> Option<*mut Facts> {
    (bytes.len() >= LARGE_BYTES).then(|| bytes.wrapping_byte_sub(COUNT_BYTES + size_of::<Facts>()).cast())
}

/// The bytes must have a reference.
#[inline(always)]
unsafe fn count_of<'a>(bytes: *mut [u8]) -> &'a AtomicUsize {
    unsafe { &*bytes.byte_sub(COUNT_BYTES).cast() }
}

/// Makes room for so many bytes, with one reference. The caller must write them all.
#[inline(always)]
fn allocate(length: usize) -> *mut u8 {
    let (layout, head) = layout_of(length);
    // SAFETY: the layout has room for the count, and for the facts of large bytes.
    unsafe {
        let start = alloc::alloc(layout);
        if start.is_null() {
            alloc::handle_alloc_error(layout);
        }
        if length >= LARGE_BYTES {
            start.cast::<Facts>().write(Facts::default());
        }
        start.add(head - COUNT_BYTES).cast::<AtomicUsize>().write(AtomicUsize::new(1));
        start.add(head)
    }
}

#[inline(never)]
fn share(bytes: &[u8]) -> u64 {
    let start = allocate(bytes.len());
    // SAFETY: there is room for them.
    unsafe { start.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    start.expose_provenance() as u64
}

impl Clone for SmallBytes {
    #[inline(always)]
    fn clone(&self) -> SmallBytes {
        if let Some(bytes) = self.shared() {
            // SAFETY: its own reference is alive. No program lives to make 2^64 of them.
            unsafe { count_of(bytes) }.fetch_add(1, Ordering::Relaxed);
        }
        SmallBytes(self.0, self.1, self.2)
    }
}

impl Drop for SmallBytes {
    #[inline(always)]
    fn drop(&mut self) {
        /// No one can clone the last reference meanwhile, so dropping that needs no locked instruction.
        #[inline(never)]
        unsafe fn release(bytes: *mut [u8]) {
            unsafe {
                let count = count_of(bytes);
                if count.load(Ordering::Relaxed) > 1 && count.fetch_sub(1, Ordering::Release) > 1 {
                    return;
                }
                atomic::fence(Ordering::Acquire);
                if let Some(facts) = facts_of(bytes) {
                    facts.drop_in_place();
                }
                let (layout, head) = layout_of(bytes.len());
                alloc::dealloc(bytes.byte_sub(head).cast(), layout);
            }
        }
        if let Some(bytes) = self.shared() {
            // SAFETY: it gives up its own reference.
            unsafe { release(bytes) }
        }
    }
}

impl PartialEq for SmallBytes {
    #[inline(always)]
    fn eq(&self, other: &SmallBytes) -> bool {
        #[inline(never)]
        fn has_same_bytes(one: &SmallBytes, other: &SmallBytes) -> bool {
            one.get() == other.get()
        }
        // One test of all the words is one branch to foresee, where ids of the same kind would make three.
        let differs = (self.2.get() ^ other.2.get()) | (self.1 ^ other.1);
        differs | (self.0 ^ other.0) == 0 || (self.2 == SHARED && differs == 0 && has_same_bytes(self, other))
    }
}

impl Eq for SmallBytes {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_of_every_length_are_kept_compared_and_changed_apart_from_their_clones() {
        for length in (0..40).chain(LARGE_BYTES - 2..LARGE_BYTES + 2) {
            let bytes = Vec::from_iter((0..length).map(|at| 255 - at as u8 % 255));
            let kept = SmallBytes::new(&bytes);
            assert!(
                kept == SmallBytes::new(&bytes) && (bytes.len() > INLINE_BYTES || kept == SmallBytes::constant(&bytes))
            );
            assert!(kept == SmallBytes::joined(&[&bytes[..length / 3], &[], &bytes[length / 3..]]));
            assert_eq!(kept.facts().is_some(), length >= LARGE_BYTES);
            assert!(kept != SmallBytes::new(&[&bytes[..], &[0]].concat()));
            for at in 0..bytes.len() {
                let mut changed = kept.clone();
                changed.make_mut()[at] = 0;
                assert!(changed != kept && changed.get()[at] == 0 && changed == SmallBytes::new(changed.get()));
            }
            assert_eq!(kept.get(), bytes);
        }
    }
}
