//! The faults of one seed. Times are drawn beforehand, and targets when the time comes, so that they can be owners.
//!
//! Only one assumption of the design is kept: a disk is damaged only when no other is waiting for repair. Some seeds set two disks
//! back at once instead (`old_disks`).

mod damage;
mod freezes;
mod grid;
mod old_disks;

pub use freezes::{Freeze, FrozenReign};

use crate::archives::{self, Archive};
use crate::backups::{self, Taken};
use crate::chance::{Mix, spread};
use crate::cluster::MachineNumber;
use crate::cluster::{Address, Cluster, Crash, SimDisk, Space, Weather};
use crate::scenario::{Scenario, Trouble};
use crate::workload::Plan;
use crate::{load, reshaping};
use fastrand::Rng;
use grid::GridFault;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, SECOND, Set, ShardId, limits};
use std::collections::BTreeMap;

const DRIFT_PER_MILLION: i64 = 10_000;
const LONG_FAULT: Micros = limits::RESEND_WINDOW_MS * MS + 60 * SECOND;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Crash,
    CrashAll,
    Pause,
    PauseInStep,
    Retire,
    Isolate,
    Partition,
    OneWay,
    CutLink,
    SlowLink,
    Weather,
    SlowDisk,
    StuckDisk,
    FullDisk,
    CopyDisk,
    OldDisk,
    EmptyDisk,
    CorruptDisk,
    Drift,
    WallJump,
    Grid(GridFault),
}

const USUAL_MIX: [(Kind, usize); 31] = [
    (Kind::Crash, 8),
    (Kind::CrashAll, 2),
    (Kind::Pause, 4),
    (Kind::PauseInStep, 4),
    (Kind::Retire, 1),
    (Kind::Isolate, 4),
    (Kind::Partition, 2),
    (Kind::OneWay, 3),
    (Kind::CutLink, 5),
    (Kind::SlowLink, 4),
    (Kind::Weather, 5),
    (Kind::SlowDisk, 2),
    (Kind::StuckDisk, 2),
    (Kind::FullDisk, 2),
    (Kind::CopyDisk, 2),
    (Kind::OldDisk, 3),
    (Kind::EmptyDisk, 2),
    (Kind::CorruptDisk, 2),
    (Kind::Drift, 2),
    (Kind::WallJump, 1),
    (Kind::Grid(GridFault::KillSwitch), 4),
    (Kind::Grid(GridFault::PauseSwitch), 2),
    (Kind::Grid(GridFault::CrashMachine), 2),
    (Kind::Grid(GridFault::PauseMachine), 2),
    (Kind::Grid(GridFault::IsolateMachine), 2),
    (Kind::Grid(GridFault::PartitionMachines), 2),
    (Kind::Grid(GridFault::CutLink), 2),
    (Kind::Grid(GridFault::SlowLink), 2),
    (Kind::Grid(GridFault::BreakLinks), 2),
    (Kind::Grid(GridFault::LinkWeather), 2),
    (Kind::Grid(GridFault::SlowMachine), 3),
];

type Deed = Box<dyn FnOnce(&mut Faults, &mut Cluster)>;

/// The one node or machine that fails in a `Trouble::OneVictim` run.
#[derive(Clone, Debug)]
pub struct Victim {
    pub since: Micros,
    pub shards: Set<ShardId>,
    /// Whether it is only a hop or a way in for the actors' frames, and owns none of them.
    pub is_bystander: bool,
}

pub struct Faults {
    rng: Rng,
    /// Each deed with whether it is the operator's errand.
    agenda: BTreeMap<(Micros, u64), (bool, Deed)>,
    kept_down: Map<NodeId, Micros>,
    deeds_made: u64,
    actors: Vec<Name>,
    disk_copies: Map<NodeId, SimDisk>,
    /// Each damage to a disk so far.
    pub damage: Vec<(Micros, NodeId)>,
    /// The seed has planned all the damage that its disks can bear.
    spares_disks: bool,
    pub victim: Option<Victim>,
    pub has_wall_jumped: bool,
    /// The machines whose wall clocks have been behind, and those whose clocks have been ahead.
    wrong_walls: [Set<MachineNumber>; 2],
    pub backups: Vec<Taken>,
    /// There is one if the backups are an archiver's.
    pub archive: Option<Archive>,
}

