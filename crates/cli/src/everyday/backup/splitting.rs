//! Splits an empty cluster's shards before a large restore.
//!
//! The director would split them anyway as they fill, and every member would then have to load and divide each. That was two
//! thirds of the servers' work in a restore of ten million objects (journal/archive.md).

use crate::everyday::Common;
use lanternfall_client::{Call, Client};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{MAP_OBJECT, Slot};
use lanternfall_world::Resources;
use std::time::Duration;

/// About how much more an object takes in its shard than in a backup's file.
const OBJECT_BYTES: u64 = 150;
/// Once each node has this many, the director lets shards grow larger.
const ENOUGH_PER_NODE: usize = 12;
/// Shards do not split while a member is down. The restore then goes on with those that there are.
const PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(100);

/// How much data the shards will count.
pub fn world_bytes(file_bytes: u64, objects: u64) -> u64 {
    file_bytes + OBJECT_BYTES * objects
}

/// It only saves time, so a failure is no error. The client is replaced by one that has the new map.
pub async fn split_for(world_bytes: u64, client: &mut Client, common: &Common) {
    _ = tokio::time::timeout(PATIENCE, halve_while_too_few(world_bytes, client, common)).await;
}

async fn halve_while_too_few(world_bytes: u64, client: &mut Client, common: &Common) -> anyhow::Result<()> {
    loop {
        let map = client.map();
        let is_small = world_bytes / map.shards.len() as u64 <= Resources::default().split_bytes;
        if is_small || map.shards.len() >= ENOUGH_PER_NODE * map.nodes.len() {
            return Ok(());
        }
        let wide = map.slot_ranges().filter(|(first, last)| first < last);
        let mut cuts = Vec::from_iter(wide.map(|(first, last)| first.midpoint(last) + 1));
        // A shard is not cut until it has finished its last split.
        while !cuts.is_empty() {
            let version = ask_for(&cuts, client).await?;
            // Asking again for a cut that has been made would give that one slot a shard of its own.
            tokio::time::sleep(POLL).await;
            while client.map().version < version {
                // A client that is connected hears of a new map only seconds later.
                *client = common.client().await?;
                tokio::time::sleep(POLL).await;
            }
            let map = client.map();
            cuts.retain(|slot| map.shard_at(*slot).first_slot != *slot);
        }
    }
}

/// Asks for shards that begin at these slots, and returns the version of a map with all that have been made.
async fn ask_for(cuts: &[Slot], client: &Client) -> anyhow::Result<u64> {
    let mut version = 0;
    for slot in cuts {
        let reply = client.request(Call::new(MAP_OBJECT, Op::Admin(Box::new(Admin::Isolate(*slot))))).await?;
        let Reply::Administered { map_version, .. } = reply else { return Err(super::unexpected().into()) };
        version = map_version;
    }
    Ok(version)
}
