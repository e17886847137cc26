//! Who takes part in a simulation, and the frames that nodes and clients send each other.

use lanternfall_grid::Class;
use lanternfall_log::World;
use lanternfall_model::protocol::{ToClient, ToNode};
use lanternfall_model::{Micros, NodeId, wire};
use lanternfall_world::PeerMessage;
use serde::de::DeserializeOwned;
use std::fmt;

const DESCRIPTION_BYTES: usize = 1500;

/// A simulated client, numbered from 0.
pub type ClientIndex = usize;
/// A simulated machine, numbered from 1 in the order of their first nodes.
pub type MachineNumber = u32;

/// Frames go between nodes and clients, the *ends*. Links join machines and clients, the *stations*.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Node(NodeId),
    Client(ClientIndex),
    Machine(MachineNumber),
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
            Address::Machine(machine) => write!(f, "machine {machine}"),
        }
    }
}

/// One end's frames of one class to another, which the grid keeps in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Flow {
    pub from: Address,
    pub to: Address,
    pub class: Class,
}

impl Flow {
    pub fn with_client(from: impl Into<Address>, to: impl Into<Address>) -> Flow {
        Flow { from: from.into(), to: to.into(), class: Class::Requests }
    }

    pub fn back(self) -> Flow {
        Flow { from: self.to, to: self.from, ..self }
    }
}

impl fmt::Display for Flow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} -> {} ({:?})", self.from, self.to, self.class)
    }
}

/// One frame, as one receiver gets it.
#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Address,
    pub to: Address,
    pub class: Class,
    pub frame: Vec<u8>,
    /// What the receiver's switch gave as `sent_after`, and how often that machine's clock had started by then.
    pub(super) sent_after: (Micros, u32),
    /// Whether this is an extra copy, which no reset has warned of.
    pub(super) is_copy: bool,
}

impl Packet {
    pub(super) fn new(Flow { from, to, class }: Flow, frame: Vec<u8>) -> Packet {
        Packet { from, to, class, frame, sent_after: (0, 0), is_copy: false }
    }

    pub(super) fn flow(&self) -> Flow {
        Flow { from: self.from, to: self.to, class: self.class }
    }

    /// The frame's messages, and between nodes the name of its sender's world.
    fn parts(&self) -> (&[u8], &[u8]) {
        let without_tag = || World::split_tag(&self.frame).map_or(0, |(messages, _)| messages.len());
        self.frame.split_at(if self.is_between_nodes() { without_tag() } else { self.frame.len() })
    }

    /// The frame's messages, if they are of this type.
    pub fn messages<T: DeserializeOwned>(&self) -> Vec<T> {
        let mut rest = self.parts().0;
        std::iter::from_fn(|| if rest.is_empty() { None } else { wire::take(&mut rest).ok() }).collect()
    }

    pub fn is_between_nodes(&self) -> bool {
        matches!((self.from, self.to), (Address::Node(_), Address::Node(_)))
    }

    /// The first message of a frame between nodes.
    pub fn peer_message(&self) -> Option<PeerMessage> {
        self.is_between_nodes().then(|| wire::decode(&self.frame).ok()).flatten()
    }

    pub(super) fn into_single_messages(self) -> Vec<Packet> {
        if !self.is_between_nodes() {
            return vec![self];
        }
        let alone = |message| Packet { frame: [&wire::encode(message), self.parts().1].concat(), ..self };
        self.messages::<PeerMessage>().iter().map(alone).collect()
    }

    pub(super) fn describe(&self) -> String {
        let mut text = match (self.from, self.to) {
            (Address::Client(_), _) => format!("{:?}", self.messages::<ToNode>()),
            (_, Address::Client(_)) => format!("{:?}", self.messages::<ToClient>()),
            _ => format!("{:?}", self.messages::<PeerMessage>()),
        };
        text.truncate(text.floor_char_boundary(DESCRIPTION_BYTES));
        text
    }
}
