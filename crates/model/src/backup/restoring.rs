//! How a restore shapes its requests.

use super::{Answer, Backup, Body, Letter, LetterId, Small, Transfer, address_of, shard_addresses};
use crate::archive::Slots;
use crate::deliveries::Delivery;
use crate::{Error, Map, Name, ShardMap, format_name, limits, slot_of, wire};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_128;

const PIECE_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = 128 << 10;
/// The keys that a backup made are padded to a length that no script can give one.
const RESTORED_KEY_BYTES: usize = limits::KEY_BYTES + 1;

/// Whether a letter has this key from a restore. No quota applies to it, since its script asked for no key.
pub fn is_restored_key(key: &str) -> bool {
    key.len() == RESTORED_KEY_BYTES
}

/// Requests that may go in any order. Each round must be answered before the next begins.
pub type Round = Vec<(Name, Backup)>;

/// The request itself if it is small. Otherwise its pieces, which go in order, and of which the last gets its outcome.
pub fn pieces_of(request: Backup) -> Vec<Backup> {
    let whole = wire::encode(&request);
    if whole.len() <= PIECE_BYTES {
        return vec![request];
    }
    let hash = xxh3_128(&whole);
    let piece = |(at, bytes): (usize, &[u8])| Backup::Piece {
        hash,
        at,
        is_last: at + bytes.len() == whole.len(),
        bytes: bytes.to_vec(),
    };
    (0..).step_by(PIECE_BYTES).zip(whole.chunks(PIECE_BYTES)).map(piece).collect()
}

/// Timers that tie fire in the order of their arrival, so one object's must stay in one batch.
pub fn are_inseparable(first: &(Name, Small), second: &(Name, Small)) -> bool {
    matches!((first, second), ((id, Small::Timer(_)), (next, Small::Timer(_))) if id == next)
}

/// Puts the small requests for each shard in batches of about so many. `addresses` are the map's.
pub fn batched(requests: Round, batch_len: usize, map: &ShardMap, addresses: &[Name]) -> Round {
    let (mut round, mut open) = (Round::new(), Map::<&Name, (Vec<(Name, Small)>, usize)>::default());
    for (id, request) in requests {
        let Backup::Small(small) = request else {
            round.push((id, request));
            continue;
        };
        let (address, next) = (address_of(slot_of(&id), addresses, map), (id, small));
        let (batch, bytes) = open.entry(address).or_default();
        let is_full = batch.len() >= batch_len || *bytes >= BATCH_BYTES;
        if is_full && batch.last().is_some_and(|last| !are_inseparable(last, &next)) {
            round.push((address.clone(), Backup::Batch(std::mem::take(batch))));
            *bytes = 0;
        }
        *bytes += wire::size(&next);
        batch.push(next);
    }
    let rest = addresses.iter().filter_map(|address| Some((address.clone(), open.remove(address)?.0)));
    round.extend(rest.map(|(address, batch)| (address, Backup::Batch(batch))));
    round
}

/// Batches the rows for each address, in their order.
fn rounds_of<T: Serialize>(rows: Vec<T>, address: impl Fn(&T) -> Name, request: fn(Vec<T>) -> Backup) -> Vec<Round> {
    let mut batches: Map<(usize, Name), Vec<T>> = Map::default();
    let mut bytes_before: Map<Name, usize> = Map::default();
    for row in rows {
        let address = address(&row);
        let bytes = bytes_before.entry(address.clone()).or_default();
        let round = *bytes / BATCH_BYTES;
        *bytes += wire::encode(&row).len();
        batches.entry((round, address)).or_default().push(row);
    }
    let mut rounds = vec![Vec::new(); batches.keys().map(|(round, _)| round + 1).max().unwrap_or(0)];
    for ((round, address), rows) in batches {
        rounds[round].push((address, request(rows)));
    }
    rounds
}

/// A shard drops the rows first that it got first, and may get those of several. An object's keep their order whatever its
/// owners' clocks have said.
fn oldest_first(transfers: Vec<Transfer>) -> Vec<Transfer> {
    let mut latest_ms = Map::<Name, u64>::default();
    let mut timed = Vec::from_iter(transfers.into_iter().map(|transfer| {
        let ms = latest_ms.entry(transfer.id.clone()).or_default();
        *ms = transfer.record.unix_ms.max(*ms);
        (*ms, transfer)
    }));
    timed.sort_by_key(|(ms, _)| *ms);
    timed.into_iter().map(|(_, transfer)| transfer).collect()
}

/// `transfers` has each object's oldest first.
pub fn history_rounds(transfers: Vec<Transfer>, map: &ShardMap) -> Vec<Round> {
    let shards = shard_addresses(map);
    rounds_of(
        oldest_first(transfers),
        |transfer| address_of(slot_of(&transfer.id), &shards, map).clone(),
        Backup::RestoreHistory,
    )
}

/// A backup's letters, and what became of those that had arrived.
#[derive(Default)]
pub struct Mail {
    letters: Vec<Letter>,
    /// Where the letters are whose keys were made by the backup, and so are news to their receivers.
    newly_keyed: Map<LetterId, usize>,
    refusals: Map<LetterId, Error>,
    /// In a part of a restore, the slots whose objects it posts and answers for.
    pub own_slots: Option<Slots>,
}

impl Mail {
    pub fn add(&mut self, mut letter: Letter) {
        if letter.is_key_new {
            letter.key = letter.key.map(|key| format_name!("{:<RESTORED_KEY_BYTES$}", key.as_str()));
            self.newly_keyed.insert(letter.id, self.letters.len());
        }
        self.letters.push(letter);
    }

    fn is_own(&self, id: &Name) -> bool {
        self.own_slots.is_none_or(|(first, last)| (first..=last).contains(&slot_of(id)))
    }

    /// The letter, if its receiver must be told its key.
    pub fn newly_keyed(&self, id: LetterId) -> Option<Box<Letter>> {
        self.newly_keyed.get(&id).map(|at| Box::new(self.letters[*at].clone()))
    }

    pub fn restore_answer(&self, Answer { letter, outcome }: Answer) -> Option<(Name, Backup)> {
        let letter = self.newly_keyed(letter).filter(|letter| self.is_own(&letter.to));
        letter.map(|letter| (letter.to.clone(), Backup::RestoreAnswer { letter, outcome }))
    }

    pub fn add_refusal(&mut self, Answer { letter, outcome }: Answer) {
        self.refusals.extend(outcome.err().map(|error| (letter, error)));
    }

    /// A send that was refused goes on its sender's list of failures. Posted again, it could run after later ones.
    pub fn rounds(&self, unix_ms: u64) -> Vec<Round> {
        let (mut letters, mut refused) = (Vec::new(), Round::new());
        for letter in self.letters.iter().filter(|letter| self.is_own(&letter.from)) {
            let (Body::Send { name, args }, Some(error)) = (&letter.body, self.refusals.get(&letter.id)) else {
                letters.push(letter.clone());
                continue;
            };
            if let Some(entry) = Delivery::refused_send(&letter.to, &letter.from_creator, name, args, error, unix_ms) {
                let entry = Delivery { number: letter.id.number, ..entry };
                refused.push((letter.from.clone(), Backup::RestoreDelivery(Box::new(entry))));
            }
        }
        letters.sort_by_key(|letter| letter.id.number);
        [vec![refused], rounds_of(letters, |letter| letter.from.clone(), Backup::RestoreLetters)].concat()
    }
}
