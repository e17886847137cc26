//! Taking a running world's backup, with no transfer in half and no send lost or repeated, and restoring it.
//!
//! The taker *freezes* every shard, which logs a *cut*: an effect that keeps a copy of the ledger. The shard works on, but
//! treats all later entries as unsaved, so no one learns of them. Once all are frozen the taker *captures* each cut, which
//! also thaws its shard. So whatever a capture holds was done before anyone could know of a change that the captures
//! lack: they are one moment of the world. A freeze lapses by itself, and `cutter` keeps it short.
//!
//! From then on each shard is read by itself, from whoever owns it. A failover, a move or a split costs only the pages
//! that had been read of that shard.
//!
//! A trade goes: hold (participant), `Vote`, verdict (coordinator), `Commit`, release (participant), `Settled`, and
//! the verdict is dropped. A hold therefore counts exactly if some capture has its verdict. A send goes: outbox,
//! `Letters`, outcome (receiver), `Receipts`, out of the outbox, and only then is the outcome dropped. A send in an
//! outbox is therefore undelivered exactly if no capture has its receipt.
//!
//! A write or a call has a handler to answer, so a restore posts it again even if it had arrived, under an idempotency
//! key. Its receiver gets that key beforehand, with the outcome or with the handler that is still working on it.
//!
//! A restore makes the objects first. One with anything to run is *dormant*, and takes no event until its handlers,
//! letters, timers, watches and stores are all back. So nothing runs in a world that lacks a part. The shards' clocks
//! stand still until every object has started, so no one's wait runs out for an object that is still dormant. Until then
//! every shard is also closed to clients.

mod blocks;
mod checks;
mod cutter;
pub mod file;
mod plan;
pub mod records;
mod restoring;

pub use blocks::header_in_file;
pub use checks::{NUMBER_END, require};
pub use cutter::{Cut, Cutter, Round, may_pass};
pub use plan::{Request, Restore, Stage, can_go_on_after, is_done, requests_in};
pub use restoring::{is_restored_key, pieces_of};

use crate::deliveries::Delivery;
use crate::directory::Directory;
use crate::protocol::{Outcome, TransferRecord, Write};
use crate::serial::{Serial, encode_with_serial};
use crate::tokens::TokenRecord;
use crate::{Code, Items, Name, Offer, Packed, Reign, Set, ShardMap, Slot, slot_of};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const FREEZE_MS: u32 = 1_000;
/// How often a taker sends `Keep`.
pub const KEEP_MS: u32 = 1_000;
/// A page ends with the record that takes it past this.
pub const PAGE_BYTES: usize = 256 << 10;

/// Only operators may ask. `take` is a random number that names one attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Backup {
    /// How many objects and scripts the shard has, in `Reply::Version`.
    Count,
    /// Lapses by itself after `ms`, at most [`FREEZE_MS`].
    Freeze {
        take: u64,
        ms: u32,
    },
    /// Answered with `Reply::Captured`, or `conflict` if the freeze has lapsed or the owner has changed.
    Capture {
        take: u64,
    },
    /// Answered with `Reply::Page`: the one after this position, or else the first.
    Page {
        take: u64,
        after: Option<Position>,
    },
    /// A cut that no one asks about is dropped after a minute.
    Keep {
        take: u64,
    },
    /// Thaws the shard and drops the cut.
    Abandon {
        take: u64,
    },
    Small(Small),
    /// Gives the letter's receiver, which is the request's object, the outcome under the letter's key.
    RestoreAnswer {
        letter: Box<Letter>,
        outcome: Outcome,
    },
    /// Adds these to the shard's history, oldest first.
    RestoreHistory(Vec<Transfer>),
    /// Gives a dormant object one of its suspended handlers. Its outcome will go under the key of `caller`.
    RestoreHandler {
        frame: Vec<u8>,
        code: Source,
        caller: Option<Box<Letter>>,
    },
    /// Posts these in order, from the request's object, which may be gone. This comes after every handler and key.
    RestoreLetters(Vec<Letter>),
    /// Part of a request whose encoding has this hash. If an earlier part is missing it is `refused`: send all again.
    Piece {
        hash: u128,
        at: usize,
        is_last: bool,
        bytes: Vec<u8>,
    },
    /// Gives a dormant object some keys of one of its stores.
    RestoreStore(StorePart),
    /// Gives a dormant object a send, timer or watch that waits for another try, or has failed.
    RestoreDelivery(Box<Delivery>),
    /// Moves the shard's clock and count of versions up to these, stops the clock, and keeps backups from being taken.
    BeginRestore {
        slots: (Slot, Slot),
        clock_ms: u64,
        revision: u64,
    },
    /// Starts the clock again, and allows backups.
    FinishRestore {
        slots: (Slot, Slot),
    },
    /// Small requests for one shard, each with its object. The owner stops at the first that it cannot do at once, and says
    /// in `Reply::Version` how many it has done.
    Batch(Vec<(Name, Small)>),
    /// For the directory's shard. `Reply::Result` has the encoding of the cut's [`Lists`] from this byte on, as text, and its
    /// whole length as the version.
    Lists {
        take: u64,
        from: usize,
    },
    /// Takes the place of `Page`, which only the commands of 0.2.0 and earlier send, and which is refused.
    PageWithSerials {
        take: u64,
        after: Option<Position>,
    },
    /// Begins a restore at [`CLAIMED`]'s shard, or gets `exists` if any has ever begun there. So no two write to one cluster.
    ClaimForRestore,
    Archive(crate::archive::Ask),
}

