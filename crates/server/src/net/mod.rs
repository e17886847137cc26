//! The node's binary port, for peers and clients alike. It runs on the core thread and never blocks.
//!
//! Callers start in the `lobby`, and move to `clients` or `peers`. Light traffic between nodes goes by `datagrams`.
//!
//! Each turn calls `note` for the poller's events, `read`, `deliver`, the `send`s and `flush`. Reading and delivering
//! are apart so that the clock can be read between them: the core's leases need a time that is later than its input.

mod clients;
mod datagrams;
mod lobby;
mod peers;
mod pool;
mod seal;
mod stream;
#[cfg(test)]
mod tests;

use crate::credentials::Tls;
use clients::Clients;
use datagrams::Datagrams;
use lanternfall_gateway::Tokens;
use lanternfall_model::{Error, Micros, NodeId, Principal, Set, ShardMap};
use lanternfall_world::ClientId;
use lobby::{Caller, Lobby};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token, event::Event};
use peers::Peers;
use pool::StreamId;
use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc};

/// Lower tokens are the event loop's.
const LISTENER: Token = Token(16);
const DATAGRAMS: Token = Token(15);

/// How much one turn reads. Peers come first and get more, because leases and commits ride on them.
const PEER_BYTES_PER_TURN: usize = 4 << 20;
const CLIENT_BYTES_PER_TURN: usize = 512 << 10;
const LOBBY_BYTES_PER_TURN: usize = 256 << 10;
const READ_BYTES: usize = 128 << 10;

/// Who this node is, and how it knows its own.
pub struct Identity {
    pub node: NodeId,
    /// A hash of what all founders must agree on.
    pub layout: Option<u64>,
    pub tokens: Arc<Tokens>,
    pub tls: Option<Tls>,
    pub datagram_secret: ring::hkdf::Prk,
}

/// What the network delivers to. An error closes the connection.
pub trait Receiver {
    fn peer_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), Error>;
    fn client_opened(&mut self, client: ClientId, holder: Principal);
    fn client_frame(&mut self, client: ClientId, frame: &[u8]) -> Result<(), Error>;
    fn client_closed(&mut self, client: ClientId);
}

/// Starts looking up a peer's `host:port` away from the core. The answer goes to `Network::note_resolved`.
pub type Resolver = Box<dyn Fn(NodeId, String)>;

struct Registrar {
    registry: Registry,
    last: StreamId,
}

impl Registrar {
    fn register(&mut self, socket: &mut TcpStream) -> io::Result<StreamId> {
        self.last += 1;
        socket.set_nodelay(true)?;
        self.registry.register(socket, Token(self.last as usize), Interest::READABLE | Interest::WRITABLE)?;
        Ok(self.last)
    }
}

pub struct Network {
    identity: Arc<Identity>,
    registrar: Registrar,
    lobby: Lobby,
    peers: Peers,
    clients: Clients,
    /// Addresses to dial in place of those in the map.
    via: BTreeMap<String, String>,
    scratch: Vec<u8>,
    datagrams: Option<Datagrams>,
    /// The peers that may be sent datagrams.
    datagram_peers: Set<NodeId>,
    /// The time of this turn.
    now: Micros,
}

