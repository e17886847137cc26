//! Switches on real loopback sockets, whose turns the tests take, with a clock that they can put forward.

use super::*;
use crate::clock;
use crate::door::{Knock, Purpose, Side};
use lanternfall_client::transport::{Hello, Welcome, crypto, decode_opening, encode_opening, put_frame, take_frame};
use lanternfall_gateway::Tokens;
use lanternfall_grid::{CLIENT_PACKET_BYTES, Class, Commands, Delivery, deliveries, machine_id};
use lanternfall_model::directory::{Bulletin, MapNews};
use lanternfall_model::{Error, MS, NodeId, NodeInfo, SECOND, ShardMap};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use tempfile::TempDir;

const LAYOUT: Option<u64> = Some(7);

fn keys() -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    Credentials::create(dir.path(), &[]).unwrap();
    dir
}

struct Machine {
    config: Config,
    turns: Turns,
    skipped: Micros,
    /// Its one node's socket, and the bytes on their way in and out.
    node: Option<Socket>,
    read: Vec<u8>,
    unwritten: Vec<u8>,
}

impl Machine {
    fn new(keys: &TempDir, host: &str, tls: bool) -> Machine {
        let network = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (listen, credentials) = (network.local_addr().unwrap(), Credentials::read(keys.path()).unwrap());
        let (address, (via, round_trip, preference, clocks_count_pauses)) =
            (format!("{host}:{}", listen.port()), Default::default());
        let config = Config {
            build: Build::of("test"),
            address,
            listen,
            credentials,
            tls,
            via,
            round_trip,
            preference,
            clocks_count_pauses,
        };
        let listeners = Listeners { network: network.into(), door: config.door().listen().unwrap() };
        let turns = Turns::new(&config, listeners, Housing::InNode).unwrap();
        Machine { config, turns, skipped: 0, node: None, read: Vec::new(), unwritten: Vec::new() }
    }

    /// One that takes callers.
    fn serving(keys: &TempDir, tls: bool) -> Machine {
        let mut machine = Machine::new(keys, "127.0.0.1", tls);
        machine.attach(1, &map_of(&[&machine.config.address]));
        machine
    }

    fn turn(&mut self) {
        if let Some(node) = &mut self.node {
            self.unwritten.drain(..node.write(&self.unwritten).unwrap_or(0));
            let _ = node.read_to_end(&mut self.read);
        }
        self.turns.sleep(None, clock::now() + MS).unwrap();
        self.turns.read().unwrap();
        self.turns.turn(clock::now() + self.skipped);
    }

    #[track_caller]
    fn run_until(&mut self, mut done: impl FnMut(&mut Machine) -> bool) {
        let start = Instant::now();
        while !done(self) {
            assert!(start.elapsed() < Duration::from_secs(60), "gave up");
            self.turn();
        }
    }

    fn enter(&mut self, node: NodeId, layout: Option<u64>) -> Result<Socket> {
        let door = self.config.door();
        let entering = thread::spawn(move || door.enter(Purpose::Attach { node, layout }));
        self.run_until(|_| entering.is_finished());
        Ok(entering.join().unwrap()?.0)
    }

    fn attach(&mut self, node: NodeId, map: &ShardMap) {
        self.node = Some(self.enter(node, LAYOUT).unwrap());
        self.node.as_ref().unwrap().set_nonblocking(true).unwrap();
        self.set_map(map);
    }

    fn set_map(&mut self, map: &ShardMap) {
        self.command(|commands| commands.inform(&Bulletin::Map(MapNews::Whole(map.clone().into()))));
        self.run_until(|machine| machine.turns.grid.map().version == map.version);
    }

    fn command(&mut self, write: impl FnOnce(&mut Commands)) {
        let mut commands = Commands::default();
        write(&mut commands);
        let mut batch = Vec::new();
        while commands.take_batch(&mut batch) {
            put_frame(&mut self.unwritten, &batch);
        }
    }

    /// All that its node has been sent by others.
    fn frames(&self) -> Vec<&[u8]> {
        let mut rest = &self.read[..];
        let batches = std::iter::from_fn(|| take_frame(&mut rest, usize::MAX).unwrap());
        let frame = |delivery| if let Ok(Delivery::Frame { frame, .. }) = delivery { Some(frame) } else { None };
        batches.flat_map(deliveries).filter_map(frame).collect()
    }

    fn clients(&self) -> usize {
        self.turns.connections.clients.count()
    }

    /// A plain socket that has sent these bytes.
    fn call(&self, bytes: &[u8]) -> TcpStream {
        let mut socket = TcpStream::connect(self.config.listen).unwrap();
        socket.write_all(bytes).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }

    /// All that the switch sends before it closes the connection.
    fn last_words(&mut self, mut socket: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.run_until(|_| {
            !socket.read_to_end(&mut bytes).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        });
        bytes
    }

