//! The archive: a copy of every shard's history, and backups between which each shard gives only its changes.
//!
//! **History.** The archiver asks each shard for the rows after a revision, and saves them together with its new `Cursor`.
//! The next question thus says what is safe, and the shard keeps the rest up to a bound. Revisions rise through failovers and
//! splits, so one number for each range of slots says exactly which rows have been copied.
//!
//! **Increments.** Each is an ordinary cut (see `backup`), of which a shard gives what has changed since its revision in an
//! earlier cut. `chain` lays the increments over a whole backup.
//!
//! **Parts.** Several processes may each take a `Part` of the slots. Those of a restore keep in step through `Ask::Attend`.

pub mod chain;
mod cursor;
mod part;

pub use cursor::{Cursor, Mark};
pub use part::{Attendance, Part, Stage};

use crate::backup::{Backup, Page, Position};
use crate::protocol::{Op, Reply};
use crate::{Items, Name, Slot};
use serde::{Deserialize, Serialize};

/// The first and the last of a range.
pub type Slots = (Slot, Slot);

pub const ALL_SLOTS: Slots = (0, Slot::MAX);
/// A range with no slot in it.
pub const NO_SLOTS: Slots = (1, 0);
/// The time of the newest moment that can be restored, while an archiver has begun and there is none.
pub const NEVER_MS: u64 = 1;

/// The slots that are in both ranges.
pub fn overlap(one: Slots, other: Slots) -> Option<Slots> {
    Some((one.0.max(other.0), one.1.min(other.1))).filter(|(first, last)| first <= last)
}

/// Only operators may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Has the shard keep its unread rows and note its changes, if it does not already.
    Begin,
    /// Answered with `Answer::Rows`. The asker has saved the rows of these slots up to revision `after`.
    Rows { slots: Slots, after: u64 },
    /// A page of a cut, with only the changes after revision `since` if the shard knows those. Answered with `Answer::Changes`.
    Changes { take: u64, since: Option<u64>, after: Option<Position> },
    /// The cut that the shard made at this revision can be restored, so the next increment begins there.
    Restorable { revision: u64, unix_ms: u64 },
    /// The time before which the shard's history may lack rows, in `Reply::Count`.
    HistorySince,
    /// Follows a restore's beginning, with what its backup says of that time. It is a `conflict` if the shard no longer
    /// has these slots.
    Restore { slots: Slots, history_since_ms: u64 },
    /// For the shard of `backup::CLAIMED`. Answered with `Answer::Attendance`.
    Attend(Attendance),
    /// That of the request's object, in `Reply::Count`.
    StateVersion,
    /// As `Begin`, for one of several archives. Since format 10.
    BeginFor { reader: u64 },
    /// As `Rows`, for one of several archives. Since format 10.
    RowsFor { reader: u64, slots: Slots, after: u64 },
    /// Since format 10, as is the next. That of the request's object, in `Answer::Standing`.
    Standing,
    /// This creator's objects in the region that the request names, apart from things, in order from the id past `after`.
    /// Answered with `Answer::Lives`: up to `LIST_PAGE` of them, all of one moment.
    Tenants { creator: Name, after: Name },
}

impl Ask {
    pub fn into_op(self) -> Op {
        Op::Backup(Box::new(Backup::Archive(self)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Rows(Rows),
    Changes(Box<Changes>),
    Attendance {
        /// Each with the time since it was heard.
        parts: Vec<(Attendance, u32)>,
        is_restored: bool,
    },
    /// None if there is no such object.
    Standing(Option<crate::mending::Standing>),
    Lives(Vec<(Name, u32)>),
}

impl Answer {
    pub fn of(reply: Reply) -> Option<Answer> {
        if let Reply::Archive(answer) = reply { Some(*answer) } else { None }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Answer::Rows(rows) => rows.rows.iter().map(Row::bytes).sum(),
            Answer::Changes(changes) => changes.page.bytes,
            Answer::Attendance { parts, .. } => 64 * parts.len(),
            Answer::Standing(_) => 0,
            Answer::Lives(lives) => lives.iter().map(|(id, _)| 32 + id.len()).sum(),
        }
    }
}

/// A page of a shard's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// Those that were asked for and that the shard has, if any.
    pub slots: Option<Slots>,
    /// The shard has dropped rows that the asker lacks, up to this time.
    pub lost_until_ms: Option<u64>,
    /// Oldest first.
    pub rows: Vec<Row>,
    /// Where the next page begins. No later row has an earlier time, unless a clock goes back.
    pub through: Mark,
    /// The shard has no later rows yet.
    pub is_last: bool,
}

/// One side of one leg of a trade, or a mint or a burn. Its items have their properties.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub unix_ms: u64,
    pub id: Name,
    pub version: u64,
    pub with: Name,
    pub gave: Items,
    pub got: Items,
    /// The token's holder, if a client made the change itself.
    pub by: Option<Name>,
}

impl Row {
    pub fn bytes(&self) -> usize {
        32 + self.id.len() + self.with.len() + self.gave.0.bytes().len() + self.got.0.bytes().len()
    }
}

/// A page of a cut. Handlers, letters, answers and deliveries are always all there, since they seldom outlast an interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    /// A nil in one of its stores stands for a key that has been removed.
    pub page: Page,
    /// Without it, the pages hold the whole shard.
    pub since: Option<u64>,
    /// What earlier cuts hold of these objects and scripts no longer counts.
    pub gone: Vec<Name>,
    /// Likewise for these keys, which were forgotten before their time.
    pub forgotten_keys: Vec<u128>,
    /// How many rows of history the page has left out, since earlier cuts have them.
    pub older_transfers: u64,
    /// The clock that the shard's timers run on.
    pub timer_ms: u64,
}

impl Changes {
    /// Also takes a page of an ordinary backup.
    pub fn of(reply: Reply) -> Option<Changes> {
        match reply {
            Reply::Page(page) => Some(Changes { page: *page, ..Changes::default() }),
            reply => {
                let Answer::Changes(changes) = Answer::of(reply)? else { return None };
                Some(*changes)
            }
        }
    }
}
