//! The series of rounds that one peer sends to this node.

use crate::{
    message::{SeriesRound, Synced},
    timing::Lease,
};
use lanternfall_model::{Micros, ShardId};
use std::collections::{BTreeSet, VecDeque};

/// Where a round falls in what its sender has sent before.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arrival {
    Late,
    Next,
    /// An earlier one is missing, so the series is of no further use.
    AfterGap,
    OfNewSeries,
}

#[derive(Default)]
pub struct Incoming {
    id: u64,
    /// The last round that came in order, with its stamp and lease, and when it came.
    pub heard: u64,
    pub stamp: Micros,
    pub lease: Lease,
    pub heard_at: Micros,
    pub promised_until: Micros,
    pub members: BTreeSet<ShardId>,
    /// The groups that have left, as long as the owner does not know.
    left: Vec<ShardId>,
    /// The last round that had parts, unless it is among the `unsynced`.
    unlogged: Option<u64>,
    /// Rounds, each with the frame that holds its parts.
    unsynced: VecDeque<(u64, u64)>,
    synced: u64,
    is_broken: bool,
    is_answer_owed: bool,
    /// Since the last round.
    pub has_woken_members: bool,
}

impl Incoming {
    pub fn new(id: u64) -> Incoming {
        Incoming { id, ..Incoming::default() }
    }

    pub fn place(&self, round: &SeriesRound) -> Arrival {
        if round.series > self.id {
            Arrival::OfNewSeries
        } else if round.series < self.id || round.number <= self.heard {
            Arrival::Late
        } else if round.number == self.heard + 1 && !self.is_broken {
            Arrival::Next
        } else {
            Arrival::AfterGap
        }
    }

    /// Renews the promise for every member.
    pub fn hear(&mut self, now: Micros, round: &SeriesRound) {
        (self.heard, self.stamp, self.lease) = (round.number, round.stamp, Lease::nearest(round.lease));
        (self.heard_at, self.has_woken_members) = (now, false);
        self.promised_until = self.promised_until.max(now + self.lease.promise());
        self.is_answer_owed |= round.wants_echo;
        if !round.parts.is_empty() {
            self.unlogged = Some(round.number);
        }
    }

    /// Every member must have left.
    pub fn note_gap(&mut self) {
        (self.is_broken, self.is_answer_owed) = (true, true);
    }

    /// The group does not follow that owner as the series supposes.
    pub fn refuse(&mut self, shard: ShardId) {
        self.members.remove(&shard);
        if !self.left.contains(&shard) {
            self.left.push(shard);
            self.is_answer_owed = true;
        }
    }

    /// The owner no longer counts this series' answers for the group.
    pub fn forget(&mut self, shard: ShardId) {
        self.left.retain(|other| *other != shard);
    }

    /// Whether a member that is first in line would begin to load its shard.
    pub fn is_silent(&self, now: Micros) -> bool {
        now >= self.heard_at + self.lease.preload()
    }

    pub fn wakes_at(&self) -> Option<Micros> {
        (!self.members.is_empty() && !self.has_woken_members).then(|| self.heard_at + self.lease.preload())
    }

    pub(super) fn note_frames(&mut self, latest: u64, durable: u64) {
        if let Some(round) = self.unlogged.take() {
            self.unsynced.pop_back_if(|(_, frame)| *frame == latest);
            self.unsynced.push_back((round, latest));
        }
        while let Some((round, _)) = self.unsynced.pop_front_if(|(_, frame)| *frame <= durable) {
            (self.synced, self.is_answer_owed) = (round, true);
        }
    }

    pub(super) fn answer(&mut self, now: Micros) -> Option<Synced> {
        std::mem::take(&mut self.is_answer_owed).then(|| Synced {
            series: self.id,
            heard: self.heard,
            stamp: self.stamp,
            lease: self.lease.span(),
            clock: now,
            synced: self.synced,
            left: self.left.clone(),
            is_broken: self.is_broken,
        })
    }
}
