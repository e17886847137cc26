//! Held outputs. Nothing leaves an owner until what it depends on is saved, and the lease holds.
//!
//! The lease is checked after the output's last input was read. So an owner that was paused and replaced cannot
//! answer from its old state. A pause may not show on its clock, though. So an output that tells how things are now, and logs
//! nothing, also waits until two followers have *confirmed* a step no earlier than its own.

use crate::pool::Charge;
use crate::{Letters, PeerMessage};
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{Micros, Name, NodeId, Packed, ShardId};
use lanternfall_script::Ticket;
use std::collections::VecDeque;

pub enum Outgoing {
    Answer { session: u64, seq: u64, outcome: Outcome },
    ToShard(ShardId, PeerMessage),
    Letters(Letters, Charge),
    ToNode(NodeId, PeerMessage),
    Emit { id: Name, spell: u64, name: Name, data: Packed },
    Read { handler: u64, ticket: Ticket },
}

#[derive(Default)]
pub struct Outputs {
    /// Each with the revision that must be saved first, in order.
    unsaved: VecDeque<(u64, Outgoing)>,
    /// These wait only for the lease.
    saved: VecDeque<Outgoing>,
    /// Each with the time that must be confirmed and the revision that must be saved. Those in the first were saved already.
    reads: [VecDeque<(Micros, u64, Outgoing)>; 2],
    pub wants_confirmation: bool,
    in_turn: Vec<Outgoing>,
    /// These wait for a time first.
    delayed: VecDeque<(Micros, Outgoing)>,
}

impl Outputs {
    pub fn len(&self) -> usize {
        self.unsaved.len() + self.saved.len() + self.delayed.len()
    }

    pub fn deadline(&self) -> Micros {
        self.delayed.front().map_or(Micros::MAX, |(due, _)| *due)
    }

    #[inline]
    pub fn hold_until_saved(&mut self, revision: u64, output: Outgoing) {
        self.unsaved.push_back((revision, output));
    }

    pub fn hold_for_lease(&mut self, output: Outgoing) {
        self.saved.push_back(output);
    }

    #[inline]
    pub fn hold_read(&mut self, now: Micros, unsaved_revision: Option<u64>, output: Outgoing) {
        self.reads[usize::from(unsaved_revision.is_some())].push_back((now, unsaved_revision.unwrap_or(0), output));
        self.wants_confirmation = true;
    }

    pub fn hold_with_turn(&mut self, output: Outgoing) {
        self.in_turn.push(output);
    }

    #[inline]
    pub fn end_turns(&mut self, revision: u64) {
        self.unsaved.extend(self.in_turn.drain(..).map(|output| (revision, output)));
    }

    pub fn delay(&mut self, due: Micros, output: Outgoing) {
        self.delayed.push_back((due, output));
    }

    pub fn end_delays(&mut self, now: Micros, revision: u64) {
        while let Some((_, output)) = self.delayed.pop_front_if(|(due, _)| now >= *due) {
            self.hold_until_saved(revision, output);
        }
    }

    #[inline]
    pub fn next(&mut self, saved_revision: u64, confirmed_at: Micros) -> Option<Outgoing> {
        let is_due = |(at, needs, _): &mut (Micros, u64, Outgoing)| *at <= confirmed_at && *needs <= saved_revision;
        let read = self.reads.iter_mut().find_map(|reads| Some(reads.pop_front_if(is_due)?.2));
        read.or_else(|| self.saved.pop_front())
            .or_else(|| Some(self.unsaved.pop_front_if(|(needs, _)| *needs <= saved_revision)?.1))
    }
}
