//! A cluster of real processes on this machine, which the harness can break.
//!
//! `lanternfall up` founds it. The harness then kills its nodes, and starts each again by its `command` in `cluster.json`,
//! so that the nodes are its own children and dial each other through its proxies.

pub mod disks;
pub mod links;

use crate::http::Http;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::{ClusterFile, ClusterNode};
use lanternfall_model::{Map, NodeId};
use links::{CLIENTS, Links};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit, test_kill_process};
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

/// How long a node may take to become ready, or to stop when asked.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, clap::Args)]
pub struct Layout {
    /// The lanternfall program
    #[arg(long, default_value = "target/release/lanternfall")]
    pub program: PathBuf,
    /// A new directory for the nodes' disks and logs, and the record
    #[arg(long)]
    pub dir: PathBuf,
    #[arg(long, default_value_t = 5)]
    pub nodes: usize,
    /// The first port; 0 picks free ones
    #[arg(long, default_value_t = 0)]
    pub port: u16,
    /// Keep the nodes on these processors, in taskset's notation
    #[arg(long)]
    pub cpus: Option<String>,
    /// More arguments for `lanternfall up`, such as --rtt-ms or --cell-size
    #[arg(last = true)]
    pub up_args: Vec<String>,
}

pub struct Local {
    pub layout: Layout,
    pub file: ClusterFile,
    pub http: Http,
    pub links: Links,
    /// Where the harness's clients should dial.
    pub via: Map<String, String>,
    joiners: VecDeque<ClusterNode>,
    running: BTreeMap<NodeId, Child>,
    /// While it lives, no other cluster picks the ports of a node that is down.
    _up: Child,
}

fn pid_of(child: &Child) -> Result<Pid> {
    child.id().and_then(|id| Pid::from_raw(id as i32)).context("the process has ended")
}

fn joiner_host(id: NodeId) -> String {
    format!("127.0.0.{id}")
}

async fn found(layout: &Layout, joiners: impl Iterator<Item = NodeId>) -> Result<(ClusterFile, Child)> {
    let Layout { program, dir, nodes, port, up_args, .. } = layout;
    let path = dir.join("cluster.json");
    ensure!(!path.exists(), "{} already holds a cluster", dir.display());
    let mut credentials = Command::new(program);
    credentials.arg("credentials").arg(dir.join("credentials"));
    credentials.args(joiners.map(|id| format!("--name={}", joiner_host(id))));
    let made = credentials.output().await.with_context(|| format!("running {}", program.display()))?;
    ensure!(made.status.success(), "making credentials: {}", String::from_utf8_lossy(&made.stderr));
    let mut up = Command::new(program);
    up.arg("up").arg("--dir").arg(dir).args(["--nodes", &nodes.to_string(), "--port", &port.to_string()]).args(up_args);
    let log = std::fs::File::create(dir.join("up.stderr"))?;
    let mut up = up.stdout(Stdio::null()).stderr(log).kill_on_drop(true).spawn()?;
    let began = Instant::now();
    while !path.exists() {
        ensure!(
            up.try_wait()?.is_none() && began.elapsed() < PATIENCE,
            "no cluster started: see {}/up.stderr",
            dir.display()
        );
        sleep(POLL).await;
    }
    let file = ClusterFile::read(path)?;
    for node in &file.nodes {
        let pid = Pid::from_raw(node.pid as i32).context("cluster.json has each node's pid")?;
        kill_process(pid, Signal::KILL)?;
        while test_kill_process(pid).is_ok() {
            sleep(POLL).await;
        }
    }
    Ok((file, up))
}

/// A node that can join later. It has a loopback address of its own, so it can use the first node's ports.
fn joiner(file: &ClusterFile, id: NodeId, dir: &Path) -> ClusterNode {
    let (first, host, dir) = (&file.nodes[0], joiner_host(id), dir.join(format!("node-{id}")));
    let [http, address] = [&first.http, &first.address].map(|text| text.replace("127.0.0.1", &host));
    let [http_port, port] = [&http, &address].map(|text| text.rsplit(':').next().unwrap_or_default());
    let seeds = file.nodes.iter().map(|node| node.address.as_str()).collect::<Vec<_>>().join(",");
    let mut command = first.command.clone();
    for (option, replacement) in [
        ("--id", ["--join".into(), seeds]),
        ("--hosts", ["--at".into(), format!("{host} http={http_port} port={port}")]),
        ("--dir", ["--dir".into(), dir.display().to_string()]),
    ] {
        let at = command.iter().position(|word| word == option).expect("a founder's command has this option");
        command.splice(at..at + 2, replacement);
    }
    ClusterNode { id, pid: 0, machine: id, http, address, dir, command }
}