impl Faults {
    /// Plans the faults of a storm that begins now.
    pub fn draw(scenario: &Scenario, plan: &Plan, cluster: &mut Cluster, rng: Rng) -> Faults {
        let mut faults = Faults {
            rng,
            agenda: BTreeMap::new(),
            kept_down: Map::default(),
            deeds_made: 0,
            actors: plan.actors.iter().map(|actor| actor.id.clone()).collect(),
            disk_copies: cluster.nodes().into_iter().map(|node| (node, cluster.host(node).disk.clone())).collect(),
            damage: Vec::new(),
            spares_disks: scenario.has_old_disks,
            victim: None,
            has_wall_jumped: false,
            wrong_walls: Default::default(),
            backups: Vec::new(),
            archive: None,
        };
        for node in cluster.nodes() {
            faults.drift(cluster, node);
        }
        for machine in cluster.machines() {
            // The other runs' limits on time allow for the network and the disks, and not for CPU.
            let slowness = faults.rng.u64(1..=3);
            cluster.machine_mut(machine).processor.slowness = if scenario.trouble.is_stormy() { slowness } else { 0 };
        }
        let start = cluster.now();
        if scenario.trouble == Trouble::Calm {
            return faults;
        }
        if scenario.trouble == Trouble::OneVictim {
            let at = start + faults.rng.u64(..scenario.storm / 2);
            faults.at(at, Faults::fell_one_victim);
            return faults;
        }
        let mix = Mix::draw(USUAL_MIX, &mut faults.rng);
        for _ in 0..spread(&mut faults.rng, 3, 40) {
            let rng = &mut faults.rng;
            // Most faults strike while a request is on its way.
            let after_request = plan.sendings[rng.usize(..plan.sendings.len())].at
                + rng.u64(..6 * (scenario.delay + scenario.disk_delay));
            let at = if rng.u8(..4) == 0 { rng.u64(..scenario.storm) } else { after_request };
            let (kind, span) =
                (mix.pick(rng), if rng.bool() { spread(rng, MS, 4 * SECOND) } else { rng.u64(200 * MS..1200 * MS) });
            faults.at(start + at, move |faults, cluster| faults.strike(cluster, kind, span));
        }
        if !scenario.clocks_count_pauses {
            faults.plan_freezes(plan, start, Rng::with_seed(!scenario.seed));
        }
        for (at, actor) in plan.duels.clone() {
            let lead = faults.rng.u64(200 * MS..480 * MS);
            faults.at(start + at - lead, move |faults, cluster| faults.unseat(cluster, &actor, lead));
        }
        if let Some(flood) = &plan.flood {
            let mut rng = faults.rng.fork();
            load::plan_flood(&mut faults, plan, flood, start, &mut rng);
        }
        // One seed in four keeps to plain backups.
        if scenario.backups > 0 && !scenario.seed.is_multiple_of(4) {
            archives::plan(&mut faults, cluster, start + scenario.storm, Rng::with_seed(scenario.seed.rotate_left(41)));
        }
        for _ in 0..scenario.backups {
            let (at, rng) = (plan.sendings[faults.rng.usize(..plan.sendings.len())].at, faults.rng.fork());
            backups::plan(&mut faults, cluster, start + at, rng);
        }
        if scenario.trouble == Trouble::Reshaping {
            let mut rng = faults.rng.fork();
            reshaping::plan(&mut faults, scenario, cluster, &mut rng);
        }
        if scenario.has_crowds() {
            crate::crowds::plan(&mut faults, scenario, plan, cluster);
        }
        if scenario.has_upgrade {
            crate::rolling::plan(&mut faults, scenario, cluster);
        }
        if scenario.has_old_disks {
            faults.plan_old_disks(scenario, cluster);
        }
        if scenario.trouble == Trouble::LongStorm {
            let kind = [Kind::Crash, Kind::Pause, Kind::PauseInStep, Kind::Isolate][faults.rng.usize(..4)];
            cluster.network.weather = Weather { duplication: 0.05, lateness: LONG_FAULT, ..Weather::default() };
            faults.at(start + scenario.storm / 2, move |faults, cluster| faults.strike(cluster, kind, LONG_FAULT));
            faults.at(start + scenario.storm, |_, cluster| cluster.network.weather = Weather::default());
            faults.at(start + scenario.storm + LONG_FAULT, |_, _| {});
        }
        faults
    }

