//! Remembers the sorted keys of the last few tables that loops went through. `crate::order` checks that they are still right.

use super::{Loose, Stack, Table, Val};
use std::cell::Cell;

const SLOTS: usize = 8;

#[derive(Clone, Copy, Default)]
struct Entry {
    table: usize,
    sorted: Loose,
    /// The same keys in the order of the table's nodes.
    unsorted: Loose,
}

#[derive(Default)]
pub(super) struct Orders {
    entries: [Cell<Entry>; SLOTS],
    /// How many it has been given. The oldest gives way, so no script's cost depends on an address.
    count: Cell<usize>,
}

impl Orders {
    /// Nothing anchors the lists, so this must go with everything that frees objects.
    #[inline]
    pub fn forget(&self) {
        self.count.set(0);
    }

    fn find(&self, table: Table) -> Option<&Cell<Entry>> {
        self.entries.iter().take(self.count.get()).find(|entry| entry.get().table == table.value().identity())
    }
}

impl<'a> Stack<'a> {
    /// The two lists that were last kept for the table.
    pub fn recall_order(self, table: Table<'a>) -> Option<(Val<'a>, Table<'a>)> {
        let Entry { sorted, unsorted, .. } = self.shared.orders.find(table)?.get();
        Some((sorted.get(self), unsorted.get(self).table()?))
    }

    pub fn keep_order(self, table: Table<'a>, sorted: Val<'a>, unsorted: Table<'a>) {
        let orders = &self.shared.orders;
        let place =
            orders.find(table).unwrap_or_else(|| &orders.entries[orders.count.replace(orders.count.get() + 1) % SLOTS]);
        place.set(Entry {
            table: table.value().identity(),
            sorted: Loose::new(sorted),
            unsorted: Loose::new(unsorted.value()),
        });
    }
}
