//! Fills small nodes with a random mix of all kinds of data until they refuse, and then does what needs memory the most.
//!
//! It kills a node, takes a backup under load, and restarts all. No node may end by itself, nothing that was acknowledged may
//! be lost, and players can still be made. The nodes run under `ulimit -d`.

mod pressure;

use crate::local::{Layout, Local, PATIENCE};
use anyhow::{Result, bail, ensure};
use fastrand::Rng;
use futures_util::{StreamExt, future::join_all, stream};
use lanternfall_client::{Client, Event};
use lanternfall_model::protocol::Create;
use lanternfall_model::{Code, Error, Name, Packed, format_name};
use rustix::process::Signal;
use serde_json::json;
use std::time::{Duration, Instant};
use tokio::process::Command;
use tokio::time::sleep;

const FILLER: &str = "filler";
const SOURCE: &str = include_str!("../../scripts/filler.luau");
const WAYS: [&str; 9] =
    ["objects", "states", "scores", "timers", "watches", "listens", "replicas", "sleepers", "calls"];
const REGIONS: usize = 1_000;
/// So many requests are under way at once.
const ROUND: usize = 48;
/// The nodes are full after so many rounds in a row in which nearly all got `limit`.
const REFUSED_ROUNDS: usize = 40;
const PLAYERS: usize = 100;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Each node's `ulimit -d`
    #[arg(long, default_value_t = 512)]
    pub memory_mib: u64,
}

struct Filling {
    rng: Rng,
    creators: Vec<Client>,
    /// Each way as often as this seed takes it.
    ways: Vec<&'static str>,
    made: usize,
    /// The objects whose event was acknowledged, and those of them that have a large state.
    filled: Vec<Name>,
    pictures: Vec<Name>,
}

/// Repeats a request for as long as its failure may pass.
async fn insist<T, F: Future<Output = Result<T, Error>>>(request: impl Fn() -> F) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match request().await {
            Err(error) if error.code.is_transient() && began.elapsed() < 3 * PATIENCE => {
                sleep(Duration::from_millis(200)).await
            }
            outcome => return outcome,
        }
    }
}

async fn make(client: &Client, id: &str, script: Option<&str>, state: Packed) -> Result<(), Error> {
    let create = Create { script: script.map(Name::from), state, ..Create::default() };
    match insist(|| client.create(id, create.clone())).await {
        Err(error) if error.code != Code::Exists => Err(error),
        _ => Ok(()),
    }
}

impl Filling {
    /// Says whether nearly all were refused for good.
    async fn round(&mut self) -> bool {
        let orders = Vec::from_iter((0..ROUND).map(|_| {
            self.made += 1;
            let (name, way) = (format!("f{}", self.made), *self.rng.choice(&self.ways).expect("there are ways"));
            let pictures = self
                .rng
                .choose_multiple(self.pictures.iter().rev().take(2_000), if way == "replicas" { 20 } else { 0 });
            let args = json!({ "way": way, "name": name, "pictures": pictures });
            let creator = self.rng.choice(&self.creators).expect("there are creators").clone();
            (creator, format_name!("r{}:{name}", self.rng.usize(..REGIONS)), way, args)
        }));
        let outcomes = join_all(orders.iter().map(async |(creator, id, _, args)| {
            creator.create(id, Create { script: Some(FILLER.into()), ..Create::default() }).await?;
            creator.event(id, "fill", Event::default().args(args)).await
        }));
        let mut refused = 0;
        for (outcome, (_, id, way, _)) in outcomes.await.into_iter().zip(orders) {
            match outcome {
                Ok(_) => {
                    self.pictures.extend((way == "replicas").then(|| id.clone()));
                    self.filled.push(id);
                }
                Err(error) => refused += usize::from(error.code == Code::Limit),
            }
        }
        sleep(Duration::from_millis(if refused > ROUND / 2 { 100 } else { 0 })).await;
        refused >= ROUND * 9 / 10
    }

    /// Goes on asking for more until `work` has ended.
    async fn beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            outcome = work => outcome,
            () = async { loop { self.round().await; } } => unreachable!("it never ends"),
        }
    }
}

fn check_alive(cluster: &mut Local, when: &str) -> Result<()> {
    cluster.take_ended().map_or(Ok(()), |(node, why)| bail!("{when}, node {node} {why}"))
}

