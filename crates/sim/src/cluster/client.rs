//! Clients: real sessions, their connections, and the record of all that they send and get.

use super::host::Input;
use super::{Address, ClientIndex, Cluster, Event, Packet};
use lanternfall_client::session::{self, Options};
use lanternfall_client::{Call, Peek, Session};
use lanternfall_model::protocol::{Key, Outcome};
use lanternfall_model::{Map, Micros, Name, NodeId, Principal};

/// A place in `Cluster::requests`.
pub type RequestId = usize;

#[derive(Clone, Debug)]
pub struct Request {
    pub client: ClientIndex,
    pub object: Name,
    pub sent_at: Micros,
    /// `Micros::MAX` until there is an outcome.
    pub answered_at: Micros,
    pub outcome: Option<Outcome>,
    /// The key that the session made for an `unstamped_key`.
    pub made_key: Option<Key>,
}

/// A view, emit or interruption of a followed object, with the true time at which the client got it.
pub type Followed = (Micros, session::Event);

pub(super) struct Client {
    session: Session,
    holder: Principal,
    lossy: bool,
    connections: Map<NodeId, u64>,
    wake_at: Micros,
    followed: Vec<Followed>,
}

pub(super) struct Connection {
    client: ClientIndex,
    node: NodeId,
    open: bool,
}

impl Cluster {
    /// A `lossy` client's frames are lost, repeated and reordered like the nodes'. Another's travel as on TCP, where a
    /// loss breaks the connection.
    pub fn add_client(&mut self, holder: Principal, lossy: bool) -> ClientIndex {
        let session = Session::new(self.rng.u64(1..), self.map.clone(), Options::default());
        let connections = Map::default();
        self.clients.push(Client { session, holder, lossy, connections, wake_at: Micros::MAX, followed: Vec::new() });
        self.clients.len() - 1
    }

    pub fn clients(&self) -> std::ops::Range<ClientIndex> {
        0..self.clients.len()
    }

    pub fn holder(&self, client: ClientIndex) -> &Principal {
        &self.clients[client].holder
    }

    pub fn is_lossy(&self, client: ClientIndex) -> bool {
        self.clients[client].lossy
    }

    /// Starts a call. No time passes.
    pub fn submit(&mut self, client: ClientIndex, call: Call) -> RequestId {
        let id = self.record(client, call.object.clone());
        self.trace(format_args!("client {client} submits request {id}: {call:?}"));
        self.clients[client].session.submit(self.now, id as u64, call);
        id
    }

    pub fn peek(&mut self, client: ClientIndex, peek: Peek) -> RequestId {
        let id = self.record(client, peek.id.clone());
        self.trace(format_args!("client {client} submits request {id}: {peek:?}"));
        self.clients[client].session.peek(self.now, id as u64, peek);
        id
    }

    pub fn follow(&mut self, client: ClientIndex, object: &str) {
        self.clients[client].session.follow(self.now, object.into()).expect("the object can be followed");
        self.wake_client_at(client, self.now);
    }

    pub fn announce(&mut self, client: ClientIndex, region: &str, objects: Vec<Name>) {
        self.clients[client].session.announce(region, objects);
        self.wake_client_at(client, self.now);
    }

    /// Puts any bytes on the client's connection, past its session and the network. A refusal leaves it open.
    pub fn send_raw(&mut self, client: ClientIndex, node: NodeId, frame: Vec<u8>) {
        let connection = self.connect(client, node);
        self.give(node, Input::Raw(connection, frame));
    }

    pub fn followed(&self, client: ClientIndex) -> &[Followed] {
        &self.clients[client].followed
    }

    pub fn outcome(&self, request: RequestId) -> Option<&Outcome> {
        self.requests[request].outcome.as_ref()
    }

    fn record(&mut self, client: ClientIndex, object: Name) -> RequestId {
        let (sent_at, answered_at) = (self.now, Micros::MAX);
        self.requests.push(Request { client, object, sent_at, answered_at, outcome: None, made_key: None });
        self.wake_client_at(client, self.now);
        self.requests.len() - 1
    }

