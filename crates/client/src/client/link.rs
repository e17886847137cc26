//! Links to machines. None is ever waited for, so a stuck one holds up nothing else.

use super::driver::Command;
use super::mailbox::Mailbox;
use super::socket::{Input, READ_BYTES, Socket};
use crate::transport::{self, Dialer, Hello, NODE_FRAME_BYTES, Stream, Welcome};
use lanternfall_grid::{LinkId, StationId, Wires};
use lanternfall_model::{Cause, Code, Error, Map, Principal, ShardMap};
use std::sync::{Arc, OnceLock};
use std::{io, task::Wake, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

const OPEN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one of the cluster file's machines gets before the next is tried as well.
const OPEN_STAGGER: Duration = Duration::from_millis(100);
/// When so many machines refuse a client, the fault is the client's.
const REFUSALS_MAX: usize = 3;
/// How long a client that is ending waits for its machines to read its last packets.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Network {
    pub dialer: Dialer,
    pub token: String,
    pub nonce: u64,
    pub via: Map<String, String>,
    /// The one in the cluster's file, or else the first that a machine has named.
    pub world: OnceLock<u32>,
}

/// A connection that has been welcomed.
pub struct Opened {
    pub machine: StationId,
    pub client: StationId,
    pub holder: Principal,
    map: Option<Arc<ShardMap>>,
    stream: Box<dyn Stream>,
    unread: Vec<u8>,
}

impl Network {
    /// A machine that cannot be reached gives `refused`. Any other error is its own answer, and settles no request.
    async fn open(&self, address: &str, wants_map: bool) -> Result<Opened, Error> {
        let address = self.via.get(address).map_or(address, String::as_str);
        let outcome = timeout(OPEN_TIMEOUT, self.shake_hands(address, wants_map)).await;
        let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
        let not_admitted = |error: Error| if error.is_final() { error.caused_by(Cause::NotAdmitted) } else { error };
        outcome.map_err(|cause| unreachable(address, &cause))?.map_err(not_admitted)
    }

    async fn shake_hands(&self, address: &str, wants_map: bool) -> io::Result<Result<Opened, Error>> {
        let (mut stream, mut unread) = (self.dialer.dial(address).await?, Vec::new());
        let hello = Hello::Client { token: self.token.clone(), nonce: self.nonce, wants_map };
        let welcome = exchange(&mut stream, &transport::encode_opening(&hello), &mut unread).await?;
        Ok(match transport::decode_opening::<Result<Welcome, Error>>(&welcome).flatten() {
            Ok(Welcome::Client { machine, client, holder, map, world }) => {
                self.check_world(address, world).map(|()| Opened { machine, client, holder, map, stream, unread })
            }
            Ok(Welcome::Machine { .. }) => Err(Code::Invalid.because("the node took this client for a machine")),
            Err(refusal) => Err(refusal),
        })
    }

    /// Reigns, maps and sessions start again in a new world, so a client that went on there could lose or repeat requests.
    fn check_world(&self, address: &str, theirs: Option<u32>) -> Result<(), Error> {
        let Some(theirs) = theirs else { return self.world.get().map_or(Ok(()), |_| Err(still_starting(address))) };
        let own = *self.world.get_or_init(|| theirs);
        if own == theirs { Ok(()) } else { Err(Error::other_world(own, theirs)) }
    }

    /// Only a client's first link asks for the map: a large cluster's is far too big to send on each.
    async fn open_first(&self, address: &str) -> Result<(Opened, Arc<ShardMap>), Error> {
        let mut opened = self.open(address, true).await?;
        let map = opened.map.take().filter(|map| map.version > 0);
        Ok((opened, map.ok_or_else(|| still_starting(address))?))
    }

