//! The world as one turn of a handler sees it.
//!
//! A call that would change something is checked at once and kept as an action. The actions are done when the turn
//! ends well, so an error undoes a turn by forgetting them.

use super::Owner;
use super::gate::Gated;
use super::handlers::Handler;
use super::keyed::StoreGrowth;
use super::recall::{Asked, Recall};
use crate::context::Context;
use crate::ledger::{Awaited, Progress, Start, Timer, TimerSet, WATCH_BYTES, Wait, Watch, object_bytes, timer_bytes};
use crate::{Letter, Sender};
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::stores::{Found, Store, StoreQuery};
use lanternfall_model::{Code, Error, Items, Map, Name, OPERATOR, Packed, check_id, format_name, limits, region_of};
use lanternfall_script::{Answer, Answered, Call, Host, Invocation, Query, Script, Ticket};

pub const NOTHING: Answer = Ok(Answered::Value(Packed::NIL));

/// What a call that may wait does to its turn.
#[derive(Clone, Copy, PartialEq)]
pub enum Waiting {
    /// The handler has had no effect, so a read or a trade only pauses the turn.
    Pauses,
    /// It ends the turn, even if its answer is at hand.
    AlwaysEnds,
    /// It ends the turn if it has to wait. This is for handlers that version 0.1 began.
    Ends,
}

/// What a turn began with, and what it has asked for so far.
pub struct Actions {
    pub state: Packed,
    pub version: u64,
    pub calls: Vec<(Ticket, Call)>,
    /// They reach the log when the turn ends, unless it must run again.
    pub prints: Vec<String>,
    pub waiting: Waiting,
    /// How many locks the handler held when the turn began.
    pub locks_before: usize,
    /// Whether the answer that began it came with an effect.
    pub has_recorded: bool,
    pub began_with_receipt: bool,
    pub was_preempted: bool,
    /// The object's items, if the turn has read any of them.
    pub items: Option<Items>,
    /// Whether it has paused for a read inside `world.all`.
    pub is_interleaved: bool,
    /// What the host's part of the turn has cost, in the engine's units.
    pub cost: u64,
    bytes: usize,
    /// What its spawns, timers and watches will add to the creator's quota.
    growth: usize,
    spawns: usize,
    store_growth: StoreGrowth,
    /// The memory that the engine has been told of at its pauses.
    kept_bytes: usize,
}

impl Actions {
    #[inline]
    pub fn new(waiting: Waiting, locks_before: usize) -> Actions {
        Actions {
            state: Packed::NIL,
            version: 0,
            calls: Vec::new(),
            prints: Vec::new(),
            waiting,
            locks_before,
            has_recorded: false,
            began_with_receipt: false,
            was_preempted: false,
            items: None,
            is_interleaved: false,
            cost: 0,
            bytes: 0,
            growth: 0,
            spawns: 0,
            store_growth: StoreGrowth::default(),
            kept_bytes: 0,
        }
    }

    fn spawned(&self, own: &str, id: &str) -> Option<&Packed> {
        self.calls.iter().find_map(|(_, call)| match call {
            Call::Spawn { name, state, .. } if spawn_id(own, name) == id => Some(state),
            _ => None,
        })
    }
}

fn spawn_id(own: &str, name: &str) -> Name {
    format_name!("{}:{name}", region_of(own))
}

fn limit(is_within: bool, message: impl FnOnce() -> String) -> Result<(), Error> {
    if is_within { Ok(()) } else { Err(Code::Limit.because(message())) }
}

pub struct TurnHost<'a> {
    owner: &'a mut Owner,
    cx: &'a mut Context,
    handler: u64,
    start: &'a Start,
    progress: &'a mut Progress,
    needs: &'a mut u64,
    recall: &'a mut Recall,
    actions: &'a mut Actions,
}