    fn refusal(&mut self, bytes: &[u8]) -> String {
        last_error(&self.last_words(self.call(bytes)))
    }

    fn operator(&self) -> Vec<u8> {
        client(self.config.credentials.tokens().root())
    }
}

fn last_error(mut words: &[u8]) -> String {
    let frame = std::iter::from_fn(|| take_frame(&mut words, usize::MAX).unwrap()).last().unwrap();
    decode_opening::<Result<Welcome, Error>>(frame).unwrap().unwrap_err().message.to_string()
}

/// Node 1 is at the first address, and so on.
fn map_of(addresses: &[&String]) -> ShardMap {
    let node = |(id, address): (NodeId, &&String)| {
        let (http, machine, zone) = Default::default();
        NodeInfo { id, address: address.to_string(), http, machine, zone, cell: 0 }
    };
    ShardMap { version: 1, nodes: (1..).zip(addresses).map(node).collect(), ..ShardMap::default() }
}

#[track_caller]
fn run_both(one: &mut Machine, two: &mut Machine, done: impl Fn(&Machine, &Machine) -> bool) {
    one.run_until(|one| {
        two.turn();
        done(one, two)
    });
}

fn opening(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    put_frame(&mut bytes, &encode_opening(message));
    bytes
}

fn client(token: String) -> Vec<u8> {
    opening(&Hello::Client { token, nonce: 1, wants_map: false })
}

#[test]
fn frames_of_any_size_cross_one_link_both_ways_by_address_or_by_name() {
    let keys = keys();
    for (host, tls) in [("127.0.0.1", false), ("localhost", true)] {
        let (mut one, mut two) = (Machine::new(&keys, host, tls), Machine::new(&keys, host, tls));
        let map = map_of(&[&one.config.address, &two.config.address]);
        one.attach(1, &map);
        two.attach(2, &map);
        let frames =
            [0, 1, 20_000, 9 << 20, 3].map(|length| (0..length).map(|at| (at % 251) as u8).collect::<Vec<_>>());
        one.command(|commands| frames.iter().for_each(|frame| commands.send(2, Class::Log, frame)));
        run_both(&mut one, &mut two, |_, two| two.frames().len() == frames.len());
        assert!(two.frames() == frames);
        two.command(|commands| commands.send(1, Class::Log, b"back"));
        run_both(&mut one, &mut two, |one, two| {
            one.frames() == [b"back"] && [one, two].iter().all(|it| it.turns.connections.machines.link_count() == 1)
        });
    }
}

#[test]
fn callers_are_told_why_they_are_refused() {
    let keys = keys();
    let mut early = Machine::new(&keys, "127.0.0.1", false);
    assert!(early.refusal(&early.operator()).contains("no node is attached"));
    early.attach(1, &map_of(&[&early.config.address]));
    early.node = None;
    early.run_until(|left| left.turns.connections.nodes.count() == 0);
    assert!(early.refusal(&early.operator()).contains("no node is attached"));

    let mut switch = Machine::serving(&keys, false);
    let (ours, theirs) = (switch.config.credentials.tokens(), Tokens::new(b"theirs"));
    let machine = |machine, token, layout| opening(&Hello::Machine { machine, token, layout });
    for (bytes, reason) in [
        (client(theirs.root()), "not one of this cluster's"),
        (machine(2, theirs.peer(), LAYOUT), "not one of this cluster's"),
        (machine(2, ours.root(), LAYOUT), "not a node's"),
        (machine(2, ours.peer(), Some(8)), "disagree on the hosts file"),
        (
            opening(&Hello::MachineTrustingClocks { machine: 2, token: ours.peer(), layout: LAYOUT }),
            "--clocks-count-pauses",
        ),
        (machine(machine_id(&switch.config.address), ours.peer(), LAYOUT), "this machine's id"),
        (b"GET / HTTP/1.1\r\n\r\n".into(), "larger than"),
        (b"\x02\0\0\0hi".into(), "does not speak"),
    ] {
        let message = switch.refusal(&bytes);
        assert!(message.contains(reason), "{message}");
    }
    assert_eq!(switch.turns.grid.link_count(), 0);
    assert!(switch.enter(2, Some(8)).unwrap_err().to_string().contains("disagree on the hosts file"));
}

