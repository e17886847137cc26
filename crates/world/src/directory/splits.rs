//! Which shards split, and where. Shards never merge, so each node is home to a bounded number.
//!
//! The map changes first. The owner then logs the split, and both halves have the same members (`ledger/split.rs`).

use super::costs::megabytes;
use super::draft::{Decision, Draft, Step};
use super::{Planner, ShardCost};
use crate::load::profile::Cut;
use crate::owner::can_split_after;
use lanternfall_model::{Code, Error, NodeId, ShardId, ShardInfo, ShardMap, Slot};
use std::cmp::Reverse;

/// No shard splits whose home has this many.
const SHARDS_MAX: usize = 64;
/// Every shard costs its node something, so a mild unevenness may use only this many.
const SHARDS_FOR_EVENNESS: usize = 12;
/// In a cluster with much data, shards grow larger so that each node has between this many and twice as many.
const SHARDS_FOR_DATA: u64 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Mild,
    Pressing,
    /// A join must end even while a node is away, since it may be that node's replacement.
    Joiners,
}

/// A cluster may have been founded with more.
pub fn shards_max(map: &ShardMap) -> usize {
    SHARDS_MAX.max(map.plan.shards_per_node as usize)
}

pub fn homed_at(map: &ShardMap, node: NodeId) -> usize {
    map.plan.homes.iter().filter(|home| **home == node).count()
}

impl Planner {
    /// Whether the shard at this position has finished its last change, with every member up.
    fn is_ready_to_split(&self, map: &ShardMap, at: usize, need: Need) -> bool {
        let ShardInfo { id, members, .. } = &map.shards[at];
        self.is_settled(map, at)
            && members.iter().all(|node| !map.plan.down.contains(node))
            && (need == Need::Joiners || self.costs.get(id).is_none_or(|cost| cost.silent.is_empty()))
    }

    fn can_split_again(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_none_or(|it| can_split_after(it.report.reign))
    }

    /// Gives the slots from each cut on to a new shard. Until the halves are measured, each is taken to cost its part.
    pub(super) fn make_cuts(&mut self, map: &mut ShardMap, cuts: &[(usize, Slot)]) {
        for &(at, first_slot) in cuts {
            let (parent, id) = (map.shards[at].id, map.plan.homes.len() as ShardId);
            map.plan.homes.push(map.plan.homes[parent as usize]);
            map.shards.push(ShardInfo { id, first_slot, members: map.shards[at].members.clone() });
            self.placed.extend(self.placed.get(&parent).map(|placed| (id, *placed)));
            let Some(cost) = self.costs.remove(&parent) else { continue };
            let parts = |cut: Option<Cut>, weight| {
                cut.filter(|cut| cut.slot == first_slot).map_or([weight / 2; 2], |cut| cut.parts(weight))
            };
            let (cpus, bytes) = (cost.cpu.map(|cpu| parts(cost.by_cpu.cut, cpu)), parts(cost.by_bytes.cut, cost.bytes));
            for (half, shard) in [parent, id].into_iter().enumerate() {
                let cpu = cpus.map(|cpus| cpus[half]);
                self.costs.insert(shard, ShardCost { shard, cpu, bytes: bytes[half], ..ShardCost::default() });
            }
        }
        if !cuts.is_empty() {
            map.shards.sort_by_key(|shard| shard.first_slot);
        }
    }

    /// Takes one step towards a shard that has only this slot, unless its shard is changing. The caller asks again.
    pub fn isolate(&mut self, map: &mut ShardMap, slot: Slot) -> Result<(), Error> {
        let at = map.shards.partition_point(|shard| shard.first_slot <= slot) - 1;
        let ShardInfo { id: shard, first_slot, .. } = map.shards[at];
        let cut = match (first_slot < slot, slot < map.last_slot(slot)) {
            (true, _) => slot,
            (false, true) => slot + 1,
            (false, false) => return Ok(()),
        };
        let (home, most) = (map.plan.homes[shard as usize], shards_max(map));
        if homed_at(map, home) >= most {
            let advice = "Add a node, which takes some of them";
            return Err(Code::Limit.because(format!("node {home} has {most} shards, which is the most. {advice}")));
        } else if !self.can_split_again(shard) {
            return Err(Code::Limit.because(format!("shard {shard} has been split as often as a shard can be")));
        }
        if self.is_ready_to_split(map, at, Need::Pressing) {
            let why = format!("shard {shard} splits off shard {}, because an operator asked", map.plan.homes.len());
            self.decisions.push(Decision { shard, step: Step::Split, why });
            self.make_cuts(map, &[(at, cut)]);
        }
        Ok(())
    }
}

impl Draft<'_> {
    pub fn has_place_at_home(&self, node: usize) -> bool {
        homed_at(self.map, self.survey.nodes[node].id) < shards_max(self.map)
    }

    /// A split holds its node's core for a moment, so each owner does one at a time.
    pub fn may_cut(&self, at: usize, slot: Slot, need: Need) -> bool {
        let (shard, carrier) = (&self.map.shards[at], self.survey.shards[at].carrier);
        let most = match need {
            Need::Mild => SHARDS_FOR_EVENNESS.max(2 * self.map.plan.shards_per_node as usize).min(shards_max(self.map)),
            Need::Pressing | Need::Joiners => shards_max(self.map),
        };
        let home = self.home_of(at);
        let coming = || self.cuts.iter().filter(|(other, _)| self.home_of(*other) == home).count();
        shard.first_slot < slot
            && slot <= self.map.last_slot(shard.first_slot)
            && self.planner.is_ready_to_split(self.map, at, need)
            && self.planner.can_split_again(shard.id)
            && self.cuts.iter().all(|(other, _)| *other != at && self.survey.shards[*other].carrier != carrier)
            && homed_at(self.map, self.survey.nodes[home].id) + coming() < most
    }

    /// Halves the widest shards while there are too few for each node to have its first few.
    pub fn split_for_joiners(&mut self, nodes: usize) {
        let map = self.survey.map;
        let missing = (nodes * map.plan.shards_per_node as usize).saturating_sub(map.shards.len());
        let width = |at: usize| map.last_slot(map.shards[at].first_slot) - map.shards[at].first_slot;
        let mut widest = Vec::from_iter(0..if missing > 0 { map.shards.len() } else { 0 });
        widest.sort_by_cached_key(|at| Reverse(width(*at)));
        for at in widest.into_iter().take(missing) {
            let slot = map.shards[at].first_slot.saturating_add(width(at) / 2 + 1);
            if self.may_cut(at, slot, Need::Joiners) {
                self.cut(at, slot, "nodes have joined");
            }
        }
    }

    pub fn split_large_shards(&mut self) {
        let resources = self.survey.resources;
        let most = (self.survey.mean_bytes / SHARDS_FOR_DATA).min(resources.split_bytes_max).max(resources.split_bytes);
        let mut large = Vec::from_iter((0..self.map.shards.len()).filter(|at| self.survey.shards[*at].bytes > most));
        large.sort_by_key(|at| Reverse(self.survey.shards[*at].bytes));
        for at in large {
            let ShardCost { bytes, by_bytes, .. } = &self.planner.costs[&self.map.shards[at].id];
            if let Some(cut) = by_bytes.cut.filter(|cut| self.may_cut(at, cut.slot, Need::Pressing)) {
                self.cut(at, cut.slot, &format!("it has {}", megabytes(*bytes)));
            }
        }
    }
}
