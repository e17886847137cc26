//! A shard's text in one of the archive's backups, and how a chain of those becomes what one whole backup would have held.
//!
//! A *link* has a shard whole, or only its changes since the link before. The links are read newest first, so the first record
//! of anything is the one that counts. Times in a record count from its own cut, and are brought up to the newest.

use super::{Changes, Slots};
use crate::backup::file::{Line, lines_of};
use crate::backup::{Captured, Page, Settlement, StorePart, Transfer};
use crate::{Name, Packed, Set, script_object_id, slot_of, stores};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, BufRead};

/// A restore sends each part of a store in one request.
const STORE_PART_BYTES: usize = 32 << 10;

/// What a backup says of one shard, beside its text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub slots: Slots,
    pub revision: u64,
    pub clock_ms: u64,
    pub timer_ms: u64,
    /// The revision that these slots had in the backup before. Without it, the text has the whole shard.
    pub since: Option<u64>,
    /// All that the shard has, with its scripts.
    pub objects: u64,
    /// How many rows of its history the text has. Any further ones are of holds that the backup has settled.
    pub transfers: u64,
    /// And how many it leaves to earlier backups.
    pub older_transfers: u64,
}

impl Shard {
    /// `pages` are all of the capture's.
    pub fn of<'a>(captured: &Captured, pages: impl Iterator<Item = &'a Shard>) -> Shard {
        let sum = pages.cloned().reduce(|sum, page| Shard {
            transfers: sum.transfers + page.transfers,
            older_transfers: sum.older_transfers + page.older_transfers,
            ..sum
        });
        Shard { slots: (captured.first_slot, captured.last_slot), objects: captured.objects, ..sum.unwrap_or_default() }
    }

    /// Whether it had all of these slots. Shards only split, so a later one has one such ancestor in each backup.
    pub fn has_all(&self, (first, last): Slots) -> bool {
        self.slots.0 <= first && last <= self.slots.1
    }
}

/// The lines that only an increment has.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Removal {
    Gone(Name),
    ForgottenKey(u128),
}

/// One page as JSON Lines.
#[derive(Clone, Default)]
pub struct Text {
    /// With only this page's counts.
    pub shard: Shard,
    pub records: Vec<u8>,
    /// Letters and their answers. They join two shards, so every part of a restore reads all of them.
    pub mail: Vec<u8>,
}

fn put(text: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *text, line).expect("every record has a JSON form");
    text.push(b'\n');
}

impl Text {
    pub fn of(changes: Changes, settlement: &Settlement) -> Text {
        let Changes { mut page, since, gone, forgotten_keys, older_transfers, timer_ms } = changes;
        let Page { revision, clock_ms, .. } = page;
        let (transfers, objects) = (page.transfers.len() as u64, (page.rows.len() + page.scripts.len()) as u64);
        let shard = Shard { slots: (0, 0), revision, clock_ms, timer_ms, since, objects, transfers, older_transfers };
        let mut text = Text { shard, ..Text::default() };
        let removals = gone.into_iter().map(Removal::Gone).chain(forgotten_keys.into_iter().map(Removal::ForgottenKey));
        removals.for_each(|removal| put(&mut text.records, &removal));
        settlement.settle(&mut page);
        for line in lines_of(page) {
            put(
                if matches!(line, Line::Letter(_) | Line::Answer(_)) { &mut text.mail } else { &mut text.records },
                &line,
            );
        }
        text
    }
}

fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

fn for_each_line<E: From<io::Error>>(
    mut text: impl BufRead,
    mut take: impl FnMut(&str) -> Result<(), E>,
) -> Result<(), E> {
    let mut line = String::new();
    while text.read_line(&mut line)? > 0 {
        take(&line)?;
        line.clear();
    }
    Ok(())
}

/// The letters and answers of a shard of the newest link.
pub fn read_mail<E: From<io::Error>>(text: impl BufRead, mut emit: impl FnMut(Line) -> Result<(), E>) -> Result<(), E> {
    for_each_line(text, |line| emit(serde_json::from_str(line).map_err(io::Error::from)?))
}

/// What newer links have said, and so older ones may not.
#[derive(Default)]
struct Said {
    objects: Set<Name>,
    /// With their stores.
    gone: Set<Name>,
    keys: Set<u128>,
}

/// Makes one shard's records from its links.
struct Merge<'a> {
    newest: &'a Shard,
    said: Said,
    /// What the link that is being read says. It does not count against that link itself.
    saying: Said,
    /// The increments' entries, by object and store. A nil is one that has been removed.
    entries: BTreeMap<(Name, Name), BTreeMap<Name, Packed>>,
    /// Each link's, oldest first.
    transfers: Vec<Vec<Transfer>>,
    /// How many the link that is being read has had, of any slot.
    transfers_read: u64,
    objects: u64,
}

