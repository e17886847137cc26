//! A handler's life: its turns, what each one records, and its end.
//!
//! Until its first effect a handler can be undone and run again (`drafts`). From then on it must finish, so it is in
//! the log (`durable`), and each of its reads and waits ends a turn.

use super::Owner;
use super::drafts::Draft;
use super::durable::Logged;
use super::firings::Firings;
use super::recall::Recall;
use super::requests::no_such_object;
use super::right_of_way::Ways;
use super::turn::{Actions, Waiting};
use super::waits::{LockKey, RUN_AGAIN, START_AGAIN};
use crate::context::Context;
use crate::ledger::{Awaited, Delta, Effect, Progress, SavedHandler, Start, Wait};
use crate::{LogLine, Output};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, Map, Name, Packed, limits};
use lanternfall_script::{self as script, Answer, Answered, Engine, Script, Ticket, Turn, TurnEnd};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

/// Whether a handler lives on after a piece of its work, and what that cost.
pub type Lived = (bool, u64);

pub struct Handler {
    /// 0 until it first needs one.
    pub id: u64,
    pub start: Start,
    pub script: Arc<Script>,
    /// Its client's, if that client's requests to an object are in order.
    pub session: Option<u64>,
    pub progress: Progress,
    pub frame: Frame,
    /// Of the turns that have ended.
    pub notes: Vec<u8>,
    /// Nothing would start it again after a failover, so it is durable from its first suspension.
    pub is_detached: bool,
    pub logged: Logged,
    /// The newest revision that it has read in this shard. An answer that logs nothing waits for that.
    pub needs: u64,
    pub draft: Option<Box<Draft>>,
    pub recall: Recall,
    /// How often it, or one of its turns, has run again.
    pub runs: u32,
}

pub enum Frame {
    Suspended(script::Handler),
    /// It is running, or must be rebuilt from its notes.
    Dropped,
    /// It must be rebuilt with a trace of what it does inside tables.
    Untraced,
    /// An earlier owner left it.
    Saved(Arc<SavedHandler>),
}

/// A turn that has used its slice. Its handler waits in `Handlers::by_id`.
pub struct Preempted {
    handler: u64,
    actions: Actions,
}

#[derive(Default)]
pub struct Handlers {
    pub by_id: Map<u64, Box<Handler>>,
    pub last_id: u64,
    /// Every wait, by its deadline on the shard's clock.
    pub deadlines: BTreeSet<(u64, u64, Ticket)>,
    /// For each held lock, who waits for it.
    pub locks: Map<LockKey, VecDeque<(u64, Ticket)>>,
    pub ways: Ways,
    pub firings: Firings,
}

impl Handler {
    #[inline]
    pub fn new(start: Start, script: Arc<Script>, is_detached: bool) -> Handler {
        Handler {
            id: 0,
            start,
            script,
            session: None,
            progress: Progress::default(),
            frame: Frame::Dropped,
            notes: Vec::new(),
            is_detached,
            logged: Logged::default(),
            needs: 0,
            draft: None,
            recall: Recall::default(),
            runs: 0,
        }
    }

    fn take_frame(&mut self) -> script::Handler {
        let Frame::Suspended(frame) = std::mem::replace(&mut self.frame, Frame::Dropped) else {
            unreachable!("a creator runs one turn at a time")
        };
        frame
    }
}

impl Handlers {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn locks(&self) -> usize {
        self.locks.len()
    }

    pub fn next_ms(&self) -> Option<u64> {
        self.deadlines.first().map(|(due_ms, ..)| *due_ms)
    }
}

impl Owner {
    pub(super) fn abandon_handlers(&mut self, cx: &mut Context) {
        for (_, handler) in self.handlers.by_id.drain() {
            if let Frame::Suspended(frame) = handler.frame {
                cx.abandoned.push(frame);
            }
        }
    }

    pub(super) fn running_scripts(&self) -> impl Iterator<Item = u128> {
        self.handlers.by_id.values().map(|handler| handler.start.script)
    }

    pub(super) fn queue_of_handler(&self, handler: &Handler) -> usize {
        self.scripts.kinds[handler.start.kind as usize].queue
    }

    #[inline]
    pub(super) fn object_of(&self, handler: &Handler) -> Option<&crate::ledger::Object> {
        self.store.objects.get(&handler.start.event.object).filter(|object| object.life == handler.start.life)
    }

