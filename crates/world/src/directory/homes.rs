//! Which node is each shard's home. The home decides who keeps the copies, so it follows what lasts: data, and who is in
//! the cluster. Only a load that no loan could relieve changes a home for CPU (`heat`).
//!
//! Each change here makes the nodes' sizes more even, so no shard can go round in a circle.

use super::costs::megabytes;
use super::draft::Draft;
use super::splits::shards_max;
use lanternfall_model::{Micros, NodeId, SECOND};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// What an empty shard counts for. So many times this are in a shard that is about to split, and in a quarter of a core.
const LOT: u64 = 1_000;
const LOTS_TO_SPLIT: u64 = 3;
const LOTS_TO_FLOOR: u64 = 4;
/// A node with less than this of the mean size, in percent, is given more.
const LIGHT_PERCENT: u64 = 80;
/// For each node that needs more, so many of the largest are asked.
const GIVERS_ASKED: usize = 8;
const SHARD_REST: Micros = 10 * SECOND;

/// The shards that one node is home to.
#[derive(Clone, Default)]
struct Home {
    shards: Vec<usize>,
    /// In lots.
    size: u64,
    cpu: u64,
    bytes: u64,
}

struct Homes {
    /// By the nodes' positions.
    all: Vec<Home>,
    mean_size: u64,
    /// The active nodes, by whole lots and then by CPU.
    ranked: BTreeSet<(u64, u64, usize)>,
}

impl Homes {
    fn rank(&self, node: usize) -> (u64, u64, usize) {
        (self.all[node].size / LOT, self.all[node].cpu, node)
    }
}

