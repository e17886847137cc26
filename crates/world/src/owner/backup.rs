//! An owner's part in a backup and a restore. `lanternfall_model::backup` says why the captures fit together.
//!
//! Nothing here is logged but what a restore makes. A freeze or a capture ends with the reign, and the taker starts
//! again.

use super::Owner;
use super::queue::{Job, Work};
use super::requests::no_such_object;
use super::scripts::{CURRENT, PREVIOUS, stored};
use crate::context::Context;
use crate::directory::MAP_ID;
use crate::ledger::{Effect, INIT_TIMER, Ledger, Object, Timer, Watch};
use crate::table::PARTS;
use lanternfall_model::backup::{self, Backup, Captured, FREEZE_MS, Page, Row};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, Items, MS, Map, Micros, Name, Packed, SECOND, check_id, check_name, limits};

/// Past this, messages are dropped. Their senders repeat them.
const DEFERRED_MESSAGES: usize = 200_000;
/// A capture pins the memory of whatever changes after it.
const CAPTURES: usize = 2;
const CAPTURE_IDLE: Micros = 60 * SECOND;
const PAGE_BYTES: usize = 256 << 10;

type Deferred = Box<dyn FnOnce(&mut Owner, &mut Context)>;

#[derive(Default)]
pub struct Backups {
    /// Whose freeze it is, and when it lapses.
    freeze: Option<(u64, Micros)>,
    deferred: Vec<Deferred>,
    /// Each with when it was last read.
    captures: Map<u64, (Ledger, Micros)>,
}

impl Backups {
    pub fn deadline(&self) -> Option<Micros> {
        self.freeze.map(|(_, until)| until).or((!self.deferred.is_empty()).then_some(0))
    }
}

/// A backup is an operator's input like any other, and may have been edited.
pub fn check_request(request: &Backup) -> Result<(), Error> {
    match request {
        Backup::RestoreObject(object) => {
            check_name("creator", &object.creator)?;
            object.script.iter().try_for_each(|script| check_name("script", script))?;
            object.state.check_map("state")?;
            object.items.check("items")?;
            require(object.version < limits::COUNT_END / 2, "the version is too large")
        }
        Backup::RestorePlans(backup::Plans { timers, watches }) => {
            require(timers.len() <= limits::TIMERS_PER_OBJECT + 1, "there are too many timers")?;
            require(watches.len() <= limits::WATCHES_PER_OBJECT, "there are too many watches")?;
            for timer in timers {
                let is_period = |ms| (limits::TIMER_PERIOD_MS_MIN..=limits::COUNT_END).contains(&ms);
                let is_sound = timer.every_ms.is_none_or(|ms| is_period(ms) && timer.name != INIT_TIMER);
                require(is_sound && timer.in_ms <= limits::COUNT_END, "a timer's time is out of range")?;
                timer.args.check("a timer's args")?;
                if timer.name != INIT_TIMER {
                    check_name("handler", &timer.name)?;
                }
            }
            watches.iter().try_for_each(|watch| check_id(&watch.target).and(check_name("handler", &watch.handler)))
        }
        _ => Ok(()),
    }
}

fn require(holds: bool, fault: &str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Code::Invalid.because(fault)) }
}

fn count(ledger: &Ledger) -> u64 {
    ledger.objects.len() as u64 - u64::from(ledger.objects.get(&MAP_ID).is_some())
}

