//! Whose turn it is. Each creator has a queue in each shard, and the queues take equal turns at the core.
//!
//! All work on an object goes through its creator's queue, in order. So a preempted turn only has to stay at the head
//! of that queue to keep its object to itself, and a creator's slow scripts delay no one else. Other creators'
//! requests wait as `guests`, who together get half of the queue's time while it has work of its own.

use super::Owner;
use super::guests::Guests;
use super::handlers::Preempted;
use crate::Sender;
use crate::context::Context;
use crate::ledger::Origin;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, Error, MS, Map, Micros, Name, Principal, SECOND, wire};
use lanternfall_script::{Engine, Ticket};
use std::collections::VecDeque;

/// One queue's turn at the core, in the engine's units of about a nanosecond.
const QUANTUM: u64 = 500_000;
/// The same in real time. After a takeover, a shard's first writes copy its tables, which the count does not see.
const QUANTUM_TIME: Micros = 700;
/// What a piece of work costs besides its script.
const OVERHEAD: u64 = 700;
/// A long queue refuses new requests once its oldest has waited this long, and any queue does after a second.
const PATIENCE: Micros = 100 * MS;
/// From then until it has calmed down, it holds only as much as it has lately served in this time.
const SHORT_WAIT: Micros = 40 * MS;
const LONG_QUEUE: usize = 256;
const QUEUE_LENGTH: usize = 200_000;
const PARKED_PER_OBJECT: usize = 10_000;
const PARKED_BYTES: usize = 32 << 20;
/// More than one creator's quota has room for, so only watches that were dropped while queued can reach it.
const QUEUED_WATCHES: usize = 150_000;
/// Each spawn queues an `_init`, which may spawn in turn.
const WORKS_BEFORE_SPAWN: usize = 10_000;

pub enum Caller {
    /// With the time that a transfer may take.
    Client(Principal, Option<u32>),
    Script {
        sender: Box<Sender>,
        is_send: bool,
    },
}

pub struct Job {
    pub origin: Origin,
    pub object: Name,
    pub op: Op,
    pub caller: Caller,
    /// A client's own requests to an object start in order. A gateway's come from callers who know nothing of each other.
    pub is_ordered: bool,
}

pub enum Work {
    Request(Job),
    Timer { object: Name, name: Name, due_ms: u64 },
    Watch { object: Name, target: Name },
}

#[derive(Default)]
pub struct Queue {
    creator: Name,
    pub preempted: Option<Box<Preempted>>,
    /// Handlers that have begun come before new work.
    resumes: VecDeque<(u64, Ticket)>,
    works: VecDeque<(Micros, Work)>,
    /// Each watcher is here at most once, so they are bounded and need no refusing. They alternate with `works`.
    watches: VecDeque<(Name, Name)>,
    guests: Guests,
    /// How much more the guests have lately spent than the creator's own work, and which began last.
    guests_lead: i64,
    is_guest_running: bool,
    parked_bytes: usize,
    pub kinds: usize,
    pub suspended: usize,
    is_listed: bool,
    /// Works served since `counted_from`, and in the spell before.
    served: usize,
    served_before: usize,
    counted_from: Micros,
    strained_until: Micros,
}

impl Queue {
    #[inline]
    fn guest<'a>(&self, asker: Option<&'a Name>) -> Option<&'a Name> {
        asker.filter(|asker| **asker != self.creator)
    }

    /// When its oldest work was queued.
    pub fn oldest(&self) -> Option<Micros> {
        self.works.front().map(|(queued, _)| *queued)
    }

    pub fn has_room_for_spawn(&self) -> bool {
        self.works.len() < WORKS_BEFORE_SPAWN
    }

    pub fn has_room_for_watch(&self) -> bool {
        self.watches.len() < QUEUED_WATCHES
    }

    #[inline]
    fn next_guest(&mut self) -> Option<Job> {
        let has_own = !self.works.is_empty() || !self.watches.is_empty();
        self.is_guest_running = !self.guests.is_empty() && (self.guests_lead < 0 || !has_own);
        if self.is_guest_running { self.guests.pop() } else { None }
    }

    #[inline]
    fn has_room(&mut self, now: Micros) -> bool {
        let Some((oldest, _)) = self.works.front() else { return true };
        let (waited, length) = (now - oldest, self.works.len());
        if length < LONG_QUEUE {
            return waited < SECOND;
        }
        let is_full = waited >= PATIENCE
            || length >= QUEUE_LENGTH
            || (now < self.strained_until && length >= self.served.max(self.served_before));
        if is_full {
            self.strained_until = now + PATIENCE;
        }
        !is_full
    }
}

#[derive(Default)]
pub struct Queues {
    pub all: Vec<Queue>,
    positions: Map<Name, usize>,
    /// The queues that have work, in the order of their turns.
    listed: VecDeque<usize>,
    /// Work for objects that wait for their script or their `_init`.
    pub parked: Map<Name, Vec<Work>>,
    /// The queue that each object's parked requests count against, and their size.
    parked_bytes: Map<Name, (usize, usize)>,
    /// The queue that is having its turn, and what its present work has cost besides its script and its log entry.
    pub serving: Option<usize>,
    charged: u64,
}

