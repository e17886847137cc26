//! What each node and machine carries at the time of one plan, counting the changes that are under way as done.

use super::{Planner, Resources, report_interval, shards_max};
use crate::intake::LATE;
use crate::{Effort, Strain};
use lanternfall_model::{Map, Micros, NodeId, SECOND, ShardMap};

/// A shard counts for the node that it is bound for until a loan, or a move of its copies, should long have been done.
const LOAN_TIME: Micros = 5 * SECOND;
const MOVE_TIME: Micros = 30 * SECOND;
/// A node may carry this much of the mean, in percent. It is relieved to, and lent up to, the lower figure.
const LIMIT_PERCENT: u64 = 125;
const EASE_PERCENT: u64 = 112;
/// A mean node that uses no more of a core than this is not made late by its shards.
const LOADED_PERCENT: u64 = 2;

#[derive(Default)]
pub struct Carrier {
    pub id: NodeId,
    /// A position in `Survey::machines`.
    pub machine: usize,
    pub strain: Strain,
    /// It has reported lately, stays in the cluster, answers its groups and takes the shards that prefer it.
    pub is_present: bool,
    /// It says so, and the cluster has enough load for that to be the cause.
    pub is_sick: bool,
    pub cpu: u64,
    /// Its `Effort::busy`, with that of the shards that this plan has given it.
    pub busy: Micros,
    pub bytes: u64,
    /// Positions in the map.
    pub shards: Vec<usize>,
}

impl Carrier {
    pub fn is_strained(&self) -> bool {
        self.strain.is_full || self.strain.delay >= LATE
    }
}

#[derive(Default)]
pub struct Machine<'a> {
    pub address: &'a str,
    /// The positions of those that are present.
    pub nodes: Vec<usize>,
    /// That of its middle node, in each respect.
    pub strain: Strain,
    /// At least a quarter of its nodes are refusing work.
    pub is_pressed: bool,
    pub cpu: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Weight {
    pub cpu: u64,
    pub bytes: u64,
    /// A position in `Survey::nodes`.
    pub carrier: usize,
    pub is_measured: bool,
}

pub struct Survey<'a> {
    pub map: &'a ShardMap,
    pub resources: Resources,
    pub now: Micros,
    /// These two are in the map's order.
    pub nodes: Vec<Carrier>,
    pub shards: Vec<Weight>,
    pub machines: Vec<Machine<'a>>,
    /// That of the middle machine.
    pub usual: Strain,
    /// Over the nodes that are present.
    pub mean_cpu: u64,
    pub mean_bytes: u64,
    /// So many shards have been measured that the means can be trusted.
    pub is_whole: bool,
}

fn middle(strains: &[Strain]) -> Strain {
    let of = |value: fn(&Strain) -> u64| {
        let mut values = Vec::from_iter(strains.iter().map(value));
        if values.is_empty() { 0 } else { *values.select_nth_unstable((strains.len() - 1) / 2).1 }
    };
    Strain {
        delay: of(|it| it.delay),
        work_per_s: of(|it| it.work_per_s),
        is_full: of(|it| it.is_full.into()) == 1,
        effort: Effort { busy: of(|it| it.effort.busy), is_sick: false },
    }
}

fn position(map: &ShardMap, node: NodeId) -> Option<usize> {
    map.nodes.binary_search_by_key(&node, |it| it.id).ok()
}

