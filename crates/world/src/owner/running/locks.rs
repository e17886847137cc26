//! `world.lock`. A lock has a line of the handlers that wait for it, and goes to the first of them that still does.

use crate::ledger::{Awaited, Progress, Start};
use crate::owner::Owner;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::{NOTHING, TurnHost, Waiting};
use lanternfall_model::{Code, Name, limits};
use lanternfall_script::{Answer, Ticket};
use std::collections::hash_map::Entry;

/// The object, its life and the lock's name.
pub type LockKey = (Name, u32, Name);

pub fn not_free(name: &Name) -> String {
    format!("lock `{name}` was not free within {} ms", limits::LOCK_WAIT_MS)
}

impl Start {
    pub fn lock_key(&self, name: &Name) -> LockKey {
        (self.event.object.clone(), self.life, name.clone())
    }
}

impl Progress {
    /// A lock's line is not logged. Every wait for a lock may last equally long, so waiters that are restored in the order of
    /// this deadline stand as they did.
    pub fn lock_due_ms(&self) -> Option<u64> {
        self.waits.iter().filter(|wait| matches!(wait.on, Awaited::Lock(_))).map(|wait| wait.due_ms).min()
    }
}

impl TurnHost<'_> {
    pub fn lock(&mut self, ticket: Ticket, name: Name, holds: bool) -> Option<Answer> {
        let is_held = self.progress.locks.contains(&name);
        if !is_held && self.progress.locks.len() >= limits::LOCKS_PER_HANDLER {
            return Some(Err(Code::Limit.because(format!("a handler may hold {} locks", limits::LOCKS_PER_HANDLER))));
        }
        // The lock's holder could not go on while this handler held the object.
        if !is_held && self.owner.running.handlers.locks.contains_key(&self.start.lock_key(&name)) {
            let is_call_back =
                self.owner.caller_of(self.handler, self.start, self.progress.callers.as_deref()).is_some();
            if holds || is_call_back {
                let who = if holds { "`hold = true`" } else { "a call back" };
                return Some(Err(Code::Conflict.because(format!("lock `{name}` is taken, and {who} does not wait"))));
            }
        }
        self.stop_pausing();
        if !is_held {
            if !self.owner.try_lock(self.start.lock_key(&name), self.handler, ticket) {
                return self.wait(ticket, limits::LOCK_WAIT_MS, Awaited::Lock(name));
            }
            self.progress.locks.push(name);
        }
        if self.actions.waiting == Waiting::Ends {
            return Some(NOTHING);
        }
        // A free lock lets no one in.
        self.wait_briefly(ticket, 0, Awaited::Turn(NOTHING))
    }
}

impl Owner {
    /// Takes a free lock, or joins the line for it.
    pub(super) fn try_lock(&mut self, key: LockKey, handler: u64, ticket: Ticket) -> bool {
        match self.running.handlers.locks.entry(key) {
            Entry::Vacant(free) => {
                free.insert(Default::default());
                true
            }
            Entry::Occupied(mut held) => {
                held.get_mut().push_back((handler, ticket));
                false
            }
        }
    }

    /// The turn that asked has been undone, and its next run must not find this place.
    pub(super) fn leave_line_of_lock(&mut self, key: &LockKey, place: (u64, Ticket)) {
        if let Some(line) = self.running.handlers.locks.get_mut(key)
            && let Some(at) = line.iter().rposition(|other| *other == place)
        {
            line.remove(at);
        }
    }

    /// Gives a lock to a handler that waits for it, on all its branches that do.
    pub(super) fn grant_lock(&mut self, id: u64, name: &Name) -> bool {
        let Some(handler) = self.running.handlers.by_id.get_mut(&id) else { return false };
        let waits =
            handler.progress.waits.iter().filter(|wait| matches!(&wait.on, Awaited::Lock(wanted) if wanted == name));
        let tickets: Vec<Ticket> = waits.map(|wait| wait.ticket).collect();
        match (tickets.iter().min(), &mut handler.blocked) {
            (None, _) => {}
            // An earlier turn asked for it, so it stays if this one is undone.
            (Some(first), Blocked::Slice(actions)) if *first < actions.first_ticket => {
                handler.turn.progress.locks.insert(actions.locks_before, name.clone());
                actions.locks_before += 1;
            }
            _ => handler.progress.locks.push(name.clone()),
        }
        tickets.iter().for_each(|ticket| self.end_wait(id, *ticket, NOTHING));
        !tickets.is_empty()
    }

    /// From then on, those in a held lock's line who must finish have their time anew.
    pub(in crate::owner) fn note_move_of_lock(&mut self, key: LockKey, moved_ms: u64) {
        let last_ms = self.running.handlers.moved_locks.entry(key).or_default();
        *last_ms = moved_ms.max(*last_ms);
    }

    /// Frees all of a handler's locks but the first `kept`.
    pub(in crate::owner) fn release_locks(&mut self, handler: &mut Handler, kept: usize) {
        for name in handler.progress.locks.split_off(kept) {
            let key = handler.start.lock_key(&name);
            self.running.handlers.moved_locks.remove(&key);
            // The line may still name handlers that have stopped waiting.
            loop {
                match self.running.handlers.locks.get_mut(&key).and_then(|line| line.pop_front()) {
                    Some((next, _)) if self.grant_lock(next, &name) => {
                        self.note_move_of_lock(key, self.books.now_ms);
                        break;
                    }
                    Some(_) => {}
                    None => break drop(self.running.handlers.locks.remove(&key)),
                }
            }
        }
    }
}
