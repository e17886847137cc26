//! Stations joined by pipes that delay, stall and break, each on a clock of its own.

use crate::ends::{BEACON, End, Ends};
use fastrand::Rng;
use lanternfall_grid::*;
use lanternfall_model::{Formats, MS, Micros, NodeId, NodeInfo, SECOND, ShardMap};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

const TICK: Micros = 200;
pub const NODES_PER_MACHINE: usize = 2;

enum Logic {
    Switch(Box<Switch>),
    Uplink(Box<Uplink>),
}

pub struct Host {
    logic: Logic,
    id: StationId,
    /// In parts per thousand of true time.
    clock_rate: u64,
    clock_start: Micros,
    pub is_paused: bool,
    /// Whether the sockets to it take nothing more.
    pub is_full: bool,
    /// How long packets wait for it.
    pub lag: Micros,
    inbox: VecDeque<(Micros, LinkId, Vec<u8>)>,
    /// Packets that wait behind a cut.
    stalled: Vec<(LinkId, Vec<u8>)>,
}

impl Host {
    fn clock_at(&self, time: Micros) -> Micros {
        self.clock_start + time * self.clock_rate / 1_000
    }
}

#[derive(Default)]
struct Output {
    dials: Vec<StationId>,
    closed: Vec<LinkId>,
    packets: Vec<(LinkId, Vec<u8>)>,
    batches: Vec<(NodeId, Vec<u8>)>,
    paused_nodes: BTreeSet<NodeId>,
    full_links: Vec<LinkId>,
}

impl Wires for Output {
    fn dial(&mut self, machine: StationId, _: &str) {
        self.dials.push(machine);
    }

    fn close(&mut self, link: LinkId) {
        self.closed.push(link);
    }

    fn has_room(&self, link: LinkId) -> bool {
        !self.full_links.contains(&link)
    }

    fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        self.packets.push((link, packet.concat()));
    }
}

impl NodeWires for Output {
    fn node_has_room(&self, node: NodeId) -> bool {
        !self.paused_nodes.contains(&node)
    }

    fn deliver(&mut self, node: NodeId, batch: &[&[u8]]) {
        self.batches.push((node, batch.concat()));
    }
}

/// A packet on the slow line.
struct Transit {
    to: usize,
    link: LinkId,
    bits_left: u64,
    packet: Vec<u8>,
}

/// Hosts are numbered from 0, machines first.
pub struct Net {
    pub now: Micros,
    pub random: Rng,
    pub delay: Micros,
    pub dial_timeout: Micros,
    pub hosts: Vec<Host>,
    pub machines: usize,
    pub ends: Ends,
    pub cuts: BTreeSet<(usize, usize)>,
    pub paused_nodes: BTreeSet<NodeId>,
    pub open: BTreeSet<(NodeId, usize)>,
    pub map: Arc<ShardMap>,
    /// A host whose links share a line that loses nothing, and that line's megabits a second each way.
    pub slow_line: Option<(usize, u64)>,
    /// What is on that line, outward and inward.
    transits: [Vec<Transit>; 2],
    settings: Settings,
    links: BTreeMap<LinkId, (usize, usize)>,
    last_link: LinkId,
    dials: Vec<(Micros, usize, usize)>,
}

fn address(machine: usize) -> String {
    format!("m{machine}:1")
}

pub fn machine_of(node: NodeId) -> usize {
    (node as usize - 1) / NODES_PER_MACHINE
}

pub fn map_of(machines: usize, row_length: usize, version: u64) -> Arc<ShardMap> {
    let node = |id| {
        let [http, machine, zone] = Default::default();
        NodeInfo {
            id,
            address: address(machine_of(id)),
            http,
            machine,
            zone,
            cell: (machine_of(id) / row_length) as u32,
        }
    };
    let nodes = (1..=(machines * NODES_PER_MACHINE) as NodeId).map(node).collect();
    Arc::new(ShardMap { version, nodes, format: Formats::OF_THIS_BUILD.newest, ..ShardMap::default() })
}

