//! A plain write waits in its object's line while it clashes with a holder or a sharer, unless it is a call back.

use super::callers::Mark;
use super::line::{Shelf, Who};
use super::uses;
use super::want::{Asker, Need};
use crate::context::Context;
use crate::ledger::{Footprint, Mode, Part};
use crate::owner::Owner;
use crate::owner::schedule::queue::{Caller, Job};
use lanternfall_model::Name;
use lanternfall_model::backup::Callers;
use lanternfall_model::protocol::{Op, Write};

impl Job {
    pub fn is_declared_call(&self) -> bool {
        matches!(&self.caller, Caller::Script { sender, .. } if Mark::of(&sender.callers) == Some(Mark::Leaf))
    }

    pub fn callers(&self) -> Option<&Callers> {
        if let Caller::Script { sender, .. } = &self.caller { sender.callers.as_deref() } else { None }
    }
}

impl Asker<'_> {
    pub fn of_write(job: &Job) -> Asker<'_> {
        Asker { handler: None, callers: job.callers(), source: None }
    }
}

/// There is none unless it is a plain write.
fn footprint_of(op: &Op) -> Option<Footprint> {
    match op {
        Op::Write(write) => Some(footprint_of_write(write)),
        Op::Supply(supply) => Some(footprint_of_write(&supply.write)),
        _ => None,
    }
}

pub fn footprint_of_write(write: &Write) -> Footprint {
    let mut used = Footprint::default();
    for (field, _) in write.set.fields().chain(write.add.fields()) {
        used.add(Part::Field(uses::name(field)), Mode::Changes);
    }
    used
}

impl Owner {
    /// The holder or sharer that would keep out this write, or this event if it could not pass.
    pub(in crate::owner) fn keeper_of(&self, id: &Name, op: &Op, callers: Option<&Callers>) -> Option<u64> {
        let (_, gate) = self.gate_at(id)?;
        let event = || Need::Turn { used: Footprint::default(), keeps: super::want::Keeps::Nothing };
        let need = footprint_of(op).map_or_else(event, Need::Write);
        gate.handler_of(self.obstacle(gate, &Asker { handler: None, callers, source: None }, &need)?)
    }

    #[inline]
    pub(in crate::owner) fn must_write_wait(&self, job: &Job) -> bool {
        matches!(job.op, Op::Write(_) | Op::Supply(_)) && self.keeper_of(&job.object, &job.op, job.callers()).is_some()
    }

    pub(in crate::owner) fn put_off_write(&mut self, job: Job, cx: &mut Context) {
        let (key, gate) = self.gate_at(&job.object).expect("it has found a holder or a sharer");
        if gate.line.writes >= self.books.capacities.parked_per_object {
            return self.refuse_for_load(job, "too many writes wait for a handler of this object", cx);
        }
        if matches!(job.caller, Caller::Script { .. }) {
            self.trace_soon(key.clone());
        }
        self.bar_lane(&job);
        let (place, used) = (self.running.handlers.next_id(), footprint_of(&job.op).expect("it is a write"));
        let line = &mut self.gates_mut().open(key.clone()).line;
        line.join(place, Who::Write(Box::new(job)), Need::Write(used));
        line.file(place, Some(Shelf::Ready));
        self.gates_mut().stir(key);
    }

    pub(super) fn apply_waiting_write(&mut self, job: Job, cx: &mut Context) {
        if self.is_version_in_doubt(&job) {
            self.unbar_lane(&job);
            self.refuse_version_in_doubt(job, cx);
        } else {
            self.perform_settled(job, cx.link.now, cx);
        }
        self.books.end_piece();
    }

    /// A plain write is about to apply. If it is a call back, its fields join its caller's footprint.
    #[inline]
    pub(in crate::owner) fn note_write(&mut self, job: &Job, cx: &Context) {
        if let Some((callers, used)) = job.callers().and_then(|callers| Some((callers, footprint_of(&job.op)?))) {
            self.add_to_caller(callers, &job.object, &used, cx);
        }
    }
}
