//! A plain write waits in its object's line while it clashes with a holder or a sharer, unless it is a call back.
//!
//! A delete is a write of everything. It waits for half of its time at most, and then gets `conflict`. A handler that runs
//! away must not keep its object for ever, so a delete passes each handler that has turned one down a minute before.
//! It still waits for the others, unless they wait for such a runaway. After another minute it waits, and then passes all.

use super::Gate;
use super::callers::is_unasked;
use super::line::{Client, Shelf, Who};
use super::ranks::{Rank, Ranks};
use super::want::{Asker, Keeps, Need, PassesStart};
use crate::context::Context;
use crate::ledger::{Footprint, Mode, Part};
use crate::owner::Owner;
use crate::request::{Caller, Job};
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{Error, MS, Micros, Name, limits};

const SPARED_MS: u64 = 60_000;
/// A script's write has no deadline, and takes room in a channel that healthy objects share. So it waits only this long for
/// a start that is broken, and for one that sits out an outage as long as any writer may. While the start runs, it looks
/// again now and then.
const BROKEN_PATIENCE_MS: u64 = 5_000;
const STALL_CHECK_MS: u64 = 1_000;

impl Asker<'_> {
    pub fn of_write(job: &Job) -> Asker<'_> {
        Asker {
            callers: job.callers(),
            client: job.is_ordered.then_some(Client { session: job.client, is_for_avatar: false }),
            passes_start: passes_start(&job.op),
            is_in_circle: job.is_in_circle,
            causes_end: if job.has_left_line { 0 } else { u64::MAX },
            is_removal: job.op.is_removal(),
            ..Asker::default()
        }
    }
}

fn passes_start(op: &Op) -> PassesStart {
    match op {
        Op::Delete => PassesStart::IfBroken,
        Op::Write(write) if !write.add.has_fields() => PassesStart::IfBroken,
        _ if op.supply().is_some_and(|supply| !supply.write.add.has_fields()) => PassesStart::IfBroken,
        _ => PassesStart::Never,
    }
}

/// There is none unless it is a plain write or a delete.
fn footprint_of(op: &Op) -> Option<Footprint> {
    match op {
        Op::Write(write) => Some(footprint_of_write(write)),
        Op::Supply(supply) => Some(footprint_of_write(&supply.write)),
        Op::Mend(mend) => {
            let mut used = footprint_of_write(&mend.supply.write);
            for (store, key, _) in &mend.entries {
                used.add(Part::Key(store.as_bytes(), key.as_bytes()), Mode::Changes);
            }
            Some(used)
        }
        Op::Delete | Op::Pack(_) => Some(Footprint::of(Part::Object, Mode::Changes)),
        _ => None,
    }
}

pub fn footprint_of_write(write: &Write) -> Footprint {
    let mut used = Footprint::default();
    for (field, _) in write.set.fields().chain(write.add.fields()) {
        used.add(Part::Field(field), Mode::Changes);
    }
    used
}

impl Owner {
    /// The holder or sharer that would keep out this write, or this event if it could not pass.
    pub(in crate::owner) fn keeper_of(&self, job: &Job) -> Option<u64> {
        let (_, gate) = self.gate_at(&job.object)?;
        let need = footprint_of(&job.op).map_or_else(|| Need::bare(Keeps::Nothing), Need::Write);
        gate.handler_of(self.obstacle(gate, &Asker::of_write(job), &need)?)
    }

    #[inline]
    pub(in crate::owner) fn must_write_wait(&self, job: &Job) -> bool {
        let follows_client = || {
            let client = Asker::of_write(job).client.zip(self.gate_at(&job.object));
            client.is_some_and(|(client, (_, gate))| gate.line.last_of_client(client, u64::MAX).is_some())
        };
        self.is_write_kept_out(job) || (job.op.is_write() && follows_client())
    }

    #[inline]
    pub(in crate::owner) fn is_write_kept_out(&self, job: &Job) -> bool {
        (job.op.is_write() || job.op.is_removal())
            && self.keeper_of(job).is_some()
            && !(job.op.is_removal() && self.passes_all(job))
            && !matches!(&job.op, Op::Pack(packing) if packing.ends_handlers)
    }

    /// Of a request that need not wait: whether it is a write to an object that others hold.
    pub(in crate::owner) fn passes_holders(&self, job: &Job) -> bool {
        matches!(job.op, Op::Write(_))
            && job.callers().is_none()
            && self.gate_at(&job.object).is_some_and(|(_, gate)| !gate.holders.is_empty())
    }

    fn has_refused_for(&self, refused_ms: Option<u64>, span_ms: u64) -> bool {
        refused_ms.is_some_and(|ms| ms + span_ms <= self.books.now_ms)
    }

