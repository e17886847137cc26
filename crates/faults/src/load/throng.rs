//! Twenty creators who all grow at once, in every shard, until the operator deletes their objects at the end of the load.
//!
//! Their requests are not recorded. What matters is that no node runs out of memory.

use super::gluttons::remove;
use super::{Lane, create, script_name};
use anyhow::Result;
use futures_util::{StreamExt, stream};
use lanternfall_client::{Call, Client, ClusterFile};
use lanternfall_model::{Name, format_name};
use serde_json::json;
use std::time::Duration;

pub const NODE_MEMORY_BYTES: u64 = 1 << 30;
const THRONG: &str = "throng";
const SOURCE: &str = include_str!("../../scripts/throng.luau");
const CREATORS: usize = 20;
const WATCHED: usize = 40;
/// Each creator mostly does one of these.
const WAYS: [&str; 6] = ["mural", "watch", "post", "post", "sleep", "keep"];

pub async fn start(lane: &mut Lane, cluster: &ClusterFile) -> Result<()> {
    let mut creators = Vec::new();
    for number in 0..CREATORS {
        let token = lane.driver.http.make_creator(&format!("{THRONG}{number}")).await?;
        let creator = Client::connect(&cluster.with_token(token)).await?;
        creator.with_timeout(Duration::from_secs(60)).deploy(&script_name(THRONG), SOURCE).await?;
        creators.push(creator);
    }
    for (number, creator) in creators.into_iter().enumerate() {
        lane.spawn(move |mut lane| async move {
            let (driver, mut made) = (lane.driver.clone(), Vec::new());
            driver.stop.run_until_cancelled(grow(&mut lane, &creator, number, &mut made)).await;
            stream::iter(&made).for_each_concurrent(8, async |id| drop(remove(&driver.clients[0], id).await)).await;
        });
    }
    Ok(())
}

/// The first object that it makes takes no events, and its letters go there.
async fn grow(lane: &mut Lane, creator: &Client, number: usize, made: &mut Vec<Name>) {
    let mut murals: Vec<Name> = Vec::new();
    loop {
        let id = format_name!("{THRONG}{number}-{}-{}:0", lane.driver.run, made.len());
        let how = match WAYS[if lane.rng.u8(..4) == 0 { lane.rng.usize(..WAYS.len()) } else { number % WAYS.len() }] {
            _ if made.is_empty() => "trap",
            "watch" if murals.len() < WATCHED => "mural",
            how => how,
        };
        let watched = lane.rng.choose_multiple(&murals, if how == "watch" { WATCHED } else { 0 });
        let op = create(Some(THRONG), json!({"how": how, "trap": made.first(), "murals": watched}), &[]);
        made.push(id.clone());
        match creator.request(Call::new(id.clone(), op).timeout_ms(1_000)).await {
            Ok(_) => murals.extend((how == "mural").then_some(id)),
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}