    pub(super) fn keep(&mut self, handler: Box<Handler>) {
        let queue = self.queue_of_handler(&handler);
        self.queues.all[queue].suspended += 1;
        self.handlers.by_id.insert(handler.id, handler);
    }

    /// Takes a handler out of the table for a piece of its work, and returns the cost.
    #[inline]
    pub(super) fn work_on(&mut self, id: u64, work: impl FnOnce(&mut Owner, &mut Handler) -> Lived) -> u64 {
        let Some(mut handler) = self.handlers.by_id.remove(&id) else { return 0 };
        let queue = self.queue_of_handler(&handler);
        self.queues.all[queue].suspended -= 1;
        let (is_alive, cost) = work(self, &mut handler);
        if is_alive {
            self.keep(handler);
        }
        cost
    }

    /// Runs a handler's first turn, and returns the cost.
    #[inline]
    pub(super) fn start(&mut self, mut handler: Handler, engine: &mut Engine, cx: &mut Context) -> u64 {
        handler.id = self.handlers.next_id();
        cx.link.counters.handlers_run += 1;
        cx.usage.scripts[self.scripts.kinds[handler.start.kind as usize].usage].handlers += 1;
        let (is_alive, cost) = self.first_turn(&mut handler, engine, cx);
        if is_alive {
            self.keep(Box::new(handler));
        }
        cost
    }

