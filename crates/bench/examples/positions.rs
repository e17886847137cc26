//! Measures positions a second for each server core, by the binary protocol or with `http=1`, and the time of one `world.near`.
//!
//! `cargo run --release -p lanternfall-bench --example positions -- CLUSTER_FILE [regions=20] [avatars=5000] [speed=1.5] ...`
//!
//! Avatars walk at `speed` metres a second, and each region sends `hz` frames a second. It has a sensor for every ten avatars,
//! with about twenty inside. With `churn=1` the ids change their order in every frame. The CPU of all nodes and switches counts,
//! so give it a cluster of its own on this machine. At the end each sensor's count is checked against the last frame.

use anyhow::{Context, Result, bail, ensure};
use lanternfall_client::{Client, ClusterFile, Event};
use lanternfall_model::protocol::Create;
use lanternfall_model::space::{Frame, Point, Sphere};
use lanternfall_model::{Name, Packed, format_name};
use serde_json::json;
use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const SQUARE_METRES_EACH: f32 = 13.0;
const RADIUS: f32 = 9.3;
const LOOKS: u32 = 200;
const SENSOR: &str = r#"
local sensor = {}
function sensor._init(self) world.sense("_seen", self.state.at, self.state.radius) end
function sensor._seen(self, event)
    self.state.inside += #event.args.entered - #event.args.left
    self.state.reports += 1
end
function sensor.look(self, event)
    local at, radius, found = self.state.at, self.state.radius, 0
    for step = 1, event.args do
        found += #world.near(at * (0.5 + step / event.args / 2), radius)
    end
    return found
end
sensor.max_age_ms = 60000
return sensor
"#;

struct Settings {
    regions: f32,
    avatars: f32,
    speed: f32,
    hz: f32,
    seconds: f32,
    churn: f32,
    http: f32,
}

struct Walker {
    id: Name,
    at: Point,
    step: [f32; 2],
}

struct Region {
    name: String,
    side: f32,
    walkers: VecDeque<Walker>,
    sensors: Vec<(String, Sphere)>,
    poster: Option<Poster>,
}

/// A thread that posts one region's frames in order, and tells for each how many positions were taken.
struct Poster(mpsc::Sender<(Frame, oneshot::Sender<u64>)>);

impl Poster {
    /// Like a load balancer, it takes any node, which is seldom the region's owner.
    fn start(cluster: &ClusterFile, region: &str) -> Poster {
        let node = &cluster.nodes[rand::random_range(..cluster.nodes.len())].http;
        let (url, key_url) = (format!("{node}/v1/regions/{region}/frames"), format!("{node}/v1/objects/{region}/key"));
        let (bearer, agent) =
            (format!("Bearer {}", cluster.token), ureq::Agent::config_builder().proxy(None).build().new_agent());
        let (sender, frames) = mpsc::channel::<(Frame, oneshot::Sender<u64>)>();
        std::thread::spawn(move || {
            let key = agent.get(&key_url).header("Authorization", &bearer).call()?.body_mut().read_to_string()?;
            let read_ms = u128::from_str_radix(key.split('-').nth(1).context("the key has no time")?, 16)?;
            let read_at = std::time::Instant::now();
            for (frame, taken) in frames {
                let time = format!("{:x}", read_ms + read_at.elapsed().as_millis());
                let answer = agent
                    .post(&url)
                    .header("Authorization", &bearer)
                    .header("Frame-Time", time)
                    .send(serde_json::to_vec(&frame)?);
                let text = answer.and_then(|mut answer| answer.body_mut().read_to_string());
                let is_taken = text.is_ok_and(|text| !text.contains("positions_error"));
                _ = taken.send(if is_taken { frame.positions.len() as u64 } else { 0 });
            }
            anyhow::Ok(())
        });
        Poster(sender)
    }
}

impl Settings {
    fn of(arguments: impl Iterator<Item = String>) -> Result<Settings> {
        let mut settings =
            Settings { regions: 20.0, avatars: 5_000.0, speed: 1.5, hz: 30.0, seconds: 5.0, churn: 0.0, http: 0.0 };
        for argument in arguments {
            let (name, value) = argument.split_once('=').context("a setting is NAME=NUMBER")?;
            let setting = match name {
                "regions" => &mut settings.regions,
                "avatars" => &mut settings.avatars,
                "speed" => &mut settings.speed,
                "hz" => &mut settings.hz,
                "seconds" => &mut settings.seconds,
                "churn" => &mut settings.churn,
                "http" => &mut settings.http,
                _ => bail!("the settings are regions, avatars, speed, hz, seconds, churn and http"),
            };
            *setting = value.parse()?;
        }
        Ok(settings)
    }
}

impl Region {
    async fn found(client: &Client, settings: &Settings) -> Result<Region> {
        let (name, side) =
            (format!("field-{:x}", rand::random::<u32>()), (settings.avatars * SQUARE_METRES_EACH).sqrt());
        let anywhere = || [side, side, 4.0].map(|most| most * rand::random::<f32>());
        let walker = |number| {
            let (y, x) = (std::f32::consts::TAU * rand::random::<f32>()).sin_cos();
            Walker {
                id: format_name!("avatar-{number}"),
                at: anywhere(),
                step: [x, y].map(|it| it * settings.speed / settings.hz),
            }
        };
        let walkers = VecDeque::from_iter((0..settings.avatars as usize).map(walker));
        let sensor = |number| (format!("{name}:sensor-{number}"), Sphere { center: anywhere(), radius: RADIUS });
        let sensors = Vec::from_iter((0..walkers.len() / 10).map(sensor));
        let create = |(id, sphere): &(String, Sphere)| {
            let state =
                json!({ "at": { "$vector": sphere.center }, "radius": sphere.radius, "inside": 0, "reports": 0 });
            let (script, creator) = (Some("sensor".into()), Some("builder".into()));
            client.create(id, Create { script, creator, state: Packed::from_json(&state), ..Create::default() })
        };
        for made in Vec::from_iter(sensors.iter().map(create)) {
            made.await?;
        }
        Ok(Region { name, side, walkers, sensors, poster: None })
    }

