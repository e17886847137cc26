//! Connections to nodes. Each has its own task and a bounded queue, so a stuck one holds up nothing else.

use super::driver::{Command, Mailbox};
use crate::ClusterNode;
use crate::transport::{self, Dialer, Hello, NODE_FRAME_BYTES, Stream, Welcome};
use lanternfall_model::protocol::{ToClient, ToNode};
use lanternfall_model::{Code, Error, Map, NodeId, Principal, ShardMap, wire};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{io, pin::pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one of the cluster file's nodes gets before the next is tried as well.
const OPEN_STAGGER: Duration = Duration::from_millis(100);
/// After a partition, TCP can take far longer to retransmit than a new connection takes to open.
const SILENCE_CHECK: Duration = Duration::from_secs(2);
/// Thousands of handshakes at once would all be late together. One that is slow gives up its turn and carries on.
const OPENING_MAX: usize = 64;
const OPENING_TURN: Duration = Duration::from_millis(500);
const QUEUED_BYTES: usize = 64 << 20;
const READ_BYTES: usize = 16 << 10;

pub struct Network {
    dialer: Dialer,
    token: String,
    via: Map<String, String>,
    turns: Semaphore,
}

/// A connection that has been welcomed.
pub struct Opened {
    pub node: NodeId,
    pub holder: Principal,
    stream: Box<dyn Stream>,
    unread: Vec<u8>,
}

impl Opened {
    /// Only a client's first connection asks: a large cluster's map is far too big to send on each.
    async fn with_map(mut self) -> io::Result<(Opened, Arc<ShardMap>)> {
        let answer = exchange(&mut self.stream, &wire::encode(&ToNode::WantMap), &mut self.unread).await?;
        match wire::decode(&answer).map_err(io::Error::other)? {
            ToClient::Map(map) => Ok((self, map)),
            _ => Err(io::Error::other("it sent something other than its map")),
        }
    }
}

impl Network {
    pub fn new(dialer: Dialer, token: String, via: Map<String, String>) -> Network {
        Network { dialer, token, via, turns: Semaphore::new(OPENING_MAX) }
    }

    async fn open(&self, address: &str) -> Result<Opened, Error> {
        let address = self.via.get(address).map_or(address, String::as_str);
        let turn = self.turns.acquire().await;
        let mut opening = pin!(in_time(address, self.shake_hands(address)));
        if let Ok(outcome) = timeout(OPENING_TURN, &mut opening).await {
            return outcome?;
        }
        drop(turn);
        opening.await?
    }

    async fn shake_hands(&self, address: &str) -> io::Result<Result<Opened, Error>> {
        let (mut stream, mut unread) = (self.dialer.dial(address).await?, Vec::new());
        let hello = transport::encode_opening(&Hello::Client { token: self.token.clone(), nonce: 0, wants_map: false });
        let welcome = exchange(&mut stream, &hello, &mut unread).await?;
        Ok(match transport::decode_opening::<Result<Welcome, Error>>(&welcome).flatten() {
            Ok(Welcome::Client { machine, holder, .. }) => {
                Ok(Opened { node: machine as NodeId, holder, stream, unread })
            }
            Ok(Welcome::Machine { .. }) => Err(Code::Invalid.because("the node took this client for a node")),
            Err(refusal) => Err(refusal),
        })
    }

    /// Opens whichever of `nodes` answers first. `seed` picks the one to start with, to spread clients out.
    pub async fn open_any(
        self: &Arc<Self>,
        nodes: &[ClusterNode],
        seed: u64,
    ) -> Result<(Opened, Arc<ShardMap>), Error> {
        let mut failure = Code::Invalid.because("the cluster file names no node");
        let (before, after) = nodes.split_at(seed as usize % nodes.len().max(1));
        let mut untried = after.iter().chain(before);
        let mut attempts = JoinSet::new();
        loop {
            if let Some(node) = untried.next() {
                let (network, address) = (self.clone(), node.address.clone());
                attempts.spawn(async move { in_time(&address, network.open(&address).await?.with_map()).await });
            }
            match timeout(OPEN_STAGGER, attempts.join_next()).await {
                Ok(None) => return Err(failure),
                Ok(Some(Ok(Err(error)))) if error.code == Code::Refused => failure = error,
                Ok(Some(Ok(answer))) => return answer,
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
    }
}

/// A node that cannot be reached gives `refused`. Any other error of opening is the node's own answer.
async fn in_time<T>(address: &str, step: impl Future<Output = io::Result<T>>) -> Result<T, Error> {
    let outcome = timeout(OPEN_TIMEOUT, step).await.unwrap_or_else(|late| Err(late.into()));
    outcome.map_err(|cause| Code::Refused.because(format!("cannot reach the node at {address}: {cause}")))
}

/// Sends one frame and takes one. Whatever came behind it stays in `received`.
async fn exchange(stream: &mut Box<dyn Stream>, frame: &[u8], received: &mut Vec<u8>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    transport::put_frame(&mut bytes, frame);
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    loop {
        read_more(stream, received).await?;
        let mut rest = &received[..];
        if let Some(frame) = transport::take_frame(&mut rest, NODE_FRAME_BYTES).map_err(io::Error::other)? {
            let frame = frame.to_vec();
            *received = rest.to_vec();
            return Ok(frame);
        }
    }
}

async fn read_more(stream: &mut (impl AsyncRead + Unpin), into: &mut Vec<u8>) -> io::Result<()> {
    into.reserve(READ_BYTES);
    match stream.read_buf(into).await? {
        0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it closed the connection")),
        _ => Ok(()),
    }
}

#[derive(Default)]
struct Traffic {
    frames: Mailbox<Vec<u8>>,
    queued_bytes: AtomicUsize,
    has_written: AtomicBool,
    has_read: AtomicBool,
}

impl Traffic {
    fn send(&self, frame: Vec<u8>) {
        // The session resends what a node never got.
        if self.queued_bytes.load(Relaxed) < QUEUED_BYTES {
            self.queued_bytes.fetch_add(frame.len(), Relaxed);
            self.frames.post(frame);
        }
    }

    async fn write(&self, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        let (mut frames, mut bytes) = (Vec::new(), Vec::new());
        loop {
            self.frames.wait().await;
            self.frames.take(&mut frames);
            for frame in frames.drain(..) {
                self.queued_bytes.fetch_sub(frame.len(), Relaxed);
                transport::put_frame(&mut bytes, &frame);
            }
            self.has_written.store(true, Relaxed);
            stream.write_all(&bytes).await?;
            stream.flush().await?;
            bytes.clear();
            bytes.shrink_to(16 * READ_BYTES);
        }
    }

    async fn read(
        &self,
        mut stream: impl AsyncRead + Unpin,
        mut bytes: Vec<u8>,
        tell: impl Fn(Vec<u8>),
    ) -> io::Result<()> {
        loop {
            let mut rest = &bytes[..];
            while let Some(frame) = transport::take_frame(&mut rest, NODE_FRAME_BYTES).map_err(io::Error::other)? {
                tell(frame.to_vec());
            }
            bytes.drain(..bytes.len() - rest.len());
            read_more(&mut stream, &mut bytes).await?;
            self.has_read.store(true, Relaxed);
        }
    }

    /// Returns when the node has stopped answering.
    async fn watch(&self) {
        let mut has_asked = false;
        loop {
            sleep(SILENCE_CHECK).await;
            let (has_written, has_read) = (self.has_written.swap(false, Relaxed), self.has_read.swap(false, Relaxed));
            if has_asked && !has_read {
                return;
            }
            has_asked = has_written && !has_read;
            if has_asked {
                // Some messages get no answer, but every node answers this one.
                self.send(wire::encode(&ToNode::Locate { shard: 0 }));
            }
        }
    }
}

/// One connection to a node, from its dialling to its end, which it reports with `Command::Closed`.
pub struct Link {
    traffic: Arc<Traffic>,
    task: JoinHandle<()>,
}

impl Link {
    pub fn dial(network: Arc<Network>, node: NodeId, address: String, driver: Arc<Mailbox<Command>>) -> Link {
        Link::spawn(node, async move { network.open(&address).await }, driver)
    }

    pub fn adopt(opened: Opened, driver: Arc<Mailbox<Command>>) -> Link {
        Link::spawn(opened.node, async { Ok(opened) }, driver)
    }

    fn spawn(
        node: NodeId,
        opening: impl Future<Output = Result<Opened, Error>> + Send + 'static,
        driver: Arc<Mailbox<Command>>,
    ) -> Link {
        let traffic = Arc::new(Traffic::default());
        let shared = traffic.clone();
        let task = tokio::spawn(async move {
            let failure = match opening.await {
                Ok(opened) if opened.node != node => Some(Code::Refused.because("another node has the address")),
                Ok(opened) => {
                    let (reader, writer) = tokio::io::split(opened.stream);
                    driver.post(Command::Opened);
                    tokio::select! {
                        biased;
                        _ = shared.write(writer) => None,
                        _ = shared.read(reader, opened.unread, |frame| driver.post(Command::Frame(node, frame))) => None,
                        () = shared.watch() => None,
                    }
                }
                Err(error) => Some(error),
            };
            driver.post(Command::Closed(node, failure));
        });
        Link { traffic, task }
    }

    pub fn send(&self, frame: Vec<u8>) {
        self.traffic.send(frame);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}
