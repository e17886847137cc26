//! Clients that follow objects, through the library and through server-sent events.

use super::Lane;
use crate::driver::Driver;
use crate::record::Entry;
use lanternfall_client::{Following, Update};
use lanternfall_model::{Name, NodeId, Packed};
use serde_json::Value as Json;
use std::sync::Arc;
use tokio_util::task::AbortOnDropHandle;

/// Follows the object's views both ways. The library's follower goes on after the load, to see the last version.
pub fn start(lane: &mut Lane, object: &Name) {
    let (follower, following) = (lane.driver.token(), follow(lane, object));
    lane.driver.record.push(Entry::Following { follower, object: object.clone() });
    tokio::spawn(record_updates(lane.driver.clone(), follower, following, true));
    let object = object.clone();
    lane.spawn(|mut lane| async move {
        while lane.next().await {
            let node = lane.rng.choice(lane.driver.http.nodes()).expect("a cluster has nodes");
            lane.driver.stop.run_until_cancelled(record_events(&lane.driver, node, &object)).await;
        }
    });
}

pub fn follow_emits(lane: &mut Lane, object: &Name) -> AbortOnDropHandle<()> {
    let following = follow(lane, object);
    AbortOnDropHandle::new(tokio::spawn(record_updates(lane.driver.clone(), lane.driver.token(), following, false)))
}

fn follow(lane: &mut Lane, object: &Name) -> Following {
    lane.driver.clients[lane.rng.usize(..lane.driver.clients.len())].follow(object)
}

async fn record_updates(driver: Arc<Driver>, follower: u64, mut following: Following, keep_views: bool) {
    while let Ok(update) = following.next().await {
        let at = driver.record.now();
        driver.record.push(match update {
            Update::View { id, version, object } if keep_views => {
                Entry::View { follower, at, object: id, version, state: object.map(|view| view.state.clone()) }
            }
            Update::Emit { id, data, .. } => Entry::Emit { follower, at, object: id, data },
            Update::Missed { .. } => Entry::Missed { follower },
            Update::View { .. } => continue,
        });
    }
}

/// One connection, until it breaks. Each counts as a follower of its own.
async fn record_events(driver: &Driver, node: NodeId, object: &Name) -> reqwest::Result<()> {
    let (mut response, follower, mut unread) = (driver.http.watch(node, object).await?, driver.token(), Vec::new());
    while let Some(chunk) = response.chunk().await? {
        unread.extend_from_slice(&chunk);
        while let Some(end) = unread.iter().position(|byte| *byte == b'\n') {
            let line: Vec<u8> = unread.drain(..=end).collect();
            let view: Json =
                line.strip_prefix(b"data:").and_then(|data| serde_json::from_slice(data).ok()).unwrap_or_default();
            if let Some(version) = view["version"].as_u64() {
                let (at, state) = (driver.record.now(), view.get("state").map(Packed::from_json));
                driver.record.push(Entry::View { follower, at, object: object.clone(), version, state });
            }
        }
    }
    Ok(())
}
