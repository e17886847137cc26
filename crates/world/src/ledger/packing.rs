//! Compresses the history for a snapshot.
//!
//! In a shard that sells, the history is most of each snapshot, and every member receives and writes those bytes. Its rows repeat
//! their items and most of their ids. journal/shorter-records.md has what this gains, and why no file of its own would do.

use super::history::History;
use std::io;
use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 1;
/// A smaller chunk gains nothing. Only a transfer of thousands of kinds makes a larger one, which stays as it is.
const PACKED_BYTES: std::ops::RangeInclusive<usize> = 128..=64 << 10;
/// Opens a compressed chunk. As a row, it would begin with an id that is not text.
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

impl History {
    /// Gives how many bytes it has lost. Its rows cannot be read until `unpack`.
    pub(super) fn pack(&mut self) -> u64 {
        let (mut compressor, mut saved) = (Compressor::new(LEVEL).expect("the level is valid"), 0);
        self.recode(|chunk| {
            let packed = PACKED_BYTES.contains(&chunk.len()).then(|| compressor.compress(chunk).ok())??;
            saved += chunk.len().checked_sub(packed.len())? as u64;
            Some(packed)
        });
        saved
    }

    /// Leaves alone the chunks that are not compressed, and says whether any was.
    pub(super) fn unpack(&mut self) -> io::Result<bool> {
        let (mut decompressor, mut outcome) = (None, Ok(()));
        self.recode(|chunk| {
            chunk.starts_with(&ZSTD_MAGIC).then_some(())?;
            let rows = decompressor.get_or_insert_with(Decompressor::default).decompress(chunk, *PACKED_BYTES.end());
            rows.map_err(|error| outcome = Err(io::Error::new(io::ErrorKind::InvalidData, error))).ok()
        });
        outcome.map(|()| decompressor.is_some())
    }
}
