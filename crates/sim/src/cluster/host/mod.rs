//! One node: its disk and its process, and how they start, stop and pause.

mod steps;

use super::meddling::Item;
use super::packet::Flow;
use super::{ClientIndex, Cluster, Event, MachineNumber, SimDisk, machine, stopwatch};
use lanternfall_grid::{Commands, Delivery};
use lanternfall_model::directory::{Bulletin, MapNews, Tally};
use lanternfall_model::{Error, Formats, MS, Micros, NodeId, SECOND, Set, ShardMap};
use lanternfall_script::Script;
use lanternfall_world::{Config, DiskDone, DiskJob, Inspector, Node, Output, Status};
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
    /// The start of a beat, or its second reading.
    Beat(Delivery<'static>),
    /// A frame that the node may refuse.
    Raw(ClientIndex, Vec<u8>),
    Disk(Box<DiskDone>),
    RevocationsSaved(Tally),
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
    /// The most bytes that one step has put out, and the most rows that one has walked.
    pub largest_step: (usize, u64),
    pub machine: MachineNumber,
    /// What the build speaks that it starts next.
    pub formats: Formats,
    pub disk: SimDisk,
    /// Added to every disk job that starts.
    pub disk_slowness: Micros,
    /// No disk job ends before this true time.
    pub disk_stuck_until: Micros,
    pub(super) compiler_free_at: Micros,
    /// It has left the cluster, and never starts again.
    pub is_scrapped: bool,
    /// Its disk is from another world, whose maps say nothing of this one.
    pub is_stranger: bool,
    /// The map that it joined with, and the newest that it has had. A server keeps that in a file.
    first_map: Arc<ShardMap>,
    newest_map: Arc<ShardMap>,
    site: lanternfall_log::Site,
    pub(super) life: u32,
    process: Option<Process>,
}

struct Process {
    node: Node,
    inspector: Inspector,
    inbox: Vec<Input>,
    unread_bytes: usize,
    /// Its output that the socket to the switch has no room for, and how much that socket holds.
    commands: Commands,
    written_bytes: usize,
    /// The life of the switch that it last attached to.
    attached_to: Option<u32>,
    open_clients: Set<ClientIndex>,
    wake_at: Micros,
    rests_until: Micros,
    /// The first job of each lane is running.
    lanes: [VecDeque<DiskJob>; 6],
    paused_until: Micros,
    /// A pause that will begin in the next step that has something to send.
    pause_in_step: Option<Micros>,
    /// With the stamp of their step.
    unsent: (Vec<Output>, Micros),
    clock_checks: super::checks_of_clocks::OpenChecks,
}

impl Host {
    /// The counted time that its scripts have had on its core.
    pub fn script_cpu_ns(&self) -> u64 {
        self.process.iter().flat_map(|process| process.node.script_uses()).map(|used| used.cpu_ns).sum()
    }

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

    /// Gives a node that is down the folder that it had in another world.
    pub fn take_folder_of(&mut self, other: &Host) {
        (self.disk, self.newest_map, self.is_stranger) = (other.disk.clone(), other.newest_map.clone(), true);
    }

    /// Gives a node that is down an empty folder.
    pub fn empty_folder(&mut self) {
        (self.disk, self.is_stranger) = (SimDisk::default(), false);
        self.forget_map();
    }

    /// Leaves a node that is down an empty folder, and returns what it had.
    pub fn unmount_folder(&mut self) -> (SimDisk, Arc<ShardMap>) {
        (std::mem::take(&mut self.disk), std::mem::replace(&mut self.newest_map, self.first_map.clone()))
    }

    pub fn mount_folder(&mut self, folder: (SimDisk, Arc<ShardMap>)) {
        (self.disk, self.newest_map) = folder;
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.node.status())
    }

    /// The running core. Call `Cluster::wake` after changing it.
    pub fn node_mut(&mut self) -> Option<&mut Node> {
        self.process.as_mut().map(|process| &mut process.node)
    }
}

impl Cluster {
    /// For every node, also for those that start later.
    pub fn set_resources(&mut self, resources: lanternfall_world::Resources) {
        self.setup.resources = resources;
        for node in self.nodes() {
            self.host_mut(node).node_mut().into_iter().for_each(|core| core.set_resources(resources));
        }
    }

