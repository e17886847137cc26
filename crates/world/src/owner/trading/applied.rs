//! The versions that the latest transfers have given their receivers.
//!
//! A transfer's commit comes again if its coordinator has not saved the answer, and the receiver may have changed by then.
//! So each version is logged among the keys, which outlast failovers and follow their slots. They have a fixed part of the
//! budget, and the oldest go first.

use crate::TradeId;
use crate::context::Context;
use crate::ledger::{Effect, SavedKey};
use crate::owner::Owner;
use crate::owner::memory::budget::ROW_BYTES;
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Name, slot_of, wire};
use xxhash_rust::xxh3::xxh3_128;

const HOLDER: u64 = 0;
const LIFE_MS: u64 = 10 * 60 * 1_000;

fn hash_of(trade: TradeId, hold: u64) -> u128 {
    // As in every key, the low bits are the holder's.
    xxh3_128(&wire::encode(&(trade, hold))) << 32
}

impl Owner {
    /// A transfer's hold has just been committed.
    pub(in crate::owner) fn note_applied(&mut self, trade: TradeId, id: &Name, hold: u64, cx: &Context) {
        let (hash, outcome) = (hash_of(trade, hold), Ok(Reply::Version(self.version_after(trade, id, hold))));
        let key = SavedKey {
            holder: HOLDER,
            slot: slot_of(id),
            fingerprint: 0,
            expires_ms: self.books.now_ms + LIFE_MS,
            outcome,
        };
        self.record(Effect::Key { hash, key }, cx);
        self.trades.applied.push_back(hash);
        let most = self.books.capacities.shard_bytes / 64 / ROW_BYTES;
        // Those of earlier reigns stay until they expire, so there is room for several reigns.
        let is_crowded = self.books.key_use[&HOLDER].keys > 4 * most || self.trades.applied.len() > most;
        if let Some(oldest) = self.trades.applied.pop_front_if(|_| is_crowded)
            && self.books.keys.get(&oldest).is_some()
        {
            self.record(Effect::ForgetKeys(vec![oldest]), cx);
        }
    }

    /// The receiver's version with the transfer. If that is not kept, its present one at least shows the transfer.
    pub(super) fn version_after(&self, trade: TradeId, id: &Name, hold: u64) -> u64 {
        match self.books.keys.get(&hash_of(trade, hold)) {
            Some(&SavedKey { outcome: Ok(Reply::Version(version)), .. }) => version,
            _ => self.books.objects.get(id).map_or(self.books.revision, |object| object.version),
        }
    }
}
