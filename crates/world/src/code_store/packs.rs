//! The files that hold a node's code, and the index of them. Code is only appended, and a pack goes once it holds none.

use super::Parcel;
use super::records::{self, Batch, Place, Record, pack_name, pack_named};
use super::sweep::Sweep;
use crate::context::Link;
use crate::table::Table;
use crate::{DiskJob, Output};
use indexmap::IndexMap;
use lanternfall_log::{Disk, Lane};
use lanternfall_model::{Micros, NodeId, SECOND, Seeded};
use lanternfall_script::{CodeKey, Script, Sealed};
use std::{collections::BTreeMap, io};

/// A write is synced as a whole, and the log's next commit may queue behind it.
pub const BATCH_BYTES: usize = 1 << 20;
const FAILED_WRITE_REST: Micros = SECOND;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub place: Place,
    /// In seconds on the node's clock.
    pub touched: u32,
}

#[derive(Default)]
pub(super) struct Pack {
    pub bytes: u64,
    /// Of the records that the index points to.
    pub live_bytes: u64,
}

pub enum Purpose {
    Send(NodeId, Parcel),
    /// Out of a pack that is mostly unused.
    Move,
}

/// What a job of the store's has done.
pub enum Report {
    Written(Batch),
    Opened(Vec<(Record, Option<Script>)>),
    Read(Purpose, Vec<(Record, Option<Sealed>)>),
    Removed,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Writer {
    #[default]
    Idle,
    Writing,
    RestsUntil(Micros),
}

#[derive(Default)]
pub struct Packs {
    pub(super) index: Table<CodeKey, Entry>,
    pub(super) packs: BTreeMap<u32, Pack>,
    /// The pack that takes the next write. A start begins a new one, since the last may end in a torn write.
    pub(super) newest: u32,
    /// A pack is closed once it is this large.
    pub(super) pack_bytes: u64,
    bytes: u64,
    /// In the order in which they will be written. Each stays until it is synced.
    unwritten: IndexMap<CodeKey, Sealed, Seeded>,
    writer: Writer,
    pub(super) sweep: Sweep,
}

pub(super) fn seconds(time: Micros) -> u32 {
    (time / SECOND) as u32
}

fn begin(lane: Lane, link: &mut Link, run: impl FnOnce(&mut dyn Disk) -> Report + Send + 'static) {
    link.outputs.push_back(Output::Disk(DiskJob::errand(lane, |disk| Box::new(run(disk)))));
}

impl Packs {
    pub fn open(disk: &mut dyn Disk, pack_bytes: u64) -> io::Result<Packs> {
        let mut all = Packs { pack_bytes, ..Packs::default() };
        for pack in disk.list()?.iter().filter_map(|name| pack_named(name)) {
            let (name, block_bytes) = (pack_name(pack), disk.block_bytes());
            // A node that was killed may have left its last write in the system's cache.
            let bytes = disk.sync(&name).and_then(|()| disk.read(&name)).unwrap_or_default();
            all.grow(pack, bytes.len() as u64);
            all.newest = all.newest.max(pack + 1);
            records::scan(pack, &bytes, block_bytes).into_iter().for_each(|record| all.enter(record, 0));
        }
        Ok(all)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn grow(&mut self, pack: u32, bytes: u64) {
        self.bytes += bytes - std::mem::replace(&mut self.packs.entry(pack).or_default().bytes, bytes);
    }

    fn enter(&mut self, Record { key, place }: Record, touched: u32) {
        self.forget(key);
        self.index.insert(key, Entry { place, touched });
        self.packs.get_mut(&place.pack).expect("it has been written").live_bytes += u64::from(place.bytes);
    }

    pub(super) fn forget(&mut self, key: CodeKey) {
        if let Some(Entry { place, .. }) = self.index.remove(&key) {
            self.packs.get_mut(&place.pack).expect("a pack outlasts its entries").live_bytes -= u64::from(place.bytes);
        }
    }

    pub fn touch(&mut self, key: CodeKey, now: Micros) -> bool {
        self.index.get_mut(&key).map(|entry| entry.touched = seconds(now)).is_some() || self.unwritten(key).is_some()
    }

    pub fn has_synced(&self, key: CodeKey) -> bool {
        self.index.get(&key).is_some()
    }

    pub fn size_of(&self, key: CodeKey) -> Option<usize> {
        self.index.get(&key).map(|entry| entry.place.bytes as usize)
    }

    pub fn unwritten(&self, key: CodeKey) -> Option<&Sealed> {
        self.unwritten.get(&key)
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.is_empty()
    }

    pub fn unwritten_count(&self) -> usize {
        self.unwritten.len()
    }

    pub fn append(&mut self, sealed: Sealed) {
        self.unwritten.insert(sealed.key(), sealed);
    }

    fn records_of(&self, keys: Vec<CodeKey>) -> Vec<Record> {
        keys.into_iter().filter_map(|key| Some(Record { key, place: self.index.get(&key)?.place })).collect()
    }

    pub fn read(&self, keys: Vec<CodeKey>, purpose: Purpose, link: &mut Link) {
        let wanted = self.records_of(keys);
        begin(Lane::CodeReads, link, |disk| {
            Report::Read(purpose, wanted.into_iter().map(|record| (record, records::read(disk, record))).collect())
        });
    }

    /// Call it before `flush`, which may drop some of these.
    pub fn open_scripts(&self, keys: Vec<CodeKey>, link: &mut Link) {
        let nowhere = |key| Record { key, place: Place { pack: u32::MAX, offset: 0, bytes: 0 } };
        let place_of = |key| self.index.get(&key).map_or(nowhere(key), |entry| Record { key, place: entry.place });
        let wanted = Vec::from_iter(keys.into_iter().map(place_of));
        begin(Lane::CodeReads, link, |disk| {
            let mut open = |record| super::cache::open(&records::read(disk, record)?);
            Report::Opened(wanted.into_iter().map(|record| (record, open(record))).collect())
        });
    }

    /// A read has failed. Says whether that was the code's present record, which is then forgotten.
    pub fn note_damage(&mut self, Record { key, place }: Record, link: &mut Link) -> bool {
        let is_present = self.index.get(&key).is_some_and(|entry| entry.place == place);
        if is_present {
            self.forget(key);
            let what = || format!("a script in {} is damaged, and will be fetched again", pack_name(place.pack));
            link.incidents.note(link.now, "code", what);
        }
        is_present
    }

    pub fn note_written(&mut self, Batch { pack, records, end, result }: Batch, link: &mut Link) {
        self.grow(pack, end);
        if result.is_err() || end >= self.pack_bytes {
            self.newest += 1;
        }
        self.writer = if result.is_ok() { Writer::Idle } else { Writer::RestsUntil(link.now + FAILED_WRITE_REST) };
        if result.is_ok() {
            self.unwritten.drain(..records.len());
            records.into_iter().for_each(|record| self.enter(record, seconds(link.now)));
        }
        if self.unwritten.is_empty() {
            self.unwritten.shrink_to(64);
        }
        self.remove_empty_packs(link);
    }

    pub(super) fn remove_empty_packs(&mut self, link: &mut Link) {
        for (pack, Pack { bytes, .. }) in self.packs.extract_if(..self.newest, |_, pack| pack.live_bytes == 0) {
            self.bytes -= bytes;
            // What cannot be removed now is found again at the next start.
            begin(Lane::CodeWrites, link, move |disk| {
                disk.remove(&pack_name(pack)).ok();
                Report::Removed
            });
        }
    }

    fn next_write(&self) -> Micros {
        match self.writer {
            _ if self.unwritten.is_empty() => Micros::MAX,
            Writer::Idle => 0,
            Writer::Writing => Micros::MAX,
            Writer::RestsUntil(time) => time,
        }
    }

    pub fn flush(&mut self, link: &mut Link) {
        self.continue_sweep(link);
        if link.now < self.next_write() {
            return;
        }
        let mut bytes = 0;
        let has_room = |sealed: &&Sealed| {
            bytes += sealed.bytes().len();
            bytes - sealed.bytes().len() < BATCH_BYTES
        };
        let scripts = Vec::from_iter(self.unwritten.values().take_while(has_room).cloned());
        let (pack, start) = (self.newest, self.packs.get(&self.newest).map_or(0, |pack| pack.bytes));
        self.writer = Writer::Writing;
        begin(Lane::CodeWrites, link, move |disk| Report::Written(records::append(disk, pack, start, &scripts)));
    }

    pub fn deadline(&self) -> Micros {
        if self.has_sweeping_to_do() { 0 } else { self.next_write() }
    }
}
