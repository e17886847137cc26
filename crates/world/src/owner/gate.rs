//! The output gate. Nothing leaves an owner until what it depends on is saved, and the lease holds.
//!
//! The lease is checked after the output's last input was read. So an owner that was paused and replaced cannot
//! answer from its old state, even with an answer that logged nothing.

use super::Owner;
use crate::PeerMessage;
use crate::context::Context;
use lanternfall_model::protocol::Outcome;
use lanternfall_model::{Micros, Name, Packed, ShardId};
use lanternfall_script::Ticket;
use std::collections::VecDeque;

pub enum Gated {
    Answer { session: u64, seq: u64, outcome: Outcome },
    ToShard(ShardId, PeerMessage),
    Emit { id: Name, name: Name, data: Packed },
    Read { handler: u64, ticket: Ticket },
}

#[derive(Default)]
pub struct Gate {
    /// Each with the revision that must be saved first, in order.
    unsaved: VecDeque<(u64, Gated)>,
    /// These wait only for the lease.
    saved: Vec<Gated>,
    in_turn: Vec<Gated>,
    /// These wait for a time first.
    delayed: VecDeque<(Micros, Gated)>,
    /// The last step left some answers or views for the next.
    pub has_more: bool,
}

impl Gate {
    pub fn len(&self) -> usize {
        self.unsaved.len() + self.saved.len() + self.delayed.len()
    }

    pub fn deadline(&self) -> Micros {
        self.delayed.front().map_or(Micros::MAX, |(due, _)| *due)
    }
}

impl Owner {
    /// Lets `output` out once everything recorded so far is saved.
    pub(super) fn emit(&mut self, output: Gated) {
        self.gate.unsaved.push_back((self.ahead.revision, output));
    }

    /// The same, but sooner if the output depends on nothing after revision `needs`.
    pub(super) fn emit_after(&mut self, needs: u64, output: Gated) {
        if needs <= self.saved.revision { self.gate.saved.push(output) } else { self.emit(output) }
    }

    /// The same for an output of a turn whose own record is still to come, in this entry.
    pub(super) fn emit_with_turn(&mut self, output: Gated) {
        self.gate.in_turn.push(output);
    }

    /// Every turn so far has made its record.
    pub(super) fn end_turns(&mut self) {
        let revision = self.ahead.revision;
        self.gate.unsaved.extend(self.gate.in_turn.drain(..).map(|output| (revision, output)));
    }

    pub(super) fn emit_at(&mut self, due: Micros, output: Gated) {
        self.gate.delayed.push_back((due, output));
    }

    /// Sends a message to an object's owner, once everything recorded so far is saved.
    pub(super) fn emit_to(&mut self, id: &str, message: impl FnOnce() -> PeerMessage, cx: &Context) {
        self.emit(Gated::ToShard(cx.link.routes.shard_of(id), message()));
    }

    pub fn release(&mut self, has_lease: bool, cx: &mut Context) {
        while let Some((_, output)) = self.gate.delayed.pop_front_if(|(due, _)| cx.link.now >= *due) {
            self.emit(output);
        }
        self.gate.has_more = false;
        if !has_lease {
            return;
        }
        self.serve_readers(cx);
        let mut saved = std::mem::take(&mut self.gate.saved);
        saved.drain(..).for_each(|output| self.let_out(output, cx));
        self.gate.saved = saved;
        while let Some((_, output)) = self.gate.unsaved.pop_front_if(|(needs, _)| *needs <= self.saved.revision) {
            self.let_out(output, cx);
        }
        self.send_answers(cx);
    }

    fn let_out(&mut self, output: Gated, cx: &mut Context) {
        match output {
            Gated::Answer { session, seq, outcome } => self.sessions.add_answer(session, seq, outcome),
            Gated::ToShard(shard, message) => cx.link.send_to_shard(shard, message),
            Gated::Emit { id, name, data } => self.readers.send_emit(id, name, data, &mut cx.link),
            Gated::Read { handler, ticket } => self.handle_read_ready(handler, ticket),
        }
    }
}
