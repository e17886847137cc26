//! What a shard keeps so that its timers and sleeps can make up a stop. `owner/triggers/catching_up.rs` has the reasoning.

use super::{Awaited, Ledger, Wait};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calendar {
    /// Timers run on the shard's clock plus this, which is all the time that stops have had made up.
    pub lead_ms: u64,
    /// The Unix time is at most the timers' clock plus this, as far as the members' wall clocks have agreed.
    pub unix_offset_ms: Option<i64>,
}

fn is_sleep(wait: &Wait) -> bool {
    matches!(wait.on, Awaited::Sleep | Awaited::HoldingSleep)
}

impl Ledger {
    pub(super) fn set_calendar(&mut self, calendar: Calendar, first_ms: u64) {
        let made_up_ms = calendar.lead_ms.saturating_sub(self.calendar.lead_ms);
        self.calendar = calendar;
        if made_up_ms > 0 {
            self.shorten_sleeps(made_up_ms, first_ms);
        }
    }

    /// Sleeps share the shard's clock with deadlines, so each is moved. Those that are then overdue keep their order by
    /// times a millisecond apart, from `first_ms` on. Times in the past delay no later sleep.
    fn shorten_sleeps(&mut self, by_ms: u64, first_ms: u64) {
        let mut sleeps = Vec::new();
        for (id, handler) in self.handlers.iter() {
            let waits = handler.progress.waits.iter().enumerate();
            sleeps.extend(waits.filter(|(_, wait)| is_sleep(wait)).map(|(at, wait)| (wait.due_ms, *id, at)));
        }
        sleeps.sort_unstable();
        for (earliest_ms, ties) in (first_ms..).zip(sleeps.chunk_by(|one, next| one.0 == next.0)) {
            for &(due_ms, id, at) in ties {
                let handler = Arc::make_mut(self.handlers.get_mut(&id).expect("just listed"));
                handler.progress.waits[at].due_ms = due_ms.saturating_sub(by_ms).max(earliest_ms).min(due_ms);
            }
        }
    }
}
