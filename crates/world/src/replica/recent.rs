//! A cache of large values that have lately been used, which needs no sweep.
//!
//! It has two generations. An entry that is used moves to the young one, and the old one is dropped as a whole.

use lanternfall_model::{Map, Micros};
use std::hash::Hash;

/// Each value comes with the memory that it takes.
pub struct Recent<K, V> {
    young: Map<K, (V, usize)>,
    young_bytes: usize,
    young_since: Micros,
    old: Map<K, (V, usize)>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent { young: Map::default(), young_bytes: 0, young_since: 0, old: Map::default() }
    }
}

impl<K: Hash + Eq, V> Recent<K, V> {
    pub fn take(&mut self, key: &K) -> Option<V> {
        if self.young.is_empty() && self.old.is_empty() {
            return None;
        }
        let young = self.young.remove(key).inspect(|(_, bytes)| self.young_bytes -= bytes);
        young.or_else(|| self.old.remove(key)).map(|(value, _)| value)
    }

    /// For a key that has been taken.
    pub fn keep(&mut self, key: K, value: V, bytes: usize) {
        self.young_bytes += bytes;
        self.young.insert(key, (value, bytes));
    }

    /// An unused entry lasts for `life` at least, unless a generation passes `most_bytes` first.
    #[inline]
    pub fn age(&mut self, life: Micros, most_bytes: usize, now: Micros) {
        if now >= self.young_since + life || self.young_bytes > most_bytes {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
            self.young_since = now;
        }
    }
}
