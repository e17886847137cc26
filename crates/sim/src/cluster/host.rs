//! One machine: its clocks, its disk, and the process that drives a core as the server does.

use super::{Address, Clock, Cluster, Event, Packet, SimDisk, stopwatch};
use lanternfall_log::Lane;
use lanternfall_model::{Error, MS, Map, Micros, Name, NodeId, Principal, SECOND, ShardMap};
use lanternfall_script::Script;
use lanternfall_world::{Config, DiskDone, DiskJob, Node, Output, Status};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. Its unsynced writes stay in the cache, and its connections close.
    Kill,
    /// The machine stops without a word, and its unsynced writes are lost or torn.
    PowerLoss,
}

pub(super) enum Input {
    Peer(NodeId, Vec<u8>),
    Opened(u64, Principal),
    Frame(u64, Vec<u8>),
    /// A frame that the node may refuse.
    Raw(u64, Vec<u8>),
    Closed(u64),
    Disk(Box<DiskDone>),
    Compiled(u64, Box<Result<Script, Error>>),
}

pub struct Host {
    pub clock: Clock,
    pub disk: SimDisk,
    /// Added to every disk job that starts.
    pub disk_slowness: Micros,
    /// No disk job ends before this true time.
    pub disk_stuck_until: Micros,
    /// It has left the cluster, and never starts again.
    pub is_scrapped: bool,
    /// The map that it joined with, and the newest that it has had. A server keeps that in a file.
    first_map: Arc<ShardMap>,
    newest_map: Arc<ShardMap>,
    pub(super) life: u32,
    process: Option<Process>,
}

struct Process {
    node: Node,
    inbox: Vec<Input>,
    wake_at: Micros,
    rests_until: Micros,
    /// The first job of each lane is running.
    lanes: [VecDeque<DiskJob>; 2],
    paused_until: Micros,
    /// A pause that will begin in the next step that has something to send.
    pause_in_step: Option<Micros>,
    unsent: Vec<Output>,
}

impl Host {
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn map(&self) -> &Arc<ShardMap> {
        &self.newest_map
    }

    pub fn forget_map(&mut self) {
        self.newest_map = self.first_map.clone();
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.node.status())
    }

    /// The running core. Call `Cluster::wake` after changing it.
    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().map(|process| &mut process.node)
    }
}

fn compile(name: Name, source: String) -> Result<Script, Error> {
    type Compiled = Map<(Name, String), Result<Script, Error>>;
    thread_local!(static COMPILED: RefCell<Compiled> = RefCell::default());
    COMPILED.with_borrow_mut(|compiled| {
        // Seeds bring scripts of their own.
        if compiled.len() > 100 {
            compiled.clear();
        }
        compiled
            .entry((name, source))
            .or_insert_with_key(|(name, source)| lanternfall_script::compile(name, source))
            .clone()
    })
}