impl Local {
    /// Without proxies, links are as fast as they can be, and cannot be cut. `joiners` nodes may join later.
    pub async fn start(layout: Layout, proxied: bool, joiners: usize) -> Result<Local> {
        let ids = (1..).skip(layout.nodes).take(joiners);
        let (mut file, up) = found(&layout, ids.clone()).await?;
        let mut joiners: VecDeque<_> = ids.map(|id| joiner(&file, id, &layout.dir)).collect();
        let (mut links, mut via) = (Links::default(), Map::default());
        let addresses: Vec<_> = file.nodes.iter().chain(&joiners).map(|node| (node.id, node.address.clone())).collect();
        for (to, address) in addresses.into_iter().filter(|_| proxied) {
            via.insert(address.clone(), links.open(CLIENTS, to, address.clone()).await?);
            for node in file.nodes.iter_mut().chain(&mut joiners).filter(|node| node.id != to) {
                let proxy = links.open(node.id, to, address.clone()).await?;
                node.command.extend(["--via".into(), format!("{address}={proxy}")]);
            }
        }
        let (http, running) = (Http::new(&file)?, BTreeMap::new());
        let mut local = Local { layout, file, http, links, via, joiners, running, _up: up };
        local.start_stopped()?;
        if let Some((node, why)) = local.await_ready().await {
            bail!("node {node} {why}");
        }
        Ok(local)
    }

    /// Starts the next joiner. Nodes get their ids in order, so it must be ready before another joins.
    pub fn join(&mut self) -> Result<NodeId> {
        let node = self.joiners.pop_front().context("no more nodes were planned")?;
        let id = node.id;
        self.file.nodes.push(node);
        self.http = Http::new(&self.file)?;
        self.start_stopped()?;
        Ok(id)
    }

    /// Drains the oldest joiner, if there is one, and waits for it to leave. The founders stay, for the load's HTTP.
    pub async fn drain(&mut self) -> Result<Option<NodeId>> {
        let Some(id) = self.file.nodes.get(self.layout.nodes).map(|node| node.id) else { return Ok(None) };
        let mut drain = Command::new(&self.layout.program);
        drain.args(["drain", &id.to_string(), "--cluster"]).arg(self.layout.dir.join("cluster.json"));
        let mut child = self.running.remove(&id).context("the node was running")?;
        let leaving = async { tokio::try_join!(drain.stdout(Stdio::null()).kill_on_drop(true).status(), child.wait()) };
        let (drained, ended) =
            timeout(2 * PATIENCE, leaving).await.with_context(|| format!("node {id} did not leave"))??;
        ensure!(drained.success() && ended.success(), "draining gave {drained}, and node {id} {ended}");
        self.file.nodes.remove(self.layout.nodes);
        self.http = Http::new(&self.file)?;
        Ok(Some(id))
    }

    pub fn node(&self, id: NodeId) -> &ClusterNode {
        self.file.nodes.iter().find(|node| node.id == id).expect("faults name nodes of the cluster")
    }

    /// Starts each node that is not running, with its usual command.
    pub fn start_stopped(&mut self) -> Result<()> {
        for node in self.file.nodes.iter_mut().filter(|node| !self.running.contains_key(&node.id)).collect::<Vec<_>>() {
            // With this signal ignored, a write past the file size limit fails as it would on a full disk.
            let mut command = Command::new("sh");
            command.args(["-c", "trap '' XFSZ; exec \"$@\"", "sh"]);
            command.args(self.layout.cpus.iter().flat_map(|cpus| ["taskset", "-c", cpus])).args(&node.command);
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
            // The log goes through a pipe, which that limit does not reach.
            let path = self.layout.dir.join(format!("node-{}.stderr", node.id));
            let mut log = tokio::fs::File::from_std(std::fs::File::options().create(true).append(true).open(path)?);
            let mut stderr = child.stderr.take().context("stderr is piped")?;
            tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut log).await });
            node.pid = child.id().context("a new process has an id")?;
            self.running.insert(node.id, child);
        }
        Ok(())
    }

    pub fn signal(&self, node: NodeId, signal: Signal) -> Result<()> {
        Ok(kill_process(pid_of(&self.running[&node])?, signal)?)
    }

    /// Signals all the nodes, and then waits for them to end.
    pub async fn stop(&mut self, nodes: &[NodeId], signal: Signal) -> Result<()> {
        nodes.iter().try_for_each(|node| self.signal(*node, signal))?;
        for node in nodes {
            let mut child = self.running.remove(node).context("the node was running")?;
            timeout(PATIENCE, child.wait()).await.with_context(|| format!("node {node} did not stop"))??;
        }
        Ok(())
    }

    /// Makes the node's writes past this offset of any file fail.
    pub fn limit_files(&self, node: NodeId, bytes: Option<u64>) -> Result<()> {
        prlimit(Some(pid_of(&self.running[&node])?), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
        Ok(())
    }

    /// A node whose process has ended by itself, and how. It is no longer counted as running.
    pub fn take_ended(&mut self) -> Option<(NodeId, String)> {
        let (node, status) =
            self.running.iter_mut().find_map(|(node, child)| Some((*node, child.try_wait().ok()??)))?;
        self.running.remove(&node);
        Some((node, format!("ended by itself ({status})")))
    }

    /// Waits until every node is ready. Otherwise it names one that has ended or stays unready.
    pub async fn await_ready(&mut self) -> Option<(NodeId, String)> {
        let began = Instant::now();
        for node in self.http.nodes() {
            while !self.http.is_ready(node).await {
                if let Some(ended) = self.take_ended() {
                    return Some(ended);
                }
                if began.elapsed() > PATIENCE {
                    return Some((node, format!("was not ready after {PATIENCE:?}")));
                }
                sleep(POLL).await;
            }
        }
        None
    }
}
