//! An array in pages, which its clones share until one of them writes.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

/// With its reference counts, a page fills one of the allocator's blocks.
const PAGE_BYTES: usize = 4096 - 16;
/// Set in a page's address while no clone has it. The reference count would say so too, at a cache miss for each write.
const IS_OWN: usize = 1;

#[derive(Clone)]
pub struct Pages<T>(Vec<Page<T>>);

/// An `Arc<[T]>` in one word. Every lookup passes through a list of these, which should stay in the processor's cache.
struct Page<T>(AtomicPtr<T>, PhantomData<Arc<[T]>>);

impl<T> Page<T> {
    const LEN: usize = PAGE_BYTES / size_of::<T>();

    fn new(value_at: impl FnMut(usize) -> T) -> Page<T> {
        let values = Arc::<[T]>::into_raw((0..Self::LEN).map(value_at).collect());
        Page(AtomicPtr::new(values.cast_mut().cast()), PhantomData)
    }

    /// As `Arc::into_raw` gave it. The page has one of its references.
    #[inline]
    fn raw(&self) -> *mut [T] {
        ptr::slice_from_raw_parts_mut(self.0.load(Relaxed).map_addr(|address| address & !IS_OWN), Self::LEN)
    }

    #[inline]
    fn values(&self) -> &[T] {
        // SAFETY: its reference keeps them alive, and no other page writes to shared values.
        unsafe { &*self.raw() }
    }
}

impl<T> Clone for Page<T> {
    fn clone(&self) -> Self {
        self.0.store(self.raw().cast(), Relaxed);
        // SAFETY: its own reference is alive.
        unsafe { Arc::increment_strong_count(self.raw()) };
        Page(AtomicPtr::new(self.raw().cast()), PhantomData)
    }
}

impl<T> Drop for Page<T> {
    fn drop(&mut self) {
        // SAFETY: it gives up its own reference.
        unsafe { Arc::decrement_strong_count(self.raw()) }
    }
}

impl<T: Clone> Page<T> {
    #[inline]
    fn values_mut(&mut self) -> &mut [T] {
        if self.0.get_mut().addr() & IS_OWN == 0 {
            self.make_own();
        }
        // SAFETY: `make_own` left this reference the only one, and only `clone`, which clears the bit, can make another.
        unsafe { &mut *self.raw() }
    }

    #[cold]
    fn make_own(&mut self) {
        // SAFETY: the reference is only borrowed.
        let mut values = ManuallyDrop::new(unsafe { Arc::from_raw(self.raw()) });
        if Arc::get_mut(&mut values).is_none() {
            *self = Page::new(|at| values[at].clone());
        }
        *self.0.get_mut() = self.raw().cast::<T>().map_addr(|address| address | IS_OWN);
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Pages(Vec::new())
    }
}

impl<T: Clone + Default> Pages<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len() * Page::<T>::LEN
    }

    /// Adds whole pages of default values.
    #[cold]
    pub fn grow_to(&mut self, len: usize) {
        self.0.resize_with(len.div_ceil(Page::<T>::LEN), || Page::new(|_| T::default()));
    }

    /// The values from this one to the end of its page. Past the last page there are none.
    #[inline]
    pub fn rest_of_page(&self, at: usize) -> &[T] {
        self.0.get(at / Page::<T>::LEN).map_or(&[], |page| &page.values()[at % Page::<T>::LEN..])
    }

    #[inline]
    pub fn get(&self, at: usize) -> &T {
        &self.0[at / Page::<T>::LEN].values()[at % Page::<T>::LEN]
    }

    #[inline]
    pub fn get_mut(&mut self, at: usize) -> &mut T {
        &mut self.0[at / Page::<T>::LEN].values_mut()[at % Page::<T>::LEN]
    }
}
