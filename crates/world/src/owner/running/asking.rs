//! A turn's reads and trades. Each first looks in `recall` for what an earlier run of the turn has asked, and had answered.

use crate::ledger::{Awaited, Claim, Start};
use crate::owner::Owner;
use crate::owner::memory::shortage::is_shortage;
use crate::owner::reading::reads::Basis;
use crate::owner::running::recall::Asked;
use crate::owner::running::scenes::Input;
use crate::owner::running::turn::{NOTHING, TurnHost, Waiting};
use lanternfall_model::items::kind_of;
use lanternfall_model::{Code, Legs, Name};
use lanternfall_script::{Answer, Call, Query, Ticket};

/// How often a turn runs again for transfers that land while it is preempted. Its creator's new work waits meanwhile.
const LONG_RUNS: u8 = 10;

impl TurnHost<'_> {
    /// The same for a call that an earlier run may have begun.
    fn wait_on(&mut self, ticket: Ticket, (left_ms, timeout_ms): (u32, u32), on: Awaited) -> Option<Answer> {
        self.owner.add_wait(self.progress, ticket, left_ms.into(), on).timeout_ms = timeout_ms.into();
        None
    }

    /// What is left of the time for a call that an earlier run may have made.
    fn time_left(&self, earlier: Option<&Asked>, timeout_ms: u32) -> u32 {
        let due_ms = earlier.and_then(|asked| asked.due_ms);
        due_ms.map_or(timeout_ms, |due_ms| due_ms.saturating_sub(self.owner.books.now_ms + 1) as u32)
    }

    #[inline]
    pub fn read(&mut self, ticket: Ticket, query: Query, max_age_ms: Option<u32>, timeout_ms: u32) -> Option<Answer> {
        // It belongs to the next turn, so nothing that a run of this one has read will do.
        if let Waiting::AlwaysEnds | Waiting::TradePauses = self.actions.waiting {
            self.stop_pausing();
            let attempt = self.owner.new_read(self.cx);
            return self.wait_briefly(ticket, timeout_ms.into(), Awaited::Read { query, max_age_ms, attempt });
        }
        let earlier = self.recall.take(timeout_ms.into(), &mut self.actions.cost, |on| {
            matches!(on, Awaited::Read { query: asked, max_age_ms: bound, .. } if *asked == query && *bound == max_age_ms)
        });
        let basis = match &earlier {
            Some(Asked { on: Awaited::Read { attempt, .. }, .. }) => Some(attempt.basis),
            _ => None,
        };
        let has_traded = basis.is_some_and(|basis| self.has_traded_since(&query, basis));
        let is_anew =
            has_traded || basis.is_some_and(|it| max_age_ms.is_none() && !self.is_still_fresh(query.ids(), it));
        // A draft that guesses lets go of the gate while its count waits for verdicts, and its rivals would then trade again.
        if has_traded {
            self.recall.stop_guessing();
        }
        let is_under_way = !is_anew && earlier.as_ref().is_some_and(|asked| asked.due_ms.is_some());
        let left_ms = self.time_left(earlier.as_ref(), timeout_ms);
        let mut attempt = match earlier {
            Some(Asked { on, failure: Some(error), .. }) => return self.answer(timeout_ms, on, Err(error)),
            // It keeps its count of answers that were too old, or rivals could keep it from ever raising `stale`.
            Some(Asked { on: Awaited::Read { attempt, .. }, .. }) if is_under_way => attempt,
            Some(Asked { on: Awaited::Read { attempt, .. }, .. }) if !is_anew => attempt.again(),
            Some(Asked { on: Awaited::Read { attempt, .. }, due_ms: Some(_), .. }) => {
                self.owner.new_read(self.cx).after(attempt)
            }
            _ => self.owner.new_read(self.cx),
        };
        if let Some((id, _)) = query.counted()
            && *id == self.start.event.object
        {
            if self.actions.was_preempted && self.actions.waiting == Waiting::Pauses && self.has_seen_other_items() {
                return self.count_in_next_run(
                    ticket,
                    (left_ms, timeout_ms),
                    Awaited::Read { query, max_age_ms, attempt },
                );
            }
            self.actions.items = self.owner.books.objects.get(id).map(|object| object.items.clone());
        }
        attempt.basis.learnt = self.recall.learnt;
        if let Query::States(ids) = &query {
            self.actions.cost += 300 * ids.len() as u64;
            self.cx.replicas.warm(ids.iter());
        }
        let reader = crate::owner::reading::reads::Reader {
            event: &self.start.event,
            handler: self.handler,
            ticket,
            kind: self.start.kind,
            timeout_ms,
            session: self.session,
            has_let_go: self.actions.has_let_go && !self.progress.claim.as_deref().is_some_and(Claim::has_reach),
            rests_on: self.rests_on,
        };
        let answer = self.owner.read(&query, max_age_ms, &mut attempt, reader, self.needs, self.cx);
        self.actions.cost += u64::from(attempt.searched_bytes) / 8;
        let on = Awaited::Read { query, max_age_ms, attempt };
        if answer.is_none() && (is_anew || self.recall.provisional.is_some()) {
            self.recall.provisional.get_or_insert_default();
            if let Some(answer) = self.provisional_answer(reader, (left_ms, &on)) {
                return Some(Ok(answer));
            }
        }
        if answer.is_none() && !is_under_way {
            self.recall.note_question(ticket);
        }
        match answer {
            Some(mut answer) => {
                self.owner.show_supply(&self.start.event.object, self.actions, &on, &mut answer);
                self.answer(timeout_ms, on, answer)
            }
            None => self.wait_on(ticket, (left_ms, timeout_ms), on),
        }
    }

    /// Whether an answer that an earlier run has had from these objects is newer than all that this run has seen.
    fn is_still_fresh<'a>(&self, ids: impl IntoIterator<Item = &'a Name>, basis: Basis) -> bool {
        let receipts = ids.into_iter().map(Some).chain([None]).map(Input::Receipt);
        let received_at = self.owner.running.handlers.scenes.last_change(self.start.life, receipts);
        basis.learnt == self.recall.learnt && self.actions.inputs_changed_at.max(received_at) <= basis.revision
    }

    /// Whether the handler's own object has traded what an earlier run has counted.
    fn has_traded_since(&self, query: &Query, basis: Basis) -> bool {
        let goods = query.counted().map(|(id, item)| match *id == self.start.event.object {
            // A callee may have given it items since, whose verdict has yet to come.
            true => Input::Receipt(None),
            false => Input::Goods(id, item.map(|item| kind_of(item.as_bytes()))),
        });
        self.owner.running.handlers.scenes.last_change(self.start.life, goods.into_iter()) > basis.revision
    }

    /// Pauses a turn that transfers have outdated, so that it runs again.
    #[cold]
    fn count_in_next_run(&mut self, ticket: Ticket, (left_ms, timeout_ms): (u32, u32), on: Awaited) -> Option<Answer> {
        if self.recall.long_runs >= LONG_RUNS {
            let error = Code::Timeout.because("transfers kept changing what this long turn had counted; count once");
            return self.answer(timeout_ms, on, Err(error));
        }
        self.recall.long_runs += 1;
        let queue = self.owner.schedule.queues.of_kind(self.start.kind);
        self.owner.schedule.queues.push_resume(queue, self.handler, ticket);
        self.wait_on(ticket, (left_ms, timeout_ms), on)
    }

    #[inline]
    fn answer(&mut self, timeout_ms: u32, on: Awaited, answer: Answer) -> Option<Answer> {
        self.recall.note(timeout_ms.into(), on, answer.as_ref().err(), false);
        Some(answer)
    }

    /// Whether this call is all that the turn has under way.
    fn is_alone(&self) -> bool {
        self.actions.waiting == Waiting::Pauses && !self.actions.has_branches && self.progress.waits.is_empty()
    }

    /// Takes up the trade of an earlier run, if this is the same one.
    pub fn trade(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        let Call::Trade { ref legs, timeout_ms, may_have_drawn } = call else { unreachable!("the caller matched it") };
        let earlier = self.recall.take(
            timeout_ms.into(),
            &mut self.actions.cost,
            |on| matches!(on, Awaited::Trade { legs: asked, .. } if asked == legs),
        );
        let earlier = earlier.or_else(|| self.recall.take_timed_out_trade(timeout_ms.into(), legs));
        let is_old = |asked: &Asked| match &asked.on {
            Awaited::Trade { basis, .. } => !self.is_still_fresh(legs.parties(), *basis),
            _ => false,
        };
        // Most refused buyers only fail, and it does not matter when they did.
        self.actions.has_old_refusal |= earlier.as_ref().is_some_and(|asked| asked.is_refusal() && is_old(asked));
        // It now belongs to the next turn, and may succeed after what this one has done.
        let earlier = earlier.filter(|asked| asked.failure.is_none() || self.actions.waiting != Waiting::AlwaysEnds);
        let left_ms = self.time_left(earlier.as_ref(), timeout_ms);
        match earlier {
            Some(Asked { is_lacking: true, .. }) if !self.owner.lacks(self.start, legs) => {
                self.act(ticket, call).transpose()
            }
            Some(Asked { on, failure: Some(error), is_lacking, .. }) => {
                self.actions.lacked.extend(is_lacking.then(|| legs.needs()));
                self.actions.was_short_of_room |= is_shortage(&error);
                self.recall.note(timeout_ms.into(), on, Some(&error), is_lacking);
                Some(Err(error))
            }
            Some(Asked { on: on @ Awaited::Trade { number, .. }, .. })
                if self.owner.trades.hand_to(number, self.handler, ticket) =>
            {
                let is_covered = self.check_trade(legs, may_have_drawn);
                if let Err(error) =
                    is_covered.and_then(|()| self.owner.check_standing_offers(number, &self.actions.calls, self.cx))
                {
                    self.owner.abort_trade(number, self.cx);
                    return Some(Err(error));
                }
                // A pause would end at once, with nothing changed. Only other branches could run meanwhile.
                if self.recall.opening.is_none() && self.is_alone() && self.owner.trades.has_vote(number) {
                    self.progress.offer_used |= self.start.uses_offer(legs);
                    (self.recall.trade, self.actions.waiting) = (Some(number), Waiting::AlwaysEnds);
                    self.owner.use_up_offers(number, self.actions);
                    return Some(NOTHING);
                }
                self.wait_on(ticket, (left_ms, timeout_ms), on)
            }
            _ => self.act(ticket, call).inspect(|_| self.recall.note_question(ticket)).transpose(),
        }
    }
}

impl Owner {
    /// Whether a handler's object has too few items for this trade.
    pub(super) fn lacks(&self, start: &Start, legs: &Legs) -> bool {
        self.books.objects.get(&start.event.object).is_some_and(|object| !object.items.covers(&legs.needs()))
    }
}
