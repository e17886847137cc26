//! Keeps each sender's requests to an object in order, where the object's queue does not.
//!
//! The queue starts requests in order, but one that has to wait leaves it. It then stands in its sender's *lane* until its
//! first turn stands for good, and nothing behind it takes effect meanwhile.
//!
//! | The lane of | Holds |
//! |---|---|
//! | A client | Its writes, burns and deletes that wait, and its events that wait for a sharer |
//! | One of that client's avatars | That avatar's events and withdrawals |
//! | Another object | Its sends, writes and declared calls |
//! | The object's timers | Their runs, as they fell due |
//! | The object's listens | Their runs, as they began |
//!
//! A lane has two parts. Its *drafts* run side by side, since most end in order by themselves: two purchases get their
//! votes as they asked for them. `running::precedence` undoes one that would end early. A request that cannot be a draft,
//! or that would only be outdated, does not start at all. It is parked until the lane has no *bar*.

use crate::alarms::Alarms;
use crate::load::pace::Pace;
use crate::owner::Owner;
use crate::owner::schedule::queue::Work;
use crate::owner::schedule::trains::couple;
use crate::request::{Caller, Job, JobFields};
use lanternfall_model::deliveries::{Kind, Stage};
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Map, Micros, Name, Seeded, Set};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

/// A secret hash of the object and the sender, so that no one can aim at another's lane.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneId(u64);

#[derive(Clone, Copy)]
pub enum Source<'a> {
    Client(u64),
    Avatar(u64, &'a Name),
    Object(&'a Name),
    Timers,
    Listens,
}

/// What keeps a lane's later requests from starting.
#[derive(Clone, Copy, PartialEq)]
pub enum Bar {
    /// A write, burn or delete that waits.
    Plain,
    /// A handler whose first turn has not stood.
    Handler,
    /// The same for a send. Calls back pass it, since it may be waiting for their caller.
    Send,
    /// An event that waits for a sharer. Other events pass it, or two that name one key would stop all the rest.
    Clash,
    /// A handler whose offer has yet to stand. Only this one holds up its avatar's withdrawal.
    Offer,
    /// A write or call that has found no room, and is parked until its next try.
    Room,
}

#[derive(Default)]
pub struct Lanes {
    hasher: Seeded,
    pub drafts: Map<LaneId, Drafts>,
    pub(super) barred: Map<LaneId, Barred>,
    /// The lanes whose parked letters wait for sends in the ledger, each with its object and that one's creator.
    pub(super) behind_logged_sends: Map<LaneId, (Name, Name)>,
    /// When those behind a client's burn or delete will have waited long enough, with its session and object.
    pub impatient: Alarms<(u64, Name)>,
    /// When each `Bar::Room` is lifted, with its lane's object.
    pub(super) without_room: Alarms<(LaneId, Name)>,
    /// Those that had more than one letter when that last happened. The second set is the older.
    crowds: [Set<LaneId>; 2],
}

/// A lane's handlers, oldest first. Most lanes have only a first, and so allocate nothing.
#[derive(Default)]
pub struct Drafts {
    pub first: u64,
    pub rest: Option<Box<Followers>>,
}

#[derive(Default)]
pub struct Followers {
    pub handlers: VecDeque<u64>,
    /// When the first became that, unless it began the lane.
    pub first_since_ms: Option<u64>,
    pub pace: Pace,
}

#[derive(Default)]
pub(super) struct Barred {
    /// Of its object.
    creator: Name,
    /// How many there are of each `Bar`. There is none between one's end and the next one's start.
    pub(super) bars: [usize; 6],
    since_ms: u64,
    /// How many have gone on since its last bar was lifted. All but the one that set the next took no time.
    passed: usize,
    pace: Pace,
    /// It lasts while requests are parked, so that they do not wait anew for each burn among them.
    patient_until: Option<Micros>,
}

impl Drafts {
    pub fn has_followers(&self) -> bool {
        self.rest.as_ref().is_some_and(|rest| !rest.handlers.is_empty())
    }
}

impl Barred {
    fn has(&self, bar: Bar) -> bool {
        self.bars[bar as usize] > 0
    }

    pub(super) fn is_clear(&self) -> bool {
        self.bars == [0; 6]
    }
}

impl JobFields {
    /// The sender whose order it keeps, if it keeps any.
    #[inline]
    pub fn source(&self) -> Option<Source<'_>> {
        match &self.caller {
            Caller::Script { sender, .. } => Some(Source::Object(&sender.object)),
            Caller::Client(..) => self.is_ordered.then_some(Source::Client(self.client)),
        }
    }

    /// Whether its sender's later requests must stay behind it, if it waits outside the queue.
    pub fn bars_its_lane(&self) -> bool {
        self.source().is_some() && !self.op.is_read()
    }
}

