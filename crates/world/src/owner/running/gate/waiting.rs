//! Joining an object's line, moving up in it, and leaving it.

use super::knocks::Knocking;
use super::line::{Lead, Shelf, Waiter, Who};
use super::questions::Asking;
use super::surveys::Survey;
use super::votes::Vote;
use super::want::{Asker, Blocker, CallId, Keeps, Need, Want};
use super::{Key, LOOK_COST, key};
use crate::context::Context;
use crate::owner::Owner;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::handlers::Handler;
use crate::owner::running::waits::timeout_of;
use crate::owner::schedule::lanes::Bar;
use crate::request::Job;
use crate::tickets::RUN_AGAIN;
use crate::{Cost, Output, Sample};
use lanternfall_model::diagnosis::WaitKind;
use lanternfall_model::{Code, Error, MS, Micros, Name, handler_of};
use lanternfall_script::{Call, Ticket};

/// How often a waiter looks whether its question has been lost.
const QUESTION_CHECK_MS: u64 = 100;
/// A waiter behind an overdue letter lets later ones pass. One that no deadline would end stops that after this long, or a
/// stream of slow letters would keep it out for good.
const YIELDING_MS: u64 = 10_000;

pub enum InLine<'a> {
    Handler(&'a Handler),
    Request(&'a Job),
}

/// A draft's dealings with the gate.
#[derive(Default)]
pub struct Seat {
    /// It holds the gate, though it has ended no turn.
    pub has_gate: bool,
    /// It has knocked for a reach, and keeps later knocks waiting.
    pub(super) has_intent: bool,
    /// It bars later letters to the objects that it reads or trades with.
    pub(super) has_reserved_targets: bool,
    pub(super) survey: Option<Box<Survey>>,
    pub(super) vote: Vote,
    /// For its trace: the name of the handler that last kept it out.
    rival: Option<Name>,
    /// It takes the gate if it pauses, since it would only lose its answers to rivals again.
    pub(super) wants_gate: bool,
    /// It has waited for declared letters to an object that it reads or trades with.
    pub(super) has_met_letters: bool,
    has_waited: bool,
    /// It has waited for a shard that is down, which says nothing of the line's pace.
    was_stranded: bool,
    in_line_since_ms: Option<u64>,
    /// It has asked a question, or has come behind an event of its client's that has.
    pub(super) leads_client: bool,
    /// From its first wait for a reach or a reservation. It lasts through later questions and knocks.
    lead: Option<Box<Lead>>,
    /// The calls at which it has waited. The last is the one at which it waits.
    calls: Vec<TimedCall>,
    pub(super) asking: Option<Box<Asking>>,
    pub(super) knocking: Option<Box<Knocking>>,
    /// It has tried once more to pass, before a circle refuses it.
    pub(super) is_in_circle: bool,
    /// A holder has let go for it, since it last did so for another letter.
    pub(super) is_favoured: bool,
    /// How often it has had the gate in that way, only to pass it on to another letter.
    pub(super) wasted_favours: u8,
}

/// The next run may give the call another timeout, so only the time spent carries over.
struct TimedCall {
    id: CallId,
    timeout_ms: u64,
    spent_ms: u64,
    /// Since when its time has been running.
    since_ms: Option<u64>,
    /// Its target's shard is down.
    is_hopeless: bool,
}

impl Seat {
    /// Runs or stops the time of the call at which it waits, and says when that will be up.
    fn run_time(&mut self, runs: bool, now_ms: u64) -> Option<u64> {
        let call = self.calls.last_mut()?;
        let since_ms = std::mem::replace(&mut call.since_ms, runs.then_some(now_ms));
        call.spent_ms += since_ms.map_or(0, |since_ms| now_ms - since_ms);
        runs.then_some(now_ms + call.timeout_ms.saturating_sub(call.spent_ms))
    }

    /// The line in which its call would wait has moved, so only the time since then counts.
    pub(super) fn renew_time(&mut self, moved_ms: u64, now_ms: u64) {
        let Some(call) = self.calls.last_mut() else { return };
        let running_ms = call.since_ms.as_mut().map_or(0, |since_ms| now_ms - std::mem::replace(since_ms, now_ms));
        call.spent_ms = (call.spent_ms + running_ms).min(now_ms - moved_ms);
    }

    /// Rivals have made its knock useless, so the letter gets back the time that the knock has taken.
    pub(super) fn forgive_knock(&mut self) {
        self.calls.iter_mut().for_each(|call| call.spent_ms = 0);
    }

    /// Fails the call at which it waits, and says whether it has. A script that keeps trying is paced.
    fn give_up_call(&mut self) -> bool {
        let is_repeat = self.calls.iter().any(|call| call.is_hopeless);
        let call = self.calls.last_mut().expect("it waits");
        call.is_hopeless = !is_repeat || call.spent_ms >= QUESTION_CHECK_MS;
        call.is_hopeless
    }

    /// Takes what a call has spent in the line from its time, and fails it if none is left.
    #[inline]
    pub fn charge_wait(&self, ticket: Ticket, call: &mut Call) -> Result<(), Error> {
        let Some(timed) = self.calls.iter().find(|timed| timed.id == CallId::of(ticket, call)) else { return Ok(()) };
        if let Some(timeout_ms) = timeout_of(call) {
            if timed.is_hopeless {
                return Err(Code::Refused.because("its target's shard is down; it has done nothing"));
            }
            if timed.spent_ms >= u64::from(*timeout_ms) {
                return Err(Code::Timeout.because("its time ran out before it could be made; it has done nothing"));
            }
            *timeout_ms -= timed.spent_ms as u32;
        }
        Ok(())
    }
}

impl Handler {
    /// For the trace of a handler in the line: why it is there, and the object and the handler that it waits for.
    pub fn wait_at_gate(&self) -> (WaitKind, Option<&Name>, Option<&Name>) {
        let seat = &self.draft.as_ref().expect("it waits").seat;
        match &seat.rival {
            Some(rival) => (WaitKind::Rivals, None, Some(rival)),
            None if self.inquiry().is_some() => (WaitKind::Call, self.open_knock().map(|it| &it.target), None),
            None if seat.leads_client => (WaitKind::Order, None, None),
            None => (WaitKind::Rivals, None, None),
        }
    }
}

fn too_many(id: &Name) -> Error {
    Code::Overloaded.because(format!("too many events wait their turn at {id}"))
}

impl Owner {
    /// Puts a handler whose turn has been undone in its object's line.
    pub(in crate::owner) fn wait_in_line(
        &mut self,
        handler: &mut Handler,
        mut want: Want,
        cx: &mut Context,
    ) -> Result<Obstacle, Error> {
        let client = handler.client_in_order();
        let line = self.gates().of(&handler.start).map(|gate| &gate.line);
        let follows = client.zip(line).is_some_and(|(it, line)| line.last_of_client(it, handler.place()).is_some());
        let rival = self.rival_of(handler, &want.need);
        if let Some(client) = client.filter(|_| self.gates().keeps_out_only_some(&handler.start))
            && let Some(used) = want.need.all_uses()
        {
            handler.draft().seat.lead = Some(Box::new(Lead { client, used }));
        }
        if follows && rival.is_none() && matches!(want.need, Need::Turn { keeps: Keeps::Reach, .. }) {
            want.need = Need::Order;
        }
        self.check_pace(handler, &want.need)?;
        let asks_for_reach = handler.survey_overdue_at_ms().is_some() || handler.intent_overdue_at_ms().is_some();
        let joins_client = client.is_some() && (follows || handler.is_asking() || asks_for_reach);
        // One that has waited before may have been passed already. At the head of its client's events, it would stop them all.
        let asks_late = handler.runs > 0 && asks_for_reach;
        let seat = &mut handler.draft().seat;
        seat.leads_client = (seat.leads_client || joins_client) && !asks_late;
        self.keep_for_later(handler, self.bar_for(handler, &want.need), cx);
        let seat = &mut handler.draft().seat;
        seat.rival = rival;
        seat.has_met_letters |= matches!(want.need, Need::Receipts(..));
        seat.wants_gate |= matches!(want.need, Need::Turn { keeps: Keeps::Gate | Keeps::GateAndCalls, .. });
        seat.has_waited |= !want.need.is_of_asker();
        let (id, left_ms) = want.call.unwrap_or((CallId::default(), u32::MAX));
        let spent_ms = seat.calls.extract_if(.., |call| call.id == id).next().map_or(0, |call| call.spent_ms);
        seat.calls.push(TimedCall {
            id,
            timeout_ms: spent_ms + u64::from(left_ms),
            spent_ms,
            since_ms: None,
            is_hopeless: false,
        });

        // Its read or trade would let its client's later requests pass, and so does its wait for that.
        let client = client.filter(|_| !matches!(want.need, Need::Receipts(..)));
        let (client, lead) = (client.filter(|_| seat.leads_client), client.and_then(|_| seat.lead.clone()));
        let (key, place) = (key(&handler.start), handler.place());
        if handler.start.event.from.is_some() && !matches!(want.need, Need::Answer) {
            self.trace_soon(key.clone());
        }
        let line = &mut self.gates_mut().open(key.clone()).line;
        line.restart_pace_if_idle(cx.link.now);
        line.join(place, Who::Handler(handler.id), want.need, client, lead);
        line.file(place, Some(Shelf::Ready));
        line.set_bars(place, true);
        self.gates_mut().stir(key);
        Ok(Obstacle::Gate)
    }

    fn rival_of(&self, handler: &Handler, need: &Need) -> Option<Name> {
        let gate = self.gates().of(&handler.start)?;
        let rival = gate.handler_of(self.obstacle(gate, &Asker::of(handler), need)?)?;
        Some(handler_of(&self.running.handlers.by_id.get(&rival)?.start.event.name).into())
    }

    /// A client's reads and writes stay behind its event that waits for a sharer. Any other wait is passed, as a read's is.
    fn bar_for(&self, handler: &Handler, need: &Need) -> Option<Bar> {
        let gate = self.gates().of(&handler.start).filter(|gate| gate.holders.is_empty());
        let has_sharers = gate.is_some_and(|gate| gate.ranks.has_sharers());
        let leads_client = handler.draft.as_ref().is_some_and(|draft| draft.seat.leads_client);
        (has_sharers && matches!(need, Need::Turn { .. }) && !leads_client).then_some(Bar::Clash)
    }

    /// Whether a handler could still be refused, and its caller will have given up within this time.
    fn is_due_within(&self, handler: &Handler, span: Micros) -> bool {
        let is_due = |due_ms: u64| due_ms < self.books.now_ms + span / MS;
        handler.start.origin.is_some() && handler.dropped_at_ms().is_some_and(is_due)
    }

    /// Refuses a newcomer whom the line would not reach in time.
    fn check_pace(&self, handler: &Handler, need: &Need) -> Result<(), Error> {
        let is_new = !handler.draft.as_ref().is_some_and(|draft| draft.seat.has_waited);
        let gate = self.gates().of(&handler.start).filter(|_| is_new && !need.is_of_asker());
        // With no margin, a line that is always full would serve each caller just as it gives up.
        let is_too_long = gate.is_some_and(|gate| self.is_due_within(handler, 2 * gate.line.wait_time()));
        if is_too_long { Err(too_many(&handler.start.event.object)) } else { Ok(()) }
    }

    /// All who wait at any gate, other than for an answer.
    pub(in crate::owner) fn waiters_for_rivals(&self) -> impl Iterator<Item = InLine<'_>> {
        let waiters = self.gates().by_object.values().flat_map(|gate| gate.line.iter());
        let handler = |id: u64| Some(InLine::Handler(self.running.handlers.by_id.get(&id)?));
        let waiters =
            waiters.filter(|(_, it)| !matches!(it.need, Need::Answer)).filter_map(move |(_, it)| match &it.who {
                Who::Handler(id) => handler(*id),
                Who::Write(job) => Some(InLine::Request(job)),
            });
        waiters.chain(self.gates().by_object.values().flat_map(|gate| gate.ranks.followers()).filter_map(handler))
    }

    /// Does what is due at all gates, and returns those whose lines may move.
    pub(in crate::owner) fn take_stirred_lines(&mut self, cx: &mut Context) -> Vec<Key> {
        while let Some((_, (place, key))) = self.running.handlers.gates.alarms.pop_due(self.books.now_ms) {
            self.test_again(key, place);
        }
        self.send_due_tracers(cx);
        self.answer_knocks(cx);
        self.sample_waits(cx);
        let mut stirred = std::mem::take(&mut self.gates_mut().stirred);
        stirred.dedup();
        stirred
    }

    /// For `top`. A millisecond in a queue is as likely to be kept as a microsecond of work.
    fn sample_waits(&mut self, cx: &mut Context) {
        for (object, queued_ms) in std::mem::take(&mut self.gates_mut().ended_waits) {
            if let Some(weight) = cx.sampler.draw(1_000 * queued_ms).filter(|_| self.books.life_of(&object).is_some()) {
                let (creator, cost) = (self.books.creator_of(&object), Cost::default());
                let sample = Sample { object, payer: creator.clone(), creator, cost, queued_ms, weight };
                cx.link.outputs.push_back(Output::Sample(Box::new(sample)));
            }
        }
    }

    /// Moves a line up to its next write that may go, and returns that. The end of a preempted turn stirs its gate again.
    pub(in crate::owner) fn move_line(&mut self, key: &Key, cx: &mut Context) -> Option<Job> {
        while let Some(place) = self.next_to_test(key) {
            self.schedule.queues.charge(LOOK_COST);
            if let Some(write) = self.test(key, place, cx) {
                return Some(write);
            }
        }
        None
    }

    /// A preempted turn has ended, so the lines at its object's id may move again, even those of a life that is over.
    pub(in crate::owner) fn stir_line_of(&mut self, id: &Name) {
        let mut keys = Vec::from_iter(self.gates().by_object.keys().filter(|key| key.0 == *id).cloned());
        keys.sort_unstable();
        keys.into_iter().for_each(|key| self.gates_mut().stir(key));
    }

    fn next_to_test(&self, key: &Key) -> Option<u64> {
        let gate = self.gates().by_object.get(key)?;
        gate.line.next_to_test(!gate.holders.is_empty()).filter(|_| !self.is_mid_turn(&key.0))
    }

    pub(super) fn test_again(&mut self, key: Key, place: u64) {
        let line = &mut self.gate_mut(&key).line;
        if line.woken != Some(place) {
            line.file(place, Some(Shelf::Ready));
        }
        self.gates_mut().stir(key);
    }

    pub(super) fn test_waiter(&mut self, id: u64) {
        if let Some(handler) = self.running.handlers.by_id.get(&id).filter(|it| it.obstacle() == Some(Obstacle::Gate)) {
            self.test_again(key(&handler.start), handler.place());
        }
    }

    /// Lets a waiter go, or files it under the one that it now waits for.
    fn test(&mut self, key: &Key, place: u64, cx: &mut Context) -> Option<Job> {
        if let Some(&Waiter { who: Who::Handler(id), .. }) = self.gates().by_object[key].line.get(place) {
            self.drop_void_vote(id, cx);
        }
        let (gate, now_ms) = (&self.gates().by_object[key], self.books.now_ms);
        let Waiter { who, need, .. } = gate.line.get(place).expect("it is in the line");
        let (asker, due_ms) = match who {
            Who::Handler(id) => (Asker::of(&self.running.handlers.by_id[id]), None),
            Who::Write(job) => {
                (Asker { causes_end: place, ..Asker::of_write(job) }, self.due_ms_of_write(gate, job, cx.link.now))
            }
        };
        let handler = asker.handler;
        let Some(blocker) = self.blocker(gate, place, &asker, need) else {
            handler.inspect(|id| self.vote_again_with(key, *id, cx));
            return self.let_in(key, place);
        };
        let shelf = match (blocker, need) {
            (Blocker::Holder(top), Need::Write(_) | Need::Turn { keeps: Keeps::NothingAndPasses, .. }) => {
                Shelf::Handler(top)
            }
            (Blocker::Holder(top), _) if self.stems_from_holder(gate, &asker) => Shelf::Handler(top),
            (Blocker::Holder(_), _) => Shelf::Gate,
            (Blocker::Ranked(rank), _) => Shelf::Handler(gate.ranks.handler_at(rank)),
            (Blocker::Waiter(place), _) => Shelf::Waiter(place),
            (Blocker::Answer, _) => Shelf::Answer,
        };
        let overdue_ms = match (blocker, handler) {
            (Blocker::Ranked(rank), _) => Some(gate.ranks.overdue_at_ms(rank)),
            (Blocker::Answer, Some(id)) => {
                let asker = &self.running.handlers.by_id[&id];
                asker.question_overdue_at_ms().or_else(|| asker.intent_overdue_at_ms())
            }
            _ => None,
        };
        let is_overdue = overdue_ms.is_some_and(|ms| ms <= now_ms);
        let is_stranded = matches!(blocker, Blocker::Ranked(rank) if handler.is_some()
            && gate.ranks.targets_at(rank).iter().any(|to| cx.link.is_down(cx.link.routes.shard_of(to))));
        let lets_go = is_overdue
            && blocker != Blocker::Answer
            && handler.is_some_and(|id| {
                gate.holders.is_only_a_draft(id) || self.running.handlers.by_id[&id].has_reserved_targets()
            });
        // Only a wait that its script's author cannot see keeps its client's later requests back.
        let waits_in_rank = matches!(need, Need::Turn { keeps: Keeps::Reach, .. })
            && (self.obstacle(gate, &asker, need).is_some() || gate.line.bar_before(place, need).is_some());
        let mut alarms = [due_ms, overdue_ms.filter(|_| !is_overdue), None, None];
        let (mut insists, mut knocks_long) = (false, false);
        if let Some(id) = handler {
            let mut handler = self.running.handlers.by_id.remove(&id).expect("just seen");
            let awaits_target = blocker == Blocker::Answer && handler.inquiry().is_some();
            let seat = &mut handler.draft.as_mut().expect("it waits").seat;
            seat.was_stranded |= is_stranded;
            alarms[0] = seat.run_time(awaits_target, now_ms);
            let waited_ms = now_ms - *seat.in_line_since_ms.get_or_insert(now_ms);
            insists = blocker != Blocker::Answer && waited_ms >= YIELDING_MS && handler.dropped_at_ms().is_none();
            if blocker == Blocker::Answer
                && (self.ask_again_if_lost(&mut handler, cx) || self.knock_again_if_lost(&mut handler, cx))
            {
                alarms[2] = Some(now_ms + QUESTION_CHECK_MS);
                self.let_go_if_unheard(&mut handler, cx);
            }
            if blocker == Blocker::Answer && is_overdue {
                self.note_overdue_question(&handler, cx);
                if self.give_up_survey(&mut handler, cx) {
                    alarms[0] = Some(now_ms);
                }
                knocks_long = handler.intent_overdue_at_ms().is_some();
            }
            if blocker != Blocker::Answer {
                self.yield_intent(&mut handler, cx);
            }
            let line = &self.gates().by_object[key].line;
            // Those who wait for a later asker would wait for this one next.
            let keeps_back = line.keeps_back_others(place);
            if blocker == Blocker::Answer
                && handler.draft().seat.leads_client
                && (keeps_back || !line.has_only_askers())
            {
                alarms[3] = handler.ask_members(now_ms, cx);
            }
            if blocker == Blocker::Answer
                && handler.asks_in_vain(cx)
                && keeps_back
                && handler.draft().seat.give_up_call()
            {
                alarms[0] = Some(now_ms);
            }
            let top = self.gates().by_object[key].holders.top().and_then(|top| self.running.handlers.by_id.get(&top));
            if top.is_some_and(|top| top.held_counts().any(|id| handler.keeps_vote_on(id))) {
                self.drop_calls(&mut handler, cx);
            }
            if lets_go {
                self.let_go(&mut handler);
            }
            self.running.handlers.by_id.insert(id, handler);
        }
        if alarms[0].is_some_and(|ms| ms <= now_ms) {
            return self.let_in(key, place);
        }
        self.set_alarm(key, place, alarms.into_iter().flatten().min());
        let line = &mut self.gate_mut(key).line;
        let is_behind_asker =
            matches!(blocker, Blocker::Waiter(ahead) if matches!(line.need_at(ahead), Some(Need::Answer)));
        line.file(place, Some(shelf));
        line.set_bars(place, !is_overdue || insists);
        line.set_stranded(place, is_stranded);
        if !is_behind_asker && !line.need_at(place).is_some_and(Need::is_of_asker) {
            line.get_mut(place).expect("it is in the line").queued_since_ms.get_or_insert(now_ms);
        }
        if waits_in_rank || knocks_long {
            line.release_client(place);
        }
        if let (true, Blocker::Waiter(ahead)) = (is_behind_asker, blocker) {
            self.test_again(key.clone(), ahead);
        }
        None
    }

    fn set_alarm(&mut self, key: &Key, place: u64, alarm_ms: Option<u64>) {
        let gates = self.gates_mut();
        let Some(waiter) = gates.by_object.get_mut(key).and_then(|gate| gate.line.get_mut(place)) else { return };
        if let Some(old_ms) = std::mem::replace(&mut waiter.alarm_ms, alarm_ms) {
            gates.alarms.cancel(old_ms, (place, key.clone()));
        }
        if let Some(alarm_ms) = alarm_ms {
            gates.alarms.set(alarm_ms, (place, key.clone()));
        }
    }

    pub(super) fn take_from_line(&mut self, key: &Key, place: u64) -> Option<Waiter> {
        self.set_alarm(key, place, None);
        let waiter = self.gates_mut().by_object.get_mut(key)?.line.leave(place)?;
        let queued_ms = waiter.queued_since_ms.map(|since_ms| self.books.now_ms - since_ms).filter(|ms| *ms > 0);
        self.gates_mut().ended_waits.extend(queued_ms.map(|ms| (key.0.clone(), ms)));
        self.gates_mut().stir(key.clone());
        Some(waiter)
    }

    /// A waiter's way is free, or its time is up. A handler is woken, and a write is returned.
    fn let_in(&mut self, key: &Key, place: u64) -> Option<Job> {
        let line = &mut self.gate_mut(key).line;
        if let Who::Handler(id) = line.get(place).expect("it is in the line").who {
            line.file(place, None);
            line.woken = Some(place);
            self.wake(id, RUN_AGAIN);
            return None;
        }
        let Some(Waiter { who: Who::Write(mut job), .. }) = self.take_from_line(key, place) else {
            unreachable!("just seen")
        };
        job.has_left_line = true;
        Some(job)
    }

    /// Has a handler in the line run again, whatever it waits for.
    pub(in crate::owner) fn wake_waiter(&mut self, id: u64) {
        let waiter = self.running.handlers.by_id.get_mut(&id);
        if let Some(handler) = waiter.filter(|handler| handler.obstacle() == Some(Obstacle::Gate)) {
            // The wait in its creator's queue is not its target's fault.
            handler.draft().seat.run_time(false, self.books.now_ms);
            self.wake(id, RUN_AGAIN);
        }
    }

    /// For a handler that has been woken in the line. It is refused if its run would end too late.
    pub(in crate::owner) fn leave_line(&mut self, handler: &mut Handler) -> Result<(), Error> {
        let turn_time = self.gates().of(&handler.start).map_or(0, |gate| gate.line.pace.turn_time());
        if self.is_due_within(handler, 2 * turn_time) {
            return Err(too_many(&handler.start.event.object));
        }
        self.take_from_line(&key(&handler.start), handler.place());
        handler.draft().seat.run_time(false, self.books.now_ms);
        Ok(())
    }

    /// A draft is over, or is to wait for something else. It gives up its place, and the gate if no turn has earned that.
    pub(in crate::owner) fn step_aside(&mut self, handler: &mut Handler, cx: &Context) {
        let was_waiting = handler.obstacle() == Some(Obstacle::Gate);
        let Some(draft) = &mut handler.draft else { return };
        let was_served = std::mem::take(&mut draft.seat.has_waited) && !was_waiting;
        let was_stranded = std::mem::take(&mut draft.seat.was_stranded);
        if was_waiting {
            self.take_from_line(&key(&handler.start), handler.place());
        }
        if was_served && let Some(gate) = self.gates_mut().by_object.get_mut(&key(&handler.start)) {
            let took = cx.link.now - std::mem::replace(&mut gate.line.served, cx.link.now);
            if !was_stranded {
                gate.line.pace.note(took);
            }
        }
        self.let_go(handler);
    }
}
