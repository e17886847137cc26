//! The two ends of a stream of one object's views, on which a large inventory goes whole only once.
//!
//! A later view has only the items that have changed. It names the earliest view that had the inventory which those
//! changes are to, and every view that was sent since had the same. So a receiver can tell whether it has the right one,
//! whatever has been lost, repeated or reordered. Views are numbered by anything that rises with each change.

use super::Items;
use crate::{Map, Name};

/// A smaller inventory goes whole every time, and neither end keeps it.
const LARGE_BYTES: usize = 256;

#[derive(Clone)]
struct Base {
    number: u64,
    items: Items,
}

#[inline]
fn base_of(number: u64, items: Option<&Items>) -> Option<Box<Base>> {
    items
        .filter(|items| items.0.bytes().len() >= LARGE_BYTES)
        .map(|items| Box::new(Base { number, items: items.clone() }))
}

/// What all of a stream's receivers were last sent.
#[derive(Clone, Default)]
pub struct SentItems(Option<Box<Base>>);

impl SentItems {
    /// A newcomer is sent a whole view, which may be ahead of what others have.
    #[inline]
    pub fn note_first(&mut self, number: u64, items: Option<&Items>, has_others: bool) {
        if !has_others {
            self.0 = base_of(number, items);
        } else if self.0.as_ref().map(|base| &base.items) != items {
            self.0 = None;
        }
    }

    /// Cuts the inventory of a view for all receivers down to its changes, if it can, and says since which view.
    #[inline]
    pub fn shorten(&mut self, number: u64, items: Option<&mut Items>) -> Option<u64> {
        let (Some(base), Some(whole)) = (&self.0, items.as_deref()) else {
            self.0 = base_of(number, items.as_deref());
            return None;
        };
        let (since, changes) = (base.number, whole.changes_since(&base.items));
        // Of two equal inventories the newer is kept, since that is the copy which the object shares.
        self.0 = base_of(if changes.0.has_fields() { number } else { since }, Some(whole));
        let items = items.filter(|whole| changes.0.bytes().len() < whole.0.bytes().len())?;
        *items = changes;
        Some(since)
    }
}

/// The same for one receiver of many objects.
#[derive(Default)]
pub struct SentInventories(Map<Name, SentItems>);

impl SentInventories {
    pub fn shorten(&mut self, id: &Name, number: u64, items: &mut Items) -> Option<u64> {
        let mut sent = (!self.0.is_empty()).then(|| self.0.remove(id)).flatten().unwrap_or_default();
        let since = sent.shorten(number, Some(items));
        if sent.0.is_some() {
            self.0.insert(id.clone(), sent);
        }
        since
    }

    pub fn forget(&mut self, id: &Name) {
        self.0.remove(id);
    }
}

/// The inventory of the newest view that a receiver has had.
#[derive(Clone, Default)]
pub struct HeardItems(Option<Box<Base>>);

impl HeardItems {
    /// Makes a view's inventory whole. False means that this receiver has missed a view, and needs a whole one.
    #[inline]
    #[must_use]
    pub fn complete(&mut self, number: u64, items: Option<&mut Items>, since: Option<u64>) -> bool {
        let Some(since) = since else {
            if self.0.as_ref().is_none_or(|base| base.number <= number) {
                self.0 = base_of(number, items.as_deref());
            }
            return true;
        };
        let base = self.0.as_ref().filter(|base| (since..=number).contains(&base.number));
        let (Some(base), Some(items)) = (base, items) else { return false };
        *items = base.items.with_changes(items);
        self.0 = base_of(number, Some(items));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One receiver gets every frame. The other joins again now and then, and gets frames late, twice or never.
    #[test]
    fn a_receiver_gets_the_true_inventory_or_is_told_that_it_cannot() {
        let (mut random, mut sent) = (fastrand::Rng::with_seed(1), SentItems::default());
        let (mut sound, mut lossy) = (HeardItems::default(), HeardItems::default());
        let (mut truth, mut frames, mut completed) = (vec![Items::NONE], Vec::new(), 0);
        for number in 1..20_000 {
            let one = Items::of([(&*format!("a-rather-long-name-{}", random.u8(..28)), 1)]);
            let last = truth.last().unwrap();
            truth.push(if random.bool() {
                last.clone()
            } else if last.covers(&one) {
                last.minus(&one)
            } else {
                last.plus(&one)
            });
            let mut items = truth[number as usize].clone();
            if random.u8(..8) == 0 {
                sent.note_first(number, Some(&items), true);
                frames.push((number, items, None));
            } else if random.bool() {
                let since = sent.shorten(number, Some(&mut items));
                frames.push((number, items.clone(), since));
                assert!(sound.complete(number, Some(&mut items), since));
                assert_eq!(items, truth[number as usize]);
            }
            let late = usize::from(random.u8(..12).saturating_sub(8));
            if let Some((number, mut items, since)) = frames.iter().nth_back(late).cloned()
                && lossy.complete(number, Some(&mut items), since)
            {
                assert_eq!(items, truth[number as usize]);
                completed += usize::from(since.is_some());
            }
        }
        assert!(completed > 5_000, "{completed}");
    }
}
