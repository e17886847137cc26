//! `lanternfall evict`: deletes a creator's objects in a region, and keeps their items.

use super::live::{World, persistently};
use crate::everyday::Common;
use crate::everyday::archive::check_operator;
use crate::everyday::backup::progress;
use anyhow::{Result, bail};
use lanternfall_gateway::Eviction;
use lanternfall_model::{Code, Name};
use std::time::Duration;

const ROUNDS: u32 = 10;
/// The pause after a round with failures grows by this much each time.
const PAUSE_STEP: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "Revoke the creator's token for the region first. It skips players' things, and is safe to run again.
Example:\n  lanternfall evict wren-1 --creator wren --to wren"
)]
pub struct Args {
    /// The region to clear
    region: Name,
    /// Whose objects to delete
    #[arg(long, value_name = "NAME")]
    creator: Name,
    /// The object that gets their items
    #[arg(long, value_name = "ID")]
    to: Name,
}

pub async fn run(Args { region, creator, to }: Args, common: &Common) -> Result<()> {
    let client = common.client().await?;
    check_operator(&client, "evict")?;
    let world = World { client: &client, timeout_ms: common.timeout_ms as u32 };
    let eviction = Eviction { region, creator, to, ask: |id: Name, op| async move { world.ask(&id, op).await } };
    let Eviction { region, creator, to, .. } = &eviction;
    persistently(async || eviction.check(client.map().format).await).await?;

    // The bar's length grows as the pages come.
    let (mut evicted, mut last_failure, progress) = (0, None, progress(0));
    // The last round only makes sure that the one before has left nothing.
    for round in 0..=ROUNDS {
        let mut next = Some(Name::default());
        last_failure = None;
        while let Some(after) = next {
            let page = persistently(async || eviction.page(after.clone()).await).await?;
            if after.is_empty() && page.found == 0 {
                progress.finish_and_clear();
                let text = format!("evicted {evicted} objects of {creator} from {region}");
                common.answer(serde_json::json!({ "evicted": evicted }), text);
                return Ok(());
            }
            progress.inc_length(page.found as u64);
            progress.inc(page.found as u64);
            (evicted, last_failure, next) = (evicted + page.evicted, page.failure.or(last_failure), page.next);
        }
        if last_failure.is_some() && round < ROUNDS {
            tokio::time::sleep(PAUSE_STEP * (round + 1)).await;
        }
    }
    progress.finish_and_clear();
    let why = last_failure.map_or_else(|| "new ones keep coming".into(), |error| error.message);
    bail!(Code::Partial.because(format!(
        "evicted {evicted} objects, but {creator} still has some in {region}: {why}. \
         Run `lanternfall creator suspend {creator}`, and then this again. If {to} is full, name another --to"
    )))
}