    /// When the next fault begins or ends.
    pub fn next_at(&self) -> Option<Micros> {
        self.agenda.keys().next().map(|(at, _)| *at)
    }

    pub fn do_next(&mut self, cluster: &mut Cluster) {
        if let Some((_, (_, deed))) = self.agenda.pop_first() {
            deed(self, cluster);
        }
    }

    /// Ends whatever is left once the agenda is empty. Clocks stay wrong.
    pub fn heal(cluster: &mut Cluster) {
        // A step that began on a slowed processor stays as slow to its end, so that fault lasts until then.
        for machine in cluster.machines() {
            let free_at = cluster.machine_mut(machine).processor.free_at();
            if free_at > cluster.now() + SECOND {
                cluster.run_to(free_at);
            }
        }
        cluster.tell("everything heals".into());
        cluster.network.heal();
        for machine in cluster.machines() {
            cluster.resume_switch(machine);
            cluster.start_switch(machine);
        }
        for node in cluster.nodes() {
            let host = cluster.host_mut(node);
            (host.disk.space, host.disk_slowness, host.disk_stuck_until) = (Space::Plenty, 0, 0);
            cluster.resume(node);
            cluster.start(node);
        }
    }

    /// Whether any fault is still to begin or end. The operator's errands may outlast them.
    pub fn is_storming(&self) -> bool {
        self.agenda.values().any(|(is_errand, _)| !is_errand)
    }

    /// Plans the next look at something that the operator is waiting for.
    pub fn soon(&mut self, cluster: &Cluster, deed: impl FnOnce(&mut Faults, &mut Cluster) + 'static) {
        self.errand_at(cluster.now() + 20 * MS, deed);
    }

    pub fn errand_at(&mut self, time: Micros, deed: impl FnOnce(&mut Faults, &mut Cluster) + 'static) {
        self.deeds_made += 1;
        self.agenda.insert((time, self.deeds_made), (true, Box::new(deed)));
    }

    /// Cuts a node's power for so long that no other fault's end brings it back.
    pub fn keep_down(&mut self, cluster: &mut Cluster, node: NodeId, span: Micros) {
        self.crash(cluster, node, cluster.now() + span);
        self.kept_down.insert(node, cluster.now() + span);
    }

    pub fn restart(&mut self, cluster: &mut Cluster, node: NodeId, down_for: Micros) {
        self.crash(cluster, node, cluster.now() + down_for);
    }

    pub fn at(&mut self, time: Micros, deed: impl FnOnce(&mut Faults, &mut Cluster) + 'static) {
        self.deeds_made += 1;
        self.agenda.insert((time, self.deeds_made), (false, Box::new(deed)));
    }

    fn target(&mut self, cluster: &Cluster) -> NodeId {
        let owner = cluster.owner_of(&self.actors[self.rng.usize(..self.actors.len())]).filter(|_| self.rng.bool());
        owner.or(self.rng.choice(cluster.nodes())).expect("a cluster has nodes")
    }

    fn fell_one_victim(&mut self, cluster: &mut Cluster) {
        let (node, span, mut rng) = (self.target(cluster), self.rng.u64(100 * MS..4 * SECOND), self.rng.fork());
        let owners: Vec<_> = self.actors.iter().filter_map(|actor| cluster.owner_of(actor)).collect();
        let mut bystanders = grid::thoroughfares(cluster);
        bystanders.retain(|machine| owners.iter().all(|owner| cluster.host(*owner).machine != *machine));
        let machine = [None, Some(cluster.host(node).machine), rng.choice(bystanders.clone())][rng.usize(..3)];
        let machine = machine.filter(|machine| grid::can_be_spared(cluster, *machine));
        let is_bystander = machine.is_some_and(|machine| bystanders.contains(&machine));
        let nodes = machine.map_or(vec![node], |machine| cluster.machine(machine).nodes.clone());
        let owned = nodes.iter().flat_map(|node| cluster.host(*node).status().expect("nothing else has failed").owned);
        self.victim =
            Some(Victim { since: cluster.now(), shards: owned.map(|owned| owned.shard).collect(), is_bystander });
        match machine {
            Some(machine) => GridFault::OF_ONE_MACHINE[rng.usize(..5)].strike(self, cluster, machine, span, &mut rng),
            None => {
                let kind = [Kind::Crash, Kind::Pause, Kind::PauseInStep, Kind::Isolate][rng.usize(..4)];
                self.strike_node(cluster, node, kind, span);
            }
        }
    }

