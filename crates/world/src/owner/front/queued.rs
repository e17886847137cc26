//! Tells other shards which of their writes and calls are only waiting their turn here.
//!
//! A timeout is meant for a server that does not answer, or a line that stands still. In a surge, a healthy shard may need longer
//! than that for the calls that it has taken, and their handlers may have been paid. So a letter's time starts anew whenever its
//! line *moves*, which this shard sees by comparing who waits now with who did at its last report:
//!
//! - Someone has had a turn, perhaps the letter itself. A creator's queue always moves, also for a callee that waits there to go on.
//! - The line is held up by a start or another handler that runs, sleeps, or waits for a call whose own clock runs.
//! - The letter waits behind sends that a ban has paused.
//! - The line is held up only by a wait for room, or by a call in another line that moves. Such word grows older with each step,
//!   so no circle of callers can keep it alive.

use crate::context::Context;
use crate::ledger::{Awaited, Role};
use crate::owner::Owner;
use crate::owner::front::lending::WaitingCall;
use crate::owner::memory::shortage::PATIENCE_MS;
use crate::owner::running::drafts::Obstacle;
use crate::owner::running::gate::InLine;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Turn;
use crate::owner::schedule::lanes::{Bar, LaneId};
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::Caller;
use crate::sessions::Address;
use crate::tickets::{RUN_AGAIN, SALE};
use crate::{PeerMessage, Queued};
use lanternfall_model::{MS, Map, Micros, Name, Set};
use lanternfall_script::Ticket;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Word goes this often.
const INTERVAL: Micros = 250 * MS;
/// Some goes sooner. A callee may use most of its caller's time before it finds that it has no room, and word from the end of a
/// long chain of calls has many steps to go.
const URGENT_INTERVAL: Micros = 40 * MS;
/// Word grows this much older each time that it is passed on, besides the time that it has waited.
const STEP_MS: u64 = 20;

/// One of an object's lines.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Place {
    /// Also for a handler that has called or started beside an earlier one, and must end after that.
    Gate,
    Lock(Name),
    /// The one ahead may be at the gate, so this moves with that too.
    Parked(Line),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Who {
    /// With its depth.
    Letter(Asked, u8),
    Request(Asked),
    Handler(u64),
}

/// A request's session and number, and its key. A restored handler has only that.
type Asked = (u64, u64, Option<u128>);

#[derive(PartialEq, Eq, Hash)]
struct Waiter {
    line: (Name, Place),
    who: Who,
}

/// Each with the time at which its client gives up.
type Waiters = Map<Waiter, Option<u64>>;

#[derive(Default)]
pub struct Reports {
    last: Micros,
    last_waiters: Waiters,
    /// The handlers that were in their creators' queues, with the calls for which they had been woken.
    last_woken: Set<(u64, Ticket)>,
    /// Since when each handler at work has had others waiting at its object.
    in_the_way_since: Map<u64, Micros>,
}

fn places_kept_by(handler: &Handler) -> impl Iterator<Item = Place> {
    let has_claim = handler.progress.claim.as_ref().is_some_and(|claim| claim.role != Role::Rests);
    let gate = (has_claim || handler.has_gate() || handler.start.is_init).then_some(Place::Gate);
    handler.progress.locks.iter().cloned().map(Place::Lock).chain(gate)
}

impl Owner {
    pub(in crate::owner) fn next_report(&self) -> Micros {
        self.front.reports.last + INTERVAL
    }

    pub(in crate::owner) fn next_urgent_report(&self) -> Option<Micros> {
        self.memory.waiting.has_urgent_word.then(|| self.front.reports.last + URGENT_INTERVAL)
    }

    /// A report sees only those who wait at that moment. So a kept letter stays until one has seen it.
    pub(in crate::owner) fn next_try_of_kept_letters(&self) -> Option<Micros> {
        self.schedule.lanes.next_try_for_room().filter(|_| !self.memory.waiting.has_urgent_word)
    }