impl Net {
    /// Its links are open when this returns.
    pub fn new(seed: u64, machines: usize, row_length: usize, clients: usize, settings: Settings) -> Net {
        let mut net = Net {
            now: 0,
            random: Rng::with_seed(seed),
            delay: 200,
            dial_timeout: 500 * MS,
            hosts: Vec::new(),
            machines,
            ends: Ends::default(),
            cuts: BTreeSet::new(),
            paused_nodes: BTreeSet::new(),
            open: BTreeSet::new(),
            map: map_of(machines, row_length, 1),
            slow_line: None,
            transits: Default::default(),
            settings,
            links: BTreeMap::new(),
            last_link: 0,
            dials: Vec::new(),
        };
        for host in 0..machines + clients {
            let id = if host < machines { machine_id(&address(host)) } else { client_id(host as u64) };
            let (clock_rate, clock_start) = (net.random.u64(990..=1010), net.random.u64(1..100 * SECOND));
            let (logic, inbox, stalled) = (net.start(host, clock_start), VecDeque::new(), Vec::new());
            let (is_paused, is_full, lag) = Default::default();
            net.hosts.push(Host { logic, id, clock_rate, clock_start, is_paused, is_full, lag, inbox, stalled });
        }
        net.run(400 * MS, |_| {});
        net.ends.resets = 0;
        net
    }

    fn start(&mut self, host: usize, now: Micros) -> Logic {
        if host < self.machines {
            let mut switch = Switch::new(&address(host), self.random.u64(..), self.settings);
            switch.set_map(now, self.map.clone());
            self.nodes().filter(|node| machine_of(*node) == host).for_each(|node| switch.attach(now, node));
            return Logic::Switch(Box::new(switch));
        }
        let (id, first) = (client_id(host as u64), machine_id(&address(self.random.usize(..self.machines))));
        let mut uplink = Uplink::new(id, first, false, vec![host as u8], self.random.u64(..), self.settings);
        uplink.set_map(now, &self.map);
        Logic::Uplink(Box::new(uplink))
    }

    /// Makes a client that has sent nothing yet link to this machine alone, as an HTTP gateway does.
    pub fn pin(&mut self, client: usize, machine: usize) {
        self.break_links_of(client);
        let (id, way) = (self.hosts[client].id, self.hosts[machine].id);
        let mut uplink = Uplink::new(id, way, true, vec![client as u8], self.random.u64(..), self.settings);
        uplink.set_map(self.clock_at(client, self.now), &self.map);
        self.hosts[client].logic = Logic::Uplink(Box::new(uplink));
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        1..=(self.machines * NODES_PER_MACHINE) as NodeId
    }

    fn clock_at(&self, host: usize, time: Micros) -> Micros {
        self.hosts[host].clock_at(time)
    }

    pub fn switch(&mut self, machine: usize) -> (Micros, &mut Switch) {
        let now = self.clock_at(machine, self.now);
        let Logic::Switch(switch) = &mut self.hosts[machine].logic else { panic!("not a machine") };
        (now, switch)
    }

    pub fn uplink(&mut self, client: usize) -> (Micros, &mut Uplink) {
        let now = self.clock_at(client, self.now);
        let Logic::Uplink(uplink) = &mut self.hosts[client].logic else { panic!("not a client") };
        (now, uplink)
    }

    pub fn host_with_id(&self, id: StationId) -> usize {
        self.hosts.iter().position(|host| host.id == id).unwrap()
    }

    fn break_links_of(&mut self, host: usize) {
        let links = self.links.iter().filter(|(_, (a, b))| *a == host || *b == host);
        links.map(|(link, _)| *link).collect::<Vec<_>>().into_iter().for_each(|link| self.break_link(link));
    }

    pub fn restart(&mut self, machine: usize) {
        self.break_links_of(machine);
        self.dials.retain(|(_, from, _)| *from != machine);
        self.nodes()
            .filter(|it| machine_of(*it) == machine)
            .for_each(|it| self.ends.excuse_first_frames(End::Node(it)));
        self.hosts[machine].logic = self.start(machine, self.clock_at(machine, self.now));
    }

    /// Pauses a host. If that is hidden, its clock stands still too.
    pub fn pause_for(&mut self, host: usize, span: Micros, is_hidden: bool) {
        let before = self.clock_at(host, self.now);
        self.hosts[host].is_paused = true;
        self.run(span, |_| {});
        self.hosts[host].is_paused = false;
        if is_hidden {
            self.hosts[host].clock_start -= self.clock_at(host, self.now) - before;
        }
    }

    pub fn break_any_link(&mut self) {
        if let Some(link) = self.random.choice(self.links.keys().copied()) {
            self.break_link(link);
        }
    }

    fn break_link(&mut self, link: LinkId) {
        for host in self.links.remove(&link).into_iter().flat_map(|(a, b)| [a, b]) {
            let now = self.clock_at(host, self.now);
            match &mut self.hosts[host].logic {
                Logic::Switch(switch) => switch.link_closed(now, link),
                Logic::Uplink(uplink) => uplink.link_closed(now, link),
            }
        }
    }

    fn is_cut(&self, a: usize, b: usize) -> bool {
        self.cuts.contains(&(a, b)) || self.cuts.contains(&(b, a))
    }

