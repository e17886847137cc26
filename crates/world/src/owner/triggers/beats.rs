//! A new owner moves repeating timers by a little more than the others, so that they keep their beat (`catching_up`).
//!
//! That could take a tick past another timer of its object. The other cannot move too, since it would be early if a wall clock
//! is wrong. So such an object keeps its order, and loses that much of its beat.

use crate::context::Context;
use crate::ledger::{Effect, EntryHeader, Timer};
use crate::owner::Owner;
use lanternfall_model::{Name, Set};

/// With more pairs of a repeating timer and another, an object's beat is not kept.
const PAIRS_MAX: usize = 100_000;

/// Whether any tick would meet or pass the time `due_ms`, if all came `lost_ms` sooner.
fn would_pass(repeating: &Timer, due_ms: u64, lost_ms: i64) -> bool {
    let (every_ms, other_end_ms) = (repeating.every_ms.unwrap_or(1).max(1), due_ms.saturating_add_signed(lost_ms));
    let to_next_ms = due_ms.min(other_end_ms).saturating_sub(repeating.due_ms).next_multiple_of(every_ms);
    repeating.due_ms + to_next_ms <= due_ms.max(other_end_ms)
}

/// The timers that must be set again as they are, in order. A timer that is set goes behind its ties, so those are among them.
fn timers_to_put_back<'a>(timers: impl Iterator<Item = &'a Timer>, lost_ms: i64) -> Vec<Timer> {
    let (mut repeating, others): (Vec<&Timer>, Vec<&Timer>) = timers.partition(|timer| timer.every_ms.is_some());
    let changes_order = repeating.len() * others.len() > PAIRS_MAX
        || repeating.iter().any(|timer| others.iter().any(|other| would_pass(timer, other.due_ms, lost_ms)));
    if !changes_order {
        return Vec::new();
    }
    let next_ticks_ms = Set::from_iter(repeating.iter().map(|timer| timer.due_ms));
    repeating.extend(others.into_iter().filter(|other| next_ticks_ms.contains(&other.due_ms)));
    repeating.sort_unstable_by_key(|timer| timer.rank);
    repeating.into_iter().cloned().collect()
}

impl Owner {
    /// `KeepBeats` moves the ticks of all objects, so those that must stay are logged again after it.
    pub(in crate::owner) fn keep_beats_in_order(
        &mut self,
        id: &Name,
        lost_ms: i64,
        header: Option<EntryHeader>,
        cx: &Context,
    ) {
        let timers = self.books.plans.get(id).into_iter().flat_map(|plans| plans.timers.iter());
        let unmoved = timers_to_put_back(timers, lost_ms);
        self.books.keep_beats_of(id, lost_ms, header);
        for timer in unmoved {
            self.record(Effect::Timer { id: id.clone(), timer }, cx);
        }
    }
}
