//! An owner's part in a backup. `lanternfall_model::backup` says why the captures fit together.
//!
//! Nothing here is logged. A freeze or a capture ends with the reign, and the taker starts again.

use super::Owner;
use super::queue::Job;
use super::requests::no_such_object;
use super::restore::HandlerFrame;
use super::scripts::{CURRENT, PREVIOUS, stored};
use crate::Letter;
use crate::context::Context;
use crate::directory::MAP_ID;
use crate::ledger::{INIT_TIMER, KeyClaim, Ledger, Object, SavedHandler, SavedKey};
use crate::ledger::{Timer, Verdict, Watch, outcome_bytes};
use crate::table::{Key, PARTS, Table};
use lanternfall_model::backup::{self, Backup, Captured, FREEZE_MS, HANDLER_BYTES, Page, Row};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, MS, Map, Micros, Name, SECOND};
use std::sync::Arc;

/// A capture pins the memory of whatever changes after it.
const CAPTURES: usize = 2;
const CAPTURE_IDLE: Micros = 60 * SECOND;
const PAGE_BYTES: usize = 256 << 10;
const EXPORTED_TABLES: u64 = 5;

type Deferred = Box<dyn FnOnce(&mut Owner, &mut Context)>;

#[derive(Default)]
pub struct Backups {
    /// Whose freeze it is, and when it lapses.
    freeze: Option<(u64, Micros)>,
    deferred: Vec<Deferred>,
    /// Each with when it was last read.
    captures: Map<u64, (Ledger, Micros)>,
    /// The handlers of the objects that a restore has not started yet.
    pub dormant: Map<Name, Vec<u64>>,
}

impl Backups {
    pub fn deadline(&self) -> Option<Micros> {
        self.freeze.map(|(_, until)| until).or((!self.deferred.is_empty()).then_some(0))
    }
}

fn count(ledger: &Ledger) -> u64 {
    ledger.objects.len() as u64 - u64::from(ledger.objects.get(&MAP_ID).is_some())
}

impl Owner {
    /// Takes a trade's or a letter's next step now, or after the freeze.
    #[inline]
    pub fn unless_frozen(&mut self, cx: &mut Context, step: impl FnOnce(&mut Owner, &mut Context) + 'static) {
        if self.backups.freeze.is_none() {
            step(self, cx);
        } else if self.backups.deferred.len() < self.capacities.deferred_messages {
            self.backups.deferred.push(Box::new(step));
        }
    }

    pub(super) fn check_backups(&mut self, cx: &mut Context) {
        let now = cx.link.now;
        self.backups.freeze.take_if(|(_, until)| now >= *until);
        self.backups.captures.retain(|_, (_, read_at)| now < *read_at + CAPTURE_IDLE);
        if self.backups.freeze.is_none() {
            for step in std::mem::take(&mut self.backups.deferred) {
                step(self, cx);
                self.close_entry(self.capacities.entry_bytes);
            }
        }
    }

    pub(super) fn perform_backup(&mut self, job: Job, cx: &mut Context) {
        let Op::Backup(request) = &job.op else { unreachable!("the caller matched it") };
        let now = cx.link.now;
        let outcome = match **request {
            Backup::Count => Ok(Reply::Version(count(&self.ahead))),
            Backup::Freeze { .. } if self.backups.freeze.is_some() || self.backups.captures.len() >= CAPTURES => {
                Err(Code::Conflict.because("another backup is being taken"))
            }
            Backup::Freeze { take, ms } => {
                self.backups.freeze = Some((take, now + u64::from(FREEZE_MS.min(ms)) * MS));
                Ok(Reply::Version(0))
            }
            Backup::Capture { take } => self.capture(take, now),
            Backup::Page { take, at } => self.page(take, at, now),
            Backup::Abandon { take } => {
                self.backups.freeze.take_if(|(frozen, _)| *frozen == take);
                self.backups.captures.remove(&take);
                Ok(Reply::Version(0))
            }
            _ => return self.perform_restore(job, cx),
        };
        self.answer(job.origin, outcome, Some(self.ahead.revision), cx);
    }