impl<'a> Survey<'a> {
    pub fn of(planner: &Planner, map: &'a ShardMap, resources: Resources, now: Micros) -> Survey<'a> {
        let is_recent = |at: Micros| now < at + 2 * report_interval(map);
        let (mut machines, mut by_address) = (Vec::new(), Map::<&str, usize>::default());
        let mut nodes = Vec::from_iter(map.nodes.iter().map(|node| {
            let machine = *by_address.entry(&node.address).or_insert_with(|| {
                machines.push(Machine { address: &node.address, ..Machine::default() });
                machines.len() - 1
            });
            let strain = planner.heard.get(&node.id).filter(|heard| is_recent(heard.at)).map(|heard| heard.strain);
            let (is_present, strain) = (strain.is_some(), strain.unwrap_or_default());
            Carrier { id: node.id, machine, strain, is_present, busy: strain.effort.busy, ..Carrier::default() }
        }));
        let mut absent = [&map.plan.draining[..], &map.plan.down].concat();
        let shards = Vec::from_iter(map.shards.iter().enumerate().map(|(at, shard)| {
            let (preferred, placed) = (shard.members[0], planner.placed.get(&shard.id));
            let owner = planner.shards.get(&shard.id).filter(|it| is_recent(it.at)).map(|it| it.by);
            let is_lent = placed.is_some_and(|it| it.loan.is_some());
            let goal = if is_lent { preferred } else { map.plan.homes[shard.id as usize] };
            let time = if goal == preferred { LOAN_TIME } else { MOVE_TIME };
            let is_under_way = placed.is_some_and(|it| now < it.at + time);
            let cost = planner.costs.get(&shard.id);
            // A node that is very late hands its shards over itself, and would take them back unless they were lent.
            let is_late = |node: NodeId| position(map, node).is_some_and(|at| nodes[at].strain.delay >= LATE);
            let owner = owner.map(|owner| if owner != preferred && is_late(preferred) { preferred } else { owner });
            if owner.is_some_and(|owner| owner != preferred) && !is_under_way {
                absent.push(preferred);
            }
            let silent = cost.filter(|_| owner.is_some()).into_iter().flat_map(|cost| &cost.silent);
            absent.extend(silent.filter(|node| !is_late(**node)));
            let carrier = if is_under_way { goal } else { owner.unwrap_or(preferred) };
            let carrier =
                position(map, carrier).or_else(|| position(map, preferred)).expect("the map lists its members");
            let (cpu, bytes) = cost.map_or((None, 0), |cost| (cost.cpu, cost.bytes));
            let weight = Weight { cpu: cpu.unwrap_or(0), bytes, carrier, is_measured: cpu.is_some() };
            nodes[carrier].cpu += weight.cpu;
            nodes[carrier].bytes += weight.bytes;
            nodes[carrier].shards.push(at);
            weight
        }));
        let is_loaded =
            100 * shards.iter().map(|it| it.cpu).sum::<u64>() > LOADED_PERCENT * resources.core * nodes.len() as u64;
        for node in nodes.iter_mut().filter(|node| is_loaded && node.strain.effort.is_sick) {
            (node.is_sick, node.is_present) = (true, false);
        }
        absent.into_iter().filter_map(|node| position(map, node)).for_each(|at| nodes[at].is_present = false);
        for (at, node) in nodes.iter().enumerate().filter(|(_, node)| node.is_present) {
            machines[node.machine].nodes.push(at);
            machines[node.machine].cpu += node.cpu;
        }
        for machine in &mut machines {
            let strains = Vec::from_iter(machine.nodes.iter().map(|at| nodes[*at].strain));
            machine.strain = middle(&strains);
            machine.is_pressed = 4 * strains.iter().filter(|it| it.is_full).count() >= strains.len().max(1);
        }
        let strains = Vec::from_iter(machines.iter().filter(|it| !it.nodes.is_empty()).map(|it| it.strain));
        let present = nodes.iter().filter(|node| node.is_present).count().max(1) as u64;
        Survey {
            map,
            resources,
            now,
            usual: middle(&strains),
            mean_cpu: shards.iter().map(|it| it.cpu).sum::<u64>() / present,
            mean_bytes: shards.iter().map(|it| it.bytes).sum::<u64>() / present,
            is_whole: 10 * shards.iter().filter(|it| !it.is_measured).count() < shards.len(),
            nodes,
            shards,
            machines,
        }
    }

    pub fn position(&self, node: NodeId) -> usize {
        position(self.map, node).expect("the map lists its members and homes")
    }

    /// The positions of a shard's members that are present, but for its carrier.
    pub fn others(&self, at: usize) -> impl Iterator<Item = usize> {
        let members = self.map.shards[at].members.iter().map(|node| self.position(*node));
        members.filter(move |node| *node != self.shards[at].carrier && self.nodes[*node].is_present)
    }

    /// Counts the shard at this position for another node.
    pub fn shift(&mut self, at: usize, to: usize) {
        let Weight { cpu, bytes, carrier, .. } = self.shards[at];
        self.nodes[to].busy += self.time_for(cpu);
        let from = &mut self.nodes[carrier];
        from.shards.retain(|it| *it != at);
        from.cpu -= cpu;
        from.bytes -= bytes;
        self.machines[from.machine].cpu = self.machines[from.machine].cpu.saturating_sub(cpu);
        let node = &mut self.nodes[to];
        node.shards.push(at);
        node.cpu += cpu;
        node.bytes += bytes;
        self.machines[node.machine].cpu += cpu;
        self.shards[at].carrier = to;
    }

    /// How much of each second this much counted CPU takes on a usual node. The count can be a fifth of the time.
    pub fn time_for(&self, cpu: u64) -> Micros {
        cpu * self.usual.effort.busy / self.mean_cpu.max(1)
    }

    /// A node that uses under a quarter of its core harms no one, however it compares.
    pub fn cpu_floor(&self) -> u64 {
        self.resources.core / 4
    }

    /// A node that stays above this is relieved.
    pub fn cpu_limit(&self) -> u64 {
        (self.mean_cpu * LIMIT_PERCENT / 100).max(self.cpu_floor())
    }

    /// A node below this is at ease. The gap to the limit keeps a shard from going back and forth.
    pub fn cpu_ease(&self) -> u64 {
        self.cpu_limit() * EASE_PERCENT / LIMIT_PERCENT
    }

    /// The fuller the cluster is, the more evenly its data must lie.
    pub fn bytes_limit(&self) -> u64 {
        let usual = (self.mean_bytes * LIMIT_PERCENT / 100).max(2 * self.resources.split_bytes);
        usual.min(self.most_bytes())
    }

    /// No shard is lent to a node that would then have more.
    pub fn most_bytes(&self) -> u64 {
        self.mean_bytes.midpoint(self.resources.data_bytes()).max(self.mean_bytes + self.mean_bytes / 16)
    }

    /// Whether the node has the memory and a place for one more shard of this size. It may borrow past the bound on homes, or
    /// nothing could be lent once every node is at that.
    pub fn has_room(&self, node: usize, bytes: u64) -> bool {
        let node = &self.nodes[node];
        node.shards.len() < shards_max(self.map) * 3 / 2 && node.bytes + bytes <= self.most_bytes()
    }

    pub fn describe(&self, node: usize) -> String {
        let [own, mean] = [self.nodes[node].cpu, self.mean_cpu].map(|cpu| self.resources.percent_of_core(cpu));
        format!("node {} uses {own}% of a core, and the mean is {mean}%", self.nodes[node].id)
    }
}
