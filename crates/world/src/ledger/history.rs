//! A shard's latest transfers, for support questions.
//!
//! They are appended to one ring for the whole shard, and found by scanning it. A list for each object would cost
//! every purchase a cache miss on each of eight copies.

use lanternfall_model::protocol::TransferRecord;
use lanternfall_model::{Items, Packed, wire};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, sync::Arc};

/// With its last row, a chunk then fits the allocator's 32 KiB block. The next size is a quarter larger.
const CHUNK_BYTES: usize = (32 << 10) - 512;
const CHUNKS: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    full: VecDeque<Arc<[u8]>>,
    newest: Vec<u8>,
}

/// The object, the other side, what it gave and got, its version, and the time.
type Row<'a> = (&'a [u8], &'a str, &'a [u8], &'a [u8], u64, u64);

impl History {
    pub fn push(&mut self, id: &str, with: &str, gave: &Items, got: &Items, version: u64, unix_ms: u64) {
        wire::put(&mut self.newest, &(id, with, gave, got, version, unix_ms));
        if self.newest.len() >= CHUNK_BYTES {
            self.full.push_back(self.newest.as_slice().into());
            self.newest.clear();
            if self.full.len() > CHUNKS {
                self.full.pop_front();
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.full.iter().map(|chunk| chunk.len()).sum::<usize>() + self.newest.len()
    }

    /// Newest first.
    pub fn of(&self, id: &str, limit: usize) -> Vec<TransferRecord> {
        let chunks = [self.newest.as_slice()].into_iter().chain(self.full.iter().rev().map(|chunk| &**chunk));
        let found = chunks.flat_map(|mut chunk| {
            let rows = std::iter::from_fn(|| wire::take::<Row>(&mut chunk).ok());
            rows.filter(|row| row.0 == id.as_bytes()).collect::<Vec<_>>().into_iter().rev()
        });
        let record = |(_, with, gave, got, version, unix_ms): Row| TransferRecord {
            with: with.into(),
            gave: Items(Packed::from_bytes(gave)),
            got: Items(Packed::from_bytes(got)),
            version,
            unix_ms,
        };
        found.take(limit).map(record).collect()
    }
}
