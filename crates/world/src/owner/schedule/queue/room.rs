//! Whether there is room for a request. Every check of load that comes before the queue is made here, widest first:
//!
//! | Refuses | When |
//! |---|---|
//! | Every client | The `throttle` has no rate left |
//! | Every long queue | The log or the held outputs are full |
//! | One creator, or one of its guests | Its queue's `pressure` says so, or the guest's line is full |
//! | Heavy creators, and then all | Their round's `pressure` says so |
//! | One creator's large requests | They hold their share of memory |

use super::{LONG_QUEUE, Queue, Queues, Work};
use crate::load::pressure::SHORT_WAIT;
use crate::load::throttle::Backlog;
use crate::owner::Owner;
use crate::sessions::deferred::Lack;
use lanternfall_model::limits::Capacities;
use lanternfall_model::{Code, Error, Micros, Name};

/// One creator's large changes can keep the log full, so each queue may have this many works waiting for it.
const WORKS_BEHIND_LOG: usize = 64;

/// What a letter finds at its receiver.
#[derive(Clone, Copy, PartialEq)]
pub enum Room {
    Free,
    /// It is taken, but its creator should begin no more such work.
    Crowded,
    /// It stays in its outbox.
    Full(Lack),
}

impl Queue {
    /// `rivals` is how many queues share the core with it, itself included.
    #[inline]
    fn has_room(&mut self, rivals: usize, most: usize, now: Micros) -> bool {
        let Some((oldest, _)) = self.works.front() else { return true };
        let length = self.works.len();
        let is_long = length >= LONG_QUEUE || self.account.would_take_long(length * rivals);
        length < most && (self.is_paced_for_triggers(now) || self.pressure.admits(*oldest, length, is_long, now))
    }

    /// Timers that emit more than their creator's share keep a short queue late for good. No refusal would make it shorter.
    #[inline]
    fn is_paced_for_triggers(&self, now: Micros) -> bool {
        let requests = || self.works.iter().filter(|(_, work)| matches!(work, Work::Request(_))).count();
        self.account.is_paced(now) && self.works.len() < LONG_QUEUE && 2 * requests() < self.works.len()
    }

    fn is_overrun(&self, now: Micros) -> bool {
        self.oldest().is_some_and(|oldest| now - oldest >= 2 * SHORT_WAIT)
            && self.pressure.is_overrun(self.works.len(), now)
    }
}

impl Queues {
    /// A guest's work runs in its host's turns, so a guest rests by being given no room.
    fn has_room_for_guest(&self, host: usize, guest: &Name, most: &Capacities) -> bool {
        let rest = self.position_of(guest).and_then(|own| self.all[own].account.rests_until(self.rounds.now));
        rest.is_none() && self.all[host].guests.has_room(guest, most.guest_line)
    }

    /// `asker` is the creator who asks, if any.
    #[inline]
    fn check_room(
        &mut self,
        position: usize,
        asker: Option<&Name>,
        most: &Capacities,
        now: Micros,
    ) -> Result<(), Error> {
        let has_room = self.all.guest(position, asker).map(|guest| self.has_room_for_guest(position, guest, most));
        let (queue, rivals) = (&mut self.all[position], self.rounds.len(false).max(1));
        if !has_room.unwrap_or_else(|| queue.has_room(rivals, most.queue_length, now)) {
            return self.refuse(const { Name::new_static("creator queue is full") }, now);
        }
        let is_light = queue.account.is_light;
        self.check_round(is_light, now)
    }

    #[inline]
    fn check_round(&mut self, is_light: bool, now: Micros) -> Result<(), Error> {
        if self.rounds.has_room(is_light) {
            return Ok(());
        }
        self.refuse(const { Name::new_static("the shard is too busy") }, now)
    }

    #[inline]
    fn refuse(&mut self, why: Name, now: Micros) -> Result<(), Error> {
        self.refusing_until = now + SHORT_WAIT;
        Err(Code::Overloaded.because(why))
    }

    #[inline]
    pub fn is_refusing(&self) -> bool {
        self.rounds.now < self.refusing_until
    }

    /// One creator's long queue counts only if there is no other creator whom it could wrong.
    pub fn backlog(&self) -> Backlog {
        let line = match self.all.len() {
            1 => self.all[0].oldest().map(|oldest| (oldest, self.all[0].works.len(), &self.all[0].pressure)),
            _ => self.rounds.line_of_all(),
        };
        let (Some((oldest, length, pressure)), now) = (line, self.rounds.now) else { return Backlog::default() };
        // The first in a line that has since been cut short has waited for longer than a newcomer will.
        let wait = pressure.time_for(length).min(now - oldest);
        Backlog { wait, is_swamped: self.is_refusing() && pressure.is_swamped(now) }
    }
}

impl Owner {
    /// Says whether the queue at `position` can take a request. `asker` is its creator, if any.
    #[inline]
    pub(in crate::owner) fn check_room(
        &mut self,
        position: Option<usize>,
        asker: Option<&Name>,
        now: Micros,
    ) -> Result<(), Error> {
        if self.is_log_behind(position) {
            return Err(Code::Overloaded.because("the shard's log is behind"));
        }
        let Some(position) = position else { return Ok(()) };
        let queue = &self.schedule.queues.all[position];
        if !self.books.knows_its_pace(now)
            && self.schedule.queues.all.guest(position, asker).is_none()
            && queue.works.len() < self.books.capacities.backlog_length
        {
            return Ok(());
        }
        self.schedule.queues.check_room(position, asker, &self.books.capacities, now)
    }

    #[inline]
    fn is_log_behind(&self, position: Option<usize>) -> bool {
        let is_short = |queue: &Queue| queue.works.len() + queue.guests.len() < WORKS_BEHIND_LOG;
        (self.books.is_log_full() && !position.is_some_and(|position| is_short(&self.schedule.queues.all[position])))
            || self.books.outputs().len() > self.books.capacities.queue_length
    }

    /// For a script's write or call, when its queue takes no new work. It may still use all of its creator's share: the
    /// creator's own queue, or its line as a guest.
    pub(in crate::owner) fn room_in_share(&self, id: &Name, creator: &Name, now: Micros) -> Room {
        let (position, most) = (self.queue_of(id), &self.books.capacities);
        let full = Room::Full(Lack::Room(position));
        if self.is_log_behind(position) {
            return full;
        }
        let Some(position) = position else { return Room::Free };
        let queue = &self.schedule.queues.all[position];
        match self.schedule.queues.all.guest(position, Some(creator)) {
            Some(guest) if queue.guests.has_room(guest, most.guest_line) => Room::Free,
            Some(_) => full,
            None if queue.works.len() >= most.queue_length => full,
            None if queue.is_overrun(now) => Room::Crowded,
            None => Room::Free,
        }
    }

    /// As `check_room`, for the queue of the object's creator.
    #[inline]
    pub(in crate::owner) fn check_room_for(
        &mut self,
        id: &Name,
        asker: Option<&Name>,
        now: Micros,
    ) -> Result<(), Error> {
        // Among thousands of creators, finding the queue is most of what a refusal would cost.
        if self.books.knows_its_pace(now) {
            self.schedule.queues.check_round(true, now)?;
        }
        self.check_room(self.queue_of(id), asker, now)
    }
}
