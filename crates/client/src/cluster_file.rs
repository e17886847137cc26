//! `cluster.json`: how to reach a cluster. `lanternfall up` writes it, and clients read it.

use lanternfall_model::{Code, Error, NodeId};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: String,
    /// Any of the cluster's nodes. A client learns the rest from the first that answers.
    pub nodes: Vec<ClusterNode>,
    /// For those who start and stop the cluster's processes. Clients ignore it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machines: Vec<ClusterMachine>,
    /// The certificate of the cluster's authority, in PEM. With it, every connection uses TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<String>,
    /// The only world that the client may use. Without it, the client keeps to the first that welcomes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub world: Option<u32>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterNode {
    pub id: NodeId,
    pub pid: u32,
    /// Its id in `machines`.
    pub machine: u32,
    /// Base URL of the HTTP API.
    pub http: String,
    /// `host:port` of the binary protocol, which is its machine's switch.
    pub address: String,
    pub dir: PathBuf,
    /// The arguments that start this node again, the program first.
    pub command: Vec<String>,
}

/// The nodes that share a switch. If there is only one, the switch is in that node's process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterMachine {
    pub id: u32,
    /// The process that runs the switch.
    pub pid: u32,
    pub address: String,
    /// The arguments that start that process again, the program first.
    pub command: Vec<String>,
}

impl ClusterFile {
    pub fn read(path: impl AsRef<Path>) -> Result<ClusterFile, Error> {
        let path = path.as_ref();
        let invalid = |cause: String| Code::Invalid.because(format!("cluster file {}: {cause}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|cause| invalid(cause.to_string()))?;
        serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|cause| invalid(cause.to_string()))
    }

    /// The same cluster, for the holder of another token.
    pub fn with_token(&self, token: impl Into<String>) -> ClusterFile {
        ClusterFile { token: token.into(), ..self.clone() }
    }
}
