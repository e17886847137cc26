//! What a shard keeps for its archiver: the rows of history that are unread, and notes of what has changed.
//!
//! Both are bounded, so an archiver that is slow or gone costs a gap or a larger increment, and delays no one.

mod changes;
mod unread;

pub use changes::{Note, Notes};

use super::Ledger;
use super::history::History;
use crate::table::Table;
use bytes::Bytes;
use lanternfall_model::archive::Mark;
use lanternfall_model::{Name, Slot, slot_of};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use unread::Unread;

#[derive(Serialize, Deserialize)]
pub enum ArchiveEffect {
    /// The archiver has saved the rows up to this revision. The first of these begins the keeping.
    Read { revision: u64, bytes_max: usize },
    /// The archiver has been away too long.
    Lapse,
    /// The cut of this revision can be restored.
    Restorable { revision: u64, unix_ms: u64 },
    /// The newest row of history is a change that this token's holder asked for.
    By(Name),
    /// The same for the row that this hold will make, if it commits.
    HeldFor { id: Name, hold: u64, by: Name },
    /// As in `Ask::Restore`.
    Restore { history_since_ms: u64 },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Archive {
    /// There is none without an archiver.
    kept: Option<Box<Kept>>,
    /// The time of the newest backup that can be restored, or 0.
    pub restorable_ms: u64,
    /// For each hold of a client's transfer, its object and that client's holder.
    askers: Table<u64, (Name, Name)>,
    /// The time before which the history that a restore has brought may lack rows, if its backup has said.
    restored_since_ms: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    /// Of the unread rows that have left the ring, and again of the notes.
    bytes_max: usize,
    /// When the archiver was last logged, on the shard's clock.
    pub read_at_ms: u64,
    pub unread: Unread,
    pub notes: Notes,
}

impl Archive {
    #[inline]
    pub fn kept(&self) -> Option<&Kept> {
        self.kept.as_deref()
    }

    /// Whether a snapshot can leave it out.
    pub(super) fn is_empty(&self) -> bool {
        let Archive { kept, restorable_ms, askers, restored_since_ms } = self;
        kept.is_none() && *restorable_ms == 0 && askers.is_empty() && restored_since_ms.is_none()
    }

    /// An archiver begins afresh with a restored world.
    pub(super) fn note_restoring(&mut self) {
        self.kept = None;
    }

    /// The ring has no more room for this chunk.
    pub(super) fn take_evicted(&mut self, chunk: Bytes) {
        if let Some(kept) = &mut self.kept {
            kept.unread.push(chunk, kept.bytes_max);
        }
    }

    /// Who asked for the transfer of this hold, which is being released.
    #[inline]
    pub(super) fn take_asker(&mut self, hold: u64) -> Option<Name> {
        if self.askers.is_empty() { None } else { self.askers.remove(&hold).map(|(_, by)| by) }
    }

    /// Both halves of a split keep the rows and notes whole, and each gives only those of its own slots.
    pub(super) fn keep_own(&mut self, part: usize, slots: &RangeInclusive<Slot>) {
        self.askers.retain_part(part, |_, (id, _)| slots.contains(&slot_of(id)));
    }

    /// Its rows, each encoded, in no order.
    pub(super) fn rows(&self) -> Vec<Vec<u8>> {
        use lanternfall_model::wire::encode;
        let Archive { kept, restorable_ms, askers, restored_since_ms } = self;
        let mut rows = Vec::from_iter(askers.iter().map(|row| encode(&row)));
        rows.push(encode(&(restorable_ms, restored_since_ms)));
        if let Some(Kept { bytes_max, read_at_ms, unread, notes }) = kept.as_deref() {
            rows.push(encode(&(bytes_max, read_at_ms, unread)));
            rows.extend(notes.rows());
        }
        rows
    }
}

impl Kept {
    fn new(history: &History, revision: u64) -> Kept {
        Kept { bytes_max: 0, read_at_ms: 0, unread: Unread::behind(history), notes: Notes::after(revision) }
    }
}

impl Ledger {
    #[inline]
    pub(super) fn mark(&self) -> Mark {
        Mark { revision: self.revision, unix_ms: self.unix_ms }
    }

    #[cold]
    pub(super) fn apply_archive(&mut self, effect: ArchiveEffect) {
        let mark = self.mark();
        let Ledger { archive, history, revision: now, .. } = self;
        match effect {
            ArchiveEffect::Read { revision, bytes_max } => {
                let kept = archive.kept.get_or_insert_with(|| Box::new(Kept::new(history, *now)));
                kept.bytes_max = bytes_max;
                kept.read_at_ms = self.clock_ms;
                kept.unread.note_read(revision, bytes_max);
            }
            ArchiveEffect::Lapse => archive.kept = None,
            ArchiveEffect::Restorable { revision, unix_ms } => {
                archive.restorable_ms = unix_ms;
                archive.kept.iter_mut().for_each(|kept| kept.notes.forget_up_to(revision, *now));
            }
            ArchiveEffect::By(by) => history.push_holder(&by, mark, |chunk| archive.take_evicted(chunk)),
            ArchiveEffect::HeldFor { id, hold, by } => archive.askers.insert(hold, (id, by)),
            ArchiveEffect::Restore { history_since_ms } => archive.restored_since_ms = Some(history_since_ms),
        }
    }
}
