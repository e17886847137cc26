//! Relieving a node that uses much more CPU than the mean, by the cheapest means that helps.
//!
//! | Means | Costs | When |
//! |---|---|---|
//! | A loan to another member | A handover | The borrower would end with less than the lender has |
//! | A split at the weighted middle | One more shard, for good | No whole shard can be lent, and a part could |
//! | A move to the coolest node | Up to four copies | No member has room, and the load has lasted |
//!
//! A node that is nearly full, late or refusing work lends within a second. Any other must stay over the limit for ten.

use super::Loan;
use super::draft::Draft;
use super::splits::Need;
use super::survey::Carrier;
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND};

/// When load overtakes the whole cluster, the other nodes' reports of it come within this time.
const URGENT_WAIT: Micros = 700 * MS;
const MILD_WAIT: Micros = 10 * SECOND;
/// A node is overloaded for so much longer before it has a shard split, and before it has copies moved.
const SPLIT_WAIT: Micros = SECOND;
const MOVE_WAIT: Micros = 10 * SECOND;
/// A shard's new owner has measured it after this long.
const SHARD_REST: Micros = 2 * SECOND;
/// A loan lasts this long, unless its end makes the load more even.
const LOAN_HOLD: Micros = 60 * SECOND;
const LOAN_HOLD_MIN: Micros = 5 * SECOND;
const NEARLY_FULL_PERCENT: u64 = 70;
/// Counted CPU leaves out a slow machine's slowness, so a node whose work is late is relieved from this little.
const SUFFERING_PERCENT_MIN: u64 = 10;

#[derive(Default)]
pub struct Heat {
    /// Since when each of these nodes has been over its limit.
    pub over_since: Map<NodeId, Micros>,
    /// When each node last lent or borrowed for heat. Work waits on both for a while, though neither is slow.
    pub stirred_at: Map<NodeId, Micros>,
}

impl Heat {
    /// Whether the next plan may have something to do, even if no node reports.
    pub fn is_watching(&self) -> bool {
        !self.over_since.is_empty()
    }
}

/// Whether a node that carries `cpu` gains enough by giving `part` to one that carries `other`.
fn helps(cpu: u64, part: u64, other: u64) -> bool {
    part >= cpu / 50 && other + part <= cpu - cpu / 20
}

