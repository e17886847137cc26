//! A shard's memory, over all its creators. It is the shard that has a bound, so that an heir always has room for it.
//!
//! A creator may hold three times what is free. So the one who holds most is refused first, and newcomers last.
//! Work that is under way has a *reserve* of half the budget more: handlers that have had effects, scripts' writes and
//! calls, brief waits, and the records of all those. Operators' objects are counted, but are never refused.

use super::Owner;
use crate::context::Context;
use lanternfall_model::{Code, Error, MS, Micros, Name, OPERATOR, wire};

const TIMES_FREE: usize = 3;
/// Records come no faster than the log saves them, so they need not be counted as they come.
const MEASURE_INTERVAL: Micros = 100 * MS;
/// A key's or an outcome's place in its table.
pub const ROW_BYTES: usize = 128;

#[derive(Default)]
pub struct Budget {
    /// The budget with its reserve.
    ceiling: usize,
    /// Keys, outcomes, letters, parked requests and code, as last measured.
    record_bytes: usize,
    next_measure: Micros,
    /// Whether the work that is running now may use the reserve.
    pub is_under_way: bool,
}

impl Owner {
    /// A shard may come past its budget from a release, a restore or a larger node. What it had begun must still end,
    /// so its reserve lies above whatever it holds now.
    pub(super) fn open_reserve(&mut self, cx: &Context) {
        self.measure_records(cx);
        let budget = self.capacities.shard_bytes;
        self.budget.ceiling = budget.max(self.shard_bytes()) + budget / 2;
    }

    pub(super) fn measure_records(&mut self, cx: &Context) {
        if cx.link.now < self.budget.next_measure {
            return;
        }
        let keys = self.store.key_use.values().map(|used| used.bytes + ROW_BYTES * used.keys);
        let outcomes = self.sessions.by_id.values().map(|it| it.outcome_bytes + ROW_BYTES * it.outcomes.len());
        let code = self.store.scripts.iter().map(|(_, script)| code_bytes(script));
        self.budget.record_bytes =
            keys.chain(outcomes).chain(code).sum::<usize>() + self.outbox.bytes() + self.queues.parked_total();
        self.budget.next_measure = cx.link.now + MEASURE_INTERVAL;
    }

    #[inline]
    pub(super) fn shard_bytes(&self) -> usize {
        self.store.totals.bytes + self.waiting.bytes() + self.budget.record_bytes
    }

    fn bytes_held_by(&self, creator: &Name) -> usize {
        let saved = self.store.bytes_of(creator)
            + self.store.store_bytes_of(creator)
            + self.store.undelivered_bytes_of(creator);
        let waiting = self.queues.position_of(creator).map_or(0, |queue| self.waiting.bytes_of(queue));
        saved + waiting + self.outbox.bytes_of(creator)
    }

    /// Whether one who holds `held` may take `growth` more, of `size` in all.
    #[inline]
    fn fits(&self, held: impl FnOnce() -> usize, growth: usize, size: usize) -> bool {
        let total = self.shard_bytes() + growth;
        let share = size.saturating_sub(total).saturating_mul(TIMES_FREE);
        // What it holds beyond the most that the budget lets anyone take does not keep it from the reserve.
        total <= share || held().min(self.capacities.shard_bytes / (TIMES_FREE + 1) * TIMES_FREE) + growth <= share
    }

    #[inline]
    pub(super) fn has_memory_for(&self, creator: &Name, growth: usize, may_use_reserve: bool) -> bool {
        let size = if may_use_reserve { self.budget.ceiling } else { self.capacities.shard_bytes };
        growth == 0 || self.fits(|| self.bytes_held_by(creator), growth, size) || creator == OPERATOR
    }

    /// The same for the keys of one token holder, for this creator's objects.
    pub(super) fn has_memory_for_key(&self, creator: &str, holder: u64, growth: usize) -> bool {
        let held = || self.store.key_use.get(&holder).map_or(0, |used| used.bytes + ROW_BYTES * used.keys);
        self.fits(held, growth, self.budget.ceiling) || creator == OPERATOR
    }

    /// For what will be kept until its creator removes it.
    #[inline]
    pub(super) fn check_budget(&self, creator: &Name, growth: usize) -> Result<(), Error> {
        let fits = self.has_memory_for(creator, growth, self.budget.is_under_way);
        if fits { Ok(()) } else { Err(self.out_of_memory(Code::Limit)) }
    }

    /// For what will be freed by itself.
    #[inline]
    pub(super) fn check_reserve(&self, creator: &Name, growth: usize) -> Result<(), Error> {
        if self.has_memory_for(creator, growth, true) { Ok(()) } else { Err(self.out_of_memory(Code::Overloaded)) }
    }

    #[cold]
    pub(super) fn out_of_memory(&self, code: Code) -> Error {
        let most = self.capacities.shard_bytes >> 20;
        code.because(format!("a shard may take {most} MiB of memory, and this creator has its share of this one"))
    }
}

pub fn code_bytes(script: &lanternfall_script::Script) -> usize {
    wire::size(&script.handlers) + script.source.len() + script.bytecode.len()
}
