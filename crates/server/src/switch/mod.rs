//! A machine's switch on real sockets, around `lanternfall_grid::Switch`. It never blocks. It has a process of its own, or,
//! where a node is alone on its machine, takes turns with that node's core.
//!
//! Callers start in the `lobby`, and become `machines`, `clients` or `nodes`. A turn reads every socket that has input,
//! then the clock, hands it all to the grid, and steps that, which writes once to each socket. The switch keeps nothing on disk.
//! Its nodes give it the map, so it takes no other caller while none of them is attached.

mod clients;
mod cores;
mod distance;
mod lobby;
mod machines;
mod nodes;
#[cfg(test)]
mod tests;
mod turns;

use crate::credentials::{Credentials, Tls};
use crate::door::Door;
use anyhow::{Context, Result, ensure};
use lanternfall_gateway::Build;
pub use lanternfall_grid::Preference;
use lanternfall_model::Micros;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use socket2::Socket;
use std::time::{Duration, Instant};
use std::{collections::BTreeMap, net::SocketAddr, thread};
pub(crate) use turns::Turns;

/// Longer than a node takes to hand its shards over.
const STOPPING_TIME_MAX: Duration = Duration::from_secs(5);
const STOPPING_POLL: Duration = Duration::from_millis(20);

pub struct Config {
    pub build: Build,
    /// `host:port`, as the map has it.
    pub address: String,
    pub listen: SocketAddr,
    pub credentials: Credentials,
    pub tls: bool,
    /// Addresses to dial in place of those in the map.
    pub via: BTreeMap<String, String>,
    /// Added to every link between machines.
    pub round_trip: Micros,
    pub preference: Preference,
    /// The operator's word for the whole cluster. The switch refuses machines and nodes that were told otherwise.
    pub clocks_count_pauses: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Housing {
    OwnProcess,
    InNode,
}

pub(crate) struct Listeners {
    network: Socket,
    door: Socket,
}

impl Config {
    pub(crate) fn check_exposure(&self, address: SocketAddr) -> Result<()> {
        ensure!(self.tls || address.ip().is_loopback(), "{address} is not a loopback address, so it needs TLS");
        Ok(())
    }

    pub(crate) fn secure(&self) -> Result<Option<Tls>> {
        self.check_exposure(self.listen)?;
        self.tls.then(|| self.credentials.tls()).transpose()
    }

    /// What a node's own clients show.
    pub(crate) fn own_token(&self) -> String {
        self.credentials.tokens().nodes()
    }

    pub(crate) fn door(&self) -> Door {
        Door::new(&self.credentials, &self.address)
    }

    pub(crate) fn bind(&self) -> Result<Listeners> {
        let network = crate::listen(self.listen).with_context(|| format!("cannot listen on {}", self.listen))?;
        let door = self.door().listen().with_context(|| format!("cannot be the switch of {}", self.address))?;
        Ok(Listeners { network: network.into(), door })
    }
}

/// Runs a switch until it is told to stop, and its nodes have. The process should then exit.
/// `on_thread` runs first on the switch's thread, for the program's allocator.
pub fn run(config: Config, on_thread: fn()) -> Result<()> {
    config.check_exposure(config.listen)?;
    crate::raise_open_files()?;
    crate::huge_pages::refuse_at_faults();
    crate::huge_pages::start_collapsing()?;
    // Catching SIGXFSZ keeps a log that cannot grow from ending the process.
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM, SIGXFSZ])?;
    let mut turns = Turns::new(&config, config.bind()?, Housing::OwnProcess)?;
    crate::spawn_essential("switch", move || {
        on_thread();
        let Err(error) = turns.run();
        tracing::error!("{error:#}");
        std::process::exit(1)
    })?;
    let cluster = config.credentials.cluster_id();
    tracing::info!(build = %config.build, cluster, address = config.address, listen = %config.listen, "started");
    crate::announce_ready();

    signals.forever().find(|signal| *signal != SIGXFSZ);
    // Nodes that were told to stop at the same time need their switch to hand their shards over.
    let (door, began) = (config.door(), Instant::now());
    while began.elapsed() < STOPPING_TIME_MAX && door.ask_status().is_ok_and(|status| status.gauges.nodes > 0) {
        thread::sleep(STOPPING_POLL);
    }
    tracing::info!("stopping");
    Ok(())
}