    #[inline]
    pub(super) fn first_turn(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> Lived {
        let mut actions = Actions::new(Waiting::Pauses, 0);
        if !self.load_object(handler, &mut actions, cx) {
            return (false, 0);
        }
        let (mut host, script, event) = self.host(handler, &mut actions, cx);
        let turn = engine.start(script, event, &mut host);
        self.close_turn(handler, turn, actions, engine, cx)
    }

    /// Gives a suspended handler the answer to one call, if that has come, and returns the cost.
    pub(super) fn resume(&mut self, id: u64, ticket: Ticket, engine: &mut Engine, cx: &mut Context) -> u64 {
        self.work_on(id, |owner, handler| match ticket {
            START_AGAIN => owner.restart(handler, engine, cx),
            RUN_AGAIN => owner.take_way(handler, engine, cx),
            _ if handler.wait(ticket).is_none() => (true, 0),
            _ if matches!(&handler.frame, Frame::Suspended(frame) if !frame.is_replaying()) => {
                owner.answer_call(handler, ticket, engine, cx)
            }
            _ => owner.replay(handler, ticket, engine, cx),
        })
    }

    #[inline]
    fn answer_call(&mut self, handler: &mut Handler, ticket: Ticket, engine: &mut Engine, cx: &mut Context) -> Lived {
        let (frame, before) = (handler.take_frame(), self.store.revision);
        let mut paused = handler.draft.as_mut().and_then(|draft| draft.paused.take());
        if let Some(actions) = paused.take_if(|actions| self.is_outdated(handler, &frame, actions, cx)) {
            engine.discard(frame);
            self.set_aside(handler, &actions);
            return self.try_again(handler, ticket, engine, cx);
        }
        if self.object_of(handler).is_some_and(|object| frame.needs_trace(&object.state)) {
            engine.discard(frame);
            handler.frame = Frame::Untraced;
            return self.replay(handler, ticket, engine, cx);
        }
        let is_private = !handler.progress.had_effect && !frame.has_first_rules();
        let is_receipt = handler.wait(ticket).is_some_and(|wait| wait.letter.is_some());
        let is_trade = handler.wait(ticket).is_some_and(|wait| matches!(wait.on, Awaited::Trade { .. }));
        let is_early = paused.is_some() && is_trade && handler.is_reading();
        let Some(answer) = (!is_early).then(|| self.take_answer(handler, ticket, is_private, cx)).flatten() else {
            handler.frame = Frame::Suspended(frame);
            if paused.is_some() && !is_trade {
                self.wake_for_votes(handler);
            }
            handler.draft.iter_mut().for_each(|draft| draft.paused = paused.take());
            return (true, 0);
        };
        let mut actions = paused.unwrap_or_else(|| Self::next_turn(handler, &frame, ticket, &answer));
        if handler.recall.trade.is_some() {
            actions.waiting = Waiting::AlwaysEnds;
        }
        actions.began_with_receipt = is_receipt;
        actions.has_recorded = self.store.revision != before;
        if !self.load_object(handler, &mut actions, cx) {
            engine.discard(frame);
            return (false, 0);
        }
        let (waits, locks) = (handler.progress.waits.len(), handler.progress.locks.len());
        let unlogged_answer = actions.has_recorded.then(|| answer.clone());
        let turn = engine.resume(frame, ticket, answer, &mut self.host(handler, &mut actions, cx).0);
        // A verdict or a receipt is in this log entry, and the turn that takes it will not be. So log it as pending.
        if let (Some(answer), TurnEnd::Preempted { .. }) = (unlogged_answer, &turn.end) {
            let mut progress = handler.progress.clone();
            progress.locks.truncate(locks);
            progress.waits.truncate(waits);
            progress.waits.push(Wait {
                ticket,
                due_ms: 0,
                on: Awaited::Turn(answer),
                letter: None,
                version: None,
                timeout_ms: 0,
            });
            self.log_turns(handler, progress, cx);
        }
        self.close_turn(handler, turn, actions, engine, cx)
    }

    /// Opens the turn that begins with this answer.
    #[inline]
    fn next_turn(handler: &mut Handler, frame: &script::Handler, ticket: Ticket, answer: &Answer) -> Actions {
        let Progress { had_effect, waits, locks, .. } = &handler.progress;
        let waiting = if frame.has_first_rules() {
            Waiting::Ends
        } else if *had_effect || !waits.is_empty() || handler.recall.trade.is_some() {
            Waiting::AlwaysEnds
        } else {
            Waiting::Pauses
        };
        let is_repeatable = waiting == Waiting::Pauses && matches!(answer, Ok(Answered::Value(_)));
        handler.recall.opening = is_repeatable.then_some(ticket);
        Actions::new(waiting, locks.len())
    }

    pub(super) fn proceed(
        &mut self,
        Preempted { handler, mut actions }: Preempted,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> u64 {
        let object = self.handlers.by_id[&handler].start.event.object.clone();
        let cost = self.work_on(handler, |owner, handler| {
            let frame = handler.take_frame();
            let turn = engine.proceed(frame, &mut owner.host(handler, &mut actions, cx).0);
            owner.close_turn(handler, turn, actions, engine, cx)
        });
        self.wake_settled_on(&object, cx);
        cost
    }

    pub(super) fn is_mid_turn(&self, id: &Name) -> bool {
        let turn = self.queue_of(id).and_then(|queue| self.queues.all[queue].preempted.as_ref());
        turn.is_some_and(|turn| self.handlers.by_id[&turn.handler].start.event.object == *id)
    }

    /// Gives a turn its object as it is now, or fails the handler if that is gone.
    #[inline]
    fn load_object(&mut self, handler: &mut Handler, actions: &mut Actions, cx: &mut Context) -> bool {
        let Some(object) = self.object_of(handler) else {
            handler.needs = self.store.revision;
            self.fail(handler, no_such_object(&handler.start.event.object.clone()), None, cx);
            return false;
        };
        handler.needs = handler.needs.max(object.revision);
        (actions.state, actions.version, actions.was_preempted) = (object.state.clone(), object.version, false);
        true
    }

    pub(super) fn may_suspend(&self, handler: &Handler) -> Result<(), Error> {
        let most = limits::SUSPENDED_HANDLERS;
        if self.queues.all[self.queue_of_handler(handler)].suspended >= most {
            return Err(Code::Limit.because(format!("a creator may have {most} suspended handlers in a shard")));
        }
        Ok(())
    }

    /// Acts on the end of a turn, or of one of its slices.
    #[inline]
    fn close_turn(
        &mut self,
        handler: &mut Handler,
        turn: Turn,
        mut actions: Actions,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> Lived {
        let usage = self.scripts.kinds[handler.start.kind as usize].usage;
        let cost = turn.cost + std::mem::take(&mut actions.cost);
        cx.usage.scripts[usage].cpu_ns += cost;
        let patch = match &turn.end {
            TurnEnd::Finished { patch, .. } | TurnEnd::Suspended { patch, .. } => Some(patch),
            TurnEnd::Failed { .. } => Some(&Packed::EMPTY_MAP),
            TurnEnd::Paused { .. } | TurnEnd::Preempted { .. } | TurnEnd::Restart => None,
        };
        let was_rehearsal = patch.is_some() && actions.is_interleaved;
        handler.recall.rehearsals += u8::from(was_rehearsal);
        let (is_alive, more) = if was_rehearsal || patch.is_some_and(|it| self.must_yield(handler, &actions, it)) {
            if let TurnEnd::Suspended { handler: frame, .. } = turn.end {
                engine.discard(frame);
            }
            self.set_aside(handler, &actions);
            if was_rehearsal { self.run_again(handler, engine, cx) } else { self.yield_way(handler, cx) }
        } else if let TurnEnd::Restart = turn.end {
            self.restart(handler, engine, cx)
        } else {
            let waits = matches!(turn.end, TurnEnd::Suspended { .. } | TurnEnd::Paused { .. });
            cx.usage.scripts[usage].suspensions += u64::from(waits);
            (self.keep_turn(handler, turn.end, actions, engine, cx), 0)
        };
        (is_alive, cost + more)
    }

    /// Takes what a turn has done so far, and says whether the handler lives on.
    #[inline]
    fn keep_turn(
        &mut self,
        handler: &mut Handler,
        end: TurnEnd,
        mut actions: Actions,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> bool {
        let end = match end {
            TurnEnd::Suspended { handler: frame, .. } | TurnEnd::Paused { handler: frame, .. }
                if let Err(error) = self.may_suspend(handler) =>
            {
                engine.discard(frame);
                TurnEnd::Failed { error, place: None, is_from_world: false }
            }
            end => end,
        };
        if !matches!(end, TurnEnd::Paused { .. } | TurnEnd::Preempted { .. }) {
            for line in std::mem::take(&mut actions.prints) {
                self.log_line(handler.start.kind, &handler.start.event.object, false, line, cx);
            }
        }
        match end {
            TurnEnd::Finished { result, patch, is_foregone } => {
                let is_foregone = is_foregone && actions.began_with_receipt;
                match self.commit_turn(handler, patch, actions, cx) {
                    Ok(version) => self.end_as(handler, Ok(Reply::Result { result, version }), is_foregone, cx),
                    Err(error) => self.fail(handler, error, None, cx),
                }
            }
            TurnEnd::Suspended { handler: frame, patch } => {
                return self.suspend(handler, frame, patch, actions, engine, cx);
            }
            TurnEnd::Paused { handler: frame, has_changes } => {
                self.pause(handler, frame, has_changes, actions, cx);
                return true;
            }
            TurnEnd::Preempted { handler: frame } => {
                self.log_start(handler, cx);
                (handler.frame, actions.was_preempted) = (Frame::Suspended(frame), true);
                let queue = self.queue_of_handler(handler);
                self.queues.all[queue].preempted = Some(Box::new(Preempted { handler: handler.id, actions }));
                return true;
            }
            TurnEnd::Failed { error, place, is_from_world } => {
                let error = self.log_failure(handler, error, place, cx);
                // The message of a failed `world` call repeats its arguments, which may be private fields.
                let (event, creator) = (&handler.start.event, &self.store.kinds[handler.start.kind as usize].creator);
                let is_foreign = event.from.as_ref().is_some_and(|from| from.1 != *creator);
                let error = match is_from_world && is_foreign && error.code != Code::Insufficient {
                    true => {
                        error.code.because(format!("a call by {} failed; its creator's log says why", event.object))
                    }
                    false => error,
                };
                self.end(handler, Err(error), cx);
            }
            TurnEnd::Restart => unreachable!("the caller has seen to it"),
        }
        false
    }

    /// Records a turn that has ended in a wait, and says whether the handler lives on.
    fn suspend(
        &mut self,
        handler: &mut Handler,
        mut frame: script::Handler,
        patch: Packed,
        actions: Actions,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> bool {
        let has_acted = actions.has_recorded || !actions.calls.is_empty() || handler.recall.trade.is_some();
        let has_changed = has_acted || patch.has_fields();
        if let Err(error) = self.commit_turn(handler, patch, actions, cx) {
            engine.discard(frame);
            self.fail(handler, error, None, cx);
            return false;
        }
        if handler.draft.is_some() {
            self.wake_for_votes(handler);
        }
        self.close_draft(handler, cx);
        engine.take_notes(&mut frame, &mut handler.notes);
        handler.frame = Frame::Suspended(frame);
        // A new owner can as well go on from an earlier turn, if all that the handler has done since is read.
        let Progress { waits, had_effect, .. } = &handler.progress;
        let only_reads = !has_changed && waits.iter().all(|wait| matches!(wait.on, Awaited::Read { .. }));
        if (handler.is_detached || *had_effect) && !(only_reads && handler.logged.is_there) {
            self.log_turns(handler, handler.progress.clone(), cx);
        }
        true
    }

    /// Records a turn's trade and changes and does its actions, or does none of it. Returns the object's version.
    #[inline]
    fn commit_turn(
        &mut self,
        handler: &mut Handler,
        patch: Packed,
        actions: Actions,
        cx: &mut Context,
    ) -> Result<u64, Error> {
        let id = &handler.start.event.object;
        if actions.was_preempted && self.object_of(handler).is_none_or(|object| object.state != actions.state) {
            return Err(Code::Conflict.because(format!("{id} was replaced while this turn ran")));
        }
        let (before, mut version) = (self.store.revision, actions.version);
        if actions.was_preempted {
            self.check_actions_again(id, &actions, handler.recall.trade)?;
        }
        let state = patch.has_fields().then(|| actions.state.patched(&patch));
        if let Some(state) = &state {
            self.check_state(id, handler.start.kind, actions.state.bytes().len(), state)?;
        }
        if handler.recall.trade.take().is_some_and(|number| self.commit_trade(number, cx)) {
            version = self.store.revision;
        }
        if let Some(state) = state {
            self.record(Effect::State { id: id.clone(), change: Delta::between(&actions.state, state, &patch) }, cx);
            version = self.store.revision;
        }
        if !actions.calls.is_empty() {
            self.drop_spare_trades(&mut handler.recall, cx);
            let has_set_keys = actions.set_keys().next().is_some();
            self.do_actions(handler, actions, cx);
            if let Some(object) = self.object_of(handler).filter(|object| has_set_keys && object.version > before) {
                let (id, bytes) = (handler.start.event.object.clone(), object.state.bytes().len());
                version = object.version;
                self.charge_for_sending(&id, bytes);
            }
        }
        handler.progress.had_effect |= self.store.revision != before;
        Ok(version)
    }

    pub(super) fn fail(&mut self, handler: &mut Handler, error: Error, place: Option<String>, cx: &mut Context) {
        let error = self.log_failure(handler, error, place, cx);
        self.end(handler, Err(error), cx);
    }

    fn log_failure(&self, handler: &Handler, error: Error, place: Option<String>, cx: &mut Context) -> Error {
        cx.usage.scripts[self.scripts.kinds[handler.start.kind as usize].usage].errors += 1;
        let text = match place.filter(|place| !error.message.contains(place.as_str())) {
            Some(place) => format!("{place}: {error}"),
            None => error.to_string(),
        };
        self.log_line(handler.start.kind, &handler.start.event.object, true, text, cx);
        error
    }

    pub(super) fn end(&mut self, handler: &mut Handler, outcome: Result<Reply, Error>, cx: &mut Context) {
        self.end_as(handler, outcome, false, cx);
    }

    /// An outcome that `is_foregone` follows from a receipt alone, so it need not wait for this turn's record. If that is
    /// lost, a new owner gets the same receipt, or a timeout that ends the handler with nothing more done. A client that
    /// has had its answer never hears of that, but a key would keep it.
    #[inline]
    fn end_as(&mut self, handler: &mut Handler, outcome: Result<Reply, Error>, is_foregone: bool, cx: &mut Context) {
        let (had_effect, was_logged) = (handler.progress.had_effect, handler.logged.is_there);
        self.close_draft(handler, cx);
        if !handler.progress.waits.is_empty() || !handler.progress.locks.is_empty() {
            self.release_all(handler, cx);
        }
        self.forget_turns(handler, cx);
        self.timer_ended(&handler.start, outcome.as_ref().err(), cx);
        if let Some(origin) = handler.start.origin.take() {
            let outcome = outcome.map_err(|error| if had_effect { error.after_effect() } else { error });
            if is_foregone && origin.key.is_none() && handler.session.is_some() {
                return self.answer_early(origin, outcome, handler.needs, cx);
            }
            self.answer(origin, outcome, (!had_effect && !was_logged).then_some(handler.needs), cx);
        }
    }

    pub(super) fn log_line(&self, kind: u32, object: &Name, is_error: bool, mut text: String, cx: &mut Context) {
        let kind = &self.store.kinds[kind as usize];
        if text.len() > limits::LOG_LINE_BYTES {
            text.truncate(text.floor_char_boundary(limits::LOG_LINE_BYTES));
            text.push_str(" [cut]");
        }
        cx.link.outputs.push_back(Output::Log(LogLine {
            unix_ms: cx.link.unix_ms,
            creator: kind.creator.clone(),
            script: kind.script.clone().unwrap_or_default(),
            object: object.clone(),
            is_error,
            text,
        }));
    }
}