    /// A capture is what a new owner would start from.
    fn capture(&mut self, take: u64, now: Micros) -> Outcome {
        if self.backups.freeze.take_if(|(frozen, _)| *frozen == take).is_none() {
            return Err(Code::Conflict.because("a shard's freeze ended before its capture"));
        }
        let mut ledger = self.saved.clone();
        ledger.clock_ms = self.clock_ms;
        let of_letters = ledger.sessions.iter().filter(|(_, session)| session.sender.is_some());
        let captured = Captured {
            first_slot: ledger.first_slot,
            last_slot: ledger.last_slot,
            verdicts: ledger.verdicts.iter().map(|(_, verdict)| (verdict.participant.clone(), verdict.hold)).collect(),
            received: of_letters
                .flat_map(|(id, session)| session.outcomes.iter().map(|(seq, _)| (*id, *seq)))
                .collect(),
            objects: count(&ledger),
        };
        self.backups.captures.insert(take, (ledger, now));
        Ok(Reply::Captured(Box::new(captured)))
    }

    /// `at` is a part of one of the tables, and a position in it.
    fn page(&mut self, take: u64, at: u64, now: Micros) -> Outcome {
        let lost = || Code::Conflict.because("a shard changed owner while it was being read");
        let (ledger, read_at) = self.backups.captures.get_mut(&take).ok_or_else(lost)?;
        *read_at = now;
        let mut export = Export { ledger, page: Page::default() };
        for part in at >> 32..EXPORTED_TABLES * PARTS as u64 {
            let from = at.max(part << 32);
            match part / PARTS as u64 {
                0 => export.part(&ledger.objects, from, Export::object),
                1 => export.part(&ledger.keys, from, Export::key),
                2 => export.part(&ledger.verdicts, from, |export, _, verdict| export.transfer(verdict)),
                3 => export.part(&ledger.outbox, from, Export::letter),
                _ => export.part(&ledger.handlers, from, |export, _, handler| export.handler(handler)),
            }
            if export.page.next.is_some() {
                return Ok(Reply::Page(Box::new(export.page)));
            }
        }
        let page = export.page;
        self.backups.captures.remove(&take);
        Ok(Reply::Page(Box::new(page)))
    }
}

/// Fills one page from a capture.
struct Export<'a> {
    ledger: &'a Ledger,
    page: Page,
}

fn text(source: &[u8]) -> String {
    String::from_utf8_lossy(source).into_owned()
}

