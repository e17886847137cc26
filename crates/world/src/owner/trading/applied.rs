//! The versions that transfers have given their receivers.
//!
//! A transfer's commit comes again if its coordinator has not saved the answer, and the receiver may have changed by then.
//! So each version is logged among the keys, which outlast failovers and follow their slots. Each sweep of `settlements`
//! asks the coordinators which of those verdicts they are done with, and only their versions are forgotten.

use crate::context::Context;
use crate::ledger::{Effect, SavedKey};
use crate::owner::Owner;
use crate::owner::books::outputs::Outgoing;
use crate::table::PARTS;
use crate::{PeerMessage, TradeId};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Map, Name, NodeId, Set, ShardId, Slot, slot_of, wire};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_128;

/// Of these keys alone. Their fingerprint is the coordinator's slot.
const HOLDER: u64 = 1 << 32;
/// Every key has an end. This one is a century away.
const LIFE_MS: u64 = 36_500 * 24 * 3_600_000;
const VERSIONS_PER_QUESTION: usize = 4_096;

/// The versions that this reign knows the ledger to have.
#[derive(Default)]
pub struct Applied {
    /// By their keys' hashes: the coordinator's slot, and the revision at which this reign learned of the key.
    known: Map<u128, (Slot, u64)>,
    /// The part of the keys in which others were last looked for.
    searched_part: usize,
}

fn hash_of(trade: TradeId, hold: u64) -> u128 {
    // As in every key, the low 32 bits are the holder's.
    xxh3_128(&wire::encode(&(trade, hold))) << 32
}

impl Owner {
    /// A transfer's hold has just been committed.
    pub(in crate::owner) fn note_applied(
        &mut self,
        (trade, coordinator): (TradeId, &Name),
        id: &Name,
        hold: u64,
        cx: &Context,
    ) {
        let key = SavedKey {
            holder: HOLDER,
            slot: slot_of(id),
            fingerprint: slot_of(coordinator).into(),
            expires_ms: self.books.now_ms + LIFE_MS,
            outcome: Ok(Reply::Version(self.version_after(trade, id, hold))),
        };
        let hash = hash_of(trade, hold);
        self.record(Effect::Key { hash, key }, cx);
        self.trades.applied.known.insert(hash, (slot_of(coordinator), self.books.revision));
    }

    /// The receiver's version with the transfer. If that is not kept, its present one at least shows the transfer.
    pub(super) fn version_after(&self, trade: TradeId, id: &Name, hold: u64) -> u64 {
        match self.books.keys.get(&hash_of(trade, hold)) {
            Some(&SavedKey { outcome: Ok(Reply::Version(version)), .. }) => version,
            _ => self.books.objects.get(id).map_or(self.books.revision, |object| object.version),
        }
    }

    #[inline]
    pub(super) fn has_applied_versions(&self) -> bool {
        !self.trades.applied.known.is_empty()
    }

    /// Looks through some of the keys for the versions that an earlier reign or a restore has left, if there are any.
    pub(in crate::owner) fn find_applied_versions(&mut self) {
        let Applied { known, searched_part } = &mut self.trades.applied;
        if self.books.key_use.get(&HOLDER).is_none_or(|used| used.keys <= known.len()) {
            return;
        }
        for _ in 0..PARTS / 16 {
            *searched_part = (*searched_part + 1) % PARTS;
            for (hash, key) in self.books.keys.iter_part(*searched_part).filter(|(_, key)| key.holder == HOLDER) {
                known.entry(*hash).or_insert((key.fingerprint as Slot, self.books.revision));
            }
        }
    }

    pub(super) fn ask_what_is_settled(&mut self, cx: &mut Context) {
        let known = &mut self.trades.applied.known;
        known.retain(|hash, _| self.books.keys.get(hash).is_some());
        let mut versions = Vec::from_iter(known.iter().map(|(hash, (slot, revision))| (*revision, *slot, *hash)));
        versions.sort_unstable();
        let mut by_shard = BTreeMap::<ShardId, Vec<(Slot, u128)>>::new();
        for (_, slot, hash) in versions {
            by_shard.entry(cx.link.routes.map().shard_at(slot).id).or_default().push((slot, hash));
        }
        for (shard, transfers) in by_shard {
            cx.link.probe(shard);
            for part in transfers.chunks(VERSIONS_PER_QUESTION) {
                cx.link.send_to_shard(shard, PeerMessage::AreTransfersSettled { shard, transfers: part.to_vec() });
            }
        }
    }

    /// Each of these transfers has had a saved verdict. One that has none here any more will not be committed again.
    pub fn handle_are_transfers_settled(&mut self, from: NodeId, transfers: &[(Slot, u128)], cx: &Context) {
        let open = Set::from_iter(self.books.verdicts.iter().map(|(trade, verdict)| hash_of(*trade, verdict.hold)));
        let own = self.books.first_slot..=self.books.last_slot;
        let settled = transfers.iter().filter(|(slot, hash)| own.contains(slot) && !open.contains(hash));
        let answer = PeerMessage::TransfersSettled(settled.map(|(_, hash)| *hash).collect());
        // An owner that has been replaced would not know its successor's verdicts.
        self.books.emit_read(cx.link.now, self.books.revision, Outgoing::ToNode(from, answer));
    }

    /// Forgets those of these versions that this shard has.
    pub fn forget_versions<'a>(&mut self, hashes: impl IntoIterator<Item = &'a u128>, cx: &Context) {
        let is_kept = |hash: &u128| self.trades.applied.known.remove(hash).and(self.books.keys.get(hash)).is_some();
        let kept = Vec::from_iter(hashes.into_iter().copied().filter(is_kept));
        if !kept.is_empty() {
            self.record(Effect::ForgetKeys(kept), cx);
            self.books.end_piece();
        }
    }
}
