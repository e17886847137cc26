//! The core thread. A turn reads what has arrived, then the clock, steps the core, and writes what it put out.

use crate::mailbox::{Mail, Mailer};
use crate::net::{Network, Receiver};
use crate::{clock, compiler::Compiler, disk::Lanes, distance::Distance, pace::Pace};
use lanternfall_gateway::LogRing;
use lanternfall_model::{Error, MS, Micros, NodeId, Principal, SECOND, ShardMap};
use lanternfall_world::{ClientId, Node, Output, Status};
use mio::{Events, Poll};
use std::sync::{Arc, mpsc};
use std::{io, io::Write, thread, time::Duration};

/// How often to ask the core whether it has started, or has handed everything over.
const PHASE_CHECK: Micros = 20 * MS;
/// How often a node that is not yet ready says what it waits for.
const UNREADY_REPORT: Micros = 10 * SECOND;
const HANDOVER_TIME_MAX: Micros = 3 * SECOND;
/// After the handover, for clients to hear of the new owners and for HTTP answers to leave.
const LINGER: Micros = 250 * MS;

#[derive(Clone, Copy)]
enum Phase {
    Starting { report_at: Micros },
    Serving,
    Retiring { until: Micros },
    Lingering { until: Micros },
}

pub struct EventLoop {
    pub node: NodeId,
    pub core: Node,
    pub poll: Poll,
    pub network: Network,
    pub distance: Option<Distance>,
    pub mailer: Mailer,
    pub lanes: Lanes,
    pub compiler: Compiler,
    pub logs: Arc<LogRing>,
    pub map_keeper: mpsc::Sender<Arc<ShardMap>>,
    pub pace: Pace,
}

impl EventLoop {
    /// Returns after a clean stop.
    pub fn run(&mut self) -> io::Result<()> {
        let (mut events, mut mail) = (Events::with_capacity(1_024), Vec::new());
        let mut phase = Phase::Starting { report_at: clock::now() + UNREADY_REPORT };
        let (mut phase_check_at, mut next_turn, mut longest_turn) = (0, 0, 0);
        loop {
            self.wait(&mut events, next_turn, phase_check_at)?;
            events.iter().for_each(|event| self.network.note(event));
            self.network.read();
            self.mailer.collect(&mut mail);

            let now = clock::now();
            self.core.set_time(now, clock::unix_ms());
            for mail in mail.drain(..) {
                match mail {
                    Mail::Disk(done) => self.core.handle_disk_done(done),
                    Mail::Compiled { job, script } => self.core.handle_compiled(job, script),
                    Mail::Resolved { peer, addresses } => self.network.note_resolved(now, peer, addresses),
                    Mail::WantStatus(asker) => {
                        let mut status = self.core.status();
                        status.gauges.longest_turn_us = longest_turn;
                        status.counters.datagrams_received = self.network.datagrams_received();
                        drop(asker.send(status));
                    }
                    Mail::Retire if matches!(phase, Phase::Retiring { .. } | Phase::Lingering { .. }) => {}
                    Mail::Retire => {
                        tracing::info!("handing shards over");
                        self.core.retire();
                        (phase, phase_check_at) = (Phase::Retiring { until: now + HANDOVER_TIME_MAX }, now);
                    }
                }
            }
            let mut input = Input { core: &mut self.core, bytes: 0 };
            self.network.deliver(now, &mut input);
            next_turn = self.pace.next_turn(now, input.bytes);
            self.core.step();
            self.write_outputs(now)?;
            longest_turn = longest_turn.max(clock::now() - now);

            if now >= phase_check_at {
                let Some(next) = self.advance(phase, now) else { return Ok(()) };
                phase_check_at = if matches!(next, Phase::Serving) { Micros::MAX } else { now + PHASE_CHECK };
                phase = next;
            }
        }
    }

