//! When avatars were deleted, for as long as an offer of theirs may stand.
//!
//! An offer stands in another shard, which does not know one avatar from the next of its name. But a trade commits only while
//! its offer stands. So if the name was last freed longer ago than the offer lasts, the offer was made since. That compares two
//! spans, and needs no two clocks to agree on the time.
//!
//! A backup has each name as a key that no request can ask for, and that expires when the name would be forgotten.

use super::{KeyClaim, Ledger};
use crate::table::Table;
use lanternfall_model::{Name, limits, slot_of};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// For clocks that run at different rates, and for an effect that is later than its entry's time.
const SLACK_MS: u64 = 1_000;
const PERIOD_MS: u64 = limits::OFFER_LASTS_MS as u64 + SLACK_MS;

/// Times on the shard's clock. Each is kept for the rest of its period, and all of the next.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Departed {
    this_period: Table<Name, u64>,
    last_period: Table<Name, u64>,
}

impl Departed {
    pub(super) fn note(&mut self, avatar: &Name, now_ms: u64) {
        self.this_period.insert(avatar.clone(), now_ms);
    }

    #[inline]
    pub(super) fn age(&mut self, from_ms: u64, to_ms: u64) {
        if to_ms / PERIOD_MS > from_ms / PERIOD_MS {
            self.last_period = std::mem::take(&mut self.this_period);
        }
    }

    /// Whether an offer of that length, which stands now, may be from an earlier avatar of this name.
    pub fn may_have_offered(&self, avatar: &Name, lasts_ms: u32, now_ms: u64) -> bool {
        self.freed_ms_ago(avatar, now_ms).is_some_and(|ago_ms| ago_ms < u64::from(lasts_ms) + SLACK_MS)
    }

    pub fn freed_ms_ago(&self, avatar: &Name, now_ms: u64) -> Option<u64> {
        let deleted_ms = self.this_period.get(avatar).or_else(|| self.last_period.get(avatar))?;
        Some(now_ms.saturating_sub(*deleted_ms))
    }

    pub fn names(&self) -> usize {
        self.this_period.len() + self.last_period.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&Name, &u64)> {
        self.this_period.iter().chain(self.last_period.iter())
    }
}

/// The low bits of a key's hash are its holder's, and this one has none.
fn key_of(avatar: &Name) -> u128 {
    xxh3_128(avatar.as_bytes()) << 32
}

impl Ledger {
    pub(crate) fn departures_as_keys(&self) -> impl Iterator<Item = KeyClaim> {
        self.departed.iter().filter_map(|(avatar, deleted_ms)| {
            let (slot, ago_ms) = (slot_of(avatar), self.clock_ms.saturating_sub(*deleted_ms));
            let is_latest = self.departed.freed_ms_ago(avatar, self.clock_ms) == Some(ago_ms);
            let life_ms = PERIOD_MS.checked_sub(ago_ms).filter(|_| is_latest && self.has_slot(slot))?;
            Some(KeyClaim { hash: key_of(avatar), holder: 0, slot, fingerprint: 0, life_ms })
        })
    }

    /// In this world, or in one that it was restored from. The latter may seem a little more recent than it is.
    pub(crate) fn freed_ms_ago(&self, avatar: &Name, now_ms: u64) -> Option<u64> {
        let restored = || self.keys.get(&key_of(avatar)).map(|key| (now_ms + PERIOD_MS).saturating_sub(key.expires_ms));
        self.departed.freed_ms_ago(avatar, now_ms).or_else(restored)
    }
}
