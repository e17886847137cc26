//! What keeps a thing's maker from keeping its packing out.
//!
//! A packing promises the receiver the thing as it is, and the thing runs on until the vote comes. If it has changed by then, it is
//! *sealed* for the next try: whatever would change its `saved` or its items is refused, as is every `world` call of its script.
//! Seals are only in an owner's memory, since the packing starts anew under another owner.

use lanternfall_model::{Code, Error, Map, Name};

/// A seal that no try renews ends after this long, in case its request has been dropped.
const SEAL_MS: u64 = 2_000;
/// Handlers that are half done may turn a thing's packings down for this long, and one that comes later ends them.
const SPARED_MS: u64 = 60_000;
/// A refusal counts for this long.
const REMEMBERED_MS: u64 = 600_000;

#[derive(Default)]
pub struct Seals {
    /// Until when each thing is sealed.
    until_ms: Map<Name, u64>,
    /// When handlers first turned down each thing's packing.
    refused_ms: Map<Name, u64>,
    /// The packings that have their vote, and wait for the end of their thing's preempted turn.
    agreed: Map<Name, u64>,
}

impl Seals {
    pub fn seal(&mut self, id: &Name, now_ms: u64) {
        self.until_ms.insert(id.clone(), now_ms + SEAL_MS);
    }

    /// The packing has ended, in whichever way.
    pub fn lift(&mut self, id: &Name) {
        self.until_ms.remove(id);
        self.agreed.remove(id);
    }

    #[inline]
    pub fn check(&self, id: &Name, now_ms: u64) -> Result<(), Error> {
        if self.until_ms.is_empty() { Ok(()) } else { self.look_up(id, now_ms) }
    }

    #[cold]
    fn look_up(&self, id: &Name, now_ms: u64) -> Result<(), Error> {
        match self.until_ms.get(id) {
            Some(until_ms) if now_ms < *until_ms => Err(Code::Refused.because(format!("{id} is being packed"))),
            _ => Ok(()),
        }
    }

    /// A packing has waited for the thing's handlers in vain. Says whether it must spare them all the same.
    pub fn spares_handlers(&mut self, id: &Name, now_ms: u64) -> bool {
        now_ms < *self.refused_ms.entry(id.clone()).or_insert(now_ms) + SPARED_MS
    }

    pub fn forget(&mut self, id: &Name) {
        self.lift(id);
        self.refused_ms.remove(id);
    }

    pub fn put_off_verdict(&mut self, id: &Name, trade: u64) {
        self.agreed.insert(id.clone(), trade);
    }

    #[inline]
    pub fn take_agreed(&mut self, id: &Name) -> Option<u64> {
        if self.agreed.is_empty() { None } else { self.agreed.remove(id) }
    }

    pub fn expire(&mut self, now_ms: u64) {
        self.until_ms.retain(|_, until_ms| now_ms < *until_ms);
        self.refused_ms.retain(|_, refused_ms| now_ms < *refused_ms + REMEMBERED_MS);
    }
}