    /// Of a delete. New runaways could keep coming, so it does not spare those for good.
    fn passes_all(&self, job: &Job) -> bool {
        let Some((_, Gate { holders, ranks, .. })) = self.gate_at(&job.object) else { return false };
        let of_ranks = ranks.keepers().next().and_then(|oldest| oldest.refused_delete_ms);
        self.has_refused_for(holders.iter().next().and_then(|first| first.refused_delete_ms), SPARED_MS)
            || (job.has_left_line && self.has_refused_for(of_ranks, 2 * SPARED_MS))
    }

    /// The last ranked handler for which a delete waits.
    pub(super) fn last_against_removal(&self, ranks: &Ranks) -> Option<Rank> {
        let has_runaway = self.has_refused_for(ranks.keepers().next()?.refused_delete_ms, SPARED_MS);
        // Whoever waits for an older handler waits for a runaway in the end, or for one that keeps the delete out itself.
        let is_stuck = |id: u64| self.running.handlers.by_id.get(&id).is_some_and(|it| self.blocker_of(it).is_some());
        let mut spared = ranks.keepers().filter(|it| !self.has_refused_for(it.refused_delete_ms, SPARED_MS));
        spared.rfind(|it| !(has_runaway && is_stuck(it.handler))).map(|it| it.rank)
    }

    /// The handlers that are at the object's gate now have turned a removal down.
    pub(in crate::owner) fn note_refused_removal(&mut self, id: &Name) {
        let (Some((key, _)), now_ms) = (self.gate_at(id), self.books.now_ms) else { return };
        let Gate { holders, ranks, .. } = self.gates_mut().open(key);
        holders.note_refused_delete(now_ms);
        ranks.note_refused_delete(now_ms);
    }

    pub(in crate::owner) fn refuse_for_stalled_start(&mut self, job: Job, cx: &mut Context) {
        let error =
            Error::conflict_at(&job.object, "has an _init or _upgrade that keeps failing, and holds these fields");
        self.unbar_lane(&job);
        self.refuse(job, error, self.books.revision, cx);
    }

    pub(in crate::owner) fn put_off_write(&mut self, job: Job, cx: &mut Context) {
        if job.op.is_removal() {
            self.lift_seal(&job.object, cx.link.now);
        }
        let (key, gate) = self.gate_at(&job.object).expect("it has found a holder or a sharer");
        // A creator's writes must leave room for a packing.
        let most = self.books.capacities.parked_per_object * if let Op::Pack(_) = job.op { 2 } else { 1 };
        if gate.line.writes >= most {
            return self.refuse_for_load(job, "too many writes wait for a handler of this object", cx);
        }
        if matches!(job.caller, Caller::Script { .. }) {
            self.trace_soon(key.clone());
        }
        // A new owner learns only at the start's next try whether it is broken.
        if let PassesStart::IfBroken = passes_start(&job.op) {
            self.hurry_start(&job.object, cx);
        }
        self.bar_lane(&job);
        let (place, used) = (self.running.handlers.next_id(), footprint_of(&job.op).expect("it is a write"));
        let line = &mut self.gates_mut().open(key.clone()).line;
        line.join(place, Who::Write(job), Need::Write(used), None, None);
        line.file(place, Some(Shelf::Ready));
        self.gates_mut().stir(key);
    }

    /// When a waiting write is given up. A resend under its key may have put that off.
    pub(super) fn due_ms_of_write(&self, gate: &Gate, job: &Job, now: Micros) -> Option<u64> {
        if let Some(start) = gate.holders.iter().find(|holder| holder.is_start).filter(|_| job.sender().is_some()) {
            let patience_ms = if start.is_broken { BROKEN_PATIENCE_MS } else { limits::TIMEOUT_MS.into() };
            let least_ms = if self.books.start_timer(&job.object).is_some() { 0 } else { STALL_CHECK_MS };
            return Some(self.books.now_ms + patience_ms.saturating_sub((now - job.arrived) / MS).max(least_ms));
        }
        if job.op.is_removal() {
            return self.end_of_patience_ms(job, now);
        }
        job.due_ms.map(|due_ms| due_ms.max(self.callers.keys.awaited_until(&job.origin)))
    }

    /// A plain write is about to apply. If it is a call back, its fields join its caller's footprint.
    #[inline]
    pub(in crate::owner) fn note_write(&mut self, job: &Job, cx: &Context) {
        if let Some((callers, used)) = job.callers().and_then(|callers| Some((callers, footprint_of(&job.op)?))) {
            self.add_to_caller(callers, &job.object, &used, cx);
        }
        if job.is_in_circle
            && is_unasked(job.callers())
            && let (Some((key, _)), Some(used)) = (self.gate_at(&job.object), footprint_of(&job.op))
        {
            self.note_forced_pass(&key, &used);
        }
        if let Some((key, _)) = self.gate_at(&job.object).filter(|(_, gate)| gate.ranks.has_reaches())
            && let Some(used) = footprint_of(&job.op)
        {
            let ranks = &mut self.gate_mut(&key).ranks;
            ranks.passing.note_passer(&used, None, job.is_in_circle);
            if !Asker::of_write(job).may_pass() {
                ranks.passing.record(&used, ranks.next_rank);
            }
        }
    }
}