/// The object that every `Backup::ClaimForRestore` is for. It need not exist.
pub const CLAIMED: Name = Name::new_static("restore");

/// What the directory keeps beside its map and revocations.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Lists {
    pub tokens: Vec<TokenRecord>,
    pub wards: Vec<(u64, Vec<u64>)>,
    pub suspended_creators: Vec<Name>,
}

/// The requests that a restore may have for every object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Small {
    /// Makes the request's object, with a later version, and runs no `_init`.
    Object { object: Object, is_dormant: bool },
    /// The request's object is any in the key's shard.
    Key(Box<Key>),
    /// Gives a dormant object one of its timers.
    Timer(Timer),
    /// Wakes a dormant object, and starts its watches. This comes after all its parts.
    Start { awaits_init: bool, watches: Vec<Watch> },
}

impl Backup {
    /// Whether it begins or ends a freeze, measures how long one must be, or keeps a cut.
    pub fn is_urgent(&self) -> bool {
        use Backup::*;
        matches!(self, Count | Freeze { .. } | Capture { .. } | Keep { .. } | Abandon { .. })
    }
}

/// Where a page ends, which only the reign that gave it can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub reign: Reign,
    pub at: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Captured {
    pub first_slot: Slot,
    pub last_slot: Slot,
    /// The holds that are committed: each participant's slot, and its hold's number.
    pub verdicts: Vec<(Slot, u64)>,
    /// The letters that have been taken here. A refused send stays in the backup, beside its `Answer`.
    pub received: Vec<LetterId>,
    pub objects: u64,
    /// About how much its pages will hold.
    pub bytes: usize,
    /// From the directory's shard, for its revocations.
    pub directory: Option<Directory>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub scripts: Vec<Script>,
    pub rows: Vec<Row>,
    pub keys: Vec<Key>,
    pub letters: Vec<Letter>,
    pub answers: Vec<Answer>,
    /// Oldest first. A shard's come before its rows, whose holds may add later ones.
    pub transfers: Vec<Transfer>,
    pub handlers: Vec<Handler>,
    /// The code of `handlers`.
    pub sources: Vec<Source>,
    /// Each with its object.
    pub stores: Vec<(Name, StorePart)>,
    pub deliveries: Vec<(Name, Delivery)>,
    /// The time of the shard's latest change.
    pub unix_ms: u64,
    /// The shard's clock, and its count of versions.
    pub clock_ms: u64,
    pub revision: u64,
    /// A new owner begins again, and the shard's earlier pages must then be dropped.
    pub is_first: bool,
    pub next: Option<Position>,
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    pub creator: Name,
    pub name: Name,
    pub source: String,
    /// What a rollback would bring back.
    pub previous: Option<String>,
    /// Every version that it keeps, in the order of their deploys.
    #[serde(default)]
    pub versions: Vec<String>,
    /// The places in `versions` of those before `previous`, the one that ran last first.
    #[serde(default)]
    pub older: Vec<usize>,
    /// That of each of `versions`.
    #[serde(default)]
    pub state_versions: Vec<u32>,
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
    /// None for 1.
    #[serde(default)]
    pub state_version: Option<u32>,
    /// As `made_by` takes it. Without it, none of the transfers counts as its own.
    #[serde(default)]
    pub life: Option<u64>,
    #[serde(default)]
    pub stay: Option<Box<crate::presence::Stay>>,
    #[serde(default)]
    pub sensors: Vec<crate::space::Sensor>,
}

/// A stored life below this is the low bits of the version at which its object was made, which can be counted back from its
/// present one. Versions leap at a restore, so a restored object's life is that whole version plus this.
const WHOLE_LIFE: u64 = 1 << 32;

/// The latest version at which an object with this version and stored life can have been made.
pub fn made_by(version: u64, life: u64) -> u64 {
    life.checked_sub(WHOLE_LIFE).unwrap_or_else(|| version.saturating_sub(version.wrapping_sub(life) % WHOLE_LIFE))
}

