//! What a shard remembers of a thing between the steps and the tries of its packing. None of it is logged.

use lanternfall_model::{Map, Name};

/// Handlers that are half done may turn a thing's packings down for this long, and one that comes later ends them.
const SPARED_MS: u64 = 60_000;
/// A refusal counts for this long.
const REMEMBERED_MS: u64 = 600_000;

#[derive(Default)]
pub struct Packings {
    /// When handlers first turned down each thing's packing.
    refused_ms: Map<Name, u64>,
    /// The packings that have their vote, and wait for the end of their thing's preempted turn.
    agreed: Map<Name, u64>,
}

impl Packings {
    /// A packing has waited for the thing's handlers in vain. Says whether it must spare them all the same.
    pub fn spares_handlers(&mut self, id: &Name, now_ms: u64) -> bool {
        now_ms < *self.refused_ms.entry(id.clone()).or_insert(now_ms) + SPARED_MS
    }

    pub fn forget(&mut self, id: &Name) {
        self.agreed.remove(id);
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
        self.refused_ms.retain(|_, refused_ms| now_ms < *refused_ms + REMEMBERED_MS);
    }
}
