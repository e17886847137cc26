//! Puts one attachment's emits in their order, though they come by two parts of a stream. See `streams::Place`.
//!
//! It only delays updates, by `PATIENCE` at most, and drops none. Those that come by one part for one hearer never change places.

use super::RegionUpdate;
use lanternfall_model::{Micros, Name, SECOND};
use std::collections::{BTreeMap, VecDeque};

/// It is more than a failover takes.
pub const PATIENCE: Micros = SECOND;

struct Entry {
    /// An update of the wearer's part has that of the entry before it.
    number: u64,
    /// It is `None` while the place waits for its emit.
    update: Option<RegionUpdate>,
    since: Micros,
}

#[derive(Default)]
pub struct Places {
    line: VecDeque<Entry>,
    /// Emits that have come before their places. Their numbers are above all in the line.
    early: BTreeMap<u64, Entry>,
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.line.is_empty() && self.early.is_empty()
    }

    pub fn has_emit_for(&self, avatar: &Option<Name>) -> bool {
        let is_for = |entry: &Entry| matches!(&entry.update, Some(RegionUpdate::Emit(emit)) if emit.to == *avatar);
        self.line.iter().chain(self.early.values()).any(is_for)
    }

    /// For an update of the wearer's part.
    pub fn push(&mut self, update: RegionUpdate) {
        let (number, since) = self.line.back().map_or((0, 0), |last| (last.number, last.since));
        self.line.push_back(Entry { number, update: Some(update), since });
    }

    pub fn keep(&mut self, number: u64, now: Micros) {
        let has_come = self.early.contains_key(&number);
        self.line_up(number);
        self.line.extend((!has_come).then_some(Entry { number, update: None, since: now }));
    }

    pub fn free(&mut self, number: u64) {
        let at = self.position(number);
        if self.is_kept(at, number) {
            self.line.remove(at);
        }
    }

    pub fn fill(&mut self, number: u64, emit: RegionUpdate, now: Micros) {
        let (at, entry) = (self.position(number), Entry { number, update: Some(emit), since: now });
        if self.is_kept(at, number) {
            self.line[at] = entry;
        } else if at < self.line.len() {
            self.line.insert(at, entry);
        } else {
            self.early.insert(number, entry);
        }
    }

    /// Ends the waits that have lasted too long. Says whether later updates now pass a place.
    pub fn expire(&mut self, now: Micros) -> bool {
        let is_overdue = |entry: &Entry| now >= entry.since + PATIENCE;
        if let Some(last) = self.early.values().rfind(|entry| is_overdue(entry)) {
            self.line_up(last.number);
        }
        let before = self.line.len();
        self.line.retain(|entry| entry.update.is_some() || !is_overdue(entry));
        self.line.len() < before
    }

    /// Takes the next update, unless it must wait.
    pub fn pop(&mut self) -> Option<RegionUpdate> {
        self.line.pop_front_if(|entry| entry.update.is_some())?.update
    }

    pub fn into_updates(self) -> impl Iterator<Item = RegionUpdate> {
        self.line.into_iter().chain(self.early.into_values()).filter_map(|entry| entry.update)
    }

    /// No place will come for the early emits before this number.
    fn line_up(&mut self, last: u64) {
        self.line.extend(self.early.extract_if(..=last, |_, _| true).map(|(_, entry)| entry));
    }

    fn position(&self, number: u64) -> usize {
        self.line.partition_point(|entry| entry.number < number)
    }

    fn is_kept(&self, at: usize, number: u64) -> bool {
        self.line.get(at).is_some_and(|entry| entry.number == number && entry.update.is_none())
    }
}
