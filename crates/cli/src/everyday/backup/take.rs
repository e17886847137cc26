//! Taking a backup: freeze every shard, capture each, and then read the captures at leisure.

use super::partial::{Partial, destination};
use super::{ask_all, call, count, progress, register, unexpected};
use crate::everyday::Common;
use crate::everyday::window::Window;
use anyhow::Context;
use lanternfall_client::Client;
use lanternfall_model::backup::file::{Header, Summary, Writer};
use lanternfall_model::backup::{Backup, Captured, FREEZE_MS, PAGE_BYTES, Settlement};
use lanternfall_model::backup::{cover_the_world, freeze_ms, shard_addresses};
use lanternfall_model::protocol::Reply;
use lanternfall_model::{Code, Error, Name};
use std::collections::VecDeque;
use std::fmt;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};

const TRIES: u32 = 8;
const PAUSE_BETWEEN_TRIES: Duration = Duration::from_secs(1);
const BYTES_IN_FLIGHT: usize = 4 << 20;
/// One object's timers can make a page of megabytes, which takes this long on a slow line.
const PAGE_TIMEOUT_MS: u32 = 20_000;

#[derive(clap::Args)]
#[command(
    after_help = "It holds objects, items, stores, scripts, timers, watches, suspended handlers, scripts' messages that
are on their way, transfer history, idempotency keys, the list of tokens and revocations."
)]
pub struct Args {
    /// Where to write it. An existing file is replaced only by a complete backup
    file: PathBuf,
}

struct Attempt<'a> {
    client: &'a Client,
    shards: Vec<Name>,
    take: u64,
    timeout_ms: u32,
    /// What the file says of the credentials.
    header: &'a Header,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let path = destination(&args.file)?;
    let (client, timeout_ms) = (common.client().await?, common.timeout_ms as u32);
    let taken_with = Some(super::tokens::fingerprint(&common.cluster_file()?.token));
    // A restore is more cautious without it, so a gateway that is down stops no backup.
    let signer = common.http().and_then(|http| super::tokens::signer(&http)).ok();
    let header = &Header { taken_with, signer, ..Header::default() };
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let (mut tries, mut lapses) = (0, 0);
    let summary = loop {
        // The first round also finds the owners, and waits for any that is away.
        let round_ms = time_round(&client, timeout_ms).await?.min(time_round(&client, timeout_ms).await?);
        let freeze_ms = freeze_ms(round_ms, lapses);
        let take = getrandom::u64().expect("the system has randomness");
        let attempt = Attempt { client: &client, shards: shard_addresses(&client.map()), take, timeout_ms, header };
        let saved = tokio::select! {
            saved = attempt.save(&path, freeze_ms) => saved,
            _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
        };
        let failure = match saved {
            Ok(summary) => break summary,
            Err(failure) => failure,
        };
        // What this does not reach lapses by itself.
        _ = ask_all(&client, &attempt.shards, Backup::Abandon { take }, FREEZE_MS).await;
        if failure.is::<Lapsed>() && freeze_ms < FREEZE_MS {
            lapses += 1;
            tokio::time::sleep(Duration::from_millis(freeze_ms.into())).await;
            continue;
        }
        tries += 1;
        let may_pass = |error: &Error| error.code.is_worth_rerun();
        if tries == TRIES || !failure.downcast_ref().is_some_and(may_pass) {
            return Err(failure.context("no backup was written"));
        }
        eprintln!("{failure:#}; starting again");
        tokio::time::sleep(PAUSE_BETWEEN_TRIES).await;
    };
    common.answer(&summary, format!("saved {summary}"));
    Ok(())
}

async fn time_round(client: &Client, timeout_ms: u32) -> Result<u32, Error> {
    let started = Instant::now();
    count(client, timeout_ms).await.map(|_| started.elapsed().as_millis() as u32)
}

/// A longer freeze may succeed.
#[derive(Debug)]
struct Lapsed;

impl fmt::Display for Lapsed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the shards were not all frozen at once")
    }
}

fn lapsed_if(codes: &[Code], error: Error) -> anyhow::Error {
    if codes.contains(&error.code) { anyhow::Error::from(error).context(Lapsed) } else { error.into() }
}

impl Attempt<'_> {
    async fn capture(&self, ms: u32) -> anyhow::Result<Vec<Captured>> {
        let frozen = ask_all(self.client, &self.shards, Backup::Freeze { take: self.take, ms }, ms).await;
        frozen.map_err(|error| lapsed_if(&[Code::Timeout, Code::Refused], error))?;
        let replies = ask_all(self.client, &self.shards, Backup::Capture { take: self.take }, self.timeout_ms).await;
        let replies = replies.map_err(|error| lapsed_if(&[Code::Conflict], error))?;
        let captured = |reply| if let Reply::Captured(captured) = reply { Ok(*captured) } else { Err(unexpected()) };
        let captures = replies.into_iter().map(captured).collect::<Result<Vec<_>, _>>()?;
        anyhow::ensure!(cover_the_world(&captures), Code::Conflict.because("a shard was being split"));
        Ok(captures)
    }

    async fn save(&self, path: &Path, freeze_ms: u32) -> anyhow::Result<Summary> {
        let (partial, started) = (Partial::beside(path)?, Instant::now());
        let captures = self.capture(freeze_ms).await?;
        let paused_ms = started.elapsed().as_millis() as u64;
        let revoked = captures.iter().find_map(|it| it.directory.clone()).unwrap_or_default().revoked;
        let tokens = register::read(self.client).await?;
        let (unix_ms, revoked_tokens) = (jiff::Timestamp::now().as_millisecond(), revoked.into());
        let header = Header { unix_ms, revoked_tokens, tokens, ..self.header.clone() };
        let unwritable = || format!("cannot write {}", path.display());
        let mut writer = Writer::begin(BufWriter::new(partial.file()), header).with_context(unwritable)?;
        writer.summary.trades_paused_ms = paused_ms;
        let total = captures.iter().map(|it| it.objects).sum();
        let sizes = Vec::from_iter(captures.iter().map(|it| it.bytes.min(PAGE_BYTES)));
        let settlement = Settlement::of(captures);

        // The shards take turns, so that no capture lies unread for long enough to be freed.
        let mut waiting: VecDeque<_> = self.shards.iter().zip(sizes).map(|(shard, bytes)| (shard, 0, bytes)).collect();
        let (mut asked, mut window, progress) = (VecDeque::new(), Window::up_to(BYTES_IN_FLIGHT), progress(total));
        loop {
            while let Some((shard, at, bytes)) = waiting.pop_front_if(|_| window.has_room()) {
                let page = call(shard, Backup::Page { take: self.take, at }, self.timeout_ms.max(PAGE_TIMEOUT_MS));
                asked.push_back((shard, self.client.request(page), window.enter(bytes, Instant::now())));
            }
            let Some((shard, answer, place)) = asked.pop_front() else { break };
            let Reply::Page(mut page) = answer.await? else { return Err(unexpected().into()) };
            window.leave(place, Instant::now());
            waiting.extend(page.next.map(|at| (shard, at, page.bytes)));
            settlement.settle(&mut page);
            writer.write_page(*page).with_context(unwritable)?;
            progress.set_position(writer.summary.objects + writer.summary.scripts);
        }
        progress.finish_and_clear();
        let written = writer.summary.objects + writer.summary.scripts;
        anyhow::ensure!(written == total, "the owners captured {total} objects and scripts, and sent {written}");
        let (_, summary) = writer.finish().with_context(unwritable)?;
        partial.replace(path).map(|()| summary)
    }
}
