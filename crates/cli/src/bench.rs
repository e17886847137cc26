//! `lanternfall bench`: drives a cluster with a workload and reports how it went.

use crate::terminal::{say, warn};
use anyhow::{Context, Result};
use lanternfall_bench::{Part, Report, Settings};
use lanternfall_client::ClusterFile;
use lanternfall_model::limits;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    merge: Option<Merge>,
    /// A folder with workload.luau and its scripts
    #[arg(value_name = "WORKLOAD_DIR", required = true)]
    workload: Option<PathBuf>,
    /// The cluster.json that `up` wrote, with an operator's token
    #[arg(long, value_name = "FILE", env = "LANTERNFALL_CLUSTER", default_value = ".lanternfall/cluster.json")]
    cluster: PathBuf,
    /// Run one of the workload's variants instead. Its report says so
    #[arg(long, value_name = "NAME")]
    variant: Option<String>,
    /// How many objects the world has [default: the workload's own]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    objects: Option<u64>,
    /// Spread the load over this many sessions, from all parts together [default: the workload's own, or one a thread]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    clients: Option<u16>,
    // Divides the pairs of a session and a shard, which the servers pay for, by the driver's threads. Off because a world
    // has more clients than drivers. Turn it on to measure a large fleet with few of them. See journal/first-fleets.md.
    /// Let this part's threads share the machines out, so that its requests are batched as one client's would be
    #[arg(long, conflicts_with = "clients")]
    one_client: bool,
    /// Deal the objects and scripts out to this many creators [default: the workload's own]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 32))]
    creators: Option<u64>,
    /// Requests a second, from all parts together
    #[arg(long, value_name = "R", default_value_t = 10_000.0, value_parser = between(0.0, 1e9))]
    rate: f64,
    /// Multiply the rate by this in the middle third of the timed part
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = between(1.0, 1e3))]
    surge: f64,
    /// How long to measure
    #[arg(long, value_name = "S", default_value_t = 10.0, value_parser = between(0.1, 1e6))]
    seconds: f64,
    /// Seconds of load before measuring [default: the workload's own, or 2]
    #[arg(long, value_name = "S", value_parser = between(0.0, 1e6))]
    warm_up: Option<f64>,
    /// Seeds the workload's random draws
    #[arg(long, value_name = "K", default_value_t = 1)]
    seed: u64,
    /// Be one of N drivers, which start together. `bench merge` joins their --json lines
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    /// Driver threads [default: one for each 60,000 requests a second, or 15,000 with many clients]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// How long requests wait to share frames. It counts as latency [default: 0 at light load, up to 1]
    #[arg(long, value_name = "MS", value_parser = between(0.0, 50.0))]
    batch_ms: Option<f64>,
    /// Each request's deadline
    #[arg(long, value_name = "MS", default_value_t = limits::DEFAULT_TIMEOUT_MS,
        value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::TIMEOUT_MS)))]
    timeout_ms: u32,
    /// Also time, second by second in --json, the requests that need no object of these nodes' machines
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    apart: Option<Vec<u32>>,
    // Gives output that a program can parse. Off because text is easier to read. Turn it on in scripts and tools. Not
    // measured, and no journal entry.
    /// Print one JSON line instead of a table
    #[arg(long, global = true)]
    json: bool,
    // Makes many runs easy to compare. Off because it leaves figures out. Turn it on for a series of runs. Not
    // measured, and no journal entry.
    /// Print the main figures on one line instead of a table
    #[arg(long, global = true, conflicts_with = "json")]
    brief: bool,
}

#[derive(clap::Subcommand)]
enum Merge {
    /// Join the --json lines of a run's parts into one report
    Merge {
        /// Files that hold one or more of the lines
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
}

fn between(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| format!("expected a number from {least} to {most}"))
    }
}

pub fn run(args: Args) -> Result<()> {
    // Each client has two connections.
    lanternfall_server::raise_open_files()?;
    let report = match args.merge {
        Some(Merge::Merge { files }) => merge(&files)?,
        None => lanternfall_bench::run(&Settings {
            folder: args.workload.expect("it is required without a subcommand"),
            cluster: ClusterFile::read(args.cluster)?,
            variant: args.variant,
            objects: args.objects,
            clients: args.clients.map(usize::from),
            creators: args.creators,
            rate: args.rate,
            surge: args.surge,
            seconds: args.seconds,
            warm_up_s: args.warm_up,
            seed: args.seed,
            part: args.part,
            is_one_client: args.one_client,
            threads: args.threads.map(usize::from),
            batch_ms: args.batch_ms,
            timeout_ms: args.timeout_ms,
            apart: args.apart,
            on_thread: crate::memory::keep_freed_blocks,
        })?,
    };
    if args.json {
        say(report.to_json());
    } else if args.brief {
        say(report.brief());
    } else {
        say(&report);
    }
    report.problems().iter().for_each(|problem| warn(format_args!("problem: {problem}")));
    Ok(())
}

fn merge(files: &[PathBuf]) -> Result<Report> {
    let mut parts = Vec::new();
    for file in files {
        let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
        for (number, line) in lines.filter(|(_, line)| !line.trim().is_empty()) {
            parts.push(Report::of_part(line).with_context(|| format!("{}, line {number}", file.display()))?);
        }
    }
    Report::merge(parts)
}
