//! Finds who clashes with a footprint, among thousands.

use crate::ledger::{Footprint, Mode, Part};
use std::collections::BTreeSet;

/// Footprints, each under a number that rises with its owner's age in some order.
#[derive(Default)]
pub struct Index(BTreeSet<(Part, Mode, u64)>);

impl Index {
    pub fn add(&mut self, number: u64, footprint: &Footprint) {
        self.0.extend(footprint.iter().map(|(part, mode)| (part.clone(), *mode, number)));
    }

    pub fn remove(&mut self, number: u64, footprint: &Footprint) {
        for (part, mode) in footprint.iter() {
            self.0.remove(&(part.clone(), *mode, number));
        }
    }

    /// For each way of clashing with the footprint, the numbers below `end` that do.
    fn clashes<'a>(
        &'a self,
        footprint: &'a Footprint,
        end: u64,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = u64>> {
        let uses = footprint.iter().filter(|_| !self.0.is_empty());
        let rivals = uses.flat_map(|(part, mode)| mode.rivals().iter().map(move |rival| (part, *rival)));
        rivals.map(move |(part, mode)| self.0.range((part.clone(), mode, 0)..(part.clone(), mode, end)).map(|it| it.2))
    }

    pub fn first_clash(&self, footprint: &Footprint) -> Option<u64> {
        self.clashes(footprint, u64::MAX).filter_map(|mut numbers| numbers.next()).min()
    }

    pub fn last_clash_before(&self, footprint: &Footprint, end: u64) -> Option<u64> {
        self.clashes(footprint, end).filter_map(|mut numbers| numbers.next_back()).max()
    }
}