impl Export<'_> {
    fn part<K: Key, V: Clone>(&mut self, table: &Table<K, V>, from: u64, add: impl Fn(&mut Self, &K, &V)) {
        let rows = table.iter_part((from >> 32) as usize).skip(from as u32 as usize);
        for (position, (key, value)) in (from..).zip(rows) {
            if self.page.bytes >= PAGE_BYTES {
                self.page.next = Some(position);
                return;
            }
            self.page.bytes += 64;
            add(self, key, value);
        }
    }

    fn object(&mut self, id: &Name, object: &Object) {
        let Export { ledger, page } = self;
        let kind = ledger.kind_of(object);
        page.bytes += id.len() + object.state.bytes().len() + object.items.0.bytes().len();
        if id.starts_with('$') {
            let script = |field| stored(&object.state, field);
            let current = (*id != MAP_ID).then(|| script(CURRENT)).flatten();
            return page.scripts.extend(current.map(|current| backup::Script {
                creator: kind.creator.clone(),
                source: text(&current.source),
                name: current.name,
                previous: script(PREVIOUS).map(|previous| text(&previous.source)),
            }));
        }
        let timer = |Timer { name, due_ms, every_ms, args, .. }| {
            page.bytes += 64 + args.bytes().len();
            backup::Timer { name, in_ms: u64::saturating_sub(due_ms, ledger.clock_ms), every_ms, args }
        };
        let watch =
            |Watch { target, handler, max_age_ms, gap_ms }| backup::Watch { target, handler, max_age_ms, gap_ms };
        let plans = ledger.plans.get(id).cloned().map(|plans| backup::Plans {
            awaits_init: plans.timers.iter().any(|timer| timer.name == INIT_TIMER),
            timers: plans.timers.into_iter().filter(|timer| timer.name != INIT_TIMER).map(timer).collect(),
            watches: plans.watches.into_iter().map(watch).collect(),
        });
        let holds = ledger.holds_on(id).iter().cloned();
        page.rows.push(Row {
            id: id.clone(),
            object: backup::Object {
                creator: kind.creator.clone(),
                script: kind.script.clone(),
                state: object.state.clone(),
                items: object.items.clone(),
                version: object.version,
            },
            plans,
            holds: holds.map(|it| backup::Hold { number: it.number, debit: it.debit, credit: it.credit }).collect(),
        });
    }

    fn key(&mut self, hash: &u128, key: &SavedKey) {
        let SavedKey { holder, slot, fingerprint, expires_ms, outcome } = key.clone();
        let life_ms = expires_ms.saturating_sub(self.ledger.clock_ms);
        self.claimed(KeyClaim { hash: *hash, holder, slot, fingerprint, life_ms }, outcome);
    }

    fn claimed(&mut self, KeyClaim { hash, holder, slot, fingerprint, life_ms }: KeyClaim, outcome: Outcome) {
        self.page.bytes += outcome_bytes(&outcome);
        self.page.keys.push(backup::Key { hash, holder, slot, fingerprint, life_ms, outcome });
    }

    /// A transfer with a verdict is whole in the backup, so its key must be there too.
    fn transfer(&mut self, verdict: &Verdict) {
        if let Some(claim) = verdict.transfer.as_ref().and_then(|origin| origin.key.clone()) {
            self.claimed(*claim, Ok(Reply::Transferred { from_version: verdict.version, to_version: verdict.hold }));
        }
    }

    /// A write or a call is left out, since its handler can be told `timeout`. No one could be told of a send.
    fn letter(&mut self, number: &u64, letter: &Arc<Letter>) {
        if let Letter { session, sender, to, op: Op::Event { name, args, .. }, waiter: None, .. } =
            Letter::clone(letter)
        {
            self.page.bytes += 256 + args.bytes().len();
            let (from, from_creator) = (sender.object, sender.creator);
            self.page.sends.push((session, backup::Send { from, from_creator, number: *number, to, name, args }));
        }
    }

    fn handler(&mut self, saved: &SavedHandler) {
        let (Export { ledger, page }, start) = (&mut *self, &saved.start);
        let (object, frame) = (start.event.object.clone(), HandlerFrame::encode(saved, ledger.clock_ms));
        page.bytes += frame.len();
        let failure = if ledger.objects.get(&object).is_none_or(|object| object.life != start.life) {
            no_such_object(&object)
        } else if frame.len() > HANDLER_BYTES {
            page.handlers_left_out += 1;
            Code::Limit.because("the handler was too large for a backup; only its earlier turns stand")
        } else {
            if page.sources.iter().all(|source| source.hash != start.script) {
                let script = ledger.scripts.get(&start.script).expect("a handler's code is kept");
                page.bytes += script.source.len();
                let (hash, name) = (script.hash, script.name.clone());
                page.sources.push(backup::Source { hash, name, text: text(&script.source) });
            }
            return page.handlers.push(backup::Handler { object, code: start.script, frame });
        };
        if let Some(claim) = start.origin.as_ref().and_then(|origin| origin.key.clone()) {
            self.claimed(*claim, Err(failure));
        }
    }
}
