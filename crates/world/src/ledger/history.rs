//! A shard's latest transfers, mints and burns, for support questions.
//!
//! They are appended to one ring for the whole shard, and found by scanning it. A list for each object would cost
//! every purchase a cache miss on each of eight copies.

use bytes::Bytes;
use lanternfall_model::backup::Transfer;
use lanternfall_model::protocol::TransferRecord;
use lanternfall_model::{Items, Packed, wire};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// With its last row, a chunk then fits the allocator's 32 KiB block. The next size is a quarter larger.
const CHUNK_BYTES: usize = (32 << 10) - 512;
const CHUNKS: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    /// Serde would encode a plain slice one byte at a time.
    full: VecDeque<Bytes>,
    newest: Vec<u8>,
}

/// The object, the other side, what it gave and got, its version, and the time.
type Row<'a> = (&'a [u8], &'a str, &'a [u8], &'a [u8], u64, u64);

fn rows_in(mut chunk: &[u8]) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || wire::take(&mut chunk).ok())
}

fn record_of((_, with, gave, got, version, unix_ms): Row) -> TransferRecord {
    let (gave, got) = (Items(Packed::from_bytes(gave)).counts(), Items(Packed::from_bytes(got)).counts());
    TransferRecord { with: with.into(), gave, got, version, unix_ms }
}

impl History {
    pub fn push(&mut self, id: &str, with: &str, gave: &Items, got: &Items, version: u64, unix_ms: u64) {
        wire::put(&mut self.newest, &(id, with, gave, got, version, unix_ms));
        if self.seal_if_full() {
            // Two at a time, so that a ring which a restore overfilled goes back to its size.
            for _ in 0..2 {
                // A transfer of thousands of kinds makes a chunk that counts as several.
                if self.full.iter().map(|chunk| chunk.len() / CHUNK_BYTES).sum::<usize>() > CHUNKS {
                    self.full.pop_front();
                }
            }
        }
    }

    /// Drops nothing to make room, since a shard may inherit from several.
    pub fn restore(&mut self, Transfer { id, record }: &Transfer) {
        let TransferRecord { with, gave, got, version, unix_ms } = record;
        wire::put(&mut self.newest, &(id, with, gave, got, version, unix_ms));
        self.seal_if_full();
    }

    fn seal_if_full(&mut self) -> bool {
        let is_full = self.newest.len() >= CHUNK_BYTES;
        if is_full {
            self.full.push_back(Bytes::copy_from_slice(&self.newest));
            self.newest.clear();
        }
        is_full
    }

    fn chunks(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.full.iter().map(|chunk| &**chunk).chain([self.newest.as_slice()])
    }

    /// Replaces each chunk for which `code` gives other bytes.
    pub(super) fn recode(&mut self, mut code: impl FnMut(&[u8]) -> Option<Vec<u8>>) {
        for chunk in &mut self.full {
            if let Some(bytes) = code(chunk) {
                *chunk = Bytes::copy_from_slice(&bytes);
            }
        }
        if let Some(bytes) = code(&self.newest) {
            self.newest = bytes;
        }
    }

    /// A scan takes about a nanosecond for each byte.
    pub fn scan_cost(&self) -> u64 {
        self.chunks().map(|chunk| chunk.len() as u64).sum()
    }

    /// Every row, oldest first, in runs that are cheap to skip.
    pub fn runs(&self) -> impl Iterator<Item = impl Iterator<Item = Transfer>> {
        let transfer = |row: Row| Transfer { id: String::from_utf8_lossy(row.0).into(), record: record_of(row) };
        self.chunks().map(move |chunk| rows_in(chunk).map(transfer))
    }

    /// The rows past version `after`, newest first.
    pub fn of(&self, id: &str, after: u64) -> impl Iterator<Item = TransferRecord> {
        let own_in = move |chunk| rows_in(chunk).filter(|row| row.0 == id.as_bytes()).collect::<Vec<_>>();
        let rows = self.chunks().rev().flat_map(move |chunk| own_in(chunk).into_iter().rev());
        rows.map(record_of).filter(move |record| record.version > after)
    }
}