    /// Opens whichever of `addresses` answers first. It starts with a random one, to spread clients out.
    /// One refusal does not end it, since a stranger may have taken over that address.
    pub async fn open_any(self: &Arc<Self>, addresses: &[&String]) -> Result<(Opened, Arc<ShardMap>), Error> {
        let mut failure = Code::Invalid.because("the cluster file names no node");
        let (before, after) = addresses.split_at(self.nonce as usize % addresses.len().max(1));
        let mut untried = after.iter().chain(before);
        let (mut attempts, mut refusals) = (JoinSet::new(), Vec::new());
        loop {
            if let Some(&address) = untried.next() {
                let (network, address) = (self.clone(), address.clone());
                attempts.spawn(async move { network.open_first(&address).await });
            }
            match timeout(OPEN_STAGGER, attempts.join_next()).await {
                Ok(None) => return Err(refusals.pop().unwrap_or(failure)),
                Ok(Some(Ok(Err(error)))) if error.code == Code::Refused => {
                    if *failure.cause() != Cause::CutOff {
                        failure = error;
                    }
                }
                Ok(Some(Ok(Err(error))))
                    if refusals.len() + 1 < REFUSALS_MAX || *error.cause() == Cause::OtherWorld =>
                {
                    refusals.push(error)
                }
                Ok(Some(Ok(answer))) => return answer,
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
    }
}

/// The cause is `CutOff` if a node may well be running there, so that another try is worth making.
fn unreachable(address: &str, cause: &io::Error) -> Error {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
    let error = Code::Refused.because(format!("cannot reach the node at {address}: {cause}"));
    match cause.kind() {
        BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof => error.caused_by(Cause::CutOff),
        _ => error,
    }
}

fn still_starting(address: &str) -> Error {
    Code::Refused.because(format!("the node at {address} is still starting"))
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

/// Tells the driver which of its sockets is ready.
struct Stir {
    driver: Arc<Mailbox<Command>>,
    link: LinkId,
}

impl Wake for Stir {
    fn wake(self: Arc<Self>) {
        self.driver.post(Command::Stirred(self.link));
    }
}

/// A client's links. Each tells the driver when its socket is ready, as each dial does its outcome.
pub struct Links {
    network: Arc<Network>,
    driver: Arc<Mailbox<Command>>,
    client: StationId,
    open: Map<LinkId, Socket>,
    last_link: LinkId,
}

impl Links {
    pub fn new(network: Arc<Network>, driver: Arc<Mailbox<Command>>, client: StationId) -> Links {
        Links { network, driver, client, open: Map::default(), last_link: 0 }
    }

    pub fn adopt(&mut self, Opened { stream, unread, .. }: Opened) -> LinkId {
        self.last_link += 1;
        let stir = Arc::new(Stir { driver: self.driver.clone(), link: self.last_link });
        self.open.insert(self.last_link, Socket::new(stream, unread, stir.into()));
        self.last_link
    }

    pub fn exchange(&mut self, link: LinkId) {
        self.open.get_mut(&link).into_iter().for_each(Socket::exchange);
    }

    pub fn take_packets(&mut self, link: LinkId, receive: impl FnMut(&[u8]) -> Result<(), Error>) -> Input {
        self.open.get_mut(&link).map_or(Input::Taken, |socket| socket.take_packets(receive))
    }

    pub fn flush(&mut self) {
        self.open.values_mut().for_each(Socket::flush);
    }

    pub fn remove(&mut self, link: LinkId) {
        self.open.remove(&link);
    }

    pub async fn finish(self) {
        let finish = |socket: Socket| timeout(CLOSE_TIMEOUT, socket.finish());
        let mut closing = JoinSet::from_iter(self.open.into_values().map(finish));
        while closing.join_next().await.is_some() {}
    }
}

impl Wires for Links {
    fn dial(&mut self, machine: StationId, address: &str) {
        let (network, address, client) = (self.network.clone(), address.to_owned(), self.client);
        let driver = Arc::downgrade(&self.driver);
        tokio::spawn(async move {
            let outcome = network.open(&address, false).await.and_then(|opened| {
                let is_expected = (opened.machine, opened.client) == (machine, client);
                is_expected.then(|| Box::new(opened)).ok_or_else(|| Code::Refused.because("another machine answered"))
            });
            if let Some(driver) = driver.upgrade() {
                driver.post(Command::Dialled(machine, outcome));
            }
        });
    }

    fn close(&mut self, link: LinkId) {
        self.remove(link);
        self.driver.post(Command::Closed(link));
    }

    fn has_room(&self, link: LinkId) -> bool {
        self.open.get(&link).is_some_and(Socket::has_room)
    }

    fn send(&mut self, link: LinkId, packet: &[&[u8]]) {
        self.open.get_mut(&link).expect("it has room").send(packet);
    }
}