/// Emits the records of the first link's shard. Each later link is that shard's ancestor in the backup before, and the last is whole.
pub fn merge<T: BufRead, E: From<io::Error>>(
    links: Vec<(&Shard, T)>,
    mut emit: impl FnMut(Line) -> Result<(), E>,
) -> Result<(), E> {
    let newest = links.first().ok_or_else(|| invalid("a shard has no backup"))?.0;
    let fits = |pair: &[(&Shard, T)]| pair[0].0.since == Some(pair[1].0.revision) && pair[1].0.has_all(newest.slots);
    if !links.windows(2).all(fits) || links.last().is_some_and(|(shard, _)| shard.since.is_some()) {
        return Err(invalid("an increment does not follow the backup before it").into());
    }
    let (said, saying, entries, transfers) = Default::default();
    let mut merge = Merge { newest, said, saying, entries, transfers, transfers_read: 0, objects: 0 };
    for (shard, text) in links {
        merge.transfers.push(Vec::new());
        merge.transfers_read = 0;
        for_each_line(text, |line| merge.take(shard, line)?.map_or(Ok(()), &mut emit))?;
        let Said { objects, gone, keys } = std::mem::take(&mut merge.saying);
        merge.said.objects.extend(objects);
        merge.said.gone.extend(gone);
        merge.said.keys.extend(keys);
    }
    if merge.objects != newest.objects {
        let (found, kept) = (merge.objects, newest.objects);
        return Err(invalid(format!("a shard had {kept} objects and scripts, and its backups hold {found}")).into());
    }
    merge.rest().try_for_each(emit)
}

impl Merge<'_> {
    /// Returns the record if it can be emitted now.
    fn take(&mut self, shard: &Shard, text: &str) -> io::Result<Option<Line>> {
        if text.starts_with(r#"{"gone""#) || text.starts_with(r#"{"forgotten_key""#) {
            match serde_json::from_str(text)? {
                Removal::Gone(id) => self.saying.gone.insert(id),
                Removal::ForgottenKey(hash) => self.saying.keys.insert(hash),
            };
            return Ok(None);
        }
        let (is_newest, is_increment) = (self.transfers.len() == 1, shard.since.is_some());
        let mut line = serde_json::from_str(text)?;
        let counts = match &mut line {
            Line::Object { id, plans, .. } => {
                let timers = plans.as_mut().map_or(&mut [][..], |plans| &mut plans.timers);
                let passed_ms = self.newest.timer_ms.saturating_sub(shard.timer_ms);
                // Those that are overdue by now go in the order in which they fell due.
                timers.sort_by_key(|timer| timer.in_ms.min(passed_ms));
                timers.iter_mut().for_each(|timer| timer.in_ms = timer.in_ms.saturating_sub(passed_ms));
                self.takes_object(id, is_increment)
            }
            Line::Script(script) => self.takes_object(&script_object_id(&script.creator, &script.name), is_increment),
            Line::Key(key) => {
                key.life_ms = key.life_ms.saturating_sub(self.newest.clock_ms.saturating_sub(shard.clock_ms));
                self.saying.keys.extend(is_increment.then_some(key.hash));
                key.life_ms > 0 && self.has_slot(key.slot) && !self.said.keys.contains(&key.hash)
            }
            Line::Store { object, .. } if !self.has_slot(slot_of(object)) || self.said.gone.contains(object) => false,
            Line::Store { object, part } if is_increment => {
                let entries = self.entries.entry((object.clone(), part.store.clone())).or_default();
                part.entries.drain(..).for_each(|(key, value)| _ = entries.entry(key).or_insert(value));
                false
            }
            Line::Store { object, part } => {
                if let Some(newer) = self.entries.get(&(object.clone(), part.store.clone())) {
                    part.entries.retain(|(key, _)| !newer.contains_key(key));
                }
                !part.entries.is_empty()
            }
            Line::Transfer(transfer) => {
                // The row of a settled hold is in a later link too, under its true version.
                self.transfers_read += 1;
                if self.has_slot(slot_of(&transfer.id)) && (is_newest || self.transfers_read <= shard.transfers) {
                    self.transfers.last_mut().expect("each link has a list").push(transfer.clone());
                }
                false
            }
            Line::Delivery { .. } | Line::Source(_) | Line::Handler { .. } => is_newest,
            Line::Letter(_)
            | Line::Send { .. }
            | Line::Answer(_)
            | Line::LanternfallBackup(_)
            | Line::Counters { .. }
            | Line::End { .. } => return Err(invalid("a shard's records have a line that belongs elsewhere")),
        };
        Ok(counts.then_some(line))
    }

    fn has_slot(&self, slot: crate::Slot) -> bool {
        self.newest.has_all((slot, slot))
    }

    fn takes_object(&mut self, id: &Name, is_increment: bool) -> bool {
        let is_taken = self.has_slot(slot_of(id)) && !self.said.objects.contains(id) && !self.said.gone.contains(id);
        if is_taken && is_increment {
            self.saying.objects.insert(id.clone());
        }
        self.objects += u64::from(is_taken);
        is_taken
    }

    /// The increments' entries, and as much of the history as the shard still had.
    fn rest(self) -> impl Iterator<Item = Line> {
        let older: usize = self.transfers[1..].iter().map(Vec::len).sum();
        let dropped = older.saturating_sub(self.newest.older_transfers as usize);
        let transfers = self.transfers.into_iter().rev().flatten().skip(dropped).map(Line::Transfer);
        let stores = self.entries.into_iter().flat_map(|((object, store), entries)| {
            let mut entries = entries.into_iter().filter(|(_, value)| !value.is_nil()).peekable();
            std::iter::from_fn(move || {
                let (mut part, mut bytes) = (StorePart { store: store.clone(), entries: Vec::new() }, 0);
                while let Some((key, value)) = entries.next_if(|_| bytes < STORE_PART_BYTES) {
                    bytes += stores::entry_bytes(&key, &value);
                    part.entries.push((key, value));
                }
                (bytes > 0).then(|| Line::Store { object: object.clone(), part })
            })
        });
        stores.chain(transfers)
    }
}
