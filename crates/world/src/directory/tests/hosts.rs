//! A fleet whose hosts withhold cores from some machines for a while, with the proportions of the one in journal/slow-hosts.md.
//!
//! Each node is one thread with a queue. A handover costs the new owner work, and delays are reported as late as a real gauge does.
//! No shard splits, since no report names a slot to cut at.

use super::{settled, sibling};
use crate::directory::{Planner, Resources, ShardCost};
use crate::load::meter::CpuMeter;
use crate::{Effort, Report, Strain};
use lanternfall_model::{MS, Micros, NodeId, NodeInfo, SECOND, Set, ShardMap};

const TICK: Micros = 250 * MS;
/// The counted microseconds a second that fill a node whose host withholds nothing.
const CAPACITY: f64 = 300_000.0;
/// A node refuses what would wait for more seconds than this.
const PATIENCE: f64 = 0.4;
/// A new owner has this many seconds of the shard's work to do, for its load, its backlog and its replicas.
const HANDOVER: f64 = 0.4;
/// A machine that keeps less of its speed than this is sick while it is full, and is handed no shard until it has been calm.
const SICK_SPEED: f64 = 0.42;
const SICK_CALM: Micros = 6 * SECOND;

#[derive(Clone, Copy, Default)]
struct Host {
    speed: f64,
    well_at: Micros,
    slow_until: Micros,
    unsteady_until: Micros,
}

#[derive(Clone, Default)]
struct Node {
    backlog: f64,
    delays: [Micros; 6],
    full_until: Micros,
    work: f64,
    busy: f64,
    rests_until: Micros,
}

struct Shard {
    demand: f64,
    owner: NodeId,
    meter: CpuMeter,
}

#[derive(Debug, Default)]
struct Outcome {
    offered: f64,
    refused: f64,
    handovers: usize,
}

impl Outcome {
    fn refused_percent(&self) -> f64 {
        100.0 * self.refused / self.offered
    }
}

struct Fleet {
    map: ShardMap,
    /// With none, only sickness moves shards.
    planner: Option<Planner>,
    now: Micros,
    hosts: Vec<Host>,
    nodes: Vec<Node>,
    shards: Vec<Shard>,
    /// The part of the machines that is slow at any time, and for how many seconds each is on average.
    slow_share: f64,
    spell: f64,
    random: fastrand::Rng,
}

impl Fleet {
    /// `load` is the mean node's part of `CAPACITY`.
    fn new(machines: u32, nodes_each: u32, shards_each: usize, load: f64, seed: u64) -> Fleet {
        let node = |at| NodeInfo { id: at + 1, zone: String::new(), ..sibling(at % machines, at / machines) };
        let map = ShardMap::founding((0..machines * nodes_each).map(node).collect(), shards_each);
        let mut random = fastrand::Rng::with_seed(seed);
        let spread = 0.2 * (shards_each as f64).sqrt();
        let shards = Vec::from_iter(map.shards.iter().map(|info| Shard {
            demand: CAPACITY * load / shards_each as f64 * (1.0 + spread * (random.f64() - 0.5)),
            owner: info.members[0],
            meter: CpuMeter::default(),
        }));
        Fleet {
            planner: Some(Planner::default()),
            now: SECOND,
            hosts: vec![Host { speed: 1.0, ..Host::default() }; machines as usize],
            nodes: vec![Node::default(); map.nodes.len()],
            map,
            shards,
            slow_share: 0.0,
            spell: 1.0,
            random,
        }
    }

    fn host_of(&self, node: NodeId) -> Host {
        self.hosts[(node as usize - 1) % self.hosts.len()]
    }

    fn slow_down(&mut self, machine: usize, speed: f64, span: Micros) {
        self.hosts[machine] = Host { speed, slow_until: self.now + span, ..self.hosts[machine] };
    }

