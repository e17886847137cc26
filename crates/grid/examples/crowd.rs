//! Times the switches of a large fleet on one core, with no sockets. The traffic has the shape of the standard mix.
//!
//! `cargo run --profile quick -p lanternfall-grid --example crowd -- MACHINES CLIENTS EVENTS_PER_MACHINE_S`
//!
//! Time is simulated, and nodes answer at once. The switches take turns, so each begins its beat with a cold cache.

use fastrand::Rng;
use lanternfall_grid::*;
use lanternfall_model::{Formats, MS, Map, Micros, NodeId, NodeInfo, SECOND, ShardMap};
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES_PER_MACHINE: usize = 5;
const TICK: Micros = 250;
/// Channels use every path for two seconds after they open. A light load gets them past that.
const SETTLING: Micros = 3 * SECOND;
const WARMING: Micros = 40 * MS;
const WATERMARK_INTERVAL: Micros = 80 * MS;

const REQUEST: [u8; 80] = [0; 80];
const ANSWER: [u8; 24] = [0; 24];
/// A fetch, a letter or a vote, which its receiver answers.
const QUESTION: [u8; 48] = [1; 48];
const QUESTIONS_PER_EVENT: f64 = 0.1;
const UPDATE: [u8; 160] = [0; 160];
const UPDATES_PER_EVENT: f64 = 0.5;
const WATERMARK: [u8; 15] = [0; 15];
const LOGGED_BYTES_PER_EVENT: usize = 60;
const FOLLOWERS: usize = 3;

/// What one station's step asks for.
#[derive(Default)]
struct Output {
    dials: Vec<StationId>,
    /// Packets and batches lie here one after another, as they would in the kernel.
    bytes: Vec<u8>,
    packets: Vec<(LinkId, std::ops::Range<usize>)>,
    batches: Vec<(NodeId, std::ops::Range<usize>)>,
}

impl Output {
    fn append(&mut self, slices: &[&[u8]]) -> std::ops::Range<usize> {
        let start = self.bytes.len();
        slices.iter().for_each(|slice| self.bytes.extend_from_slice(slice));
        start..self.bytes.len()
    }
}

impl Wires for Output {
    fn dial(&mut self, machine: StationId, _: &str) {
        self.dials.push(machine);
    }

    fn close(&mut self, _: LinkId) {}

    fn has_room(&self, _: LinkId) -> bool {
        true
    }

    fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        let place = self.append(packet);
        self.packets.push((link, place));
    }
}

impl NodeWires for Output {
    fn node_has_room(&self, _: NodeId) -> bool {
        true
    }

    fn deliver(&mut self, node: NodeId, batch: &[&[u8]]) {
        let place = self.append(batch);
        self.batches.push((node, place));
    }
}

#[derive(Default)]
struct Node {
    commands: Commands,
    events_since_watermark: f64,
    watermarks: u64,
}

#[derive(Default)]
struct Spent {
    on_packets: Duration,
    on_commands: Duration,
    on_steps: Duration,
    in_clients: Duration,
    events: u64,
}

/// Stations are numbered from 0, machines first.
struct Fleet {
    now: Micros,
    random: Rng,
    switches: Vec<Switch>,
    uplinks: Vec<Uplink>,
    nodes: Vec<Node>,
    numbers: Map<StationId, usize>,
    /// The two stations of each link.
    links: Vec<[usize; 2]>,
    inboxes: Vec<Vec<(LinkId, Vec<u8>)>>,
    output: Output,
    spent: Spent,
}

fn address(machine: usize) -> String {
    format!("m{machine}:1")
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("it is not negative");
    let began = cpu_time();
    let outcome = work();
    *total += cpu_time() - began;
    outcome
}

impl Fleet {
    fn new(machines: usize, clients: usize, settings: Settings) -> Fleet {
        let node = |id: usize| {
            let (machine, [http, name, zone]) = (id / NODES_PER_MACHINE, Default::default());
            let cell = (machine / row_length(machines)) as u32;
            NodeInfo { id: id as NodeId, address: address(machine), http, machine: name, zone, cell }
        };
        let nodes = (0..machines * NODES_PER_MACHINE).map(node).collect();
        let map =
            Arc::new(ShardMap { version: 1, nodes, format: Formats::OF_THIS_BUILD.newest, ..ShardMap::default() });
        let mut random = Rng::with_seed(1);
        let switches = Vec::from_iter((0..machines).map(|machine| {
            let mut switch = Switch::new(&address(machine), random.u64(..), settings);
            switch.set_map(1, map.clone());
            (0..NODES_PER_MACHINE).for_each(|at| switch.attach(1, (machine * NODES_PER_MACHINE + at) as NodeId));
            switch
        }));
        let client_ids = || (0..clients as u64).map(client_id);
        let uplinks = Vec::from_iter(client_ids().map(|id| {
            let first = switches[random.usize(..machines)].id();
            let mut uplink = Uplink::new(id, first, false, vec![0; 64], random.u64(..), settings);
            uplink.set_map(1, &map);
            uplink
        }));
        Fleet {
            now: 1,
            numbers: switches.iter().map(Switch::id).chain(client_ids()).zip(0..).collect(),
            nodes: map.nodes.iter().map(|_| Node::default()).collect(),
            inboxes: vec![Vec::new(); machines + clients],
            random,
            switches,
            uplinks,
            links: Vec::new(),
            output: Output::default(),
            spent: Spent::default(),
        }
    }

