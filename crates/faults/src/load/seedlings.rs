//! Objects whose `_init` or `_upgrade` has an effect, and then fails for a few seconds.

use super::{Lane, create, script_name};
use crate::cast::{PLOT, SEEDLING};
use crate::driver::event;
use anyhow::Result;
use lanternfall_model::Packed;
use lanternfall_model::protocol::{Op, Write};
use serde_json::json;
use std::time::Duration;

const SOURCE: &str = include_str!("../../scripts/seedling.luau");
const UPGRADED: &str = "seedling-2";
const PLOTS: u64 = 16;
const SHAPES: [&str; 5] = ["caught_write", "slow_call", "call_back", "failing_call", "backing_off"];

pub fn water() -> Op {
    Op::Write(Write { set: Packed::from_json(&json!({"is_watered": true})), ..Write::default() })
}

pub async fn start(lane: &mut Lane) -> Result<()> {
    lane.deploy(SEEDLING, SOURCE).await?;
    lane.deploy(UPGRADED, &SOURCE.replace("state_version = 1", "state_version = 2")).await?;
    lane.make_all(PLOT, PLOTS, |_, _| create(Some(SEEDLING), json!({}), &[])).await?;
    for shape in SHAPES {
        for starts_in in ["_init", "_upgrade"] {
            lane.spawn(|lane| raise_seedlings(lane, shape, starts_in));
        }
    }
    Ok(())
}

async fn raise_seedlings(mut lane: Lane, shape: &str, starts_in: &str) -> Result<()> {
    let driver = lane.driver.clone();
    lane.pace = Duration::from_secs(1);
    while lane.next().await {
        let seedling = lane.id(SEEDLING, driver.token());
        let state = json!({"shape": shape, "starts_in": starts_in, "plot": lane.any(PLOT, PLOTS), "starts": 0});
        lane.make(&seedling, |_| create(Some(SEEDLING), state, &[])).await?;
        let (ping, route) = (|| driver.ask(&seedling, |_| event("ping", json!({}))), lane.route);
        if starts_in == "_upgrade" {
            driver.send(ping(), route).await;
            lane.insist(&seedling, |_| Op::SetScript { script: script_name(UPGRADED), init: false }).await;
        }
        // Each event is another try.
        for _ in 0..lane.rng.u32(1..4) {
            driver.send(ping(), route).await;
            lane.next().await;
        }
        lane.insist(&seedling, |_| water()).await;
    }
    Ok(())
}
