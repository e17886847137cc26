//! An owner's answers to the command `archive`. `lanternfall_model::archive` has the protocol.

use crate::context::Context;
use crate::ledger::{ARCHIVE_LAPSE_MS, ArchiveEffect, Effect, UNNAMED_ARCHIVE};
use crate::owner::Owner;
use lanternfall_model::archive::{Answer, Ask, Cursor, Mark, NEVER_MS, Rows, Slots, overlap};
use lanternfall_model::backup::require;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Code, Error, Map, Name};

/// Of unread rows, and again of notes. A small shard keeps an eighth of its budget.
const KEPT_BYTES_MAX: usize = 32 << 20;
/// How far the history has been read is logged at most this often.
const LOG_INTERVAL_MS: u64 = 1_000;
/// An archiver that finds nothing to read is logged this often, so that it does not lapse.
const IDLE_LOG_INTERVAL_MS: u64 = 3_600_000;

/// What this reign has heard from each archive.
pub type Archivers = Map<u64, Archiver>;

/// An archive may have several parts, which each read some of the shard's slots.
#[derive(Default)]
pub struct Archiver {
    saved: Cursor,
    /// The revision of the latest page that had any rows.
    given: u64,
}

impl Owner {
    pub(super) fn answer_archiver(&mut self, id: &Name, ask: &Ask, cx: &mut Context) -> Outcome {
        let answer = match *ask {
            Ask::Begin | Ask::BeginFor { .. } | Ask::Rows { .. } | Ask::RowsFor { .. } if self.books.is_restoring => {
                return Err(Code::Invalid.because("a restore into this cluster has not finished"));
            }
            Ask::Begin => {
                self.log_reading(UNNAMED_ARCHIVE, cx);
                None
            }
            Ask::BeginFor { reader } => {
                self.log_reading(reader, cx);
                None
            }
            Ask::Rows { slots, after } => Some(Answer::Rows(self.give_rows(UNNAMED_ARCHIVE, slots, after, cx)?)),
            Ask::RowsFor { reader, slots, after } => Some(Answer::Rows(self.give_rows(reader, slots, after, cx)?)),
            Ask::Changes { take, since, after } => {
                Some(Answer::Changes(Box::new(self.page(take, since, after, cx.link.now)?)))
            }
            Ask::Restorable { revision, unix_ms } => {
                self.record_for_archive(ArchiveEffect::Restorable { revision, unix_ms }, cx);
                None
            }
            Ask::HistorySince => return Ok(Reply::Count(self.books.history_since_ms())),
            Ask::Restore { slots: (first, last), history_since_ms } => {
                self.check_not_split(first).and(self.check_not_split(last))?;
                require(self.books.is_restoring, "the shard is not being restored")?;
                self.record_for_archive(ArchiveEffect::Restore { history_since_ms }, cx);
                None
            }
            Ask::StateVersion => return Ok(Reply::Count(self.books.state_version_of(id).into())),
            Ask::Standing => Some(Answer::Standing(self.standing_of(id))),
            Ask::Tenants { ref creator, ref after } => Some(Answer::Lives(self.tenants_of(id, creator, after))),
            Ask::Attend(attendance) => Some(Answer::Attendance {
                parts: self.backups.parts.attend(attendance, cx.link.now)?,
                is_restored: self.books.restored_ms > 0 && !self.books.is_restoring,
            }),
        };
        Ok(answer.map_or(Reply::Version(0), |answer| Reply::Archive(Box::new(answer))))
    }

    fn give_rows(&mut self, reader: u64, slots: Slots, after: u64, cx: &Context) -> Result<Rows, Error> {
        let Some(own) = overlap(slots, self.own_slots()) else {
            return Ok(self.books.rows_after(slots, after));
        };
        if after > self.books.revision {
            return Err(
                Code::Invalid.because("the archive has rows that this cluster has never had, so use a new folder")
            );
        }
        self.backups.archivers.entry(reader).or_default().saved.advance(own, Mark { revision: after, unix_ms: 0 });
        self.log_reading(reader, cx);
        let mut rows = self.books.rows_after(own, after);
        if !rows.rows.is_empty() || !rows.is_last {
            let given = &mut self.backups.archivers.entry(reader).or_default().given;
            *given = rows.through.revision.max(*given);
        }
        if rows.is_last {
            // A row has its entry's time, so every later row is then of this moment or a later one.
            self.books.close_entry(1);
            rows.through.unix_ms = rows.through.unix_ms.max(cx.link.unix_ms);
        }
        Ok(rows)
    }

    fn own_slots(&self) -> Slots {
        (self.books.first_slot, self.books.last_slot)
    }

    fn log_reading(&mut self, reader: u64, cx: &Context) {
        let (slots, is_shared) = (self.own_slots(), crate::previous::knows_one_archive(cx.link.format));
        let Archiver { saved, given } = self.backups.archivers.entry(reader).or_default();
        let (reader, revision) = if is_shared { (UNNAMED_ARCHIVE, 0) } else { (reader, saved.least_within(slots)) };
        let is_due = self.books.archive.last_read_by(reader).is_none_or(|(read, at_ms)| {
            let has_news = read < revision.min(*given);
            self.books.now_ms >= at_ms + if has_news { LOG_INTERVAL_MS } else { IDLE_LOG_INTERVAL_MS }
        });
        if is_due {
            let bytes_max = self.unread_bytes_max();
            let effect = match is_shared {
                true => ArchiveEffect::Read { revision, bytes_max },
                false => ArchiveEffect::ReadBy { reader, revision, bytes_max },
            };
            self.record_for_archive(effect, cx);
        }
        if self.books.archive.restorable_ms == 0 {
            self.record_for_archive(ArchiveEffect::Restorable { revision: 0, unix_ms: NEVER_MS }, cx);
        }
    }

    pub(super) fn check_archiver(&mut self, cx: &Context) {
        if self.books.archive.kept().is_some_and(|kept| self.books.now_ms >= kept.read_at_ms + ARCHIVE_LAPSE_MS) {
            self.record_for_archive(ArchiveEffect::Lapse, cx);
        }
        // While the archiver is away, the node may come to have less room than when the bound was logged.
        let bytes_max = self.unread_bytes_max();
        if self.books.archive.kept().is_some_and(|kept| kept.unread.bytes() > bytes_max) {
            self.record_for_archive(ArchiveEffect::Read { revision: 0, bytes_max }, cx);
        }
    }

    fn unread_bytes_max(&self) -> usize {
        KEPT_BYTES_MAX.min(self.buffer_bytes(8))
    }

    fn record_for_archive(&mut self, effect: ArchiveEffect, cx: &Context) {
        self.record(Effect::Archive(Box::new(effect)), cx);
    }
}
