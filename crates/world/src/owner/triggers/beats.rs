//! A new owner moves repeating timers by a little more than the others, so that they keep their beat (`catching_up`).
//!
//! That could take a tick past another timer of its object. The other cannot move too, since it would be early if a wall clock
//! is wrong. So such an object keeps its order, and regains its beat once no timer is in the way.

use crate::context::Context;
use crate::ledger::{Effect, EntryHeader, Timer};
use crate::owner::Owner;
use lanternfall_model::{Name, Set};

/// With more pairs of a repeating timer and another, some tick is taken to pass.
const PAIRS_MAX: usize = 100_000;

/// Whether any tick would meet or pass the time `due_ms`, if all came `lost_ms` sooner.
fn would_pass(repeating: &Timer, due_ms: u64, lost_ms: i64) -> bool {
    let (every_ms, other_end_ms) = (repeating.every_ms.unwrap_or(1).max(1), due_ms.saturating_add_signed(lost_ms));
    let to_next_ms = due_ms.min(other_end_ms).saturating_sub(repeating.due_ms).next_multiple_of(every_ms);
    repeating.due_ms + to_next_ms <= due_ms.max(other_end_ms)
}

/// Whether the object's timers would change places, if the ticks of each came `sooner_ms`.
fn would_reorder(timers: &[Timer], sooner_ms: impl Fn(&Timer) -> i64) -> bool {
    let (repeating, others): (Vec<&Timer>, Vec<&Timer>) = timers.iter().partition(|timer| timer.every_ms.is_some());
    repeating.len() * others.len() > PAIRS_MAX
        || repeating.iter().any(|timer| others.iter().any(|other| would_pass(timer, other.due_ms, sooner_ms(timer))))
}

/// Whole periods make no difference to a beat.
fn off_beat_ms(timer: &Timer) -> i64 {
    timer.owed_ms % timer.every_ms.unwrap_or(1).max(1) as i64
}

/// A timer that is set goes behind its ties. So these are the repeating timers and their ties, in the order to set them.
fn ticks_and_ties(mut timers: Vec<Timer>) -> Vec<Timer> {
    let ticks_ms = Set::from_iter(timers.iter().filter(|timer| timer.every_ms.is_some()).map(|timer| timer.due_ms));
    timers.retain(|timer| ticks_ms.contains(&timer.due_ms));
    timers.sort_unstable_by_key(|timer| timer.rank);
    timers
}

impl Owner {
    fn timers_of(&self, id: &Name) -> Vec<Timer> {
        self.books.plans.get(id).into_iter().flat_map(|plans| plans.timers.iter().cloned()).collect()
    }

    /// `KeepBeats` moves the ticks of all objects, so those that must stay are logged again after it.
    pub(in crate::owner) fn keep_beats_in_order(
        &mut self,
        id: &Name,
        lost_ms: i64,
        header: Option<EntryHeader>,
        cx: &Context,
    ) {
        let timers = self.timers_of(id);
        self.books.keep_beats_of(id, lost_ms, header);
        if would_reorder(&timers, |_| lost_ms) {
            for mut timer in ticks_and_ties(timers) {
                timer.owed_ms += timer.every_ms.map_or(0, |_| lost_ms);
                self.record(Effect::Timer { id: id.clone(), timer }, cx);
            }
        }
    }

    /// A tick that is past the time of the next on the beat stands for that. The timer then returns to the beat after it.
    #[cold]
    pub(super) fn cover_beat(&mut self, id: &Name, timer: Timer, cx: &Context) {
        let off_ms = off_beat_ms(&timer);
        if let Some(every_ms) = timer.every_ms
            && timer.due_ms <= self.books.timer_ms().saturating_add_signed(off_ms)
        {
            self.set_timer(id, Timer { owed_ms: off_ms - every_ms as i64, ..timer }, cx);
        }
    }

    /// An object's ticks all move at once, and so keep their order among themselves.
    #[cold]
    pub(super) fn regain_beats(&mut self, id: &Name, cx: &Context) {
        let (mut timers, now_ms) = (self.timers_of(id), self.books.timer_ms());
        // One that is due may have been queued already.
        if timers.iter().any(|timer| timer.due_ms <= now_ms) || would_reorder(&timers, off_beat_ms) {
            return;
        }
        for timer in &mut timers {
            timer.keep_beat(off_beat_ms(timer));
            timer.owed_ms = 0;
        }
        ticks_and_ties(timers).into_iter().for_each(|timer| self.set_timer(id, timer, cx));
    }
}
