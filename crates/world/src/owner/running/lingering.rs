//! How an upgrade gets past the handlers that must finish on the earlier code, its *holders*.
//!
//! | Stage | The object's events | Until |
//! |---|---|---|
//! | Waiting | Wait for the upgrade | One would time out, or a holder needs a shard that is silent |
//! | Lingering | Run on the earlier code | The holder that ended the wait has ended |
//! | Draining | The same, but one whose first turn ends in a wait is undone, and *held* for the new code | No holder is left, or one needs a shard that is silent |
//!
//! The earlier code is the last that was deployed for the object's `state_version`, which need not be any holder's.
//! No caller is kept past its deadline for that, so only sends, timers and watches are held for long.
//! Without the last stage, a busy object would never be free of holders. It is bounded, and gives way to lingering again.

use crate::context::Context;
use crate::ledger::{Start, UPGRADE_TIMER};
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::{Handler, in_order_of_arrival};
use crate::owner::schedule::queue::Work;
use crate::request::Caller;
use crate::tickets::RUN_AGAIN;
use lanternfall_model::{Code, Map, Name, handler_of, limits};
use lanternfall_script::Script;
use lanternfall_script::TurnEnd;
use std::collections::BTreeMap;
use std::sync::Arc;

const PATIENCE_MS: u64 = limits::TIMEOUT_MS as u64;
/// How often a waiting upgrade looks whether a holder has begun a long sleep.
const RECHECK_MS: u64 = 100;
const HELD_RECHECK_MS: u64 = 250;
/// What an event keeps of its time, to run on the earlier code.
const MARGIN_MS: u64 = 500;
/// A script's call does not say how long it will wait.
const CALL_PATIENCE_MS: u64 = limits::DEFAULT_TIMEOUT_MS as u64 / 2;
/// A shard that a holder needs has this long to say that it is there.
const SILENT_MS: u64 = 100;
const DRAIN_MS: u64 = 300_000;
/// Of looking at one handler or request, in the engine's units.
pub const LOOK_COST: usize = 50;

#[derive(Default)]
pub struct Upgrades {
    /// Until when each object's upgrade may keep its events waiting.
    waiting: Map<Name, u64>,
    put_off: Map<Name, Stage>,
}

#[derive(Clone, Copy)]
enum Stage {
    Lingering { holder: u64 },
    Draining { until_ms: u64 },
}

impl Upgrades {
    pub fn is_put_off(&self, id: &Name) -> bool {
        self.put_off.contains_key(id)
    }

    pub fn stop_waiting(&mut self, id: &Name) {
        if !self.waiting.is_empty() {
            self.waiting.remove(id);
        }
    }

    pub fn forget(&mut self, id: &Name) {
        self.stop_waiting(id);
        self.put_off.remove(id);
    }
}

impl Handler {
    pub fn held_until_ms(&self) -> Option<u64> {
        self.dropped_at_ms().map(|due_ms| due_ms.saturating_sub(MARGIN_MS))
    }

    /// When one that is held runs again, to see whether it still must be. Those with no caller are woken instead.
    pub fn next_look_ms(&self, now_ms: u64) -> Option<u64> {
        self.held_until_ms().filter(|ms| *ms > now_ms).map(|ms| ms.min(now_ms + HELD_RECHECK_MS))
    }

    fn sleeps_past(&self, ms: u64) -> bool {
        self.progress.waits.iter().any(|wait| wait.on.is_sleep() && wait.due_ms > ms)
    }
}

