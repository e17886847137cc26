//! A handler's life: its turns, what each one records, and its end.
//!
//! A handler stays in memory alone until it has an effect, because until then its request can simply run again. From
//! then on it is *durable*: each turn logs the engine's notes with the turn's changes. A new owner restores what a
//! durable handler holds and waits for at once, and replays the notes only when it next needs the coroutine.

use super::Owner;
use super::requests::no_such_object;
use super::turn::{Actions, TurnHost};
use super::waits::LockKey;
use crate::context::Context;
use crate::ledger::{Awaited, Delta, Effect, Progress, SavedHandler, Start, TurnRecord, Wait};
use crate::{LogLine, Output};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, Map, Name, Packed, limits};
use lanternfall_script::{self as script, Engine, Script, Ticket, Turn, TurnEnd};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

const RESTARTS: u32 = 1_000;

pub struct Handler {
    /// 0 until it first needs one.
    pub id: u64,
    pub start: Start,
    pub script: Arc<Script>,
    pub progress: Progress,
    frame: Frame,
    /// Nothing would start it again after a failover, so it is durable from its first suspension.
    is_detached: bool,
    is_logged: bool,
    /// Whether the log's notes are of this run, and not of one before a restart.
    has_logged_start: bool,
    /// The newest revision that it has read in this shard. An answer that logs nothing waits for that.
    pub needs: u64,
    restarts: u32,
}

enum Frame {
    Running,
    Suspended(script::Handler),
    ToReplay(Arc<SavedHandler>),
}

/// A turn that has used its slice. Its handler waits in `Handlers::by_id`.
pub struct Preempted {
    handler: u64,
    actions: Actions,
}

#[derive(Default)]
pub struct Handlers {
    pub by_id: Map<u64, Box<Handler>>,
    last_id: u64,
    /// Every wait, by its deadline on the shard's clock.
    pub deadlines: BTreeSet<(u64, u64, Ticket)>,
    /// For each held lock, who waits for it.
    pub locks: Map<LockKey, VecDeque<(u64, Ticket)>>,
}

impl Handler {
    fn needs_replay(&self) -> bool {
        match &self.frame {
            Frame::ToReplay(_) => true,
            Frame::Suspended(frame) => frame.is_replaying(),
            Frame::Running => false,
        }
    }

    #[inline]
    pub fn new(start: Start, script: Arc<Script>, is_detached: bool) -> Handler {
        Handler {
            id: 0,
            start,
            script,
            progress: Progress::default(),
            frame: Frame::Running,
            is_detached,
            is_logged: false,
            has_logged_start: false,
            needs: 0,
            restarts: 0,
        }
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
    pub(super) fn restore_handlers(&mut self, cx: &mut Context) {
        let mut saved: Vec<_> = self.saved.handlers.iter().map(|(id, saved)| (*id, saved.clone())).collect();
        saved.sort_by_key(|(id, _)| *id);
        saved.iter().for_each(|(id, saved)| self.adopt_handler(*id, saved));
        // Only now, when every lock has its holder.
        saved.iter().for_each(|(id, _)| self.restore_waits_unless_dormant(*id, cx));
    }

    /// Gives a logged handler its locks and its request back.
    pub(super) fn adopt_handler(&mut self, id: u64, saved: &Arc<SavedHandler>) {
        let script = self.ahead.scripts.get(&saved.start.script).expect("a handler's code is kept").clone();
        let mut handler = Handler::new(Start::clone(&saved.start), script, true);
        (handler.id, handler.is_logged, handler.has_logged_start) = (id, true, true);
        (handler.progress, handler.frame) = (saved.progress.clone(), Frame::ToReplay(saved.clone()));
        saved.start.origin.iter().for_each(|origin| self.restore_origin(origin));
        for name in &handler.progress.locks {
            self.handlers.locks.insert(handler.start.lock_key(name), VecDeque::new());
        }
        self.timer_began(&saved.start);
        self.handlers.last_id = id;
        self.keep(Box::new(handler));
    }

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
        self.ahead.objects.get(&handler.start.event.object).filter(|object| object.life == handler.start.life)
    }

