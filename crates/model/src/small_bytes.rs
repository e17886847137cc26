//! Immutable bytes in three words, which hold up to 22 themselves and share more.
//!
//! It is not an enum on purpose. The compiler moves an enum with a one-byte tag in pieces that straddle words, and the
//! processor stalls whenever a load spans two recent stores. An event moves dozens of names and values.
#![allow(unsafe_code)]

use std::mem::ManuallyDrop;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::{ptr, slice};

const INLINE_BYTES: usize = 22;
/// The top byte of the last word.
const INLINE: u64 = 1 << 56;
const SHARED: NonZeroU64 = NonZeroU64::MAX;

const _: () = assert!(cfg!(target_endian = "little"), "the words are read as bytes");

/// Inline, it is the bytes, zeros up to 22, the length and a 1. Otherwise it is an `Arc<[u8]>`'s address, its length and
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

    /// None if the bytes lie elsewhere.
    #[inline(always)]
    pub fn words(&self) -> Option<[u64; 3]> {
        (self.2 != SHARED).then_some([self.0, self.1, self.2.get()])
    }

    /// As `Arc::into_raw` gave it. This value owns one of its references.
    #[inline(always)]
    fn shared(&self) -> Option<*const [u8]> {
        (self.2 == SHARED)
            .then(|| ptr::slice_from_raw_parts(ptr::with_exposed_provenance(self.0 as usize), self.1 as usize))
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

    pub fn is_shared(&self) -> bool {
        // SAFETY: its own reference is only borrowed.
        self.shared().is_some_and(|bytes| Arc::strong_count(&ManuallyDrop::new(unsafe { Arc::from_raw(bytes) })) > 1)
    }

    /// Shared bytes are loaded with the counts before them, for which a clone or a drop would wait.
    #[inline]
    pub fn prefetch(&self) {
        const COUNTS_BYTES: usize = size_of::<[usize; 2]>();
        if let Some(bytes) = self.shared() {
            crate::prefetch::prefetch_bytes(bytes.cast::<u8>().wrapping_sub(COUNTS_BYTES), COUNTS_BYTES + bytes.len());
        }
    }

    /// Bytes that another value shares are copied first.
    #[inline]
    pub fn make_mut(&mut self) -> &mut [u8] {
        let Some(bytes) = self.shared() else {
            let length = self.inline_length();
            // SAFETY: as in `get`. The last two bytes are not among them.
            return unsafe { slice::from_raw_parts_mut(ptr::from_mut(self).cast(), length) };
        };
        // SAFETY: the reference is taken and given back, and is then the only one to its bytes.
        unsafe {
            let mut owned = Arc::from_raw(bytes);
            Arc::make_mut(&mut owned);
            let bytes = Arc::into_raw(owned);
            self.0 = bytes.expose_provenance() as u64;
            &mut *bytes.cast_mut()
        }
    }
}

#[inline(never)]
fn share(bytes: &[u8]) -> u64 {
    Arc::into_raw(Arc::<[u8]>::from(bytes)).expose_provenance() as u64
}

impl Clone for SmallBytes {
    #[inline(always)]
    fn clone(&self) -> SmallBytes {
        if let Some(bytes) = self.shared() {
            // SAFETY: its own reference is alive.
            unsafe { Arc::increment_strong_count(bytes) }
        }
        SmallBytes(self.0, self.1, self.2)
    }
}

impl Drop for SmallBytes {
    #[inline(always)]
    fn drop(&mut self) {
        #[inline(never)]
        unsafe fn release(bytes: *const [u8]) {
            unsafe { Arc::decrement_strong_count(bytes) }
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
        for length in 0..40 {
            let bytes = Vec::from_iter((0..length).map(|at| 255 - at));
            let kept = SmallBytes::new(&bytes);
            assert!(
                kept == SmallBytes::new(&bytes) && (bytes.len() > INLINE_BYTES || kept == SmallBytes::constant(&bytes))
            );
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
