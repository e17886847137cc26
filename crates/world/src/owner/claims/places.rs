//! A turn that has changed its object keeps its place before its client's later events, though it is undone to ask its callee.
//!
//! Those events stand behind it. They must not wait long for a callee that has failed, so after `GRACE_MS` the caller stops
//! asking. It goes by what callees of that name have told its script so far, and takes the gate if it has heard nothing.

use super::callees::Word;
use crate::context::Context;
use crate::owner::Owner;
use crate::owner::drafts::Obstacle;
use crate::owner::handlers::{Handler, Lived};
use crate::owner::waits::RUN_AGAIN;
use lanternfall_model::{Map, Name};
use std::collections::BTreeSet;

pub(super) const GRACE_MS: u64 = 100;
/// Past so many, all are forgotten.
const REPUTES: usize = 4_096;

#[derive(Default)]
pub struct Places {
    /// The handlers that ask or stand behind one that does, by session and object. Ids rise in the order of arrival.
    rows: Map<(u64, Name), BTreeSet<u64>>,
    /// By the caller's script and the name that it calls: whether every callee has said that it never calls back.
    reputes: Map<(u128, Name), bool>,
}

fn row_of(handler: &Handler) -> Option<(u64, Name)> {
    Some((handler.session.filter(|_| handler.notes.is_empty())?, handler.start.event.object.clone()))
}

impl Places {
    /// Says whether it is new there.
    fn take(&mut self, handler: &Handler) -> bool {
        row_of(handler).is_some_and(|row| self.rows.entry(row).or_default().insert(handler.id))
    }

    fn row(&self, handler: &Handler) -> Option<&BTreeSet<u64>> {
        if self.rows.is_empty() { None } else { self.rows.get(&row_of(handler)?) }
    }

    #[inline]
    pub(super) fn is_behind(&self, handler: &Handler) -> bool {
        self.row(handler).and_then(BTreeSet::first).is_some_and(|first| *first < handler.id)
    }

    pub(super) fn keeps_others_back(&self, handler: &Handler) -> bool {
        self.row(handler).is_some_and(|row| row.contains(&handler.id) && row.last() != Some(&handler.id))
    }

    pub(super) fn note(&mut self, script: u128, name: &Name, word: Word) {
        if self.reputes.len() >= REPUTES {
            self.reputes.clear();
        }
        *self.reputes.entry((script, name.clone())).or_insert(true) &= word == Word::NeverCalls;
    }

    pub(super) fn guess(&self, script: u128, name: &Name) -> Word {
        if self.reputes.get(&(script, name.clone())) == Some(&true) { Word::NeverCalls } else { Word::MayCall }
    }
}

impl Owner {
    /// The turn has been undone. It keeps its vote, since the wait is short.
    pub fn stand_behind(&mut self, handler: &mut Handler, cx: &mut Context) -> Lived {
        if let Err(error) = self.may_suspend(handler) {
            self.fail(handler, error, None, cx);
            return (false, 0);
        }
        self.leave_contest(handler, cx);
        self.keep_open(handler, cx);
        handler.draft.get_or_insert_default().obstacle = Some(Obstacle::Callee);
        self.take_place(handler);
        (true, 0)
    }

    /// The first of the row may have had its grace already.
    pub(super) fn take_place(&mut self, handler: &Handler) {
        if self.handlers.claims.places.take(handler) {
            self.wake_first_in_row(handler);
        }
    }

    fn wake_first_in_row(&mut self, handler: &Handler) {
        let first = self.handlers.claims.places.row(handler).and_then(BTreeSet::first);
        if let Some(&first) = first.filter(|first| **first != handler.id) {
            self.queues.push_resume_first(self.queue_of_handler(handler), first, RUN_AGAIN);
        }
    }

    pub(super) fn leave_place(&mut self, handler: &Handler) {
        let rows = &mut self.handlers.claims.places.rows;
        let Some(key) = (!rows.is_empty()).then(|| row_of(handler)).flatten() else { return };
        let Some(row) = rows.get_mut(&key).filter(|row| row.contains(&handler.id)) else { return };
        row.remove(&handler.id);
        if row.is_empty() {
            rows.remove(&key);
        }
        self.wake_first_in_row(handler);
    }
}
