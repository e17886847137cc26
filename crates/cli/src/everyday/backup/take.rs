//! Taking a backup: have every shard log the same moment, and then read and write the shards side by side.

use super::clocks::Clocks;
use super::partial::{Partial, destination};
use super::reading::{Form, Reader};
use super::{PATIENCE, ask_all, call, earlier, lower_priority, on_a_thread, patiently, register};
use crate::everyday::Common;
use anyhow::Context;
use futures_util::future::join_all;
use lanternfall_client::Client;
use lanternfall_model::archive::{Ask, Changes};
use lanternfall_model::backup::file::{Header, PageText, Summary, Writer};
use lanternfall_model::backup::{
    Backup, Captured, Cut, Cutter, FREEZE_MS, KEEP_MS, Lists, Position, Round, Settlement, shard_addresses,
};
use lanternfall_model::directory::Directory;
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, MAP_OBJECT, slot_of};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

#[derive(clap::Args)]
#[command(
    after_help = "It holds objects, items, stores, scripts, timers, watches, suspended handlers, scripts' messages that
are on their way, transfer history, idempotency keys, the list of tokens and revocations."
)]
pub struct Args {
    /// Where to write it. An earlier backup of this world is replaced only by a complete one, and no other file is
    file: PathBuf,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let path = destination(&args.file)?;
    crate::replacing::check_backup(&path)?;
    // Most backups begin on a timer, and one that meets a restart of the whole cluster should not be lost.
    let (cluster, timeout_ms) = (common.cluster_file()?, common.timeout_ms as u32);
    let client = patiently(common.timeout(), async || common.connect(&cluster).await).await?;
    earlier::check(&path, &client, timeout_ms).await?;
    let header = header_of(common)?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (mut cutter, mut shards) = (Cutter::new(getrandom::u64()?), shard_addresses(&client.map()));
    let saving = async {
        let partial = Partial::beside(&path)?;
        let (cut, frozen_for) = cut_the_world(&client, &mut cutter, timeout_ms).await?;
        shards.clone_from(&cut.shards);
        // The threads that start from now on inherit this.
        lower_priority();
        let saving = save(&client, &cut, header, frozen_for, partial, &path);
        tokio::select! { saved = saving => saved, never = keep_alive(&client, &cut) => never }
    };
    let saved = tokio::select! {
        saved = saving => saved,
        _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
    };
    // A cut that this does not reach is dropped a minute later.
    _ = ask_all(&client, &shards, Backup::Abandon { take: cutter.take() }, FREEZE_MS).await;
    let summary = saved.context("no backup was written")?;
    common.answer(&summary, format!("saved {summary}"));
    Ok(())
}

/// What a backup says of the credentials that take it.
pub fn header_of(common: &Common) -> anyhow::Result<Header> {
    let taken_with = Some(super::tokens::fingerprint(&common.cluster_file()?.token));
    // A restore is more cautious without it, so a gateway that is down stops no backup.
    let signer = common.http().and_then(|http| super::tokens::signer(&http)).ok();
    Ok(Header { taken_with, signer, ..Header::default() })
}

/// Also returns the time from the last freeze to the last capture.
pub async fn cut_the_world(client: &Client, cutter: &mut Cutter, timeout_ms: u32) -> Result<(Cut, Duration), Error> {
    let mut last_round = Duration::ZERO;
    loop {
        let Round { pause_ms, shards, request } = cutter.next_round(&client.map());
        if pause_ms > 0 {
            tokio::time::sleep(Duration::from_millis(pause_ms.into())).await;
        }
        let began = Instant::now();
        let answers = Vec::from_iter(shards.iter().map(|id| client.request(call(id, request.clone(), timeout_ms))));
        let timed = answers.into_iter().map(async |answer| {
            let (outcome, took_ms) = (answer.await, began.elapsed().as_millis() as u32);
            // A request that found no owner in all its time is `refused`, like one that is worth another try.
            let is_down = |error: &Error| error.code == Code::Refused && took_ms >= timeout_ms;
            (
                outcome.map_err(
                    |error| if is_down(&error) { Code::Timeout.because(error.message.to_string()) } else { error },
                ),
                took_ms,
            )
        });
        if let Some(cut) = cutter.end_round(join_all(timed).await)? {
            return Ok((cut, last_round + began.elapsed()));
        }
        last_round = began.elapsed();
    }
}

