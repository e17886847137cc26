//! One run from start to end: deploy, fill, warm up, measure, audit.

use crate::audit::Auditor;
use crate::bulk::bulk_of;
use crate::bystanders::Bystanders;
use crate::census::{self, Census};
use crate::creators::{Authors, Creators};
use crate::drive::{Schedule, drive};
use crate::lanes::{self, Lane, Lanes};
use crate::meeting::{Meeting, Sums};
use crate::metrics::{self, Scraper};
use crate::report::{EVENTS_HANDLED, Report};
use crate::sessions;
use crate::sessions::Territories;
use crate::tally::Tally;
use crate::workload::{self, Outline, Place, Scripts};
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lanternfall_client::{Client, ClusterFile};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

const DEFAULT_WARM_UP_S: f64 = 2.0;
/// What one lane sends with room to spare.
const RATE_PER_LANE: f64 = 60_000.0;
/// The same, if the lane has many clients, whose requests share few packets.
const RATE_PER_LANE_OF_CLIENTS: f64 = 15_000.0;
const FEW_CLIENTS: usize = 16;
/// A busy lane sends this often, and a quiet one sends each request when it is due.
const BUSY_BATCH_MS: f64 = 1.0;
const BUSY_RATE: f64 = 50_000.0;
const DEPLOYS_AT_ONCE_PER_NODE: usize = 50;

/// Which of several driver processes this is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// From 0.
    pub index: usize,
    pub count: usize,
}

impl FromStr for Part {
    type Err = &'static str;

    /// `I/N`. Part 0 is part N, so that drivers may be numbered from either 0 or 1.
    fn from_str(text: &str) -> Result<Part, Self::Err> {
        match text.split_once('/').map(|(number, count)| (number.parse::<usize>(), count.parse())) {
            Some((Ok(number), Ok(count @ 1..=10_000))) if number <= count => {
                Ok(Part { index: (number + count - 1) % count, count })
            }
            _ => Err("expected I/N with I from 1 to N, such as 2/8"),
        }
    }
}

pub struct Settings {
    pub folder: PathBuf,
    pub cluster: ClusterFile,
    pub variant: Option<String>,
    pub objects: Option<u64>,
    /// Of all parts together.
    pub clients: Option<usize>,
    /// Whether the threads' sessions share the machines out.
    pub is_one_client: bool,
    pub creators: Option<u64>,
    /// Of all parts together.
    pub rate: f64,
    pub surge: f64,
    pub seconds: f64,
    pub warm_up_s: Option<f64>,
    pub seed: u64,
    pub part: Part,
    pub threads: Option<usize>,
    pub batch_ms: Option<f64>,
    pub timeout_ms: u32,
    /// A node of each machine whose bystanders get a timeline of their own.
    pub apart: Option<Vec<u32>>,
    /// Runs first on each of the driver's threads, for the program's allocator.
    pub on_thread: fn(),
}

impl Settings {
    /// This part's threads, and its clients, of which each thread has at least one.
    fn threads_and_clients(&self, outline: &Outline) -> Result<(usize, usize)> {
        let clients = self
            .clients
            .or(outline.clients)
            .filter(|_| !self.is_one_client)
            .map(|all| share_of(all, self.part.index, self.part.count));
        let per_lane =
            if clients.is_some_and(|it| it > FEW_CLIENTS) { RATE_PER_LANE_OF_CLIENTS } else { RATE_PER_LANE };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let needed = (self.rate * self.surge / self.part.count as f64 / per_lane).ceil() as usize;
        let threads = self.threads.unwrap_or(needed.min(cores).min(clients.unwrap_or(cores)).max(1));
        let clients = clients.unwrap_or(threads);
        ensure!(
            self.clients.is_none() || clients >= threads,
            "--clients must give every thread of every part a client"
        );
        Ok((threads, clients.max(threads)))
    }

