//! About how much memory each creator's objects, timers and watches take in a shard, for its quota.

use super::{Ledger, Plans};
use lanternfall_model::{Items, Name, Packed};
use serde::Serialize;

/// Timers and watches count for more than they take, because a new owner must set each one up before it serves.
pub const WATCH_BYTES: usize = 512;

/// Sums over the whole shard, kept as it changes so that no one need walk it.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Totals {
    /// Of all creators' objects, timers, watches, stores and deliveries.
    pub bytes: usize,
    pub timers: usize,
    pub waiting_deliveries: usize,
    pub failed_deliveries: usize,
}

pub fn object_bytes(state: &Packed) -> usize {
    256 + state.bytes().len()
}

/// A small inventory is part of what any object costs, so most trades change no size.
#[inline]
pub fn inventory_bytes(items: &Items) -> usize {
    items.0.bytes().len().saturating_sub(256)
}

pub fn timer_bytes(args: &Packed) -> usize {
    512 + args.bytes().len()
}

impl Plans {
    pub(super) fn bytes(&self) -> usize {
        self.timers.len() * timer_bytes(&Packed::NIL) + self.timers.args_bytes() + self.watches.len() * WATCH_BYTES
    }
}

impl Ledger {
    pub(crate) fn creators(&self) -> impl Iterator<Item = &Name> {
        self.sizes.keys()
    }

    pub(crate) fn bytes_of(&self, creator: &Name) -> usize {
        self.sizes.get(creator).copied().unwrap_or(0)
    }

    /// Something of an object of this kind has changed its size.
    #[inline]
    pub(super) fn resize(&mut self, kind: u32, old: usize, new: usize) -> Option<()> {
        if old != new {
            let size = self.sizes.entry(self.kinds.get(kind as usize)?.creator.clone()).or_default();
            *size = (*size + new).checked_sub(old)?;
            self.totals.bytes = (self.totals.bytes + new).checked_sub(old)?;
        }
        Some(())
    }

    #[inline]
    pub(super) fn resize_plans(&mut self, id: &Name, old: usize, new: usize) -> Option<()> {
        if old == new { Some(()) } else { self.resize(self.objects.get(id)?.kind, old, new) }
    }

    /// For a snapshot or a split. `None` if an object has no kind.
    pub(super) fn count_sizes(&mut self) -> Option<()> {
        let mut by_kind = vec![0; self.kinds.len()];
        let objects = self
            .objects
            .iter()
            .map(|(_, object)| (object.kind, object_bytes(&object.state) + inventory_bytes(&object.items)));
        let plans = self.plans.iter().filter_map(|(id, plans)| Some((self.objects.get(id)?.kind, plans.bytes())));
        for (kind, bytes) in objects.chain(plans) {
            *by_kind.get_mut(kind as usize)? += bytes;
        }
        let timers = self.plans.iter().map(|(_, plans)| plans.timers.len()).sum();
        self.totals = Totals { timers, ..Totals::default() };
        self.count_store_sizes()?;
        self.count_undelivered_sizes()?;
        self.sizes.clear();
        (0..).zip(by_kind).try_for_each(|(kind, bytes)| self.resize(kind, 0, bytes))
    }
}
