//! Real cores, switches and clients on virtual time, with simulated links, clocks and disks between them.
//!
//! Everything happens by taking the earliest event off one agenda, and all chance comes from one seeded generator, so
//! the same calls give the same run. Nothing fails here by itself: a test or a fault schedule says what does.

mod agenda;
mod checks_of_clocks;
mod client;
mod clock;
mod contract;
mod disk;
mod founding;
mod host;
mod links;
mod lost;
mod machine;
mod meddling;
mod network;
mod packet;
mod processor;
mod requests;
mod restore;
mod stopwatch;

pub use client::{Followed, Request, RequestId};
pub use clock::{Clock, WALL_STEP_MS, true_time_of};
pub use disk::{SimDisk, Space};
pub use host::{Crash, Frames, Host};
pub use machine::Machine;
pub use meddling::Fate;
pub use network::{Network, Weather};
pub use packet::{Address, ClientIndex, MachineNumber, Packet};
pub use processor::Processor;
pub use requests::{create_op, event_op, forced_op};
pub use restore::file_of;

use agenda::Agenda;
use client::Client;
use contract::{Contract, Tag};
use fastrand::Rng;
use lanternfall_grid::{Cores, LinkId, Settings, StationId};
use lanternfall_log::Lane;
use lanternfall_model::limits::Capacities;
use lanternfall_model::{Error, Formats, MS, Map, Micros, NodeId, NodeInfo, Principal, ShardMap, repeat_hashes_from};
use lanternfall_script::Script;
use lanternfall_world::{LogLine, Resources, WitnessedCall, WitnessedEnd, WitnessedMove};
use packet::Flow;
use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Clone)]
pub struct Setup {
    pub seed: u64,
    /// The true time at the start.
    pub begins_at: Micros,
    pub map: Arc<ShardMap>,
    /// What the build of each new node speaks.
    pub formats: Formats,
    pub founding_wait: Micros,
    pub snapshot_after_bytes: u64,
    pub capacities: Capacities,
    pub resources: Resources,
    /// See the core's `Config`.
    pub makes_bare_names: bool,
    // Exercises the slices that a server ends by time. Off so that a story's slices end at the same places whatever the
    // seed. A third of the seeds turn it on, as should a story about those slices. journal/simulator-blind-spots.md
    // records no real bug found by it.
    /// Whether the cores also time their work, as servers do. Otherwise they only count it.
    pub has_stopwatch: bool,
    /// Whether the nodes can read their hypervisor's generation counter, so that a pause costs no proof.
    pub has_generation_counter: bool,
    /// See `Node::trust_clocks`. No machine may then be frozen with its clock.
    pub clocks_count_pauses: bool,
    /// The usual time of a disk job.
    pub disk_delay: Micros,
    /// How long a node's compiler takes for each script, one after another. With none, it takes a few milliseconds for all at once.
    pub compile_time: Option<Micros>,
    /// The longest that input waits for a step. Input that arrives meanwhile shares the step.
    pub step_delay: Micros,
    /// The least time between two steps of a node, as on a slow core.
    pub step_gap: Micros,
    /// What each row adds to that, in work that grows with a shard: a takeover, a listing or a deletion.
    pub row_time: Micros,
    pub grid: Settings,
    /// What each switch takes its machine to have. With few or busy cores it beats at a lighter load, and more slowly.
    pub cores: Cores,
    /// A socket that holds this much has no room.
    pub socket_bytes: usize,
    /// The check remembers every pair of ends, which is too much for a very large cluster.
    pub checks_contract: bool,
    /// Whether each step is followed by a check of the owners' invariants, which would disturb a count of cache misses.
    pub checks_invariants: bool,
    // Gives the checkers their evidence. Off because the record grows with the run, by an amount that was not measured.
    // Turn it on wherever those checkers run, as seeds do. See journal/lines.md.
    /// Fills `Cluster::witnessed`, `witnessed_moves`, `witnessed_ends`, `witnessed_views`, `fast_paths` and `clock_checks`.
    pub witnesses_calls: bool,
    // Shows how a run went wrong. Off because the output is long. Turn it on to trace one failing story or seed, as in
    // journal/runs/open-seeds.md. The gain was not measured.
    /// Prints every frame, request and log line as it happens.
    pub trace: bool,
}

impl Setup {
    /// Nodes 1 to `nodes`, each on its own machine, in one row.
    pub fn new(nodes: u32, shards_per_node: usize) -> Setup {
        Setup::on_machines(nodes, nodes, shards_per_node)
    }

    /// The nodes are dealt out to the machines in turn.
    pub fn on_machines(nodes: u32, machines: u32, shards_per_node: usize) -> Setup {
        let nodes = (1..=nodes).map(|id| node_on(id, 1 + (id - 1) % machines));
        Setup::with_map(ShardMap::founding(nodes.collect(), shards_per_node))
    }

    /// The same machines in rows of `length` neighbours.
    pub fn in_cells(mut self, length: u32) -> Setup {
        let mut ranks = Map::<String, u32>::default();
        for node in &mut Arc::make_mut(&mut self.map).nodes {
            let next = ranks.len() as u32;
            node.cell = *ranks.entry(node.address.clone()).or_insert(next) / length;
        }
        self
    }