    /// While pacing, the thread sleeps rather than polls, so that arrivals do not each pay to wake it.
    fn wait(&mut self, events: &mut Events, next_turn: Micros, phase_check_at: Micros) -> io::Result<()> {
        let deadline = self.core.deadline().min(self.network.deadline()).min(phase_check_at);
        let mut now = clock::now();
        if now < deadline && now < next_turn {
            thread::sleep(Duration::from_micros(next_turn - now));
            now = clock::now();
        }
        let may_block = now < deadline && self.mailer.begin_waiting();
        let timeout = if may_block { (deadline - now).min(SECOND) } else { 0 };
        match self.poll.poll(events, Some(Duration::from_micros(timeout))) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            outcome => outcome,
        }
    }

    fn write_outputs(&mut self, now: Micros) -> io::Result<()> {
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Peer { to, frame, .. } => self.send_to_peer(to, frame),
                Output::Peers { to, frame, .. } => to.into_iter().for_each(|to| self.send_to_peer(to, frame.clone())),
                Output::Client { to, frame } => self.network.send_to_client(to, &frame),
                Output::CloseClient(_) => {}
                Output::Disk(job) => self.lanes.submit(job),
                Output::Compile { job, name, source } => self.compiler.submit(job, name, source),
                Output::Log(line) => self.logs.push(line),
                Output::Note(note) => tracing::warn!("{note}"),
                Output::Map(map) => self.adopt_map(map),
            }
        }
        if let Some(distance) = &mut self.distance {
            distance.release(|to, frame| self.network.send_to_peer(to, frame))?;
        }
        self.network.flush(now);
        Ok(())
    }

    fn send_to_peer(&mut self, to: NodeId, frame: Vec<u8>) {
        match &mut self.distance {
            Some(distance) => distance.hold(to, frame),
            None => self.network.send_to_peer(to, frame),
        }
    }

    fn adopt_map(&mut self, map: Arc<ShardMap>) {
        tracing::debug!(version = map.version, nodes = map.nodes.len(), shards = map.shards.len(), "new map");
        if map.node(self.node).is_none() {
            tracing::info!("this node has been drained");
            self.mailer.send(Mail::Retire);
        }
        self.map_keeper.send(map.clone()).expect("the keeper outlives the core");
        self.network.set_map(map);
    }

    fn report_unready(&self) {
        let Status { map, groups, .. } = self.core.status();
        for shard in map.shards.iter().filter(|shard| shard.members.contains(&self.node)) {
            let waits_for = match groups.iter().find(|group| group.shard == shard.id) {
                Some(group) if group.leader.is_some() && group.caught_up => continue,
                Some(group) if group.leader.is_some() => "its copy to catch up",
                Some(group) if group.term > 0 => "an owner",
                _ => "a copy, or for all four founders",
            };
            tracing::warn!(shard = shard.id, members = ?shard.members, waits_for, "not ready");
        }
    }

    /// The next phase, or none when it is time to stop.
    fn advance(&self, phase: Phase, now: Micros) -> Option<Phase> {
        match phase {
            Phase::Starting { .. } if self.core.status().ready => {
                tracing::info!("ready");
                // Whoever started the node may have stopped listening.
                let _ = writeln!(io::stdout(), "{}", crate::READY_LINE);
                Some(Phase::Serving)
            }
            Phase::Starting { report_at } if now >= report_at => {
                self.report_unready();
                Some(Phase::Starting { report_at: now + UNREADY_REPORT })
            }
            Phase::Retiring { until } => {
                // A shard that this node has let go of may still need its vote to elect the next owner.
                let groups = self.core.status().groups;
                let shards_left =
                    groups.iter().filter(|group| group.leader.is_none_or(|owner| owner == self.node)).count();
                if shards_left > 0 && now < until {
                    return Some(phase);
                }
                tracing::info!(shards_left, "stopping");
                Some(Phase::Lingering { until: now + LINGER })
            }
            Phase::Lingering { until } if now >= until => None,
            _ => Some(phase),
        }
    }
}

/// The core, as the network sees it.
struct Input<'a> {
    core: &'a mut Node,
    bytes: usize,
}

impl Receiver for Input<'_> {
    fn peer_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), Error> {
        self.bytes += frame.len();
        self.core.handle_peer_frame(from, frame)
    }

    fn client_opened(&mut self, client: ClientId, holder: Principal) {
        self.core.handle_client_opened(client, holder);
    }

    fn client_frame(&mut self, client: ClientId, frame: &[u8]) -> Result<(), Error> {
        self.bytes += frame.len();
        self.core.handle_client_frame(client, frame)
    }

    fn client_closed(&mut self, client: ClientId) {
        self.core.handle_client_closed(client);
    }
}