    fn schedule(&self, outline: &Outline) -> Schedule {
        let warm_ms = self.warm_up_s.or(outline.warm_up_s).unwrap_or(DEFAULT_WARM_UP_S) * 1000.0;
        let batch_ms = self.batch_ms.unwrap_or(BUSY_BATCH_MS * (self.rate / BUSY_RATE).min(1.0));
        let end_ms = warm_ms + self.seconds * 1000.0;
        Schedule { start: Instant::now(), warm_ms, end_ms, batch_ms, timeout_ms: self.timeout_ms, surge: self.surge }
    }
}

/// What one of `takers` gets of `all`, when they are dealt out as evenly as can be.
fn share_of(all: usize, taker: usize, takers: usize) -> usize {
    all / takers + usize::from(taker < all % takers)
}

pub fn run(settings: &Settings) -> Result<Report> {
    lanes::runtime()?.block_on(conduct(settings))
}

async fn conduct(settings: &Settings) -> Result<Report> {
    let Settings { folder, cluster, variant, rate, part, seed, .. } = settings;
    let outline = Outline::read(folder)?;
    let mut name = folder.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into_owned();
    if let Some(variant) = variant {
        ensure!(outline.variants.contains(variant), "{name} has no variant {variant:?}, only {:?}", outline.variants);
        name = format!("{name} ({variant})");
    }
    let objects = settings.objects.or(outline.objects).context("this workload needs --objects")?;
    let (threads, clients) = settings.threads_and_clients(&outline)?;
    let scripts = Arc::new(workload::scripts(folder, objects, variant.as_deref())?);
    let creators = Arc::new(Creators::new(settings.creators.or(outline.creators(&scripts)), &scripts));
    let client = Client::connect(cluster).await?;
    let map = client.map();
    let bystanders = settings.apart.as_ref().map(|nodes| Bystanders::to_machines_of(nodes, map.clone())).transpose()?;

    // Each part takes every Nth lane, so parts may have different numbers of threads.
    let places = (0..threads).map(|thread| {
        let (lane, lanes) = (part.index + part.count * thread, part.count * threads);
        let (variant, creators, map) = (variant.clone(), creators.clone(), map.clone());
        Place { objects, rate: *rate, seed: *seed, variant, lane, lanes, creators, map }
    });
    let lanes = Lanes::start(settings, places).await?;
    lanes.each(async |lane| lane.workload.setup()).await?;
    let scraper = Scraper::new(cluster, &map, *part)?;
    let meeting = Meeting::join(&client, &name, *part).await?;

    let (script_count, parts, began) = (scripts.len(), part.count, Instant::now());
    let authors = lanes.each(async move |lane| Authors::find(&lane.workload, &lane.place, parts)).await?;
    let authors = Arc::new(Authors::join(authors));
    let progress = progress_bar("deploying", share_of(script_count, part.index, parts) as u64, "scripts");
    lanes.each(async move |lane| deploy(lane, &scripts, &authors, &progress).await).await?;
    meeting.add_up("deployed", Sums::new()).await?;
    let deploy_s = began.elapsed().as_secs_f64();

    let (share, began) = (objects.div_ceil(part.count as u64), Instant::now());
    let progress = progress_bar("filling", share, "objects");
    let before = Census::sum(lanes.each(async move |lane| census::fill(lane, &progress).await).await?);
    let file = cluster.clone();
    let connecting = lanes.each(async move |lane| {
        let more = share_of(clients, lane.place.lane / parts, threads) - lane.clients.len();
        lane.clients.extend(sessions::connect(&file, more).await?);
        Ok(())
    });
    connecting.await?;
    // The handshakes must not fall in the timed part.
    scraper.read(Instant::now(), Duration::ZERO).await;
    let filled = [("reused".into(), before.reused as f64), ("objects".into(), objects as f64)];
    let filled = meeting.add_up("filled", filled.into()).await?;
    ensure!(filled["objects"] == (objects * part.count as u64) as f64, "the parts were given different --objects");
    let fill_s = began.elapsed().as_secs_f64();

    let schedule = settings.schedule(&outline);
    let began_unix_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64 + schedule.warm_ms as u64;
    let firsts = lanes.each(async |lane| Ok(lane.clients[0].clone())).await?;
    let territories =
        Some(firsts).filter(|_| settings.is_one_client).map(|all| Arc::new(Territories::new(all, map.clone())));
    let driving = lanes.each(async move |lane| drive(lane, schedule, bystanders, territories.as_deref()).await);
    let (tallies, (mut servers, client_cpu_s)) = tokio::try_join!(driving, observe(&scraper, schedule))?;
    let mut tally = Tally::new(outline.streams.len(), settings.seconds);
    tallies.iter().for_each(|lane| tally.add(lane));
    servers.insert(EVENTS_HANDLED.into(), tally.events_handled as f64);
    let servers = meeting.add_up("driven", servers).await?;

    let (streams, progress) = (outline.streams, &progress_bar("auditing", share, "objects"));
    let auditor =
        Auditor { lanes: &lanes, meeting: &meeting, streams: &streams, before: &before, tally: &tally, progress };
    let audit = auditor.audit().await;
    let run = meeting.run;
    drop(meeting);
    client.close().await;
    lanes.close();
    Ok(Report {
        run,
        part: *part,
        workload: name,
        objects,
        reused_objects: filled["reused"] as u64,
        scripts: script_count,
        creators: creators.count(),
        clients: if settings.is_one_client { 1 } else { clients },
        deploy_s,
        fill_s,
        began_unix_ms,
        rate: *rate,
        seconds: settings.seconds,
        nodes: map.nodes.len(),
        machines: metrics::machines(&map).len(),
        streams,
        tally,
        servers,
        client_cpu_s,
        audit,
    })
}