impl Draft<'_> {
    fn is_suffering(&self, node: usize) -> bool {
        let carrier = &self.survey.nodes[node];
        // A node whose thread has time to spare is late for another cause, such as its switch or one object's queue.
        let lacks_time = carrier.is_strained() && !carrier.strain.effort.has_time_to_spare();
        (lacks_time || carrier.cpu >= self.survey.resources.core) && !self.is_swamped()
    }

    fn is_urgent(&self, node: usize) -> bool {
        self.is_suffering(node)
            || self.survey.resources.percent_of_core(self.survey.nodes[node].cpu) >= NEARLY_FULL_PERCENT
    }

    /// The most that the node may carry, and what it is relieved to.
    fn limits_of(&self, node: usize) -> (u64, u64) {
        let survey = &self.survey;
        // A node also refuses what waits in one object's queue, which says nothing of its CPU.
        let is_late = survey.nodes[node].strain.delay > survey.calm_delay();
        let least = if is_late { survey.resources.core * SUFFERING_PERCENT_MIN / 100 } else { survey.cpu_floor() };
        let low = (survey.mean_cpu * 23 / 20).max(least);
        if self.is_suffering(node) { (low, low) } else { (survey.cpu_limit(), survey.cpu_ease()) }
    }

    pub fn relieve_hot_nodes(&mut self) {
        let (now, old) = (self.survey.now, std::mem::take(&mut self.planner.heat.over_since));
        // A report that dips just under the limit does not start a node's wait again, or chance would decide when it ends.
        let is_over = |node: &usize| {
            let (Carrier { id, cpu, .. }, (limit, ease)) = (&self.survey.nodes[*node], self.limits_of(*node));
            self.survey.is_whole && *cpu > if old.contains_key(id) { limit.midpoint(ease) } else { limit }
        };
        let mut hot = Vec::from_iter((0..self.survey.nodes.len()).filter(is_over));
        hot.sort_by_key(|node| std::cmp::Reverse(self.survey.nodes[*node].cpu));
        for node in hot {
            let id = self.survey.nodes[node].id;
            let since = old.get(&id).copied().unwrap_or(now);
            self.planner.heat.over_since.insert(id, since);
            let lasted = (now - since) * 100 / self.survey.resources.wait_percent;
            if lasted >= if self.is_urgent(node) { URGENT_WAIT } else { MILD_WAIT } {
                self.lend_from(node);
            }
            // Another node's absence is no reason for a lasting change, unless it does harm.
            let is_inherited = |at: &usize| self.map.shards[*at].members[0] != id;
            match self.is_suffering(node) {
                true if lasted >= URGENT_WAIT + SPLIT_WAIT => self.reshape(node, lasted - URGENT_WAIT),
                false
                    if lasted >= MILD_WAIT + SPLIT_WAIT && !self.survey.nodes[node].shards.iter().any(is_inherited) =>
                {
                    self.reshape(node, lasted - MILD_WAIT)
                }
                _ => {}
            }
        }
    }

    fn lend_from(&mut self, node: usize) {
        let ((_, ease), cause) = (self.limits_of(node), self.survey.describe(node));
        while self.survey.nodes[node].cpu > ease
            && let Some((at, borrower)) = self.best_shard(node, |at| self.coolest_member(at, node))
        {
            self.stir([node, borrower]);
            self.lend(at, borrower, Loan::ForHeat, &cause);
        }
    }

    /// For a node that loans have not relieved in this time.
    fn reshape(&mut self, node: usize, overdue: Micros) {
        // A shard that is changing may soon be the one to lend.
        let carrier = &self.survey.nodes[node];
        let is_changing = |at: &usize| self.survey.shards[*at].cpu > carrier.cpu / 8 && !self.is_ripe(*at);
        if carrier.cpu <= self.limits_of(node).0 || carrier.shards.iter().any(is_changing) {
            return;
        }
        let cause = self.survey.describe(node);
        let need = if self.is_urgent(node) { Need::Pressing } else { Need::Mild };
        let far = if overdue >= MOVE_WAIT { self.coolest_node(node) } else { None };
        if let Some((at, slot)) = self.best_cut(node, need, |at| self.coolest_member(at, node)) {
            self.cut(at, slot, &cause);
        } else if let Some((at, home)) = self.best_shard(node, |at| far.filter(|far| self.can_be_home(*far, at))) {
            self.stir([node, home]);
            self.rehome(at, home, &format!("{cause}, and no member has had room"));
        } else if let Some((at, slot)) = self.best_cut(node, need, |_| far) {
            self.cut(at, slot, &cause);
        }
    }

    fn stir(&mut self, nodes: [usize; 2]) {
        self.planner.heat.stirred_at.extend(nodes.map(|node| (self.survey.nodes[node].id, self.survey.now)));
    }

    fn is_ripe(&self, at: usize) -> bool {
        self.is_steady(at) && self.has_rested(at, SHARD_REST * self.survey.resources.wait_percent / 100)
    }

    fn may_relieve(&self, node: usize, hot: usize) -> bool {
        let (carrier, lender) = (&self.survey.nodes[node], &self.survey.nodes[hot]);
        carrier.is_present
            && !carrier.strain.is_full
            && carrier.strain.delay <= self.survey.calm_delay().max(lender.strain.delay / 2)
            && !self.is_shunned(carrier.machine, self.is_urgent(hot))
    }

    fn coolest_member(&self, at: usize, hot: usize) -> Option<usize> {
        let has_room = |node: &usize| self.survey.has_room(*node, self.survey.shards[at].bytes);
        let able = self.survey.others(at).filter(|node| self.may_relieve(*node, hot)).filter(has_room);
        able.min_by_key(|node| self.survey.nodes[*node].cpu)
    }

    fn coolest_node(&self, hot: usize) -> Option<usize> {
        let (mut coolest, mut least) = (None, self.survey.mean_cpu);
        for (node, carrier) in self.survey.nodes.iter().enumerate() {
            if carrier.cpu < least && self.may_relieve(node, hot) {
                (coolest, least) = (Some(node), carrier.cpu);
            }
        }
        coolest
    }

    /// Copies move only to where they can stay.
    fn can_be_home(&self, node: usize, at: usize) -> bool {
        let (carrier, shard) = (&self.survey.nodes[node], self.survey.shards[at]);
        let most = self.survey.cpu_limit().max(shard.cpu + self.survey.mean_cpu / 2);
        carrier.cpu + shard.cpu <= most && self.survey.has_room(node, shard.bytes) && self.has_place_at_home(node)
    }

    /// The node's shard, and its taker, that leave the busier of the two with least.
    fn best_shard(&self, node: usize, taker_of: impl Fn(usize) -> Option<usize>) -> Option<(usize, usize)> {
        let cpu = self.survey.nodes[node].cpu;
        let ranked = self.survey.nodes[node].shards.iter().filter(|at| self.is_ripe(**at)).filter_map(|&at| {
            let (taker, part) = (taker_of(at)?, self.survey.shards[at].cpu);
            let other = self.survey.nodes[taker].cpu;
            let worst = (cpu - part).max(other + part) + if self.is_directors(at) { cpu / 10 } else { 0 };
            helps(cpu, part, other).then_some((worst, at, taker))
        });
        ranked.min().map(|(_, at, taker)| (at, taker))
    }

    /// Of the node's costliest shard that has a part which would help.
    fn best_cut(&self, node: usize, need: Need, taker_of: impl Fn(usize) -> Option<usize>) -> Option<(usize, u32)> {
        let cpu = self.survey.nodes[node].cpu;
        let ranked = self.survey.nodes[node].shards.iter().filter_map(|&at| {
            let cut = self.planner.costs.get(&self.map.shards[at].id)?.by_cpu.cut?;
            let [lower, upper] = cut.parts(self.survey.shards[at].cpu);
            let (part, other) = (lower.min(upper), self.survey.nodes[taker_of(at)?].cpu);
            (part >= cpu / 20 && helps(cpu, part, other) && self.may_cut(at, cut.slot, need))
                .then_some((part, at, cut.slot))
        });
        ranked.max().map(|(_, at, slot)| (at, slot))
    }

    /// Whether a lent shard would leave its home at ease.
    pub fn fits_home(&self, at: usize) -> bool {
        let (home, shard) = (self.home_of(at), self.survey.shards[at]);
        let carrier = &self.survey.nodes[home];
        self.survey.is_whole
            && self.is_steady(at)
            && carrier.is_present
            && !carrier.strain.is_full
            && (carrier.cpu + shard.cpu <= self.survey.cpu_ease() || shard.cpu < self.survey.cpu_floor() / 100)
            && carrier.bytes + shard.bytes <= self.survey.resources.data_bytes().max(self.survey.most_bytes())
    }

    /// A slow machine gets its shards back at its own pace.
    pub fn end_loans(&mut self) {
        for at in 0..self.map.shards.len() {
            if self.loan_of(at).is_none()
                || self.is_kept_away(at)
                || !self.has_rested(at, LOAN_HOLD_MIN)
                || !self.fits_home(at)
            {
                continue;
            }
            let (home, shard) = (&self.survey.nodes[self.home_of(at)], self.survey.shards[at]);
            let borrowed = self.survey.nodes[shard.carrier].cpu;
            let is_more_even = borrowed > self.survey.cpu_floor() / 2
                && shard.cpu >= borrowed / 50
                && home.cpu + shard.cpu + shard.cpu / 2 <= borrowed;
            if (is_more_even || self.has_rested(at, LOAN_HOLD)) && !self.is_shunned(home.machine, false) {
                self.give_back(at, "its home has room again");
            }
        }
    }
}