    /// A whole number that is `mean` on average.
    fn about(&mut self, mean: f64) -> usize {
        (mean + self.random.f64()) as usize
    }

    fn any_node(&mut self) -> NodeId {
        self.random.usize(..self.nodes.len()) as NodeId
    }

    fn run(&mut self, span: Micros, events_per_client_s: f64, has_watermarks: bool) {
        for _ in 0..span / TICK {
            self.now += TICK;
            (0..self.switches.len()).for_each(|machine| self.step_machine(machine, has_watermarks));
            // A driver sends once in a millisecond.
            for client in (0..self.uplinks.len()).skip((self.now % MS / TICK) as usize).step_by((MS / TICK) as usize) {
                self.step_client(client, events_per_client_s / 1_000.0);
            }
        }
    }

    fn step_client(&mut self, client: usize, events: f64) {
        let (now, station) = (self.now, self.switches.len() + client);
        let nodes = Vec::from_iter((0..self.about(events)).map(|_| self.any_node()));
        let uplink = &mut self.uplinks[client];
        timed(&mut self.spent.in_clients, || {
            for (link, packet) in self.inboxes[station].drain(..) {
                uplink.handle_packet(now, link, &packet).expect("a packet is well formed");
            }
            self.spent.events += std::iter::from_fn(|| uplink.poll_arrival()).count() as u64;
            nodes.into_iter().for_each(|node| uplink.send(now, node, &REQUEST));
            uplink.step(now, &mut self.output);
        });
        self.carry_output(station, false);
    }

    fn step_machine(&mut self, machine: usize, has_watermarks: bool) {
        let (now, switch) = (self.now, &mut self.switches[machine]);
        if switch.period().is_some() && now < switch.deadline() {
            return;
        }
        // A socket's read leaves its bytes in the cache.
        let packets = Vec::from_iter(self.inboxes[machine].drain(..).map(|(link, packet)| (link, packet.to_vec())));
        if !packets.is_empty() {
            let take_all = || packets.iter().try_for_each(|(link, packet)| switch.handle_packet(now, *link, packet));
            timed(&mut self.spent.on_packets, take_all).expect("packets are well formed");
        }
        for _ in 0..2 {
            if now >= self.switches[machine].deadline() {
                timed(&mut self.spent.on_steps, || self.switches[machine].step(now, &mut self.output));
                self.carry_output(machine, has_watermarks);
            }
        }
    }

    fn carry_output(&mut self, station: usize, has_watermarks: bool) {
        let mut output = std::mem::take(&mut self.output);
        output.dials.drain(..).for_each(|machine| self.connect(station, self.numbers[&machine]));
        for (link, place) in output.packets.drain(..) {
            let [one, other] = self.links[link as usize];
            self.inboxes[one + other - station].push((link, output.bytes[place].to_vec()));
        }
        for (node, place) in output.batches.drain(..) {
            self.take_turn(node, &output.bytes[place], has_watermarks);
        }
        output.bytes.clear();
        self.output = output;
    }

    fn connect(&mut self, from: usize, to: usize) {
        let (now, link, to_id) = (self.now, self.links.len() as LinkId, self.switches[to].id());
        self.links.push([from, to]);
        let from_id = match from.checked_sub(self.switches.len()) {
            Some(client) => {
                self.uplinks[client].link_opened(now, link, to_id);
                client_id(client as u64)
            }
            None => {
                self.switches[from].link_opened(now, link, to_id, Opening::Dialled);
                self.switches[from].id()
            }
        };
        self.switches[to].link_opened(now, link, from_id, Opening::Accepted);
    }

