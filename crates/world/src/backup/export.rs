//! Turns a captured ledger into a backup's pages.

use crate::backup::DORMANT_UNTIL_MS;
use crate::backup::frame::HandlerFrame;
use crate::backup::since::Since;
use crate::directory::{self, BANS_ID, Bans, MAP_ID, Register, TokenRows};
use crate::ledger::{
    EarlySpawn, Exported, Hold, INIT_TIMER, KeyClaim, Kind, Ledger, Note, Object, SavedHandler, SavedKey, Timer,
    TimerSet, Verdict, Watch, is_start_timer,
};
use crate::table::{Key, PARTS, Table};
use crate::versions::{LATER, dropped_in, sources_for_backup, versions_in};
use crate::{Letter, Sender};
use lanternfall_model::archive::Changes;
use lanternfall_model::backup::{Answer, Body, LetterId, Lists, PAGE_BYTES, Page, Row};
use lanternfall_model::messages::creator_of_feed;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Name, OPERATOR, Packed, backup, format_name, slot_of, wire};
use std::cell::LazyCell;
use std::sync::Arc;

/// The last two are the generations of notes, which only an increment has.
const TABLES: u64 = 10;
/// What a row counts for beside its records, which bounds how many one page looks at.
const ROW_BYTES: usize = 64;
/// The same for a row that an increment leaves out.
const PASSED_ROW_BYTES: usize = 16;

pub fn blank_page(&Ledger { unix_ms, clock_ms, revision, calendar, .. }: &Ledger) -> Changes {
    let page = Page { unix_ms, clock_ms, revision, ..Page::default() };
    Changes { page, timer_ms: clock_ms + calendar.lead_ms, ..Changes::default() }
}

/// `at` is a part of one of the tables, and a position in it. Also returns that of the next page.
pub fn page(ledger: &Ledger, take: u64, since: Option<Since>, at: u64) -> Result<(Changes, Option<u64>), Error> {
    let Exported { objects, keys, verdicts, outbox, handlers } = ledger.exported();
    let mut rest = Changes { since: since.map(|since| since.revision), ..blank_page(ledger) };
    let mut export = Export { ledger, take, since, page: std::mem::take(&mut rest.page), rest, next: None };
    let oldest_first = LazyCell::new(|| ledger.handlers_oldest_first());
    let rank_of = |id: &u64| oldest_first.partition_point(|older| older < id) as u32;
    for part in at >> 32..TABLES * PARTS as u64 {
        let from = at.max(part << 32);
        match part / PARTS as u64 {
            0 if part == 0 => export.history(from),
            0 if part == 1 => export.departed(from),
            0 => {}
            1 => export.part(objects, from, Export::object_if_changed),
            2 if since.is_some() => {}
            2 => export.part(keys, from, Export::key),
            3 => export.part(verdicts, from, |export, _, verdict| export.transfer(verdict)),
            4 => export.part(outbox, from, Export::letter),
            5 => export.answers(from),
            6 => export.deliveries(from),
            7 => export.part(handlers, from, |export, id, handler| export.handler(*id, rank_of(id), handler)),
            table => {
                let Some(since) = since else { break };
                export
                    .part(since.generation(table as usize - 8), from, |export, note, at| export.note(since, note, *at))
            }
        }
        if export.next.is_some() {
            break;
        }
    }
    let is_dormant = |row: &&Row| {
        let timer = ledger.plans.get(&row.id).and_then(|plans| plans.timers.get(&INIT_TIMER));
        timer.is_some_and(|timer| timer.due_ms == DORMANT_UNTIL_MS)
    };
    match export.page.rows.iter().find(is_dormant) {
        Some(row) => Err(Code::Invalid.because(format!("a restore has not finished with {}", row.id))),
        None => Ok((Changes { page: export.page, ..export.rest }, export.next)),
    }
}

pub fn lists(ledger: &Ledger) -> Lists {
    let state_of = |id| ledger.objects.get(&id).map_or(Packed::EMPTY_MAP, |object| object.state.clone());
    let revoked = &ledger.objects.get(&MAP_ID).map(|map| directory::decode(&map.state)).unwrap_or_default().revoked;
    let register = Register { rows: &TokenRows::read(ledger).0, most_bytes: 0, revoked, unix_ms: ledger.unix_ms };
    Lists {
        tokens: register.rows.records().collect(),
        wards: register.wards(),
        suspended_creators: Bans(state_of(BANS_ID)).names().map(Name::from).collect(),
    }
}

