//! Lets a handler that waits more than once keep only its *reach*: the parts and the other objects that it can still use.
//!
//! The engine finds the reach at the first wait, and a smaller one at later waits. Each turn stands only if its scope clashes
//! with no older handler's reach, and is otherwise undone until that has shrunk. So every two uses that clash happen in the order
//! of rank, and the result is that of whole handlers in that order. Each later turn is compared with its own reach (`misses`).
//!
//! That order alone would let an answer travel back in time. An audit reads a total, and then asks each member. A member's
//! payment raises the total, hears that, and marks itself as paid before the audit asks. So what a handler has relied on of its own
//! object stays its *premise*. No one changes a premise that the handler has only read, until that handler lets go. A younger reach
//! may use one that it has changed, or handlers that draw tickets would go one at a time. But it does not send or end first.
//!
//! Every letter of such a handler is brief, so it reaches only its target, whose lane keeps it ahead of later letters. A handler
//! whose reach cannot be shown holds its whole object. journal/reaches.md has the rule in full.

use super::callers::new_token;
use super::intents::KNOCKS_MAX;
use super::misses::is_unbounded;
use super::ranks::Rank;
use super::ruling::{Ruling, fails, timed_call, waits_for};
use super::scope::{Scope, sends, use_of};
use super::surveys::Callees;
use super::uses::{self, Ahead, is_awaited};
use super::votes::Vote;
use super::want::{Asker, Keeps, Need, Want};
use super::{Gate, LOOK_COST, key};
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::{Awaited, Claim, Footprint, Mode, Part, Role, Use};
use crate::owner::Owner;
use crate::owner::running::actions::lets_others_in;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use crate::request::no_such_object;
use lanternfall_model::{Name, Packed};
use lanternfall_script::{self as script, Call, Engine, Looks, OBJECTS_MAX, Reach, Reachable, TurnEnd};
use std::sync::Arc;

/// A turn that has ended in a wait.
#[derive(Clone, Copy)]
pub struct Waiting<'a> {
    pub frame: &'a script::Handler,
    pub patch: &'a Packed,
    pub actions: &'a Actions,
}

impl Handler {
    #[inline]
    pub fn reach_rank(&self) -> Option<Rank> {
        self.progress.claim.as_ref()?.reach_rank()
    }

    /// Whether its first turn has ended in a wait for which it could keep a reach. After a sleep, the guard against lost
    /// updates must go on, and only holders have that.
    fn may_keep_reach(&self, Waiting { frame, actions, .. }: Waiting) -> bool {
        let own = &self.start.event.object;
        let suits = |call: &Call| match call {
            Call::Spawn { .. } | Call::Destroy | Call::Call { offer: Some(_), .. } => false,
            call => !lets_others_in(call) && call.targets().all(|id| id != own),
        };
        let is_for_others = |on: &Awaited| match on {
            Awaited::Read { query, .. } => query.counted().is_some() || !query.ids().contains(own),
            on => matches!(on, Awaited::Trade { .. }),
        };
        (self.notes.is_empty() && self.progress.claim.is_none() && self.progress.locks.is_empty())
            && (!self.may_stall() && !frame.has_first_rules() && !self.progress.is_closing)
            && actions.calls.iter().all(|(_, call)| suits(call))
            && actions.calls.iter().filter(|(_, call)| is_awaited(call)).count() <= OBJECTS_MAX
            && self.progress.waits.iter().all(|wait| is_for_others(&wait.on))
    }

    /// The reach of its code ahead, with the reads and trades that it waits for. Those happen as its next turns begin.
    fn reach_with(&self, code: &Reachable, actions: &Actions) -> Footprint {
        let mut reach = uses::of_reach(code);
        for wait in &self.progress.waits {
            // A trade that has lacked the object's items may be made again, and its failure is a look at those.
            match wait.lacking.as_deref().unwrap_or(&wait.on) {
                Awaited::Read { query, .. } if query.ids() == std::slice::from_ref(&self.start.event.object) => {
                    reach.add(Part::Items, Mode::Reads)
                }
                Awaited::Read { query, .. } => query.ids().iter().for_each(|id| reach.add_use(use_of(id))),
                Awaited::Trade { legs, .. } => uses::add_open_trade(&mut reach, legs),
                _ => {}
            }
        }
        for (_, call) in &actions.calls {
            if let Call::Trade { legs, .. } = call {
                uses::add_open_trade(&mut reach, legs);
            }
        }
        reach
    }
}

/// Whether the code only views other objects, takes the time and returns.
fn only_looks(code: &Reachable) -> bool {
    !code.has_effects_elsewhere && code.uses.iter().all(|(part, _)| matches!(part, Reach::Other(_) | Reach::Clock))
}

