//! Where a group's entries lie in the log that it shares, so that they can be read back without the others'.

use super::format::{GroupRecord, Record, segment_name};
use crate::{Disk, message::Entry};
use lanternfall_model::wire;
use std::{collections::VecDeque, io};
use xxhash_rust::xxh3::xxh3_64;

/// One record of one group.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    first: u64,
    /// How many of its entries still stand.
    count: u32,
    pub segment: u64,
    pub offset: u32,
    len: u32,
    /// A frame's own checksum would mean reading all of the frame.
    checksum: u32,
}

impl Place {
    /// `None` for a record that leaves the log as it is.
    pub fn of(record: &GroupRecord, encoded: &[u8], segment: u64, offset: usize) -> Option<Place> {
        (record.first > 0).then(|| Place {
            first: record.first,
            count: record.entries.len() as u32,
            segment,
            offset: offset as u32,
            len: encoded.len() as u32,
            checksum: xxh3_64(encoded) as u32,
        })
    }

    fn end(&self) -> u64 {
        self.first + u64::from(self.count)
    }

    /// What it takes up, on disk and in memory.
    fn cost(&self) -> u64 {
        u64::from(self.len) + size_of::<Place>() as u64
    }
}

/// The durable records that hold the entries after a group's snapshot, in order.
#[derive(Debug, Default)]
pub struct Places {
    all: VecDeque<Place>,
    bytes: u64,
}

impl Places {
    /// Notes a record, which replaces the log from its first index on, or all of it.
    pub fn wrote(&mut self, place: Place, replaces_all: bool) {
        while let Some(old) = self.all.pop_back_if(|old| replaces_all || old.first >= place.first) {
            self.bytes -= old.cost();
        }
        if let Some(old) = self.all.back_mut() {
            old.count = (old.end().min(place.first) - old.first) as u32;
        }
        if place.count > 0 {
            self.bytes += place.cost();
            self.all.push_back(place);
        }
    }

    pub fn release_through(&mut self, index: u64) {
        while let Some(old) = self.all.pop_front_if(|old| old.end() <= index + 1) {
            self.bytes -= old.cost();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn last_index(&self) -> u64 {
        self.all.back().map_or(0, |place| place.end() - 1)
    }

    pub fn oldest_segment(&self) -> Option<u64> {
        self.all.front().map(|place| place.segment)
    }

    pub fn through(&self, index: u64) -> Vec<Place> {
        self.all.iter().take_while(|place| place.first <= index).copied().collect()
    }
}

/// Gives `take` each entry that stands in these places, with its index.
pub fn read_entries(
    disk: &mut dyn Disk,
    places: &[Place],
    mut take: impl FnMut(u64, Entry) -> io::Result<()>,
) -> io::Result<()> {
    for places in places.chunk_by(|one, next| one.segment == next.segment) {
        let name = segment_name(places[0].segment);
        let spans: Vec<_> = places.iter().map(|place| (place.offset.into(), place.len as usize)).collect();
        let bytes = disk.read_spans(&name, &spans)?;
        let mut rest = bytes.as_slice();
        for place in places {
            let encoded = rest.split_off(..place.len as usize).filter(|it| xxh3_64(it) as u32 == place.checksum);
            let Some(Ok(Record::Group(record))) = encoded.map(wire::decode) else {
                return Err(io::Error::other(format!("bad record at byte {} of {name}", place.offset)));
            };
            (place.first..place.end()).zip(record.entries).try_for_each(|(index, entry)| take(index, entry))?;
        }
    }
    Ok(())
}