    /// The same machines, dealt out to three zones in turn.
    pub fn in_zones(mut self) -> Setup {
        let mut ranks = Map::<String, usize>::default();
        for node in &mut Arc::make_mut(&mut self.map).nodes {
            let next = ranks.len();
            node.zone = format!("z{}", *ranks.entry(node.address.clone()).or_insert(next) % 3);
        }
        self
    }

    pub fn with_map(map: ShardMap) -> Setup {
        Setup {
            seed: 0,
            begins_at: 0,
            map: Arc::new(map),
            formats: Formats::OF_THIS_BUILD,
            founding_wait: 0,
            snapshot_after_bytes: 64 << 10,
            capacities: Capacities::default(),
            resources: Resources::default(),
            makes_bare_names: false,
            has_stopwatch: false,
            has_generation_counter: false,
            clocks_count_pauses: false,
            compile_time: None,
            disk_delay: 300,
            step_delay: 50,
            step_gap: 20,
            row_time: 1,
            grid: Settings::default(),
            cores: Cores::default(),
            socket_bytes: 256 << 10,
            checks_contract: true,
            checks_invariants: true,
            witnesses_calls: false,
            trace: false,
        }
    }
}

/// A node on a machine of its own.
pub fn node_info(id: NodeId) -> NodeInfo {
    node_on(id, id)
}

pub fn node_on(id: NodeId, machine: u32) -> NodeInfo {
    let (address, http, machine) = (format!("m{machine}:1"), format!("m{machine}:{id}"), format!("m{machine}"));
    NodeInfo { id, address, http, machine, zone: String::new(), cell: 0 }
}

/// How often the network's rare cases came up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    /// By meddling. Those that came late or twice are among the lost.
    pub frames_lost: u64,
    pub frames_late: u64,
    /// Frames that followed others which the grid itself had lost.
    pub gaps: u64,
}

enum Event {
    Pipe {
        link: LinkId,
        side: usize,
    },
    DialLate {
        link: LinkId,
        is_last: bool,
    },
    Delayed(Flow, Box<meddling::Item>),
    Late(Box<Packet>),
    ResetDue(Flow),
    Wake(Address),
    /// `life` counts a node's crashes, so that work begun before one is not finished after it.
    DiskReady {
        node: NodeId,
        life: u32,
        lane: Lane,
    },
    SaveRevocations {
        node: NodeId,
        life: u32,
    },
    Compiled {
        node: NodeId,
        life: u32,
        job: u64,
        script: Box<Result<Script, Error>>,
    },
    Resume {
        node: NodeId,
        life: u32,
    },
}

type Observer = Box<dyn FnMut(&Packet)>;

pub struct Cluster {
    pub setup: Setup,
    pub network: Network,
    /// Every request of every client, in the order of submission.
    pub requests: Vec<Request>,
    /// The requests that have an outcome, in the order in which they got it.
    pub answered: Vec<RequestId>,
    /// The lines for creators' logs, from all nodes.
    pub logs: Vec<LogLine>,
    pub traces: Vec<lanternfall_world::Traced>,
    pub samples: Vec<lanternfall_world::Sample>,
    /// Every call that scripts have made on each node, in runs that were undone too.
    pub witnessed: BTreeMap<NodeId, Vec<WitnessedCall>>,
    pub witnessed_moves: Vec<WitnessedMove>,
    pub witnessed_ends: Vec<WitnessedEnd>,
    pub witnessed_views: crate::check::copies::Views,
    pub fast_paths: lanternfall_world::FastPaths,
    /// Of the processes that have ended.
    ended_rounds: lanternfall_log::Census,
    /// Why nodes refused what `send_raw` gave them.
    pub refused_frames: Vec<Error>,
    /// Faults and changes of owner, with their true times.
    pub story: Vec<(Micros, String)>,
    pub mishaps: Mishaps,
    pub(crate) rare_faults: crate::report::RareFaults,
    pub(crate) freezes: Vec<crate::faults::Freeze>,
    pub(crate) clock_checks: Vec<checks_of_clocks::ClockCheck>,
    now: Micros,
    rng: Rng,
    agenda: Agenda<Event>,
    hosts: BTreeMap<NodeId, Host>,
    clients: Vec<Client>,
    machines: Vec<Machine>,
    machine_numbers: Map<StationId, MachineNumber>,
    links: links::Links,
    contract: Contract,
    meddling: meddling::Meddling,
    /// The newest map that any node has announced.
    map: Arc<ShardMap>,
    observer: Option<Observer>,
    digest: u64,
}

