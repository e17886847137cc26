//! The ways to part a circle of waits, and where each is open. `Parting` lists them, best first.
//!
//! None undoes a turn that has stood or lets anyone see a handler half done. So the worst is a `conflict` for a write or a
//! call that has done nothing.

use super::knocks::Stage;
use super::line::{Waiter, Who};
use super::tracers::Party;
use super::want::{Keeps, Need};
use super::{Gate, key};
use crate::context::Context;
use crate::ledger::{Awaited, Claim, Role};
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::request::{Caller, Job};
use crate::{Parting, TracedLetter};
use lanternfall_model::backup::Callers;
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, Name};
use lanternfall_script::Ticket;
use std::sync::Arc;

/// Letters can hand a gate round for ever, if each needs an object whose holder waits for another of them. So no holder lets go
/// for one that has passed the gate on this often.
const WASTED_FAVOURS_MAX: u8 = 3;

/// Why the stop before a party waits for it. That decides what would free that stop.
pub enum Approach {
    /// The party is this letter, or runs for it.
    Letter(TracedLetter),
    /// It is a holder or a sharer, and letting go may free that stop.
    Gate,
    /// It is ahead in a lane. No one waits any more for that lane's letters below this number.
    Lane(u64),
    Other,
}

impl Approach {
    /// For the party that is ahead of this one in its lane.
    pub fn into_lane(self) -> Approach {
        match self {
            Approach::Letter(letter) => Approach::Lane(letter.oldest_awaited),
            Approach::Lane(_) => self,
            Approach::Gate | Approach::Other => Approach::Lane(0),
        }
    }

    /// Those of a request that waits for a start, with the call that the tracer has followed to it.
    pub fn causes_of(&self, job: Option<&Job>) -> Option<Callers> {
        let mut claims = job?.callers().map_or_else(Vec::new, |callers| callers.claims.clone());
        if let Approach::Letter(TracedLetter { cause: Some(cause), .. }) = self
            && !claims.contains(cause)
        {
            claims.push(*cause);
        }
        (!claims.is_empty()).then_some(Callers { claims, timeout_ms: 0 })
    }

    /// What it costs to refuse the party, which is a letter of this number.
    fn refusal(&self, number: u64) -> Option<Parting> {
        match self {
            Approach::Letter(letter) => Some(letter.refusal),
            Approach::Lane(oldest_awaited) if number < *oldest_awaited => Some(Parting::RefuseUnseen),
            Approach::Lane(_) => Some(Parting::RefuseDeclared),
            Approach::Gate | Approach::Other => None,
        }
    }
}

/// Whether a tracer may go on from a handler with a reach, which a start would call back.
#[derive(PartialEq)]
pub enum Holding {
    /// The handler can hold once the others have ended, so the circle is left to a later tracer.
    NotYet,
    Settled,
}

fn in_circle(object: &Name) -> Error {
    Code::Conflict
        .because(format!("{object} was waiting for this handler in a circle of calls, so this one was not made"))
}

impl Handler {
    fn awaited_lock(&self) -> Option<Ticket> {
        let oldest = self.progress.waits.iter().find(|wait| matches!(wait.on, Awaited::Receipt | Awaited::Lock(_)))?;
        matches!(oldest.on, Awaited::Lock(_)).then_some(oldest.ticket)
    }
}

impl Owner {
    /// For the holder or sharer that keeps this party out.
    pub(super) fn approach_from(&self, party: &Party) -> Approach {
        let wasted = self.handler_of(party).and_then(|it| it.draft.as_ref()).map_or(0, |it| it.seat.wasted_favours);
        if wasted < WASTED_FAVOURS_MAX { Approach::Gate } else { Approach::Other }
    }

