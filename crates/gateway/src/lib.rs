//! The HTTP API, and the tokens that it shares with the binary protocol.
//!
//! The gateway is an ordinary client of the cluster. It runs beside a node's core, connects as an operator, and tells
//! owners whose request each one is, so the core alone decides who may do what to an object.

mod log_ring;
mod tokens;

pub use log_ring::LogRing;
pub use tokens::{Grant, Tokens};

use lanternfall_client::ClusterFile;
use lanternfall_model::NodeId;
use lanternfall_world::Status;
use std::{io, sync::Arc};

/// What the gateway needs from the node that it runs in.
pub trait LocalNode: Send + Sync + 'static {
    /// Asks the core for its status. Must not block.
    fn status(&self) -> tokio::sync::oneshot::Receiver<Status>;
}

pub struct Config {
    pub node: NodeId,
    /// This node's binary address, an operator token and the cluster's authority.
    pub cluster: ClusterFile,
    pub tokens: Arc<Tokens>,
    pub local: Arc<dyn LocalNode>,
    /// The node pushes each `Output::Log` here.
    pub logs: Arc<LogRing>,
    /// Makes the API HTTPS. It must not demand a client certificate.
    pub tls: Option<Arc<rustls::ServerConfig>>,
}

/// Serves for ever, on any tokio runtime with I/O and time.
pub async fn serve(_listener: std::net::TcpListener, _config: Config) -> io::Result<()> {
    todo!()
}
