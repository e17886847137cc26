//! Makes an object's handlers act as if they ran one at a time, though they wait.
//!
//! A handler whose turn ends in a wait for another object keeps one of three things until it ends or lets others in:
//!
//! - **One letter.** A write or call is *declared* if plain code follows it, and its callee cannot call back. If the handler
//!   will use its object again, it keeps just those parts, and is a *sharer* (`sharing`).
//! - **A reach.** Any other handler keeps the parts and the other objects that it can still use, if those can be shown (`reaches`).
//!   One that then uses more keeps everything (`misses`). Sharers and reaches never overlap.
//! - **The whole gate.** Calls back run inside such a handler, so the `holders` form a stack.
//!
//! The first two kinds have `ranks`. Whoever clashes with an older handler waits in the object's `line`. But a plain write, or
//! a handler that ends in one turn, may *pass*. It counts as earlier, so it must clash with nothing that has been used so far. If it
//! has *looked* at the clock or at another object, it must also change nothing. Only work that a client has begun may pass,
//! since a waiting handler may have caused any other.
//!
//! No turn is stopped beforehand. It runs, `ruling` compares what it has used with what others hold, and a turn that may
//! not stand is undone and runs again later. An object that no one holds has no gate in memory, and costs one look-up.
//!
//! Holders of different objects can wait for each other in a circle. `knocks` make that rare and cheap, `tracers` find it,
//! and `partings` end it.
//!
//! Each holder and each ranked handler has a `Claim` in the log, from which a new owner rebuilds the gates. The line is
//! not logged, since its requests come again.

mod callers;
mod holders;
mod index;
mod intents;
mod invariants;
mod knocks;
mod leaves;
mod line;
mod misses;
mod overwrites;
mod partings;
mod passing;
mod questions;
mod ranks;
mod reaches;
mod readers;
mod ruling;
mod scope;
mod sharing;
mod surveys;
mod tracers;
mod uses;
mod votes;
mod waiting;
mod want;
mod writes;

pub use leaves::was_leaf;
pub use ruling::{Ruling, Stop};
pub use scope::Outside;
pub use uses::is_awaited;
pub use waiting::{InLine, Seat};
pub use want::Want;

use crate::alarms::Alarms;
use crate::ledger::{Claim, Footprint, Role, Start};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use holders::Holders;
use lanternfall_model::{Name, Seeded};
use leaves::Leaves;
use line::Line;
use questions::Presences;
use ranks::Ranks;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

/// Of looking at one waiter, or at one use, in the engine's units.
pub(super) const LOOK_COST: usize = 150;

const SPARE_GATES: usize = 64;

/// An object and its life.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(Name, u32);

/// Finds a `Key` with no copy of the name.
struct KeyOf<'a>(&'a Start);

fn key(start: &Start) -> Key {
    Key(start.event.object.clone(), start.life)
}

/// Few objects share a life, so that is all that either hashes.
impl Hash for Key {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.1.hash(hasher);
    }
}

impl Hash for KeyOf<'_> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.life.hash(hasher);
    }
}

impl hashbrown::Equivalent<Key> for KeyOf<'_> {
    fn equivalent(&self, Key(object, life): &Key) -> bool {
        self.0.life == *life && self.0.event.object == *object
    }
}

#[derive(Default)]
struct Gate {
    /// There are no sharers and no reaches while there are holders.
    holders: Holders,
    ranks: Ranks,
    line: Line,
    knocks: knocks::Knocks,
    intents: intents::Intents,
    tracing: tracers::Tracing,
}

impl Gate {
    fn is_idle(&self) -> bool {
        self.holders.is_empty() && self.ranks.is_empty() && self.line.is_idle() && self.intents.is_empty()
    }

    /// Whether it has a reach, a reservation, or someone who has waited for one.
    #[inline]
    fn keeps_out_only_some(&self) -> bool {
        self.ranks.has_reaches() || !self.line.reserved.is_empty() || !self.line.leads.is_empty()
    }
}

/// A shard's gates that are in use.
#[derive(Default)]
pub struct Gates {
    by_object: hashbrown::HashMap<Key, Box<Gate>, Seeded>,
    /// Idle ones, which keep their allocations. Each declared letter of a quiet object opens a gate and closes it.
    #[expect(clippy::vec_box, reason = "the boxes move in and out of `by_object`")]
    spare: Vec<Box<Gate>>,
    /// Above the ranks of all gates that have closed. So an object's ranks go on rising, though its gate is forgotten.
    first_rank: u64,
    /// Those whose lines may be able to move.
    stirred: Vec<Key>,
    /// When to test a waiter again, by its place in the line.
    alarms: Alarms<(u64, Key)>,
    leaves: Leaves,
    /// When objects send their next tracers, and the knocks whose answers have yet to leave.
    tracings: Alarms<Key>,
    answered: Vec<(lanternfall_model::NodeId, crate::Knock)>,
    /// When objects that are closed for a start send theirs. Such an object may have no gate.
    closed_tracings: Alarms<Name>,
    presences: Presences,
    /// The waits in lines that have ended, and have yet to be sampled: each one's object and length.
    ended_waits: Vec<(Name, u64)>,
    /// What the turn that has just been allowed a reach has used. Its handler's next claim takes that to its gate.
    past_of_next_claim: Footprint,
}

