//! Light traffic between nodes, as sealed UDP datagrams on the binary port.
//!
//! In a large cluster most pairs exchange a small frame now and then. TCP would add a handshake for each pair and a bare
//! acknowledgement for most frames, and packets are what small machines run out of. The core resends what is lost.
//!
//! Datagrams have no congestion control, so each peer gets only a small allowance of them. While a peer's frames exceed
//! it, or its pings go unanswered as behind a firewall, all of its frames take TCP, which keeps them in order.

use super::{Identity, seal::Seal};
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND};
use mio::net::UdpSocket;
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use std::{io, net::SocketAddr};

const FRAME_BYTES: usize = 16 << 10;
const BYTES_PER_SECOND: u64 = 128 << 10;
/// How much of its allowance a peer may use at once.
const BURST: Micros = 500 * MS;
/// How long a peer stays on TCP after its last frame that did not fit.
const HEAVY_TIME: Micros = 2 * SECOND;
/// How long datagrams may go unanswered before pings start, and pings before TCP takes over.
const PATIENCE: Micros = SECOND;
const PING_INTERVAL: Micros = 300 * MS;
const READS_PER_TURN: usize = 1_000;
/// The kernel grants at most `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

const FRAME: u8 = 0;
const PING: u8 = 1;
const PONG: u8 = 2;

#[derive(Default)]
struct Path {
    /// The time up to which the allowance is spent.
    spent_until: Micros,
    heavy_until: Micros,
    unanswered_since: Option<Micros>,
    pinged_since: Option<Micros>,
    next_ping: Micros,
}

pub struct Datagrams {
    pub socket: UdpSocket,
    pub is_readable: bool,
    pub frames_received: u64,
    seal: Seal,
    paths: Map<NodeId, Path>,
    outgoing: Vec<u8>,
    /// The senders and lengths of the frames in `arrived_bytes`.
    arrived: Vec<(NodeId, usize)>,
    arrived_bytes: Vec<u8>,
}

impl Datagrams {
    pub fn bind(address: SocketAddr, identity: &Identity, started_ms: u64) -> io::Result<Datagrams> {
        let socket = UdpSocket::bind(address)?;
        sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        // A frame too large for the path is then refused, not cut into fragments.
        sockopt::set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO)?;
        if address.is_ipv6() {
            sockopt::set_ipv6_mtu_discover(&socket, Ipv6PathMtuDiscovery::DO)?;
        }
        let seal = Seal::new(identity, started_ms, getrandom::u64()?);
        let (paths, outgoing, arrived, arrived_bytes) = Default::default();
        Ok(Datagrams { socket, is_readable: false, frames_received: 0, seal, paths, outgoing, arrived, arrived_bytes })
    }

    /// Returns false if the frame must go by TCP.
    pub fn send(&mut self, now: Micros, to: NodeId, address: SocketAddr, frame: &[u8]) -> bool {
        let path = self.paths.entry(to).or_default();
        path.spent_until = path.spent_until.clamp(now, now + BURST) + frame.len() as u64 * SECOND / BYTES_PER_SECOND;
        if frame.len() > FRAME_BYTES || path.spent_until > now + BURST {
            path.heavy_until = now + HEAVY_TIME;
        }
        if now < path.heavy_until {
            return false;
        }
        let is_blocked = path.pinged_since.is_some_and(|since| now >= since + PATIENCE);
        if now >= *path.unanswered_since.get_or_insert(now) + PATIENCE && now >= path.next_ping {
            path.pinged_since.get_or_insert(now);
            path.next_ping = now + if is_blocked { PATIENCE } else { PING_INTERVAL };
            self.transmit(to, address, PING, &[]);
        }
        if is_blocked {
            return false;
        }
        let is_sent = self.transmit(to, address, FRAME, frame);
        if !is_sent {
            self.paths.entry(to).or_default().heavy_until = now + HEAVY_TIME;
        }
        is_sent
    }

    fn transmit(&mut self, to: NodeId, address: SocketAddr, kind: u8, frame: &[u8]) -> bool {
        self.seal.close(to, &[&[kind], frame], &mut self.outgoing);
        self.socket.send_to(&self.outgoing, address).is_ok()
    }

    pub fn read(&mut self, scratch: &mut [u8]) {
        for _ in 0..if self.is_readable { READS_PER_TURN } else { 0 } {
            let (count, source) = match self.socket.recv_from(scratch) {
                Ok(received) => received,
                Err(error) => {
                    self.is_readable = error.kind() != io::ErrorKind::WouldBlock;
                    return;
                }
            };
            let Some((from, [kind, frame @ ..])) = self.seal.open(&mut scratch[..count]) else { continue };
            // A ping is no answer: its sender is not hearing this node.
            if *kind == PING {
                self.transmit(from, source, PONG, &[]);
                continue;
            }
            let path = self.paths.entry(from).or_default();
            (path.unanswered_since, path.pinged_since) = (None, None);
            if *kind == FRAME {
                self.frames_received += 1;
                self.arrived.push((from, frame.len()));
                self.arrived_bytes.extend_from_slice(frame);
            }
        }
    }

    pub fn deliver(&mut self, mut receive: impl FnMut(NodeId, &[u8])) {
        let mut rest = &self.arrived_bytes[..];
        for (from, length) in self.arrived.drain(..) {
            receive(from, rest.split_off(..length).expect("the lengths add up"));
        }
        self.arrived_bytes.clear();
    }
}
