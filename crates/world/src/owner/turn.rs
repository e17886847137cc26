//! The world as one turn of a handler sees it.
//!
//! A call that would change something is checked at once and kept as an action. The actions are done when the turn
//! ends well, so an error undoes a turn by forgetting them.

use super::Owner;
use super::gate::Gated;
use super::handlers::Handler;
use crate::context::Context;
use crate::ledger::{Awaited, Progress, Start, Timer, WATCH_BYTES, Wait, Watch, object_bytes, timer_bytes};
use crate::{Letter, Sender};
use lanternfall_model::protocol::{Create, Op};
use lanternfall_model::{Code, Error, Items, Name, OPERATOR, Packed, check_id, format_name, limits, region_of};
use lanternfall_script::{Answer, Answered, Call, Host, Query, Ticket};

pub const NOTHING: Answer = Ok(Answered::Value(Packed::NIL));

/// What a turn began with, and what it has asked for so far.
pub struct Actions {
    pub state: Packed,
    pub version: u64,
    pub calls: Vec<(Ticket, Call)>,
    pub was_preempted: bool,
    /// What the host's part of the turn has cost, in the engine's units.
    pub cost: u64,
    bytes: usize,
    /// What its spawns, timers and watches will add to the creator's quota.
    growth: usize,
    spawns: usize,
    log_lines: usize,
}

