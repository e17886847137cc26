//! `lanternfall sim`: runs seeds of the fault simulator side by side.

use crate::terminal::{say, warn};
use anyhow::ensure;
use lanternfall_sim::{Options, Report, Tally, run_seed};
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

const PROGRESS_EVERY: u64 = 5_000;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed. A seed picks the cluster, the workload and the faults, and replays exactly
    #[arg(long)]
    seed: u64,
    /// How many seeds to run, counting up from the first
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The cluster's size [default: the seed picks from 4 to 16]
    #[arg(long, value_parser = clap::value_parser!(u32).range(4..))]
    nodes: Option<u32>,
    /// How many seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    // Finds every failing seed in one sweep. Off because the first failure is enough to fail a test. Turn it on for a
    // large sweep, as in journal/runs/open-seeds.md. The gain was not measured.
    /// Run every seed even after one fails, and print one line for each that does
    #[arg(long)]
    keep_going: bool,
    // Shows how a run went wrong. Off because the output is long. Turn it on to trace one failing seed, as in
    // journal/runs/open-seeds.md. The gain was not measured.
    /// Print every step, frame and answer of one seed
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (started, options) = (Instant::now(), Options { nodes: args.nodes, trace: args.trace });
    let jobs = args.jobs.map_or_else(thread::available_parallelism, Ok)?.get();
    let (next, (sender, reports)) = (AtomicU64::new(0), mpsc::channel());
    let (mut tally, mut digest, mut finished) = (Tally::default(), 0, 0);
    let mut failures: BTreeMap<u64, Report> = BTreeMap::new();
    thread::scope(|scope| {
        for sender in vec![sender; jobs] {
            let offsets = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let seeds = offsets.take_while(|offset| *offset < args.seeds).map(|offset| args.seed.wrapping_add(offset));
            scope.spawn(move || {
                crate::memory::keep_freed_blocks();
                seeds.into_iter().try_for_each(|seed| sender.send(run_seed(seed, options)).ok())
            });
        }
        for report in reports {
            tally.add(&report.tally);
            digest ^= report.digest;
            finished += 1;
            if finished % PROGRESS_EVERY == 0 {
                warn(format_args!("{finished} of {} seeds, {} failed", args.seeds, failures.len()));
            }
            let Some(first) = report.violations.first() else { continue };
            if args.keep_going {
                let checkers: Vec<_> = report.violations.iter().map(|violation| violation.checker).collect();
                say(format_args!(
                    "seed {}: {}: {}",
                    report.scenario.seed,
                    checkers.join(", "),
                    first.message.lines().next().unwrap_or_default()
                ));
            } else {
                next.store(args.seeds, Ordering::Relaxed);
            }
            failures.insert(report.scenario.seed, report);
        }
    });
    if let Some((seed, report)) = failures.first_key_value().filter(|_| !args.keep_going) {
        let nodes = args.nodes.map(|nodes| format!(" --nodes {nodes}")).unwrap_or_default();
        say(format_args!("{report}To see every frame: lanternfall sim --seed {seed}{nodes} --trace"));
    }
    say(format_args!("{finished} seeds in {:.1} s, digest {digest:016x}: {tally}", started.elapsed().as_secs_f64()));
    say(format_args!("Fast paths taken: {}", tally.fast_paths));
    say(format_args!("The log's rounds: {}. {} seeds trusted their clocks.", tally.rounds, tally.with_trusted_clocks));
    ensure!(failures.is_empty(), "{} of {finished} seeds broke a promise", failures.len());
    say("Every promise held.");
    Ok(())
}
