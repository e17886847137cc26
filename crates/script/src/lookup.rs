//! Finds fields in an encoded state.

use crate::luau::Stack;
use lanternfall_model::Packed;
use std::ops::Range;

/// A state is scanned for this many fields in a turn, and then indexed.
const SCANS_BEFORE_INDEX: u32 = 8;

/// It must `forget` when the state changes.
#[derive(Default)]
pub struct Lookup {
    scans: u32,
    index: Vec<(Range<u32>, Range<u32>)>,
}

pub fn part(state: &Packed, range: Range<u32>) -> &[u8] {
    &state.bytes()[range.start as usize..range.end as usize]
}

impl Lookup {
    pub fn forget(&mut self) {
        self.scans = 0;
        self.index.clear();
    }

    pub fn find(&mut self, stack: Stack, state: &Packed, key: &str) -> Range<u32> {
        let meter = stack.meter();
        self.search(state, key, |cost| meter.charge(cost), |bytes| meter.allocated_outside(bytes))
    }

    /// The same, for another payer of the work and the memory.
    #[inline(always)]
    pub fn search(
        &mut self,
        state: &Packed,
        key: &str,
        charge: impl FnOnce(usize),
        allocated: impl FnOnce(usize),
    ) -> Range<u32> {
        let bytes = state.bytes();
        let range = |part: &[u8]| {
            let start = (part.as_ptr().addr() - bytes.as_ptr().addr()) as u32;
            start..start + part.len() as u32
        };
        self.scans += 1;
        if self.scans <= SCANS_BEFORE_INDEX {
            charge(bytes.len() / 8);
            let value = state.search(state.fields(), key.as_bytes()).1.unwrap_or_default();
            return if value.is_empty() { 0..0 } else { range(value) };
        }
        if self.index.is_empty() {
            self.index.extend(state.fields().map(|(key, value)| (range(key), range(value))));
            allocated(size_of_val(&self.index[..]));
        }
        let found = self.index.binary_search_by(|(name, _)| part(state, name.clone()).cmp(key.as_bytes()));
        found.map_or(0..0, |at| self.index[at].1.clone())
    }
}
