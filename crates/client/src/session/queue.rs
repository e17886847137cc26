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
    slots: VecDeque<(u64, Option<Pending>)>,
    len: usize,
    weight: usize,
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

    pub fn first_seq(&self) -> Option<u64> {
        self.slots.front().map(|(seq, _)| *seq)
    }

    pub fn last_seq(&self) -> Option<u64> {
        self.slots.back().map(|(seq, _)| *seq)
    }

    /// `pending` must be later than all the others.
    pub fn push(&mut self, pending: Pending) {
        self.len += 1;
        self.weight += pending.weight;
        self.slots.push_back((pending.request.seq, Some(pending)));
    }

    fn position(&self, seq: u64) -> usize {
        if self.first_seq() >= Some(seq) { 0 } else { self.slots.partition_point(|(other, _)| *other < seq) }
    }

    pub fn get(&self, seq: u64) -> Option<&Pending> {
        self.slots.get(self.position(seq)).filter(|(found, _)| *found == seq)?.1.as_ref()
    }

    pub fn remove(&mut self, seq: u64) -> Option<Pending> {
        let at = self.position(seq);
        let pending = self.slots.get_mut(at).filter(|(found, _)| *found == seq)?.1.take()?;
        self.len -= 1;
        self.weight -= pending.weight;
        while self.slots.pop_front_if(|(_, slot)| slot.is_none()).is_some() {}
        while self.slots.pop_back_if(|(_, slot)| slot.is_none()).is_some() {}
        // A long-running handler at the front would otherwise keep every later slot.
        if self.slots.len() > 2 * self.len + 1024 {
            self.slots.retain(|(_, slot)| slot.is_some());
        }
        Some(pending)
    }

    /// The last unanswered request before `seq`, or 0.
    pub fn before(&self, seq: u64) -> u64 {
        let mut earlier = self.slots.range(..self.position(seq)).rev();
        earlier.find(|(_, slot)| slot.is_some()).map_or(0, |(seq, _)| *seq)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Pending> {
        self.slots.iter().filter_map(|(_, slot)| slot.as_ref())
    }

    pub fn iter_mut_from(&mut self, seq: u64) -> impl Iterator<Item = &mut Pending> {
        let at = self.position(seq);
        self.slots.range_mut(at..).filter_map(|(_, slot)| slot.as_mut())
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Pending> + use<> {
        std::mem::take(self).slots.into_iter().filter_map(|(_, slot)| slot)
    }
}
