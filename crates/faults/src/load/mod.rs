//! The load: many small clients, called lanes, each of which works at one promise.
//!
//! A lane keeps to one route and waits for each answer. So the lanes of a paused node have requests waiting when it
//! wakes up, which is when it is most likely to answer wrongly, and the other lanes go on meanwhile.

mod attics;
pub mod backups;
mod followers;
pub mod furnaces;
mod gluttons;
mod market;
mod objects;
mod seedlings;
pub mod shops;
mod smiths;
pub mod throng;

use crate::cast;
use crate::driver::{Ask, Driver, event};
use crate::record::Route;
use anyhow::{Result, bail};
use fastrand::Rng;
use futures_util::future::try_join_all;
use lanternfall_client::ClusterFile;
use lanternfall_model::protocol::{Create, Op, Outcome};
use lanternfall_model::{Code, Items, Name, Packed};
pub use objects::{ERRAND_KINDS, errand, errand_objects, touch_registers};
use serde_json::Value as Json;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::sleep;

const SCRIPTS: [(&str, &str); 11] = [
    (cast::REGISTER, include_str!("../../scripts/register.luau")),
    (cast::OBSERVER, include_str!("../../scripts/observer.luau")),
    (cast::WATCHER, include_str!("../../scripts/watcher.luau")),
    (cast::BOOK, include_str!("../../scripts/book.luau")),
    (cast::ERRAND, ERRAND_SOURCE),
    (cast::COUNTER, include_str!("../../scripts/counter.luau")),
    (cast::ALARM, include_str!("../../scripts/alarm.luau")),
    (cast::STALL, include_str!("../../scripts/stall.luau")),
    (cast::SMITH, include_str!("../../scripts/smith.luau")),
    (cast::NURSERY, include_str!("../../scripts/nursery.luau")),
    (cast::FURNACE, include_str!("../../scripts/furnace.luau")),
];
const ERRAND_SOURCE: &str = include_str!("../../scripts/errand.luau");

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Something for every promise
    Everything,
    /// Purchases across servers, and nothing else
    Purchases,
}

/// Loads that run only if they are named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Extra {
    /// Odd values in state, stores, timers, sleeping handlers and failed sends. Use it with --restores
    Values,
    /// `_init`s and `_upgrade`s that have an effect, and then fail for a while
    Starts,
    /// A creator breeds sleeping handlers with large arguments
    Sleepers,
    /// A creator fills the line at an object whose `_init` never ends, and the operator's scripts then send to it
    Trap,
    /// A creator has 64 MiB of answers kept behind one slow call
    Hoard,
    /// A creator's timers need several times the core that their shard has
    Runaway,
    /// Twenty creators grow objects, watches, letters, sleepers, timers and stores, on nodes of 1 GiB
    Throng,
}

/// What a reading at rest sends to an object before it reads it.
pub fn closing_requests(id: &str) -> Vec<Op> {
    match cast::kind_of(id) {
        cast::ATTIC => vec![event("show", Json::Null)],
        cast::SEEDLING => vec![seedlings::water(), event("ping", Json::Null)],
        _ => Vec::new(),
    }
}

pub struct Lane {
    pub driver: Arc<Driver>,
    pub rng: Rng,
    route: Route,
    /// The mean wait between requests.
    pace: Duration,
    lanes: Arc<AtomicUsize>,
}

fn script_name(kind: &str) -> Name {
    format!("faults-{kind}").into()
}

pub fn create(script: Option<&str>, state: Json, items: &[(&str, u64)]) -> Op {
    let (script, state, items) = (script.map(script_name), Packed::from_json(&state), Items::of(items.iter().copied()));
    Op::Create(Box::new(Create { script, state, items, creator: None }))
}

impl Lane {
    pub fn first(driver: &Arc<Driver>, seed: u64, pace: Duration) -> Lane {
        Lane { driver: driver.clone(), rng: Rng::with_seed(seed), route: driver.route(0), pace, lanes: Arc::default() }
    }

    pub fn fork(&mut self) -> Lane {
        let route = self.driver.route(self.lanes.fetch_add(1, Ordering::Relaxed));
        Lane { driver: self.driver.clone(), rng: self.rng.fork(), route, pace: self.pace, lanes: self.lanes.clone() }
    }

