//! Real cores and real client sessions on virtual time, with a simulated network, clocks and disks between them.
//!
//! Everything happens by taking the earliest event off one agenda, and all chance comes from one seeded generator, so
//! the same calls give the same run. Nothing fails here by itself: a test or a fault schedule says what does.

mod client;
mod clock;
mod disk;
mod host;
mod network;
mod requests;
mod restore;
mod stopwatch;

pub use client::{Followed, Request, RequestId};
pub use clock::{Clock, true_time_of};
pub use disk::{SimDisk, Space};
pub use host::{Crash, Host};
pub use network::{Address, ClientIndex, Network, Packet, Weather};
pub use requests::{create_op, event_op};

use client::{Client, Connection};
use fastrand::Rng;
use lanternfall_log::Lane;
use lanternfall_model::limits::Capacities;
use lanternfall_model::{Error, MS, Micros, NodeId, NodeInfo, Principal, ShardMap, repeat_hashes_from};
use lanternfall_script::Script;
use lanternfall_world::LogLine;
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
    pub snapshot_after_bytes: u64,
    pub capacities: Capacities,
    /// Whether the cores also time their work, as servers do. Otherwise they only count it.
    pub has_stopwatch: bool,
    /// The usual time of a disk job.
    pub disk_delay: Micros,
    /// The longest that input waits for a step. Input that arrives meanwhile shares the step.
    pub step_delay: Micros,
    /// The least time between two steps of a node, as when a busy server lets input gather.
    pub step_gap: Micros,
    /// Prints every frame, request and log line as it happens.
    pub trace: bool,
}

impl Setup {
    /// Nodes 1 to `nodes`, in one cell.
    pub fn new(nodes: u32, shards_per_node: usize) -> Setup {
        Setup::with_map(ShardMap::founding((1..=nodes).map(node_info).collect(), shards_per_node))
    }

    /// The same nodes in cells of `size` neighbours.
    pub fn in_cells(mut self, size: u32) -> Setup {
        Arc::make_mut(&mut self.map).nodes.iter_mut().for_each(|node| node.cell = (node.id - 1) / size);
        self
    }

    pub fn with_map(map: ShardMap) -> Setup {
        Setup {
            seed: 0,
            begins_at: 0,
            map: Arc::new(map),
            snapshot_after_bytes: 64 << 10,
            capacities: Capacities::default(),
            has_stopwatch: false,
            disk_delay: 300,
            step_delay: 50,
            step_gap: 20,
            trace: false,
        }
    }
}

/// A node on a machine of its own.
pub fn node_info(id: NodeId) -> NodeInfo {
    NodeInfo {
        id,
        address: format!("n{id}:1"),
        http: String::new(),
        machine: format!("m{id}"),
        zone: String::new(),
        cell: 0,
    }
}

enum Event {
    Arrive(Packet),
    Wake(Address),
    /// `life` counts a node's crashes, so that work begun before one is not finished after it.
    DiskReady {
        node: NodeId,
        life: u32,
        lane: Lane,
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
    Disconnected {
        connection: u64,
    },
}

/// What a hook does with a frame that is about to be sent.
pub enum Fate {
    Pass,
    Drop,
    /// Until `Cluster::release_held`.
    Hold,
    /// Passes the frame, and holds a copy.
    PassAndHold,
}

type Hook = Box<dyn FnMut(&Packet) -> Fate>;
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
    /// Why nodes refused what `send_raw` gave them.
    pub refused_frames: Vec<Error>,
    /// Faults and changes of owner, with their true times.
    pub story: Vec<(Micros, String)>,
    now: Micros,
    rng: Rng,
    agenda: BTreeMap<(Micros, u64), Event>,
    events_made: u64,
    hosts: BTreeMap<NodeId, Host>,
    clients: Vec<Client>,
    connections: Vec<Connection>,
    /// The newest map that any node has announced.
    map: Arc<ShardMap>,
    hook: Option<Hook>,
    observer: Option<Observer>,
    held: Vec<Packet>,
    digest: u64,
}