    /// Cuts an actor's owner off from its backups after `lead`, and perhaps from one of them now. Others still reach it.
    fn unseat(&mut self, cluster: &mut Cluster, actor: &str, lead: Micros) {
        let Some(owner) = cluster.owner_of(actor) else { return };
        let members = &cluster.map().shard_of(actor).members;
        let backups: Vec<Address> = members.iter().filter(|node| **node != owner).map(|node| (*node).into()).collect();
        let end = cluster.now() + lead + self.rng.u64(300 * MS..SECOND);
        if self.rng.bool() {
            let first = self.rng.choice(backups.clone()).into_iter().collect();
            self.cut(cluster, vec![owner.into()], first, true, end);
        }
        self.at(cluster.now() + lead, move |faults, cluster| {
            faults.cut(cluster, vec![owner.into()], backups, true, end)
        });
    }

    fn strike(&mut self, cluster: &mut Cluster, kind: Kind, span: Micros) {
        let node = self.target(cluster);
        self.strike_node(cluster, node, kind, span);
    }

    /// Any of the usual faults, at a member of a shard that is splitting.
    pub fn strike_in_split(&mut self, cluster: &mut Cluster, node: NodeId, span: Micros) {
        let kind = Mix::draw(USUAL_MIX, &mut self.rng).pick(&mut self.rng);
        if cluster.nodes().contains(&node) {
            self.strike_node(cluster, node, kind, span);
        }
    }

    fn strike_node(&mut self, cluster: &mut Cluster, node: NodeId, kind: Kind, span: Micros) {
        let (end, ms) = (cluster.now() + span, span / MS);
        let (this, nodes) = (Address::Node(node), cluster.nodes());
        let mut others: Vec<Address> =
            nodes.iter().filter(|other| **other != node).map(|other| (*other).into()).collect();
        if self.rng.u8(..3) == 0 {
            others.extend(cluster.clients().map(Address::Client));
        }
        self.rng.shuffle(&mut others);
        match kind {
            Kind::Crash => self.crash(cluster, node, end),
            Kind::CrashAll => {
                for node in nodes {
                    let back = cluster.now() + self.rng.u64(..=span);
                    self.crash(cluster, node, back);
                }
            }
            Kind::Pause => cluster.pause(node, span),
            Kind::PauseInStep => {
                cluster.pause_in_step(node, span);
                self.at(end, |_, _| {});
            }
            Kind::Retire => {
                cluster.tell(format!("node {node} retires"));
                cluster.host_mut(node).node_mut().into_iter().for_each(|core| core.retire());
                cluster.wake(node);
                self.at(end, move |faults, cluster| faults.crash(cluster, node, end + span));
            }
            Kind::Isolate => self.cut(cluster, vec![this], others, true, end),
            Kind::Partition => {
                let mut side = others.split_off(others.len() / 2 + 1);
                side.push(this);
                self.cut(cluster, side, others, true, end);
            }
            Kind::OneWay if self.rng.bool() => self.cut(cluster, vec![this], others, false, end),
            Kind::OneWay => self.cut(cluster, others, vec![this], false, end),
            Kind::CutLink => {
                let both_ways = self.rng.bool();
                self.cut(cluster, vec![this], vec![others[0]], both_ways, end);
            }
            Kind::SlowLink => self.slow(cluster, this, others[0], end),
            Kind::Weather => {
                let [loss, duplication, reordering] = [(); 3].map(|()| [0.0, 0.02, 0.1, 0.3][self.rng.usize(..4)]);
                let weather = Weather {
                    loss,
                    duplication,
                    reordering,
                    lateness: spread(&mut self.rng, MS, 4 * SECOND),
                    ..Weather::default()
                };
                cluster.tell(format!("{weather:?} for {} ms", 3 * ms));
                cluster.network.weather = weather;
                self.at(end + 2 * span, |_, cluster| cluster.network.weather = Weather::default());
            }
            Kind::SlowDisk => {
                let slowness = spread(&mut self.rng, 5 * MS, 500 * MS);
                cluster.tell(format!("node {node}'s disk is {} ms slower for {ms} ms", slowness / MS));
                cluster.host_mut(node).disk_slowness = slowness;
                self.at(end, move |_, cluster| cluster.host_mut(node).disk_slowness = 0);
            }
            Kind::StuckDisk => {
                cluster.tell(format!("node {node}'s disk is stuck for {ms} ms"));
                cluster.host_mut(node).disk_stuck_until = end;
                self.at(end, |_, _| {});
            }
            Kind::FullDisk => {
                let space = if self.rng.bool() { Space::Full } else { Space::FullEvenInPlace };
                cluster.tell(format!("node {node}'s disk is {space:?} for {ms} ms"));
                cluster.host_mut(node).disk.space = space;
                self.at(end, move |_, cluster| cluster.host_mut(node).disk.space = Space::Plenty);
            }
            Kind::CopyDisk => {
                cluster.tell("the disks are copied".into());
                self.disk_copies = nodes.into_iter().map(|node| (node, cluster.host(node).disk.clone())).collect();
            }
            Kind::OldDisk | Kind::EmptyDisk | Kind::CorruptDisk => self.damage_disk(cluster, node, kind, end),
            Kind::Drift => self.drift(cluster, node),
            Kind::Grid(fault) => {
                let (machine, mut rng) = (cluster.host(node).machine, self.rng.fork());
                let span = GridFault::stretch(span, &mut rng);
                for machine in grid::machines_struck_with(cluster, machine, &mut rng) {
                    fault.strike(self, cluster, machine, span, &mut rng);
                }
            }
            Kind::WallJump => self.jump_wall_clock(cluster, node),
        }
    }

