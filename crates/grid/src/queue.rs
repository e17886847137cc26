//! Bytes that wait to be written, and leave in whole pieces.

use std::collections::VecDeque;

/// Where a piece ends is noted only this often.
const CUT_BYTES: usize = 16 << 10;
/// An empty queue keeps this much memory.
const KEPT_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct Queue {
    bytes: Vec<u8>,
    start: usize,
    cuts: VecDeque<usize>,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.bytes.len() - self.start
    }

    /// Adds the piece that `write` appends, and returns its size.
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let before = self.bytes.len();
        write(&mut self.bytes);
        if self.bytes.len() >= self.cuts.back().unwrap_or(&self.start) + CUT_BYTES {
            self.cuts.push_back(self.bytes.len());
        }
        self.bytes.len() - before
    }

    /// Moves pieces to `into` until they reach about `budget` bytes, and returns their size.
    pub fn take(&mut self, into: &mut Vec<u8>, budget: usize) -> usize {
        let mut end = self.start;
        while end < self.bytes.len() && end - self.start < budget {
            end = self.cuts.pop_front().unwrap_or(self.bytes.len());
        }
        into.extend_from_slice(&self.bytes[self.start..end]);
        let taken = end - std::mem::replace(&mut self.start, end);
        if end >= self.len() && end > 0 {
            self.bytes.drain(..end);
            self.bytes.shrink_to(KEPT_BYTES.max(2 * self.bytes.len()));
            self.cuts.iter_mut().for_each(|cut| *cut -= end);
            self.start = 0;
        }
        taken
    }
}