impl TurnHost<'_> {
    fn wait(&mut self, ticket: Ticket, ms: u64, on: Awaited) -> Option<Answer> {
        self.owner.add_wait(self.handler, self.progress, ticket, ms, on);
        None
    }

    /// The same for a call that an earlier run may have begun.
    fn wait_on(&mut self, ticket: Ticket, (left_ms, timeout_ms): (u32, u32), on: Awaited) -> Option<Answer> {
        self.owner.add_wait(self.handler, self.progress, ticket, left_ms.into(), on).timeout_ms = timeout_ms.into();
        None
    }

    /// Ends the turn, and has the next one look at this wait at once.
    fn wait_briefly(&mut self, ticket: Ticket, ms: u64, on: Awaited) -> Option<Answer> {
        let queue = self.owner.scripts.kinds[self.start.kind as usize].queue;
        self.owner.queues.push_resume(queue, self.handler, ticket);
        self.wait(ticket, ms, on)
    }

    /// From here on, the turn cannot pause.
    fn stop_pausing(&mut self) {
        if self.actions.waiting == Waiting::Pauses {
            self.actions.waiting = Waiting::AlwaysEnds;
        }
    }

    /// What is left of the time for a call that an earlier run may have made.
    fn time_left(&self, earlier: Option<&Asked>, timeout_ms: u32) -> u32 {
        let due_ms = earlier.and_then(|asked| asked.due_ms);
        due_ms.map_or(timeout_ms, |due_ms| due_ms.saturating_sub(self.owner.clock_ms + 1) as u32)
    }

    #[inline]
    fn read(&mut self, ticket: Ticket, query: Query, max_age_ms: Option<u32>, timeout_ms: u32) -> Option<Answer> {
        // It belongs to the next turn, so nothing that a run of this one has read will do.
        if self.actions.waiting == Waiting::AlwaysEnds {
            let attempt = self.owner.new_read(self.cx);
            return self.wait_briefly(ticket, timeout_ms.into(), Awaited::Read { query, max_age_ms, attempt });
        }
        let earlier = self.recall.take(timeout_ms.into(), &mut self.actions.cost, |on| {
            matches!(on, Awaited::Read { query: asked, max_age_ms: bound, .. } if *asked == query && *bound == max_age_ms)
        });
        let left_ms = self.time_left(earlier.as_ref(), timeout_ms);
        let mut attempt = match earlier {
            Some(Asked { on, failure: Some(error), .. }) => return self.answer(timeout_ms, on, Err(error)),
            Some(Asked { on: Awaited::Read { attempt, .. }, .. }) => attempt.again(),
            _ => self.owner.new_read(self.cx),
        };
        if let (1.., Query::State(id)) = (self.actions.spawns, &query)
            && let Some(state) = self.actions.spawned(&self.start.event.object, id)
        {
            let view = lanternfall_script::View {
                id: id.clone(),
                creator: self.creator().into(),
                state: state.clone(),
                version: 0,
                age_ms: 0,
            };
            return Some(Ok(Answered::View(view)));
        }
        if let Query::Count(id, _) | Query::Items(id) = &query
            && *id == self.start.event.object
        {
            self.actions.items = self.owner.store.objects.get(id).map(|object| object.items.clone());
        }
        if let Query::States(ids) = &query {
            self.actions.cost += 300 * ids.len() as u64;
            self.cx.replicas.warm(ids.iter());
        }
        let reader = super::reads::Reader {
            object: &self.start.event.object,
            handler: self.handler,
            ticket,
            kind: self.start.kind,
            timeout_ms,
        };
        let answer = self.owner.read(&query, max_age_ms, &mut attempt, reader, self.needs, self.cx);
        let on = Awaited::Read { query, max_age_ms, attempt };
        match answer {
            Some(answer) => self.answer(timeout_ms, on, answer),
            None => self.wait_on(ticket, (left_ms, timeout_ms), on),
        }
    }

    #[inline]
    fn answer(&mut self, timeout_ms: u32, on: Awaited, answer: Answer) -> Option<Answer> {
        self.recall.note(timeout_ms.into(), on, answer.as_ref().err());
        Some(answer)
    }

    /// Takes up the trade of an earlier run, if this is the same one.
    fn trade(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        let Call::Trade { ref with, ref give, ref take, timeout_ms } = call else {
            unreachable!("the caller matched it")
        };
        let earlier = self.recall.take(timeout_ms.into(), &mut self.actions.cost, |on| {
            matches!(on, Awaited::Trade { with: other, give: given, take: taken, .. }
                if (other, given, taken) == (with, give, take))
        });
        let left_ms = self.time_left(earlier.as_ref(), timeout_ms);
        match earlier {
            Some(Asked { on, failure: Some(error), .. }) => self.answer(timeout_ms, on, Err(error)),
            Some(Asked { on: on @ Awaited::Trade { number, .. }, .. })
                if self.owner.trades.hand_to(number, self.handler, ticket) =>
            {
                if let Err(error) = self.check_trade(with, give, take) {
                    self.owner.abort_trade(number, self.cx);
                    return Some(Err(error));
                }
                self.wait_on(ticket, (left_ms, timeout_ms), on)
            }
            _ => self.act(ticket, call).transpose(),
        }
    }

    fn lock(&mut self, ticket: Ticket, name: Name) -> Option<Answer> {
        let is_held = self.progress.locks.contains(&name);
        if !is_held && self.progress.locks.len() >= limits::LOCKS_PER_HANDLER {
            return Some(Err(Code::Limit.because(format!("a handler may hold {} locks", limits::LOCKS_PER_HANDLER))));
        }
        self.stop_pausing();
        if !is_held {
            if !self.owner.try_lock(self.start.lock_key(&name), self.handler, ticket) {
                return self.wait(ticket, limits::LOCK_WAIT_MS, Awaited::Lock(name));
            }
            self.progress.locks.push(name);
        }
        if self.actions.waiting == Waiting::Ends {
            return Some(NOTHING);
        }
        self.wait_briefly(ticket, 0, Awaited::Turn(NOTHING))
    }

    fn check_trade(&self, with: &Name, give: &Items, take: &Items) -> Result<(), Error> {
        let event = &self.start.event;
        if *with == event.object {
            return Err(Code::Invalid.because("an object cannot trade with itself"));
        }
        if take.is_empty() {
            return Ok(());
        }
        let Some(offer) = event.offer.as_ref().filter(|_| self.start.offerer() == Some(with)) else {
            return Err(Code::Denied.because(format!("taking items needs an offer from {with} on this event")));
        };
        let waiting =
            self.progress.waits.iter().any(|wait| matches!(&wait.on, Awaited::Trade { take, .. } if !take.is_empty()));
        let asked =
            self.actions.calls.iter().any(|(_, call)| matches!(call, Call::Trade { take, .. } if !take.is_empty()));
        if self.progress.offer_used || waiting || asked {
            return Err(Code::Denied.because("the offer covers only one trade"));
        }
        if !offer.give.covers(take) || !give.covers(&offer.want) {
            return Err(Code::Denied.because("the offer does not cover this trade"));
        }
        Ok(())
    }

    /// Whether the object stays within `most` timers or watches, if the turn sets `name` too.
    fn has_room_to_plan(&mut self, is_timer: bool, name: &Name, most: usize) -> bool {
        let plans = self.owner.store.plans.get(&self.start.event.object);
        let kept = plans.map_or(0, |plans| if is_timer { plans.timers.len() } else { plans.watches.len() });
        if kept + self.actions.calls.len() < most {
            return true;
        }
        self.actions.cost += 100 * self.actions.calls.len() as u64;
        let mut will_be_set = Map::default();
        for (_, call) in &self.actions.calls {
            match (call, is_timer) {
                (Call::Timer { name, .. }, true) | (Call::Watch { id: name, .. }, false) => {
                    will_be_set.insert(name, true)
                }
                (Call::Cancel { name }, true) | (Call::Unwatch { id: name }, false) => will_be_set.insert(name, false),
                _ => None,
            };
        }
        will_be_set.insert(name, true);
        let is_kept = |name: &Name| match is_timer {
            true => plans.is_some_and(|plans| plans.timers.get(name).is_some()),
            false => plans.is_some_and(|plans| plans.watches.iter().any(|watch| watch.target == *name)),
        };
        let counted = |count, (name, is_set)| count + usize::from(is_set) - usize::from(is_kept(name));
        will_be_set.into_iter().fold(kept, counted) <= most
    }

    fn check_timer(&mut self, name: &Name, args: &Packed) -> Result<(), Error> {
        let (most, most_bytes) = (limits::TIMERS_PER_OBJECT, limits::TIMER_ARGS_BYTES_PER_OBJECT);
        limit(self.has_room_to_plan(true, name, most), || format!("an object may have {most} timers"))?;
        let timers = self.owner.store.plans.get(&self.start.event.object).map(|plans| &plans.timers);
        let old = timers.and_then(|timers| timers.get(name)).map(|timer| &timer.args);
        let others = timers.map_or(0, TimerSet::args_bytes) - old.map_or(0, |old| old.bytes().len());
        let is_within = others + args.bytes().len() <= most_bytes;
        limit(is_within, || format!("an object's timers may have {most_bytes} bytes of arguments"))?;
        let growth = timer_bytes(args).saturating_sub(old.map_or(0, timer_bytes));
        if self.creator() == OPERATOR { Ok(()) } else { self.grow(growth) }
    }

    fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        let creator = &self.owner.store.kinds[self.start.kind as usize].creator;
        self.owner.check_growth(creator, if bytes > 0 { self.actions.growth + bytes } else { 0 })?;
        self.actions.growth += bytes;
        Ok(())
    }

    /// Checks an action, and returns the size of its values.
    fn check(&mut self, call: &Call) -> Result<usize, Error> {
        let own = &self.start.event.object;
        let creator = &self.owner.store.kinds[self.start.kind as usize].creator;
        Ok(match call {
            Call::Write { id, write, .. } => {
                self.owner.outbox.check_room(creator, id, &self.cx.link)?;
                write.set.bytes().len() + write.add.bytes().len()
            }
            Call::Call { id, args, .. } => {
                limit(self.start.depth < limits::CALL_DEPTH, || format!("calls may nest {} deep", limits::CALL_DEPTH))?;
                self.owner.outbox.check_room(creator, id, &self.cx.link)?;
                args.bytes().len()
            }
            Call::Send { id, args, .. } => {
                self.owner.outbox.check_room(creator, id, &self.cx.link).map(|()| args.bytes().len())?
            }
            Call::Trade { with, give, take, .. } => self.check_trade(with, give, take).map(|()| 0)?,
            Call::Timer { name, ms, repeats, args } => {
                let least = limits::TIMER_PERIOD_MS_MIN;
                limit(!repeats || *ms >= least, || format!("world.every needs at least {least} ms"))?;
                self.check_timer(name, args).map(|()| args.bytes().len())?
            }
            Call::Watch { id, max_age_ms, .. } => {
                self.owner.check_watch(self.start.kind, id, *max_age_ms)?;
                let most = limits::WATCHES_PER_OBJECT;
                limit(self.has_room_to_plan(false, id, most), || format!("an object may have {most} watches"))?;
                self.grow(WATCH_BYTES).map(|()| 0)?
            }
            Call::Set { store, key, value } => {
                self.owner.check_set((own, creator), (store, key, value), &mut self.actions.store_growth)?;
                key.len() + value.bytes().len()
            }
            Call::Emit { data, .. } => data.bytes().len(),
            Call::Spawn { name, script, state } => {
                let (id, most) = (spawn_id(own, name), limits::SPAWNS_PER_TURN);
                check_id(&id)?;
                limit(self.actions.spawns < most, || format!("a turn may spawn {most} objects"))?;
                if !self.owner.queues.all[self.owner.scripts.kinds[self.start.kind as usize].queue].has_room_for_spawn()
                {
                    return Err(Code::Overloaded.because("too much of this creator's work is waiting to spawn more"));
                }
                *self.needs = self.owner.store.revision;
                self.owner.check_free(&id)?;
                if self.actions.spawned(own, &id).is_some() {
                    return Err(Code::Exists.because(format!("{id} already exists")));
                }
                self.owner.check_creation(creator, script, state, (self.actions.spawns, self.actions.growth))?;
                self.actions.growth += object_bytes(state);
                self.actions.spawns += 1;
                state.bytes().len()
            }
            Call::Destroy => {
                self.owner.drop_spare_trades(self.recall, self.cx);
                self.owner.check_destroy(own, self.recall.trade).map(|()| 0)?
            }
            Call::Unwatch { .. } | Call::Cancel { .. } => {
                // If there turns out to be nothing to remove, that may rest on an unsaved removal.
                *self.needs = self.owner.store.revision;
                0
            }
            Call::Read { .. } | Call::Lock { .. } | Call::Sleep { .. } => unreachable!("these are not actions"),
        })
    }

    fn act(&mut self, ticket: Ticket, call: Call) -> Result<Option<Answered>, Error> {
        let (most, most_bytes) = (limits::ACTIONS_PER_TURN, limits::ACTION_BYTES_PER_TURN);
        limit(self.actions.calls.len() < most, || format!("a turn may make {most} sends, emits and other changes"))?;
        limit(self.actions.bytes < most_bytes, || {
            format!("a turn may send, emit, store and spawn {most_bytes} bytes")
        })?;
        self.actions.bytes += self.check(&call)?;
        self.actions.cost += 500;
        // A trade after `world.destroy` must find its object gone.
        let is_destroyed = || self.actions.calls.iter().any(|(_, call)| matches!(call, Call::Destroy));
        if matches!(call, Call::Write { .. } | Call::Call { .. })
            || matches!(call, Call::Trade { .. }) && is_destroyed()
        {
            self.stop_pausing();
        }
        let answer = match &call {
            Call::Write { .. } | Call::Call { .. } | Call::Trade { .. } => None,
            Call::Spawn { name, .. } => Some(Answered::Value(Packed::text(&spawn_id(&self.start.event.object, name)))),
            _ => Some(Answered::Value(Packed::NIL)),
        };
        self.actions.calls.push((ticket, call));
        Ok(answer)
    }

    /// Whether a paused turn's actions are all still allowed.
    pub fn may_still_act(&mut self) -> bool {
        (self.actions.growth, self.actions.spawns) = (0, 0);
        self.actions.store_growth = StoreGrowth::default();
        std::mem::take(&mut self.actions.calls).into_iter().all(|(ticket, call)| {
            self.actions.cost += 200;
            let is_allowed = self.check(&call).is_ok();
            self.actions.calls.push((ticket, call));
            is_allowed
        })
    }
}