    fn keep(&mut self, handler: Box<Handler>) {
        let queue = self.queue_of_handler(&handler);
        self.queues.all[queue].suspended += 1;
        self.handlers.by_id.insert(handler.id, handler);
    }

    fn take(&mut self, id: u64) -> Box<Handler> {
        let handler = self.handlers.by_id.remove(&id).expect("the caller found it");
        let queue = self.queue_of_handler(&handler);
        self.queues.all[queue].suspended -= 1;
        handler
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
    fn first_turn(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> (bool, u64) {
        let Some(mut actions) = self.open_turn(handler, cx) else { return (false, 0) };
        let Handler { id, start, script, progress, needs, .. } = handler;
        let turn =
            engine.start(script, &start.event, &mut TurnHost::new(self, cx, *id, start, progress, needs, &mut actions));
        self.close_turn(handler, turn, actions, engine, cx)
    }

    /// Gives a suspended handler the answer to one call, if that has come, and returns the cost.
    pub(super) fn resume(&mut self, id: u64, ticket: Ticket, engine: &mut Engine, cx: &mut Context) -> u64 {
        if self.handlers.by_id.get(&id).is_some_and(|handler| handler.needs_replay()) {
            return self.replay(id, ticket, engine, cx);
        }
        let Some((answer, has_recorded)) = self.take_answer(id, ticket, cx) else { return 0 };
        let mut handler = self.take(id);
        let Frame::Suspended(frame) = std::mem::replace(&mut handler.frame, Frame::Running) else {
            unreachable!("a creator runs one turn at a time")
        };
        let Some(mut actions) = self.open_turn(&mut handler, cx) else {
            engine.discard(frame);
            return 0;
        };
        let (waits, locks) = (handler.progress.waits.len(), handler.progress.locks.len());
        let unlogged_answer = has_recorded.then(|| answer.clone());
        let Handler { start, progress, needs, .. } = &mut *handler;
        let mut turn = engine.resume(
            frame,
            ticket,
            answer,
            &mut TurnHost::new(self, cx, id, start, progress, needs, &mut actions),
        );
        // A verdict or a receipt is in this log entry, and the turn that takes it will not be. So log it as pending.
        if let (Some(answer), TurnEnd::Preempted { handler: frame }) = (unlogged_answer, &mut turn.end) {
            let mut progress = handler.progress.clone();
            progress.locks.truncate(locks);
            progress.waits.truncate(waits);
            progress.waits.push(Wait { ticket, due_ms: 0, on: Awaited::Turn(answer), letter: None, version: None });
            self.log_turn(&mut handler, engine.take_notes(frame), progress, cx);
        }
        let (is_alive, cost) = self.close_turn(&mut handler, turn, actions, engine, cx);
        if is_alive {
            self.keep(handler);
        }
        cost
    }

    /// Replays one slice. The answer is taken only after the last, or a view would grow old meanwhile.
    #[cold]
    fn replay(&mut self, id: u64, ticket: Ticket, engine: &mut Engine, cx: &mut Context) -> u64 {
        let mut handler = self.take(id);
        let (frame, cost) = match std::mem::replace(&mut handler.frame, Frame::Running) {
            Frame::ToReplay(saved) => engine.replay(&handler.script, &handler.start.event, &saved.notes.concat()),
            Frame::Suspended(frame) => engine.replay_more(frame),
            Frame::Running => unreachable!("it needs no replay"),
        };
        cx.usage.scripts[self.scripts.kinds[handler.start.kind as usize].usage].cpu_ns += cost;
        match frame {
            Ok(frame) => {
                handler.frame = Frame::Suspended(frame);
                self.queues.push_resume_first(self.queue_of_handler(&handler), id, ticket);
                self.keep(handler);
            }
            Err(error) => self.fail(&mut handler, error, None, cx),
        }
        cost
    }

    pub(super) fn proceed(
        &mut self,
        Preempted { handler, mut actions }: Preempted,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> u64 {
        let mut handler = self.take(handler);
        let Frame::Suspended(frame) = std::mem::replace(&mut handler.frame, Frame::Running) else { unreachable!() };
        let Handler { id, start, progress, needs, .. } = &mut *handler;
        let turn = engine.proceed(frame, &mut TurnHost::new(self, cx, *id, start, progress, needs, &mut actions));
        let (is_alive, cost) = self.close_turn(&mut handler, turn, actions, engine, cx);
        let object = handler.start.event.object.clone();
        if is_alive {
            self.keep(handler);
        }
        self.wake_settled_on(&object, cx);
        cost
    }

    pub(super) fn is_mid_turn(&self, id: &Name) -> bool {
        let turn = self.queue_of(id).and_then(|queue| self.queues.all[queue].preempted.as_ref());
        turn.is_some_and(|turn| self.handlers.by_id[&turn.handler].start.event.object == *id)
    }

    /// Fails the handler if its object is gone.
    #[inline]
    fn open_turn(&mut self, handler: &mut Handler, cx: &mut Context) -> Option<Actions> {
        let Some(object) = self.object_of(handler) else {
            handler.needs = self.ahead.revision;
            self.fail(handler, no_such_object(&handler.start.event.object.clone()), None, cx);
            return None;
        };
        handler.needs = handler.needs.max(object.revision);
        Some(Actions::new(object.state.clone(), object.version))
    }

    /// Says whether the handler lives on, and what the turn cost.
    #[inline]
    fn close_turn(
        &mut self,
        handler: &mut Handler,
        turn: Turn,
        mut actions: Actions,
        engine: &mut Engine,
        cx: &mut Context,
    ) -> (bool, u64) {
        let usage = self.scripts.kinds[handler.start.kind as usize].usage;
        let (queue, cost) = (self.queue_of_handler(handler), turn.cost + std::mem::take(&mut actions.cost));
        cx.usage.scripts[usage].cpu_ns += cost;
        match turn.end {
            TurnEnd::Finished { result, patch } => match self.commit_turn(handler, patch, actions, cx) {
                Ok(version) => self.end(handler, Ok(Reply::Result { result, version }), cx),
                Err(error) => self.fail(handler, error, None, cx),
            },
            TurnEnd::Suspended { handler: mut frame, patch } => {
                cx.usage.scripts[usage].suspensions += 1;
                let committed = if self.queues.all[queue].suspended < limits::SUSPENDED_HANDLERS {
                    self.commit_turn(handler, patch, actions, cx)
                } else {
                    let limit = limits::SUSPENDED_HANDLERS;
                    Err(Code::Limit.because(format!("a creator may have {limit} suspended handlers in a shard")))
                };
                if let Err(error) = committed {
                    engine.discard(frame);
                    self.fail(handler, error, None, cx);
                    return (false, cost);
                }
                if handler.is_detached || handler.progress.had_effect {
                    self.log_turn(handler, engine.take_notes(&mut frame), handler.progress.clone(), cx);
                }
                handler.frame = Frame::Suspended(frame);
                return (true, cost);
            }
            TurnEnd::Preempted { handler: mut frame } => {
                // What started a detached handler is already in this log entry.
                if handler.is_detached && !handler.has_logged_start {
                    self.log_turn(handler, engine.take_notes(&mut frame), Progress::default(), cx);
                    handler.has_logged_start = false;
                }
                actions.was_preempted = true;
                handler.frame = Frame::Suspended(frame);
                self.queues.all[queue].preempted = Some(Box::new(Preempted { handler: handler.id, actions }));
                return (true, cost);
            }
            TurnEnd::Failed { error, place, is_from_world } => {
                let error = self.log_failure(handler, error, place, cx);
                // The message of a failed `world` call repeats its arguments, which may be private fields.
                let (event, creator) = (&handler.start.event, &self.ahead.kinds[handler.start.kind as usize].creator);
                let is_foreign = event.from.as_ref().is_some_and(|from| from.1 != *creator);
                let error = match is_from_world && is_foreign && error.code != Code::Insufficient {
                    true => {
                        error.code.because(format!("a call by {} failed; its creator's log says why", event.object))
                    }
                    false => error,
                };
                self.end(handler, Err(error), cx);
            }
            TurnEnd::Restart if handler.restarts >= RESTARTS => {
                let error = Code::Conflict.because("other handlers kept changing a field that this one had read");
                self.fail(handler, error, None, cx);
            }
            TurnEnd::Restart => {
                self.release_all(handler, cx);
                (handler.restarts, handler.has_logged_start) = (handler.restarts + 1, false);
                let (is_alive, more) = self.restart(handler, engine, cx);
                return (is_alive, cost + more);
            }
        }
        (false, cost)
    }

    /// Runs the first turn again under a new id, so that nothing meant for the old run reaches it.
    fn restart(&mut self, handler: &mut Handler, engine: &mut Engine, cx: &mut Context) -> (bool, u64) {
        if std::mem::take(&mut handler.is_logged) {
            self.record(Effect::Finish { handler: handler.id }, cx);
        }
        handler.id = self.handlers.next_id();
        self.first_turn(handler, engine, cx)
    }

    /// A durable handler that an earlier owner logged before its first turn had ended.
    pub(super) fn start_again(&mut self, id: u64, engine: &mut Engine, cx: &mut Context) -> u64 {
        let mut handler = self.take(id);
        (handler.frame, handler.has_logged_start) = (Frame::Running, false);
        let (is_alive, cost) = self.restart(&mut handler, engine, cx);
        if is_alive {
            self.keep(handler);
        }
        cost
    }

    /// Records a turn's changes and does its actions, or does none of it. Returns the object's version.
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
        let (before, mut version) = (self.ahead.revision, actions.version);
        if actions.was_preempted {
            self.check_actions_again(id, &actions)?;
        }
        if patch.has_fields() {
            let state = actions.state.patched(&patch);
            self.check_state(id, handler.start.kind, actions.state.bytes().len(), &state)?;
            self.record(Effect::State { id: id.clone(), change: Delta::between(state, &patch) }, cx);
            version = self.ahead.revision;
        }
        if !actions.calls.is_empty() {
            self.do_actions(handler, actions, cx);
        }
        handler.progress.had_effect |= self.ahead.revision != before;
        Ok(version)
    }

    fn log_turn(&mut self, handler: &mut Handler, notes: Vec<u8>, progress: Progress, cx: &Context) {
        let start = (!handler.has_logged_start).then(|| Arc::new(handler.start.clone()));
        if let Some(origin) = start.as_ref().and_then(|start| start.origin.as_ref()) {
            self.log_session(origin, cx);
        }
        (handler.is_logged, handler.has_logged_start) = (true, true);
        self.record(
            Effect::Suspend(Box::new(TurnRecord { handler: handler.id, start, notes: notes.into(), progress })),
            cx,
        );
    }

    fn fail(&mut self, handler: &mut Handler, error: Error, place: Option<String>, cx: &mut Context) {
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

    #[inline]
    fn end(&mut self, handler: &mut Handler, outcome: Result<Reply, Error>, cx: &mut Context) {
        let had_effect = handler.progress.had_effect;
        if !handler.progress.waits.is_empty() || !handler.progress.locks.is_empty() {
            self.release_all(handler, cx);
        }
        if handler.is_logged {
            self.record(Effect::Finish { handler: handler.id }, cx);
        }
        self.timer_ended(&handler.start, outcome.as_ref().err(), cx);
        if let Some(origin) = handler.start.origin.take() {
            let outcome = outcome.map_err(|error| if had_effect { error.after_effect() } else { error });
            self.answer(origin, outcome, (!had_effect && !handler.is_logged).then_some(handler.needs), cx);
        }
    }

    pub(super) fn log_line(&self, kind: u32, object: &Name, is_error: bool, mut text: String, cx: &mut Context) {
        let kind = &self.ahead.kinds[kind as usize];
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
