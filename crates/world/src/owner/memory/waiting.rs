//! The memory of waiting handlers, and of letters on their way. Their rooms charge it here.

use crate::pool::{Charge, Pool};
use lanternfall_model::{Map, Name};
use std::rc::Weak;

/// So many keep their rows between letters.
const FEW_CREATORS: usize = 64;

#[derive(Default)]
pub struct LetterBytes {
    total: usize,
    by_creator: Map<Name, usize>,
}

impl LetterBytes {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, creator: &Name) -> usize {
        self.by_creator.get(creator).copied().unwrap_or(0)
    }

    pub fn add(&mut self, creator: &Name, bytes: usize) {
        *self.by_creator.entry(creator.clone()).or_default() += bytes;
        self.total += bytes;
    }

    pub fn remove(&mut self, creator: &Name, bytes: usize) {
        let left = self.by_creator.get_mut(creator).expect("counted when it was added");
        *left -= bytes;
        if *left == 0 && self.by_creator.len() > FEW_CREATORS {
            self.by_creator.remove(creator);
        }
        self.total -= bytes;
    }
}

/// What one shard's handlers hold. The groups are their payers' queues.
#[derive(Default)]
pub struct Waiting {
    /// All that those hold who sleep or wait for locks, and all that the others do.
    pub resting: Pool,
    pub passing: Pool,
    /// The former's arguments, notes, locks and code.
    pub kept: Pool,
    /// What those who wait for room keep from the reserves.
    pub short: Pool,
    /// Some must be told soon why they wait (`front::queued`).
    pub has_urgent_word: bool,
    /// The versions of scripts that sleepers keep, by payer and hash.
    pub code: Map<(u64, u128), Weak<Charge>>,
}

impl Waiting {
    pub fn forget_old_code(&mut self) {
        self.code.retain(|_, charge| charge.strong_count() > 0);
    }
}