impl Owner {
    pub(super) fn walk(
        &mut self,
        Waiting { frame, patch, actions }: Waiting,
        engine: &Engine,
        cx: &Context,
    ) -> Option<Reachable> {
        if engine.returns_after(frame).is_some() {
            return Some(Reachable::default());
        }
        let patched = patch.has_fields().then(|| actions.state.patched(patch));
        let (code, cost) = engine.reachable(frame, patched.as_ref().unwrap_or(&actions.state));
        self.schedule.queues.charge(cost as usize);
        let mut code = code.ok()?;
        code.uses.truncate(cx.link.capacities.reach_parts);
        code.callees.truncate(cx.link.capacities.reach_parts);
        Some(code)
    }

    /// Whether the handler keeps a reach, and an older one clashes with that.
    #[inline]
    pub(in crate::owner::running) fn follows_clashing_reach(&self, handler: &Handler) -> bool {
        let Some((rank, claim)) = handler.reach_rank().zip(handler.progress.claim.as_ref()) else { return false };
        let gate = self.gates().of(&handler.start);
        gate.is_some_and(|gate| gate.ranks.by.reaches.last_clash_before(&claim.footprint, rank).is_some())
    }

    /// The targets of the turn's letters, and of those from earlier turns that have had no answer.
    fn letters_of(&self, handler: &Handler, actions: &Actions) -> Vec<Name> {
        let earlier = handler.progress.waits.iter().filter_map(|wait| Some(&self.books.outbox.get(&wait.letter?)?.to));
        let new = actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Write { id, .. } | Call::Call { id, .. } => Some(id),
            _ => None,
        });
        let mut letters = Vec::from_iter(earlier.chain(new).cloned());
        letters.sort_unstable();
        letters.dedup();
        letters
    }

    /// Whether the handler uses a field both now and later, so that its runs go one at a time, and has met a rival for that.
    /// Such a queue would knock all at once and in vain, and its intents would keep the other object's knocks waiting.
    fn queues_with_its_like(&self, handler: &Handler, used: &Footprint, reach: &Footprint) -> bool {
        let Some(Gate { holders, ranks, intents, .. }) = self.gates().of(&handler.start) else { return false };
        let fields = used.fields();
        let has_rival = || {
            handler.draft.as_ref().is_some_and(|draft| draft.seat.wants_gate)
                || !holders.is_empty()
                || ranks.by.reaches.first_clash(&fields).is_some()
                || intents.first_against(Some(&fields), Rank::MAX).is_some_and(|first| first != handler.id)
        };
        fields.clashes_with(reach) && has_rival()
    }

    /// Judges a first turn that would otherwise take the gate. None if it must.
    pub(super) fn rule_on_new_reach(
        &mut self,
        handler: &mut Handler,
        turn: Waiting,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> Option<Ruling> {
        let Waiting { frame, patch, actions } = turn;
        let is_inside = self.caller_of(handler.id, &handler.start, handler.progress.callers.as_deref()).is_some();
        let has_knocked_to_hold = handler.has_gate() && handler.knocking().is_some();
        if is_inside || has_knocked_to_hold || !handler.may_keep_reach(turn) {
            return None;
        }
        let code = self.walk(turn, engine, cx)?;
        let (key, is_reader) = (key(&handler.start), handler.is_reader(patch, actions));
        if let Some(gate) = self.gates_mut().by_object.get_mut(&key) {
            gate.ranks.favours_brief = true;
            // A leaf that is not brief may view anything, at any time until its receipt.
            if gate.ranks.by.deep > 0 && !gate.ranks.has_reaches() {
                return None;
            }
        }
        let used = uses::of_turn(handler, (frame.looks(), Some(patch)), (actions, false), &self.trades);
        let reach = handler.reach_with(&code, actions);
        if !is_reader && self.queues_with_its_like(handler, &used, &reach) && handler.knock_for(actions).is_some() {
            return None;
        }
        let mut callees = code.callees.clone();
        for (_, call) in &actions.calls {
            if let Call::Call { id, name, .. } = call
                && !(is_reader && self.may_guess_brief(handler, (id, name), engine))
            {
                callees.push((id.clone(), name.clone()));
            }
        }
        let is_asking = match self.survey(handler, &callees, cx) {
            Callees::AreBrief => false,
            Callees::MayBeDeep => return None,
            Callees::AreAsked => true,
        };
        if is_asking && is_reader {
            return Some(waits_for(Want::answer(None)));
        }
        let mut scope = Scope::in_reach(handler, &used, (actions, false), &self.trades);
        code.routes.iter().for_each(|field| scope.now.add(Part::Field(field.as_bytes()), Mode::Reads));
        scope.ahead = reach.clone();
        scope.premises = scope.now.premises();
        if sends(actions) {
            scope.to_end = scope.now.clone();
        }
        let (past, premises) = (past_of(&scope), scope.premises.clone());
        self.schedule.queues.charge(LOOK_COST * (past.size() + reach.size()));

        let call = timed_call(actions);
        let may_keep_callees_out = reach.has_own_parts() || !premises.is_empty();
        // The knock goes beside the survey, and before any wait for rivals, so that a crowd's round trips overlap.
        if let Some(knock) = handler.knock_for(actions).filter(|_| !is_reader && may_keep_callees_out) {
            if knock.number >= KNOCKS_MAX {
                return None;
            }
            cx.link.witness.note_path(FastPath::Intent);
            self.leave_intent(handler, reach.iter().chain(premises.iter()).collect());
            if !is_asking {
                handler.remember_brief(callees);
            }
            let is_caught = actions.calls.iter().any(|(ticket, it)| is_awaited(it) && engine.catches(frame, *ticket));
            return Some(waits_for(self.knock(handler, knock, (call, is_caught), cx)));
        }
        if is_asking {
            return Some(waits_for(Want::answer(None)));
        }
        let need = Need::Turn { used, keeps: Keeps::Reach, scope: Some(scope) };
        if self.is_kept_out(handler, &need) {
            handler.remember_brief(callees);
            return Some(waits_for(Want { need, call }));
        }
        cx.link.witness.note_path(FastPath::Reach);
        self.gates_mut().past_of_next_claim = past;
        let rank = self.gates().next_rank(&key);
        let role = Role::Reaches { rank, letters: self.letters_of(handler, actions), premises };
        let claim = Claim::new(new_token(&handler.start.event.object, cx), role, reach);
        Some(Ok(Some(Arc::new(Claim { is_reader, ..claim }))))
    }

    /// The footprint and the scope of a later turn. In the scope a field is counted if the reach says so, and the turn has done so.
    fn uses_in_reach(
        &mut self,
        handler: &Handler,
        (looks, patch): (Looks, Option<&Packed>),
        turn: (&Actions, bool),
    ) -> (Footprint, Box<Scope>) {
        let claim = handler.progress.claim.as_ref().expect("it has a reach");
        let counted = looks.counted.iter().map(|field| Use::of(Part::Field(field.as_bytes()), Mode::ChangesSome));
        let counts = Footprint::from_iter(counted.filter(|count| claim.footprint.has(*count)));
        // Version 0.4.0 took more code for counts. A new owner has no record by which a miss could stand, so it trusts the reach.
        let passing = &self.gates().of(&handler.start).expect("it has a rank there").ranks.passing;
        let counts =
            if claim.rank().is_some_and(|rank| passing.is_restored(rank)) { &claim.footprint } else { &counts };
        let used = uses::of_turn(handler, (looks, patch), turn, &self.trades);
        let mut scope = Scope::in_reach(handler, &used, turn, &self.trades);
        scope.now = scope.now.with_counts_of(counts);
        self.schedule.queues.charge(LOOK_COST * (scope.now.size() + scope.posts.size()));
        (used, scope)
    }

    /// Judges a later turn of a handler that keeps a reach.
    pub(super) fn rule_in_reach(
        &mut self,
        handler: &mut Handler,
        (end, looks): (&TurnEnd, Option<Box<Looks>>),
        actions: &Actions,
        engine: &Engine,
        cx: &mut Context,
    ) -> Ruling {
        if actions.outside.has_asked_early {
            handler.draft().seat.vote = Vote::AskedEarly;
        }
        let (looks, patch) = match end {
            _ if actions.is_orphan => return fails(no_such_object(&handler.start.event.object)),
            TurnEnd::Suspended { handler: frame, patch } => (frame.looks(), Some(patch)),
            TurnEnd::Finished { patch, .. } => (*looks.unwrap_or_default(), Some(patch)),
            TurnEnd::Failed { .. } => (*looks.unwrap_or_default(), None),
            // One that has paused behind a clashing reach runs again after any other turn, so it need not be protected.
            TurnEnd::Paused { handler: frame, .. } if !self.follows_clashing_reach(handler) => {
                let past = self.uses_in_reach(handler, (frame.looks(), None), (actions, false)).1.present();
                let rank = handler.reach_rank().expect("it has a reach");
                self.gate_mut(&key(&handler.start)).ranks.passing.note(rank, &past, handler.session);
                return Ok(None);
            }
            TurnEnd::Paused { .. } | TurnEnd::Preempted { .. } | TurnEnd::Restart { .. } => return Ok(None),
        };
        let (used, mut scope) = self.uses_in_reach(handler, (looks, patch), (actions, patch.is_none()));
        let claim = match self.compare_with_reach(handler, &mut scope, cx) {
            Ok(claim) => claim,
            Err(error) => return fails(error),
        };
        let (past, rank) = (scope.present(), claim.rank().expect("it has a reach"));
        let gate = self.gates().of(&handler.start).expect("it has a rank there");
        let mut whole_past = past.clone();
        // A new owner knows the handler's premises, and no more of its past.
        if let (Role::Reaches { premises, .. }, false) = (&claim.role, gate.ranks.by.premises.is_empty()) {
            gate.ranks.passing.past_at(rank).into_iter().chain([premises]).for_each(|earlier| whole_past.join(earlier));
        }
        let may_end = gate.ranks.by.premises.last_clash_before(&whole_past, rank).is_none();
        let lets_others_in = actions.calls.iter().all(|(_, call)| !is_awaited(call) || lets_others_in(call))
            && handler.progress.waits.iter().all(|wait| wait.is_rest);
        if lets_others_in || sends(actions) || !matches!(end, TurnEnd::Suspended { .. }) {
            scope.to_end = whole_past;
        }
        let need = Need::Turn { used, keeps: Keeps::Rank, scope: Some(scope) };
        // An older handler may since have given the party what it lacked.
        let has_old_refusal = handler.recall.has_been_refused() && handler.vote() == Vote::AskedEarly;
        if has_old_refusal || self.obstacle(gate, &Asker::of(handler), &need).is_some() {
            if has_old_refusal {
                handler.draft().seat.vote = Vote::Void;
            }
            cx.link.witness.note_path(FastPath::TurnInRank);
            return waits_for(Want { need, call: None });
        }
        let TurnEnd::Suspended { handler: frame, patch } = end else { return Ok(None) };
        if lets_others_in {
            return Ok(Some(Arc::new(Claim::new(claim.token, Role::Rests, Footprint::default()))));
        }
        if let Some(holds) = self.claim_to_hold(handler, &claim, &past) {
            return Ok(Some(holds));
        }
        let (premises, turn) = (past.premises(), Waiting { frame, patch, actions });
        self.gates_mut().past_of_next_claim = past;
        Ok(Some(self.next_claim(handler, claim, (premises, may_end), turn, engine, cx)))
    }

    /// `premises` are those of this turn. The handler `may_end` if no older one's premises keep it from that.
    fn next_claim(
        &mut self,
        handler: &Handler,
        claim: Arc<Claim>,
        (mut premises, may_end): (Footprint, bool),
        turn: Waiting,
        engine: &Engine,
        cx: &Context,
    ) -> Arc<Claim> {
        let Role::Reaches { rank, premises: ref earlier, .. } = claim.role else { unreachable!("it has a reach") };
        premises.join(earlier);
        // Each receipt of a `world.all` is a turn. A walk and a new claim for each would cost the square of their number.
        let has_new_wait = turn.actions.calls.iter().any(|(_, call)| is_awaited(call))
            || handler.progress.waits.iter().any(|wait| wait.ticket >= turn.actions.first_ticket);
        if !has_new_wait && premises == *earlier {
            return claim;
        }
        let letters = self.letters_of(handler, turn.actions);
        let code = if is_unbounded(&claim) { None } else { self.walk(turn, engine, cx) };
        let found = code.map(|code| (handler.reach_with(&code, turn.actions), only_looks(&code)));
        let (reach, only_looks) = match found {
            Some((reach, only_looks)) if claim.footprint.covers(&reach) => (reach, only_looks),
            _ => (claim.footprint.clone(), false),
        };
        // As a holder does, it lets go for its last letter and its closing views. But older ones must be done with those objects.
        let by = &self.gates().of(&handler.start).expect("it has a rank there").ranks.by;
        let is_done = (only_looks && may_end && !turn.frame.is_forked() && !reach.touches(Part::Items))
            && [&by.reaches, &by.ways].iter().all(|index| index.last_clash_before(&reach, rank).is_none())
            // Views in a loop are no closing views.
            && (engine.returns_after(turn.frame).is_some() || self.code_ahead(turn.frame, engine).is_some_and(|code| Ahead::of(&code, true).is_empty()));
        let (role, reach) = match &letters[..] {
            [to] if is_done => (Role::Brief { to: to.clone(), rank }, Footprint::default()),
            [] if is_done => (Role::Finishes, Footprint::default()),
            _ => (Role::Reaches { rank, letters, premises }, reach),
        };
        Arc::new(Claim::new(claim.token, role, reach))
    }
}

/// What no passer may clash with, once the turn has stood.
fn past_of(scope: &Scope) -> Footprint {
    let mut past = scope.present();
    scope.source.into_iter().for_each(|source| past.add_use(source));
    past
}
