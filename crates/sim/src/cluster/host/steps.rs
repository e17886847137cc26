//! A running node's steps, as the server takes them: input from its switch and its disk, then the core, then its output.

use super::{Crash, Host, Input, Process};
use crate::cluster::meddling::Item;
use crate::cluster::packet::Flow;
use crate::cluster::{Address, ClientIndex, Cluster, Event, Packet, SimDisk, Space, client, machine, stopwatch};
use lanternfall_grid::{Class, Commands, Delivery};
use lanternfall_log::Lane;
use lanternfall_model::directory::{Bulletin, MapNews};
use lanternfall_model::{Error, MS, Map, Micros, Name, NodeId, wire};
use lanternfall_script::{Purpose, Script};
use lanternfall_world::{Node, Output};
use std::cell::RefCell;

/// A byte costs a node this many times what it costs a switch.
const NODE_EFFORT: usize = 4;

/// `scripts/count` counts only what runs inside this function.
#[inline(never)]
fn in_node<T>(work: impl FnOnce() -> T) -> T {
    std::hint::black_box(work())
}

impl Process {
    fn take(&mut self, delivery: Delivery) -> Result<(), Error> {
        in_node(|| self.node.handle_delivery(delivery, |credentials| wire::decode(credentials)))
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
            (Address::Node(_), Item::Frame(packet)) if packet.frame.is_empty() => Ok(()),
            (Address::Node(from), Item::Frame(packet)) => {
                self.take(Delivery::Frame { from, sent_after: packet.sent_after.0, frame: &packet.frame })
            }
            (Address::Node(from), _) => self.take(Delivery::Reset { class: flow.class, nodes: (&[from]).into() }),
            (Address::Machine(_), _) => unreachable!("a machine is no end"),
        }
    }
}

