//! Each object's deliveries that wait for another try, or have failed for good.

use super::Ledger;
use lanternfall_model::Name;
use lanternfall_model::deliveries::{Delivery, Kind, Stage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Deliveries of one kind and source run in order.
pub type Lane = (Kind, Name);

pub fn lane_of(delivery: &Delivery) -> Lane {
    (delivery.kind, delivery.source.clone())
}

/// In a lane, one that has been tried is older than any that has not.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    Waiting(Lane, Stage, u64),
    Failed(u64),
}

impl Place {
    pub fn of(delivery: &Delivery) -> Place {
        match delivery.stage {
            Stage::Failed => Place::Failed(delivery.number),
            stage => Place::Waiting(lane_of(delivery), stage, delivery.number),
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Total {
    pub count: usize,
    pub bytes: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Undelivered {
    rows: BTreeMap<Place, Delivery>,
    pub waiting: Total,
    pub failed: Total,
}

impl Undelivered {
    pub fn all(&self) -> impl Iterator<Item = &Delivery> {
        self.rows.values()
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Delivery> {
        self.rows.range(..Place::Failed(0)).map(|(_, delivery)| delivery)
    }

    pub fn waiting_timers(&self) -> impl Iterator<Item = &Delivery> {
        let first = Place::Waiting((Kind::Timer, Name::default()), Stage::Retrying, 0);
        let later = self.rows.range(first..Place::Failed(0)).map(|(_, delivery)| delivery);
        later.take_while(|delivery| delivery.kind == Kind::Timer)
    }

    /// Oldest first.
    pub fn failed(&self) -> impl DoubleEndedIterator<Item = &Delivery> {
        self.rows.range(Place::Failed(0)..).map(|(_, delivery)| delivery)
    }

    pub fn first_in(&self, lane: &Lane) -> Option<&Delivery> {
        let (place, first) = self.rows.range(Place::Waiting(lane.clone(), Stage::Retrying, 0)..).next()?;
        matches!(place, Place::Waiting(found, ..) if found == lane).then_some(first)
    }

    pub fn has(&self, place: &Place) -> bool {
        self.rows.contains_key(place)
    }

    fn total_of(&mut self, stage: Stage) -> &mut Total {
        if stage == Stage::Failed { &mut self.failed } else { &mut self.waiting }
    }

    fn bytes(&self) -> usize {
        self.waiting.bytes + self.failed.bytes
    }
}

impl Ledger {
    #[inline]
    pub(crate) fn undelivered_of(&self, id: &Name) -> Option<&Undelivered> {
        if self.undelivered.is_empty() { None } else { self.undelivered.get(id) }
    }

    /// Without other creators' failed sends, which have a bound of their own.
    pub(crate) fn undelivered_bytes_of(&self, creator: &Name) -> usize {
        let failed = self.failed_sizes.get(creator).into_iter().flatten();
        let of_strangers: usize = failed.filter(|(sender, _)| *sender != creator).map(|(_, bytes)| bytes).sum();
        self.undelivered_sizes.get(creator).copied().unwrap_or(0) - of_strangers
    }

    /// What `sender`'s failures take on the lists of `creator`'s objects.
    #[inline]
    pub(crate) fn failed_bytes_of(&self, creator: &Name, sender: &Name) -> usize {
        let all = if self.failed_sizes.is_empty() { None } else { self.failed_sizes.get(creator) };
        all.and_then(|all| all.get(sender)).copied().unwrap_or(0)
    }

    fn count_failed(
        &mut self,
        kind: u32,
        delivery: &Delivery,
        change: fn(usize, usize) -> Option<usize>,
    ) -> Option<()> {
        if delivery.stage == Stage::Failed {
            let all = self.failed_sizes.entry(self.kinds.get(kind as usize)?.creator.clone()).or_default();
            match change(all.get(&delivery.creator).copied().unwrap_or(0), delivery.bytes())? {
                0 => all.remove(&delivery.creator),
                bytes => all.insert(delivery.creator.clone(), bytes),
            };
        }
        Some(())
    }

    pub(super) fn add_undelivered(&mut self, id: &Name, delivery: Delivery) -> Option<()> {
        let (kind, bytes) = (self.objects.get(id)?.kind, delivery.bytes());
        *self.count_of(delivery.stage) += 1;
        self.count_failed(kind, &delivery, usize::checked_add)?;
        let kept = self.undelivered.get_or_insert_with(id, Undelivered::default);
        let total = kept.total_of(delivery.stage);
        *total = Total { count: total.count + 1, bytes: total.bytes + bytes };
        kept.rows.insert(Place::of(&delivery), delivery).is_none().then_some(())?;
        self.resize_undelivered(kind, 0, bytes)
    }

    pub(super) fn remove_undelivered(&mut self, id: &Name, place: &Place) -> Option<()> {
        let kept = self.undelivered.get_mut(id)?;
        let delivery = kept.rows.remove(place)?;
        let total = kept.total_of(delivery.stage);
        *total = Total { count: total.count.checked_sub(1)?, bytes: total.bytes.checked_sub(delivery.bytes())? };
        if kept.rows.is_empty() {
            self.undelivered.remove(id);
        }
        *self.count_of(delivery.stage) -= 1;
        let kind = self.objects.get(id)?.kind;
        self.count_failed(kind, &delivery, usize::checked_sub)?;
        self.resize_undelivered(kind, delivery.bytes(), 0)
    }

    pub(super) fn remove_all_undelivered(&mut self, id: &Name, kind: u32) -> Option<()> {
        let removed = (!self.undelivered.is_empty()).then(|| self.undelivered.remove(id)).flatten();
        let Some(kept) = removed else { return Some(()) };
        self.totals.waiting_deliveries -= kept.waiting.count;
        self.totals.failed_deliveries -= kept.failed.count;
        kept.failed().try_for_each(|delivery| self.count_failed(kind, delivery, usize::checked_sub))?;
        self.resize_undelivered(kind, kept.bytes(), 0)
    }

    fn count_of(&mut self, stage: Stage) -> &mut usize {
        if stage == Stage::Failed { &mut self.totals.failed_deliveries } else { &mut self.totals.waiting_deliveries }
    }

    fn resize_undelivered(&mut self, kind: u32, old: usize, new: usize) -> Option<()> {
        let size = self.undelivered_sizes.entry(self.kinds.get(kind as usize)?.creator.clone()).or_default();
        *size = (*size + new).checked_sub(old)?;
        self.totals.bytes = (self.totals.bytes + new).checked_sub(old)?;
        Some(())
    }

    pub(super) fn count_undelivered_sizes(&mut self) -> Option<()> {
        self.undelivered_sizes.clear();
        self.failed_sizes.clear();
        let all = self.undelivered.clone();
        self.totals.waiting_deliveries = all.iter().map(|(_, kept)| kept.waiting.count).sum();
        self.totals.failed_deliveries = all.iter().map(|(_, kept)| kept.failed.count).sum();
        all.iter().try_for_each(|(id, kept)| {
            let kind = self.objects.get(id)?.kind;
            kept.failed().try_for_each(|delivery| self.count_failed(kind, delivery, usize::checked_add))?;
            self.resize_undelivered(kind, 0, kept.bytes())
        })
    }
}
