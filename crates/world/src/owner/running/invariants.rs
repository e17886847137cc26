//! A waiting handler is listed in its scene, its lane, the alarms, the locks, the trades and the ledger, and is charged for.
//! Each of those must list just the handlers that say so, and every handler must have something ahead that wakes it.

use crate::invariants::{Findings, invariant};
use crate::ledger::{Awaited, Ledger, SPENT, Wait};
use crate::owner::Owner;
use crate::owner::running::alarms::OVERDUE_CHECK_MS;
use crate::owner::running::blocked::Blocked;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::durable::Logged;
use crate::owner::running::handlers::{Frame, Handler, Handlers};
use crate::owner::running::locks::LockKey;
use crate::owner::running::suspensions::HANDLER_BYTES;
use crate::owner::schedule::invariants::Resumes;
use crate::owner::schedule::lanes::Source;
use crate::tickets::SALE;
use lanternfall_model::Set;
use std::fmt;
use std::rc::Rc;

/// Names the handler in a breach.
impl fmt::Display for Handler {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "handler {} ({} of {})", self.id, self.start.event.name, self.start.event.object)
    }
}

impl Handler {
    /// Whether its frame, its draft and its waits are those that go with its state.
    fn fits_its_state(&self) -> bool {
        let (has_frame, has_draft) = (matches!(self.frame, Frame::Suspended(_)), self.draft.is_some());
        let has_waits = !self.progress.waits.is_empty();
        match self.blocked {
            Blocked::Answer => has_waits,
            Blocked::Paused(_) => has_frame && has_draft && has_waits,
            Blocked::Foreseen(_) => !has_frame && has_draft && has_waits && self.notes.is_empty(),
            Blocked::Slice(_) => has_frame,
            Blocked::Undone(_) => !has_frame && has_draft,
            Blocked::Stalled => self.may_stall() && self.is_durable() && self.tries.is_some(),
            Blocked::Shelved => !has_frame && !has_draft && !has_waits,
            Blocked::Ended => false,
        }
    }

    pub(super) fn is_woken(&self, resumes: &Resumes) -> bool {
        resumes.tickets_of(self.id).any(|ticket| ticket != SALE)
    }
}

impl Handlers {
    pub(super) fn name_of(&self, id: u64) -> String {
        self.by_id.get(&id).map_or_else(|| format!("the ended handler {id}"), |handler| handler.to_string())
    }

    fn check_scenes(&self, findings: &mut Findings) {
        for (id, handler) in self.by_id.iter() {
            let is_kept = handler.id == id && id <= self.last_id && handler.is_in_scene;
            invariant!(findings, "a handler waits under its id until it ends", is_kept, "{handler}");
            invariant!(findings, "a handler has what its state needs", handler.fits_its_state(), "{handler}");
        }
        let kept = self.scenes.0.keys().flat_map(|life| self.scenes.handlers(*life, 0).map(|id| (id, *life)));
        let derived = self.by_id.values().map(|handler| (handler.id, handler.start.life));
        findings.compare("a scene lists its object's handlers", kept, derived, |row| self.name_of(row.0));
        for (life, scene) in &self.scenes.0 {
            let ids = || self.scenes.handlers(*life, 0);
            let first = || ids().next().map_or(format!("life {life}"), |id| self.name_of(id));
            let is_in_order = ids().next().is_some() && ids().is_sorted();
            invariant!(findings, "a scene has handlers, in order", is_in_order, "the scene of {}", first());
            let drafts = ids().filter_map(|id| self.by_id.get(&id)?.draft.as_ref()?.paused_after).count();
            invariant!(
                findings,
                "a scene counts its drafts",
                scene.drafts as usize == drafts,
                "the scene of {}",
                first()
            );
        }
    }

    fn check_alarms(&self, now_ms: u64, findings: &mut Findings) {
        let derived = self.by_id.values().filter_map(|handler| Some((handler.alarm_ms?, handler.id)));
        findings.compare("the alarms are the handlers'", self.alarms.iter().copied(), derived, |it| self.name_of(it.1));
        for handler in self.by_id.values() {
            let of_waits = handler.progress.waits.iter().filter(|wait| wait.is_timed).map(|wait| wait.due_ms);
            let of_caller = handler.dropped_at_ms().map(|ms| ms.max(now_ms + OVERDUE_CHECK_MS));
            let due_ms = of_waits.chain(of_caller).chain(handler.patience_ends_ms).min();
            let is_in_time = due_ms.is_none_or(|due_ms| handler.alarm_ms.is_some_and(|ms| ms <= due_ms.max(now_ms)));
            invariant!(findings, "an alarm rings by its handler's first deadline", is_in_time, "{handler}");
        }
    }

