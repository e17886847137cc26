//! Objects' stores. One exists while it has a key.

use super::Ledger;
use lanternfall_model::stores::{Found, OFFERS, Store, StoreQuery};
use lanternfall_model::{Name, Packed};
use std::collections::BTreeMap;

/// One object's, by name.
pub type Stores = BTreeMap<Name, Store>;

/// Freeing this much takes about 0.2 ms.
const LARGE_BYTES: usize = 1 << 20;

pub(super) fn bytes(stores: &Stores) -> usize {
    stores.values().map(Store::bytes).sum()
}

impl Ledger {
    pub(crate) fn store_of(&self, id: &Name, name: &Name) -> Option<&Store> {
        self.stores.get(id)?.get(name)
    }

    /// Those that the object's script has made.
    pub(crate) fn named_stores(&self, id: &Name) -> impl Iterator<Item = (&Name, &Store)> {
        self.stores.get(id).into_iter().flatten().filter(|(name, _)| **name != OFFERS)
    }

    pub(crate) fn read_store(&self, id: &Name, name: &Name, query: &StoreQuery) -> Found {
        self.store_of(id, name).unwrap_or(&Store::default()).answer(query)
    }

    pub(crate) fn store_bytes_of(&self, creator: &Name) -> usize {
        self.store_sizes.get(creator).copied().unwrap_or(0)
    }

    /// A ledger that shares this object's stores if they are large, and has nothing else. It can outlive the object, and
    /// be dropped on another thread.
    pub(crate) fn share_large_stores(&self, id: &Name) -> Option<Ledger> {
        let stores = self.stores.get(id).filter(|stores| bytes(stores) > LARGE_BYTES)?;
        let mut ledger = Ledger::default();
        ledger.stores.insert(id.clone(), stores.clone());
        Some(ledger)
    }

    pub(super) fn set_in_store(&mut self, id: &Name, kind: u32, name: Name, key: Name, value: Packed) -> Option<()> {
        let stores = self.stores.get_or_insert_with(id, Stores::new);
        let store = stores.entry(name.clone()).or_default();
        let old = store.bytes();
        store.set(key, value);
        let new = store.bytes();
        if new == 0 && stores.remove(&name).is_some() && stores.is_empty() {
            self.stores.remove(id);
        }
        self.resize_stores(kind, old, new)
    }

    pub(super) fn remove_stores(&mut self, id: &Name, kind: u32) -> Option<()> {
        let removed = (!self.stores.is_empty()).then(|| self.stores.remove(id)).flatten();
        self.resize_stores(kind, removed.as_ref().map_or(0, bytes), 0)
    }

    fn resize_stores(&mut self, kind: u32, old: usize, new: usize) -> Option<()> {
        if old != new {
            let size = self.store_sizes.entry(self.kinds.get(kind as usize)?.creator.clone()).or_default();
            *size = (*size + new).checked_sub(old)?;
            self.totals.bytes = (self.totals.bytes + new).checked_sub(old)?;
        }
        Some(())
    }

    pub(super) fn count_store_sizes(&mut self, part: usize) -> Option<()> {
        let size_of = |(id, stores)| Some((self.objects.get(id)?.kind, bytes(stores)));
        let sizes: Vec<_> = self.stores.iter_part(part).map(size_of).collect::<Option<_>>()?;
        sizes.into_iter().try_for_each(|(kind, bytes)| self.resize_stores(kind, 0, bytes))
    }
}
