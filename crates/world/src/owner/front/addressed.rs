//! Letters that run no handler: emits for a creator's feed or for one avatar, and news for a roster.
//!
//! A feed is an object that no client can name, whose store has the entries by their numbers. A reader's cursor may be past
//! the end of a backup. So a restored feed counts on from the revision to which the restore leapt, and refuses the numbers between.
//!
//! Only an avatar's own shard knows where it is. That passes each emit on to the region's shard, whose streams show it to
//! game servers. So a server hears it as soon as the avatar has been placed, even before a frame lists that avatar.
//! `reading/homes.rs` has the exception: a stream that shows the emit's object gets it from that object's owner.

use crate::Letter;
use crate::context::{Context, Link};
use crate::ledger::Effect;
use crate::owner::Owner;
use crate::owner::books::outputs::Outgoing;
use crate::owner::reading::homes;
use crate::request::{Caller, Job, JobFields};
use lanternfall_model::messages::{
    FeedEntry, FeedPage, KeyedPage, Purpose, creator_of_feed, region_of_roster, roster_id,
};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::stores::{Store, entry_bytes};
use lanternfall_model::streams::Emit;
use lanternfall_model::{
    Code, Error, Map, Name, OPERATOR, Packed, ShardId, Value, format_name, limits, region_of, wire,
};
use xxhash_rust::xxh3::xxh3_128;

const ENTRIES: Name = Name::new_static("_entries");
/// A store and its one key, which has the number of the last entry that was dropped.
const DROPPED: Name = Name::new_static("_dropped");
/// A feed keeps this much even in a shard that is short of memory.
const FEED_BYTES_MIN: usize = 1 << 20;

fn key_of(number: u64) -> Name {
    format_name!("{number:020}")
}

/// Only an edited backup has a key that is no such number.
fn number_of(key: &Name) -> u64 {
    key.parse().unwrap_or(0).min(limits::COUNT_END)
}

fn number_in(value: &[u8]) -> u64 {
    if let Value::Number(number) = Value::read(value) { number as u64 } else { 0 }
}

/// Reads the arguments of an emit's letter.
fn entry_of(number: u64, args: &Packed) -> FeedEntry {
    let text = |field: &[u8]| match Value::read(args.field(field)) {
        Value::Text(text) => Name::new(&*String::from_utf8_lossy(text)),
        _ => Name::default(),
    };
    let unix_ms = number_in(args.field(b"unix_ms"));
    FeedEntry { number, id: text(b"id"), name: text(b"name"), data: Packed::from_bytes(args.field(b"data")), unix_ms }
}

/// How many emits each avatar has had from each creator, by the second in which they were made. Those that an outage has
/// held up arrive together, and must not count as a flood.
#[derive(Default)]
pub struct AddressedCounts(Map<(Name, Name, u64), Count>);

#[derive(Default)]
struct Count {
    emits: u32,
    is_old: bool,
}

impl AddressedCounts {
    /// Forgets the counts that were there at the last call.
    pub fn age(&mut self) {
        self.0.retain(|_, count| !count.is_old);
        self.0.values_mut().for_each(|count| count.is_old = true);
    }
}

impl JobFields {
    #[inline]
    pub fn has_purpose(&self) -> bool {
        self.is_send() && matches!(&self.op, Op::Event { name, .. } if Purpose::split(name).is_some())
    }
}

/// Names a kept emit in any world. Those from before format 8 have none.
fn emit_key(entry: &FeedEntry, args: &Packed) -> Option<u128> {
    if let Value::Text(key) = Value::read(args.field(b"key")) {
        return u128::from_str_radix(str::from_utf8(key).ok()?, 16).ok();
    }
    let serial = number_in(args.field(b"serial"));
    (serial > 0).then(|| xxh3_128(&wire::encode(&(&entry.id, serial, entry.unix_ms))))
}

