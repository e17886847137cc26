//! What a backup does with each field of a ledger. `backup/export.rs` makes the pages.

use super::{Ledger, Object, SavedHandler, SavedKey, Verdict};
use crate::table::Table;
use crate::{Letter, TradeId};
use lanternfall_model::Name;
use std::sync::Arc;

/// The tables that a backup copies row by row.
pub(crate) struct Exported<'a> {
    pub objects: &'a Table<Name, Object>,
    pub keys: &'a Table<u128, SavedKey>,
    pub verdicts: &'a Table<TradeId, Verdict>,
    pub outbox: &'a Table<u64, Arc<Letter>>,
    pub handlers: &'a Table<u64, Arc<SavedHandler>>,
}

impl Ledger {
    pub(crate) fn exported(&self) -> Exported<'_> {
        // With no `..`, a new field cannot be forgotten here.
        #[rustfmt::skip]
        let Ledger {
            objects, keys, verdicts, outbox, handlers,
            // These go with their object or their handler.
            kinds: _, scripts: _, plans: _, told: _, holds: _, state_versions: _, stays: _, sensors: _, calendar: _,
            // Each of these has pages of its own, or goes in every page's head.
            history: _, departed: _, sessions: _, undelivered: _, unix_ms: _, clock_ms: _, revision: _,
            // A backup reads stores by requests of their own, and the cut itself says which holds are committed.
            stores: _, committed: _,
            // These describe this cluster, and a restored one has its own.
            shard: _, first_slot: _, last_slot: _, splits: _, map_version: _, cuts: _, also_heard: _, baseline: _,
            is_restoring: _, restored_ms: _, is_untrimmed: _, archive: _,
            // These are worked out from the rest.
            key_use: _, bare_names: _, attachments: _, sizes: _, store_sizes: _, undelivered_sizes: _, failed_sizes: _,
            refused_senders: _, totals: _, script_ids: _,
            // A cut is settled.
            unsettled_mark_ms: _,
            holders: _,
        } = self;
        Exported { objects, keys, verdicts, outbox, handlers }
    }
}