/// A backup has the mark of a spawn of its spawner's own script as a timer with the start's name. `script_for_backup` has the other mark.
fn early_spawn_in(timers: &TimerSet) -> Option<backup::Timer> {
    let spawn = timers.get(&INIT_TIMER).and_then(EarlySpawn::of).filter(|spawn| *spawn != EarlySpawn::ByName)?;
    Some(backup::Timer { name: INIT_TIMER, in_ms: 0, every_ms: None, args: spawn.to_args(), serial: None })
}

/// A restore breaks ties by this order. It makes all overdue timers due at once, so those must be listed as they fell due.
fn in_order_of_firing(timers: &TimerSet, now_ms: u64) -> impl Iterator<Item = Timer> {
    let mut timers = timers.in_order_of_setting();
    timers.sort_by_key(|timer| timer.due_ms.min(now_ms));
    timers.into_iter().filter(|timer| !is_start_timer(&timer.name)).cloned()
}

/// Fills one page from a capture.
struct Export<'a> {
    ledger: &'a Ledger,
    take: u64,
    since: Option<Since<'a>>,
    page: Page,
    /// All but its page.
    rest: Changes,
    next: Option<u64>,
}

/// A record counts by its encoding, so no part of one can make a page too large for its reader.
fn add<T: serde::Serialize>(records: &mut Vec<T>, record: T, page_bytes: &mut usize) {
    *page_bytes += wire::size(&record);
    records.push(record);
}

/// A later kind passes over its creator's script only if that is deleted, which is just what an early spawn has yet to find out.
fn script_for_backup(kind: &Kind, init: Option<&Timer>) -> Option<Name> {
    if kind.creator != OPERATOR && init.and_then(EarlySpawn::of) == Some(EarlySpawn::ByName) {
        return kind.script_name().map(|name| format_name!("{name}{LATER}"));
    }
    kind.script_in_backups()
}

