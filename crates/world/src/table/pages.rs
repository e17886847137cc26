//! An array in pages, which its clones share until one of them writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// With its reference counts, a page fills one of the allocator's blocks.
const PAGE_BYTES: usize = 4096 - 16;

#[derive(Clone)]
pub struct Pages<T>(Vec<Page<T>>);

struct Page<T> {
    values: Arc<[T]>,
    /// No clone has the values. The reference count would say so too, at a cache miss for each write.
    is_own: AtomicBool,
}

impl<T> Clone for Page<T> {
    fn clone(&self) -> Self {
        self.is_own.store(false, Ordering::Relaxed);
        Page { values: self.values.clone(), is_own: false.into() }
    }
}

impl<T: Clone> Page<T> {
    #[inline]
    #[allow(unsafe_code)]
    fn values_mut(&mut self) -> &mut [T] {
        if !*self.is_own.get_mut() {
            self.make_own();
        }
        // SAFETY: `make_own` left this `Arc` the only one, and only `clone`, which clears the flag, can make another.
        unsafe { &mut *Arc::as_ptr(&self.values).cast_mut() }
    }

    #[cold]
    fn make_own(&mut self) {
        Arc::make_mut(&mut self.values);
        *self.is_own.get_mut() = true;
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Pages(Vec::new())
    }
}

impl<T: Clone + Default> Pages<T> {
    const IN_A_PAGE: usize = PAGE_BYTES / size_of::<T>();

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len() * Self::IN_A_PAGE
    }

    /// Adds whole pages of default values.
    #[cold]
    pub fn grow_to(&mut self, len: usize) {
        let blank = || Page { values: (0..Self::IN_A_PAGE).map(|_| T::default()).collect(), is_own: false.into() };
        self.0.resize_with(len.div_ceil(Self::IN_A_PAGE), blank);
    }

    #[inline]
    pub fn get(&self, at: usize) -> &T {
        &self.0[at / Self::IN_A_PAGE].values[at % Self::IN_A_PAGE]
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> &mut T {
        &mut self.0[at / Self::IN_A_PAGE].values_mut()[at % Self::IN_A_PAGE]
    }
}
