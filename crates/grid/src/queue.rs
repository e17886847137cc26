//! Bytes that wait to be written, and leave in whole pieces.

use lanternfall_model::prefetch_spare;
use std::collections::VecDeque;

/// A bundle with one request or answer.
pub const PIECE_BYTES: usize = 128;
/// Where a piece ends is noted only this often.
const CUT_BYTES: usize = 16 << 10;
/// A long queue is kept in parts of this size, since one buffer that doubles would take several times its contents.
const PART_BYTES: usize = 512 << 10;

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
    /// Moves pieces to `into` until it is `end` long. Says whether that was all of them.
    fn take(&mut self, into: &mut Vec<u8>, end: usize) -> bool {
        while self.start < self.bytes.len() && into.len() < end {
            let cut = self.cuts.pop_front().unwrap_or(self.bytes.len());
            into.extend_from_slice(&self.bytes[std::mem::replace(&mut self.start, cut)..cut]);
        }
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
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        if self.last.bytes.len() >= PART_BYTES {
            self.last.bytes.shrink_to_fit();
            self.full.push_back(std::mem::take(&mut self.last));
        }
        let Part { bytes, start, cuts } = &mut self.last;
        let before = bytes.len();
        write(bytes);
        if bytes.len() >= cuts.back().unwrap_or(start) + CUT_BYTES {
            cuts.push_back(bytes.len());
        }
        self.len += bytes.len() - before;
        bytes.len() - before
    }

    /// Moves pieces to `into` until they reach about `budget` bytes, and returns their size.
    pub fn take(&mut self, into: &mut Vec<u8>, budget: usize) -> usize {
        let (before, end) = (into.len(), into.len().saturating_add(budget));
        while self.full.pop_front_if(|part| part.take(into, end)).is_some() {}
        if self.last.take(into, end) {
            self.last.start = 0;
            self.last.bytes.clear();
            self.last.bytes.shrink_to(PART_BYTES);
        }
        self.len -= into.len() - before;
        into.len() - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
                queue.take(&mut taken, random.usize(1..60_000));
                assert!(ends.binary_search(&taken.len()).is_ok());
            }
            let memory: usize = queue.full.iter().chain([&queue.last]).map(|part| part.bytes.capacity()).sum();
            assert!(queue.len() == pushed.len() - taken.len() && memory < queue.len() + 4 * PART_BYTES);
        }
        queue.take(&mut taken, usize::MAX);
        assert!(queue.len() == 0 && taken == pushed);
    }
}
