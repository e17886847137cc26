//! The owner's side of the marks that stand for ticks (`ledger/ticks.rs`).
//!
//! A mark makes no entry by itself. It joins the next that is logged, which has any effect of its ticks, and the clock is logged
//! each second. So a new owner can repeat only ticks of the last second that did nothing, and those merely seem to be late.
//!
//! A timer that passes a milestone must be logged in full. Its record waits for the next entry too, since one tick in 256 would
//! otherwise make a commit of nearly every batch.

use super::Books;
use crate::ledger::{Effect, EntryHeader};
use lanternfall_model::Name;

/// With no marks to empty it, the list of rung ticks is pruned when it has grown by this many, and doubled.
const PRUNED_AFTER: usize = 1_024;

#[derive(Default)]
pub struct Marks {
    /// The time of the mark that the ticks so far need, until it is recorded.
    owed_ms: Option<u64>,
    /// The time of the open entry's mark.
    open_ms: Option<u64>,
    /// The repeating timers that have rung and may still be waiting, by object and name.
    rung: Vec<(Name, Name)>,
    /// How many of those have had their tick under a mark.
    taken: usize,
    pruned_len: usize,
    /// The objects whose timers have passed a milestone since they were last recorded.
    past_milestones: Vec<Name>,
}

impl Books {
    /// A repeating timer is due, and has left its alarm for a queue.
    #[inline]
    pub fn note_rung_tick(&mut self, id: Name, name: Name) {
        if self.marks.rung.len() >= 2 * self.marks.pruned_len + PRUNED_AFTER {
            self.prune_rung_ticks();
        }
        self.marks.rung.push((id, name));
    }

    /// The time of a timer's tick, if that is due and a mark would stand for it.
    fn waiting_tick(&self, (id, name): &(Name, Name)) -> Option<u64> {
        self.timer(id, name).filter(|timer| timer.is_covered_by(self.timer_ms())).map(|timer| timer.due_ms)
    }

    fn prune_rung_ticks(&mut self) {
        let mut rung = std::mem::take(&mut self.marks.rung);
        rung.retain(|timer| self.waiting_tick(timer).is_some());
        (self.marks.pruned_len, self.marks.taken, self.marks.rung) = (rung.len(), 0, rung);
    }

    /// Moves a timer on by its one due tick. Every timer that is due by `through_ms` must have rung.
    #[inline]
    pub fn take_marked_tick(&mut self, id: &Name, name: &Name, through_ms: u64) {
        self.marks.owed_ms = Some(through_ms).filter(|_| self.marks.open_ms != Some(through_ms));
        if self.ledger.take_marked_tick(id, name, through_ms) {
            self.marks.past_milestones.push(id.clone());
        }
        self.marks.taken += 1;
        if self.marks.taken == self.marks.rung.len() {
            debug_assert!(self.marks.rung.iter().all(|timer| self.waiting_tick(timer).is_none()));
            self.marks.rung.clear();
            (self.marks.taken, self.marks.pruned_len) = (0, 0);
        }
    }

    pub fn owes_mark(&self) -> bool {
        self.marks.owed_ms.is_some()
    }

    /// For an effect of a tick that makes no record, and for whoever needs the ledger to be what the log makes.
    #[inline]
    pub fn record_mark(&mut self, header: EntryHeader) {
        if !self.marks.past_milestones.is_empty() {
            self.record_past_milestones(header);
        }
        if let Some(through_ms) = self.marks.owed_ms.take() {
            self.record(Effect::Ticks { through_ms }, header);
            // An owner has moved each timer on already.
            self.ledger.unsettled_mark_ms = None;
            self.marks.open_ms = Some(through_ms);
        }
    }

    /// A record puts its timer behind its ties, so any timers that the object has set since are recorded again after it.
    #[inline(never)]
    fn record_past_milestones(&mut self, header: EntryHeader) {
        for id in std::mem::take(&mut self.marks.past_milestones) {
            let mut timers = Vec::from_iter(self.plans.get(&id).iter().flat_map(|plans| plans.timers.iter().cloned()));
            timers.sort_unstable_by_key(|timer| timer.rank);
            for timer in timers {
                self.record(Effect::Timer { id: id.clone(), timer }, header);
            }
        }
    }