    /// Timers trust three members on two machines, so no such three are wrong in the same direction.
    fn jump_wall_clock(&mut self, cluster: &mut Cluster, node: NodeId) {
        let (machine, steps) = (cluster.host(node).machine, self.rng.i64(-50..50));
        let wrong = &mut self.wrong_walls[usize::from(steps > 0)];
        let others: usize = wrong.iter().filter(|it| **it != machine).map(|it| cluster.machine(*it).nodes.len()).sum();
        if others == 0 || others + cluster.machine(machine).nodes.len() < 3 {
            wrong.insert(machine);
            self.has_wall_jumped = true;
            cluster.rare_faults.wrong_wall_clocks += u64::from(steps != 0);
            cluster.tell(format!("node {node}'s wall clock jumps"));
            cluster.machine_mut(machine).clock.set_wall_error(steps);
        }
    }

    fn crash(&mut self, cluster: &mut Cluster, node: NodeId, back_at: Micros) {
        cluster.crash(node, if self.rng.bool() { Crash::Kill } else { Crash::PowerLoss });
        self.start_at(back_at, node);
    }

    fn start_at(&mut self, time: Micros, node: NodeId) {
        self.at(time, move |faults, cluster| {
            if faults.kept_down.get(&node).is_none_or(|until| cluster.now() >= *until) {
                cluster.start(node);
            }
        });
    }

    fn slow(&mut self, cluster: &mut Cluster, from: Address, to: Address, end: Micros) {
        let delay = spread(&mut self.rng, 10 * MS, SECOND);
        cluster.tell(format!("{from} to {to} is {} ms slower for {} ms", delay / MS, (end - cluster.now()) / MS));
        cluster.network.slow_one_way(from, to, delay);
        self.at(end, move |_, cluster| cluster.network.slow_one_way(from, to, 0));
    }

    fn cut(&mut self, cluster: &mut Cluster, from: Vec<Address>, to: Vec<Address>, both_ways: bool, end: Micros) {
        let names = |side: &[Address]| side.iter().map(Address::to_string).collect::<Vec<_>>().join(", ");
        let (arrow, ms) = (if both_ways { "<-x->" } else { "-x->" }, end.saturating_sub(cluster.now()) / MS);
        cluster.tell(format!("{} {arrow} {} for {ms} ms", names(&from), names(&to)));
        let mut links: Vec<_> = from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))).collect();
        if both_ways {
            links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
        }
        links.iter().for_each(|(from, to)| cluster.network.cut_one_way(*from, *to));
        self.at(end, move |_, cluster| links.into_iter().for_each(|(from, to)| cluster.network.mend_one_way(from, to)));
    }

    fn drift(&mut self, cluster: &mut Cluster, node: NodeId) {
        let any = self.rng.i64(-DRIFT_PER_MILLION..=DRIFT_PER_MILLION);
        let drift = [-DRIFT_PER_MILLION, DRIFT_PER_MILLION, any][self.rng.usize(..3)];
        cluster.set_drift(cluster.host(node).machine, drift);
    }
}