async fn deploy(lane: &Lane, scripts: &Scripts, authors: &Authors, progress: &ProgressBar) -> Result<()> {
    let in_flight = (DEPLOYS_AT_ONCE_PER_NODE * lane.place.map.nodes.len()).div_ceil(lane.place.lanes);
    bulk_of(in_flight, &lane.clients[0], authors.deploys(&lane.place, scripts).map(Ok), |call, outcome| {
        let name = call.object.rsplit('/').next().unwrap_or_default();
        outcome.with_context(|| format!("cannot deploy {name}.luau"))?;
        progress.inc(1);
        Ok(())
    })
    .await
}

/// What the nodes did in the timed part, and this process's own CPU seconds.
async fn observe(scraper: &Scraper, schedule: Schedule) -> Result<(Sums, f64)> {
    let Schedule { start, warm_ms, end_ms, .. } = schedule;
    let span = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
    let read_by = |ms: f64| scraper.read(start + span(ms), span(warm_ms / 4.0));
    let own_cpu_s = async {
        let cpu_s = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).map(|used| used.as_secs_f64());
        wait("warming up", start, 0.0, warm_ms).await;
        let before_s = cpu_s()?;
        wait("measuring", start, warm_ms, end_ms).await;
        cpu_s().map(|after_s| after_s - before_s)
    };
    let (before, after, own_cpu_s) = tokio::join!(read_by(warm_ms), read_by(end_ms), own_cpu_s);
    Ok((after.since(&before), own_cpu_s?))
}

async fn wait(doing: &'static str, start: Instant, from_ms: f64, until_ms: f64) {
    let progress = progress_bar(doing, ((until_ms - from_ms) / 1000.0).ceil() as u64, "s");
    let until = start + Duration::from_secs_f64(until_ms / 1000.0);
    while let Some(left) = until.checked_duration_since(Instant::now()) {
        progress.set_position((start.elapsed().as_secs_f64() - from_ms / 1000.0) as u64);
        tokio::time::sleep(left.min(Duration::from_millis(250))).await;
    }
}

/// Shown only on a terminal, and gone when it is dropped.
fn progress_bar(doing: &'static str, length: u64, unit: &str) -> ProgressBar {
    let template = format!("{{msg:10}} {{bar:40}} {{human_pos}}/{{human_len}} {unit}");
    let style = ProgressStyle::with_template(&template).expect("the template is fixed");
    ProgressBar::new(length).with_style(style).with_message(doing).with_finish(ProgressFinish::AndClear)
}
