//! Lends the right of way (`memory::right_of_way`) to whatever a call that has it waits for in a line.
//!
//! The loans are worked out anew with each report of `queued`, so none has to be taken back.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::schedule::lanes::LaneId;
use crate::request::Job;
use crate::{PeerMessage, Sender};
use lanternfall_model::{Map, Micros, Name, OPERATOR, SECOND, Set};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// It lasts for several reports, in case one is late.
const LOAN: Micros = SECOND;

/// A write or call in one of an object's lines.
pub struct WaitingCall<'a> {
    pub object: &'a Name,
    /// Its session and number.
    pub letter: (u64, u64),
    pub depth: u8,
    pub lane: Option<LaneId>,
}

impl Owner {
    /// Whether a write or call that is about to run has the right of way.
    #[cold]
    pub(super) fn is_call_ahead(&self, job: &Job, sender: &Sender) -> bool {
        let payer = self.payer_at(&job.object).unwrap_or(&sender.creator);
        self.has_right_of_way(payer, (Reverse(sender.depth), u64::MAX), Some(&job.origin))
    }

    /// Who pays for the handlers of this object, unless their callers do.
    fn payer_at(&self, id: &Name) -> Option<&Name> {
        self.books.objects.get(id).map(|it| &self.books.kind_of(it).creator).filter(|creator| *creator != OPERATOR)
    }

    /// The letter that is kept for room at the head of this call's lane, which may be the call itself.
    fn kept_at_head(&self, call: &WaitingCall) -> Option<(u64, u64)> {
        Some((call.letter.0, self.first_without_room(call.lane?)?))
    }

    /// The calls that have a right to lend: those that have borrowed one, and each creator's deepest if it is in a line.
    fn lenders<'a>(&self, calls: impl Iterator<Item = WaitingCall<'a>>) -> Vec<WaitingCall<'a>> {
        let (mut lenders, mut deepest) = (Vec::new(), Map::<Option<&Name>, WaitingCall>::default());
        let rank = |call: &WaitingCall| (Reverse(call.depth), call.letter);
        for call in calls.filter(|call| self.kept_at_head(call) != Some(call.letter)) {
            let payer = self.payer_at(call.object);
            let is_outranked = payer.and_then(|it| self.first_rank_of(it)).is_some_and(|it| it.0.0 > call.depth);
            if self.memory.right_of_way.lent.contains_key(&call.letter) {
                lenders.push(call);
            } else if !is_outranked && deepest.get(&payer).is_none_or(|other| rank(&call) < rank(other)) {
                deepest.insert(payer, call);
            }
        }
        lenders.extend(deepest.into_values());
        lenders
    }

    pub(super) fn lend_right_of_way<'a>(&mut self, calls: impl Iterator<Item = WaitingCall<'a>>, cx: &mut Context) {
        self.memory.right_of_way.lent.retain(|_, until| cx.link.now < *until);
        self.memory.right_of_way.borrowers.clear();
        let is_any_short = self.letters.words.has_short_ways()
            || self.memory.waiting.short.total() > 0
            || self.schedule.lanes.any_lacks_room();
        if !is_any_short {
            return;
        }
        let lenders = self.lenders(calls);
        let kept = Vec::from_iter(lenders.iter().filter_map(|call| self.kept_at_head(call)));
        self.handle_right_of_way(kept, cx);

        let right = &self.memory.right_of_way;
        let holds = |it: &&Handler| it.has_gate() || it.progress.claim.is_some() || !it.progress.locks.is_empty();
        let holders = lenders.iter().flat_map(|call| self.handlers_of(call.object)).filter(holds);
        let all = (!right.lent.is_empty()).then(|| self.running.handlers.by_id.values()).into_iter().flatten();
        let callees = all.map(Box::as_ref).filter(|it| right.is_lent_to(it.start.origin.as_ref()));
        let (mut borrowers, mut loans) = (Set::default(), BTreeSet::new());
        for handler in holders.chain(callees) {
            borrowers.insert(handler.id);
            let is_short = |number: &u64| self.letters.words.of(*number).is_some_and(|it| it.short_since_ms.is_some());
            for number in handler.progress.waits.iter().filter_map(|wait| wait.letter).filter(is_short) {
                let letter = self.books.outbox.get(&number);
                loans.extend(letter.map(|it| (cx.link.routes.shard_of(&it.to), (it.session, number))));
            }
        }
        self.memory.right_of_way.borrowers = borrowers;
        for (shard, letter) in loans {
            cx.link.send_to_shard(shard, PeerMessage::RightOfWay { shard, letter });
        }
    }

    /// These letters have borrowed the right, and so have the handlers that they begin.
    pub fn handle_right_of_way(&mut self, letters: impl IntoIterator<Item = (u64, u64)>, cx: &Context) {
        self.memory.right_of_way.lent.extend(letters.into_iter().map(|letter| (letter, cx.link.now + LOAN)));
    }
}
