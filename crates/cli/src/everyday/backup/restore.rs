//! Restoring a backup. The file is read whole before the cluster is touched, and no script runs until the world is whole.

use super::sending::{TIMEOUT_MS, call_of, send_all};
use super::{aside, call, count, on_a_thread, progress, register, splitting, tokens};
use crate::everyday::archive::chain::{Assembled, Moment};
use crate::everyday::archive::meeting::Meeting;
use crate::everyday::http::Http;
use crate::everyday::mending::erase::erase_again;
use crate::everyday::mending::erased::{Erased, Erasures};
use crate::everyday::mending::live::World;
use crate::everyday::{Common, archive, load};
use crate::terminal::{time, warn};
use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanternfall_client::{Call, Client};
use lanternfall_model::archive::{Part, Stage};
use lanternfall_model::backup::file::{Header, Summary};
use lanternfall_model::backup::{Backup, CLAIMED, Request, Restore};
use lanternfall_model::{Code, Error, ShardMap};
use serde::Serialize;
use std::fs::File;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);
const STOPPED: &str = "the restore stopped part of the way; run it again on a new, empty cluster";

/// Advice about tokens, and the way to the gateways with the token that now works.
type Notice = (Option<String>, Http);

#[derive(clap::Args)]
#[command(after_help = "The cluster refuses requests for objects until this has finished.
Old tokens are retired. If yours is one, a new one is written to the cluster's file.")]
pub struct Args {
    /// A file from `lanternfall backup`, - for standard input, or a folder from `lanternfall archive`
    #[arg(value_name = "FILE|DIR")]
    file: PathBuf,
    /// Take the archive's last backup that holds nothing later than this RFC 3339 time [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = archive::moment)]
    at: Option<u64>,
    /// Share an archive's restore among N processes, which must all run at once
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    part: Part,
    // Saves handing out new tokens, a gain that was not measured. Off because a token that leaked and was revoked after
    // the backup would work again. Turn it on if none was, or you know which to revoke again. See
    // journal/restored-tokens.md.
    /// Let the old tokens work, if the cluster has the old credentials. Any that was revoked after the backup works again
    #[arg(long)]
    keep_tokens: bool,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Restored<'a> {
    time: String,
    unix_ms: u64,
    #[serde(flatten)]
    summary: &'a Summary,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    if !args.file.is_dir() {
        // It is opened once, since a later backup may take its path meanwhile.
        let file = load::open(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
        ensure!(args.part == Part::WHOLE, "only an archive's folder can be restored in parts");
        let (file_bytes, restore) = (file.metadata()?.len(), Restore::read(file)?);
        check_time(&restore.header, args.at)?;
        return fill((restore, file_bytes, Erased::default()), common.client().await?, &mut None, &args, common).await;
    }
    let (moment, part, erasures) = (Moment::choose(&args.file, args.at)?, args.part, Erasures::read(&args.file)?);
    let client = common.client().await?;
    archive::check_operator(&client, "restore")?;
    let mut meeting =
        if part.count > 1 { Some(Meeting::join(&client, common.http()?, moment.take(), part).await?) } else { None };
    let read = move || {
        let Assembled { file, slots, erased } = moment.assemble(part, &erasures)?;
        let (file_bytes, mut restore) = (file.metadata()?.len(), Restore::read(file)?);
        restore.share(slots);
        anyhow::Ok((restore, file_bytes, erased))
    };
    let restored = async { fill(on_a_thread(read).await?, client, &mut meeting, &args, common).await }.await;
    if let Some(meeting) = meeting.filter(|_| restored.is_err()) {
        meeting.fail().await;
    }
    restored
}

/// A file has only one moment.
pub fn check_time(header: &Header, at_ms: Option<u64>) -> anyhow::Result<()> {
    let unix_ms = header.unix_ms.try_into().unwrap_or(0);
    ensure!(at_ms.is_none_or(|at_ms| unix_ms <= at_ms), "the backup is of {}, which is later than --at", time(unix_ms));
    Ok(())
}

async fn check_cluster(client: &Client, header: &Header, common: &Common) -> Result<(), Error> {
    let (format, newest) = (header.format, lanternfall_world::backup_format(client.map().format));
    if format > newest {
        let advice = "upgrade its nodes, and run `lanternfall upgrade finish` first";
        let message = format!("the backup has format {format}, and this cluster takes up to {newest}: {advice}");
        return Err(Code::Conflict.because(message));
    }
    if let found @ 1.. = count(client, common.timeout_ms as u32).await? {
        let message = format!("a restore needs an empty cluster, and this one has {found} objects and scripts");
        return Err(Code::Exists.because(message));
    }
    Ok(())
}

async fn meet(meeting: &mut Option<Meeting>, stage: Stage) -> anyhow::Result<()> {
    if let Some(meeting) = meeting { meeting.after(stage).await } else { Ok(()) }
}

/// Makes calls of which none may fail.
async fn send_surely(client: &Client, calls: Vec<Call>) -> anyhow::Result<()> {
    match send_all(client, calls.into_iter().map(Ok), &ProgressBar::hidden()).await?.pop() {
        Some((_, Err(error))) => Err(error.into()),
        _ => Ok(()),
    }
}

/// Returns what the operator must be told. The client may be replaced by one with a new token.
async fn settle_tokens(client: &mut Client, header: &Header, args: &Args, common: &Common) -> anyhow::Result<Notice> {
    let settled = tokens::settle(header, args.keep_tokens, client.clone(), common).await?;
    *client = settled.client;
    send_surely(client, settled.calls).await?;
    Ok((settled.advice, settled.http))
}

