//! `lanternfall node`: one node, on any machine.

use super::settings::{Founding, HOSTS_HELP, Tuning};
use anyhow::{Context, Result};
use lanternfall_model::{MS, Micros, NodeId};
use lanternfall_server::hosts::{Hosts, Place};
use lanternfall_server::{Config, Origin, credentials::Credentials};
use std::io::{self, IsTerminal};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::{path::PathBuf, process, thread};

const GATHER_MS: f64 = 2.0;
const SNAPSHOT_KIB: u32 = 8 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// Which node of the hosts file this is, from 1. `lanternfall cluster-file` lists them
    #[arg(long, requires = "hosts", required_unless_present = "join")]
    id: Option<NodeId>,
    #[arg(long, value_name = "FILE", help = HOSTS_HELP, requires = "id")]
    hosts: Option<PathBuf>,
    /// Instead of founding a cluster, join a running one through any of these nodes' binary addresses
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', requires = "at", conflicts_with = "id")]
    join: Vec<String>,
    /// Where others reach the joining node, as a line of a hosts file: "10.0.0.9 zone=east"
    #[arg(long, value_name = "LINE", requires = "join")]
    at: Option<Place>,
    /// The node's data. If it is lost, the node copies it back from the others
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    founding: Founding,
    /// The address to listen on, such as 0.0.0.0. Needed unless the hosts file puts this node on loopback
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// Listen here for the binary protocol, when the hosts file names a proxy or a mapped port
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The same for the HTTP API
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Dial OTHER wherever the cluster says ADDRESS. May be repeated
    #[arg(long, value_name = "ADDRESS=OTHER", value_parser = detour)]
    via: Vec<(String, String)>,
    #[command(flatten)]
    tuning: Tuning,
    /// error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "LANTERNFALL_LOG", default_value = "info")]
    log: tracing::Level,
    /// Log one JSON object a line
    #[arg(long, env = "LANTERNFALL_LOG_JSON")]
    log_json: bool,
    /// Exit when standard input closes, so that the node cannot outlive the `up` or `host` that started it.
    #[arg(long, hide = true)]
    tethered: bool,
}

fn detour(text: &str) -> Result<(String, String)> {
    let has_port = |address: &str| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let pair = text.split_once('=').filter(|(address, other)| has_port(address) && has_port(other));
    pair.map(|(address, other)| (address.into(), other.into())).context("expected HOST:PORT=HOST:PORT")
}

pub fn run(args: Args) -> Result<()> {
    // A log that cannot be written, as on a full disk, must not stop the node.
    let log = tracing_subscriber::fmt().with_writer(io::stderr).log_internal_errors(false);
    let log = log.with_max_level(args.log).with_target(false).with_ansi(io::stderr().is_terminal());
    if args.log_json {
        log.json().flatten_event(true).init()
    } else {
        log.init()
    }
    if args.tethered {
        thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            process::exit(0)
        });
    }

    let Args { founding, tuning, .. } = &args;
    let (place, origin) = origin(&args)?;
    let address = |chosen: Option<SocketAddr>, port| {
        let usual = args.bind.or(loopback(&place.host)).map(|ip| SocketAddr::new(ip, port));
        chosen.or(usual).with_context(|| {
            format!("others reach this node at {}, and it listens beyond loopback only with --bind", place.host)
        })
    };
    let micros = |ms: f64| (ms * MS as f64) as Micros;
    lanternfall_server::run(Config {
        origin,
        dir: args.dir.clone(),
        credentials: Credentials::read(&founding.credentials)?,
        tls: !founding.plaintext,
        listen: address(args.listen, place.port)?,
        http: address(args.http, place.http_port)?,
        via: args.via.iter().cloned().collect(),
        datagrams: !tuning.no_datagrams,
        round_trip: micros(tuning.rtt_ms.unwrap_or_default()),
        gather: micros(tuning.gather_ms.unwrap_or(GATHER_MS)),
        snapshot_after_bytes: u64::from(tuning.snapshot_kib.unwrap_or(SNAPSHOT_KIB)) << 10,
        compiler,
    })
}

fn origin(args: &Args) -> Result<(Place, Origin)> {
    let Founding { shards_per_node, cell_size, plaintext, .. } = args.founding;
    let Some((node, hosts)) = args.id.zip(args.hosts.as_ref()) else {
        let place = args.at.clone().expect("clap requires --id and --hosts, or --join and --at");
        return Ok((place.clone(), Origin::Joiner { place: place.describe(0, !plaintext), seeds: args.join.clone() }));
    };
    let hosts = Hosts::read(hosts)?;
    let founding = hosts.founding(shards_per_node, cell_size, !plaintext)?;
    Ok((hosts.place(node)?.clone(), Origin::Founder { node, founding }))
}

fn loopback(host: &str) -> Option<IpAddr> {
    match host {
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        _ => host.trim_matches(['[', ']']).parse().ok().filter(IpAddr::is_loopback),
    }
}

/// This very program, even after an upgrade has replaced its file.
fn compiler() -> process::Command {
    let mut command = process::Command::new("/proc/self/exe");
    command.arg0("lanternfall").arg("compile-scripts");
    // The allocator's usual reserve of 1 GiB would alone exceed the child's limit on memory.
    command.env("MIMALLOC_ARENA_RESERVE", "32MiB");
    command
}
