//! Taking a running world's backup, with no transfer in half and no send lost or repeated, and restoring it.
//!
//! The taker *freezes* every shard, which then puts off the messages of trades and letters that would change its ledger.
//! Once all are frozen it *captures* each one's saved ledger, which also thaws it. So each step that a capture holds
//! was caused before all were frozen, and the other side's capture holds its cause.
//!
//! A trade goes: hold (participant), `Vote`, verdict (coordinator), `Commit`, release (participant), `Settled`, and
//! the verdict is dropped. A hold therefore counts exactly if some capture has its verdict. A send goes: outbox,
//! `Letters`, outcome (receiver), `Receipts`, out of the outbox, and only then is the outcome dropped. A send in an
//! outbox is therefore undelivered exactly if no capture has its outcome.
//!
//! A restore makes the objects first. One with anything to run is *dormant*, and takes no event until its handlers,
//! sends, timers and watches are all back. So nothing runs in a world that lacks a part.

use crate::protocol::Outcome;
use crate::{Items, Map, Name, Packed, Set, ShardMap, Slot, format_name, slot_of};
use serde::{Deserialize, Serialize};

pub const FREEZE_MS: u32 = 1_000;
/// A larger suspended handler would not fit in a request beside its source, and is left out.
pub const HANDLER_BYTES: usize = 440 << 10;
const SENDS_BYTES: usize = 256 << 10;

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
    RestoreObject { object: Object, is_dormant: bool },
    /// The request's object is any in the key's shard.
    RestoreKey(Key),
    /// Gives a dormant object one of its suspended handlers.
    RestoreHandler { frame: Vec<u8>, code: Source },
    /// Gives a dormant object one of its timers.
    RestoreTimer(Timer),
    /// Posts these in order, from the request's object, which may be gone. This comes after every handler and key.
    RestoreSends(Vec<Send>),
    /// Wakes a dormant object, and starts its watches. This comes last.
    Start { awaits_init: bool, watches: Vec<Watch> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captured {
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// The holds that are committed: each participant, and its hold's number.
    pub verdicts: Vec<(Name, u64)>,
    /// The letters that have an outcome here: each one's session and number.
    pub received: Vec<(u64, u64)>,
    pub objects: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub scripts: Vec<Script>,
    pub rows: Vec<Row>,
    pub keys: Vec<Key>,
    /// Each with its letter's session.
    pub sends: Vec<(u64, Send)>,
    pub handlers: Vec<Handler>,
    /// The code of `handlers`.
    pub sources: Vec<Source>,
    pub handlers_left_out: u64,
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
    /// Its `_init` has not begun.
    pub awaits_init: bool,
    pub timers: Vec<Timer>,
    pub watches: Vec<Watch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Timer {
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

/// An idempotency key's outcome. Only hashes are kept of the key, its holder and its request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key {
    pub hash: u128,
    pub holder: u64,
    pub slot: Slot,
    pub fingerprint: u64,
    pub life_ms: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Send {
    pub from: Name,
    pub from_creator: Name,
    /// Orders one object's sends.
    pub number: u64,
    pub to: Name,
    pub name: Name,
    pub args: Packed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub object: Name,
    /// The hash of its `Source`.
    pub code: u128,
    /// Its event, notes and waits, which only an owner can read.
    pub frame: Vec<u8>,
}

/// The code that a handler began with. Its script may have been deployed again since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub hash: u128,
    pub name: Name,
    pub text: String,
}

/// What all the captures together say of the trades and sends that were under way.
#[derive(Default)]
pub struct Settlement {
    verdicts: Set<(Name, u64)>,
    received: Set<(u64, u64)>,
}

impl Settlement {
    pub fn of(captures: Vec<Captured>) -> Settlement {
        let mut settlement = Settlement::default();
        for captured in captures {
            settlement.verdicts.extend(captured.verdicts);
            settlement.received.extend(captured.received);
        }
        settlement
    }

    pub fn is_committed(&self, id: &Name, hold: &Hold) -> bool {
        self.verdicts.contains(&(id.clone(), hold.number))
    }

    /// Applies the committed holds and drops the rest, and drops the sends that have arrived.
    pub fn settle(&self, page: &mut Page) {
        for Row { id, object, holds, .. } in &mut page.rows {
            for hold in holds.drain(..).filter(|hold| self.is_committed(id, hold)) {
                object.items = object.items.minus(&hold.debit).plus(&hold.credit);
                object.version = object.version.max(hold.number);
            }
        }
        page.sends.retain(|(session, send)| !self.received.contains(&(*session, send.number)));
    }
}

/// The requests that restore these sends. Each round must be answered before the next begins, to keep their order.
pub fn rounds_of(mut sends: Vec<Send>) -> Vec<Vec<(Name, Backup)>> {
    sends.sort_by_key(|send| send.number);
    let mut batches: Map<(usize, Name), Vec<Send>> = Map::default();
    let mut bytes_before: Map<Name, usize> = Map::default();
    for send in sends {
        let bytes = bytes_before.entry(send.from.clone()).or_default();
        let round = *bytes / SENDS_BYTES;
        *bytes += 512 + send.args.bytes().len();
        batches.entry((round, send.from.clone())).or_default().push(send);
    }
    let mut rounds = vec![Vec::new(); batches.keys().map(|(round, _)| round + 1).max().unwrap_or(0)];
    for ((round, from), sends) in batches {
        rounds[round].push((from, Backup::RestoreSends(sends)));
    }
    rounds
}

/// One id in each shard, in order of slot. Requests are routed by their object, so these address whole shards.
pub fn shard_addresses(map: &ShardMap) -> Vec<Name> {
    let mut found = Set::default();
    let ids = (0u64..).map(|number| format_name!("shard-{number}"));
    let mut ids: Vec<_> = ids.filter(|id| found.insert(map.shard_of(id).id)).take(map.shards.len()).collect();
    ids.sort_by_key(|id| slot_of(id));
    ids
}

/// Which of the map's `shard_addresses` is in the same shard as `slot`.
pub fn address_of<'a>(slot: Slot, addresses: &'a [Name], map: &ShardMap) -> &'a Name {
    &addresses[map.shards.partition_point(|shard| shard.first_slot <= slot) - 1]
}

/// Whether the captures hold every slot exactly once. They do not if a shard split after the map was read.
pub fn cover_the_world<'a>(captures: impl IntoIterator<Item = &'a Captured>) -> bool {
    let mut ranges: Vec<_> =
        captures.into_iter().map(|it| (u64::from(it.first_slot), u64::from(it.last_slot))).collect();
    ranges.sort_unstable();
    ranges.into_iter().try_fold(0, |next, (first, last)| (first == next).then_some(last + 1)) == Some(1 << Slot::BITS)
}
