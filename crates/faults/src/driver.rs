//! Sends requests by the library and by HTTP, resends keyed ones to other nodes, and records every sending.

use crate::check::{GRACE, is_final};
use crate::http::{self, Http};
use crate::record::{Bound, Call, Entry, Recorder, Route};
use anyhow::Result;
use fastrand::Rng;
use futures_util::future::BoxFuture;
use lanternfall_client::{Client, ClusterFile, Options, Peek};
use lanternfall_model::protocol::{Key, Op, Outcome, Reply};
use lanternfall_model::{Code, MS, Map, Name, Packed};
use serde_json::Value as Json;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

const CLIENTS: usize = 3;
/// How long a keyed request is resent before its fate is left unknown.
const RESEND_TIME: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub struct Ask {
    pub token: u64,
    pub object: Name,
    pub op: Op,
    pub key: Option<String>,
    pub bound: Option<Bound>,
    pub timeout_ms: u32,
}

pub struct Driver {
    pub record: Recorder,
    pub http: Http,
    pub clients: Vec<Client>,
    /// Makes this run's ids and keys its own.
    pub run: String,
    /// Ends the load. Requests under way are still seen through.
    pub stop: CancellationToken,
    pub tasks: TaskTracker,
    /// Every object made so far.
    pub objects: Mutex<Vec<Name>>,
    /// Finished keyed requests, to be sent again long after.
    pub old_asks: Mutex<Vec<Ask>>,
    /// The same, of those whose key a node made.
    pub old_made_asks: Mutex<Vec<Ask>>,
    routes: Vec<Route>,
    next_token: AtomicU64,
}

pub fn event(name: &str, args: Json) -> Op {
    Op::Event { name: name.into(), args: Packed::from_json(&args), avatar: None, offer: None }
}

impl Driver {
    /// `via` maps nodes' addresses to those that the library should dial.
    pub async fn connect(cluster: &ClusterFile, via: Map<String, String>) -> Result<Arc<Driver>> {
        Driver::new(cluster, via).await.map(Arc::new)
    }

    /// Goes on with this run's ids and keys on another cluster, from the given record.
    pub async fn move_to(&self, cluster: &ClusterFile, entries: Vec<Entry>) -> Result<Arc<Driver>> {
        let (record, run, next_token) = (self.record.with_entries(entries), self.run.clone(), self.token().into());
        Ok(Arc::new(Driver { record, run, next_token, ..Driver::new(cluster, Map::default()).await? }))
    }

    async fn new(cluster: &ClusterFile, via: Map<String, String>) -> Result<Driver> {
        let http = Http::new(cluster)?;
        let mut clients = Vec::new();
        for _ in 0..CLIENTS {
            clients.push(Client::connect_with(cluster, Options { via: via.clone(), ..Options::default() }).await?);
        }
        let by_library = (0..http.nodes().len()).map(|at| Route::Library { client: at % CLIENTS });
        let routes = by_library.zip(http.nodes()).flat_map(|(library, node)| [library, Route::Http { node }]).collect();
        Ok(Driver {
            record: Recorder::default(),
            http,
            clients,
            run: format!("{:x}", SystemTime::UNIX_EPOCH.elapsed()?.as_millis() % (1 << 28)),
            stop: CancellationToken::new(),
            tasks: TaskTracker::new(),
            objects: Mutex::default(),
            old_asks: Mutex::default(),
            old_made_asks: Mutex::default(),
            routes,
            next_token: AtomicU64::new(1),
        })
    }