impl Cluster {
    /// Starts every node of the map, and client 0 as the operator. No time has passed.
    pub fn new(setup: Setup) -> Cluster {
        repeat_hashes_from(setup.seed);
        let mut cluster = Cluster {
            network: Network::default(),
            requests: Vec::new(),
            answered: Vec::new(),
            logs: Vec::new(),
            refused_frames: Vec::new(),
            story: Vec::new(),
            now: setup.begins_at,
            rng: Rng::with_seed(setup.seed),
            agenda: BTreeMap::new(),
            events_made: 0,
            hosts: BTreeMap::new(),
            clients: Vec::new(),
            connections: Vec::new(),
            map: setup.map.clone(),
            hook: None,
            observer: None,
            held: Vec::new(),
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

    /// Shows `hook` every frame from now on, in place of any earlier hook. Frames between nodes are first split, so that
    /// each holds one message.
    pub fn intercept(&mut self, hook: impl FnMut(&Packet) -> Fate + 'static) {
        self.hook = Some(Box::new(hook));
    }

    /// Shows `observer` every whole frame that is sent from now on.
    pub fn observe(&mut self, observer: impl FnMut(&Packet) + 'static) {
        self.observer = Some(Box::new(observer));
    }

    pub fn stop_intercepting(&mut self) {
        self.hook = None;
    }

    pub fn held(&self) -> &[Packet] {
        &self.held
    }

    pub fn take_held(&mut self) -> Vec<Packet> {
        std::mem::take(&mut self.held)
    }

    pub fn release_held(&mut self) {
        self.take_held().into_iter().for_each(|packet| self.deliver(packet));
    }

    /// Hands a frame to its receiver now, past any hook.
    pub fn deliver(&mut self, packet: Packet) {
        self.schedule(self.now, Event::Arrive(packet));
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
        self.events_made += 1;
        self.agenda.insert((time.max(self.now), self.events_made), event);
    }

    fn run_next_before(&mut self, end: Micros) -> bool {
        let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) else {
            self.now = self.now.max(end);
            return false;
        };
        self.now = next.key().0;
        // Tables that are made at different moments iterate in different orders, as they do on real servers.
        repeat_hashes_from(self.setup.seed ^ next.key().1.rotate_left(32));
        match next.remove() {
            Event::Arrive(packet) => self.arrive(packet),
            Event::Wake(Address::Node(node)) => self.step_node(node),
            Event::Wake(Address::Client(client)) => self.step_client(client),
            Event::DiskReady { node, life, lane } if self.host(node).life == life => self.finish_disk_job(node, lane),
            Event::Compiled { node, life, job, script } if self.host(node).life == life => {
                self.give(node, host::Input::Compiled(job, script));
            }
            Event::Resume { node, life } if self.host(node).life == life => self.end_pause_if_due(node),
            Event::Disconnected { connection } => self.report_disconnection(connection),
            Event::DiskReady { .. } | Event::Compiled { .. } | Event::Resume { .. } => {}
        }
        true
    }

    fn send(&mut self, packet: Packet) {
        self.digest = xxh3_64_with_seed(&packet.frame, self.digest ^ self.now);
        self.observer.iter_mut().for_each(|observer| observer(&packet));
        let Some(mut hook) = self.hook.take() else { return self.transmit(packet) };
        for packet in packet.into_single_messages() {
            let fate = hook(&packet);
            if matches!(fate, Fate::Hold | Fate::PassAndHold) {
                self.held.push(packet.clone());
            }
            if matches!(fate, Fate::Pass | Fate::PassAndHold) {
                self.transmit(packet);
            }
        }
        self.hook = Some(hook);
    }

    fn transmit(&mut self, packet: Packet) {
        let stream = self.is_stream(&packet);
        match self.network.arrivals(&packet, stream, self.now, &mut self.rng) {
            [Some(time), duplicate] => {
                if let Some(later) = duplicate {
                    self.schedule(later, Event::Arrive(packet.clone()));
                }
                self.schedule(time, Event::Arrive(packet));
            }
            [None, _] => self.lose(packet),
        }
    }

    fn lose(&mut self, packet: Packet) {
        self.trace(format_args!("{} -x {}", packet.from, packet.to));
        if self.is_stream(&packet) {
            let noticed_in = self.rng.u64(..300 * MS);
            self.close_connection(packet.connection, noticed_in);
        }
    }

    fn arrive(&mut self, packet: Packet) {
        if self.network.is_cut(packet.from, packet.to) {
            return self.lose(packet);
        }
        if self.setup.trace {
            self.trace(format_args!("{} -> {}: {}", packet.from, packet.to, packet.describe()));
        }
        match (packet.from, packet.to) {
            (Address::Node(from), Address::Node(to)) => self.give(to, host::Input::Peer(from, packet.frame)),
            _ => self.arrive_on_connection(packet),
        }
    }
}
