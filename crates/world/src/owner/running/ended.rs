//! Handlers whose object is gone or closing. They can only fail, so they are woken from sleeps, locks and the line, a step's
//! share at a time. All other waits end within a minute.

use crate::context::Context;
use crate::ledger::Awaited;
use crate::owner::Owner;
use crate::owner::running::turn::NOTHING;
use std::collections::BTreeMap;

/// The lives that have ended, each with the first handler that has yet to be looked at.
#[derive(Default)]
pub struct Ended(BTreeMap<u32, u64>);

impl Ended {
    pub fn note(&mut self, life: u32) {
        self.0.insert(life, 0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Owner {
    pub(in crate::owner) fn wake_ended(&mut self, cx: &mut Context) {
        for _ in 0..self.books.capacities.due_per_step {
            let Some((life, first)) = self.running.ended.0.pop_first() else { return };
            let Some(handler) = self.running.handlers.next_of_life(life, first) else { continue };
            self.running.ended.0.insert(life, handler.id + 1);
            cx.rows_walked += 1;
            // Another object may have a life of the same number. A restore notes the life again when it wakes the handler.
            if self.object_of(handler).is_some() || self.running.dormant.contains_key(&handler.start.event.object) {
                continue;
            }
            let rests =
                handler.progress.waits.iter().filter(|wait| wait.on.is_sleep() || matches!(wait.on, Awaited::Lock(_)));
            let (id, tickets) = (handler.id, Vec::from_iter(rests.map(|wait| wait.ticket)));
            tickets.into_iter().for_each(|ticket| self.end_wait(id, ticket, NOTHING));
            self.wake_waiter(id);
        }
    }
}
