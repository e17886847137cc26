//! The handlers that hold an object's gate: one, and the calls back that wait inside it. Only the top one runs.

use super::callers::new_token;
use super::knocks::Stage;
use super::want::{Keeps, Need, Want};
use super::{Key, key};
use crate::context::Context;
use crate::ledger::{Awaited, Claim, Footprint, Mode, Part, Role, Use};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use lanternfall_model::Name;
use std::sync::Arc;

/// Whom a request comes from, as far as its order goes. Nothing passes a holder from the same source.
#[derive(Clone, PartialEq)]
pub enum Source {
    Avatar(Name),
    Sender(Name),
}

impl Source {
    pub fn of(handler: &Handler) -> Option<Source> {
        let event = &handler.start.event;
        let sender = event.from.as_ref().map(|from| Source::Sender(from.0.clone()));
        sender.or_else(|| event.avatar.clone().map(Source::Avatar))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Tenure {
    /// It has ended no turn, so the log knows nothing of it and it can still let go.
    Draft {
        has_looked: bool,
    },
    Logged,
    Inherited,
}

pub struct Holder {
    pub handler: u64,
    pub footprint: Footprint,
    tenure: Tenure,
    source: Option<Source>,
    pub is_start: bool,
    /// It is a start, and has stalled on an error that is no outage.
    pub is_broken: bool,
    /// When a delete first gave up waiting for it.
    pub refused_delete_ms: Option<u64>,
}

impl Holder {
    pub fn lists_outside(&self) -> bool {
        self.footprint.has(Use::of(Part::Outside, Mode::Reads))
    }
}

#[derive(Default)]
pub struct Holders(Vec<Holder>);

impl Holders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Holder> {
        self.0.iter()
    }

    pub fn top(&self) -> Option<u64> {
        self.0.last().map(|top| top.handler)
    }

    pub fn get(&self, handler: u64) -> Option<&Holder> {
        self.0.iter().find(|holder| holder.handler == handler)
    }

    /// Whether a release has left all of them.
    pub fn are_inherited(&self) -> bool {
        self.0.last().is_some_and(|top| top.tenure == Tenure::Inherited)
    }

    /// The top holder, or all of them if they are inherited, since those never wait for each other.
    pub fn running(&self) -> impl Iterator<Item = u64> {
        self.0.iter().rev().take(if self.are_inherited() { usize::MAX } else { 1 }).map(|holder| holder.handler)
    }

    /// The call back for which this holder must wait.
    pub fn above(&self, handler: u64) -> Option<u64> {
        self.top().filter(|_| self.get(handler).is_some() && self.running().all(|other| other != handler))
    }

    /// Whether this is the only holder, and it has ended no turn.
    pub fn is_only_a_draft(&self, handler: u64) -> bool {
        matches!(&self.0[..], [Holder { handler: only, tenure: Tenure::Draft { .. }, .. }] if *only == handler)
    }

    pub fn clash_with(&self, used: &Footprint) -> bool {
        self.0.iter().any(|holder| holder.footprint.clashes_with(used))
    }

    /// Whether a turn that has not looked may count as earlier than all of them. A draft that has looked has no place in
    /// the order until it ends a turn, and may by then have seen less than the passer has.
    pub fn let_pass(&self, used: &Footprint, source: &Option<Source>) -> bool {
        self.0.first().is_none_or(|first| first.tenure != Tenure::Draft { has_looked: true })
            && self.0.iter().all(|holder| !holder.is_start && (source.is_none() || holder.source != *source))
            && !self.clash_with(used)
    }

    /// The same for a turn that has looked and changed nothing. That needs to know all that they have used outside, too.
    pub fn let_reader_pass(&self, scope: &Footprint, source: &Option<Source>) -> bool {
        self.0.iter().all(Holder::lists_outside) && self.let_pass(scope, source)
    }

    pub fn note_refused_delete(&mut self, now_ms: u64) {
        if let Some(first) = self.0.first_mut() {
            first.refused_delete_ms.get_or_insert(now_ms);
        }
    }

    fn seat(&mut self, handler: &Handler, tenure: Tenure) -> &mut Holder {
        let at = self.0.iter().position(|holder| holder.handler == handler.id).unwrap_or_else(|| {
            let (source, is_start) = (Source::of(handler), handler.start.is_init);
            let holder = Holder {
                handler: handler.id,
                footprint: Footprint::default(),
                tenure,
                source,
                is_start,
                is_broken: false,
                refused_delete_ms: None,
            };
            // A call back is newer than the holders below it, and a restore brings them back in any order.
            let at = self.0.partition_point(|other| other.handler < handler.id);
            self.0.insert(at, holder);
            at
        });
        &mut self.0[at]
    }

    pub fn keep(&mut self, handler: &Handler, claim: &Claim) {
        let tenure = if claim.role == Role::Inherited { Tenure::Inherited } else { Tenure::Logged };
        let holder = self.seat(handler, tenure);
        (holder.footprint, holder.tenure) = (claim.footprint.clone(), tenure);
    }
}

impl Owner {
    /// Gives the gate to a handler whose turn has not ended, or adds to the footprint of one that has it.
    pub(in crate::owner) fn take_gate(&mut self, handler: &mut Handler, used: &Footprint, has_looked: bool) {
        if !handler.has_gate() {
            // The answer to a knock counts only for what the draft has kept since it knocked.
            if let Some(knocking) = handler.knocking_mut().filter(|it| matches!(it.stage, Stage::Answered)) {
                knocking.stage = Stage::Lapsed;
            }
            self.running.handlers.scenes.note_turn(handler);
            handler.draft().seat.has_gate = true;
        }
        let holder = self.gates_mut().open(key(&handler.start)).holders.seat(handler, Tenure::Draft { has_looked });
        holder.footprint.join(used);
        if let Tenure::Draft { has_looked: had_looked } = &mut holder.tenure {
            *had_looked |= has_looked;
        }
    }

