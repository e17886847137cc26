//! Links to other machines. The grid says when to dial and when to give a link up, and this makes the connections.

use super::turns::Context;
use super::{Config, distance::Distance};
use crate::net::{Pool, Stream, TRUSTED_FRAME_BYTES};
use lanternfall_client::transport::{HELLO_BYTES, Hello, Welcome, decode_opening, encode_opening, server_name};
use lanternfall_grid::{LinkId, Opening, StationId, Switch, machine_id};
use lanternfall_model::{Code, Error, MS, Map, Micros, SECOND};
use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::{io, mem, os::fd::OwnedFd, thread};

/// Shorter than TCP's own first retry, so that a healed path is found sooner.
const CONNECT_TIME_MAX: Micros = 500 * MS;
const WELCOME_TIME_MAX: Micros = 3 * SECOND;
/// The reason why a dead machine cannot be reached may change at every attempt.
const COMPLAINT_INTERVAL: Micros = 5 * SECOND;
const LOOKUP_INTERVAL: Micros = 2 * SECOND;

/// What is known of a machine that has been dialled or has called.
#[derive(Default)]
struct Peer {
    address: String,
    resolved: Vec<SocketAddr>,
    lookup: Option<thread::JoinHandle<io::Result<Vec<SocketAddr>>>>,
    lookup_at: Micros,
    /// Since a link last opened.
    failures: usize,
    last_failure: String,
    quiet_until: Micros,
}

pub struct Machines {
    pub pool: Pool<StationId>,
    peers: Map<StationId, Peer>,
    to_dial: Vec<StationId>,
    /// Connections that have had no welcome yet, with when they were begun.
    dialling: BTreeMap<LinkId, Micros>,
    check_at: Micros,
    via: BTreeMap<String, String>,
    distance: Option<Distance>,
}

impl Machines {
    pub fn new(config: &Config) -> Machines {
        let (pool, peers, to_dial, dialling) = Default::default();
        let (via, distance) = (config.via.clone(), Distance::new(config.round_trip));
        Machines { pool, peers, to_dial, dialling, check_at: Micros::MAX, via, distance }
    }

    pub fn link_count(&self) -> usize {
        self.pool.iter().len() - self.dialling.len()
    }

    pub fn ask_to_dial(&mut self, machine: StationId, address: &str) {
        let address = self.via.get(address).map_or(address, String::as_str);
        self.peers.entry(machine).or_default().address = address.into();
        self.to_dial.push(machine);
    }

    /// Takes over a connection that `machine` dialled.
    pub fn adopt(&mut self, now: Micros, mut stream: Stream, machine: StationId, grid: &mut Switch) {
        stream.send(&encode_opening(&Ok::<_, Error>(Welcome::Machine { machine: grid.id() })));
        let peer = self.peers.entry(machine).or_default();
        if peer.address.is_empty() {
            let listed = grid.map().nodes.iter().find(|node| machine_id(&node.address) == machine);
            peer.address = listed.map_or_else(|| stream.remote(), |node| node.address.clone());
        }
        peer.note_success();
        grid.link_opened(now, self.pool.insert(stream, machine), machine, Opening::Accepted);
    }

