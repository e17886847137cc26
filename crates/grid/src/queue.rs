//! Bytes that wait to be written, and leave in whole pieces.

use lanternfall_model::{prefetch_bytes, prefetch_spare};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// A bundle with one request or answer.
pub const PIECE_BYTES: usize = 128;
/// A queue's buffer has left the processor's cache since the last beat, so each push loads the place of a later one.
const WARMED_BYTES_AHEAD: usize = 3 * PIECE_BYTES;
/// Where a piece ends is noted only this often.
const CUT_BYTES: usize = 16 << 10;
/// A long queue is kept in parts of this size, since one buffer that doubles would take several times its contents.
const PART_BYTES: usize = 512 << 10;

/// The slices that make up a packet or a batch. They go to its socket from where they lie, since a copy would miss the cache.
pub type Slices<'a> = SmallVec<[&'a [u8]; 8]>;

#[derive(Default)]
struct Part {
    bytes: Vec<u8>,
    start: usize,
    cuts: VecDeque<usize>,
}

#[derive(Default)]
pub struct Queue {
    full: VecDeque<Part>,
    last: Part,
    len: usize,
}

impl Part {
    /// The first pieces, until they reach `budget` bytes.
    fn front(&self, budget: usize) -> &[u8] {
        let cut = self.cuts.iter().find(|cut| **cut - self.start >= budget);
        &self.bytes[self.start..cut.copied().unwrap_or(self.bytes.len())]
    }

    /// Drops as many of `bytes` as it has, and counts them off. Says whether it is now empty.
    fn consume(&mut self, bytes: &mut usize) -> bool {
        let count = (*bytes).min(self.bytes.len() - self.start);
        *bytes -= count;
        self.start += count;
        while self.cuts.pop_front_if(|cut| *cut <= self.start).is_some() {}
        self.start == self.bytes.len()
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Begins to load the place of the next piece into the processor's cache.
    pub fn warm(&self) {
        prefetch_spare(&self.last.bytes, PIECE_BYTES);
    }

    /// Adds the piece that `write` appends, and returns its size.
    #[inline(always)]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        if self.last.bytes.len() >= PART_BYTES {
            self.last.bytes.shrink_to_fit();
            self.full.push_back(std::mem::take(&mut self.last));
        }
        let Part { bytes, start, cuts } = &mut self.last;
        let before = bytes.len();
        write(bytes);
        prefetch_bytes(bytes.as_ptr_range().end.wrapping_add(WARMED_BYTES_AHEAD), PIECE_BYTES);
        if bytes.len() >= cuts.back().unwrap_or(start) + CUT_BYTES {
            cuts.push_back(bytes.len());
        }
        self.len += bytes.len() - before;
        bytes.len() - before
    }

    /// Adds pieces to `slices` until they reach about `budget` bytes, and returns their size. They stay until `consume`.
    #[inline]
    pub fn front<'a>(&'a self, budget: usize, slices: &mut Slices<'a>) -> usize {
        let (mut parts, mut size) = (self.full.iter().chain([&self.last]), 0);
        while size < budget.min(self.len) {
            let slice = parts.next().expect("the parts hold `len` bytes").front(budget - size);
            size += slice.len();
            slices.push(slice);
        }
        size
    }

    /// Takes a size that `front` has returned.
    #[inline]
    pub fn consume(&mut self, mut bytes: usize) {
        if bytes == 0 {
            return;
        }
        self.len -= bytes;
        while self.full.pop_front_if(|part| part.consume(&mut bytes)).is_some() {}
        if self.last.consume(&mut bytes) {
            self.last.start = 0;
            self.last.bytes.clear();
            self.last.bytes.shrink_to(PART_BYTES);
        }
    }
}

/// The `front` of each queue, by its own budget.
#[inline]
pub fn fronts<'a, const N: usize>(queues: &'a [Queue; N], budgets: [usize; N], slices: &mut Slices<'a>) -> [usize; N] {
    std::array::from_fn(|at| queues[at].front(budgets[at], slices))
}

#[inline]
pub fn consume_all<const N: usize>(queues: &mut [Queue; N], sizes: [usize; N]) {
    queues.iter_mut().zip(sizes).for_each(|(queue, size)| queue.consume(size));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(queue: &mut Queue, into: &mut Vec<u8>, budget: usize) {
        let mut slices = Slices::new();
        let size = queue.front(budget, &mut slices);
        assert!(size >= budget.min(queue.len()) && size <= budget.saturating_add(CUT_BYTES + 20_000));
        slices.into_iter().for_each(|slice| into.extend(slice));
        queue.consume(size);
    }

    #[test]
    fn a_long_queue_gives_its_pieces_whole_and_in_order_and_takes_little_more_than_their_size() {
        let (mut queue, mut random) = (Queue::default(), fastrand::Rng::with_seed(1));
        let (mut pushed, mut ends, mut taken) = (Vec::new(), Vec::new(), Vec::new());
        for number in 0..2_000 {
            let piece = vec![number as u8; random.usize(1..20_000)];
            assert_eq!(queue.push(|bytes| bytes.extend(&piece)), piece.len());
            pushed.extend(piece);
            ends.push(pushed.len());
            if number % 8 == 0 {
                take(&mut queue, &mut taken, random.usize(1..60_000));
                assert!(ends.binary_search(&taken.len()).is_ok());
            }
            let memory: usize = queue.full.iter().chain([&queue.last]).map(|part| part.bytes.capacity()).sum();
            assert!(queue.len() == pushed.len() - taken.len() && memory < queue.len() + 4 * PART_BYTES);
        }
        take(&mut queue, &mut taken, usize::MAX);
        assert!(queue.len() == 0 && taken == pushed);
    }
}
