//! `lanternfall sim-scale`: one run of a large simulated cluster, reported as one line of JSON.

use crate::operator::settings::Distance;
use crate::terminal::say;
use anyhow::ensure;
use clap::value_parser;
use lanternfall_sim::scale::{Load, Settings, measure};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("load").required(true))]
pub struct Args {
    #[arg(long, value_parser = value_parser!(u32).range(4..))]
    nodes: u32,
    /// How many machines the nodes are dealt out to [default: one for each node]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    machines: Option<u32>,
    /// Run the standard mix, at this many events a second for each node
    #[arg(long, group = "load", value_name = "RATE")]
    mix: Option<u64>,
    /// Run the mix at this rate, with a game server for each node and as many scripts, timers and watches
    #[arg(long, group = "load", value_name = "RATE")]
    city: Option<u64>,
    /// Have this many lights watch a performer who moves at 30 Hz
    #[arg(long, group = "load", value_name = "LIGHTS")]
    concert: Option<u64>,
    /// Have each node watch this many objects that never change
    #[arg(long, group = "load", value_name = "OBJECTS")]
    idle: Option<u64>,
    /// Machines in a row of the grid [default: as for a real cluster]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    cell_size: Option<u32>,
    /// Simulated seconds to count for, after two of warming up
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u64).range(1..))]
    seconds: u64,
    // Shows what the directory's changes cost in a large cluster. Off because the run gets longer, by an amount that
    // was not measured. Turn it on after a change to the directory. journal/map-changes.md has its figures.
    /// Then revoke a token, join a node, drain one and cut the director's power, and report the cost of each
    #[arg(long)]
    changes: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    distance: Distance,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { nodes, machines, distance, mix, city, concert, idle, cell_size, seconds, changes: has_changes, seed } =
        args;
    let load = [mix.map(Load::Mix), city.map(Load::City), concert.map(Load::Concert), idle.map(Load::Idle)];
    let load = load.into_iter().flatten().next().expect("clap requires one");
    let machines = machines.unwrap_or(nodes);
    ensure!(machines <= nodes, "--machines cannot be more than --nodes");
    let cell_size = cell_size.unwrap_or(lanternfall_grid::row_length(machines as usize) as u32);
    let rtt_ms = distance.round_trip() / lanternfall_model::MS;
    let figures = measure(Settings { nodes, machines, cell_size, rtt_ms, seconds, seed, load, has_changes });
    say(serde_json::to_string(&figures)?);
    let wrong = figures.wrong + figures.changes.iter().map(|change| change.wrong as u64).sum::<u64>();
    ensure!(wrong == 0, "{wrong} answers were wrong");
    Ok(())
}