    pub fn is_running(&self, end: End) -> bool {
        match end {
            End::Node(node) => !self.hosts[machine_of(node)].is_paused && !self.paused_nodes.contains(&node),
            End::Client(client) => !self.hosts[client].is_paused,
        }
    }

    /// Several receivers make a multicast. A node sends only to clients that it has open.
    pub fn send(&mut self, from: End, to: &[End], class: Class, bytes: usize) {
        let is_closed = matches!((from, to), (End::Node(node), [End::Client(it)]) if !self.open.contains(&(node, *it)));
        if is_closed || !self.is_running(from) {
            return;
        }
        let frame = self.ends.frame(self.now, from, to, class, bytes);
        let nodes: Vec<_> =
            to.iter().filter_map(|end| if let End::Node(it) = end { Some(*it) } else { None }).collect();
        let from = match from {
            End::Node(node) => node,
            End::Client(client) => {
                let (now, uplink) = self.uplink(client);
                return uplink.send(now, nodes[0], &frame);
            }
        };
        let mut commands = Commands::default();
        commands.set_stamp(self.clock_at(machine_of(from), self.now));
        match to {
            [End::Client(client)] => commands.send_to_client(self.hosts[*client].id, &frame),
            [End::Node(node)] => commands.send(*node, class, &frame),
            _ => commands.multicast(&nodes, class, &frame),
        }
        let (now, switch) = self.switch(machine_of(from));
        let mut batch = Vec::new();
        commands.take_batch(&mut batch);
        switch.handle_commands(now, from, &batch).unwrap();
    }

    pub fn beacon(&mut self, from: NodeId, to: NodeId, number: u64) {
        let (mut commands, mut batch) = (Commands::default(), Vec::new());
        commands.beacon(&[to], number, &self.ends.beacon(End::Node(from), End::Node(to)));
        commands.take_batch(&mut batch);
        let (now, switch) = self.switch(machine_of(from));
        switch.handle_commands(now, from, &batch).unwrap();
    }

    pub fn run(&mut self, span: Micros, mut each_tick: impl FnMut(&mut Net)) {
        for _ in 0..span / TICK {
            self.now += TICK;
            each_tick(self);
            self.finish_dials();
            (0..2).for_each(|way| self.advance_line(way));
            (0..self.hosts.len()).for_each(|host| self.step(host));
        }
    }

    fn finish_dials(&mut self) {
        for (began, from, to) in std::mem::take(&mut self.dials) {
            let can_open = !self.is_cut(from, to) && !self.hosts[to].is_paused;
            let wait = if can_open { 4 * self.delay } else { self.dial_timeout };
            if self.now < began + wait || self.hosts[from].is_paused {
                self.dials.push((began, from, to));
                continue;
            }
            self.last_link += 1;
            let (link, [from_id, to_id]) = (self.last_link, [from, to].map(|host| self.hosts[host].id));
            let now = self.clock_at(from, self.now);
            match (&mut self.hosts[from].logic, can_open) {
                (Logic::Switch(switch), true) => switch.link_opened(now, link, to_id, Opening::Dialled),
                (Logic::Uplink(uplink), true) => uplink.link_opened(now, link, to_id),
                (Logic::Switch(switch), false) => switch.dial_failed(now, to_id),
                (Logic::Uplink(uplink), false) => uplink.dial_failed(now, to_id),
            }
            if can_open {
                self.links.insert(link, (from, to));
                let (now, switch) = self.switch(to);
                switch.link_opened(now, link, from_id, Opening::Accepted);
            }
        }
    }

    /// Each link's oldest packet gets an equal share of the line.
    fn advance_line(&mut self, way: usize) {
        let Some((_, mbit_per_s)) = self.slow_line else { return };
        let mut links = BTreeSet::new();
        let mut moving = Vec::from_iter(self.transits[way].iter_mut().filter(|it| links.insert(it.link)));
        for Transit { to, link, bits_left, .. } in &mut moving {
            *bits_left = bits_left.saturating_sub(TICK * mbit_per_s / links.len() as u64);
            if *bits_left > 0 && self.now.is_multiple_of(20 * MS) {
                let now = self.hosts[*to].clock_at(self.now);
                match &mut self.hosts[*to].logic {
                    Logic::Switch(switch) => switch.handle_part(now, *link),
                    Logic::Uplink(uplink) => uplink.handle_part(now, *link),
                }
            }
        }
        for Transit { to, link, packet, .. } in self.transits[way].extract_if(.., |it| it.bits_left == 0) {
            self.hosts[to].inbox.push_back((self.now + self.delay, link, packet));
        }
    }