async fn send_stages(
    client: &Client,
    restore: &mut Restore<File>,
    meeting: &mut Option<Meeting>,
) -> anyhow::Result<()> {
    let progress = progress(restore.plan(&client.map()));
    loop {
        let refused = match restore.next_stage(&client.map()) {
            Some(stage) => Some(send_all(client, stage.map(|request| request.map(call_of)), &progress).await?),
            None => None,
        };
        let Some(refused) = refused else {
            let Some(stage) = restore.pass_meeting() else { break };
            meet(meeting, stage).await?;
            continue;
        };
        // The map that tells of a split is on its way.
        if refused.iter().any(|(_, outcome)| outcome.as_ref().is_err_and(|error| error.code == Code::Conflict)) {
            tokio::time::sleep(PAUSE_BETWEEN_TRIES).await;
        }
        refused.into_iter().for_each(|(call, outcome)| restore.note_undone((call.object, call.op), &outcome));
    }
    progress.finish_and_clear();
    Ok(())
}

async fn fill(
    (mut restore, file_bytes, erased): (Restore<File>, u64, Erased),
    mut client: Client,
    meeting: &mut Option<Meeting>,
    args: &Args,
    common: &Common,
) -> anyhow::Result<()> {
    let is_first = args.part.is_first();
    check_cluster(&client, &restore.header, common).await?;
    if !erased.avatars.is_empty() {
        World { client: &client, timeout_ms: TIMEOUT_MS }.check_guards("restore")?;
    }
    meet(meeting, Stage::Read).await.context("nothing was restored")?;
    if is_first {
        // The count alone lets two runs begin at once, or one wake in the world that another has restored.
        client.request(call(&CLAIMED, Backup::ClaimForRestore, TIMEOUT_MS)).await?;
        let own_bytes = splitting::world_bytes(file_bytes, restore.summary.objects);
        splitting::split_for(own_bytes * u64::from(args.part.count), &mut client, common).await;
    }
    let stages = async {
        let mut notice = None;
        if is_first {
            tell_every_shard(&client, |map| restore.beginning(map)).await?;
            tell_every_shard(&client, |map| restore.terms(map)).await?;
            if args.file.is_dir() {
                tell_every_shard(&client, |map| restore.age_of_archive(map)).await?;
            }
            // Other parts need their tokens until they have done all.
            if meeting.is_none() {
                notice = Some(settle_tokens(&mut client, &restore.header, args, common).await?);
            } else if args.keep_tokens {
                send_surely(&client, register::lifted_bans(&restore.header)).await?;
            }
            // The backup's own marks could lift a ban that the operator has just made in the new cluster.
            let banned = [client.suspended().await?, restore.header.suspended_creators.clone()].concat();
            send_surely(&client, banned.into_iter().map(register::ban).collect()).await?;
        }
        meet(meeting, Stage::Begun).await?;
        send_stages(&client, &mut restore, meeting).await?;
        // Once the restore has finished, a backup may replace the only other copy of these.
        let kept = aside::keep(&restore.set_aside, &args.file)?;
        if is_first {
            if notice.is_none() {
                notice = Some(settle_tokens(&mut client, &restore.header, args, common).await?);
            }
            tell_every_shard(&client, |map| restore.ending(map)).await?;
        }
        anyhow::Ok((notice, kept))
    };
    let (notice, kept) = stages.await.context(STOPPED)?;
    let erasure = if is_first { erase_again(&client, &erased, TIMEOUT_MS).await } else { Ok(()) };
    let Restore { header, summary, set_aside, .. } = restore;
    if let count @ 1.. = summary.suspended_handlers_left_out {
        warn(format_args!("warning: the version that wrote this backup left out {count} large suspended handlers"));
    }
    if kept.is_none() && erasure.is_ok() {
        let unix_ms = header.unix_ms.try_into().unwrap_or(0);
        let restored = Restored { time: time(unix_ms), unix_ms, summary: &summary };
        let share = if args.part.count > 1 { format!("part {}: ", args.part) } else { String::new() };
        common.answer(&restored, format!("restored {share}{summary}, as of {}", restored.time));
    }
    if let Some((advice, http)) = notice {
        advice.inspect(|advice| warn(advice));
        crate::everyday::upgrade::warn_of_barred_scripts(&http);
    }
    let Some(kept) = kept else { return erasure };
    aside::name(&set_aside);
    let (count, kept) = (set_aside.len(), kept.display());
    Err(Code::Partial
        .because(format!("the world is restored and running, but for {count} records, which are in {kept}"))
        .into())
}

/// Asks again until every shard of one map has agreed, since a shard may split meanwhile.
async fn tell_every_shard(client: &Client, requests: impl Fn(&ShardMap) -> Vec<Request>) -> Result<(), Error> {
    let started = Instant::now();
    loop {
        let answers = Vec::from_iter(requests(&client.map()).into_iter().map(|it| client.request(call_of(it))));
        let mut outcome = Ok(());
        for answer in answers {
            outcome = outcome.and(answer.await.map(drop));
        }
        let may_pass =
            |error: &Error| error.code.is_turned_away() || matches!(error.code, Code::Conflict | Code::Expired);
        if !outcome.as_ref().is_err_and(may_pass) || started.elapsed().as_millis() >= TIMEOUT_MS.into() {
            return outcome;
        }
        tokio::time::sleep(PAUSE_BETWEEN_TRIES).await;
    }
}