/// The same life, in the form that holds whatever the object's version becomes.
pub fn whole_life(version: u64, life: u64) -> u64 {
    made_by(version, life) + WHOLE_LIFE
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    pub number: u64,
    pub coordinator: Name,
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
#[serde(remote = "Self")]
pub struct Timer {
    pub name: Name,
    pub in_ms: u64,
    pub every_ms: Option<u64>,
    pub args: Packed,
    #[serde(skip)]
    pub serial: Option<Serial>,
}

encode_with_serial!(Timer, name);

/// Follows the handler's name in a watch, a letter or a refused send, if a client named its target as an avatar. No handler's
/// own name can end so.
const ON_AVATAR: &str = "#avatar";

pub fn with_avatar_mark(handler: Name, is_on_avatar: bool) -> Name {
    if is_on_avatar { crate::format_name!("{handler}{ON_AVATAR}") } else { handler }
}

/// The handler's own name, and whether it had the mark.
pub fn split_avatar_mark(handler: &str) -> (&str, bool) {
    handler.strip_suffix(ON_AVATAR).map_or((handler, false), |handler| (handler, true))
}

/// Follows the handler's name, before that mark, in a send that goes back to its sender since its receiver is gone.
pub const RETURNED: &str = "#returned";

/// Of a letter or a refused send.
fn without_marks(handler: &str) -> &str {
    let handler = split_avatar_mark(handler).0;
    let handler = crate::messages::Purpose::split(handler).map_or(handler, |(handler, _)| handler);
    handler.strip_suffix(RETURNED).unwrap_or(handler)
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub target: Name,
    pub handler: Name,
    pub max_age_ms: u32,
    pub gap_ms: u32,
    #[serde(default)]
    pub told: Told,
}

/// What a watch was told in its last run that had an effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Told {
    /// Of its last view. It is 0 before the first, and in a restored world, where every object has a new version.
    pub version: u64,
    /// What `_watch_lost` was told, if there has been no view since.
    pub lost: Option<Code>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StorePart {
    pub store: Name,
    pub entries: Vec<crate::stores::Entry>,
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

/// A key's `to_version` if the transfer's receiver had not answered by the cut. The restore gives it a number.
pub const UNKNOWN_VERSION: u64 = 0;

/// What a letter was known by in the world that was backed up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LetterId {
    pub session: u64,
    /// Orders one object's letters.
    pub number: u64,
}

/// The handlers that wait for a call, however indirectly, and hold claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Callers {
    /// Each claim's token, and which of its handler's calls this is under.
    pub claims: Vec<(u64, u32)>,
    /// Of the innermost call.
    pub timeout_ms: u32,
}

impl Callers {
    /// Which of a handler's calls this is. Tries under one key are one call, since the later ones join the first.
    pub fn call(ticket: u32, to: &str, key: Option<&str>) -> u32 {
        let hash = |key: &str| xxh3_64_with_seed(key.as_bytes(), xxh3_64(to.as_bytes())) as u32;
        key.map_or(ticket, |key| hash(key) | 1 << 31)
    }
}

/// A script's send, write or call that was on its way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Letter {
    pub id: LetterId,
    pub from: Name,
    pub from_creator: Name,
    pub depth: u8,
    #[serde(default)]
    pub callers: Option<Callers>,
    pub to: Name,
    pub body: Body,
    /// Every write and call has one.
    pub key: Option<Name>,
    /// The script gave no key, so the backup made one.
    pub is_key_new: bool,
    #[serde(skip)]
    pub serial: Option<Serial>,
}

encode_with_serial!(Letter, from_creator);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Body {
    Send { name: Name, args: Packed },
    Call { name: Name, args: Packed, offer: Option<Offer> },
    Write(Write),
}

/// The outcome of a write or a call, which its sender may not have heard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub letter: LetterId,
    pub outcome: Outcome,
}

/// A row of an object's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub id: Name,
    pub record: TransferRecord,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handler {
    pub object: Name,
    /// The hash of its `Source`.
    pub code: u128,
    /// Its event, notes and waits, which only an owner can read.
    pub frame: Vec<u8>,
    /// The call that it will answer.
    pub caller: Option<LetterId>,
}

/// The code that a handler began with. Its script may have been deployed again since.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub hash: u128,
    pub name: Name,
    pub text: String,
    /// As in `Op::RestoreScript`.
    #[serde(default)]
    pub is_unversioned: bool,
}

/// What all the captures together say of the trades and sends that were under way.
#[derive(Default)]
pub struct Settlement {
    verdicts: Set<(Slot, u64)>,
    received: Set<LetterId>,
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
        self.verdicts.contains(&(slot_of(id), hold.number))
    }

    /// Applies the committed holds and drops the rest, and drops the sends that have arrived.
    pub fn settle(&self, page: &mut Page) {
        for Row { id, object, holds, .. } in &mut page.rows {
            for hold in holds.drain(..).filter(|hold| self.is_committed(id, hold)) {
                object.items = object.items.minus(&hold.debit).plus(&hold.credit);
                object.version = object.version.max(hold.number);
                let Hold { coordinator: with, debit: gave, credit: got, .. } = hold;
                let record = TransferRecord { with, gave, got, version: object.version, unix_ms: page.unix_ms };
                page.transfers.push(Transfer { id: id.clone(), record });
            }
        }
        page.letters.retain(|letter| letter.key.is_some() || !self.received.contains(&letter.id));
    }
}

/// One id in each shard, in order of slot. Requests are routed by their object, so these address whole shards.
pub fn shard_addresses(map: &ShardMap) -> Vec<Name> {
    map.addresses()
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
