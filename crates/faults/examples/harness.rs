//! The fault harness's command line. It is an example so that installing Lanternfall does not build it.

use anyhow::{Result, ensure};
use clap::Parser;
use lanternfall_client::ClusterFile;
use lanternfall_faults::run::{self, Faults, Load, Verdict};
use lanternfall_faults::timed::{Background, growth, outage, overload};
use lanternfall_faults::{Layout, record};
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
    },
    /// Load a running cluster while something else breaks it, and check the record
    Load {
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
    /// Check a saved record
    Check { record: PathBuf },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let verdict = match Command::parse() {
        Command::Local { layout, load, faults } => run::on_local_cluster(layout, load, faults).await?,
        Command::Load { cluster, seconds, record, load } => {
            run::on_given_cluster(&ClusterFile::read(cluster)?, load, Duration::from_secs(seconds), &record).await?
        }
        Command::Outage { layout, background, faults } => return outage::run(layout, background, faults).await,
        Command::Overload { layout, background } => return overload::run(layout, background).await,
        Command::Grow { layout, background, growth } => growth::run(layout, background, growth).await?,
        Command::Check { record } => Verdict::of(&record::load(&record)?),
    };
    print!("{}\n{}", verdict.summary, verdict.report);
    let broken = verdict.report.broken();
    ensure!(broken.is_empty(), "broken promises: {}", broken.join(", "));
    Ok(())
}
