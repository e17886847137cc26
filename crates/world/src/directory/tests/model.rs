//! A cluster whose regions have loads and sizes, and whose owners follow the map after the delays that real ones have.
//!
//! It has the real director, meters and rules for reporting, and no log or script. So a minute of 2,000 nodes takes seconds.

use super::{node, settled};
use crate::directory::{Decision, Planner, Resources, ShardCost, Step, check_change, report_interval};
use crate::invariants::Findings;
use crate::load::meter::CpuMeter;
use crate::load::profile::Profile;
use crate::{Report, ShardReport, Strain};
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND, Set, ShardId, ShardInfo, ShardMap, Slot, slot_of};
use std::ops::Range;
use std::time::{Duration, Instant};

const WINDOW: Micros = 500 * MS;
const COPY_TIME: Micros = 3 * SECOND;
const SAMPLES: usize = 100;

pub struct Region {
    slot: Slot,
    number: usize,
    pub cpu: u64,
    pub bytes: u64,
}

struct Shard {
    report: ShardReport,
    owner: NodeId,
    meter: CpuMeter,
    /// When the change that the map asks for will be done.
    ready_at: Option<Micros>,
}

#[derive(Default)]
struct Reported {
    at: Micros,
    shards: Vec<ShardReport>,
    costs: Vec<ShardCost>,
    strain: Strain,
}

pub struct Model {
    pub map: ShardMap,
    pub planner: Planner,
    pub resources: Resources,
    pub dead: Set<NodeId>,
    pub decisions: Vec<Decision>,
    pub reports: u64,
    pub longest_plan: Duration,
    pub now: Micros,
    /// In order of slot, with the running totals of their CPU and their bytes.
    regions: Vec<Region>,
    totals: [Vec<u64>; 2],
    shards: Map<ShardId, Shard>,
    reported: Map<NodeId, Reported>,
    random: fastrand::Rng,
}

impl Model {
    /// Each node is a machine, and the regions are idle and empty.
    pub fn new(nodes: u32, regions_per_node: usize, seed: u64) -> Model {
        let map = ShardMap::founding((1..=nodes).map(|id| node(id, id, 0)).collect(), 4);
        let region = |number| Region { slot: slot_of(&format!("r{number}")), number, cpu: 0, bytes: 0 };
        let mut regions = Vec::from_iter((0..nodes as usize * regions_per_node).map(region));
        regions.sort_unstable_by_key(|it| it.slot);
        let mut model = Model {
            map,
            planner: Planner::default(),
            resources: Resources::default(),
            dead: Set::default(),
            decisions: Vec::new(),
            reports: 0,
            longest_plan: Duration::ZERO,
            now: 0,
            regions,
            totals: Default::default(),
            shards: Map::default(),
            reported: Map::default(),
            random: fastrand::Rng::with_seed(seed),
        };
        model.set(|_, _, _| {});
        model
    }

    /// `change` also gets the node that each region was founded on.
    pub fn set(&mut self, mut change: impl FnMut(&mut Region, NodeId, &mut fastrand::Rng)) {
        let (nodes, mut sums) = (self.map.nodes.len() as u64, [0; 2]);
        self.totals = [vec![0], vec![0]];
        for region in &mut self.regions {
            let founder = 1 + ((u64::from(region.slot) * 4 * nodes) >> 32) % nodes;
            change(region, founder as NodeId, &mut self.random);
            sums = [sums[0] + region.cpu, sums[1] + region.bytes];
            self.totals.iter_mut().zip(sums).for_each(|(totals, sum)| totals.push(sum));
        }
    }

    fn regions_of(&self, shard: &ShardInfo) -> Range<usize> {
        let last_slot = self.map.last_slot(shard.first_slot);
        let end = self.regions.partition_point(|it| it.slot <= last_slot);
        self.regions.partition_point(|it| it.slot < shard.first_slot)..end
    }

    /// CPU and bytes.
    fn cost_of(&self, shard: &ShardInfo) -> [u64; 2] {
        let Range { start, end } = self.regions_of(shard);
        self.totals.each_ref().map(|totals| totals[end] - totals[start])
    }

    fn profile(&self, shard: &ShardInfo, kind: usize, random: &mut fastrand::Rng) -> Profile {
        let (Range { start, end }, totals) = (self.regions_of(shard), &self.totals[kind]);
        let draws = (0..if totals[start] < totals[end] { SAMPLES } else { 0 }).map(|_| {
            let drawn = random.u64(totals[start]..totals[end]);
            format!("r{}", self.regions[start + totals[start..end].partition_point(|sum| *sum <= drawn) - 1].number)
        });
        Profile::of(Vec::from_iter(draws).iter().map(|name| (name.as_str(), 1)))
    }

    /// What each live node is asked for and holds, and its hottest region's part of that CPU.
    pub fn loads(&self) -> Map<NodeId, [u64; 3]> {
        let live = self.map.nodes.iter().filter(|node| !self.dead.contains(&node.id));
        let mut loads = Map::from_iter(live.map(|node| (node.id, [0; 3])));
        for shard in &self.map.shards {
            let owner = self.shards.get(&shard.id).map_or(shard.members[0], |it| it.owner);
            let ([cpu, bytes], Some(load)) = (self.cost_of(shard), loads.get_mut(&owner)) else { continue };
            let hottest = self.regions[self.regions_of(shard)].iter().map(|it| it.cpu).fold(load[2], u64::max);
            *load = [load[0] + cpu, load[1] + bytes, hottest];
        }
        loads
    }