/// Most shards of a large world wait minutes for their turn.
pub async fn keep_alive(client: &Client, cut: &Cut) -> ! {
    loop {
        let kept = ask_all(client, &cut.shards, Backup::Keep { take: cut.take }, KEEP_MS);
        _ = tokio::join!(kept, tokio::time::sleep(Duration::from_millis(KEEP_MS.into())));
    }
}

/// Adds the time, and what the cut's directory holds.
pub async fn header_at(client: &Client, cut: &Cut, header: Header) -> Result<(Header, Clocks), Error> {
    let clocks = Clocks::after_cut(client, &cut.shards).await?;
    let has_map = |(_, it): &(_, &Captured)| (it.first_slot..=it.last_slot).contains(&slot_of(MAP_OBJECT));
    let (shard, captured) = cut.shards.iter().zip(&cut.captures).find(has_map).expect("a cut covers the world");
    let Directory { map, revoked } = captured.directory.clone().unwrap_or_default();
    let (format, unix_ms) = (map.format.max(client.map().format), clocks.stamp_ms as i64);
    let Lists { tokens, wards, suspended_creators } =
        patiently(PATIENCE, async || register::lists_at_cut(client, shard, cut.take).await).await?;
    // A restore is more cautious without it, so a shard that is away just now stops no backup.
    let history_since_ms = ask_all(client, &cut.shards, Backup::Archive(Ask::HistorySince), FREEZE_MS).await.ok();
    let history_since_ms = history_since_ms.and_then(|replies| replies.into_iter().filter_map(Reply::count).max());
    let (format, revoked_tokens) = (lanternfall_world::backup_format(format), revoked.into());
    let world = client.world();
    Ok((
        Header {
            format,
            unix_ms,
            world,
            revoked_tokens,
            tokens,
            wards,
            suspended_creators,
            history_since_ms,
            ..header
        },
        clocks,
    ))
}

/// The pages of a backup's one file.
struct AsFile;

impl Form for AsFile {
    type Page = PageText;

    fn request(&self, take: u64, _: &Captured, after: Option<Position>) -> Backup {
        Backup::PageWithSerials { take, after }
    }

    fn page(Changes { mut page, .. }: Changes, settlement: &Settlement) -> std::io::Result<PageText> {
        settlement.settle(&mut page);
        Ok(PageText::of(page))
    }

    fn objects_in(page: &PageText) -> u64 {
        page.objects_and_scripts()
    }
}

async fn save(
    client: &Client,
    cut: &Cut,
    header: Header,
    frozen_for: Duration,
    partial: Partial,
    path: &Path,
) -> anyhow::Result<Summary> {
    let (header, _) = header_at(client, cut, header).await?;
    let unwritable = || format!("cannot write {}", path.display());
    let mut writer = Writer::begin(partial.output()?, header).with_context(unwritable)?;
    writer.summary.trades_paused_ms = frozen_for.as_millis() as u64;

    let (parts, mut read_parts) = mpsc::unbounded_channel();
    let reader = Reader::new(client, cut, Settlement::of(cut.captures.clone()), AsFile);
    let reading = reader.read_all(parts);
    let writing = on_a_thread(move || {
        while let Some(part) = read_parts.blocking_recv() {
            part.pages.into_iter().try_for_each(|page| writer.write_text(page))?;
        }
        writer.finish()
    });
    let ((), (_, summary)) = tokio::try_join!(reading, async { writing.await.with_context(unwritable) })?;
    let (partial, set_aside) = on_a_thread(move || partial.read_back().map(|set_aside| (partial, set_aside))).await?;
    if set_aside.is_empty() {
        earlier::keep(path, client)?;
    }
    partial.replace(path, &set_aside).map(|()| summary)
}