    pub(in crate::owner) fn report_queued_letters(&mut self, cx: &mut Context) {
        (self.front.reports.last, self.memory.waiting.has_urgent_word) = (cx.link.now, false);
        let late = cx.link.now.saturating_sub(INTERVAL);
        let queued = self.schedule.queues.awake().flat_map(|queue| queue.requests_if_late(late));
        let mut words = Vec::from_iter(queued.map(|job| (self.who(&InLine::Request(job)), Queued::MOVING)));
        let waiters = self.waiters();
        let mut moved = self.pass_words_on(&waiters, &mut words, cx.link.now);
        for (gone, due_ms) in std::mem::take(&mut self.front.reports.last_waiters) {
            if !waiters.contains_key(&gone) && due_ms.is_none_or(|due_ms| due_ms > self.books.now_ms) {
                words.push((gone.who, Queued::MOVING));
                moved.entry(gone.line).or_default().merge(Queued::MOVING);
            }
        }
        for Waiter { line: line @ (object, place), who } in waiters.keys() {
            let word = match place {
                Place::Parked(Line::Lane(lane)) if self.schedule.lanes.has_bar(*lane, Bar::Room) => {
                    Some(&Queued::FOR_ROOM)
                }
                Place::Parked(Line::Lane(lane)) if self.is_lane_behind_ban(*lane, object) => Some(&Queued::MOVING),
                Place::Parked(Line::Seal(_)) => Some(&Queued::MOVING),
                Place::Parked(_) => moved.get(line).or_else(|| moved.get(&(object.clone(), Place::Gate))),
                _ => moved.get(line),
            };
            words.extend(word.map(|word| (*who, *word)));
        }
        for ((object, _), word) in moved.iter().filter(|((_, place), _)| *place == Place::Gate) {
            self.report_to_knocks(object, *word, cx);
        }
        let calls = waiters.keys().filter_map(|Waiter { line: (object, place), who }| {
            let Who::Letter((session, seq, _), depth) = *who else { return None };
            let lane = if let Place::Parked(Line::Lane(lane)) = place { Some(*lane) } else { None };
            Some(WaitingCall { object, letter: (session, seq), depth, lane })
        });
        self.lend_right_of_way(calls, cx);
        self.front.reports.last_waiters = waiters;
        if !words.is_empty() {
            self.send_words(words, cx);
        }
    }

    /// Word of a handler's wait goes for its caller, and for the lines that it holds up. If one in such a line has a lock,
    /// it goes on to that lock's line.
    fn pass_words_on(
        &mut self,
        waiters: &Waiters,
        words: &mut Vec<(Who, Queued)>,
        now: Micros,
    ) -> Map<(Name, Place), Queued> {
        let (mut moved, mut locks) = (Map::<_, Queued>::default(), Vec::new());
        let (late, mut stuck) = (self.handlers_in_late_queues(), self.objects_with_stuck_lines(waiters));
        let at_work = self.handlers_at_work(&stuck, now);
        stuck.extend(late.iter().map(|id| self.running.handlers.object_id(*id)));
        let handlers = match self.letters.words.take_news() || self.memory.waiting.short.total() > 0 {
            true => Vec::from_iter(self.running.handlers.by_id.values().map(Box::as_ref)),
            false => stuck.iter().flat_map(|id| self.handlers_of(id)).collect(),
        };
        let (mut told, mut keepers) = (Vec::new(), Map::default());
        for handler in handlers {
            if let Some(word) =
                late.contains(&handler.id).then_some(Queued::MOVING).or_else(|| self.word_to_pass_on(handler))
            {
                words.push((self.who(&InLine::Handler(handler)), word));
                told.push((handler, word));
            } else if at_work.contains(&handler.id) {
                // Its own caller gets no word, since a callee that is slow in itself is late.
                told.push((handler, Queued::MOVING));
            }
            if !handler.progress.locks.is_empty() {
                keepers.insert(self.who(&InLine::Handler(handler)), handler);
            }
        }
        let mut keepers_in_line = Map::<_, Vec<_>>::default();
        for Waiter { line, who } in waiters.keys().filter(|it| keepers.contains_key(&it.who)) {
            keepers_in_line.entry(line).or_default().push(keepers[who]);
        }
        // The newest word comes to each line first.
        told.sort_by_key(|(_, word)| Reverse(word.age_ms));
        while let Some((handler, word)) = told.pop() {
            for place in places_kept_by(handler) {
                if let Place::Lock(name) = &place {
                    locks.push((handler.start.lock_key(name), self.books.now_ms.saturating_sub(word.age_ms)));
                }
                let line = (handler.start.event.object.clone(), place);
                told.extend(keepers_in_line.remove(&line).into_iter().flatten().map(|keeper| (keeper, word)));
                moved.entry(line).or_insert(word).merge(word);
            }
        }
        locks.into_iter().for_each(|(key, moved_ms)| self.note_move_of_lock(key, moved_ms));
        moved
    }

