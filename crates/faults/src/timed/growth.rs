//! A cluster that grows under load, and then has every node restarted, should give no wrong answer and few errors.

use super::{Background, brief, report_of};
use crate::driver::Driver;
use crate::load::{Lane, Mix};
use crate::local::{Layout, Local};
use crate::nemesis::{Kind, Nemesis};
use crate::record::Fault;
use crate::run::{Verdict, conclude, settle};
use anyhow::{Result, bail, ensure};
use lanternfall_model::Set;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// How long the map must stay the same for the moves to count as over.
const STILL: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, clap::Args)]
pub struct Growth {
    /// How many nodes to end with
    #[arg(long, default_value_t = 32)]
    to: usize,
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    /// How long the load runs, which must be long enough for the moves and the restarts
    #[arg(long, default_value_t = 90)]
    seconds: u64,
}

pub async fn run(layout: Layout, background: Background, Growth { to, rate, seconds }: Growth) -> Result<Verdict> {
    let joiners = to.saturating_sub(layout.nodes);
    let mut cluster = Local::start(layout, false, joiners).await?;
    background.run(&cluster, 1_000.0, 1).await?;
    let mut bench = background.start_and_await(&cluster, rate, seconds).await?;
    let driver = Driver::connect(&cluster.file, cluster.via.clone()).await?;
    let mut lane = Lane::first(&driver, 1, Duration::from_millis(200));
    lane.start(Mix::Everything).await?;

    let began = Instant::now();
    for _ in 0..joiners {
        cluster.join()?;
        if let Some((node, why)) = cluster.await_ready().await {
            bail!("node {node} {why}");
        }
    }
    println!("{joiners} nodes had joined after {:.0?}", began.elapsed());
    let (mut map, mut changed) = (driver.clients[0].map(), Instant::now());
    while changed.elapsed() < STILL && bench.try_wait()?.is_none() {
        sleep(Duration::from_millis(500)).await;
        // A client asks for the map only when its own is wrong, and a new one gets the newest.
        let newest = lanternfall_client::Client::connect(&cluster.file).await?.map();
        if newest.version != map.version {
            (map, changed) = (newest, Instant::now());
        }
    }
    let homes: Set<_> = map.shards.iter().map(|shard| shard.members[0]).collect();
    println!("{} shards were at home on {} nodes after {:.0?}", map.shards.len(), homes.len(), changed - began);
    let (object, mut nemesis) = (lane.id(crate::cast::STALL, 0), Nemesis { cluster: &mut cluster, lane: lane.fork() });
    nemesis.strike(Kind::Rolling, &object, Duration::ZERO, Fault::default()).await?;
    println!("every node had restarted after {:.0?}", began.elapsed());
    let (in_time, upheaval) = (bench.try_wait()?.is_none(), began.elapsed());

    settle(&mut lane, Mix::Everything).await;
    let verdict = conclude(&driver, &cluster.layout.dir.join("record.jsonl"))?;
    let report = report_of(bench).await?;
    let errors: u64 = report["errors"].as_object().into_iter().flatten().filter_map(|(_, count)| count.as_u64()).sum();
    // Of the requests made during the changes, so that a long calm afterwards cannot thin the errors out.
    let share = errors as f64 / (rate * upheaval.as_secs_f64());
    println!("load: {}; {:.4}% errors", brief(&report), 100.0 * share);
    ensure!(report["wrong"] == 0 && report["conserved"] == true, "the load got a wrong answer\n{}", verdict.report);
    ensure!(in_time && homes.len() == to && share < 0.001, "some goals were missed\n{}", verdict.report);
    Ok(verdict)
}