impl Owner {
    /// The upgrade's timer has fired, and there are holders.
    pub(in crate::owner) fn wait_for_holders(&mut self, id: &Name, kind: u32, cx: &mut Context) {
        let (now_ms, parked) = (self.books.now_ms, self.schedule.queues.park(id));
        let patience = |work: &Work| match work {
            Work::Request(job) if let Caller::Script { is_send: false, .. } = job.caller => {
                Some(now_ms + CALL_PATIENCE_MS)
            }
            Work::Request(job) => job.due_ms.map(|due_ms| due_ms.saturating_sub(MARGIN_MS)),
            _ => None,
        };
        let (soonest_ms, looks) = (parked.iter().filter_map(patience).min().unwrap_or(u64::MAX), parked.len());
        self.schedule.queues.charge(LOOK_COST * looks);
        let until_ms = self.running.upgrades.waiting.entry(id.clone()).or_insert(now_ms + PATIENCE_MS);
        *until_ms = soonest_ms.min(*until_ms);
        let until_ms = *until_ms;
        let (silent_ms, quietest) = self.probe_for(self.holding_up_upgrade(id).map(|it| it.id).collect(), cx).unzip();
        let left_ms = SILENT_MS.saturating_sub(silent_ms.unwrap_or(0));
        let stranded = self.stranded_holder(id, cx).or(quietest.filter(|_| left_ms == 0));
        let lingers = |it: &&Handler| now_ms >= until_ms || it.sleeps_past(until_ms) || stranded == Some(it.id);
        let Some(holder) = self.holding_up_upgrade(id).find(lingers) else {
            return self.put_off_start(id, UPGRADE_TIMER, RECHECK_MS.min(left_ms).min(until_ms - now_ms), cx);
        };
        let (holder, name) = (holder.id, handler_of(&holder.start.event.name).to_owned());
        if self.last_code_for(id, kind, cx).is_none() {
            if !self.knows_versions(kind, cx) {
                return self.put_off_start(id, UPGRADE_TIMER, RECHECK_MS, cx);
            }
            let message = format!(
                "the _upgrade of {id} waits for a run of {name} to end, and no code for its state_version is at hand"
            );
            return self.close_object(id, UPGRADE_TIMER, &Code::Conflict.because(&*message), cx, |_| message.clone());
        }
        let text = format!("_upgrade waits for a run of {name} to end, and until then the earlier code serves {id}");
        self.books.log_line(kind, id, true, text, cx);
        self.running.upgrades.put_off.insert(id.clone(), Stage::Lingering { holder });
        self.open_object(id, cx);
    }

    /// Asks each shard that these handlers wait for whether it is there. Gives the longest silence, and one who waits for that.
    fn probe_for(&mut self, holders: Vec<u64>, cx: &mut Context) -> Option<(u64, u64)> {
        let mut needs = BTreeMap::new();
        for holder in holders {
            for target in self.targets_of(&self.running.handlers.by_id[&holder]) {
                needs.entry(cx.link.routes.shard_of(target)).or_insert_with(|| (holder, target.clone()));
            }
        }
        let probe =
            |(holder, target)| (self.with_handler(holder, |owner, it| owner.silence_ms(it, &target, cx)), holder);
        needs.into_values().map(probe).max()
    }

    /// A deploy has changed some `state_version`. Asking now spares the next event the wait for a silent shard's answer.
    pub(in crate::owner) fn probe_for_all_holders(&mut self, cx: &mut Context) {
        let is_holder = |it: &&Handler| {
            let is_outdated = |kind| self.has_other_version(&it.start.event.object, kind);
            it.progress.had_effect && self.object_of(it).is_some_and(|object| is_outdated(object.kind))
        };
        let holders = in_order_of_arrival(self.running.handlers.by_id.values().map(|it| &**it).filter(is_holder));
        self.probe_for(holders, cx);
    }

    /// One that waits for a shard which has stopped answering.
    fn stranded_holder(&self, id: &Name, cx: &Context) -> Option<u64> {
        let is_out = |target: &Name| cx.link.resends.outage_of(cx.link.routes.shard_of(target), cx.link.now).is_some();
        self.holding_up_upgrade(id).find(|holder| self.targets_of(holder).any(is_out)).map(|holder| holder.id)
    }

    /// A handler that is no start has ended, and an upgrade may have been waiting for it.
    #[inline]
    pub(super) fn let_upgrade_go(&mut self, Start { event, .. }: &Start, cx: &Context) {
        let id = &event.object;
        if self.schedule.queues.is_parked(id) {
            if self.holding_up_upgrade(id).next().is_none() && self.books.timer(id, &UPGRADE_TIMER).is_some() {
                self.hurry_start(id, cx);
            }
        } else if !self.running.upgrades.put_off.is_empty() {
            self.advance_upgrade(id, cx);
        }
    }

    pub(in crate::owner) fn advance_upgrades(&mut self, cx: &Context) {
        let mut ids = Vec::from_iter(self.running.upgrades.put_off.keys().cloned());
        ids.sort_unstable();
        for id in ids {
            if !self.schedule.queues.is_parked(&id) && !self.is_mid_turn(&id) {
                self.advance_upgrade(&id, cx);
                self.books.end_piece();
            }
        }
    }