impl Host for TurnHost<'_> {
    fn object(&self) -> (&Packed, u64) {
        (&self.actions.state, self.actions.version)
    }

    fn read_store(&self, name: &Name, query: &StoreQuery) -> Found {
        // A preempted turn's object may have been replaced, by another creator's too.
        let id = &self.start.event.object;
        let is_own = self.owner.life_of(id) == Some(self.start.life);
        if is_own { self.owner.store.read_store(id, name, query) } else { Store::default().answer(query) }
    }

    fn creator(&self) -> &str {
        &self.owner.store.kinds[self.start.kind as usize].creator
    }

    fn call(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        match call {
            Call::Read { query, max_age_ms, timeout_ms } => self.read(ticket, query, max_age_ms, timeout_ms),
            Call::Lock { name } => self.lock(ticket, name),
            Call::Sleep { ms } => {
                self.stop_pausing();
                self.wait(ticket, ms, Awaited::Sleep)
            }
            Call::Trade { .. } => self.trade(ticket, call),
            action => self.act(ticket, action).transpose(),
        }
    }

    fn blocks(&self) -> bool {
        let is_read = matches!(self.progress.waits.last(), Some(Wait { on: Awaited::Read { .. }, .. }));
        is_read && self.actions.waiting == Waiting::Pauses && self.recall.reads_in_order()
    }

    fn pause(&mut self) -> Option<usize> {
        let Actions { waiting: Waiting::Pauses, calls, prints, bytes, kept_bytes, .. } = self.actions else {
            return None;
        };
        let printed = prints.iter().map(String::len).sum::<usize>();
        let kept = (*bytes + size_of_val(&calls[..]) + printed + self.recall.bytes()).max(*kept_bytes);
        Some(kept - std::mem::replace(kept_bytes, kept))
    }

    fn has_had_effect(&self) -> bool {
        self.progress.had_effect
    }

    fn prefetch(&mut self, ids: &[Name]) {
        for id in ids.iter().filter(|id| check_id(id).is_ok() && !self.owner.has_object_slot(id)) {
            self.cx.replicas.prefetch(id, None, &mut self.cx.link);
            self.actions.cost += 1_000;
        }
    }

    fn print(&mut self, line: &str) {
        let text = match self.actions.prints.len().cmp(&limits::LOG_LINES_PER_TURN) {
            std::cmp::Ordering::Less => line.to_owned(),
            std::cmp::Ordering::Equal => {
                format!("limit: a turn may print {} lines; the rest are dropped", limits::LOG_LINES_PER_TURN)
            }
            std::cmp::Ordering::Greater => return,
        };
        self.actions.cost += 2_000;
        self.actions.prints.push(text);
    }

    fn unix_ms(&mut self) -> u64 {
        self.cx.link.unix_ms
    }

    fn random_seed(&mut self) -> u64 {
        *self.recall.seed.get_or_insert_with(|| self.cx.link.random.u64(..))
    }
}