    fn check_locks(&self, dormant: &Set<u64>, findings: &mut Findings) {
        let derived = self.by_id.values().flat_map(|it| it.progress.locks.iter().map(|name| it.start.lock_key(name)));
        let subject = |(object, _, name): &LockKey| format!("lock {name} of {object}");
        findings.compare("a taken lock has one holder", self.locks.keys().cloned(), derived, subject);
        for handler in self.by_id.values().filter(|handler| !dormant.contains(&handler.id)) {
            for wait in &handler.progress.waits {
                let Awaited::Lock(name) = &wait.on else { continue };
                let line = self.locks.get(&handler.start.lock_key(name));
                let is_listed = line.is_some_and(|line| line.contains(&(handler.id, wait.ticket)));
                invariant!(findings, "a handler that waits for a lock is in its line", is_listed, "{handler}");
            }
        }
    }

    fn check_log(&self, ledger: &Ledger, findings: &mut Findings) {
        let logged = self.by_id.values().filter(|handler| handler.is_durable()).map(|handler| handler.id);
        let kept = ledger.handlers.iter().map(|(id, _)| *id);
        findings.compare("the ledger has the logged handlers", kept, logged, |id| self.name_of(*id));
        for handler in self.by_id.values() {
            let is_durable = handler.is_durable() || !handler.progress.had_effect;
            invariant!(findings, "a handler that has had an effect is logged", is_durable, "{handler}");
            // A restore brings handlers back before their letters.
            let mut letters = handler.progress.waits.iter().filter_map(|wait| wait.letter).filter(|it| *it != SPENT);
            let are_there = ledger.is_restoring || letters.all(|letter| ledger.outbox.get(&letter).is_some());
            invariant!(findings, "an awaited letter is in the outbox", are_there, "{handler}");
            let Some(saved) = ledger.handlers.get(&handler.id) else { continue };
            let bytes: usize = saved.notes.iter().map(|notes| notes.len()).sum();
            let has_notes = matches!(handler.frame, Frame::Saved(_)) || handler.logged == Logged::UpTo(bytes);
            invariant!(findings, "the ledger has a handler's logged notes", has_notes, "{handler}");
            let [kept, logged] = [&handler.progress, &saved.progress]
                .map(|progress| progress.claim.as_deref().filter(|claim| claim.has_gate() || claim.is_sharer()));
            invariant!(findings, "the ledger has what a handler holds of its object", kept == logged, "{handler}");
        }
    }
}

impl Owner {
    pub(in crate::owner) fn check_handlers(&self, resumes: &Resumes, findings: &mut Findings) {
        let handlers = &self.running.handlers;
        let dormant = Set::from_iter(self.running.dormant.values().flatten().copied());
        handlers.check_scenes(findings);
        handlers.check_alarms(self.books.now_ms, findings);
        handlers.check_locks(&dormant, findings);
        handlers.check_log(&self.books, findings);
        self.check_gates(resumes, findings);
        self.check_lanes(findings);
        self.check_charges(findings);
        // Neither kind asks or takes a turn, until a restore or an operator lets it go on.
        let idle = Set::from_iter(dormant.into_iter().chain(self.triggers.withheld.keys().map(|(_, id)| *id)));
        self.check_handlers_trades(&idle, findings);
        self.check_wakers(&idle, resumes, findings);
    }

    fn check_lanes(&self, findings: &mut Findings) {
        let (lanes, mut drafts, mut bars) = (&self.schedule.lanes, Vec::new(), Vec::new());
        for handler in self.running.handlers.by_id.values() {
            let (precedence, object) = (&handler.precedence, &handler.start.event.object);
            drafts.extend(precedence.lane.map(|lane| (lane, handler.id, object)));
            bars.extend(precedence.lane.filter(|_| precedence.bars_lane).map(|lane| (lane, handler.bar(), object)));
            if let Some((session, bar)) = handler.session.zip(precedence.bars_client) {
                bars.push((lanes.id(object, Source::Client(session)), bar, object));
            }
        }
        let requests = self.running.handlers.gates.writes().chain(self.readers.unsettled.jobs());
        bars.extend(requests.filter_map(|job| lanes.bar_of(job)));
        lanes.check_invariants(&drafts, &bars, &self.schedule.queues, findings);
    }

