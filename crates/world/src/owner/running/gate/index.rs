//! Finds who clashes with a footprint, among thousands.

use crate::ledger::{Footprint, Use};
use lanternfall_model::Map;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;

const SPARE_QUEUES: usize = 8;

/// Uses, each under a number that rises with its owner's age in some order. Most come and go in that order, so each use
/// has a sorted queue of numbers.
#[derive(Default)]
pub struct Index {
    pub(super) users: Map<Use, VecDeque<u64>>,
    /// Empty queues, which keep their allocations.
    spare: Vec<VecDeque<u64>>,
}

impl PartialEq for Index {
    fn eq(&self, other: &Index) -> bool {
        self.users == other.users
    }
}

impl Index {
    pub fn is_empty(&self) -> bool {
        self.users.is_empty()
    }

    pub fn add(&mut self, number: u64, footprint: &Footprint) {
        footprint.iter().for_each(|used| self.add_use(number, used));
    }

    pub fn add_use(&mut self, number: u64, used: Use) {
        let users = self.users.entry(used).or_insert_with(|| self.spare.pop().unwrap_or_default());
        match users.back() {
            Some(last) if *last > number => users.insert(users.partition_point(|user| *user < number), number),
            _ => users.push_back(number),
        }
    }

    pub fn remove(&mut self, number: u64, footprint: &Footprint) {
        footprint.iter().for_each(|used| self.remove_use(number, used));
    }

    pub fn remove_use(&mut self, number: u64, used: Use) {
        let Entry::Occupied(mut entry) = self.users.entry(used) else { unreachable!("it was added") };
        let users = entry.get_mut();
        match users[0] == number {
            true => users.pop_front(),
            false => users.remove(users.partition_point(|user| *user < number)),
        };
        if users.is_empty() {
            let mut users = entry.remove();
            if self.spare.len() < SPARE_QUEUES {
                users.shrink_to(16);
                self.spare.push(users);
            }
        }
    }

    pub fn users_of(&self, used: Use) -> Option<&VecDeque<u64>> {
        self.users.get(&used)
    }

    pub fn has_rival_of(&self, used: Use) -> bool {
        used.rivals().any(|rival| self.users.contains_key(&rival))
    }

    /// For each way of clashing with the footprint, those who do.
    fn clashes<'a>(&'a self, footprint: &'a Footprint) -> impl Iterator<Item = &'a VecDeque<u64>> {
        footprint.iter().take_while(|_| !self.is_empty()).flat_map(Use::rivals).filter_map(|rival| self.users_of(rival))
    }

    pub fn first_clash(&self, footprint: &Footprint) -> Option<u64> {
        self.clashes(footprint).map(|users| users[0]).min()
    }

    /// The last who reads a part that the footprint changes.
    pub fn last_reader_before(&self, footprint: &Footprint, end: u64) -> Option<u64> {
        let readers = footprint.iter().take_while(|_| !self.is_empty()).flat_map(Use::rivals).filter(|it| it.is_read());
        readers.filter_map(|reader| last_before(self.users_of(reader)?, end)).max()
    }

    pub fn last_clash_before(&self, footprint: &Footprint, end: u64) -> Option<u64> {
        self.clashes(footprint).filter_map(|users| last_before(users, end)).max()
    }
}

pub fn last_before(users: &VecDeque<u64>, end: u64) -> Option<u64> {
    Some(users[users.partition_point(|user| *user < end).checked_sub(1)?])
}
