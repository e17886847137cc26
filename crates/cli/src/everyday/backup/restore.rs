//! Restoring a backup. The file is read whole before the cluster is touched, and timers and watches start last.

use super::file::{self, Line};
use super::{call, count, progress};
use crate::everyday::Common;
use anyhow::Context;
use indicatif::ProgressBar;
use lanternfall_client::{Call, Client};
use lanternfall_model::backup::{Backup, Script};
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Code, MAP_OBJECT, Map, Name, OPERATOR, Principal, Role, limits, script_object_id};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const IN_FLIGHT: usize = 4_000;
/// A restore cannot be resumed, so it waits out a failover whatever the deadline that was asked for.
const TIMEOUT_MS: u32 = limits::TIMEOUT_MS;
const OVERLOAD_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[command(after_help = "Keep game servers away from the cluster until this has finished.")]
pub struct Args {
    /// A file from `lanternfall backup`
    file: PathBuf,
}

fn deploy(script: &Script, source: &str) -> Call {
    let mut call = Call::new(script_object_id(&script.creator, &script.name), Op::Deploy { source: source.into() });
    let creator = (script.creator != OPERATOR).then(|| Principal { role: Role::Creator, name: script.creator.clone() });
    call.extra.get_or_insert_default().acting_for = creator;
    call
}

pub async fn run(args: Args, common: &Common) -> anyhow::Result<()> {
    let (mut revocations, mut scripts, mut planned, mut summary) = (Vec::new(), Vec::new(), 0, Default::default());
    for line in file::read(&args.file)? {
        match line? {
            Line::LanternfallBackup { revoked_tokens, .. } => revocations = revoked_tokens,
            Line::Script(script) => scripts.push(script),
            Line::Object { plans, .. } => planned += u64::from(plans.is_some()),
            Line::End { summary: end, .. } => summary = end,
        }
    }
    let client = common.client().await?;
    if let found @ 1.. = count(&client, common.timeout_ms as u32).await? {
        let message = format!("a restore needs an empty cluster, and this one has {found} objects and scripts");
        return Err(Code::Exists.because(message).into());
    }

    let previous = scripts.iter().filter_map(|script| Some(deploy(script, script.previous.as_ref()?)));
    let revoked = revocations.iter().map(|token| Call::new(MAP_OBJECT, Op::Admin(Box::new(Admin::Revoke(*token)))));
    let first: Vec<Call> = revoked.chain(previous).collect();
    let progress = progress(first.len() as u64 + summary.scripts + summary.objects + planned);
    let objects = |request: fn(Line) -> Option<(Name, Backup)>| {
        let as_call = move |line| request(line).map(|(id, request)| call(&id, request, TIMEOUT_MS));
        file::read(&args.file).map(|lines| lines.filter_map(move |line| line.map(as_call).transpose()))
    };
    let stages = async {
        send_all(&client, first.into_iter().map(Ok), &progress).await?;
        send_all(&client, scripts.iter().map(|script| Ok(deploy(script, &script.source))), &progress).await?;
        let contents = objects(|line| match line {
            Line::Object { id, contents, .. } => Some((id, Backup::RestoreObject(contents))),
            _ => None,
        });
        send_all(&client, contents?, &progress).await?;
        let plans = objects(|line| match line {
            Line::Object { id, plans: Some(plans), .. } => Some((id, Backup::RestorePlans(plans))),
            _ => None,
        });
        send_all(&client, plans?, &progress).await
    };
    stages.await.context("the restore stopped part of the way; run it again on a new, empty cluster")?;
    progress.finish_and_clear();
    common.answer(&summary, format!("restored {} objects and {} scripts", summary.objects, summary.scripts));
    Ok(())
}

/// Makes all the calls, in any order, and repeats for a while those that were not done for load.
async fn send_all(
    client: &Client,
    calls: impl Iterator<Item = anyhow::Result<Call>>,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let (mut calls, mut pipeline) = ((0..).zip(calls), client.pipeline());
    let (mut sent, mut outcomes) = (Map::default(), Vec::new());
    let mut last_progress = Instant::now();
    loop {
        for (tag, call) in calls.by_ref().take(IN_FLIGHT - sent.len()) {
            let call = call?.timeout_ms(TIMEOUT_MS);
            sent.insert(tag, call.clone());
            pipeline.submit(tag, call);
        }
        if sent.is_empty() {
            return Ok(());
        }
        pipeline.drain(&mut outcomes).await;
        let is_patient = last_progress.elapsed().as_millis() < TIMEOUT_MS.into();
        let (before, answered) = (sent.len(), outcomes.len());
        for (tag, outcome) in outcomes.drain(..) {
            match outcome {
                Ok(_) => drop(sent.remove(&tag)),
                Err(error) if is_patient && matches!(error.code, Code::Overloaded | Code::Refused) => {
                    pipeline.submit(tag, sent[&tag].clone());
                }
                Err(error) => return Err(error).with_context(|| sent[&tag].object.clone()),
            }
        }
        let done = before - sent.len();
        progress.inc(done as u64);
        if done > 0 {
            last_progress = Instant::now();
        }
        if done < answered {
            tokio::time::sleep(OVERLOAD_PAUSE).await;
        }
    }
}
