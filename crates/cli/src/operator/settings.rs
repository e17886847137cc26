//! The options that `node`, `switch`, `host` and `up` share, and the command lines that start processes with them.

use anyhow::{Context, Result};
use clap::{ValueEnum, value_parser};
use lanternfall_client::{ClusterFile, ClusterMachine, ClusterNode};
use lanternfall_model::{MS, Map, Micros, NodeId, Role};
use lanternfall_server::credentials::Credentials;
use lanternfall_server::hosts::{DEFAULT_SHARDS_PER_NODE, Hosts};
use lanternfall_server::switch::Preference;
use std::path::{Path, PathBuf};

pub const HOSTS_HELP: &str = "The hosts, one a line: HOST [nodes=N] [zone=NAME] [machine=NAME] [http=PORT] [port=PORT]";
pub const CELL_SIZE_HELP: &str =
    "Machines in a row of the grid [default: all of them up to 32, and then about the square root of their number]";

#[derive(clap::Args)]
pub struct Security {
    /// The folder that `lanternfall credentials` made
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    // Saves what TLS costs, up to 9% of a core's answers (journal/runs/figures-to-62b93f0.md). Off because tokens then
    // travel in the clear. Turn it on only on a machine with no other users.
    /// Do without TLS. Only a machine on loopback may
    #[arg(long)]
    pub plaintext: bool,
}

impl Security {
    /// What to tell an operator whose joining host the certificate does not name. No node can add a name, since the
    /// authority's key is not kept. Credentials that cannot be read are reported when the node starts.
    pub fn missing_name(&self, host: &str) -> Option<String> {
        let is_named = self.plaintext || Credentials::read(&self.credentials).ok()?.certifies(host).ok()?;
        (!is_named).then(|| {
            format!(
                "the certificate does not name {host}. Nodes, commands and client libraries accept it anyway. For curl, add \
                 `--connect-to ::{host}:` and ask for https://localhost:PORT. For browsers, renew it with `--name {host}`"
            )
        })
    }
}

/// What is the same for every node of a cluster, at every start.
#[derive(clap::Args)]
pub struct Founding {
    #[command(flatten)]
    pub security: Security,
    /// How many shards each founding node owns at first
    #[arg(long, value_name = "N", default_value_t = DEFAULT_SHARDS_PER_NODE, value_parser = value_parser!(u16).range(1..=64))]
    pub shards_per_node: u16,
    #[arg(long, value_name = "K", help = CELL_SIZE_HELP, value_parser = value_parser!(u16).range(1..))]
    pub cell_size: Option<u16>,
}

/// What may differ from one start to the next.
#[derive(clap::Args, Default)]
pub struct Tuning {
    #[command(flatten)]
    pub switch: SwitchTuning,
    // A lower value shortens the log that a new owner replays, and so a failover. It is not lower by default because nodes
    // then write and send more snapshots. Lower it if failovers matter more than that. See journal/one-live-copy.md.
    /// Snapshot a shard once its log has grown by this much, or by its last snapshot's size if more [default: 8192]
    #[arg(long, value_name = "KIB", value_parser = value_parser!(u32).range(1..))]
    pub snapshot_kib: Option<u32>,
}

/// The part of that which a machine's switch takes.
#[derive(clap::Args, Default)]
pub struct SwitchTuning {
    #[command(flatten)]
    pub distance: Distance,
    // `waits` cuts a busy machine's waits to about a third. Off because each event then takes more CPU. Turn it on where
    // cores are paid for and idle anyway. journal/second-reading.md has the runs.
    /// What a busy machine saves. With `waits` it batches its work only when it is short of cores [default: cpu]
    #[arg(long, value_name = "WHAT")]
    prefer: Option<Prefer>,
    // Saves every answer that logs nothing a round trip to the followers. Off because a pause that a hypervisor hides could then
    // give a stale answer to a fresh read. Turn it on for bare machines. See journal/trusted-clocks.md.
    /// Say that no machine's clock hides a pause, so that reads need one round trip fewer. All nodes and switches must agree
    #[arg(long)]
    pub clocks_count_pauses: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Prefer {
    Cpu,
    Waits,
}

impl SwitchTuning {
    pub fn preference(&self) -> Preference {
        match self.prefer {
            Some(Prefer::Waits) => Preference::Waits,
            Some(Prefer::Cpu) | None => Preference::Cpu,
        }
    }