    fn run(&mut self, seconds: u64) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..seconds * SECOND / TICK {
            self.now += TICK;
            self.change_speeds();
            self.hand_over(&mut outcome);
            self.serve(&mut outcome);
            if self.now.is_multiple_of(2 * TICK) {
                self.report();
            }
            let planner = self.planner.as_mut().filter(|planner| planner.is_due(self.now));
            if let Some(map) = planner.and_then(|planner| planner.plan(&self.map, Resources::default(), self.now)) {
                self.map = map;
            }
        }
        outcome
    }

    fn change_speeds(&mut self) {
        for machine in 0..self.hosts.len() {
            let [chance, depth, length] = [(); 3].map(|()| self.random.f64());
            if self.now >= self.hosts[machine].slow_until {
                self.hosts[machine].speed = 0.9 + 0.1 * depth;
                if chance < self.slow_share * seconds(TICK) / self.spell {
                    self.slow_down(machine, 0.35 + 0.35 * depth, (2.0 * length * self.spell * 1e6) as Micros);
                }
            }
            let is_full = self.nodes.iter().skip(machine).step_by(self.hosts.len()).any(|node| node.backlog > 0.0);
            let host = &mut self.hosts[machine];
            if host.speed >= SICK_SPEED || !is_full {
                host.well_at = self.now;
            } else if self.now >= host.well_at + SECOND {
                host.unsteady_until = self.now + SICK_CALM;
            }
        }
    }

    fn hand_over(&mut self, outcome: &mut Outcome) {
        for at in 0..self.shards.len() {
            let (members, owner) = (&self.map.shards[at].members, self.shards[at].owner);
            let is_sick = self.host_of(owner).unsteady_until == self.now + SICK_CALM;
            let steady = members.iter().copied().find(|node| self.now >= self.host_of(*node).unsteady_until);
            let is_wanted =
                |node: &NodeId| *node == members[0] && self.now >= self.nodes[*node as usize - 1].rests_until;
            let Some(heir) = steady.filter(|node| *node != owner && (is_sick || is_wanted(node))) else { continue };
            let (node, shard) = (&mut self.nodes[heir as usize - 1], &mut self.shards[at]);
            node.backlog += HANDOVER * shard.demand;
            node.rests_until = self.now + 2 * TICK;
            (shard.owner, shard.meter) = (heir, CpuMeter::default());
            outcome.handovers += 1;
        }
    }

    fn serve(&mut self, outcome: &mut Outcome) {
        let mut asked = vec![0.0; self.nodes.len()];
        self.shards.iter().for_each(|shard| asked[shard.owner as usize - 1] += shard.demand);
        for (at, asked) in asked.iter().enumerate() {
            let (capacity, noise) = (CAPACITY * self.host_of(at as NodeId + 1).speed, 0.8 + 0.4 * self.random.f64());
            let node = &mut self.nodes[at];
            node.backlog += asked * seconds(TICK);
            node.work = node.backlog.min(capacity * seconds(TICK));
            node.busy = (3.0 * node.busy + node.work / (capacity * seconds(TICK))) / 4.0;
            let refused = (node.backlog - node.work - capacity * PATIENCE).max(0.0);
            node.backlog -= node.work + refused;
            let wait = 0.003 * CAPACITY / capacity / (1.0 - asked / capacity).max(0.15) * noise;
            node.delays.rotate_right(1);
            node.delays[0] = ((wait + (node.backlog / capacity).min(0.2)) * 1e6) as Micros;
            if refused > 0.0 {
                node.full_until = self.now + 6 * TICK;
            }
            node.rests_until = if node.delays[0] > 40 * MS { self.now + 2 * TICK } else { node.rests_until };
            outcome.offered += asked * seconds(TICK);
            outcome.refused += refused;
        }
        for shard in &mut self.shards {
            let at = shard.owner as usize - 1;
            shard.meter.add((1_000.0 * self.nodes[at].work * shard.demand / asked[at]) as u64);
        }
    }

    fn report(&mut self) {
        let Some(planner) = &mut self.planner else { return };
        let mut reports = vec![(Vec::new(), Vec::new()); self.nodes.len()];
        for (info, shard) in self.map.shards.iter().zip(&mut self.shards) {
            shard.meter.end_window(self.now);
            let (shards, costs) = &mut reports[shard.owner as usize - 1];
            shards.push(settled(&self.map, info, 0));
            costs.push(ShardCost { shard: info.id, cpu: shard.meter.us_per_s(), ..ShardCost::default() });
        }
        for ((id, node), (shards, costs)) in (1..).zip(&self.nodes).zip(reports) {
            let is_sick = self.now < self.hosts[(id as usize - 1) % self.hosts.len()].unsteady_until;
            let effort = Effort { busy: (node.busy * 1e6) as Micros, is_sick };
            let delay = node.delays.into_iter().min().unwrap();
            let strain = Strain { delay, work_per_s: node.work as u64, is_full: self.now < node.full_until, effort };
            planner.handle_report(id, Report { shards, strain, ..Report::default() }, costs, &self.map, self.now);
        }
    }
}

