//! An owner's answers to the command `archive`. `lanternfall_model::archive` has the protocol.

use crate::context::Context;
use crate::ledger::{ArchiveEffect, Effect};
use crate::owner::Owner;
use lanternfall_model::archive::{Answer, Ask, Cursor, Mark, Rows, Slots, overlap};
use lanternfall_model::backup::require;
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Code, Error, Name};

/// Of unread rows, and again of notes. A small shard keeps an eighth of its budget.
const KEPT_BYTES_MAX: usize = 32 << 20;
/// How far the history has been read is logged at most this often.
const LOG_INTERVAL_MS: u64 = 1_000;
/// An archiver that finds nothing to read is logged this often, so that it does not lapse.
const IDLE_LOG_INTERVAL_MS: u64 = 3_600_000;
const LAPSE_MS: u64 = 24 * 3_600_000;

/// What this reign has heard from the archiver's parts, of which several may each read some of its slots.
#[derive(Default)]
pub struct Archiver {
    saved: Cursor,
    /// The revision of the latest page that had any rows.
    given: u64,
}

impl Owner {
    pub(super) fn answer_archiver(&mut self, id: &Name, ask: &Ask, cx: &mut Context) -> Outcome {
        let answer = match *ask {
            Ask::Begin | Ask::Rows { .. } if self.books.is_restoring => {
                return Err(Code::Invalid.because("a restore into this cluster has not finished"));
            }
            Ask::Begin => {
                self.log_reading(cx);
                None
            }
            Ask::Rows { slots, after } => Some(Answer::Rows(self.give_rows(slots, after, cx)?)),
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
            Ask::Attend(attendance) => Some(Answer::Attendance {
                parts: self.backups.parts.attend(attendance, cx.link.now)?,
                is_restored: self.books.restored_ms > 0 && !self.books.is_restoring,
            }),
        };
        Ok(answer.map_or(Reply::Version(0), |answer| Reply::Archive(Box::new(answer))))
    }

    fn give_rows(&mut self, slots: Slots, after: u64, cx: &Context) -> Result<Rows, Error> {
        let Some(own) = overlap(slots, self.own_slots()) else {
            return Ok(self.books.rows_after(slots, after));
        };
        if after > self.books.revision {
            return Err(
                Code::Invalid.because("the archive has rows that this cluster has never had, so use a new folder")
            );
        }
        self.backups.archiver.saved.advance(own, Mark { revision: after, unix_ms: 0 });
        self.log_reading(cx);
        let rows = self.books.rows_after(own, after);
        if !rows.rows.is_empty() || !rows.is_last {
            self.backups.archiver.given = rows.through.revision.max(self.backups.archiver.given);
        }
        Ok(rows)
    }

    fn own_slots(&self) -> Slots {
        (self.books.first_slot, self.books.last_slot)
    }

    fn log_reading(&mut self, cx: &Context) {
        let Archiver { saved, given } = &self.backups.archiver;
        let revision = saved.least_within(self.own_slots());
        let is_due = self.books.archive.kept().is_none_or(|kept| {
            let has_news = kept.unread.read < revision.min(*given);
            self.books.now_ms >= kept.read_at_ms + if has_news { LOG_INTERVAL_MS } else { IDLE_LOG_INTERVAL_MS }
        });
        if is_due {
            let bytes_max = KEPT_BYTES_MAX.min(self.books.capacities.shard_bytes / 8);
            self.record_for_archive(ArchiveEffect::Read { revision, bytes_max }, cx);
        }
    }

    pub(super) fn check_archiver(&mut self, cx: &Context) {
        if self.books.archive.kept().is_some_and(|kept| self.books.now_ms >= kept.read_at_ms + LAPSE_MS) {
            self.record_for_archive(ArchiveEffect::Lapse, cx);
        }
    }

    fn record_for_archive(&mut self, effect: ArchiveEffect, cx: &Context) {
        self.record(Effect::Archive(Box::new(effect)), cx);
    }
}
