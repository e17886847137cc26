//! Starting a node: its checks, its threads, and then the event loop.

use crate::credentials::Credentials;
use crate::disk::{Folder, Lanes};
use crate::files::note_start;
use crate::mailbox::{Mail, Mailer};
use crate::membership::{Membership, Origin, Seeds, start_map_keeper};
use crate::net::{Identity, Network, Resolver, listen};
use crate::{clock, compiler::Compiler, distance::Distance, event_loop::EventLoop, pace::Pace, spawn_essential};
use anyhow::{Context, Result, ensure};
use lanternfall_client::{ClusterFile, ClusterNode, Options};
use lanternfall_gateway::{LocalNode, LogRing};
use lanternfall_model::Micros;
use lanternfall_world::{Node, Status};
use mio::{Poll, Token, Waker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::{collections::BTreeMap, io, mem::ManuallyDrop, path::PathBuf, process::Command, sync::Arc};
use tokio::{runtime, sync::oneshot};

const MAIL: Token = Token(0);
const DISTANCE_TIMER: Token = Token(1);
const LOOKUP_THREADS: usize = 8;

pub struct Config {
    pub origin: Origin,
    pub dir: PathBuf,
    pub credentials: Credentials,
    pub tls: bool,
    /// Where to listen for the binary protocol, and for HTTP. The map says what others dial.
    pub listen: SocketAddr,
    pub http: SocketAddr,
    /// Addresses to dial in place of those in the map.
    pub via: BTreeMap<String, String>,
    /// Whether light traffic between nodes may go by UDP.
    pub datagrams: bool,
    /// Added between every two nodes.
    pub round_trip: Micros,
    /// The longest that a busy node lets input gather between turns.
    pub gather: Micros,
    pub snapshot_after_bytes: u64,
    /// A process that runs `lanternfall_script::serve_compiles`.
    pub compiler: fn() -> Command,
}

/// Runs a node on this thread until it is told to stop. The process should then exit.
pub fn run(config: Config) -> Result<()> {
    for address in [config.listen, config.http] {
        ensure!(config.tls || address.ip().is_loopback(), "{address} is not a loopback address, so it needs TLS");
    }
    let tls = config.tls.then(|| config.credentials.tls()).transpose()?;
    let tokens = Arc::new(config.credentials.tokens());
    let open_files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: open_files.maximum, ..open_files })?;

    let mut folder = Folder::open(&config.dir)?;
    let bind = |address| listen(address).with_context(|| format!("cannot listen on {address}"));
    if matches!(config.origin, Origin::Joiner { .. }) {
        // A busy port must not leave a node in the map that never runs.
        drop((bind(config.listen)?, bind(config.http)?));
    }
    let Membership { node, first_map, newest_map, layout } = find_membership(&config, &mut folder)?;
    if newest_map.node(node).is_none() {
        tracing::warn!(node, "this node has been drained; to use its machine again, join with an empty folder");
        return Ok(());
    }
    let (listener, http_listener) = (bind(config.listen)?, bind(config.http)?);
    let poll = Poll::new()?;
    let mailer = Mailer::new(Waker::new(poll.registry(), MAIL)?);
    watch_signals(mailer.clone())?;

    let started = clock::now();
    let core_config = lanternfall_world::Config {
        node,
        boot: getrandom::u64()?,
        founding: first_map,
        snapshot_after_bytes: config.snapshot_after_bytes,
        capacities: Default::default(),
        watchdog: Some(clock::stopwatch),
    };
    let core = Node::open(core_config, &mut folder, started);
    let mut core = core.with_context(|| format!("cannot open the data in {}", config.dir.display()))?;
    core.handle_map(newest_map);
    let (read_ms, cluster) = ((clock::now() - started) / 1_000, config.credentials.cluster_id());
    tracing::info!(node, cluster, listen = %config.listen, http = %config.http, read_ms, "started");

    let logs = Arc::new(LogRing::default());
    let gateway = lanternfall_gateway::Config {
        node,
        cluster: way_in(&config, [own_address(config.listen)])?,
        tokens: tokens.clone(),
        local: Arc::new(mailer.clone()),
        logs: logs.clone(),
        tls: tls.as_ref().map(|tls| tls.http.clone()),
        via: config.via.clone().into_iter().collect(),
    };
    let resolver = resolver(start_gateway(http_listener, gateway)?, mailer.clone());
    let identity = Identity { node, layout, tokens, tls, datagram_secret: config.credentials.datagram_secret() };
    let mut network = Network::new(listener, poll.registry(), identity, config.via, resolver)?;
    if config.datagrams {
        let listening = network.listen_for_datagrams(config.listen, note_start(&config.dir, clock::unix_ms()));
        listening.with_context(|| format!("cannot listen for UDP on {}", config.listen))?;
    }
    network.set_map(core.map().clone());
    let distance = (config.round_trip > 0).then(|| Distance::new(config.round_trip, poll.registry(), DISTANCE_TIMER));
    // Never dropped: freeing a large world piece by piece would only delay the exit.
    let mut event_loop = ManuallyDrop::new(EventLoop {
        node,
        core,
        poll,
        network,
        distance: distance.transpose()?,
        lanes: Lanes::start(&folder, &mailer)?,
        compiler: Compiler::start(config.compiler, &mailer)?,
        mailer,
        logs,
        map_keeper: start_map_keeper(folder)?,
        pace: Pace::new(config.gather),
    });
    Ok(event_loop.run()?)
}

