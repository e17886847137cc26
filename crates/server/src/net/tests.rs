//! Networks on real loopback sockets, with a clock that the tests move.

use super::*;
use crate::credentials::Credentials;
use lanternfall_client::transport::{Hello, Welcome, crypto, decode_opening, encode_opening, put_frame, take_frame};
use lanternfall_model::{MS, NodeInfo, SECOND, limits};
use std::io::{Read, Write};
use std::time::{Duration, Instant};

#[derive(Default)]
struct Seen {
    frames: Vec<(NodeId, Vec<u8>)>,
    clients: Vec<ClientId>,
}

impl Receiver for Seen {
    fn peer_frame(&mut self, from: NodeId, frame: &[u8]) -> Result<(), Error> {
        self.frames.push((from, frame.into()));
        Ok(())
    }
    fn client_opened(&mut self, client: ClientId, _: Principal) {
        self.clients.push(client);
    }
    fn client_frame(&mut self, _: ClientId, _: &[u8]) -> Result<(), Error> {
        Ok(())
    }
    fn client_closed(&mut self, client: ClientId) {
        self.clients.retain(|open| *open != client);
    }
}

struct End {
    id: NodeId,
    address: SocketAddr,
    poll: mio::Poll,
    network: Network,
    seen: Seen,
    now: Micros,
}

pub fn identity(node: NodeId) -> Identity {
    let datagram_secret = ring::hkdf::Prk::new_less_safe(ring::hkdf::HKDF_SHA256, &[1; 32]);
    Identity { node, layout: Some(7), tokens: Tokens::new(b"ours").into(), tls: None, datagram_secret }
}

fn tls() -> Tls {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path(), &[]).unwrap().tls().unwrap()
}

impl End {
    fn new(identity: Identity) -> End {
        let (id, poll, listener) =
            (identity.node, mio::Poll::new().unwrap(), listen(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap();
        let network = Network::new(listener, poll.registry(), identity, BTreeMap::new(), Box::new(|_, _| {})).unwrap();
        End { id, address, poll, network, seen: Seen::default(), now: SECOND }
    }

    fn learn(&mut self, id: NodeId, address: impl ToString) {
        let (http, machine, zone) = Default::default();
        let peer = NodeInfo { id, address: address.to_string(), http, machine, zone, cell: 0 };
        let nodes = vec![NodeInfo { id: self.id, cell: 1, ..peer.clone() }, peer];
        self.network.set_map(ShardMap { nodes, ..ShardMap::default() }.into());
    }

    fn turn(&mut self) {
        let mut events = mio::Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().for_each(|event| self.network.note(event));
        self.network.read();
        self.network.deliver(self.now, &mut self.seen);
        self.network.flush(self.now);
    }

    fn connections(&self) -> usize {
        self.network.peers.pool.iter().len()
    }

    #[track_caller]
    fn run_until(&mut self, mut done: impl FnMut(&mut End) -> bool) {
        let start = Instant::now();
        while !done(self) {
            assert!(start.elapsed() < Duration::from_secs(60), "gave up");
            self.turn();
        }
    }

    /// A plain socket that has sent these bytes.
    fn call(&self, bytes: &[u8]) -> std::net::TcpStream {
        let mut socket = std::net::TcpStream::connect(self.address).unwrap();
        socket.write_all(bytes).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }

    /// All that the node sends before it closes the connection.
    fn last_words(&mut self, socket: &mut std::net::TcpStream) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.run_until(|_| {
            !socket.read_to_end(&mut bytes).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        });
        bytes
    }

    fn refusal(&mut self, bytes: &[u8]) -> lanternfall_model::Name {
        let words = self.last_words(&mut self.call(bytes));
        let frame = take_frame(&mut &words[..], usize::MAX).unwrap().unwrap();
        decode_opening::<Result<Welcome, Error>>(frame).unwrap().unwrap_err().message
    }
}

fn pair(one: Identity, two: Identity) -> (End, End) {
    let (mut one, mut two) = (End::new(one), End::new(two));
    one.learn(two.id, two.address);
    two.learn(one.id, one.address);
    (one, two)
}

#[track_caller]
fn run_both(one: &mut End, two: &mut End, done: impl Fn(&End, &End) -> bool) {
    one.run_until(|one| {
        two.turn();
        done(one, two)
    });
}

fn hello(hello: Hello) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_frame(&mut bytes, &encode_opening(&hello));
    bytes
}

fn operator() -> Vec<u8> {
    hello(Hello::Client { token: identity(0).tokens.root() })
}

