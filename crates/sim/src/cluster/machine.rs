//! One machine: its clock, and the process that drives its switch as the server does.

use super::links::{LinkWires, News, Signal};
use super::{Address, Clock, Cluster, Crash, Event, Host, MachineNumber, Processor};
use lanternfall_grid::{Counters, LinkId, NodeWires, Opening, StationId, Switch, Wires, machine_id};
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND};
use std::collections::BTreeMap;

/// The longest that input waits for a switch.
const SWITCH_DELAY: Micros = 20;

pub(super) enum Input {
    Link(LinkId, Signal),
    /// With the life of the node's process, and its map.
    /// With the node's life, and its first batch of commands.
    Attach(NodeId, u32, Vec<u8>),
    Detach(NodeId),
    Commands(NodeId, Vec<u8>),
}

pub struct Machine {
    /// Its nodes and its switch all read it.
    pub clock: Clock,
    pub processor: Processor,
    pub nodes: Vec<NodeId>,
    pub(super) id: StationId,
    pub(super) has_power: bool,
    /// Empty while the map names the machine and none of its nodes has been started.
    address: String,
    life: u32,
    process: Option<Box<Process>>,
}

struct Process {
    switch: Switch,
    inbox: Vec<Input>,
    attached: Map<NodeId, u32>,
    is_roused: bool,
    wake_at: Micros,
    paused_until: Micros,
}

impl Machine {
    /// Counts the switch's deaths, if it is running.
    pub(super) fn switch_life(&self) -> Option<u32> {
        self.process.as_ref().map(|_| self.life)
    }

    pub(super) fn has_restarted(&self) -> bool {
        self.life > 0
    }

    /// What the running switch has counted, and how many links it has.
    pub fn traffic(&self) -> Option<(Counters, usize)> {
        self.process.as_ref().map(|process| (process.switch.counters(), process.switch.link_count()))
    }
}

struct SwitchWires<'a> {
    links: LinkWires<'a>,
    hosts: &'a BTreeMap<NodeId, Host>,
    attached: &'a Map<NodeId, u32>,
    socket_bytes: usize,
    batches: Vec<(NodeId, Vec<u8>)>,
}

impl Wires for SwitchWires<'_> {
    fn dial(&mut self, machine: StationId, address: &str) {
        self.links.dial(machine, address);
    }

    fn close(&mut self, link: LinkId) {
        self.links.close(link);
    }

    fn has_room(&self, link: LinkId) -> bool {
        self.links.has_room(link)
    }

    fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        self.links.send(link, packet);
    }
}

impl NodeWires for SwitchWires<'_> {
    fn node_has_room(&self, node: NodeId) -> bool {
        self.hosts[&node].unread_bytes() < self.socket_bytes
    }

    fn deliver(&mut self, node: NodeId, batch: &[&[u8]]) {
        if self.attached.get(&node) == Some(&self.hosts[&node].life) {
            self.batches.push((node, batch.concat()));
        }
    }
}

impl Cluster {
    /// Every machine with a node that has not been scrapped.
    pub fn machines(&self) -> Vec<MachineNumber> {
        (1..=self.machines.len() as MachineNumber).filter(|machine| self.is_kept(*machine)).collect()
    }

    fn is_kept(&self, machine: MachineNumber) -> bool {
        self.machine(machine).nodes.iter().any(|node| !self.host(*node).is_scrapped)
    }

    pub fn machine(&self, machine: MachineNumber) -> &Machine {
        &self.machines[machine as usize - 1]
    }

    pub fn machine_mut(&mut self, machine: MachineNumber) -> &mut Machine {
        &mut self.machines[machine as usize - 1]
    }

    /// A machine that is new here has no power.
    pub(super) fn machine_numbered(&mut self, id: StationId) -> MachineNumber {
        *self.machine_numbers.entry(id).or_insert_with(|| {
            let (clock, address) = (Clock::new(self.rng.u64(1..1000 * SECOND)), String::new());
            self.machines.push(Machine {
                clock,
                processor: Processor::default(),
                nodes: Vec::new(),
                id,
                has_power: false,
                address,
                life: 0,
                process: None,
            });
            self.machines.len() as MachineNumber
        })
    }

