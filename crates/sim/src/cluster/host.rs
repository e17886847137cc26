//! One node: its disk, and the process that drives a core as the server does.

use super::meddling::Item;
use super::packet::Flow;
use super::{Address, ClientIndex, Cluster, Event, MachineNumber, SimDisk, client, machine, stopwatch};
use lanternfall_grid::{Class, Commands, Delivery};
use lanternfall_log::Lane;
use lanternfall_model::{Error, MS, Map, Micros, Name, NodeId, SECOND, Set, ShardMap, wire};
use lanternfall_script::Script;
use lanternfall_world::{Config, DiskDone, DiskJob, Node, Output, Status};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;
use std::io::ErrorKind;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies. Its unsynced writes stay in the cache, and its connections close.
    Kill,
    /// It stops without a word, and its unsynced writes are lost or torn.
    PowerLoss,
}

impl fmt::Display for Crash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Crash::Kill { "is killed" } else { "loses power" })
    }
}

pub(super) enum Input {
    Item(Flow, Item),
    ResetAll,
    /// A frame that the node may refuse.
    Raw(ClientIndex, Vec<u8>),
    Disk(Box<DiskDone>),
    Compiled(u64, Box<Result<Script, Error>>),
}

/// What a node has sent and been given. A multicast is one frame sent, and one for each receiver.
#[derive(Clone, Copy, Default)]
pub struct Frames {
    pub sent: u64,
    pub bytes_sent: u64,
    pub received: u64,
    pub bytes_received: u64,
}

pub struct Host {
    pub frames: Frames,
    pub machine: MachineNumber,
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
    unread_bytes: usize,
    /// The life of the switch that it last attached to.
    attached_to: Option<u32>,
    open_clients: Set<ClientIndex>,
    wake_at: Micros,
    rests_until: Micros,
    /// The first job of each lane is running.
    lanes: [VecDeque<DiskJob>; 3],
    paused_until: Micros,
    /// A pause that will begin in the next step that has something to send.
    pause_in_step: Option<Micros>,
    /// With the stamp of their step.
    unsent: (Vec<Output>, Micros),
}

