//! How a node gets in to its switch: an abstract Unix socket, named after the cluster and the machine's address.
//!
//! Any process on the host can call such a socket, or take its name while the switch is down. So each side proves that it
//! holds the cluster's secret by signing the other's challenge, and nothing is shown that could be used again.

use crate::{clock, credentials::Credentials};
use anyhow::{Context, Result, ensure};
use lanternfall_client::transport::{HEADER_BYTES, HELLO_BYTES, decode_opening, encode_opening, put_frame};
use lanternfall_gateway::SwitchStatus;
use lanternfall_model::{Error, MS, Micros, NodeId, wire};
use ring::hmac;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use socket2::{Domain, SockAddr, Socket, Type};
use std::io::{self, Read, Write};
use std::time::Duration;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
/// Two processes' readings of `clock::now` can differ by a little, on a machine that has been suspended.
const CLOCK_TOLERANCE: Micros = MS;

/// The switch sends one as soon as it accepts a caller.
pub type Challenge = u64;

#[derive(Serialize, Deserialize)]
pub struct Knock {
    pub proof: Vec<u8>,
    pub challenge: Challenge,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Purpose {
    /// Batches of commands and deliveries follow the answer.
    Attach {
        node: NodeId,
        layout: Option<u64>,
    },
    Status,
    /// `Attach`, from a node that was started with `--clocks-count-pauses`.
    AttachTrustingClocks {
        node: NodeId,
        layout: Option<u64>,
    },
}

impl Purpose {
    pub fn to_attach(node: NodeId, layout: Option<u64>, clocks_count_pauses: bool) -> Purpose {
        if clocks_count_pauses {
            Purpose::AttachTrustingClocks { node, layout }
        } else {
            Purpose::Attach { node, layout }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub proof: Vec<u8>,
    pub clock: Micros,
    pub status: SwitchStatus,
}

#[derive(Clone, Copy, Serialize)]
pub enum Side {
    Node,
    Switch,
}

#[derive(Clone)]
pub struct Door {
    name: String,
    key: hmac::Key,
}

impl Door {
    pub fn new(credentials: &Credentials, address: &str) -> Door {
        let name = format!("\0lanternfall-{}-{:x}", credentials.cluster_id(), lanternfall_grid::machine_id(address));
        Door { name, key: credentials.key("door") }
    }

    pub fn listen(&self) -> io::Result<Socket> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
        socket.bind(&SockAddr::unix(&self.name)?)?;
        socket.listen(crate::net::LISTEN_BACKLOG)?;
        Ok(socket)
    }

    pub fn prove(&self, side: Side, challenge: Challenge) -> Vec<u8> {
        hmac::sign(&self.key, &wire::encode(&(side, &self.name, challenge))).as_ref().into()
    }

    pub fn is_proof(&self, side: Side, challenge: Challenge, proof: &[u8]) -> bool {
        hmac::verify(&self.key, &wire::encode(&(side, &self.name, challenge)), proof).is_ok()
    }

    pub fn connect(&self) -> Result<Socket> {
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_read_timeout(Some(ANSWER_TIME_MAX))?;
        socket.set_write_timeout(Some(ANSWER_TIME_MAX))?;
        socket.connect(&SockAddr::unix(&self.name)?).context("it is not running")?;
        let user = rustix::net::sockopt::socket_peercred(&socket)?.uid;
        ensure!(user == rustix::process::geteuid(), "it runs as another user, {}", user.as_raw());
        Ok(socket)
    }

    /// Blocks until the switch has answered, for a few seconds at most.
    pub fn enter(&self, purpose: Purpose) -> Result<(Socket, SwitchStatus)> {
        let mut socket = self.connect()?;
        let (proof, challenge) = (self.prove(Side::Node, read_opening(&mut socket)?), getrandom::u64()?);
        let (mut knock, asked_at) = (Vec::new(), clock::now());
        put_frame(&mut knock, &encode_opening(&Knock { proof, challenge, purpose }));
        socket.write_all(&knock)?;
        let answer = read_opening::<Result<Answer, Error>>(&mut socket)??;
        ensure!(self.is_proof(Side::Switch, challenge, &answer.proof), "it does not hold the cluster's secret");
        let meanwhile = asked_at.saturating_sub(CLOCK_TOLERANCE)..clock::now() + CLOCK_TOLERANCE;
        ensure!(meanwhile.contains(&answer.clock), "its monotonic clock is not this node's, as in a time namespace");
        Ok((socket, answer.status))
    }

    pub fn ask_status(&self) -> Result<SwitchStatus> {
        Ok(self.enter(Purpose::Status)?.1)
    }
}

/// Reads no further than the frame, since deliveries may follow it.
pub fn read_opening<T: DeserializeOwned>(socket: &mut Socket) -> Result<T> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).context("it does not answer")?;
    let mut frame = vec![0; (u32::from_le_bytes(header) as usize).min(HELLO_BYTES)];
    socket.read_exact(&mut frame).context("it does not answer")?;
    Ok(decode_opening(&frame)?)
}
