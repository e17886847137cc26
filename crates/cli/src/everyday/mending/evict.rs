//! `lanternfall evict`: deletes a creator's objects in a region, and keeps their items.
//!
//! Each round reads the region anew, so a change whose answer was lost is never made twice, and a run that stopped can be repeated.
//! Only a reading that finds none of the creator's objects ends the command with success.

use super::live::{World, persistently};
use crate::everyday::Common;
use crate::everyday::archive::check_operator;
use crate::everyday::backup::{progress, unexpected};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use lanternfall_model::archive::{Answer, Ask};
use lanternfall_model::limits::LIST_PAGE;
use lanternfall_model::mending::{Guard, Guarded};
use lanternfall_model::presence::check_bare;
use lanternfall_model::protocol::Transfer;
use lanternfall_model::{Code, Error, Items, Name, check_id, check_name, is_bare, region_of};
use std::time::Duration;

const ROUNDS: u32 = 10;
/// The pause after a round with failures grows by this much each time.
const PAUSE_STEP: Duration = Duration::from_millis(100);
const AT_ONCE: usize = 64;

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

/// What a round has done.
#[derive(Default)]
struct Round {
    found: usize,
    deleted: usize,
    failures: Vec<Error>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    let Args { region, creator, to } = &args;
    check_bare("region", region).and(check_name("creator", creator)).and(check_id(to))?;
    let client = common.client().await?;
    check_operator(&client, "evict")?;
    let world = World { client: &client, timeout_ms: common.timeout_ms as u32 };
    world.check_guards("evict")?;
    let Some(keeper) = persistently(async || world.view(to).await).await? else {
        bail!(Code::NotFound.because(format!("there is no object {to} to take the items")))
    };
    ensure!(
        !(args.may_evict(to) && keeper.creator == *creator),
        Code::Invalid.because(format!("{to} would be evicted too; name another object for the items"))
    );

    let (mut evicted, mut last_failure) = (0, None);
    // The last round only makes sure that the one before has left nothing.
    for round in 0..=ROUNDS {
        let Round { found, deleted, mut failures } = args.clear(world).await?;
        evicted += deleted;
        if found == 0 {
            let text = format!("evicted {evicted} objects of {creator} from {region}");
            common.answer(serde_json::json!({ "evicted": evicted }), text);
            return Ok(());
        }
        last_failure = failures.pop();
        if last_failure.is_some() && round < ROUNDS {
            tokio::time::sleep(PAUSE_STEP * (round + 1)).await;
        }
    }
    let why = last_failure.map_or_else(|| "new ones keep coming".into(), |error| error.message);
    bail!(Code::Partial.because(format!(
        "evicted {evicted} objects, but {creator} still has some in {region}: {why}. \
         Run `lanternfall creator suspend {creator}`, and then this again. If {to} is full, name another --to"
    )))
}

impl Args {
    fn may_evict(&self, id: &Name) -> bool {
        region_of(id) == self.region.as_str() && !is_bare(id) && !lanternfall_model::things::is_thing(id)
    }

    async fn clear(&self, world: World<'_>) -> Result<Round, Error> {
        let (mut round, mut after) = (Round::default(), Name::default());
        // Its length grows as the pages come.
        let progress = progress(0);
        loop {
            let list = || Ask::Tenants { creator: self.creator.clone(), after: after.clone() }.into_op();
            world.check_guards("evict")?;
            let page = persistently(async || world.ask(&self.region, list()).await).await?;
            let Some(Answer::Lives(lives)) = Answer::of(page) else { return Err(unexpected()) };
            let evictions = stream::iter(&lives).map(|(id, life)| self.evict(world, id, *life));
            round.found += lives.len();
            progress.inc_length(lives.len() as u64);
            for outcome in evictions.buffer_unordered(AT_ONCE).inspect(|_| progress.inc(1)).collect::<Vec<_>>().await {
                match outcome {
                    Ok(is_deleted) => round.deleted += usize::from(is_deleted),
                    Err(error) => round.failures.push(error),
                }
            }
            let Some((last, _)) = lives.last().filter(|_| lives.len() == LIST_PAGE) else {
                progress.finish_and_clear();
                return Ok(round);
            };
            after = last.clone();
        }
    }

    /// Says whether the object was still there. A delete fails while its object holds anything, so no item is lost.
    async fn evict(&self, world: World<'_>, id: &Name, life: u32) -> Result<bool, Error> {
        let Some(view) = world.view(id).await? else { return Ok(false) };
        let guard = Guard { life, state_version: None };
        if !view.items.is_empty() {
            let transfer = Transfer { to: self.to.clone(), give: view.items.counts(), take: Items::NONE };
            world.ask(id, guard.around(Guarded::Transfer(transfer))).await?;
        }
        world.ask(id, guard.around(Guarded::Delete)).await.map(|_| true)
    }
}
