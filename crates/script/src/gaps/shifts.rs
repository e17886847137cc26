//! Finds a loop that waits, and also inserts into the list that it goes through or removes from it.
//!
//! As in plain Luau, it would skip or repeat entries. Up to version 0.2.0 it went through a copy after its first wait, so a deploy refuses
//! it, lest a script that counts on that change its meaning.

use super::values::{Line, Place, ReadId, Value, Values};
use super::walk::Walk;

#[derive(Default)]
pub struct Shifts<'t> {
    /// A read that stands for each insert or removal, so that the flow says which paths have made it.
    marks: Vec<ReadId>,
    /// How many reads came before the last wait that ends a turn.
    last_wait: ReadId,
    pub found: Vec<(Line, Place<'t>)>,
}

/// Spares most scripts the walk.
pub fn may_be_in(source: &[u8]) -> bool {
    let has_any = |words: &[&str]| words.iter().any(|word| memchr::memmem::find(source, word.as_bytes()).is_some());
    has_any(&["for"]) && has_any(&["insert", "remove", "clear"]) && has_any(&WAITS)
}

const WAITS: [&str; 5] = ["write", "call", "trade", "sleep", "lock"];

impl<'t> Walk<'t> {
    pub fn note_call_of_world(&mut self, name: &str) {
        if WAITS.contains(&name) {
            self.shifts.last_wait = self.reads.len();
        }
    }

    pub fn note_shift(&mut self, list: &Value<'t>) {
        if self.loop_start.is_none() {
            return;
        }
        for place in list.places() {
            let mark = self.mark(place.clone());
            self.shifts.marks.push(mark);
        }
    }

    /// At the end of a round of a loop `over` these values, which has made the reads from `first_read` on.
    pub fn judge_shifts(&mut self, over: &Values<'t>, first_read: ReadId) {
        self.charge(self.shifts.marks.len() * over.size());
        if self.flow.is_dead || self.given_up_at.is_some() {
            return;
        }
        for mark in self.shifts.marks.iter().filter(|mark| **mark >= first_read && self.flow.has_made(**mark)) {
            let shift = &self.reads[*mark];
            let is_fetch = |read: &ReadId| *read < self.shifts.last_wait && self.reads[*read].place == shift.place;
            if over.all().any(|list| list.places().any(|it| *it == shift.place) && list.sources.iter().any(is_fetch)) {
                self.shifts.found.push((shift.line, shift.place.clone()));
            }
        }
    }
}
