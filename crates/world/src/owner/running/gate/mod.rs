//! Makes an object's handlers act as if they ran one at a time, though they wait.
//!
//! A handler whose turn ends in a wait for another object takes its own object's *gate*, and holds it until it ends or
//! lets others in. Calls back run inside it, so the `holders` form a stack. Everyone else waits in the object's `line`,
//! with two exceptions that keep a busy object fast:
//!
//! - A plain write, or a handler that ends in one turn, *passes* the holders if it uses nothing that they have changed,
//!   and changes nothing that they have used. It counts as earlier than they do. So it must not have *looked* at the clock
//!   or at another object, where it could see that it came later.
//! - A write or a call is *declared* if all that follows it can be read off the code, and its callee cannot call back. The
//!   handler then lets go at once. If it will use the object again, it keeps just those parts, and is a *sharer*.
//!
//! No turn is stopped beforehand. It runs, `ruling` compares what it has used with what others hold, and a turn that may
//! not stand is undone and runs again later. An object that no one holds has no gate in memory, and costs one look-up.
//!
//! Holders of different objects can wait for each other in a circle. `knocks` make that rare and cheap, `tracers` find it,
//! and `partings` end it.
//!
//! Each holder and each declared handler has a `Claim` in the log, from which a new owner rebuilds the gates. The line is
//! not logged, since its requests come again.

mod callers;
mod holders;
mod index;
mod invariants;
mod knocks;
mod leaves;
mod line;
mod partings;
mod questions;
mod readers;
mod ruling;
mod sharing;
mod tracers;
mod uses;
mod waiting;
mod want;
mod writes;

pub use leaves::was_leaf;
pub use ruling::{Ruling, Stop};
pub use uses::is_awaited;
pub use waiting::{InLine, Seat};
pub use want::Want;

use crate::alarms::Alarms;
use crate::ledger::{Claim, Role, Start};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use holders::Holders;
use lanternfall_model::{Name, Seeded};
use leaves::Leaves;
use line::Line;
use questions::Presences;
use sharing::Sharing;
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
    /// There are no sharers while there are holders.
    holders: Holders,
    sharing: Sharing,
    line: Line,
    knocks: knocks::Knocks,
    tracing: tracers::Tracing,
}

/// A shard's gates that are in use.
#[derive(Default)]
pub struct Gates {
    by_object: hashbrown::HashMap<Key, Box<Gate>, Seeded>,
    /// Idle ones, which keep their allocations. Each declared letter of a quiet object opens a gate and closes it.
    #[expect(clippy::vec_box, reason = "the boxes move in and out of `by_object`")]
    spare: Vec<Box<Gate>>,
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
}

impl Gates {
    #[inline]
    fn of(&self, start: &Start) -> Option<&Gate> {
        self.by_object.get(&KeyOf(start)).map(Box::as_ref)
    }

    fn open(&mut self, key: Key) -> &mut Gate {
        self.by_object.entry(key).or_insert_with(|| self.spare.pop().unwrap_or_default())
    }

    /// Has the line looked at after this piece of work, or forgets a gate that no one uses.
    fn stir(&mut self, key: Key) {
        let Some(gate) = self.by_object.get(&key) else { return };
        if !gate.line.is_empty() {
            self.stirred.push(key);
        } else if gate.holders.is_empty() && gate.sharing.is_empty() {
            let mut idle = self.by_object.remove(&key).expect("just seen");
            (idle.knocks, idle.tracing, idle.line.favoured, idle.sharing.usual_trip_ms) = Default::default();
            if self.spare.len() < SPARE_GATES {
                self.spare.push(idle);
            }
        }
    }

    /// Whether a turn that ends a handler of this object could have to wait.
    #[inline]
    pub fn is_contested(&self, start: &Start) -> bool {
        self.of(start)
            .is_some_and(|gate| !gate.holders.is_empty() || gate.sharing.has_sharers() || !gate.line.is_empty())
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
        self.of(start).is_some_and(|gate| gate.sharing.first_to(target).is_some())
    }

    pub fn next_ms(&self) -> Option<u64> {
        if !self.stirred.is_empty() || !self.answered.is_empty() {
            return Some(0);
        }
        self.alarms.next().into_iter().chain(self.tracings.next()).chain(self.closed_tracings.next()).min()
    }

    /// Gives a handler the place that its claim says.
    pub fn enter(&mut self, handler: &Handler, now_ms: u64) {
        let Some(claim) = &handler.progress.claim else { return };
        match &claim.role {
            Role::Holds | Role::Inherited => self.open(key(&handler.start)).holders.keep(handler, claim),
            Role::Declared { to, rank } => {
                self.open(key(&handler.start)).sharing.add(*rank, handler.id, to, claim, now_ms)
            }
            Role::Finishes | Role::Rests | Role::Guest => {}
        }
    }
}

impl Turn {
    /// Also of a draft that has taken the gate, and has ended no turn yet.
    #[inline]
    pub fn has_gate(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| claim.has_gate())
            || self.draft.as_ref().is_some_and(|draft| draft.seat.has_gate)
    }

    /// Whether it has let go for a declared letter, whose receipt it may have had by now.
    #[inline]
    pub fn is_declared(&self) -> bool {
        self.progress.claim.as_ref().is_some_and(|claim| matches!(claim.role, Role::Declared { .. } | Role::Finishes))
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
        let old = std::mem::replace(&mut handler.progress.claim, claim);
        if leaves {
            self.leave_holders(&key, handler.id);
        }
        if let Some(Claim { role: Role::Declared { to, rank }, .. }) = old.as_deref() {
            self.end_letter(&key, handler, *rank, to);
        }
        self.running.handlers.gates.enter(handler, now_ms);
        self.gates_mut().stir(key);
    }

    /// Whether a suspended handler must leave its answers alone for now. It is woken when that changes.
    #[inline]
    pub(super) fn waits_for_turn(&mut self, handler: &Handler) -> bool {
        let is_placed = handler.has_gate() || handler.progress.claim.as_ref().is_some_and(|claim| claim.is_sharer());
        let gate = is_placed.then(|| self.gates_mut().by_object.get_mut(&KeyOf(&handler.start)));
        let Some(gate) = gate.flatten() else { return false };
        let Some(leader) = gate.sharing.sharer_before(handler) else { return gate.holders.above(handler.id).is_some() };
        gate.sharing.wake_after(leader, handler.id);
        true
    }

    /// The call back that runs inside a holder, or the sharer that must end before a sharer goes on.
    fn handler_before(&self, handler: &Handler) -> Option<u64> {
        let gate = self.gates().of(&handler.start)?;
        gate.holders.above(handler.id).or_else(|| Some(gate.sharing.handler_at(gate.sharing.sharer_before(handler)?)))
    }

    /// Has a handler that was out of turn look at all its waits.
    fn wake_in_turn(&mut self, id: u64) {
        let Some(handler) = self.running.handlers.by_id.get(&id) else { return };
        let queue = self.queue_of_handler(handler);
        handler.progress.waits.iter().for_each(|wait| self.schedule.queues.push_resume(queue, id, wait.ticket));
    }
}