    fn check_charges(&self, findings: &mut Findings) {
        let (handlers, waiting) = (|| self.running.handlers.by_id.values(), &self.memory.waiting);
        let mut places = vec![Vec::new(); self.schedule.queues.all.len()];
        for handler in handlers() {
            let (charges, queue) = (&handler.charges, self.queue_of_handler(handler));
            let place = charges.place.as_ref().filter(|it| it.is_in(&self.schedule.queues.all[queue].suspended));
            invariant!(findings, "a waiting handler has a place of its creator's", place.is_some(), "{handler}");
            places[queue].extend(place);
            let pool = if charges.kept.is_some() { &waiting.resting } else { &waiting.passing };
            let payer = self.schedule.queues.position_of(self.payer_of(handler)).map(|queue| queue as u64);
            let bytes = charges.bytes.as_ref().filter(|it| it.is_in(pool) && Some(it.groups().first) == payer);
            let is_paid = bytes.is_some_and(|bytes| bytes.amount() >= HANDLER_BYTES + handler.notes.len());
            invariant!(findings, "a waiting handler's payer is charged for it", is_paid, "{handler}");
        }
        for (at, (queue, places)) in self.schedule.queues.all.iter().zip(places).enumerate() {
            let (is_right, creator) = (
                queue.suspended.consists_of(places.into_iter().chain(self.trades.sales.charges())),
                self.schedule.queues.all.creator(at),
            );
            invariant!(
                findings,
                "a pool holds only the charges of handlers and sales",
                is_right,
                "the places of {creator}"
            );
        }
        let code = Vec::from_iter(waiting.code.values().filter_map(|charge| charge.upgrade()));
        let mut charges = Vec::from_iter(code.iter().map(Rc::as_ref).chain(self.trades.sales.charges()));
        for handler in handlers() {
            let (own, shortage) = (&handler.charges, handler.draft.as_ref().and_then(|draft| draft.shortage.as_ref()));
            charges
                .extend([own.bytes.as_ref(), own.kept.as_deref(), own.arguments.as_deref(), shortage].iter().flatten());
        }
        for (name, pool) in [
            ("resting", &waiting.resting),
            ("passing", &waiting.passing),
            ("kept", &waiting.kept),
            ("short", &waiting.short),
        ] {
            let is_right = pool.consists_of(charges.iter().copied());
            invariant!(findings, "a pool holds only the charges of handlers and sales", is_right, "the pool `{name}`");
        }
        let budget = &self.memory.budget;
        let is_at_rest =
            !(budget.is_under_way || budget.is_exempt || budget.is_supposed_endless || budget.has_right_of_way);
        invariant!(findings, "no work has the budget's reserves between steps", is_at_rest, "the budget");
    }

    fn check_handlers_trades(&self, idle: &Set<u64>, findings: &mut Findings) {
        let number_of = |on: &Awaited| if let Awaited::Trade { number, .. } = on { Some(*number) } else { None };
        let awaited =
            |handler: &Handler| Vec::from_iter(handler.progress.waits.iter().filter_map(|it| number_of(&it.on)));
        for (number, id, object) in self.trades.of_handlers() {
            let is_known = self.running.handlers.by_id.get(&id).is_some_and(|handler| {
                let recalled = handler.recall.calls().filter_map(number_of).chain(handler.recall.trade);
                recalled.chain(awaited(handler)).any(|known| known == number)
            });
            invariant!(findings, "a live trade's handler knows of it", is_known, "trade {number} of {object}");
        }
        // One whose turn is undone may have dropped its trades, and asks anew afterwards.
        let has_dropped = |it: &Handler| {
            it.obstacle().is_some() && it.progress.waits.iter().all(|it| number_of(&it.on).is_none() || !it.is_timed)
        };
        let is_active = |it: &&Handler| !idle.contains(&it.id) && !has_dropped(it);
        for handler in self.running.handlers.by_id.values().map(Box::as_ref).filter(is_active) {
            let are_live = awaited(handler).into_iter().all(|it| self.trades.handler_of(it) == Some(handler.id));
            invariant!(findings, "an awaited trade is live", are_live, "{handler}");
        }
    }

    fn check_wakers(&self, idle: &Set<u64>, resumes: &Resumes, findings: &mut Findings) {
        let handlers = &self.running.handlers;
        let kept = self.schedule.queues.all.iter().enumerate().filter_map(|(at, queue)| Some((queue.preempted?, at)));
        let preempted = handlers.by_id.values().filter(|handler| matches!(handler.blocked, Blocked::Slice(_)));
        let derived = preempted.map(|handler| (handler.id, self.queue_of_handler(handler)));
        findings.compare("a preempted turn heads its queue", kept, derived, |row| handlers.name_of(row.0));
        for handler in handlers.by_id.values().filter(|it| !idle.contains(&it.id)) {
            let will_wake = handler.is_woken(resumes) || self.has_waker(handler);
            invariant!(findings, "something will wake a waiting handler", will_wake, "{handler}");
        }
    }

    /// A caller's deadline does not count, since it would only end a handler that had been forgotten.
    fn has_waker(&self, handler: &Handler) -> bool {
        let (object, has_deadline) = (&handler.start.event.object, handler.patience_ends_ms.is_some());
        // A trade that has had its votes outlasts its deadline, and its review ends the wait.
        let will_end = |wait: &Wait| wait.is_timed || matches!(wait.on, Awaited::Trade { .. });
        match handler.blocked {
            // The gate's invariants cover its line, an upgrade wakes all whom it holds back, and a slice heads its queue.
            Blocked::Undone(Obstacle::Gate | Obstacle::Upgrade) | Blocked::Slice(_) => true,
            // A retry that has ended stirs the order of timers, which wakes their drafts in the next step.
            Blocked::Undone(Obstacle::Lane) => self.is_behind(handler) || self.triggers.order.is_stirred(),
            Blocked::Undone(Obstacle::Room) | Blocked::Stalled => has_deadline,
            Blocked::Shelved => self.schedule.queues.is_parked(object),
            Blocked::Answer | Blocked::Paused(_) | Blocked::Foreseen(_) => {
                has_deadline
                    || handler.progress.waits.iter().any(will_end)
                    || self.is_out_of_turn(handler)
                    || (handler.start.is_init && self.books.start_timer(object).is_some())
            }
            Blocked::Ended => false,
        }
    }
}
