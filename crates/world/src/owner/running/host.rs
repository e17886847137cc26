//! The world as one turn of a handler sees it. Its reads and trades go on to `asking`, and its changes to `actions`.

use crate::context::Context;
use crate::ledger::{Awaited, Progress, Start, Wait};
use crate::owner::Owner;
use crate::owner::running::backoff::is_outage;
use crate::owner::running::gate::Seat;
use crate::owner::running::inherited::answer_for_orphan;
use crate::owner::running::turn::{Actions, NOTHING, Turn, Waiting};

use crate::owner::running::recall::Recall;

use crate::owner::running::scenes::inputs_of;
use crate::owner::trading::offers::Standing;
use lanternfall_model::stores::{Found, Store, StoreQuery};
use lanternfall_model::{Error, Micros, Name, Packed, check_id, limits};
use lanternfall_script::{Answer, Answered, Call, Host, Invocation, Looks, Script, StandingOffer, Ticket};
use std::cell::Cell;

pub struct TurnHost<'a> {
    pub owner: &'a mut Owner,
    pub cx: &'a mut Context,
    pub(super) handler: u64,
    pub(super) session: Option<u64>,
    is_patient: bool,
    pub(super) rests_on: &'a Cell<Micros>,
    pub seat: Option<&'a Seat>,
    pub start: &'a Start,
    pub progress: &'a mut Progress,
    pub needs: &'a mut u64,
    pub recall: &'a mut Recall,
    pub actions: &'a mut Actions,
}

impl TurnHost<'_> {
    pub fn wait(&mut self, ticket: Ticket, ms: u64, on: Awaited) -> Option<Answer> {
        self.owner.add_wait(self.progress, ticket, ms, on);
        None
    }

    /// Ends the turn, and has the next one look at this wait at once.
    pub fn wait_briefly(&mut self, ticket: Ticket, ms: u64, on: Awaited) -> Option<Answer> {
        let queue = self.owner.schedule.queues.of_kind(self.start.kind);
        // It takes the gate for that moment, and drafts that came in between would lose their votes.
        if !self.actions.has_branches {
            self.owner.schedule.queues.push_resume_first(queue, self.handler, ticket);
        } else {
            self.owner.schedule.queues.push_resume(queue, self.handler, ticket);
        }
        self.wait(ticket, ms, on)
    }

    /// From here on, the turn cannot pause.
    pub fn stop_pausing(&mut self) {
        if let Waiting::Pauses | Waiting::TradePauses = self.actions.waiting {
            self.actions.waiting = Waiting::AlwaysEnds;
        }
    }
}

