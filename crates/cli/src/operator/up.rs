//! `lanternfall up`: a whole cluster on loopback, kept in one folder.

use super::children::{Children, Switches};
use super::settings::{CELL_SIZE_HELP, Founding, Security, Tuning, node_dir};
use crate::everyday::found::{Attempt, Step};
use crate::everyday::http::Http;
use crate::everyday::tokens::is_live;
use crate::terminal::{say, warn};
use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use lanternfall_client::ClusterFile;
use lanternfall_model::VOTERS;
use lanternfall_server::hosts::{DEFAULT_HTTP_PORT, DEFAULT_SHARDS_PER_NODE, Hosts};
use lanternfall_server::{Folder, credentials::Credentials, files::write_private, ports::Ports};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{io, thread, time::Duration};

const DEFAULT_NODES: u16 = 5;
const SHAPE_VERSION: u32 = 1;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes, at least 4 [default: 5]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(..=2_000))]
    pub nodes: Option<u16>,
    /// Group the nodes as on this many machines, each with a switch [default: one for each node]
    #[arg(long, value_name = "M", value_parser = value_parser!(u16).range(1..))]
    pub machines: Option<u16>,
    /// Deal the machines out to this many zones [default: none]
    #[arg(long, value_name = "Z", value_parser = value_parser!(u16).range(1..))]
    pub zones: Option<u16>,
    /// Where the world is kept. Run again on the same folder to bring it back
    #[arg(long, default_value = ".lanternfall")]
    pub dir: PathBuf,
    /// The first of a port for each node and one for each machine, or 0 to pick free ones [default: 7400]
    #[arg(long, value_name = "P")]
    pub port: Option<u16>,
    // Keeps tokens from other users of the machine. Off because `up` is on loopback, and with TLS `curl` needs the
    // authority's file and a core answers up to 9% less (journal/runs/figures-to-62b93f0.md). Turn it on if the machine
    // is shared.
    /// Use TLS, now and in later runs on this folder
    #[arg(long)]
    pub tls: bool,
    #[arg(long, value_name = "K", help = CELL_SIZE_HELP, value_parser = value_parser!(u16).range(1..))]
    pub cell_size: Option<u16>,
    /// How many shards each node owns at first [default: 4]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=64))]
    pub shards_per_node: Option<u16>,
    #[command(flatten)]
    pub tuning: Tuning,
}

/// What a later run on the same folder need not say again.
#[derive(Serialize, Deserialize)]
struct Shape {
    version: u32,
    nodes: u16,
    machines: Option<u16>,
    #[serde(default)]
    zones: u16,
    shards_per_node: u16,
    cell_size: Option<u16>,
    port: u16,
    tls: bool,
    /// `up` made this folder, and its nodes have never been ready. Only then does it found a world.
    #[serde(default)]
    is_new: bool,
}

/// A serving cluster. Dropping it stops the nodes.
pub struct Running {
    pub cluster: ClusterFile,
    /// Where `cluster` is written.
    pub path: PathBuf,
    children: Children,
    _ports: Ports,
}

impl Running {
    pub fn wait_for_interrupt(mut self) {
        self.children.wait_for_interrupt();
    }
}

pub fn run(args: Args) -> Result<()> {
    let running = start(&args)?;
    let nodes = &running.cluster.nodes;
    say(format_args!("{} nodes are serving. Ctrl-C stops them.", nodes.len()));
    say(format_args!("  Console and HTTP API  {}", nodes[0].http));
    say(format_args!("  Token and addresses   {}", running.path.display()));
    running.wait_for_interrupt();
    Ok(())
}