impl Gates {
    #[inline]
    fn of(&self, start: &Start) -> Option<&Gate> {
        self.by_object.get(&KeyOf(start)).map(Box::as_ref)
    }

    fn open(&mut self, key: Key) -> &mut Gate {
        self.by_object.entry(key).or_insert_with(|| {
            let mut gate = self.spare.pop().unwrap_or_default();
            gate.ranks.next_rank = self.first_rank;
            gate
        })
    }

    /// Has the line looked at after this piece of work, or forgets a gate that no one uses.
    fn stir(&mut self, key: Key) {
        let Some(gate) = self.by_object.get(&key) else { return };
        if !gate.line.is_empty() {
            self.stirred.push(key);
        } else if gate.is_idle() {
            let mut idle = self.by_object.remove(&key).expect("just seen");
            (idle.knocks, idle.tracing, idle.line.favoured, idle.ranks.usual_trip_ms) = Default::default();
            idle.ranks.favours_brief = false;
            idle.ranks.passing.forget();
            self.first_rank = self.first_rank.max(idle.ranks.next_rank);
            if self.spare.len() < SPARE_GATES {
                self.spare.push(idle);
            }
        }
    }

    /// Whether a turn that ends a handler of this object could have to wait.
    #[inline]
    pub fn is_contested(&self, start: &Start) -> bool {
        self.of(start).is_some_and(|gate| {
            !gate.holders.is_empty() || gate.ranks.has_sharers() || gate.ranks.has_reaches() || !gate.line.is_idle()
        })
    }

    fn next_rank(&self, key: &Key) -> u64 {
        self.by_object.get(key).map_or(self.first_rank, |gate| gate.ranks.next_rank)
    }

    pub fn has_waiters(&self, start: &Start) -> bool {
        self.of(start).is_some_and(|gate| !gate.line.is_empty())
    }

    /// The holder inside which all the others run.
    pub fn first_holder(&self, start: &Start) -> Option<u64> {
        self.of(start)?.holders.iter().next().map(|holder| holder.handler)
    }

    /// Whether the object has a declared letter out to `target`.
    #[inline]
    pub fn has_letter_to(&self, start: &Start, target: &Name) -> bool {
        self.of(start).is_some_and(|gate| gate.ranks.first_to(target).is_some())
    }

    pub fn next_ms(&self) -> Option<u64> {
        if !self.stirred.is_empty() || !self.answered.is_empty() || !self.ended_waits.is_empty() {
            return Some(0);
        }
        self.alarms.next().into_iter().chain(self.tracings.next()).chain(self.closed_tracings.next()).min()
    }

    /// Gives a handler the place that its claim says.
    fn enter(&mut self, handler: &Handler, now_ms: u64) {
        let Some(claim) = &handler.progress.claim else { return };
        match &claim.role {
            Role::Holds | Role::HoldsBriefly | Role::Inherited => {
                self.open(key(&handler.start)).holders.keep(handler, claim)
            }
            Role::Declared { .. } | Role::Brief { .. } | Role::Reaches { .. } => {
                self.open(key(&handler.start)).ranks.add(handler.id, claim, now_ms)
            }
            Role::Finishes | Role::Rests | Role::Guest => {}
        }
    }

    /// The same for a new owner. The log does not say what a handler with a reach has used, so no one may pass it.
    pub fn restore(&mut self, handler: &Handler, now_ms: u64) {
        self.enter(handler, now_ms);
        if let Some(rank) = handler.reach_rank() {
            self.open(key(&handler.start)).ranks.passing.restore(rank, scope::source_of(handler));
        }
    }

    /// Whether a turn of this object must have its scope worked out.
    #[inline]
    fn needs_scope(&self, start: &Start) -> bool {
        self.of(start).is_some_and(|it| !it.holders.is_empty() || it.keeps_out_only_some())
    }

    fn keeps_out_only_some(&self, start: &Start) -> bool {
        self.of(start).is_some_and(Gate::keeps_out_only_some)
    }
}

