//! Three times the peak load: the excess should be refused quickly, and nothing else should change.

use super::{Background, brief, quantile_ms, report_of, start_probes, succeeded};
use crate::driver::Driver;
use crate::local::{Layout, Local};
use crate::record::{Call, Entry};
use anyhow::{Result, ensure};
use lanternfall_model::Code;
use std::time::Duration;
use tokio::time::sleep;

const SECONDS: u64 = 30;
const REFUSAL_P99_MS: f64 = 250.0;

/// Raises the rate by a seventh at a time until two runs in a row lose a twentieth, and returns the most answered.
async fn saturation(cluster: &Local, background: &Background, mut rate: f64) -> Result<f64> {
    let (mut most, mut misses) = (0.0_f64, 0);
    while misses < 2 {
        let report = background.run(cluster, rate, 5).await?;
        println!("looking for saturation: {}", brief(&report));
        let answered = report["answered_per_s"].as_f64().unwrap_or(0.0);
        (most, misses) = (most.max(answered), if answered < 0.95 * rate { misses + 1 } else { 0 });
        rate *= 8.0 / 7.0;
    }
    Ok(most)
}

pub async fn run(layout: Layout, background: Background, saturate: bool) -> Result<()> {
    let cluster = Local::start(layout, false, 0).await?;
    let within_limits = background.peak(&cluster).await?;
    let peak = if saturate { saturation(&cluster, &background, within_limits).await? } else { within_limits };
    let total = async |metric| anyhow::Ok(cluster.http.metric(metric).await?.iter().sum::<f64>());
    let memory_mb = async || anyhow::Ok((total("process_resident_memory_bytes").await? / 1e6).round());
    let driver = Driver::connect(&cluster.file, cluster.via.clone()).await?;
    start_probes(&driver).await?;

    let (depositions, mut memory) = (total("lanternfall_depositions_total").await?, vec![memory_mb().await?]);
    let map_version = cluster.http.map_version().await?;
    let bench = background.start_and_await(&cluster, 3.0 * peak, SECONDS).await?;
    let began = driver.record.now();
    for _ in 0..SECONDS / 3 {
        sleep(Duration::from_secs(3)).await;
        memory.push(memory_mb().await?);
    }
    let ended = driver.record.now();
    let flood = report_of(bench).await?;
    driver.finish().await;
    let depositions = total("lanternfall_depositions_total").await? - depositions;
    let maps = cluster.http.map_version().await? - map_version;
    let after = background.run(&cluster, 0.7 * within_limits, 5).await?;

    let entries = driver.record.entries();
    let calls = entries.iter().filter_map(|entry| if let Entry::Call(call) = entry { Some(call) } else { None });
    let (answered, failed): (Vec<_>, Vec<_>) =
        calls.filter(|call| (began..ended).contains(&call.sent)).partition(|call| succeeded(call));
    let is_refusal = |call: &&Call| matches!(&call.outcome, Some(Err(error)) if error.code == Code::Overloaded);
    let (refused, failed): (Vec<_>, Vec<_>) = failed.into_iter().partition(is_refusal);
    let useful = flood["answered_per_s"].as_f64().unwrap_or(0.0) / peak;
    println!("at three times the peak of {peak:.0}: {}", brief(&flood));
    println!("useful throughput {:.0}% of peak; {depositions} owners deposed", 100.0 * useful);
    if maps > 0 {
        println!("the directory made {maps} new maps meanwhile: a swap of shards for load counts as two depositions");
    }
    println!("all nodes' memory, before and every 3 s: {memory:?} MB");
    for (what, calls) in [("answered", &answered), ("overloaded", &refused), ("other errors", &failed)] {
        println!(
            "probes {what}: {}, p50 {:.0} ms, p99 {:.0} ms",
            calls.len(),
            quantile_ms(calls, 0.5),
            quantile_ms(calls, 0.99)
        );
    }
    if let Some(Some(Err(error))) = failed.first().map(|call| &call.outcome) {
        println!("the first other error: {error}");
    }
    println!("afterwards: {}", brief(&after));
    ensure!(
        [&flood, &after].iter().all(|report| report["wrong"] == 0 && report["conserved"] == true),
        "a wrong answer"
    );
    let recovered = after["p99_ms"].as_f64().is_some_and(|p99_ms| p99_ms < 50.0);
    let is_quick = flood["overloaded_p99_ms"].as_f64().is_none_or(|p99_ms| p99_ms < REFUSAL_P99_MS);
    ensure!(useful > 0.8 && is_quick && depositions == 0.0 && recovered, "some goals were missed");
    Ok(())
}