impl Export<'_> {
    fn rows<T>(&mut self, rows: impl Iterator<Item = T>, from: u64, add: impl Fn(&mut Self, T)) {
        for (position, row) in (from..).zip(rows.skip(from as u32 as usize)) {
            if self.page.bytes >= PAGE_BYTES {
                self.next = Some(position);
                return;
            }
            self.page.bytes += ROW_BYTES;
            add(self, row);
        }
    }

    fn part<K: Key, V: Clone>(&mut self, table: &Table<K, V>, from: u64, add: impl Fn(&mut Self, &K, &V)) {
        self.rows(table.iter_part((from >> 32) as usize), from, |export, (key, value)| add(export, key, value));
    }

    /// Both halves of a split keep the earlier history, and each gives its own objects'.
    fn history(&mut self, from: u64) {
        self.rows(self.ledger.history.runs(), from, |Export { ledger, since, page, rest, .. }, run| {
            for (id, row) in run.map(|row| (row.id(), row)).filter(|(id, _)| ledger.has_slot(slot_of(id))) {
                if since.is_some_and(|since| row.version <= since.revision) {
                    rest.older_transfers += 1;
                    page.bytes += PASSED_ROW_BYTES;
                } else {
                    add(&mut page.transfers, backup::Transfer { id, record: row.record() }, &mut page.bytes);
                }
            }
        });
    }

    fn object_if_changed(&mut self, id: &Name, object: &Object) {
        match self.since {
            Some(since) if !since.shows_in_row(id, object) => self.page.bytes -= ROW_BYTES - PASSED_ROW_BYTES,
            _ => self.object(id, object),
        }
    }

    /// Both halves of a split keep the earlier notes, and each gives its own objects'.
    fn note(&mut self, since: Since, note: &Note, at: u64) {
        let ledger = self.ledger;
        if !since.is_news(note, at) {
            return;
        }
        match note {
            Note::Object(id) => {
                let object = ledger.objects.get(id).filter(|object| !since.shows_in_row(id, object));
                object.into_iter().for_each(|object| self.object(id, object));
            }
            Note::Gone(id) if ledger.has_slot(slot_of(id)) => {
                add(&mut self.rest.gone, id.clone(), &mut self.page.bytes)
            }
            Note::Stored { id, store, key } if ledger.objects.get(id).is_some() => {
                let value = ledger.store_of(id, store).map_or(Packed::NIL, |store| store.get(key));
                let part = backup::StorePart { store: store.clone(), entries: vec![(key.clone(), value)] };
                add(&mut self.page.stores, (id.clone(), part), &mut self.page.bytes);
            }
            Note::Key(hash) => ledger.keys.get(hash).into_iter().for_each(|key| self.key(hash, key)),
            Note::ForgottenKey(hash) => self.rest.forgotten_keys.push(*hash),
            Note::Gone(_) | Note::Stored { .. } | Note::Kinds => {}
        }
    }

    fn departed(&mut self, from: u64) {
        self.rows(self.ledger.departures_as_keys(), from, |export, claim| export.claimed(claim, Ok(Reply::Version(0))));
    }

    fn object(&mut self, id: &Name, object: &Object) {
        let Export { ledger, page, .. } = self;
        let kind = ledger.kind_of(object);
        if id.starts_with('$') && creator_of_feed(id).is_none() {
            let versions = if lanternfall_model::region_of(id) == MAP_ID.as_str() {
                Vec::new()
            } else {
                versions_in(&object.state)
            };
            let Some(current) = versions.first().map(|current| &current.script) else { return };
            let sources = sources_for_backup(&versions, &dropped_in(&object.state));
            let (creator, name) = (kind.creator.clone(), current.name.clone());
            let (source, previous) = (sources[0].clone(), sources.get(1).cloned());
            let place = |number| versions.iter().filter(|other| other.number < number).count();
            let older = versions.iter().skip(2).map(|version| place(version.number)).collect();
            let mut in_order = Vec::from_iter(versions.iter().zip(sources));
            in_order.sort_by_key(|(version, _)| version.number);
            let (state_versions, versions) =
                in_order.into_iter().map(|(version, source)| (version.script.state_version(), source)).unzip();
            let script = backup::Script { creator, name, source, previous, versions, older, state_versions };
            return add(&mut page.scripts, script, &mut page.bytes);
        }
        let now_ms = ledger.clock_ms + ledger.calendar.lead_ms;
        let timer = |timer: Timer| backup::Timer {
            serial: Some(timer.serial_at(id)),
            name: timer.name,
            in_ms: timer.due_ms.saturating_sub(now_ms),
            every_ms: timer.every_ms,
            args: timer.args,
        };
        let watch = |Watch { target, handler, max_age_ms, gap_ms }| backup::Watch {
            told: ledger.told(id, &target),
            target,
            handler,
            max_age_ms,
            gap_ms,
        };
        let plans = ledger.plans.get(id).cloned().map(|plans| backup::Plans {
            awaits_init: plans.timers.get(&INIT_TIMER).is_some(),
            timers: early_spawn_in(&plans.timers)
                .into_iter()
                .chain(in_order_of_firing(&plans.timers, now_ms).map(timer))
                .collect(),
            watches: plans.watches.into_iter().map(watch).collect(),
        });
        let hold =
            |Hold { number, coordinator, debit, credit, .. }| backup::Hold { number, coordinator, debit, credit };
        let row = Row {
            id: id.clone(),
            object: backup::Object {
                creator: kind.creator.clone(),
                script: script_for_backup(kind, ledger.plans.get(id).and_then(|plans| plans.timers.get(&INIT_TIMER))),
                state: object.state.clone(),
                items: object.items.clone(),
                version: object.version,
                state_version: Some(ledger.state_version_of(id)).filter(|version| *version > 1),
                life: Some(object.stored_life()),
                sensors: ledger.sensors_of(id).to_vec(),
                stay: ledger.stay_of(id).cloned().map(Box::new),
            },
            plans,
            holds: ledger.holds_on(id).iter().cloned().map(hold).collect(),
        };
        add(&mut page.rows, row, &mut page.bytes);
    }

    fn deliveries(&mut self, from: u64) {
        let objects = self.ledger.undelivered.iter_part((from >> 32) as usize);
        let rows = objects.flat_map(|(id, kept)| kept.all().map(move |delivery| (id, delivery)));
        self.rows(rows, from, |Export { ledger, page, .. }, (id, delivery)| {
            add(&mut page.deliveries, (id.clone(), delivery.as_of(ledger.clock_ms)), &mut page.bytes);
        });
    }

    fn key(&mut self, hash: &u128, key: &SavedKey) {
        let SavedKey { holder, slot, fingerprint, expires_ms, outcome } = key.clone();
        let life_ms = expires_ms.saturating_sub(self.ledger.clock_ms);
        self.claimed(KeyClaim { hash: *hash, holder, slot, fingerprint, life_ms }, outcome);
    }

    fn claimed(&mut self, KeyClaim { hash, holder, slot, fingerprint, life_ms }: KeyClaim, outcome: Outcome) {
        let key = backup::Key { hash, holder, slot, fingerprint, life_ms, outcome };
        add(&mut self.page.keys, key, &mut self.page.bytes);
    }

    /// A transfer with a verdict is whole in the backup, so its key must be there too.
    fn transfer(&mut self, verdict: &Verdict) {
        if let Some(claim) = verdict.transfer.as_ref().and_then(|origin| origin.key.clone()) {
            let (from_version, to_version) = (verdict.version, backup::UNKNOWN_VERSION);
            self.claimed(*claim, Ok(Reply::Transferred { from_version, to_version }));
        }
    }

    fn letter(&mut self, number: &u64, letter: &Arc<Letter>) {
        let Letter { session, sender, to, op, key, waiter } = Letter::clone(letter);
        // With no `..`, a new field cannot be forgotten here. A restore has the last three from the handler that waits.
        let Sender {
            object: from,
            creator: from_creator,
            depth,
            callers,
            serial,
            is_exempt: _,
            may_retry: _,
            patience: _,
        } = sender;
        let body = match op {
            Op::Event { name, args, avatar, offer } => {
                let name = backup::with_avatar_mark(name, avatar.is_some());
                if waiter.is_none() { Body::Send { name, args } } else { Body::Call { name, args, offer } }
            }
            Op::Write(write) => Body::Write(write),
            _ => unreachable!("scripts only write, call and send"),
        };
        let is_key_new = waiter.is_some() && key.is_none();
        let letter = backup::Letter {
            id: LetterId { session, number: *number },
            from,
            from_creator,
            depth,
            callers: callers.as_deref().cloned(),
            to,
            body,
            key: if is_key_new { Some(format_name!("backup {:x} {number}", self.take)) } else { key },
            is_key_new,
            serial,
        };
        add(&mut self.page.letters, letter, &mut self.page.bytes);
    }

    fn answers(&mut self, from: u64) {
        let sessions = self.ledger.sessions.iter_part((from >> 32) as usize).filter(|(_, it)| it.sender.is_some());
        let rows = sessions.flat_map(|(id, session)| session.outcomes.iter().map(move |outcome| (id, outcome)));
        // Version 0 is the receipt of a send, which no one waits for.
        let awaited = rows.filter(|(_, (_, outcome))| *outcome != Ok(Reply::Version(0)));
        self.rows(awaited, from, |Export { page, .. }, (&session, (number, outcome))| {
            let answer = Answer { letter: LetterId { session, number: *number }, outcome: outcome.clone() };
            add(&mut page.answers, answer, &mut page.bytes);
        });
    }

    fn handler(&mut self, id: u64, rank: u32, saved: &SavedHandler) {
        let (Export { ledger, page, .. }, start) = (&mut *self, &saved.start);
        let (object, origin) = (start.event.object.clone(), start.origin.as_ref());
        let from_script = origin.filter(|_| start.event.from.is_some());
        let caller = from_script.map(|origin| LetterId { session: origin.session, number: origin.seq });
        let script = ledger.scripts.get(&start.script).expect("a handler's code is kept");
        if page.sources.iter().all(|source| source.hash != start.script) {
            page.bytes += script.source.len();
            let (hash, name) = (script.hash, script.name.clone());
            page.sources.push(backup::Source {
                hash,
                name,
                text: script.source_for_backup(),
                is_unversioned: script.state_version() == 1,
            });
        }
        let frame = HandlerFrame::encode(saved, id, rank, script, ledger);
        add(&mut page.handlers, backup::Handler { object, code: start.script, frame, caller }, &mut page.bytes);
    }
}
