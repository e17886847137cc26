//! `lanternfall node`: one node, on any machine.

use super::process::Process;
use super::settings::{Founding, HOSTS_HELP, Tuning};
use anyhow::Result;
use lanternfall_model::NodeId;
use lanternfall_server::hosts::{Hosts, Place};
use lanternfall_server::{Config, Origin};
use std::os::unix::process::CommandExt;
use std::{net::SocketAddr, path::PathBuf, process};

const SNAPSHOT_KIB: u32 = 8 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// Which node of the hosts file this is, from 1. `lanternfall cluster-file` lists them
    #[arg(long, group = "founder", requires = "hosts", required_unless_present_any = ["join", "host"])]
    id: Option<NodeId>,
    /// Instead of --id, run the one node that the hosts file puts on this host. With zones, ids do not follow the lines
    #[arg(long, value_name = "NAME", group = "founder", requires = "hosts")]
    host: Option<String>,
    #[arg(long, value_name = "FILE", help = HOSTS_HELP, requires = "founder")]
    hosts: Option<PathBuf>,
    /// Instead of founding a cluster, join a running one through any of these machines' binary addresses
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "at", conflicts_with = "founder")]
    join: Vec<String>,
    /// Where others reach the joining node, as a line of a hosts file: "10.0.0.9 zone=east"
    #[arg(long, value_name = "LINE", requires = "join")]
    at: Option<Place>,
    // Lets a joiner share its machine's switch. Off because a lone node does better with the switch on its core's
    // thread: a median purchase took 1.21 to 1.61 ms, against 1.49 to 2.04 with a thread between (journal/switch.md).
    // Turn it on for a joiner whose machine already runs a switch. The gain of sharing was not measured alone.
    /// Use the switch that already runs at the node's binary address. A founder does when it shares that address
    #[arg(long)]
    attach: bool,
    /// How many nodes `host` has join on this machine
    #[arg(long, hide = true, default_value_t = 1)]
    joiners: u64,
    /// The node's data. If it is lost, the node copies it back from the others
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    founding: Founding,
    /// Listen here for the HTTP API, when the hosts file names a proxy or a mapped port
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    process: Process,
}

pub fn run(args: Args) -> Result<()> {
    let Args { founding, tuning, process, .. } = &args;
    process.begin();
    let tls = !founding.security.plaintext;
    let (place, origin, is_alone) = match &args.hosts {
        Some(hosts) => {
            let hosts = Hosts::read(hosts)?;
            let by_host = args.host.as_ref().map(|host| hosts.node_of(host)).transpose()?;
            let node = args.id.or(by_host).expect("clap requires --id or --host");
            let founding = hosts.founding(founding.shards_per_node, founding.cell_size, tls)?;
            let place = hosts.place(node)?;
            (place.clone(), Origin::Founder { node, founding }, hosts.is_alone(place))
        }
        None => {
            let place = args.at.as_ref().expect("clap requires --id and --hosts, or --join and --at");
            founding.security.missing_name(&place.host).inspect(|advice| tracing::warn!("{advice}"));
            (place.clone(), Origin::Joiner { place: place.describe(0, tls), seeds: args.join.clone() }, true)
        }
    };
    lanternfall_server::run(Config {
        origin,
        joiners: args.joiners,
        dir: args.dir.clone(),
        switch: process.switch(&place.host, place.port, &founding.security, &tuning.switch)?,
        on_http_thread: crate::memory::keep_freed_blocks,
        heap_bytes: crate::memory::heap_bytes,
        runs_switch: is_alone && !args.attach,
        http: process.listen_for(&place.host, place.http_port, args.http)?,
        snapshot_after_bytes: u64::from(tuning.snapshot_kib.unwrap_or(SNAPSHOT_KIB)) << 10,
        compiler,
    })
}

/// This very program, even after an upgrade has replaced its file.
pub fn compiler() -> process::Command {
    let mut command = process::Command::new("/proc/self/exe");
    command.arg0("lanternfall").arg("compile-scripts");
    // The allocator's usual reserve of 1 GiB would alone exceed the child's limit on memory.
    command.env("MIMALLOC_ARENA_RESERVE", "32MiB");
    command
}