impl Host {
    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub(super) fn unread_bytes(&self) -> usize {
        self.process.as_ref().map_or(0, |process| process.unread_bytes)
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

impl Process {
    fn take(&mut self, delivery: Delivery) -> Result<(), Error> {
        self.node.handle_delivery(delivery, |credentials| wire::decode(credentials))
    }

    fn take_item(&mut self, flow: Flow, item: Item, credentials: impl Fn(ClientIndex) -> Vec<u8>) -> Result<(), Error> {
        match (flow.from, item) {
            (Address::Client(index), item) => {
                let client = client::station_of(index);
                let outcome = match &item {
                    Item::Opened => self.take(Delivery::Opened { client, credentials: &credentials(index) }),
                    Item::Frame(packet) => self.take(Delivery::ClientFrame { client, frame: &packet.frame }),
                    Item::Reset => self.take(Delivery::Closed { client }),
                };
                match item {
                    Item::Opened => _ = self.open_clients.insert(index),
                    Item::Frame(_) if outcome.is_ok() => {}
                    Item::Frame(_) | Item::Reset => _ = self.open_clients.remove(&index),
                }
                outcome
            }
            (Address::Node(from), Item::Frame(packet)) => {
                self.take(Delivery::Frame { from, sent_after: packet.sent_after.0, frame: &packet.frame })
            }
            (Address::Node(from), _) => self.take(Delivery::Reset { class: flow.class, nodes: (&[from]).into() }),
            (Address::Machine(_), _) => unreachable!("a machine is no end"),
        }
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

/// Rebuilds the ledger of an owner's snapshot from the owner's files. No follower would notice a difference.
fn audit(node: &mut Node, output: &Output, disk: &mut SimDisk) {
    if let Output::Disk(job) = output
        && let Some((live, rebuilt)) = node.log().audit(job, disk)
    {
        let difference = live.difference_from(&rebuilt.expect("an owner's files make a ledger"));
        assert_eq!(difference, None, "an owner's ledger is not the one that its log makes");
    }
}

impl Cluster {
    /// Has every owner's ledger compared with its log, as happens at each snapshot.
    pub fn audit_owners(&mut self) {
        for node in self.nodes() {
            self.host_mut(node).node_mut().into_iter().for_each(|node| node.log().request_snapshots());
        }
    }

    /// Every node that has not been scrapped, up or down.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.hosts.iter().filter(|(_, host)| !host.is_scrapped).map(|(node, _)| *node).collect()
    }

    pub fn host(&self, node: NodeId) -> &Host {
        &self.hosts[&node]
    }

    pub fn host_mut(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the node is in the cluster")
    }

    /// Whether it is running and the map names it.
    pub(super) fn is_member(&self, node: NodeId) -> bool {
        self.map.node(node).is_some() && self.hosts.get(&node).is_some_and(Host::is_up)
    }

    /// Starts a node with an empty disk, as soon as a map says which machine it is on.
    pub fn add_node(&mut self, node: NodeId) {
        self.run_until(SECOND, |cluster| cluster.map.node(node).is_some());
        let map = self.map.clone();
        let machine = self.put_on_machine(node, &map.node(node).expect("a node starts once a map names it").address);
        let disk = SimDisk::default();
        self.hosts.insert(
            node,
            Host {
                frames: Frames::default(),
                machine,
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

    /// Starts a node that is down, and its machine if that has no power. It stays down if it finds its disk full.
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
        let machine = self.host(id).machine;
        if !self.machine(machine).has_power {
            self.start_switch(machine);
        }
        self.contract.note_all_reset(id.into());
        let now = self.machine(machine).clock.monotonic(self.now);
        let host = self.host_mut(id);
        let mut node = match Node::open(config, &mut host.disk, now) {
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
            unread_bytes: 0,
            attached_to: None,
            open_clients: Set::default(),
            wake_at: Micros::MAX,
            rests_until: 0,
            lanes: Default::default(),
            paused_until: 0,
            pause_in_step: None,
            unsent: (Vec::new(), 0),
        });
        if host.life > 0 {
            self.tell(format!("node {id} starts"));
        }
        self.wake(id);
    }

    /// Stops a node, and its disk jobs part of the way through. A power loss also hits a node that is down.
    /// It takes the machine along if the node has that to itself, and is otherwise only its disk's.
    pub fn crash(&mut self, node: NodeId, how: Crash) {
        let machine = self.host(node).machine;
        let is_alone = self.machine(machine).nodes.iter().all(|other| *other == node || self.host(*other).is_scrapped);
        if how == Crash::PowerLoss && is_alone {
            self.stop_switch(machine, how);
        }
        self.stop_node(node, how);
        self.tell(format!("node {node} {how}"));
    }

    pub(super) fn stop_node(&mut self, node: NodeId, how: Crash) {
        if self.is_attached(node) {
            self.give_switch(self.host(node).machine, machine::Input::Detach(node));
        }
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
        }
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
        let Some(Host { frames, process: Some(process), .. }) = self.hosts.get_mut(&node) else { return };
        if let Input::Item(_, Item::Frame(packet)) = &input {
            frames.received += 1;
            frames.bytes_received += packet.frame.len() as u64;
            process.unread_bytes += packet.frame.len();
        }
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
        let (outputs, stamp) = std::mem::take(&mut process.unsent);
        self.carry_out_all(node, outputs, stamp);
        self.wake(node);
    }

    fn is_attached(&self, node: NodeId) -> bool {
        let host = self.host(node);
        let attached_to = host.process.as_ref().and_then(|process| process.attached_to);
        attached_to.is_some() && attached_to == self.machine(host.machine).switch_life()
    }

    fn attach(&mut self, node: NodeId) {
        let (machine, life) = (self.host(node).machine, self.host(node).life);
        let switch_life = self.machine(machine).switch_life();
        let process = self.process(node).expect("it is about to step");
        process.attached_to = switch_life;
        let map = process.node.map().clone();
        self.give_switch(machine, machine::Input::Attach(node, life, map));
    }

    pub(super) fn step_node(&mut self, id: NodeId) {
        let now = self.now;
        let Some(process) = self.process(id).filter(|process| process.wake_at == now) else { return };
        process.wake_at = Micros::MAX;
        if process.paused_until > now || !process.unsent.0.is_empty() {
            return;
        }
        if self.setup.has_stopwatch {
            stopwatch::wind(&mut self.rng);
        }
        if !self.is_attached(id) {
            self.attach(id);
        }
        let Some(Host { machine, disk, process: Some(process), .. }) = self.hosts.get_mut(&id) else { return };
        let clock = &self.machines[*machine as usize - 1].clock;
        let stamp = clock.monotonic(now);
        (process.rests_until, process.unread_bytes) = (now + self.setup.step_gap, 0);
        process.node.set_time(stamp, clock.unix_ms(now));
        for input in std::mem::take(&mut process.inbox) {
            let credentials = |client: ClientIndex| wire::encode(&self.clients[client].holder);
            match input {
                Input::Item(flow, item) => process.take_item(flow, item, credentials).expect("a frame is valid"),
                Input::ResetAll => {
                    process.open_clients.clear();
                    process.take(Delivery::ResetAll).expect("a reset cannot fail");
                }
                Input::Raw(client, frame) => {
                    let flow = Flow::with_client(Address::Client(client), id);
                    let opening = (!process.open_clients.contains(&client)).then_some(Item::Opened);
                    let mut items = opening.into_iter().chain([Item::Frame(super::Packet::new(flow, frame))]);
                    self.refused_frames.extend(items.try_for_each(|it| process.take_item(flow, it, credentials)).err());
                }
                Input::Disk(done) => process.node.handle_disk_done(*done),
                Input::Compiled(job, script) => process.node.handle_compiled(job, *script),
            }
        }
        process.node.step();
        let mut outputs: Vec<Output> = std::iter::from_fn(|| process.node.poll_output()).collect();
        outputs.iter().for_each(|output| audit(&mut process.node, output, disk));
        let next_step = clock.when(process.node.deadline());
        outputs.iter_mut().for_each(|output| self.tag(id, output));
        let process = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()).expect("it has just stepped");
        if let Some(span) = process.pause_in_step.take_if(|_| !outputs.is_empty()) {
            let sent = if self.rng.bool() { 0 } else { self.rng.usize(..outputs.len()) };
            process.unsent = (outputs.split_off(sent), stamp);
            self.pause(id, span);
        }
        self.carry_out_all(id, outputs, stamp);
        self.wake_at(id, next_step);
    }

    fn tag(&mut self, node: NodeId, output: &mut Output) {
        let (to, class, frame): (Vec<Address>, _, _) = match output {
            Output::Peer { to, class, frame } => (vec![(*to).into()], *class, frame),
            Output::Peers { to, class, frame } => (to.iter().map(|to| (*to).into()).collect(), *class, frame),
            Output::Client { to, frame } => (vec![Address::Client(client::index_of(*to))], Class::Requests, frame),
            _ => return,
        };
        let frames = &mut self.host_mut(node).frames;
        frames.sent += 1;
        frames.bytes_sent += frame.len() as u64;
        self.contract.tag(self.now, class).put(frame);
        self.note_sent(node.into(), &to, frame);
    }

    /// Has one node send another a frame with no message in it.
    pub(super) fn make_contact(&mut self, from: NodeId, to: NodeId, class: Class) {
        let mut output = Output::Peer { to, class, frame: Vec::new() };
        self.tag(from, &mut output);
        self.carry_out_all(from, vec![output], self.machine(self.host(from).machine).clock.monotonic(self.now));
    }

    /// A node whose switch is down loses its frames.
    fn carry_out_all(&mut self, node: NodeId, outputs: Vec<Output>, stamp: Micros) {
        let mut commands = Commands::default();
        commands.set_stamp(stamp);
        for output in outputs {
            output.pass_to(&mut commands).into_iter().for_each(|output| self.carry_out(node, output));
        }
        if !commands.batch().is_empty() && self.is_attached(node) {
            self.give_switch(self.host(node).machine, machine::Input::Commands(node, commands.batch().to_vec()));
        }
    }

    fn carry_out(&mut self, node: NodeId, output: Output) {
        match output {
            Output::Peer { .. } | Output::Peers { .. } | Output::Client { .. } | Output::CloseClient(_) => {}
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
            // A simulated node has no gateway.
            Output::Inquiry { .. } => {}
            Output::Note(note) => self.tell(format!("node {node} notes: {note}")),
        }
    }

    fn begin_disk_job(&mut self, node: NodeId, lane: Lane) {
        let usual = self.setup.disk_delay * if lane == Lane::Commit { 1 } else { 10 };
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