impl Actions {
    #[inline]
    pub fn new(state: Packed, version: u64) -> Actions {
        Actions {
            state,
            version,
            calls: Vec::new(),
            was_preempted: false,
            cost: 0,
            bytes: 0,
            growth: 0,
            spawns: 0,
            log_lines: 0,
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
    actions: &'a mut Actions,
}

impl<'a> TurnHost<'a> {
    #[inline]
    pub fn new(
        owner: &'a mut Owner,
        cx: &'a mut Context,
        handler: u64,
        start: &'a Start,
        progress: &'a mut Progress,
        needs: &'a mut u64,
        actions: &'a mut Actions,
    ) -> TurnHost<'a> {
        TurnHost { owner, cx, handler, start, progress, needs, actions }
    }

    fn wait(&mut self, ticket: Ticket, ms: u64, on: Awaited) -> Option<Answer> {
        self.owner.add_wait(self.handler, self.progress, ticket, ms, on);
        None
    }

    #[inline]
    fn read(&mut self, ticket: Ticket, query: Query, max_age_ms: Option<u32>, timeout_ms: u32) -> Option<Answer> {
        if let (1.., Query::State(id)) = (self.actions.spawns, &query)
            && let Some(state) = self.actions.spawned(&self.start.event.object, id)
        {
            let view = lanternfall_script::View { id: id.clone(), state: state.clone(), version: 0, age_ms: 0 };
            return Some(Ok(Answered::View(view)));
        }
        if let Query::States(ids) = &query {
            self.actions.cost += 300 * ids.len() as u64;
            self.cx.replicas.warm(ids.iter());
        }
        let mut attempt = self.owner.new_read(self.cx);
        let reader = super::reads::Reader {
            object: &self.start.event.object,
            handler: self.handler,
            ticket,
            kind: self.start.kind,
            timeout_ms,
        };
        let answer = self.owner.read(&query, max_age_ms, &mut attempt, reader, self.needs, self.cx);
        answer.or_else(|| self.wait(ticket, timeout_ms.into(), Awaited::Read { query, max_age_ms, attempt }))
    }

    fn lock(&mut self, ticket: Ticket, name: Name) -> Option<Answer> {
        if self.progress.locks.contains(&name) {
            return Some(NOTHING);
        }
        if self.progress.locks.len() >= limits::LOCKS_PER_HANDLER {
            return Some(Err(Code::Limit.because(format!("a handler may hold {} locks", limits::LOCKS_PER_HANDLER))));
        }
        if self.owner.try_lock(self.start.lock_key(&name), self.handler, ticket) {
            self.progress.locks.push(name);
            return Some(NOTHING);
        }
        self.wait(ticket, limits::LOCK_WAIT_MS, Awaited::Lock(name))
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

    /// How many timers or watches the object will have, if the turn sets `name` too.
    fn planned(&self, is_timer: bool, name: &Name) -> usize {
        let plans = self.owner.ahead.plans.get(&self.start.event.object);
        let kept = plans.map_or(0, |plans| if is_timer { plans.timers.len() } else { plans.watches.len() });
        if kept + self.actions.calls.len() < limits::TIMERS_PER_OBJECT.min(limits::WATCHES_PER_OBJECT) {
            return 0;
        }
        let timers = plans.iter().filter(|_| is_timer).flat_map(|plans| &plans.timers).map(|timer| &timer.name);
        let watches = plans.iter().filter(|_| !is_timer).flat_map(|plans| &plans.watches).map(|watch| &watch.target);
        let mut names: lanternfall_model::Set<&Name> = timers.chain(watches).collect();
        for (_, call) in &self.actions.calls {
            match (call, is_timer) {
                (Call::Timer { name, .. }, true) | (Call::Watch { id: name, .. }, false) => names.insert(name),
                (Call::Cancel { name }, true) | (Call::Unwatch { id: name }, false) => names.remove(name),
                _ => false,
            };
        }
        names.len() + usize::from(!names.contains(name))
    }

    fn grow(&mut self, bytes: usize) -> Result<(), Error> {
        let creator = &self.owner.ahead.kinds[self.start.kind as usize].creator;
        self.owner.check_growth(creator, if bytes > 0 { self.actions.growth + bytes } else { 0 })?;
        self.actions.growth += bytes;
        Ok(())
    }

    /// Checks an action, and returns the size of its values.
    fn check(&mut self, call: &Call) -> Result<usize, Error> {
        let own = &self.start.event.object;
        let creator = &self.owner.ahead.kinds[self.start.kind as usize].creator;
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
                let (most, least) = (limits::TIMERS_PER_OBJECT, limits::TIMER_PERIOD_MS_MIN);
                limit(self.planned(true, name) <= most, || format!("an object may have {most} timers"))?;
                limit(!repeats || *ms >= least, || format!("world.every needs at least {least} ms"))?;
                if creator != OPERATOR {
                    let old = self.owner.timer(own, name).map_or(0, |timer| timer_bytes(&timer.args));
                    self.grow(timer_bytes(args).saturating_sub(old))?;
                }
                args.bytes().len()
            }
            Call::Watch { id, max_age_ms, .. } => {
                self.owner.check_watch(self.start.kind, id, *max_age_ms)?;
                let most = limits::WATCHES_PER_OBJECT;
                limit(self.planned(false, id) <= most, || format!("an object may have {most} watches"))?;
                self.grow(WATCH_BYTES).map(|()| 0)?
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
                *self.needs = self.owner.ahead.revision;
                self.owner.check_free(&id)?;
                if self.actions.spawned(own, &id).is_some() {
                    return Err(Code::Exists.because(format!("{id} already exists")));
                }
                self.owner.check_creation(creator, script, state, (self.actions.spawns, self.actions.growth))?;
                self.actions.growth += object_bytes(state);
                self.actions.spawns += 1;
                state.bytes().len()
            }
            Call::Destroy => self.owner.check_removable(own).map(|()| 0)?,
            Call::Unwatch { .. } | Call::Cancel { .. } => {
                // If there turns out to be nothing to remove, that may rest on an unsaved removal.
                *self.needs = self.owner.ahead.revision;
                0
            }
            Call::Read { .. } | Call::Lock { .. } | Call::Sleep { .. } => unreachable!("these are not actions"),
        })
    }

    fn act(&mut self, ticket: Ticket, call: Call) -> Result<Option<Answered>, Error> {
        let (most, most_bytes) = (limits::ACTIONS_PER_TURN, limits::ACTION_BYTES_PER_TURN);
        limit(self.actions.calls.len() < most, || format!("a turn may make {most} sends, emits and other changes"))?;
        limit(self.actions.bytes < most_bytes, || format!("a turn may send, emit and spawn {most_bytes} bytes"))?;
        self.actions.bytes += self.check(&call)?;
        self.actions.cost += 500;
        let answer = match &call {
            Call::Write { .. } | Call::Call { .. } | Call::Trade { .. } => None,
            Call::Spawn { name, .. } => Some(Answered::Value(Packed::text(&spawn_id(&self.start.event.object, name)))),
            _ => Some(Answered::Value(Packed::NIL)),
        };
        self.actions.calls.push((ticket, call));
        Ok(answer)
    }
}

