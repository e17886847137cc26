//! Ticks that the log does not name.
//!
//! One *mark*, `Effect::Ticks`, says that every repeating timer has had all its ticks up to a time, unless it is *late*. An owner
//! moves each timer on as it takes the tick, and ends the entry by naming those that are still waiting. Whoever reads the log only
//! keeps the last mark, and *settles* the timers when they are needed. So a replay does not repeat the ticks.

use super::{Ledger, Timer};
use crate::table::PARTS;
use lanternfall_model::Name;

impl Timer {
    /// Whether a mark of this time would stand for its next tick.
    #[inline]
    pub fn is_covered_by(&self, through_ms: u64) -> bool {
        self.every_ms.is_some() && !self.is_late && self.due_ms <= through_ms
    }

    /// Takes every tick that a mark of this time stands for.
    #[inline]
    fn tick_through(&mut self, through_ms: u64) {
        if let Some(every_ms) = self.every_ms.filter(|_| self.is_covered_by(through_ms)) {
            let ticks = ((through_ms - self.due_ms) / every_ms.max(1)).saturating_add(1);
            self.due_ms = self.due_ms.saturating_add(ticks.saturating_mul(every_ms));
            self.serial = self.serial.map(|serial| serial.after_marked_ticks(ticks));
        }
    }
}

impl Ledger {
    fn timer_mut(&mut self, id: &Name, name: &Name) -> Option<&mut Timer> {
        self.plans.get_mut(id)?.timers.get_mut(name)
    }

    /// For an owner, whose timer has one tick that a mark of this time stands for. Says whether that tick is a milestone. No reader
    /// of marks passes one, so the mark's entry must then record the timer too.
    #[inline]
    pub(crate) fn take_marked_tick(&mut self, id: &Name, name: &Name, through_ms: u64) -> bool {
        let timer = self.timer_mut(id, name).expect("the owner has just found it");
        let milestone = timer.serial.filter(|serial| serial.is_milestone());
        timer.tick_through(through_ms);
        milestone.map(|serial| timer.serial = Some(serial.next())).is_some()
    }

    /// The timer has had its ticks before `due_ms`, and no mark stands for that one.
    pub(super) fn make_late(&mut self, id: &Name, name: &Name, due_ms: u64) -> Option<()> {
        let timer = self.timer_mut(id, name)?;
        due_ms.checked_sub(1).into_iter().for_each(|before_ms| timer.tick_through(before_ms));
        timer.is_late = true;
        Some(())
    }

    pub(crate) fn clear_alarm_lead(&mut self, id: &Name, name: &Name) {
        self.timer_mut(id, name).into_iter().for_each(|timer| timer.alarm_lead_ms = 0);
    }

    /// Gives about how many rows that was. The last part ends the mark.
    pub(crate) fn settle_ticks_in(&mut self, part: usize) -> usize {
        let Some(through_ms) = self.unsettled_mark_ms else { return 0 };
        let timers = self.plans.iter_part(part).flat_map(|(id, plans)| plans.timers.iter().map(move |it| (id, it)));
        let covered = timers.filter(|(_, timer)| timer.is_covered_by(through_ms));
        for (id, name) in Vec::from_iter(covered.map(|(id, timer)| (id.clone(), timer.name.clone()))) {
            self.timer_mut(&id, &name).expect("it was just listed").tick_through(through_ms);
        }
        self.unsettled_mark_ms.take_if(|_| part + 1 == PARTS);
        self.plans.len() / PARTS
    }

    pub(super) fn settle_ticks(&mut self) {
        (0..PARTS).for_each(|part| _ = self.settle_ticks_in(part));
    }

    /// A settled copy, if it is not settled itself.
    pub(super) fn settled_copy(&self) -> Option<Ledger> {
        let mut copy = self.unsettled_mark_ms.map(|_| self.clone())?;
        copy.settle_ticks();
        Some(copy)
    }
}
