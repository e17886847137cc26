//! `lanternfall shard`, and what `status` says of placement.

use super::Common;
use crate::terminal::{note_only_reads, say_json, say_table, time};
use lanternfall_gateway::{ListedShard, Placement, RegionLoad, ShardList};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, Name, check_id, region_of, slot_of};
use serde_json::json;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MOVES_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print each shard with its owner, CPU, bytes and hottest region, and why it last moved
    List,
    /// Give an object's region a shard of its own, as before a concert. Shards never merge again
    Split {
        /// An object, or just its region. Neither need exist yet
        id: Name,
    },
}

pub async fn run(Args { action }: Args, common: &Common) -> anyhow::Result<()> {
    match action {
        Action::List => list(common),
        Action::Split { id } => split(&id, common).await,
    }
}

fn listed(common: &Common) -> anyhow::Result<Vec<ListedShard>> {
    let lacks_many =
        |list: &ShardList| 2 * list.shards.iter().filter(|it| it.owner.is_none()).count() >= list.shards.len();
    Ok(common.http()?.get_best("/v1/cluster/shards", &[], lacks_many)?.shards)
}

fn megabytes(bytes: u64) -> String {
    format!("{:.1} MB", bytes as f64 / 1e6)
}

fn list(common: &Common) -> anyhow::Result<()> {
    note_only_reads();
    let mut shards = listed(common)?;
    shards.sort_by_key(|it| it.shard);
    if common.json {
        shards.iter().for_each(say_json);
        return Ok(());
    }
    let row = |ListedShard { shard, members, owner, load, last_move, .. }: &ListedShard| {
        let load = load.as_ref();
        let hottest = load.and_then(|load| load.hottest.first());
        [
            Some(shard.to_string()),
            owner.map(|node| node.to_string()),
            Some(Vec::from_iter(members.iter().map(ToString::to_string)).join(",")),
            load.and_then(|load| load.cpu_percent).map(|percent| format!("{percent:.1}%")),
            load.map(|load| megabytes(load.bytes)),
            load.map(|load| load.objects.to_string()),
            hottest.map(|it| format!("{} ({}%)", it.region, it.percent)),
            last_move.as_ref().map(|it| it.why.trim_start_matches(&format!("shard {shard} ")).to_owned()),
        ]
        .map(|cell| cell.unwrap_or("-".into()))
    };
    let heading = ["SHARD", "OWNER", "MEMBERS", "CPU", "BYTES", "OBJECTS", "HOTTEST REGION", "LAST MOVE"];
    say_table(heading, shards.iter().map(row));
    Ok(())
}

/// The director makes one cut at a time, and the region may need one on each side.
async fn split(id: &str, common: &Common) -> anyhow::Result<()> {
    check_id(id)?;
    let (client, region, slot, began) = (common.client().await?, region_of(id), slot_of(id), Instant::now());
    loop {
        client.request(common.call(MAP_OBJECT, Op::Admin(Box::new(Admin::Isolate(slot))))).await?;
        let is_alone = |it: &ListedShard| (it.first_slot, it.last_slot) == (slot, slot);
        if let Some(ListedShard { shard, owner: Some(node), .. }) = listed(common)?.into_iter().find(is_alone) {
            common.answer(
                json!({ "region": region, "shard": shard, "node": node }),
                format_args!("region {region} has shard {shard} to itself, on node {node}"),
            );
            return Ok(());
        } else if began.elapsed() > common.timeout() {
            let advice =
                "A shard splits only while all its members are up, and none is being replaced. It is safe to try again";
            Err(Code::Timeout.because(format!("region {region} has no shard of its own yet. {advice}")))?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// What no split or move can cure.
pub fn warnings(placement: &Placement) -> Vec<String> {
    let hot = placement.hot_regions.iter().map(|RegionLoad { region, node, amount, .. }| {
        format!(
            "region {region} is too hot for one core: it uses {amount}% of node {node}'s. A region is never divided, so spread \
             its objects over several. `lanternfall top` lists them"
        )
    });
    let large = placement.large_regions.iter().map(|RegionLoad { region, shard, amount, .. }| {
        format!(
            "region {region} has {}, which is over half of what shard {shard} may hold. A region is never divided, so spread \
             its objects over several, or give the nodes more memory",
            megabytes(*amount)
        )
    });
    let Placement { nodes_at_bound, shards_max, .. } = placement;
    let bound = nodes_at_bound.first().map(|node| {
        format!(
            "{} nodes, such as node {node}, have {shards_max} shards, so theirs split no further. Add nodes",
            nodes_at_bound.len()
        )
    });
    hot.chain(large).chain(bound).collect()
}

/// Oldest first.
pub fn latest_moves(placement: &Placement) -> impl Iterator<Item = String> {
    placement.moves.iter().take(MOVES_SHOWN).rev().map(|it| format!("{}  {}", time(it.unix_ms), it.why))
}