impl Draft<'_> {
    fn size_of(&self, at: usize) -> u64 {
        LOT + LOT * LOTS_TO_SPLIT * self.survey.shards[at].bytes / self.survey.resources.split_bytes
    }

    /// Size and CPU together, in whole lots. Equal weights let the choice fall on what copies least.
    fn lots(&self, size: u64, cpu: u64) -> u64 {
        (size + LOT * LOTS_TO_FLOOR * cpu / self.survey.cpu_floor().max(1)) / LOT
    }

    fn is_member(&self, node: usize, at: usize) -> bool {
        self.map.shards[at].members.contains(&self.survey.nodes[node].id)
    }

    fn add(&self, home: &mut Home, at: usize) {
        home.shards.push(at);
        home.size += self.size_of(at);
        home.cpu += self.survey.shards[at].cpu;
        home.bytes += self.survey.shards[at].bytes;
    }

    fn transfer(&mut self, homes: &mut Homes, at: usize, to: usize, cause: &str) {
        let from = self.home_of(at);
        let is_active = homes.ranked.remove(&homes.rank(from));
        homes.ranked.remove(&homes.rank(to));
        for kept in std::mem::take(&mut homes.all[from]).shards.into_iter().filter(|it| *it != at) {
            self.add(&mut homes.all[from], kept);
        }
        self.add(&mut homes.all[to], at);
        homes.ranked.extend([Some(homes.rank(to)), is_active.then(|| homes.rank(from))].into_iter().flatten());
        self.rehome(at, to, cause);
    }

    /// Gives every shard an active home, and evens out the nodes' data.
    pub fn choose_homes(&mut self, active: &[NodeId]) {
        let active = Vec::from_iter(active.iter().map(|node| self.survey.position(*node)));
        let mut all = vec![Home::default(); self.survey.nodes.len()];
        (0..self.map.shards.len()).for_each(|at| self.add(&mut all[self.home_of(at)], at));
        let mean_size = all.iter().map(|home| home.size).sum::<u64>() / active.len() as u64;
        let mut homes = Homes { all, mean_size, ranked: BTreeSet::new() };
        homes.ranked = active.iter().map(|node| homes.rank(*node)).collect();
        self.house_orphans(&mut homes, &active);
        let mut takers = homes.ranked.clone();
        while let Some((.., taker)) = takers.pop_first().filter(|it| homes.all[it.2].size < mean_size) {
            let givers = homes.ranked.iter().rev().take(GIVERS_ASKED);
            if let Some((at, cause)) = givers.into_iter().find_map(|giver| self.gift(&homes, giver.2, taker)) {
                self.transfer(&mut homes, at, taker, &cause);
                takers.insert(homes.rank(taker));
            }
        }
    }

    /// The heaviest go first, each to the node that has least.
    fn house_orphans(&mut self, homes: &mut Homes, active: &[usize]) {
        let (plan, most) = (&self.survey.map.plan, shards_max(self.map));
        let gone = plan.draining.iter().chain(&plan.down).map(|node| self.survey.position(*node));
        let mut orphans = Vec::from_iter(BTreeSet::from_iter(gone).iter().flat_map(|it| homes.all[*it].shards.clone()));
        orphans.sort_by_key(|at| Reverse((self.lots(self.size_of(*at), self.survey.shards[*at].cpu), *at)));
        for at in orphans {
            let burden = |node: &&usize| {
                let Home { shards, size, cpu, .. } = &homes.all[**node];
                (shards.len() >= most, self.lots(*size, *cpu), !self.is_member(**node, at))
            };
            let (home, former) = (active.iter().min_by_key(burden), self.survey.nodes[self.home_of(at)].id);
            let fate = if plan.draining.contains(&former) { "is being drained" } else { "is down" };
            self.transfer(homes, at, *home.expect("some are active"), &format!("node {former} {fate}"));
        }
    }

    /// The shard that one node should give another, if any, and why.
    fn gift(&self, homes: &Homes, giver: usize, taker: usize) -> Option<(usize, String)> {
        let (survey, from, to) = (&self.survey, &homes.all[giver], &homes.all[taker]);
        let first_few = self.map.plan.shards_per_node as usize;
        let has_spare = from.shards.len() > first_few;
        let is_new = to.shards.len() < first_few && has_spare;
        let is_heavy = from.bytes > survey.bytes_limit();
        let is_light = 100 * to.size < LIGHT_PERCENT * homes.mean_size && has_spare;
        let is_measured = |home: &Home| home.shards.iter().all(|at| survey.shards[*at].is_measured);
        let is_uneven = (is_heavy || is_light) && survey.is_whole && survey.nodes[taker].is_present;
        // A node may have few shards because they are costly, which a new director does not know at first.
        if !(is_new || is_uneven) || to.shards.len() >= shards_max(self.map) || !is_measured(from) || !is_measured(to) {
            return None;
        }
        let ranked = from.shards.iter().filter_map(|&at| {
            let (size, cpu) = (self.size_of(at), survey.shards[at].cpu);
            let is_due = match is_new {
                true => to.size + size < from.size,
                false => to.size + size + size / 2 < from.size && self.has_rested(at, SHARD_REST),
            };
            let carried = to.cpu.max(survey.nodes[taker].cpu);
            let is_bearable = carried + cpu <= survey.cpu_ease() || cpu < survey.cpu_floor() / 100;
            let worst = self.lots(from.size - size, from.cpu - cpu).max(self.lots(to.size + size, to.cpu + cpu));
            // A member has the copies already, or most of them. The newest shards are the narrowest.
            let copied_lots = if self.is_member(taker, at) { 0 } else { size / LOT - 1 };
            let rank = (worst, copied_lots, Reverse(self.map.shards[at].id));
            (is_due && is_bearable).then_some((rank, at))
        });
        let (_, at) = ranked.min()?;
        let cause = match is_heavy {
            true => {
                let [own, mean] = [from.bytes, survey.mean_bytes].map(megabytes);
                format!("node {} has {own}, and the mean is {mean}", survey.nodes[giver].id)
            }
            false => "that node has less than its share".into(),
        };
        Some((at, cause))
    }
}