    pub(super) fn put_on_machine(&mut self, node: NodeId, address: &str) -> MachineNumber {
        let number = self.machine_numbered(machine_id(address));
        let machine = self.machine_mut(number);
        machine.address = address.into();
        machine.nodes.push(node);
        number
    }

    /// Starts a switch that is down, and gives its machine power if it had none.
    pub fn start_switch(&mut self, number: MachineNumber) {
        if self.machine(number).process.is_some() || !self.is_kept(number) {
            return;
        }
        let (seed, settings, cores) = (self.rng.u64(..), self.setup.grid, self.setup.cores);
        let machine = self.machine_mut(number);
        let (mut switch, attached) = (Switch::new(&machine.address, seed, settings), Map::default());
        switch.set_cores(cores);
        let process =
            Process { switch, inbox: Vec::new(), attached, is_roused: false, wake_at: Micros::MAX, paused_until: 0 };
        (machine.has_power, machine.process) = (true, Some(Box::new(process)));
        let (life, nodes) = (machine.life, machine.nodes.clone());
        nodes.into_iter().for_each(|node| self.wake(node));
        if life > 0 {
            self.tell(format!("machine {number}'s switch starts"));
        }
    }

    /// Its nodes run on, and attach to the next one.
    pub fn kill_switch(&mut self, number: MachineNumber) {
        if self.stop_switch(number, Crash::Kill) {
            self.tell(format!("machine {number}'s switch is killed"));
        }
    }

    /// Says whether it was running.
    pub(super) fn stop_switch(&mut self, number: MachineNumber, how: Crash) -> bool {
        let (now, reading) = (self.now, self.rng.u64(1..100 * SECOND));
        let machine = self.machine_mut(number);
        machine.life += 1;
        if how == Crash::PowerLoss {
            machine.has_power = false;
            machine.clock.reboot(now, reading);
        }
        let was_running = machine.process.take().is_some();
        self.end_links_of(Address::Machine(number), how == Crash::PowerLoss);
        self.machine(number).nodes.clone().into_iter().for_each(|node| self.note_commands_read(node));
        was_running
    }

    /// Stops the switch and every node at once.
    pub fn crash_machine(&mut self, number: MachineNumber, how: Crash) {
        self.stop_switch(number, how);
        self.machine(number).nodes.clone().into_iter().for_each(|node| self.stop_node(node, how));
        self.tell(format!("machine {number} {how}"));
    }

    /// Its links stay open, and its input waits.
    pub fn pause_switch(&mut self, number: MachineNumber, span: Micros) {
        let until = self.now + span;
        let Some(process) = &mut self.machine_mut(number).process else { return };
        process.paused_until = process.paused_until.max(until);
        self.tell(format!("machine {number}'s switch pauses for {} ms", span / MS));
    }

    pub fn pause_machine(&mut self, number: MachineNumber, span: Micros) {
        self.pause_switch(number, span);
        self.machine(number).nodes.clone().into_iter().for_each(|node| self.pause(node, span));
    }

    /// Ends any pause of the switch now.
    pub fn resume_switch(&mut self, number: MachineNumber) {
        self.machine_mut(number).process.iter_mut().for_each(|process| process.paused_until = 0);
        self.wake_switch_at(number, self.now);
    }

    /// Changes the rate of the machine's clock.
    pub fn set_drift(&mut self, number: MachineNumber, parts_per_million: i64) {
        let now = self.now;
        self.machine_mut(number).clock.set_drift(now, parts_per_million);
        self.wake_switch_at(number, now);
        self.machine(number).nodes.clone().into_iter().for_each(|node| self.wake(node));
    }

