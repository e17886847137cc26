//! The options that `node`, `host` and `up` share, and the command line that starts one node with them.

use anyhow::{Context, Result};
use clap::value_parser;
use lanternfall_client::{ClusterFile, ClusterNode};
use lanternfall_model::NodeId;
use lanternfall_server::credentials::Credentials;
use lanternfall_server::hosts::{DEFAULT_SHARDS_PER_NODE, Hosts};
use std::path::{Path, PathBuf};

pub const HOSTS_HELP: &str = "The hosts, one a line: HOST [nodes=N] [zone=NAME] [machine=NAME] [http=PORT] [port=PORT]";

/// What is the same for every node of a cluster, at every start.
#[derive(clap::Args)]
pub struct Founding {
    /// The folder that `lanternfall credentials` made
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Do without TLS. Only nodes on loopback may
    #[arg(long)]
    pub plaintext: bool,
    /// How many shards each founding node owns at first
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SHARDS_PER_NODE, value_parser = value_parser!(u16).range(1..=64))]
    pub shards_per_node: u16,
    /// Nodes in a cell [default: all of them up to 32, and then the square root of their number]
    #[arg(long, value_name = "K", value_parser = value_parser!(u16).range(1..))]
    pub cell_size: Option<u16>,
}

/// What may differ from one start to the next.
#[derive(clap::Args, Default)]
pub struct Tuning {
    /// Add this round trip between every two nodes, to show what distance does
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    pub rtt_ms: Option<f64>,
    /// The longest that a busy node lets input gather between turns: more costs latency and saves CPU [default: 2]
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    pub gather_ms: Option<f64>,
    /// Snapshot a shard once its log has grown by this much, or by its last snapshot's size if more [default: 8192]
    #[arg(long, value_name = "KIB", value_parser = value_parser!(u32).range(1..))]
    pub snapshot_kib: Option<u32>,
    /// Keep to TCP. Otherwise, in a cluster of several cells, light traffic between nodes goes by encrypted UDP
    #[arg(long)]
    pub no_datagrams: bool,
}

fn milliseconds(text: &str) -> Result<f64> {
    text.parse().ok().filter(|ms| (0.0..=1_000.0).contains(ms)).context("expected a number from 0 to 1000")
}

impl Founding {
    /// How operators reach the cluster.
    pub fn cluster_file(&self, hosts: &Hosts) -> Result<ClusterFile> {
        let credentials = Credentials::read(&self.credentials)?;
        let nodes = hosts.nodes(self.cell_size, !self.plaintext).into_iter();
        let nodes = nodes.map(|node| ClusterNode {
            id: node.id,
            http: node.http,
            address: node.address,
            ..ClusterNode::default()
        });
        let ca = (!self.plaintext).then(|| credentials.authority()).transpose()?;
        Ok(ClusterFile { token: credentials.operator_token()?, nodes: nodes.collect(), ca })
    }

    /// Fills in a founder's folder under `dir`, and its command.
    pub fn plan_founder(&self, node: &mut ClusterNode, hosts: &Path, dir: &Path, tuning: &Tuning) -> Result<()> {
        let origin = ["--id".into(), node.id.to_string(), "--hosts".into(), absolute(hosts)?];
        self.plan(node, &origin, &node_dir(dir, node.id), tuning)
    }

    /// Fills in a node's folder, and a command that starts it from any working directory.
    pub fn plan(&self, node: &mut ClusterNode, origin: &[String], dir: &Path, tuning: &Tuning) -> Result<()> {
        node.dir = std::path::absolute(dir)?;
        node.command = [&[absolute(&std::env::current_exe()?)?, "node".into()], origin].concat();
        let options = [
            ("--dir", Some(absolute(&node.dir)?)),
            ("--credentials", Some(absolute(&self.credentials)?)),
            ("--shards-per-node", Some(self.shards_per_node.to_string())),
            ("--cell-size", self.cell_size.map(|size| size.to_string())),
            ("--rtt-ms", tuning.rtt_ms.map(|ms| ms.to_string())),
            ("--gather-ms", tuning.gather_ms.map(|ms| ms.to_string())),
            ("--snapshot-kib", tuning.snapshot_kib.map(|kib| kib.to_string())),
        ];
        node.command.extend(options.into_iter().filter_map(|(name, value)| Some([name.into(), value?])).flatten());
        node.command.extend(self.plaintext.then(|| "--plaintext".into()));
        node.command.extend(tuning.no_datagrams.then(|| "--no-datagrams".into()));
        Ok(())
    }
}

pub fn node_dir(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node-{node}"))
}

fn absolute(path: &Path) -> Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.ok().with_context(|| format!("the path {} is not UTF-8", path.display()))
}
