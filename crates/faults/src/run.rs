//! A whole run: load, faults, healing, a reading of the world at rest, and the verdict.

use crate::check::{self, Report};
use crate::driver::{Ask, Driver};
use crate::load::{self, Extra, Lane, Mix, backups::Operator, furnaces, shops::Round};
use crate::local::{Layout, Local};
use crate::nemesis::{Kind, Nemesis};
use crate::record::{self, Entry, Fault};
use crate::restore;
use crate::summary::Summary;
use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use futures_util::{StreamExt, stream};
use lanternfall_client::ClusterFile;
use lanternfall_model::protocol::Op;
use lanternfall_serial::Market;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// How long a healed cluster has to deliver its last messages, timers and verdicts.
const SETTLING_TIME: Duration = Duration::from_secs(30);
/// Beside the extra loads, so that a greedy creator who escapes the quotas ends a node and not the machine.
const NODE_MEMORY_BYTES: u64 = 3 << 29;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Picks the requests and the faults. Real processes never repeat a run exactly.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, value_enum, default_value_t = Mix::Everything)]
    pub mix: Mix,
    /// Each lane's mean wait between requests. There are about 140 lanes.
    #[arg(long, default_value_t = 20)]
    pub pace_ms: u64,
    /// Flood this many objects, on and off, with several times the work that a core can do
    #[arg(long, default_value_t = 0)]
    pub furnaces: u64,
    /// More kinds of load, each with its own checker
    #[arg(long, value_enum, value_delimiter = ',')]
    pub extras: Vec<Extra>,
}

