//! Stops a stored handler's effect that a deploy would refuse, once the value that it rests on has changed.
//!
//! The handler need not read that value again, so each is compared when a wait ends. Nothing can catch the stop, and so the
//! notes need not hold it.

use super::{Deed, Part, lost_update};
use crate::Call;
use crate::context::Context;
use crate::luau::Stack;
use crate::releases::Quirk;
use crate::value::look_alike;
use lanternfall_model::{Error, handler_of};

/// The effects that a handler may no longer have, each with the name of a part that has changed under it.
#[derive(Default)]
pub struct Unfounded {
    deeds: Vec<(Deed, String)>,
    /// The same for parts that the handler has not read again. A replay would not find those, so each review begins anew.
    reviewed: Vec<(Deed, String)>,
}

impl Unfounded {
    pub fn note(&mut self, deed: Deed, part: Part) {
        if self.deeds.iter().all(|(known, _)| *known != deed) {
            self.deeds.push((deed, part.name()));
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        self.deeds.clear();
        self.reviewed.clear();
    }

    #[inline]
    fn all(&self) -> impl Iterator<Item = &(Deed, String)> {
        self.deeds.iter().chain(&self.reviewed)
    }
}

impl Deed {
    /// None for a call that may be given any value.
    pub fn of(call: &Call) -> Option<Deed> {
        Some(match call {
            Call::Read { .. } | Call::Near { .. } | Call::Sleep { .. } | Call::Lock { .. } => return None,
            Call::Emit(emit) if !emit.keep => return None,
            Call::Set { .. } => Deed::Change,
            Call::Write { .. } => Deed::Write,
            Call::Call { .. } => Deed::Call,
            Call::Send { .. } => Deed::Send,
            Call::Trade { .. } => Deed::Trade,
            _ => Deed::Other,
        })
    }
}

impl Context<'_> {
    /// Judges all that has changed of what the handler had seen by the turn of its last gap.
    #[cold]
    pub fn review_premises(&mut self, stack: Stack, gap_in: u32) {
        let is_guarded = self.host.is_some() && !self.run.notes.rules.have(Quirk::NoGuard);
        let Some(guards) = self.guards.as_deref_mut().filter(|_| is_guarded) else { return };
        let fields = self.run.state.sightings().map(|(key, turn, value)| (None, key, turn, value));
        let keys = self.run.stores.iter().flat_map(|stores| stores.sightings());
        let mut seen = fields.chain(keys.map(|(store, key, turn, value)| (Some(store), key, turn, value))).peekable();
        if seen.peek().is_none() || !guards.has_premises(handler_of(&self.run.event)) {
            return;
        }
        let seen = seen.filter(|(_, _, turn, _)| *turn <= gap_in && *turn < self.run.turn);
        let mut seen =
            Vec::from_iter(seen.map(|(store, key, turn, value)| (store.cloned(), key.clone(), turn, value.clone())));
        // The error names the first.
        seen.sort_unstable_by(|one, other| (&one.0, &one.1).cmp(&(&other.0, &other.1)));
        let read_again = std::mem::take(&mut self.run.unfounded.deeds);
        for (store, key, turn, value) in &seen {
            let part = match store {
                None => Part::Field(key),
                Some(store) if key.is_empty() => Part::Store(store),
                Some(store) => Part::Key(store, key),
            };
            if let Some(now) = self.glance_at(part).filter(|now| !look_alike(value.bytes(), now.bytes())) {
                self.judge_change(stack, part, [value.bytes(), now.bytes()], *turn);
            }
        }
        self.run.unfounded.reviewed = std::mem::replace(&mut self.run.unfounded.deeds, read_again);
    }

    /// Call it before an effect.
    #[inline(always)]
    pub fn check_premises(&mut self, stack: Stack, deed: impl FnOnce() -> Option<Deed>) -> Result<(), Error> {
        if self.run.unfounded.all().next().is_none() { Ok(()) } else { self.stop_if_unfounded(stack, deed()) }
    }

    #[cold]
    fn stop_if_unfounded(&mut self, stack: Stack, deed: Option<Deed>) -> Result<(), Error> {
        let changed = self.run.unfounded.all().find(|(known, _)| Some(*known) == deed).filter(|_| self.host.is_some());
        let Some(error) = changed.map(|(_, name)| lost_update(name)) else { return Ok(()) };
        self.restart_unless_bound(stack)?;
        Err(self.end_with(stack, error))
    }
}
