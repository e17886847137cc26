//! A store: one of an object's keyed collections, and the questions that it answers.
//!
//! It is two persistent B-trees, one by key and one by score. A clone shares their nodes, so a snapshot or a backup
//! copies nothing on the core, and a later change copies only its own path.

use crate::limits::{KEY_BYTES, LIST_PAGE, STORE_PAGE_BYTES};
use crate::scores::{Keys, Scores};
use crate::{Code, Error, Name, Packed, Value, is_private};
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::Bound::{Excluded, Included, Unbounded};

/// About the memory of a store's first nodes.
pub const EMPTY_STORE_BYTES: usize = 2_048;
/// And of a key's places in both trees.
const PLACE_BYTES: usize = 160;

/// The store of an object's standing offers. No script or client can use the name.
pub const OFFERS: Name = Name::new_static("_/offers");

pub type Entry = (Name, Packed);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreQuery {
    Get(Name),
    Count,
    /// The keys past `after`, in order of their bytes.
    Page {
        after: Name,
        limit: usize,
    },
    /// The highest numbers, and equal ones in order of key.
    Top(usize),
    /// The same from further down the list.
    Places {
        skip: usize,
        limit: usize,
    },
    /// How many numbers the top lists before this one at this key. An empty key comes before all equal numbers.
    Ahead {
        score: f64,
        key: Name,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Found {
    /// A key's value or nil, or the count.
    Value(Packed),
    Entries(Vec<Entry>),
}

#[derive(Clone, Default)]
pub struct Store {
    values: OrdMap<Name, Packed>,
    scores: Scores,
    private_keys: usize,
    entry_bytes: usize,
}

/// Rises as the number falls. Other values have none.
pub fn rank_of(value: &Packed) -> Option<u64> {
    if let Value::Number(number) = value.value() { Some(rank_of_number(number)) } else { None }
}

pub fn rank_of_number(number: f64) -> u64 {
    // Adding zero makes -0 into 0.
    let bits = (number + 0.0).to_bits();
    if number < 0.0 { bits } else { !bits ^ 1 << 63 }
}

/// What a key with this value counts for in its creator's quota.
pub fn entry_bytes(key: &str, value: &Packed) -> usize {
    if value.is_nil() { 0 } else { PLACE_BYTES + key.len() + value.bytes().len() }
}

pub fn check_key(key: &str) -> Result<(), Error> {
    match key.len() {
        1..=KEY_BYTES => Ok(()),
        0 => Err(Code::Invalid.because("a store's key cannot be empty")),
        _ => Err(Code::Limit.because(format!("a store's key may be {KEY_BYTES} bytes long"))),
    }
}

impl StoreQuery {
    /// Takes the form that version 0.3.0 reads, if it can.
    pub fn top(skip: usize, limit: usize) -> StoreQuery {
        if skip == 0 { StoreQuery::Top(limit) } else { StoreQuery::Places { skip, limit } }
    }

    /// The most entries that its answer lists.
    pub fn limit(&self) -> usize {
        match self {
            StoreQuery::Page { limit, .. } | StoreQuery::Top(limit) | StoreQuery::Places { limit, .. } => *limit,
            StoreQuery::Get(_) | StoreQuery::Count | StoreQuery::Ahead { .. } => 0,
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        match self {
            StoreQuery::Get(key) => check_key(key),
            _ if self.limit() > LIST_PAGE => {
                Err(Code::Limit.because(format!("at most {LIST_PAGE} entries can be listed at once")))
            }
            StoreQuery::Ahead { score, .. } if score.is_nan() => Err(Code::Invalid.because("a score must be a number")),
            StoreQuery::Page { after: key, .. } | StoreQuery::Ahead { key, .. } if !key.is_empty() => check_key(key),
            _ => Ok(()),
        }
    }
}

impl Found {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Found::Value(value) => value.bytes().len(),
            Found::Entries(entries) => entries.iter().map(|(key, value)| entry_bytes(key, value)).sum(),
        }
    }

    /// A list that was cut short would look like the end of its store.
    pub fn check_size(&self) -> Result<(), Error> {
        if self.bytes() > STORE_PAGE_BYTES {
            let most = STORE_PAGE_BYTES >> 20;
            return Err(Code::Limit.because(format!("these entries take more than {most} MiB; list fewer at once")));
        }
        Ok(())
    }
}

impl Store {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    pub fn bytes(&self) -> usize {
        if self.is_empty() { 0 } else { EMPTY_STORE_BYTES + self.entry_bytes }
    }

    pub fn get(&self, key: &Name) -> Packed {
        self.values.get(key).cloned().unwrap_or_default()
    }

    /// Nil removes the key.
    pub fn set(&mut self, key: Name, value: Packed) {
        let (rank, bytes) = (rank_of(&value), entry_bytes(&key, &value));
        let (is_private, keys_before) = (is_private(key.as_bytes()), self.len());
        let old = if value.is_nil() { self.values.remove(&key) } else { self.values.insert(key.clone(), value) };
        let old = old.unwrap_or_default();
        self.entry_bytes = self.entry_bytes + bytes - entry_bytes(&key, &old);
        if is_private {
            self.private_keys = self.private_keys + self.len() - keys_before;
        }
        if let Some(old_rank) = rank_of(&old) {
            self.scores.remove(&(old_rank, key.clone()));
        }
        if let Some(rank) = rank {
            self.scores.insert((rank, key));
        }
    }

    pub fn entries_after<'a>(&'a self, after: &'a Name) -> impl Iterator<Item = Entry> + 'a {
        let entries = self.values.range::<_, Name>((Excluded(after), Unbounded));
        entries.map(|(key, value)| (key.clone(), value.clone()))
    }

    pub fn last_key(&self) -> Option<&Name> {
        self.values.get_max().map(|(key, _)| key)
    }

    pub fn answer(&self, query: &StoreQuery) -> Found {
        match query {
            StoreQuery::Get(key) => Found::Value(self.get(key)),
            StoreQuery::Count => Found::Value(Packed::number(self.len() as f64)),
            StoreQuery::Page { after, limit } => Found::Entries(self.entries_after(after).take(*limit).collect()),
            StoreQuery::Top(limit) => self.places(0, *limit, Keys::All),
            StoreQuery::Places { skip, limit } => self.places(*skip, *limit, Keys::All),
            StoreQuery::Ahead { score, key } => self.ahead(*score, key, Keys::All),
        }
    }

    fn places(&self, skip: usize, limit: usize, keys: Keys) -> Found {
        let listed = self.scores.list(skip, limit, keys);
        Found::Entries(listed.into_iter().map(|(_, key)| (key.clone(), self.get(key))).collect())
    }

    fn ahead(&self, score: f64, key: &Name, keys: Keys) -> Found {
        Found::Value(Packed::number(self.scores.ahead(&(rank_of_number(score), key.clone()), keys) as f64))
    }

    pub fn public_len(&self) -> usize {
        self.len() - self.private_keys
    }

    /// Answers another creator, as if the store had no private keys and its values no private fields.
    pub fn answer_publicly(&self, query: &StoreQuery) -> Found {
        let public = |(key, value): Entry| (key, value.public());
        match query {
            StoreQuery::Get(key) if is_private(key.as_bytes()) => Found::Value(Packed::NIL),
            StoreQuery::Get(key) => Found::Value(self.get(key).public()),
            StoreQuery::Count => Found::Value(Packed::number(self.public_len() as f64)),
            StoreQuery::Page { after, limit } => {
                // The private keys lie together, between these two.
                let (first_private, past_private) = (Name::new("_"), Name::new("`"));
                let before = self.entries_after(after).take_while(|(key, _)| *key < first_private);
                let start = if *after < past_private { Included(&past_private) } else { Excluded(after) };
                let past = self.values.range::<_, Name>((start, Unbounded));
                let entries = before.chain(past.map(|(key, value)| (key.clone(), value.clone())));
                Found::Entries(entries.take(*limit).map(public).collect())
            }
            StoreQuery::Top(limit) => self.places(0, *limit, Keys::Public),
            StoreQuery::Places { skip, limit } => self.places(*skip, *limit, Keys::Public),
            StoreQuery::Ahead { score, key } => self.ahead(*score, key, Keys::Public),
        }
    }
}

impl Serialize for Store {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(&self.values)
    }
}