    /// Ends the open entry with the mark that is owed, and with the ticks that its mark does not stand for.
    #[inline]
    pub(super) fn end_with_ticks(&mut self) {
        let header = EntryHeader { clock_ms: self.clock_ms, unix_ms: self.unix_ms };
        self.record_mark(header);
        let Some(through_ms) = self.marks.open_ms.take() else { return };
        for at in 0..self.marks.rung.len() {
            if let Some(due_ms) = self.waiting_tick(&self.marks.rung[at]).filter(|due_ms| *due_ms <= through_ms) {
                let (id, name) = self.marks.rung[at].clone();
                self.record(Effect::LateTick { id, name, due_ms }, header);
            }
        }
        // Those that have rung since the mark's time stay.
        self.prune_rung_ticks();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::{Kind, Ledger, Timer};
    use lanternfall_model::limits::Capacities;
    use lanternfall_model::serial::{Serial, Source};
    use lanternfall_model::{Items, Packed, Slot};
    use std::cell::RefCell;

    #[test]
    fn marks_stand_for_the_ticks_that_were_taken_and_for_no_others() {
        const TICK: Name = Name::new_static("_tick");
        const EVERY_MS: u64 = 50;
        let (mut random, ids) = (fastrand::Rng::with_seed(1), ["a", "b", "c", "d", "e"].map(Name::from));
        // Each is at most one tick from a milestone.
        let serials = (0..).map(|number| Serial::of("a", Source::Delivery(number)));
        let serials = RefCell::new(serials.filter(|serial| serial.is_milestone() || serial.next().is_milestone()));
        let timer = |due_ms| Timer {
            serial: serials.borrow_mut().next(),
            ..Timer::new(TICK, due_ms, Some(EVERY_MS), Packed::NIL)
        };
        let (mut saved, kind) = (Ledger::new(0, 0, Slot::MAX), Kind { creator: "c".into(), script: None, code: None });
        saved.apply(Effect::Kind { position: 0, kind: Box::new(kind) });
        for id in &ids {
            saved.apply(Effect::Create { id: id.clone(), kind: 0, state: Packed::NIL, items: Items::NONE });
            saved.apply(Effect::Timer { id: id.clone(), timer: timer(random.u64(1..EVERY_MS)) });
        }
        let mut books = Books::new(saved.clone(), 0, Capacities::default(), 0, 0);
        let due_ms = |books: &Books, id: &Name| books.timer(id, &TICK).unwrap().due_ms;
        let mut queued = Vec::new();
        for now_ms in 1..10_000 {
            let header = EntryHeader { clock_ms: now_ms, unix_ms: now_ms };
            books.now_ms = now_ms;
            for id in &ids {
                if due_ms(&books, id) == now_ms {
                    books.note_rung_tick(id.clone(), TICK);
                    queued.push(id);
                }
            }
            if !queued.is_empty() && random.u8(..5) == 0 {
                let id = queued.swap_remove(random.usize(..queued.len()));
                if books.timer(id, &TICK).unwrap().is_covered_by(now_ms) && now_ms < due_ms(&books, id) + EVERY_MS {
                    let next = books.timer(id, &TICK).unwrap().serial.map(Serial::next);
                    books.take_marked_tick(id, &TICK, now_ms);
                    assert_eq!(books.timer(id, &TICK).unwrap().serial, next);
                } else {
                    let timer = timer(now_ms + random.u64(1..EVERY_MS));
                    books.record(Effect::Timer { id: id.clone(), timer }, header);
                }
            }
            if random.u8(..8) == 0 {
                books.open_entry(header);
                books.take_entries().for_each(|entry| drop(saved.apply_entry(&entry).unwrap()));
                assert_eq!(books.difference_from(&saved), None, "at {now_ms}");
            }
        }
    }
}