    /// Those that have been in their creators' queues since the last report.
    fn handlers_in_late_queues(&mut self) -> Set<u64> {
        let of_queues =
            self.schedule.queues.awake().flat_map(|queue| {
                queue.resumes.iter().copied().chain(queue.preempted.map(|handler| (handler, RUN_AGAIN)))
            });
        let woken =
            Set::from_iter(of_queues.chain(self.schedule.queues.seals.resumes()).filter(|(_, ticket)| *ticket != SALE));
        let earlier = std::mem::replace(&mut self.front.reports.last_woken, woken);
        earlier.intersection(&self.front.reports.last_woken).map(|(handler, _)| *handler).collect()
    }

    /// Those at which a clock runs for someone who waits behind other handlers, and did so at the last report or has knocked.
    fn objects_with_stuck_lines(&self, waiters: &Waiters) -> BTreeSet<Name> {
        let has_clock = |it: &&Waiter| matches!(it.who, Who::Letter(..)) || matches!(it.line.1, Place::Lock(_));
        let stuck = waiters.keys().filter(has_clock).filter(|it| self.front.reports.last_waiters.contains_key(*it));
        stuck.map(|it| &it.line.0).chain(self.objects_with_knocks()).cloned().collect()
    }

    /// These objects' handlers that run, sleep, or wait for a call. One whose call has had word passes only that on, so it cannot
    /// keep a circle alive. A stranger's handler could sleep for weeks, so each counts for `PATIENCE_MS` at most.
    fn handlers_at_work(&mut self, objects: &BTreeSet<Name>, now: Micros) -> Set<u64> {
        let is_at_work = |handler: &&Handler| {
            let has_failed = handler.is_stalled()
                || (handler.start.is_init && self.books.start_timer(&handler.start.event.object).is_some());
            places_kept_by(handler).next().is_some()
                && !has_failed
                && handler.obstacle().is_none()
                && !handler.progress.waits.iter().any(|wait| matches!(wait.on, Awaited::Lock(_)))
        };
        let since = |id: u64| (id, self.front.reports.in_the_way_since.get(&id).copied().unwrap_or(now));
        let at_work = objects.iter().flat_map(|id| self.handlers_of(id)).filter(is_at_work).map(|it| since(it.id));
        self.front.reports.in_the_way_since = at_work.collect();
        let recent = self.front.reports.in_the_way_since.iter().filter(|(_, since)| now < **since + PATIENCE_MS * MS);
        recent.map(|(id, _)| *id).collect()
    }

    /// Whether its letters wait for logged sends, which wait for a ban to be lifted.
    fn is_lane_behind_ban(&self, lane: LaneId, object: &Name) -> bool {
        self.schedule.lanes.is_behind_logged_send(lane) && self.check_unbanned(object).is_err()
    }

    /// Only a write or a call has a depth.
    fn who(&self, in_line: &InLine) -> Who {
        let (origin, depth) = match in_line {
            InLine::Request(job) if let Caller::Script { sender, .. } = &job.caller => (&job.origin, sender.depth),
            InLine::Request(job) => (&job.origin, 0),
            InLine::Handler(Handler { turn: Turn { id, start, .. }, .. }) => {
                let Some(origin) = &start.origin else { return Who::Handler(*id) };
                (origin, start.depth)
            }
        };
        let asked = (origin.session, origin.seq, origin.key.as_ref().map(|key| key.hash));
        if depth > 0 { Who::Letter(asked, depth) } else { Who::Request(asked) }
    }

