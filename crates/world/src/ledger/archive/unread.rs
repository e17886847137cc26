//! The rows of history that have left the ring before the archiver has read them, and the pages that it reads.

use crate::ledger::Ledger;
use crate::ledger::history::{Entry, History, entries_in};
use bytes::Bytes;
use lanternfall_model::archive::{Mark, Row, Rows, Slots, overlap};
use lanternfall_model::backup::PAGE_BYTES;
use lanternfall_model::slot_of;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

#[derive(Clone, Serialize, Deserialize)]
pub struct Unread {
    /// Every archive has saved the rows up to this revision.
    pub read: u64,
    /// Oldest first, each with its last row's mark. The ring's chunks follow them.
    chunks: VecDeque<(Bytes, Mark)>,
    /// No row up to here need still be kept.
    dropped: Mark,
}

impl Unread {
    pub(super) fn behind(history: &History) -> Unread {
        Unread { read: 0, chunks: VecDeque::new(), dropped: history.dropped() }
    }

    pub(super) fn push(&mut self, chunk: Bytes, bytes_max: usize) {
        let last = entries_in(&chunk).last().map_or(self.dropped, |entry| entry.mark());
        self.chunks.push_back((chunk, last));
        self.note_read(self.read, bytes_max);
    }

    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(|(chunk, _)| chunk.len()).sum()
    }

    pub(super) fn note_read(&mut self, revision: u64, bytes_max: usize) {
        self.read = self.read.max(revision);
        let mut bytes = self.bytes();
        while let Some((chunk, last)) =
            self.chunks.pop_front_if(|(_, last)| last.revision <= self.read || bytes > bytes_max)
        {
            bytes -= chunk.len();
            self.dropped = self.dropped.max(last);
        }
    }
}

impl Ledger {
    /// A page of the rows of these slots after a revision. It ends between two versions, so the next can begin after one.
    pub(crate) fn rows_after(&self, slots: Slots, after: u64) -> Rows {
        let slots = overlap(slots, (self.first_slot, self.last_slot));
        let mut page = Rows { slots, lost_until_ms: None, rows: Vec::new(), through: self.mark(), is_last: true };
        let (Some((first, last)), Some(kept)) = (slots, self.archive.kept()) else { return page };
        // The rows that a restore has brought are another world's, and in no order of version.
        let dropped = kept.unread.dropped.max(self.restored_at());
        page.lost_until_ms = (after < dropped.revision).then_some(dropped.unix_ms);
        let after = after.max(self.restored_at().revision);

        let chunks = Vec::from_iter(kept.unread.chunks.iter().map(|(chunk, _)| &**chunk).chain(self.history.chunks()));
        let is_read = |chunk: &&[u8]| entries_in(chunk).next().is_some_and(|entry| entry.version <= after);
        let newest_read = chunks.iter().rposition(is_read).unwrap_or(0);
        let entries = chunks[newest_read..].iter().flat_map(|chunk| entries_in(chunk));
        let (mut bytes, mut before, mut is_own) = (0, None::<Mark>, false);
        for entry in entries.filter(|entry| entry.version > after) {
            if let Some(by) = entry.holder() {
                page.rows.last_mut().filter(|_| is_own).into_iter().for_each(|row| row.by = Some(by.into()));
            } else if let Some(through) = before.filter(|before| bytes >= PAGE_BYTES && before.revision < entry.version)
            {
                return Rows { through, is_last: false, ..page };
            } else {
                let row = row_of(&entry);
                (bytes, is_own) = (bytes + row.bytes(), (first..=last).contains(&slot_of(&row.id)));
                page.rows.extend(is_own.then_some(row));
            }
            before = Some(entry.mark());
        }
        page
    }

    /// Where this world's own history begins, if it was restored from another's backup.
    fn restored_at(&self) -> Mark {
        let revision = self.restored_ms.saturating_mul(1_000).min(self.revision);
        Mark { revision, unix_ms: self.restored_ms.min(self.unix_ms) }
    }

    /// The time before which the ring may lack rows.
    pub(crate) fn history_since_ms(&self) -> u64 {
        // Rows of a mark's very millisecond may be gone too.
        let past = |mark: Mark| if mark.unix_ms == 0 { 0 } else { mark.unix_ms + 1 };
        past(self.history.dropped()).max(self.archive.restored_since_ms.unwrap_or(past(self.restored_at())))
    }
}

fn row_of(entry: &Entry) -> Row {
    let (gave, got) = entry.sides();
    Row { unix_ms: entry.unix_ms, id: entry.id(), version: entry.version, with: entry.with.into(), gave, got, by: None }
}
