//! What a shard keeps for its archiver: the rows of history that are unread, and notes of what has changed.
//!
//! Both are bounded, so an archiver that is slow or gone costs a gap or a larger increment, and delays no one.

mod changes;
mod keeping;
mod unread;

pub use changes::{Note, Notes};
pub use keeping::{LAPSE_MS, UNNAMED};

use super::Ledger;
use super::history::History;
use crate::table::Table;
use bytes::Bytes;
use keeping::{Keeping, Reader};
use lanternfall_model::archive::Mark;
use lanternfall_model::{Name, Slot, slot_of};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use unread::Unread;

#[derive(Serialize, Deserialize)]
pub enum ArchiveEffect {
    /// As `ReadBy`, in format 9, which takes all archives for one.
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
    /// This archive has saved the rows up to this revision. The first of these begins the keeping.
    ReadBy { reader: u64, revision: u64, bytes_max: usize },
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Archive {
    keeping: Keeping,
    /// The time of the newest backup that can be restored. It is 0 if the world has never been archived.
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
        self.keeping.kept()
    }

    /// How far that archive has read as far as the log says, and when that was logged.
    pub fn last_read_by(&self, name: u64) -> Option<(u64, u64)> {
        self.keeping.readers().iter().find(|reader| reader.name == name).map(|reader| (reader.revision, reader.at_ms))
    }

    /// Whether a snapshot can leave it out.
    pub(super) fn is_empty(&self) -> bool {
        let Archive { keeping, restorable_ms, askers, restored_since_ms } = self;
        keeping.kept().is_none() && *restorable_ms == 0 && askers.is_empty() && restored_since_ms.is_none()
    }

    /// An archiver begins afresh with a restored world.
    pub(super) fn note_restoring(&mut self) {
        self.keeping = Keeping::Nothing;
    }

    /// The ring has no more room for this chunk.
    pub(super) fn take_evicted(&mut self, chunk: Bytes) {
        if let Some(kept) = self.keeping.kept_mut() {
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
        let Archive { keeping, restorable_ms, askers, restored_since_ms } = self;
        let mut rows = Vec::from_iter(askers.iter().map(|row| encode(&row)));
        rows.push(encode(&(restorable_ms, restored_since_ms)));
        if let Some(Kept { bytes_max, read_at_ms, unread, notes }) = keeping.kept() {
            rows.push(encode(&(bytes_max, read_at_ms, unread, keeping.readers())));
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
                if archive.kept().is_none() {
                    archive.keeping = Keeping::ForOne(Box::new(Kept::new(history, *now)));
                }
                let kept = archive.keeping.kept_mut().expect("it has just been made");
                kept.bytes_max = bytes_max;
                kept.read_at_ms = self.clock_ms;
                kept.unread.note_read(revision, bytes_max);
            }
            ArchiveEffect::ReadBy { reader: name, revision, bytes_max } => {
                let reader = Reader { name, revision, at_ms: self.clock_ms };
                archive.keeping.note(reader, bytes_max, || Kept::new(history, *now));
            }
            ArchiveEffect::Lapse => archive.keeping = Keeping::Nothing,
            ArchiveEffect::Restorable { revision, unix_ms } => {
                archive.restorable_ms = unix_ms;
                archive.keeping.kept_mut().into_iter().for_each(|kept| kept.notes.forget_up_to(revision, *now));
            }
            ArchiveEffect::By(by) => history.push_holder(&by, mark, |chunk| archive.take_evicted(chunk)),
            ArchiveEffect::HeldFor { id, hold, by } => archive.askers.insert(hold, (id, by)),
            ArchiveEffect::Restore { history_since_ms } => archive.restored_since_ms = Some(history_since_ms),
        }
    }
}
