//! Taking a running world's backup, with no transfer in half, and restoring it.
//!
//! A trade goes: hold (participant), `Vote`, verdict (coordinator), `Commit`, release (participant), `Settled`, and
//! the verdict is dropped. The taker *freezes* every shard, which then puts off those three messages. Once all are
//! frozen it *captures* each, which also thaws it. So each step that a capture holds was caused before all were frozen,
//! and the other side's capture holds its cause:
//!
//! - With a verdict, there is its hold or the release.
//! - With a release, there is the coordinator's half.
//! - With a hold whose trade is committed on the other side, there is still the verdict.
//!
//! A hold therefore counts exactly if some capture has its verdict. Only trades wait, and for one round of requests.

use crate::{Items, Name, Packed, Set, ShardMap, Slot, format_name};
use serde::{Deserialize, Serialize};

pub const FREEZE_MS: u32 = 1_000;

/// Only operators may ask. `take` is a random number that names one attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Backup {
    /// How many objects and scripts the shard has, in `Reply::Version`.
    Count,
    /// Lapses by itself after `ms`, at most [`FREEZE_MS`].
    Freeze { take: u64, ms: u32 },
    /// Answered with `Reply::Captured`, or `conflict` if the freeze has lapsed or the owner has changed.
    Capture { take: u64 },
    /// Answered with `Reply::Page`. The first is at 0, and the last frees the capture.
    Page { take: u64, at: u64 },
    /// Thaws the shard and frees the capture.
    Abandon { take: u64 },
    /// Makes the request's object, with a later version, and runs no `_init`.
    RestoreObject(Object),
    /// Starts its timers and watches. This comes last, so that no handler runs in a world that lacks objects.
    RestorePlans(Plans),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captured {
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// The holds that are committed: each participant, and its hold's number.
    pub verdicts: Vec<(Name, u64)>,
    pub objects: u64,
    /// What the backup leaves out.
    pub suspended_handlers: u64,
    pub undelivered_messages: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub scripts: Vec<Script>,
    pub rows: Vec<Row>,
    pub next: Option<u64>,
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    pub creator: Name,
    pub name: Name,
    pub source: String,
    /// What a rollback would bring back.
    pub previous: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub id: Name,
    pub object: Object,
    pub plans: Option<Plans>,
    pub holds: Vec<Hold>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Object {
    pub creator: Name,
    pub script: Option<Name>,
    pub state: Packed,
    pub items: Items,
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub number: u64,
    pub debit: Items,
    pub credit: Items,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Plans {
    pub timers: Vec<Timer>,
    pub watches: Vec<Watch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timer {
    /// Empty for an `_init` that has not run yet.
    pub name: Name,
    pub in_ms: u64,
    pub every_ms: Option<u64>,
    pub args: Packed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub target: Name,
    pub handler: Name,
    pub max_age_ms: u32,
    pub gap_ms: u32,
}

impl Row {
    /// Applies the holds that are among all the captures' `verdicts`, and drops the rest.
    pub fn settle(&mut self, verdicts: &Set<(Name, u64)>) {
        for hold in self.holds.drain(..).filter(|hold| verdicts.contains(&(self.id.clone(), hold.number))) {
            self.object.items = self.object.items.minus(&hold.debit).plus(&hold.credit);
        }
    }
}

/// One id in each shard. Requests are routed by their object, so these address whole shards.
pub fn shard_addresses(map: &ShardMap) -> Vec<Name> {
    let mut found = Set::default();
    let ids = (0u64..).map(|number| format_name!("shard-{number}"));
    ids.filter(|id| found.insert(map.shard_of(id).id)).take(map.shards.len()).collect()
}

/// Whether the captures hold every slot exactly once. They do not if a shard split after the map was read.
pub fn cover_the_world<'a>(captures: impl IntoIterator<Item = &'a Captured>) -> bool {
    let mut ranges: Vec<_> =
        captures.into_iter().map(|it| (u64::from(it.first_slot), u64::from(it.last_slot))).collect();
    ranges.sort_unstable();
    ranges.into_iter().try_fold(0, |next, (first, last)| (first == next).then_some(last + 1)) == Some(1 << Slot::BITS)
}
