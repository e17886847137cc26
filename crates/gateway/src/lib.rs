//! The HTTP API, and the tokens that it shares with the binary protocol.
//!
//! The gateway is an ordinary client of the cluster. It runs beside a node's core, connects as an operator, and tells
//! owners whose request each one is, so the core alone decides who may do what to an object.

mod barred;
mod batch;
mod builds;
mod bulk;
mod caller;
mod cluster;
mod cost_ring;
mod creators;
mod diagnosis;
mod evictions;
mod failed;
mod failure;
mod feed;
mod founding;
mod frames;
mod gather;
mod keys;
mod latency;
mod listen;
mod log_ring;
mod logs;
mod lost;
mod machines;
mod metrics;
mod objects;
mod places;
mod reach;
mod register;
mod routes;
mod scripts;
mod sessions;
mod shards;
mod streams;
mod switch;
mod tokens;
mod trace_ring;
mod unread;
mod unused;
mod upgrade;
mod uploads;
mod views;
mod watch;
mod world;

pub use barred::{BarredPage, BarredScript};
pub use builds::Build;
pub use diagnosis::Recordings;
pub use evictions::{EvictedPage, Eviction};
pub use failure::Refusal;
pub use gather::Inquiry;
pub use lanternfall_api::objects::NewObject;
pub use log_ring::LogRing;
pub use lost::{Awaited, Obstacle};
pub use machines::MachineLoad;
pub use metrics::note_sync;
pub use shards::{ListedShard, Placement, RegionLoad, ShardList};
pub use switch::{ProcessUse, SwitchGauges, SwitchStatus};
pub use tokens::{FOREIGN_TOKEN, Grant, Tokens, claims_of};
pub use upgrade::{NodeBuild, Upgrade};
pub use world::HEADER as WORLD_HEADER;

use lanternfall_client::{ClusterFile, Options};
use lanternfall_model::{Code, Error, Map, NodeId, ShardMap};
use lanternfall_world::{Node, Status};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::mpsc::Receiver;

pub type CoreJob = Box<dyn FnOnce(&mut Node) + Send>;

/// What the gateway needs from the node that it runs in.
pub trait LocalNode: Send + Sync + 'static {
    /// Asks the core for its status. Must not block.
    fn status(&self) -> tokio::sync::oneshot::Receiver<Status>;
    /// Runs the job on the core's thread, before its next step. Must not block.
    fn with_core(&self, job: CoreJob);
    /// Asks the machine's switch for its status. It may block.
    fn switch_status(&self) -> Option<SwitchStatus>;
}

pub struct Config {
    pub node: NodeId,
    pub build: Build,
    /// Its machine's binary address, an operator token and the cluster's authority.
    pub cluster: ClusterFile,
    pub tokens: Arc<Tokens>,
    pub local: Arc<dyn LocalNode>,
    /// The node pushes each `Output::Log` here.
    pub logs: Arc<LogRing>,
    pub recordings: Arc<Recordings>,
    /// How many the limit on open files leaves room for.
    pub connections: usize,
    /// What answers and events may take while they wait for their readers.
    pub unread_bytes: usize,
    /// Makes the API HTTPS. It must not demand a client certificate.
    pub tls: Option<Arc<rustls::ServerConfig>>,
    /// Addresses to dial in place of those in the map.
    pub via: Map<String, String>,
}

/// How long the core may take to give its status before it counts as stuck.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Its link to its own switch costs the network nothing.
const LOCAL_PACKETS_PER_S: u64 = 50_000;

struct Gateway {
    config: Config,
    sessions: sessions::Sessions,
    gatherer: gather::Gatherer,
    overview: cluster::Overview,
    returns: std::sync::Mutex<cluster::Returns>,
    latency: latency::Latency,
    errors: metrics::HttpErrors,
    reach: reach::Reach,
    streams: streams::Streams,
    /// Counts the open calls of creators' batches, as `streams` counts what they watch.
    batches: streams::Streams,
    uploads: uploads::Uploads,
    unread: unread::Unread,
    world: std::sync::OnceLock<u32>,
}

type Shared = axum::extract::State<Arc<Gateway>>;

impl Gateway {
    /// The client's map is renewed only when its own routes need it.
    async fn map(&self) -> Result<Arc<ShardMap>, Error> {
        Ok(self.status().await?.map)
    }

    async fn status(&self) -> Result<Status, Error> {
        answer_of_core(self.config.local.status()).await
    }

    /// For an operator's rare commands, which must work while no shard has an owner. The job may still run after an error.
    async fn ask_core<T: Send + 'static>(&self, job: impl FnOnce(&mut Node) -> T + Send + 'static) -> Result<T, Error> {
        let (asker, answer) = tokio::sync::oneshot::channel();
        self.config.local.with_core(Box::new(move |core| drop(asker.send(job(core)))));
        answer_of_core(answer).await
    }
}

async fn answer_of_core<T>(answer: tokio::sync::oneshot::Receiver<T>) -> Result<T, Error> {
    let answer = tokio::time::timeout(STATUS_TIMEOUT, answer).await;
    answer.ok().and_then(Result::ok).ok_or_else(|| Code::Refused.because("the node's core is not running"))
}

/// Serves for ever, on any tokio runtime with I/O and time.
pub async fn serve(listener: std::net::TcpListener, config: Config, inquiries: Receiver<Inquiry>) -> io::Result<()> {
    let (home, machine) = (Some(config.node), config.cluster.nodes.first().map(|own| own.address.clone()));
    let mut options = Options { home, machine, via: config.via.clone(), ..Options::default() };
    options.grid.uplink_packets_per_s = LOCAL_PACKETS_PER_S;
    let sessions = sessions::Sessions::open(&config.cluster, &options).await.map_err(io::Error::other)?;
    let (tls, connections) = (config.tls.clone(), config.connections);
    let gateway = Gateway {
        gatherer: Default::default(),
        overview: Default::default(),
        returns: Default::default(),
        latency: Default::default(),
        errors: Default::default(),
        reach: Default::default(),
        streams: Default::default(),
        batches: Default::default(),
        uploads: Default::default(),
        unread: unread::Unread::of(config.unread_bytes),
        world: Default::default(),
        config,
        sessions,
    };
    let gateway = Arc::new(gateway);
    tokio::spawn(gather::answer_inquiries(gateway.clone(), inquiries));
    tokio::spawn(world::learn(gateway.clone()));
    tokio::spawn(reach::keep_checking(gateway.clone()));
    listen::accept_for_ever(listener, tls, connections, routes::Api::new(gateway)).await
}