#[test]
fn frames_of_any_size_cross_one_connection_both_ways() {
    for tls in [None, Some(tls())] {
        let (mut one, mut two) = pair(Identity { tls: tls.clone(), ..identity(1) }, Identity { tls, ..identity(2) });
        let frames =
            [0, 1, 20_000, 9 << 20, 3].map(|length| (0..length).map(|at| (at % 251) as u8).collect::<Vec<_>>());
        frames.iter().for_each(|frame| one.network.send_to_peer(2, frame.clone()));
        run_both(&mut one, &mut two, |_, two| two.seen.frames.len() == frames.len());
        assert!(two.seen.frames == frames.map(|frame| (1, frame)));
        two.network.send_to_peer(1, b"back".into());
        run_both(&mut one, &mut two, |one, _| one.seen.frames == [(2, b"back".into())]);
        assert_eq!((one.connections(), two.connections()), (1, 1));
    }
}

#[test]
fn crossed_dials_settle_on_one_connection_and_lose_nothing() {
    let (mut one, mut two) = pair(identity(1), identity(2));
    for round in 1..=3 {
        one.network.send_to_peer(2, vec![1]);
        two.network.send_to_peer(1, vec![2]);
        let connections = if round == 1 { 2 } else { 1 };
        run_both(&mut one, &mut two, |one, two| {
            [one, two].iter().all(|end| end.seen.frames.len() == round && end.connections() == connections)
        });
        (0..20).for_each(|_| [&mut one, &mut two].into_iter().for_each(End::turn));
        (one.now, two.now) = (one.now + 3 * SECOND, two.now + 3 * SECOND);
    }
}

#[test]
fn a_link_finds_a_peer_that_comes_back_under_a_name() {
    let (mut one, mut two) = pair(identity(1), identity(2));
    one.network.send_to_peer(2, vec![1]);
    run_both(&mut one, &mut two, |_, two| !two.seen.frames.is_empty());
    two = End::new(identity(2));
    one.learn(2, "two.test:1");
    one.run_until(|one| {
        one.now += 10 * MS;
        one.network.send_to_peer(2, vec![2]);
        one.network.note_resolved(one.now, 2, Ok(vec![two.address]));
        two.turn();
        !two.seen.frames.is_empty()
    });
}

#[test]
fn a_peer_that_does_not_read_costs_bounded_memory_and_whole_frames() {
    let (mut one, mut two) = pair(identity(1), identity(2));
    one.network.send_to_peer(2, vec![]);
    run_both(&mut one, &mut two, |_, two| !two.seen.frames.is_empty());
    (0..100).for_each(|fill| one.network.send_to_peer(2, vec![fill; 1 << 20]));
    assert_eq!(backlog(&one) >> 20, 16);
    run_both(&mut one, &mut two, |_, two| two.seen.frames.len() == 17);
    assert!(two.seen.frames[1..].iter().zip(0..).all(|((_, frame), fill)| *frame == vec![fill; 1 << 20]));
}

/// Sends numbered frames 50 ms apart, each of which must arrive, in order, before the next.
fn stream_frames(one: &mut End, two: &mut End, lengths: impl IntoIterator<Item = usize>) {
    for length in lengths {
        let frame = vec![two.seen.frames.len() as u8; length];
        (one.now, two.now) = (one.now + 50 * MS, two.now + 50 * MS);
        one.turn();
        one.network.send_to_peer(2, frame.clone());
        run_both(one, two, |_, two| two.seen.frames.last().is_some_and(|last| last.1 == frame));
    }
}

fn backlog(end: &End) -> usize {
    end.network.peers.pool.iter().map(|(_, member)| member.stream.backlog()).sum()
}

#[test]
fn light_traffic_needs_no_connection_and_heavy_traffic_takes_one() {
    for heavy in [vec![20_000], vec![12_000; 20]] {
        let (mut one, mut two) = pair(identity(1), identity(2));
        [&mut one, &mut two].into_iter().for_each(|end| end.network.listen_for_datagrams(end.address, 1).unwrap());
        stream_frames(&mut one, &mut two, [1_000; 100]);
        assert_eq!((one.connections(), two.network.datagrams_received()), (0, 100));
        stream_frames(&mut one, &mut two, heavy);
        assert_eq!(one.connections(), 1);

        let takes_tcp = |one: &mut End| {
            one.network.send_to_peer(2, vec![0]);
            backlog(one) > 0
        };
        assert!(takes_tcp(&mut one), "a small frame must not overtake the large ones");
        stream_frames(&mut one, &mut two, [1_000; 50]);
        assert!(!takes_tcp(&mut one));
    }
}

