//! Links to other nodes: one TCP connection for each pair, made by whichever side first has something to send.
//!
//! The core tolerates lost frames, so a link never waits for the past. TCP doubles its pause after each loss, and would
//! stay silent for seconds after a partition has healed, so a connection that goes unacknowledged is dropped and
//! dialled afresh. When both sides dial at once, both keep the lower id's connection, and read the other a while longer.

use super::pool::{Pool, StreamId};
use super::stream::Stream;
use super::{Identity, Receiver, Registrar, Resolver};
use lanternfall_client::transport::{HELLO_BYTES, Hello, Welcome, decode_opening, encode_opening, server_name};
use lanternfall_model::{Code, Error, MS, Map, Micros, NodeId, SECOND};
use mio::net::TcpStream;
use std::{collections::BTreeSet, io, mem, net::SocketAddr, sync::Arc, time::Duration};

const FRAME_BYTES: usize = 256 << 20;
/// A link with this much waiting drops further frames.
const BACKLOG_BYTES: usize = 16 << 20;
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(1);
/// Shorter than TCP's own first retry, so that a healed path is found sooner.
const CONNECT_TIME_MAX: Micros = 500 * MS;
const WELCOME_TIME_MAX: Micros = 3 * SECOND;
const RETRY_MIN: Micros = 10 * MS;
const RETRY_MAX: Micros = 250 * MS;
/// Connections that open this close together are taken to have crossed.
const CROSSING_TIME: Micros = SECOND;
const SPARE_TIME: Micros = 2 * SECOND;
const LOOKUP_INTERVAL: Micros = 2 * SECOND;
const TENDS_PER_TURN: usize = 32;

#[derive(Clone, Copy)]
struct Connection {
    id: StreamId,
    since: Micros,
    dialler: NodeId,
}

#[derive(Default)]
struct Link {
    address: String,
    resolved: Vec<SocketAddr>,
    lookup_at: Micros,
    open: Option<Connection>,
    /// Read but not written, since the time given.
    spare: Option<Connection>,
    dialling: Option<Connection>,
    /// Frames for the next connection. They are dropped if it fails.
    waiting: Vec<Vec<u8>>,
    waiting_bytes: usize,
    /// Since the link last opened.
    failures: u32,
    last_failure: String,
    retry_at: Micros,
}

pub struct Peers {
    identity: Arc<Identity>,
    resolver: Resolver,
    pub pool: Pool<NodeId>,
    links: Map<NodeId, Link>,
    /// When to look at a link again.
    timers: BTreeSet<(Micros, NodeId)>,
}

impl Peers {
    pub fn new(identity: Arc<Identity>, resolver: Resolver) -> Peers {
        Peers { identity, resolver, pool: Pool::default(), links: Map::default(), timers: BTreeSet::new() }
    }

    pub fn set_address(&mut self, peer: NodeId, address: &str) {
        let link = self.links.entry(peer).or_default();
        if link.address != address {
            (link.address, link.lookup_at) = (address.into(), 0);
            link.resolved = address.parse().into_iter().collect();
        }
    }

    /// Where the peer is. None means that its name is being looked up, or has to be.
    pub fn address(&self, peer: NodeId) -> Option<SocketAddr> {
        self.links.get(&peer)?.address_to_try()
    }

    /// Gives back the frames that were waiting for a first answer, to be sent again.
    pub fn note_resolved(&mut self, now: Micros, peer: NodeId, addresses: io::Result<Vec<SocketAddr>>) -> Vec<Vec<u8>> {
        let link = self.links.entry(peer).or_default();
        link.lookup_at = now + LOOKUP_INTERVAL;
        let was_unknown = link.resolved.is_empty();
        match addresses {
            Ok(addresses) => link.resolved = addresses,
            Err(error) => link.note_failure(now, peer, &error.to_string()),
        }
        if was_unknown { link.take_waiting() } else { Vec::new() }
    }

    pub fn send(&mut self, to: NodeId, frame: Vec<u8>) {
        let link = self.links.entry(to).or_default();
        if let Some(open) = link.open {
            self.pool.send(open.id, &frame, BACKLOG_BYTES);
        } else if link.waiting_bytes < BACKLOG_BYTES {
            if link.waiting.is_empty() {
                self.timers.insert((link.retry_at, to));
            }
            link.waiting_bytes += frame.len();
            link.waiting.push(frame);
        }
    }

