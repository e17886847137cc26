//! An alarm that its timer has left behind would run a tick too many.

use crate::invariants::{Findings, invariant};
use crate::ledger::Timer;
use crate::owner::Owner;

impl Owner {
    /// Returns how many alarms it has looked at.
    pub(in crate::owner) fn check_timer_alarms(&self, findings: &mut Findings) -> usize {
        let alarms = Vec::from_iter(self.triggers.timers.alarms.iter());
        for &(alarm_ms, (id, name)) in &alarms {
            let is_right = self.books.timer(id, name).map(Timer::alarm_ms) == Some(alarm_ms);
            invariant!(findings, "an alarm has the time of its timer", is_right, "{id}'s {name:?}");
        }
        alarms.len()
    }
}