    /// At a takeover. Releases let a call back wait for a lock, whose holder could not go on if it waited for their gate.
    pub(in crate::owner) fn invite_lock_holders(&mut self, waiter: u64, cx: &mut Context) {
        let Turn { start, progress, .. } = &self.running.handlers.by_id[&waiter].turn;
        if progress.callers.is_none() || !self.gates().of(start).is_some_and(|gate| gate.holders.are_inherited()) {
            return;
        }
        let is_awaited =
            |lock: &Name| progress.waits.iter().any(|it| matches!(&it.on, Awaited::Lock(name) if name == lock));
        let is_guest = |other: &&Handler| other.progress.claim.is_none() && other.progress.locks.iter().any(is_awaited);
        let object = start.event.object.clone();
        for guest in Vec::from_iter(self.handlers_of(&object).filter(is_guest).map(|guest| guest.id)) {
            let claim = Claim::new(new_token(&object, cx), Role::Guest, Footprint::default());
            self.running.handlers.get_mut(guest).progress.claim = Some(Arc::new(claim));
        }
    }

    /// A start has stalled, and none of its calls is under way. A view that a callee took of its object would keep out
    /// every write, and the callee may be waiting for one.
    pub(in crate::owner) fn release_view(&mut self, handler: &mut Handler) {
        let view = Use::of(Part::Object, Mode::Reads);
        if let Some(claim) = handler.progress.claim.as_deref().filter(|it| it.has_gate() && it.footprint.has(view)) {
            let claim = Claim { footprint: claim.footprint.clone().without(view), ..claim.clone() };
            self.set_claim(handler, Some(Arc::new(claim)));
        }
    }

    /// A start has stalled or goes on, which decides whether a write may pass it.
    pub(in crate::owner) fn set_broken(&mut self, handler: &Handler, is_broken: bool) {
        let key = key(&handler.start);
        let Some(gate) = self.gates_mut().by_object.get_mut(&key) else { return };
        if let Some(holder) = gate.holders.0.iter_mut().find(|holder| holder.handler == handler.id) {
            holder.is_broken = is_broken;
            gate.line.test_those_behind(handler.id);
            self.gates_mut().stir(key);
        }
    }

    /// Takes back the gate, and whatever else a draft has reserved with no turn that stands.
    pub(in crate::owner) fn let_go(&mut self, handler: &mut Handler) {
        let Some(seat) = handler.draft.as_mut().map(|draft| &mut draft.seat) else { return };
        let has_targets = std::mem::take(&mut seat.has_reserved_targets);
        if std::mem::take(&mut seat.has_gate) {
            self.leave_holders(&key(&handler.start), handler.id);
            self.gates_mut().stir(key(&handler.start));
        }
        if has_targets {
            self.gate_mut(&key(&handler.start)).line.release_targets(handler.place());
            self.gates_mut().stir(key(&handler.start));
        }
        self.drop_intent(handler);
    }

    /// For a draft that must run again. If it has the gate and others wait, it lets go, and gives what it then waits for.
    pub(in crate::owner) fn make_way(&mut self, handler: &mut Handler) -> Option<Want> {
        let gate = self.gates().of(&handler.start)?;
        if !gate.holders.is_only_a_draft(handler.id) || gate.line.is_empty() {
            return None;
        }
        self.let_go(handler);
        Some(Want { need: Need::bare(Keeps::Gate), call: None })
    }

    /// The same as `let_go`, unless it runs inside another holder.
    pub(in crate::owner) fn let_go_if_alone(&mut self, handler: &mut Handler) {
        if !handler.has_gate()
            || self.gates().of(&handler.start).is_some_and(|it| it.holders.is_only_a_draft(handler.id))
        {
            self.let_go(handler);
        }
    }

    pub(super) fn leave_holders(&mut self, key: &Key, handler: u64) {
        let gate = self.gate_mut(key);
        let was_inherited = gate.holders.get(handler).is_some_and(|holder| holder.tenure == Tenure::Inherited);
        if gate.holders.is_only_a_draft(handler) {
            gate.line.hurry_short_work_behind(handler);
        }
        gate.holders.0.retain(|holder| holder.handler != handler);
        gate.line.test_those_behind(handler);
        for next in Vec::from_iter(gate.holders.running().filter(|_| !was_inherited)) {
            self.wake_in_turn(next);
        }
        self.test_knocks_behind(key, handler, self.gates().by_object[key].ranks.last_reach());
    }

    /// Adds to a waiting holder's footprint what has been done inside its call, and logs that. If the holder is a call
    /// back itself, that was also done inside its caller's call, and must stay held when the call back has ended.
    pub(super) fn add_to_holder(&mut self, key: &Key, id: u64, used: &Footprint, cx: &Context) {
        let Turn { start, progress, .. } = &self.running.handlers.by_id[&id].turn;
        if let Some(caller) = self.caller_of(id, start, progress.callers.as_deref()) {
            self.add_to_holder(key, caller, used, cx);
        }
        let handlers = &mut self.running.handlers;
        let handler = handlers.by_id.get_mut(&id).expect("it waits for a call");
        let holders = &mut handlers.gates.by_object.get_mut(key).expect("it is a holder").holders;
        holders.seat(handler, Tenure::Logged).footprint.join(used);
        let Some(claim) = &handler.progress.claim else { return };
        let mut grown = Claim::clone(claim);
        grown.footprint.join(used);
        if grown != **claim {
            let claim = Some(Arc::new(grown));
            handler.progress.claim = claim.clone();
            self.amend_progress(id, |progress| progress.claim = claim, cx);
        }
    }
}
