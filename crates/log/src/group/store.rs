//! The recent entries of one group, in memory, as raft-rs reads them. Older ones are never read back from disk: a
//! member that needs them gets a snapshot.

use crate::{
    disk::HardState,
    message::{Entry, EntryKind, Position},
};
use bytes::Bytes;
use raft::{
    GetEntriesContext, RaftState, Storage, StorageError,
    eraftpb::{self, ConfState, EntryType},
};
use std::collections::VecDeque;

/// Marks a raft-rs entry as the user's, since its data may be as empty as that of a term's opening entry.
const DATA_MARK: Bytes = Bytes::from_static(b"d");

pub fn to_raft(index: u64, entry: Entry) -> eraftpb::Entry {
    let (entry_type, context) = match entry.kind {
        EntryKind::Data => (EntryType::EntryNormal, DATA_MARK),
        EntryKind::Opening => (EntryType::EntryNormal, Bytes::new()),
        EntryKind::Membership => (EntryType::EntryConfChangeV2, Bytes::new()),
    };
    eraftpb::Entry { entry_type, term: entry.term, index, data: entry.data, context, ..Default::default() }
}

pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
    let kind = match entry.entry_type {
        EntryType::EntryNormal if entry.context.is_empty() => EntryKind::Opening,
        EntryType::EntryNormal => EntryKind::Data,
        _ => EntryKind::Membership,
    };
    Entry { term: entry.term, kind, data: entry.data.clone() }
}

/// Roughly what an entry takes up, in memory or on disk.
pub fn cost(entry: &Entry) -> u64 {
    entry.data.len() as u64 + 64
}

pub struct Store {
    initial: RaftState,
    /// The entry before the first that is kept.
    base: Position,
    entries: VecDeque<Entry>,
    bytes: u64,
}

impl Store {
    pub fn new(hard: HardState, conf: ConfState, base: Position, entries: Vec<Entry>) -> Store {
        let hard = eraftpb::HardState { term: hard.term, vote: hard.vote, commit: hard.commit, ..Default::default() };
        let bytes = entries.iter().map(cost).sum();
        Store { initial: RaftState::new(hard, conf), base, entries: entries.into(), bytes }
    }

    pub fn base_index(&self) -> u64 {
        self.base.index
    }

    pub fn last(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    /// No entry of a later term is held, apart from those that only open one.
    pub fn last_written_term(&self) -> u64 {
        let last = self.entries.iter().rfind(|entry| entry.kind != EntryKind::Opening);
        last.map_or(self.base.term, |entry| entry.term)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn bytes_after(&self, index: u64) -> u64 {
        self.after(index.clamp(self.base.index, self.last())).map(cost).sum()
    }

    pub fn mean_entry_bytes(&self) -> u64 {
        self.bytes / self.entries.len().max(1) as u64
    }

    pub fn entry(&self, index: u64) -> &Entry {
        &self.entries[(index - self.base.index - 1) as usize]
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    pub fn push(&mut self, entry: Entry) {
        self.bytes += cost(&entry);
        self.entries.push_back(entry);
    }

    /// Replaces the entries from `first` on.
    pub fn write(&mut self, first: u64, entries: &[Entry]) {
        let replaced = self.entries.drain((first - self.base.index - 1) as usize..);
        self.bytes -= replaced.map(|entry| cost(&entry)).sum::<u64>();
        self.bytes += entries.iter().map(cost).sum::<u64>();
        self.entries.extend(entries.iter().cloned());
    }

    /// Forgets old entries, none after `through`, until at most `keep_bytes` are left.
    pub fn trim(&mut self, through: u64, keep_bytes: u64) {
        while self.base.index < through
            && self.bytes > keep_bytes
            && let Some(entry) = self.entries.pop_front()
        {
            self.bytes -= cost(&entry);
            self.base = Position { term: entry.term, index: self.base.index + 1 };
        }
        if self.entries.capacity() > 4 * self.entries.len() + 1024 {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (limit, mut bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fitting = (low..high).zip(self.after(low - 1)).take_while(|&(index, entry)| {
            bytes += cost(entry);
            index == low || bytes <= limit
        });
        Ok(fitting.map(|(index, entry)| to_raft(index, entry.clone())).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base.index => Err(StorageError::Compacted.into()),
            _ if index > self.last() => Err(StorageError::Unavailable.into()),
            _ if index == self.base.index => Ok(self.base.term),
            _ => Ok(self.entry(index).term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Snapshots travel outside raft-rs, in chunks.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