impl Owner {
    /// Takes a trade's next step now, or after the freeze.
    #[inline]
    pub fn unless_frozen(&mut self, cx: &mut Context, step: impl FnOnce(&mut Owner, &mut Context) + 'static) {
        if self.backups.freeze.is_none() {
            step(self, cx);
        } else if self.backups.deferred.len() < DEFERRED_MESSAGES {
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
                self.close_entry(super::ENTRY_BYTES);
            }
        }
    }

    pub(super) fn perform_backup(&mut self, job: Job, cx: &mut Context) {
        let Op::Backup(request) = &job.op else { unreachable!("the caller matched it") };
        let (id, now, before) = (&job.object, cx.link.now, self.ahead.revision);
        let outcome = match &**request {
            Backup::Count => Ok(Reply::Version(count(&self.ahead))),
            Backup::Freeze { .. } if self.backups.freeze.is_some() || self.backups.captures.len() >= CAPTURES => {
                Err(Code::Conflict.because("another backup is being taken"))
            }
            Backup::Freeze { take, ms } => {
                self.backups.freeze = Some((*take, now + u64::from(FREEZE_MS.min(*ms)) * MS));
                Ok(Reply::Version(0))
            }
            Backup::Capture { take } => self.capture(*take, now),
            Backup::Page { take, at } => self.page(*take, *at, now),
            Backup::Abandon { take } => {
                self.backups.freeze.take_if(|(frozen, _)| frozen == take);
                self.backups.captures.remove(take);
                Ok(Reply::Version(0))
            }
            Backup::RestoreObject(object) => self.restore_object(id, object, cx),
            Backup::RestorePlans(plans) => match self.ahead.objects.get(id).map(|object| object.kind) {
                None => Err(no_such_object(id)),
                // A watcher must have its code.
                Some(kind) if !plans.watches.is_empty() && self.scripts.kinds[kind as usize].script.is_none() => {
                    return self.need_script(&id.clone(), kind, Work::Request(job), cx);
                }
                Some(_) => Ok(self.restore_plans(id, plans, cx)),
            },
        };
        self.answer(job.origin, outcome, (self.ahead.revision == before).then_some(before), cx);
    }

    fn capture(&mut self, take: u64, now: Micros) -> Outcome {
        if self.backups.freeze.take_if(|(frozen, _)| *frozen == take).is_none() {
            return Err(Code::Conflict.because("a shard's freeze ended before its capture"));
        }
        let mut ledger = self.ahead.clone();
        ledger.clock_ms = self.clock_ms;
        let captured = Captured {
            first_slot: ledger.first_slot,
            last_slot: ledger.last_slot,
            verdicts: ledger.verdicts.iter().map(|(_, verdict)| (verdict.participant.clone(), verdict.hold)).collect(),
            objects: count(&ledger),
            suspended_handlers: self.handlers.len() as u64,
            undelivered_messages: ledger.outbox.len() as u64,
        };
        self.backups.captures.insert(take, (ledger, now));
        Ok(Reply::Captured(Box::new(captured)))
    }

    /// `at` is a part of the table, and a position in it.
    fn page(&mut self, take: u64, at: u64, now: Micros) -> Outcome {
        let lost = || Code::Conflict.because("a shard changed owner while it was being read");
        let (ledger, read_at) = self.backups.captures.get_mut(&take).ok_or_else(lost)?;
        *read_at = now;
        let mut page = Page::default();
        for part in at >> 32..PARTS as u64 {
            let entries = (part << 32..).zip(ledger.objects.iter_part(part as usize));
            for (position, (id, object)) in entries.skip(at.saturating_sub(part << 32) as usize) {
                if page.bytes >= PAGE_BYTES {
                    return Ok(Reply::Page(Box::new(Page { next: Some(position), ..page })));
                }
                export(ledger, id, object, &mut page);
            }
        }
        self.backups.captures.remove(&take);
        Ok(Reply::Page(Box::new(page)))
    }

    fn restore_object(&mut self, id: &Name, object: &backup::Object, cx: &mut Context) -> Outcome {
        if self.ahead.objects.get(id).is_some() {
            return Err(Code::Exists.because(format!("{id} already exists")));
        }
        if object.version > self.ahead.revision {
            self.record(Effect::SkipTo { revision: object.version }, cx);
        }
        let kind = self.kind(&object.creator, &object.script, cx);
        let (state, items) = (Packed::EMPTY_MAP.patched(&object.state), Items::NONE.plus(&object.items));
        self.record(Effect::Create { id: id.clone(), kind, state, items }, cx);
        Ok(Reply::Version(self.ahead.revision))
    }

    fn restore_plans(&mut self, id: &Name, plans: &backup::Plans, cx: &mut Context) -> Reply {
        for backup::Timer { name, in_ms, every_ms, args } in plans.timers.iter().cloned() {
            match name == INIT_TIMER {
                true => self.plan_init(id, cx),
                false => self.set_timer(
                    id,
                    Timer { name, due_ms: self.clock_ms + in_ms, every_ms, args, alarm_lead_ms: 0 },
                    cx,
                ),
            }
        }
        for backup::Watch { target, handler, max_age_ms, gap_ms } in plans.watches.iter().cloned() {
            self.watch(id, Watch { target, handler, max_age_ms, gap_ms }, cx);
        }
        Reply::Version(self.ahead.revision)
    }
}

fn export(ledger: &Ledger, id: &Name, object: &Object, page: &mut Page) {
    let kind = ledger.kind_of(object);
    page.bytes += 64 + id.len() + object.state.bytes().len() + object.items.0.bytes().len();
    if id.starts_with('$') {
        let script = |field| stored(&object.state, field);
        let text = |source: &[u8]| String::from_utf8_lossy(source).into_owned();
        return page.scripts.extend((*id != MAP_ID).then(|| script(CURRENT)).flatten().map(|current| backup::Script {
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
    let watch = |Watch { target, handler, max_age_ms, gap_ms }| backup::Watch { target, handler, max_age_ms, gap_ms };
    let plans = ledger.plans.get(id).cloned().map(|plans| backup::Plans {
        timers: plans.timers.into_iter().map(timer).collect(),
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
        holds: holds.map(|hold| backup::Hold { number: hold.number, debit: hold.debit, credit: hold.credit }).collect(),
    });
}