fn compile(purpose: Purpose, name: Name, source: String) -> Result<Script, Error> {
    type Compiled = Map<(Purpose, Name, String), Result<Script, Error>>;
    thread_local!(static COMPILED: RefCell<Compiled> = RefCell::default());
    COMPILED.with_borrow_mut(|compiled| {
        // Seeds bring scripts of their own. Those that all seeds share take as long to compile as a seed takes to run.
        if compiled.len() > 1_000 {
            compiled.clear();
        }
        compiled
            .entry((purpose, name, source))
            .or_insert_with_key(|(purpose, name, source)| lanternfall_script::compile_for(*purpose, name, source))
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
    pub(in crate::cluster) fn give(&mut self, node: NodeId, input: Input) {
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

    pub(super) fn wake_at(&mut self, node: NodeId, time: Micros) {
        let Some(process) = self.process(node) else { return };
        let time = time.max(process.rests_until);
        if time < process.wake_at {
            process.wake_at = time;
            self.schedule(time, Event::Wake(Address::Node(node)));
        }
    }

    pub(in crate::cluster) fn end_pause_if_due(&mut self, node: NodeId) {
        let now = self.now;
        let Some(process) = self.process(node).filter(|process| process.paused_until <= now) else { return };
        let (outputs, stamp) = std::mem::take(&mut process.unsent);
        self.carry_out_all(node, outputs, stamp);
        self.wake(node);
    }

    pub(super) fn is_attached(&self, node: NodeId) -> bool {
        let host = self.host(node);
        let attached_to = host.process.as_ref().and_then(|process| process.attached_to);
        attached_to.is_some() && attached_to == self.machine(host.machine).switch_life()
    }

    fn attach(&mut self, node: NodeId) {
        let (machine, life) = (self.host(node).machine, self.host(node).life);
        let switch_life = self.machine(machine).switch_life();
        let process = self.process(node).expect("it is about to step");
        (process.attached_to, process.commands, process.written_bytes) = (switch_life, Commands::default(), 0);
        let (mut first, mut batch) = (Commands::default(), Vec::new());
        first.name_world(process.node.world_for_switch());
        first.inform(&Bulletin::Map(MapNews::Whole(process.node.map().clone())));
        let mut commands = Vec::new();
        while first.take_batch(&mut batch) {
            commands.append(&mut batch);
        }
        self.give_switch(machine, machine::Input::Attach(node, life, commands));
    }

    pub(in crate::cluster) fn step_node(&mut self, id: NodeId) {
        let now = self.now;
        let Some(process) = self.process(id).filter(|process| process.wake_at == now) else { return };
        process.wake_at = Micros::MAX;
        if process.paused_until > now || !process.unsent.0.is_empty() {
            return;
        }
        let free_at = self.machine(self.host(id).machine).processor.free_at();
        if free_at > now {
            let time = free_at + self.rng.u64(..=self.setup.step_delay);
            return self.wake_at(id, time);
        }
        if self.setup.has_stopwatch {
            stopwatch::wind(&mut self.rng);
        }
        if !self.is_attached(id) {
            self.attach(id);
        }
        self.write_commands(id);
        let Some(Host { machine, disk, process: Some(process), .. }) = self.hosts.get_mut(&id) else { return };
        if process.commands.is_behind() {
            return;
        }
        let (machine_number, input_bytes) = (*machine, process.unread_bytes);
        let clock = &self.machines[*machine as usize - 1].clock;
        let stamp = clock.monotonic(now);
        (process.rests_until, process.unread_bytes) = (now + self.setup.step_gap, 0);
        process.node.set_time(stamp, clock.unix_ms(now));
        // As on a server whose switch is behind.
        let is_held_back = matches!(process.inbox[..], [Input::Disk(_)]) && self.rng.bool();
        for input in std::mem::take(&mut process.inbox) {
            let credentials = |client: ClientIndex| wire::encode(&self.clients[client].holder);
            match input {
                Input::Item(flow, item) => process.take_item(flow, item, credentials).expect("a frame is valid"),
                Input::ResetAll => {
                    process.open_clients.clear();
                    process.take(Delivery::ResetAll).expect("a reset cannot fail");
                }
                Input::Beat(mark) => process.take(mark).expect("a beat cannot fail"),
                Input::Raw(client, frame) => {
                    let flow = Flow::with_client(Address::Client(client), id);
                    let opening = (!process.open_clients.contains(&client)).then_some(Item::Opened);
                    let mut items = opening.into_iter().chain([Item::Frame(Packet::new(flow, frame))]);
                    self.refused_frames.extend(items.try_for_each(|it| process.take_item(flow, it, credentials)).err());
                }
                Input::Disk(done) => in_node(|| process.node.handle_disk_done(*done)),
                Input::RevocationsSaved(saved) => process.node.handle_revocations_saved(saved),
                Input::Compiled(job, script) => process.node.handle_compiled(job, *script),
            }
        }
        in_node(|| if is_held_back { process.node.acknowledge() } else { process.node.step() });
        let rows = process.node.take_rows_walked();
        process.rests_until += rows * self.setup.row_time;
        if self.setup.witnesses_calls {
            let lanternfall_world::Witnessed { calls, moves, ends, paths, misses, views } =
                process.node.take_witnessed();
            assert!(misses.is_empty(), "the walk has missed something that these handlers use: {misses:?}");
            self.fast_paths.add(&paths);
            self.witnessed_views.add(id, views);
            self.witnessed.entry(id).or_default().extend(calls);
            self.witnessed_moves.extend(moves);
            self.witnessed_ends.extend(ends);
            let awaited = process.node.awaited_confirmations().collect();
            process.clock_checks.note_step(now, awaited, &mut self.clock_checks);
        }
        let mut outputs: Vec<Output> = std::iter::from_fn(|| process.node.poll_output()).collect();
        outputs.iter().for_each(|output| audit(&mut process.node, output, disk));
        assert_eq!(process.node.shard_past_ceiling(), None, "a shard has outgrown its budget and its reserves");
        if self.setup.checks_invariants {
            let breaches = process.node.check_invariants(&mut process.inspector);
            let breaches = Vec::from_iter(breaches.iter().map(ToString::to_string));
            assert!(breaches.is_empty(), "on node {id} at {} ms, {}", now / MS, breaches.join(", and "));
        }
        let next_step = clock.when(in_node(|| process.node.deadline()));
        let sent_before = self.host(id).frames.bytes_sent;
        outputs.iter_mut().for_each(|output| self.tag(id, output));
        let output_bytes = (self.host(id).frames.bytes_sent - sent_before) as usize;
        let largest = &mut self.host_mut(id).largest_step;
        *largest = (largest.0.max(output_bytes), largest.1.max(rows));
        self.machine_mut(machine_number).processor.spend(now, NODE_EFFORT * (input_bytes + output_bytes));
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
        let is_beacon = matches!(output, Output::Beacon { .. });
        let (to, class, frame): (Vec<Address>, _, _) = match output {
            Output::Peer { to, class, frame } => (vec![(*to).into()], *class, frame),
            Output::Peers { to, class, frame } => (to.iter().map(|to| (*to).into()).collect(), *class, frame),
            Output::Beacon { to, frame, .. } => (to.iter().map(|to| (*to).into()).collect(), Class::Streams, frame),
            Output::Client { to, frame } => (vec![Address::Client(client::index_of(*to))], Class::Requests, frame),
            _ => return,
        };
        let frames = &mut self.host_mut(node).frames;
        frames.sent += 1;
        frames.bytes_sent += frame.len() as u64;
        self.contract.tag(self.now, class).of_beacon(is_beacon).put(frame);
        self.note_sent(node.into(), &to, frame);
    }

    /// Has one node send another a frame with no message in it.
    pub(in crate::cluster) fn make_contact(&mut self, from: NodeId, to: NodeId, class: Class) {
        let mut output = Output::Peer { to, class, frame: Vec::new() };
        self.tag(from, &mut output);
        self.carry_out_all(from, vec![output], self.machine(self.host(from).machine).clock.monotonic(self.now));
    }

    /// A node whose switch is down loses its frames.
    fn carry_out_all(&mut self, node: NodeId, outputs: Vec<Output>, stamp: Micros) {
        let mut commands = self.process(node).map(|process| std::mem::take(&mut process.commands)).unwrap_or_default();
        let stops = outputs.iter().any(|output| matches!(output, Output::Stop(_)));
        commands.set_stamp(stamp);
        for output in outputs {
            output.pass_to(&mut commands).into_iter().for_each(|output| self.carry_out(node, output));
        }
        if stops {
            self.stop_node(node, Crash::Kill);
        } else if self.is_attached(node) {
            self.process(node).expect("it is attached").commands = commands;
            self.write_commands(node);
        }
    }

    fn write_commands(&mut self, node: NodeId) {
        let (machine, socket_bytes, mut batch) = (self.host(node).machine, self.setup.socket_bytes, Vec::new());
        while let Some(process) = self.process(node).filter(|process| process.written_bytes < socket_bytes)
            && process.commands.take_batch(&mut batch)
        {
            process.written_bytes += batch.len();
            self.give_switch(machine, machine::Input::Commands(node, std::mem::take(&mut batch)));
        }
    }

    /// The switch has emptied the node's socket.
    pub(in crate::cluster) fn note_commands_read(&mut self, node: NodeId) {
        let Some(process) = self.process(node) else { return };
        process.written_bytes = 0;
        if !process.commands.is_empty() {
            self.wake(node);
        }
    }

    fn carry_out(&mut self, node: NodeId, output: Output) {
        match output {
            Output::Peer { .. } | Output::Peers { .. } | Output::Client { .. } | Output::CloseClient(_) => {}
            Output::Beacon { .. } | Output::Hold | Output::Answer(_) | Output::ReadAgain | Output::World(_) => {}
            Output::Stop(reason) => self.tell(format!("node {node} stops: {reason}")),
            Output::Disk(job) => {
                let lane = job.lane();
                let queue = &mut self.process(node).expect("it has just stepped").lanes[lane as usize];
                queue.push_back(job);
                if queue.len() == 1 {
                    self.begin_disk_job(node, lane);
                }
            }
            Output::Compile { job, purpose, name, source } => {
                let (life, script) = (self.host(node).life, Box::new(compile(purpose, name, source)));
                let time = match self.setup.compile_time {
                    Some(span) => self.now.max(self.host(node).compiler_free_at) + span,
                    None => self.now + self.rng.u64(..5 * MS),
                };
                self.host_mut(node).compiler_free_at = time;
                self.schedule(time, Event::Compiled { node, life, job, script });
            }
            Output::Log(line) => {
                self.trace(format_args!("node {node} logs for {}: {}", line.object, line.text));
                self.logs.push(*line);
            }
            Output::Trace(traced) => self.traces.push(*traced),
            Output::Sample(sample) => self.samples.push(*sample),
            Output::Map(map) => {
                self.host_mut(node).newest_map = map.clone();
                if map.version > self.map.version && !self.host(node).is_stranger {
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
            Output::Bulletin(Bulletin::Revoked(_)) => {
                let (host, usual) = (self.host(node), 3 * self.setup.disk_delay);
                self.schedule(self.now + usual + host.disk_slowness, Event::SaveRevocations { node, life: host.life });
            }
            // A simulated node has no gateway, and checks no tokens.
            Output::Inquiry { .. } | Output::Bulletin(_) => {}
            Output::Note(note) => self.tell(format!("node {node} notes: {note}")),
        }
    }

    pub(in crate::cluster) fn save_revocations(&mut self, node: NodeId) {
        let now = self.now;
        let host = self.host_mut(node);
        if host.disk_stuck_until > now || host.disk.space != Space::Plenty {
            let life = host.life;
            return self.schedule(now + 100 * MS, Event::SaveRevocations { node, life });
        }
        let revoked = host.node_mut().expect("the node has not crashed since").directory().revoked;
        host.disk.revoked = revoked.numbers().to_vec();
        self.give(node, Input::RevocationsSaved(revoked.tally()));
    }

    fn begin_disk_job(&mut self, node: NodeId, lane: Lane) {
        let usual = self.setup.disk_delay * if matches!(lane, Lane::Bulk | Lane::Load) { 10 } else { 1 };
        let time = match lane {
            // A plan takes as long as one for a large cluster may, and needs no disk.
            Lane::Plans => self.now + self.now % (30 * MS),
            _ => self.now + self.rng.u64(usual / 2..=usual * 3 / 2) + self.host(node).disk_slowness,
        };
        self.schedule(time, Event::DiskReady { node, life: self.host(node).life, lane });
    }

    pub(in crate::cluster) fn finish_disk_job(&mut self, node: NodeId, lane: Lane) {
        let now = self.now;
        let host = self.host_mut(node);
        if host.disk_stuck_until > now && lane != Lane::Plans {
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
