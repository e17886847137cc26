//! The numbers of revoked tokens, and the ids of disks that were declared lost. Both are drawn at random from 64 bits, and both
//! must be refused everywhere for good, so they share one set. It only grows, so any two nodes can merge theirs.

use crate::Set;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Revocations {
    /// In the order of learning.
    numbers: Vec<u64>,
    set: Set<u64>,
    tally: Tally,
}

/// Names a set of numbers, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    count: usize,
    digest: u64,
}

impl Tally {
    pub fn count(self) -> usize {
        self.count
    }

    fn with(self, number: &u64) -> Tally {
        Tally { count: self.count + 1, digest: self.digest ^ xxh3_64(&number.to_le_bytes()) }
    }
}

impl Revocations {
    pub fn numbers(&self) -> &[u64] {
        &self.numbers
    }

    pub fn contains(&self, number: &u64) -> bool {
        self.set.contains(number)
    }

    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Returns those that are new.
    pub fn add(&mut self, numbers: &[u64]) -> Vec<u64> {
        let new = Vec::from_iter(numbers.iter().copied().filter(|number| self.set.insert(*number)));
        self.numbers.extend(&new);
        self.tally = new.iter().fold(self.tally, Tally::with);
        new
    }

    /// Whether the tally names just the first so many of these numbers.
    pub fn begins_with(&self, tally: Tally) -> bool {
        tally == self.tally
            || self.numbers.get(..tally.count).is_some_and(|it| it.iter().fold(Tally::default(), Tally::with) == tally)
    }

    /// As `missing_from`, but also makes sure of a node that has more numbers than this one.
    pub fn all_unknown_to(&self, theirs: Tally) -> &[u64] {
        if theirs.count > self.numbers.len() { &self.numbers } else { self.missing_from(theirs) }
    }

    /// What to send a node with this tally: the latest if it has just the earlier ones, and otherwise all.
    pub fn missing_from(&self, theirs: Tally) -> &[u64] {
        match self.numbers.get(theirs.count..) {
            Some(later) if self.begins_with(theirs) => later,
            Some(_) => &self.numbers,
            None => &[],
        }
    }
}

impl From<Vec<u64>> for Revocations {
    fn from(numbers: Vec<u64>) -> Revocations {
        let mut revocations = Revocations::default();
        revocations.add(&numbers);
        revocations
    }
}

impl From<Revocations> for Vec<u64> {
    fn from(revocations: Revocations) -> Vec<u64> {
        revocations.numbers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_sent_only_the_latest_unless_it_has_a_gap() {
        let all = Revocations::from(vec![9, 3, 7, 5]);
        let missing = |held: &[u64]| all.missing_from(Revocations::from(held.to_vec()).tally());
        assert_eq!(missing(&[3, 5, 7, 9]), [0; 0]);
        assert_eq!(missing(&[3, 9]), [7, 5]);
        assert_eq!(missing(&[9, 7]), all.numbers());
        assert_eq!(missing(&[1, 3, 7, 9]), all.numbers());
    }
}
