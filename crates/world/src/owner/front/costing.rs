//! The owner's measure of its shard, for the director and for operators.

use crate::context::Context;
use crate::directory::ShardCost;
use crate::owner::Owner;
use lanternfall_model::{Micros, Name};

impl Owner {
    #[inline]
    pub fn count_fetch(&mut self, id: &Name, now: Micros) {
        self.front.cpu.add_unqueued(id, crate::costs::FETCH_NS, now);
    }

    /// Where a shard's bytes lie is known before it is large enough to split.
    pub fn end_cost_window(&mut self, cx: &Context) {
        self.front.cpu.end_window(cx.link.now);
        if !self.books.is_catching_up(cx.link.now) {
            // The walk sees only the ledger's part of the data.
            let beside_ledger = self.data_bytes() - self.books.totals.bytes;
            let least_bytes = (cx.resources.split_bytes as usize / 4 * 3).saturating_sub(beside_ledger);
            self.front.scales.follow(&self.books, least_bytes.max(1));
        }
    }

    /// Does one step's part of finding where the bytes lie, and says whether more is left.
    pub fn weigh_regions(&mut self, cx: &mut Context) -> bool {
        cx.rows_walked += self.front.scales.proceed(&self.books, self.books.capacities.due_per_step) as u64;
        self.front.scales.is_walking()
    }

    /// It lacks the profile of its CPU, which takes longer to work out, and the members that are silent.
    pub fn brief_cost(&self) -> ShardCost {
        ShardCost {
            shard: self.books.shard,
            cpu: self.front.cpu.us_per_s(),
            bytes: self.data_bytes() as u64,
            by_bytes: self.front.scales.profile.clone(),
            ..ShardCost::default()
        }
    }

    pub fn cost(&self) -> ShardCost {
        ShardCost { by_cpu: self.front.cpu.profile(), ..self.brief_cost() }
    }
}