impl Lanes {
    #[inline]
    pub fn id(&self, object: &Name, source: Source) -> LaneId {
        let hash = |name: &Name| name.quick_hash(&self.hasher);
        let sender = match source {
            Source::Client(session) => (0, session, 0),
            Source::Avatar(session, avatar) => (1, session, hash(avatar)),
            Source::Object(sender) => (2, 0, hash(sender)),
            Source::Timers => (3_u8, 0, 0),
            Source::Listens => (4, 0, 0),
        };
        LaneId(self.hasher.hash_one((hash(object), sender)))
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.impatient.next()
    }

    pub fn next_try_for_room(&self) -> Option<Micros> {
        self.without_room.next()
    }

    #[inline]
    pub fn any_lacks_room(&self) -> bool {
        self.without_room.next().is_some()
    }

    pub fn is_behind_logged_send(&self, lane: LaneId) -> bool {
        self.behind_logged_sends.contains_key(&lane)
    }

    pub fn has_had_crowd(&self, lane: LaneId) -> bool {
        self.crowds.iter().any(|crowds| crowds.contains(&lane))
    }

    /// A session and an object, whose lane has waited long enough behind a burn or delete.
    pub fn pop_impatient(&mut self, now: Micros) -> Option<(u64, Name)> {
        loop {
            let (due, (session, object)) = self.impatient.pop_due(now)?;
            let barred = self.barred.get(&self.id(&object, Source::Client(session)));
            if barred.and_then(|barred| barred.patient_until).is_some_and(|until| until <= due) {
                return Some((session, object));
            }
        }
    }

    pub fn has_bar(&self, lane: LaneId, bar: Bar) -> bool {
        self.barred.get(&lane).is_some_and(|barred| barred.has(bar))
    }

    /// Whether any letter has started or waits at the gate.
    pub fn is_busy(&self, lane: LaneId) -> bool {
        self.drafts.contains_key(&lane) || self.has_bar(lane, Bar::Plain)
    }

    /// The oldest handler in the lane of `sender`'s letters.
    pub fn first_of_letters(&self, object: &Name, sender: &Name) -> Option<u64> {
        self.drafts.get(&self.id(object, Source::Object(sender))).map(|drafts| drafts.first)
    }
}

impl Owner {
    /// The lane in which a request must wait, if any.
    #[inline]
    pub(in crate::owner) fn lane_ahead_of(&mut self, job: &Job, is_call_back: bool) -> Option<LaneId> {
        let lanes = &self.schedule.lanes;
        // A gateway's callers know nothing of each other, but an avatar's events in frames keep their order.
        if let (false, true, Op::Event { avatar: Some(avatar), .. }) =
            (lanes.barred.is_empty(), job.is_of_frame, &job.op)
        {
            return self.if_barred(lanes.id(&job.object, Source::Avatar(job.client, avatar)), None);
        }
        match (job.source()?, &job.op) {
            (Source::Object(sender), _) => self.lane_ahead_of_letter(job, sender, is_call_back),
            _ if lanes.barred.is_empty() => None,
            (client, Op::Event { avatar, .. }) => {
                let of_avatar = avatar.as_ref().map(|it| lanes.id(&job.object, Source::Avatar(job.client, it)));
                let of_client = lanes.id(&job.object, client);
                self.if_barred(of_client, Some(Bar::Clash)).or_else(|| self.if_barred(of_avatar?, None))
            }
            (client, Op::Withdraw { avatar }) => {
                let [of_client, of_avatar] =
                    [client, Source::Avatar(job.client, avatar)].map(|source| lanes.id(&job.object, source));
                // The object's creator can keep any other request waiting.
                let is_offer = |work: &Work| matches!(work, Work::Request(it) if it.places_offer_of(avatar));
                let has_offer = |lane: &LaneId| {
                    lanes.has_bar(*lane, Bar::Offer) || self.schedule.queues.parked(*lane).iter().any(is_offer)
                };
                [of_client, of_avatar].into_iter().find(has_offer)
            }
            (client, _) => self.if_barred(lanes.id(&job.object, client), None),
        }
    }