impl Load {
    async fn start(&self, lane: &mut Lane, operator: Operator) -> Result<()> {
        lane.start(self.mix).await?;
        for extra in &self.extras {
            lane.start_extra(*extra, &ClusterFile::read(&operator.cluster)?).await?;
        }
        if self.mix == Mix::Everything {
            operator.start(lane);
        }
        furnaces::start(lane, self.furnaces).await
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Manner {
    // Takes the proxies' work and delay out of a run, a gain that was not measured. Off because cuts need them. Turn it
    // on for a run with no cuts. See journal/fault-harness.md.
    /// Use no proxies. Links are then as fast as they can be, and cannot be cut
    #[arg(long)]
    pub direct: bool,
    /// Hold each fault for up to this many seconds, not 2. After 30, a node's copies are rebuilt on others
    #[arg(long)]
    pub hold_s: Option<u64>,
    // Checks that a machine that stays down delays nothing else. Off because the run then ends with a machine missing.
    // Turn it on for a full check. The gain was not measured. See journal/runs/final-check.md.
    /// Kill one more machine at the end, and require the world to come to rest without it
    #[arg(long)]
    pub abandon: bool,
    /// Afterwards, restore this many of the run's backups into new clusters, and check each
    #[arg(long, default_value_t = 0)]
    pub restores: usize,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Faults {
    /// The kinds of fault; by default, all down to `drain`
    #[arg(long, value_enum, value_delimiter = ',')]
    pub kinds: Vec<Kind>,
    /// How often to do each kind, in random order
    #[arg(long, default_value_t = 1)]
    pub rounds: usize,
}

pub struct Verdict {
    pub summary: Summary,
    pub report: Report,
}

impl Verdict {
    pub fn of(entries: &[Entry]) -> Verdict {
        Verdict { summary: Summary::of(entries), report: check::check(entries) }
    }
}

/// Starts a cluster on this machine and breaks it. The record goes to `record.jsonl` in its directory.
pub async fn on_local_cluster(layout: Layout, load: Load, faults: Faults, manner: Manner) -> Result<Verdict> {
    let is_possible = |kind: &Kind| !(manner.direct && kind.needs_proxies());
    ensure!(faults.kinds.iter().all(is_possible), "links cannot be cut with --direct");
    let is_distinct = |kind: &Kind| layout.machines() < layout.nodes || !kind.needs_shared_switches();
    let all = Kind::value_variants().iter().copied().filter(Kind::is_usual).filter(is_possible).filter(is_distinct);
    let mut kinds = if faults.kinds.is_empty() { all.collect() } else { faults.kinds };
    let (program, dir) = (layout.program.clone(), &layout.dir);
    let (file, keeps_all) = (dir.join("backup.jsonl"), manner.restores > 0);
    let operator = Operator { program, cluster: dir.join("cluster.json"), file, keeps_all };
    let joiners = faults.rounds * kinds.iter().filter(|kind| **kind == Kind::Join).count();
    let mut cluster = Local::start(layout, !manner.direct, joiners).await?;
    if load.extras.contains(&Extra::Throng) {
        cluster.restart_with_memory(load::throng::NODE_MEMORY_BYTES).await?;
    } else if !load.extras.is_empty() {
        cluster.limit_memory(NODE_MEMORY_BYTES)?;
    }
    let driver = Driver::connect(&cluster.file, cluster.via.clone()).await?;
    let mut lane = Lane::first(&driver, load.seed, Duration::from_millis(load.pace_ms));
    let mut nemesis = Nemesis { cluster: &mut cluster, lane: lane.fork() };
    load.start(&mut lane, operator.clone()).await?;

    let (objects, mut rng) = (driver.objects.lock().unwrap().clone(), lane.rng.fork());
    'rounds: for _ in 0..faults.rounds {
        rng.shuffle(&mut kinds);
        for kind in &kinds {
            sleep(Duration::from_millis(rng.u64(200..800))).await;
            // Some faults end just as the others give up on the node, and most last well past that.
            let longest_ms = manner.hold_s.unwrap_or(2) * 1_000;
            let hold_ms = if rng.u32(..4) == 0 { rng.u64(..900) } else { rng.u64(longest_ms / 2..=longest_ms) };
            let hold = Duration::from_millis(hold_ms);
            if !nemesis.strike(*kind, &objects[rng.usize(..objects.len())], hold, Fault::default()).await? {
                // With a node short, one more fault could stall a shard, and each last request would wait its longest.
                if let Some((node, why)) = nemesis.cluster.await_ready().await {
                    driver.stop.cancel();
                    let dir = &cluster.layout.dir;
                    record::save(&driver.record.entries(), &dir.join("record.jsonl"))?;
                    bail!("node {node} {why}, also when it was started again: see {}", dir.display());
                }
                break 'rounds;
            }
        }
    }
    // A node that has failed gives no count, and the verdict will name it.
    let counts = cluster.http.metric("lanternfall_switch_bundles_forwarded_total").await.unwrap_or_default();
    let by_machine = BTreeMap::from_iter(cluster.file.nodes.iter().map(|node| node.machine).zip(counts));
    driver.record.push(Entry::Forwarded { count: by_machine.values().sum::<f64>() as u64 });
    if manner.abandon {
        let machine = [cluster.file.nodes[rng.usize(..cluster.file.nodes.len())].machine];
        let (nodes, began) = (cluster.nodes_on(&machine), driver.record.now());
        cluster.stop(&cluster.processes_on(&machine), Signal::KILL).await?;
        let fault = Fault { kind: "abandon".into(), nodes, began, healed: began, repaired: began, ..Fault::default() };
        driver.record.push(Entry::Fault(fault));
    }
    sleep(Duration::from_millis(500)).await;
    settle(&mut lane, load.mix).await;
    if let Some((node, why)) = cluster.take_ended() {
        driver.record.push(Entry::NodeFailed { at: driver.record.now(), node, why });
    }
    let mut verdict = conclude(&driver, &cluster.layout.dir.join("record.jsonl"))?;
    if manner.restores > 0 {
        let layout = cluster.layout.clone();
        drop(cluster);
        verdict.report.add("restores", restore_some(&mut lane, &operator, &layout, manner.restores).await?);
    }
    Ok(verdict)
}

async fn restore_some(
    lane: &mut Lane,
    operator: &Operator,
    old: &Layout,
    count: usize,
) -> Result<Vec<(String, Report)>> {
    let taken = |entry: &Entry| match entry {
        Entry::Backup(backup) if backup.objects.is_ok() => Some(backup.clone()),
        _ => None,
    };
    let backups = lane.rng.choose_multiple(lane.driver.record.entries().iter().filter_map(taken), count);
    let mut reports = Vec::new();
    for backup in backups {
        let name = format!("restored-{}", backup.began);
        // One node more, so that the shards differ, and other ports, which the old clients do not dial.
        let port = if old.port == 0 { 0 } else { old.port + 2 * old.nodes as u16 };
        let layout = Layout { dir: old.dir.join(&name), nodes: old.nodes + 1, port, ..old.clone() };
        reports.push((name, restore::rehearse(&lane.driver, &backup, &operator.file_of(backup.began), layout).await?));
    }
    Ok(reports)
}

/// Loads a cluster that something else is breaking, and which must be whole again when the time is up.
pub async fn on_given_cluster(
    program: PathBuf,
    cluster: PathBuf,
    load: Load,
    time: Duration,
    record: &Path,
) -> Result<Verdict> {
    let driver = Driver::connect(&ClusterFile::read(&cluster)?, Default::default()).await?;
    let mut lane = Lane::first(&driver, load.seed, Duration::from_millis(load.pace_ms));
    let operator = Operator { program, cluster, file: record.with_extension("backup"), keeps_all: false };
    load.start(&mut lane, operator).await?;
    sleep(time).await;
    // Any node may have been paused or out of reach at any time.
    let (nodes, now) = (driver.http.nodes(), driver.record.now());
    let fault = Fault { kind: "outside".into(), paused: nodes, healed: now, repaired: now, ..Fault::default() };
    driver.record.push(Entry::Fault(fault));
    settle(&mut lane, load.mix).await;
    conclude(&driver, record)
}

pub(crate) fn conclude(driver: &Driver, path: &Path) -> Result<Verdict> {
    let entries = driver.record.entries();
    record::save(&entries, path)?;
    Ok(Verdict::of(&entries))
}

/// Stops the load, and reads every object until the world has come to rest or has had long enough. Every reading
/// stays in the record, so reading again can hide no wrong answer.
pub(crate) async fn settle(lane: &mut Lane, mix: Mix) {
    let driver = lane.driver.clone();
    driver.finish().await;
    if mix == Mix::Everything {
        load::touch_registers(lane).await;
    }
    driver.record.push(Entry::Rest { at: driver.record.now() });
    let (objects, began) = (driver.objects.lock().unwrap().clone(), Instant::now());
    for reading in 1.. {
        let stores = objects.iter().filter(|id| Round::is_shop(id)).map(|id| (id, Market::list_stores()));
        let reads = objects.iter().map(|id| (id, Op::Get { items: true })).chain(stores);
        let closing = objects.iter().flat_map(|id| load::closing_requests(id).into_iter().map(move |op| (id, op)));
        let read = |(id, op)| driver.send(Ask { timeout_ms: 5_000, ..driver.ask(id, |_| op) }, driver.route(0));
        stream::iter(closing).map(read).buffer_unordered(64).count().await;
        stream::iter(reads).map(read).buffer_unordered(64).count().await;
        // It takes two readings to see that a repeating timer still ticks.
        if began.elapsed() > SETTLING_TIME
            || (reading > 1 && check::check(&driver.record.entries()).broken().is_empty())
        {
            break;
        }
        sleep(Duration::from_millis(500 * reading)).await;
    }
}
