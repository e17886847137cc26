//! The series of rounds that this node sends to one peer.

use super::pace::Pace;
use crate::{
    group::{AWAY, Difference},
    links::MESSAGE_BYTES,
    message::{Part, SeriesRound, Synced},
    timing::{FRESH_STAMP, LEASE, MEMBER_MISSED},
};
use lanternfall_model::{Micros, ShardId};
use std::collections::{BTreeSet, VecDeque};

/// A peer that is further behind is left to its groups, whose windows and rations then pace it.
const UNSYNCED_ROUNDS_MAX: u64 = 1024;

/// What the peer's answers so far say for each group that had joined by `round`.
#[derive(Clone, Copy)]
pub struct Vouching {
    pub round: u64,
    pub stamp: Micros,
    pub lease_until: Micros,
    pub heard_at: Micros,
    /// When the peer last came back from a silence.
    pub answering_since: Micros,
}

pub struct Outgoing {
    pub id: u64,
    /// The number of the last round that was closed.
    pub sent: u64,
    pub members: BTreeSet<ShardId>,
    pub vouching: Vouching,
    pub difference: Difference,
    parts: Vec<Part>,
    parts_bytes: usize,
    /// Whether the open round asks for an echo, and whether it has more to say than a heartbeat.
    wants_echo: bool,
    is_busy: bool,
    pace: Pace,
    /// For each part whose answer is awaited: its round, its group, and how far that group's log then goes.
    unsynced: VecDeque<(u64, ShardId, u64)>,
}

impl Outgoing {
    pub fn new(id: u64, now: Micros, stamp: Micros) -> Outgoing {
        Outgoing {
            id,
            sent: 0,
            members: BTreeSet::new(),
            vouching: Vouching { round: 0, stamp, lease_until: 0, heard_at: now, answering_since: 0 },
            difference: Difference::default(),
            parts: Vec::new(),
            parts_bytes: 0,
            wants_echo: false,
            is_busy: false,
            pace: Pace::default(),
            unsynced: VecDeque::new(),
        }
    }

    pub(super) fn is_full_for(&self, part: &Part) -> bool {
        self.parts_bytes > 0 && self.parts_bytes + part.data().len() > MESSAGE_BYTES
    }

    pub(super) fn add(&mut self, part: Part, index: u64) -> u64 {
        self.unsynced.push_back((self.sent + 1, part.shard(), index));
        self.parts_bytes += part.data().len();
        self.parts.push(part);
        self.is_busy = true;
        self.sent + 1
    }

    pub(super) fn leave(&mut self, shard: ShardId) {
        self.members.remove(&shard);
        self.parts.push(Part::Leave { shard });
    }

    pub(super) fn ask_for_echo(&mut self) {
        (self.wants_echo, self.is_busy) = (true, true);
    }

    pub(super) fn close(&mut self, now: Micros) -> Option<SeriesRound> {
        if self.parts.is_empty() && !self.wants_echo {
            return None;
        }
        (self.sent, self.parts_bytes) = (self.sent + 1, 0);
        let (parts, wants_echo) = (std::mem::take(&mut self.parts), std::mem::take(&mut self.wants_echo));
        if wants_echo {
            self.pace.note_asked(now, self.sent, self.vouching.stamp);
        }
        let lease = self.pace.name_lease(now, std::mem::take(&mut self.is_busy)).span();
        Some(SeriesRound { series: self.id, number: self.sent, stamp: now, lease, wants_echo, parts })
    }

    pub(super) fn tick(&mut self, now: Micros) {
        self.pace.tick();
        self.wants_echo |= !self.members.is_empty() && now.saturating_sub(self.vouching.stamp) >= FRESH_STAMP;
    }

    pub(super) fn heartbeat_at(&self) -> Option<Micros> {
        self.pace.heartbeat_at(self.vouching.stamp).filter(|_| !self.members.is_empty())
    }

    pub(super) fn keep_short_lease(&mut self, now: Micros) {
        self.wants_echo |= self.heartbeat_at().is_some_and(|at| now >= at);
    }

    pub fn is_silent(&self, now: Micros) -> bool {
        now.saturating_sub(self.vouching.heard_at) >= MEMBER_MISSED
    }

    pub(super) fn is_over(&self, now: Micros) -> bool {
        self.members.is_empty() && self.parts.is_empty() && self.is_silent(now)
    }

    pub fn is_overfull(&self) -> bool {
        self.unsynced.front().is_some_and(|(round, ..)| round + UNSYNCED_ROUNDS_MAX < self.sent)
    }

    /// Whether the answer is to this series, and no later one has overtaken it. A peer that was set back breaks it at an earlier round.
    pub fn is_answered_by(&self, synced: &Synced, now: Micros) -> bool {
        let is_latest = (self.vouching.round..=self.sent).contains(&synced.heard) && synced.stamp <= now;
        synced.series == self.id && (is_latest || synced.is_broken)
    }

    /// Whether each group must judge the clocks itself (`group::lost_time`), since one may have stood still or the peer has been away.
    pub fn is_unsure_after(&self, synced: &Synced, now: Micros, newest_echo: Micros) -> bool {
        self.vouching.stamp + AWAY < newest_echo || self.difference.is_broken_by(now, synced.clock)
    }

    pub fn count(&mut self, synced: &Synced, now: Micros) {
        self.pace.note_echo(now, synced.heard);
        self.difference.bound(now, synced.stamp, synced.clock);
        self.vouching = Vouching {
            round: synced.heard,
            stamp: synced.stamp,
            lease_until: self.vouching.lease_until.max(synced.stamp + synced.lease.min(LEASE)),
            heard_at: now,
            answering_since: if self.is_silent(now) { now } else { self.vouching.answering_since },
        };
    }

    /// The next part that is on the peer's disk, if those up to this round are.
    pub fn pop_synced(&mut self, through: u64) -> Option<(u64, ShardId, u64)> {
        self.unsynced.pop_front_if(|(round, ..)| *round <= through)
    }
}