    fn waiter(&self, place: Place, in_line: InLine) -> (Waiter, Option<u64>) {
        let (object, due_ms) = match in_line {
            InLine::Request(job) => (&job.object, job.due_ms),
            InLine::Handler(it) => (&it.start.event.object, it.dropped_at_ms()),
        };
        (Waiter { line: (object.clone(), place), who: self.who(&in_line) }, due_ms)
    }

    /// All that have left their queues to wait at an object.
    fn waiters(&self) -> Waiters {
        let behind_drafts = self.schedule.lanes.drafts.values().flat_map(|it| &it.rest).flat_map(|it| &it.handlers);
        let behind_drafts = behind_drafts.filter_map(|id| self.running.handlers.by_id.get(id));
        let undone = behind_drafts.filter(|it| it.obstacle() == Some(Obstacle::Lane)).map(|it| InLine::Handler(it));
        let mut waiters =
            Map::from_iter(self.waiters_for_rivals().chain(undone).map(|it| self.waiter(Place::Gate, it)));
        for ((_, _, name), line) in self.running.handlers.locks.iter().filter(|(_, line)| !line.is_empty()) {
            for (id, ticket) in line {
                let Some(handler) = self.running.handlers.by_id.get(id) else { continue };
                let Some(wait) = handler.progress.waits.iter().find(|wait| wait.ticket == *ticket) else { continue };
                let (waiter, due_ms) = self.waiter(Place::Lock(name.clone()), InLine::Handler(handler));
                waiters.insert(waiter, Some(wait.due_ms.min(due_ms.unwrap_or(u64::MAX))));
            }
        }
        for (line, parked) in &self.schedule.queues.lines {
            let jobs = parked.works.iter().filter_map(|it| if let Work::Request(job) = it { Some(job) } else { None });
            waiters.extend(jobs.map(|job| self.waiter(Place::Parked(line.clone()), InLine::Request(job))));
        }
        waiters
    }

    /// What goes for all who wait for this handler.
    fn word_to_pass_on(&self, handler: &Handler) -> Option<Queued> {
        if handler.obstacle() == Some(Obstacle::Room) && handler.draft.as_ref()?.shortage.is_some() {
            return Some(Queued::FOR_ROOM);
        }
        let words = handler.progress.waits.iter().filter_map(|wait| self.letters.words.of(wait.letter?));
        words.chain(handler.word_on_knock()).max_by_key(|word| word.moved_ms).map(|word| Queued {
            age_ms: self.books.now_ms - word.moved_ms + STEP_MS,
            lacks_room: word.short_since_ms.is_some(),
        })
    }

    fn send_words(&self, words: Vec<(Who, Queued)>, cx: &mut Context) {
        let sessions = &self.callers.sessions;
        // These have not come to their objects yet, and wait for the room that any other work may leave.
        let deferred = sessions.by_id.iter().flat_map(|(id, session)| {
            session
                .deferred
                .iter()
                .flat_map(|it| it.calls())
                .map(|seq| (Who::Letter((*id, seq, None), 1), Queued::MOVING))
        });
        let mut by_channel = BTreeMap::<u64, BTreeMap<u64, Queued>>::new();
        for (who, word) in words.into_iter().chain(deferred) {
            if let Who::Letter((session, seq, key), _) = who {
                let repeats = key.into_iter().flat_map(|key| self.callers.keys.repeats_of(key));
                for (session, seq) in repeats.map(|it| (it.session, it.seq)).chain([(session, seq)]) {
                    let channel = sessions.channels_of_old.get(&(session, seq)).copied().unwrap_or(session);
                    by_channel.entry(channel).or_default().entry(seq).or_insert(word).merge(word);
                }
            }
        }
        for (id, letters) in by_channel {
            if let Some(session) = sessions.by_id.get(&id)
                && let Address::Shard(node, shard) = session.address
            {
                let (to, letters, taken_up_to) = (self.books.shard, Vec::from_iter(letters), session.admitted);
                cx.link.send(node, PeerMessage::LettersQueued { shard, to, session: id, letters, taken_up_to });
            }
        }
    }
}