    /// The best way to part a circle at a party that waits.
    pub(super) fn parting_at(&self, object: &Name, party: &Party, approach: &Approach) -> Option<Parting> {
        let Some(handler) = self.handler_of(party) else {
            let job = self.job_of(object, party).filter(|job| !job.is_send())?;
            let may_pass_now = matches!(party, Party::Write(_)) && job.sender().is_some() && !job.is_in_circle;
            return approach.refusal(job.origin.seq).into_iter().chain(may_pass_now.then_some(Parting::Retry)).min();
        };
        let (gate, start) = (self.gates().of(&handler.start), &handler.start);
        let is_draft = handler.notes.is_empty() && !handler.progress.had_effect;
        let is_letter = is_draft && start.event.from.is_some();
        let is_light = handler.has_intent() || gate.is_some_and(|gate| gate.holders.is_only_a_draft(handler.id));
        let need = gate.and_then(|gate| gate.line.need_at(handler.place()));
        let may_pass_now = matches!(need, Some(Need::Turn { .. })) && !handler.is_in_circle();
        let knocks = handler.open_knock().is_some();
        let ways = [
            (is_light && matches!(approach, Approach::Gate)).then_some(Parting::LetGo),
            (is_letter && start.origin.is_none() && knocks && matches!(approach, Approach::Lane(_)))
                .then_some(Parting::EndTry),
            start.origin.as_ref().filter(|_| is_letter).and_then(|origin| approach.refusal(origin.seq)),
            (is_letter && may_pass_now).then_some(Parting::Retry),
            knocks.then_some(Parting::Waive),
            handler.awaited_lock().map(|_| Parting::RefuseLock),
        ];
        ways.into_iter().flatten().min()
    }

    /// Parts a circle at the last of these parties, each of which waits for the next.
    pub(super) fn part(&mut self, object: &Name, parting: Parting, parties: &[Party], cx: &mut Context) {
        let (party, before) = parties.split_last().expect("the circle passes through this object");
        let id = match (party, parting) {
            (Party::Handler(id), _) => *id,
            (Party::Write(place), Parting::Retry) => return self.retry_write(object, *place),
            _ => return self.refuse_job(object, party, cx),
        };
        match parting {
            Parting::LetGo => self.give_way(id, before.last()),
            Parting::Retry => {
                let letter = self.running.handlers.get_mut(id);
                letter.draft().seat.is_in_circle = true;
                self.wake_waiter(id);
            }
            Parting::Waive => self.end_knock(id, Stage::Waived),
            Parting::RefuseLock => {
                let ticket = self.running.handlers.by_id[&id].awaited_lock().expect("it waits for one");
                self.end_wait(
                    id,
                    ticket,
                    Err(Code::Conflict.because("the lock's holder was waiting for this handler in a circle")),
                );
            }
            Parting::EndTry | Parting::RefuseUnseen | Parting::Refuse | Parting::RefuseDeclared => {
                self.work_on(id, |owner, letter| match parting {
                    Parting::EndTry => owner.end(letter, Err(in_circle(object)), cx),
                    _ => owner.refuse_letter(letter, in_circle(object), cx),
                });
            }
        }
    }

    /// Has a holder let go, for a knock or for a letter in the line.
    ///
    /// The letter goes first, or each older waiter in turn would take the gate and have to let go. The holder comes next,
    /// and knocks anew. If it waited for its old knock, younger ones would take the gate meanwhile, for as long as they came.
    fn give_way(&mut self, id: u64, waiter: Option<&Party>) {
        let letter = waiter.and_then(|party| self.place_in_line(party));
        let mut holder = self.running.handlers.by_id.remove(&id).expect("it is in the circle");
        let keeps = if holder.has_gate() { Keeps::Gate } else { Keeps::Nothing };
        self.let_go(&mut holder);
        if let Some(letter) = letter {
            let seat = &mut holder.draft().seat;
            seat.wasted_favours = seat.wasted_favours.saturating_add(std::mem::take(&mut seat.is_favoured).into());
            if let Some(Party::Handler(favoured)) = waiter {
                self.running.handlers.get_mut(*favoured).draft().seat.is_favoured = true;
            }
            let (key, place) = (key(&holder.start), holder.place());
            self.gates_mut().open(key.clone()).line.favoured = Some(letter);
            self.test_again(key.clone(), letter);
            if let Some(knocking) = holder.knocking_mut().filter(|it| matches!(it.stage, Stage::Asked(_))) {
                knocking.stage = Stage::Lapsed;
                self.gates_mut().open(key.clone()).line.change_need(place, Need::bare(keeps));
                self.test_again(key, place);
            }
        }
        self.running.handlers.by_id.insert(id, holder);
    }