    /// Stops the load, and waits for what is under way.
    pub async fn finish(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    pub fn token(&self) -> u64 {
        self.next_token.fetch_add(1, Ordering::Relaxed)
    }

    /// Half of all routes are the library's, and half go by HTTP.
    pub fn route(&self, number: usize) -> Route {
        self.routes[number % self.routes.len()]
    }

    /// `op` gets the request's token.
    pub fn ask(&self, object: &Name, op: impl FnOnce(u64) -> Op) -> Ask {
        let token = self.token();
        Ask { token, object: object.clone(), op: op(token), key: None, bound: None, timeout_ms: 2_000 }
    }

    /// One sending. It also gives the key that a node made. A library call is queued before this returns.
    pub fn send(
        self: &Arc<Self>,
        ask: Ask,
        route: Route,
    ) -> impl Future<Output = Option<(Outcome, Option<String>)>> + use<> {
        let (driver, sent) = (self.clone(), self.record.now());
        let Ask { token, object, op, key, bound, timeout_ms } = ask;
        let patience = Duration::from_micros(u64::from(timeout_ms) * MS + GRACE);
        let keyed = key.is_some();
        let answer: BoxFuture<_> = match (route, bound) {
            (Route::Http { node }, _) => {
                let request = self.http.request(node, &object, &op, bound).query(&[("timeout_ms", timeout_ms)]);
                let (request, op) = (http::with_key(request, key.as_deref()), op.clone());
                Box::pin(async move { http::outcome_of(request, &op).await })
            }
            (Route::Library { client }, Some(Bound { max_age_ms, min_version })) => {
                let view = self.clients[client].peek(Peek { id: object.clone(), max_age_ms, min_version, timeout_ms });
                Box::pin(async { Some((view.await.map(|view| Reply::Object(view.into())), None)) })
            }
            (Route::Library { client }, None) => {
                let call = lanternfall_client::Call::new(object.clone(), op.clone()).timeout_ms(timeout_ms);
                let reply = self.clients[client]
                    .request(key.map(Key::Caller).into_iter().fold(call, |call, key| call.key(key)));
                Box::pin(async { Some((reply.await, None)) })
            }
        };
        async move {
            let answer = timeout(patience, answer).await.ok().flatten();
            let (done, mut outcome) = (driver.record.now(), answer.as_ref().map(|(outcome, _)| outcome.clone()));
            // Only the library gives a delete's version, and a resend may go either way.
            if let (Op::Delete, Some(Ok(Reply::Version(version)))) = (&op, &mut outcome) {
                *version = 0;
            }
            let call = Call { request: token, route, object, op, keyed, bound, timeout_ms, sent, done, outcome };
            driver.record.push(Entry::Call(call));
            answer
        }
    }

    /// Sends under a key, and again by other routes until there is a true outcome. It waits little for each, so
    /// several copies are often under way at once.
    pub async fn insist(self: &Arc<Self>, mut ask: Ask, mut route: Route, rng: &mut Rng) -> Option<Outcome> {
        ask.key = Some(format!("{}-{}", self.run, ask.token));
        let (answered, mut answers) = mpsc::unbounded_channel();
        let (began, mut patience_ms) = (Instant::now(), if rng.u32(..8) == 0 { 0 } else { 100 });
        // `refused` can be a transfer's one true outcome, but it also means only that a node could not pass it on.
        let (refusals, is_transfer) = (Arc::new(AtomicU64::new(0)), matches!(ask.op, Op::Transfer(_)));
        while began.elapsed() < RESEND_TIME && !(is_transfer && refusals.load(Ordering::Relaxed) >= 4) {
            let (answer, answered, refusals) = (self.send(ask.clone(), route), answered.clone(), refusals.clone());
            self.tasks.spawn(async move {
                match answer.await {
                    Some((outcome, _)) if is_final(&outcome) => drop(answered.send(outcome)),
                    Some((Err(error), _)) if error.code == Code::Refused => {
                        refusals.fetch_add(1, Ordering::Relaxed);
                    }
                    _ => {}
                }
            });
            if let Ok(outcome) = timeout(Duration::from_millis(patience_ms), answers.recv()).await {
                self.old_asks.lock().unwrap().push(ask);
                return outcome;
            }
            (route, patience_ms) = (self.route(rng.usize(..)), (patience_ms * 2).clamp(100, 1_000));
            ask.timeout_ms = 2_000;
        }
        None
    }

    /// Sends in one of the ways that a real client might.
    pub async fn perform(self: &Arc<Self>, mut ask: Ask, route: Route, rng: &mut Rng) -> Option<Outcome> {
        ask.timeout_ms = [30, 300, 1_000, 2_000, 2_000, 5_000][rng.usize(..6)];
        let is_read = matches!(&ask.op, Op::Get { .. })
            || matches!(&ask.op, Op::Event { name, .. } if name == "look" || name == "get");
        if !is_read && rng.bool() {
            return self.insist(ask, route, rng).await;
        }
        let Some((outcome, made_key)) = self.send(ask.clone(), route).await else {
            // A dead node refuses connections at once, and a lane should not spin on that.
            sleep(Duration::from_millis(100)).await;
            return None;
        };
        if !is_read && made_key.is_some() && (!is_final(&outcome) || rng.u32(..4) == 0) {
            let node = rng.choice(self.http.nodes()).expect("a cluster has nodes");
            let ask = Ask { key: made_key, timeout_ms: 5_000, ..ask };
            if is_final(&outcome) {
                self.old_made_asks.lock().unwrap().push(ask.clone());
            }
            self.tasks.spawn(self.send(ask, Route::Http { node }));
        }
        Some(outcome)
    }
}
