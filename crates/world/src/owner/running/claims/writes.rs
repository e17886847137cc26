//! A plain write waits if it touches a field that the gate's holder has used, unless the holder waits for it.
//! It also waits for its client's earlier events in the line that have used the field.

use crate::context::Context;
use crate::ledger::{Mode, Part, Uses};
use crate::owner::Owner;
use crate::owner::running::claims::line::{BACK, Gate, HOLDERS};
use crate::owner::running::claims::{Key, LOOK_COST};
use crate::owner::running::uses;
use crate::owner::schedule::queue::{Caller, Job};
use lanternfall_model::Name;
use lanternfall_model::backup::Callers;
use lanternfall_model::protocol::Op;

impl Job {
    fn sender(&self) -> Option<&Name> {
        if let Caller::Script { sender, .. } = &self.caller { Some(&sender.object) } else { None }
    }

    pub fn callers(&self) -> Option<&Callers> {
        if let Caller::Script { sender, .. } = &self.caller { sender.callers.as_deref() } else { None }
    }
}

impl Owner {
    fn key_of(&self, job: &Job) -> Option<Key> {
        Some((job.object.clone(), self.books.life_of(&job.object)?))
    }

    fn uses_of_write(&self, job: &Job) -> Option<(&Gate, Uses)> {
        let write = match &job.op {
            Op::Write(write) => write,
            Op::Supply(supply) => &supply.write,
            _ => return None,
        };
        let (gate, mut used) = (self.running.handlers.claims.gates.get(&self.key_of(job)?)?, Uses::default());
        for (field, _) in write.set.fields().chain(write.add.fields()) {
            used.add(Part::Field(uses::name(field)), Mode::Changes);
        }
        Some((gate, used))
    }

    /// The holder that a write must wait for.
    pub(super) fn blocker_of_write(&self, job: &Job) -> Option<u64> {
        let (gate, used) = self.uses_of_write(job)?;
        // A start that has stalled may need a write to mend its state.
        let is_inside = |id: &u64| {
            let holder = self.running.handlers.by_id.get(id);
            holder
                .is_some_and(|it| it.start.is_init || job.callers().is_some_and(|callers| self.calls_back(callers, it)))
        };
        gate.first_clash(HOLDERS, &used, |id| !is_inside(&id))
    }

    #[inline]
    pub fn must_write_wait(&self, job: &Job) -> bool {
        self.must_wait_at(job, u64::MAX)
    }

    #[inline]
    fn must_wait_at(&self, job: &Job, place: u64) -> bool {
        let gates = &self.running.handlers.claims.gates;
        let follows_own = || {
            let gate = self.key_of(job).and_then(|key| gates.get(&key)).filter(|_| job.sender().is_some());
            gate.is_some_and(|gate| gate.writes.iter().any(|(earlier, _)| earlier.sender() == job.sender()))
        };
        let follows_event = || {
            let write = self.uses_of_write(job).filter(|_| job.is_ordered);
            write.is_some_and(|(gate, used)| {
                gate.first_clash(Some(job.origin.session), &used, |it| it <= place).is_some()
            })
        };
        !gates.is_empty()
            && matches!(job.op, Op::Write(_) | Op::Supply(_))
            && (self.blocker_of_write(job).is_some() || follows_own() || follows_event())
    }

    pub fn put_off_write(&mut self, job: Job, cx: &mut Context) {
        let key = self.key_of(&job).expect("it has found its object");
        if self.running.handlers.claims.gates[&key].writes.len() >= self.books.capacities.parked_per_object {
            return self.refuse_for_load(job, "too many writes wait for a handler of this object", cx);
        }
        self.bar_lane(&job);
        if let Some(holder) = self.blocker_of_write(&job).filter(|id| !self.ask_for(*id, cx) && job.callers().is_some())
        {
            self.trace_past(holder, Vec::new(), cx);
        }
        self.running
            .handlers
            .claims
            .gates
            .get_mut(&key)
            .expect("just seen")
            .writes
            .push((job, BACK + self.running.handlers.last_id));
    }

    /// Does the writes whose holders have left, before the next one can come.
    #[inline]
    pub fn continue_writes(&mut self, cx: &mut Context) {
        if self.running.handlers.claims.freed.is_empty() {
            return;
        }
        for key in std::mem::take(&mut self.running.handlers.claims.freed) {
            if self.is_mid_turn(&key.0) {
                self.running.handlers.claims.freed.push(key);
                continue;
            }
            let Some(gate) = self.running.handlers.claims.gates.get_mut(&key) else { continue };
            for (job, place) in std::mem::take(&mut gate.writes) {
                self.schedule.queues.charge(LOOK_COST);
                if self.key_of(&job).as_ref() == Some(&key) && self.must_wait_at(&job, place) {
                    self.running.handlers.claims.gates.get_mut(&key).expect("just seen").writes.push((job, place));
                } else if self.is_version_in_doubt(&job) {
                    self.unbar_lane(&job);
                    self.refuse_version_in_doubt(job, cx);
                } else {
                    self.perform_settled(job, cx.link.now, cx);
                }
                self.books.end_piece();
            }
            let crate::owner::running::claims::Claims { gates, leaves, .. } = &self.running.handlers.claims;
            if let Some(holder) = gates.get(&key).and_then(|gate| gate.next_to_trace((leaves, self.books.now_ms))) {
                self.trace_past(holder, Vec::new(), cx);
            }
            self.wake_at(key);
        }
    }
}

impl Job {
    pub fn is_declared_call(&self) -> bool {
        false
    }
}

impl crate::owner::running::handlers::Handler {
    pub fn is_declared_call(&self) -> bool {
        false
    }
}

impl Owner {
    pub fn is_job_a_call_back(&self, job: &Job) -> bool {
        job.callers().is_some_and(|callers| self.handlers_of(&job.object).any(|it| self.calls_back(callers, it)))
    }
}
