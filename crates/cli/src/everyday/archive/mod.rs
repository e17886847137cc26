//! `lanternfall archive`, and the folder that it keeps. `lanternfall_model::archive` has the protocol, and `docs/archive.md`
//! the files.
//!
//! `copying` fills the history, `catalog` says what it should hold, and `audit` searches it. `taking` adds to the backups, `chain` reads them, and `pruning` removes
//! what is too old.

pub mod audit;
mod backups;
mod catalog;
pub mod chain;
mod copying;
pub mod folder;
mod frames;
mod history;
pub mod meeting;
mod pruning;
pub mod searching;
mod sorting;
mod taking;

use super::Common;
use super::uplink::Uplink;
use crate::terminal::warn;
use anyhow::Context;
use folder::Folder;
use lanternfall_client::Client;
use lanternfall_model::archive::{Ask, Part};
use lanternfall_model::{Code, Error, Format};
use std::path::PathBuf;
use std::time::Duration;
use taking::Taker;
use tokio::signal::unix::{SignalKind, signal};

/// The pause after a failure doubles from the first of these to the second, since each try at a backup freezes the world.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(16));
const YEAR_S: u64 = 365 * 86_400;

#[derive(clap::Args)]
#[command(after_help = "It runs until it is stopped. Copy the folder off the site with any tool.
Example:\n  lanternfall archive /backups/world")]
pub struct Args {
    /// The archive's folder, which serves one world
    dir: PathBuf,
    #[command(flatten)]
    plan: Plan,
    // Suits a timer or a test. Off because shards keep only so many unread rows, and a run that stays finds no gap. Not
    // measured. See journal/archive.md.
    /// Take one backup, catch up with the history, and end
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, clap::Args)]
struct Plan {
    /// How often to take a whole backup
    #[arg(long, value_name = "S", default_value_t = 3_600, value_parser = clap::value_parser!(u64).range(1..=YEAR_S))]
    backup_every_s: u64,
    /// How often to save what has changed, between whole backups
    #[arg(long, value_name = "S", default_value_t = 300, value_parser = clap::value_parser!(u64).range(1..=YEAR_S))]
    increment_every_s: u64,
    /// How long to keep history and backups. The folder remembers it [default for a new folder: 30]
    #[arg(long, value_name = "DAYS", value_parser = days)]
    keep_days: Option<f64>,
    /// Share the work among N processes that see the same folder. The first says when to take a backup
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
}

fn days(text: &str) -> Result<f64, &'static str> {
    let days = text.parse().ok().filter(|days: &f64| days.is_finite() && *days >= 0.0);
    days.ok_or("give a number of days that is not negative")
}

/// An RFC 3339 time or a backup's name, in Unix milliseconds.
pub fn moment(text: &str) -> Result<u64, &'static str> {
    if let Some(unix_ms) = backups::time_of(text) {
        return Ok(unix_ms);
    }
    // ISO 8601 reads `T08-15` as eight o'clock at an offset of 15 hours.
    let clock = text.split_once(['T', 't', ' ']).map_or("", |(_, clock)| clock);
    let time = text.parse::<jiff::Timestamp>().ok().filter(|_| clock.find(['+', '-']).is_none_or(|at| at >= 4));
    let time = time.ok_or("give a time with its offset, such as 2027-01-10T08:30:00Z")?;
    Ok(time.as_millisecond().try_into().unwrap_or(0))
}

/// Says which archive asks, if the cluster can tell archives apart.
fn ask_as(reader: u64, format: Format, ask: Ask) -> Ask {
    match ask {
        _ if lanternfall_world::knows_one_archive(format) => ask,
        Ask::Begin => Ask::BeginFor { reader },
        Ask::Rows { slots, after } => Ask::RowsFor { reader, slots, after },
        ask => ask,
    }
}

pub fn check_operator(client: &Client, command: &str) -> Result<(), Error> {
    if client.holder().role != lanternfall_model::Role::Operator {
        return Err(Code::Denied.because(format!("only an operator can {command}")));
    }
    Ok(())
}

pub async fn run(Args { dir, plan, once }: Args, common: &Common) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let uplink = Uplink::open(common, common.timeout()).await?;
    check_operator(&uplink.client(), "archive")?;
    let folder = Folder::create(&dir, uplink.world)?;
    let _locks = folder.lock(plan.part)?;
    match folder.take_over(plan.part, plan.keep_days) {
        Ok(label) if label.keep_days.is_some() => {}
        Ok(_) => warn("warning: nothing is pruned from this folder until you give --keep-days once"),
        // A full disk may have room once the first part has pruned.
        Err(failure) if plan.part.is_first() => warn(format_args!("warning: {failure:#}")),
        Err(failure) => return Err(failure),
    }
    let mut taker = Taker::new(&uplink, &folder, plan);
    let work = async {
        if once {
            // The second try reports any failure, and by then the backup has pruned.
            _ = copying::catch_up(&uplink, &folder, plan.part).await;
            let taken = taker.take_one().await.context("no backup was written")?;
            copying::catch_up(&uplink, &folder, plan.part).await?;
            common.answer(&taken, &taken);
            return Ok(());
        }
        let copying = keep_trying("the history", async || copying::follow(&uplink, &folder, plan.part).await);
        let taking = keep_trying("a backup", async || taker.take_when_due().await.map(|it| common.answer(&it, &it)));
        tokio::try_join!(copying, taking, uplink.keep_up()).map(drop)
    };
    let ended = tokio::select! {
        ended = work => ended,
        _ = interrupt.recv() => stopped(once),
        _ = terminate.recv() => stopped(once),
    };
    taker.abandon().await;
    ended
}

fn stopped(once: bool) -> anyhow::Result<()> {
    if once { Err(anyhow::anyhow!("interrupted")) } else { Ok(()) }
}

/// A cluster's troubles pass, and so may a full disk. Only a token that is refused or a folder of another past cannot.
async fn keep_trying(what: &str, mut work: impl AsyncFnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut pause = PAUSES.0;
    loop {
        let Err(failure) = work().await else {
            pause = PAUSES.0;
            continue;
        };
        if failure.downcast_ref::<Error>().is_some_and(|error| matches!(error.code, Code::Denied | Code::Invalid)) {
            return Err(failure);
        }
        warn(format_args!("warning: {what} could not be saved, and will be tried again: {failure:#}"));
        tokio::time::sleep(pause).await;
        pause = PAUSES.1.min(2 * pause);
    }
}
