//! Finds who clashes with a footprint, among thousands.

use crate::ledger::{Footprint, Mode, Part};
use lanternfall_model::Map;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

/// Footprints, each under a number that rises with its owner's age in some order. Most come and go in that order, so each use of
/// a part has a sorted queue of numbers. Uses are known by a secret hash, and a collision only costs a wait.
#[derive(Default)]
pub struct Index(Map<u64, VecDeque<u64>>);

impl Index {
    fn key(&self, part: &Part, mode: Mode) -> u64 {
        self.0.hasher().hash_one((part, mode))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, number: u64, footprint: &Footprint) {
        for (part, mode) in footprint.iter() {
            let users = self.0.entry(self.key(part, *mode)).or_default();
            users.insert(users.partition_point(|user| *user < number), number);
        }
    }

    pub fn remove(&mut self, number: u64, footprint: &Footprint) {
        for (part, mode) in footprint.iter() {
            let Entry::Occupied(mut entry) = self.0.entry(self.key(part, *mode)) else { unreachable!("it was added") };
            let users = entry.get_mut();
            users.remove(users.partition_point(|user| *user < number));
            if users.is_empty() {
                entry.remove();
            }
        }
    }

    /// For each way of clashing with the footprint, those who do.
    fn clashes<'a>(&'a self, footprint: &'a Footprint) -> impl Iterator<Item = &'a VecDeque<u64>> {
        let uses = footprint.iter().filter(|_| !self.0.is_empty());
        uses.flat_map(|(part, mode)| mode.rivals().iter().filter_map(|rival| self.0.get(&self.key(part, *rival))))
    }

    pub fn first_clash(&self, footprint: &Footprint) -> Option<u64> {
        self.clashes(footprint).map(|users| users[0]).min()
    }

    pub fn last_clash_before(&self, footprint: &Footprint, end: u64) -> Option<u64> {
        let last = |users: &VecDeque<u64>| Some(users[users.partition_point(|user| *user < end).checked_sub(1)?]);
        self.clashes(footprint).filter_map(last).max()
    }
}
