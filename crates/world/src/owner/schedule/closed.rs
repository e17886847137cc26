//! Keeps a sender's order at an object that is closed: it waits for its script or its start, or does not exist.
//!
//! Events are parked at such an object. Their sender's reads and writes stay behind them until the start itself has to
//! wait, since a write may be what mends it.
//!
//! A request for an object that does not exist has no queue, so it would pass those that are still in the queue of a
//! deleted object, or of one that is about to be made.

use crate::owner::Owner;
use crate::owner::schedule::queue::Work;
use crate::request::{Caller, Job, JobFields};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Map, Micros, Name, Set};

/// For objects that do not exist: the queue that may hold requests for them, and when the last joined it.
#[derive(Default)]
pub struct Orphans(pub Map<Name, (usize, Micros)>);

/// Gathers each sender's requests, by their numbers, at the place of its first.
pub fn restore_order<T>(works: &mut [T], job_of: fn(&T) -> Option<&Job>) {
    let (mut firsts, mut at) = (Map::default(), 0_usize);
    works.sort_by_cached_key(|work| {
        at += 1;
        job_of(work).map_or((at, 0), |job| (*firsts.entry(job.sent_by()).or_insert(at), job.number))
    });
}

impl JobFields {
    /// An object's letters change their session at a split, but their numbers go on rising.
    fn sent_by(&self) -> (u64, Option<Name>) {
        match &self.caller {
            Caller::Script { sender, .. } => (0, Some(sender.object.clone())),
            Caller::Client(..) => (self.client, None),
        }
    }

    /// A script's write is not, since it follows its object's sends.
    fn is_plain(&self) -> bool {
        matches!(self.caller, Caller::Client(..))
            && (self.op.is_read() || self.op.is_write() || matches!(self.op, Op::Transfer(_)))
    }

    pub(super) fn places_offer_of(&self, offerer: &Name) -> bool {
        matches!(&self.op, Op::Event { avatar: Some(avatar), offer: Some(offer), .. }
            if avatar == offerer && offer.lasts_ms.is_some())
    }

    /// Whether both are one client's events for one avatar, or one object's sends and calls.
    fn shares_lane_with(&self, other: &Job) -> bool {
        let (Op::Event { avatar, .. }, Op::Event { avatar: other_avatar, .. }) = (&self.op, &other.op) else {
            return false;
        };
        let is_letter = matches!(self.caller, Caller::Script { .. });
        self.sent_by() == other.sent_by()
            && (is_letter || ((self.is_ordered || (self.is_of_frame && avatar.is_some())) && avatar == other_avatar))
    }
}

impl Owner {
    /// Whether an earlier event of its lane waits for the object to start. It must wait there too, or that one could
    /// later join the lane behind it.
    pub(in crate::owner) fn follows_parked_event(&mut self, job: &Job) -> bool {
        let parked = self.schedule.queues.parked(&job.object);
        let is_earlier = |work: &Work| matches!(work, Work::Request(earlier) if job.shares_lane_with(earlier));
        let (follows, looks) = (parked.iter().any(is_earlier), parked.len());
        self.schedule.queues.charge(8 * looks);
        follows
    }

    /// Whether the request must stay behind one of its sender's that waits for the object to start.
    pub(in crate::owner) fn is_behind_parked(&self, job: &Job) -> bool {
        let has_code = self.books.objects.get(&job.object).is_some_and(|it| self.books.kind_of(it).code.is_some());
        let has_begun =
            has_code && self.books.start_timer(&job.object).is_none_or(|timer| timer.due_ms > self.books.timer_ms());
        let mut is_behind = false;
        for work in self.schedule.queues.parked(&job.object).iter().filter(|_| job.source().is_some()) {
            match work {
                Work::Request(it) if it.sent_by() != job.sent_by() => {}
                // A later one is only there if this one has been let pass. Parking it again would put it behind that.
                Work::Request(it) if it.number > job.number => return false,
                // A start may take as long as its creator likes, and use the offer at its end.
                Work::Request(it) if let Op::Withdraw { avatar } = &job.op => is_behind |= it.places_offer_of(avatar),
                Work::Request(it) => is_behind |= !it.is_event() || !has_begun || !job.is_plain(),
                _ => {}
            }
        }
        is_behind
    }

    /// The object's start has to wait, so the plain requests that stood behind its events go on.
    pub(in crate::owner) fn let_plain_requests_go(&mut self, id: &Name) {
        let Some(object) = self.books.objects.get(id) else { return };
        let (queues, mut held) = (&mut self.schedule.queues, Set::default());
        let plain = queues.take_parked(&id.into(), .., |job| {
            if !job.is_plain() && !job.is_event() {
                held.insert(job.client);
            }
            job.is_plain() && !held.contains(&job.client)
        });
        let queue = queues.of_creator(&self.books.kind_of(object).creator);
        queues.put_back(queue, plain.into_iter().map(Work::Request).collect(), queues.rounds.now);
    }

    pub(in crate::owner) fn note_orphans(&mut self, id: &Name, queue: usize, now: Micros) {
        if self.schedule.queues.all[queue].oldest().is_some() && self.books.objects.get(id).is_none() {
            self.schedule.orphans.0.insert(id.clone(), (queue, now));
        }
    }

    pub(in crate::owner) fn forget_old_orphans(&mut self) {
        let queues = &self.schedule.queues.all;
        self.schedule.orphans.0.retain(|_, (queue, joined)| queues[*queue].may_hold_work_from(*joined));
    }
}
