//! A hash map in parts that are copied on write.
//!
//! A clone costs a few reference counts, so a snapshot or a takeover never copies a whole shard on the core. Growing
//! and sweeping also happen one part at a time.

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};
use std::hash::{BuildHasher, Hash};
use std::{fmt, sync::Arc};

pub const PARTS: usize = 64;
/// A table with fewer entries is probably in the cache already.
const SMALL: usize = 128;

type Part<K, V> = Arc<HashTable<(K, V)>>;

#[derive(Clone)]
pub struct Table<K, V> {
    parts: Box<[Part<K, V>; PARTS]>,
    len: usize,
}

pub trait Key: Hash + Eq + Clone {
    #[inline]
    fn hashed(&self) -> u64 {
        FixedState::default().hash_one(self)
    }
}

impl Key for u64 {}
impl Key for u128 {}
impl Key for crate::TradeId {}

impl Key for lanternfall_model::Name {
    #[inline]
    fn hashed(&self) -> u64 {
        self.quick_hash(&FixedState::default())
    }
}

/// Uses the middle bits, which the parts' own tables do not.
#[inline]
fn part_of(hash: u64) -> usize {
    (hash >> 40) as usize % PARTS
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
        let hash = key.hashed();
        self.parts[part_of(hash)].find(hash, |(found, _)| found == key).map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let hash = key.hashed();
        let part = Arc::make_mut(&mut self.parts[part_of(hash)]);
        part.find_mut(hash, |(found, _)| found == key).map(|(_, value)| value)
    }

    #[inline]
    pub fn get_or_insert_with(&mut self, key: &K, make: impl FnOnce() -> V) -> &mut V {
        let key_hash = key.hashed();
        let part = Arc::make_mut(&mut self.parts[part_of(key_hash)]);
        let entry = part.entry(key_hash, |(found, _)| found == key, |(found, _)| found.hashed());
        let entry = entry.or_insert_with(|| {
            self.len += 1;
            (key.clone(), make())
        });
        &mut entry.into_mut().1
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) {
        let key_hash = key.hashed();
        let part = Arc::make_mut(&mut self.parts[part_of(key_hash)]);
        let before = part.len();
        part.entry(key_hash, |(found, _)| *found == key, |(found, _)| found.hashed()).insert((key, value));
        self.len += part.len() - before;
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let hash = key.hashed();
        let part = Arc::make_mut(&mut self.parts[part_of(hash)]);
        let ((_, value), _) = part.find_entry(hash, |(found, _)| found == key).ok()?.remove();
        self.len -= 1;
        Some(value)
    }

    /// Loads these keys' entries into the processor's cache, as far as `touch` reads them.
    ///
    /// A large table's cost is its cache misses. Lookups that are spread through other work take them one at a time,
    /// but in this short loop they overlap.
    pub fn warm<'a>(&self, mut keys: impl Iterator<Item = &'a K>, touch: impl Fn(&V) -> u64)
    where
        K: 'a + AsRef<str>,
    {
        if self.len < SMALL {
            return;
        }
        let (mut hashes, mut sum) = ([0; 32], 0);
        loop {
            let count = hashes.iter_mut().zip(&mut keys).map(|(slot, key)| *slot = key.hashed()).count();
            for &hash in &hashes[..count] {
                if let Some((key, value)) = self.parts[part_of(hash)].find(hash, |_| true) {
                    sum ^= key.as_ref().len() as u64 ^ touch(value);
                }
            }
            if count < hashes.len() {
                std::hint::black_box(sum);
                return;
            }
        }
    }

    /// The order differs between copies of a shard, so no effect may depend on it.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.parts.iter().flat_map(|part| part.iter())
    }

    pub fn iter_part(&self, part: usize) -> impl Iterator<Item = &(K, V)> {
        self.parts[part % PARTS].iter()
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        (0..PARTS).for_each(|part| self.retain_part(part, &mut keep));
    }

    pub fn retain_part(&mut self, part: usize, mut keep: impl FnMut(&K, &mut V) -> bool) {
        let part = Arc::make_mut(&mut self.parts[part % PARTS]);
        let before = part.len();
        part.retain(|(key, value)| keep(key, value));
        self.len -= before - part.len();
        if part.len() < part.capacity() / 4 {
            part.shrink_to_fit(|(key, _)| key.hashed());
        }
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        let empty = Arc::new(HashTable::new());
        Table { parts: Box::new(std::array::from_fn(|_| empty.clone())), len: 0 }
    }
}

impl<K: Key + Serialize, V: Clone + Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|entry| entries.serialize_element(entry))?;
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
        while let Some((key, value)) = entries.next_element()? {
            self.0.insert(key, value);
        }
        Ok(self.0)
    }
}