    fn step(&mut self, index: usize) {
        let (now, true_now) = (self.clock_at(index, self.now), self.now);
        let full = self.links.iter().filter(|(_, (a, b))| self.hosts[*a].is_full || self.hosts[*b].is_full);
        let full_links = full.map(|(link, _)| *link).collect();
        let host = &mut self.hosts[index];
        if host.is_paused {
            return;
        }
        let mut output = Output { paused_nodes: self.paused_nodes.clone(), full_links, ..Output::default() };
        output.packets = std::mem::take(&mut host.stalled);
        while let Some((_, link, packet)) = host.inbox.pop_front_if(|(arrival, ..)| *arrival + host.lag <= true_now) {
            match &mut host.logic {
                Logic::Switch(switch) => switch.handle_packet(now, link, &packet).unwrap(),
                Logic::Uplink(uplink) => uplink.handle_packet(now, link, &packet).unwrap(),
            }
        }
        match &mut host.logic {
            Logic::Switch(switch) if now >= switch.deadline() => switch.step(now, &mut output),
            Logic::Switch(_) => {}
            Logic::Uplink(uplink) => {
                if now >= uplink.deadline() {
                    uplink.step(now, &mut output);
                }
                while let Some(arrival) = uplink.poll_arrival() {
                    match arrival {
                        Arrival::Frame { from, frame } => {
                            _ = self.ends.receive(true_now, End::Node(from), End::Client(index), &frame)
                        }
                        Arrival::Reset(node) => self.ends.reset(End::Client(index), End::Node(node), Class::Requests),
                    }
                }
            }
        }
        output.closed.into_iter().for_each(|link| self.break_link(link));
        for machine in output.dials {
            self.dials.push((true_now, index, self.host_with_id(machine)));
        }
        for (link, packet) in output.packets {
            let Some(peer) = self.links.get(&link).map(|(a, b)| a + b - index) else { continue };
            let slow_way = self.slow_line.and_then(|(host, _)| [index, peer].iter().position(|end| *end == host));
            match (self.is_cut(index, peer), slow_way) {
                (true, _) => self.hosts[index].stalled.push((link, packet)),
                (false, Some(way)) => {
                    self.transits[way].push(Transit { to: peer, link, bits_left: 8 * packet.len() as u64, packet })
                }
                (false, None) => self.hosts[peer].inbox.push_back((true_now + self.delay, link, packet)),
            }
        }
        for (node, batch) in output.batches {
            deliveries(&batch).for_each(|delivery| self.deliver(node, delivery.unwrap()));
        }
    }

    fn deliver(&mut self, node: NodeId, delivery: Delivery) {
        let me = End::Node(node);
        match delivery {
            Delivery::Frame { from, frame: [BEACON, rest @ ..], .. } => {
                self.ends.receive_beacon(End::Node(from), me, rest)
            }
            Delivery::Frame { from, sent_after, frame } => {
                let sent_at = self.ends.receive(self.now, End::Node(from), me, frame);
                assert!(sent_after <= self.clock_at(machine_of(node), sent_at), "a frame seems younger than it is");
            }
            Delivery::Reset { class, nodes } => nodes.iter().for_each(|it| self.ends.reset(me, End::Node(*it), class)),
            Delivery::SecondReading => panic!("none was asked for"),
            Delivery::Beat(beat) | Delivery::FirstReading(beat) => {
                let (mut commands, mut batch) = (Commands::default(), Vec::new());
                commands.answer(beat);
                commands.take_batch(&mut batch);
                let (now, switch) = self.switch(machine_of(node));
                switch.handle_commands(now, node, &batch).unwrap();
            }
            Delivery::ResetAll => {
                self.open.retain(|(open_at, _)| *open_at != node);
                for other in self.nodes().map(End::Node).chain((self.machines..self.hosts.len()).map(End::Client)) {
                    Class::ALL.into_iter().for_each(|class| self.ends.reset(me, other, class));
                }
            }
            Delivery::Opened { client, credentials } => {
                assert_eq!(credentials, [self.host_with_id(client) as u8]);
                assert!(self.open.insert((node, self.host_with_id(client))), "opened twice");
            }
            Delivery::ClientFrame { client, frame } => {
                assert!(self.open.contains(&(node, self.host_with_id(client))), "a frame from a closed client");
                self.ends.receive(self.now, End::Client(self.host_with_id(client)), me, frame);
            }
            Delivery::Closed { client } => {
                assert!(self.open.remove(&(node, self.host_with_id(client))), "closed twice");
                self.ends.reset(me, End::Client(self.host_with_id(client)), Class::Requests);
            }
        }
    }
}
