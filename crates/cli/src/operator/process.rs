//! What `lanternfall node` and `lanternfall switch` have in common: their log, their parent, and the switch's addresses.

use super::settings::{Security, SwitchTuning};
use anyhow::{Context, Result};
use lanternfall_gateway::Build;
use lanternfall_server::{credentials::Credentials, switch};
use std::io::{self, IsTerminal};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::{process, thread};

#[derive(clap::Args)]
pub struct Process {
    /// The address to listen on, such as 0.0.0.0. Needed unless the hosts file puts this machine on loopback
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,
    /// Where the switch listens for the binary protocol, when the hosts file names a proxy or a mapped port
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Dial OTHER wherever the cluster says ADDRESS. May be repeated
    #[arg(long, value_name = "ADDRESS=OTHER", value_parser = detour)]
    via: Vec<(String, String)>,
    /// error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "LANTERNFALL_LOG", default_value = "info")]
    log: tracing::Level,
    // Gives a log collector fields to index. Off because text is easier to read. Turn it on where a program reads the
    // log. Not measured, and no journal entry.
    /// Log one JSON object a line
    #[arg(long, env = "LANTERNFALL_LOG_JSON")]
    log_json: bool,
    // Leaves no orphan behind. Off because a service's standard input is closed, so it would exit at once. Only a
    // parent that holds the pipe open turns it on. Not measured, and no journal entry.
    /// Exit when standard input closes, so that the process cannot outlive the `up` or `host` that started it.
    #[arg(long, hide = true)]
    tethered: bool,
}

pub fn host_and_port(address: &str) -> Result<(String, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host.into(), port.parse().ok()?)));
    parts.context("expected HOST:PORT")
}

fn detour(text: &str) -> Result<(String, String)> {
    let pair = text.split_once('=').filter(|(one, other)| host_and_port(one).and(host_and_port(other)).is_ok());
    pair.map(|(address, other)| (address.into(), other.into())).context("expected HOST:PORT=HOST:PORT")
}

impl Process {
    pub fn begin(&self) {
        // A log that cannot be written, as on a full disk, must not stop the process.
        let log = tracing_subscriber::fmt().with_writer(io::stderr).log_internal_errors(false);
        let log = log.with_max_level(self.log).with_target(false).with_ansi(io::stderr().is_terminal());
        if self.log_json {
            log.json().flatten_event(true).init()
        } else {
            log.init()
        }
        if self.tethered {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                process::exit(0)
            });
        }
    }

    /// Where to listen for those who dial `host` and `port`, unless a place has been `chosen`.
    pub fn listen_for(&self, host: &str, port: u16, chosen: Option<SocketAddr>) -> Result<SocketAddr> {
        let usual = self.bind.or(loopback(host)).map(|ip| SocketAddr::new(ip, port));
        let complaint =
            || format!("others reach this machine at {host}, and it listens beyond loopback only with --bind");
        chosen.or(usual).with_context(complaint)
    }

    pub fn switch(&self, host: &str, port: u16, security: &Security, tuning: &SwitchTuning) -> Result<switch::Config> {
        Ok(switch::Config {
            build: Build::of(crate::COMMIT),
            address: format!("{host}:{port}"),
            credentials: Credentials::read(&security.credentials)?,
            tls: !security.plaintext,
            listen: self.listen_for(host, port, self.listen)?,
            via: self.via.iter().cloned().collect(),
            round_trip: tuning.distance.round_trip(),
            preference: tuning.preference(),
            clocks_count_pauses: tuning.clocks_count_pauses,
        })
    }
}

fn loopback(host: &str) -> Option<IpAddr> {
    match host {
        "localhost" => Some(Ipv4Addr::LOCALHOST.into()),
        _ => host.trim_matches(['[', ']']).parse().ok().filter(IpAddr::is_loopback),
    }
}