fn seconds(span: Micros) -> f64 {
    span as f64 / SECOND as f64
}

/// The percent of work that is refused in two minutes while a tenth of the machines are slow, with a director and with none.
fn refusals_under_slow_hosts(shards_each: usize, load: f64, spell: f64) -> [f64; 2] {
    [Some(Planner::default()), None].map(|planner| {
        Fleet { planner, slow_share: 0.1, spell, ..Fleet::new(49, 5, shards_each, load, 1) }.run(120).refused_percent()
    })
}

#[test]
fn loans_spare_a_third_of_the_refusals_that_slow_hosts_cause() {
    for (load, spell, most) in [(0.6, 4.0, 0.67), (0.6, 30.0, 0.6), (0.5, 10.0, 0.6), (0.7, 10.0, 0.6)] {
        let [directed, alone] = refusals_under_slow_hosts(4, load, spell);
        assert!(directed < most * alone, "{directed:.2}% against {alone:.2}%, at {load} with spells of {spell} s");
    }
}

#[test]
fn loans_add_no_refusals_when_no_node_has_room_for_a_shard() {
    let [directed, alone] = refusals_under_slow_hosts(1, 0.6, 10.0);
    assert!(directed < 1.1 * alone, "{directed:.2}% against {alone:.2}%");
}

#[test]
fn a_lender_that_has_mended_does_not_stand_idle_while_its_borrowers_refuse_work() {
    let mut fleet = Fleet::new(4, 1, 4, 0.4, 1);
    fleet.run(5);
    fleet.slow_down(1, SICK_SPEED, 20 * SECOND);
    fleet.shards.iter_mut().filter(|it| it.owner == 2).for_each(|it| it.demand *= 1.2);
    assert!(fleet.run(20).handovers > 0);
    let total: f64 = fleet.shards.iter().map(|it| it.demand).sum();
    fleet.shards.iter_mut().for_each(|it| it.demand *= 4.0 * 0.82 * CAPACITY / total);
    fleet.run(15);
    assert_eq!(fleet.run(30).refused, 0.0);
}

#[test]
fn no_shard_is_lent_to_a_thread_that_has_no_time_for_it() {
    // The count of CPU leaves room for a shard, as it does where events take five times their price.
    let mut fleet = Fleet::new(4, 1, 4, 0.4, 1);
    (0..4).for_each(|machine| fleet.slow_down(machine, if machine == 1 { SICK_SPEED } else { 0.45 }, 60 * SECOND));
    fleet.run(5);
    fleet.nodes[1].backlog = CAPACITY * SICK_SPEED * PATIENCE;
    let outcome = fleet.run(30);
    assert_eq!((outcome.handovers, fleet.map.version), (0, 1));
}

#[test]
fn heirs_are_dealt_again_where_little_counted_cpu_keeps_a_thread_busy() {
    let mut fleet = Fleet::new(8, 1, 4, 0.25, 1);
    (0..8).for_each(|machine| fleet.slow_down(machine, 0.5, 60 * SECOND));
    fleet.map.shards.iter_mut().filter(|it| it.members[0] == 1).for_each(|it| it.members.sort_unstable());
    assert_eq!(fleet.run(20).handovers, 0);
    let heirs = Set::from_iter(fleet.map.shards.iter().filter(|it| it.members[0] == 1).map(|it| it.members[1]));
    assert_eq!(heirs.len(), 3);
}

#[test]
fn a_machine_that_its_shards_make_sick_does_not_get_them_all_back() {
    let mut fleet = Fleet::new(16, 5, 4, 0.5, 1);
    fleet.run(5);
    fleet.slow_down(1, 0.33, 60 * SECOND);
    assert!(fleet.run(5).handovers >= 20);
    let later = fleet.run(45);
    assert!(later.handovers <= 5 && later.refused == 0.0, "{later:?}");
}