    fn words(&self) -> impl Iterator<Item = String> {
        let prefer = self.prefer.and_then(|it| it.to_possible_value()).map(|it| it.get_name().into());
        words([("--rtt-ms", self.distance.rtt_ms.map(|ms| ms.to_string())), ("--prefer", prefer)])
            .chain(self.clocks_count_pauses.then(|| "--clocks-count-pauses".into()))
    }
}

#[derive(clap::Args, Default)]
pub struct Distance {
    // Shows on one machine how a world of distant machines behaves. Off because it only adds delay. Turn it on for
    // trials, never to serve. journal/runs/cost-of-fixes.md has runs at 40 ms.
    /// Add this round trip to every link between machines, to show what distance does
    #[arg(long, value_name = "MS", value_parser = milliseconds)]
    rtt_ms: Option<f64>,
}

impl Distance {
    pub fn round_trip(&self) -> Micros {
        self.rtt_ms.map_or(0, |ms| (ms * MS as f64) as Micros)
    }
}

fn milliseconds(text: &str) -> Result<f64> {
    text.parse().ok().filter(|ms| (0.0..=1_000.0).contains(ms)).context("expected a number from 0 to 1000")
}

impl Founding {
    /// How operators reach the cluster.
    pub fn cluster_file(&self, hosts: &Hosts) -> Result<ClusterFile> {
        let credentials = Credentials::read(&self.security.credentials)?;
        let mut machines = Map::default();
        let nodes = hosts.nodes(self.cell_size, !self.security.plaintext).into_iter().map(|node| {
            let next = machines.len() as u32 + 1;
            let machine = *machines.entry(node.address.clone()).or_insert(next);
            ClusterNode { id: node.id, machine, http: node.http, address: node.address, ..ClusterNode::default() }
        });
        let ca = (!self.security.plaintext).then(|| credentials.authority()).transpose()?;
        Ok(ClusterFile { token: credentials.operator_token()?, nodes: nodes.collect(), ca, ..ClusterFile::default() })
    }

    /// The operator token of an earlier cluster file, if the credentials have signed it but hold another. After `token rotate`,
    /// either may be the only live one.
    pub fn other_operator_token(&self, earlier: &Path) -> Result<Option<String>> {
        let credentials = Credentials::read(&self.security.credentials)?;
        let Ok(ClusterFile { token, .. }) = ClusterFile::read(earlier) else { return Ok(None) };
        let is_operators = credentials.tokens().check(&token).is_ok_and(|grant| grant.holder.role == Role::Operator);
        Ok((is_operators && token != credentials.operator_token()?).then_some(token))
    }

    /// Fills in a founder's folder under `dir`, and its command.
    pub fn plan_founder(&self, node: &mut ClusterNode, hosts: &Path, dir: &Path, tuning: &Tuning) -> Result<()> {
        let origin = ["--id".into(), node.id.to_string(), "--hosts".into(), absolute(hosts)?];
        self.plan(node, &origin, &node_dir(dir, node.id), tuning)
    }

    /// Fills in a node's folder, and a command that starts it from any working directory.
    pub fn plan(&self, node: &mut ClusterNode, origin: &[String], dir: &Path, tuning: &Tuning) -> Result<()> {
        node.dir = std::path::absolute(dir)?;
        let options = [
            ("--dir", Some(absolute(&node.dir)?)),
            ("--shards-per-node", Some(self.shards_per_node.to_string())),
            ("--cell-size", self.cell_size.map(|size| size.to_string())),
            ("--snapshot-kib", tuning.snapshot_kib.map(|kib| kib.to_string())),
        ];
        node.command = self.command("node", origin.iter().cloned().chain(words(options)), &tuning.switch)?;
        Ok(())
    }

    /// Lists the machines of these planned nodes. One with several nodes has a process for its switch.
    pub fn plan_machines(&self, cluster: &mut ClusterFile, tuning: &Tuning) -> Result<()> {
        let mut nodes: Vec<_> = cluster.nodes.iter().collect();
        nodes.sort_by_key(|node| node.machine);
        for nodes in nodes.chunk_by(|a, b| a.machine == b.machine) {
            let (id, address) = (nodes[0].machine, nodes[0].address.clone());
            let command = match nodes {
                [alone] => alone.command.clone(),
                _ => self.command("switch", [address.clone()], &tuning.switch)?,
            };
            cluster.machines.push(ClusterMachine { id, pid: 0, address, command });
        }
        Ok(())
    }

    fn command(&self, name: &str, own: impl IntoIterator<Item = String>, tuning: &SwitchTuning) -> Result<Vec<String>> {
        let mut command = vec![absolute(&std::env::current_exe()?)?, name.into()];
        command.extend(own.into_iter().chain(["--credentials".into(), absolute(&self.security.credentials)?]));
        command.extend(tuning.words().chain(self.security.plaintext.then(|| "--plaintext".into())));
        Ok(command)
    }
}

fn words(options: impl IntoIterator<Item = (&'static str, Option<String>)>) -> impl Iterator<Item = String> {
    options.into_iter().filter_map(|(name, value)| Some([name.into(), value?])).flatten()
}

pub fn node_dir(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node-{node}"))
}

fn absolute(path: &Path) -> Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.ok().with_context(|| format!("the path {} is not UTF-8", path.display()))
}