    fn lane_ahead_of_letter(&mut self, job: &Job, sender: &Name, is_call_back: bool) -> Option<LaneId> {
        let (lanes, queues) = (&self.schedule.lanes, &self.schedule.queues);
        if lanes.barred.is_empty() && lanes.drafts.is_empty() && self.books.undelivered.is_empty() {
            return None;
        }
        let lane = lanes.id(&job.object, Source::Object(sender));
        let (drafts, parked) = (lanes.drafts.get(&lane), queues.parked(lane));
        let is_ruled_by_start = queues.is_parked(&job.object) && (job.is_event() || is_call_back);
        let has_logged_send = !is_ruled_by_start && self.has_untried_send(&job.object, sender);
        if (has_logged_send || lanes.has_bar(lane, Bar::Send)) && is_call_back {
            let leads = |work: &Work| matches!(work, Work::Request(it) if it.is_declared_call() || !it.is_event());
            let has_call = drafts.is_some_and(|it| it.has_followers() || !lanes.has_bar(lane, Bar::Send));
            return (has_call || lanes.has_bar(lane, Bar::Plain) || parked.iter().any(leads)).then_some(lane);
        }
        // Only declared calls start beside each other. A send is logged behind a logged one, and need not be parked.
        let is_behind = (drafts.is_some() && !job.is_declared_call()) || (has_logged_send && !job.is_send());
        let is_behind = is_behind || (!parked.is_empty() && (drafts.is_some() || has_logged_send));
        if is_behind && has_logged_send {
            let creator = self.books.creator_of(&job.object);
            self.schedule.lanes.behind_logged_sends.insert(lane, (job.object.clone(), creator));
        }
        if is_behind { Some(lane) } else { self.if_barred(lane, None) }
    }

    /// Whether the sender's next send has waited so long that it was logged. One that has failed holds up only sends.
    fn has_untried_send(&self, object: &Name, sender: &Name) -> bool {
        let first = self.books.undelivered_of(object).and_then(|kept| kept.first_in(&(Kind::Send, sender.clone())));
        first.is_some_and(|first| first.stage == Stage::Queued)
    }

    /// One of the sender's logged sends has started.
    pub(in crate::owner) fn follow_logged_send(&mut self, object: &Name, sender: &Name) {
        let lane = self.schedule.lanes.id(object, Source::Object(sender));
        if let Some((_, creator)) = self.schedule.lanes.behind_logged_sends.remove(&lane) {
            self.unpark_lane(lane, object, &creator);
        }
    }

    /// Forgets idle lanes. Letters that wait for logged sends look again, since those may have been dropped.
    pub(in crate::owner) fn tidy_lanes(&mut self) {
        self.schedule.lanes.barred.retain(|_, barred| !barred.is_clear());
        self.schedule.lanes.crowds[1] = std::mem::take(&mut self.schedule.lanes.crowds[0]);
        for (lane, (object, creator)) in std::mem::take(&mut self.schedule.lanes.behind_logged_sends) {
            self.unpark_lane(lane, &object, &creator);
        }
    }

    /// A request may pass one kind of bar, but never a request that is parked behind it.
    fn if_barred(&mut self, lane: LaneId, passes: Option<Bar>) -> Option<LaneId> {
        let barred = self.schedule.lanes.barred.get_mut(&lane)?;
        if barred.is_clear() {
            barred.passed += 1;
            return None;
        }
        let passed = passes.map_or(0, |bar| barred.bars[bar as usize]);
        (barred.bars.iter().sum::<usize>() > passed || self.schedule.queues.is_parked(lane)).then_some(lane)
    }

    pub(in crate::owner) fn is_lane_too_slow(&self, lane: LaneId, job: &Job) -> bool {
        let Some(barred) = self.schedule.lanes.barred.get(&lane) else { return false };
        // The one that has set the bar comes first, and this one needs a turn of its own.
        let ahead = self.schedule.queues.parked(lane).len() as u64 + 2;
        // With no margin, a lane that is always full would serve each just as its client gives up.
        let wait_ms = barred.pace.turn_time() * ahead * 9 / 8 / MS;
        job.due_ms.is_some_and(|due_ms| due_ms < self.books.now_ms + wait_ms)
    }

    /// A client's request waits only so long behind its burn or delete.
    pub(in crate::owner) fn begin_patience(&mut self, lane: LaneId, job: &Job, now: Micros) {
        let lanes = &mut self.schedule.lanes;
        if let Some(barred) = lanes.barred.get_mut(&lane).filter(|barred| job.is_ordered && barred.has(Bar::Plain)) {
            let until = *barred.patient_until.get_or_insert(now + self.books.capacities.line_patience);
            lanes.impatient.set(until, (job.client, job.object.clone()));
        }
    }