impl Host for TurnHost<'_> {
    fn object(&self) -> (&Packed, u64) {
        (&self.actions.state, self.actions.version)
    }

    fn creator(&self) -> &str {
        &self.owner.ahead.kinds[self.start.kind as usize].creator
    }

    fn call(&mut self, ticket: Ticket, call: Call) -> Option<Answer> {
        match call {
            Call::Read { query, max_age_ms, timeout_ms } => self.read(ticket, query, max_age_ms, timeout_ms),
            Call::Lock { name } => self.lock(ticket, name),
            Call::Sleep { ms } => self.wait(ticket, ms, Awaited::Sleep),
            action => self.act(ticket, action).transpose(),
        }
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
        self.actions.log_lines += 1;
        let text = match self.actions.log_lines.cmp(&(limits::LOG_LINES_PER_TURN + 1)) {
            std::cmp::Ordering::Less => line.to_owned(),
            std::cmp::Ordering::Equal => {
                format!("limit: a turn may print {} lines; the rest are dropped", limits::LOG_LINES_PER_TURN)
            }
            std::cmp::Ordering::Greater => return,
        };
        self.actions.cost += 2_000;
        self.owner.log_line(self.start.kind, &self.start.event.object, false, text, self.cx);
    }

    fn unix_ms(&mut self) -> u64 {
        self.cx.link.unix_ms
    }

    fn random_seed(&mut self) -> u64 {
        self.cx.link.random.u64(..)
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
    fn check_free(&self, id: &Name) -> Result<(), Error> {
        if self.ahead.objects.get(id).is_some() || self.queues.is_parked(id) {
            return Err(Code::Exists.because(format!("{id} already exists")));
        }
        Ok(())
    }

    /// Other creators and trades have run since a preempted turn's actions were checked.
    pub(super) fn check_actions_again(&self, own: &Name, actions: &Actions) -> Result<(), Error> {
        actions.calls.iter().try_for_each(|(_, call)| match call {
            Call::Spawn { name, .. } => self.check_free(&spawn_id(own, name)),
            Call::Destroy => self.check_removable(own),
            _ => Ok(()),
        })
    }

    pub(super) fn do_actions(&mut self, handler: &mut Handler, actions: Actions, cx: &mut Context) {
        let (own, kind) = (handler.start.event.object.clone(), handler.start.kind as usize);
        if actions.calls.iter().any(|(_, call)| matches!(call, Call::Destroy)) {
            self.delete(&own, cx);
        }
        let exists = self.ahead.objects.get(&own).is_some();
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
                Call::Trade { with, give, take, timeout_ms } => {
                    let number = self.begin_trade(handler, ticket, with.clone(), give.clone(), take.clone(), cx);
                    let on = Awaited::Trade { with, give, take, number };
                    self.add_wait(handler.id, &mut handler.progress, ticket, timeout_ms.into(), on);
                    continue;
                }
                Call::Emit { name, data } => {
                    // With no follower it reaches no one, so it is no effect and needs no record.
                    if self.readers.followers(&own) > 0 {
                        self.charge_for_sending(&own, 64 + data.bytes().len());
                        handler.progress.had_effect = true;
                        self.emit_with_turn(Gated::Emit { id: own.clone(), name, data });
                    }
                    continue;
                }
                Call::Spawn { name, script, state } => {
                    let kind = self.kind(&self.ahead.kinds[kind].creator.clone(), &script, cx);
                    self.create(&spawn_id(&own, &name), kind, &Create { script, state, ..Create::default() }, cx);
                    continue;
                }
                plan if exists => {
                    self.do_plan(&own, plan, cx);
                    continue;
                }
                _ => continue,
            };
            let creator = self.ahead.kinds[kind].creator.clone();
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
                let timer =
                    Timer { name, due_ms: self.due_in(ms), every_ms: repeats.then_some(ms), args, alarm_lead_ms: 0 };
                self.set_timer(own, timer, cx);
            }
            Call::Cancel { name } => self.cancel_timer(own, &name, cx),
            Call::Watch { id, name, max_age_ms, max_hz } => {
                let gap_ms = max_hz.map_or(0, |hz| (1_000.0 / hz).ceil() as u32);
                self.watch(own, Watch { target: id, handler: name, max_age_ms, gap_ms }, cx);
            }
            Call::Unwatch { id } => self.unwatch(own, &id, cx),
            _ => {}
        }
    }
}
