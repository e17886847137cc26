//! Cutting a ledger in two. Everything goes with the object that it belongs to.
//!
//! Each half begins as a clone of the whole, which costs nothing, and is *trimmed* to its own slots. An owner does that
//! in slices, as the first part of its takeover.

use super::{Ledger, outcome_bytes};
use crate::table::PARTS;
use lanternfall_model::{ShardId, Slot, slot_of};

/// Each part of the tables is first cut, and then counted.
pub const TRIM_SLICES: usize = 2 * PARTS;

impl Ledger {
    /// Gives the slots from `first_slot` up to a new shard. Both halves must then be trimmed.
    ///
    /// They keep the revision, the clock, the scripts, the committed holds and every session, so versions go on rising, timers keep
    /// their times, and a resend finds its outcome on either side.
    pub(super) fn split_off(&mut self, shard: ShardId, first_slot: Slot) -> Option<Ledger> {
        (self.splits, self.is_untrimmed) = (self.splits.checked_add(1)?, true);
        let cuts = self.cuts.extract_if(.., |cut| cut.slot >= first_slot).collect();
        let upper = Ledger { shard, first_slot, cuts, ..self.clone() };
        self.last_slot = first_slot.checked_sub(1)?;
        Some(upper)
    }

    pub(super) fn trim(&mut self) -> Option<()> {
        (0..TRIM_SLICES).try_for_each(|slice| self.trim_slice(slice).map(drop))
    }

    /// Gives about how many rows that was.
    pub(crate) fn trim_slice(&mut self, slice: usize) -> Option<usize> {
        let rows = self.objects.len() + self.handlers.len() + self.outbox.len() + self.keys.len();
        if slice == 0 {
            self.forget_sizes();
            self.key_use = Default::default();
        }
        match slice.checked_sub(PARTS) {
            None => self.keep_own(slice),
            Some(part) => self.count_own(part)?,
        }
        self.is_untrimmed = slice + 1 < TRIM_SLICES;
        Some(rows / PARTS)
    }

    fn keep_own(&mut self, part: usize) {
        // With no `..`, a new field cannot be forgotten here.
        #[rustfmt::skip]
        let Ledger {
            first_slot, last_slot, objects, state_versions, stores, undelivered, stays, sensors, told, plans, holds,
            handlers, outbox, verdicts, keys, archive,
            // `split_off` has set these.
            shard: _, splits: _, cuts: _, is_untrimmed: _,
            // Both halves keep these whole.
            map_version: _, revision: _, clock_ms: _, unix_ms: _, calendar: _, kinds: _, scripts: _, sessions: _,
            also_heard: _, committed: _, history: _, departed: _, baseline: _, is_restoring: _, restored_ms: _,
            unsettled_mark_ms: _,
            holders: _,
            // `count_own` works these out again.
            key_use: _, bare_names: _, attachments: _, sizes: _, store_sizes: _, undelivered_sizes: _, failed_sizes: _,
            refused_senders: _, totals: _, script_ids: _,
        } = self;
        let slots = *first_slot..=*last_slot;
        let is_own = |id: &str| slots.contains(&slot_of(id));
        objects.retain_part(part, |id, _| is_own(id));
        state_versions.retain_part(part, |id, _| is_own(id));
        stores.retain_part(part, |id, _| is_own(id));
        undelivered.retain_part(part, |id, _| is_own(id));
        stays.retain_part(part, |id, _| is_own(id));
        sensors.retain_part(part, |id, _| is_own(id));
        told.retain_part(part, |id, _| is_own(id));
        plans.retain_part(part, |id, _| is_own(id));
        holds.retain_part(part, |id, _| is_own(id));
        handlers.retain_part(part, |_, handler| is_own(&handler.start.event.object));
        outbox.retain_part(part, |_, letter| is_own(&letter.sender.object));
        verdicts.retain_part(part, |_, verdict| is_own(&verdict.coordinator));
        keys.retain_part(part, |_, key| slots.contains(&key.slot));
        archive.keep_own(part, &slots);
    }

    fn count_own(&mut self, part: usize) -> Option<()> {
        for (_, key) in self.keys.iter_part(part) {
            self.key_use.add(key.holder, outcome_bytes(&key.outcome));
        }
        self.count_sizes_in(part)
    }
}
