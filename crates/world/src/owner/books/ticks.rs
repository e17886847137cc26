//! The owner's side of the marks that stand for ticks (`ledger/ticks.rs`).

use super::Books;
use crate::ledger::{Effect, EntryHeader, Forms};
use lanternfall_model::Name;

/// With no marks to empty it, the list of rung ticks is pruned when it has grown by this many, and doubled.
const PRUNED_AFTER: usize = 1_024;

#[derive(Default)]
pub struct Marks {
    /// The time of the open entry's mark, and that entry's header.
    open: Option<(u64, EntryHeader)>,
    /// The repeating timers that have rung since the last mark, by object and name. Any of them may still be waiting.
    rung: Vec<(Name, Name)>,
    pruned_len: usize,
}

impl Books {
    /// A repeating timer is due, and has left its alarm for a queue.
    #[inline]
    pub fn note_rung_tick(&mut self, id: Name, name: Name) {
        if self.marks.rung.len() >= 2 * self.marks.pruned_len + PRUNED_AFTER {
            let (mut rung, now_ms) = (std::mem::take(&mut self.marks.rung), self.timer_ms());
            rung.retain(|(id, name)| self.timer(id, name).is_some_and(|timer| timer.is_covered_by(now_ms)));
            (self.marks.pruned_len, self.marks.rung) = (rung.len(), rung);
        }
        self.marks.rung.push((id, name));
    }

    /// Moves a timer on by its one due tick. Every timer that is due must have rung.
    #[inline]
    pub fn record_marked_tick(&mut self, id: &Name, name: &Name, header: EntryHeader) {
        let through_ms = self.timer_ms();
        if self.marks.open.is_none_or(|(marked_ms, _)| marked_ms != through_ms) {
            self.record(Effect::Ticks { through_ms }, header, Forms::Long);
            // An owner has moved each timer on already.
            self.ledger.unsettled_mark_ms = None;
            self.marks.open = Some((through_ms, header));
        }
        self.ledger.take_marked_tick(id, name, through_ms);
    }

    /// Ends an entry that has a mark with the ticks that it does not stand for.
    #[inline]
    pub(super) fn record_late_ticks(&mut self) {
        let Some((through_ms, header)) = self.marks.open.take() else { return };
        let mut rung = std::mem::take(&mut self.marks.rung);
        for (id, name) in rung.drain(..) {
            if let Some(due_ms) = self.timer(&id, &name).filter(|it| it.is_covered_by(through_ms)).map(|it| it.due_ms) {
                self.record(Effect::LateTick { id, name, due_ms }, header, Forms::Long);
            }
        }
        (self.marks.rung, self.marks.pruned_len) = (rung, 0);
    }
}