impl Cluster {
    /// Starts every node of the map, and client 0 as the operator. No time has passed, and there is no world yet.
    pub fn new(setup: Setup) -> Cluster {
        repeat_hashes_from(setup.seed);
        let mut cluster = Cluster {
            network: Network::default(),
            requests: Vec::new(),
            answered: Vec::new(),
            logs: Vec::new(),
            traces: Vec::new(),
            samples: Vec::new(),
            witnessed: BTreeMap::new(),
            witnessed_moves: Vec::new(),
            witnessed_ends: Vec::new(),
            witnessed_views: Default::default(),
            refused_frames: Vec::new(),
            story: Vec::new(),
            mishaps: Mishaps::default(),
            fast_paths: Default::default(),
            ended_rounds: Default::default(),
            rare_faults: Default::default(),
            freezes: Vec::new(),
            clock_checks: Vec::new(),
            now: setup.begins_at,
            rng: Rng::with_seed(setup.seed),
            agenda: Agenda::new(),
            hosts: BTreeMap::new(),
            clients: Vec::new(),
            machines: Vec::new(),
            machine_numbers: Map::default(),
            links: Default::default(),
            contract: Contract::default(),
            meddling: Default::default(),
            map: setup.map.clone(),
            observer: None,
            digest: 0,
            setup,
        };
        for node in &cluster.map.clone().nodes {
            cluster.add_node(node.id);
        }
        cluster.add_client(Principal::operator(), true);
        cluster
    }

    /// True time.
    pub fn now(&self) -> Micros {
        self.now
    }

    /// What a correct wall clock shows.
    pub fn unix_ms(&self) -> u64 {
        Clock::new(0).unix_ms(self.now)
    }

    pub fn map(&self) -> &Arc<ShardMap> {
        &self.map
    }

    /// A hash of every frame so far and its time. Two runs with the same digest were the same run.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn run_for(&mut self, span: Micros) {
        self.run_to(self.now + span);
    }

    pub fn run_to(&mut self, time: Micros) {
        while self.run_next_before(time) {}
    }

    /// Runs until `done`, which is asked after every event, or for `limit`. Says whether it is done.
    pub fn run_until(&mut self, limit: Micros, mut done: impl FnMut(&Cluster) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if !self.run_next_before(end) {
                return false;
            }
        }
        true
    }

    /// The same for a costly question, which is asked every 20 ms.
    pub fn poll_until(&mut self, limit: Micros, mut done: impl FnMut(&Cluster) -> bool) -> bool {
        let end = self.now + limit;
        while !done(self) {
            if self.now >= end {
                return false;
            }
            self.run_for(20 * MS);
        }
        true
    }

    /// Shows `observer` every whole frame that is sent from now on.
    pub fn observe(&mut self, observer: impl FnMut(&Packet) + 'static) {
        self.observer = Some(Box::new(observer));
    }

    /// Adds a line to the story.
    pub fn tell(&mut self, line: String) {
        self.trace(format_args!("{line}"));
        self.story.push((self.now, line));
    }

    fn trace(&self, line: Arguments) {
        if self.setup.trace {
            println!("{:>10.3} ms  {line}", self.now as f64 / MS as f64);
        }
    }

    fn schedule(&mut self, time: Micros, event: Event) {
        self.agenda.push(time.max(self.now), event);
    }

    fn run_next_before(&mut self, end: Micros) -> bool {
        let Some((time, number, event)) = self.agenda.pop_until(end) else {
            self.now = self.now.max(end);
            return false;
        };
        self.now = time;
        // Tables that are made at different moments iterate in different orders, as they do on real servers.
        repeat_hashes_from(self.setup.seed ^ number.rotate_left(32));
        match event {
            Event::Pipe { link, side } => self.move_pipe(link, side),
            Event::DialLate { link, is_last } => self.give_up_dial(link, is_last),
            Event::Delayed(flow, item) => self.end_delay(flow, *item),
            Event::Late(packet) => {
                self.mishaps.frames_late += 1;
                self.deliver(*packet);
            }
            Event::ResetDue(flow) => self.handle_reset_due(flow),
            Event::Wake(Address::Machine(machine)) => self.step_switch(machine),
            Event::Wake(Address::Node(node)) => self.step_node(node),
            Event::Wake(Address::Client(client)) => self.step_client(client),
            Event::DiskReady { node, life, lane } if self.host(node).life == life => self.finish_disk_job(node, lane),
            Event::Compiled { node, life, job, script } if self.host(node).life == life => {
                self.give(node, host::Input::Compiled(job, script));
            }
            Event::Resume { node, life } if self.host(node).life == life => self.end_pause_if_due(node),
            Event::SaveRevocations { node, life } if self.host(node).life == life => self.save_revocations(node),
            Event::DiskReady { .. } | Event::SaveRevocations { .. } | Event::Compiled { .. } | Event::Resume { .. } => {
            }
        }
        true
    }

    /// Takes note of a tagged frame that an end has made.
    fn note_sent(&mut self, from: Address, to: &[Address], frame: &[u8]) {
        let (frame, tag) = Tag::split(frame);
        self.digest = xxh3_64_with_seed(frame, self.digest ^ self.now);
        for flow in to.iter().map(|to| Flow { from, to: *to, class: tag.class }) {
            self.observer.iter_mut().for_each(|observer| observer(&Packet::new(flow, frame.to_vec())));
            if self.setup.checks_contract {
                self.contract.note_sent(flow, tag);
            }
        }
    }
}
