//! A shard's latest transfers, mints and burns, for support questions.
//!
//! They are appended to one ring for the whole shard, and found by scanning it. A list for each object would cost
//! every purchase a cache miss on each of eight copies. An entry with an empty id is no row, and names the token's holder
//! who asked for the row before it.

use bytes::Bytes;
use lanternfall_model::archive::Mark;
use lanternfall_model::backup::Transfer;
use lanternfall_model::protocol::TransferRecord;
use lanternfall_model::{Items, Name, Packed, prefetch_spare, wire};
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

#[derive(Deserialize)]
pub struct Entry<'a> {
    id: &'a [u8],
    pub with: &'a str,
    gave: &'a [u8],
    got: &'a [u8],
    pub version: u64,
    pub unix_ms: u64,
}

pub fn entries_in(mut chunk: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || wire::take(&mut chunk).ok())
}

impl Entry<'_> {
    pub fn id(&self) -> Name {
        String::from_utf8_lossy(self.id).into()
    }

    /// Who asked for the row before this entry, unless this is a row itself.
    pub fn holder(&self) -> Option<&str> {
        self.id.is_empty().then_some(self.with)
    }

    pub fn mark(&self) -> Mark {
        Mark { revision: self.version, unix_ms: self.unix_ms }
    }

    /// What its object gave and got, with unique items' properties.
    pub fn sides(&self) -> (Items, Items) {
        (Items(Packed::from_bytes(self.gave)), Items(Packed::from_bytes(self.got)))
    }

    pub fn record(&self) -> TransferRecord {
        let ((gave, got), Entry { with, version, unix_ms, .. }) = (self.sides(), self);
        TransferRecord {
            with: (*with).into(),
            gave: gave.counts(),
            got: got.counts(),
            version: *version,
            unix_ms: *unix_ms,
        }
    }
}

/// A transfer of thousands of kinds makes a chunk that counts as several.
fn weight<'a>(chunks: impl Iterator<Item = &'a Bytes>) -> usize {
    chunks.map(|chunk| chunk.len() / CHUNK_BYTES).sum()
}

impl History {
    /// `evicted` gets each chunk that leaves the ring to make room.
    pub fn push(
        &mut self,
        id: &str,
        (with, gave, got): (&str, &Items, &Items),
        Mark { revision, unix_ms }: Mark,
        mut evicted: impl FnMut(Bytes),
    ) {
        wire::put(&mut self.newest, &(id, with, gave, got, revision, unix_ms));
        prefetch_spare(&self.newest, 128);
        if self.seal_if_full() {
            // Two at a time, so that a ring which a restore overfilled goes back to its size.
            for _ in 0..2 {
                if weight(self.full.iter().skip(1)) >= CHUNKS {
                    self.full.pop_front().into_iter().for_each(&mut evicted);
                }
            }
        }
    }

    /// Names the token's holder who asked for the newest row.
    pub fn push_holder(&mut self, by: &str, mark: Mark, evicted: impl FnMut(Bytes)) {
        self.push("", (by, &Items::NONE, &Items::NONE), mark, evicted);
    }

    /// Rows up to here may have been dropped. Only a full ring has dropped any.
    pub fn dropped(&self) -> Mark {
        let oldest = self.full.front().filter(|_| weight(self.full.iter()) >= CHUNKS);
        oldest.and_then(|chunk| entries_in(chunk).next()).map_or_else(Mark::default, |entry| entry.mark())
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

    pub fn chunks(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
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
    pub fn runs(&self) -> impl Iterator<Item = impl Iterator<Item = Entry<'_>>> {
        self.chunks().map(|chunk| entries_in(chunk).filter(|entry| entry.holder().is_none()))
    }

    /// The rows past version `after`, newest first.
    pub fn of(&self, id: &str, after: u64) -> impl Iterator<Item = TransferRecord> {
        let own_in = move |chunk| entries_in(chunk).filter(|row| row.id == id.as_bytes()).collect::<Vec<_>>();
        let rows = self.chunks().rev().flat_map(move |chunk| own_in(chunk).into_iter().rev());
        rows.filter(move |row| row.version > after).map(|row| row.record())
    }
}
