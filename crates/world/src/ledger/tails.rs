//! The short record of a handler that has nothing left to do but return its one letter's answer.
//!
//! It stands for a `SavedHandler`, and is cheaper to write and to keep for the few milliseconds that the letter takes. Whatever
//! reads or changes a handler's record *widens* it first, so a snapshot, a cut and a new owner see only whole ones.

use super::{Awaited, Claim, Ledger, Offerer, Progress, SavedHandler, Start, Terms, Trace, Wait};
use crate::Patience;
use bytes::Bytes;
use lanternfall_model::serial::Serial;
use lanternfall_model::wire;
use lanternfall_script::Ticket;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedTail {
    handler: u64,
    start: Start,
    notes: Bytes,
    ticket: Ticket,
    letter: u64,
    due_ms: u64,
    timeout_ms: u64,
    trace: Trace,
    claim: Arc<Claim>,
    serial: Serial,
    callers_due_ms: Option<u64>,
    client_controls_object: bool,
}

impl SavedTail {
    /// None unless all of the handler's record fits in one.
    #[inline]
    pub fn of(handler: u64, start: &Start, notes: &[u8], progress: &Progress) -> Option<Arc<SavedTail>> {
        // With no `..`, a new field cannot be forgotten here.
        #[rustfmt::skip]
        let Progress {
            ref waits, ref locks, offer_used: false, had_effect: true, trace, claim: Some(ref claim), callers: None,
            is_replaced: false, is_closing: false, offerer: Offerer::Unasked, successor: None, serial: Some(serial),
            terms, ref slept_ms, ref viewed_spawns, ties: None,
        } = *progress else { return None };
        #[rustfmt::skip]
        let Terms {
            stay: None, is_stay_unnamed: _, due_ms: callers_due_ms, client_controls_object, is_exempt: false,
            patience: Patience::Never,
        } = terms else { return None };
        #[rustfmt::skip]
        let [Wait {
            ticket, due_ms, on: Awaited::Receipt, letter: Some(letter), receipt: None, timeout_ms, is_timed: _,
            is_rest: false, lacking: None,
        }] = waits[..] else { return None };
        if !locks.is_empty() || !slept_ms.is_empty() || !viewed_spawns.is_empty() {
            return None;
        }
        let (start, notes, claim) = (start.clone(), Bytes::copy_from_slice(notes), claim.clone());
        #[rustfmt::skip]
        let tail = SavedTail {
            handler, start, notes, ticket, letter, due_ms, timeout_ms, trace, claim, serial, callers_due_ms,
            client_controls_object,
        };
        debug_assert_eq!(wire::encode(&tail.widened().progress), wire::encode(progress));
        Some(Arc::new(tail))
    }

    fn widened(&self) -> SavedHandler {
        let (letter, timeout_ms) = (Some(self.letter), self.timeout_ms);
        let progress = Progress {
            waits: vec![Wait { letter, timeout_ms, ..Wait::new(self.ticket, self.due_ms, Awaited::Receipt) }],
            had_effect: true,
            trace: self.trace,
            claim: Some(self.claim.clone()),
            serial: Some(self.serial),
            terms: Terms {
                due_ms: self.callers_due_ms,
                client_controls_object: self.client_controls_object,
                ..Terms::default()
            },
            ..Progress::default()
        };
        SavedHandler { start: Arc::new(self.start.clone()), notes: vec![self.notes.clone()], progress }
    }
}

impl Ledger {
    pub(super) fn add_tail(&mut self, tail: Arc<SavedTail>) {
        self.tails.insert(tail.handler, tail);
    }

    pub(super) fn finish_handler(&mut self, handler: u64) {
        if self.tails.is_empty() || self.tails.remove(&handler).is_none() {
            self.handlers.remove(&handler);
        }
    }

    /// That needs no effect, since both forms mean the same.
    pub(crate) fn widen_tail(&mut self, handler: u64) {
        if let Some(tail) = (!self.tails.is_empty()).then(|| self.tails.remove(&handler)).flatten() {
            self.handlers.insert(handler, Arc::new(tail.widened()));
        }
    }

    pub(crate) fn widen_tails(&mut self) {
        for (handler, tail) in std::mem::take(&mut self.tails).iter() {
            self.handlers.insert(*handler, Arc::new(tail.widened()));
        }
    }

    /// The ledger with only whole records.
    pub(crate) fn widened(&self) -> std::borrow::Cow<'_, Ledger> {
        let mut ledger = std::borrow::Cow::Borrowed(self);
        if !self.tails.is_empty() {
            ledger.to_mut().widen_tails();
        }
        ledger
    }
}
