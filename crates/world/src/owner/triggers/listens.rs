//! The listeners' end of listens. `crate::listening` says how emits get here.
//!
//! The ledger keeps a listen as a watch on a topic, and it takes its turns in the watches' queue. Unlike a watch it skips
//! nothing: it has one run at a time, for the next emit or gap in its topic's backlog. What it has heard is not logged, so
//! a new owner begins with a gap.
//!
//! One failover makes a gap in thousands of topics, and a `_missed` usually fetches what it listens to. So those gaps are told a few
//! in each step, once the node has served the requests that waited for the failover. A topic's next emit brings its gap at once.

use crate::context::Context;
use crate::ledger::{Start, Watch};
use crate::listening::backlog::{Backlog, Cursor, Heard};
use crate::listening::rounds::Rounds;
use crate::listening::{Asking, Position, Standing};
use crate::owner::Owner;
use crate::owner::schedule::queue::Queues;
use crate::owner::triggers::payers::Payers;
use indexmap::{IndexMap, IndexSet};
use lanternfall_model::backup::split_avatar_mark;
use lanternfall_model::messages::{listen_run, split_topic, topic_of_run};
use lanternfall_model::{Map, Micros, Name, NodeId, Packed, Seeded, ShardId, handler_of};
use lanternfall_script::{Invocation, Script};

pub const MISSED: &str = "_missed";
/// A step tells this part of the untold gaps, and at least one.
const GAPS_DIVISOR: usize = 256;

struct Listener {
    /// The name of its handler's events.
    run: Name,
    queue: usize,
    cursor: Cursor,
    /// It is in its creator's queue, or will be once its last run allows.
    is_queued: bool,
    /// Its last run was a `_missed` that must run again.
    has_failed: bool,
}

struct Topic {
    backlog: Backlog,
    listeners: IndexMap<Name, Listener, Seeded>,
    payers: Payers,
    /// Some listener's `_missed` has failed, and must run again.
    has_failure: bool,
}

#[derive(Default)]
pub struct Listens {
    topics: Map<Name, Topic>,
    backlog_bytes: usize,
    listeners: usize,
    rounds: Rounds,
    /// The topics whose listeners may have a gap that they are not yet queued for.
    untold: IndexSet<Name, Seeded>,
}

/// The topic, if a listen started this handler.
#[inline]
pub fn listen_of(Start { event, origin, .. }: &Start) -> Option<Name> {
    if origin.is_some() { None } else { topic_of_run(&event.name).map(Name::from) }
}

fn halves(topic: &str) -> (&str, &str) {
    split_topic(topic).expect("only a topic is listened to")
}

fn args_of(topic: &str, data: Packed) -> Packed {
    let (id, emit) = halves(topic);
    let fields = [("id", Packed::text(id)), ("name", Packed::text(emit)), ("data", data)];
    Packed::map(fields.into_iter().filter(|(_, value)| !value.is_nil()))
}

impl Listener {
    fn queue_if_due(&mut self, (id, topic): (&Name, &Name), backlog: &Backlog, queues: &mut Queues) {
        if !self.is_queued && backlog.has_news(&self.cursor) {
            self.is_queued = true;
            queues.push_watch(self.queue, id.clone(), topic.clone());
        }
    }
}

impl Topic {
    fn queue_all(&mut self, name: &Name, queues: &mut Queues) {
        self.has_failure = false;
        for (id, listener) in &mut self.listeners {
            listener.has_failed = false;
            listener.queue_if_due((id, name), &self.backlog, queues);
        }
    }
}