impl Turn {
    /// Also of a draft that has taken the gate, and has ended no turn yet.
    #[inline]
    pub fn has_gate(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| claim.has_gate())
            || self.draft.as_ref().is_some_and(|draft| draft.seat.has_gate)
    }

    /// Whether it has let go with a rank, which it may have given up by now.
    #[inline]
    pub fn is_declared(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| claim.rank().is_some() || claim.role == Role::Finishes)
    }

    fn has_reserved_targets(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.seat.has_reserved_targets)
    }

    /// Whether it is a draft that keeps an intent or some targets.
    pub fn has_reserved(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.seat.has_intent || draft.seat.has_reserved_targets)
    }
}

impl Handler {
    /// Its place in its object's line. One that has started again keeps its first.
    pub fn place(&self) -> u64 {
        self.first_id.unwrap_or(self.id)
    }
}

impl Owner {
    fn gates(&self) -> &Gates {
        &self.running.handlers.gates
    }

    fn gates_mut(&mut self) -> &mut Gates {
        &mut self.running.handlers.gates
    }

    fn gate_mut(&mut self, key: &Key) -> &mut Gate {
        self.running.handlers.gates.by_object.get_mut(key).expect("it is in use")
    }

    /// Gives a handler the claim that its turn has earned, or none.
    #[inline]
    pub(in crate::owner) fn set_claim(&mut self, handler: &mut Handler, claim: Option<Arc<Claim>>) {
        if claim.is_some() || handler.progress.claim.is_some() || handler.has_gate() {
            self.replace_claim(handler, claim);
        }
    }

    fn replace_claim(&mut self, handler: &mut Handler, claim: Option<Arc<Claim>>) {
        let (key, now_ms) = (key(&handler.start), self.books.now_ms);
        let leaves = handler.has_gate() && !claim.as_ref().is_some_and(|claim| claim.has_gate());
        if let Some(draft) = &mut handler.draft {
            draft.seat.has_gate = false;
        }
        if claim.as_ref().is_some_and(|claim| claim.reach_rank().is_some()) {
            self.confirm_intent(handler);
        }
        let old = std::mem::replace(&mut handler.progress.claim, claim);
        let old_rank = old.as_ref().and_then(|old| old.rank());
        let finishes = |claim: &Option<Arc<Claim>>| claim.as_ref().is_some_and(|claim| claim.role == Role::Finishes);
        if finishes(&handler.progress.claim) && !finishes(&old) {
            handler.recall.closing_rank = Some(old_rank.unwrap_or(self.gates().next_rank(&key)));
        }
        let claim = handler.progress.claim.as_ref();
        let next = claim.filter(|claim| old_rank.is_some() && claim.rank() == old_rank);
        // A knock that waits for a holder must find it among the ranks.
        if handler.reach_rank().is_some() && next.is_none() {
            self.running.handlers.gates.enter(handler, now_ms);
        }
        if leaves {
            self.leave_holders(&key, handler.id);
        }
        if let Some(rank) =
            old_rank.filter(|_| !old.as_ref().zip(next).is_some_and(|(old, next)| Arc::ptr_eq(old, next)))
        {
            self.shrink_rank(&key, handler, rank, next);
        }
        if let Some(rank) = handler.reach_rank() {
            let past = std::mem::take(&mut self.gates_mut().past_of_next_claim);
            self.gate_mut(&key).ranks.passing.note(rank, &past, handler.session);
        } else if next.is_none() {
            self.running.handlers.gates.enter(handler, now_ms);
        }
        self.gates_mut().stir(key);
    }

    /// Whether a suspended handler must leave its answers alone for now. It is woken when that changes.
    #[inline]
    pub(super) fn waits_for_turn(&mut self, handler: &Handler) -> bool {
        let is_placed = handler.has_gate() || handler.progress.claim.as_ref().is_some_and(|claim| claim.is_sharer());
        let gate = is_placed.then(|| self.gates_mut().by_object.get_mut(&KeyOf(&handler.start)));
        let Some(gate) = gate.flatten() else { return false };
        let Some(leader) = gate.ranks.leader_before(handler) else { return gate.holders.above(handler.id).is_some() };
        gate.ranks.wake_after(leader, handler.id);
        true
    }

    /// The call back that runs inside a holder, or the sharer that must end before a sharer goes on.
    fn handler_before(&self, handler: &Handler) -> Option<u64> {
        let gate = self.gates().of(&handler.start)?;
        gate.holders.above(handler.id).or_else(|| Some(gate.ranks.handler_at(gate.ranks.leader_before(handler)?)))
    }

    /// Has a handler that was out of turn look at all its waits.
    fn wake_in_turn(&mut self, id: u64) {
        let Some(handler) = self.running.handlers.by_id.get(&id) else { return };
        let queue = self.queue_of_handler(handler);
        handler.progress.waits.iter().for_each(|wait| self.schedule.queues.push_resume(queue, id, wait.ticket));
    }
}
