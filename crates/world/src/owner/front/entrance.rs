//! Finds a new request its queue, and its end of that queue. `schedule` and `memory` say whether there is room.

use crate::owner::Owner;
use crate::request::{Caller, Job};
use lanternfall_model::messages::region_of_roster;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Error, Micros, Name, OPERATOR, Principal, format_name};

/// How many cures a full queue takes at a time.
const CURES: usize = 256;
/// The same for packings and withdrawals. A creator's own cures leave room for those.
const WAYS_OUT: usize = 16 * CURES;
/// Of looking at one queued work, in the engine's units.
const LOOK_COST: usize = 4;

/// Where a request joins its queue.
pub enum Entrance {
    Back,
    Front,
}

/// A holder that is no creator has a queue under a name that no creator can have.
#[cold]
fn queue_name_of(holder: &Principal) -> Name {
    let is_creator = holder.as_creator().is_some() || holder.name == OPERATOR;
    if is_creator { holder.name.clone() } else { format_name!("${}", holder.name) }
}

impl Owner {
    /// The queue for a request. One that needs no other's object, or that scans, is charged to whoever asks.
    #[inline]
    pub(super) fn queue_for(&mut self, job: &Job, now: Micros) -> Option<usize> {
        match (&job.op, &job.caller) {
            (Op::List { .. } | Op::Transfers { .. }, Caller::Client(holder, _)) => {
                Some(self.schedule.queues.of_creator(&queue_name_of(holder)))
            }
            // A frame is for every creator's objects, and must be there before the events that follow it.
            (Op::Frame(_) | Op::NewestFrame, _) => None,
            // Adding a node or revoking a token may be the cure for the overload.
            (Op::Admin(_), _) => None,
            // Every shard's changes wait for the slowest of these.
            (Op::Backup(request), _) if request.is_urgent() => None,
            (_, Caller::Client(..)) => self
                .queue_of(&job.object)
                .or_else(|| self.queue_of_orphans(job, now))
                .or_else(|| job.caller.creator().map(|own| self.schedule.queues.of_creator(own))),
            // A roster's letters must keep their order while it comes and goes.
            (_, Caller::Script { .. }) => self
                .queue_of(&job.object)
                .or_else(|| region_of_roster(&job.object).map(|_| self.schedule.queues.of_creator(&OPERATOR.into()))),
        }
    }

    /// For a request whose object does not exist: the queue that holds its client's earlier one.
    pub(super) fn queue_of_orphans(&mut self, job: &Job, now: Micros) -> Option<usize> {
        let (queue, joined) = self.schedule.orphans.0.get_mut(&job.object).filter(|_| job.is_ordered)?;
        self.callers.sessions.has_unanswered_before(&job.origin, &job.object).then(|| {
            *joined = now;
            *queue
        })
    }

    /// Charges a request for its room in the queue at `position`, or refuses it.
    #[inline]
    pub(super) fn find_entrance(
        &mut self,
        job: &mut Job,
        position: Option<usize>,
        now: Micros,
    ) -> Result<Entrance, Error> {
        if job.op.is_players_way_out() && position.is_some_and(|it| self.schedule.queues.all[it].cures.len() < WAYS_OUT)
        {
            return Ok(Entrance::Front);
        }
        let load = if let Caller::Client(..) = job.caller { job.op.load() } else { 0 };
        let entrance = match self.take_room(job, position, load, now) {
            Ok(()) => Entrance::Back,
            // A freeze can itself fill the log's room, and must still be ended.
            Err(_) if matches!(&job.op, Op::Backup(request) if request.is_urgent()) => Entrance::Front,
            Err(_) if self.may_cure(job, position) => Entrance::Front,
            Err(error) => return Err(error),
        };
        self.schedule.throttle.count_taken(load, now);
        Ok(entrance)
    }

    #[inline]
    fn take_room(&mut self, job: &mut Job, position: Option<usize>, load: u32, now: Micros) -> Result<(), Error> {
        if load > 0 {
            self.schedule.throttle.check_room(now)?;
        }
        // A script's request is work already taken, and has waited for room before it came here.
        if let Caller::Client(holder, _) = &job.caller {
            self.check_room(position, holder.as_creator(), now)?;
        }
        let payer = job.caller.creator().filter(|_| !job.caller.is_exempt());
        job.bulk = self.charge_bulk(payer, &job.object, &job.op)?;
        Ok(())
    }

    /// A cure passes its creator's work, but neither its client's earlier requests to its object, nor the events of the avatar
    /// whose offer it withdraws. Gives the first of those from the queue, or else the cure.
    pub(super) fn first_in_order_with(&mut self, mut job: Job, position: usize) -> Job {
        let queues = &mut self.schedule.queues;
        loop {
            let avatar = if let Op::Withdraw { avatar } = &job.op { Some(avatar) } else { None };
            let is_ahead = |other: &Job| {
                let is_own = other.client == job.client;
                let is_of_avatar = || avatar.is_some() && other.named_avatar() == avatar;
                other.object == job.object
                    && (if is_own { other.number < job.number } else { other.arrived <= job.arrived })
                    && ((is_own && job.is_ordered && other.is_ordered) || is_of_avatar())
            };
            queues.charge(LOOK_COST * queues.all[position].works.len());
            let Some(ahead) = queues.all[position].take_first(is_ahead) else { return job };
            queues.all[position].cures.push_front(std::mem::replace(&mut job, ahead));
        }
    }

    /// Whether the request may go to the head of a queue that has no room: it is the operator's or the creator's own
    /// way out, and it would pass no request of its client's to the same object.
    fn may_cure(&mut self, job: &Job, position: Option<usize>) -> bool {
        let Caller::Client(holder, _) = &job.caller else { return false };
        let queues = &self.schedule.queues.all;
        let has_place = |position| holder.controls(queues.creator(position)) && queues[position].cures.len() < CURES;
        job.op.is_cure()
            && position.is_none_or(has_place)
            && !(job.is_ordered && self.callers.sessions.has_unanswered_before(&job.origin, &job.object))
    }
}