    /// Has every owner's ledger compared with its log, as happens at each snapshot.
    pub fn audit_owners(&mut self) {
        for node in self.nodes() {
            self.host_mut(node).node_mut().into_iter().for_each(|node| node.log().request_snapshots());
        }
    }

    /// What the log's rounds have done in all processes so far.
    pub fn census_of_rounds(&self) -> lanternfall_log::Census {
        let mut census = self.ended_rounds;
        self.hosts.values().flat_map(|host| &host.process).for_each(|it| census.add(it.node.census_of_rounds()));
        census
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
                largest_step: (0, 0),
                compiler_free_at: 0,
                machine,
                formats: self.setup.formats,
                disk,
                disk_slowness: 0,
                disk_stuck_until: 0,
                is_scrapped: false,
                is_stranger: false,
                first_map: self.map.clone(),
                newest_map: self.map.clone(),
                site: Default::default(),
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
            site: self.host(id).site,
            formats: self.host(id).formats,
            founding: self.setup.map.clone(),
            founding_wait: self.setup.founding_wait,
            snapshot_after_bytes: self.setup.snapshot_after_bytes,
            capacities: self.setup.capacities,
            makes_bare_names: self.setup.makes_bare_names,
            watchdog: self.setup.has_stopwatch.then_some(stopwatch::read),
        };
        let machine = self.host(id).machine;
        if !self.machine(machine).has_power {
            self.start_switch(machine);
        }
        self.contract.note_all_reset(id.into());
        let now = self.machine(machine).clock.monotonic(self.now);
        let (has_generation_counter, clocks_count_pauses) =
            (self.setup.has_generation_counter, self.setup.clocks_count_pauses);
        let resources = self.setup.resources;
        let host = self.host_mut(id);
        let mut node = match Node::open(config, &mut host.disk, now) {
            Ok(node) => node,
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                return self.tell(format!("node {id} cannot start on a full disk"));
            }
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                return self.tell(format!("node {id} does not start: {error}"));
            }
            Err(error) => panic!("node {id} cannot open its disk: {error}"),
        };
        if has_generation_counter {
            node.log().note_generation_counter();
        }
        if clocks_count_pauses {
            node.trust_clocks();
        }
        node.set_resources(resources);
        node.handle_bulletin(Bulletin::Map(MapNews::Whole(host.newest_map.clone())));
        node.handle_bulletin(Bulletin::Revoked(host.disk.revoked.clone()));
        node.handle_revocations_saved(node.directory().revoked.tally());
        host.process = Some(Process {
            node,
            inspector: Inspector::default(),
            inbox: Vec::new(),
            unread_bytes: 0,
            commands: Commands::default(),
            written_bytes: 0,
            attached_to: None,
            open_clients: Set::default(),
            wake_at: Micros::MAX,
            rests_until: 0,
            lanes: Default::default(),
            paused_until: 0,
            pause_in_step: None,
            clock_checks: Default::default(),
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
        host.process.iter().for_each(|process| self.ended_rounds.add(process.node.census_of_rounds()));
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

    /// The node's process stalls, and a twin runs on a copy of its folder until `meanwhile` ends.
    pub fn with_twin(&mut self, node: NodeId, meanwhile: impl FnOnce(&mut Cluster)) {
        let is_idle = |process: &Process| process.lanes.iter().all(VecDeque::is_empty) && process.inbox.is_empty();
        assert!(self.run_until(SECOND, |cluster| cluster.host(node).process.as_ref().is_some_and(is_idle)));
        self.give_switch(self.host(node).machine, machine::Input::Detach(node));
        let host = self.host_mut(node);
        let (first, folder) = (host.process.take(), (host.disk.clone(), host.newest_map.clone()));
        let site = std::mem::replace(&mut host.site, lanternfall_log::Site(u64::from(host.life) + 1));
        self.stop_node(node, Crash::Kill);
        self.start(node);
        meanwhile(self);
        self.stop_node(node, Crash::Kill);
        let host = self.host_mut(node);
        host.mount_folder(folder);
        host.site = site;
        host.process = first.map(|process| Process { attached_to: None, wake_at: Micros::MAX, ..process });
        self.wake(node);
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
}