    pub(super) fn give_switch(&mut self, number: MachineNumber, input: Input) {
        let Some(process) = &mut self.machine_mut(number).process else { return };
        // As on a server, a switch that has a beat wakes only for its nodes.
        let is_heard = process.switch.period().is_none() || !matches!(input, Input::Link(..));
        process.inbox.push(input);
        if is_heard && !std::mem::replace(&mut process.is_roused, true) {
            let time = self.now + self.rng.u64(..=SWITCH_DELAY);
            self.wake_switch_at(number, time);
        }
    }

    fn wake_switch_at(&mut self, number: MachineNumber, time: Micros) {
        let Some(process) = &mut self.machine_mut(number).process else { return };
        let time = time.max(process.paused_until);
        if time < process.wake_at {
            process.wake_at = time;
            self.schedule(time, Event::Wake(Address::Machine(number)));
        }
    }

    pub(super) fn step_switch(&mut self, number: MachineNumber) {
        let (true_now, station) = (self.now, Address::Machine(number));
        let machine = self.machine_mut(number);
        let Some(process) = machine.process.as_mut().filter(|process| process.wake_at == true_now) else { return };
        process.wake_at = Micros::MAX;
        if process.paused_until > true_now {
            return self.wake_switch_at(number, true_now);
        }
        let free_at = machine.processor.free_at();
        if free_at > true_now {
            let time = free_at + self.rng.u64(..=self.setup.step_delay);
            return self.wake_switch_at(number, time);
        }
        let (now, mut process) = (machine.clock.monotonic(true_now), machine.process.take().expect("it runs"));
        process.is_roused = false;
        let Process { switch, inbox, attached, .. } = &mut *process;
        let (mut bytes, mut writers, sent_before) = (0, Vec::new(), switch.counters().bytes_sent);
        for input in inbox.drain(..) {
            match &input {
                Input::Link(_, Signal::Packet(packet)) => bytes += packet.len(),
                Input::Commands(node, batch) => {
                    bytes += batch.len();
                    writers.push(*node);
                }
                _ => {}
            }
            match input {
                Input::Link(link, signal) => match self.read_signal(station, link, signal) {
                    Some(News::Accepted(peer)) => switch.link_opened(now, link, peer, Opening::Accepted),
                    Some(News::Dialled(peer)) => switch.link_opened(now, link, peer, Opening::Dialled),
                    Some(News::DialFailed(peer)) => switch.dial_failed(now, peer),
                    Some(News::Packet(packet)) => switch.handle_packet(now, link, &packet).expect("a packet is valid"),
                    Some(News::Closed) => switch.link_closed(now, link),
                    None => {}
                },
                Input::Attach(node, life, batch) => {
                    attached.insert(node, life);
                    switch.attach(now, node);
                    switch.handle_commands(now, node, &batch).expect("commands are valid");
                }
                Input::Detach(node) => switch.detach(now, node),
                Input::Commands(node, batch) => switch.handle_commands(now, node, &batch).expect("commands are valid"),
            }
        }
        let socket_bytes = self.setup.socket_bytes;
        let links = self.links.wires(station, socket_bytes);
        let mut wires = SwitchWires { links, hosts: &self.hosts, attached, socket_bytes, batches: Vec::new() };
        switch.step(now, &mut wires);
        let (orders, batches, deadline) = (wires.links.orders, wires.batches, switch.deadline());
        bytes += (switch.counters().bytes_sent - sent_before) as usize;
        let incidents = Vec::from_iter(std::iter::from_fn(|| switch.poll_incident(now)));
        incidents.iter().for_each(|line| self.trace(format_args!("machine {number} notes: {line}")));
        let machine = self.machine_mut(number);
        machine.process = Some(process);
        machine.processor.spend(true_now, bytes);
        writers.into_iter().for_each(|node| self.note_commands_read(node));
        orders.into_iter().for_each(|order| self.carry_out_order(station, order));
        batches.into_iter().for_each(|(node, batch)| self.take_deliveries(node, &batch));
        self.wake_switch_at(number, self.machine(number).clock.when(deadline).max(true_now + 1));
    }
}