    /// Takes over a connection that `peer` dialled.
    pub fn adopt(&mut self, now: Micros, id: StreamId, mut stream: Stream, peer: NodeId) {
        if let Err(error) = stream.socket().set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX)) {
            stream.fail(error);
        }
        stream.queue(&encode_opening(&Ok::<_, Error>(Welcome::Machine { machine: self.identity.node.into() })));
        self.pool.insert(id, stream, peer);
        self.opened(peer, Connection { id, since: now, dialler: peer });
    }

    pub fn deliver(&mut self, now: Micros, receiver: &mut impl Receiver) {
        for id in self.pool.take_stirred() {
            let Some(peer) = self.pool.get(id).map(|member| member.tag) else { continue };
            let is_open =
                self.links[&peer].dialling.is_none_or(|dial| dial.id != id) || self.hear_welcome(now, peer, id);
            let Some(member) = self.pool.get(id) else { continue };
            if is_open {
                member.stream.take_frames(FRAME_BYTES, |frame| receiver.peer_frame(peer, frame));
            }
            if let Some(reason) = member.stream.failure.take() {
                self.close(now, peer, id, &reason);
            }
        }
    }

    /// Says whether the dialled node has now accepted the connection.
    fn hear_welcome(&mut self, now: Micros, peer: NodeId, id: StreamId) -> bool {
        let stream = &mut self.pool.get(id).expect("the caller found it").stream;
        let Some(frame) = stream.take_one_frame(HELLO_BYTES).transpose() else { return false };
        let welcome = frame.and_then(|frame| decode_opening::<Result<Welcome, Error>>(&frame)?);
        let error = match welcome {
            Ok(Welcome::Machine { machine }) if machine == u64::from(peer) => {
                self.links.entry(peer).or_default().dialling = None;
                self.opened(peer, Connection { id, since: now, dialler: self.identity.node });
                return true;
            }
            Ok(Welcome::Machine { machine: node } | Welcome::Client { machine: node, .. }) => {
                Code::Invalid.because(format!("node {node} answers at that address"))
            }
            Err(error) => error,
        };
        stream.failure = Some(error.to_string());
        false
    }

    fn opened(&mut self, peer: NodeId, new: Connection) {
        let link = self.links.entry(peer).or_default();
        if mem::take(&mut link.failures) > 0 {
            tracing::info!(peer, "link is up");
        }
        link.last_failure.clear();
        let (kept, spare) = match link.open {
            Some(old) if old.dialler < new.dialler && new.since < old.since + CROSSING_TIME => (old, Some(new)),
            old => (new, old),
        };
        link.open = Some(kept);
        if let Some(spare) = spare {
            let displaced = link.spare.replace(Connection { since: new.since, ..spare });
            displaced.map(|displaced| self.pool.remove(displaced.id));
            self.timers.insert((new.since + SPARE_TIME, peer));
        }
        for frame in link.take_waiting() {
            self.pool.send(kept.id, &frame, usize::MAX);
        }
    }

    fn close(&mut self, now: Micros, peer: NodeId, id: StreamId, reason: &str) {
        self.pool.remove(id);
        let link = self.links.entry(peer).or_default();
        link.spare.take_if(|spare| spare.id == id);
        link.dialling.take_if(|dial| dial.id == id);
        if link.open.take_if(|open| open.id == id).is_some() {
            link.open = link.spare.take();
        }
        if link.open.is_none() && link.dialling.is_none() {
            link.note_failure(now, peer, reason);
        }
    }

    pub fn deadline(&self) -> Micros {
        self.timers.first().map_or(Micros::MAX, |(due, _)| *due)
    }

    /// Dials the links that have frames waiting, and gives up on connections that are overdue.
    pub fn tend(&mut self, now: Micros, registrar: &mut Registrar) {
        for _ in 0..TENDS_PER_TURN {
            let Some((_, peer)) = self.timers.first().copied().filter(|(due, _)| *due <= now) else { break };
            self.timers.pop_first();
            let Link { spare, dialling, .. } = self.links[&peer];
            if let Some(spare) = spare.filter(|spare| now >= spare.since + SPARE_TIME) {
                self.close(now, peer, spare.id, "replaced");
            }
            if let Some(dial) = dialling {
                let is_connected = self.pool.get(dial.id).is_some_and(|member| member.stream.is_connected());
                let due = dial.since + if is_connected { WELCOME_TIME_MAX } else { CONNECT_TIME_MAX };
                if now < due {
                    self.timers.insert((due, peer));
                } else {
                    self.close(now, peer, dial.id, "no answer");
                    // The attempt itself was pause enough.
                    self.links.entry(peer).or_default().retry_at = now;
                }
            } else if let Err(error) = self.dial_if_due(now, peer, registrar) {
                self.links.entry(peer).or_default().note_failure(now, peer, &error.to_string());
            }
        }
    }

    fn dial_if_due(&mut self, now: Micros, peer: NodeId, registrar: &mut Registrar) -> io::Result<()> {
        let link = self.links.entry(peer).or_default();
        if link.waiting.is_empty() || now < link.retry_at {
            return Ok(());
        }
        if link.address.is_empty() {
            return Err(io::Error::other("its address is not known yet"));
        }
        let is_name = link.address.parse::<SocketAddr>().is_err();
        if is_name && now >= link.lookup_at && (link.resolved.is_empty() || link.failures > 0) {
            link.lookup_at = Micros::MAX;
            (self.resolver)(peer, link.address.clone());
        }
        let Some(address) = link.address_to_try() else {
            self.timers.insert((link.lookup_at.min(now + LOOKUP_INTERVAL), peer));
            return Ok(());
        };
        let mut socket = TcpStream::connect(address)?;
        let id = registrar.register(&mut socket)?;
        let Identity { node, layout, tokens, tls, .. } = &*self.identity;
        let tls = tls.as_ref().map(|tls| rustls::ClientConnection::new(tls.dial.clone(), server_name()));
        let mut stream = Stream::new(socket, tls.transpose().map_err(io::Error::other)?.map(Into::into));
        stream.socket().set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
        stream.queue(&encode_opening(&Hello::Machine {
            machine: (*node).into(),
            token: tokens.peer(),
            layout: *layout,
        }));
        self.pool.insert(id, stream, peer);
        link.dialling = Some(Connection { id, since: now, dialler: *node });
        self.timers.insert((now + CONNECT_TIME_MAX, peer));
        Ok(())
    }
}

impl Link {
    fn address_to_try(&self) -> Option<SocketAddr> {
        Some(self.resolved[(self.failures as usize).checked_rem(self.resolved.len())?])
    }

    fn take_waiting(&mut self) -> Vec<Vec<u8>> {
        self.waiting_bytes = 0;
        mem::take(&mut self.waiting)
    }

    fn note_failure(&mut self, now: Micros, peer: NodeId, reason: &str) {
        if self.last_failure != reason {
            self.last_failure = reason.into();
            tracing::warn!(peer, address = self.address, reason, "link is down");
        }
        self.retry_at = now + (RETRY_MIN << self.failures.min(8)).min(RETRY_MAX);
        self.failures += 1;
        self.take_waiting();
    }
}
