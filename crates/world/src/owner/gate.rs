//! The output gate. Nothing leaves an owner until what it depends on is saved, and the lease holds.
//!
//! The lease is checked after the output's last input was read. So an owner that was paused and replaced cannot
//! answer from its old state, even with an answer that logged nothing.

use super::Owner;
use crate::PeerMessage;
use crate::context::Context;
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{Micros, Name, NodeId, Packed, ShardId};
use lanternfall_script::Ticket;
use std::collections::VecDeque;

pub enum Gated {
    Answer { session: u64, seq: u64, outcome: Outcome },
    ToShard(ShardId, PeerMessage),
    ToNode(NodeId, PeerMessage),
    Emit { id: Name, name: Name, data: Packed },
    Read { handler: u64, ticket: Ticket },
}

#[derive(Default)]
pub struct Gate {
    /// Each with the revision that must be saved first, in order.
    unsaved: VecDeque<(u64, Gated)>,
    /// These wait only for the lease.
    saved: VecDeque<Gated>,
    in_turn: Vec<Gated>,
    /// These wait for a time first.
    delayed: VecDeque<(Micros, Gated)>,
}

impl Gate {
    pub fn len(&self) -> usize {
        self.unsaved.len() + self.saved.len() + self.delayed.len()
    }

    pub fn deadline(&self) -> Micros {
        self.delayed.front().map_or(Micros::MAX, |(due, _)| *due)
    }

    #[inline]
    pub fn hold_until_saved(&mut self, revision: u64, output: Gated) {
        self.unsaved.push_back((revision, output));
    }

    pub fn hold_for_lease(&mut self, output: Gated) {
        self.saved.push_back(output);
    }

    pub fn hold_with_turn(&mut self, output: Gated) {
        self.in_turn.push(output);
    }

    #[inline]
    pub fn end_turns(&mut self, revision: u64) {
        self.unsaved.extend(self.in_turn.drain(..).map(|output| (revision, output)));
    }

    pub fn delay(&mut self, due: Micros, output: Gated) {
        self.delayed.push_back((due, output));
    }

    pub fn end_delays(&mut self, now: Micros, revision: u64) {
        while let Some((_, output)) = self.delayed.pop_front_if(|(due, _)| now >= *due) {
            self.hold_until_saved(revision, output);
        }
    }

    #[inline]
    pub fn next(&mut self, saved_revision: u64) -> Option<Gated> {
        self.saved.pop_front().or_else(|| Some(self.unsaved.pop_front_if(|(needs, _)| *needs <= saved_revision)?.1))
    }
}

impl Owner {
    pub fn release(&mut self, has_lease: bool, cx: &mut Context) {
        self.store.end_delays(cx.link.now);
        self.has_more_to_send = false;
        if !has_lease {
            return;
        }
        self.serve_readers(cx);
        while let Some(output) = self.store.next_output() {
            match output {
                Gated::Answer { session, seq, outcome } => self.sessions.add_answer(session, seq, outcome),
                Gated::ToShard(shard, message) => cx.link.send_to_shard(shard, message),
                Gated::ToNode(node, message) => cx.link.send(node, message),
                Gated::Emit { id, name, data } => self.readers.send_emit(id, name, data, &mut cx.link),
                Gated::Read { handler, ticket } => self.handle_read_ready(handler, ticket),
            }
        }
        self.send_answers(cx);
    }
}
