//! A letter names the calls that have caused it. If the top holder waits for one of those, the letter is a *call back*: it
//! goes straight in, and what it uses joins that holder's footprint.

use super::line::Who;
use super::want::Asker;
use super::{Gate, LOOK_COST, key, uses};
use crate::context::Context;
use crate::ledger::{Awaited, Footprint, Progress, Role};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use crate::owner::schedule::queue::Work;
use crate::request::marks::Mark;
use lanternfall_model::backup::Callers;
use lanternfall_model::{Items, Name, limits};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// A token's lowest bits are a hash of its handler's object.
const OBJECT_BITS: u64 = (1 << 16) - 1;

/// Among a call's causes, says that a start waits for it. No real one has this token either.
const FOR_START: (u64, u32) = (limits::COUNT_END, u32::MAX);

/// Among a letter's causes, says that a timer, a send, a watch or a start has begun its chain, and no client.
const UNASKED: (u64, u32) = (limits::COUNT_END, u32::MAX - 1);

/// Any waiting handler may have caused such a letter, so the letter cannot count as earlier than one.
pub fn is_unasked(callers: Option<&Callers>) -> bool {
    callers.is_some_and(|callers| callers.claims.contains(&UNASKED))
}

pub fn new_token(object: &Name, cx: &mut Context) -> u64 {
    (cx.link.random.u64(..limits::COUNT_END) & !OBJECT_BITS) | (xxh3_64(object.as_bytes()) & OBJECT_BITS)
}

/// Whether a cause is a call, and not a mark.
pub fn is_call((token, _): &(u64, u32)) -> bool {
    *token < limits::COUNT_END
}

/// Whether one of the causes may be a handler of this object.
pub fn may_include(callers: &Callers, object: &Name) -> bool {
    let hash = xxh3_64(object.as_bytes()) & OBJECT_BITS;
    callers.claims.iter().any(|(token, _)| *token < limits::COUNT_END && token & OBJECT_BITS == hash)
}

impl Turn {
    /// The causes of one of its writes or calls.
    pub fn callers_of(&self, call: u32, is_event: bool) -> Option<Arc<Callers>> {
        let Progress { claim, callers, .. } = &self.progress;
        let (own, mark) = claim.as_ref().map_or((None, None), |claim| match claim.role {
            Role::Declared { .. } => (None, Some(Mark::Leaf)),
            Role::Brief { .. } | Role::Reaches { .. } => (None, Some(Mark::Brief)),
            Role::HoldsBriefly => (Some((claim.token, call)), Some(Mark::Brief)),
            Role::Holds | Role::Finishes | Role::Rests | Role::Inherited | Role::Guest => {
                (Some((claim.token, call)), None)
            }
        });
        let own = own.into_iter().chain(mark.filter(|_| is_event).map(Mark::as_cause));
        let above = callers.iter().flat_map(|it| &it.claims).copied().filter(|cause| Mark::of_cause(*cause).is_none());
        let flags = [self.start.is_init.then_some(FOR_START), self.start.origin.is_none().then_some(UNASKED)];
        let claims: Vec<_> = flags.into_iter().flatten().chain(above).chain(own).collect();
        (!claims.is_empty()).then(|| Arc::new(Callers { claims, timeout_ms: 0 }))
    }

    #[inline]
    pub fn is_for_start(&self) -> bool {
        self.progress.callers.as_ref().is_some_and(|callers| callers.claims.first() == Some(&FOR_START))
    }

    /// Another creator has called it, and could otherwise keep it sitting out a feigned outage.
    #[inline]
    pub fn forget_start(&mut self) {
        if self.is_for_start() {
            let rest = self.progress.callers.take().map(|callers| callers.claims[1..].to_vec());
            let rest = rest.filter(|claims| !claims.is_empty());
            self.progress.callers = rest.map(|claims| Arc::new(Callers { claims, timeout_ms: 0 }));
        }
    }

    #[inline]
    pub fn mark(&self) -> Option<Mark> {
        Mark::of(&self.progress.callers)
    }

    /// Whether one of its calls, open or not, is among the causes.
    pub fn is_among(&self, callers: Option<&Callers>) -> bool {
        let token = self.progress.claim.as_ref().map(|claim| claim.token);
        callers.iter().flat_map(|callers| &callers.claims).any(|(cause, _)| token == Some(*cause))
    }
}

impl Owner {
    fn awaits(&self, caller: &Handler, call: u32) -> bool {
        let mut open = caller.progress.waits.iter().filter(|wait| matches!(wait.on, Awaited::Receipt));
        // A backup gives a key to a letter that had none, so the ticket counts either way.
        open.any(|wait| {
            let letter = wait.letter.and_then(|letter| self.books.outbox.get(&letter));
            wait.ticket == call
                || letter.is_some_and(|it| Callers::call(wait.ticket, &it.to, it.key.as_deref()) == call)
        })
    }

