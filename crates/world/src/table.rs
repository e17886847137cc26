//! A hash map in parts that are copied on write.
//!
//! A clone costs a few reference counts, so a snapshot or a takeover never copies a whole shard on the core. Growing
//! and sweeping also happen one part at a time.
//!
//! The first few hundred writes after a clone touch every part, so copying a part at its first write would copy the
//! whole table in one step after all. Such writes go to an *overlay* instead, and each pays a little towards a copy.
//! A snapshot usually lets go of its clone before most parts are paid for.

use hashbrown::{HashTable, hash_table::Entry};
use lanternfall_model::{Seeded, prefetch};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};
use std::hash::{BuildHasher, Hash};
use std::{fmt, sync::Arc};

pub const PARTS: usize = 64;
/// A table with fewer entries lies in few parts, which are probably in the cache already.
const SMALL: usize = 8;
const WARMED: usize = 32;

/// How many entries' copying a write to a shared part pays for.
const COPIES_PER_WRITE: usize = 16;

#[derive(Clone)]
pub struct Table<K, V> {
    parts: Box<[Part<K, V>; PARTS]>,
    hasher: Seeded,
    len: usize,
    /// How many entries may be copied now.
    credit: usize,
}

/// `None` hides an entry of the base that has been removed.
type Overlay<K, V> = HashTable<(K, Option<V>)>;

#[derive(Clone)]
struct Part<K, V> {
    base: Arc<HashTable<(K, V)>>,
    overlay: Option<Box<Overlay<K, V>>>,
}

enum Writable<'a, K, V> {
    Base(&'a mut HashTable<(K, V)>),
    /// The key's place in the overlay, with its present value.
    Overlay(&'a mut Option<V>),
}

pub trait Key: Hash + Eq + Clone {
    #[inline]
    fn hashed(&self, hasher: &Seeded) -> u64 {
        hasher.hash_one(self)
    }
}

impl Key for u64 {}
impl Key for u128 {}
impl Key for crate::TradeId {}

impl Key for lanternfall_model::Name {
    #[inline]
    fn hashed(&self, hasher: &Seeded) -> u64 {
        self.quick_hash(hasher)
    }
}

/// Uses the middle bits, which the parts' own tables do not.
#[inline]
fn part_of(hash: u64) -> usize {
    (hash >> 40) as usize % PARTS
}

impl<K: Key, V: Clone> Part<K, V> {
    #[inline]
    fn get(&self, hash: u64, key: &K) -> Option<&V> {
        match self.overlay.as_ref().and_then(|overlay| overlay.find(hash, |(found, _)| found == key)) {
            Some((_, value)) => value.as_ref(),
            None => self.base.find(hash, |(found, _)| found == key).map(|(_, value)| value),
        }
    }

    #[inline]
    fn writable(&mut self, hash: u64, key: &K, hasher: &Seeded, credit: &mut usize) -> Writable<'_, K, V> {
        // New parts share one empty table, and copying that must earn no credit.
        if Arc::strong_count(&self.base) > 1 && !self.base.is_empty() {
            *credit += COPIES_PER_WRITE;
            match credit.checked_sub(self.base.len()) {
                Some(left) => *credit = left,
                None => return Writable::Overlay(self.place_in_overlay(hash, key, hasher)),
            }
        }
        Writable::Base(self.own(hasher))
    }

    #[cold]
    fn place_in_overlay(&mut self, hash: u64, key: &K, hasher: &Seeded) -> &mut Option<V> {
        let is_key = |found: &K| found == key;
        let place = self.overlay.get_or_insert_default().entry(hash, |it| is_key(&it.0), |it| it.0.hashed(hasher));
        let from_base = || (key.clone(), self.base.find(hash, |it| is_key(&it.0)).map(|(_, value)| value.clone()));
        &mut place.or_insert_with(from_base).into_mut().1
    }

    /// All the entries in one table, which is copied if it is shared.
    #[inline]
    fn own(&mut self, hasher: &Seeded) -> &mut HashTable<(K, V)> {
        let base = Arc::make_mut(&mut self.base);
        if let Some(overlay) = self.overlay.take() {
            merge(base, *overlay, hasher);
        }
        base
    }

    fn iter(&self, hasher: &Seeded) -> impl Iterator<Item = (&K, &V)> {
        let overlay = self.overlay.as_deref();
        let is_hidden =
            move |key: &K| overlay.is_some_and(|it| it.find(key.hashed(hasher), |it| it.0 == *key).is_some());
        let older = self.base.iter().filter(move |(key, _)| !is_hidden(key)).map(|(key, value)| (key, value));
        older.chain(overlay.into_iter().flatten().filter_map(|(key, value)| Some((key, value.as_ref()?))))
    }
}

