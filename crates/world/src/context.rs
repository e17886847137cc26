//! What all of a node's shards share: the time, the routes, the replicas and the way out.

use crate::replica::Replicas;
use crate::{ClientId, Counters, Output, PeerMessage, ScriptUse};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::ToClient;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, Routes, ShardId, wire};
use std::collections::VecDeque;

pub struct Context {
    pub link: Link,
    pub replicas: Replicas,
    pub usage: Usage,
    /// Suspended handlers that have ended without the engine, which must still free them.
    pub abandoned: Vec<lanternfall_script::Handler>,
    pub watchdog: Option<fn() -> Micros>,
}

impl Context {
    /// For measuring work. Without a clock it stands still.
    pub fn real_time(&self) -> Micros {
        self.watchdog.map_or(0, |clock| clock())
    }

    /// Tells whether `span` has passed from now, in real time. Without a clock it never has.
    pub fn time_limit(&self, span: Micros) -> impl Fn() -> bool + use<> {
        let limit = self.watchdog.map(|clock| (clock, clock() + span));
        move || limit.is_some_and(|(clock, end)| clock() >= end)
    }
}

/// The node's connection to the rest of the world.
pub struct Link {
    pub me: NodeId,
    pub now: Micros,
    pub unix_ms: u64,
    pub random: fastrand::Rng,
    pub routes: Routes,
    pub capacities: Capacities,
    pub counters: Counters,
    pub outputs: VecDeque<Output>,
    pub to_self: Vec<PeerMessage>,
    peer_frames: Map<NodeId, Vec<u8>>,
    client_frames: Map<ClientId, Vec<u8>>,
}

impl Link {
    pub fn new(me: NodeId, boot: u64, routes: Routes, capacities: Capacities, now: Micros) -> Link {
        Link {
            me,
            now,
            unix_ms: 0,
            random: fastrand::Rng::with_seed(boot),
            routes,
            capacities,
            counters: Counters::default(),
            outputs: VecDeque::new(),
            to_self: Vec::new(),
            peer_frames: Map::default(),
            client_frames: Map::default(),
        }
    }

    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        if to == self.me {
            return self.to_self.push(message);
        }
        self.counters.messages_sent += 1;
        let frame = self.peer_frames.entry(to).or_insert_with(|| Vec::with_capacity(1024));
        wire::put(frame, &message);
        if frame.len() >= self.capacities.frame_bytes {
            self.counters.frames_sent += 1;
            self.outputs.push_back(Output::Peer { to, frame: std::mem::take(frame) });
        }
    }

    pub fn send_to_shard(&mut self, shard: ShardId, message: PeerMessage) {
        self.send(self.routes.route(shard).node, message);
    }

    /// Every node may want the same of one node at once. If each asks this seldom, that node is not swamped.
    pub fn crowd_interval(&self) -> Micros {
        self.routes.map().nodes.len() as Micros * MS
    }

    /// Asks a shard's members who owns it, because its owner has not answered. One that takes over soon says so then.
    pub fn probe(&mut self, shard: ShardId) {
        let members = self.routes.probe(shard, self.now).to_vec();
        if !members.is_empty() {
            self.routes.rest(shard, self.now + self.crowd_interval() / 2);
        }
        for member in members {
            self.send(member, PeerMessage::Locate { shard });
        }
    }

    pub fn send_to_client(&mut self, to: ClientId, message: &ToClient) {
        let frame = self.client_frames.entry(to).or_insert_with(|| Vec::with_capacity(1024));
        wire::put(frame, message);
        if frame.len() >= self.capacities.frame_bytes {
            self.outputs.push_back(Output::Client { to, frame: std::mem::take(frame) });
        }
    }

    pub fn has_open_frames(&self) -> bool {
        !self.peer_frames.is_empty() || !self.client_frames.is_empty()
    }

    pub fn close_frames(&mut self) {
        for (to, frame) in self.peer_frames.drain().filter(|(_, frame)| !frame.is_empty()) {
            self.counters.frames_sent += 1;
            self.outputs.push_back(Output::Peer { to, frame });
        }
        for (to, frame) in self.client_frames.drain().filter(|(_, frame)| !frame.is_empty()) {
            self.outputs.push_back(Output::Client { to, frame });
        }
    }
}

/// What each script has used on this node.
#[derive(Default)]
pub struct Usage {
    pub scripts: Vec<ScriptUse>,
    positions: Map<(Name, Name), usize>,
}

impl Usage {
    pub fn position(&mut self, creator: &Name, script: &Name) -> usize {
        *self.positions.entry((creator.clone(), script.clone())).or_insert_with(|| {
            self.scripts.push(ScriptUse { creator: creator.clone(), script: script.clone(), ..ScriptUse::default() });
            self.scripts.len() - 1
        })
    }
}