    pub(in crate::owner) fn set_bar(&mut self, lane: LaneId, bar: Bar, kind: u32) {
        let barred = self.schedule.lanes.barred.entry(lane).or_default();
        if barred.is_clear() {
            (1..std::mem::take(&mut barred.passed)).for_each(|_| barred.pace.note(0));
            (barred.creator, barred.since_ms) = (self.books.kinds[kind as usize].creator.clone(), self.books.now_ms);
        }
        barred.bars[bar as usize] += 1;
    }

    /// With the last bar of a kind, all that are parked go back to the queue. Those that are still barred park again.
    pub(in crate::owner) fn lift_bar(&mut self, lane: LaneId, bar: Bar, object: &Name) {
        let now = self.schedule.queues.rounds.now;
        let Entry::Occupied(mut entry) = self.schedule.lanes.barred.entry(lane) else { unreachable!("it was set") };
        let barred = entry.get_mut();
        barred.bars[bar as usize] -= 1;
        if barred.has(bar) {
            return;
        }
        if !self.schedule.queues.is_parked(lane) {
            if barred.is_clear() {
                entry.remove();
            }
            return;
        }
        if barred.is_clear() {
            barred.pace.note((self.books.now_ms - barred.since_ms) * MS);
            // A burn whose verdict came in time shows that the lane moves.
            barred.patient_until.take_if(|until| now < *until);
        }
        let creator = barred.creator.clone();
        self.unpark_lane(lane, object, &creator);
    }

    pub(in crate::owner) fn unpark_lane(&mut self, lane: LaneId, object: &Name, creator: &Name) {
        let now = self.schedule.queues.rounds.now;
        let Some(parked) = self.schedule.queues.lines.get_mut(&lane.into()) else { return };
        // A request may have come from another lane after later ones. A logged send is older than all of them.
        parked.works.sort_by_key(|work| if let Work::Request(job) = work { job.number } else { 0 });
        couple(&mut parked.works);
        let queue = self.requeue(lane, creator, now);
        self.note_orphans(object, queue, now);
    }

    /// Puts a letter back in its lane, and stops that until then.
    pub(in crate::owner) fn park_for_room(&mut self, job: Job, until: Micros) {
        let lane = self.schedule.lanes.id(&job.object, job.source().expect("it is a letter"));
        if !self.schedule.lanes.has_bar(lane, Bar::Room) {
            self.set_bar(lane, Bar::Room, self.books.objects.get(&job.object).expect("the caller found it").kind);
            self.schedule.lanes.without_room.set(until, (lane, job.object.clone()));
        }
        let parked = self.schedule.queues.park(lane);
        let place = parked.partition_point(|it| !matches!(it, Work::Request(it) if it.origin.seq > job.origin.seq));
        parked.insert(place, Work::Request(job));
    }

    /// The number of the first letter in such a lane.
    pub(in crate::owner) fn first_without_room(&self, lane: LaneId) -> Option<u64> {
        let number = |work: &Work| if let Work::Request(job) = work { Some(job.origin.seq) } else { None };
        self.schedule
            .queues
            .parked(lane)
            .iter()
            .find_map(number)
            .filter(|_| self.schedule.lanes.has_bar(lane, Bar::Room))
    }

    pub(in crate::owner) fn retry_lanes_without_room(&mut self, now: Micros) {
        for _ in 0..self.books.capacities.due_per_step {
            let Some((_, (lane, object))) = self.schedule.lanes.without_room.pop_due(now) else { return };
            if self.schedule.queues.parked(lane).len() > 1 {
                self.schedule.lanes.crowds[0].insert(lane);
            }
            self.lift_bar(lane, Bar::Room, &object);
        }
    }

    /// A write, burn or delete is about to wait outside the queue.
    pub(in crate::owner) fn bar_lane(&mut self, job: &Job) {
        let (Some(object), Some(source)) = (self.books.objects.get(&job.object), job.source()) else { return };
        if job.bars_its_lane() {
            self.set_bar(self.schedule.lanes.id(&job.object, source), Bar::Plain, object.kind);
        }
    }

    /// That wait is over, and the request is done before any queued work.
    pub(in crate::owner) fn unbar_lane(&mut self, job: &Job) {
        let lanes = &self.schedule.lanes;
        let lane = job.source().filter(|_| job.bars_its_lane()).map(|source| lanes.id(&job.object, source));
        if let Some(lane) = lane.filter(|lane| lanes.has_bar(*lane, Bar::Plain)) {
            self.lift_bar(lane, Bar::Plain, &job.object);
        }
    }
}