#[cold]
fn merge<K: Key, V>(base: &mut HashTable<(K, V)>, overlay: Overlay<K, V>, hasher: &Seeded) {
    for (key, value) in overlay {
        match (base.entry(key.hashed(hasher), |(found, _)| *found == key, |(found, _)| found.hashed(hasher)), value) {
            (entry, Some(value)) => drop(entry.insert((key, value))),
            (Entry::Occupied(entry), None) => drop(entry.remove()),
            (Entry::Vacant(_), None) => {}
        }
    }
}

impl<K: Key, V: Clone> Table<K, V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let hash = key.hashed(&self.hasher);
        self.parts[part_of(hash)].get(hash, key)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let hash = key.hashed(&self.hasher);
        match self.parts[part_of(hash)].writable(hash, key, &self.hasher, &mut self.credit) {
            Writable::Base(base) => base.find_mut(hash, |(found, _)| found == key).map(|(_, value)| value),
            Writable::Overlay(value) => value.as_mut(),
        }
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: &K, make: impl FnOnce() -> V) -> &mut V {
        let hash = key.hashed(&self.hasher);
        let make = || {
            self.len += 1;
            make()
        };
        match self.parts[part_of(hash)].writable(hash, key, &self.hasher, &mut self.credit) {
            Writable::Base(base) => {
                let entry = base.entry(hash, |(found, _)| found == key, |(found, _)| found.hashed(&self.hasher));
                &mut entry.or_insert_with(|| (key.clone(), make())).into_mut().1
            }
            Writable::Overlay(value) => value.get_or_insert_with(make),
        }
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) {
        let hash = key.hashed(&self.hasher);
        match self.parts[part_of(hash)].writable(hash, &key, &self.hasher, &mut self.credit) {
            Writable::Base(base) => {
                let before = base.len();
                base.entry(hash, |(found, _)| *found == key, |(found, _)| found.hashed(&self.hasher))
                    .insert((key, value));
                self.len += base.len() - before;
            }
            Writable::Overlay(old) => self.len += usize::from(old.replace(value).is_none()),
        }
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let hash = key.hashed(&self.hasher);
        let value = match self.parts[part_of(hash)].writable(hash, key, &self.hasher, &mut self.credit) {
            Writable::Base(base) => base.find_entry(hash, |(found, _)| found == key).ok()?.remove().0.1,
            Writable::Overlay(value) => value.take()?,
        };
        self.len -= 1;
        Some(value)
    }

    /// Loads these keys' entries into the processor's cache, and has `deeper` start on what they point to.
    ///
    /// A large table's cost is its cache misses. Lookups that are spread through other work take them one at a time,
    /// but in these short loops they overlap.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a K>, deeper: impl Fn(&V))
    where
        K: 'a,
    {
        let mut keys = keys.peekable();
        while self.len >= SMALL && keys.peek().is_some() {
            let (mut hashes, mut entries) = ([0; WARMED], [None; WARMED]);
            let count = hashes.iter_mut().zip(&mut keys).map(|(slot, key)| *slot = key.hashed(&self.hasher)).count();
            // Comparing keys would wait for each entry, and the first that may match nearly always does.
            for (entry, &hash) in entries.iter_mut().zip(&hashes[..count]) {
                *entry = self.parts[part_of(hash)].base.find(hash, |_| true).inspect(|entry| prefetch(*entry));
            }
            entries[..count].iter().flatten().for_each(|(_, value)| deeper(value));
        }
    }

    /// The order differs between copies of a shard, so no effect may depend on it.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.parts.iter().flat_map(|part| part.iter(&self.hasher))
    }

    pub fn iter_part(&self, part: usize) -> impl Iterator<Item = (&K, &V)> {
        self.parts[part % PARTS].iter(&self.hasher)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        (0..PARTS).for_each(|part| self.retain_part(part, &mut keep));
    }

    pub fn retain_part(&mut self, part: usize, mut keep: impl FnMut(&K, &mut V) -> bool) {
        let part = self.parts[part % PARTS].own(&self.hasher);
        let before = part.len();
        part.retain(|(key, value)| keep(key, value));
        self.len -= before - part.len();
        if part.len() < part.capacity() / 4 {
            part.shrink_to_fit(|(key, _)| key.hashed(&self.hasher));
        }
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        let empty = Arc::new(HashTable::new());
        let part = |_| Part { base: empty.clone(), overlay: None };
        Table { parts: Box::new(std::array::from_fn(part)), hasher: Seeded::default(), len: 0, credit: 0 }
    }
}

