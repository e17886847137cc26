//! Accepted connections, until they have said who they are. They get little memory, little time and no answer.

use super::pool::{Pool, StreamId};
use super::stream::Stream;
use super::{Identity, Registrar};
use lanternfall_client::transport::{HELLO_BYTES, Hello, Welcome, decode_opening, encode_opening};
use lanternfall_gateway::Grant;
use lanternfall_model::{Code, Error, MS, Micros, NodeId, SECOND};
use mio::net::TcpListener;
use std::{collections::BTreeMap, io, sync::Arc};

const WAITING_MAX: usize = 1_024;
const WAIT_MAX: Micros = 5 * SECOND;
const ACCEPTS_PER_TURN: usize = 64;
/// After an error such as having no file descriptors left.
const ACCEPT_PAUSE: Micros = 50 * MS;

pub enum Caller {
    Client(Grant),
    Peer(NodeId),
}

pub struct Lobby {
    listener: TcpListener,
    identity: Arc<Identity>,
    pub pool: Pool<()>,
    /// Ids rise, so the first is the oldest.
    deadlines: BTreeMap<StreamId, Micros>,
    accept_at: Micros,
    quiet_until: Micros,
}

impl Lobby {
    pub fn new(listener: TcpListener, identity: Arc<Identity>) -> Lobby {
        Lobby { listener, identity, pool: Pool::default(), deadlines: BTreeMap::new(), accept_at: 0, quiet_until: 0 }
    }

    pub fn note_caller(&mut self) {
        self.accept_at = 0;
    }

    /// Accepts callers and drops overdue ones. When the lobby is full the oldest goes, so squatters lock no one out.
    pub fn tend(&mut self, now: Micros, registrar: &mut Registrar) {
        for _ in 0..ACCEPTS_PER_TURN {
            if now < self.accept_at {
                break;
            }
            match self.accept(registrar) {
                Ok(id) => drop(self.deadlines.insert(id, now + WAIT_MAX)),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.accept_at = Micros::MAX,
                Err(error) => {
                    self.complain(now, "unknown", &error.to_string());
                    self.accept_at = now + ACCEPT_PAUSE;
                }
            }
        }
        while let Some((&id, &deadline)) = self.deadlines.first_key_value()
            && (deadline <= now || self.deadlines.len() > WAITING_MAX)
        {
            self.deadlines.remove(&id);
            self.pool.remove(id);
        }
    }

    fn accept(&mut self, registrar: &mut Registrar) -> io::Result<StreamId> {
        let (mut socket, _) = self.listener.accept()?;
        let tls = self.identity.tls.as_ref().map(|tls| rustls::ServerConnection::new(tls.accept.clone()));
        let tls = tls.transpose().map_err(io::Error::other)?;
        let id = registrar.register(&mut socket)?;
        self.pool.insert(id, Stream::new(socket, tls.map(Into::into)), ());
        Ok(id)
    }

    pub fn deadline(&self) -> Micros {
        self.deadlines.values().next().map_or(self.accept_at, |first| self.accept_at.min(*first))
    }

    /// The callers that have proved who they are. Each must be welcomed or refused.
    pub fn admit(&mut self, now: Micros) -> Vec<(StreamId, Stream, Caller)> {
        let mut admitted = Vec::new();
        for id in self.pool.take_stirred() {
            let Some(member) = self.pool.get(id) else { continue };
            let hello = match member.stream.failure {
                Some(_) => Ok(None),
                None => member.stream.take_one_frame(HELLO_BYTES),
            };
            if matches!(hello, Ok(None)) && member.stream.failure.is_none() {
                continue;
            }
            self.deadlines.remove(&id);
            let mut stream = self.pool.remove(id).expect("it was found above").stream;
            match hello.transpose().map(|hello| self.identify(&stream, &hello?)) {
                Some(Ok(caller)) => admitted.push((id, stream, caller)),
                Some(Err(error)) => self.refuse(now, stream, error),
                None => {
                    tracing::debug!(reason = stream.failure, "a caller left before its hello");
                    // TLS may have an alert to send, which tells the caller why.
                    stream.flush();
                }
            }
        }
        admitted
    }

    fn identify(&self, stream: &Stream, hello: &[u8]) -> Result<Caller, Error> {
        match decode_opening(hello)? {
            Hello::Client { token, .. } => self.identity.tokens.check(&token).map(Caller::Client),
            Hello::Machine { machine, token, layout } => {
                let node = machine as u32;
                self.identity.tokens.check_peer(&token)?;
                if stream.lacks_certificate() {
                    Err(Code::Denied.because("a node must show the cluster's certificate"))
                } else if layout.zip(self.identity.layout).is_some_and(|(theirs, ours)| theirs != ours) {
                    Err(Code::Invalid.because("the nodes disagree on the hosts file, --shards-per-node or --cell-size"))
                } else if node == self.identity.node {
                    Err(Code::Invalid.because(format!("both sides are node {node}")))
                } else {
                    Ok(Caller::Peer(node))
                }
            }
        }
    }

    pub fn refuse(&mut self, now: Micros, mut stream: Stream, error: Error) {
        self.complain(now, &stream.remote(), &error.message);
        stream.queue(&encode_opening(&Err::<Welcome, _>(error)));
        stream.flush();
    }

    /// At most one line a second, so that strangers cannot fill the log.
    fn complain(&mut self, now: Micros, from: &str, reason: &str) {
        if now >= self.quiet_until {
            self.quiet_until = now + SECOND;
            tracing::warn!(from, reason, "refused a connection");
        }
    }
}
