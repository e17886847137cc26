use crate::packed::{Fields, count_in};
use crate::{Code, Error, Packed, Value, check_name, limits};
use serde::{Deserialize, Serialize};

/// Item names with whole counts: an inventory, or one side of a trade. The default is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Items(pub Packed);

/// Counts many items in one pass. They must be asked for in order, as `Items::iter` gives them, and each only once.
pub struct Counter<'a>(Fields<'a>);

impl Counter<'_> {
    #[inline]
    pub fn count(&mut self, item: &[u8]) -> u64 {
        count_in(self.0.seek(item).1)
    }
}

impl Items {
    pub const NONE: Items = Items(Packed::EMPTY_MAP);

    pub fn of<'a>(counts: impl IntoIterator<Item = (&'a str, u64)>) -> Items {
        Items(Packed::map(counts.into_iter().map(|(item, count)| (item, Packed::number(count as f64)))))
    }

    #[inline]
    pub fn count(&self, item: &[u8]) -> u64 {
        self.counter().count(item)
    }

    #[inline]
    pub fn counter(&self) -> Counter<'_> {
        Counter(self.0.fields())
    }

    /// The items whose count is above zero.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.0.fields().map(|(item, count)| (item, count_in(count))).filter(|(_, count)| *count > 0)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn covers(&self, other: &Items) -> bool {
        let mut own = self.counter();
        self == other || other.iter().all(|(item, count)| own.count(item) >= count)
    }

    pub fn plus(&self, other: &Items) -> Items {
        self.combine(other, u64::saturating_add)
    }

    /// Counts stop at zero, and an item with none left is removed.
    pub fn minus(&self, other: &Items) -> Items {
        self.combine(other, u64::saturating_sub)
    }

    /// The same kinds, each with so many more. They are asked for in order.
    pub fn raised_by(&self, mut more: impl FnMut(&[u8]) -> u64) -> Items {
        Items(Packed::EMPTY_MAP.merge(&self.0, |item, _, count, writer| match count_in(count) {
            0 => {}
            count => writer.number(count.saturating_add(more(item)) as f64),
        }))
    }

    pub fn add(&mut self, other: &Items) {
        self.update(other, u64::saturating_add);
    }

    /// Panics if there are too few: that would make items out of nothing.
    pub fn remove(&mut self, other: &Items) {
        self.try_remove(other).expect("only reserved items are taken");
    }

    /// `None` if there were too few, and what is left is then of no use.
    #[must_use]
    pub fn try_remove(&mut self, other: &Items) -> Option<()> {
        let mut had_enough = true;
        self.update(other, |have, count| {
            had_enough &= have >= count;
            have.saturating_sub(count)
        });
        had_enough.then_some(())
    }

    /// A trade's side is usually one item, whose count can be changed without building the inventory again.
    #[inline]
    fn update(&mut self, other: &Items, mut operation: impl FnMut(u64, u64) -> u64) {
        let mut fields = other.0.fields();
        if let (Some((item, count)), None) = (fields.next(), fields.next())
            && self.0.recount(item, |old| operation(old, count_in(count)))
        {
            return;
        }
        *self = self.combine(other, operation);
    }

    fn combine(&self, other: &Items, mut operation: impl FnMut(u64, u64) -> u64) -> Items {
        if !other.0.has_fields() {
            return self.clone();
        }
        Items(self.0.merge(&other.0, |_, old, new, writer| match operation(count_in(old), count_in(new)) {
            0 => {}
            count => writer.number(count as f64),
        }))
    }

    /// Checks one side of an untrusted offer, or of a script's trade. `what` names it in the message.
    pub fn check(&self, what: &str) -> Result<(), Error> {
        self.check_kinds(what, limits::ITEM_KINDS_PER_TRADE)
    }

    /// Like `check`, for as many kinds as an object can hold.
    pub fn check_inventory(&self, what: &str) -> Result<(), Error> {
        self.check_kinds(what, limits::ITEM_KINDS)
    }

    /// Like `check`, for what a ledger has held.
    pub fn check_saved(&self, what: &str) -> Result<(), Error> {
        self.0.check_saved(what).and_then(|()| self.check_kinds(what, usize::MAX))
    }

    fn check_kinds(&self, what: &str, most: usize) -> Result<(), Error> {
        // The limits on kinds, names and counts bound the size.
        self.0.check_map_within(what, usize::MAX)?;
        for (index, (item, count)) in self.0.fields().enumerate() {
            if index >= most {
                return Err(Code::Limit.because(format!("{what} has more than {most} kinds of item")));
            }
            let item = str::from_utf8(item).unwrap_or_default();
            check_name("item", item)?;
            let range = 0.0..limits::COUNT_END as f64;
            if !matches!(Value::read(count), Value::Number(count) if count.fract() == 0.0 && range.contains(&count)) {
                return Err(Code::Invalid.because(format!("{what}.{item} must be a whole number from 0 to 2^53 - 1")));
            }
        }
        Ok(())
    }
}

impl Default for Items {
    fn default() -> Items {
        Items::NONE
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn counting_and_combining_agree_with_a_plain_map() {
        let mut random = fastrand::Rng::with_seed(1);
        let names = ["a", "aa", "ab", "abc", "b", "ba", "c", "zz"];
        for _ in 0..2_000 {
            let mut draw =
                || BTreeMap::from_iter((0..random.usize(..8)).map(|_| (names[random.usize(..8)], random.u64(1..200))));
            let (a, b) = (draw(), draw());
            let count = |map: &BTreeMap<_, u64>, name| map.get(name).copied().unwrap_or(0);
            let (x, y) = (Items::of(a.clone()), Items::of(b.clone()));
            assert!(names.iter().all(|name| x.count(name.as_bytes()) == count(&a, name)));
            assert_eq!(x.covers(&y), names.iter().all(|name| count(&a, name) >= count(&b, name)));
            let rest = names.iter().map(|name| (*name, count(&a, name).saturating_sub(count(&b, name))));
            assert_eq!(x.minus(&y), Items::of(rest.filter(|(_, count)| *count > 0)));
        }
    }

    #[test]
    fn changing_counts_in_place_gives_the_same_bytes_as_rebuilding() {
        let counts = [0, 1, 63, 64, 65, 8_191, 8_192, 1 << 40];
        for (have, change) in counts.into_iter().flat_map(|have| counts.map(|change| (have, change))) {
            for other in ["b", "an-item-with-a-name-too-long-to-be-inline"] {
                let fresh = || Items::NONE.plus(&Items::of([("coins", have), (other, 7)]));
                let (change, shared) = (Items::of([("coins", change)]), fresh());
                for mut items in [fresh(), shared.clone()] {
                    items.add(&change);
                    assert_eq!(items, fresh().plus(&change));
                    items.remove(&change);
                    assert_eq!(items, fresh());
                    assert_eq!(items.try_remove(&change).is_some(), fresh().covers(&change));
                }
                assert_eq!(shared, fresh());
            }
        }
    }
}
