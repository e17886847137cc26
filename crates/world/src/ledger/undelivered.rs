//! Each object's deliveries that wait for another try, or have failed for good.
//!
//! A refused send is owed to another object, so it outlives its sender. It stays under that id, and belongs to the creator
//! who sent it, whoever has the id since.

use super::Ledger;
use lanternfall_model::Name;
use lanternfall_model::deliveries::{Delivery, Kind, Stage};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Records are counted under this name, which is no creator's, so that they never keep a send or a timer out.
const RECORDS: Name = Name::new_static("");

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
}

impl Ledger {
    #[inline]
    pub(crate) fn undelivered_of(&self, id: &Name) -> Option<&Undelivered> {
        if self.undelivered.is_empty() { None } else { self.undelivered.get(id) }
    }

    /// Without records and other creators' failed sends, which have bounds of their own.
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

    pub(crate) fn record_bytes_of(&self, creator: &Name) -> usize {
        self.failed_bytes_of(creator, &RECORDS)
    }

    pub(crate) fn has_refused_sends(&self, creator: &Name, id: &Name) -> bool {
        self.refused_senders.contains_key(&(creator.clone(), id.clone()))
    }

    /// Each id that has refused sends, after their creator. Only this creator's, if one is given.
    pub(crate) fn refused_senders(&self, creator: Option<&Name>) -> impl Iterator<Item = &(Name, Name)> {
        let first = (creator.cloned().unwrap_or_default(), Name::default());
        let later = self.refused_senders.range(first..).map(|(key, _)| key);
        later.take_while(move |(found, _)| creator.is_none_or(|creator| found == creator))
    }

    /// Adds a delivery to the sums, or takes it out of them.
    fn count_delivery(&mut self, id: &Name, delivery: &Delivery, change: Change) -> Option<()> {
        let bytes = delivery.bytes();
        let payer = if delivery.kind == Kind::RefusedSend {
            change_count(&mut self.refused_senders, (delivery.creator.clone(), id.clone()), 1, change)?;
            delivery.creator.clone()
        } else {
            self.kinds.get(self.objects.get(id)?.kind as usize)?.creator.clone()
        };
        let count = if delivery.stage == Stage::Failed {
            let account = if delivery.is_record() { RECORDS } else { delivery.creator.clone() };
            change_count(self.failed_sizes.entry(payer.clone()).or_default(), account, bytes, change)?;
            &mut self.totals.failed_deliveries
        } else {
            &mut self.totals.waiting_deliveries
        };
        *count = change(*count, 1)?;
        let size = self.undelivered_sizes.entry(payer).or_default();
        (*size, self.totals.bytes) = (change(*size, bytes)?, change(self.totals.bytes, bytes)?);
        Some(())
    }

    pub(super) fn add_undelivered(&mut self, id: &Name, delivery: Delivery) -> Option<()> {
        self.count_delivery(id, &delivery, usize::checked_add)?;
        let kept = self.undelivered.get_or_insert_with(id, Undelivered::default);
        let total = kept.total_of(delivery.stage);
        *total = Total { count: total.count + 1, bytes: total.bytes + delivery.bytes() };
        kept.rows.insert(Place::of(&delivery), delivery).is_none().then_some(())
    }

    pub(super) fn remove_undelivered(&mut self, id: &Name, place: &Place) -> Option<()> {
        let kept = self.undelivered.get_mut(id)?;
        let delivery = kept.rows.remove(place)?;
        let total = kept.total_of(delivery.stage);
        *total = Total { count: total.count.checked_sub(1)?, bytes: total.bytes.checked_sub(delivery.bytes())? };
        if kept.rows.is_empty() {
            self.undelivered.remove(id);
        }
        self.count_delivery(id, &delivery, usize::checked_sub)
    }

    /// The object must still be there.
    pub(super) fn remove_undelivered_if(&mut self, id: &Name, goes: fn(&Delivery) -> bool) -> Option<()> {
        let Some(kept) = self.undelivered_of(id) else { return Some(()) };
        let places = Vec::from_iter(kept.all().filter(|delivery| goes(delivery)).map(Place::of));
        places.iter().try_for_each(|place| self.remove_undelivered(id, place))
    }

    pub(super) fn count_undelivered_sizes(&mut self, part: usize) -> Option<()> {
        let all = std::mem::take(&mut self.undelivered);
        let counted = all
            .iter_part(part)
            .try_for_each(|(id, kept)| kept.all().try_for_each(|it| self.count_delivery(id, it, usize::checked_add)));
        self.undelivered = all;
        counted
    }
}

type Change = fn(usize, usize) -> Option<usize>;

/// A count of zero has no row.
fn change_count<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K, by: usize, change: Change) -> Option<()> {
    match change(counts.get(&key).copied().unwrap_or(0), by)? {
        0 => counts.remove(&key),
        count => counts.insert(key, count),
    };
    Some(())
}
