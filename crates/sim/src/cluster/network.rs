//! What happens to a frame between two machines.

use fastrand::Rng;
use lanternfall_model::protocol::{ToClient, ToNode};
use lanternfall_model::{Map, Micros, NodeId, wire};
use lanternfall_world::PeerMessage;
use serde::de::DeserializeOwned;
use std::fmt;

const DESCRIPTION_BYTES: usize = 1500;

/// A simulated client, numbered from 0.
pub type ClientIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Node(NodeId),
    Client(ClientIndex),
}

impl From<NodeId> for Address {
    fn from(node: NodeId) -> Address {
        Address::Node(node)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Node(node) => write!(f, "node {node}"),
            Address::Client(client) => write!(f, "client {client}"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Address,
    pub to: Address,
    pub frame: Vec<u8>,
    /// The connection, between a client and a node.
    pub(crate) connection: u64,
}

impl Packet {
    /// The frame's messages, if they are of this type.
    pub fn messages<T: DeserializeOwned>(&self) -> Vec<T> {
        let mut rest = &self.frame[..];
        std::iter::from_fn(|| if rest.is_empty() { None } else { wire::take(&mut rest).ok() }).collect()
    }

    pub fn is_between_nodes(&self) -> bool {
        matches!((self.from, self.to), (Address::Node(_), Address::Node(_)))
    }

    /// The first message of a frame between nodes.
    pub fn peer_message(&self) -> Option<PeerMessage> {
        self.is_between_nodes().then(|| wire::decode(&self.frame).ok()).flatten()
    }

    pub(crate) fn into_single_messages(self) -> Vec<Packet> {
        if !self.is_between_nodes() {
            return vec![self];
        }
        self.messages::<PeerMessage>().iter().map(|message| Packet { frame: wire::encode(message), ..self }).collect()
    }

    pub(crate) fn describe(&self) -> String {
        let mut text = match (self.from, self.to) {
            (Address::Client(_), _) => format!("{:?}", self.messages::<ToNode>()),
            (_, Address::Client(_)) => format!("{:?}", self.messages::<ToClient>()),
            _ => format!("{:?}", self.messages::<PeerMessage>()),
        };
        text.truncate(text.floor_char_boundary(DESCRIPTION_BYTES));
        text
    }
}

/// Trouble on every link at once. Shares are from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f32,
    pub duplication: f32,
    /// Frames that come up to `lateness` late, so that others pass them. So do all duplicates.
    pub reordering: f32,
    pub lateness: Micros,
}

#[derive(Default)]
struct Link {
    /// A count, so that overlapping faults each undo only themselves.
    cuts: u32,
    extra_delay: Micros,
    last_arrival: Micros,
}

pub struct Network {
    /// One way, between nodes and between a client and a node.
    pub delay: Micros,
    pub client_delay: Micros,
    pub jitter: Micros,
    pub weather: Weather,
    links: Map<(Address, Address), Link>,
}

impl Default for Network {
    fn default() -> Network {
        Network { delay: 200, client_delay: 200, jitter: 100, weather: Weather::default(), links: Map::default() }
    }
}

impl Network {
    fn link(&mut self, from: impl Into<Address>, to: impl Into<Address>) -> &mut Link {
        self.links.entry((from.into(), to.into())).or_default()
    }

    pub fn cut_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>) {
        self.link(from, to).cuts += 1;
    }

    pub fn mend_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>) {
        let link = self.link(from, to);
        link.cuts = link.cuts.saturating_sub(1);
    }

    pub fn slow_one_way(&mut self, from: impl Into<Address>, to: impl Into<Address>, extra_delay: Micros) {
        self.link(from, to).extra_delay = extra_delay;
    }

    /// Cuts every link between the two sets, both ways.
    pub fn cut(&mut self, these: &[NodeId], those: &[NodeId]) {
        both_ways(these, those).for_each(|(from, to)| self.cut_one_way(from, to));
    }

    /// Adds a delay to every link between the two sets, each way.
    pub fn slow(&mut self, these: &[NodeId], those: &[NodeId], extra_delay: Micros) {
        both_ways(these, those).for_each(|(from, to)| self.slow_one_way(from, to, extra_delay));
    }

    pub fn heal(&mut self) {
        self.weather = Weather::default();
        self.links.clear();
    }

    pub(crate) fn is_cut(&self, from: Address, to: Address) -> bool {
        self.links.get(&(from, to)).is_some_and(|link| link.cuts > 0)
    }

    /// When a frame sent now arrives, and when its duplicate does. A stream keeps its order, and seldom loses.
    pub(crate) fn arrivals(
        &mut self,
        packet: &Packet,
        stream: bool,
        now: Micros,
        rng: &mut Rng,
    ) -> [Option<Micros>; 2] {
        let delay = if packet.is_between_nodes() { self.delay } else { self.client_delay } + rng.u64(..=self.jitter);
        let weather =
            if stream { Weather { loss: self.weather.loss / 8.0, ..Weather::default() } } else { self.weather };
        let link = self.link(packet.from, packet.to);
        if link.cuts > 0 || rng.f32() < weather.loss {
            return [None, None];
        }
        link.last_arrival = link.last_arrival.max(now + delay + link.extra_delay);
        let (reordered, duplicated) = (rng.f32() < weather.reordering, rng.f32() < weather.duplication);
        let mut late = || link.last_arrival + rng.u64(..=weather.lateness);
        [Some(if reordered { late() } else { link.last_arrival }), duplicated.then(late)]
    }
}

fn both_ways(these: &[NodeId], those: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    let pairs = these.iter().flat_map(move |this| those.iter().map(move |that| (*this, *that)));
    pairs.filter(|(this, that)| this != that).flat_map(|(this, that)| [(this, that), (that, this)])
}
