//! Lanes for registers, books, errands, counters, alarms and nurseries.

use super::{Lane, create, followers};
use crate::cast::*;
use crate::driver::{Ask, event};
use crate::record::Bound;
use anyhow::Result;
use futures_util::future::join_all;
use lanternfall_model::protocol::{Op, Reply, Write};
use lanternfall_model::{Name, Packed};
use serde_json::json;

const REGISTERS: u64 = 8;
pub(super) const OBSERVERS: u64 = 8;
const COUNTERS: u64 = 4;
const ALARMS: u64 = 5;
const NURSERIES: u64 = 4;
/// A lane then moves to a new book or errand, which keeps their states small.
const BURSTS_PER_OBJECT: usize = 40;

pub const ERRAND_KINDS: [&str; 12] = [
    "read",
    "fresh_read",
    "count",
    "items",
    "read_all",
    "write",
    "keyed_write",
    "call",
    "trade",
    "all",
    "lock",
    "sleep",
];

fn new_register(token: u64) -> Op {
    create(Some(REGISTER), json!({"value": token}), &[])
}

fn set_value(token: u64, if_version: Option<u64>) -> Op {
    Op::Write(Write { set: Packed::from_json(&json!({"value": token})), add: Packed::NIL, if_version })
}

pub async fn start(lane: &mut Lane) -> Result<()> {
    let run = lane.driver.run.clone();
    let watcher = |number, _| create(Some(WATCHER), json!({"target": id(REGISTER, number % REGISTERS, &run)}), &[]);
    let counter = |number, _| create(Some(COUNTER), json!({"count": 0, "begun": 0, "locks": number % 2 == 0}), &[]);
    let alarm = |_, _| create(Some(ALARM), json!({"period_ms": 100, "ticks": 0, "sets": 0, "rings": 0}), &[]);
    lane.make_all(REGISTER, REGISTERS, |_, token| new_register(token)).await?;
    lane.make_all(WATCHER, 2 * REGISTERS, watcher).await?;
    lane.make_all(COUNTER, COUNTERS, counter).await?;
    lane.make_all(ALARM, ALARMS, alarm).await?;
    let nursery = |_, _| create(Some(NURSERY), json!({"bred": 0, "hatched": 0, "left": 0}), &[]);
    lane.make_all(NURSERY, NURSERIES, nursery).await?;
    for number in 0..REGISTERS {
        let register = lane.id(REGISTER, number);
        followers::start(lane, &register);
        // Only a few lanes for each, because the cost of checking linearizability grows fast with concurrency.
        for _ in 0..4 {
            lane.spawn(|lane| use_register(lane, register.clone(), number % 4 == 0));
        }
        for _ in 0..3 {
            lane.spawn(|lane| observe_register(lane, register.clone()));
        }
    }
    (0..8).for_each(|_| lane.spawn(fill_books));
    (0..5).for_each(|_| lane.spawn(run_errands));
    (0..3 * COUNTERS).for_each(|number| lane.spawn(|lane| count(lane, number % COUNTERS)));
    (0..ALARMS).for_each(|number| lane.spawn(|lane| set_alarms(lane, number)));
    (0..NURSERIES).for_each(|_| lane.spawn(breed));
    Ok(())
}

/// Changes each register once more, which every watch must then report.
pub async fn touch_registers(lane: &mut Lane) {
    for number in 0..REGISTERS {
        let register = lane.id(REGISTER, number);
        // The readings at rest will show a shard that does not answer.
        if lane.insist(&register, new_register).await.is_none()
            || lane.insist(&register, |token| set_value(token, None)).await.is_none()
        {
            return;
        }
    }
}

async fn use_register(mut lane: Lane, id: Name, deletes: bool) {
    let mut version = 0;
    while lane.next().await {
        let outcome = match lane.rng.u32(..100) {
            0 if deletes => {
                lane.insist(&id, |_| Op::Delete).await;
                lane.insist(&id, new_register).await
            }
            0..20 => lane.perform(&id, |token| set_value(token, None)).await,
            20..30 => lane.perform(&id, |token| set_value(token, Some(version))).await,
            30..40 => lane.perform(&id, |token| event("swap", json!({"token": token}))).await,
            40..60 => lane.perform(&id, |_| event("get", json!({}))).await,
            60..80 => lane.perform(&id, |_| Op::Get { items: true }).await,
            _ => {
                let bound = Bound { max_age_ms: lane.pick(&[50, 250]), min_version: lane.pick(&[0, version]) };
                lane.perform_ask(Ask { bound: Some(bound), ..lane.driver.ask(&id, |_| Op::Get { items: true }) }).await
            }
        };
        match outcome {
            Some(Ok(Reply::Version(seen) | Reply::Result { version: seen, .. })) => version = seen,
            Some(Ok(Reply::Object(view))) => version = view.version,
            _ => {}
        }
    }
}

