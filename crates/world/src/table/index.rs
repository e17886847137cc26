//! Finds a row's number by its key's hash, with linear probing.
//!
//! A slot holds enough of the hash to be placed again, so growing reads no row. A library's table would do as well, but
//! that it could be neither prefetched nor shared with a snapshot a page at a time.

use super::pages::Pages;
use lanternfall_model::prefetch;
use std::num::NonZeroU32;

#[derive(Clone, Copy)]
struct Slot {
    hash: NonZeroU32,
    row: u32,
}

#[derive(Clone, Default)]
pub struct Index {
    slots: Pages<Option<Slot>>,
    len: usize,
}

impl Index {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Where the search begins. Slots lie in the order of their hashes, so growing writes them one after another.
    #[inline]
    fn home(&self, hash: NonZeroU32) -> usize {
        ((u64::from(hash.get()) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The index must not be empty.
    #[inline]
    pub fn prefetch(&self, hash: NonZeroU32) {
        prefetch(self.slots.get(self.home(hash)));
    }

    /// Gives `check` the place and the row of each slot with this hash, until it accepts one.
    #[inline(always)]
    pub fn find<T>(&self, hash: NonZeroU32, check: impl Fn(usize, usize) -> Option<T>) -> Option<T> {
        let mut at = (self.len > 0).then(|| self.home(hash))?;
        loop {
            for slot in self.slots.rest_of_page(at) {
                let slot = slot.as_ref()?;
                if slot.hash == hash
                    && let Some(found) = check(at, slot.row as usize)
                {
                    return Some(found);
                }
                at += 1;
            }
            at = self.after(at - 1);
        }
    }

    #[inline]
    pub fn insert(&mut self, hash: NonZeroU32, row: usize) {
        if self.len >= self.slots.len() / 4 * 3 {
            self.make_room_for(self.len + self.len / 2);
        }
        self.place(Slot { hash, row: row.try_into().expect("no node has the memory for more rows") });
        self.len += 1;
    }

    /// So many rows will leave a quarter of the slots empty.
    #[cold]
    pub fn make_room_for(&mut self, len: usize) {
        let old = std::mem::take(&mut self.slots);
        self.slots.grow_to((len / 3 + 1) * 4);
        (0..old.len()).filter_map(|at| *old.get(at)).for_each(|slot| self.place(slot));
    }

    #[inline]
    fn place(&mut self, slot: Slot) {
        let mut at = self.home(slot.hash);
        while self.slots.get(at).is_some() {
            at = self.after(at);
        }
        *self.slots.get_mut(at) = Some(slot);
    }

    /// An empty slot ends a search, so each later slot whose search passes the hole moves into it.
    #[inline]
    pub fn remove(&mut self, mut hole: usize) {
        let slots = self.slots.len();
        let distance = |from: usize, to: usize| if from <= to { to - from } else { to + slots - from };
        let mut at = self.after(hole);
        while let Some(slot) = *self.slots.get(at) {
            if distance(self.home(slot.hash), at) >= distance(hole, at) {
                *self.slots.get_mut(hole) = Some(slot);
                hole = at;
            }
            at = self.after(at);
        }
        *self.slots.get_mut(hole) = None;
        self.len -= 1;
    }
}
