//! Cutting a ledger in two. Everything goes with the object that it belongs to.

use super::{Ledger, outcome_bytes};
use lanternfall_model::{ShardId, Slot, slot_of};

impl Ledger {
    /// Gives the slots from `first_slot` up to a new shard.
    ///
    /// Both halves keep the revision, the clock, the scripts and every session, so versions go on rising, timers keep
    /// their times, and a resend finds its outcome on either side.
    pub(super) fn split_off(&mut self, shard: ShardId, first_slot: Slot) -> Option<Ledger> {
        self.splits = self.splits.checked_add(1)?;
        let mut upper = Ledger { shard, first_slot, ..self.clone() };
        self.last_slot = first_slot.checked_sub(1)?;
        self.keep_own()?;
        upper.keep_own()?;
        Some(upper)
    }

    fn keep_own(&mut self) -> Option<()> {
        let slots = self.first_slot..=self.last_slot;
        let is_own = |id: &str| slots.contains(&slot_of(id));
        self.objects.retain(|id, _| is_own(id));
        self.state_versions.retain(|id, _| is_own(id));
        self.stores.retain(|id, _| is_own(id));
        self.undelivered.retain(|id, _| is_own(id));
        self.told.retain(|id, _| is_own(id));
        self.plans.retain(|id, _| is_own(id));
        self.holds.retain(|id, _| is_own(id));
        self.handlers.retain(|_, handler| is_own(&handler.start.event.object));
        self.outbox.retain(|_, letter| is_own(&letter.sender.object));
        self.verdicts.retain(|_, verdict| is_own(&verdict.coordinator));
        self.keys.retain(|_, key| slots.contains(&key.slot));
        self.count_sizes()?;
        self.key_use.clear();
        for (_, key) in self.keys.iter() {
            let used = self.key_use.entry(key.holder).or_default();
            (used.keys, used.bytes) = (used.keys + 1, used.bytes + outcome_bytes(&key.outcome));
        }
        Some(())
    }
}
