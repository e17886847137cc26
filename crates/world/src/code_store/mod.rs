//! A node's code: one copy of each script that any of its shards uses or is home to, on disk and by key.
//!
//! Shards' logs and snapshots have only outlines of these. Code is read when a handler needs it (`packs`), stays in memory while
//! it is used (`cache`), and comes from other nodes if the disk lacks it (`fetching`). What no shard lists any more is dropped
//! (`sweep`).
//!
//! Nothing here is the last copy. A script's home has each of its versions in its own log, and a shard logs the whole code of its
//! suspended handlers. The store is what lets a shard run its other handlers while that home is down.

mod cache;
mod fetching;
mod messages;
mod packs;
mod records;
mod sweep;

pub use messages::*;

use crate::context::Link;
use cache::Cache;
use fetching::Fetching;
use lanternfall_log::Disk;
use lanternfall_model::{Micros, NodeId, SECOND, Set, ShardId};
use lanternfall_script::{CodeKey, Script, Sealed};
use packs::{Packs, Purpose, Report};
use std::{any::Any, collections::BTreeSet, io, rc::Rc, sync::Arc};

/// An owner has long since logged the code instead.
const PROMISE_LIFE: Micros = 2 * SECOND;
/// One answer carries about this many frames' worth of code.
const FRAMES_PER_ANSWER: usize = 2;

/// An owner's request to keep code, until that is on the disk.
struct Promise {
    to: NodeId,
    ticket: KeepTicket,
    lacking: Vec<CodeKey>,
    until: Micros,
}

pub struct CodeStore {
    packs: Packs,
    cache: Cache,
    fetching: Fetching,
    promises: Vec<Promise>,
    /// The code that is to be opened once another node has sent it.
    awaited: Set<CodeKey>,
    /// The code that is being read, and the part of that whose read begins at the end of this step.
    reading: Set<CodeKey>,
    unread: Vec<CodeKey>,
    /// The code that has come into memory since the node last told its owners.
    pub arrived: Vec<CodeKey>,
    /// A record has turned out to be damaged, so the shards should list their code again.
    has_lost_code: bool,
}

impl CodeStore {
    pub fn open(disk: &mut dyn Disk, pack_bytes: u64) -> io::Result<CodeStore> {
        Ok(CodeStore {
            packs: Packs::open(disk, pack_bytes)?,
            cache: Cache::default(),
            fetching: Fetching::default(),
            promises: Vec::new(),
            awaited: Set::default(),
            reading: Set::default(),
            unread: Vec::new(),
            arrived: Vec::new(),
            has_lost_code: false,
        })
    }

    /// Whether the code is on the disk or on its way there. If so, the next sweep spares it.
    pub fn touch(&mut self, key: CodeKey, now: Micros) -> bool {
        self.packs.touch(key, now)
    }

    /// Keeps the code that `seal` gives, unless it has the key already.
    pub fn put(&mut self, key: CodeKey, seal: impl FnOnce() -> Sealed, now: Micros) -> bool {
        let is_new = !self.touch(key, now);
        if is_new {
            self.packs.append(seal());
        }
        is_new
    }

    pub fn loaded(&self, key: CodeKey) -> Option<&Arc<Script>> {
        self.cache.get(key)
    }

    /// The script, or the code that it is an outline of. If that is not in memory, this begins to read it.
    pub fn whole(&mut self, script: &Arc<Script>, now: Micros) -> Option<Arc<Script>> {
        let Some(key) = script.outlined() else { return Some(script.clone()) };
        if self.loaded(key).is_none() {
            self.load(key, now);
        }
        self.loaded(key).cloned()
    }

    /// Begins to bring code into memory, and says whether this node has it. The key then comes to be among `arrived`.
    pub fn load(&mut self, key: CodeKey, now: Micros) -> bool {
        if let Some(script) = self.packs.unwritten(key).and_then(cache::open) {
            self.arrive(key, script, now);
            return true;
        }
        let is_here = self.touch(key, now);
        if is_here && self.reading.insert(key) {
            self.unread.push(key);
        }
        is_here
    }

    /// The same from other nodes, which are each asked once.
    pub fn load_from(&mut self, key: CodeKey, sources: impl IntoIterator<Item = NodeId>) {
        self.awaited.insert(key);
        sources.into_iter().for_each(|source| self.fetching.ask_urgently(source, key));
    }

    /// Gets a shard's code onto the disk in the background, from the first of `sources` that has it.
    pub fn stock(&mut self, key: CodeKey, shard: ShardId, sources: &Rc<[NodeId]>, now: Micros) {
        if !self.touch(key, now) {
            self.fetching.want(key, shard, sources);
        }
    }

    /// Whether it has all that `stock` was given, or has given up on the rest.
    pub fn is_stocked(&self) -> bool {
        self.fetching.is_idle() && self.packs.is_written()
    }

    /// The shards for which `stock` has failed since the last call, and whether any other may lack code too.
    pub fn take_gaps(&mut self) -> (BTreeSet<ShardId>, bool) {
        (std::mem::take(&mut self.fetching.given_up), std::mem::take(&mut self.has_lost_code))
    }