impl Owner {
    #[inline(never)]
    pub(super) fn take_for_purpose(&mut self, job: Job, cx: &mut Context) {
        let (Caller::Script { sender, .. }, Op::Event { name, args, .. }) = (&job.caller, &job.op) else {
            unreachable!("only a send has such a purpose")
        };
        let mut reply = Reply::Version(0);
        let outcome = match Purpose::split(name) {
            Some((_, Purpose::Keep)) if creator_of_feed(&job.object) == Some(&sender.creator) => {
                self.add_to_feed(&job.object, &sender.creator, args.clone(), cx);
                Ok(())
            }
            Some((_, Purpose::ToAvatar)) => {
                if self.books.stay_of(&job.object).is_some_and(|stay| homes::is_home(args, &stay.region)) {
                    reply = homes::AT_HOME;
                }
                self.pass_to_region(&job.object, &sender.creator, args, cx)
            }
            Some((_, Purpose::Roster)) if region_of_roster(&job.object).is_some() => {
                self.amend_roster(&job.object, &sender.object, args.clone(), cx);
                Ok(())
            }
            Some((_, Purpose::ToRegion)) => {
                self.show_to_game_servers(&region_of(&job.object).into(), &sender.object, args);
                Ok(())
            }
            _ => Err(Code::Invalid.because("this letter has come to the wrong object")),
        };
        self.answer_logged(job.origin, outcome.map(|()| reply), cx);
        self.books.end_turns();
    }

    /// For an emit that must stay in its sender's outbox: the shard to which this one has no room to pass it on.
    ///
    /// It waits only while the way there holds a letter for a roster, so two full outboxes never wait for each other.
    #[inline]
    pub(super) fn full_way_on(&self, letter: &Letter, link: &Link) -> Option<ShardId> {
        let (None, Op::Event { name, args, .. }) = (letter.waiter, &letter.op) else { return None };
        let Some((_, Purpose::ToAvatar)) = Purpose::split(name) else { return None };
        let (creator, roster) = (&letter.sender.creator, roster_id(&self.books.stay_of(&letter.to)?.region));
        let room =
            self.check_outbox(creator, &roster, false, link).and(self.check_reserve(creator, args.bytes().len()));
        let shard = link.routes.shard_of(&roster);
        (room.is_err() && self.letters.outbox.has_letters_for_rosters(creator, shard)).then_some(shard)
    }

    /// An avatar that is logged out has no one to show it to.
    fn pass_to_region(&mut self, avatar: &Name, creator: &Name, args: &Packed, cx: &mut Context) -> Result<(), Error> {
        let Some(roster) = self.books.stay_of(avatar).map(|stay| roster_id(&stay.region)) else { return Ok(()) };
        let (FeedEntry { name, unix_ms, .. }, most) = (entry_of(0, args), limits::ADDRESSED_PER_SECOND);
        let count = self.front.addressed.0.entry((avatar.clone(), creator.clone(), unix_ms / 1_000)).or_default();
        count.emits += 1;
        if count.emits > most && creator != OPERATOR {
            return Err(Code::Limit.because(format!("a creator may send an avatar {most} emits a second")));
        }
        if homes::needs_no_copy(args, region_of(&roster)) {
            return Ok(());
        }
        // A shard knows its sessions of letters by its kinds.
        self.kind(creator, &None, cx);
        self.post_send((avatar.clone(), creator.clone()), roster, Purpose::ToRegion.mark(&name), args.clone(), cx);
        Ok(())
    }

    /// It leaves once the letter's receipt is saved, so no later owner shows it again.
    fn show_to_game_servers(&mut self, region: &Name, avatar: &Name, args: &Packed) {
        let Some(spell) = self.readers.spell_of(region) else { return };
        let FeedEntry { id, name, data, .. } = entry_of(0, args);
        let emit = Box::new(Emit { id, name, data, to: Some(avatar.clone()), order: homes::order_in(args) });
        let served = homes::served_in(args, region);
        self.books.emit_with_turn(Outgoing::Addressed { region: region.clone(), spell, emit, served });
    }