async fn await_ready(cluster: &mut Local, when: &str) -> Result<()> {
    cluster.await_ready().await.map_or(Ok(()), |(node, why)| bail!("{when}, node {node} {why}"))
}

async fn report(cluster: &Local, when: &str) -> Result<()> {
    let mut line = format!("{when}, the fullest node has");
    for name in ["lanternfall_shard_bytes", "lanternfall_heap_bytes", "process_resident_memory_bytes"] {
        let most = cluster.http.metric(name).await.unwrap_or_default().into_iter().fold(0.0, f64::max);
        line += &format!(" {name}={:.0} MiB", most / f64::from(1 << 20));
    }
    println!("{line}");
    Ok(())
}

async fn back_up(Layout { program, dir, .. }: &Layout) -> Result<()> {
    let (mut backup, file) = (Command::new(program), dir.join("backup.jsonl"));
    backup.arg("backup").arg(&file).arg("--cluster").arg(dir.join("cluster.json")).arg("--timeout-ms=60000");
    let output = backup.kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "the backup failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(std::fs::remove_file(file)?)
}

pub async fn run(layout: Layout, Options { seed, memory_mib }: Options) -> Result<()> {
    let (mut cluster, mut rng) = (Local::start(layout.clone(), false, 0).await?, Rng::with_seed(seed));
    cluster.restart_with_memory(memory_mib << 20).await?;
    let connect = async |file| anyhow::Ok(Client::connect(&file).await?.with_timeout(Duration::from_secs(10)));
    let (operator, mut creators, mut tokens) = (connect(cluster.file.clone()).await?, Vec::new(), Vec::new());
    for number in 0..rng.usize(1..=6) {
        tokens.push(cluster.http.make_creator(&format!("{FILLER}{number}")).await?);
        creators.push(connect(cluster.file.with_token(tokens[number].clone())).await?);
        insist(|| creators[number].deploy(FILLER, SOURCE)).await?;
    }
    let ways = Vec::from_iter((0..1 << rng.usize(..4)).map(|_| WAYS[rng.usize(..WAYS.len())]));
    println!("seed {seed}: {} creators fill {} nodes of {memory_mib} MiB with {ways:?}", creators.len(), layout.nodes);
    let _pressure = pressure::start(&cluster, (&operator, &creators[0], &tokens[0]), rng.fork()).await?;

    let mut filling = Filling { rng, creators, ways, made: 0, filled: Vec::new(), pictures: Vec::new() };
    let mut refused_rounds = 0;
    while refused_rounds < REFUSED_ROUNDS {
        refused_rounds = if filling.round().await { refused_rounds + 1 } else { 0 };
        check_alive(&mut cluster, "while the nodes filled")?;
    }
    report(&cluster, &format!("after {} fillers", filling.filled.len())).await?;

    let (nodes, victim) = (cluster.http.nodes(), filling.rng.usize(1..layout.nodes));
    cluster.stop(&[nodes[victim]], Signal::KILL).await?;
    let backed_up = filling.beside(back_up(&layout)).await;
    check_alive(&mut cluster, "after a kill and a backup")?;
    backed_up?;
    cluster.start_stopped()?;
    filling.beside(await_ready(&mut cluster, "when the killed node came back")).await?;
    report(&cluster, "after a kill and a backup").await?;

    cluster.stop(&nodes, Signal::KILL).await?;
    cluster.start_stopped()?;
    await_ready(&mut cluster, "after a restart of all").await?;
    let reads = stream::iter(&filling.filled).map(async |id| (id, insist(|| operator.get(id)).await));
    let is_lost = |read: &Result<_, _>| {
        !read.as_ref().is_ok_and(|it: &lanternfall_model::protocol::ObjectView| it.state.to_json()["filled"] == true)
    };
    let lost =
        reads.buffer_unordered(ROUND).filter(|(_, read)| std::future::ready(is_lost(read))).boxed_local().next().await;
    check_alive(&mut cluster, "after a restart of all")?;
    ensure!(lost.is_none(), "an acknowledged change is lost: {lost:?}");
    for number in 0..PLAYERS {
        make(&operator, &format!("player{number}"), None, Packed::from_json(&json!({ "name": "new" }))).await?;
    }
    report(&cluster, "after a restart of all").await?;
    check_alive(&mut cluster, "at the end")
}