impl Start {
    /// Whose items the event's offer is of.
    pub fn offerer(&self) -> Option<&Name> {
        self.event.offer.as_ref()?;
        self.event.from.as_ref().map(|from| &from.0).or(self.event.avatar.as_ref())
    }
}

impl Owner {
    /// The engine's host for a handler, and what the handler starts from.
    #[inline]
    pub(super) fn host<'a>(
        &'a mut self,
        handler: &'a mut Handler,
        actions: &'a mut Actions,
        cx: &'a mut Context,
    ) -> (TurnHost<'a>, &'a Script, &'a Invocation) {
        let Handler { id, start, script, progress, needs, recall, .. } = handler;
        (TurnHost { owner: self, cx, handler: *id, start, progress, needs, recall, actions }, script, &start.event)
    }

    /// `trade` is one that will commit with the turn.
    fn check_destroy(&self, id: &Name, trade: Option<u64>) -> Result<(), Error> {
        let is_emptied_by = |number| {
            let object = self.store.objects.get(id);
            object.is_some_and(|object| self.trades.empties(number, &object.items))
                && self.store.holds_on(id).is_empty()
        };
        if trade.is_some_and(is_emptied_by) { Ok(()) } else { self.check_removable(id) }
    }

    pub(super) fn await_trade(&mut self, handler: &mut Handler, ticket: Ticket, trade: Call, cx: &mut Context) {
        let Call::Trade { with, give, take, timeout_ms } = trade else { unreachable!("the caller matched it") };
        let number = self.begin_trade(handler, ticket, with.clone(), give.clone(), take.clone(), cx);
        let on = Awaited::Trade { with, give, take, number };
        self.add_wait(handler.id, &mut handler.progress, ticket, timeout_ms.into(), on);
    }

    fn check_free(&self, id: &Name) -> Result<(), Error> {
        if self.store.objects.get(id).is_some() || self.queues.is_parked(id) {
            return Err(Code::Exists.because(format!("{id} already exists")));
        }
        Ok(())
    }

    /// Other creators and trades have run since a preempted turn's actions were checked.
    pub(super) fn check_actions_again(&self, own: &Name, actions: &Actions, trade: Option<u64>) -> Result<(), Error> {
        actions.calls.iter().try_for_each(|(_, call)| match call {
            Call::Spawn { name, .. } => self.check_free(&spawn_id(own, name)),
            Call::Destroy => self.check_destroy(own, trade),
            _ => Ok(()),
        })
    }

    pub(super) fn do_actions(&mut self, handler: &mut Handler, actions: Actions, cx: &mut Context) {
        let (own, kind) = (handler.start.event.object.clone(), handler.start.kind as usize);
        if actions.calls.iter().any(|(_, call)| matches!(call, Call::Destroy)) {
            self.delete(&own, cx);
        }
        let exists = self.store.objects.get(&own).is_some();
        for (ticket, call) in actions.calls {
            let (to, op, key, timeout_ms) = match call {
                Call::Write { id, write, key, timeout_ms } => (id, Op::Write(write), key, Some(timeout_ms)),
                Call::Call { id, name, args, offer, key, timeout_ms } => (
                    id,
                    Op::Event { name, args, avatar: None, offer: offer.map(|offer| *offer) },
                    key,
                    Some(timeout_ms),
                ),
                Call::Send { id, name, args } => (id, Op::Event { name, args, avatar: None, offer: None }, None, None),
                Call::Trade { .. } => {
                    self.await_trade(handler, ticket, call, cx);
                    continue;
                }
                Call::Emit { name, data } => {
                    // With no follower it reaches no one, so it is no effect and needs no record.
                    if self.readers.followers(&own) > 0 {
                        self.charge_for_sending(&own, 64 + data.bytes().len());
                        handler.progress.had_effect = true;
                        self.store.emit_with_turn(Gated::Emit { id: own.clone(), name, data });
                    }
                    continue;
                }
                Call::Spawn { name, script, state } => {
                    let kind = self.kind(&self.store.kinds[kind].creator.clone(), &script, cx);
                    self.create(&spawn_id(&own, &name), kind, &Create { script, state, ..Create::default() }, cx);
                    continue;
                }
                plan if exists => {
                    self.do_plan(&own, plan, cx);
                    continue;
                }
                _ => continue,
            };
            let creator = self.store.kinds[kind].creator.clone();
            let depth = timeout_ms.map_or(0, |_| handler.start.depth + 1);
            let (session, sender) = (self.letter_session(&creator), Sender { object: own.clone(), creator, depth });
            let waiter = timeout_ms.map(|_| (handler.id, ticket));
            let letter = self.post(Letter { session, sender, to, op, key, waiter }, cx);
            if let Some(timeout_ms) = timeout_ms {
                let wait: &mut Wait =
                    self.add_wait(handler.id, &mut handler.progress, ticket, timeout_ms.into(), Awaited::Receipt);
                wait.letter = Some(letter);
            }
        }
    }

    fn do_plan(&mut self, own: &Name, call: Call, cx: &mut Context) {
        match call {
            Call::Timer { name, ms, repeats, args } => {
                self.drop_firings(own, &name, Some(ms), cx);
                let timer =
                    Timer { name, due_ms: self.due_in(ms), every_ms: repeats.then_some(ms), args, alarm_lead_ms: 0 };
                self.set_timer(own, timer, cx);
            }
            Call::Cancel { name } => {
                self.drop_firings(own, &name, None, cx);
                self.cancel_timer(own, &name, cx);
            }
            Call::Watch { id, name, max_age_ms, max_hz } => {
                let gap_ms = max_hz.map_or(0, |hz| (1_000.0 / hz).ceil() as u32);
                self.watch(own, Watch { target: id, handler: name, max_age_ms, gap_ms }, cx);
            }
            Call::Unwatch { id } => self.unwatch(own, &id, cx),
            Call::Set { store, key, value } => self.set_key(own, store, key, value, cx),
            _ => {}
        }
    }
}