async fn observe_register(mut lane: Lane, peer: Name) {
    // The same observers go on reading it, so that it has warm replicas and readers with a memory.
    let observers = [lane.any(OBSERVER, OBSERVERS), lane.any(OBSERVER, OBSERVERS)];
    while lane.next().await {
        let name = lane.pick(&["look", "look", "look", "look", "write", "call"]);
        let how = if name == "look" { lane.pick(&["read", "read", "read_all"]) } else { "read" };
        let (bound, other) = (lane.pick(&[None, Some(30), Some(250), Some(250)]), lane.any(REGISTER, REGISTERS));
        let args = |token| json!({"token": token, "peer": peer, "other": other, "how": how, "bound": bound, "timeout_ms": 700});
        let observer = &observers[lane.rng.usize(..2)];
        lane.perform(observer, |token| event(name, args(token))).await;
    }
}

/// Sends a burst without waiting between its requests. They leave in order.
async fn burst(lane: &mut Lane, asks: Vec<Ask>) {
    let (driver, route) = (&lane.driver, lane.route);
    let perform = |ask| {
        let mut rng = lane.rng.fork();
        async move { driver.perform(ask, route, &mut rng).await }
    };
    join_all(asks.into_iter().map(perform).collect::<Vec<_>>()).await;
}

async fn fill_books(mut lane: Lane) -> Result<()> {
    while lane.next().await {
        let book = lane.id(BOOK, lane.driver.token());
        let inbox = partner(&book, INBOX);
        lane.make(&inbox, |_| create(Some(BOOK), json!({"lines": []}), &[])).await?;
        lane.make(&book, |_| create(Some(BOOK), json!({"lines": [], "inbox": inbox}), &[])).await?;
        let _following = followers::follow_emits(&mut lane, &book);
        for _ in 0..BURSTS_PER_OBJECT {
            if !lane.next().await {
                break;
            }
            let names = ["append", "append", "picky", "picky", "post", "post", "post", "spoil"];
            let asks = (0..lane.rng.usize(1..8)).map(|_| {
                let name = lane.pick(&names);
                lane.driver.ask(&book, |token| event(name, json!({"token": token})))
            });
            let asks = asks.collect();
            burst(&mut lane, asks).await;
        }
    }
    Ok(())
}

pub async fn errand_objects(lane: &mut Lane) -> Result<(Name, Name)> {
    let errand = lane.id(ERRAND, lane.driver.token());
    let depot = partner(&errand, DEPOT);
    lane.make(&depot, |_| create(Some(ERRAND), json!({}), &[])).await?;
    lane.make(&errand, |_| create(Some(ERRAND), json!({"peer": depot}), &[("parcel", PLENTY)])).await?;
    Ok((errand, depot))
}

pub fn errand(token: u64, kind: &str, sleep_ms: u32, timeout_ms: u32, effect_first: bool) -> Op {
    let args = json!({
        "token": token, "kind": kind, "sleep_ms": sleep_ms, "timeout_ms": timeout_ms, "effect_first": effect_first
    });
    event("run", args)
}

async fn run_errands(mut lane: Lane) -> Result<()> {
    while lane.next().await {
        let (id, _) = errand_objects(&mut lane).await?;
        for _ in 0..BURSTS_PER_OBJECT {
            if !lane.next().await {
                break;
            }
            let asks = (0..lane.rng.usize(1..6)).map(|_| {
                let (kind, sleep_ms, timeout_ms) =
                    (lane.pick(&ERRAND_KINDS), lane.rng.u32(1..80), lane.pick(&[50, 2_000]));
                lane.driver.ask(&id, |token| errand(token, kind, sleep_ms, timeout_ms, token % 2 == 0))
            });
            let asks = asks.collect();
            burst(&mut lane, asks).await;
        }
    }
    Ok(())
}

async fn count(mut lane: Lane, number: u64) {
    let id = lane.id(COUNTER, number);
    while lane.next().await {
        let args = json!({"effect_first": lane.rng.bool(), "sleep_ms": lane.rng.u32(1..10)});
        lane.perform(&id, |_| event("add", args)).await;
    }
}

async fn set_alarms(mut lane: Lane, number: u64) {
    let id = lane.id(ALARM, number);
    while lane.next().await {
        let delay_ms = lane.rng.u32(10..600);
        lane.perform(&id, |token| event("set", json!({"token": token, "delay_ms": delay_ms}))).await;
    }
}

async fn breed(mut lane: Lane) {
    while lane.next().await {
        let id = lane.any(NURSERY, NURSERIES);
        lane.perform(&id, |token| event("breed", json!({"token": token}))).await;
    }
}