impl Listens {
    pub fn len(&self) -> usize {
        self.listeners
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    pub fn is_paid_by(&self, topic: &Name, queue: usize) -> bool {
        self.topics.get(topic).is_some_and(|topic| topic.payers.has(queue))
    }

    #[inline]
    pub fn deadline(&self) -> Option<Micros> {
        self.rounds.deadline()
    }

    #[inline]
    pub fn has_untold_gaps(&self) -> bool {
        !self.untold.is_empty()
    }

    pub fn has_listener(&self, id: &Name, topic: &Name) -> bool {
        self.topics.get(topic).is_some_and(|topic| topic.listeners.contains_key(id))
    }
}

impl Owner {
    /// A listener that listens again keeps its place, and only changes its handler.
    pub(super) fn add_listener(&mut self, id: &Name, watch: &Watch, has_missed: bool, cx: &mut Context) {
        let (queue, name) = (self.queue_of(id).expect("listens go with their object"), &watch.target);
        if !self.triggers.listens.topics.contains_key(name) {
            self.add_topic(name, cx);
        }
        let Topic { backlog, listeners, payers, .. } =
            self.triggers.listens.topics.get_mut(name).expect("just seen or made");
        if !listeners.contains_key(id) {
            payers.add(queue, &mut self.schedule.queues);
            self.triggers.listens.listeners += 1;
        }
        let run = listen_run(split_avatar_mark(&watch.handler).0, name);
        let new = || Listener {
            run: run.clone(),
            queue,
            cursor: backlog.add_cursor(has_missed),
            is_queued: false,
            has_failed: false,
        };
        let listener = listeners.entry(id.clone()).or_insert_with(new);
        listener.run = run;
        listener.queue_if_due((id, name), backlog, &mut self.schedule.queues);
    }

    fn add_topic(&mut self, name: &Name, cx: &mut Context) {
        let (now, mut backlog) = (cx.link.now, Backlog::new(cx.link.now));
        if self.books.has_object_slot(halves(name).0) {
            let asker = (cx.link.me, Asking { shard: self.books.shard, reign: self.books.reign, at: now });
            let (standing, _) = self.readers.audiences.join(asker, halves(name), self.books.since, &mut cx.link);
            backlog.handle_standing(standing, now, now);
            self.triggers.listens.rounds.add_own(name, self.books.shard, now);
        } else {
            self.triggers.listens.rounds.add(name, &cx.link);
        }
        let topic = Topic { backlog, listeners: IndexMap::default(), payers: Payers::default(), has_failure: false };
        self.triggers.listens.topics.insert(name.clone(), topic);
    }

    /// Says whether there was such a listener.
    pub(in crate::owner) fn remove_listener(&mut self, id: &Name, name: &Name) -> bool {
        let Listens { topics, backlog_bytes, listeners, rounds, untold, .. } = &mut self.triggers.listens;
        let Some(topic) = topics.get_mut(name) else { return false };
        let Some(listener) = topic.listeners.swap_remove(id) else { return false };
        *listeners -= 1;
        let before = topic.backlog.bytes();
        topic.backlog.remove_cursor(listener.cursor);
        *backlog_bytes -= before - topic.backlog.bytes();
        topic.payers.remove(listener.queue, &mut self.schedule.queues);
        if topic.listeners.is_empty() {
            topics.remove(name);
            rounds.remove(name);
            untold.swap_remove(name);
        }
        true
    }

    /// The shard's new owner knows of no listeners.
    pub fn handle_new_reign(&mut self, shard: ShardId) {
        self.triggers.listens.rounds.begin_again(shard);
    }

    pub fn handle_topics_lacking(&mut self, shard: ShardId) {
        self.triggers.listens.rounds.doubt(shard);
    }

    /// After a reset of the streams from this node, or from all.
    pub fn handle_emits_lost(&mut self, node: Option<NodeId>, cx: &Context) {
        self.triggers.listens.rounds.note_reset(node, &cx.link);
    }

    pub(in crate::owner) fn ask_for_topics(&mut self, cx: &mut Context) {
        self.triggers.listens.rounds.ask((self.books.shard, self.books.reign), &mut cx.link);
    }

    pub(in crate::owner) fn ask_for_topics_again(&mut self, cx: &mut Context) {
        self.triggers.listens.rounds.resend(&mut cx.link);
    }