    fn add_to_feed(&mut self, id: &Name, creator: &Name, entry: Packed, cx: &mut Context) {
        if self.books.objects.get(id).is_none() {
            let (kind, state, items) = (self.kind(creator, &None, cx), Packed::EMPTY_MAP, Default::default());
            self.record(Effect::Create { id: id.clone(), kind, state, items }, cx);
        }
        let last = self.books.store_of(id, &ENTRIES).and_then(Store::last_key).map_or(0, number_of);
        let next = last.max(self.books.restored_ms * 1_000) + 1;
        let bytes = |owner: &Owner| owner.books.store_of(id, &ENTRIES).map_or(0, Store::bytes);
        // Nothing can trim a feed, so it must leave most of its creator's share to the objects.
        let may_grow = bytes(self) < self.books.capacities.shard_bytes / 4
            && self.has_memory_for(creator, entry_bytes(&key_of(next), &entry), false);
        let most = if may_grow { usize::MAX } else { bytes(self).max(FEED_BYTES_MIN) };
        self.set_key(id, ENTRIES, key_of(next), entry, cx);
        let most = most.min(self.books.capacities.feed_bytes);
        while let Some(feed) = self.books.store_of(id, &ENTRIES).filter(|feed| feed.len() > 1 && feed.bytes() > most) {
            let Some((oldest, _)) = feed.entries_after(&Name::default()).next() else { break };
            self.set_key(id, DROPPED, DROPPED, Packed::number(number_of(&oldest) as f64), cx);
            self.set_key(id, ENTRIES, oldest, Packed::NIL, cx);
        }
    }

    /// For a cursor that is next to none of the feed's entries. `newest` is the highest number below it that the feed has had.
    fn foreign_cursor(&self, after: u64, newest: u64) -> Error {
        Code::Conflict.because(match self.books.restored_ms {
            0 => format!("the feed ends at entry {newest}"),
            _ => format!(
                "this feed has no entry {after}: either the cursor is another world's, or the feed was restored to entry {newest}. \
                 A restore has undone the entries after that, and their emits may come again under other keys. \
                 Reconcile those that you have read, and then go on after {newest}"
            ),
        })
    }

    pub(super) fn show_feed(&mut self, id: &Name, after: Option<u64>, limit: u32) -> Outcome {
        let (limit, wants_keys) = KeyedPage::split_limit(limit);
        let empty = Store::default();
        let feed = self.books.store_of(id, &ENTRIES).unwrap_or(&empty);
        let dropped = self.books.store_of(id, &DROPPED).map_or(0, |store| number_in(store.get(&DROPPED).bytes()));
        let (after, last) = (after.unwrap_or(dropped), feed.last_key().map_or(0, number_of));
        if after < dropped {
            return Err(
                Code::Expired.because(format!("the feed has dropped its entries up to {dropped}, to make room"))
            );
        }
        let has = |number: u64| !feed.get(&key_of(number)).is_nil();
        if after > last {
            return Err(self.foreign_cursor(after, last));
        }
        if after > dropped && !has(after) && !has(after + 1) {
            let start = Name::default();
            let below = feed.entries_after(&start).map(|(key, _)| number_of(&key)).take_while(|number| *number < after);
            let (error, bytes) = (self.foreign_cursor(after, below.last().unwrap_or(dropped)), feed.bytes());
            self.schedule.queues.charge(bytes);
            return Err(error);
        }
        let (mut entries, mut keys, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (key, args) in feed.entries_after(&key_of(after)) {
            if entries.len() >= limits::LIST_PAGE.min(limit as usize) || bytes >= limits::FEED_PAGE_BYTES {
                break;
            }
            bytes += entry_bytes(&key, &args);
            let entry = entry_of(number_of(&key), &args);
            keys.push(emit_key(&entry, &args));
            entries.push(entry);
        }
        self.schedule.queues.charge(2 * bytes);
        let page = Box::new(FeedPage { entries, last });
        Ok(if wants_keys { Reply::KeyedFeed { page, keys } } else { Reply::Feed(page) })
    }
}
