//! Clients' reads of an object's stores.

use crate::owner::Owner;
use crate::owner::running::keyed::SEARCH_COST;
use crate::request::{Caller, no_such_object};
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::stores::{Found, Store, StoreQuery};
use lanternfall_model::{Error, Name, Packed, is_private};

impl Owner {
    /// The object's version, and whether the caller may see what is private in it.
    fn open_stores(&self, id: &Name, caller: &Caller) -> Result<(u64, bool), Error> {
        let object = self.books.objects.get(id).ok_or_else(|| no_such_object(id))?;
        let creator = &self.books.kind_of(object).creator;
        Ok((object.version, matches!(caller, Caller::Client(holder, _) if holder.controls(creator))))
    }

    pub(super) fn list_stores(&self, id: &Name, caller: &Caller) -> Outcome {
        let (version, is_own) = self.open_stores(id, caller)?;
        let stores = self.books.named_stores(id).filter(|(name, _)| is_own || !is_private(name.as_bytes()));
        let sizes = stores.map(|(name, store)| (name, if is_own { store.len() } else { store.public_len() }));
        let sizes: Vec<_> = sizes
            .filter(|(_, size)| *size > 0)
            .map(|(name, size)| (name.clone(), Packed::number(size as f64)))
            .collect();
        Ok(Reply::Stored { count: sizes.len() as u64, found: Box::new(Found::Entries(sizes)), version })
    }

    pub(super) fn show_store(&mut self, id: &Name, name: &Name, query: &StoreQuery, caller: &Caller) -> Outcome {
        let ((version, is_own), empty) = (self.open_stores(id, caller)?, Store::default());
        let store = self.books.store_of(id, name).unwrap_or(&empty);
        let (found, count) = if is_own {
            (store.answer(query), store.len())
        } else {
            (store.answer_publicly(query), store.public_len())
        };
        self.schedule.queues.charge(SEARCH_COST + 2 * found.bytes());
        found.check_size().map(|()| Reply::Stored { found: Box::new(found), count: count as u64, version })
    }
}
