//! How each object here last changed each remote object, in fixed memory.
//!
//! A script must see its own changes, but not its neighbours'. If it had to, a read of an object that they keep
//! changing would never find a replica that is new enough. A pair that loses its slot only has to fetch once more.

use foldhash::fast::FixedState;
use lanternfall_model::{Micros, Name};

const SLOTS: usize = 4096;

#[derive(Clone, Copy, Default)]
pub struct Raise {
    pair: u64,
    /// The newest revision that the script has been told of, and when.
    pub revision: u64,
    pub changed_at: Micros,
    /// When a write or call last ended with an error, which names no revision but may have changed something.
    pub failed_at: Micros,
    /// The end of the latest change that this slot no longer knows.
    pub forgotten_at: Micros,
}

#[derive(Default)]
pub struct Raises(Vec<Raise>);

impl Raises {
    pub fn note(&mut self, reader: &Name, target: &Name, revision: Option<u64>, now: Micros) {
        self.0.resize(SLOTS, Raise::default());
        let mut raise = self.of(reader, target);
        match revision {
            Some(revision) => (raise.revision, raise.changed_at) = (raise.revision.max(revision), now),
            None => raise.failed_at = now,
        }
        self.0[raise.pair as usize % SLOTS] = raise;
    }

    pub fn of(&self, reader: &Name, target: &Name) -> Raise {
        let pair = reader.quick_hash(&FixedState::with_seed(1)) ^ target.quick_hash(&FixedState::with_seed(2));
        let slot = self.0.get(pair as usize % SLOTS).copied().unwrap_or_default();
        if slot.pair == pair {
            return slot;
        }
        Raise { pair, forgotten_at: slot.forgotten_at.max(slot.changed_at).max(slot.failed_at), ..Raise::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lanternfall_model::format_name;

    #[test]
    fn a_change_is_remembered_by_its_revision_or_its_time() {
        let (mut raises, target) = (Raises::default(), Name::from("target"));
        let changes = || (1..=3 * SLOTS as u64).map(|n| (format_name!("reader-{n}"), n));
        changes().for_each(|(reader, n)| raises.note(&reader, &target, Some(n), n));
        for (reader, n) in changes() {
            let raise = raises.of(&reader, &target);
            assert!(raise.revision == n || raise.forgotten_at >= n, "{reader}");
        }
    }
}