    fn next_frame(&mut self, number: u64, churn: usize) -> Frame {
        for Walker { at, step, .. } in &mut self.walkers {
            for (at, step) in at.iter_mut().zip(step) {
                *step = if (0.0..self.side).contains(&(*at + *step)) { *step } else { -*step };
                *at += *step;
            }
        }
        self.walkers.rotate_left(churn);
        Frame { number, positions: self.walkers.iter().map(|walker| (&walker.id, walker.at)).collect() }
    }

    /// Returns how many reports its sensors have had.
    async fn audit(&self, client: &Client) -> Result<u64> {
        let mut reports = 0;
        for (view, sphere) in Vec::from_iter(self.sensors.iter().map(|(id, sphere)| (client.get(id), sphere))) {
            let (state, inside) =
                (view.await?.state.to_json(), self.walkers.iter().filter(|it| sphere.contains(it.at)).count());
            ensure!(state["inside"] == inside, "a sensor has {state}, with {inside} inside");
            reports += state["reports"].as_u64().unwrap_or(0);
        }
        Ok(reports)
    }
}

/// Of every thread of every node and switch.
fn cpu_seconds(cluster: &ClusterFile) -> Result<f64> {
    let pids = cluster.nodes.iter().map(|node| node.pid).chain(cluster.machines.iter().map(|machine| machine.pid));
    let mut nanoseconds = 0.0;
    for pid in BTreeSet::from_iter(pids) {
        for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let figures = std::fs::read_to_string(thread?.path().join("schedstat"))?;
            nanoseconds += figures.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
    }
    Ok(nanoseconds / 1e9)
}

/// Sends these frames on time, whether or not earlier ones are answered. Returns how many positions were taken.
async fn walk(client: &Client, regions: &mut [Region], numbers: std::ops::Range<u64>, settings: &Settings) -> u64 {
    let (mut ticks, mut sent) = (tokio::time::interval(Duration::from_secs_f32(1.0 / settings.hz)), Vec::new());
    let mut posted = Vec::new();
    for number in numbers {
        ticks.tick().await;
        for region in &mut *regions {
            let frame = region.next_frame(number, settings.churn as usize);
            if let Some(Poster(poster)) = &region.poster {
                let (taken, answer) = oneshot::channel();
                poster.send((frame, taken)).expect("its thread outlives it");
                posted.push(answer);
            } else {
                sent.push(client.frame(&region.name, frame));
            }
            tokio::task::yield_now().await;
        }
    }
    let mut taken = 0;
    for answer in sent {
        taken += answer.await.unwrap_or(0);
    }
    for answer in posted {
        taken += answer.await.unwrap_or(0);
    }
    taken
}

async fn audit(client: &Client, regions: &[Region]) -> Result<u64> {
    let mut reports = 0;
    for region in regions {
        reports += region.audit(client).await?;
    }
    Ok(reports)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let cluster = ClusterFile::read(arguments.next().context("give a cluster's file")?)?;
    let settings = Settings::of(arguments)?;
    let client = Client::connect(&cluster).await?.with_timeout(Duration::from_secs(10));
    client.deploy("sensor", SENSOR).await?;
    let mut regions = Vec::new();
    for _ in 0..settings.regions as usize {
        let region = Region::found(&client, &settings).await?;
        regions.push(Region { poster: (settings.http > 0.0).then(|| Poster::start(&cluster, &region.name)), ..region });
    }
    walk(&client, &mut regions, 0..1, &settings).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let first_reports = audit(&client, &regions).await?;

    let (frames, cpu, began) = ((settings.seconds * settings.hz) as u64, cpu_seconds(&cluster)?, Instant::now());
    let taken = walk(&client, &mut regions, 1..1 + frames, &settings).await;
    let seconds = began.elapsed().as_secs_f64().max(settings.seconds.into());
    tokio::time::sleep(Duration::from_millis(200)).await;
    let cpu = cpu_seconds(&cluster)? - cpu;
    let refused = frames * (settings.regions * settings.avatars) as u64 - taken;
    println!("{:.0} positions a second on {:.2} cores, and {refused} refused", taken as f64 / seconds, cpu / seconds);
    println!("{:.0} positions a second for each core", taken as f64 / cpu);
    ensure!(refused == 0, "the cluster is overloaded, so its sensors may lack the last frame");
    println!("{:.0} reports a second", (audit(&client, &regions).await? - first_reports) as f64 / seconds);

    let (cpu, mut found, mut calls) = (cpu_seconds(&cluster)?, 0.0, 0.0);
    for batch in regions.iter().flat_map(|region| region.sensors.chunks(20)).cycle().take(100) {
        let look = |(id, _): &(String, _)| client.event(id, "look", Event::default().args(&json!(LOOKS)));
        for answer in Vec::from_iter(batch.iter().map(look)) {
            found += answer.await?.result.to_json().as_f64().unwrap_or(0.0);
            calls += f64::from(LOOKS);
        }
    }
    println!("{:.2} µs for a near that finds {:.1}", (cpu_seconds(&cluster)? - cpu) * 1e6 / calls, found / calls);
    Ok(())
}