    pub fn handle_standings(&mut self, shard: ShardId, asked: Micros, standings: Vec<(Name, Standing)>, now: Micros) {
        if !self.triggers.listens.rounds.take_answer(shard, asked) {
            return;
        }
        for (topic, standing) in standings {
            self.triggers.listens.rounds.note_answered(&topic, asked);
            if self.add_to_backlog(&topic, |backlog| backlog.handle_standing(standing, asked, now)) {
                self.triggers.listens.untold.insert(topic);
            }
        }
    }

    pub(in crate::owner) fn tell_gaps(&mut self, cx: &Context) {
        if cx.has_inherited_backlog {
            return;
        }
        let Listens { topics, untold, .. } = &mut self.triggers.listens;
        for name in untold.drain(untold.len() - untold.len().div_ceil(GAPS_DIVISOR)..) {
            topics.get_mut(&name).expect("it ends with its topic").queue_all(&name, &mut self.schedule.queues);
        }
    }

    pub fn handle_heard(&mut self, topic: &Name, position: Position, data: Option<&Packed>) {
        let args = || data.map(|data| args_of(topic, data.clone()));
        if self.add_to_backlog(topic, |backlog| backlog.handle_emit(position, args())) {
            let topics = &mut self.triggers.listens.topics;
            topics.get_mut(topic).expect("it has just had news").queue_all(topic, &mut self.schedule.queues);
        }
    }

    /// Says whether the topic's listeners may now have something to hear.
    fn add_to_backlog(&mut self, name: &Name, add: impl FnOnce(&mut Backlog)) -> bool {
        let (room, topic_count) = (self.buffer_bytes(32), self.triggers.listens.topics.len());
        let Listens { topics, backlog_bytes, .. } = &mut self.triggers.listens;
        let Some(Topic { backlog, has_failure, .. }) = topics.get_mut(name) else { return false };
        let (others, before) = (*backlog_bytes - backlog.bytes(), (backlog.end(), backlog.is_open()));
        add(backlog);
        // A topic may use what is free, and its equal part in any case.
        backlog.trim(room.saturating_sub(others).max(room / topic_count));
        *backlog_bytes = others + backlog.bytes();
        *has_failure || before != (backlog.end(), backlog.is_open())
    }

    /// The event for a listener whose turn has come, if it has anything to hear.
    pub(super) fn take_heard(&mut self, id: Name, name: &Name, script: &Script) -> Option<Invocation> {
        let Topic { backlog, listeners, .. } = self.triggers.listens.topics.get_mut(name)?;
        let listener = listeners.get_mut(&id)?;
        // It was queued for a later emit before its `_missed` failed, and would try that again with no pause.
        if listener.has_failed {
            listener.is_queued = false;
            return None;
        }
        let (before, heard) = (backlog.bytes(), backlog.take(&mut listener.cursor));
        self.triggers.listens.backlog_bytes -= before - backlog.bytes();
        listener.is_queued = false;
        listener.queue_if_due((&id, name), backlog, &mut self.schedule.queues);
        let (name, args) = match heard? {
            Heard::Emit(args) => (listener.run.clone(), args),
            Heard::Gap if script.has_handler(MISSED) => (listen_run(MISSED, name), args_of(name, Packed::NIL)),
            Heard::Gap => return None,
        };
        Some(Invocation { object: id, name, args, ..Invocation::default() })
    }

    /// A run has failed with no effect, for a cause that may pass. Another try would come out of order, so it is a gap.
    /// If it was `_missed` itself, that runs again with the next emit or answer.
    pub(super) fn note_unheard(&mut self, event: &Invocation, name: &Name) {
        let Some(topic) = self.triggers.listens.topics.get_mut(name) else { return };
        let Some(listener) = topic.listeners.get_mut(&event.object) else { return };
        listener.cursor.has_missed = true;
        if handler_of(&event.name) == MISSED {
            (topic.has_failure, listener.has_failed) = (true, true);
            self.triggers.listens.rounds.doubt_topic(name);
        } else {
            listener.queue_if_due((&event.object, name), &topic.backlog, &mut self.schedule.queues);
        }
    }
}
