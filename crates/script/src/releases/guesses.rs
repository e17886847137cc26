//! The search for the writes that a release refused, where several fit its notes.
//!
//! A replay refuses the first write that fits the next `Lost` note. If the replay goes astray, the release must have
//! allowed one of those writes, so each of them makes a new guess. A release mostly judged a write by its code. So the
//! first guesses allow all writes from one place, which settles every round of a loop at once.

use std::collections::BTreeSet;

/// A handler whose notes fit no guess ends as diverged after so many replays.
const GUESSES_MAX: usize = 2000;

/// The writes to allow, though they fit. Guesses are tried in the order of their fields.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Guess {
    /// Of `numbers`, and of `sites`.
    sizes: (usize, usize),
    /// Single writes, counted among all that have fitted.
    numbers: BTreeSet<u32>,
    sites: BTreeSet<u32>,
}

#[derive(Default)]
pub struct Guesses {
    current: Guess,
    untried: BTreeSet<Guess>,
    tried: usize,
    /// How many writes have fitted in this replay.
    fitted: u32,
}

impl Guesses {
    /// Decides on a write that fits. `site` is a hash of its place in the code, and of the calls that led there.
    pub fn refuses(&mut self, site: u32) -> bool {
        self.fitted += 1;
        let Guess { numbers, sites, .. } = &self.current;
        if numbers.contains(&self.fitted) || sites.contains(&site) {
            return false;
        }
        let (numbers, sites) = (numbers.clone(), sites.clone());
        if numbers.is_empty() {
            self.add(BTreeSet::new(), sites.iter().copied().chain([site]).collect());
        }
        if numbers.last() < Some(&self.fitted) {
            self.add(numbers.into_iter().chain([self.fitted]).collect(), sites);
        }
        true
    }

    fn add(&mut self, numbers: BTreeSet<u32>, sites: BTreeSet<u32>) {
        self.untried.insert(Guess { sizes: (numbers.len(), sites.len()), numbers, sites });
        if self.tried + self.untried.len() > GUESSES_MAX {
            self.untried.pop_last();
        }
    }

    /// Moves to the next guess, and says whether there was one. If not, it is back at the first.
    pub fn advance(&mut self) -> bool {
        let next = self.untried.pop_first();
        let has_next = next.is_some();
        (self.current, self.fitted) = (next.unwrap_or_default(), 0);
        self.tried += 1;
        has_next
    }
}
