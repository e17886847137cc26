//! Counts frames by sender and by what they carry.

use crate::cluster::{Address, Cluster, Packet};
use lanternfall_model::Set;
use lanternfall_world::PeerMessage;
use serde::Serialize;
use std::cell::RefCell;
use std::rc::Rc;

/// One frame in this many is decoded to see what it carries.
const SAMPLING: u64 = 13;

/// Means over the nodes, except where a name says otherwise.
#[derive(Debug, Serialize)]
pub struct PerNode {
    pub to_peers: u64,
    /// Of those, the frames with a request, else with a replica stream, else with only the log.
    pub requests: u64,
    pub streams: u64,
    pub log: u64,
    pub to_peers_busiest_node: u64,
    pub peer_bytes: u64,
    pub to_clients: u64,
    /// How many other nodes it sent to in the whole run.
    pub peers: u64,
}

#[derive(Default)]
pub struct Traffic {
    by_node: Vec<u64>,
    to_peers: u64,
    peer_bytes: u64,
    to_clients: u64,
    sampled: [u64; 3],
    links: Set<(Address, Address)>,
}

impl Traffic {
    pub fn observe(cluster: &mut Cluster) -> Rc<RefCell<Traffic>> {
        let traffic = Rc::new(RefCell::new(Traffic { by_node: vec![0; cluster.nodes().len()], ..Traffic::default() }));
        let shared = traffic.clone();
        cluster.observe(move |packet| shared.borrow_mut().count(packet));
        traffic
    }

    fn count(&mut self, packet: &Packet) {
        let Address::Node(from) = packet.from else { return };
        if !packet.is_between_nodes() {
            self.to_clients += 1;
            return;
        }
        self.by_node[from as usize - 1] += 1;
        self.to_peers += 1;
        self.peer_bytes += packet.frame.len() as u64;
        self.links.insert((packet.from, packet.to));
        if self.to_peers.is_multiple_of(SAMPLING) {
            let kinds = packet.messages().into_iter().map(|message| match message {
                PeerMessage::Log(_) => 2,
                PeerMessage::Feed(_) | PeerMessage::Subscribe(_) => 1,
                _ => 0,
            });
            self.sampled[kinds.min().unwrap_or(0)] += SAMPLING;
        }
    }

    pub fn per_node(&self, seconds: u64) -> PerNode {
        let nodes = self.by_node.len() as u64;
        let mean = |total: u64| total / nodes / seconds;
        let [requests, streams, log] = self.sampled.map(mean);
        PerNode {
            to_peers: mean(self.to_peers),
            requests,
            streams,
            log,
            to_peers_busiest_node: self.by_node.iter().max().unwrap_or(&0) / seconds,
            peer_bytes: mean(self.peer_bytes),
            to_clients: mean(self.to_clients),
            peers: self.links.len() as u64 / nodes,
        }
    }
}
