//! A sorted table in one of an object's stores, with some dozens of rows under each key.
//!
//! A store's key costs about 200 bytes, and a new owner must put each into a tree. A *page* spreads both over its rows. Its key is
//! the highest that it may hold, so the first key at or past a row's is that row's page.

use lanternfall_model::stores::Store;
use lanternfall_model::{Name, Packed, Value, format_name, wire};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::marker::PhantomData;

const ROWS_PER_PAGE: usize = 48;
const LAST: RowKey = (u64::MAX, u64::MAX);

pub type RowKey = (u64, u64);
/// `None` removes the row.
pub type Changes<V> = BTreeMap<RowKey, Option<V>>;

#[derive(Clone)]
pub struct Paged<V> {
    pub store: Store,
    rows: PhantomData<V>,
}

fn page_key((high, low): RowKey) -> Name {
    format_name!("{high:016x}{low:016x}.")
}

impl<V: Serialize + DeserializeOwned> Paged<V> {
    pub fn new(store: Store) -> Paged<V> {
        Paged { store, rows: PhantomData }
    }

    /// The first page that may hold this row or a later one, with its key.
    fn page_at(&self, key: RowKey) -> Option<(Name, Vec<(RowKey, V)>)> {
        // Without its last character, a page's key sorts just before itself.
        let (page, rows) = self.store.entries_after(&page_key(key)[..32].into()).next()?;
        Some((page, decode(&rows)))
    }

    pub fn get(&self, key: RowKey) -> Option<V> {
        self.page_at(key)?.1.into_iter().find(|(found, _)| *found == key).map(|(_, value)| value)
    }

    /// The rows from this key on.
    pub fn from(&self, first: RowKey) -> impl Iterator<Item = (RowKey, V)> {
        let after = |(page, _): &(Name, _)| self.store.entries_after(page).next().map(|(it, rows)| (it, decode(&rows)));
        let pages = std::iter::successors(self.page_at(first), after);
        pages.flat_map(|(_, rows)| rows).skip_while(move |(key, _)| *key < first)
    }

    /// The second halves of the keys that have this first half.
    pub fn under(&self, high: u64) -> impl Iterator<Item = u64> {
        self.from((high, 0)).map_while(move |((found, low), _)| (found == high).then_some(low))
    }

    /// Makes the changes, and returns the store's keys that they have set.
    pub fn apply(&mut self, mut changes: Changes<V>) -> Vec<(Name, Packed)> {
        let mut written = Vec::new();
        while let Some((&first, _)) = changes.first_key_value() {
            let (page, rows) = self.page_at(first).unwrap_or((page_key(LAST), Vec::new()));
            let mut rows = BTreeMap::from_iter(rows);
            while let Some(change) = changes.first_entry().filter(|change| page_key(*change.key()) <= page) {
                match change.remove_entry() {
                    (key, Some(value)) => rows.insert(key, value),
                    (key, None) => rows.remove(&key),
                };
            }
            let rows = Vec::from_iter(rows);
            let mut pieces = rows.chunks(rows.len().div_ceil(rows.len().div_ceil(ROWS_PER_PAGE).max(1)).max(1));
            let last = (page, pieces.next_back().map_or(Packed::NIL, encode));
            for (key, rows) in pieces.map(|rows| (page_key(rows[rows.len() - 1].0), encode(rows))).chain([last]) {
                self.store.set(key.clone(), rows.clone());
                written.push((key, rows));
            }
        }
        written
    }
}

fn encode<V: Serialize>(rows: &[(RowKey, V)]) -> Packed {
    Packed::build(|writer| writer.text(&wire::encode(&rows)))
}

fn decode<V: DeserializeOwned>(page: &Packed) -> Vec<(RowKey, V)> {
    let Value::Text(bytes) = page.value() else { unreachable!("a page is a string of bytes") };
    wire::decode(bytes).expect("the director encoded this page")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_plain_map_and_so_does_a_copy_that_gets_its_writes() {
        let random = &mut fastrand::Rng::with_seed(74);
        let (mut paged, mut copy, mut model) = (Paged::<u8>::new(Store::default()), Store::default(), BTreeMap::new());
        let key = |random: &mut fastrand::Rng| ([0, 1, 9, u64::MAX][random.usize(..4)], u64::MAX - random.u64(..200));
        for round in 0..300 {
            let removes = if round % 100 < 70 { 1 } else { 10 };
            let change = |_| (key(random), (random.u8(..10) >= removes).then_some(round as u8));
            let changes = Changes::from_iter((0..[1, 3, 300][round % 3]).map(change));
            for (key, value) in &changes {
                _ = if let Some(value) = value { model.insert(*key, *value) } else { model.remove(key) };
            }
            paged.apply(changes).into_iter().for_each(|(key, page)| copy.set(key, page));
            let (first, copy) = (key(random), Paged::<u8>::new(copy.clone()));
            assert!(copy.from(first).eq(model.range(first..).map(|(key, value)| (*key, *value))));
            assert!(copy.under(1).eq(model.keys().filter(|key| key.0 == 1).map(|key| key.1)));
            assert_eq!(paged.get(first), model.get(&first).copied());
        }
    }
}