    fn place_in_line(&self, party: &Party) -> Option<u64> {
        match party {
            Party::Write(place) => Some(*place),
            _ => {
                self.handler_of(party).filter(|handler| handler.obstacle() == Some(Obstacle::Gate)).map(Handler::place)
            }
        }
    }

    fn retry_write(&mut self, object: &Name, place: u64) {
        let (key, _) = self.gate_at(object).expect("the write is in its line");
        if let Some(Waiter { who: Who::Write(job), .. }) = self.gate_mut(&key).line.get_mut(place) {
            job.is_in_circle = true;
        }
        self.test_again(key, place);
    }

    fn refuse_job(&mut self, object: &Name, party: &Party, cx: &mut Context) {
        let mut job = match party {
            Party::Parked(line, at)
                if let Some(job) = self.schedule.queues.take_parked(line, *at..=*at, |_| true).pop() =>
            {
                job
            }
            Party::Write(place)
                if let Some((key, _)) = self.gate_at(object)
                    && let Some(Waiter { who: Who::Write(job), .. }) = self.take_from_line(&key, *place) =>
            {
                self.unbar_lane(&job);
                job
            }
            _ => unreachable!("the tracer has just seen it"),
        };
        let error = self.free_key(&mut job.origin, in_circle(object), cx);
        self.answer(job.origin, Ok(Reply::Unmade(error)), Some(self.books.revision), cx);
    }

    /// A deploy can give a brief callee a start that calls back, and only a holder can be called back. A handler with a reach
    /// can still take the gate if it is alone, and no other handler has had to count as later.
    pub(super) fn hold_for_start(&mut self, object: &Name, lent: &Callers, cx: &Context) -> Holding {
        let Some((_, Gate { ranks, .. })) = self.gate_at(object) else { return Holding::Settled };
        let unsealed = ranks.all.iter().rev().take_while(|it| !ranks.passing.is_sealed(it.rank));
        let reaches = unsealed.filter(|it| it.claim.has_reach() && !it.claim.is_reader).map(|it| it.handler);
        let Some(id) = self.caller_among(reaches, Some(lent)) else { return Holding::Settled };
        let caller = &self.running.handlers.by_id[&id];
        let (rank, token) =
            (caller.reach_rank().expect("just seen"), caller.progress.claim.as_ref().map(|it| it.token));
        if ranks.all.len() > 1 || caller.draft.is_some() {
            return if self.books.now_ms < ranks.overdue_at_ms(rank) { Holding::NotYet } else { Holding::Settled };
        }
        let past = ranks.passing.past_at(rank).cloned().unwrap_or_default();
        let claim = token.map(|token| Arc::new(Claim::new(token, Role::Holds, past)));
        self.with_handler(id, |owner, caller| owner.set_claim(caller, claim.clone()));
        self.amend_progress(id, |progress| progress.claim = claim, cx);
        Holding::Settled
    }

    /// A start runs inside any call or write that waits for it. So a letter that the start has caused gets that call's causes, if
    /// they make it a call back. Says whether they did.
    pub(super) fn lend_causes(&mut self, object: &Name, party: &Party, lent: &Callers) -> bool {
        let (Some(place), Some((key, gate))) = (self.place_in_line(party), self.gate_at(object)) else { return false };
        // The stack of holders is in order of age.
        let is_newer = |handler: &Handler| !handler.has_gate() && gate.holders.top() < Some(handler.id);
        if !self.is_call_back(object, Some(lent)) || !self.handler_of(party).is_none_or(is_newer) {
            return false;
        }
        let handlers = &mut self.running.handlers;
        let callers = match &mut handlers.gates.open(key.clone()).line.get_mut(place).expect("it is in the line").who {
            Who::Handler(id) => &mut handlers.by_id.get_mut(id).expect("it is in the line").progress.callers,
            Who::Write(job) => match &mut job.caller {
                Caller::Script { sender, .. } => &mut sender.callers,
                Caller::Client(..) => return false,
            },
        };
        let claims =
            &mut Arc::make_mut(callers.get_or_insert_with(|| Arc::new(Callers { claims: Vec::new(), timeout_ms: 0 })))
                .claims;
        // A letter's first and last causes may be marks.
        let before_last = claims.len().saturating_sub(1);
        claims.splice(before_last..before_last, lent.claims.iter().copied().filter(super::callers::is_call));
        self.test_again(key, place);
        true
    }
}