impl<K: Key + Serialize, V: Clone + Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|entry| entries.serialize_element(&entry))?;
        entries.end()
    }
}

impl<'de, K: Key + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Filling(Table::default()))
    }
}

struct Filling<K, V>(Table<K, V>);

impl<'de, K: Key + Deserialize<'de>, V: Clone + Deserialize<'de>> de::Visitor<'de> for Filling<K, V> {
    type Value = Table<K, V>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a table's entries")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(mut self, mut entries: A) -> Result<Table<K, V>, A::Error> {
        // Growing by doubling would hash and move every entry again, while a shard waits for its owner.
        if let share @ 1.. = entries.size_hint().unwrap_or(0) / PARTS {
            self.0.parts.iter_mut().for_each(|part| part.base = Arc::new(HashTable::with_capacity(share)));
        }
        while let Some((key, value)) = entries.next_element()? {
            self.0.insert(key, value);
        }
        Ok(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;
    use std::rc::Rc;

    #[test]
    fn clones_that_come_and_go_each_behave_like_a_map() {
        const KEYS: u64 = 20_000;
        let mut rng = fastrand::Rng::with_seed(1);
        let mut copies = vec![(Table::default(), BTreeMap::new())];
        for round in 0..200_000_u64 {
            let (at, key) = (rng.usize(..copies.len()), rng.u64(..KEYS));
            let (table, model) = &mut copies[at];
            match rng.u32(..5) {
                0 => assert_eq!(table.remove(&key), model.remove(&key)),
                1 => assert_eq!(table.get_mut(&key).map(|it| *it += 1), model.get_mut(&key).map(|it| *it += 1)),
                2 => assert_eq!(table.get_or_insert_with(&key, || round), model.entry(key).or_insert(round)),
                3 => assert_eq!(table.get(&key), model.get(&key)),
                _ => {
                    table.insert(key, round);
                    model.insert(key, round);
                }
            }
            if round % 1_000 == 0 {
                if rng.u32(..8) == 0 {
                    table.retain(|key, _| key % 50 != 0);
                    model.retain(|key, _| key % 50 != 0);
                }
                let mut entries: Vec<_> = table.iter().collect();
                entries.sort();
                assert_eq!((table.len(), entries), (model.len(), model.iter().collect()));
                match copies.len() {
                    count if count == 1 || (count < 4 && rng.bool()) => copies.push(copies[at].clone()),
                    _ => drop(copies.swap_remove(at)),
                }
            }
        }
    }

    #[test]
    fn keys_chosen_to_crowd_one_table_spread_over_another() {
        let (mut known, mut other) = (Table::default(), Table::default());
        (0..64_000_u64).for_each(|key| known.insert(key, ()));
        known.iter_part(0).for_each(|(key, ())| other.insert(*key, ()));
        assert!((0..PARTS).all(|part| other.iter_part(part).count() < other.len() / 4));
    }

    #[test]
    fn writes_after_a_clone_copy_the_table_a_little_at_a_time() {
        let (mut table, value) = (Table::default(), Rc::new(()));
        (0..100_000_u64).for_each(|key| table.insert(key, value.clone()));
        let _snapshot = table.clone();
        let copied = || Rc::strong_count(&value) - 100_001;
        (0..500).for_each(|key| assert!(table.get_mut(&key).is_some()));
        assert!(copied() <= 500 * (COPIES_PER_WRITE + 1), "{} were copied", copied());
        (0..100_000).for_each(|key| assert!(table.get_mut(&key).is_some()));
        assert!(table.parts.iter().all(|part| part.overlay.is_none()));
    }
}