impl<'de> Deserialize<'de> for Store {
    /// Trees fill several times faster in order, and a shard may be waiting for its owner.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Store, D::Error> {
        let entries = Vec::<Entry>::deserialize(deserializer)?;
        let ranked = |(key, value): &Entry| Some((rank_of(value)?, key.clone()));
        let mut scores: Vec<_> = entries.iter().filter_map(ranked).collect();
        // The entries come in order of key, and this sort keeps that order among equal numbers.
        scores.sort_by_key(|(rank, _)| *rank);
        let private_keys = entries.iter().filter(|(key, _)| is_private(key.as_bytes())).count();
        let entry_bytes = entries.iter().map(|(key, value)| entry_bytes(key, value)).sum();
        Ok(Store {
            values: entries.into_iter().collect(),
            scores: Scores::from_sorted(scores),
            private_keys,
            entry_bytes,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{format_name, wire};
    use std::collections::BTreeMap;

    fn assert_matches(store: &Store, model: &BTreeMap<Name, Packed>) {
        let all: Vec<Entry> = model.clone().into_iter().collect();
        let number = |value: &Packed| value.to_json().as_f64();
        let mut top: Vec<_> = all.iter().filter(|(_, value)| number(value).is_some()).cloned().collect();
        top.sort_by(|one, other| number(&other.1).partial_cmp(&number(&one.1)).unwrap());
        let mut ranks = Vec::new();
        for (place, (key, value)) in top.iter().enumerate().step_by(7) {
            let score = number(value).unwrap();
            let higher = top.iter().filter(|(_, other)| number(other).unwrap() > score).count();
            let count = |count: usize| Found::Value(Packed::number(count as f64));
            for (query, found) in [
                (StoreQuery::Ahead { score, key: key.clone() }, count(place)),
                (StoreQuery::Ahead { score, key: Name::default() }, count(higher)),
                (StoreQuery::top(place, 9), Found::Entries(top[place..].iter().take(9).cloned().collect())),
            ] {
                assert_eq!(store.answer(&query), found, "{query:?}");
                ranks.push(query);
            }
        }
        assert_eq!(store.answer(&StoreQuery::Top(usize::MAX)), Found::Entries(top));
        let rest = StoreQuery::Page { after: all[0].0.clone(), limit: usize::MAX };
        assert_eq!(store.answer(&rest), Found::Entries(all[1..].to_vec()));
        let mut public = Store::default();
        all.iter()
            .filter(|(key, _)| !key.starts_with('_'))
            .for_each(|(key, value)| public.set(key.clone(), value.clone()));
        let pages = ["", "K5", "_", "_5", "`", "k5"].map(|after| StoreQuery::Page { after: after.into(), limit: 400 });
        let keys = all.iter().map(|(key, _)| StoreQuery::Get(key.clone()));
        for query in [StoreQuery::Count, StoreQuery::Top(50)].into_iter().chain(pages).chain(keys).chain(ranks) {
            assert_eq!(store.answer_publicly(&query), public.answer(&query), "{query:?}");
        }
        assert_eq!(store.bytes(), EMPTY_STORE_BYTES + Found::Entries(all).bytes());
    }

    #[test]
    fn a_store_its_clones_and_its_encodings_each_behave_like_a_sorted_map() {
        let (mut store, mut model, mut rng) = (Store::default(), BTreeMap::new(), fastrand::Rng::with_seed(1));
        let mut clones = Vec::new();
        for round in 1..=40_000 {
            let key = format_name!("{}{}", ["K", "_", "`", "k"][rng.usize(..4)], rng.u32(..500));
            let value = match rng.u8(..8) {
                0..3 => Packed::NIL,
                3 => Packed::text("unranked"),
                4 => Packed::number([0.0, -0.0, f64::MAX, f64::MIN, 1e-300, -1e-300][rng.usize(..6)]),
                _ => Packed::number(f64::from(rng.i32(-50..50)) / 4.0),
            };
            store.set(key.clone(), value.clone());
            _ = if value.is_nil() { model.remove(&key) } else { model.insert(key, value) };
            if round % 2_000 == 0 {
                clones.push((store.clone(), model.clone()));
                clones.push((wire::decode(&wire::encode(&store)).unwrap(), model.clone()));
            }
        }
        clones.iter().for_each(|(store, model)| assert_matches(store, model));
    }
}
