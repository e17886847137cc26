//! Floods that overload some shards and make their nodes hot. They are too many to record, so they are not checked:
//! what matters is what becomes of the other lanes' requests to those shards.

use super::{Lane, create};
use crate::cast::FURNACE;
use crate::driver::event;
use anyhow::Result;
use lanternfall_client::Call;
use serde_json::json;
use std::time::Duration;

/// With a burst every 50 ms, this is several times what a core can burn.
const BURST: usize = 1_000;

pub async fn start(lane: &mut Lane, count: u64) -> Result<()> {
    lane.make_all(FURNACE, count, |_, _| create(Some(FURNACE), json!({"burnt": 0}), &[])).await?;
    (0..count).for_each(|number| lane.spawn(|lane| stoke(lane, number)));
    Ok(())
}

async fn stoke(mut lane: Lane, number: u64) {
    let (id, clients) = (lane.id(FURNACE, number), &lane.driver.clients);
    // The lanes' own sessions carry the flood, so their requests are numbered among its refusals.
    let client = clients[number as usize % clients.len()].clone();
    let mut is_lit = true;
    lane.pace = Duration::from_millis(50);
    while lane.next().await {
        is_lit ^= lane.rng.u32(..if is_lit { 60 } else { 20 }) == 0;
        if is_lit {
            let burst = (0..BURST).map(|_| client.request(Call::new(id.clone(), event("burn", json!({})))));
            tokio::spawn(futures_util::future::join_all(burst));
        }
    }
}
