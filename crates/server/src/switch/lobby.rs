//! Accepted connections, until they have said who they are. They get little memory, little time and no answer.

use super::turns::Context;
use super::{Listeners, clients::NewClient};
use crate::descriptors::Shares;
use crate::door::{Challenge, Knock, Purpose, Side};
use crate::net::{Pool, Stream, StreamId};
use lanternfall_client::transport::{HELLO_BYTES, Hello, Welcome, decode_opening, encode_opening};
use lanternfall_grid::{StationId, is_client};
use lanternfall_model::{Code, Error, MS, Micros, SECOND};
use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use socket2::Socket;
use std::{collections::BTreeMap, io, os::fd::AsRawFd};

const WAITING_MAX: usize = 1_024;
const WAIT_MAX: Micros = 5 * SECOND;
const ACCEPTS_PER_TURN: usize = 64;
/// After an error such as having no file descriptors left.
const ACCEPT_PAUSE: Micros = 50 * MS;

pub enum Caller {
    Client(NewClient),
    Machine(StationId),
    /// With the challenge that it wants answered.
    Node(Challenge, Purpose),
}

type Accepted = (Stream, Option<Challenge>);

struct Entrance {
    listener: Socket,
    token: Token,
    accept: fn(Socket, &mut Context) -> io::Result<Accepted>,
    accept_at: Micros,
}

pub struct Lobby {
    entrances: [Entrance; 2],
    /// Those who came by the nodes' door have been given a challenge.
    pub pool: Pool<Option<Challenge>>,
    /// Ids rise, so the first is the oldest.
    deadlines: BTreeMap<StreamId, Micros>,
    waiting_max: usize,
    quiet_until: Micros,
}

impl Lobby {
    pub fn new(listeners: Listeners, registry: &Registry, tokens: [Token; 2]) -> io::Result<Lobby> {
        let entrances = [
            Entrance { listener: listeners.network, token: tokens[0], accept: accept_from_network, accept_at: 0 },
            Entrance { listener: listeners.door, token: tokens[1], accept: accept_at_door, accept_at: 0 },
        ];
        for Entrance { listener, token, .. } in &entrances {
            registry.register(&mut SourceFd(&listener.as_raw_fd()), *token, Interest::READABLE)?;
        }
        let waiting_max = WAITING_MAX.min(Shares::of_process().strangers);
        Ok(Lobby { entrances, pool: Pool::default(), deadlines: BTreeMap::new(), waiting_max, quiet_until: 0 })
    }

    pub fn note(&mut self, event: &Event) {
        match self.entrances.iter_mut().find(|entrance| entrance.token == event.token()) {
            Some(entrance) => entrance.accept_at = 0,
            None => _ = self.pool.note(event),
        }
    }

    /// Accepts callers and drops overdue ones. When the lobby is full the oldest goes, so squatters lock no one out.
    pub fn tend(&mut self, now: Micros, context: &mut Context) {
        for entrance in &mut self.entrances {
            // Fewer than it holds, so that each newcomer has a turn in which to be heard.
            for _ in 0..ACCEPTS_PER_TURN.min(self.waiting_max / 2) {
                if now < entrance.accept_at {
                    break;
                }
                match entrance.listener.accept().and_then(|(socket, _)| (entrance.accept)(socket, context)) {
                    Ok((stream, tag)) => drop(self.deadlines.insert(self.pool.insert(stream, tag), now + WAIT_MAX)),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => entrance.accept_at = Micros::MAX,
                    Err(error) => {
                        complain(&mut self.quiet_until, now, "unknown", &error.to_string());
                        entrance.accept_at = now + ACCEPT_PAUSE;
                    }
                }
            }
        }
        while let Some((&id, &deadline)) = self.deadlines.first_key_value()
            && (deadline <= now || self.deadlines.len() > self.waiting_max)
        {
            self.deadlines.remove(&id);
            self.pool.remove(id);
        }
        self.pool.flush();
    }