impl Network {
    pub fn new(
        listener: std::net::TcpListener,
        registry: &Registry,
        identity: Identity,
        via: BTreeMap<String, String>,
        resolver: Resolver,
    ) -> io::Result<Network> {
        let (mut listener, identity) = (TcpListener::from_std(listener), Arc::new(identity));
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Network {
            datagrams: None,
            datagram_peers: Set::default(),
            now: 0,
            registrar: Registrar { registry: registry.try_clone()?, last: LISTENER.0 as StreamId },
            lobby: Lobby::new(listener, identity.clone()),
            peers: Peers::new(identity.clone(), resolver),
            clients: Clients::new(identity.clone()),
            identity,
            via,
            scratch: vec![0; READ_BYTES],
        })
    }

    /// Without this call, all frames go by TCP, and peers that try datagrams fall back to it.
    /// `started_ms` must be later than that of this node's earlier runs.
    pub fn listen_for_datagrams(&mut self, address: SocketAddr, started_ms: u64) -> io::Result<()> {
        let datagrams = self.datagrams.insert(Datagrams::bind(address, &self.identity, started_ms)?);
        self.registrar.registry.register(&mut datagrams.socket, DATAGRAMS, Interest::READABLE)
    }

    pub fn datagrams_received(&self) -> u64 {
        self.datagrams.as_ref().map_or(0, |datagrams| datagrams.frames_received)
    }

    pub fn set_map(&mut self, map: Arc<ShardMap>) {
        for node in &map.nodes {
            self.peers.set_address(node.id, self.via.get(&node.address).unwrap_or(&node.address));
        }
        self.identity.tokens.revoke(map.revoked.iter().copied());
        // One cell has few links, and busy ones, which TLS serves as well. A detour may be a proxy for TCP alone.
        let has_cells = map.nodes.iter().any(|node| node.cell != map.nodes[0].cell);
        let reachable = map.nodes.iter().filter(|node| has_cells && !self.via.contains_key(&node.address));
        self.datagram_peers = reachable.map(|node| node.id).collect();
    }

    pub fn note_resolved(&mut self, now: Micros, peer: NodeId, addresses: io::Result<Vec<SocketAddr>>) {
        self.now = now;
        for frame in self.peers.note_resolved(now, peer, addresses) {
            self.send_to_peer(peer, frame);
        }
    }

    pub fn note(&mut self, event: &Event) {
        if event.token() == LISTENER {
            self.lobby.note_caller();
        } else if event.token() == DATAGRAMS {
            self.datagrams.iter_mut().for_each(|datagrams| datagrams.is_readable = true);
        } else if !self.peers.pool.note(event) && !self.clients.pool.note(event) {
            self.lobby.pool.note(event);
        }
    }

    pub fn read(&mut self) {
        self.datagrams.iter_mut().for_each(|datagrams| datagrams.read(&mut self.scratch));
        self.peers.pool.read(&mut self.scratch, PEER_BYTES_PER_TURN);
        self.clients.pool.read(&mut self.scratch, CLIENT_BYTES_PER_TURN);
        self.lobby.pool.read(&mut self.scratch, LOBBY_BYTES_PER_TURN);
    }

    pub fn deliver(&mut self, now: Micros, receiver: &mut impl Receiver) {
        for (id, stream, caller) in self.lobby.admit(now) {
            match caller {
                Caller::Peer(peer) => self.peers.adopt(now, id, stream, peer),
                Caller::Client(grant) => match self.clients.check_room(&grant) {
                    Ok(()) => {
                        receiver.client_opened(id, grant.holder.clone());
                        self.clients.adopt(id, stream, grant);
                    }
                    Err(error) => self.lobby.refuse(now, stream, error),
                },
            }
        }
        self.now = now;
        if let Some(datagrams) = &mut self.datagrams {
            datagrams.deliver(|peer, frame| {
                receiver.peer_frame(peer, frame).unwrap_or_else(|error| tracing::warn!(peer, %error, "bad frame"));
            });
        }
        self.peers.deliver(now, receiver);
        self.clients.deliver(receiver);
    }

    /// Drops the frame if the link has no room for it.
    pub fn send_to_peer(&mut self, to: NodeId, frame: Vec<u8>) {
        let datagrams = self.datagrams.as_mut().filter(|_| self.datagram_peers.contains(&to));
        let path = datagrams.and_then(|datagrams| Some((datagrams, self.peers.address(to)?)));
        if !path.is_some_and(|(datagrams, address)| datagrams.send(self.now, to, address, &frame)) {
            self.peers.send(to, frame);
        }
    }

    /// Closes the connection if it has no room for the frame.
    pub fn send_to_client(&mut self, to: ClientId, frame: &[u8]) {
        self.clients.send(to, frame);
    }

    pub fn flush(&mut self, now: Micros) {
        self.peers.pool.flush();
        self.clients.flush(now);
        self.lobby.pool.flush();
        self.peers.tend(now, &mut self.registrar);
        self.lobby.tend(now, &mut self.registrar);
    }

    /// When the next turn is needed if the poller reports nothing.
    pub fn deadline(&self) -> Micros {
        let has_work = self.peers.pool.has_work() || self.clients.pool.has_work() || self.lobby.pool.has_work();
        let has_work = has_work || self.datagrams.as_ref().is_some_and(|datagrams| datagrams.is_readable);
        if has_work { 0 } else { self.peers.deadline().min(self.lobby.deadline()) }
    }
}

/// A non-blocking listener whose queue has room for a whole fleet calling at once.
pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(4_096)?;
    Ok(socket.into())
}
