//! The bytes of a pack. docs/disk-format.md has the layout. All of this runs beside the core.

use bytes::Bytes;
use lanternfall_log::Disk;
use lanternfall_script::{CodeKey, Sealed};
use std::io;
use xxhash_rust::xxh3::xxh3_64;

const SUFFIX: &str = ".code";
/// A checksum and a length.
const HEAD_BYTES: usize = 12;

#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    pub pack: u32,
    pub offset: u32,
    /// With its head.
    pub bytes: u32,
}

#[derive(Clone, Copy)]
pub struct Record {
    pub key: CodeKey,
    pub place: Place,
}

/// What one write has added to a pack.
pub struct Batch {
    pub pack: u32,
    pub records: Vec<Record>,
    /// Where the next may begin.
    pub end: u64,
    pub result: io::Result<()>,
}

pub fn pack_name(pack: u32) -> String {
    format!("{pack:010}{SUFFIX}")
}

pub fn pack_named(name: &str) -> Option<u32> {
    name.strip_suffix(SUFFIX)?.parse().ok().filter(|pack| pack_name(*pack) == name)
}

/// The sealed script in the record that these bytes begin with, if that is sound.
fn contents(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize).filter(|it| xxh3_64(it) == u64::from_le_bytes(*checksum))
}

/// Each write begins a block, so after a write's last record, or a damaged one, the search goes on at the next block.
pub fn scan(pack: u32, bytes: &[u8], block_bytes: usize) -> Vec<Record> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let Some(sealed) = contents(&bytes[offset..]) else {
            offset = (offset + 1).next_multiple_of(block_bytes);
            continue;
        };
        let place = Place { pack, offset: offset as u32, bytes: (HEAD_BYTES + sealed.len()) as u32 };
        records.push(Record { key: Sealed::key_of(sealed), place });
        offset += place.bytes as usize;
    }
    records
}

pub fn append(disk: &mut dyn Disk, pack: u32, start: u64, scripts: &[Sealed]) -> Batch {
    let (mut bytes, mut records, name) = (Vec::new(), Vec::new(), pack_name(pack));
    for sealed in scripts {
        let (offset, length) = (start as u32 + bytes.len() as u32, sealed.bytes().len() as u32);
        records.push(Record { key: sealed.key(), place: Place { pack, offset, bytes: HEAD_BYTES as u32 + length } });
        bytes.extend(xxh3_64(sealed.bytes()).to_le_bytes());
        bytes.extend(length.to_le_bytes());
        bytes.extend(sealed.bytes());
    }
    bytes.resize(bytes.len().next_multiple_of(disk.block_bytes()), 0);
    let written = disk.write_at(&name, start, &bytes).and_then(|()| disk.sync(&name));
    let result = written.and_then(|()| if start == 0 { disk.sync_folder() } else { Ok(()) });
    Batch { pack, records, end: start + bytes.len() as u64, result }
}

/// `None` if the record is damaged or gone.
pub fn read(disk: &mut dyn Disk, Record { key, place }: Record) -> Option<Sealed> {
    let bytes = disk.read_spans(&pack_name(place.pack), &[(place.offset.into(), place.bytes as usize)]).ok()?;
    let bytes = Bytes::from(bytes);
    Sealed::try_from(bytes.slice_ref(contents(&bytes)?)).ok().filter(|sealed| sealed.key() == key)
}
