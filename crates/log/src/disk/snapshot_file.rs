//! Reading a snapshot a piece at a time. Whole, it would double the memory of the state that is made from it.

use super::format::{HEADER_BYTES, SnapshotMeta, has_skips, is_packed, snapshot_header};
use crate::Disk;
use lanternfall_model::Reader;
use std::io::{self, Read};
use xxhash_rust::xxh3::Xxh3;

const PIECE_BYTES: usize = 256 << 10;

/// A file whose checksum has been found right.
pub struct SnapshotFile<'a> {
    name: &'a str,
    body_bytes: usize,
    checksum: u64,
    has_skips: bool,
    /// By compression, if it has any.
    saved_bytes: Option<u64>,
    pub meta: SnapshotMeta,
}

/// All that follows the header. Its last read fails if the checksum is wrong.
struct Body<'a> {
    disk: &'a mut dyn Disk,
    name: &'a str,
    offset: usize,
    end: usize,
    hasher: Xxh3,
    checksum: u64,
}

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = buffer.len().min(PIECE_BYTES).min(self.end - self.offset);
        if count > 0 {
            buffer[..count].copy_from_slice(&self.disk.read_spans(self.name, &[(self.offset as u64, count)])?);
            self.hasher.update(&buffer[..count]);
            self.offset += count;
        }
        if self.offset == self.end && self.hasher.digest() != self.checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong"));
        }
        Ok(count)
    }
}

impl<'a> Body<'a> {
    fn new(disk: &'a mut dyn Disk, name: &'a str, bytes: usize, checksum: u64) -> Body<'a> {
        Body { disk, name, offset: HEADER_BYTES, end: HEADER_BYTES + bytes, hasher: Xxh3::new(), checksum }
    }
}

impl<'a> SnapshotFile<'a> {
    /// `None` is damage.
    pub fn check(disk: &mut dyn Disk, name: &'a str) -> io::Result<Option<SnapshotFile<'a>>> {
        let mut check = || {
            let header = disk.read_spans(name, &[(0, HEADER_BYTES)])?;
            let [body_bytes, checksum] = snapshot_header(name, &header)?.ok_or(io::ErrorKind::InvalidData)?;
            let (body_bytes, has_skips) = (body_bytes as usize, has_skips(&header));
            let mut pieces = io::BufReader::with_capacity(PIECE_BYTES, Body::new(disk, name, body_bytes, checksum));
            io::copy(&mut pieces, &mut io::sink())?;
            let mut reader = Reader::new(Body::new(disk, name, body_bytes, checksum), body_bytes);
            let meta = SnapshotMeta::read(&mut reader, has_skips)?;
            let saved_bytes = is_packed(&header).then(|| reader.take::<u64>()).transpose()?;
            let is_valid = meta.membership.is_valid() && meta.position.is_valid();
            io::Result::Ok(is_valid.then_some(SnapshotFile {
                name,
                body_bytes,
                checksum,
                has_skips,
                saved_bytes,
                meta,
            }))
        };
        check().or_else(|error| match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => Ok(None),
            _ => Err(error),
        })
    }

    /// Its size without compression.
    pub fn bytes(&self) -> u64 {
        self.saved_bytes.unwrap_or(0).saturating_add((HEADER_BYTES + self.body_bytes) as u64)
    }

    /// What follows the meta. The checksum is tried again, as the file may have been replaced.
    pub fn machine<'d>(&'d self, disk: &'d mut dyn Disk) -> io::Result<Reader<'d>> {
        let mut reader = Reader::new(Body::new(disk, self.name, self.body_bytes, self.checksum), self.body_bytes);
        SnapshotMeta::read(&mut reader, self.has_skips)?;
        self.saved_bytes.map(|_| reader.take::<u64>()).transpose().map(|_| reader)
    }
}
