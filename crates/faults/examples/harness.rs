//! The fault harness's command line. It is an example so that installing Lanternfall does not build it.

use anyhow::{Result, ensure};
use clap::Parser;
use lanternfall_faults::run::{self, Faults, Load, Manner, Verdict};
use lanternfall_faults::timed::{Background, growth, outage, overload};
use lanternfall_faults::{Layout, fill, record};
use std::path::PathBuf;
use std::time::Duration;

/// Checks Lanternfall's promises on real processes
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, break it under load, and check the record
    Local {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        faults: Faults,
        #[command(flatten)]
        manner: Manner,
    },
    /// Load a running cluster while something else breaks it, and check the record
    Load {
        /// The lanternfall program, which takes backups meanwhile
        #[arg(long, default_value = "target/release/lanternfall")]
        program: PathBuf,
        #[arg(long)]
        cluster: PathBuf,
        /// The cluster must be healed by then
        #[arg(long)]
        seconds: u64,
        #[arg(long, default_value = "record.jsonl")]
        record: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// At 70% of peak load, fail one node at a time and measure who feels it. The default kinds are kill and pause
    Outage {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        background: Background,
        #[command(flatten)]
        faults: Faults,
    },
    /// Offer three times the peak load, and measure what is refused, what is answered and how it recovers
    Overload {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        background: Background,
        // Overloads a cluster that has room beyond its latency limit. Off because the usual peak is the rate within
        // that limit. Turn it on if three times that peak is not refused. journal/runs/harness-runs.md has runs of both
        // kinds.
        /// Go on from that peak to all that the cluster can answer, however late, and offer three times that
        #[arg(long)]
        saturate: bool,
    },
    /// Under load, add nodes and then restart each in turn. Counts the errors, and checks the record
    Grow {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        background: Background,
        #[command(flatten)]
        growth: growth::Growth,
    },
    /// Fill small nodes with a random mix of data until they refuse, then kill one, take a backup and restart all
    Fill {
        #[command(flatten)]
        layout: Layout,
        #[command(flatten)]
        fill: fill::Options,
    },
    /// Check a saved record
    Check { record: PathBuf },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let verdict = match Command::parse() {
        Command::Local { layout, load, faults, manner } => run::on_local_cluster(layout, load, faults, manner).await?,
        Command::Load { program, cluster, seconds, record, load } => {
            run::on_given_cluster(program, cluster, load, Duration::from_secs(seconds), &record).await?
        }
        Command::Outage { layout, background, faults } => return outage::run(layout, background, faults).await,
        Command::Overload { layout, background, saturate } => return overload::run(layout, background, saturate).await,
        Command::Grow { layout, background, growth } => growth::run(layout, background, growth).await?,
        Command::Fill { layout, fill } => return fill::run(layout, fill).await,
        Command::Check { record } => Verdict::of(&record::load(&record)?),
    };
    print!("{}\n{}", verdict.summary, verdict.report);
    let broken = verdict.report.broken();
    ensure!(broken.is_empty(), "broken promises: {}", broken.join(", "));
    Ok(())
}