    /// Whether the handler waits for one of these causes.
    pub fn calls_back(&self, callers: &Callers, caller: &Handler) -> bool {
        let token = caller.progress.claim.as_ref().map(|claim| claim.token);
        callers.claims.iter().any(|(cause, call)| token == Some(*cause) && self.awaits(caller, *call))
    }

    /// The first of the handlers that waits for one of these causes.
    pub(super) fn caller_among(
        &self,
        mut handlers: impl Iterator<Item = u64>,
        callers: Option<&Callers>,
    ) -> Option<u64> {
        let callers = callers?;
        handlers.find(|id| self.running.handlers.by_id.get(id).is_some_and(|it| self.calls_back(callers, it)))
    }

    /// Whether a letter with these causes would go straight in at the object.
    pub(in crate::owner) fn is_call_back(&self, id: &Name, callers: Option<&Callers>) -> bool {
        let gate = callers.and_then(|_| self.gate_at(id));
        gate.is_some_and(|(_, gate)| self.caller_among(gate.holders.running(), callers).is_some())
    }

    /// Whether it would once the holders above its caller had left.
    pub(in crate::owner) fn is_awaited_by_holder(&self, id: &Name, callers: Option<&Callers>) -> bool {
        let gate = callers.and_then(|_| self.gate_at(id));
        gate.is_some_and(|(_, gate)| self.caller_among(gate.holders.iter().map(|it| it.handler), callers).is_some())
    }

    /// The holder that a handler runs inside. That may have stopped waiting for it since it came in.
    pub(in crate::owner) fn caller_of(
        &self,
        id: u64,
        start: &crate::ledger::Start,
        callers: Option<&Callers>,
    ) -> Option<u64> {
        let holders = &callers.and_then(|_| self.gates().of(start))?.holders;
        if holders.get(id).is_none() {
            return self.caller_among(holders.running(), callers);
        }
        let mut below = holders.iter().rev().map(|holder| holder.handler).filter(|other| *other < id);
        below.find(|other| self.running.handlers.by_id.get(other).is_some_and(|it| it.is_among(callers)))
    }

    /// Whether the asker is a holder, or could become a call back when the top holder has left.
    pub(super) fn stems_from_holder(&self, gate: &Gate, asker: &Asker) -> bool {
        let is_cause = |id: u64| self.running.handlers.by_id.get(&id).is_some_and(|it| it.is_among(asker.callers));
        gate.holders.iter().any(|holder| asker.handler == Some(holder.handler) || is_cause(holder.handler))
    }

    /// A handler tries a call again under its key. Calls back that came since it gave up on the last try may go in.
    pub(in crate::owner) fn await_again(&mut self, caller: &Turn) {
        if caller.start.is_init {
            let (queue, queues) = (self.queue_of_handler(caller), &mut self.schedule.queues);
            let parked =
                queues.take_parked(&(&caller.start.event.object).into(), .., |job| caller.is_among(job.callers()));
            queues.put_back(queue, parked.into_iter().map(Work::Request).collect(), queues.rounds.now);
        }
        let Some(gate) = self.gates().of(&caller.start).filter(|_| !caller.notes.is_empty()) else { return };
        let is_caused = |who: &Who| match who {
            Who::Handler(id) => caller.is_among(self.running.handlers.by_id[id].progress.callers.as_deref()),
            Who::Write(job) => caller.is_among(job.callers()),
        };
        let caused = Vec::from_iter(gate.line.iter().filter(|(_, waiter)| is_caused(&waiter.who)).map(|it| it.0));
        let looks = gate.line.iter().count();
        self.schedule.queues.charge(LOOK_COST * looks);
        caused.into_iter().for_each(|place| self.test_again(key(&caller.start), place));
    }

    /// Items that a callee gives join the footprint of the holder that waits for it.
    pub(in crate::owner) fn note_gift(&mut self, callers: &Callers, id: &Name, credit: &Items, cx: &Context) {
        let mut gift = Footprint::default();
        uses::add_items(&mut gift, credit);
        self.add_to_caller(callers, id, &gift, cx);
    }

    /// Adds to the footprint of the holder at an object, if any waits for one of these causes.
    pub(super) fn add_to_caller(&mut self, callers: &Callers, id: &Name, used: &Footprint, cx: &Context) {
        let Some((key, gate)) = self.gate_at(id) else { return };
        if let Some(caller) = self.caller_among(gate.holders.iter().rev().map(|it| it.handler), Some(callers)) {
            self.add_to_holder(&key, caller, used, cx);
        }
    }
}