#[test]
fn a_node_and_its_switch_must_both_hold_the_secret() {
    let (ours, theirs) = (keys(), keys());
    let mut switch = Machine::serving(&ours, false);
    let strangers_door = Door::new(&Credentials::read(theirs.path()).unwrap(), &switch.config.address);
    let purpose = Purpose::Attach { node: 2, layout: None };
    let mut socket = switch.config.door().connect().unwrap();
    socket.write_all(&opening(&Knock { proof: strangers_door.prove(Side::Node, 0), challenge: 0, purpose })).unwrap();
    socket.set_nonblocking(true).unwrap();
    assert!(last_error(&switch.last_words(socket)).contains("does not hold the cluster's secret"));
    assert_eq!(switch.turns.connections.nodes.count(), 1);

    // A squatter on the name of a switch that is down can only repeat the node's own proof.
    let door = switch.config.door();
    let status = thread::spawn(move || door.ask_status());
    switch.run_until(|_| status.is_finished());
    let (door, status) = (Door::new(&switch.config.credentials, "down:1"), status.join().unwrap().unwrap());
    let (squatter, knocking) = (door.listen().unwrap(), thread::spawn(move || door.enter(purpose)));
    squatter.set_nonblocking(false).unwrap();
    let (mut socket, _) = squatter.accept().unwrap();
    socket.write_all(&opening(&0u64)).unwrap();
    let Knock { proof, .. } = crate::door::read_opening(&mut socket).unwrap();
    socket.write_all(&opening(&Ok::<_, Error>(crate::door::Answer { proof, clock: clock::now(), status }))).unwrap();
    assert!(knocking.join().unwrap().is_err_and(|error| error.to_string().contains("secret")));
}

#[test]
fn no_link_opens_without_mutual_tls_or_to_the_wrong_machine() {
    let keys = [keys(), keys()];
    let [ours, theirs] = [0, 1].map(|at| Credentials::read(keys[at].path()).unwrap().tls().unwrap());
    let mut no_certificate = (*ours.dial).clone();
    let anonymous =
        rustls::ClientConfig::builder_with_provider(crypto()).with_safe_default_protocol_versions().unwrap();
    let anonymous = anonymous.with_root_certificates(rustls::RootCertStore::empty());
    no_certificate.client_auth_cert_resolver = anonymous.with_no_client_auth().client_auth_cert_resolver;
    let mut foreign_certificate = (*ours.dial).clone();
    foreign_certificate.client_auth_cert_resolver = theirs.dial.client_auth_cert_resolver.clone();
    let dialling = |dial: rustls::ClientConfig| Some(Tls { dial: dial.into(), ..ours.clone() });
    for (tls, host, opens) in [
        (Some(ours.clone()), "127.0.0.1", true),
        (None, "127.0.0.1", false),
        (Some(theirs.clone()), "127.0.0.1", false),
        (dialling(no_certificate), "127.0.0.1", false),
        (dialling(foreign_certificate), "127.0.0.1", false),
        (Some(ours.clone()), "[::ffff:127.0.0.1]", false),
    ] {
        let (mut one, mut two) = (Machine::new(&keys[0], "127.0.0.1", true), Machine::serving(&keys[0], true));
        one.turns.context.tls = tls;
        one.attach(1, &map_of(&[&one.config.address, &format!("{host}:{}", two.config.listen.port())]));
        let connections = |machine: &Machine| machine.turns.connections.machines.pool.iter().len();
        one.run_until(|one| connections(one) == 1);
        run_both(&mut one, &mut two, |one, _| connections(one) == 0 || one.turns.grid.link_count() == 1);
        assert_eq!(one.turns.grid.counters().links_opened, u64::from(opens));
        assert!(opens || host != "127.0.0.1" || two.turns.grid.counters().links_opened == 0);
    }
}

#[test]
fn a_silent_caller_is_dropped_in_time() {
    let mut switch = Machine::serving(&keys(), false);
    let caller = switch.call(&switch.operator()[..9]);
    switch.run_until(|switch| switch.turns.lobby.pool.iter().len() == 1);
    switch.skipped += 6 * SECOND;
    assert!(switch.last_words(caller).is_empty());
}

#[test]
fn a_client_is_closed_for_a_huge_or_malformed_packet() {
    let mut switch = Machine::serving(&keys(), false);
    for bytes in [&(CLIENT_PACKET_BYTES as u32 + 1).to_le_bytes()[..], b"\x01\0\0\0x"] {
        let mut caller = switch.call(&switch.operator());
        switch.run_until(|switch| switch.clients() == 1);
        caller.write_all(bytes).unwrap();
        switch.run_until(|switch| switch.clients() == 0);
        assert_eq!(switch.turns.grid.link_count(), 0);
    }
}

#[test]
fn a_revoked_token_loses_its_idle_link() {
    let mut switch = Machine::serving(&keys(), false);
    let tokens = switch.config.credentials.tokens();
    let (token, id) = (tokens.root(), tokens.signer());
    let _caller = switch.call(&client(token.clone()));
    switch.run_until(|switch| switch.clients() == 1);
    switch.command(|commands| commands.inform(&Bulletin::Revoked(vec![id])));
    switch.run_until(|switch| switch.clients() == 0);
    assert!(switch.refusal(&client(token)).contains("revoked"));
}