fn find_membership(config: &Config, folder: &mut Folder) -> Result<Membership> {
    let cluster = config.credentials.cluster_id();
    match &config.origin {
        Origin::Founder { node, founding } => Membership::of_founder(*node, founding.clone(), &cluster, folder),
        Origin::Joiner { place, seeds } => {
            let options = Options { via: config.via.clone().into_iter().collect(), ..Options::default() };
            Membership::of_joiner(place, &Seeds { cluster: way_in(config, seeds.clone())?, options }, &cluster, folder)
        }
    }
}

/// What an operator's client needs to reach the cluster through these addresses.
fn way_in(config: &Config, addresses: impl IntoIterator<Item = String>) -> Result<ClusterFile> {
    let nodes = addresses.into_iter().map(|address| ClusterNode { address, ..ClusterNode::default() }).collect();
    let ca = config.tls.then(|| config.credentials.authority()).transpose()?;
    Ok(ClusterFile { token: config.credentials.tokens().nodes(), nodes, ca })
}

fn own_address(mut listen: SocketAddr) -> String {
    if listen.ip().is_unspecified() {
        listen.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    listen.to_string()
}

fn watch_signals(mailer: Mailer) -> io::Result<()> {
    // Catching SIGXFSZ turns a file size limit into a failed write, which the log handles as a full disk.
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM, SIGXFSZ])?;
    spawn_essential("signals", move || {
        signals.forever().find(|signal| *signal != SIGXFSZ);
        mailer.send(Mail::Retire);
    })
}

fn start_gateway(listener: TcpListener, config: lanternfall_gateway::Config) -> io::Result<runtime::Handle> {
    let runtime = runtime::Builder::new_current_thread().enable_all().max_blocking_threads(LOOKUP_THREADS).build()?;
    let handle = runtime.handle().clone();
    let serve = move || runtime.block_on(lanternfall_gateway::serve(listener, config)).expect("the HTTP API failed");
    spawn_essential("http", serve).map(|()| handle)
}

fn resolver(runtime: runtime::Handle, mailer: Mailer) -> Resolver {
    Box::new(move |peer, address| {
        let mailer = mailer.clone();
        runtime.spawn_blocking(move || {
            mailer.send(Mail::Resolved { peer, addresses: address.to_socket_addrs().map(Iterator::collect) });
        });
    })
}

impl LocalNode for Mailer {
    fn status(&self) -> oneshot::Receiver<Status> {
        let (asker, answer) = oneshot::channel();
        self.send(Mail::WantStatus(asker));
        answer
    }
}