impl Queues {
    pub fn of_creator(&mut self, creator: &Name) -> usize {
        *self.positions.entry(creator.clone()).or_insert_with(|| {
            self.all.push(Queue { creator: creator.clone(), ..Queue::default() });
            self.all.len() - 1
        })
    }

    pub fn kinds(&self, creator: &Name) -> usize {
        self.positions.get(creator).map_or(0, |position| self.all[*position].kinds)
    }

    /// A unit for each byte that is copied.
    #[inline]
    pub fn charge(&mut self, units: usize) {
        self.charged += units as u64;
    }

    #[inline]
    fn list(&mut self, position: usize) -> &mut Queue {
        let queue = &mut self.all[position];
        if !std::mem::replace(&mut queue.is_listed, true) {
            self.listed.push_back(position);
        }
        queue
    }

    #[inline]
    pub fn push(&mut self, position: usize, work: Work, now: Micros) {
        self.list(position).works.push_back((now, work));
    }

    #[inline]
    pub fn push_request(&mut self, position: usize, job: Job, now: Micros) {
        let queue = self.list(position);
        match queue.guest(job.caller.creator()) {
            Some(guest) => queue.guests.line(guest.clone()).push_back(job),
            None => queue.works.push_back((now, Work::Request(job))),
        }
    }

    #[inline]
    pub fn push_watch(&mut self, position: usize, object: Name, target: Name) {
        self.list(position).watches.push_back((object, target));
    }

    pub fn push_resume(&mut self, position: usize, handler: u64, ticket: Ticket) {
        self.list(position).resumes.push_back((handler, ticket));
    }

    pub fn len(&self) -> usize {
        let queued = self
            .all
            .iter()
            .map(|queue| queue.works.len() + queue.resumes.len() + queue.watches.len() + queue.guests.len());
        queued.chain(self.parked.values().map(|works| works.len().max(1))).sum()
    }

    #[inline]
    pub fn is_parked(&self, id: &Name) -> bool {
        !self.parked.is_empty() && self.parked.contains_key(id)
    }

    pub fn park(&mut self, id: &Name) -> &mut Vec<Work> {
        self.parked.entry(id.clone()).or_default()
    }
}

impl Owner {
    /// The queue of an object's creator, if there is such an object.
    #[inline]
    pub(super) fn queue_of(&self, id: &Name) -> Option<usize> {
        self.ahead.objects.get(id).map(|object| self.scripts.kinds[object.kind as usize].queue)
    }

    /// The queue for a request. One that needs no other's object, or that scans, is charged to whoever asks.
    #[inline]
    pub(super) fn queue_for(&mut self, job: &Job, now: Micros) -> Option<usize> {
        match (&job.op, &job.caller) {
            (Op::List { .. } | Op::Transfers { .. }, Caller::Client(holder, _)) => {
                Some(self.queues.of_creator(&holder.name))
            }
            (_, Caller::Client(..)) => self
                .queue_of(&job.object)
                .or_else(|| self.queue_of_orphans(job, now))
                .or_else(|| job.caller.creator().map(|own| self.queues.of_creator(own))),
            (_, Caller::Script { .. }) => self.queue_of(&job.object),
        }
    }

    /// Says whether the queue at `position` can take a request for the object. `asker` is its creator, if any.
    #[inline]
    pub(super) fn check_room(
        &mut self,
        id: &Name,
        position: Option<usize>,
        asker: Option<&Name>,
        now: Micros,
    ) -> Result<(), Error> {
        if self.is_log_full() || self.gate.len() > QUEUE_LENGTH {
            return Err(Code::Overloaded.because("the shard's log is behind"));
        }
        if self.queues.is_parked(id) && self.queues.parked[id].len() >= PARKED_PER_OBJECT {
            return Err(Code::Overloaded.because(format!("too many requests are waiting for {id} to start")));
        }
        let Some(queue) = position.map(|position| &mut self.queues.all[position]) else { return Ok(()) };
        if !queue.guest(asker).map(|guest| queue.guests.has_room(guest)).unwrap_or_else(|| queue.has_room(now)) {
            return Err(Code::Overloaded.because(const { Name::new_static("creator queue is full") }));
        }
        Ok(())
    }

    /// Keeps a request under the name of its object or its line. Letters are bounded by their senders' outboxes.
    pub(super) fn park_request(&mut self, name: &Name, job: Job, cx: &mut Context) {
        if let (Caller::Client(..), Some(serving)) = (&job.caller, self.queues.serving) {
            let (position, parked) = self.queues.parked_bytes.entry(name.clone()).or_insert((serving, 0));
            let (queue, bytes) = (&mut self.queues.all[*position], size_of::<Work>() + wire::encode(&job.op).len());
            if queue.parked_bytes + bytes > PARKED_BYTES {
                return self.refuse_for_load(job, "too much is waiting for this creator's objects to start", cx);
            }
            (queue.parked_bytes, *parked) = (queue.parked_bytes + bytes, *parked + bytes);
            self.queues.charge(bytes);
        }
        self.queues.park(name).push(Work::Request(job));
    }

