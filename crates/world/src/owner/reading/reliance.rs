//! How far a handler relies on its node's clock never having stood still, which only the followers can confirm.
//!
//! A pause that the clock hides does harm only if the handler then learns something from after it. Otherwise the handler
//! runs as it would have without the pause, and its answer is merely late. So an answer need not wait for the step in which
//! it is made to be confirmed, but only for the last step in which its handler can have learnt such a thing.

use crate::context::Context;
use lanternfall_model::{Micros, Name};
use std::cell::Cell;

#[derive(Default)]
pub struct Reliance {
    entries: Cell<Micros>,
    /// 0 until the handler has read a replica or the time.
    answer: Cell<Micros>,
}

impl Reliance {
    /// The step that must be confirmed before the handler's entries are proposed.
    pub fn of_entries(&self) -> Micros {
        self.entries.get()
    }

    /// The same for an answer that logs nothing.
    pub fn of_answer(&self, now: Micros) -> Micros {
        if self.answer.get() == 0 { now } else { self.answer.get().min(now) }
    }

    /// The replicas were young enough if the clock had lost no time by `rests_on`.
    #[inline]
    pub fn note_read(&self, ids: &[Name], asked: Micros, rests_on: Micros, cx: &Context) {
        self.entries.set(self.entries.get().max(rests_on));
        let mut step = if self.answer.get() == 0 { asked } else { self.answer.get() };
        if step < cx.link.now {
            step = ids.iter().map(|id| cx.replicas.learnt_at(id)).fold(step, Micros::max);
        }
        self.answer.set(step);
    }

    /// The wall clock may have been set after a pause.
    pub fn note_time(&self, now: Micros) {
        self.answer.set(self.answer.get().max(now));
    }

    /// The handler has asked for something other than a read, whose answer may be from any time.
    #[inline]
    pub fn note_other_call(&self) {
        self.answer.set(Micros::MAX);
    }
}
