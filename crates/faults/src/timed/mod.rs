//! Runs that measure time: how long a failure is felt and by whom, and what overload and growth do.
//!
//! `lanternfall bench` supplies the load. Beside it, probes go out on a fixed schedule, whatever became of earlier
//! ones. Each is a door's work: a bounded read of another object, and then a saved write.

pub mod growth;
pub mod outage;
pub mod overload;

use crate::cast::{OBSERVER, REGISTER};
use crate::driver::{Driver, event};
use crate::load::{Lane, create};
use crate::local::Local;
use crate::record::Call;
use anyhow::{Context, Result, ensure};
use lanternfall_model::{MS, Micros};
use serde_json::{Value as Json, json};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;
use tokio::process::{Child, Command};
use tokio::time::sleep;

const PROBE_OBJECTS: u64 = 60;
const PROBE_PERIOD: Duration = Duration::from_millis(1);
/// How long a probe's script waits for its read.
const READ_TIMEOUT_MS: u64 = 500;

#[derive(Clone, Debug, clap::Args)]
pub struct Background {
    #[arg(long, default_value = "workloads/world")]
    workload: PathBuf,
    #[arg(long, default_value_t = 100_000)]
    objects: u64,
    /// The most requests a second that this cluster answers within the latency limits. Searched for if left out.
    #[arg(long)]
    peak: Option<f64>,
}

impl Background {
    fn start(&self, cluster: &Local, rate: f64, seconds: u64) -> Result<Child> {
        let mut bench = Command::new(&cluster.layout.program);
        bench
            .arg("bench")
            .arg(&self.workload)
            .arg("--cluster")
            .arg(cluster.layout.dir.join("cluster.json"))
            .arg("--json");
        bench.args([
            format!("--objects={}", self.objects),
            format!("--rate={rate:.0}"),
            format!("--seconds={seconds}"),
        ]);
        Ok(bench.stdout(Stdio::piped()).kill_on_drop(true).spawn()?)
    }

    async fn run(&self, cluster: &Local, rate: f64, seconds: u64) -> Result<Json> {
        report_of(self.start(cluster, rate, seconds)?).await
    }

    /// Starts the load, and returns once it is past its set-up.
    async fn start_and_await(&self, cluster: &Local, rate: f64, seconds: u64) -> Result<Child> {
        let handlers =
            async || anyhow::Ok(cluster.http.metric("lanternfall_handlers_run_total").await?.iter().sum::<f64>());
        let (mut bench, mut before) = (self.start(cluster, rate, seconds)?, handlers().await?);
        loop {
            sleep(Duration::from_secs(1)).await;
            let earlier = std::mem::replace(&mut before, handlers().await?);
            if before - earlier > rate / 10.0 + 2.0 / PROBE_PERIOD.as_secs_f64() {
                return Ok(bench);
            }
            ensure!(bench.try_wait()?.is_none(), "the load ended before it was seen to start");
        }
    }

    /// Fills the world, and raises the rate by a quarter at a time until two runs in a row miss the limits.
    async fn peak(&self, cluster: &Local) -> Result<f64> {
        self.run(cluster, 1_000.0, 1).await?;
        if let Some(peak) = self.peak {
            return Ok(peak);
        }
        let (mut rate, mut best, mut misses) = (20_000.0, None, 0);
        while misses < 2 {
            let report = self.run(cluster, rate, 5).await?;
            println!("looking for the peak: {}", brief(&report));
            let mut streams = report["streams"].as_object().context("bench reports its streams")?.values();
            let quick = streams.all(|stream| stream["p99_ms"].as_f64().is_some_and(|p99_ms| p99_ms < 50.0));
            if quick && report["answered_per_s"].as_f64() > Some(0.99 * rate) {
                (best, misses) = (Some(rate), 0);
            } else {
                misses += 1;
            }
            rate *= 1.25;
        }
        best.context("the cluster missed the limits at the lowest rate")
    }
}

async fn report_of(bench: Child) -> Result<Json> {
    let output = bench.wait_with_output().await?;
    serde_json::from_slice(&output.stdout).with_context(|| format!("bench gave no report ({})", output.status))
}

fn brief(report: &Json) -> String {
    let fields = ["rate", "answered_per_s", "p50_ms", "p99_ms", "errors", "wrong", "conserved"];
    let of_overload = ["answered_p99_ms", "overloaded_p50_ms", "overloaded_p99_ms", "client_lag_ms"];
    let fields = fields.iter().chain(of_overload.iter().filter(|_| !report["overloaded_p99_ms"].is_null()));
    fields.map(|field| format!("{field} {}", report[field])).collect::<Vec<_>>().join(", ")
}

/// Probes run until `driver.stop`.
async fn start_probes(driver: &Arc<Driver>) -> Result<Lane> {
    let mut lane = Lane::first(driver, 1, Duration::ZERO);
    lane.deploy_scripts().await?;
    lane.make_all(OBSERVER, PROBE_OBJECTS, |_, _| create(Some(OBSERVER), json!({}), &[])).await?;
    lane.make_all(REGISTER, PROBE_OBJECTS, |_, token| create(None, json!({"value": token}), &[])).await?;
    let mut prober = lane.fork();
    driver.tasks.spawn(async move {
        let (driver, mut schedule) = (prober.driver.clone(), tokio::time::interval(PROBE_PERIOD));
        while !driver.stop.is_cancelled() {
            schedule.tick().await;
            let (door, visitor) = (prober.any(OBSERVER, PROBE_OBJECTS), prober.any(REGISTER, PROBE_OBJECTS));
            let args = |token| json!({"token": token, "peer": visitor, "bound": 250, "timeout_ms": READ_TIMEOUT_MS});
            driver.tasks.spawn(driver.send(driver.ask(&door, |token| event("admit", args(token))), driver.route(0)));
        }
    });
    Ok(lane)
}

fn succeeded(call: &Call) -> bool {
    matches!(call.outcome, Some(Ok(_)))
}

/// A quantile of the calls' times, whatever their outcomes.
fn quantile_ms(calls: &[&Call], quantile: f64) -> f64 {
    let mut times: Vec<Micros> = calls.iter().map(|call| call.done - call.sent).collect();
    times.sort_unstable();
    let at = (times.len().saturating_sub(1) as f64 * quantile).ceil() as usize;
    times.get(at).map_or(f64::NAN, |time| *time as f64 / MS as f64)
}