    fn advance_upgrade(&mut self, id: &Name, cx: &Context) {
        let Some(stage) = self.running.upgrades.put_off.get(id).copied() else { return };
        let kind = self.books.objects.get(id).expect("it is forgotten with its object").kind;
        let first = self.holding_up_upgrade(id).next().filter(|_| self.has_other_version(id, kind));
        let Some(first) = first.map(|holder| holder.id) else {
            self.running.upgrades.forget(id);
            // The next event would plan it anyway, but those that are held have already come.
            if self.handlers_of(id).any(|handler| handler.obstacle() == Some(Obstacle::Upgrade)) {
                self.plan_start(id, UPGRADE_TIMER, cx);
            }
            return;
        };
        let stage = match stage {
            Stage::Lingering { holder } if self.running.handlers.by_id.contains_key(&holder) => return,
            Stage::Draining { .. } if let Some(holder) = self.stranded_holder(id, cx) => {
                self.wake_held(id);
                Stage::Lingering { holder }
            }
            Stage::Draining { until_ms } if self.books.now_ms < until_ms => return,
            Stage::Draining { .. } => {
                self.wake_held(id);
                Stage::Lingering { holder: first }
            }
            Stage::Lingering { .. } => {
                let until_ms = self.books.now_ms + DRAIN_MS;
                let outlasting = self.holding_up_upgrade(id).find(|holder| holder.sleeps_past(until_ms));
                outlasting.map_or(Stage::Draining { until_ms }, |holder| Stage::Lingering { holder: holder.id })
            }
        };
        self.running.upgrades.put_off.insert(id.clone(), stage);
    }

    /// Whether a first turn that has ended must wait for the new code: it could become a holder, or only that has its handler.
    #[inline]
    pub(super) fn is_for_new_code(&self, handler: &Handler, end: &TurnEnd, cx: &Context) -> bool {
        let id = &handler.start.event.object;
        let put_off =
            (!self.running.upgrades.put_off.is_empty()).then(|| self.running.upgrades.put_off.get(id)).flatten();
        let Some(put_off) = put_off.filter(|_| handler.notes.is_empty() && !handler.start.is_init) else {
            return false;
        };
        let Some(kind) = self.object_of(handler).map(|it| it.kind).filter(|it| self.has_other_version(id, *it)) else {
            return false;
        };
        let (name, newest) = (handler_of(&handler.start.event.name), &self.code.scripts.kinds[kind as usize].script);
        let is_new = !handler.script.has_handler(name) && newest.as_ref().is_some_and(|it| it.has_handler(name));
        let has_time = || match handler.held_until_ms() {
            Some(ms) => ms > self.books.now_ms && !self.holding_up_upgrade(id).any(|holder| holder.sleeps_past(ms)),
            None => handler.start.origin.is_none(),
        };
        let would_hold = matches!((put_off, end), (Stage::Draining { .. }, TurnEnd::Suspended { .. }))
            && has_time()
            && self.stranded_holder(id, cx).is_none();
        // A holder may be waiting for its call back.
        (is_new || would_hold)
            && self.caller_of(handler.id, &handler.start, handler.progress.callers.as_deref()).is_none()
    }

    pub(super) fn wake_held(&mut self, id: &Name) {
        let held = self.handlers_of(id).filter(|handler| handler.obstacle() == Some(Obstacle::Upgrade));
        for handler in in_order_of_arrival(held) {
            self.wake(handler, RUN_AGAIN);
        }
    }

    /// The code that serves the object while its upgrade waits.
    #[cold]
    pub(in crate::owner) fn last_code_for(&mut self, id: &Name, kind: u32, cx: &Context) -> Option<Arc<Script>> {
        let holders = Vec::from_iter(self.holding_up_upgrade(id).map(|holder| holder.script.clone()));
        self.last_fitting_code(id, kind, &holders, cx)
    }

    /// The handlers that must finish on the state as it is.
    pub(in crate::owner) fn holding_up_upgrade(&self, id: &Name) -> impl Iterator<Item = &Handler> {
        let version = self.books.state_version_of(id);
        let must_finish = |handler: &&Handler| handler.progress.had_effect && !handler.start.is_init;
        self.handlers_of(id).filter(must_finish).filter(move |handler| handler.script.state_version() == version)
    }
}