impl Cluster {
    /// Every machine that has not been scrapped, up or down.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.hosts.iter().filter(|(_, host)| !host.is_scrapped).map(|(node, _)| *node).collect()
    }

    pub fn host(&self, node: NodeId) -> &Host {
        &self.hosts[&node]
    }

    pub fn host_mut(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the node is in the cluster")
    }

    /// Starts a node on a new machine with an empty disk.
    pub fn add_node(&mut self, node: NodeId) {
        let clock = Clock::new(self.rng.u64(..1000 * SECOND));
        let disk = SimDisk::default();
        self.hosts.insert(
            node,
            Host {
                clock,
                disk,
                disk_slowness: 0,
                disk_stuck_until: 0,
                is_scrapped: false,
                first_map: self.map.clone(),
                newest_map: self.map.clone(),
                life: 0,
                process: None,
            },
        );
        self.start(node);
    }

    /// Starts a node that is down. It stays down if it finds its disk full.
    pub fn start(&mut self, id: NodeId) {
        if self.host(id).is_up() || self.host(id).is_scrapped {
            return;
        }
        let config = Config {
            node: id,
            boot: self.rng.u64(1..),
            founding: self.setup.map.clone(),
            snapshot_after_bytes: self.setup.snapshot_after_bytes,
            capacities: self.setup.capacities,
            watchdog: self.setup.has_stopwatch.then_some(stopwatch::read),
        };
        let now = self.now;
        let host = self.host_mut(id);
        let mut node = match Node::open(config, &mut host.disk, host.clock.monotonic(now)) {
            Ok(node) => node,
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                return self.tell(format!("node {id} cannot start on a full disk"));
            }
            Err(error) => panic!("node {id} cannot open its disk: {error}"),
        };
        node.handle_map(host.newest_map.clone());
        host.process = Some(Process {
            node,
            inbox: Vec::new(),
            wake_at: Micros::MAX,
            rests_until: 0,
            lanes: Default::default(),
            paused_until: 0,
            pause_in_step: None,
            unsent: Vec::new(),
        });
        if host.life > 0 {
            self.tell(format!("node {id} starts"));
        }
        self.wake(id);
    }

    /// Stops a node, and its disk jobs part of the way through. A power loss also hits a node that is down.
    pub fn crash(&mut self, node: NodeId, how: Crash) {
        let host = self.hosts.get_mut(&node).expect("the node is in the cluster");
        host.life += 1;
        for job in
            host.process.take().into_iter().flat_map(|process| process.lanes).filter_map(|mut lane| lane.pop_front())
        {
            host.disk.operations_left = Some(self.rng.u32(..6));
            job.run(&mut host.disk);
            host.disk.operations_left = None;
        }
        if how == Crash::PowerLoss {
            host.disk.lose_power(&mut self.rng);
            host.clock.reboot(self.now, self.rng.u64(..100 * SECOND));
        }
        self.close_connections_of(node, if how == Crash::Kill { self.network.client_delay } else { SECOND });
        self.tell(format!("node {node} {}", if how == Crash::Kill { "is killed" } else { "loses power" }));
    }

    /// Freezes a node between two steps. Its clocks run on, and its input waits.
    pub fn pause(&mut self, node: NodeId, span: Micros) {
        let (until, life) = (self.now + span, self.host(node).life);
        let Some(process) = self.process(node) else { return };
        process.paused_until = process.paused_until.max(until);
        self.schedule(until, Event::Resume { node, life });
        self.tell(format!("node {node} pauses for {} ms", span / MS));
    }

    /// Freezes a node after it has read the clock for a step, and before some or all of that step's output has left.
    /// The core cannot tell a pause before `step` from one after it, so this covers both.
    pub fn pause_in_step(&mut self, node: NodeId, span: Micros) {
        if let Some(process) = self.process(node) {
            process.pause_in_step = Some(span);
        }
    }

    /// Ends any pause now.
    pub fn resume(&mut self, node: NodeId) {
        let now = self.now;
        let Some(process) = self.process(node) else { return };
        process.pause_in_step = None;
        process.paused_until = process.paused_until.min(now);
        self.end_pause_if_due(node);
    }

    /// Has a node take a step soon.
    pub fn wake(&mut self, node: NodeId) {
        let time = self.now + self.rng.u64(..=self.setup.step_delay);
        self.wake_at(node, time);
    }

    /// The serving owner of an object. While a deposed owner has not yet noticed, it is the newer one.
    pub fn owner_of(&self, object: &str) -> Option<NodeId> {
        let shard = self.map.shard_of(object).id;
        let statuses = self.hosts.values().filter_map(Host::status);
        let owners = statuses.filter(|status| status.owned.iter().any(|owned| owned.shard == shard));
        let term = |status: &Status| status.groups.iter().find(|group| group.shard == shard).map(|group| group.term);
        owners.max_by_key(term).map(|status| status.node)
    }

    /// Whether every node is up and ready, and every shard is served by one of them.
    pub fn is_ready(&self) -> bool {
        let owned = self
            .hosts
            .values()
            .filter(|host| !host.is_scrapped)
            .map(|host| host.status().filter(|status| status.ready).map(|it| it.owned.len()));
        owned.sum::<Option<usize>>() == Some(self.map.shards.len())
    }

    fn process(&mut self, node: NodeId) -> Option<&mut Process> {
        self.hosts.get_mut(&node)?.process.as_mut()
    }

    pub(super) fn give(&mut self, node: NodeId, input: Input) {
        let Some(process) = self.process(node) else { return };
        process.inbox.push(input);
        if process.inbox.len() == 1 {
            self.wake(node);
        }
    }

    fn wake_at(&mut self, node: NodeId, time: Micros) {
        let Some(process) = self.process(node) else { return };
        let time = time.max(process.rests_until);
        if time < process.wake_at {
            process.wake_at = time;
            self.schedule(time, Event::Wake(Address::Node(node)));
        }
    }

    pub(super) fn end_pause_if_due(&mut self, node: NodeId) {
        let now = self.now;
        let Some(process) = self.process(node).filter(|process| process.paused_until <= now) else { return };
        for output in std::mem::take(&mut process.unsent) {
            self.carry_out(node, output);
        }
        self.wake(node);
    }

    pub(super) fn step_node(&mut self, id: NodeId) {
        let now = self.now;
        let Some(Host { clock, process: Some(process), .. }) = self.hosts.get_mut(&id) else { return };
        if process.wake_at != now {
            return;
        }
        process.wake_at = Micros::MAX;
        if process.paused_until > now || !process.unsent.is_empty() {
            return;
        }
        process.rests_until = now + self.setup.step_gap;
        if self.setup.has_stopwatch {
            stopwatch::wind(&mut self.rng);
        }
        let node = &mut process.node;
        node.set_time(clock.monotonic(now), clock.unix_ms(now));
        for input in process.inbox.drain(..) {
            match input {
                Input::Peer(from, frame) => node.handle_peer_frame(from, &frame).expect("a peer's frame is valid"),
                Input::Opened(client, holder) => node.handle_client_opened(client, holder),
                Input::Frame(client, frame) => {
                    node.handle_client_frame(client, &frame).expect("a client's frame is valid")
                }
                Input::Raw(client, frame) => {
                    self.refused_frames.extend(node.handle_client_frame(client, &frame).err());
                }
                Input::Closed(client) => node.handle_client_closed(client),
                Input::Disk(done) => node.handle_disk_done(*done),
                Input::Compiled(job, script) => node.handle_compiled(job, *script),
            }
        }
        node.step();
        let mut outputs: Vec<Output> = std::iter::from_fn(|| node.poll_output()).collect();
        let next_step = clock.when(node.deadline());
        if let Some(span) = process.pause_in_step.take_if(|_| !outputs.is_empty()) {
            process.unsent = outputs.split_off(if self.rng.bool() { 0 } else { self.rng.usize(..outputs.len()) });
            self.pause(id, span);
        }
        outputs.into_iter().for_each(|output| self.carry_out(id, output));
        self.wake_at(id, next_step);
    }

    fn carry_out(&mut self, node: NodeId, output: Output) {
        match output {
            Output::Peer { to, frame } => self.send(Packet { from: node.into(), to: to.into(), frame, connection: 0 }),
            Output::Client { to, frame } => self.send_to_client(to, frame),
            Output::Disk(job) => {
                let lane = job.lane();
                let queue = &mut self.process(node).expect("it has just stepped").lanes[lane as usize];
                queue.push_back(job);
                if queue.len() == 1 {
                    self.begin_disk_job(node, lane);
                }
            }
            Output::Compile { job, name, source } => {
                let (life, script) = (self.host(node).life, Box::new(compile(name, source)));
                let time = self.now + self.rng.u64(..5 * MS);
                self.schedule(time, Event::Compiled { node, life, job, script });
            }
            Output::Log(line) => {
                self.trace(format_args!("node {node} logs for {}: {}", line.object, line.text));
                self.logs.push(line);
            }
            Output::Map(map) => {
                self.host_mut(node).newest_map = map.clone();
                if map.version > self.map.version {
                    self.trace(format_args!("node {node} has {map:?}"));
                    self.tell(format!(
                        "map {} has {} nodes and {} shards",
                        map.version,
                        map.nodes.len(),
                        map.shards.len()
                    ));
                    self.map = map;
                }
            }
            Output::Note(note) => self.tell(format!("node {node} notes: {note}")),
        }
    }

    fn begin_disk_job(&mut self, node: NodeId, lane: Lane) {
        let usual = self.setup.disk_delay * if lane == Lane::Bulk { 10 } else { 1 };
        let time = self.now + self.rng.u64(usual / 2..=usual * 3 / 2) + self.host(node).disk_slowness;
        self.schedule(time, Event::DiskReady { node, life: self.host(node).life, lane });
    }

    pub(super) fn finish_disk_job(&mut self, node: NodeId, lane: Lane) {
        let now = self.now;
        let host = self.host_mut(node);
        if host.disk_stuck_until > now {
            let (time, life) = (host.disk_stuck_until.min(now + 100 * MS), host.life);
            return self.schedule(time, Event::DiskReady { node, life, lane });
        }
        let queue = &mut host.process.as_mut().expect("the node has not crashed since").lanes[lane as usize];
        let done = queue.pop_front().expect("a job is running").run(&mut host.disk);
        if !queue.is_empty() {
            self.begin_disk_job(node, lane);
        }
        self.give(node, Input::Disk(Box::new(done)));
    }
}
