//! The results of events that changed nothing, under brief keys.
//!
//! Such a key must stay, or a late copy of its event could apply. But clients give every event a key, so whole results would let
//! browsing take the room that purchases need. They are *spare*: a shard keeps the newest, and only a digest of the rest.
//!
//! A resend that finds a digest is a *rerun*. Its handler may have no effect, and its answer counts only if it has that digest.
//! Otherwise the resend gets `expired`. So no key ever gives two results.

use crate::context::Context;
use crate::ledger::{Effect, KeyClaim, SavedKey, outcome_bytes};
use crate::owner::Owner;
use crate::owner::memory::budget::ROW_BYTES;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Code, Error, Packed, limits};
use std::collections::VecDeque;
use xxhash_rust::xxh3::xxh3_128;

/// The keys that have got whole spare results in this reign, oldest first, with the results' sizes.
#[derive(Default)]
pub struct Spares {
    keys: VecDeque<(u128, usize)>,
    bytes: usize,
}

/// What a rerun must answer.
pub struct Digest {
    of_result: Packed,
    version: u64,
}

fn digest_of(result: &Packed) -> Packed {
    Packed::text(&format!("{:x}", xxh3_128(result.bytes())))
}

pub fn not_repeatable() -> Error {
    Code::Expired.because("this event changed nothing, and its result is no longer kept; it was not applied again")
}

impl Digest {
    /// A key keeps `Reply::Unchanged` for no other purpose.
    pub fn kept_by(key: &SavedKey) -> Option<Digest> {
        let Ok(Reply::Unchanged { result, version }) = &key.outcome else { return None };
        Some(Digest { of_result: result.clone(), version: *version })
    }

    /// Turns a rerun's outcome into the first one, or into an error that says nothing of the first.
    pub fn vet(&self, outcome: &mut Outcome) {
        match outcome {
            Ok(Reply::Result { result, version } | Reply::Spread { result, version })
                if digest_of(result) == self.of_result =>
            {
                *version = self.version
            }
            _ => *outcome = Err(not_repeatable()),
        }
    }
}

fn shrunk(outcome: &Outcome) -> Outcome {
    match outcome {
        Ok(Reply::Result { result, version } | Reply::Spread { result, version }) => {
            Ok(Reply::Unchanged { result: digest_of(result), version: *version })
        }
        _ => Err(not_repeatable()),
    }
}

/// Whether this result is spare, given that its event has changed nothing.
pub fn is_spare(claim: &KeyClaim, result: &Packed) -> bool {
    claim.life_ms < limits::CALLER_KEY_LIFE_MS && result.bytes().len() > ROW_BYTES
}

impl Owner {
    /// What the key of an event that has changed nothing is to keep. The event's holder may have no room to spare at all.
    pub(super) fn keep_if_room(&mut self, claim: &KeyClaim, outcome: &Outcome, cx: &Context) -> Outcome {
        let bytes = outcome_bytes(outcome);
        if matches!(outcome, Ok(Reply::Result { result, .. } | Reply::Spread { result, .. }) if is_spare(claim, result))
        {
            self.shrink_spares(cx);
            if !self.has_room_to_spare(claim.holder, bytes) {
                return shrunk(outcome);
            }
            self.callers.spares.keys.push_back((claim.hash, bytes));
            self.callers.spares.bytes += bytes;
        }
        outcome.clone()
    }

    /// Shrinks the oldest until the rest fit, and forgets those that have expired.
    fn shrink_spares(&mut self, cx: &Context) {
        let most = (self.books.capacities.shard_bytes / 8).min(self.books.capacities.key_outcome_bytes / 2);
        while let Some(&(hash, bytes)) = self.callers.spares.keys.front() {
            if let Some(key) = self.books.keys.get(&hash) {
                if self.callers.spares.bytes <= most {
                    return;
                }
                let key = SavedKey { outcome: shrunk(&key.outcome), ..*key };
                self.record(Effect::ForgetKeys(vec![hash]), cx);
                self.record(Effect::Key { hash, key }, cx);
            }
            self.callers.spares.keys.pop_front();
            self.callers.spares.bytes -= bytes;
        }
    }
}
