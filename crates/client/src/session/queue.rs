//! One shard's unanswered requests, in order.
//!
//! Answers come nearly in order, so this is a ring whose answered slots are emptied in place and dropped at the ends.

use super::reads::Wanted;
use lanternfall_model::Micros;
use lanternfall_model::protocol::Request;
use std::collections::VecDeque;

pub struct Pending {
    pub tag: u64,
    pub request: Request,
    pub weight: usize,
    pub deadline: Micros,
    pub first_sent: Option<Micros>,
    /// Set for a frame that the session must stamp.
    pub frame_made_at: Option<Micros>,
    /// Set for a read whose answer the caller sees as a view.
    pub wanted: Option<Wanted>,
}

#[derive(Default)]
pub struct Queue {
    /// The slots' numbers, kept apart so that a search touches few lines of the processor's cache.
    seqs: VecDeque<u64>,
    slots: VecDeque<Option<Pending>>,
    len: usize,
    weight: usize,
    /// The newest request that has been answered. Earlier ones have reached the owner too, and this is their weight.
    arrived: u64,
    arrived_weight: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// The first request that may still be on its way, and the weight of all such.
    pub fn under_way(&self) -> Option<(&Pending, usize)> {
        let first = self.slots.range(self.position(self.arrived + 1)..).flatten().next()?;
        Some((first, self.weight - self.arrived_weight))
    }

    /// Call before `remove`, when the owner has answered this request.
    #[inline]
    pub fn note_arrived(&mut self, seq: u64) {
        if seq > self.arrived {
            let newly = self.slots.range(self.position(self.arrived + 1)..).flatten();
            self.arrived_weight += newly.take_while(|it| it.request.seq <= seq).map(|it| it.weight).sum::<usize>();
            self.arrived = seq;
        }
    }

    pub fn first_seq(&self) -> Option<u64> {
        self.seqs.front().copied()
    }

    pub fn last_seq(&self) -> Option<u64> {
        self.seqs.back().copied()
    }

    /// `pending` must be later than all the others.
    pub fn push(&mut self, pending: Pending) {
        self.len += 1;
        self.weight += pending.weight;
        self.arrived_weight += if pending.request.seq <= self.arrived { pending.weight } else { 0 };
        self.seqs.push_back(pending.request.seq);
        self.slots.push_back(Some(pending));
    }

    fn position(&self, seq: u64) -> usize {
        if self.first_seq() >= Some(seq) { 0 } else { self.seqs.partition_point(|other| *other < seq) }
    }

    fn find(&self, seq: u64) -> Option<usize> {
        Some(self.position(seq)).filter(|at| self.seqs.get(*at) == Some(&seq))
    }

    pub fn get(&self, seq: u64) -> Option<&Pending> {
        self.slots[self.find(seq)?].as_ref()
    }

    pub fn remove(&mut self, seq: u64) -> Option<Pending> {
        let at = self.find(seq)?;
        let pending = self.slots[at].take()?;
        self.len -= 1;
        self.weight -= pending.weight;
        self.arrived_weight -= if seq <= self.arrived { pending.weight } else { 0 };
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.seqs.pop_front();
        }
        while self.slots.pop_back_if(|slot| slot.is_none()).is_some() {
            self.seqs.pop_back();
        }
        // A long-running handler at the front would otherwise keep every later slot.
        if self.slots.len() > 2 * self.len + 1024 {
            self.slots.retain(Option::is_some);
            self.seqs = self.iter().map(|pending| pending.request.seq).collect();
        }
        Some(pending)
    }

    /// The last unanswered request before `seq`, or 0.
    pub fn before(&self, seq: u64) -> u64 {
        self.slots.range(..self.position(seq)).rposition(Option::is_some).map_or(0, |at| self.seqs[at])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.slots.iter().flatten()
    }

    pub fn iter_mut_from(&mut self, seq: u64) -> impl Iterator<Item = &mut Pending> {
        let at = self.position(seq);
        self.slots.range_mut(at..).flatten()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Pending> + use<> {
        std::mem::take(self).slots.into_iter().flatten()
    }
}