    fn arrive(&mut self, key: CodeKey, script: Script, now: Micros) {
        self.cache.insert(key, script, now);
        self.arrived.push(key);
    }

    pub fn handle_keep(&mut self, from: NodeId, ticket: KeepTicket, mut keys: Vec<CodeKey>, link: &mut Link) {
        for key in &keys {
            if !self.touch(*key, link.now) {
                self.fetching.ask_urgently(from, *key);
            }
        }
        keys.retain(|key| !self.packs.has_synced(*key));
        match keys.is_empty() {
            true => link.send(from, CodeMessage::Kept(ticket).into()),
            false => self.promises.push(Promise { to: from, ticket, lacking: keys, until: link.now + PROMISE_LIFE }),
        }
    }

    fn keep_promises(&mut self, link: &mut Link) {
        self.promises.retain_mut(|promise| {
            promise.lacking.retain(|key| !self.packs.has_synced(*key));
            if promise.lacking.is_empty() {
                link.send(promise.to, CodeMessage::Kept(promise.ticket).into());
            }
            !promise.lacking.is_empty() && link.now < promise.until
        });
    }

    pub fn handle_want(&mut self, from: NodeId, urgency: Urgency, keys: Vec<CodeKey>, link: &mut Link) {
        let (mut parcel, mut unread) = (Parcel { urgency, found: Vec::new(), missing: Vec::new() }, Vec::new());
        let mut room = FRAMES_PER_ANSWER * link.capacities.frame_bytes;
        for key in keys {
            match (self.packs.unwritten(key), self.packs.size_of(key)) {
                (None, None) => parcel.missing.push(key),
                _ if room == 0 => {}
                (Some(sealed), _) => {
                    room = room.saturating_sub(sealed.bytes().len());
                    parcel.found.push(sealed.clone());
                }
                (None, Some(bytes)) => {
                    room = room.saturating_sub(bytes);
                    unread.push(key);
                }
            }
        }
        match unread.is_empty() {
            true => link.send(from, CodeMessage::Parcel(parcel).into()),
            false => self.packs.read(unread, Purpose::Send(from, parcel), link),
        }
    }

    pub fn handle_parcel(&mut self, from: NodeId, parcel: Parcel, now: Micros) {
        self.fetching.note_answer(from, &parcel);
        for sealed in parcel.found {
            let key = sealed.key();
            if let Some(script) = self.awaited.remove(&key).then(|| cache::open(&sealed)).flatten() {
                self.arrive(key, script, now);
            }
            self.put(key, || sealed, now);
        }
    }

    pub fn handle_report(&mut self, report: Box<dyn Any + Send>, link: &mut Link) {
        match *report.downcast().expect("any errand but a plan is the store's") {
            Report::Written(batch) => {
                self.packs.note_written(batch, link);
                self.keep_promises(link);
            }
            Report::Opened(records) => {
                for (record, script) in records {
                    self.reading.remove(&record.key);
                    match script {
                        Some(script) => self.arrive(record.key, script, link.now),
                        None => self.has_lost_code |= self.packs.note_damage(record, link),
                    }
                }
            }
            Report::Read(mut purpose, records) => {
                for (record, sealed) in records {
                    match (sealed, &mut purpose) {
                        (Some(sealed), Purpose::Send(_, parcel)) => parcel.found.push(sealed),
                        (Some(sealed), Purpose::Move) => self.packs.append(sealed),
                        (None, _) => self.has_lost_code |= self.packs.note_damage(record, link),
                    }
                }
                match purpose {
                    Purpose::Send(to, parcel) => link.send(to, CodeMessage::Parcel(parcel).into()),
                    Purpose::Move => self.packs.end_move(),
                }
            }
            Report::Removed => {}
        }
    }

    /// Begins the reads, writes and questions that this step has asked for.
    pub fn flush(&mut self, link: &mut Link) {
        if !self.unread.is_empty() {
            self.packs.open_scripts(std::mem::take(&mut self.unread), link);
        }
        self.packs.flush(link);
        self.fetching.flush(&self.packs, link);
        self.cache.trim(link.capacities.loaded_code_bytes, link.now);
    }

    pub fn deadline(&self) -> Micros {
        if !self.unread.is_empty() || !self.arrived.is_empty() {
            return 0;
        }
        self.packs.deadline().min(self.fetching.deadline())
    }

    /// Whether the files have grown enough for a sweep. To begin one, `touch` all code that is in use, and call `sweep`.
    pub fn wants_sweep(&self) -> bool {
        self.packs.wants_sweep()
    }

    /// Drops the code that has not been touched since this time.
    pub fn sweep(&mut self, since: Micros) {
        self.packs.begin_sweep(since);
    }

    pub fn stored_bytes(&self) -> u64 {
        self.packs.bytes()
    }

    pub fn loaded_bytes(&self) -> usize {
        self.cache.bytes()
    }
}