#[test]
fn frames_take_tcp_while_datagrams_go_unanswered() {
    let (mut one, mut two) = pair(identity(1), identity(2));
    one.network.listen_for_datagrams(one.address, 1).unwrap();
    one.run_until(|one| {
        one.now += 50 * MS;
        one.network.send_to_peer(2, vec![1]);
        two.turn();
        !two.seen.frames.is_empty()
    });
    stream_frames(&mut one, &mut two, [100; 100]);

    two.network.listen_for_datagrams(two.address, 1).unwrap();
    stream_frames(&mut one, &mut two, [100; 50]);
    one.network.send_to_peer(2, vec![0]);
    assert_eq!(backlog(&one), 0);
}

#[test]
fn callers_are_told_why_they_are_refused() {
    let mut node = End::new(identity(1));
    let (ours, theirs) = (identity(0).tokens, Tokens::new(b"theirs"));
    for (bytes, reason) in [
        (hello(Hello::Client { token: theirs.root() }), "not one of this cluster's"),
        (hello(Hello::Peer { node: 2, token: theirs.peer(), layout: Some(7) }), "not one of this cluster's"),
        (hello(Hello::Peer { node: 2, token: ours.root(), layout: Some(7) }), "not a node's"),
        (hello(Hello::Peer { node: 2, token: ours.peer(), layout: Some(8) }), "disagree on the hosts file"),
        (hello(Hello::Peer { node: 1, token: ours.peer(), layout: Some(7) }), "both sides are node 1"),
        (b"GET / HTTP/1.1\r\n\r\n".into(), "larger than"),
        (b"\x02\0\0\0hi".into(), "does not speak"),
    ] {
        let message = node.refusal(&bytes);
        assert!(message.contains(reason), "{message}");
    }
    assert!(node.seen.clients.is_empty() && node.connections() == 0);
}

#[test]
fn no_frame_passes_without_mutual_tls_or_to_the_wrong_node() {
    let (ours, theirs) = (tls(), tls());
    let mut no_certificate = (*ours.dial).clone();
    let anonymous =
        rustls::ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions().unwrap();
    let anonymous = anonymous.with_root_certificates(rustls::RootCertStore::empty());
    no_certificate.client_auth_cert_resolver = anonymous.with_no_client_auth().client_auth_cert_resolver;
    let mut foreign_certificate = (*ours.dial).clone();
    foreign_certificate.client_auth_cert_resolver = theirs.dial.client_auth_cert_resolver.clone();
    let dialling = |dial: rustls::ClientConfig| Some(Tls { dial: dial.into(), ..ours.clone() });
    for (tls, to) in [
        (None, 2),
        (Some(theirs.clone()), 2),
        (dialling(no_certificate), 2),
        (dialling(foreign_certificate), 2),
        (Some(ours.clone()), 3),
    ] {
        let (mut one, mut two) =
            pair(Identity { tls, ..identity(1) }, Identity { tls: Some(ours.clone()), ..identity(2) });
        one.learn(to, two.address);
        one.network.send_to_peer(to, vec![1]);
        one.run_until(|one| one.connections() == 1);
        run_both(&mut one, &mut two, |one, _| one.connections() == 0);
        assert!(two.seen.frames.is_empty());
    }
}

#[test]
fn a_silent_caller_is_dropped_in_time() {
    let mut node = End::new(identity(1));
    let mut caller = node.call(&operator()[..9]);
    node.run_until(|node| node.network.lobby.pool.iter().len() == 1);
    node.now += 6 * SECOND;
    assert!(node.last_words(&mut caller).is_empty());
}

#[test]
fn a_client_is_closed_for_a_huge_frame_or_for_not_reading() {
    let mut node = End::new(identity(1));
    let mut caller = node.call(&operator());
    node.run_until(|node| node.seen.clients.len() == 1);
    caller.write_all(&(limits::CLIENT_FRAME_BYTES as u32 + 1).to_le_bytes()).unwrap();
    node.run_until(|node| node.seen.clients.is_empty());

    let _caller = node.call(&operator());
    node.run_until(|node| node.seen.clients.len() == 1);
    let (client, mut sent_mib) = (node.seen.clients[0], 0);
    node.run_until(|node| {
        node.network.send_to_client(client, &vec![0; 1 << 20]);
        sent_mib += 1;
        node.seen.clients.is_empty()
    });
    assert!((32..64).contains(&sent_mib), "{sent_mib}");
}

#[test]
fn a_revoked_token_loses_its_idle_connection() {
    let identity = identity(1);
    let (token, id) = (identity.tokens.root(), identity.tokens.signer());
    let mut node = End::new(identity);
    let _caller = node.call(&hello(Hello::Client { token }));
    node.run_until(|node| node.seen.clients.len() == 1);
    node.network.set_map(ShardMap { revoked: vec![id], ..ShardMap::default() }.into());
    node.now += SECOND;
    node.run_until(|node| node.seen.clients.is_empty());
}