    fn spawn<F: Future<Output: Send> + Send + 'static>(&mut self, work: impl FnOnce(Lane) -> F) {
        let lane = self.fork();
        self.driver.tasks.spawn(work(lane));
    }

    /// Waits a while, and says whether the load goes on.
    async fn next(&mut self) -> bool {
        if !self.pace.is_zero() {
            sleep(self.pace.mul_f64(2.0 * self.rng.f64())).await;
        }
        !self.driver.stop.is_cancelled()
    }

    pub fn id(&self, kind: &str, number: u64) -> Name {
        cast::id(kind, number, &self.driver.run)
    }

    pub fn any(&mut self, kind: &str, count: u64) -> Name {
        let number = self.rng.u64(..count);
        self.id(kind, number)
    }

    fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.rng.usize(..options.len())]
    }

    async fn perform(&mut self, object: &Name, op: impl FnOnce(u64) -> Op) -> Option<Outcome> {
        self.perform_ask(self.driver.ask(object, op)).await
    }

    async fn perform_ask(&mut self, ask: Ask) -> Option<Outcome> {
        self.driver.perform(ask, self.route, &mut self.rng).await
    }

    pub async fn insist(&mut self, object: &Name, op: impl FnOnce(u64) -> Op) -> Option<Outcome> {
        self.driver.insist(self.driver.ask(object, op), self.route, &mut self.rng).await
    }

    pub async fn make(&mut self, id: &Name, op: impl FnOnce(u64) -> Op) -> Result<()> {
        match self.insist(id, op).await {
            Some(Ok(_)) => self.driver.objects.lock().unwrap().push(id.clone()),
            outcome => bail!("could not make {id}: {outcome:?}"),
        }
        Ok(())
    }

    /// `op` gets each object's number and its request's token.
    pub async fn make_all(&mut self, kind: &str, count: u64, op: impl Fn(u64, u64) -> Op) -> Result<()> {
        for numbers in Vec::from_iter(0..count).chunks(64) {
            let make = |&number: &u64| {
                let (mut lane, op) = (self.fork(), &op);
                async move { lane.make(&lane.id(kind, number), |token| op(number, token)).await }
            };
            try_join_all(numbers.iter().map(make).collect::<Vec<_>>()).await?;
        }
        Ok(())
    }

    async fn deploy(&self, kind: &str, source: &str) -> Result<()> {
        self.driver.clients[0].with_timeout(Duration::from_secs(60)).deploy(&script_name(kind), source).await?;
        Ok(())
    }

    pub async fn deploy_scripts(&self) -> Result<()> {
        try_join_all(SCRIPTS.map(|(kind, source)| self.deploy(kind, source))).await?;
        Ok(())
    }

    pub async fn start_extra(&mut self, extra: Extra, cluster: &ClusterFile) -> Result<()> {
        match extra {
            Extra::Values => attics::start(self).await,
            Extra::Starts => seedlings::start(self).await,
            Extra::Throng => throng::start(self, cluster).await,
            greed => gluttons::start(self, cluster, greed).await,
        }
    }

    /// Makes the objects and starts the lanes, which run until `driver.stop`.
    pub async fn start(&mut self, mix: Mix) -> Result<()> {
        self.deploy_scripts().await?;
        market::start(self, mix).await?;
        if mix == Mix::Everything {
            objects::start(self).await?;
            shops::start(self).await?;
            smiths::start(self).await?;
            self.spawn(redeploy);
            self.spawn(resend_made_keys);
        }
        (0..4).for_each(|_| self.spawn(resend_old_keys));
        Ok(())
    }
}

async fn redeploy(mut lane: Lane) {
    lane.pace = Duration::from_millis(700);
    while lane.next().await {
        let source = ERRAND_SOURCE.replace("EDITION = 0", &format!("EDITION = {}", lane.driver.token()));
        if let Err(error) = lane.driver.clients[0].deploy(&script_name(cast::ERRAND), &source).await {
            assert!(matches!(error.code, Code::Timeout | Code::Refused | Code::Overloaded), "deploying: {error}");
        }
    }
}

/// A key's outcome must outlast failovers, restarts and the object itself.
async fn resend_old_keys(mut lane: Lane) {
    lane.pace = lane.pace.max(Duration::from_millis(5));
    while lane.next().await {
        let ask = lane.rng.choice(lane.driver.old_asks.lock().unwrap().iter()).cloned();
        if let Some(ask) = ask {
            lane.driver.send(ask, lane.route).await;
        }
    }
}

/// A key that a node made gives its one outcome for minutes, and `expired` after that.
async fn resend_made_keys(mut lane: Lane) {
    lane.pace = lane.pace.max(Duration::from_millis(5));
    while lane.next().await {
        let ask = lane.rng.choice(lane.driver.old_made_asks.lock().unwrap().iter()).cloned();
        if let (Some(ask), Some(node)) = (ask, lane.rng.choice(lane.driver.http.nodes())) {
            lane.driver.tasks.spawn(lane.driver.send(ask, Route::Http { node }));
        }
    }
}