    pub fn deadline(&self) -> Micros {
        let first = self.deadlines.values().next().copied().unwrap_or(Micros::MAX);
        self.entrances.iter().map(|entrance| entrance.accept_at).fold(first, Micros::min)
    }

    /// The callers that have proved who they are. Each must be welcomed or refused.
    pub fn admit(&mut self, now: Micros, context: &Context) -> Vec<(Stream, Caller)> {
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
            let challenge = member.tag;
            let mut stream = self.pool.remove(id).expect("it was found above").stream;
            let identify = |hello: Vec<u8>| match challenge {
                Some(challenge) => identify_node(context, challenge, decode_opening(&hello)?),
                None => identify(context, &stream, decode_opening(&hello)?),
            };
            match hello.transpose().map(|hello| hello.and_then(identify)) {
                Some(Ok(caller)) => admitted.push((stream, caller)),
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

    pub fn refuse(&mut self, now: Micros, mut stream: Stream, error: Error) {
        // A switch that has only just started turns everyone away for a moment, which is no news.
        if error.code != Code::Refused {
            complain(&mut self.quiet_until, now, &stream.remote(), &error.message);
        }
        stream.send(&encode_opening(&Err::<Welcome, _>(error)));
        stream.flush();
    }
}

fn accept_from_network(socket: Socket, context: &mut Context) -> io::Result<Accepted> {
    let tls = context.tls.as_ref().map(|tls| rustls::ServerConnection::new(tls.accept.clone()));
    Ok((context.open_link(socket, tls.transpose().map_err(io::Error::other)?.map(Into::into))?, None))
}

fn accept_at_door(socket: Socket, context: &mut Context) -> io::Result<Accepted> {
    let (mut stream, challenge) = (context.open(socket, None)?, getrandom::u64()?);
    stream.send(&encode_opening(&challenge));
    Ok((stream, Some(challenge)))
}

fn identify(context: &Context, stream: &Stream, hello: Hello) -> Result<Caller, Error> {
    let trusts_clocks = matches!(hello, Hello::MachineTrustingClocks { .. });
    match hello {
        Hello::Client { token, nonce, wants_map } => {
            let grant = context.tokens.check(&token)?;
            Ok(Caller::Client(NewClient { grant, nonce, wants_map, is_gateway: token == context.own_token }))
        }
        Hello::Machine { machine, token, layout } | Hello::MachineTrustingClocks { machine, token, layout } => {
            context.tokens.check_peer(&token)?;
            if stream.lacks_certificate() {
                return Err(Code::Denied.because("a switch must show the cluster's certificate"));
            }
            context.check_layout(layout)?;
            context.check_trust_in_clocks(trusts_clocks)?;
            if machine == context.machine || is_client(machine) {
                return Err(Code::Invalid.because("the caller has this machine's id, or a client's"));
            }
            Ok(Caller::Machine(machine))
        }
    }
}

fn identify_node(context: &Context, challenge: Challenge, knock: Knock) -> Result<Caller, Error> {
    if !context.door.is_proof(Side::Node, challenge, &knock.proof) {
        return Err(Code::Denied.because("the caller does not hold the cluster's secret"));
    }
    let purpose = match knock.purpose {
        Purpose::Status => Purpose::Status,
        Purpose::Attach { node, layout } | Purpose::AttachTrustingClocks { node, layout } => {
            context.check_trust_in_clocks(matches!(knock.purpose, Purpose::AttachTrustingClocks { .. }))?;
            Purpose::Attach { node, layout }
        }
    };
    Ok(Caller::Node(knock.challenge, purpose))
}

/// At most one line a second, so that strangers cannot fill the log.
fn complain(quiet_until: &mut Micros, now: Micros, from: &str, reason: &str) {
    if now >= *quiet_until {
        *quiet_until = now + SECOND;
        tracing::warn!(from, reason, "refused a connection");
    }
}