    fn take_turn(&mut self, id: NodeId, batch: &[u8], has_watermarks: bool) {
        let (now, machine) = (self.now, id as usize / NODES_PER_MACHINE);
        let mut node = std::mem::take(&mut self.nodes[id as usize]);
        node.commands.set_stamp(now);
        let mut events = 0;
        for delivery in deliveries(batch) {
            match delivery.expect("a batch is well formed") {
                Delivery::ClientFrame { client, .. } => {
                    events += 1;
                    node.commands.send_to_client(client, &ANSWER);
                }
                Delivery::Frame { from, frame: [1, ..], .. } => node.commands.send(from, Class::Requests, &REQUEST),
                Delivery::Frame { from, frame: [2, ..], .. } => node.commands.send(from, Class::Log, &ANSWER),
                Delivery::Beat(beat) => node.commands.answer(beat),
                _ => {}
            }
        }
        for _ in 0..self.about(events as f64 * QUESTIONS_PER_EVENT) {
            node.commands.send(self.any_node(), Class::Requests, &QUESTION);
        }
        let row = row_length(self.switches.len());
        for step in (1..=FOLLOWERS).filter(|_| events > 0) {
            let follower = (machine / row * row + (machine + step) % row) % self.switches.len();
            let follower = follower * NODES_PER_MACHINE + id as usize % NODES_PER_MACHINE;
            node.commands.send(follower as NodeId, Class::Log, &vec![2; events * LOGGED_BYTES_PER_EVENT]);
        }
        node.events_since_watermark += events as f64;
        // Machines are out of step here, so that any 80 ms has the same work.
        let number =
            (now + machine as Micros * WATERMARK_INTERVAL / self.switches.len() as Micros) / WATERMARK_INTERVAL;
        if std::mem::replace(&mut node.watermarks, number) != number {
            for _ in 0..self.about(std::mem::take(&mut node.events_since_watermark) * UPDATES_PER_EVENT) {
                node.commands.send(self.any_node(), Class::Streams, &UPDATE);
            }
            if has_watermarks {
                node.commands.beacon(&Vec::from_iter(0..self.nodes.len() as NodeId), number, &WATERMARK);
            }
        }
        let mut batch = Vec::new();
        while node.commands.take_batch(&mut batch) {
            let outcome =
                timed(&mut self.spent.on_commands, || self.switches[machine].handle_commands(now, id, &batch));
            outcome.expect("commands are well formed");
        }
        self.nodes[id as usize] = node;
    }

    fn totals(&self) -> [u64; 6] {
        let counts = |it: Counters| {
            [it.bundles_sent, it.bundles_forwarded, it.bytes_sent, it.packets_sent, it.beats, it.timeouts]
        };
        let each = self.switches.iter().map(|switch| counts(switch.counters()));
        each.fold([0; 6], |sums, counts| std::array::from_fn(|at| sums[at] + counts[at]))
    }
}

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|word| word.parse::<usize>().expect("a number")));
    let [machines, clients, rate] = numbers[..] else { panic!("usage: crowd MACHINES CLIENTS EVENTS_PER_MACHINE_S") };
    let client_rate = (machines * rate) as f64 / clients as f64;
    // The light load must lead to the links that the full one would.
    let has_shortcuts = client_rate >= (Settings::default().shortcut_frames_per_s * row_length(machines) as u64) as f64;
    let shortcut_frames_per_s = if has_shortcuts { 0 } else { u32::MAX.into() };
    let mut fleet = Fleet::new(machines, clients, Settings { shortcut_frames_per_s, ..Settings::default() });
    fleet.run(SETTLING / 3, 8.0 * machines as f64, false);
    fleet.run(SETTLING, 0.0, false);
    fleet.run(WARMING, client_rate, true);
    fleet.spent = Spent::default();
    let before = fleet.totals();
    measure(&mut fleet, client_rate);

    let Spent { on_packets, on_commands, on_steps, in_clients, events } = fleet.spent;
    let [sent, forwarded, bytes, packets, beats, timeouts] =
        std::array::from_fn(|at| (fleet.totals()[at] - before[at]) as f64);
    let (events, machine_s) = (events as f64, (machines as Micros * WATERMARK_INTERVAL) as f64 / SECOND as f64);
    let us = |time: Duration| time.as_secs_f64() * 1e6 / events;
    println!(
        "a machine, a second: {:.0} events, {:.0} packets, {:.0} beats, {:.0} timeouts",
        events / machine_s,
        packets / machine_s,
        beats / machine_s,
        timeouts / machine_s
    );
    println!(
        "an event: {:.2} bundles sent, {:.2} forwarded, {:.0} bytes",
        sent / events,
        forwarded / events,
        bytes / events
    );
    println!(
        "an event's µs: switches {:.2} (packets {:.2}, commands {:.2}, steps {:.2}), uplinks {:.2}",
        us(on_packets + on_commands + on_steps),
        us(on_packets),
        us(on_commands),
        us(on_steps),
        us(in_clients)
    );
}

/// A function of its own, so that a profiler can leave the rest out.
#[inline(never)]
fn measure(fleet: &mut Fleet, events_per_client_s: f64) {
    fleet.run(WATERMARK_INTERVAL, events_per_client_s, true);
}