    pub(super) fn unpark(&mut self, id: &Name, creator: &Name, now: Micros) {
        let queue = self.requeue(id, creator, now);
        self.note_orphans(id, queue, now);
    }

    /// Puts parked work back at the head of the creator's queue, before anything that came later. Returns the queue.
    pub(super) fn requeue(&mut self, id: &Name, creator: &Name, now: Micros) -> usize {
        let position = self.queues.of_creator(creator);
        if let Some((charged, bytes)) = self.queues.parked_bytes.remove(id) {
            self.queues.all[charged].parked_bytes -= bytes;
        }
        for work in self.queues.parked.remove(id).unwrap_or_default().into_iter().rev() {
            let queue = self.queues.list(position);
            match work {
                Work::Request(job) if let Some(guest) = queue.guest(job.caller.creator()).cloned() => {
                    queue.guests.line(guest).push_front(job)
                }
                work => queue.works.push_front((queue.oldest().unwrap_or(now), work)),
            }
        }
        position
    }

    /// False for work that was queued for an earlier object with the same id, and another creator.
    #[inline]
    pub(super) fn is_turn_of(&self, kind: u32) -> bool {
        self.queues.serving == Some(self.scripts.kinds[kind as usize].queue)
    }

    pub fn has_work(&self) -> bool {
        !self.queues.listed.is_empty() && !self.is_log_full()
    }

    /// Gives the next queue its turn, and returns what that cost.
    pub fn run_queue(&mut self, engine: &mut Engine, cx: &mut Context) -> u64 {
        let Some(position) = self.queues.listed.pop_front() else { return 0 };
        (self.queues.serving, self.queues.charged) = (Some(position), 0);
        let queue = &mut self.queues.all[position];
        if cx.link.now >= queue.counted_from + SHORT_WAIT {
            let lately = queue.served as u64 * SHORT_WAIT / (cx.link.now - queue.counted_from);
            (queue.served, queue.served_before, queue.counted_from) = (0, lately as usize, cx.link.now);
        }
        let (mut spent, mut pieces, is_late) = (0, 0_u32, cx.time_limit(QUANTUM_TIME));
        while spent < QUANTUM && (pieces % 8 != 7 || !is_late()) {
            pieces += 1;
            let is_watch_next = pieces % 2 == 1;
            let (queue, logged) = (&mut self.queues.all[position], self.entry.len());
            let before = spent;
            spent += OVERHEAD;
            spent += if let Some(turn) = queue.preempted.take() {
                self.proceed(*turn, engine, cx)
            } else if let Some((handler, ticket)) = queue.resumes.pop_front() {
                match ticket {
                    super::waits::START_AGAIN => self.start_again(handler, engine, cx),
                    _ => self.resume(handler, ticket, engine, cx),
                }
            } else if let Some(job) = queue.next_guest() {
                self.run(Work::Request(job), engine, cx)
            } else if let Some((object, target)) =
                queue.watches.pop_front_if(|_| !is_watch_next || queue.works.is_empty())
            {
                self.run(Work::Watch { object, target }, engine, cx)
            } else if let Some((_, work)) = queue.works.pop_front() {
                queue.served += 1;
                self.run(work, engine, cx)
            } else {
                // This also returns the ring to its start, which is still in the processor's cache.
                queue.works.clear();
                queue.works.shrink_to(4 * LONG_QUEUE);
                (queue.is_listed, self.queues.serving) = (false, None);
                return spent;
            };
            // Every byte logged is copied, checked and applied on four nodes.
            spent += 4 * self.entry.len().saturating_sub(logged) as u64 + std::mem::take(&mut self.queues.charged);
            let (queue, cost) = (&mut self.queues.all[position], (spent - before) as i64);
            let lead = queue.guests_lead + if queue.is_guest_running { cost } else { -cost };
            queue.guests_lead = lead.clamp(-(QUANTUM as i64), QUANTUM as i64);
            self.end_turns();
            self.close_entry(super::ENTRY_BYTES);
        }
        self.queues.serving = None;
        self.queues.listed.push_back(position);
        spent
    }

    fn run(&mut self, work: Work, engine: &mut Engine, cx: &mut Context) -> u64 {
        let (begin, cost) = match work {
            Work::Request(job) => self.execute(job, cx),
            Work::Timer { object, name, due_ms } => (self.take_timer(object, name, due_ms, cx), 0),
            Work::Watch { object, target } => (self.take_watch(object, target, cx), 0),
        };
        cost + begin.map_or(0, |handler| self.start(handler, engine, cx))
    }
}
