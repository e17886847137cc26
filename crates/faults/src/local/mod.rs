//! A cluster of real processes on this machine, which the harness can break.
//!
//! `lanternfall up` founds it. The harness then kills its nodes and switches, and starts each again by its `command` in
//! `cluster.json`, so that they are its own children and dial each other through its proxies.

pub mod disks;
mod founding;
pub mod links;

use crate::http::Http;
use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::{ClusterFile, ClusterNode};
use lanternfall_model::{Map, NodeId, VOTERS};
use links::{CLIENTS, Links};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

/// How long a node may take to become ready, or to stop when asked.
pub const PATIENCE: Duration = Duration::from_secs(60);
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
    /// Group the nodes as on this many machines, each with a switch [default: one for each node]
    #[arg(long)]
    pub machines: Option<usize>,
    /// The first port; 0 picks free ones
    #[arg(long, default_value_t = 0)]
    pub port: u16,
    /// Keep the nodes and switches on these processors, in taskset's notation
    #[arg(long)]
    pub cpus: Option<String>,
    /// More arguments for `lanternfall up`, such as --rtt-ms or --cell-size
    #[arg(last = true)]
    pub up_args: Vec<String>,
}

impl Layout {
    pub(crate) fn machines(&self) -> usize {
        self.machines.unwrap_or(self.nodes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    Node(NodeId),
    /// Of this machine. A node that is alone on one has its switch inside it.
    Switch(u32),
}

impl From<NodeId> for Process {
    fn from(node: NodeId) -> Process {
        Process::Node(node)
    }
}

pub struct Local {
    pub layout: Layout,
    /// Its `machines` are only those whose switch has a process of its own.
    pub file: ClusterFile,
    pub http: Http,
    pub links: Links,
    /// Where the harness's clients should dial.
    pub via: Map<String, String>,
    joiners: VecDeque<ClusterNode>,
    running: BTreeMap<Process, Child>,
    memory_bytes: Option<u64>,
    /// While it lives, no other cluster picks the ports of a node that is down.
    _up: Child,
}

fn pid_of(child: &Child) -> Result<Pid> {
    child.id().and_then(|id| Pid::from_raw(id as i32)).context("the process has ended")
}

impl Local {
    /// Without proxies, links are as fast as they can be, and cannot be cut. `joiners` nodes may join later.
    pub async fn start(layout: Layout, proxied: bool, joiners: usize) -> Result<Local> {
        ensure!(layout.machines() >= VOTERS, "the promises need {VOTERS} machines");
        let places = founding::joiners(&layout, joiners);
        let (mut file, up) = founding::found(&layout, places.iter().map(|(_, machine, _)| *machine)).await?;
        file.machines.retain(|machine| file.nodes.iter().all(|node| node.pid != machine.pid));
        let plan = |place| founding::plan_joiner(&mut file, &layout, place);
        let mut joiners: VecDeque<_> = places.into_iter().map(plan).collect();
        let (mut links, mut via) = (Links::default(), Map::default());
        let addresses = file.nodes.iter().chain(&joiners).map(|node| (node.machine, node.address.clone()));
        let addresses = BTreeMap::from_iter(addresses.filter(|_| proxied));
        for (&to, address) in &addresses {
            via.insert(address.clone(), links.open(CLIENTS, to, address.clone()).await?);
            for &from in addresses.keys().filter(|from| **from != to) {
                let detour = format!("--via={address}={}", links.open(from, to, address.clone()).await?);
                let nodes = file.nodes.iter_mut().chain(&mut joiners).map(|node| (node.machine, &mut node.command));
                let switches = file.machines.iter_mut().map(|machine| (machine.id, &mut machine.command));
                let commands = nodes.chain(switches).filter(|(machine, _)| *machine == from);
                commands.for_each(|(_, command)| command.push(detour.clone()));
            }
        }
        let (http, running) = (Http::new(&file)?, BTreeMap::new());
        let mut local = Local { layout, file, http, links, via, joiners, running, memory_bytes: None, _up: up };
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
        let mut child = self.running.remove(&id.into()).context("the node was running")?;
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

    /// The machines of these nodes, in order of first mention.
    pub fn machines_of(&self, nodes: &[NodeId]) -> Vec<u32> {
        let mut seen = BTreeSet::new();
        nodes.iter().map(|node| self.node(*node).machine).filter(|machine| seen.insert(*machine)).collect()
    }

    pub fn nodes_on(&self, machines: &[u32]) -> Vec<NodeId> {
        self.file.nodes.iter().filter(|node| machines.contains(&node.machine)).map(|node| node.id).collect()
    }

    /// The process that runs the machine's switch.
    pub fn switch_of(&self, machine: u32) -> Process {
        let is_apart = self.file.machines.iter().any(|other| other.id == machine);
        if is_apart { Process::Switch(machine) } else { Process::Node(self.nodes_on(&[machine])[0]) }
    }

    pub fn processes_on(&self, machines: &[u32]) -> Vec<Process> {
        let nodes = self.nodes_on(machines).into_iter().map(Process::Node);
        Vec::from_iter(BTreeSet::from_iter(nodes.chain(machines.iter().map(|machine| self.switch_of(*machine)))))
    }

    /// Starts each node that is not running, and each switch that one needs, with its usual command.
    pub fn start_stopped(&mut self) -> Result<()> {
        self.start_all_but(&[])
    }

    pub fn start_all_but(&mut self, late: &[Process]) -> Result<()> {
        let nodes = self.file.nodes.iter().map(|node| (node.id.into(), format!("node-{}", node.id), &node.command));
        let switches = self.file.machines.iter().filter(|machine| !self.nodes_on(&[machine.id]).is_empty());
        let switches = switches.map(|it| (Process::Switch(it.id), format!("switch-{}", it.id), &it.command));
        let stopped: Vec<_> = switches
            .chain(nodes)
            .filter(|(process, ..)| !self.running.contains_key(process) && !late.contains(process))
            .collect();
        for (process, name, words) in stopped {
            // With this signal ignored, a write past the file size limit fails as it would on a full disk.
            let mut command = Command::new("sh");
            let limit = self.memory_bytes.map(|bytes| format!("ulimit -d {};", bytes >> 10)).unwrap_or_default();
            command.args(["-c", &format!("trap '' XFSZ; {limit} exec \"$@\""), "sh"]);
            command.args(self.layout.cpus.iter().flat_map(|cpus| ["taskset", "-c", cpus])).args(words);
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
            // The log goes through a pipe, which that limit does not reach.
            let path = self.layout.dir.join(format!("{name}.stderr"));
            let mut log = tokio::fs::File::from_std(std::fs::File::options().create(true).append(true).open(path)?);
            let mut stderr = child.stderr.take().context("stderr is piped")?;
            tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut log).await });
            self.running.insert(process, child);
        }
        Ok(())
    }