/// Returns once every shard serves and `cluster.json` is written.
pub fn start(args: &Args) -> Result<Running> {
    let dir = &args.dir;
    let mut shape = Shape::settle(args)?;
    check_for_foreign_files(dir)?;
    let lock = fs::create_dir_all(dir).and_then(|()| File::open(dir));
    let lock = lock.with_context(|| format!("cannot make {}", dir.display()))?;
    ensure!(lock.try_lock().is_ok(), "another `lanternfall up` is starting in {}", dir.display());
    if let Some(node) = (1..=shape.nodes.into()).find(|node| Folder::is_in_use(&node_dir(dir, *node))) {
        bail!("node {node} of {} is running already: stop it, or choose another --dir", dir.display());
    }
    // `cluster.json` says that the nodes serve. Until then another file keeps its token, and serves `found`.
    let (path, early_path) = (dir.join("cluster.json"), dir.join("starting.json"));
    if path.exists() {
        fs::rename(&path, &early_path).with_context(|| format!("cannot remove {}", path.display()))?;
    }

    let ports = shape.claim_ports(args.port == Some(0))?;
    let hosts = dir.join("hosts");
    let founding = shape.save(dir, &hosts)?;
    let mut cluster = founding.cluster_file(&Hosts::read(&hosts)?)?;
    for node in &mut cluster.nodes {
        founding.plan_founder(node, &hosts, dir, &args.tuning)?;
    }
    founding.plan_machines(&mut cluster, &args.tuning)?;
    let mut children = Children::start(&mut cluster, dir, Switches::StayDown)?;
    let other_token = founding.other_operator_token(&early_path)?;
    write_json(&early_path, &cluster.with_token(other_token.as_ref().unwrap_or(&cluster.token)))?;
    let founding = shape.is_new.then(|| begin_founding(&cluster)).transpose()?;
    let file_to_found = (!shape.is_new).then_some(early_path.as_path());
    ensure!(children.wait_until_ready(file_to_found)?, "interrupted before the nodes were ready");
    if let Some((_keeper, thread)) = founding {
        // In three zones, shards are still taking their fifth voters.
        thread.join().expect("founding does not panic");
    }
    write_json(&dir.join("up.json"), &Shape { is_new: false, ..shape })?;
    cluster.nodes.retain(|node| children.is_running(node.pid));
    cluster.machines.retain(|machine| cluster.nodes.iter().any(|node| node.machine == machine.id));
    ensure!(!cluster.nodes.is_empty(), "every node has been drained");
    if let Some(token) = other_token.filter(|it| is_live(cluster.with_token(it), ANSWER_TIMEOUT) != Some(false)) {
        cluster.token = token;
    }
    write_json(&early_path, &cluster)?;
    fs::rename(&early_path, &path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(Running { cluster, path, children, _ports: ports })
}

/// A folder that `up` has never used may have another cluster's files, under the names that it writes.
fn check_for_foreign_files(dir: &Path) -> Result<()> {
    let is_own = dir.join("up.json").exists()
        || fs::read_to_string(dir.join("hosts")).is_ok_and(|hosts| hosts.starts_with("127.0.0.1 machine=local-1 "));
    if is_own {
        return Ok(());
    }
    for file in ["hosts", "cluster.json", "starting.json"].map(|name| dir.join(name)) {
        ensure!(
            !file.exists(),
            "{} was not made by `up`, which would replace it: choose another --dir",
            file.display()
        );
    }
    Credentials::check_vacant(&dir.join("credentials"))
}

fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_private(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// Founds on a thread of its own, so that a node that fails, or an interrupt, still ends `up` at once. The thread ends when the
/// sender is dropped, or it could found a second world on folders that are emptied later.
fn begin_founding(cluster: &ClusterFile) -> Result<(mpsc::Sender<()>, thread::JoinHandle<()>)> {
    let (mut attempt, (keeper, kept)) = (Attempt::new(Http::new(cluster.clone(), ANSWER_TIMEOUT)?)?, mpsc::channel());
    let thread = thread::Builder::new().spawn(move || {
        loop {
            match attempt.step() {
                Ok(Step::Waiting { pause, .. }) if kept.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) => {}
                Ok(_) => return,
                Err(failure) => return warn(format_args!("cannot found the world: {failure:#}")),
            }
        }
    })?;
    Ok((keeper, thread))
}

impl Shape {
    fn settle(args: &Args) -> Result<Shape> {
        let path = args.dir.join("up.json");
        let saved = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Shape {
                version: SHAPE_VERSION,
                nodes: args.nodes.unwrap_or(DEFAULT_NODES),
                machines: args.machines,
                zones: args.zones.unwrap_or(0),
                shards_per_node: args.shards_per_node.unwrap_or(DEFAULT_SHARDS_PER_NODE),
                cell_size: None,
                port: args.port.unwrap_or(DEFAULT_HTTP_PORT),
                tls: false,
                is_new: !node_dir(&args.dir, 1).exists(),
            }),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let saved: Shape = saved.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(saved.version == SHAPE_VERSION, "{} was written by a newer version", path.display());
        ensure!(usize::from(saved.nodes) >= VOTERS, "a cluster needs at least {VOTERS} nodes, to keep {VOTERS} copies");
        ensure!(saved.machines() <= saved.nodes, "each machine needs a node, so --machines is at most {}", saved.nodes);
        for (option, asked, kept) in [
            ("--nodes", args.nodes, saved.nodes),
            ("--machines", args.machines, saved.machines()),
            ("--zones", args.zones, saved.zones),
            ("--shards-per-node", args.shards_per_node, saved.shards_per_node),
        ] {
            ensure!(
                asked.is_none_or(|asked| asked == kept),
                "the world in {} was made with {option} {kept}: leave {option} out, or choose another --dir",
                args.dir.display()
            );
        }
        let port = args.port.filter(|port| *port != 0).unwrap_or(saved.port);
        Ok(Shape { port, cell_size: args.cell_size.or(saved.cell_size), tls: args.tls || saved.tls, ..saved })
    }

    fn machines(&self) -> u16 {
        self.machines.unwrap_or(self.nodes)
    }

    /// `may_move` lets a folder leave the ports that it had, if another cluster has them now.
    fn claim_ports(&mut self, may_move: bool) -> Result<Ports> {
        let (count, kept) = (self.nodes + self.machines(), Some(self.port).filter(|port| *port != 0));
        let ports = match kept {
            Some(first) if !may_move => Ports::take(first, count)
                .with_context(|| format!("the nodes need {count} ports from {first}: choose others with --port"))?,
            _ => Ports::pick(count, kept)?,
        };
        self.port = ports.first;
        Ok(ports)
    }

    /// Writes all that the nodes need beside their data.
    fn save(&self, dir: &Path, hosts: &Path) -> Result<Founding> {
        write_json(&dir.join("up.json"), self)?;
        let credentials = dir.join("credentials");
        if !Credentials::exist(&credentials) {
            Credentials::create(&credentials, &[])?;
        }
        let line = |at: u16| {
            let machine = at % self.machines();
            let (http, port) = (self.port + at, self.port + self.nodes + machine);
            let zone = machine.checked_rem(self.zones).map_or(String::new(), |zone| format!(" zone=zone-{}", zone + 1));
            format!("127.0.0.1 machine=local-{} http={http} port={port}{zone}\n", machine + 1)
        };
        write_private(hosts, &(0..self.nodes).map(line).collect::<String>())?;
        let Shape { shards_per_node, cell_size, .. } = *self;
        Ok(Founding { security: Security { credentials, plaintext: !self.tls }, shards_per_node, cell_size })
    }
}
