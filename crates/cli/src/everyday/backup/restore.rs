//! Restoring a backup. The file is read whole before the cluster is touched, and no script runs until the world is whole.

use super::sending::{TIMEOUT_MS, call_of, send_all};
use super::{aside, call, count, progress, register, tokens};
use crate::everyday::{Common, load};
use crate::terminal::warn;
use anyhow::Context;
use lanternfall_client::Client;
use lanternfall_model::backup::{Backup, CLAIMED, Request, Restore};
use lanternfall_model::{Code, Error, ShardMap};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const PAUSE_BETWEEN_TRIES: Duration = Duration::from_millis(100);
const STOPPED: &str = "the restore stopped part of the way; run it again on a new, empty cluster";

#[derive(clap::Args)]
#[command(after_help = "Keep game servers away from the cluster until this has finished.
Old tokens are retired. If yours is one, a new one is written to the cluster's file.")]
pub struct Args {
    /// A file from `lanternfall backup`, or - for standard input
    file: PathBuf,
    // Saves handing out new tokens, a gain that was not measured. Off because a token that leaked and was revoked after
    // the backup would work again. Turn it on if none was, or you know which to revoke again. See
    // journal/restored-tokens.md.
    /// Let the old tokens work, if the cluster has the old credentials. Any that was revoked after the backup works again
    #[arg(long)]
    keep_tokens: bool,
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    // It is opened once, since a later backup may take its path meanwhile.
    let file = load::open(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let mut restore = Restore::read(file)?;
    let client = common.client().await?;
    let (format, newest) = (restore.header.format, lanternfall_world::backup_format(client.map().format));
    if format > newest {
        let advice = "upgrade its nodes, and run `lanternfall upgrade finish` first";
        let message = format!("the backup has format {format}, and this cluster takes up to {newest}: {advice}");
        return Err(Code::Conflict.because(message).into());
    }
    if let found @ 1.. = count(&client, common.timeout_ms as u32).await? {
        let message = format!("a restore needs an empty cluster, and this one has {found} objects and scripts");
        return Err(Code::Exists.because(message).into());
    }
    // The count alone lets two runs begin at once, or one wake in the world that another has restored.
    client.request(call(&CLAIMED, Backup::ClaimForRestore, TIMEOUT_MS)).await?;
    let stages = async {
        tell_every_shard(&client, |map| restore.beginning(map)).await?;
        let tokens::Settlement { client, http, calls, advice } =
            tokens::settle(&restore.header, args.keep_tokens, client, common).await?;
        // The backup's own marks could lift a ban that the operator has just made in the new cluster.
        let banned = [client.suspended().await?, restore.header.suspended_creators.clone()].concat();
        let progress = progress((calls.len() + banned.len()) as u64 + restore.plan(&client.map()));
        for calls in [calls, banned.into_iter().map(register::ban).collect()] {
            if let Some((_, Err(error))) = send_all(&client, calls.into_iter().map(Ok), &progress).await?.pop() {
                return Err(error.into());
            }
        }
        loop {
            let Some(stage) = restore.next_stage(&client.map()) else { break };
            let refused = send_all(&client, stage.map(|request| request.map(call_of)), &progress).await?;
            // The map that tells of a split is on its way.
            if refused.iter().any(|(_, outcome)| outcome.as_ref().is_err_and(|error| error.code == Code::Conflict)) {
                tokio::time::sleep(PAUSE_BETWEEN_TRIES).await;
            }
            refused.into_iter().for_each(|(call, outcome)| restore.note_undone((call.object, call.op), &outcome));
        }
        progress.finish_and_clear();
        // Once the restore has finished, a backup may replace the only other copy of these.
        let kept = aside::keep(&restore.set_aside, &args.file)?;
        tell_every_shard(&client, |map| restore.ending(map)).await?;
        anyhow::Ok((advice, kept, http))
    };
    let (advice, kept, http) = stages.await.context(STOPPED)?;
    let Restore { summary, set_aside, .. } = restore;
    if let count @ 1.. = summary.suspended_handlers_left_out {
        warn(format_args!("warning: the version that wrote this backup left out {count} large suspended handlers"));
    }
    if kept.is_none() {
        common.answer(&summary, format!("restored {summary}"));
    }
    advice.inspect(|advice| warn(advice));
    crate::everyday::upgrade::warn_of_barred_scripts(&http);
    let Some(kept) = kept else { return Ok(()) };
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