    /// Makes each process's allocations past this fail, also after it has been started again.
    pub fn limit_memory(&mut self, bytes: u64) -> Result<()> {
        self.memory_bytes = Some(bytes);
        for child in self.running.values() {
            prlimit(Some(pid_of(child)?), Resource::Data, Rlimit { current: Some(bytes), maximum: None })?;
        }
        Ok(())
    }

    /// The same, so that nodes know of it: they work out their budgets when they start.
    pub async fn restart_with_memory(&mut self, bytes: u64) -> Result<()> {
        self.memory_bytes = Some(bytes);
        self.stop(&Vec::from_iter(self.running.keys().copied()), Signal::KILL).await?;
        self.start_stopped()?;
        self.await_ready().await.map_or(Ok(()), |(node, why)| bail!("node {node} {why}"))
    }

    pub fn signal(&self, process: impl Into<Process>, signal: Signal) -> Result<()> {
        Ok(kill_process(pid_of(&self.running[&process.into()])?, signal)?)
    }

    /// Signals all the processes, and then waits for them to end.
    pub async fn stop(&mut self, processes: &[impl Into<Process> + Copy], signal: Signal) -> Result<()> {
        processes.iter().try_for_each(|process| self.signal(*process, signal))?;
        for process in processes.iter().map(|process| (*process).into()) {
            let mut child = self.running.remove(&process).context("the process was running")?;
            timeout(PATIENCE, child.wait()).await.with_context(|| format!("{process:?} did not stop"))??;
        }
        Ok(())
    }

    /// Makes the node's writes past this offset of any file fail.
    pub fn limit_files(&self, node: NodeId, bytes: Option<u64>) -> Result<()> {
        prlimit(Some(pid_of(&self.running[&node.into()])?), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
        Ok(())
    }

    /// A node whose process, or whose switch, has ended by itself, and how. That is no longer counted as running.
    pub fn take_ended(&mut self) -> Option<(NodeId, String)> {
        let (process, status) =
            self.running.iter_mut().find_map(|(process, child)| Some((*process, child.try_wait().ok()??)))?;
        self.running.remove(&process);
        Some(match process {
            Process::Node(node) => (node, format!("ended by itself ({status})")),
            Process::Switch(machine) => {
                let node = self.nodes_on(&[machine]).first().copied().unwrap_or_default();
                (node, format!("lost switch {machine}, which ended by itself ({status})"))
            }
        })
    }

    /// Waits until every node is ready. Otherwise it names one that has ended or stays unready.
    pub async fn await_ready(&mut self) -> Option<(NodeId, String)> {
        self.await_each(Http::is_ready, PATIENCE).await
    }

    /// The same by `/readyz`, which may also wait for copies to move.
    pub async fn await_readyz(&mut self) -> Option<(NodeId, String)> {
        self.await_each(Http::says_ready, 3 * PATIENCE).await
    }

    /// For a cluster whose nodes are all ready. The first node's `status` must come to agree.
    pub async fn await_agreeing_status(&mut self) -> Option<(NodeId, String)> {
        let agrees = async |http: &Http, node| node != http.nodes()[0] || http.calls_all_well(node).await;
        let (node, why) = self.await_each(agrees, PATIENCE).await?;
        Some((node, format!("{why}, by its status")))
    }

    async fn await_each(
        &mut self,
        is_ready: impl AsyncFn(&Http, NodeId) -> bool,
        patience: Duration,
    ) -> Option<(NodeId, String)> {
        let began = Instant::now();
        for node in self.http.nodes() {
            while !is_ready(&self.http, node).await {
                if let Some(ended) = self.take_ended() {
                    return Some(ended);
                }
                if began.elapsed() > patience {
                    return Some((node, format!("was not ready after {patience:?}")));
                }
                sleep(POLL).await;
            }
        }
        // Whatever has taken a node's port may have answered in its place.
        self.take_ended()
    }
}
