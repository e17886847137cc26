//! A *leaf* is a handler with no write, call or trade in its code. Only the callee's owner knows which those are.
//!
//! A caller that does not know takes the gate alone, and asks only once a rival waits for it. A caller in the line asks
//! while it waits. So a quiet object never asks, and no call waits for a question. An answer counts for one second.

use crate::context::Context;
use crate::ledger::Claim;
use crate::owner::Owner;
use crate::owner::running::claims::callers::Mark;
use crate::owner::running::claims::circles::NEVER_CALLS;
use crate::owner::running::claims::key;
use crate::owner::running::handlers::Handler;
use lanternfall_model::protocol::{Op, Outcome};
use lanternfall_model::{Map, Name, Packed};
use std::sync::Arc;

const TRUST_MS: u64 = 1_000;

/// An object and one of its handlers.
pub type Callee = (Name, Name);

#[derive(Default)]
pub struct Leaves {
    words: Map<Callee, Word>,
    swept_ms: u64,
}

#[derive(Default)]
struct Word {
    is_leaf: bool,
    trusted_until_ms: u64,
    ask_again_ms: u64,
}

/// The claim that a holder will have once it hears that its callee is a leaf.
pub struct Hope {
    callee: Callee,
    claim: Claim,
    has_asked: bool,
}

impl Hope {
    pub(super) fn new(callee: Callee, claim: Claim) -> Hope {
        Hope { callee, claim, has_asked: false }
    }
}

impl Leaves {
    /// Whether it is a leaf, if that is known.
    pub(super) fn word_of(&self, callee: &Callee, clock_ms: u64) -> Option<bool> {
        self.words.get(callee).filter(|word| clock_ms < word.trusted_until_ms).map(|word| word.is_leaf)
    }

    fn entry(&mut self, callee: Callee, clock_ms: u64) -> &mut Word {
        if clock_ms > self.swept_ms + TRUST_MS {
            self.swept_ms = clock_ms;
            self.words.retain(|_, word| clock_ms < word.trusted_until_ms.max(word.ask_again_ms));
        }
        self.words.entry(callee).or_default()
    }
}

impl Owner {
    pub(super) fn ask_unless_asked(&mut self, handler: &mut Handler, callee: Callee, cx: &Context) {
        let word = self.running.handlers.claims.leaves.entry(callee.clone(), self.books.now_ms);
        if word.ask_again_ms <= self.books.now_ms {
            word.ask_again_ms = self.books.now_ms + TRUST_MS / 2;
            let letter = self.post_marked(&handler.start, handler.id, callee, Mark::Question.after(Vec::new()), cx);
            handler.marked_letters.push(letter);
        }
    }

    /// Another waits for this holder. Says whether the holder may yet hear that it needs less.
    pub(super) fn ask_for(&mut self, id: u64, cx: &Context) -> bool {
        let Some(holder) = self.running.handlers.by_id.get_mut(&id) else { return false };
        let Some(hope) = &mut holder.hope else { return false };
        if !std::mem::replace(&mut hope.has_asked, true) {
            let (callee, start) = (hope.callee.clone(), holder.start.clone());
            let letter = self.post_marked(&start, id, callee, Mark::Question.after(Vec::new()), cx);
            self.running.handlers.by_id.get_mut(&id).expect("just seen").marked_letters.push(letter);
        }
        true
    }

    /// Takes the receipt of a marked letter.
    pub fn hear(&mut self, id: u64, number: u64, outcome: &Outcome, cx: &mut Context) {
        let question = self.books.outbox.get(&number).filter(|it| Mark::of(&it.sender.callers) == Some(Mark::Question));
        let Some((to, Op::Event { name, .. })) = question.map(|letter| (&letter.to, &letter.op)) else { return };
        let callee = (to.clone(), name.clone());
        let is_leaf = outcome.as_ref().is_err_and(|error| *error.split_draw().1.message == *NEVER_CALLS);
        let word = self.running.handlers.claims.leaves.entry(callee.clone(), self.books.now_ms);
        (word.is_leaf, word.trusted_until_ms) = (is_leaf, self.books.now_ms + TRUST_MS);
        let Some(handler) = self.running.handlers.by_id.get_mut(&id) else { return };
        let gate = key(&handler.start);
        if let Some(Hope { claim, .. }) = handler.hope.take_if(|hope| hope.callee == callee).map(|hope| *hope) {
            if is_leaf && handler.is_alone() {
                let claim = Arc::new(if handler.is_tentative() { claim.tentative(Packed::EMPTY_MAP) } else { claim });
                self.running.handlers.claims.replace(handler, Some(claim.clone()));
                self.log_claim(id, Some(claim), cx);
            }
            // Tracers have stopped at this holder so far.
            self.trace_past(id, Vec::new(), cx);
        }
        self.wake_at(gate);
    }
}