    pub fn count(&self, step: Step) -> usize {
        self.decisions.iter().filter(|it| it.step == step).count()
    }

    pub fn run(&mut self, seconds: u64) {
        for _ in 0..seconds * SECOND / WINDOW {
            self.now += WINDOW;
            self.follow_map();
            self.report(usize::MAX);
            if self.planner.is_due(self.now) {
                self.plan();
            }
        }
    }

    fn follow_map(&mut self) {
        for info in &self.map.shards {
            let wanted = settled(&self.map, info, 0);
            let first = |nodes: &[NodeId]| *nodes.iter().find(|it| !self.dead.contains(it)).expect("one is alive");
            let new = || Shard {
                report: wanted.clone(),
                owner: first(&info.members),
                meter: CpuMeter::default(),
                ready_at: None,
            };
            let shard = self.shards.entry(info.id).or_insert_with(new);
            let needs_copy = info.members.iter().any(|node| !shard.report.voters.contains(node));
            if self.dead.contains(&shard.owner) {
                (shard.owner, shard.meter) = (first(&shard.report.voters), CpuMeter::default());
            }
            if shard.report.voters != info.members || shard.owner != first(&info.members) {
                let ready_at = self.now + if needs_copy { COPY_TIME } else { WINDOW };
                if self.now < *shard.ready_at.get_or_insert(ready_at) {
                    continue;
                }
            }
            match shard.owner == first(&info.members) && shard.report.last_slot == wanted.last_slot {
                true => (shard.report, shard.ready_at) = (wanted, None),
                false => *shard = new(),
            }
        }
    }

    /// Ends each live node's window. Only the first `nodes` of them may report.
    fn report(&mut self, nodes: usize) {
        let mut owned = Map::<NodeId, Vec<&ShardInfo>>::default();
        self.map.shards.iter().for_each(|info| owned.entry(self.shards[&info.id].owner).or_default().push(info));
        let mut random = self.random.fork();
        let live = self.map.nodes.iter().map(|node| node.id).filter(|node| !self.dead.contains(node));
        for (rank, node) in live.enumerate() {
            let own = owned.remove(&node).unwrap_or_default();
            let (asked, core) = (own.iter().map(|info| self.cost_of(info)[0]).sum::<u64>(), self.resources.core);
            let delay = if asked > core { 100 * MS } else { MS };
            let strain =
                Strain { delay, work_per_s: 1_000 * asked.min(core), is_full: asked > core, ..Strain::default() };
            let (mut shards, mut costs) = (Vec::new(), Vec::new());
            for info in &own {
                let [cpu, bytes] = self.cost_of(info);
                let shard = self.shards.get_mut(&info.id).expect("it has followed the map");
                shard.meter.add(cpu * core / asked.max(core) * random.u64(450..550));
                shard.meter.end_window(self.now);
                let silent = info.members.iter().copied().filter(|node| self.dead.contains(node)).collect();
                costs.push(ShardCost {
                    shard: info.id,
                    cpu: shard.meter.us_per_s(),
                    bytes,
                    silent,
                    ..ShardCost::default()
                });
                shards.push(shard.report.clone());
                if bytes > self.resources.split_bytes / 4 * 3 {
                    costs.last_mut().expect("just added").by_bytes = self.profile(info, 1, &mut random);
                }
            }
            if rank >= nodes {
                continue;
            }
            let last = self.reported.entry(node).or_default();
            let is_news = |(new, old): (&ShardCost, &ShardCost)| {
                new.differs_from(old, &self.resources) || new.silent != old.silent
            };
            if self.now >= last.at + report_interval(&self.map)
                || shards != last.shards
                || strain.differs_from(&last.strain)
                || costs.iter().zip(&last.costs).any(is_news)
            {
                *last = Reported { at: self.now, shards: shards.clone(), costs: costs.clone(), strain };
                costs.iter_mut().zip(own).for_each(|(cost, info)| cost.by_cpu = self.profile(info, 0, &mut random));
                self.planner.handle_report(
                    node,
                    Report { shards, strain, ..Report::default() },
                    costs,
                    &self.map,
                    self.now,
                );
                self.reports += 1;
            }
        }
    }

    fn plan(&mut self) {
        let began = Instant::now();
        let new = self.planner.plan(&self.map, self.resources, self.now);
        self.longest_plan = self.longest_plan.max(began.elapsed());
        self.decisions.append(&mut self.planner.decisions);
        let Some(new) = new else { return };
        let mut findings = Findings::default();
        check_change(&self.map, &new, &mut findings);
        assert!(findings.breaches.is_empty(), "{:?}", findings.breaches);
        self.map = ShardMap { version: new.version + 1, ..new };
    }

    /// A new director plans when the first report comes, and the other nodes report a moment later.
    pub fn replace_director(&mut self) {
        self.planner = Planner::default();
        self.reported.clear();
        self.now += WINDOW;
        self.report(1);
        self.plan();
    }
}