impl Host for TurnHost<'_> {
    fn object(&self) -> (&Packed, u64) {
        (&self.actions.state, self.actions.version)
    }

    fn read_store(&self, name: &Name, query: &StoreQuery) -> Found {
        // A preempted turn's object may have been replaced, by another creator's too.
        let id = &self.start.event.object;
        let is_own = self.owner.books.life_of(id) == Some(self.start.life);
        if is_own { self.owner.books.read_store(id, name, query) } else { Store::default().answer(query) }
    }

    fn offer(&mut self, avatar: &Name) -> Option<StandingOffer> {
        let Standing { end, offer } = self.standing_offer(avatar)?;
        Some(StandingOffer { give: offer.give, want: offer.want, ends_ms: end.unix_ms })
    }

    fn creator(&self) -> &str {
        &self.owner.books.kinds[self.start.kind as usize].creator
    }

    fn call(&mut self, ticket: Ticket, mut call: Call) -> Option<Answer> {
        self.actions.first_ticket = self.actions.first_ticket.min(ticket);
        self.cx.link.witness.note(&self.start.event, ticket, &call, self.cx.link.unix_ms);
        if let Some(sale) = self.owner.trades.sales.in_hand
            && let Some(answer) = self.take_sale(sale, ticket, &call)
        {
            return Some(answer);
        }
        if let Call::Read { query, .. } = &call {
            self.actions.has_looked |= self.actions.outside.note_views(query.ids(), &self.start.event.object);
            self.actions.has_counted |= query.counted().is_some();
        }
        if let Some(Err(error)) = self.seat.map(|seat| seat.charge_wait(ticket, &mut call)) {
            let answer = Err(error);
            return Some(answer);
        }
        if self.actions.spawns > 0 && self.needs_spawn(&mut call) {
            if let Some(view) = self.made_up_view(&call) {
                return Some(Ok(Answered::View(view)));
            }
            if let Some(answer) = self.look_at_spawns(&call) {
                return Some(Ok(answer));
            }
            self.stop_pausing();
        }
        match call {
            _ if self.actions.is_orphan
                && let Some(answer) = answer_for_orphan(&call, &self.start.event.object) =>
            {
                Some(answer)
            }
            _ if self.must_wait(ticket, &call) => None,
            Call::Read { query, max_age_ms, timeout_ms } => self.read(ticket, query, max_age_ms, timeout_ms),
            Call::Lock { .. } | Call::Sleep { .. } if self.passes(&call) => Some(NOTHING),
            Call::Lock { name, hold } => self.lock(ticket, name, hold == Some(true)),
            Call::Sleep { ms, hold } => {
                self.stop_pausing();
                self.wait(ticket, ms, if hold == Some(true) { Awaited::HoldingSleep } else { Awaited::Sleep })
            }
            Call::Trade { ref mut legs, .. } => match self.draw_on_mints(legs) {
                Ok(()) => self.trade(ticket, call),
                Err(error) => Some(Err(error)),
            },
            Call::Mint { kind, count, properties } => Some(self.mint(ticket, kind, count, properties)),
            Call::Supply { minted, burned } => Some(self.supply(ticket, &minted, &burned)),
            Call::Near { sphere, max_age_ms, limit } => Some(self.near(sphere, max_age_ms, limit)),
            Call::Spawn { .. } => {
                self.act(ticket, call).inspect_err(|_| self.actions.has_failed_spawn = true).transpose()
            }
            action => self.act(ticket, action).transpose(),
        }
    }

    fn note_untimed_error(&mut self, error: &Error) {
        if is_outage(error) && *error.cause() != lanternfall_model::Cause::TightBound {
            self.actions.outage = Some(Box::new(error.clone()));
        }
    }

    #[inline]
    fn note_basis(&mut self, learnt: u64, reads: &dyn Fn() -> Looks) {
        self.recall.learnt = learnt ^ self.start.event.view.as_ref().map_or(0, |view| view.version);
        if self.recall.needs_inputs() {
            let (reads, scenes) = (reads(), &self.owner.running.handlers.scenes);
            self.actions.cost += 50 * (reads.fields.len() + reads.stores.len()) as u64;
            // A scene notes no change of the object's own items, so any change of the object counts for those.
            let object = self.owner.books.objects.get(&self.start.event.object);
            let changed_at = object.filter(|_| self.actions.has_tested_items()).map_or(0, |it| it.revision);
            self.actions.inputs_changed_at = changed_at.max(scenes.last_change(self.start.life, inputs_of(&reads)));
        }
    }

    fn retries_failed_turns(&self) -> bool {
        self.start.is_init
    }

    fn note_branches(&mut self) {
        self.actions.has_branches = true;
    }

    /// Another branch could end the turn, and record its mints, while this trade still counted on them.
    fn note_trade_in_branch(&mut self) {
        if self.actions.supply().is_some() {
            self.stop_pausing();
        }
    }

    fn take_cost(&mut self) -> usize {
        std::mem::take(&mut self.actions.cost) as usize
    }

    fn blocks(&self) -> bool {
        let is_read = matches!(self.progress.waits.last(), Some(Wait { on: Awaited::Read { .. }, .. }));
        let is_trade = matches!(self.progress.waits.last(), Some(Wait { on: Awaited::Trade { .. }, .. }))
            || matches!(self.actions.calls.last(), Some((_, Call::Trade { .. })));
        let pauses = match self.actions.waiting {
            Waiting::Pauses => is_read || is_trade,
            Waiting::TradePauses => is_trade,
            Waiting::AlwaysEnds | Waiting::Ends => false,
        };
        pauses && self.recall.reads_in_order()
    }

    fn pause(&mut self) -> Option<usize> {
        let Actions { waiting: Waiting::Pauses | Waiting::TradePauses, calls, prints, bytes, kept_bytes, .. } =
            self.actions
        else {
            return None;
        };
        let printed = prints.iter().map(String::len).sum::<usize>();
        let kept = (*bytes + size_of_val(&calls[..]) + printed + self.recall.bytes()).max(*kept_bytes);
        Some(kept - std::mem::replace(kept_bytes, kept))
    }

    fn has_had_effect(&self) -> bool {
        self.progress.had_effect
    }

    fn notes_whole_values(&self) -> bool {
        crate::previous::notes_whole_values(self.cx.link.format)
    }

    fn has_slept_anew(&self) -> bool {
        self.recall.has_slept_anew
    }

    fn has_let_go(&self) -> bool {
        self.actions.has_let_go
    }

    fn wants_looks(&self) -> bool {
        self.actions.has_let_go || self.owner.running.handlers.gates.is_contested(self.start)
    }

    fn checks_counts(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| claim.has_reach())
    }

    fn prefetch(&mut self, ids: &[Name]) {
        for id in ids.iter().filter(|id| check_id(id).is_ok() && !self.owner.books.has_object_slot(id)) {
            self.cx.replicas.prefetch(id, None, &mut self.cx.link);
            self.actions.cost += 1_000;
        }
    }

    fn print(&mut self, line: &str) {
        let text = match self.actions.prints.len().cmp(&limits::LOG_LINES_PER_TURN) {
            std::cmp::Ordering::Less => line.to_owned(),
            std::cmp::Ordering::Equal => {
                format!("limit: a turn may print {} lines; the rest are dropped", limits::LOG_LINES_PER_TURN)
            }
            std::cmp::Ordering::Greater => return,
        };
        self.actions.cost += 2_000;
        self.actions.prints.push(text);
    }

    fn unix_ms(&mut self) -> u64 {
        self.actions.has_looked = true;
        self.actions.outside.has_taken_time = true;
        let is_before_any_call = self.actions.first_ticket == Ticket::MAX && !self.actions.was_preempted;
        let now_ms = self.cx.link.unix_ms;
        if is_before_any_call { *self.recall.began_ms.get_or_insert(now_ms) } else { now_ms }
    }

    fn random_seed(&mut self) -> u64 {
        *self.recall.seed.get_or_insert_with(|| match self.start.origin.as_ref().filter(|_| self.is_patient) {
            Some(call) => self.owner.seed_of_call(call, self.cx),
            None => self.cx.link.random.u64(..),
        })
    }
}

impl Owner {
    /// The engine's host for a handler, and what the handler starts from.
    #[inline]
    pub(in crate::owner) fn host<'a>(
        &'a mut self,
        turn: &'a mut Turn,
        actions: &'a mut Actions,
        cx: &'a mut Context,
    ) -> (TurnHost<'a>, &'a Script, &'a Invocation) {
        let session = turn.client_session();
        let Turn { id, rests_on, start, script, progress, needs, recall, draft, .. } = turn;
        (
            TurnHost {
                owner: self,
                cx,
                handler: *id,
                session,
                is_patient: progress.terms.patience != crate::Patience::Never,
                rests_on,
                seat: draft.as_ref().map(|draft| &draft.seat),
                start,
                progress,
                needs,
                recall,
                actions,
            },
            script,
            &start.event,
        )
    }
}