    fn wake_client_at(&mut self, client: ClientIndex, time: Micros) {
        if time < self.clients[client].wake_at {
            self.clients[client].wake_at = time;
            self.schedule(time, Event::Wake(Address::Client(client)));
        }
    }

    pub(super) fn step_client(&mut self, client: ClientIndex) {
        if self.clients[client].wake_at != self.now {
            return;
        }
        self.clients[client].wake_at = Micros::MAX;
        self.clients[client].session.step(self.now);
        let mut frames = Vec::new();
        self.clients[client].session.drain_frames(|node, frame| frames.push((node, frame.to_vec())));
        for (node, frame) in frames {
            let connection = self.connect(client, node);
            self.send(Packet { from: Address::Client(client), to: node.into(), frame, connection });
        }
        while let Some(event) = self.clients[client].session.poll_event() {
            self.trace(format_args!("client {client} gets {event:?}"));
            match event {
                session::Event::Done { tag, outcome } => {
                    let request = &mut self.requests[tag as usize];
                    assert!(request.outcome.replace(outcome).is_none(), "request {tag} was answered twice");
                    request.answered_at = self.now;
                    self.answered.push(tag as usize);
                }
                session::Event::KeyMade { tag, key } => self.requests[tag as usize].made_key = Some(key),
                followed => self.clients[client].followed.push((self.now, followed)),
            }
        }
        let deadline = self.clients[client].session.deadline();
        self.wake_client_at(client, deadline.max(self.now + 1));
    }

    /// Connections are numbered from 1.
    fn connection(&mut self, number: u64) -> &mut Connection {
        &mut self.connections[number as usize - 1]
    }

    fn connect(&mut self, client: ClientIndex, node: NodeId) -> u64 {
        if let Some(connection) = self.clients[client].connections.get(&node) {
            return *connection;
        }
        self.connections.push(Connection { client, node, open: true });
        let connection = self.connections.len() as u64;
        self.clients[client].connections.insert(node, connection);
        if self.hosts.get(&node).is_some_and(|host| host.is_up()) {
            self.give(node, Input::Opened(connection, self.clients[client].holder.clone()));
        } else {
            self.close_connection(connection, 2 * self.network.client_delay);
        }
        connection
    }

    pub(super) fn is_stream(&self, packet: &Packet) -> bool {
        [packet.from, packet.to]
            .iter()
            .any(|end| matches!(end, Address::Client(client) if !self.clients[*client].lossy))
    }

    pub(super) fn send_to_client(&mut self, connection: u64, frame: Vec<u8>) {
        if let Connection { client, node, open: true } = *self.connection(connection) {
            self.send(Packet { from: node.into(), to: Address::Client(client), frame, connection });
        }
    }

    pub(super) fn arrive_on_connection(&mut self, packet: Packet) {
        let Connection { client, node, open } = *self.connection(packet.connection);
        if packet.to == node.into() {
            if open {
                self.give(node, Input::Frame(packet.connection, packet.frame));
            }
        } else if open || self.clients[client].lossy {
            let session = &mut self.clients[client].session;
            session.handle_frame(self.now, node, &packet.frame).expect("a node's frame is valid");
            self.wake_client_at(client, self.now);
        }
    }

    pub(super) fn close_connection(&mut self, connection: u64, noticed_in: Micros) {
        let Connection { node, open, .. } = self.connection(connection);
        let node = *node;
        if std::mem::take(open) {
            self.give(node, Input::Closed(connection));
            self.schedule(self.now + noticed_in, Event::Disconnected { connection });
        }
    }

    pub(super) fn close_connections_of(&mut self, node: NodeId, noticed_in: Micros) {
        for client in self.clients() {
            if let Some(connection) = self.clients[client].connections.get(&node) {
                self.close_connection(*connection, noticed_in);
            }
        }
    }

    pub(super) fn report_disconnection(&mut self, connection: u64) {
        let Connection { client, node, .. } = *self.connection(connection);
        self.trace(format_args!("client {client} loses its connection to node {node}"));
        self.clients[client].connections.remove(&node);
        self.clients[client].session.handle_reset(self.now, |it| it == node);
        self.wake_client_at(client, self.now);
    }
}