    pub fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        match &mut self.distance {
            Some(distance) => distance.hold(link, packet),
            None => self.pool.send(link, packet),
        }
    }

    pub fn deliver(&mut self, now: Micros, grid: &mut Switch) {
        for link in self.pool.take_stirred() {
            let Some(member) = self.pool.get(link) else { continue };
            let (machine, stream) = (member.tag, &mut member.stream);
            if self.dialling.contains_key(&link) && hear_welcome(stream, machine) {
                self.dialling.remove(&link);
                self.peers.entry(machine).and_modify(Peer::note_success);
                grid.link_opened(now, link, machine, Opening::Dialled);
            }
            if !self.dialling.contains_key(&link) {
                stream.take_frames(TRUSTED_FRAME_BYTES, |packet| grid.handle_packet(now, link, packet));
                if stream.has_untaken_input() {
                    grid.handle_part(now, link);
                }
            }
            let Some(reason) = stream.failure.take() else { continue };
            if self.dialling.remove(&link).is_some() {
                self.peers.entry(machine).or_default().note_failure(now, &reason);
                grid.dial_failed(now, machine);
            } else {
                tracing::info!(address = self.peers[&machine].address, reason, "lost a link");
                grid.link_closed(now, link);
            }
            self.pool.remove(link);
        }
    }

    pub fn deadline(&self) -> Micros {
        self.distance.as_ref().map_or(Micros::MAX, Distance::deadline).min(self.check_at)
    }

    /// Sends the packets that are due, starts the dials that the grid has asked for, and ends those that are overdue.
    pub fn tend(&mut self, now: Micros, grid: &mut Switch, context: &mut Context) {
        if let Some(distance) = &mut self.distance {
            distance.release(now, |link, packet| self.pool.send(link, &[packet]));
        }
        for machine in mem::take(&mut self.to_dial) {
            let peer = self.peers.entry(machine).or_default();
            match peer.address_to_try(now).and_then(|address| dial(address, context)) {
                Ok(stream) => {
                    self.dialling.insert(self.pool.insert(stream, machine), now);
                    self.check_at = self.check_at.min(now + CONNECT_TIME_MAX);
                }
                Err(error) => {
                    peer.note_failure(now, &error.to_string());
                    grid.dial_failed(now, machine);
                }
            }
        }
        if now >= self.check_at {
            self.check_at = Micros::MAX;
            for (&link, &since) in &self.dialling {
                let is_connected = self.pool.get(link).is_some_and(|member| member.stream.is_connected());
                match since + if is_connected { WELCOME_TIME_MAX } else { CONNECT_TIME_MAX } {
                    due if now >= due => self.pool.fail(link, "no answer"),
                    due => self.check_at = self.check_at.min(due),
                }
            }
        }
    }
}

fn dial(address: SocketAddr, context: &mut Context) -> io::Result<Stream> {
    let socket = OwnedFd::from(mio::net::TcpStream::connect(address)?);
    let tls = context.tls.as_ref().map(|tls| rustls::ClientConnection::new(tls.dial.clone(), server_name()));
    let mut stream = context.open_link(socket.into(), tls.transpose().map_err(io::Error::other)?.map(Into::into))?;
    let (machine, token, layout) = (context.machine, context.tokens.peer(), context.layout);
    stream.send(&encode_opening(&match context.clocks_count_pauses {
        true => Hello::MachineTrustingClocks { machine, token, layout },
        false => Hello::Machine { machine, token, layout },
    }));
    Ok(stream)
}

/// Says whether the dialled machine has now accepted the connection.
fn hear_welcome(stream: &mut Stream, dialled: StationId) -> bool {
    let Some(frame) = stream.take_one_frame(HELLO_BYTES).transpose() else { return false };
    let error = match frame.and_then(|frame| decode_opening::<Result<Welcome, Error>>(&frame)?) {
        Ok(Welcome::Machine { machine }) if machine == dialled => return true,
        Ok(_) => Code::Invalid.because("another machine answers at that address"),
        Err(error) => error,
    };
    stream.failure = Some(error.to_string());
    false
}

impl Peer {
    /// A name is looked up on a thread of its own, and the answer serves a later attempt.
    fn address_to_try(&mut self, now: Micros) -> io::Result<SocketAddr> {
        if let Ok(address) = self.address.parse() {
            return Ok(address);
        }
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            self.resolved = lookup.join().expect("a lookup does not panic")?;
        }
        if self.lookup.is_none() && now >= self.lookup_at {
            let name = self.address.clone();
            self.lookup_at = now + LOOKUP_INTERVAL;
            self.lookup = Some(thread::Builder::new().spawn(move || name.to_socket_addrs().map(Iterator::collect))?);
        }
        let turn = self.failures.checked_rem(self.resolved.len());
        turn.map(|turn| self.resolved[turn]).ok_or_else(|| io::Error::other("its name has not been found yet"))
    }

    fn note_success(&mut self) {
        if mem::take(&mut self.failures) > 0 {
            tracing::info!(address = self.address, "link is up");
        }
    }

    fn note_failure(&mut self, now: Micros, reason: &str) {
        if self.failures == 0 || (self.last_failure != reason && now >= self.quiet_until) {
            (self.last_failure, self.quiet_until) = (reason.into(), now + COMPLAINT_INTERVAL);
            tracing::warn!(address = self.address, reason, "link is down");
        }
        self.failures += 1;
    }
}
